//! Shows on six machines in three zones, a millisecond apart.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Summary, Victim, play};

/// With single faults the oracle demands that finality is back within 2 s, and that every player is served again.
#[test]
fn losing_a_zone_in_any_way_costs_no_late_tick() {
    let harms = [Harm::Kill, Harm::Pause, Harm::Cut { hears: false, is_heard: false }];
    let cases = Vec::from_iter(harms.into_iter().flat_map(|harm| (0..8).map(move |seed| (harm, seed))));
    cases.into_par_iter().for_each(|(harm, seed)| {
        let (seconds, mut script) =
            (Duration::from_secs, Script::with_profile(FaultProfile::Calm, seed).in_zones());
        script.network.delay = Duration::from_millis(1);
        let faults = vec![Fault::plain(seconds(4), harm, Victim::Zone, seconds(4))];
        let script = Script { profile: FaultProfile::SingleFaults, faults, ..script };
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}, {harm:?}: {breach}"));

        assert_eq!((show.faults, show.late_ticks), (1, 0), "seed {seed}, {harm:?}: {:?}", show.worst_lag);
    });
}

#[test]
fn storms_that_strike_whole_zones_give_no_wrong_answer() {
    let scripts = (0..).map(|seed| Script::with_profile(FaultProfile::Storm, seed).in_zones());
    let striking = scripts.filter(|script| script.faults.iter().any(|fault| fault.victim == Victim::Zone));
    Vec::from_iter(striking.take(12)).into_par_iter().for_each(|script| {
        play(&script).unwrap_or_else(|breach| panic!("seed {}: {breach}", script.seed));
    });
}

/// The venue is so small that the last of these wait for seconds for ground to land on.
fn show_that_loses_a_zone(harm: Harm, seed: u64, length: Duration) -> Summary {
    let (seconds, calm) = (Duration::from_secs, Script::with_profile(FaultProfile::Calm, seed).in_zones());
    let faults = vec![Fault::plain(seconds(6), harm, Victim::Zone, seconds(4))];
    let profile = FaultProfile::SingleFaults;
    let script = Script { profile, faults, length, players: 108, capacity: u32::MAX, steady: true, ..calm };
    let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}, {harm:?}: {breach}"));

    let received = &show.received;
    println!("seed {seed}, {harm:?}: {} of {} refused, {received:?}", show.refused_in_time, show.accepted);
    assert_eq!((show.faults, show.late_ticks, received.skipped, received.late.len()), (1, 0, 0, 0));
    show
}

#[test]
fn players_spread_back_to_a_zone_that_has_returned_and_lose_nothing_by_it() {
    [(Harm::Kill, 0), (Harm::Pause, 1)].into_par_iter().for_each(|(harm, seed)| {
        let show = show_that_loses_a_zone(harm, seed, Duration::from_secs(85));
        let (received, players) = (&show.received, &show.players_at);
        // The six gates have nine threads.
        assert!(players.len() == 6 && players.values().all(|count| (11..=13).contains(count)), "{players:?}");
        assert!(received.most_bits_in_a_second <= 300_000 && show.refused_in_time * 1000 <= show.accepted);
    });
}

/// The zone is lost at 6 s, and is back at 10.
#[test]
fn a_zone_that_has_returned_has_its_leaders_back_within_half_a_minute() {
    let have_moved = (0..3).into_par_iter().filter(|&seed| {
        let (seconds, calm) =
            (Duration::from_secs, Script::with_profile(FaultProfile::Calm, seed).in_zones());
        let faults = vec![Fault::plain(seconds(6), Harm::Kill, Victim::Zone, seconds(4))];
        let script = Script { profile: FaultProfile::SingleFaults, faults, length: seconds(40), ..calm };
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        let [before, during, after] = [6, 10, 40].map(|by| {
            BTreeMap::from_iter(show.log_successions.iter().filter_map(|&(at, leader)| match leader {
                Address::Log(group, replica) if at < seconds(by) => Some((group, replica)),
                _ => None,
            }))
        });
        assert_eq!(before, after, "seed {seed}");
        before != during
    });
    assert!(have_moved.count() > 0);
}

/// They came while the director knew only the gates of that zone.
#[test]
fn a_first_comer_does_not_keep_a_partner_in_their_own_gates_zone() {
    show_that_loses_a_zone(Harm::Kill, 25, Duration::from_secs(13));
}

#[test]
fn a_newcomer_who_waits_for_ground_keeps_their_gate_and_its_partner() {
    [4, 26]
        .into_par_iter()
        .for_each(|seed| _ = show_that_loses_a_zone(Harm::Kill, seed, Duration::from_secs(13)));
}
