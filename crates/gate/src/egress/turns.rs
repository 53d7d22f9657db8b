//! Whose frame is next in a round. Players take turns from south to north, but one whose answers can wait no longer goes
//! ahead: their frame then takes the place of a packet with nothing but answers. See `journal/packets-by-kind.md`.

use quayside_wire::Time;

use crate::players::Players;

/// Of places in [`Players::order`].
#[derive(Debug, Default)]
pub struct Turns {
    next: usize,
    /// One for each place in this round.
    has_gone_ahead: Vec<bool>,
    /// Those that are about to, last first.
    going_ahead: Vec<usize>,
}

#[derive(Clone, Copy)]
pub enum Turn {
    InOrder(usize),
    /// With the place that goes ahead after it.
    Ahead(usize, Option<usize>),
}

impl Turns {
    pub fn begin_round(&mut self, places: usize) {
        self.next = 0;
        self.has_gone_ahead.clear();
        self.has_gone_ahead.resize(places, false);
        self.going_ahead.clear();
    }

    pub fn are_over(&self) -> bool {
        self.next == self.has_gone_ahead.len()
    }

    /// Before a `slice` of frames. A shared connection's answers share a packet anyway, and a low budget needs its frames evenly spaced.
    pub fn let_overdue_go_ahead(&mut self, now: Time, slice: usize, players: &mut Players) {
        let later = self.next..self.has_gone_ahead.len();
        if later.clone().filter(|&nth| !players.is_covered_only(players.order()[nth])).nth(slice).is_none() {
            return;
        }
        let is_overdue = |&nth: &usize| {
            let slot = players.order()[nth];
            !self.has_gone_ahead[nth]
                && players.may_be_owed_by(slot, now)
                && !players.is_covered_only(slot)
                && players
                    .at(slot)
                    .is_some_and(|it| it.owed_by <= now && !it.shares && !it.traffic.may_be_short())
        };
        self.going_ahead.extend(later.filter(is_overdue).take(slice));
        self.going_ahead.reverse();
    }

    #[inline]
    pub fn take(&mut self) -> Option<Turn> {
        if let Some(nth) = self.going_ahead.pop() {
            self.has_gone_ahead[nth] = true;
            return Some(Turn::Ahead(nth, self.going_ahead.last().copied()));
        }
        let nth = (self.next..self.has_gone_ahead.len()).find(|&nth| !self.has_gone_ahead[nth]);
        self.next = nth.map_or(self.has_gone_ahead.len(), |nth| nth + 1);
        nth.map(Turn::InOrder)
    }
}
