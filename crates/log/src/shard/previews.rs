//! Tells owners of the newest inputs, so that a provisional pass need wait for no disk. See `journal/waits-that-are-only-phase.md`.

use quayside_cluster::protocol::message::{Preview, PullInputs, PullPreview, Whose};
use quayside_cluster::timeouts::PREVIEW_AFTER;
use quayside_cluster::{Address, Outbox};
use quayside_wire::{Schedule, TICK, Time};
use quayside_world::Input;
use rustc_hash::FxHashSet;

use super::state::ShardState;
use super::uncommitted::Uncommitted;
use crate::Job;

/// Owners ask ahead of time, so that no frame waits for a pull's way here. Each is answered once its wake's inputs have been decided.
#[derive(Debug, Default)]
pub struct Previews {
    asked: Vec<(Time, Address, PullInputs)>,
}

impl Previews {
    pub fn take(
        &mut self,
        now: Time,
        asker: Address,
        PullPreview { frame, pull }: PullPreview,
        schedule: Option<Schedule>,
    ) {
        // By a clock that is wrong it could be kept for any time.
        let due = schedule.filter(|it| frame == it.tick_at(now) || frame == it.tick_at(now + TICK));
        self.asked.push((due.map_or(now, |it| it.start_of(frame) + PREVIEW_AFTER), asker, pull));
    }

    /// Their askers turn to another replica.
    pub fn refuse(&mut self) {
        self.asked.clear();
    }

    /// Returns when more are due.
    pub fn serve(
        &mut self,
        now: Time,
        state: &ShardState,
        uncommitted: Option<&Uncommitted>,
        out: &mut Outbox<Job>,
    ) -> Time {
        let due = self.asked.extract_if(.., |(due, ..)| *due <= now);
        for (_, asker, pull) in due.filter(|(.., pull)| state.has_in_memory(pull.from)) {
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
        self.asked.iter().map(|&(due, ..)| due).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::NodeId;
    use quayside_world::Tick;

    use super::*;

    #[test]
    fn a_pull_is_kept_until_its_frames_last_batch_is_in_and_for_no_frame_that_is_far_off() {
        let (schedule, state) = (Schedule { tick: Tick(1), starts: Time(1 << 50) }, ShardState::new(1));
        let (mut previews, mut out) = (Previews::default(), Outbox::default());
        let (now, due) =
            (schedule.start_of(Tick(19)) + TICK / 2, schedule.start_of(Tick(20)) + PREVIEW_AFTER);
        for frame in [20, 22] {
            let bodies = Whose::These {
                known: Vec::new().into(),
                since: Default::default(),
                fresh: Vec::new().into(),
            };
            let pull = PullInputs { tag: frame, from: Tick(1), bodies };
            previews.take(
                now,
                Address::Sim(NodeId(0)),
                PullPreview { frame: Tick(frame), pull },
                Some(schedule),
            );
        }
        let served = [now, due].map(|at| (previews.serve(at, &state, None, &mut out), out.messages.len()));
        assert_eq!(served, [(due, 1), (Time::NEVER, 2)]);
    }
}
