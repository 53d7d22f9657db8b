//! What the evidence lacks. Whatever is not there cannot differ from the replay, and so would pass.

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::{Address, Event};

use super::Evidence;
use super::walk::Walk;

/// Each makes a run void.
pub fn in_the_evidence(evidence: &Evidence, walk: &Walk) -> Vec<String> {
    let mut gaps = Vec::new();
    // A venue in which no tick was final has nothing to tell of, and has failed.
    if evidence.all_events().any(|(.., event)| matches!(event, Event::HeardFinal { .. })) {
        if !evidence.all_events().any(|(.., event)| matches!(event, Event::Announced { .. })) {
            gaps.push("events/ lacks the directors' announcements".into());
        }
        for group in evidence.layout.shards().map(Group::Shard) {
            if !evidence.all_events().any(|(part, ..)| matches!(part, Address::Log(its, _) if its == group)) {
                gaps.push(format!("events/ has nothing from {group}"));
            }
        }
    }
    let checkpoints = evidence.history.checkpoints().unwrap_or_default();
    if checkpoints.is_empty() && walk.inputs.logged > 0 && walk.last_tick().0 > HISTORY_CHECKPOINT_EVERY {
        gaps.push("the history has no checkpoint to compare".into());
    }
    gaps.extend(checkpoints.iter().find_map(|&(tick, _)| {
        Some(format!("a checkpoint could not be compared: {}", evidence.history.checkpoint(tick).err()?))
    }));
    gaps
}
