import { act, ask } from "./api";
import { byId, write } from "./dom";

/** The queue's length and pace, and the rate at which newcomers are let in. */
export class Queue {
  constructor() {
    byId("queue-rate").onsubmit = async (event) => {
      event.preventDefault();
      const rate = byId<HTMLInputElement>("queue-per-s").valueAsNumber || null;
      const done = rate
        ? `Newcomers are held to ${rate} a second.`
        : "Newcomers get in as fast as there is room.";
      await act("PUT", "queue", { rate_per_s: rate }, done);
    };
  }

  async refresh(): Promise<void> {
    write("queue-words", (await ask<{ words: string }>("queue")).words);
  }
}
