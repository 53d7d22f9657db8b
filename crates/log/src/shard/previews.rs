//! Tells owners of the newest inputs, so that a provisional pass need wait for no disk. See `journal/waits-that-are-only-phase.md`.

use quayside_cluster::protocol::message::{Preview, PullInputs, Whose};
use quayside_cluster::{Address, Outbox};
use quayside_world::Input;
use rustc_hash::FxHashSet;

use super::state::ShardState;
use super::uncommitted::Uncommitted;
use crate::Job;

/// The pulls that have come since the last wake. They are answered after the inputs that came with them have been decided.
#[derive(Debug, Default)]
pub struct Previews {
    asked: Vec<(Address, PullInputs)>,
}

impl Previews {
    pub fn take(&mut self, asker: Address, pull: PullInputs) {
        self.asked.push((asker, pull));
    }

    /// Their askers turn to another replica.
    pub fn refuse(&mut self) {
        self.asked.clear();
    }

    pub fn serve(&mut self, state: &ShardState, uncommitted: Option<&Uncommitted>, out: &mut Outbox<Job>) {
        for (asker, pull) in self.asked.drain(..).filter(|(_, pull)| state.has_in_memory(pull.from)) {
            let Whose::These { known, fresh, .. } = &pull.bodies else { continue };
            let mut inputs = state.answer(&pull).inputs;
            if let Some(uncommitted) = uncommitted {
                let bodies = FxHashSet::from_iter(known.iter().chain(fresh.iter()).copied());
                for (tick, all) in uncommitted.accepted() {
                    let theirs: Vec<Input> =
                        all.iter().filter(|it| bodies.contains(&it.body)).copied().collect();
                    inputs.extend((!theirs.is_empty()).then(|| (tick, theirs.into())));
                }
            }
            out.send(asker, Preview { tag: pull.tag, inputs });
        }
    }
}
