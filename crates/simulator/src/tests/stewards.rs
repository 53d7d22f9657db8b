//! Shows of every fault profile in which a steward bans, removes and moves players.

use std::time::Duration;

use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Summary, Victim, play};

/// A player was banned just as their shard lost its majority for 10 s, and their client gave up an answer.
const ONCE_FAILED: [u64; 1] = [54];

#[test]
fn a_stewards_calls_hold_under_every_fault() {
    let seeds = std::env::var("STEWARD_SEEDS").map_or(20, |count| count.parse().unwrap());
    let show = |seed| {
        let script = Script { steward: true, ..Script::from_seed(seed) };
        play(&script)
            .map(|summary| (script.profile, summary))
            .map_err(|breach| format!("seed {seed}: {breach}"))
    };
    let outcomes: Vec<_> = (0..seeds).into_par_iter().chain(ONCE_FAILED).map(show).collect();
    let breaches = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    assert!(breaches.is_empty(), "{breaches:#?}");

    for profile in [FaultProfile::Calm, FaultProfile::SingleFaults, FaultProfile::Storm] {
        let shows = || outcomes.iter().flatten().filter(|(its, _)| *its == profile).map(|(_, show)| show);
        let sum = |count: fn(&Summary) -> u64| shows().map(count).sum::<u64>();
        let (bans, moves) = (sum(|show| show.bans), sum(|show| show.relocations));
        let slowest = shows().map(|show| show.slowest_ban).max().unwrap();
        println!(
            "{profile:?}: {bans} bans, {moves} moves, {} faults, slowest ban {slowest:?}",
            sum(|it| it.faults)
        );
        assert!(bans > 10 && moves > 10, "the steward did little in {profile:?}");
        assert!(sum(|show| show.gatecrasher_served) > 100, "the gatecrasher was hardly ever let in");
        assert!(profile != FaultProfile::Calm || slowest < Duration::from_millis(200), "{slowest:?}");
    }
}

fn one_gate_suffers(harm: Harm, seed: u64) -> Script {
    let faults = vec![Fault::plain(Duration::from_secs(4), harm, Victim::Gate, Duration::from_secs(5))];
    Script {
        profile: FaultProfile::SingleFaults,
        capacity: u32::MAX,
        faults,
        ..Script::with_profile(FaultProfile::Calm, seed)
    }
}

/// The fault lasts long enough for the gatecrasher to be banned during it, which few of those above do.
#[test]
fn a_ban_holds_at_a_gate_that_has_lost_the_log_is_paused_or_hears_everything_late() {
    let harms = [Harm::LoseLog, Harm::Pause, Harm::Stutter { ms: 1500 }, Harm::Congest { ms: 1500 }];
    (0..16).into_par_iter().for_each(|seed| {
        let harm = harms[seed as usize % harms.len()];
        let show = play(&Script { steward: true, ..one_gate_suffers(harm, seed) });
        let show = show.unwrap_or_else(|breach| panic!("seed {seed}: {harm:?}: {breach}"));
        assert!(show.faults == 1 && show.bans > 5 && show.gatecrasher_served > 0, "the danger did not arise");
    });
}

#[test]
fn a_gate_that_stops_serving_for_want_of_the_ban_list_costs_no_final_tick() {
    (0..4).into_par_iter().for_each(|seed| {
        let received =
            play(&Script { steady: true, ..one_gate_suffers(Harm::LoseLog, seed) }).unwrap().received;
        let is_on_time = received.skipped == 0 && received.worst_age <= Duration::from_millis(500);
        assert!(is_on_time && received.covered > 0, "seed {seed}: {received:?}");
    });
}

#[test]
fn a_call_that_was_held_up_never_undoes_a_confirmed_ban() {
    let shows = (0..4).into_par_iter().map(|seed| {
        let script =
            Script { steward: true, held_up_calls: true, ..Script::with_profile(FaultProfile::Calm, seed) };
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).bans
    });
    assert!(shows.sum::<u64>() > 8, "the danger did not arise");
}
