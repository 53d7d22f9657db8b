// Fetches and decodes clips off the page's thread. They are fetched side by side, and answered in order.
import { type Clip, ClipDecoder, readVenue, type Venue } from "quayside-client";
import { fetchListed } from "./files.js";

/** Clips of one `run` are consecutive. A new run drops what is left of the last. */
export interface Order {
  folder: string;
  run: number;
  name: string;
}

/** `venue` comes whenever it is another than the run's last. */
export type Delivery = { run: number } & ({ clip: Clip; venue: Venue | undefined } | { failure: string });

class Run {
  readonly ended = new AbortController();
  readonly #decoder = new ClipDecoder();
  #turn = Promise.resolve();
  #venue: string | undefined;

  constructor(readonly number: number) {}

  take({ folder, run, name }: Order): void {
    const { signal } = this.ended;
    const bytesOf = (listed: string) => fetchListed(folder, listed, signal);
    const deliver = (delivery: Delivery) => void (signal.aborted || postMessage(delivery));
    const file = bytesOf(name);
    file.catch(() => {});
    this.#turn = this.#turn
      .then(async () => {
        signal.throwIfAborted();
        const clip = this.#decoder.decode(await file);
        const venue = clip.venue === this.#venue ? undefined : readVenue(await bytesOf(clip.venue));
        this.#venue = clip.venue;
        deliver({ run, clip, venue });
      })
      .catch((why: Error) => {
        deliver({ run, failure: `${name}: ${why.message}` });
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
