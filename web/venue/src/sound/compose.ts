// The demo's own music: a song is worked out from one number, so every player has the same one and nothing is fetched.
import { chance, range, TAU } from "../maths.js";

export const SAMPLE_RATE = 32_000;
const SECONDS = 60;
/** The demo's set list (crates/quayside/src/demo/set_list.rs) has the crowd jump between these bars. */
const CHORUS = [8, 24] as const;
const MINOR = [0, 2, 3, 5, 7, 8, 10];
/** Each a chord a bar, by the step of the scale that it stands on. */
const PROGRESSIONS = [
  [0, 5, 2, 6],
  [5, 6, 0, 0],
  [0, 3, 5, 4],
  [3, 5, 0, 6],
];
/** MIDI notes. */
const KEYS = [57, 53, 55, 52];
/** The sixteenths of a bar on which the tune has a note. */
const RHYTHMS = [
  [0, 3, 6, 8, 10, 12],
  [0, 2, 4, 7, 10, 14],
  [0, 3, 6, 10, 12],
  [0, 4, 6, 8, 11, 14],
];

type Stereo = [left: Float32Array<ArrayBuffer>, right: Float32Array<ArrayBuffer>];

const hertz = (note: number) => 440 * 2 ** ((note - 69) / 12);
const hiss = (sample: number) => 2 * chance(sample) - 1;

/** It fades in and out over a few milliseconds, so that it does not click. */
function sound(seconds: number, wave: (time: number, sample: number) => number): Float32Array {
  const samples = new Float32Array(Math.round(seconds * SAMPLE_RATE));
  for (let nth = 0; nth < samples.length; nth++) {
    samples[nth] = wave(nth / SAMPLE_RATE, nth) * Math.min(1, nth / 40, (samples.length - nth) / 400);
  }
  return samples;
}

/** Detuned sawtooths through a low-pass filter, whose cut-off, in hertz, follows `brightness`. */
function saws(
  notes: number[],
  seconds: number,
  brightness: (time: number) => number,
  level: (time: number) => number,
) {
  const pitches = notes.flatMap((note) => [-0.08, 0.08].map((off) => hertz(note + off)));
  let [first, second] = [0, 0];
  return sound(seconds, (time) => {
    let sum = 0;
    for (let nth = 0; nth < pitches.length; nth++) sum += 2 * ((time * pitches[nth]! + nth * 0.37) % 1) - 1;
    const share = 1 - Math.exp((-TAU * brightness(time)) / SAMPLE_RATE);
    first += (sum / Math.sqrt(pitches.length) - first) * share;
    second += (first - second) * share;
    return second * level(time);
  });
}

const fade = (rate: number) => (time: number) => Math.exp(-rate * time);
const bright = (sample: number) => (hiss(sample) - hiss(sample + 1)) / 2;

function drums() {
  return {
    kick: sound(0.3, (time) => Math.sin(TAU * (48 * time + 3.6 * (1 - fade(32)(time)))) * fade(9)(time)),
    snare: sound(
      0.22,
      (time, nth) => (hiss(nth) + Math.sin(TAU * 190 * time) * fade(20)(time)) * fade(20)(time),
    ),
    hat: sound(0.05, (time, nth) => bright(nth) * fade(80)(time)),
    openHat: sound(0.2, (time, nth) => bright(nth) * fade(18)(time)),
    crash: sound(2.5, (time, nth) => bright(nth) * fade(2)(time)),
  };
}

/** Two buses: drums, and all that the kick ducks and the echo repeats. */
class Mixer {
  readonly dry = silence();
  readonly wet = silence();
  readonly #sounds = new Map<string, Float32Array>();

  constructor(readonly samplesPerBeat: number) {}

  /** Makes each sound once. */
  kept(name: string, make: () => Float32Array): Float32Array {
    return this.#sounds.get(name) ?? this.#sounds.set(name, make()).get(name)!;
  }

  play([left, right]: Stereo, beat: number, samples: Float32Array, level: number, pan = 0): void {
    const start = Math.round(beat * this.samplesPerBeat);
    for (let nth = 0; nth < samples.length && start + nth < left.length; nth++) {
      left[start + nth]! += samples[nth]! * level * (1 - pan);
      right[start + nth]! += samples[nth]! * level * (1 + pan);
    }
  }

  mixDown(): Stereo {
    const [{ dry, wet, samplesPerBeat }, echo] = [this, Math.round(0.75 * this.samplesPerBeat)];
    for (let nth = 0; nth < dry[0].length; nth++) {
      const duck = Math.min(1, 0.4 + 1.8 * Math.abs(((nth / samplesPerBeat + 0.05) % 1) - 0.05));
      const ending = Math.min(1, (dry[0].length - nth) / SAMPLE_RATE);
      for (let side = 0; side < 2; side++) {
        if (nth >= echo) wet[side]![nth]! += 0.28 * wet[1 - side]![nth - echo]!;
        dry[side]![nth] = Math.tanh(dry[side]![nth]! + wet[side]![nth]! * duck) * 0.9 * ending;
      }
    }
    return dry;
  }
}

const silence = (): Stereo => [
  new Float32Array(SECONDS * SAMPLE_RATE),
  new Float32Array(SECONDS * SAMPLE_RATE),
];

/** A minute of dance music: a verse that builds, a chorus with a tune, and a quiet ending. Its first sample is its first beat. */
export function compose(tune: number, bpm: number): Stereo {
  const [mixer, kit, beatSeconds] = [new Mixer((SAMPLE_RATE * 60) / bpm), drums(), 60 / bpm];
  const pick = <Item>(items: Item[], salt = 0) => items[(tune + salt) % items.length]!;
  const noteOf = (step: number) => pick(KEYS) + 12 * Math.floor(step / 7) + MINOR[((step % 7) + 7) % 7]!;
  const bars = Math.floor((SECONDS * bpm) / 240);

  for (const bar of range(bars)) {
    const [root, start] = [pick(PROGRESSIONS)[bar % 4]!, 4 * bar];
    const [isChorus, isLast] = [bar >= CHORUS[0] && bar < CHORUS[1], bar === bars - 1];
    const builds = bar === CHORUS[0] - 1;
    const chord = [0, 2, 4].map((step) => noteOf((root + step) % 7));
    const pad = () =>
      saws(
        chord,
        4 * beatSeconds,
        () => (isChorus ? 2200 : 700),
        (it) => Math.min(1, it * 12),
      );
    mixer.play(mixer.wet, start, mixer.kept(`pad ${root} ${isChorus}`, pad), 0.2);
    if (bar === 0 || bar % 8 === CHORUS[0] % 8) mixer.play(mixer.dry, start, kit.crash, 0.25);
    if (isLast) continue;

    const low = noteOf(root) - (root > 3 ? 24 : 12);
    const bass = mixer.kept(`bass ${root}`, () =>
      saws([low], 0.45 * beatSeconds, (it) => 220 + 900 * fade(18)(it), fade(2)),
    );
    for (const nth of range(16)) {
      const [beat, isDown, isOff] = [start + nth / 4, nth % 4 === 0, nth % 4 === 2];
      const note = chord[[0, 1, 2, 1][(nth + (tune % 3)) % 4]!]! + (nth % 8 < 4 ? 12 : 0);
      const pluck = () => saws([note], 0.22, (it) => 500 + 3500 * fade(25)(it), fade(12));
      mixer.play(
        mixer.wet,
        beat,
        mixer.kept(`pluck ${note}`, pluck),
        isChorus ? 0.1 : 0.15,
        nth % 2 ? 0.5 : -0.5,
      );
      if (builds) mixer.play(mixer.dry, beat, kit.snare, 0.06 + 0.018 * nth);
      if (builds || bar >= CHORUS[1] + 2) continue;
      if (isDown) mixer.play(mixer.dry, beat, kit.kick, isChorus ? 0.8 : 0.6);
      if (nth % 8 === 4 && bar >= 4) mixer.play(mixer.dry, beat, kit.snare, 0.26);
      if (isOff && bar >= 2) mixer.play(mixer.dry, beat, bass, 0.5);
      if (isOff) mixer.play(mixer.dry, beat, isChorus ? kit.openHat : kit.hat, 0.16, 0.3);
      else if (isChorus) mixer.play(mixer.dry, beat, kit.hat, 0.09, -0.3);
    }

    // The tune has one shape, which it lays over each chord, and another for every fourth bar.
    const rhythm = isChorus ? pick(RHYTHMS, bar % 4 === 3 ? 1 : 0) : [];
    rhythm.forEach((at, nth) => {
      const shape = [0, 2, 4, 4, 7, 2][Math.floor(6 * chance(tune * 64 + nth + (bar % 4 === 3 ? 16 : 0)))]!;
      const note = noteOf((root > 3 ? root - 7 : root) + shape + 7);
      const beats = ((rhythm[nth + 1] ?? 16) - at) / 4;
      const voices = bar >= CHORUS[0] + 8 ? [note, note + 12] : [note];
      const lead = () =>
        saws(voices, 0.9 * beats * beatSeconds, (it) => 1800 + 2500 * fade(6)(it), fade(1.5));
      mixer.play(mixer.wet, start + at / 4, mixer.kept(`lead ${voices} ${beats}`, lead), 0.24);
    });
  }
  return mixer.mixDown();
}
