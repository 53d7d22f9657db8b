// A song takes some tenths of a second to work out, so that has a thread of its own.
import { compose } from "./compose.js";

onmessage = ({ data: { tune, bpm } }: MessageEvent<{ tune: number; bpm: number }>) => {
  const channels = compose(tune, bpm);
  postMessage(channels, { transfer: channels.map((it) => it.buffer) });
};
