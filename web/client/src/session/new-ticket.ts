import { MS } from "./units.js";

/** Nothing answers it, so it is shown again after this, and then at gaps that double. */
const FIRST_GAP = 250 * MS;

/** When a performer shows a renewed ticket on a seat that they have. A gate ends that seat when the last one that it saw expires. */
export class NewTicket {
  #gap = FIRST_GAP;

  constructor(public due: number) {}

  /** Whether it is to be shown now, which is then taken to be done. */
  takeDue(now: number): boolean {
    const isDue = this.due <= now;
    if (isDue) [this.due, this.#gap] = [now + this.#gap, 2 * this.#gap];
    return isDue;
  }
}
