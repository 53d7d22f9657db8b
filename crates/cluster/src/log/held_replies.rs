//! Replies that tell of a commit wait until more disks know of it than the majority that made it (`docs/recovery.md`, rule 7).
//!
//! If that majority's disks then go back, some other disk shows that they have, however recent the reply was.

use std::time::Duration;

use quayside_wire::Time;

use super::Job;
use super::consensus::Consensus;
use super::marks::MarkKeeper;
use crate::protocol::calls::{CallReply, Reply};
use crate::protocol::message::LogEnd;
use crate::{Address, Message, Outbox};

/// The last replica usually syncs an entry within this long of its commit, and then no other group need write.
const WAIT_FOR_THE_LAST_REPLICA: Duration = Duration::from_millis(3);
/// After this long any disk beyond the majority is enough. The other groups may have no majority.
const ANY_DISK_AFTER: Duration = Duration::from_millis(50);
/// A majority that can reach no other disk at all still owes players their replies. A call's is dropped: its director asks
/// again, and tells the caller if no answer comes.
const ALONE_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Held {
    since: Time,
    /// It tells of no later entry.
    entry: LogEnd,
    to: Address,
    message: Message,
}

impl Held {
    /// Such replies are rare, so each can wait for another group. Then even all of this group's disks may go back.
    fn confirms_a_call(&self) -> bool {
        matches!(self.message, Message::CallReply(CallReply { result: Ok(Reply::Done(_)), .. }))
    }
}

/// Oldest first.
#[derive(Debug, Default)]
pub struct HeldReplies(Vec<Held>);

impl HeldReplies {
    /// Takes the replies out of the messages from the `first` on.
    pub fn hold(&mut self, now: Time, log: &Consensus, first: usize, out: &mut Outbox<Job>) {
        let is_reply = |(_, message): &mut (Address, Message)| {
            matches!(message, Message::Answers(_) | Message::SessionReply(_) | Message::CallReply(_))
        };
        let replies = out.messages.extract_if(first.., is_reply);
        self.0.extend(replies.map(|(to, message)| Held { since: now, entry: log.committed(), to, message }));
    }

    pub fn release(&mut self, now: Time, log: &Consensus, marks: &MarkKeeper, out: &mut Outbox<Job>) {
        if self.0.is_empty() {
            return;
        }
        let (by_all, (by_a_group, by_one)) = (log.synced_by_all(), marks.saved_elsewhere());
        let may_leave = |held: &mut Held| {
            let is_overdue = now >= held.since + ANY_DISK_AFTER;
            held.entry <= by_a_group
                || (held.entry.index <= by_all && (is_overdue || !held.confirms_a_call()))
                || (held.entry <= by_one && is_overdue)
                || (now >= held.since + ALONE_AFTER && !held.confirms_a_call())
        };
        out.messages.extend(self.0.extract_if(.., may_leave).map(|held| (held.to, held.message)));
        self.0.retain(|held| now < held.since + ALONE_AFTER);
    }

    /// The last entry whose mark the other groups should sync now, if there is one.
    pub fn needs_mark(&self, now: Time, log: &Consensus) -> Option<LogEnd> {
        let needs = |held: &&Held| {
            held.confirms_a_call()
                || now >= held.since + WAIT_FOR_THE_LAST_REPLICA
                || held.entry.index > log.synced_by_all() + 1
        };
        self.0.iter().rfind(needs).map(|held| held.entry)
    }

    pub fn next_wake(&self, now: Time) -> Time {
        let waits = [WAIT_FOR_THE_LAST_REPLICA, ANY_DISK_AFTER, ALONE_AFTER];
        let ends = |wait| self.0.iter().map(|held| held.since + wait).find(|&end| end > now);
        waits.into_iter().filter_map(ends).min().unwrap_or(Time::NEVER)
    }
}
