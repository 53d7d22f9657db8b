//! What tells of a commit waits until a disk outside the group has its mark (`docs/recovery.md`, rule 7).
//!
//! If this group's disks then go back, even all of them, some other disk shows that they have, however recent the reply was.
//!
//! A keeper cannot be told while the entry is still being written. After a power cut it would then know of an entry that
//! no majority ever had, and would stop a sound group.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::protocol::calls::Unconfirmed;
use quayside_cluster::protocol::message::{Answers, LogEnd};
use quayside_cluster::{Address, Message, Outbox};
use quayside_wire::Time;

use super::marks::Saved;
use super::shard::Seals;
use super::{Job, Machine};

/// A reply that has waited this long is overdue: the usual keepers are slow, or have no majority. Those in reserve are then
/// asked too, and one disk is enough.
const OVERDUE_AFTER: Duration = Duration::from_millis(50);
/// A shard's reply is overdue sooner: once a majority of keepers have taken twice as long as the first, and at least this long.
/// Every tick and every answer in the venue would otherwise wait for the second quickest of the same few machines. See
/// `journal/a-mark-and-its-second-disk.md`.
const SHARDS_OVERDUE_FROM: Duration = Duration::from_millis(8);
/// Whoever still wants it has asked again by then.
const DROPPED_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Held {
    since: Time,
    overdue_after: Duration,
    /// It tells of no later entry.
    entry: LogEnd,
    to: Address,
    message: Message,
    /// For the reply to a call: the caller has been told that it is [`Unconfirmed`].
    is_foretold: bool,
}

impl Held {
    fn is_overdue(&self, now: Time) -> bool {
        now >= self.since + self.overdue_after
    }

    fn answers(&self) -> usize {
        if let Message::Answers(answers) = &self.message { answers.weight() } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// It may tell of the very last commit, as the answer to an input does.
    Latest,
    /// The answer to a pull rests on the seal that it tells of.
    Seal,
    /// It rests on the machine's milestone: a session, or the cues with their verdicts.
    Milestone,
    /// So does the reply to a call.
    Call,
}

impl Kind {
    /// None for what may leave at once.
    fn of(to: Address, message: &Message) -> Option<Kind> {
        match message {
            Message::CallReply(_) => Some(Kind::Call),
            Message::Inputs(_) => Some(Kind::Seal),
            Message::SessionReply(_) | Message::Endings(_) | Message::People(_) => Some(Kind::Milestone),
            // Tick events become final only with a shard's seal of the same tick, which would show their loss.
            Message::ControlUpdate(update) => update.cues.is_some().then_some(Kind::Milestone),
            // A welcome passes on where a session's input numbers begin.
            Message::Findings(findings) => (!findings.fenced.is_empty()).then_some(Kind::Latest),
            // These put a ban in force, which must not wait. They confirm it to nobody.
            Message::Sanctions(_) | Message::LogPosition(_) => None,
            // The leader has held these already.
            Message::Answers(answers) if answers.passed_from.is_some() => None,
            // These tell of no commit.
            Message::NotLeader(_) | Message::Backlogged(_) | Message::Waiting(_) => None,
            // Gates and directors speak to people, so all else that they are sent waits.
            _ => matches!(to, Address::Gate(_) | Address::Director(_)).then_some(Kind::Latest),
        }
    }
}

#[derive(Debug, Default)]
pub struct HeldReplies {
    /// By kind. Each is in order of entries, and of age.
    queues: [VecDeque<Held>; 4],
    /// That of the last reply to be dropped, until some keeper's disk has its mark.
    untold: Option<LogEnd>,
    /// Some wait only for a turn that has a share for them.
    has_free: bool,
}

impl HeldReplies {
    /// Takes the replies out of the messages from the `first` on.
    pub fn hold(
        &mut self,
        now: Time,
        committed: LogEnd,
        machine: &dyn Machine,
        first: usize,
        out: &mut Outbox<Job>,
    ) {
        for (to, message) in
            out.messages.extract_if(first.., |(to, message)| Kind::of(*to, message).is_some())
        {
            let kind = Kind::of(to, &message).expect("only those were taken");
            let entry = match (&message, machine.seals()) {
                (Message::Inputs(answer), Some(seals)) => seals.entry_of(answer.sealed),
                _ if kind == Kind::Latest => committed,
                _ => machine.milestone(),
            };
            let queue = &mut self.queues[kind as usize];
            let place = queue.partition_point(|held| held.entry <= entry);
            // The wait for a later entry's mark has been a wait for this one's too.
            let since = queue.get(place).map_or(now, |later| later.since);
            queue.insert(
                place,
                Held { since, overdue_after: OVERDUE_AFTER, entry, to, message, is_foretold: false },
            );
        }
    }

    /// One mark can free many entries' answers, so a turn sends only its `share` of those. Returns whether it has sent all of that.
    pub fn release(
        &mut self,
        now: Time,
        saved: Saved,
        seals: Option<&Seals>,
        share: usize,
        out: &mut Outbox<Job>,
    ) -> bool {
        let mut sent = 0;
        self.has_free = false;
        for queue in &mut self.queues {
            for held in queue.iter_mut().take_while(|held| seals.is_some() && saved.covers(held.entry, true))
            {
                held.overdue_after =
                    held.overdue_after.min(SHARDS_OVERDUE_FROM.max(now.since(held.since) * 2));
            }
            let is_free = |held: &Held| saved.covers(held.entry, held.is_overdue(now));
            while let Some(mut held) =
                queue.pop_front_if(|held| is_free(held) && (sent < share || held.answers() == 0))
            {
                if let Message::Answers(answers) = &mut held.message
                    && answers.singles.len() > share
                {
                    let singles = answers.singles.split_off(share);
                    queue.push_front(Held {
                        message: Answers { singles, ..Answers::default() }.into(),
                        ..held
                    });
                }
                sent += held.answers();
                let is_overdue = held.is_overdue(now);
                if let (Message::Inputs(answer), Some(seals)) = (&mut held.message, seals) {
                    // It has every input up to its index, so it can tell of each seal up to there whose mark is saved too.
                    let counts =
                        |seal: LogEnd| seal.index <= answer.index.index && saved.covers(seal, is_overdue);
                    answer.sealed = answer.sealed.max(seals.last_tick(counts).unwrap_or_default());
                }
                out.messages.push((held.to, held.message));
            }
            self.has_free |= queue.front().is_some_and(is_free);
            while let Some(held) = queue.pop_front_if(|held| now >= held.since + DROPPED_AFTER) {
                self.untold = self.untold.max(Some(held.entry));
            }
        }
        self.untold.take_if(|entry| saved.covers(*entry, true));
        for held in self.queues[Kind::Call as usize].iter_mut().take_while(|held| held.is_overdue(now)) {
            if let Message::CallReply(reply) = &held.message
                && !std::mem::replace(&mut held.is_foretold, true)
            {
                out.send(held.to, Unconfirmed(reply.clone()));
            }
        }
        sent >= share.max(1)
    }

    /// Whether the last turn's share has left answers over.
    pub fn has_free(&self) -> bool {
        self.has_free && self.needs_mark().is_some()
    }

    /// Whether no keeper's disk has been reached for so long that replies have been dropped.
    pub fn is_stuck(&self) -> bool {
        self.untold.is_some()
    }

    /// The last entry whose mark the keepers should sync now, if there is one.
    pub fn needs_mark(&self) -> Option<LogEnd> {
        self.queues.iter().filter_map(VecDeque::back).map(|held| held.entry).chain(self.untold).max()
    }

    /// Whether the keepers in reserve should be asked too.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.is_stuck() || self.queues.iter().filter_map(VecDeque::front).any(|held| held.is_overdue(now))
    }

    pub fn next_wake(&self, now: Time) -> Time {
        let ends = |held: &Held| [held.overdue_after, DROPPED_AFTER].map(|wait| held.since + wait);
        let oldest = self.queues.iter().filter_map(VecDeque::front);
        oldest.flat_map(ends).filter(|&end| end > now).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::{Group, NodeId, ReplicaId, ShardId};
    use quayside_cluster::protocol::entry::Entry;
    use quayside_cluster::protocol::message::Inputs;
    use quayside_world::Tick;

    use super::*;
    use crate::shard::{Batch, Shard};
    use crate::{AT_ONCE, encode};

    /// When a reply leaves whose mark one keeper saves after so many milliseconds, and a majority after so many.
    fn leaves_after_ms(is_a_shards: bool, [by_one, by_most]: [u64; 2]) -> u64 {
        let (entry, start) = (LogEnd { term: 1, index: 1 }, Time(1 << 40));
        let shard = Shard::new(crate::tests::settings(Group::Control, 0).layout, ShardId(0), ReplicaId(0));
        let (mut replies, mut out) = (HeldReplies::default(), Outbox::default());
        out.send(Address::Gate(Default::default()), Answers::default());
        replies.hold(start, entry, &shard, 0, &mut out);
        let has_left = |&ms: &u64| {
            let now = start + Duration::from_millis(ms);
            let marks =
                [by_one, by_most, u64::MAX].map(|at| if ms >= at { entry } else { LogEnd::default() });
            if [0, by_one, by_most].contains(&ms) || now >= replies.next_wake(now - AT_ONCE) {
                let saved = Saved::default().with_group(marks.into_iter());
                replies.release(now, saved, shard.seals().filter(|_| is_a_shards), 1, &mut out);
            }
            !out.messages.is_empty()
        };
        (0..1000).find(has_left).expect("it leaves")
    }

    #[test]
    fn a_shards_reply_waits_for_a_second_keeper_only_while_that_keeps_up_with_the_first_and_always_for_one() {
        let saves = [[3, 7], [3, 45], [15, 28], [15, 45], [40, 900], [300, 900]];
        assert_eq!(saves.map(|it| leaves_after_ms(true, it)), [7, 8, 28, 30, 50, 300]);
        assert_eq!(saves.map(|it| leaves_after_ms(false, it)), [7, 45, 28, 45, 50, 300]);
    }

    /// Entry N seals tick N.
    #[test]
    fn an_answer_waits_only_for_its_own_seals_mark_and_tells_of_no_seal_that_it_may_not() {
        let (entry, now) = (|index| LogEnd { term: 1, index }, Time(1 << 40));
        let mut shard =
            Shard::new(crate::tests::settings(Group::Control, 0).layout, ShardId(0), ReplicaId(0));
        let (mut replies, mut out) = (HeldReplies::default(), Outbox::default());
        for index in 1..=4 {
            let data = encode(&Batch { sealed: Tick(index), ..Batch::default() }).into();
            shard.apply(&Entry { index, term: 1, data }, &mut out);
        }
        for tag in [3, 1] {
            let answer = Inputs {
                tag,
                index: LogEnd { term: 1, index: 3 },
                sealed: Tick(tag),
                inputs: Vec::new(),
                leader: None,
            };
            out.send(Address::Sim(NodeId(0)), answer);
        }
        replies.hold(now, entry(4), &shard, 0, &mut out);
        let told = [0, 2, 4].map(|marked| {
            replies.release(
                now,
                Saved::default().with_group([entry(marked)].into_iter()),
                shard.seals(),
                1,
                &mut out,
            );
            Vec::from_iter(out.messages.drain(..).map(|(_, message)| match message {
                Message::Inputs(answer) => (answer.tag, answer.sealed.0),
                other => panic!("{other:?}"),
            }))
        });
        assert_eq!(told, [vec![], vec![(1, 2)], vec![(3, 3)]]);
    }
}
