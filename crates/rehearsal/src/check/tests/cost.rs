//! The bill, from figures that can be worked out by hand.

use std::time::Duration;

use quayside_cluster::Event;
use quayside_cluster::protocol::event::Traffic;

use super::show::{GATES, Show};

#[test]
fn the_bill_leaves_out_the_warm_up_and_goes_by_who_was_in_and_not_by_who_joined() {
    let mut show = Show::flawless();
    assert!(show.check().bill.is_none());

    (show.evidence.scenario.warmup, show.evidence.manifest.server_cores) =
        (Duration::from_secs(4), Some(2.0));
    // A hundred players, who leave half way through the eight seconds that count.
    for index in 0..8 {
        let second = show.evidence.record.second_mut(index);
        (second.micros_present, second.bytes_received) = (100 * 1_000_000, 100 * 1000);
    }
    for at_s in [3.0, 5.0, 7.0, 13.0] {
        let kinds = [(
            "Submit".to_owned(),
            Traffic { messages: 40, bytes: 800, bytes_between_machines: 400, bytes_between_zones: 200 },
        )];
        show.note(GATES[0], at_s, Event::Sent { over: Duration::from_secs(2), kinds: kinds.into() });
    }
    let report = serde_json::to_value(show.check()).unwrap();
    let rates = serde_json::json!({ "messages": 10.0, "bytes": 200.0, "bytes_between_machines": 100.0, "bytes_between_zones": 50.0 });
    let bill = serde_json::json!({
        "players": 50.0,
        "players_per_server_core": 25.0,
        "core_seconds_per_player_hour": 144.0,
        "bytes_to_players_per_player_hour": 3_600_000.0,
        "bytes_between_machines_per_player_hour": 7_200.0,
        "bytes_between_zones_per_player_hour": 3_600.0,
    });
    assert_eq!((&report["cluster"]["messages_per_s"]["Submit"], &report["bill"]), (&rates, &bill));
}
