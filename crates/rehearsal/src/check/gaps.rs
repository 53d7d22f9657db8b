//! What the evidence lacks. Whatever is not there cannot differ from the replay, and so would pass.

use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::{Address, Event};

use super::Evidence;
use super::faults::struck;
use super::walk::Walk;
use crate::scenario::Request;

/// Every part records what it has sent, each second.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);
const MOST_NAMED: usize = 8;

/// Each makes a run void.
pub fn in_the_evidence(evidence: &Evidence, walk: &Walk) -> Vec<String> {
    let mut gaps = Vec::new();
    // A venue in which no tick was final has nothing to tell of, and has failed.
    if evidence.all_events().any(|(.., event)| matches!(event, Event::HeardFinal { .. })) {
        if lacks_announcements(evidence) {
            gaps.push("events/ lacks the directors' announcements".into());
        }
        for group in evidence.layout.shards().map(Group::Shard) {
            if !evidence.all_events().any(|(part, ..)| matches!(part, Address::Log(its, _) if its == group)) {
                gaps.push(format!("events/ has nothing from {group}"));
            }
        }
        gaps.extend(records_cut_short(evidence));
    }
    let holes = evidence.holes.iter().take(MOST_NAMED);
    let holes = holes.map(|(part, holes)| (part, holes.iter().map(|hole| hole.events).sum::<u64>()));
    gaps.extend(
        holes.map(|(part, events)| format!("events/ lacks {events} from the middle of the record of {part}")),
    );
    gaps.extend(changes_not_made(evidence));
    let checkpoints = evidence.history.checkpoints().unwrap_or_default();
    if checkpoints.is_empty() && walk.inputs.logged > 0 && walk.last_tick().0 > HISTORY_CHECKPOINT_EVERY {
        gaps.push("the history has no checkpoint to compare".into());
    }
    gaps.extend(checkpoints.iter().find_map(|&(tick, _)| {
        Some(format!("a checkpoint could not be compared: {}", evidence.history.checkpoint(tick).err()?))
    }));
    gaps
}

/// Whether a gate heard of a tick during the script, and no director tells of that or any later one.
fn lacks_announcements(evidence: &Evidence) -> bool {
    let (mut heard, mut announced) = (None, None);
    for (_, at, event) in evidence.all_events() {
        match *event {
            Event::HeardFinal { tick, .. } if at < evidence.script().end => heard = heard.max(Some(tick)),
            Event::Announced { tick, .. } => announced = announced.max(Some(tick)),
            _ => {}
        }
    }
    announced.is_none() || announced < heard
}

/// A part owes a record up to the script's end, or to the onset of a fault that may have kept it silent from then on.
fn records_cut_short(evidence: &Evidence) -> Option<String> {
    let end = evidence.script().end;
    let is_short = |&&part: &&Address| {
        let lasting =
            struck(evidence).filter(|(it, span)| it.harms(part) && end <= span.end + LONGEST_SILENCE);
        let owed_until = lasting.map(|(_, span)| span.start).fold(end, Ord::min);
        !evidence.events.get(&part).into_iter().flatten().any(|it| owed_until <= it.at + LONGEST_SILENCE)
    };
    let short = Vec::from_iter(evidence.parts.keys().filter(is_short).map(Address::to_string));
    let whose = if short.len() > MOST_NAMED { format!("{} parts", short.len()) } else { short.join(", ") };
    (!short.is_empty()).then(|| format!("events/ lacks the record of {whose}, or its end"))
}

fn changes_not_made(Evidence { scenario, manifest, .. }: &Evidence) -> Option<String> {
    let changes = scenario.calls.iter().filter(|call| matches!(call.request, Request::Change { .. }));
    let due = changes.flat_map(|call| call.times(scenario.duration)).count();
    let made = manifest.stops.iter().filter(|stop| stop.given_up.is_none()).count();
    (made < due).then(|| format!("only {made} of the scenario's {due} changes were made"))
}
