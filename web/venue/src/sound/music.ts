import { TICKS_PER_SECOND } from "quayside-client";
import { clamp } from "../maths.js";
import type { Show, Song } from "../play/show.js";
import { SAMPLE_RATE } from "./compose.js";

/** A song is fetched or composed this far ahead, if its cue has come. */
const PREPARES_TICKS = 20 * TICKS_PER_SECOND;
/** It is handed to the sound card this long before it starts: as late as is safe, so by the latest clock. */
const SCHEDULES_TICKS = 21;
/** Seconds. A song that is further out than this is started again. One that is less is played a little faster or slower. */
const LOST = 0.1;
const MOST_NUDGE = 0.003;
/** Between two tries to fetch a song, doubled each time. Up to as much again is added by chance. */
const RETRY_MS = 1000;
const MOST_RETRY_MS = 16_000;
const VOLUME = 0.6;

interface Playing {
  source: AudioBufferSourceNode;
  /** On the sound card's clock: when it has, or will have, got `position` seconds into its song. */
  at: number;
  position: number;
}

/** Plays the songs that cues call for, so that each leaves the loudspeaker in its tick. */
export class Music {
  readonly #audio = new AudioContext({ latencyHint: "playback" });
  readonly #fader = new GainNode(this.#audio, { gain: VOLUME });
  readonly #recordings = new Map<string, AudioBuffer | undefined>();
  /** By the number of its cue. */
  readonly #playing = new Map<number, Playing>();
  #isMuted = false;

  /** `timeOf` gives what `performance.now()` reads when a tick starts. */
  constructor(
    private readonly show: Show,
    private readonly timeOf: (tick: number) => number,
  ) {
    this.#fader.connect(this.#audio.destination);
  }

  /** A browser plays nothing until the page has been touched. */
  get state(): "blocked" | "muted" | "on" {
    return this.#isMuted ? "muted" : this.#audio.state === "running" ? "on" : "blocked";
  }

  wake(): void {
    void this.#audio.resume();
  }

  mute(isMuted: boolean): void {
    this.#isMuted = isMuted;
    this.#fader.gain.setTargetAtTime(isMuted ? 0 : VOLUME, this.#audio.currentTime, 0.03);
  }

  /** Stops what is playing, until the next {@link Music.keepUp}. */
  hush(): void {
    this.#playing.forEach(({ source }) => source.stop());
    this.#playing.clear();
  }

  /** Call it several times a second. */
  keepUp(now: number): void {
    const songsIn = (...ticks: number[]) => ticks.flatMap((ahead) => this.show.song(now + ahead) ?? []);
    const wanted = new Set(songsIn(0, SCHEDULES_TICKS, 60, PREPARES_TICKS).map((it) => this.#prepare(it)));
    this.#recordings.forEach((_, key) => wanted.has(key) || this.#recordings.delete(key));

    const songs = new Map(songsIn(0, SCHEDULES_TICKS).map((song) => [song.number, song]));
    for (const [number, { source }] of this.#playing) {
      if (!songs.has(number)) (source.stop(), this.#playing.delete(number));
    }
    // One moment as the sound card's clock and the page's both read it. The output's own delay is in it.
    const { contextTime, performanceTime } = this.#audio.getOutputTimestamp();
    if (this.#audio.state !== "running" || !contextTime || !performanceTime) return;
    const heardAt = (tick: number) => contextTime + (this.timeOf(tick) - performanceTime) / 1000;
    songs.forEach((song) => this.#keepInTime(song, heardAt));
    // A song gives way in the very tick in which the next one starts.
    const [present, next] = [...songs.values()];
    if (present && next) this.#playing.get(present.number)?.source.stop(Math.max(0, heardAt(next.from)));
  }

  #prepare({ source, bpm }: Song): string {
    const key = `${source} ${bpm}`;
    if (this.#recordings.has(key)) return key;
    this.#recordings.set(key, undefined);
    (typeof source === "number" ? composed(source, bpm) : this.#fetched(source, key)).then(
      (recording) => this.#recordings.has(key) && this.#recordings.set(key, recording),
      (why) => console.warn(`The song ${source} cannot be played:`, why),
    );
    return key;
  }

  /** It tries until the file has come, or the song is no longer wanted. */
  async #fetched(url: string, key: string, restMs = RETRY_MS): Promise<AudioBuffer> {
    let file: ArrayBuffer;
    try {
      const response = await fetch(url);
      if (!response.ok) throw new Error(`The answer was ${response.status}.`);
      file = await response.arrayBuffer();
    } catch (why) {
      console.warn(`The song ${url} has not come:`, why);
      await new Promise((wake) => setTimeout(wake, restMs * (1 + Math.random())));
      if (!this.#recordings.has(key)) throw why;
      return this.#fetched(url, key, Math.min(2 * restMs, MOST_RETRY_MS));
    }
    return this.#audio.decodeAudioData(file);
  }

  #keepInTime(song: Song, heardAt: (tick: number) => number): void {
    const [buffer, playing] = [this.#recordings.get(this.#prepare(song)), this.#playing.get(song.number)];
    const [first, now] = [heardAt(song.first), this.#audio.currentTime];
    if (playing) {
      const { playbackRate } = playing.source;
      if (now > playing.at) {
        playing.position += (now - playing.at) * playbackRate.value;
        playing.at = now;
      }
      const behind = playing.at - first - playing.position;
      if (now === playing.at) playbackRate.value = 1 + clamp(behind / 4, -MOST_NUDGE, MOST_NUDGE);
      if (Math.abs(behind) < LOST) return;
      playing.source.stop();
    }
    if (!buffer) return;
    // A latecomer joins in the middle.
    const at = Math.max(heardAt(song.from), now + 0.05);
    const source = new AudioBufferSourceNode(this.#audio, { buffer });
    source.connect(this.#fader);
    source.start(at, Math.max(0, at - first));
    this.#playing.set(song.number, { source, at, position: at - first });
  }
}

function composed(tune: number, bpm: number): Promise<AudioBuffer> {
  const worker = new Worker(new URL("./composer.ts", import.meta.url), { type: "module" });
  worker.postMessage({ tune, bpm });
  return new Promise<AudioBuffer>((resolve, reject) => {
    worker.onerror = reject;
    worker.onmessage = ({ data: channels }: MessageEvent<Float32Array<ArrayBuffer>[]>) => {
      const buffer = new AudioBuffer({
        length: channels[0]!.length,
        numberOfChannels: 2,
        sampleRate: SAMPLE_RATE,
      });
      channels.forEach((samples, side) => buffer.copyToChannel(samples, side));
      resolve(buffer);
    };
  }).finally(() => worker.terminate());
}
