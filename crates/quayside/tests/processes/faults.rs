use std::fmt::Write;
use std::time::Duration;

use quayside_cluster::{Address, Event};
use quayside_rehearsal::manifest::{Manifest, RunFolder, Strike};
use quayside_server::recorder::{self, Recorded};
use serde_json::Value;
use tempfile::TempDir;

use crate::{processes_in, quayside, take_turn, tell_skipped};

/// The promises that hold however slow the computer is.
pub const SAFETY: [&str; 7] = ["P1", "P2", "P5", "P6", "P8", "P10", "P11"];

/// Islands of these merge and split all the time, so there are handoffs to strike in.
const CROWD: &str = r#"
[[crowd]]
name = "huddlers"
spawn = [90, 90, 110, 110]
join_s = [0, 1]
inputs_per_s = 10
link = { delay_ms = [15, 300], median_ms = 60, jitter_ms = 15, loss = 0.01, duplicate = 0.01 }
cues = [{ at_s = 1, do = "huddle", size = 10, period_s = 3 }]
"#;

/// Each fault is `at_s`, `do`, `target`, and any other keys.
fn rehearse_safely(players: u32, duration_s: u32, faults: &[(f64, &str, &str, &str)]) -> (TempDir, Manifest) {
    rehearse_script_safely(&script(players, duration_s, faults))
}

fn script(players: u32, duration_s: u32, faults: &[(f64, &str, &str, &str)]) -> String {
    let mut scenario =
        format!("seed = 11\nduration_s = {duration_s}\nwarmup_s = 1\n{CROWD}count = {players}\n");
    for (at_s, harm, target, rest) in faults {
        let rest = rest.replace(", ", "\n");
        writeln!(scenario, "[[fault]]\nat_s = {at_s}\ndo = {harm:?}\ntarget = {target:?}\n{rest}").unwrap();
    }
    scenario
}

fn rehearse_script_safely(scenario: &str) -> (TempDir, Manifest) {
    let (folder, manifest, _, said) = rehearse_with_no_wrong_answer(scenario);
    assert!(manifest.strikes.iter().all(|strike| strike.struck.is_some()), "{said}");
    (folder, manifest)
}

fn rehearse_with_no_wrong_answer(scenario: &str) -> (TempDir, Manifest, Value, String) {
    rehearse_with("--players-per-connection 5", scenario)
}

/// Asserts that no answer was wrong. Also gives the report, and what the program said.
pub fn rehearse_with(options: &str, scenario: &str) -> (TempDir, Manifest, Value, String) {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
    let run = RunFolder(folder.path().join("run"));
    let line = format!("rehearse scenario.toml --nodes 5 {options} --out {}", run.0.display());
    let output = quayside(folder.path(), &line);
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();

    let report: Value =
        serde_json::from_slice(&std::fs::read(run.0.join("report.json")).expect(&said)).unwrap();
    let manifest = run.manifest().unwrap();
    assert_eq!(processes_in(folder.path()), 0);
    assert!(manifest.mishaps.is_empty(), "{said}");
    assert!(report["inputs"]["acknowledged"].as_u64().unwrap() > 1000, "{said}");
    for promise in SAFETY {
        assert_eq!(report["violations"][promise], 0, "{promise} was broken:\n{said}");
    }
    (folder, manifest, report, said)
}

/// With these, the 500 players whom any venue lets in make two lots, so handoffs come however busy the computer is.
pub const SMALL_LOTS: &str = "bodies_per_node = 1500\n";

/// At the usual size a second lot takes over 750 bodies, and a venue that is short of cores rightly lets in only 500.
/// If that has left a fault with no handoff to strike in, this says so, and the test counts as skipped.
pub fn skip_for_want_of_room(manifest: &Manifest, report: &Value) -> bool {
    let was_short = report["players"]["joined"].as_u64().unwrap() < 1000
        || !report["overloaded_s"].as_array().unwrap().is_empty();
    let is_skipped = was_short && manifest.strikes.iter().any(|strike| strike.struck.is_none());
    if is_skipped {
        tell_skipped("no answer was wrong, but the venue had no room for the crowd that a handoff takes");
    }
    is_skipped
}

fn events_of(folder: &TempDir) -> Vec<Recorded> {
    let records = recorder::read_all(&RunFolder(folder.path().join("run")).events()).unwrap();
    records.into_values().flatten().collect()
}

#[test]
fn no_fault_of_any_kind_makes_an_answer_wrong() {
    rehearse_safely(
        150,
        26,
        &[
            (2.0, "kill", "log-leader", "for_s = 1"),
            (2.5, "kill", "sim", "count = 2, pick = 'busiest', for_s = 1"),
            (4.5, "pause", "log-leader", "for_s = 1.5"),
            (5.0, "kill", "gate", "for_s = 1"),
            (7.0, "cut", "machine", "for_s = 1.5"),
            (7.5, "kill", "director", "for_s = 1"),
            (9.5, "wipe", "log", "for_s = 0.5"),
            (10.0, "slow", "sim", "for_s = 2"),
            (10.0, "skew", "all", "ms = -800, for_s = 3"),
            (13.0, "rewind", "log-leader", "for_s = 0.5"),
            (16.0, "full", "log-leader", "for_s = 1"),
            (16.0, "cut", "director", "one_way = true, for_s = 1"),
            (18.5, "drain", "machine", "for_s = 1.5"),
            (22.0, "kill", "all", "for_s = 0.5"),
        ],
    );
}

#[test]
fn a_crash_or_a_pause_in_a_handoff_neither_loses_nor_doubles_a_body() {
    strike_in_handoffs("");
}

#[test]
fn a_crash_or_a_pause_in_a_handoff_between_small_lots_neither_loses_nor_doubles_a_body() {
    strike_in_handoffs(SMALL_LOTS);
}

fn strike_in_handoffs(lots: &str) {
    let script = script(
        1000,
        14,
        &[
            (0.0, "kill", "sim", "when = 'handoff', for_s = 1"),
            (3.0, "pause", "machine", "when = 'handoff', for_s = 1"),
        ],
    );
    let (folder, manifest, report, said) = rehearse_with_no_wrong_answer(&format!("{lots}{script}"));
    if lots != SMALL_LOTS && skip_for_want_of_room(&manifest, &report) {
        return;
    }
    let events = events_of(&folder);
    for Strike { struck, victims, .. } in manifest.strikes {
        let hits = |node| victims.contains(&Address::Sim(node));
        let is_its_plan = |recorded: &Recorded| match &recorded.event {
            Event::Proposed { involves, .. } => involves.iter().copied().any(hits),
            _ => false,
        };
        // A plan is in the log for longer than this before its first tick can be final.
        let lately = struck.expect(&said) - Duration::from_millis(200)..=struck.unwrap();
        assert!(events.iter().any(|recorded| is_its_plan(recorded) && lately.contains(&recorded.at)));
    }
}

/// A fault that did nothing would pass every other test.
#[test]
fn a_fault_that_takes_every_replica_stops_finality_until_it_is_undone() {
    let (folder, manifest) = rehearse_safely(
        150,
        17,
        &[
            (2.0, "cut", "log", "count = 99, for_s = 1.5"),
            (5.5, "cut", "log", "count = 99, one_way = true, for_s = 1.5"),
            (9.0, "pause", "log", "count = 99, for_s = 1.5"),
            (12.5, "full", "log", "count = 99, for_s = 1.5"),
        ],
    );
    let announced =
        events_of(&folder).into_iter().filter(|recorded| matches!(recorded.event, Event::Announced { .. }));
    let times = Vec::from_iter(announced.map(|recorded| recorded.at));
    for strike in manifest.strikes {
        let (settled, undone) = (strike.struck.unwrap() + Duration::from_secs(1), strike.undone.unwrap());
        assert!(!times.iter().any(|time| (settled..undone).contains(time)), "{strike:?} did nothing");
        assert!(times.iter().any(|&time| time > undone));
    }
}

#[test]
fn conditions_slow_every_sync_and_trip_also_after_a_fault_is_undone() {
    let (folder, manifest) = rehearse_script_safely(&format!(
        "duration_s = 8
        conditions = {{ between_machines_ms = 15, sync_ms = [40, 45] }}
        fault = [{{ at_s = 1, do = 'skew', target = 'all', ms = 1, for_s = 1 }}]
        {CROWD}count = 150\nretry_s = 0.5"
    ));
    let afterwards = manifest.strikes[0].undone.unwrap() + Duration::from_secs(1)..manifest.end;
    let waits = Vec::from_iter(events_of(&folder).into_iter().filter_map(|recorded| match recorded.event {
        Event::Hindered(it) if afterwards.contains(&recorded.at) => Some([it.sync, it.round_trip]),
        _ => None,
    }));
    let [sync, round_trip] =
        [0, 1].map(|kind| waits.iter().map(|it| it[kind]).filter(|it| !it.is_zero()).min());
    // They are timed by the venue's clock, which is steered.
    assert!(sync > Some(Duration::from_millis(39)), "{sync:?}");
    assert!(round_trip > Some(Duration::from_millis(29)), "{round_trip:?}");
}

#[test]
fn a_stalled_thread_tells_of_the_time_that_it_lost_and_a_delay_lengthens_trips() {
    let (folder, manifest) = rehearse_script_safely(&format!(
        "duration_s = 6
        fault = [
          {{ at_s = 0, do = 'stall', target = 'gate', thread = 'frontend', share = 0.5, ms = [20, 40], weather = true }},
          {{ at_s = 0, do = 'delay', target = 'log', count = 99, ms = 15, weather = true }},
        ]
        {CROWD}count = 150\nretry_s = 0.5"
    ));
    let mut records = recorder::read_all(&RunFolder(folder.path().join("run")).events()).unwrap();
    let during = manifest.start + Duration::from_secs(2)..manifest.end;
    records.values_mut().for_each(|record| record.retain(|it| during.contains(&it.at)));
    let lost = records[&manifest.strikes[0].victims[0]].iter().filter_map(|recorded| match &recorded.event {
        Event::KeptWaiting { thread, lost, .. } if thread == "frontend-0" => Some(*lost),
        _ => None,
    });
    // Half of five seconds is due. A stall that begins in a rest counts only from when there is work again.
    assert!(lost.sum::<Duration>() > Duration::from_secs(1));
    let trips = records.values().flatten().filter_map(|recorded| match recorded.event {
        Event::Hindered(it) => Some(it.round_trip).filter(|it| !it.is_zero()),
        _ => None,
    });
    assert!(trips.min() > Some(Duration::from_millis(29)));
}
