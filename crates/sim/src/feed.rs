//! One lane's inputs. It pulls each shard once a tick; the answer is the seal that the final lane waits
//! for, and brings all that the provisional lane has not seen.
//!
//! When a seal is slow to come, an owner asks for a *preview*: all that each shard's leader has accepted so far.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Inputs, LogEnd, Preview, PullInputs, PullPreview, Whose};
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::source::Source;
use quayside_cluster::timeouts::{GRACE, ON_ITS_WAY_FOR};
use quayside_cluster::{Address, Layout};
use quayside_wire::{TICK, Time};
use quayside_world::{BodyId, Digest, Input, MemberHash, StateSum, Tick};

use super::LaneContext;
use super::provisional::WINDOW_TICKS;

/// A seal that takes longer than this after its grace is never taken for usual.
const SLOWEST_USUAL: Duration = Duration::from_millis(40);
/// One that usually comes within this long of its grace is waited for. Its final tick is then in time to share a frame with the pass.
const QUICK_SEAL: Duration = Duration::from_millis(6);
/// Each seal moves what is usual this far towards itself, so that settles on the median.
const LEARNING_STEP: Duration = Duration::from_micros(250);
/// How long each further replica gets. It grows with every try, since by then the log is probably waiting.
const ASK_ANOTHER: Duration = Duration::from_millis(10);
const SLOWEST_ASKING: Duration = Duration::from_millis(100);
/// A lane further behind than this takes its inputs in portions.
const PORTION_TICKS: u64 = 90;
/// How many ticks follow the first in one portion. Each costs a trip to a replica's disk, which sets the pace.
pub const PORTION: u64 = PORTION_TICKS * 2 / 3;
const LOT_SHIFT: u32 = PullInputs::LOT_SHIFT;

/// Inputs by tick, in batches as they came. An input may be in several.
pub type Batches = BTreeMap<Tick, Vec<Packed<Input>>>;

#[derive(Debug)]
pub struct Feed {
    lot: LotId,
    by_shard: Vec<ShardInputs>,
    /// The tick that the final lane needs next.
    aim: Option<Tick>,
    batches: Batches,
    /// The same, and the previews. Nothing vouches for those, so the final lane never reads them.
    seen: Batches,
    /// The last frame for which a preview was asked for.
    previewed: Tick,
    /// How long after the end of its grace a tick's last seal usually arrives.
    usual: Duration,
}

/// What has been received from one shard.
#[derive(Debug)]
struct ShardInputs {
    source: Source,
    /// Of these bodies we have every input up to `sealed`, and every later one logged up to `index`.
    covered: Vec<BodyId>,
    sealed: Tick,
    index: Option<LogEnd>,
    pull: Option<Pull>,
    preview: Option<Pull>,
    /// How long after the end of its grace a seal usually arrives.
    usual: Duration,
    /// How long the last portion took to come.
    portion_took: Duration,
}

#[derive(Debug)]
struct Pull {
    message: PullInputs,
    covers: Vec<BodyId>,
    again: Time,
    tries: u32,
    first_asked: Time,
    /// When the log is to seal its tick.
    seal_due: Time,
}

impl Feed {
    pub fn new(lot: LotId, layout: Layout) -> Feed {
        let by_shard = layout.shards().map(|_| ShardInputs::new(Source::new(layout, lot.index()))).collect();
        let (batches, seen, previewed) = Default::default();
        Feed { lot, by_shard, aim: None, batches, seen, previewed, usual: QUICK_SEAL }
    }

    /// `rank` is this lane's place in its lot's list of nodes, so that no two of its lanes wait on the same replica.
    pub fn set_rank(&mut self, rank: usize) {
        self.by_shard.iter_mut().for_each(|shard_inputs| shard_inputs.source.spread(self.lot.index() + rank));
    }

    pub fn lot_of(tag: u64) -> LotId {
        LotId((tag >> LOT_SHIFT) as u16)
    }

    pub fn is_aimed_at(&self, tick: Tick) -> bool {
        self.aim == Some(tick)
    }

    /// Starts to pull the sealed inputs of `own` for `tick`. Those of `rim` are pulled too, for prediction or to save
    /// a later pull.
    pub fn aim(&mut self, tick: Tick, own: &[BodyId], rim: &[BodyId], context: &LaneContext) {
        self.aim = Some(tick);
        self.batches = self.batches.split_off(&(tick - 1));
        self.seen = self.seen.split_off(&(tick - 1));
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
            (pull.tries, pull.first_asked) = (pull.tries + 1, pull.first_asked.min(context.now));
            let seal_due = context.cluster_state.schedule.window_closes(pull.message.from) + GRACE;
            // The second follower is asked once the seal is later than usual. The leader is probably what everyone is
            // waiting for, so it is spared for longer.
            let overdue = shard_inputs.usual * 3 / 2 + GRACE / 2;
            let expected = seal_due + overdue + if pull.tries == 1 { Duration::ZERO } else { TICK };
            pull.seal_due = seal_due;
            // A portion may have to be read from a disk, so wait longer than the last took. To ask the other replicas too
            // would keep all their disks busy.
            let patience = match pull.message.bodies {
                Whose::Sealed { .. } => ASK_ANOTHER.max(2 * shard_inputs.portion_took),
                _ => ASK_ANOTHER,
            };
            let patience = (patience * pull.tries).min(SLOWEST_ASKING);
            // The upper bound matters if this node's clock is behind, or the schedule has restarted.
            pull.again = expected.clamp(context.now + patience, context.now + SLOWEST_ASKING);
        }
    }

    /// When to ask for the preview of a frame that `starts` then, or to ask another replica.
    ///
    /// A quick seal spares the leaders that work.
    pub fn preview_due(&self, frame: Tick, starts: Time) -> Time {
        if self.previewed == frame {
            self.by_shard
                .iter()
                .filter_map(|it| Some(it.preview.as_ref()?.again))
                .min()
                .unwrap_or(Time::NEVER)
        } else if self.usual > QUICK_SEAL {
            // Leaders keep it until the frame starts. One that is made before the last seal has come would bring that tick's inputs again.
            starts - if self.is_aimed_at(frame - WINDOW_TICKS) { TICK } else { ON_ITS_WAY_FOR }
        } else {
            starts + 2 * GRACE
        }
    }

    pub fn ask_for_preview(&mut self, frame: Tick, context: &mut LaneContext) {
        let is_new = std::mem::replace(&mut self.previewed, frame) != frame;
        let starts = context.cluster_state.schedule.start_of(frame);
        for (shard, shard_inputs) in context.layout.shards().zip(&mut self.by_shard) {
            if is_new {
                let covers = shard_inputs.pull.as_ref().map_or(&shard_inputs.covered, |pull| &pull.covers);
                let pull = |_| shard_inputs.pull_for(self.lot, shard_inputs.sealed, covers.clone(), false);
                shard_inputs.preview = shard_inputs.index.filter(|_| !covers.is_empty()).map(pull);
            }
            if let Some(pull) = shard_inputs.preview.as_mut().filter(|pull| context.now >= pull.again) {
                // If the leader has stalled, a follower has been sent the same inputs.
                let (replica, again) = match std::mem::replace(&mut pull.tries, 1) {
                    0 => (shard_inputs.source.leader(), context.now.max(starts) + ASK_ANOTHER),
                    _ => (shard_inputs.source.replica(0), Time::NEVER),
                };
                context.out.send(
                    Address::Log(Group::Shard(shard), replica),
                    PullPreview { frame, pull: pull.message.clone() },
                );
                pull.again = again;
            }
        }
    }

    /// Whether every shard has been heard from since the preview of this frame was asked for.
    pub fn has_preview_of(&self, frame: Tick) -> bool {
        self.previewed == frame && self.by_shard.iter().all(|it| it.preview.is_none())
    }

    pub fn hear_preview(&mut self, shard: ShardId, preview: Preview) {
        let Some(shard_inputs) = self.by_shard.get_mut(shard.index()) else { return };
        if shard_inputs.preview.take_if(|pull| pull.message.tag == preview.tag).is_some() {
            add(&mut self.seen, &preview.inputs);
        }
    }

    pub fn hear(&mut self, now: Time, shard: ShardId, replica: ReplicaId, answer: Inputs) {
        let Some(shard_inputs) = self.by_shard.get_mut(shard.index()) else { return };
        // A faulty replica may answer before the seal. The next is then asked, as if it had been silent.
        let is_answered =
            |pull: &mut Pull| pull.message.tag == answer.tag && pull.message.from <= answer.sealed;
        let Some(pull) = shard_inputs.pull.take_if(is_answered) else { return };
        // The seal of an earlier tick lacks all that has come since.
        shard_inputs.preview.take_if(|_| answer.sealed + WINDOW_TICKS >= self.previewed);
        let whole = matches!(pull.message.bodies, Whose::These { .. });
        if !whole {
            shard_inputs.portion_took = now.since(pull.first_asked);
        }
        learn(&mut shard_inputs.usual, now.since(pull.seal_due));
        shard_inputs.source.answered(now, replica, answer.leader);
        (shard_inputs.covered, shard_inputs.sealed) = (pull.covers, answer.sealed);
        shard_inputs.index = whole.then_some(answer.index);
        add(&mut self.batches, &answer.inputs);
        add(&mut self.seen, &answer.inputs);
        // A lane that is catching up asks long after the seal, and learns nothing of it.
        if self.awaited().is_none() && pull.first_asked < pull.seal_due + TICK {
            learn(&mut self.usual, now.since(pull.seal_due));
        }
    }

    /// The inputs of the tick that was aimed at, in order, once every shard has sealed it.
    pub fn sealed(&self) -> Option<Vec<Input>> {
        let tick =
            self.aim.filter(|_| self.by_shard.iter().all(|shard_inputs| shard_inputs.pull.is_none()))?;
        Some(absorb(&mut Vec::new(), self.batches.get(&tick).map_or(&[], Vec::as_slice)))
    }

    /// Whether a tick's last seal usually comes well within so long of its window's close.
    pub fn seals_by(&self, span: Duration) -> bool {
        GRACE + self.usual + QUICK_SEAL / 2 < span
    }

    /// The last tick that every shard has told it is sealed.
    pub fn had(&self) -> Tick {
        self.by_shard.iter().map(|shard_inputs| shard_inputs.sealed).min().unwrap_or_default()
    }

    pub fn awaited(&self) -> Option<Tick> {
        self.by_shard.iter().find_map(|shard_inputs| Some(shard_inputs.pull.as_ref()?.message.from))
    }

    pub fn seen(&self) -> &Batches {
        &self.seen
    }

    pub fn next_wake(&self) -> Time {
        self.by_shard
            .iter()
            .filter_map(|shard_inputs| Some(shard_inputs.pull.as_ref()?.again))
            .min()
            .unwrap_or(Time::NEVER)
    }
}

fn add(batches: &mut Batches, by_tick: &[(Tick, Packed<Input>)]) {
    by_tick.iter().for_each(|(tick, inputs)| batches.entry(*tick).or_default().push(inputs.clone()));
}

fn learn(usual: &mut Duration, took: Duration) {
    *usual = match took > *usual {
        true => SLOWEST_USUAL.min(*usual + LEARNING_STEP),
        false => usual.saturating_sub(LEARNING_STEP),
    };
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
        ShardInputs {
            source,
            covered: Vec::new(),
            sealed: Tick::OPENING,
            index: None,
            pull: None,
            preview: None,
            usual: GRACE,
            portion_took: SLOWEST_ASKING,
        }
    }

    fn pull_for(&self, lot: LotId, from: Tick, covers: Vec<BodyId>, far_behind: bool) -> Pull {
        let since = self.index.filter(|_| !far_behind);
        let mut is_known = is_among(if since.is_some() { &self.covered } else { &[] });
        let (known, fresh): (Vec<_>, Vec<_>) = covers.iter().partition(|&&body| is_known(body));
        let since = since.unwrap_or_default();

        // The tag is a hash of the pull. With a counter, a late answer to a pull from before this process restarted
        // could be taken for the answer to a different one.
        let hash_of = |bodies: &[BodyId]| MemberHash::of(bodies.iter().copied()).ids;
        let words = [hash_of(&known), hash_of(&fresh), since.term, since.index, far_behind.into()];
        let hash = words.into_iter().fold(Digest::default(), |hash, word| hash.then(from, StateSum(word)));
        let tag = u64::from(lot.0) << LOT_SHIFT | hash.0 >> (u64::BITS - LOT_SHIFT);

        let bodies = if far_behind {
            Whose::Sealed { through: from + PORTION, only: Some(fresh.into()) }
        } else {
            Whose::These { known: known.into(), since, fresh: fresh.into() }
        };
        Pull {
            message: PullInputs { tag, from, bodies },
            covers,
            again: Time::default(),
            tries: 0,
            first_asked: Time::NEVER,
            seal_due: Time::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_comes_before_its_seal_is_dropped_and_the_true_one_is_taken() {
        let (layout, tick) = (Layout { shards: 1, replicas: 3, directors: 1, archives: 1 }, Tick(100));
        let mut feed = Feed { aim: Some(tick), ..Feed::new(LotId(0), layout) };
        let pull = feed.by_shard[0].pull_for(LotId(0), tick, Vec::new(), false);
        let tag = pull.message.tag;
        feed.by_shard[0].pull = Some(pull);
        let is_sealed_after = [tick - 1, tick].map(|sealed| {
            let answer = Inputs { tag, index: LogEnd::default(), sealed, inputs: Vec::new(), leader: None };
            feed.hear(Time::default(), ShardId(0), ReplicaId(1), answer);
            feed.sealed().is_some()
        });
        assert_eq!(is_sealed_after, [false, true]);
    }

    #[test]
    fn a_preview_is_still_awaited_after_the_late_seal_of_an_earlier_tick() {
        let (layout, frame) = (Layout { shards: 1, replicas: 3, directors: 1, archives: 1 }, Tick(100));
        let is_fresh_after = |sealed: Tick| {
            let mut feed = Feed { previewed: frame, ..Feed::new(LotId(0), layout) };
            let shard = &mut feed.by_shard[0];
            let [preview, pull] =
                [sealed - 1, sealed].map(|from| shard.pull_for(LotId(0), from, Vec::new(), false));
            let answer = Inputs {
                tag: pull.message.tag,
                index: LogEnd::default(),
                sealed,
                inputs: Vec::new(),
                leader: None,
            };
            (shard.preview, shard.pull) = (Some(preview), Some(pull));
            feed.hear(Time::default(), ShardId(0), ReplicaId(1), answer);
            feed.has_preview_of(frame)
        };
        assert_eq!([frame - WINDOW_TICKS - 1, frame - WINDOW_TICKS].map(is_fresh_after), [false, true]);
    }
}
