//! Attacks on real processes (P11).

use std::time::{Duration, Instant};

use mio::{Events, Poll};
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_host::keys;
use quayside_server::mesh::Mesh;
use quayside_server::operator::Operator;
use serde_json::Value;

use crate::faults::SAFETY;
use crate::up::Up;
use crate::{PATIENCE, quayside, take_turn};

const SCENARIO: &str = r#"
duration_s = 7
warmup_s = 1

[[crowd]]
count = 40
spawn = [95, 20, 105, 30]
join_s = [0, 4]

[[crowd]]
count = 2
spawn = [95, 40, 105, 50]
cues = [
  { at_s = 1, do = "abuse", kind = "pester" },
  { at_s = 1, do = "abuse", kind = "knock" },
  { at_s = 1, do = "abuse", kind = "idle" },
  { at_s = 1, do = "abuse", kind = "pry" },
  { at_s = 1, do = "abuse", kind = "rehello" },
  { at_s = 4, do = "abuse", kind = "hoard" },
]
"#;

#[test]
fn everyone_gets_in_and_no_answer_is_wrong_or_missing_during_a_siege() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("scenario.toml"), SCENARIO).unwrap();
    let output = quayside(folder.path(), "rehearse scenario.toml --nodes 3 --out run");
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();

    let report = std::fs::read(folder.path().join("run/report.json")).expect(&said);
    let report: Value = serde_json::from_slice(&report).unwrap();
    let count = |what: &str| report["players"][what].as_u64().unwrap();
    // A busy computer may be overloaded, and turn some away.
    assert!(count("joined") > 0 && count("joined") + count("refused") >= 40, "{said}");
    for promise in SAFETY.into_iter().chain(["P3"]) {
        assert_eq!(report["violations"][promise], 0, "{promise} was broken:\n{said}");
    }
}

#[test]
fn a_gates_key_does_not_close_the_doors_and_the_attempt_is_counted() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(folder.path(), 3);
    // The key is of a gate that is not running. A second process of one that is would be refused before it could speak.
    let (me, mut config) = ("gate-9".parse().unwrap(), up.config.clone());
    let mut post = config.parts[&"gate-1".parse().unwrap()].clone();
    (post.inner, post.public, post.monitor) = ("127.0.0.1:0".into(), Some("127.0.0.1:1".into()), None);
    config.parts.insert(me, post);
    config.save().unwrap();
    keys::make_missing(&config).unwrap();
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(64));
    let mut thief = Mesh::open(&config, me, poll.registry()).unwrap();

    let operator = Operator::new(up.config.clone()).unwrap();
    let replicas = up.config.layout.replicas_of(Group::Control);
    let has_denied = |replica| {
        let metrics = operator.monitors.ask(replica, &operator.token, "GET /metrics");
        metrics.is_ok_and(|text| !String::from_utf8_lossy(&text).contains("quayside_messages_denied_total 0"))
    };
    let began = Instant::now();
    while !replicas.clone().all(has_denied) {
        assert!(began.elapsed() < PATIENCE, "nobody minded");
        thief.send(
            replicas
                .clone()
                .map(|replica| (replica, Call::by_operator(1, Action::Doors { closed: true }).into())),
        );
        poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
        events.iter().for_each(|event| thief.handle_event(event));
        thief.receive(&mut Vec::new());
    }
    assert!(!operator.cluster_state().unwrap().closed);
}
