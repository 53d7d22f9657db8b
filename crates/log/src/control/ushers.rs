//! The leader moves out those whom easing has left in a closed zone, or in a block. The log has only the moves.

use std::collections::{BTreeMap, VecDeque};

use quayside_cluster::protocol::tick_events::Join;
use quayside_world::{BodyId, Landing, Landings, Straggler, TICKS_PER_SECOND, Tick};

use super::state::ControlState;

/// A sighting that is older than this is not acted on.
const BELIEVED_FOR_TICKS: u64 = 3 * TICKS_PER_SECOND;
const MOST_IN_A_TICK: usize = 32;

#[derive(Debug, Default)]
pub struct Ushers {
    seen: Tick,
    waiting: VecDeque<Straggler>,
    /// The first tick that this leader made, and everyone's last move since. No sighting from before either may undo a move.
    first: Option<Tick>,
    moved: BTreeMap<BodyId, Tick>,
}

impl Ushers {
    pub fn hear(&mut self, (seen, stragglers): (Tick, Vec<Straggler>)) {
        if seen > self.seen {
            (self.seen, self.waiting) = (seen, stragglers.into());
        }
    }

    /// Adds to the `relocations` of the next tick, with what its joins have left of the budget for searches.
    pub fn show_out(&mut self, state: &ControlState, landings: &mut Landings, relocations: &mut Vec<Join>) {
        let tick = state.sealed.next();
        self.moved.retain(|_, moved| tick <= *moved + BELIEVED_FOR_TICKS);
        self.moved.extend(relocations.iter().map(|it| (it.body, tick)));
        if self.seen <= *self.first.get_or_insert(tick) || tick > self.seen + BELIEVED_FOR_TICKS {
            self.waiting.clear();
        }
        while relocations.len() < MOST_IN_A_TICK
            && let Some(straggler @ Straggler { body, .. }) = self.waiting.pop_front()
        {
            let Some(member) = state.members.get(&body).filter(|_| !state.leaving.contains(&body)) else {
                continue;
            };
            let (role, access) = (state.role_of(body), state.access_of(body));
            if self.moved.contains_key(&body)
                || !landings.is_trap_at(straggler.place, straggler.elevation, access)
            {
                continue;
            }
            let Landing::At(place, elevation) = landings.land_straggler(straggler, access) else {
                self.waiting.push_front(straggler);
                break;
            };
            let lot = state.pending.takers.get(&body).copied().unwrap_or(member.lot);
            relocations.push(Join { body, place, elevation, lot, role });
            self.moved.insert(body, tick);
        }
        relocations.sort_by_key(|it| it.body);
    }
}
