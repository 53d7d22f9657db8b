//! Bans that are late, lost, or do not hold.

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::calls::{Action, CallId, CallRecord};
use quayside_wire::PlayerId;
use quayside_world::{BodyId, Tick};

use super::show::{Show, time};
use crate::report::Verdict;
use crate::scenario::{Call, Request};

/// The scenario bans everyone of its crowd at 3 s, and the log has that in tick 91 unless they are `lost`.
fn show(lost: usize, body: Option<BodyId>) -> Show {
    let players = Show::with_log(|_| {}).evidence.scenario.crowds[0].count;
    let ban = |number| CallRecord {
        id: CallId(number),
        tick: Tick(91),
        by: "operator".into(),
        action: Action::Ban {
            player: crate::bots::id_of_bot(PlayerId(number)),
            reason: String::new(),
            message: String::new(),
        },
        body,
        name: String::new(),
        cue: None,
        login: None,
        refused: None,
    };
    let calls = (1..=players.into()).map(ban).skip(lost);
    let mut show = Show::with_log(|log| Arc::make_mut(&mut log[90].tick_events).calls.extend(calls));
    let request = Request::Ban { crowd: 0, count: players };
    show.evidence.scenario.calls.push(Call { at: Duration::from_secs(3), every: None, request });
    show
}

fn served_until(seconds: f64) -> Show {
    let mut show = show(0, None);
    show.evidence.record.show.served_after_ban.insert(PlayerId(1), time(seconds));
    show
}

#[test]
fn a_ban_is_timed_to_the_last_frame_and_one_that_is_late_lost_or_leaves_its_body_fails() {
    let report = served_until(3.9).check();
    assert_eq!(
        (report.verdict, report.show.ban_ms.max.map(f64::round)),
        (Verdict::Pass, Some(900.0)),
        "{report}"
    );
    for show in [served_until(4.1), show(1, None), show(0, Some(BodyId(1)))] {
        assert_eq!(show.check().verdict, Verdict::Fail);
    }
}
