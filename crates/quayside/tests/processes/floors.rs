//! A crowd on and under an imported balcony, on a running cluster.

use std::fs;

use serde_json::Value;

use crate::faults::SAFETY;
use crate::generations::succeed;
use crate::{quayside, take_turn};

const SCENARIO: &str = r#"
duration_s = 9
venue.file = "hall.venue"
fault = [{ at_s = 5, do = "kill", target = "sim" }]
crowd = [
  { count = 40, spawn = "arcade", retry_s = 0.5, cues = [{ at_s = 1, do = "wander" }] },
  { count = 40, spawn = "balcony", retry_s = 0.5, cues = [{ at_s = 1, do = "press", to = [20, 0] }] },
  { count = 20, spawn = [0, 11, 3, 14], retry_s = 0.5, cues = [{ at_s = 0, do = "walk", to = [5, 25], floor = 3.6 }] },
]
"#;

#[test]
fn a_crowd_on_two_floors_breaks_no_promise_through_a_kill() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let folder = folder.path();
    fs::write(folder.join("hall.glb"), include_bytes!("../../../../venues/balcony.glb")).unwrap();
    fs::write(folder.join("scenario.toml"), SCENARIO).unwrap();
    succeed(folder, "venue import hall.glb --out hall.venue");
    assert_eq!(succeed(folder, "venue floor hall.venue 20 10").trim(), r#"{"floor":0.0}"#);
    assert_eq!(succeed(folder, "venue floor hall.venue 20 28").trim(), r#"{"floor":3.6,"floors":[0.0,3.6]}"#);

    let output = quayside(folder, "rehearse scenario.toml --nodes 4 --out run");
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let report: Value =
        serde_json::from_slice(&fs::read(folder.join("run/report.json")).expect(&said)).unwrap();
    let is_trespass = |guard: &&Value| guard["name"] == "passes through a body, a wall or the floor";
    assert_eq!(
        report["guards"].as_array().unwrap().iter().find(is_trespass).unwrap()["figure"],
        0.0,
        "{said}"
    );
    for promise in SAFETY {
        assert_eq!(report["violations"][promise], 0, "{promise} was broken:\n{said}");
    }
}
