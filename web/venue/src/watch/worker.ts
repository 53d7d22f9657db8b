// Fetches and decodes clips off the page's thread. They are fetched side by side, and answered in order.
import { type Clip, ClipDecoder, clipName, Ground, readVenue, type Venue } from "quayside-client";
import { standOn } from "../play/far-crowd.js";
import { fetchFile } from "./files.js";

/** Clips of one `run` are consecutive. A new run drops what is left of the last. */
export interface Order {
  folder: string;
  run: number;
  last: number;
}

/** `venue` comes whenever it is another than the run's last. */
export type Delivery = { run: number } & ({ clip: Clip; venue: Venue | undefined } | { failure: string });

class Run {
  readonly ended = new AbortController();
  readonly #decoder = new ClipDecoder();
  #turn = Promise.resolve();
  #venue: { name: string; ground: Ground } | undefined;

  constructor(readonly number: number) {}

  take({ folder, run, last }: Order): void {
    const { signal } = this.ended;
    const bytesOf = async (name: string) =>
      new Uint8Array(await (await fetchFile(folder, name, { signal })).arrayBuffer());
    const deliver = (delivery: Delivery) => void (signal.aborted || postMessage(delivery));
    const file = bytesOf(clipName(last));
    file.catch(() => {});
    this.#turn = this.#turn
      .then(async () => {
        signal.throwIfAborted();
        const clip = this.#decoder.decode(await file);
        const venue = clip.venue === this.#venue?.name ? undefined : readVenue(await bytesOf(clip.venue));
        if (venue) this.#venue = { name: clip.venue, ground: new Ground(venue) };
        const showings = clip.showings.map((showing) => standOn(this.#venue!.ground, showing));
        deliver({ run, clip: { ...clip, showings }, venue });
      })
      .catch((why: Error) => {
        deliver({ run, failure: `${clipName(last)}: ${why.message}` });
        this.ended.abort();
      });
  }
}

let present: Run | undefined;

onmessage = ({ data: order }: MessageEvent<Order>) => {
  if (present?.number !== order.run) {
    present?.ended.abort();
    present = new Run(order.run);
  }
  present!.take(order);
};
