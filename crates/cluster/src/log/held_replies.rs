//! What tells of a commit waits until another group's disks know of it (`docs/recovery.md`, rule 7).
//!
//! If this group's disks then go back, even all of them, some other disk shows that they have, however recent the reply was.
//!
//! The other group cannot be told while the entry is still being written. After a power cut it would then know of an entry that
//! no majority ever had, and would stop a sound group.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::Time;

use super::Job;
use super::consensus::Consensus;
use super::marks::MarkKeeper;
use crate::protocol::calls::{CallReply, Reply};
use crate::protocol::message::LogEnd;
use crate::{Address, Message, Outbox};

/// After this long one disk of another group is enough. That group may have no majority.
const ANY_DISK_AFTER: Duration = Duration::from_millis(50);
/// An operator must be able to look, and to act, while a whole shard is away.
const CALLS_ALONE_AFTER: Duration = Duration::from_millis(500);
/// Whoever still wants it has asked again by then.
const DROPPED_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Held {
    since: Time,
    /// It tells of no later entry.
    entry: LogEnd,
    to: Address,
    message: Message,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// The answer to an input or a join. It never leaves on this group's word alone.
    ToPlayers,
    /// Nor does a seal, from which a tick becomes final.
    Seal,
    /// That a call has taken effect.
    Confirmation,
    /// What a call has read, or why it was refused.
    Information,
}

impl Kind {
    const ALL: [Kind; 4] = [Kind::ToPlayers, Kind::Seal, Kind::Confirmation, Kind::Information];

    fn of(message: &Message) -> Option<Kind> {
        match message {
            Message::Answers(_) | Message::SessionReply(_) => Some(Kind::ToPlayers),
            Message::Inputs(_) => Some(Kind::Seal),
            Message::CallReply(CallReply { result: Ok(Reply::Done(_)), .. }) => Some(Kind::Confirmation),
            Message::CallReply(_) => Some(Kind::Information),
            _ => None,
        }
    }
}

#[derive(Debug, Default)]
pub struct HeldReplies {
    /// By kind, and oldest first.
    queues: [VecDeque<Held>; Kind::ALL.len()],
    /// That of the last reply to be dropped, until some disk of another group has its mark.
    untold: Option<LogEnd>,
}

impl HeldReplies {
    /// Takes the replies out of the messages from the `first` on. `milestone` is the [machine's](super::Machine::milestone).
    pub fn hold(
        &mut self,
        now: Time,
        log: &Consensus,
        milestone: LogEnd,
        first: usize,
        out: &mut Outbox<Job>,
    ) {
        for (to, message) in out.messages.extract_if(first.., |(_, message)| Kind::of(message).is_some()) {
            let kind = Kind::of(&message).expect("only those were taken");
            let rests_on_it = matches!(message, Message::Inputs(_) | Message::SessionReply(_));
            let entry = if rests_on_it { milestone } else { log.committed() };
            self.queues[kind as usize].push_back(Held { since: now, entry, to, message });
        }
    }

    pub fn release(&mut self, now: Time, log: &Consensus, marks: &MarkKeeper, out: &mut Outbox<Job>) {
        if self.needs_mark().is_none() {
            return;
        }
        let (by_all, (by_a_group, by_one)) = (log.synced_by_all(), marks.saved_elsewhere(log));
        for (kind, queue) in Kind::ALL.into_iter().zip(&mut self.queues) {
            let may_leave = |held: &mut Held| {
                let (is_on_all, is_alone) =
                    (held.entry.index <= by_all, now >= held.since + CALLS_ALONE_AFTER);
                held.entry <= by_a_group
                    || (held.entry <= by_one && now >= held.since + ANY_DISK_AFTER)
                    || match kind {
                        Kind::ToPlayers | Kind::Seal => false,
                        Kind::Confirmation => is_on_all && is_alone,
                        Kind::Information => is_on_all || is_alone,
                    }
            };
            while let Some(held) = queue.pop_front_if(may_leave) {
                out.messages.push((held.to, held.message));
            }
            while let Some(held) = queue.pop_front_if(|held| now >= held.since + DROPPED_AFTER) {
                self.untold = self.untold.max(Some(held.entry));
            }
        }
        self.untold.take_if(|entry| *entry <= by_one);
    }

    /// Whether no other group's disk has been reached for so long that replies have been dropped.
    pub fn is_stuck(&self) -> bool {
        self.untold.is_some()
    }

    /// The last entry whose mark the other groups should sync now, if there is one.
    pub fn needs_mark(&self) -> Option<LogEnd> {
        self.queues.iter().filter_map(VecDeque::back).map(|held| held.entry).chain(self.untold).max()
    }

    pub fn next_wake(&self, now: Time) -> Time {
        let ends =
            |held: &Held| [ANY_DISK_AFTER, CALLS_ALONE_AFTER, DROPPED_AFTER].map(|wait| held.since + wait);
        let oldest = self.queues.iter().filter_map(VecDeque::front);
        oldest.flat_map(ends).filter(|&end| end > now).min().unwrap_or(Time::NEVER)
    }
}
