//! Puts the events of several computers on one clock.

use std::collections::BTreeMap;

use quayside_cluster::Address;
use quayside_server::recorder::Recorded;

/// Shifts each computer's events by its median distance from the venue's clock, and says so. On one
/// computer nothing is shifted: its own clock is the true one, and the venue's is under test.
pub fn align(
    events: &mut BTreeMap<Address, Vec<Recorded>>,
    hosts: &BTreeMap<Address, &str>,
) -> Option<String> {
    let mut gaps = BTreeMap::<&str, Vec<i64>>::new();
    for (host, events) in events.iter().filter_map(|(part, events)| Some((hosts.get(part)?, events))) {
        let gap = |recorded: &Recorded| recorded.venue_time.0.wrapping_sub(recorded.at.0) as i64;
        gaps.entry(host).or_default().extend(events.iter().map(gap));
    }
    gaps.retain(|_, gaps| !gaps.is_empty());
    if gaps.len() < 2 {
        return None;
    }
    let median = |mut gaps: Vec<i64>| {
        let middle = gaps.len() / 2;
        *gaps.select_nth_unstable(middle).1
    };
    let shifts = BTreeMap::from_iter(gaps.into_iter().map(|(host, gaps)| (host, median(gaps))));
    for (part, events) in events {
        let shift = hosts.get(part).and_then(|host| shifts.get(host)).copied().unwrap_or(0);
        events.iter_mut().for_each(|recorded| recorded.at.0 = recorded.at.0.saturating_add_signed(shift));
    }
    let most_ms = shifts.values().map(|shift| shift.abs()).max()? as f64 / 1000.0;
    Some(format!(
        "the events of {} computers were put on the venue's clock, by up to {most_ms:.1} ms",
        shifts.len()
    ))
}

#[cfg(test)]
mod tests {
    use quayside_cluster::Event;
    use quayside_cluster::protocol::address::GateId;
    use quayside_wire::Time;

    use super::*;

    #[test]
    fn a_computer_whose_clock_is_off_is_put_right_but_a_lone_one_is_believed() {
        let gates = [0, 1].map(|gate| Address::Gate(GateId(gate)));
        let recorded =
            |at| vec![Recorded { at: Time(at), venue_time: Time(5000), event: Event::Leads(true) }];
        for (second_host, times) in [("b", [5000, 5000]), ("a", [4000, 9000])] {
            let mut events = BTreeMap::from([(gates[0], recorded(4000)), (gates[1], recorded(9000))]);
            align(&mut events, &BTreeMap::from([(gates[0], "a"), (gates[1], second_host)]));
            assert_eq!(gates.map(|gate| events[&gate][0].at.0), times);
        }
    }
}
