import { TICKS_PER_SECOND } from "./board";
import { byId, clock, write } from "./dom";

/** A replay that cannot keep up plays slowly, and does not fall ever further behind. */
const LONGEST_STRIDE_MS = 250;

/** Where a recording is, and the controls that move it. */
export class Playhead {
  private position: number;
  private playing = true;
  private moved = performance.now();
  private readonly slider = byId<HTMLInputElement>("seek");

  constructor(
    first: number,
    private readonly last: number,
  ) {
    this.position = first;
    this.slider.min = `${first}`;
    this.slider.max = `${last}`;
    this.slider.oninput = () => this.moveTo(this.slider.valueAsNumber);
    this.slider.onpointerdown = this.slider.onkeydown = () => this.play(false);
    byId("play").onclick = () => {
      if (this.position >= last) this.moveTo(first);
      this.play(!this.playing);
    };
  }

  /** The tick to show now. */
  advance(): number {
    const stride = Math.min(performance.now() - this.moved, LONGEST_STRIDE_MS) / 1000;
    const speed = this.playing ? Number(byId<HTMLSelectElement>("speed").value) : 0;
    this.moveTo(this.position + speed * stride * TICKS_PER_SECOND);
    if (this.position >= this.last) this.play(false);
    return Math.floor(this.position);
  }

  private moveTo(position: number) {
    [this.position, this.moved] = [Math.min(position, this.last), performance.now()];
    this.slider.valueAsNumber = Math.floor(this.position);
    write("clock", `${clock(this.position)} / ${clock(this.last)}`);
  }

  private play(playing: boolean) {
    this.playing = playing;
    write("play", playing ? "Pause" : "Play");
  }
}
