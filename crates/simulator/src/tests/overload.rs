//! Stories of a venue that is given more than it can carry (P9).

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Layout;
use quayside_placement::Sizing;
use quayside_world::Tick;
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Habits, Harm, Script, SlowLog, SlowTicks, Summary, Victim, play};

const SHOWS: u64 = 2;
const TOO_MUCH: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(12);

/// Forty-eight players make about 380 inputs a second. The oracle demands right answers to all, and recovery.
fn shows(change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    so_many_shows(SHOWS, change)
}

fn so_many_shows(count: u64, change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    (0..count).into_par_iter().map(|seed| one_show(seed, &change)).collect()
}

fn one_show(seed: u64, change: impl Fn(Script) -> Script) -> Summary {
    let calm = Script::with_profile(FaultProfile::Calm, seed);
    let (layout, length) = (Layout { shards: 1, ..calm.layout }, Duration::from_secs(16));
    let (profile, faults) = (FaultProfile::Storm, Vec::new());
    let script = Script { profile, faults, layout, length, players: 48, capacity: u32::MAX, ..calm };
    play(&change(script)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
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
            // With no overload it is twice, as every input comes through both of its player's gates.
            assert!(show.submitted < made * 7 / 2, "{show:#?}");
            assert_eq!((show.resumes, show.lapses, show.received.skipped), (0, 0, 0));
            assert!(show.received.worst_finality < Duration::from_millis(800), "{show:#?}");
            // Over half of what the log could do went on inputs that it accepted.
            assert!(show.refused < (380 - u64::from(inputs_a_second) / 2) * seconds, "{show:#?}");
            assert!(follows_the_load(&show.overloaded), "{:?}", show.overloaded);
        }
    }
}

/// P4: overload is no excuse.
#[test]
fn a_sudden_overload_of_a_shard_makes_no_tick_late() {
    let shows = with_a_log_that_does(100);
    let worst = Vec::from_iter(shows.iter().map(|it| (it.received.worst_finality.as_millis(), it.elections)));
    assert!(
        shows.iter().all(|show| show.received.worst_finality <= quayside_wire::FINAL_WITHIN),
        "ticks were late; each show's worst in ms, and its elections: {worst:?}"
    );
}

/// A turn's share of inputs takes 22 ms here. A seal that had to share its turn, or wait for more, was late in every show.
#[test]
fn at_nearly_eight_times_what_it_can_do_most_shows_have_no_late_tick() {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_millis(20), flood: 0 };
    let shows = so_many_shows(8, |script| Script { steady: true, slow_log: slow_log.clone(), ..script });
    let worst = Vec::from_iter(shows.iter().map(|show| show.received.worst_finality));
    assert!(worst.iter().filter(|&&it| it <= quayside_wire::FINAL_WITHIN).count() >= 6, "{worst:?}");
    assert!(worst.iter().all(|&it| it < Duration::from_millis(450)), "{worst:?}");
}

/// Bug 81: the onset, and the hand-over that follows it.
#[test]
fn an_overload_of_eight_times_what_it_can_do_makes_no_tick_late() {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_millis(20), flood: 0 };
    let show = |seed| one_show(seed, |script| Script { steady: true, slow_log: slow_log.clone(), ..script });
    // Few shows had one, and any change deals them anew.
    let worst = (0..128).into_par_iter().map(|seed| show(seed).received.worst_finality);
    let late = worst.find_any(|&it| it > quayside_wire::FINAL_WITHIN);
    assert!(late.is_none(), "ticks were late: one took {late:?}");
}

fn worst_tick_at_twenty_times(seed: u64) -> Duration {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_millis(50), flood: 0 };
    one_show(seed, |script| Script { steady: true, slow_log: slow_log.clone(), ..script })
        .received
        .worst_finality
}

/// A turn's share takes longer than a tick here. While reading, deciding and answering shared a seal's turns, every show had a
/// tick of over 480 ms.
#[test]
fn at_twenty_times_what_a_shard_can_do_no_tick_takes_470_ms_and_half_of_the_shows_have_none_late() {
    let worst: Vec<_> = (0..8).into_par_iter().map(worst_tick_at_twenty_times).collect();
    assert!(worst.iter().filter(|&&it| it <= quayside_wire::FINAL_WITHIN).count() >= 4, "{worst:?}");
    assert!(worst.iter().all(|&it| it < Duration::from_millis(470)), "{worst:?}");
}

/// Bug 81, as far as it is left: a change of leader among turns that long. Few shows have one, and any change deals them anew.
#[test]
#[should_panic(expected = "ticks were late")]
fn an_overload_of_twenty_times_what_a_shard_can_do_makes_no_tick_late() {
    let worst = (0..256).into_par_iter().map(worst_tick_at_twenty_times);
    let late = worst.find_any(|&it| it > quayside_wire::FINAL_WITHIN);
    assert!(late.is_none(), "ticks were late: one took {late:?}");
}

/// It has the time for nearly all of them. When each stall was taken for a slow machine, one in twenty was refused.
#[test]
fn a_busy_leader_that_loses_a_third_of_its_time_in_short_stalls_refuses_under_one_input_in_fifty() {
    let show = |seed| one_show(seed, |_| Script::with_a_shaky_leader(seed, 25));
    let shows: Vec<Summary> = (0..6).into_par_iter().map(show).collect();
    let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
    assert!(shows.iter().any(|it| it.slowest_answer > Duration::from_millis(300)), "it never fell behind");
    let (refused, accepted) = (sum(|it| it.refused_in_time), sum(|it| it.accepted));
    assert!(50 * refused < accepted + refused, "{refused} were refused in time, and {accepted} accepted");
    assert_eq!(sum(|it| it.late_ticks), 0);
}

/// Its machine is slow from one moment to the next. While that took half a second to notice, one answer in eleven took over 100 ms.
#[test]
fn a_leader_that_begins_to_lose_a_third_of_its_time_hands_over_before_many_answers_are_slow() {
    let show = |seed| one_show(seed, |_| Script::with_a_shaky_leader(seed, 15));
    let shows: Vec<Summary> = (0..6).into_par_iter().map(show).collect();
    let lags = Vec::from_iter(shows.iter().flat_map(|it| &it.answer_lags.0));
    let slow = lags.iter().filter(|&&&lag| lag > Duration::from_millis(100)).count();
    assert!(shows.iter().all(|it| it.elections > 2), "it never handed over");
    assert!(16 * slow < lags.len(), "{slow} of {} answers took over 100 ms", lags.len());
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

/// No other gate has anything to send the log, so the thief's is "most" of those that do. Once shut, the doors would stay so.
#[test]
fn a_stolen_key_cannot_close_the_doors_of_an_empty_venue_either() {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_micros(500), flood: 8_000 };
    for show in shows(|script| Script { players: 0, slow_log: slow_log.clone(), ..script }) {
        assert!(show.overloaded.is_empty(), "{:?}", show.overloaded);
    }
}

/// A pass of 28 ms still fits a tick. One of 40 ms misses a frame in six, which once went undeclared.
#[test]
fn a_node_with_no_time_to_spare_closes_the_doors_thins_only_then_and_recovers() {
    for (pass_ms, most_missed_before) in [(28, 0), (40, 15)] {
        let (slow_passes, sizing) =
            ((TOO_MUCH, Duration::from_millis(pass_ms)), Sizing { largest_lot: 1000 });
        // The oracle then demands that no tick is late, and that nobody loses their body.
        let profile = FaultProfile::SingleFaults;
        let shows = shows(|script| Script { profile, sizing, slow_passes: slow_passes.clone(), ..script });
        for show in &shows {
            assert!(follows_the_load(&show.overloaded), "{:?}", show.overloaded);
            // Every second frame, from the declaration until the load falls and ten quick passes have shown it.
            let half = 15.0 * (TOO_MUCH.end - show.overloaded.start).as_secs_f64();
            let [undeclared, declared] = show.frames_thinned;
            assert!(undeclared <= most_missed_before, "{show:#?}");
            assert!((half - 3.0..half + 15.0).contains(&(declared as f64)), "{show:#?}");
        }
        assert!(shows.iter().any(|show| show.turned_away_in_overload > 0));
    }
}

#[test]
fn one_heavy_lot_among_many_closes_the_doors() {
    let (slow_passes, sizing) = ((TOO_MUCH, Duration::from_millis(80)), Sizing { largest_lot: 8 });
    let (profile, nodes, slow_lots) = (FaultProfile::SingleFaults, 16, 1);
    for show in shows(|script| Script {
        profile,
        nodes,
        sizing,
        slow_passes: slow_passes.clone(),
        slow_lots,
        ..script
    }) {
        assert!(show.most_lots >= 8 && follows_the_load(&show.overloaded), "{show:#?}");
    }
}

#[test]
fn one_node_whose_passes_are_slow_is_replaced_and_does_not_keep_the_doors_closed() {
    let slow = Fault::plain(TOO_MUCH.start, Harm::SlowJobs, Victim::Owner, TOO_MUCH.end - TOO_MUCH.start);
    let (profile, nodes, sizing) = (FaultProfile::SingleFaults, 16, Sizing { largest_lot: 8 });
    for show in shows(|script| Script { profile, nodes, sizing, faults: vec![slow], ..script }) {
        assert!(show.overloaded.end < TOO_MUCH.start + Duration::from_secs(5), "{:?}", show.overloaded);
    }
}

#[test]
fn one_slow_owner_among_a_few_closes_no_door() {
    let slow = Fault::plain(TOO_MUCH.start, Harm::SlowJobs, Victim::Owner, TOO_MUCH.end - TOO_MUCH.start);
    for largest_lot in [8, 24] {
        let (profile, nodes, sizing) = (FaultProfile::SingleFaults, 16, Sizing { largest_lot });
        for show in shows(|script| Script { profile, nodes, sizing, faults: vec![slow], ..script }) {
            assert!(
                show.faults == 1 && show.overloaded.is_empty(),
                "lots of {largest_lot}: {:?}",
                show.overloaded
            );
        }
    }
}

/// Provisional passes are quick, so only the final lanes' backlog shows it.
#[test]
fn final_lanes_that_fall_behind_close_the_doors() {
    let slow_ticks = SlowTicks { ticks: Tick(120)..Tick(330), lots: 1, each: Duration::from_millis(36) };
    let sizing = Sizing { largest_lot: 1000 };
    for show in shows(|script| Script { sizing, slow_ticks: slow_ticks.clone(), ..script }) {
        let soon = TOO_MUCH.start..TOO_MUCH.start + Duration::from_secs(3);
        assert!(soon.contains(&show.overloaded.start), "{:?}", show.overloaded);
    }
}

/// Bug 90. P4: overload is no excuse. For a second, every lane needs a quarter more than a tick for its step.
#[test]
#[should_panic(expected = "ticks were late")]
fn lanes_that_have_no_room_make_no_tick_late() {
    let slow_ticks = SlowTicks { ticks: Tick(120)..Tick(150), lots: 1, each: Duration::from_millis(42) };
    let (length, sizing) = (Duration::from_secs(7), Sizing { largest_lot: 1000 });
    for show in
        shows(|script| Script { steady: true, length, sizing, slow_ticks: slow_ticks.clone(), ..script })
    {
        let worst = show.received.worst_finality;
        assert!(worst <= quayside_wire::FINAL_WITHIN, "ticks were late, by up to {worst:?}");
    }
}

/// In each show, when the last answer came that had taken over a second. The log has two fifths of its time to spare, and no
/// line loses anything.
fn last_slow_answers(faults: &[Fault]) -> Vec<Duration> {
    let slow_log = SlowLog { during: TOO_MUCH, each: Duration::from_micros(1500), flood: 0 };
    let line = Some((Duration::from_millis(15)..Duration::from_millis(150), Duration::ZERO, 0.0));
    let habits = Habits { line, ..Habits::default() };
    let shows = shows(|script| Script {
        steady: true,
        length: TOO_MUCH.end,
        slow_log: slow_log.clone(),
        habits: habits.clone(),
        faults: faults.to_vec(),
        ..script
    });
    Vec::from_iter(shows.iter().map(|show| show.last_slow_answer))
}

#[test]
fn two_seconds_after_everything_is_back_answers_are_quick_again() {
    let (at, away) = (Duration::from_secs(5), Duration::from_secs(1));
    let recovered = at + away + Duration::from_secs(2);
    assert!(
        last_slow_answers(&[]).iter().all(|&last| last < recovered),
        "the log is too slow even with no fault"
    );
    let last = last_slow_answers(&[Fault::plain(at, Harm::Kill, Victim::All, away)]);
    assert!(last.iter().all(|&last| last < recovered), "answers were still slow at {last:?}");
}

/// The schedule then restarts.
#[test]
fn two_seconds_after_an_outage_of_three_answers_are_quick_again() {
    let (at, away) = (Duration::from_secs(5), Duration::from_secs(3));
    let recovered = at + away + Duration::from_secs(2);
    let last = last_slow_answers(&[Fault::plain(at, Harm::Kill, Victim::All, away)]);
    assert!(last.iter().all(|&last| last < recovered), "answers were still slow at {last:?}");
}

fn follows_the_load(declared: &Range<Duration>) -> bool {
    let soon_after = |edge: Duration| edge..edge + Duration::from_secs(3);
    soon_after(TOO_MUCH.start).contains(&declared.start) && soon_after(TOO_MUCH.end).contains(&declared.end)
}

/// It takes ten slow passes for a node to tell a strain from a stall, and these miss two or five frames.
#[test]
fn a_venue_that_misses_frames_for_want_of_time_declares_overload_at_once() {
    for (pass_ms, most_missed_before) in [(40, 5), (50, 9)] {
        let (slow_passes, sizing) =
            ((TOO_MUCH, Duration::from_millis(pass_ms)), Sizing { largest_lot: 1000 });
        for show in shows(|script| Script { sizing, slow_passes: slow_passes.clone(), ..script }) {
            let ([undeclared, _], after) = (show.frames_thinned, show.overloaded.start - TOO_MUCH.start);
            assert!(
                undeclared <= most_missed_before,
                "{undeclared} frames were missed in {after:?} before overload"
            );
        }
    }
}

/// A pass of 45 ms, as an island of 3,000 in a crush may take. With no processors for the other workers it is an overload as ever.
#[test]
fn a_pass_that_is_too_long_for_one_worker_is_shared_and_closes_no_door() {
    for processors in [3, 1] {
        let (slow_passes, sizing) = ((TOO_MUCH, Duration::from_millis(45)), Sizing { largest_lot: 1000 });
        let pass_workers = [3, processors];
        for show in shows(|it| Script { sizing, pass_workers, slow_passes: slow_passes.clone(), ..it }) {
            let is_ridden_out = show.overloaded.is_empty() && show.frames_thinned[0] <= 1;
            assert!(
                if processors > 1 { is_ridden_out } else { follows_the_load(&show.overloaded) },
                "{show:#?}"
            );
        }
    }
}

#[test]
fn a_quarter_of_a_second_of_slow_passes_closes_no_door() {
    let spell = TOO_MUCH.start..TOO_MUCH.start + Duration::from_millis(250);
    for pass_ms in [40, 100, 400] {
        let slow_passes = (spell.clone(), Duration::from_millis(pass_ms));
        for show in shows(|script| Script { slow_passes: slow_passes.clone(), ..script }) {
            assert!(show.overloaded.is_empty(), "{pass_ms} ms: {:?}", show.overloaded);
        }
    }
}
