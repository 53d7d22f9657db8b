//! Rehearsals in which only some players are connected.

use crate::faults::rehearse_with;
use crate::quayside;

/// Nobody can reach the point, or stop there, without being told where they are.
const SCENARIO: &str = r#"
seed = 5
duration_s = 16
warmup_s = 1
fault = [
  { at_s = 3, do = "kill", target = "log-leader", for_s = 1 },
  { at_s = 4, do = "kill", target = "gate", count = 99, for_s = 0.5 },
  { at_s = 6, do = "kill", target = "all", for_s = 0.5 },
]

[[crowd]]
name = "walkers"
count = 60
spawn = [96, 96, 104, 104]
retry_s = 0.5
link = { delay_ms = [15, 300], jitter_ms = 15, loss = 0.01, duplicate = 0.01 }
cues = [{ at_s = 0, do = "walk", to = [110, 100], speed = 2.5 }]

[[crowd]]
name = "restless"
count = 140
spawn = "west"
retry_s = 0.5
input_skew = 1.0
link = { delay_ms = [15, 300], jitter_ms = 15, loss = 0.01, duplicate = 0.01 }
cues = [
  { at_s = 0, do = "wander" },
  { at_s = 2, do = "leave", share = 0.3, rejoin_after_s = 1 },
  { at_s = 2.5, do = "reconnect", share = 0.3, after_s = 0.5 },
  { at_s = 11, do = "stall", share = 0.3, for_s = 1 },
  { at_s = 12, do = "vanish", share = 0.1 },
]
"#;

#[test]
fn fed_players_steer_come_and_go_through_faults_and_every_answer_to_them_is_right() {
    let (folder, manifest, report, _) = rehearse_with("--connected 40", SCENARIO);
    let (players, inputs) = (&report["players"], &report["inputs"]);
    assert!(
        players["fed"] == 160 && players["joined"] == 200 && inputs["unanswered"] == 0,
        "{players} {inputs}"
    );
    assert!(report["fed"]["inputs_sent"].as_u64() > inputs["sent"].as_u64().map(|sent| sent / 2));
    // Two gates and a feeder, which only the last fault strikes.
    let is_gate = |part: &&quayside_cluster::Address| part.to_string().starts_with("gate");
    let gates = manifest.strikes.iter().map(|strike| strike.victims.iter().filter(is_gate).count());
    assert_eq!(
        (Vec::from_iter(gates), &report["cluster"]["costs"]["gate"]["processes"]),
        (vec![0, 2, 3], &2.into())
    );

    assert!(quayside(folder.path(), "replay run --export places.csv --every 30").status.success());
    let places = std::fs::read_to_string(folder.path().join("places.csv")).unwrap();
    let rows =
        places.lines().skip(1).map(|row| Vec::from_iter(row.split(',').map(|it| it.parse::<f64>().unwrap())));
    let rows = Vec::from_iter(rows);
    let last = rows.last().unwrap()[0];
    let arrived = rows.iter().filter(|row| row[0] == last && (row[2] - 110.0).hypot(row[3] - 100.0) < 5.0);
    assert_eq!(arrived.count(), 60);
}
