//! Crowds that are too many for a cluster, and crowds that are not (P9). Everyone comes within two seconds, and whoever is turned
//! away tries again.

use std::time::Duration;

use quayside_cluster::Layout;
use quayside_placement::Sizing;
use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

use crate::{Costs, Fault, FaultProfile, Habits, Harm, Script, SlowLog, Summary, Victim, play};

const PLAYERS: u64 = 64;
const LEAST_PLACES: u64 = 6;
const LENGTH: Duration = Duration::from_secs(12);

fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// The crowd is one lot, on two gates and one shard. The costs last to the end, so nobody who is kept out is ever served.
fn shows(count: u64, costs: Costs, change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| {
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let script = Script {
            profile: FaultProfile::Storm,
            layout: Layout { shards: 1, ..calm.layout },
            gates: 2,
            sizing: Sizing { largest_lot: 1000 },
            players: PLAYERS as usize,
            capacity: u32::MAX,
            steady: true,
            // One packet or input takes as long as a hundred real ones, which a player at the window's edge could not wait for.
            habits: Habits { line: Some((us(15_000)..us(200_000), us(15_000), 0.005)), ..Habits::default() },
            costs: Costs { least_places: Some(LEAST_PLACES as u32), ..costs },
            faults: Vec::new(),
            length: LENGTH,
            ..calm
        };
        play(&change(script)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
    };
    (0..count).into_par_iter().map(show).collect()
}

fn harms(show: &Summary) -> Vec<&'static str> {
    let Summary { received, refused_in_time, accepted, .. } = show;
    let harms = [
        (received.worst_finality > FINAL_WITHIN, "ticks were late"),
        (!received.late.is_empty() || received.skipped > 0, "players were sent ticks late, or never"),
        // A simulated shard decides one input at a time, so it has queues at loads at which a real one has none.
        (refused_in_time * 20 > *accepted, "inputs were refused"),
    ];
    harms.into_iter().filter(|it| it.0).map(|it| it.1).collect()
}

/// Half of the crowd would take all of some part's time.
fn assert_those_let_in_are_served(costs: Costs, change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    let unlimited = Costs { least_places: Some(u32::MAX), ..costs };
    let without = shows(1, costs, |script| Script { costs: unlimited, ..change(script) });
    assert!(without[0].joins_before_the_end > PLAYERS * 3 / 4, "the crowd came too slowly to be a danger");
    let shows = shows(3, costs, change);
    for show in &shows {
        let (inside, worst) = (show.joins_before_the_end, show.received.worst_finality);
        let figures = format!("{inside} got in, and the worst tick took {worst:?}");
        assert!(
            (LEAST_PLACES + 1..=PLAYERS / 2).contains(&inside) && show.turned_away_in_overload > 0,
            "{figures}"
        );
        assert!(harms(show).is_empty(), "{figures}: {:?}", harms(show));
    }
    shows
}

#[test]
fn offered_twice_what_its_gates_can_carry_a_cluster_serves_those_whom_it_admits() {
    assert_those_let_in_are_served(Costs { packet: us(1700), ..Costs::default() }, |script| script);
}

#[test]
fn offered_twice_what_its_final_lanes_can_carry_a_cluster_serves_those_whom_it_admits() {
    assert_those_let_in_are_served(Costs { step: us(1040), ..Costs::default() }, |script| script);
}

#[test]
fn offered_twice_what_its_provisional_lanes_can_carry_a_cluster_serves_those_whom_it_admits() {
    let shows = assert_those_let_in_are_served(Costs { pass: us(1040), ..Costs::default() }, |script| script);
    assert!(
        shows.iter().all(|show| show.frames_thinned[0] == 0),
        "frames were missed in no declared overload"
    );
}

#[test]
fn offered_twice_what_its_shards_can_carry_a_cluster_serves_those_whom_it_admits() {
    let slow_log = SlowLog { during: Duration::ZERO..LENGTH, each: us(5000), flood: 0 };
    assert_those_let_in_are_served(Costs::default(), |script| Script {
        slow_log: slow_log.clone(),
        ..script
    });
}

fn assert_all_got_in(shows: &[Summary]) {
    for show in shows {
        let doors = (show.joins_before_the_end, show.turned_away_in_overload, show.overloaded.is_empty());
        assert_eq!(doors, (PLAYERS, 0, true), "{:?}", show.overloaded);
    }
}

/// In the end it takes two fifths of everybody's time.
#[test]
fn a_crowd_that_there_is_room_for_gets_in_though_it_comes_all_at_once() {
    let costs = Costs { packet: us(340), step: us(200), pass: us(200), ..Costs::default() };
    assert_all_got_in(&shows(3, costs, |script| script));
}

/// With its share of the players it would need one and a half times the time that it has.
#[test]
fn one_slow_gate_turns_nobody_away_and_gives_up_no_more_players_than_it_has() {
    let costs = Costs { packet: us(400), first_gates_extra: us(2200), ..Costs::default() };
    let shows = shows(3, costs, |script| Script { gates: 4, ..script });
    assert_all_got_in(&shows);
    let moves = Vec::from_iter(shows.iter().map(|show| show.resumes));
    assert!(moves.iter().all(|&moves| moves <= PLAYERS / 4), "{moves:?}");
}

#[test]
fn the_slow_owner_of_a_venues_only_lot_turns_nobody_away() {
    let slow = Fault::plain(Duration::from_secs(4), Harm::SlowJobs, Victim::Owner, Duration::from_secs(7));
    let shows = shows(3, Costs::default(), |script| Script { faults: vec![slow], ..script });
    assert!(shows.iter().all(|show| show.faults == 1 && show.most_lots == 1));
    assert_all_got_in(&shows);
}

/// A step takes 19 ms of a tick's 33, so the lanes that take over need seconds to catch up from their checkpoint.
#[test]
#[should_panic(expected = "the doors closed after the fault")]
fn the_doors_stay_open_while_lanes_catch_up_after_a_fault() {
    let kill = Fault::plain(Duration::from_secs(7), Harm::Kill, Victim::Understudies, Duration::from_secs(1));
    let shows = shows(3, Costs { step: us(300), ..Costs::default() }, |script| {
        let layout = Layout { replicas: 3, ..script.layout };
        Script { layout, machines: 3, nodes: 6, faults: vec![kill], ..script }
    });
    let closures = Vec::from_iter(shows.iter().map(|show| &show.overloaded).filter(|it| !it.is_empty()));
    assert!(
        shows.iter().all(|show| show.joins_before_the_end == PLAYERS)
            && closures.iter().all(|it| it.start > kill.at),
        "the crowd was too much with no fault"
    );
    assert!(closures.is_empty(), "the doors closed after the fault: {closures:?}");
}
