//! Who was short of time.

use std::time::Duration;

use quayside_cluster::{Address, Event};
use quayside_world::Tick;

use super::show::{GATES, SIMS, Show};
use crate::record::Samples;
use crate::report::{Side, Verdict};

/// It tells of that a little later, as a thread other than the first does.
pub fn keep_waiting(show: &mut Show, part: Address, from_s: f64, until_s: f64) {
    let (ago, lost) = (Duration::from_millis(200), Duration::from_secs_f64(until_s - from_s));
    show.note(part, until_s + 0.2, Event::KeptWaiting { thread: "frontend-1".into(), ago, lost });
}

#[test]
fn a_late_tick_says_whether_a_server_that_it_waited_for_or_the_bots_were_short_of_time() {
    // The tick starts at 5 s. Gate 0 is the last to send it, and gate 1 the last to hear of it.
    let cases = [
        (Some((GATES[0], 5.35, 5.5)), 2, Side::Servers),
        (Some((GATES[0], 5.35, 5.5)), 40, Side::Both),
        (None, 40, Side::Bots),
        (None, 2, Side::Neither),
        (Some((GATES[0], 5.35, 5.36)), 2, Side::Neither),
        (Some((GATES[0], 5.1, 5.29)), 2, Side::Neither),
        (Some((GATES[1], 5.35, 5.5)), 2, Side::Neither),
        (Some((SIMS[0], 5.35, 5.5)), 2, Side::Neither),
    ];
    for (wait, unread_ms, side) in cases {
        let mut show = Show::flawless();
        show.send(Tick(151), 0, 520);
        let delivery = show.evidence.record.deliveries.get_mut(&Tick(151)).unwrap();
        delivery.last_arrival = delivery.last_arrival - Duration::from_millis(unread_ms);
        wait.into_iter().for_each(|(part, from_s, until_s)| keep_waiting(&mut show, part, from_s, until_s));
        let report = show.check();
        let ticks = Vec::from_iter(report.late_ticks.iter().map(|it| (it.tick, it.short_of_time.who)));
        assert_eq!((ticks, report.verdict), (vec![(Tick(151), side)], Verdict::Fail), "{wait:?}");
    }
}

#[test]
fn a_missed_guard_says_who_was_short_of_time_in_its_worst_seconds() {
    let cases = [
        (5.2, 2.0, "short of time: gate-1 (frontend-1) lost 40%"),
        (8.2, 90.0, "short of time: the bots waited 9"),
        (8.2, 2.0, "nobody was short of time"),
    ];
    for (from_s, behind_ms, words) in cases {
        let mut show = Show::flawless();
        let second = show.evidence.record.second_mut(5);
        (second.ack_extra_ms, second.read_delay_ms) =
            (Samples::from_iter([500.0]), Samples::from_iter([behind_ms]));
        keep_waiting(&mut show, GATES[1], from_s, from_s + 0.4);
        let reasons = show.check().reasons;
        assert!(reasons.len() == 1 && reasons[0].contains(words), "{reasons:?}");
    }
}
