import { act, ask } from "./api";
import { byId, vouch, write } from "./dom";

/** The queue's length and pace, and the rate at which newcomers are let in. */
export class Queue {
  private readonly field = byId<HTMLInputElement>("queue-per-s");
  /** Until somebody types in it, the field has the rate that is in force. */
  private isEdited = false;

  constructor() {
    this.field.oninput = () => (this.isEdited = true);
    byId("queue-rate").onsubmit = async (event) => {
      event.preventDefault();
      const [typed, rate] = [this.field.value, this.field.valueAsNumber || null];
      const done = rate
        ? `Newcomers are held to ${rate} a second.`
        : "Newcomers get in as fast as there is room.";
      if ((await act("PUT", "queue", { rate_per_s: rate }, done)) && this.field.value === typed)
        this.isEdited = false;
    };
  }

  async refresh(): Promise<void> {
    const wasEdited = this.isEdited;
    const queue = await vouch("queue", ask<{ words: string; rate_per_s: number | null }>("queue"));
    write("queue-words", queue.words);
    // An answer that was on its way when the rate was set may have the old one.
    const rate = String(queue.rate_per_s ?? "");
    if (!wasEdited && !this.isEdited && this.field.value !== rate) this.field.value = rate;
  }
}
