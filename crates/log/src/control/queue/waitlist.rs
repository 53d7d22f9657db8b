//! The queue as it is logged. Every replica has the same.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::BuildHasher;

use quayside_wire::{Area, PlayerId, Time};
use quayside_world::{Access, Bounds, Venue};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::order::Order;

/// The lower of two goes in first: by priority, and then by when they came.
pub type Turn = (Reverse<u8>, Time, PlayerId);

/// One player's place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueueEntry {
    pub priority: u8,
    /// When their first hello reached a gate.
    pub came: Time,
    /// Otherwise there has been room for them since they came, which is kept while they find their partner.
    pub has_waited: bool,
    pub whereabouts: Whereabouts,
    /// If their area has no free ground. They are then before nobody but those in the same line.
    #[serde(default)]
    pub lined_up: Option<LinedUp>,
}

/// Names the line of those who wait for ground in one area.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LineId(u64);

impl LineId {
    /// For all areas that are full when there are as many lines as there may be.
    pub const SHARED: LineId = LineId(0);

    /// Those who want one area share a line, unless a pass lets some stand on a part of it, within `rect`, where others may not.
    pub fn of(area: &Area, rect: Bounds, access: Access, venue: &Venue) -> LineId {
        let closed =
            venue.zones.iter().filter(|(_, zone)| zone.rect.meets(rect) && !zone.access().meets(access));
        LineId(FxBuildHasher.hash_one((crate::to_bytes(area), Vec::from_iter(closed.map(|(name, _)| name)))))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinedUp {
    pub line: LineId,
    /// A hash of the ticket that named the area, so that only another has to be read.
    ticket: u64,
}

impl LinedUp {
    pub fn new(line: LineId, ticket: &str) -> LinedUp {
        LinedUp { line, ticket: FxBuildHasher.hash_one(ticket) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Whereabouts {
    Connected,
    /// They were told to hang up until then.
    DueBack(Time),
    /// They are passed over, and count in nobody's place. If they come back in time, they have their turn again.
    MissedAt(Time),
}

impl QueueEntry {
    pub fn turn(&self, player: PlayerId) -> Turn {
        (Reverse(self.priority), self.came, player)
    }

    pub fn line(&self) -> Option<LineId> {
        self.lined_up.map(|it| it.line)
    }

    /// Whether they are in a line by another ticket than this.
    pub fn was_lined_up_without(&self, ticket: &str) -> bool {
        self.lined_up.is_some_and(|it| it != LinedUp::new(it.line, ticket))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Waitlist {
    entries: BTreeMap<PlayerId, QueueEntry>,
    /// The most newcomers in a second, if the operator has said.
    pub rate: Option<u32>,
    /// Those who are not missed: the ones who have waited, the others, and the lines of full areas, of which none is empty.
    #[serde(skip)]
    waiting: Order<Turn>,
    #[serde(skip)]
    arriving: Order<Turn>,
    #[serde(skip)]
    lines: BTreeMap<LineId, Order<Turn>>,
}

impl Waitlist {
    /// Call it once this has been decoded.
    pub fn index(&mut self) {
        let mut all = Vec::from_iter(self.entries.iter().map(|(&player, &it)| (it.turn(player), it)));
        all.sort_unstable_by_key(|&(turn, _)| turn);
        for (turn, entry) in all {
            self.order_of(entry).into_iter().for_each(|order| order.insert(turn));
        }
    }

    pub fn set(&mut self, player: PlayerId, entry: Option<QueueEntry>) {
        let old = match entry {
            Some(entry) => self.entries.insert(player, entry),
            None => self.entries.remove(&player),
        };
        if let Some(old) = old {
            self.order_of(old).into_iter().for_each(|order| order.remove(old.turn(player)));
            self.lines.retain(|_, line| line.len() > 0);
        }
        if let Some(new) = entry {
            self.order_of(new).into_iter().for_each(|order| order.insert(new.turn(player)));
        }
    }

    pub fn get(&self, player: PlayerId) -> Option<QueueEntry> {
        self.entries.get(&player).copied()
    }

    /// By player, with those who are missed.
    pub fn entries_from(&self, first: PlayerId) -> impl Iterator<Item = (PlayerId, QueueEntry)> {
        self.entries.range(first..).map(|(&player, &entry)| (player, entry))
    }

    /// It looks at every entry.
    pub fn last_came(&self) -> Option<Time> {
        self.entries.values().map(|entry| entry.came).max()
    }

    /// With those who are missed.
    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn waiting(&self) -> &Order<Turn> {
        &self.waiting
    }

    pub fn lines(&self) -> &BTreeMap<LineId, Order<Turn>> {
        &self.lines
    }

    pub fn count_in_lines(&self) -> usize {
        self.lines.values().map(Order::len).sum()
    }

    pub fn ahead_in(&self, line: LineId, turn: Turn) -> usize {
        self.lines.get(&line).map_or(0, |line| line.count_before(turn))
    }

    /// Of those who are in no line.
    pub fn ahead_of(&self, turn: Turn) -> usize {
        self.waiting.count_before(turn) + self.arriving.count_before(turn)
    }

    fn order_of(&mut self, entry: QueueEntry) -> Option<&mut Order<Turn>> {
        match entry.whereabouts {
            Whereabouts::MissedAt(_) => None,
            _ if entry.lined_up.is_some() => Some(self.lines.entry(entry.line()?).or_default()),
            _ if entry.has_waited => Some(&mut self.waiting),
            _ => Some(&mut self.arriving),
        }
    }
}
