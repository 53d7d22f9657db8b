//! Answers that are in the log already, to inputs that gates have sent again.
//!
//! They wait for the next commit, and go in one message with its answers. Repeats are most when the network is slowest, and a
//! message for each batch of them would then more than double what a leader sends.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::message::Answers;
use quayside_cluster::{Address, Message, Outbox};
use quayside_wire::Time;

use crate::Job;

#[derive(Debug, Default)]
pub struct Repeats {
    answers: BTreeMap<Address, Answers>,
    /// When the oldest was added.
    since: Option<Time>,
}

impl Repeats {
    pub fn add(&mut self, now: Time, gate: Address, mut answers: Answers) {
        if answers.weight() > 0 {
            self.since.get_or_insert(now);
            append(self.answers.entry(gate).or_default(), &mut answers);
        }
    }

    /// When they leave by themselves, if they may wait so long for a commit.
    pub fn due(&self, patience: Duration) -> Time {
        self.since.map_or(Time::NEVER, |since| since + patience)
    }

    pub fn weight(&self) -> usize {
        self.answers.values().map(Answers::weight).sum()
    }

    /// Sends them all, within the messages from the `first` on where those have answers for the same gate.
    pub fn send(&mut self, first: usize, out: &mut Outbox<Job>) {
        for (gate, message) in &mut out.messages[first..] {
            if let Message::Answers(answers) = message
                && let Some(mut repeats) = self.answers.remove(gate)
            {
                append(answers, &mut repeats);
            }
        }
        std::mem::take(self).answers.into_iter().for_each(|(gate, answers)| out.send(gate, answers));
    }
}

fn append(answers: &mut Answers, more: &mut Answers) {
    answers.singles.append(&mut more.singles);
    answers.runs.append(&mut more.runs);
    answers.disowned.append(&mut more.disowned);
}
