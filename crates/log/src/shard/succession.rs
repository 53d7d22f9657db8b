//! What the shards hand on to the next generation, which may have another number of them.

use std::collections::BTreeMap;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::ShardId;
use quayside_cluster::protocol::entry::{Entry, LogEnd, LogSnapshot};
use quayside_wire::Answer;
use quayside_world::{BodyId, Input, InputNumber, Tick};

use super::accounts::Fence;
use super::answer_window::{Age, AnswerWindow};
use super::batch::Batch;
use super::closed::ClosedBodies;
use super::state::{ShardState, Summary};
use crate::stored::{Logged, Unreadable, check};

const BODIES_IN_AN_ENTRY: usize = 64;

/// The answers that each body's inputs have had, and whose its numbers are.
#[derive(Clone, Debug, Default)]
pub struct Answered {
    pub(super) windows: BTreeMap<BodyId, AnswerWindow>,
    pub(crate) fences: BTreeMap<BodyId, Fence>,
}

/// All that a replica would know which had one shard's log. It can be read as it grows.
#[derive(Debug)]
pub struct ShardRemains {
    state: ShardState,
    pub(crate) inputs: BTreeMap<Tick, Vec<Input>>,
}

impl ShardRemains {
    pub fn starting_at(snapshot: Option<&LogSnapshot>) -> Result<ShardRemains, Unreadable> {
        snapshot.map_or(Ok(()), |snapshot| check::<Summary>(&snapshot.summary))?;
        // The number of shards decides only how much room the closed bodies take.
        let state = snapshot.map_or_else(|| ShardState::new(1), ShardState::restore);
        Ok(ShardRemains { state, inputs: BTreeMap::new() })
    }

    /// Takes in the entries that come after its [end](ShardRemains::end).
    pub fn follow(&mut self, entries: &[Entry]) -> Result<(), Unreadable> {
        for entry in entries {
            if !entry.data.is_empty() {
                for (tick, inputs) in Batch::RECORD.read(&entry.data).map_err(Unreadable)?.accepted {
                    self.inputs.entry(tick).or_default().extend(inputs.iter());
                }
            }
            self.state.apply(entry);
        }
        Ok(())
    }

    pub fn end(&self) -> LogEnd {
        self.state.applied
    }

    pub fn sealed(&self) -> Tick {
        self.state.sealed
    }

    /// For ticks that are archived, and no later than the kept checkpoint.
    pub fn forget_inputs_through(&mut self, tick: Tick) {
        self.inputs = self.inputs.split_off(&tick.next());
    }

    pub fn hand_on(&self, answered: &mut Answered) {
        self.state.hand_on(answered);
    }
}

impl Answered {
    /// Notes an input that history has. Call it in the order of their ticks.
    pub fn accept(&mut self, tick: Tick, input: Input) {
        self.accept_all(input.body, [(tick, input)]);
    }

    /// The same, for many of one body.
    pub fn accept_all(&mut self, body: BodyId, inputs: impl IntoIterator<Item = (Tick, Input)>) {
        let mut inputs = inputs.into_iter().filter(|(_, input)| !input.is_lapse()).peekable();
        let Some(window) = inputs.peek().map(|_| self.windows.entry(body).or_default()) else { return };
        for (tick, input) in inputs {
            if window.answer(input.number).is_none() {
                window.accept(input.number, tick, (tick, Age(0)));
            }
        }
    }

    /// For a body that goes with the generation. With no account it would seem to have left so long ago that its answers
    /// are forgotten, though it has had none.
    pub(crate) fn open(&mut self, body: BodyId) {
        self.windows.entry(body).or_default();
    }

    /// Any number up to this one may have had an answer that is lost.
    pub fn doubt_through(&mut self, body: BodyId, number: InputNumber) {
        let window = self.windows.entry(body).or_default();
        (window.floor, window.highest) = (window.floor.max(number), window.highest.max(number));
    }

    pub fn answer(&self, body: BodyId, number: InputNumber) -> Option<Answer> {
        self.windows.get(&body)?.answer(number)
    }

    /// The entries in which a shard of the next generation inherits these answers, while this one still gives more.
    pub(crate) fn ahead(&self, layout: Layout, shard: ShardId) -> Vec<Batch> {
        self.batches_after(&Answered::default(), layout, shard)
    }

    /// How many those are.
    pub(crate) fn entries_ahead(&self, layout: Layout, shard: ShardId) -> usize {
        self.bodies_of(layout, shard).count().div_ceil(BODIES_IN_AN_ENTRY)
    }

    fn bodies_of(&self, layout: Layout, shard: ShardId) -> impl Iterator<Item = BodyId> {
        self.windows.keys().copied().filter(move |&body| layout.shard_of(body) == shard)
    }

    fn batches_after(&self, ahead: &Answered, layout: Layout, shard: ShardId) -> Vec<Batch> {
        let forgotten = ahead.bodies_of(layout, shard).filter(|body| !self.windows.contains_key(body));
        let batch = |bodies: &[BodyId]| {
            let mut batch = Batch::default();
            for &body in bodies {
                let window = self.windows.get(&body);
                match ahead.windows.get(&body) {
                    Some(earlier) => batch.amended.push((body, window.map(|it| it.since(earlier)))),
                    None => batch.inherited.extend(window.map(|it| (body, it.made_new()))),
                }
            }
            batch
        };
        let bodies = Vec::from_iter(self.bodies_of(layout, shard).chain(forgotten));
        bodies.chunks(BODIES_IN_AN_ENTRY).map(batch).collect()
    }

    /// The snapshot with which a shard's log begins, and its entries after those that were written `ahead`. As in any log,
    /// the answers are in the entries, and go when those are cut.
    pub(crate) fn opening(
        &self,
        ahead: &Answered,
        (layout, shard): (Layout, ShardId),
        sealed: Tick,
        staying: impl Iterator<Item = BodyId>,
        last_body: BodyId,
    ) -> (Summary, Vec<Batch>) {
        let is_ours = |body: &BodyId| layout.shard_of(*body) == shard;
        let closed = ClosedBodies::all_but(staying.filter(is_ours), last_body, layout.shards, shard);
        let highest = self.bodies_of(layout, shard).map(|body| (body, self.windows[&body].highest));
        let fences = self.fences.iter().filter(|(body, _)| is_ours(body)).map(|(&body, &it)| (body, it));
        (
            Summary::opening(sealed, highest, closed, fences.collect()),
            self.batches_after(ahead, layout, shard),
        )
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::Refusal;

    use super::*;
    use crate::encode;

    #[test]
    fn a_shard_opens_ready_to_let_a_surfers_intent_lapse() {
        use quayside_cluster::protocol::address::Group;
        use quayside_world::{Body, Intent, Stance, Venue};
        let (layout, mut legacy) =
            (Layout { shards: 1, replicas: 3, directors: 3, archives: 3 }, crate::Legacy::default());
        // The last has no account, as after a restore that has lost its inputs.
        let bodies =
            Vec::from_iter([(1, Stance::Walk), (2, Stance::Surf), (3, Stance::Surf)].map(|(id, stance)| {
                Body::grown(BodyId(id), Default::default())
                    .meaning(InputNumber(4), Intent::new(stance, 0, 99))
                    .carried_on()
            }));
        bodies[..2].iter().for_each(|body| legacy.answered.doubt_through(body.id, InputNumber(4)));
        let players = bodies.iter().map(|it| (it.id, quayside_wire::PlayerId(it.id.0.into()))).collect();
        let genesis = crate::Genesis {
            lineage: Default::default(),
            full_checkpoint: crate::Genesis::full_checkpoint(
                Tick(300),
                Default::default(),
                Venue::plaza(),
                vec![bodies],
            ),
            link: Default::default(),
            residents: crate::Residents { players, last_body: BodyId(3), ..Default::default() },
            legacy,
        };
        let write = genesis.first_write(layout, Group::Shard(ShardId(0)), Default::default());
        let mut shard = ShardRemains::starting_at(write.snapshot.as_ref()).unwrap();
        shard.follow(&write.entries).unwrap();
        let active = shard.state.accounts.iter().filter(|(_, account)| account.active);
        assert_eq!(Vec::from_iter(active.map(|(body, _)| body.0)), [2, 3]);
    }

    #[test]
    fn generations_in_a_row_keep_a_minutes_answers_and_leave_room_for_the_next_minutes() {
        let layout = Layout { shards: 1, replicas: 3, directors: 3, archives: 3 };
        let (body, shard, late) = (BodyId(1), ShardId(0), Answer::Refused(Refusal::Late));
        let (mut answered, mut ahead, mut last) = (Answered::default(), Answered::default(), 0);
        // Each runs for half a minute, at 60 inputs a second.
        for _ in 0..10 {
            let mut remains = ShardRemains::starting_at(None).unwrap();
            let mut apply = |batch: Batch| {
                remains.follow(&[Entry { index: 1, term: 1, data: encode(&batch).into() }]).unwrap();
                let mut answered = Answered::default();
                remains.hand_on(&mut answered);
                answered
            };
            let inherited = ahead.ahead(layout, shard).into_iter();
            inherited.chain(answered.batches_after(&ahead, layout, shard)).for_each(|it| _ = apply(it));
            [ahead, answered] = [1700, 100].map(|count| {
                let refused =
                    (last + 1..=last + count).map(|it| (body, InputNumber(it), Refusal::Late)).collect();
                last += count;
                apply(Batch { refused, ..Batch::default() })
            });

            assert!(answered.windows[&body].pages_left() * 32 >= 70 * 60, "no room after {last} inputs");
            for number in 1..=last {
                let answer = answered.answer(body, InputNumber(number)).unwrap();
                assert!(
                    answer == late || answer == Answer::TooOldToTell && last - number >= 3900,
                    "{number}"
                );
            }
        }
    }
}
