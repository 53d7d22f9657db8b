//! Whether a gate is in touch with every part that its players need. It is told from the gate's traffic alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Message};

/// Longer than any election, and than the second between two questions about the time.
pub(crate) const OUT_OF_TOUCH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Connectivity {
    pub control_heard: Option<Instant>,
    /// By shard: when it was first and last sent inputs since it last answered any.
    unanswered: BTreeMap<Group, (Instant, Instant)>,
}

impl Connectivity {
    pub fn cares_for(message: &Message) -> bool {
        matches!(message, Message::TellTime(_) | Message::Submit(_) | Message::Answers(_))
    }

    /// `peer` sent the message, or is sent it.
    pub fn note(&mut self, now: Instant, peer: Address, message: &Message) {
        let Address::Log(group, _) = peer else { return };
        match message {
            Message::TellTime(_) => self.control_heard = Some(now),
            Message::Answers(_) => _ = self.unanswered.remove(&group),
            Message::Submit(submit) if !submit.inputs.is_empty() => {
                let (first, last) = self.unanswered.entry(group).or_insert((now, now));
                (*first, *last) = (if now - *last < OUT_OF_TOUCH { *first } else { now }, now);
            }
            _ => {}
        }
    }

    /// What it lacks, if anything.
    pub fn lack(&self, now: Instant) -> Option<String> {
        if self.control_heard.is_none_or(|heard| now - heard > OUT_OF_TOUCH) {
            return Some("hears no control replica".into());
        }
        let is_mute =
            |&(first, last): &(Instant, Instant)| last - first > OUT_OF_TOUCH && now - last < OUT_OF_TOUCH;
        let (shard, _) = self.unanswered.iter().find(|(_, sent)| is_mute(sent))?;
        Some(format!("gets no answers from {shard}"))
    }
}
