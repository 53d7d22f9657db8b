//! Stories of a venue that is given more than it can carry (P9).

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Layout;
use quayside_simulator::{Script, SlowLog, Summary, Weather, play};
use rayon::prelude::*;

const SHOWS: u64 = 2;
const TOO_MUCH: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(12);

/// Forty-eight players make about 380 inputs a second. The oracle demands right answers to all, and recovery.
fn shows(change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| {
        let calm = Script::in_weather(Weather::Calm, seed);
        let (layout, length) = (Layout { shards: 1, ..calm.layout }, Duration::from_secs(16));
        let (weather, faults) = (Weather::Storm, Vec::new());
        let script = Script { weather, faults, layout, length, players: 48, capacity: u32::MAX, ..calm };
        play(&change(script)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
    };
    (0..SHOWS).into_par_iter().map(show).collect()
}

fn with_a_log_that_does(inputs_a_second: u32) -> Vec<Summary> {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_secs(1) / inputs_a_second, flood: 0 };
    shows(|script| Script { steady: true, slow_log: slow_log.clone(), ..script })
}

/// The log is given a little more than it can do, and then nearly four times as much.
#[test]
fn a_slow_log_is_not_sent_ever_more_goes_on_sealing_drives_nobody_from_their_gate_and_recovers() {
    for inputs_a_second in [300, 100] {
        for show in with_a_log_that_does(inputs_a_second) {
            let (made, seconds) = (show.accepted + show.refused, (TOO_MUCH.end - TOO_MUCH.start).as_secs());
            // With no overload it is 1.8 times, as half of these players are so far away that they copy every input.
            assert!(show.submitted < made * 7 / 2, "{show:#?}");
            assert_eq!((show.resumes, show.lapses, show.received.skipped), (0, 0, 0));
            assert!(show.received.worst_finality < Duration::from_millis(800), "{show:#?}");
            // Over half of what the log could do went on inputs that it accepted.
            assert!(show.refused < (380 - u64::from(inputs_a_second) / 2) * seconds, "{show:#?}");
            assert!(follows_the_load(&show.overloaded), "{:?}", show.overloaded);
        }
    }
}

/// The flood is twice what the log can do, and five times what all the players need of it.
#[test]
fn a_stolen_key_that_floods_the_log_makes_no_tick_late_has_no_input_refused_and_closes_no_door() {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_micros(500), flood: 4_000 };
    for show in shows(|script| Script { steady: true, slow_log: slow_log.clone(), ..script }) {
        assert!(show.received.worst_finality < quayside_wire::FINAL_WITHIN, "{show:#?}");
        assert_eq!((show.refused_in_time, show.resumes, show.overloaded.is_empty()), (0, 0, true));
    }
}

fn follows_the_load(declared: &Range<Duration>) -> bool {
    let soon_after = |edge: Duration| edge..edge + Duration::from_secs(3);
    soon_after(TOO_MUCH.start).contains(&declared.start) && soon_after(TOO_MUCH.end).contains(&declared.end)
}
