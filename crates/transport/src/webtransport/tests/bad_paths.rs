//! One connection over a bad path, in virtual time.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::LEAN;
use crate::webtransport::connection::Connection;
use crate::webtransport::http3::{DATAGRAM_PREFIX, Http3};
use crate::webtransport::tests::host::Host;
use crate::webtransport::tuning;
use crate::{Event, Identity, Route, Trust};

const FRAMES: usize = 1_800;
const FRAME_EVERY_MS: u64 = 33;

#[derive(Clone, Copy)]
struct Path {
    one_way_ms: u64,
    loss: f64,
    kbit_per_s: u64,
    /// From 10 s on it grows this much longer each way, by a fifth of the time that passes.
    grows_ms: u64,
}

const SOUND: Path = Path { one_way_ms: 50, loss: 0.0, kbit_per_s: 10_000, grows_ms: 0 };

struct End {
    host: Host,
    is_lean: bool,
    /// What it has sent, with when that arrives.
    sent: VecDeque<(Instant, Vec<u8>)>,
    path_free_at: Instant,
    packets: usize,
}

impl End {
    fn new(now: Instant, server: Option<quinn_proto::ServerConfig>) -> End {
        End {
            is_lean: LEAN[usize::from(server.is_none())],
            host: Host::new(server),
            sent: VecDeque::new(),
            path_free_at: now,
            packets: 0,
        }
    }

    fn hear(&mut self, now: Instant, peer: &mut End, mut tell: impl FnMut(Event<'_>)) {
        while let Some((_, packet)) = peer.sent.pop_front_if(|(arrives, _)| *arrives <= now) {
            self.host.deliver(now, address(), &packet, &mut tell);
        }
    }

    /// With nothing to say, a connection that is at ease speaks only as often as acknowledgements must.
    fn speak(
        &mut self,
        now: Instant,
        ms: u64,
        message: Option<&[u8]>,
        path: Path,
        random: &mut fastrand::Rng,
    ) {
        let Some(connection) = &mut self.host.connection else { return };
        if let Some(message) = message {
            connection.send([&[DATAGRAM_PREFIX], message].concat().into());
        } else if connection.is_at_ease()
            && !ms.is_multiple_of(connection.holds_acks_for().as_millis() as u64)
        {
            return;
        }
        connection.on_timeout(now, |event| panic!("{event:?}"));
        connection.confer(&mut self.host.endpoint);
        let mut packet = Vec::new();
        while connection.transmit(now, &mut packet).is_some() {
            let sending = Duration::from_micros(8_000 * packet.len() as u64 / path.kbit_per_s);
            (self.path_free_at, self.packets) = (self.path_free_at.max(now) + sending, self.packets + 1);
            let arrival =
                (self.path_free_at + Duration::from_millis(path.one_way_ms), std::mem::take(&mut packet));
            self.sent.extend((random.f64() >= path.loss).then_some(arrival));
        }
        assert!(ms < 10_000 || connection.is_lean() == self.is_lean, "it was not taken over");
        if self.is_lean {
            self.host.take_over(now);
        }
    }
}

fn address() -> SocketAddr {
    ([127, 0, 0, 1], 443).into()
}

/// A gate and a player, who has begun to shake hands.
fn connect(start: Instant) -> (End, End) {
    let identity = Identity::self_signed();
    let (gate, mut player) = (End::new(start, Some(tuning::server(&identity))), End::new(start, None));
    let (config, route) =
        (tuning::client(&Trust::Pinned(vec![identity.hash()])).unwrap(), Route::from(address()));
    let (handle, quic) = player.host.endpoint.connect(start, config, route.address, &route.name).unwrap();
    player.host.connection = Some(Connection::new(start, handle, quic, Http3::asking(&route).unwrap()));
    (gate, player)
}

/// Returns the age of each frame that arrived, beyond the path's own delay, the player's packets,
/// and the longest that the player went without a frame.
fn watch_over(path: Path) -> (Vec<u64>, usize, u64) {
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    let (mut gate, mut player) = connect(start);

    let (mut ages, first_frame_ms) = (Vec::new(), 5_000);
    let (mut last_frame, mut longest_silence) = (first_frame_ms, 0);
    for ms in 0..first_frame_ms + FRAMES as u64 * FRAME_EVERY_MS {
        let now = start + Duration::from_millis(ms);
        let path =
            Path { one_way_ms: path.one_way_ms + path.grows_ms.min(ms.saturating_sub(10_000) / 5), ..path };
        gate.hear(now, &mut player, |_| {});
        player.hear(now, &mut gate, |event| {
            if let Event::Message(frame, _) = event {
                longest_silence = longest_silence.max(ms - std::mem::replace(&mut last_frame, ms));
                ages.push(
                    (ms - u64::from_le_bytes(*frame.first_chunk().unwrap())).saturating_sub(path.one_way_ms),
                );
            }
        });
        let frame =
            (ms >= first_frame_ms && ms.is_multiple_of(FRAME_EVERY_MS)).then(|| ms.to_le_bytes().repeat(140));
        gate.speak(now, ms, frame.as_deref(), path, &mut random);
        player.speak(now, ms, None, path, &mut random);
    }
    ages.sort_unstable();
    (ages, player.packets, longest_silence)
}

#[test]
fn loss_on_a_long_path_costs_only_the_frames_that_are_lost_and_few_acknowledgements() {
    for (one_way_ms, loss) in [(15, 0.02), (150, 0.02), (300, 0.05)] {
        let (ages, acknowledgements, ..) = watch_over(Path { one_way_ms, loss, ..SOUND });
        let arrived = ages.len() as f64 / FRAMES as f64;
        assert!((0.97 - loss..1.0 - loss / 2.0).contains(&arrived), "{one_way_ms} ms: {arrived}");
        assert!(ages[ages.len() * 99 / 100] <= 5, "{one_way_ms} ms: {} ms", ages[ages.len() * 99 / 100]);
        assert!(acknowledgements < FRAMES / 3, "{one_way_ms} ms: {acknowledgements}");
    }
}

#[test]
fn a_path_that_is_too_narrow_skips_frames_and_builds_no_endless_queue() {
    let (ages, ..) = watch_over(Path { kbit_per_s: 150, ..SOUND });
    assert!((FRAMES / 2..FRAMES * 2 / 3).contains(&ages.len()), "{}", ages.len());
    // A full window takes most of a second to pass at this rate. Without it, the queue would only grow.
    assert!(ages[ages.len() - 1] < 1_000, "{} ms", ages[ages.len() - 1]);
}

#[test]
fn a_narrow_paths_queue_is_never_taken_for_a_longer_path_however_narrow_or_long_it_is() {
    for (one_way_ms, kbit_per_s) in [(10, 100), (10, 250), (50, 200), (150, 100), (150, 240), (300, 200)] {
        let (ages, ..) = watch_over(Path { one_way_ms, kbit_per_s, ..SOUND });
        // What the first window takes to pass, and a few frames that wait for it.
        let most_ms = (2 * one_way_ms + 550) * 300 / kbit_per_s;
        assert!(ages[ages.len() - 1] < most_ms, "{one_way_ms} ms, {kbit_per_s} kbit/s: {:?} ms", ages.last());
    }
}

#[test]
fn a_path_that_grows_longer_costs_frames_only_for_a_few_seconds() {
    for grows_ms in [150, 290, 500] {
        let (ages, .., silence_ms) = watch_over(Path { one_way_ms: 10, grows_ms, ..SOUND });
        println!("{grows_ms} ms more: {} of {FRAMES} frames, and none for {silence_ms} ms", ages.len());
        // After 300 ms a client begins to doubt its gate.
        assert!(ages.len() > FRAMES - 60 && silence_ms < 300);
    }
}

/// From 10 s on the way down loses a share of all packets, in runs of so many, and every one over `most_bytes`. Frames are of 300 to 700
/// bytes, and now and then there is a short message. Returns how many ms later the gate ends the connection, if it does in a minute.
fn ended_after_ms(most_bytes: usize, (loss, run): (f64, u64), seed: u64) -> Option<u64> {
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(seed));
    let ((mut gate, mut player), mut lost_until) = (connect(start), 0);
    for ms in 0..70_000u64 {
        let (now, mut has_ended) = (start + Duration::from_millis(ms), false);
        gate.hear(now, &mut player, |event| has_ended |= matches!(event, Event::Closed(_)));
        if has_ended {
            return Some(ms - 10_000);
        }
        player.hear(now, &mut gate, |_| {});
        let bytes = if ms % 100 == 50 { 60 } else { random.usize(300..700) };
        let message = (ms >= 5_000 && (ms % FRAME_EVERY_MS == 0 || bytes == 60)).then(|| vec![7; bytes]);
        let earlier = gate.sent.len();
        gate.speak(now, ms, message.as_deref(), SOUND, &mut random);
        if ms >= 10_000 && gate.sent.len() > earlier {
            if ms > lost_until && random.f64() < loss / run as f64 {
                lost_until = ms + 25 * (run - 1);
            }
            gate.sent.pop_back_if(|(_, packet)| ms <= lost_until || packet.len() > most_bytes);
        }
        player.speak(now, ms, None, SOUND, &mut random);
    }
    None
}

/// The player then dials again, and gets a WebSocket, as no handshake of QUIC's can pass. They have 8.5 s to ask for what they lack.
#[test]
fn a_path_that_narrows_is_given_up_within_three_seconds() {
    for (most_bytes, loss) in [200, 400, 500, 600].into_iter().flat_map(|it| [(it, 0.0), (it, 0.02)]) {
        let after_ms = ended_after_ms(most_bytes, (loss, 1), 1);
        assert!(!LEAN[0] || after_ms.is_some_and(|ms| ms < 3_000), "{most_bytes} bytes: {after_ms:?}");
    }
}

#[test]
fn a_path_that_loses_packets_of_every_length_is_kept() {
    for (seed, loss) in (0..).zip([(0.05, 1), (0.3, 1), (0.5, 1), (0.3, 5), (0.5, 20), (0.3, 100)]) {
        assert_eq!(ended_after_ms(1_200, loss, seed), None, "{loss:?}");
    }
}

/// The work of reading a host's name grows with the square of its length.
#[test]
fn a_long_request_opens_no_session() {
    let opens = |letters: usize| {
        let (identity, start, mut random) =
            (Identity::self_signed(), Instant::now(), fastrand::Rng::with_seed(1));
        let (mut gate, mut player) =
            (End::new(start, Some(tuning::server(&identity))), End::new(start, None));
        let config = tuning::client(&Trust::Pinned(vec![identity.hash()])).unwrap();
        let (handle, quic) = player.host.endpoint.connect(start, config, address(), "gate").unwrap();
        let route = Route { name: "a".repeat(letters), ..Route::from(address()) };
        player.host.connection = Some(Connection::new(start, handle, quic, Http3::asking(&route).unwrap()));
        let mut has_opened = false;
        for ms in 0..2_000 {
            let now = start + Duration::from_millis(ms);
            gate.hear(now, &mut player, |event| has_opened |= matches!(event, Event::Opened));
            player.hear(now, &mut gate, |_| {});
            [&mut gate, &mut player].into_iter().for_each(|end| end.speak(now, ms, None, SOUND, &mut random));
        }
        has_opened
    };
    assert!(opens(253) && !opens(7_000));
}

/// A download in the house adds `queue_ms` to the way down, over `growth_ms`. The line loses nothing, and has room for all.
/// Each frame holds up to four fresh final ticks and two that were asked for, by the rules of `Missed`. While the path is full the gate
/// sends one only when seven ticks wait. Gives those that never came.
fn final_ticks_skipped(queue_ms: u64, growth_ms: u64) -> Vec<u64> {
    /// As `Missed::REACH`.
    const REACH: u64 = 256;
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    let (mut gate, mut player) = connect(start);

    let words = |bytes: &[u8]| {
        Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| u64::from(u16::from_le_bytes(it))))
    };
    let bytes = |ticks: &[u64]| Vec::from_iter(ticks.iter().flat_map(|&it| (it as u16).to_le_bytes()));
    // Each with the fresh tick beside which it was sent.
    let (mut resent, mut next_fresh) = (Vec::<(u64, u64)>::new(), 5_000 / FRAME_EVERY_MS);
    let (mut had, mut asked, mut asks_at) = (std::collections::BTreeSet::new(), Vec::new(), 0);
    let (up, mut allowance, mut nearly_forgotten) = (Path { one_way_ms: 10, ..SOUND }, 128_000, 128);
    // Behind a longer queue the last ticks that are owed would still be on their way.
    for ms in 0..30_000 + if queue_ms > 3_500 { queue_ms } else { 0 } {
        let (now, tick) = (start + Duration::from_millis(ms), ms / FRAME_EVERY_MS);
        let down =
            Path { one_way_ms: 10 + queue_ms.min(ms.saturating_sub(10_000) * queue_ms / growth_ms), ..up };
        gate.hear(now, &mut player, |event| {
            if let Event::Message(question, _) = event {
                asked = words(question);
                let newest = asked.remove(0);
                resent.retain(|&(_, beside)| beside > newest);
                asked.retain(|tick| resent.iter().all(|it| it.0 != *tick));
            }
        });
        player.hear(now, &mut gate, |event| {
            if let Event::Message(frame, _) = event {
                let ticks = Vec::from_iter(words(frame).into_iter().take_while(|&tick| tick != 0));
                if had.last().is_some_and(|newest| ticks[0] > newest + 1) {
                    asks_at = asks_at.min(ms + 170);
                }
                had.extend(ticks);
            }
        });
        let is_jammed = gate.host.connection.as_mut().is_some_and(|it| {
            it.note_jam();
            it.was_jammed
        });
        let is_due =
            ms >= 5_000 && ms.is_multiple_of(FRAME_EVERY_MS) && (!is_jammed || next_fresh + 6 <= tick);
        let frame = is_due.then(|| {
            let mut ticks = Vec::from_iter((next_fresh..=tick).take(if is_jammed { 7 } else { 4 }));
            next_fresh += ticks.len() as u64;
            asked.retain(|old| old + REACH >= tick);
            // 128 at once, and four a second. Then 128 more that are over 100 old.
            allowance = 128_000.min(allowance + 4 * FRAME_EVERY_MS);
            let mut again = || {
                if allowance < 1_000 && nearly_forgotten > 0 {
                    return asked.pop_if(|old| *old + 100 < tick).inspect(|_| nearly_forgotten -= 1);
                }
                let old = (allowance >= 1_000).then(|| asked.pop()).flatten();
                old.inspect(|_| allowance -= 1_000)
            };
            for old in std::iter::from_fn(&mut again).take(if is_jammed { 0 } else { 2 }) {
                ticks.push(old);
                resent.push((old, next_fresh - 1));
            }
            ticks.resize(560, 0);
            bytes(&ticks)
        });
        let newest = had.last().copied().unwrap_or(0);
        let lacks = (newest.saturating_sub(REACH).max(200)..newest).rev().filter(|it| !had.contains(it));
        let question = Vec::from_iter([newest].into_iter().chain(lacks));
        let asks = question.len() > 1 && ms >= asks_at;
        asks_at = if asks { ms + 10 + down.one_way_ms + 200 } else { asks_at };
        gate.speak(now, ms, frame.as_deref(), down, &mut random);
        player.speak(now, ms, asks.then_some(&bytes(&question)), up, &mut random);
    }
    (200..800).filter(|tick| !had.contains(tick)).collect()
}

#[test]
fn a_download_that_builds_a_queue_costs_no_final_tick() {
    for queue_ms in [200, 1_000, 1_500] {
        let skipped = [2_000, 1_000, 500].map(|growth_ms| final_ticks_skipped(queue_ms, growth_ms).len());
        assert_eq!(skipped, [0; 3], "{queue_ms} ms");
    }
}

#[test]
fn a_queue_of_a_second_that_comes_all_at_once_costs_no_final_tick() {
    assert_eq!(final_ticks_skipped(1_000, 1), [0; 0]);
}

#[test]
fn a_queue_of_a_second_and_a_half_costs_no_final_tick() {
    let skipped = final_ticks_skipped(1_500, 1).len();
    assert!(skipped == 0, "{skipped} never came");
}

#[test]
fn a_queue_of_two_and_a_half_seconds_costs_no_final_tick() {
    let skipped = final_ticks_skipped(2_500, 1).len();
    assert!(skipped == 0, "{skipped} never came");
}

#[test]
fn a_queue_of_up_to_three_and_a_half_seconds_that_builds_up_within_five_costs_no_final_tick() {
    for queue_ms in [2_000, 2_500, 3_500] {
        let skipped =
            [500, 2_000, 3_000, 5_000].map(|growth_ms| final_ticks_skipped(queue_ms, growth_ms).len());
        assert_eq!(skipped, [0; 4], "{queue_ms} ms");
    }
}

/// The window is probed again and again, and the last gap comes when the way is longest.
#[test]
fn a_queue_of_three_seconds_that_builds_up_over_eight_costs_no_final_tick() {
    let skipped = final_ticks_skipped(3_000, 8_000).len();
    assert!(skipped == 0, "{skipped} never came");
}

#[test]
fn a_queue_of_up_to_seven_seconds_costs_no_final_tick_however_quickly_it_builds_up() {
    for queue_ms in [4_000, 7_000] {
        let skipped = [1, 4_000, 10_000].map(|growth_ms| final_ticks_skipped(queue_ms, growth_ms).len());
        assert_eq!(skipped, [0; 3], "{queue_ms} ms");
    }
}

/// The gate learns of the queue only after a round trip, and the player of the gap after as long.
#[test]
fn a_queue_of_four_seconds_costs_no_final_tick() {
    let skipped = final_ticks_skipped(4_000, 1).len();
    assert!(skipped == 0, "{skipped} never came");
}

/// The packets of a gate that has nothing to say, and of a player who sends a message so often, in 14 s.
fn packets_with_a_partner(every_ms: u64) -> [usize; 2] {
    let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    let (mut gate, mut player) = connect(start);
    for ms in 0..21_000 {
        let now = start + Duration::from_millis(ms);
        if ms == 7_000 {
            (gate.packets, player.packets) = (0, 0);
        }
        gate.hear(now, &mut player, |_| {});
        player.hear(now, &mut gate, |_| {});
        gate.speak(now, ms, None, SOUND, &mut random);
        player.speak(now, ms, (ms > 2_000 && ms % every_ms == 0).then_some(&[7; 40]), SOUND, &mut random);
    }
    [gate.packets, player.packets]
}

#[test]
fn a_partner_acknowledges_seldom_and_its_player_takes_that_for_no_loss() {
    let [acknowledgements, inputs] = packets_with_a_partner(35);
    assert!(acknowledgements <= if LEAN[0] { 42 } else { 96 }, "{acknowledgements}");
    assert!(inputs <= 402, "{inputs}");
    let [_, inputs] = packets_with_a_partner(1_010);
    assert!(inputs <= 16, "{inputs} packets for 14 messages, so some were probes");
}
