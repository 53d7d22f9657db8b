import { Malformed, type Reader, unsigned } from "./bytes.js";

/** Part of a piece of the whole crowd. Pieces are cut wherever a packet ends. */
export interface Fragment {
  tick: number;
  piece: "Key" | "Delta" | "Fine";
  offset: number;
  isLast: boolean;
  bytes: Uint8Array;
}

export interface CrowdPacket {
  /** The low byte of the seat's attempt. */
  attempt: number;
  serial: number;
  newest: number;
  fragments: Fragment[];
}

/** Which `Crowd` messages have come: the highest serial, and in bit `n` of `heard` the one that is `n` before it. */
export interface Receipt {
  serial: number;
  waitedMs: number;
  heard: bigint;
}

/** Bit `n` of `ages[period]` is set if the showing of tick `newest - 30 * period - n` is held. */
export interface Holdings {
  newest: number;
  ages: number[];
}

/** What a player wants to be sent, and what has reached them. */
export interface Watch {
  attempt: number;
  budgetKbit: number;
  wantsCrowd: boolean;
  /** In a view's steps. */
  camera: number[] | null;
  receipt: Receipt | null;
  holdings: Holdings | null;
}

export function readCrowdPacket(from: Reader): CrowdPacket {
  const [attempt, serial, newest] = [from.unsigned(1), from.unsigned(2), Number(from.step())];
  if (newest < 0 || newest >= 2 ** 52) throw new Malformed("its tick is out of range");
  const fragment = (): Fragment => {
    const [tick, offset, rest] = [newest - from.unsigned(1), from.unsigned(2), from.unsigned(2)];
    const piece = (["Key", "Delta", "Fine"] as const)[(rest >> 13) & 3];
    if (!piece || tick < 0) throw new Malformed("a fragment has an unknown kind, or no tick");
    return { tick, piece, offset, isLast: rest >> 15 === 1, bytes: from.take(rest & 0x1fff) };
  };
  return { attempt, serial, newest, fragments: from.untilEnd(fragment) };
}

export function watchContents({
  attempt,
  budgetKbit,
  wantsCrowd,
  camera,
  receipt,
  holdings,
}: Watch): number[] {
  const words = (values: number[]) => values.flatMap((value) => unsigned(4, value));
  return [
    ...unsigned(4, attempt),
    ...unsigned(2, budgetKbit),
    (wantsCrowd ? 1 : 0) | (camera ? 2 : 0) | (receipt ? 4 : 0) | (holdings ? 8 : 0),
    ...words(camera ?? []),
    ...(receipt
      ? [unsigned(2, receipt.serial), unsigned(2, receipt.waitedMs), unsigned(8, receipt.heard)].flat()
      : []),
    ...(holdings ? [...unsigned(8, holdings.newest), ...words(holdings.ages)] : []),
  ];
}
