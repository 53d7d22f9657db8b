//! Counts in small runs of the scale model. Work takes no time in them, so they repeat exactly.

use std::time::Duration;

use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

use crate::scale_model::{Model, Plan, Report};

const SECOND: Duration = Duration::from_secs(1);
const RETRIES: [&str; 5] = ["WantHalo", "ShowScene", "ResendScene", "ResendReports", "ResendAnnouncements"];

/// Every count is in proportion to `size`.
fn venue(size: u16) -> Plan {
    Plan {
        players: 1800 * u32::from(size),
        inputs_a_second: 10,
        lot: 150,
        gates: 18 * size,
        shards: 2 * size as u8,
        nodes: 60 * size,
        log_machines: 15 * size,
        sim_machines: 6 * size,
        most_lost: 0,
        work_percent: 0,
        ..Plan::default()
    }
}

fn messages(report: &Report, kind: &str) -> u64 {
    report.sent.get(kind).map_or(0, |sent| sent.messages)
}

/// The kinds that may more than double, and the most that there may be of each in a second.
fn product(kind: &str, plan: &Plan, lots: usize) -> Option<u64> {
    let (gates, shards, lots) = (u64::from(plan.gates), u64::from(plan.shards), lots as u64);
    // A second may catch part of one more tick.
    let ticks = 31;
    match kind {
        // One provisional and one final.
        "Scene" => Some(2 * ticks * gates * lots),
        // One for each owner.
        "PullPreview" | "Preview" => Some(ticks * lots * shards),
        // One for each lane.
        "PullInputs" | "Inputs" => Some(3 * ticks * lots * shards),
        // From each of three threads to each of three replicas, as a gate does not know whose shard a standby is of.
        "Heard" => Some(3 * 3 * 5 * gates * shards),
        // A lot has more neighbours the further it is from the crowd's edge, so these double only in a large crowd.
        "Halo" => Some(3 * ticks * lots * 8),
        // As a tick is announced and as it is sent, which in a small venue may be one moment, to each of four partners.
        "GateHeartbeat" => Some(2 * ticks * gates * 4),
        _ => None,
    }
}

#[test]
fn when_every_count_doubles_so_does_each_kind_of_message_but_for_a_few_products() {
    let run = |size| Model::open(&venue(size)).run_for(SECOND);
    let (small, large) = rayon::join(|| run(1), || run(2));
    println!("{small}\n{large}");
    assert_eq!((2 * small.lots, small.late_ticks(), large.late_ticks()), (large.lots, 0, 0));
    assert!(large.accepted >= 35_000 && large.accepted == large.answered);

    assert_eq!([small.gates_of_a_replica, large.gates_of_a_replica], [9, 9]);

    // Something that is sent once a second or so may fall just inside one run, and just outside the other.
    let once_by_each_machine = venue(1).machines() as u64;
    for kind in large.sent.keys() {
        let most = product(kind, &venue(2), large.lots)
            .unwrap_or((messages(&small, kind) * 215 / 100).max(once_by_each_machine));
        assert!(messages(&large, kind) <= most, "{kind}: {} and not {most}", messages(&large, kind));
    }
}

#[test]
fn where_seals_are_slow_to_come_a_frames_scene_shares_a_packet_with_a_final_one() {
    let mut model = Model::open(&Plan { players: 600, step_us: 4000, pass_ms: 5, ..short_of_packets() });
    let report = model.run_for(SECOND);
    println!("{report}");
    let scenes = report.sent["Scene"];
    assert!(10 * scenes.writes < 6 * scenes.messages && report.late_ticks() == 0, "{scenes:?}");
}

/// Packets are so dear that the sim nodes' machines are as busy as with 100,000 players.
fn short_of_packets() -> Plan {
    Plan { packet_us: 70, ..venue(1) }
}

#[test]
fn retries_after_a_machine_has_stalled_are_few_and_die_out_within_a_second() {
    let [log, sims, gates] = short_of_packets().machines_by_kind();
    [log.start, log.end - 1, sims.start, gates.start].into_par_iter().for_each(|machine| {
        let mut model = Model::open(&short_of_packets());
        let before = model.run_for(SECOND);
        model.pause(machine, SECOND / 10);
        let [during, after] = [(); 2].map(|()| model.run_for(SECOND));
        println!("machine {machine}\n{before}\n{during}\n{after}");

        let retries = |report: &Report| RETRIES.map(|kind| messages(report, kind)).iter().sum::<u64>();
        let writes = |report: &Report| report.all_sent().writes;
        assert!(before.busiest[1].0 > SECOND / 2, "the sim nodes' machines have time to spare");
        assert!(20 * messages(&before, "WantHalo") < messages(&before, "Halo"), "queued halos are asked for");
        assert!(!sims.contains(&machine) || retries(&during) > retries(&before), "the stall was not felt");
        assert!(writes(&during) <= writes(&before) * 13 / 10, "machine {machine}");
        assert!(retries(&after) <= retries(&before) + writes(&before) / 200, "machine {machine}");
        assert_eq!(after.late_ticks(), 0, "machine {machine}");
    });
}

/// Each lot has a lane there, so a node that was asked at random would often be no help.
#[test]
fn every_gate_has_every_tick_in_time_though_a_zone_is_lost_or_loses_half_its_time() {
    [(0, true), (1, true), (2, false)].into_par_iter().for_each(|(zone, is_lost)| {
        let [_, sims, gates] = venue(1).machines_by_kind();
        let slow_machines = sims.filter(|machine| !is_lost && machine % 3 == zone).collect();
        let mut model = Model::open(&Plan { slow_machines, ..venue(1) });
        (zone..gates.end).step_by(3).filter(|_| is_lost).for_each(|it| model.pause(it, 2 * SECOND));
        let report = model.run_for(2 * SECOND);
        println!("zone {zone}\n{report}");
        assert!(messages(&report, "ShowScene") > 0 && messages(&report, "WantHalo") > 0);
        assert!(report.whole.at(90) < report.heard.at(90) + SECOND / 200, "gates wait for the slowest owner");
        assert!(report.whole.at(100) <= FINAL_WITHIN, "zone {zone}");
    });
}
