//! Where history has got to, and which ticks need no file.
//!
//! A tick is *idle* if it has no input and no event, and its bodies, if any, are in one lot. All that the log holds about it follows from the
//! ticks before, so a segment of idle ticks is left out of the store, and the next file says so. That is decided from
//! the log and the [`Head`] alone, so every archive decides alike.

use std::sync::Arc;

use quayside_world::{Digest, MemberHash, StateSum, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::finality::{CHECKPOINT_EVERY, FullCheckpoint};
use crate::protocol::ids::{LotId, PlanId};
use crate::protocol::tick_events::TickEvents;

/// A segment ends at each multiple of this, whoever writes it. So writing one twice does no harm.
pub const SEGMENT_TICKS: u64 = 60;
/// The checkpoints of the multiples of this go to the object store too, for a replay to start from.
pub const HISTORY_CHECKPOINT_EVERY: u64 = 10 * CHECKPOINT_EVERY;
/// Ticks are stored for this long after the last that was not idle, so that a history does not end with its show.
pub const STORED_AFTER_ACTIVITY: u64 = 30 * TICKS_PER_SECOND;
/// An idle venue stores a segment and a checkpoint this often. `prune` cuts at those, and `restore` tells by them how
/// far ticks had got.
pub const STORED_WHILE_IDLE: u64 = 3600 * TICKS_PER_SECOND;
/// The same while it has bodies. They may still be moving, and `restore` puts them where they were in the last stored tick.
pub const STORED_WHILE_PEOPLED: u64 = 60 * TICKS_PER_SECOND;

const _: () = assert!(STORED_WHILE_IDLE.is_multiple_of(STORED_WHILE_PEOPLED));
const _: () = assert!(STORED_WHILE_PEOPLED.is_multiple_of(HISTORY_CHECKPOINT_EVERY));

/// A hash of a stored segment, which holds the link of the one before. So it stands for all history up to there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link(pub [u8; 16]);

/// The end of the archived history: all that is needed to add to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Of the last stored file.
    pub link: Link,
    /// The end of the last segment that was not idle.
    active: Tick,
    /// Since that file. It may have no ticks.
    pub idle: IdleSpan,
}

/// Idle ticks that have been left out, as the file after them records it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdleSpan {
    /// The last tick of the file before.
    pub after: Tick,
    plan: PlanId,
    /// The last digest that the log recorded before these ticks, and the last that it had by their end.
    digests: [(Tick, Digest); 2],
    /// The one lot that has bodies, if any has.
    #[serde(default)]
    crowd: Option<(LotId, MemberHash)>,
}

impl Head {
    /// Just after a generation's opening.
    pub fn at(tick: Tick, link: Link) -> Head {
        Head { link, active: tick, idle: IdleSpan { after: tick, ..IdleSpan::default() } }
    }

    /// The last tick that a file holds.
    pub fn stored(&self) -> Tick {
        self.idle.after
    }

    /// The head after a segment with these tick events and no inputs, if that is to be left out.
    pub fn skipping<'a>(self, tick_events: impl Iterator<Item = &'a TickEvents> + Clone) -> Option<Head> {
        let last = tick_events.clone().last()?.tick;
        let idle =
            self.idle.extended(tick_events).filter(|idle| !self.stores_idle(last, idle.has_bodies()))?;
        Some(Head { idle, ..self })
    }

    /// The head after a segment with these tick events has been stored as the file with this link.
    pub fn storing<'a>(self, tick_events: impl Iterator<Item = &'a TickEvents> + Clone, link: Link) -> Head {
        let last = tick_events.clone().last().expect("a segment is never empty");
        let active = if self.idle.extended(tick_events.clone()).is_some() { self.active } else { last.tick };
        let digest = *tick_events
            .flat_map(|tick_events| &tick_events.announced)
            .last()
            .unwrap_or(&self.idle.digests[1]);
        let crowd = crowd_of(last).next();
        Head {
            link,
            active,
            idle: IdleSpan { after: last.tick, plan: last.plan, digests: [digest; 2], crowd },
        }
    }

    pub fn wants(&self, full_checkpoint: &FullCheckpoint) -> bool {
        self.stores_idle(full_checkpoint.checkpoint.tick, !full_checkpoint.checkpoint.lots.is_empty())
    }

    fn stores_idle(&self, tick: Tick, has_bodies: bool) -> bool {
        let every = if has_bodies { STORED_WHILE_PEOPLED } else { STORED_WHILE_IDLE };
        tick <= self.active + STORED_AFTER_ACTIVITY || tick.0.is_multiple_of(every)
    }
}

impl IdleSpan {
    pub fn has_bodies(&self) -> bool {
        self.crowd.is_some()
    }

    /// Nothing, unless these ticks are idle too. A digest that is out of turn, or wrong for an empty venue, is evidence, and is kept.
    fn extended<'a>(mut self, tick_events: impl Iterator<Item = &'a TickEvents>) -> Option<IdleSpan> {
        for tick_events in tick_events {
            let TickEvents { tick, member_hashes, announced, .. } = tick_events.clone();
            let uneventful =
                TickEvents { tick, plan: self.plan, member_hashes, announced, ..TickEvents::default() };
            if !crowd_of(tick_events).eq(self.crowd) || *tick_events != uneventful {
                return None;
            }
            for &announced in &tick_events.announced {
                let next = next_if_empty(self.digests[1]);
                self.digests[1] =
                    Some(announced).filter(|&it| it == next || (self.has_bodies() && it.0 == next.0))?;
            }
        }
        Some(self)
    }

    /// The tick events of the segment that ends at `last`, in a span that ends at `end`. The log recorded the
    /// span's digests a few at a time, and here its last tick has them all. If it has bodies, only stepping gives
    /// those, so that tick has the digest before the span and the last, which is a hash of all between.
    pub fn tick_events(&self, last: Tick, end: Tick) -> impl Iterator<Item = Arc<TickEvents>> {
        let [first, (through, _)] = self.digests;
        (last - (SEGMENT_TICKS - 1)).through(last).map(move |tick| {
            let digests = std::iter::successors(Some(first), |&it| Some(next_if_empty(it))).skip(1);
            let announced = match self.has_bodies() && tick == end && first.0 < through {
                true => self.digests.into(),
                false => digests.take_while(|&(of, _)| tick == end && of <= through.min(end)).collect(),
            };
            let member_hashes = self.crowd.map_or_else(Vec::new, |(lot, members)| {
                std::iter::repeat_n(MemberHash::default(), lot.index()).chain([members]).collect()
            });
            Arc::new(TickEvents { tick, plan: self.plan, member_hashes, announced, ..TickEvents::default() })
        })
    }
}

fn crowd_of(tick_events: &TickEvents) -> impl Iterator<Item = (LotId, MemberHash)> {
    tick_events.peopled().map(|lot| (lot, tick_events.member_hash(lot)))
}

fn next_if_empty((tick, digest): (Tick, Digest)) -> (Tick, Digest) {
    (tick.next(), digest.then(tick.next(), StateSum::default()))
}
