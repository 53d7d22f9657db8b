/** From the least to the most that a computer is asked to draw. Each draws everybody: in full or coarsely within so many metres, and else as two triangles. */
const GRADES = [
  { mostPixels: 0.5e6, samples: 0, fineWithin: 4, coarseWithin: 10 },
  { mostPixels: 1e6, samples: 0, fineWithin: 6, coarseWithin: 15 },
  { mostPixels: 1.6e6, samples: 2, fineWithin: 8, coarseWithin: 19 },
  { mostPixels: 3.7e6, samples: 4, fineWithin: 10, coarseWithin: 24 },
] as const;

/** Just under 30 pictures a second, at which a laptop that saves power holds them. */
const TOO_SLOW_SECONDS = 1 / 28;
const JUDGED_OVER_SECONDS = 1.5;
const FEWEST_JUDGED = 3;

/** Steps down while pictures come too slowly. It never steps up, so it cannot flicker between two grades. */
export class Quality {
  #grade: number;
  readonly #isFixed: boolean;
  #gaps: number[] = [];

  constructor(fixed: number | undefined) {
    this.#isFixed = fixed !== undefined && fixed in GRADES;
    this.#grade = this.#isFixed ? fixed! : GRADES.length - 1;
  }

  get grade() {
    return GRADES[this.#grade]!;
  }

  /** Takes the time since the last picture, and says whether the grade has changed. */
  judge(seconds: number): boolean {
    if (this.#isFixed || this.#grade === 0) return false;
    this.#gaps.push(seconds);
    if (this.#gaps.length < FEWEST_JUDGED || this.#gaps.reduce((sum, gap) => sum + gap) < JUDGED_OVER_SECONDS)
      return false;
    // The median takes no notice of a shader being compiled, or of the time that the tab was hidden.
    const usual = this.#gaps.sort((a, b) => a - b)[this.#gaps.length >> 1]!;
    this.#gaps = [];
    if (usual <= TOO_SLOW_SECONDS) return false;
    this.#grade = Math.max(0, this.#grade - (usual > 4 * TOO_SLOW_SECONDS ? 2 : 1));
    return true;
  }
}
