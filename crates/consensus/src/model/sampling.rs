//! Chooses the steps of a random walk, for bounds that are too wide to exhaust.

use std::marker::PhantomData;

use fastrand::Rng;
use stateright::{Chooser, Model};

use super::group::{Bounds, Group, State, Step};
use super::rules::Rules;

/// Faults are spread over the walk. Chosen evenly, they would all be spent in its first steps.
///
/// Where a replica may be given up, the walk has spells in which one is all but cut off, and the others restart in bursts.
#[derive(Clone)]
pub struct Weighted(pub Bounds);

#[derive(Default)]
pub struct Spell {
    away: Option<u8>,
    /// A bit for each replica that is about to restart.
    restarts: u8,
}

impl<R: Rules> Chooser<Group<R>> for Weighted {
    type State = (Rng, Group<R>, Spell);

    fn new_state(&self, seed: u64) -> Self::State {
        (Rng::with_seed(seed), Group(self.0.clone(), PhantomData), Spell::default())
    }

    fn choose_initial_state(&self, _: &mut Self::State, _: &[State<R>]) -> usize {
        0
    }

    /// Only a step that changes something, as the checker cannot retrace a walk in which it was offered another.
    fn choose_action(
        &self,
        (rng, group, spell): &mut Self::State,
        state: &State<R>,
        steps: &[Step],
    ) -> usize {
        if !self.0.may_be_given_up.is_empty() && rng.u8(..60) == 0 {
            spell.away = rng.choice(self.0.may_be_given_up.iter().copied()).filter(|_| rng.u8(..3) > 0);
            spell.restarts = if rng.bool() { rng.u8(..32) } else { 0 };
        }
        let is_away = |replica: &u8| spell.away == Some(*replica);
        let chance = |step: &Step| match step {
            Step::Send(one, other, _) | Step::Meet(one, other) if is_away(one) || is_away(other) => 0.001,
            Step::Restart { replica, .. } if spell.restarts & 1 << replica != 0 => 100.0,
            Step::GiveUp(_, Some(absent)) if is_away(absent) => 1.0,
            Step::Restart { .. } => 0.005,
            Step::Delay(..) | Step::Campaign(_) | Step::Evict(..) => 0.02,
            Step::Send(.., super::node::Body::TimeoutNow { .. }) => 0.02,
            Step::Arrive(_) | Step::Propose(_) | Step::Learn(_) | Step::Swap => 0.1,
            Step::GiveUp(..) => 0.005,
            Step::Send(..) | Step::Meet(..) | Step::Gather(_) | Step::Sync(_) | Step::EndEviction(_) => 1.0,
        };
        let mut order: Vec<_> = steps.iter().map(|step| -rng.f64().ln() / chance(step)).zip(0..).collect();
        order.sort_by(|one: &(f64, usize), other| one.0.total_cmp(&other.0));
        let mut order = order.into_iter().map(|(_, nth)| nth);
        let chosen = order.find(|&nth| group.next_state(state, steps[nth].clone()).is_some()).unwrap_or(0);
        if let Some(Step::Restart { replica, .. }) = steps.get(chosen) {
            spell.restarts &= !(1 << replica);
        }
        chosen
    }
}
