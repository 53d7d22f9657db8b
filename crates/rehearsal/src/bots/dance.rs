//! What a bot streams: where its arms are, and when it said so. `docs/streams.md` has the first part's format.

use std::f64::consts::TAU;
use std::time::Duration;

use quayside_wire::Time;

use crate::scenario::Stream;

const ARMS: usize = 6;
const _: () = assert!(Stream::LEAST_BYTES == ARMS + size_of::<u32>());

/// `at_the_socket` is when the bot's own line, but for its jitter, will have carried it.
pub fn sample(stream: Stream, look: &str, since_start: Duration, at_the_socket: Time) -> Vec<u8> {
    let beat = since_start.as_secs_f64() * stream.bpm / 60.0;
    let wave = |per_beat: f64| (TAU * beat * per_beat).cos();
    // The shoulder forward and outward, and the elbow, in radians. The left arm's side is -1.
    let arm = |side: f64| match look {
        "guitar" | "bass" if side > 0.0 => [0.2, -0.25, 1.2 + 0.3 * wave(2.0)],
        "guitar" | "bass" => [0.4, 0.6 + 0.15 * wave(0.25), 1.5],
        "drums" => [0.9 + 0.3 * side * wave(1.0), 0.3, 0.9 + 0.5 * side * wave(1.0)],
        "keys" => [0.55, 0.1 + 0.2 * side * wave(0.25), 0.9 + 0.12 * side * wave(2.0)],
        _ if side > 0.0 => [0.9, -0.45, 1.9],
        _ => [1.7 + 0.9 * wave(0.125), 0.35 + 0.3 * wave(0.5), 0.5 - 0.3 * wave(1.0)],
    };
    let mut bytes = Vec::from_iter([arm(-1.0), arm(1.0)].concat().iter().map(|it| ((it + 1.0) * 64.0) as u8));
    bytes.extend((at_the_socket.0 as u32).to_le_bytes());
    bytes.resize(stream.bytes, 0);
    bytes
}

/// How long the venue has had it, if a bot made it.
pub fn age(bytes: &[u8], now: Time) -> Option<Duration> {
    let stamp = u32::from_le_bytes(*bytes.get(ARMS..)?.first_chunk()?);
    Some(Duration::from_micros(((now.0 as u32).wrapping_sub(stamp) as i32).max(0) as u64))
}
