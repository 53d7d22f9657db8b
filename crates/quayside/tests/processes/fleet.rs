use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::thread;

use quayside_host::clock::wall_time;
use quayside_rehearsal::manifest::{Manifest, RunFolder};
use serde_json::Value;

use crate::faults::{SAFETY, SMALL_LOTS, skip_for_want_of_room};
use crate::{processes_in, quayside, take_turn, tell_skipped};

const MACHINES: usize = 8;
const SCENARIO: &str = r#"
duration_s = 9
warmup_s = 1
fault = [
  { at_s = 0, do = "pause", target = "sim", when = "handoff", for_s = 0.5 },
  { at_s = 3, do = "kill", target = "log-leader", count = 2, for_s = 1 },
  { at_s = 5, do = "kill", target = "gate", for_s = 1 },
  { at_s = 7, do = "pause", target = "director", for_s = 0.5 },
]

[[crowd]]
count = 1000
spawn = [90, 90, 110, 110]
join_s = [0, 1]
retry_s = 1
inputs_per_s = 5
link = { delay_ms = [15, 100], jitter_ms = 15, loss = 0.01 }
cues = [{ at_s = 1, do = "huddle", size = 10, period_s = 3 }]
"#;

/// A run of free ports, below those that rehearsals on one computer draw from.
fn first_port() -> u16 {
    let is_free =
        |port| TcpListener::bind(("127.0.0.1", port)).is_ok() && UdpSocket::bind(("127.0.0.1", port)).is_ok();
    // Tests that begin together would find the same run free.
    static TRIED: AtomicU16 = AtomicU16::new(0);
    let offset = std::process::id() as u16 % 80;
    (0..80)
        .map(|_| 2000 + (TRIED.fetch_add(1, Relaxed) + offset) % 80 * 100)
        .find(|&first| (first..first + 100).all(is_free))
        .unwrap()
}

/// Also gives all that was printed.
fn play(folder: &Path, scenario: &str, machines: usize, options: &str) -> (Value, Manifest, String) {
    let (hosts, port) = (vec!["127.0.0.1"; machines].join(","), first_port());
    std::fs::write(folder.join("scenario.toml"), scenario).unwrap();
    let line = format!("fleet plan scenario.toml --hosts {hosts} --first-port {port} {options} --out plan");
    assert!(quayside(folder, &line).status.success());

    let start = wall_time().0 / 1_000_000 + 12;
    let said = thread::scope(|scope| {
        let play = |machine| {
            let line = format!(
                "fleet play plan --machine {machine} --start {start} --out {}/{machine}",
                folder.display()
            );
            scope.spawn(move || quayside(folder, &line))
        };
        let outputs =
            Vec::from_iter((0..machines).map(play)).into_iter().map(|thread| thread.join().unwrap());
        String::from_iter(
            outputs.map(|it| String::from_utf8_lossy(&[it.stderr, it.stdout].concat()).into_owned()),
        )
    });
    let run = RunFolder(folder.join("0"));
    let report = serde_json::from_slice(&std::fs::read(run.0.join("report.json")).expect(&said)).unwrap();
    (report, run.manifest().unwrap(), said)
}

#[test]
fn machines_of_feeders_share_out_the_players_who_are_not_connected() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let scenario = "duration_s = 4\ncrowd = [{ count = 200, spawn = 'plaza', retry_s = 0.5 }]";
    let options = "--nodes 3 --connected 50 --witnesses 10 --feeder-machines 2";
    let (report, manifest, said) = play(folder.path(), scenario, 9, options);
    let players = &report["players"];
    assert!(manifest.mishaps.is_empty() && players["fed"] == 150 && players["joined"] == 200, "{said}");
    assert!(
        report["witnesses"]["players"] == 10 && report["fed"]["inputs_sent"].as_u64() > Some(0),
        "{said}"
    );
    assert!(SAFETY.iter().all(|&promise| report["violations"][promise] == 0), "{said}");
}

#[test]
fn a_plan_like_init_has_every_part_where_init_puts_it() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = Vec::from_iter((0..20).map(|it| format!("h{it}"))).join(",");
    std::fs::write(
        folder.path().join("s.toml"),
        "duration_s = 4\ncrowd = [{ count = 12000, spawn = 'plaza' }]",
    )
    .unwrap();
    let places = |line: String, out: &str| {
        assert!(quayside(folder.path(), &format!("{line} --cores 6 --out {out}")).status.success());
        let config = quayside_host::Config::load(&folder.path().join(out).join("cluster.toml")).unwrap();
        let places = config.parts.iter().map(|(&part, post)| (part, post.host().to_owned(), post.threads));
        (config.layout, Vec::from_iter(places))
    };
    assert_eq!(
        places(
            format!("fleet plan s.toml --like-init --first-only-checks --hosts checker,{hosts},witness"),
            "plan"
        ),
        places(format!("init --scenario s.toml --hosts {hosts}"), "show")
    );
}

#[test]
fn newcomers_whose_gate_is_dead_are_played_from_the_machine_of_their_next() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let scenario = "duration_s = 9\nfault = [{ at_s = 0, do = 'kill', target = 'gate' }]\n\
        crowd = [{ count = 200, spawn = 'plaza', join_s = [1, 2], retry_s = 0.5 }]";
    let (report, manifest, said) = play(folder.path(), scenario, 7, "--nodes 3 --witness-machines 0");
    let players = &report["players"];
    assert!(manifest.mishaps.is_empty() && manifest.strikes[0].victims.len() == 1, "{said}");
    assert!(players["joined"] == 200 && players["handed_over"].as_u64() > Some(50), "{players}\n{said}");
    assert!(SAFETY.iter().all(|&promise| report["violations"][promise] == 0), "{said}");
}

#[test]
fn seated_players_whose_gate_leaves_move_to_the_machine_of_their_next_with_every_input_checked() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let scenario = "duration_s = 14\nfault = [{ at_s = 5, do = 'drain', target = 'gate' }]\n\
        [[crowd]]\ncount = 60\nspawn = 'plaza'\nretry_s = 0.5\ninputs_per_s = 20\n\
        link = { delay_ms = [15, 300], jitter_ms = 15, loss = 0.01 }\n\
        cues = [{ at_s = 1, do = 'wander', area = 'plaza' }, { at_s = 4, do = 'stall', share = 0.1, for_s = 2 }]";
    let (report, manifest, said) =
        play(folder.path(), scenario, 7, "--nodes 3 --gate-machines 3 --witness-machines 0");
    let (players, inputs) = (&report["players"], &report["inputs"]);
    assert!(manifest.mishaps.is_empty() && manifest.strikes[0].victims.len() == 1, "{said}");
    assert!(SAFETY.iter().all(|&promise| report["violations"][promise] == 0), "{said}");
    let [joined, refused] = ["joined", "refused"].map(|count| players[count].as_u64().unwrap());
    let is_void = report["verdict"] == "void";
    assert!(is_void || joined + refused >= 60, "some were neither seated nor refused: {players}\n{said}");
    if is_void || joined < 60 {
        return tell_skipped(
            "no answer was wrong, but the computer was too slow to seat the crowd and play it",
        );
    }
    assert_eq!(joined, 60, "{said}");
    assert!(players["handed_over"].as_u64() >= Some(5) && inputs["unanswered"] == 0, "{players}\n{said}");
}

#[test]
fn machines_that_share_only_a_plan_strike_each_fault_once_and_their_records_join() {
    play_on_a_fleet("");
}

#[test]
fn a_fleet_with_small_lots_strikes_each_fault_once_and_its_records_join() {
    play_on_a_fleet(SMALL_LOTS);
}

fn play_on_a_fleet(lots: &str) {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, options) =
        (folder.path(), "--zones a,b,c,a,b,c,a,b --nodes 5 --witnesses 20 --players-per-connection 10");
    let (report, manifest, said) = play(folder, &format!("{lots}{SCENARIO}"), MACHINES, options);
    let victims = Vec::from_iter(manifest.strikes.iter().map(|strike| strike.victims.len()));

    assert_eq!(processes_in(folder), 0);
    assert!(manifest.mishaps.is_empty() && victims[1..] == [2, 1, 1], "{victims:?}\n{said}");
    assert!(victims[0] == 1 || lots != SMALL_LOTS && skip_for_want_of_room(&manifest, &report), "{said}");
    assert!(
        report["witnesses"]["players"] == 20 && report["inputs"]["acknowledged"].as_u64() > Some(1000),
        "{said}"
    );
    assert!(report["cluster"]["probes"]["sent"].as_u64() > Some(0), "{said}");
    assert!(manifest.hosts.iter().map(|host| host.machine).eq((0..MACHINES as u16).map(Some)), "{said}");
    let held = manifest.growth.last().expect(&said);
    assert!([held.memory["sim"], held.disk["log"]].iter().all(|it| it.bytes > it.most_bytes), "{held:?}");
    assert!(report["bill"].as_object().expect(&said).values().all(|it| it.as_f64() > Some(0.0)), "{said}");
    // Here no gate shares a machine with the log.
    let inputs = &report["cluster"]["messages_per_s"]["Submit"];
    assert!(inputs["bytes"].as_f64() > Some(0.0) && inputs["bytes"] == inputs["bytes_between_machines"]);
    for promise in SAFETY {
        assert_eq!(report["violations"][promise], 0, "{promise} was broken:\n{said}");
    }
}
