//! When overload was declared, from the word of parts that may hear of it late, or die before it is over.

use std::collections::BTreeMap;
use std::ops::Range;

use quayside_cluster::{Address, Event};
use quayside_wire::Time;
use quayside_world::Tick;

use super::Evidence;
use super::faults::{spans, struck};

/// When the log said that the venue was overloaded. Every director repeats what it hears, and one that was paused or cut
/// off repeats old news. So none is believed that has yet to announce the tick at which the doors last opened or closed.
pub fn closures(evidence: &Evidence) -> Vec<Range<Time>> {
    let matters = |event: &Event| matches!(event, Event::Announced { .. } | Event::Overloaded(_));
    let mut events = Vec::from_iter(evidence.all_events().filter(|(.., event)| matters(event)));
    events.sort_by_key(|&(_, at, _)| at);
    let (mut announced, mut changes) = (BTreeMap::<Address, Tick>::new(), Vec::new());
    let (mut is_closed, mut since) = (false, Tick::OPENING);
    for (director, at, event) in events {
        let reached = announced.entry(director).or_insert(Tick::OPENING);
        match *event {
            Event::Announced { tick, .. } => *reached = tick.max(*reached),
            Event::Overloaded(overloaded) if overloaded != is_closed && *reached >= since => {
                (is_closed, since) = (overloaded, *reached);
                changes.push((at, overloaded));
            }
            _ => {}
        }
    }
    spans(changes.into_iter())
}

/// When gates said that they could not keep up. One whose process ends never says that it is over.
pub fn strains(evidence: &Evidence) -> impl Iterator<Item = Range<Time>> {
    evidence.events.iter().flat_map(|(&gate, events)| {
        let said = events.iter().filter_map(|recorded| match recorded.event {
            Event::Strained(strained) => Some((recorded.at, strained)),
            _ => None,
        });
        let strikes = struck(evidence).filter(|(strike, _)| strike.harms(gate));
        let kills = strikes.filter(|(strike, _)| strike.fault.harm.ends_the_process());
        let kills = kills.flat_map(|(_, span)| [span.start, span.end]);
        let deaths = evidence.manifest.deaths.iter().filter(|death| death.part == gate).map(|death| death.at);
        let switches = evidence.manifest.stops.iter().filter(|stop| stop.given_up.is_none());
        let ends = kills.chain(deaths).chain(switches.map(|stop| stop.span.end));
        spans(said.chain(ends.map(|at| (at, false))))
    })
}
