//! Chooses the steps of a random walk, for bounds that are too wide to exhaust.

use std::marker::PhantomData;

use fastrand::Rng;
use stateright::{Chooser, Model};

use super::group::{Bounds, Group, State, Step};
use super::rules::Rules;

/// Faults are spread over the walk. Chosen evenly, they would all be spent in its first steps.
#[derive(Clone)]
pub struct Weighted(pub Bounds);

impl<R: Rules> Chooser<Group<R>> for Weighted {
    type State = (Rng, Group<R>);

    fn new_state(&self, seed: u64) -> Self::State {
        (Rng::with_seed(seed), Group(self.0.clone(), PhantomData))
    }

    fn choose_initial_state(&self, _: &mut Self::State, _: &[State<R>]) -> usize {
        0
    }

    /// Only a step that changes something, as the checker cannot retrace a walk in which it was offered another.
    fn choose_action(&self, (rng, group): &mut Self::State, state: &State<R>, steps: &[Step]) -> usize {
        let chance = |step: &Step| match step {
            Step::Restart { .. } => 0.005,
            Step::Delay(..) | Step::Campaign(_) | Step::Evict(..) => 0.02,
            Step::Send(.., super::node::Body::TimeoutNow { .. }) => 0.02,
            Step::Arrive(_) | Step::Propose(_) | Step::Learn(_) | Step::Swap => 0.1,
            Step::Send(..) | Step::Meet(..) | Step::Sync(_) | Step::EndEviction(_) => 1.0,
        };
        let mut order: Vec<_> = steps.iter().map(|step| -rng.f64().ln() / chance(step)).zip(0..).collect();
        order.sort_by(|one: &(f64, usize), other| one.0.total_cmp(&other.0));
        let mut order = order.into_iter().map(|(_, nth)| nth);
        order.find(|&nth| group.next_state(state, steps[nth].clone()).is_some()).unwrap_or(0)
    }
}
