//! One lane's inputs. It pulls each shard once a tick; the answer is the seal that the final lane waits
//! for, and brings all that the provisional lane has not seen.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{BodyId, Digest, Input, MemberHash, StateSum, Tick};

use super::LaneContext;
use crate::protocol::address::{Group, ReplicaId, ShardId};
use crate::protocol::ids::LotId;
use crate::protocol::message::{Inputs, LogIndex, PullInputs, Whose};
use crate::protocol::packed::Packed;
use crate::source::Source;
use crate::{Address, Layout};

/// A seal normally arrives well within this of its window's end.
const SEAL_PATIENCE: Duration = Duration::from_millis(28);
/// How long each further replica gets. It grows with every try, since by then the log is probably waiting.
const ASK_ANOTHER: Duration = Duration::from_millis(10);
const SLOWEST_ASKING: Duration = Duration::from_millis(100);
/// A lane further behind than this takes its inputs in portions.
const PORTION_TICKS: u64 = 90;
/// How many ticks follow the first in one portion. Each costs a trip to a replica's disk, which sets the pace.
pub const PORTION: u64 = PORTION_TICKS * 2 / 3;
const LOT_SHIFT: u32 = 48;

/// Inputs by tick, in batches as they came. An input may be in several.
pub type Batches = BTreeMap<Tick, Vec<Packed<Input>>>;

#[derive(Debug)]
pub struct Feed {
    lot: LotId,
    by_shard: Vec<ShardInputs>,
    /// The tick that the final lane needs next.
    aim: Option<Tick>,
    batches: Batches,
}

/// What has been received from one shard.
#[derive(Debug)]
struct ShardInputs {
    source: Source,
    /// Of these bodies we have every input up to `sealed`, and every later one logged up to `index`.
    covered: Vec<BodyId>,
    sealed: Tick,
    index: Option<LogIndex>,
    pull: Option<Pull>,
}

#[derive(Debug)]
struct Pull {
    message: PullInputs,
    covers: Vec<BodyId>,
    again: Time,
    tries: u32,
}

impl Feed {
    pub fn new(lot: LotId, layout: Layout) -> Feed {
        let by_shard = layout.shards().map(|_| ShardInputs::new(Source::new(layout, lot.index()))).collect();
        Feed { lot, by_shard, aim: None, batches: Batches::new() }
    }

    /// `rank` is this lane's place in its lot's list of nodes, so that no two of its lanes wait on the same replica.
    pub fn set_rank(&mut self, rank: usize) {
        self.by_shard.iter_mut().for_each(|shard_inputs| shard_inputs.source.spread(self.lot.index() + rank));
    }

    pub fn lot_of(inputs: &Inputs) -> LotId {
        LotId((inputs.tag >> LOT_SHIFT) as u16)
    }

    pub fn is_aimed_at(&self, tick: Tick) -> bool {
        self.aim == Some(tick)
    }

    /// Starts to pull the sealed inputs of `own` for `tick`. Those of `rim` are pulled too, for prediction or to save
    /// a later pull.
    pub fn aim(&mut self, tick: Tick, own: &[BodyId], rim: &[BodyId], context: &LaneContext) {
        self.aim = Some(tick);
        self.batches = self.batches.split_off(&(tick - 1));
        if own.is_empty() && rim.is_empty() {
            return;
        }
        let far_behind = context.cluster_state.schedule.tick_at(context.now) > tick + PORTION_TICKS;
        let by_shard = |bodies: &[BodyId]| {
            let mut shares = vec![Vec::new(); context.layout.shards.into()];
            bodies.iter().for_each(|&body| shares[context.layout.shard_of(body).index()].push(body));
            shares
        };
        for ((shard_inputs, mut bodies), rim) in
            self.by_shard.iter_mut().zip(by_shard(own)).zip(by_shard(rim))
        {
            if shard_inputs.sealed < tick
                || bodies.iter().any(|body| shard_inputs.covered.binary_search(body).is_err())
            {
                bodies.extend(rim);
                bodies.sort();
                bodies.dedup();
                shard_inputs.pull = Some(shard_inputs.pull_for(self.lot, tick, bodies, far_behind));
            }
        }
    }

    pub fn wake(&mut self, context: &mut LaneContext) {
        for (shard, shard_inputs) in context.layout.shards().zip(&mut self.by_shard) {
            let Some(pull) = shard_inputs.pull.as_mut().filter(|pull| context.now >= pull.again) else {
                continue;
            };
            let replica = shard_inputs.source.replica(pull.tries);
            context.out.send(Address::Log(Group::Shard(shard), replica), pull.message.clone());
            pull.tries += 1;
            let expected = context.cluster_state.schedule.window_closes(pull.message.from) + SEAL_PATIENCE;
            // A portion may have to be read from a disk, so wait longer. To ask the other replicas too would keep all
            // their disks busy.
            let patience = match pull.message.bodies {
                Whose::Sealed { .. } => SLOWEST_ASKING,
                _ => (ASK_ANOTHER * pull.tries).min(SLOWEST_ASKING),
            };
            // The upper bound matters if this node's clock is behind, or the schedule has restarted.
            pull.again = expected.clamp(context.now + patience, context.now + SLOWEST_ASKING);
        }
    }

    pub fn hear(&mut self, now: Time, shard: ShardId, replica: ReplicaId, answer: Inputs) {
        let Some(shard_inputs) = self.by_shard.get_mut(shard.index()) else { return };
        let Some(pull) = shard_inputs.pull.take_if(|pull| pull.message.tag == answer.tag) else { return };
        assert!(answer.sealed >= pull.message.from, "the log answered a pull before its seal");
        let whole = matches!(pull.message.bodies, Whose::These { .. });
        shard_inputs.source.answered(now, replica, answer.leader);
        (shard_inputs.covered, shard_inputs.sealed) = (pull.covers, answer.sealed);
        shard_inputs.index = whole.then_some(answer.index);
        for (tick, inputs) in answer.inputs {
            self.batches.entry(tick).or_default().push(inputs);
        }
    }

    /// The inputs of the tick that was aimed at, in order, once every shard has sealed it.
    pub fn sealed(&self) -> Option<Vec<Input>> {
        let tick =
            self.aim.filter(|_| self.by_shard.iter().all(|shard_inputs| shard_inputs.pull.is_none()))?;
        Some(absorb(&mut Vec::new(), self.batches.get(&tick).map_or(&[], Vec::as_slice)))
    }

    /// The last tick that every shard has told it is sealed.
    pub fn had(&self) -> Tick {
        self.by_shard.iter().map(|shard_inputs| shard_inputs.sealed).min().unwrap_or_default()
    }

    pub fn awaited(&self) -> Option<Tick> {
        self.by_shard.iter().find_map(|shard_inputs| Some(shard_inputs.pull.as_ref()?.message.from))
    }

    pub fn batches(&self) -> &Batches {
        &self.batches
    }

    pub fn next_wake(&self) -> Time {
        self.by_shard
            .iter()
            .filter_map(|shard_inputs| Some(shard_inputs.pull.as_ref()?.again))
            .min()
            .unwrap_or(Time::NEVER)
    }
}

/// Adds batches to a sorted run of inputs, each input once. Returns those that are news, in order.
pub fn absorb(inputs: &mut Vec<Input>, batches: &[Packed<Input>]) -> Vec<Input> {
    let key = |input: &Input| (u64::from(input.body.0) << 32 | u64::from(input.number.0), input.intent);
    let mut news = Vec::with_capacity(batches.iter().map(|batch| batch.len()).sum());
    batches.iter().for_each(|batch| news.extend_from_slice(batch));
    news.sort_unstable_by_key(key);
    news.dedup();

    let (mut merged, mut rest) = (Vec::with_capacity(inputs.len() + news.len()), &inputs[..]);
    news.retain(|new| {
        let (before, after) = rest.split_at(rest.iter().take_while(|old| key(old) < key(new)).count());
        let is_news = after.first() != Some(new);
        merged.extend_from_slice(before);
        merged.extend(is_news.then_some(*new));
        rest = after;
        is_news
    });
    merged.extend_from_slice(rest);
    *inputs = merged;
    news
}

/// Says of one body after another, in order of id, whether it is among the `sorted` ones.
pub fn is_among(mut sorted: &[BodyId]) -> impl FnMut(BodyId) -> bool {
    move |body| {
        sorted = &sorted[sorted.iter().take_while(|&&other| other < body).count()..];
        sorted.first() == Some(&body)
    }
}

impl ShardInputs {
    fn new(source: Source) -> ShardInputs {
        ShardInputs { source, covered: Vec::new(), sealed: Tick::OPENING, index: None, pull: None }
    }

    fn pull_for(&self, lot: LotId, from: Tick, covers: Vec<BodyId>, far_behind: bool) -> Pull {
        let since = self.index.filter(|_| !far_behind);
        let mut is_known = is_among(if since.is_some() { &self.covered } else { &[] });
        let (known, fresh): (Vec<_>, Vec<_>) = covers.iter().partition(|&&body| is_known(body));
        let since = since.unwrap_or_default();

        // The tag is a hash of the pull. With a counter, a late answer to a pull from before this process restarted
        // could be taken for the answer to a different one.
        let hash_of = |bodies: &[BodyId]| MemberHash::of(bodies.iter().copied()).ids;
        let words = [hash_of(&known), hash_of(&fresh), since.0, far_behind.into()];
        let hash = words.into_iter().fold(Digest::default(), |hash, word| hash.then(from, StateSum(word)));
        let tag = u64::from(lot.0) << LOT_SHIFT | hash.0 >> (u64::BITS - LOT_SHIFT);

        let bodies = if far_behind {
            Whose::Sealed { through: from + PORTION, only: Some(fresh.into()) }
        } else {
            Whose::These { known: known.into(), since, fresh: fresh.into() }
        };
        Pull { message: PullInputs { tag, from, bodies }, covers, again: Time::default(), tries: 0 }
    }
}
