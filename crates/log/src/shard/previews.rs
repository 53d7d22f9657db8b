//! Tells owners of the newest inputs, so that a provisional pass need wait for no disk and no leader. See
//! `journal/waits-that-are-only-phase.md` and `journal/a-twin-for-the-leader.md`.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use quayside_cluster::protocol::message::{Preview, PullInputs, PullPreview, Submitted, Whose};
use quayside_cluster::timeouts::{INTAKE_KEEPS_FOR, PREVIEW_AFTER};
use quayside_cluster::{Address, Outbox};
use quayside_wire::{Schedule, TICK, Time};
use quayside_world::{BodyId, Input, Tick};
use rustc_hash::FxHashSet;

use super::MOST_MOVING_AHEAD;
use super::state::ShardState;
use super::uncommitted::Uncommitted;
use super::unscheduled::Timetable;
use crate::Job;

/// In ticks, of the asker. A follower that is further behind has dropped batches that its log does not have yet.
const MOST_BEHIND: u64 = 1 + (INTAKE_KEEPS_FOR.as_micros() / TICK.as_micros()) as u64;

/// What a replica has beyond its committed entries.
pub enum Unlogged<'a> {
    /// By a leader.
    Accepted(&'a Uncommitted),
    /// A follower's batches.
    Undecided(Vec<&'a [Submitted]>, Timetable),
}

impl Unlogged<'_> {
    fn of(&self, bodies: &FxHashSet<BodyId>, state: &ShardState) -> BTreeMap<Tick, Vec<Input>> {
        let mut by_tick = BTreeMap::<_, Vec<_>>::new();
        let mut add = |tick, input| by_tick.entry(tick).or_default().push(input);
        match self {
            Unlogged::Accepted(uncommitted) => {
                for (tick, all) in uncommitted.accepted() {
                    all.iter().filter(|it| bodies.contains(&it.body)).for_each(|&it| add(tick, it));
                }
            }
            Unlogged::Undecided(batches, timetable) => batches
                .iter()
                .copied()
                .flatten()
                .filter(|it| bodies.contains(&it.input.body) && would_be_accepted(it, state, *timetable))
                .for_each(|it| add(it.tick, it.input)),
        }
        by_tick
    }
}

/// By all that the committed entries show. So nobody is seen to move a body that has left, or that another session has taken,
/// and no resend is seen to change an input. If the leader refuses it all the same, it is gone from provisional state once
/// its tick is final.
fn would_be_accepted(submitted: &Submitted, state: &ShardState, timetable: Timetable) -> bool {
    let &Submitted { tick, input: Input { body, number, .. }, epoch, objection, .. } = submitted;
    let fence = state.fence(body);
    objection.is_none()
        && timetable.has_judged(submitted)
        && (state.sealed.next()..=timetable.sealed + MOST_MOVING_AHEAD).contains(&tick)
        && epoch >= fence.epoch
        && number > fence.last_input
        && state.account(body).is_none_or(|account| !account.closed)
        && state.logged(body, number).is_none()
}

/// Owners ask ahead of time, so that no frame waits for a pull's way here. Each is answered once its frame's last batch is in.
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
        self.asked.retain(|(_, by, earlier)| *by != asker || !pull.supersedes(earlier));
        self.asked.push((due.map_or(now, |it| it.start_of(frame) + PREVIEW_AFTER), asker, pull));
    }

    /// Their askers turn to another replica.
    pub fn refuse(&mut self) {
        self.asked.clear();
    }

    /// Returns when more are due.
    pub fn serve<'a>(
        &mut self,
        now: Time,
        state: &ShardState,
        unlogged: impl FnOnce() -> Unlogged<'a>,
        out: &mut Outbox<Job>,
    ) -> Time {
        let unlogged = LazyCell::new(unlogged);
        let due = self.asked.extract_if(.., |(due, ..)| *due <= now);
        let can_tell = |from: Tick| state.has_in_memory(from) && from <= state.sealed + MOST_BEHIND;
        for (_, asker, pull) in due.filter(|(.., pull)| can_tell(pull.from)) {
            let Whose::These { known, fresh, .. } = &pull.bodies else { continue };
            let mut inputs = state.answer(&pull).inputs;
            let bodies = FxHashSet::from_iter(known.iter().chain(fresh.iter()).copied());
            inputs.extend(unlogged.of(&bodies, state).into_iter().map(|(tick, all)| (tick, all.into())));
            out.send(asker, Preview { tag: pull.tag, inputs });
        }
        self.asked.iter().map(|&(due, ..)| due).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::NodeId;

    use quayside_cluster::protocol::entry::Entry;
    use quayside_cluster::protocol::ids::{Epoch, ScheduleId};
    use quayside_wire::Refusal;
    use quayside_world::InputNumber;

    use super::*;
    use crate::shard::Batch;

    #[test]
    fn a_follower_previews_an_undecided_input_unless_its_log_shows_that_it_will_not_be_accepted() {
        let (schedule, mut state) = (Schedule { tick: Tick(1), starts: Time(7) }, ShardState::new(1));
        let batch = Batch {
            refused: vec![(BodyId(2), InputNumber(1), Refusal::Early)],
            closed: vec![BodyId(3)],
            fenced: vec![(BodyId(4), Epoch(1))],
            sealed: Tick(10),
            ..Batch::default()
        };
        state.apply(&Entry { index: 1, term: 1, data: crate::encode(&batch).into() });
        let of = |body, number| Submitted {
            tick: Tick(11),
            input: Input { body: BodyId(body), number: InputNumber(number), intent: Default::default() },
            epoch: Epoch(0),
            objection: None,
            and_next: 0,
            schedule: ScheduleId::of(schedule),
        };
        let after_the_fence = state.fence(BodyId(4)).last_input.0 + 1;
        let shown = [of(1, 1), of(2, 2), Submitted { epoch: Epoch(1), ..of(4, after_the_fence) }];
        let hidden = [
            of(2, 1),
            of(3, 1),
            of(4, 1),
            of(4, after_the_fence + 1),
            Submitted { epoch: Epoch(1), ..of(4, 2) },
            Submitted { objection: Some(Refusal::Late), ..of(1, 2) },
            Submitted { tick: Tick(10), ..of(1, 3) },
            Submitted { tick: Tick(11) + MOST_MOVING_AHEAD, ..of(1, 4) },
            Submitted { schedule: Default::default(), ..of(1, 5) },
            of(5, 1),
        ];
        let timetable = Timetable { schedule: Some(schedule), sealed: Tick(10) };
        let previewed =
            Unlogged::Undecided(vec![&hidden, &shown], timetable).of(&(1..5).map(BodyId).collect(), &state);
        assert_eq!(previewed, [(Tick(11), shown.map(|it| it.input).to_vec())].into());
    }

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
        let unlogged = || Unlogged::Undecided(Vec::new(), Timetable { schedule: None, sealed: Tick(1) });
        let served =
            [now, due].map(|at| (previews.serve(at, &state, unlogged, &mut out), out.messages.len()));
        assert_eq!(served, [(due, 1), (Time::NEVER, 2)]);
    }
}
