//! No one gate stands between a player and the show.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_placement::Sizing;
use quayside_world::{Place, Venue};
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Received, Script, Summary, Victim, play};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// It strikes once everyone has a partner, at another moment of the tick in each show.
fn strike(seed: u64, harm: Harm, gate: u16, at_ms: u64, lasts_ms: u64) -> Fault {
    Fault::plain(ms(at_ms + seed * 37 % 33), harm, Victim::Part(Address::Gate(GateId(gate))), ms(lasts_ms))
}

fn steady(seed: u64, faults: Vec<Fault>) -> Script {
    let script = Script::with_profile(FaultProfile::Calm, seed);
    let gates = 2 + (seed % 5) as u16;
    Script { profile: FaultProfile::SingleFaults, gates, capacity: u32::MAX, steady: true, faults, ..script }
}

/// So small a crowd cannot fill 300 kbit. But with more than 230 others to be shown, two gates would send 240.
fn crowded(script: Script) -> Script {
    let venue = Venue::hall(Place::from_metres(20.0, 10.0), Vec::new());
    let sizing = Sizing { largest_lot: 200 };
    Script { players: 260, gates: 3, venue, sizing, length: ms(8000), budget_kbit: Some(200), ..script }
}

fn shows(seeds: u64, script: impl Fn(u64) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| play(&script(seed)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    (0..seeds).into_par_iter().map(show).collect()
}

#[track_caller]
fn assert_final_state_was_on_time(what: &str, shows: &[Summary]) {
    for (seed, Summary { received, .. }) in shows.iter().enumerate() {
        let is_on_time = received.worst_age <= ms(500) && received.worst_finality <= ms(400);
        assert!(received.skipped == 0 && is_on_time, "{what}, seed {seed}: {received:?}");
        assert!(received.most_bits_in_a_second <= 300_000, "{what}, seed {seed}: {received:?}");
    }
    assert!(
        shows.iter().any(|show| show.received.covered + show.received.doubled > 0),
        "{what}: nobody stepped in"
    );
}

#[test]
fn a_gate_that_stalls_costs_no_final_tick_and_hardly_an_input() {
    let (mut in_time, mut lost) = (0, 0);
    for stall_ms in [60, 100, 250, 600] {
        let stalls = |seed| {
            Vec::from_iter(
                (0..4).map(|nth| strike(seed, Harm::Pause, nth % 2, 5000 + 1400 * u64::from(nth), stall_ms)),
            )
        };
        let shows = shows(10, |seed| steady(seed, stalls(seed)));
        assert_final_state_was_on_time(&format!("{stall_ms} ms"), &shows);

        let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let (more, refused) = (sum(|it| it.in_time_at_stalled_gates), sum(|it| it.refused_at_stalled_gates));
        println!("{stall_ms} ms: {refused} of {more} refused");
        assert!(more > 100 && refused * 10 <= more, "{stall_ms} ms: {refused} of {more}");
        // The guard, which one gate's stall does not waive.
        let (refused_in_time, accepted) = (sum(|it| it.refused_in_time), sum(|it| it.accepted));
        assert!(refused_in_time * 1000 <= accepted, "{stall_ms} ms: {refused_in_time} against {accepted}");
        (in_time, lost) = (in_time + more, lost + refused);
    }
    assert!(lost * 100 <= in_time, "{lost} of {in_time}");
}

#[test]
fn a_gate_that_dies_stalls_for_good_is_slow_or_is_cut_off_either_way_costs_no_final_tick() {
    let cut = |hears, is_heard| Harm::Cut { hears, is_heard };
    for harm in [Harm::Kill, Harm::Pause, Harm::Slow, cut(false, false), cut(true, false), cut(false, true)] {
        let shows = shows(10, |seed| steady(seed, vec![strike(seed, harm, 1, 5000, 4000)]));
        assert_final_state_was_on_time(&format!("{harm:?}"), &shows);
    }
}

#[test]
fn a_gate_that_is_started_again_at_once_and_has_forgotten_its_players_costs_no_final_tick() {
    let shows = shows(10, |seed| steady(seed, vec![strike(seed, Harm::Kill, 1, 5000, 20 + 40 * seed)]));
    assert_final_state_was_on_time("restart", &shows);
}

#[test]
fn a_gate_is_drained_without_a_lost_tick_or_input() {
    let shows = shows(10, |seed| steady(seed, vec![strike(seed, Harm::Drain, 1, 5000, 4000)]));
    assert_final_state_was_on_time("drain", &shows);
    assert!(shows.iter().all(|show| show.refused_in_time == 0));
}

/// Its players hang up on it, and it wakes and says that it has sent them everything before their hellos reach the partner.
#[test]
fn a_gate_that_wakes_just_after_its_players_have_left_costs_no_final_tick() {
    let shows = shows(4, |seed| steady(seed, vec![strike(seed, Harm::Pause, 1, 5000, 820 + 60 * seed)]));
    assert_final_state_was_on_time("late waking", &shows);
}

#[test]
fn a_gate_that_hears_of_final_ticks_and_is_sent_no_scenes_costs_no_final_tick_and_its_players_leave_it() {
    let shows = shows(3, |seed| steady(seed, vec![strike(seed, Harm::LoseSims, 1, 5000, 4000)]));
    assert_final_state_was_on_time("no scenes", &shows);
    let returns = Vec::from_iter(shows.iter().map(|show| show.slowest_return));
    assert!(returns.iter().all(|time| (ms(1)..ms(2000)).contains(time)), "{returns:?}");
}

#[test]
fn a_partner_that_has_started_again_is_not_relied_on_for_the_players_that_it_had() {
    let faults = |seed| vec![strike(seed, Harm::Kill, 1, 5000, 100), strike(seed, Harm::Pause, 0, 8000, 250)];
    assert_final_state_was_on_time("forgetful partner", &shows(3, |seed| steady(seed, faults(seed))));
}

#[test]
fn a_gate_is_relieved_without_a_lost_tick_or_input() {
    let shows = shows(4, |seed| steady(seed, vec![strike(seed, Harm::OverloadGate, 1, 5000, 4000)]));
    assert_final_state_was_on_time("relief", &shows);
    assert!(shows.iter().all(|show| show.refused_in_time == 0 && !show.slowest_return.is_zero()));
}

#[test]
fn both_of_a_players_gates_are_drained_without_a_lost_tick_or_input_and_under_the_ceiling() {
    let shows = shows(4, |seed| {
        let faults = vec![strike(seed, Harm::Drain, 1, 4500, 4000), strike(seed, Harm::Drain, 2, 4900, 4000)];
        let script = steady(seed, faults);
        if seed == 0 { crowded(script) } else { Script { gates: script.gates.max(3), ..script } }
    });
    assert_final_state_was_on_time("two drains", &shows);
    assert!(shows.iter().all(|show| show.refused_in_time == 0));
    assert!(shows[0].received.most_bits_in_a_second <= 200_000, "{:?}", shows[0].received);
}

#[test]
fn in_a_calm_show_no_partner_sends_anything() {
    for show in shows(10, |seed| steady(seed, Vec::new())) {
        let Received { doubled, repeated_unasked, skipped, .. } = show.received;
        assert_eq!((doubled, repeated_unasked, skipped), (0, 0, 0));
    }
}

#[test]
fn a_budget_holds_while_partners_cover_a_gate_that_is_slow_stalls_dies_or_is_drained() {
    let harms = [(Harm::Slow, 2000), (Harm::Pause, 150), (Harm::Kill, 2000), (Harm::Drain, 2000)];
    for kbit in [100, 140, 200] {
        let shows = shows(4, |seed| {
            let (harm, lasts_ms) = harms[seed as usize];
            let script = crowded(steady(seed, vec![strike(seed, harm, 1, 5000, lasts_ms)]));
            Script { budget_kbit: Some(kbit), ..script }
        });
        let most = Vec::from_iter(shows.iter().map(|show| show.received.most_bits_in_a_second));
        assert!(most.iter().all(|&bits| bits <= 1_000 * usize::from(kbit)), "{most:?}");
        let received = Vec::from_iter(shows.iter().map(|show| &show.received));
        assert!(
            received.iter().all(|it| it.skipped == 0 && it.worst_age <= ms(500)),
            "at {kbit} kbit: {received:?}"
        );
    }
}

#[test]
fn the_ceiling_holds_while_partners_wrongly_think_each_other_dead() {
    let cases = [(false, false), (true, false), (false, true)];
    // Only with an answer to send in every tick is the second sure to be full.
    for (eager, fullest) in [(false, 0..=200_000), (true, 183_000..=200_000)] {
        let shows = shows(3, |seed| {
            let (hears, is_heard) = cases[seed as usize];
            let faults = vec![strike(seed, Harm::LosePartners { hears, is_heard }, 0, 5000, 2500)];
            let mut script = crowded(steady(seed, faults));
            script.habits.eager |= eager;
            script
        });
        assert_final_state_was_on_time("estranged", &shows);
        for Summary { received, .. } in shows {
            assert!(
                received.doubled > 1000 && fullest.contains(&received.most_bits_in_a_second),
                "{received:?}"
            );
        }
    }
}

/// `PARTNER_SEEDS` plays more than the few that a test has time for.
fn seeds(few: u64) -> u64 {
    std::env::var("PARTNER_SEEDS").map_or(few, |count| count.parse().expect("a number of seeds"))
}

#[test]
fn a_gate_that_is_behind_is_relieved_or_drained_without_a_late_tick() {
    for (harm, few) in [(Harm::OverloadGate, 5), (Harm::Drain, 3)] {
        let faults = |seed| {
            let lag = Harm::Congest { ms: 60 + 40 * (seed % 5) };
            vec![strike(seed, lag, 1, 4500, 4000), strike(seed, harm, 1, 5000, 3500)]
        };
        assert_final_state_was_on_time(
            &format!("{harm:?}"),
            &shows(seeds(few), |seed| steady(seed, faults(seed))),
        );
    }
}

/// Its threads have time to spare, so no director relieves it. Partners cover while the queue builds up, and for the way,
/// which for the farthest is over a second.
#[test]
fn a_gate_that_stays_behind_is_left_by_its_players_without_a_late_tick() {
    let faults = |seed| vec![strike(seed, Harm::Congest { ms: 200 + 20 * (seed % 5) }, 1, 4500, 4000)];
    let shows = shows(seeds(5), |seed| steady(seed, faults(seed)));
    assert_final_state_was_on_time("behind", &shows);
    let returns = Vec::from_iter(shows.iter().map(|show| show.slowest_return));
    assert!(returns.iter().all(|time| (ms(1)..ms(3000)).contains(time)), "{returns:?}");
}

#[test]
fn a_gate_that_loses_some_sim_nodes_and_some_gates_costs_no_final_tick() {
    let faults = |seed| vec![strike(seed, Harm::FraySimsAndGates, 1, 5000, 4000)];
    assert_final_state_was_on_time("frayed", &shows(seeds(6), |seed| steady(seed, faults(seed))));
}

/// The gate cannot hear its players' partners either, and has no others to offer.
#[test]
fn a_gate_that_has_lost_every_node_of_a_lot_costs_no_final_tick() {
    let frayed = |seed| steady(seed, vec![strike(seed, Harm::FraySimsAndGates, 1, 5000, 4000)]);
    let shows = shows(8, |nth| frayed(52 + nth));
    assert!(shows.iter().all(|show| show.received.late.is_empty()), "ticks were late");
}

/// Those who have yet to reach their partner get some of them late.
#[test]
fn newcomers_whose_gate_dies_are_sent_every_final_tick() {
    let faults = |seed| vec![strike(seed, Harm::Kill, 1, 1500 + 100 * (seed % 10), 4000)];
    let shows = shows(seeds(6), |seed| steady(seed, faults(seed)));
    assert_eq!(Vec::from_iter(shows.iter().map(|show| show.received.skipped)), vec![0; shows.len()]);
}

/// In the first two a player leaves their gate just as they change partners. In the third, lost answers must be given again.
#[test]
fn a_lost_answer_costs_no_final_tick_while_a_partner_takes_all_spare_traffic() {
    let shows = shows(3, |nth| {
        let (seed, kbit) = [(713, 150), (720, 190), (902, 200)][nth as usize];
        let faults = vec![strike(seed, Harm::LosePartners { hears: false, is_heard: false }, 1, 5000, 2000)];
        Script { budget_kbit: Some(kbit), players: 240, ..crowded(steady(seed, faults)) }
    });
    assert_final_state_was_on_time("lost answers", &shows);
}

/// Their new seat begins some ticks behind, and partners that turn them away are billed all the while.
#[test]
fn a_far_player_on_a_lower_budget_catches_up_after_both_of_their_gates_are_drained() {
    let faults = vec![strike(304, Harm::Drain, 1, 4500, 4000), strike(304, Harm::Drain, 2, 4900, 4000)];
    let shows = shows(1, |_| crowded(steady(304, faults.clone())));
    assert_final_state_was_on_time("catching up", &shows);
    assert!(shows[0].received.most_bits_in_a_second <= 200_000, "{:?}", shows[0].received);
}

/// Bug 185.
#[test]
fn a_gate_that_has_never_heard_the_leading_director_has_partners_all_the_same() {
    let faults = |seed| {
        let deaf = strike(0, Harm::DeafTo(Address::Director(DirectorId(0))), 0, 0, 9000);
        vec![deaf, strike(seed, Harm::Pause, 0, 6000, 500)]
    };
    assert_final_state_was_on_time("a pause", &shows(3, |seed| steady(seed, faults(seed))));
}
