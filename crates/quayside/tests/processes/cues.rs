use std::collections::BTreeSet;

use quayside_rehearsal::manifest::RunFolder;
use quayside_rehearsal::record::Record;
use quayside_rehearsal::scenario::Abuse;
use serde_json::Value;

use crate::faults::SAFETY;
use crate::{quayside, take_turn};

const SCENARIO: &str = r#"
duration_s = 14

[[crowd]]
count = 40
spawn = [95, 20, 105, 30]
retry_s = 0.5
inputs_per_s = 20
link = { delay_ms = [15, 200], jitter_ms = 30, loss = 0.05, duplicate = 0.05 }
clock_error_ms = 20
cues = [
  { at_s = 1, do = "press", to = [100, 10] },
  { at_s = 3, do = "stall", for_s = 2, share = 0.5 },
  { at_s = 6, do = "reconnect", after_s = 0.5 },
  { at_s = 8, do = "lag", add_ms = 150, for_s = 1 },
  { at_s = 9, do = "leave", rejoin_after_s = 0.5, share = 0.25 },
]

[[crowd]]
count = 10
spawn = [95, 20, 105, 30]
retry_s = 0.5
cues = [
  { at_s = 2, do = "abuse", kind = "replay" },
  { at_s = 3, do = "abuse", kind = "future", for_s = 1 },
  { at_s = 4, do = "abuse", kind = "stale", for_s = 1 },
  { at_s = 5, do = "abuse", kind = "flood", for_s = 1 },
  { at_s = 7, do = "abuse", kind = "deaf", for_s = 1 },
  { at_s = 9, do = "abuse", kind = "forge", for_s = 2 },
  { at_s = 12, do = "abuse", kind = "garbage" },
]
"#;

#[test]
fn whatever_players_do_to_their_connections_no_answer_is_wrong_or_missing() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("scenario.toml"), SCENARIO).unwrap();
    let output = quayside(folder.path(), "rehearse scenario.toml --nodes 3 --out run");
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let run = RunFolder(folder.path().join("run"));
    let record = Record::load_all(&run.bots()).expect(&said);

    let (honest, hostile): (Vec<_>, Vec<_>) = record.lives.iter().partition(|life| life.is_honest());
    let abuses: BTreeSet<Abuse> = hostile.iter().flat_map(|life| life.abuses.clone()).collect();
    let inputs = record.total(|_, _| true).all_inputs();
    assert_eq!(abuses.len(), 7, "{said}");
    assert!(hostile.iter().any(|life| life.unsettled.len() > 100), "nobody's flood was cut short");
    assert!(honest.iter().any(|life| life.asked_to_leave.is_some()), "{said}");
    assert!(record.outages.iter().any(|outage| outage.scripted && outage.playing_again.is_some()));
    assert!(inputs.refused > 100 && inputs.accepted > 1000, "the stall made nothing late: {inputs:?}");

    let report: Value = serde_json::from_slice(&std::fs::read(run.0.join("report.json")).unwrap()).unwrap();
    for promise in SAFETY.into_iter().chain(["P3"]) {
        assert_eq!(report["violations"][promise], 0, "{promise} was broken:\n{said}");
    }
}
