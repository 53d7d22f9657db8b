//! What a gate keeps of the lists that it has sent one player, and which of them the player has confirmed.

use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::list::{List, Lists, MOST_TICKS_APART, Source, prefetch};
use super::packer::Base;
use super::{FAR_EVERY, Tier};
use crate::bytes::fields;

/// In ticks. It covers the longest round trip, the wait for a receipt to ride, and a turn of the farther.
pub const KEPT: usize = u32::BITS as usize;

/// Which lists a player keeps, of those that their own gate has sent. That gate then writes others against them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameReceipt {
    /// The low bits of the seat's attempt.
    pub attempt: u8,
    /// The low bits of a tick.
    pub newest: u32,
    /// Bit `n` stands for the `Own` scene of `n` ticks before that, and for the `Farther` one.
    pub own: u32,
    pub farther: u32,
}

fields! { FrameReceipt { attempt, newest, own, farther } }

/// The lists are of two kinds, which are never written against each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Near,
    /// Of those whose turn it is.
    Far {
        turn: usize,
    },
}

/// A list is named by its seat's attempt, its tick and its kind. No two that a player could mix up ever have one name.
#[derive(Debug, Default)]
pub struct History {
    /// From when the first is kept.
    lists: Option<Box<[Lists]>>,
    attempt: Option<u32>,
    /// An earlier history of the same attempt may have kept the ticks up to this one.
    floor: Tick,
    newest: Tick,
    ages: Ages,
    /// A guess, for prefetching.
    next_final: Tick,
}

/// In each set, bit `n` stands for the list of `n` ticks before the newest.
#[derive(Clone, Copy, Debug, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Ages {
    /// Near ones, and far ones.
    kept: [u32; 2],
    confirmed: [u32; 2],
    by_turn: [u32; FAR_EVERY],
    /// The far ones that have a third chunk, and a fourth.
    longer: [u32; 2],
}

impl Kind {
    fn index(self) -> usize {
        usize::from(self != Kind::Near)
    }
}

impl History {
    /// Keeps and uses nothing, until it next begins a frame.
    #[inline]
    pub fn forget(&mut self) {
        if self.attempt.is_some() {
            *self = History::default();
        }
    }

    /// `highest` is the last tick that anyone on the player's connection may have been told to keep.
    #[inline]
    pub(super) fn follow(&mut self, attempt: u32, present: Tick, highest: Tick) {
        if self.attempt != Some(attempt) {
            *self = History { attempt: Some(attempt), floor: highest, ..History::default() };
        }
        // After a stall, the player may have moved on and dropped them.
        if present.since(self.newest) > KEPT as u64 {
            (self.ages, self.floor) = (Ages::default(), self.floor.max(self.newest));
        }
    }

    /// A receipt that is false spoils only its own player's frames.
    #[inline]
    pub fn confirm(&mut self, receipt: FrameReceipt) {
        self.ages.confirmed = self.confirmed_with(receipt);
    }

    #[inline(always)]
    fn confirmed_with(&self, receipt: FrameReceipt) -> [u32; 2] {
        let is_ours = self.attempt.is_some_and(|attempt| attempt as u8 == receipt.attempt);
        let behind = if is_ours { (self.newest.0 as u32).wrapping_sub(receipt.newest) } else { u32::MAX };
        let Ages { kept, confirmed, .. } = self.ages;
        [
            confirmed[0] | receipt.own.unbounded_shl(behind) & kept[0],
            confirmed[1] | receipt.farther.unbounded_shl(behind) & kept[1],
        ]
    }

    /// Whether the next scenes will probably be written against earlier ones.
    #[inline]
    pub fn is_confirmed(&self) -> bool {
        (self.ages.confirmed[0] | self.ages.confirmed[1]) != 0
    }

    /// The confirmed list that is nearest in time.
    #[inline]
    pub(super) fn base(&self, kind: Kind, tick: Tick) -> Option<Base<'_>> {
        self.base_among(self.ages.confirmed, kind, tick)
    }

    #[inline(always)]
    fn base_among(&self, confirmed: [u32; 2], kind: Kind, tick: Tick) -> Option<Base<'_>> {
        let usable = match kind {
            Kind::Near => confirmed[0],
            Kind::Far { turn } => confirmed[1] & self.ages.by_turn[turn],
        };
        let wanted = self.newest.0.wrapping_sub(tick.0) as i64;
        if !(-MOST_TICKS_APART..KEPT as i64 + MOST_TICKS_APART).contains(&wanted) {
            return None;
        }
        // Where there is none on one side, that comes out too far away.
        let split = wanted.clamp(0, KEPT as i64 - 1);
        let older = split + i64::from((u64::from(usable) >> split).trailing_zeros());
        let newer = split - i64::from((u64::from(usable) << (63 - split)).leading_zeros());
        let age = if older - wanted <= wanted - newer { older } else { newer };
        let ticks = age - wanted;
        if ticks.abs() > MOST_TICKS_APART {
            return None;
        }
        let lists = &self.lists.as_ref()?[slot(self.newest - age as u64)];
        let [third, fourth] = self.ages.longer.map(|longer| longer as usize >> age & 1);
        let chunks = if kind == Kind::Near { &lists.near } else { &lists.far[..2 + third + fourth] };
        Some(Base { source: Source::Kept(ticks), ticks, chunks })
    }

    /// Returns whether it is kept. Only the first of its name is.
    #[inline]
    pub(super) fn keep(&mut self, kind: Kind, tick: Tick, list: &List) -> bool {
        let (chunks, bit) = (list.chunks(), 1u32.unbounded_shl(self.newest.since(tick).min(99) as u32));
        let is_new = tick > self.newest || bit & !self.ages.kept[kind.index()] != 0;
        let fits = kind != Kind::Near || chunks.len() == 2;
        if !is_new || !fits || tick <= self.floor || self.attempt.is_none() {
            return false;
        }
        let later = tick.since(self.newest).min(99) as u32;
        let sets: &mut [u32; 12] = bytemuck::cast_mut(&mut self.ages);
        sets.iter_mut().for_each(|set| *set = set.unbounded_shl(later));
        self.newest = self.newest.max(tick);
        self.ages.kept[kind.index()] |= bit;
        let lists = &mut self.lists.get_or_insert_with(|| Lists::for_ticks(KEPT))[slot(tick)];
        match kind {
            Kind::Near => lists.near.copy_from_slice(chunks),
            Kind::Far { turn } => {
                lists.far[..chunks.len()].copy_from_slice(chunks);
                self.ages.by_turn[turn] |= bit;
                self.ages.longer[0] |= bit * u32::from(chunks.len() > 2);
                self.ages.longer[1] |= bit * u32::from(chunks.len() > 3);
            }
        }
        true
    }

    /// Asks memory for what the first scene of a frame of this tick will read and write, once this receipt has been heard.
    #[inline]
    pub fn prefetch(&self, receipt: FrameReceipt, tick: Tick) {
        let base = self.base_among(self.confirmed_with(receipt), Kind::Near, tick);
        base.into_iter().for_each(|base| prefetch(base.chunks));
        self.lists.iter().for_each(|lists| prefetch(&lists[slot(tick)].near));
    }

    /// And for the scenes that usually follow this one. A processor drops such requests if it is given a whole frame's at once.
    #[inline]
    pub(super) fn prefetch_after(&self, tick: Tick, tier: Tier) {
        let Some(lists) = &self.lists else { return };
        match tier {
            Tier::Own { .. } => {
                let last_turn = self.ages.by_turn.iter().position(|ages| ages & 1 != 0);
                let far = Kind::Far { turn: last_turn.map_or(0, |turn| (turn + 1) % FAR_EVERY) };
                self.base(Kind::Near, self.next_final).into_iter().for_each(|base| prefetch(base.chunks));
                self.base(far, tick).into_iter().for_each(|base| prefetch(base.chunks));
            }
            Tier::Final { .. } => prefetch(&lists[slot(self.newest)].far[..3]),
            Tier::Others | Tier::Farther => {}
        }
    }

    #[inline]
    pub(super) fn expect_after(&mut self, tick: Tick, tier: Tier) {
        if matches!(tier, Tier::Final { .. }) {
            self.next_final = Tick(tick.0.wrapping_add(1));
        }
    }
}

fn slot(tick: Tick) -> usize {
    tick.0 as usize % KEPT
}
