//! Those who have shown a good ticket and have no seat, and which of them the shards are told of (P6).
//!
//! A gate cannot tell whose shard a caller is of, so each name goes to every replica of every shard. A crowd outside, or a
//! venue that has stopped, must not bury those in names (P9). See `journal/a-rush-at-the-doors.md`.

use quayside_cluster::timeouts::{LAPSE_AFTER, REPORT_HEARD_EVERY};
use quayside_wire::{PlayerId, Time};
use rustc_hash::FxHashMap;

use super::heard::LastHeard;

/// So many names cost a replica less than the packet that brings them.
const FEW: usize = 64;
/// Where more than a few may be newcomers, each is in one of so many reports.
const TURNS: u64 = 4;
const _: () = assert!(
    2 * TURNS as u128 * REPORT_HEARD_EVERY.as_micros() < LAPSE_AFTER.as_micros(),
    "the intent of a player who is heard would lapse between two of their turns"
);

#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub player: PlayerId,
    /// Their hello says that they are in. A standby does not say, and a newcomer may be let in while their partner waits.
    pub claims_a_body: bool,
}

#[derive(Debug, Default)]
pub struct Callers {
    claimants: FxHashMap<PlayerId, LastHeard>,
    others: FxHashMap<PlayerId, LastHeard>,
    turn: u64,
}

impl Callers {
    pub fn hear(&mut self, caller: Caller, arrived: Time) {
        let Caller { player, claims_a_body } = caller;
        if claims_a_body || self.claimants.contains_key(&player) {
            let earlier = || self.others.remove(&player).unwrap_or_default();
            self.claimants.entry(player).or_insert_with(earlier).note(arrived);
        } else {
            self.others.entry(player).or_default().note(arrived);
        }
    }

    pub fn last_heard(&self) -> impl Iterator<Item = &LastHeard> {
        self.claimants.values().chain(self.others.values())
    }

    /// The next report: players, and how many milliseconds ago each was last heard.
    pub fn report(&mut self, now: Time, final_through: Time) -> Vec<(PlayerId, u32)> {
        [&mut self.claimants, &mut self.others].into_iter().for_each(|table| tidy(now, table));
        self.turn = (self.turn + 1) % TURNS;
        let report = |player, last: &mut LastHeard| Some((player, last.report(now, final_through)?));
        let mut named = Vec::from_iter(self.claimants.iter_mut().filter_map(|(&it, last)| report(it, last)));
        if self.others.len() <= FEW {
            named.extend(self.others.iter_mut().filter_map(|(&it, last)| report(it, last)));
        } else {
            let due = self.others.extract_if(|player, _| player.0 % TURNS == self.turn);
            named.extend(due.filter_map(|(it, mut last)| report(it, &mut last)));
        }
        named
    }
}

/// While no tick is final, players try gate after gate. Of those who have gone, only the first few are kept for a replica
/// that restarts: theirs are the lapses that fall into the open ticks.
fn tidy(now: Time, table: &mut FxHashMap<PlayerId, LastHeard>) {
    table.retain(|_, last| !last.is_reported());
    let gone =
        table.iter().filter(|(_, last)| last.has_been_repeated() && now >= last.arrived() + LAPSE_AFTER);
    let mut gone = Vec::from_iter(gone.map(|(&player, last)| (last.arrived(), player)));
    gone.sort_unstable();
    gone.iter().skip(FEW).for_each(|(_, player)| _ = table.remove(player));
}
