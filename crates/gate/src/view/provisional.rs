//! The latest provisional scene of each lot, and when to index them as one moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::delta::Notes;
use quayside_cluster::protocol::ids::{AssignmentId, LotId};
use quayside_cluster::protocol::packed::Packed;
use quayside_wire::{FAR_EVERY, INPUT_WINDOW, MAX_PERFORMERS, Record, Schedule, TICK, Time};
use quayside_world::{BodyId, Tick};

use super::index::{Layout, Scratch, SpatialIndex};
use super::merged::{MergedScene, Sieve};
use super::pool::Pool;

/// A tick is shown once every lot has sent it, and at the latest this long after it starts. The players of a lot that is
/// later still are sent that tick with the next.
pub const SHOWN_BY: Duration = Duration::from_millis(50);
/// But a lot that has been silent for this long is not waited for.
const AWAITED_FOR: Duration = Duration::from_millis(120);
/// After this long its bodies are taken out of the view, rather than shown standing still.
const SHOWN_FOR: Duration = Duration::from_secs(2);
/// Until this long after its start, a tick that a player has skipped goes with the next. The guard on its age is 100 ms.
pub const WORTH_SHOWING_FOR: Duration = Duration::from_millis(96);
/// So that a record's age fits its byte.
const MOST_TICKS_BEHIND: u64 = 200;

/// The whole crowd, as it is best known in one tick.
#[derive(Debug, Default)]
pub struct ProvisionalView {
    /// Counts the views, from 1.
    pub serial: u64,
    /// That of the first view for its round.
    pub first_serial: u64,
    /// The tick whose frames it is meant for.
    pub round: Tick,
    /// The newest lot's. Each record's age counts back from it.
    pub tick: Tick,
    /// The tick of each lot's scene.
    pub lots: BTreeMap<LotId, Tick>,
    pub everyone: MergedScene,
    /// The share of the crowd whose turn it is to be shown to those who are far from it.
    pub in_turn: SpatialIndex,
    /// Those whom everyone is shown, by id.
    pub performers: Vec<Record>,
    /// All performers, in order.
    pub may_stream: Vec<BodyId>,
}

/// Who sent a scene, and of what.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub node: NodeId,
    pub assignment: AssignmentId,
    pub tick: Tick,
}

#[derive(Debug)]
struct HeldScene {
    origin: Origin,
    heard: Time,
    records: Packed<Record>,
    /// Some of those are older than their scene: see [`HeldScene::keeping_its_inputs`].
    has_kept: bool,
    /// The one before.
    earlier: Option<(Tick, Packed<Record>)>,
}

impl HeldScene {
    /// An owner and its deputy hear of inputs apart, and no player must see one undone. So a body that lacks one in the `next`
    /// scene stays as it is in this, while that input's tick may be open. Returns nothing if there is no such body.
    fn keeping_its_inputs(&self, tick: Tick, next: &[Record]) -> Option<Packed<Record>> {
        let (mut held, mut kept) = (self.records.iter().peekable(), None);
        for (nth, new) in next.iter().enumerate() {
            while held.next_if(|old| old.body() < new.body()).is_some() {}
            let old = held.next_if(|old| old.body() == new.body()).filter(|old| new.lacks_an_input_of(old));
            if let Some(old) = old.map(|old| old.aged(tick.since(self.origin.tick)))
                && TICK * old.age().into() < INPUT_WINDOW + TICK / 2
            {
                kept.get_or_insert_with(|| next.to_vec())[nth] = old;
            }
        }
        kept.map(Packed::from)
    }

    /// A quick lot's next scene may come while a slow lot's is still awaited. Nobody must skip a tick for that.
    fn for_round(&self, round: Tick) -> (Tick, &Packed<Record>) {
        let earlier = self.earlier.as_ref().filter(|_| self.origin.tick > round);
        earlier.map_or((self.origin.tick, &self.records), |(tick, records)| (*tick, records))
    }
}

#[derive(Debug, Default)]
pub struct ProvisionalScenes {
    lots: BTreeMap<LotId, HeldScene>,
    /// The tick of each lot's scene in the last view.
    drawn: BTreeMap<LotId, Tick>,
    /// The last tick to have been shown, or to have had nothing to show.
    round: Tick,
    serial: u64,
    /// Of the first view for this round.
    first_serial: u64,
    turn: usize,
    sieve: Sieve,
    scratch: Scratch,
    in_turn: Vec<Record>,
    pool: Pool<ProvisionalView>,
}

impl ProvisionalScenes {
    /// `known` is the latest assignment that the gate has heard of.
    pub fn hear(
        &mut self,
        now: Time,
        lot: LotId,
        origin: Origin,
        records: Packed<Record>,
        known: &Assignment,
    ) {
        let is_deposed = |it: Origin| {
            it.assignment <= known.id && !known.of(lot).is_some_and(|assigned| assigned.is_shown_by(it.node))
        };
        let overtaken = |held: &HeldScene| match held.origin.node == origin.node {
            true => held.origin.tick > origin.tick && now < held.heard + AWAITED_FOR,
            false if is_deposed(held.origin) => false,
            false => self.has_from_another(now, lot, origin),
        };
        if self.lots.get(&lot).is_some_and(overtaken) {
            return;
        }
        let before = self.lots.remove(&lot).filter(|held| !is_deposed(held.origin));
        let kept = before.as_ref().filter(|held| held.has_kept || held.origin.node != origin.node);
        let kept = kept.and_then(|held| held.keeping_its_inputs(origin.tick, &records));
        let earlier = before.and_then(|held| match held.origin.tick < origin.tick {
            true => Some((held.origin.tick, held.records)),
            false => held.earlier,
        });
        let (has_kept, records) = (kept.is_some(), kept.unwrap_or(records));
        self.lots.insert(lot, HeldScene { origin, heard: now, records, has_kept, earlier });
    }

    /// Whether another node has lately shown this tick of the lot, or a later one. The first to do so counts.
    pub fn has_from_another(&self, now: Time, lot: LotId, origin: Origin) -> bool {
        let held = self.lots.get(&lot).filter(|held| held.origin.node != origin.node);
        held.is_some_and(|held| held.origin.tick >= origin.tick && now < held.heard + AWAITED_FOR)
    }

    /// A new view, if one is due. They come in every `stride`th tick at most. One that a lot was late for is drawn again, just before the next.
    pub fn index(
        &mut self,
        now: Time,
        schedule: Schedule,
        stride: u64,
        layout: Layout,
    ) -> Option<Arc<ProvisionalView>> {
        let present = schedule.tick_at(now);
        // The schedule has restarted if the present is before the last round.
        self.round = self.round.min(present);
        let next = (self.round + stride).max(schedule.tick_at(now - SHOWN_BY));
        if next > present || (now < schedule.start_of(next) + SHOWN_BY && !self.has_reached(now, next)) {
            return None;
        }
        let is_worth_showing = stride == 1 && now < schedule.start_of(self.round) + WORTH_SHOWING_FOR;
        if !(is_worth_showing && self.would_skip_a_scene()) {
            (self.round, self.first_serial) = (next, self.serial + 1);
            self.turn = (self.turn + usize::from(self.has_news())) % FAR_EVERY;
        }
        self.has_news().then(|| self.draw(now, layout))
    }

    pub fn next_wake(&self, schedule: Schedule, stride: u64) -> Time {
        schedule.start_of(self.round + stride) + SHOWN_BY
    }

    /// Whether some lot's scene for this round came after the round's view, and its next has come too.
    fn would_skip_a_scene(&self) -> bool {
        let has_both =
            |held: &HeldScene| held.origin.tick > self.round && held.for_round(self.round).0 == self.round;
        self.lots.iter().any(|(lot, held)| has_both(held) && self.drawn.get(lot) != Some(&self.round))
    }

    /// Whether every lot that is keeping up, and has anyone in it, has shown `tick`.
    fn has_reached(&self, now: Time, tick: Tick) -> bool {
        let awaited =
            self.lots.values().filter(|held| now < held.heard + AWAITED_FOR && !held.records.is_empty());
        awaited.map(|held| held.origin.tick).min().is_some_and(|slowest| slowest >= tick)
    }

    /// So many more scenes must come, at least, before a view is due sooner than [`ProvisionalScenes::next_wake`]. A lot that
    /// will have been silent for too long by then is not counted.
    pub fn scenes_awaited(&self, schedule: Schedule, stride: u64) -> usize {
        let by = self.next_wake(schedule, stride);
        let is_awaited = |held: &&HeldScene| by < held.heard + AWAITED_FOR && !held.records.is_empty();
        self.lots.values().filter(is_awaited).filter(|held| held.origin.tick < self.round + stride).count()
    }

    /// Whether there is a scene for this round that is not in the last view.
    fn has_news(&self) -> bool {
        self.lots.iter().any(|(lot, held)| self.drawn.get(lot) != Some(&held.for_round(self.round).0))
    }

    fn draw(&mut self, now: Time, layout: Layout) -> Arc<ProvisionalView> {
        self.lots.retain(|_, held| now < held.heard + SHOWN_FOR);
        self.drawn = self.lots.iter().map(|(&lot, held)| (lot, held.for_round(self.round).0)).collect();
        let tick = self.drawn.values().copied().max().unwrap_or_default();
        let scenes = self.lots.values().map(|held| held.for_round(self.round));
        let scenes = scenes.map(|(of, records)| (tick.since(of), records.clone()));
        let scenes = scenes.filter(|&(behind, _)| behind <= MOST_TICKS_BEHIND).collect();
        self.serial += 1;
        self.pool.fill(|view| {
            (view.serial, view.round, view.tick) = (self.serial, self.round, tick);
            view.first_serial = self.first_serial;
            view.lots.clone_from(&self.drawn);
            view.everyone.draw_sifted(scenes, &mut self.sieve, layout, &mut self.scratch);

            // Every record is written, and the count advances only for those that are kept. A branch here would often
            // be mispredicted.
            let (everyone, mut count) = (view.everyone.index.records(), 0);
            self.in_turn.resize(everyone.len(), Record::default());
            view.performers.clear();
            let (in_turn, turn) = (&mut self.in_turn[..], self.turn);
            for record in everyone {
                in_turn[count] = *record;
                count += usize::from(turn_of(record.body()) == turn);
                if record.is_performer() {
                    view.performers.push(*record);
                }
            }
            let deeper = Layout { row_steps: layout.row_steps * 2, ..layout };
            view.in_turn.draw(&[(&in_turn[..count], 0)], deeper, &mut self.scratch);

            view.performers.sort_unstable_by_key(Record::body);
            view.may_stream.clear();
            view.may_stream.extend(view.performers.iter().map(Record::body));
            view.performers.truncate(MAX_PERFORMERS);
        })
    }
}

/// A frame says their numbers in fewer bits for this.
#[inline]
fn turn_of(body: BodyId) -> usize {
    body.0 as usize % FAR_EVERY
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::assignment::LotAssignment;
    use quayside_wire::View;
    use quayside_world::InputNumber;

    use super::*;

    /// Node 0 owns the lot, and node 1 is its deputy. Each scene has one body, as far east as its sender's number.
    struct OneLot(ProvisionalScenes, Assignment);

    impl OneLot {
        fn new() -> OneLot {
            let by_lot = vec![LotAssignment { owner: NodeId(0), understudies: vec![NodeId(1), NodeId(2)] }];
            OneLot(ProvisionalScenes::default(), Assignment { id: AssignmentId(1), by_lot })
        }

        /// Returns whose record is then held, its last input, and its age.
        fn hear(&mut self, node: u16, tick: u64, last_input: u8) -> (u32, u32, u8) {
            let mut record = Record::new(View { body: BodyId(1), x: node.into(), ..View::default() });
            record.0[13] = last_input;
            let origin = Origin { node: NodeId(node), assignment: AssignmentId(1), tick: Tick(tick) };
            self.0.hear(Time(0), LotId(0), origin, vec![record].into(), &self.1);
            let held = self.0.lots[&LotId(0)].records[0];
            (held.view().x, held.last_input(InputNumber(0)).0, held.age())
        }
    }

    #[test]
    fn of_an_owners_scene_and_its_deputys_the_first_is_shown() {
        let mut lot = OneLot::new();
        let heard = [(0, 1), (1, 1), (1, 2), (1, 3), (0, 2), (0, 3), (0, 4)];
        assert_eq!(heard.map(|(node, tick)| lot.hear(node, tick, 0).0), [0, 0, 1, 1, 1, 1, 0]);
    }

    #[test]
    fn a_deposed_owners_scene_gives_way_to_its_successors_of_the_same_tick() {
        let mut lot = OneLot::new();
        lot.hear(0, 1, 9);
        lot.1 = Assignment {
            id: AssignmentId(2),
            by_lot: vec![LotAssignment { owner: NodeId(1), understudies: vec![NodeId(2)] }],
        };
        assert_eq!(lot.hear(1, 1, 5), (1, 5, 0));
    }

    /// Until its tick has closed, by when an input that only a preview had may have been refused.
    #[test]
    fn an_input_that_was_shown_stays_so_though_the_next_sender_lacks_it() {
        let mut lot = OneLot::new();
        lot.hear(0, 1, 5);
        assert_eq!(
            [(2, 4), (3, 4), (4, 5)].map(|(tick, input)| lot.hear(1, tick, input)),
            [(0, 5, 1), (0, 5, 2), (1, 5, 0)]
        );
        assert_eq!([(13, 4), (14, 4)].map(|(tick, input)| lot.hear(0, tick, input)), [(1, 5, 9), (0, 4, 0)]);
    }

    /// Lots are late at random, and now and then one falls silent or has nobody in it.
    #[test]
    fn no_view_is_due_before_the_awaited_scenes_have_come_or_its_time() {
        let (schedule, id) = (Schedule { tick: Tick(1), starts: Time(1 << 50) }, AssignmentId(1));
        let (mut random, mut sent) = (fastrand::Rng::with_seed(1), Vec::new());
        for (tick, lot) in (1..600).flat_map(|tick| (0..12).map(move |lot| (Tick(tick), lot))) {
            let at = schedule.start_of(tick) + Duration::from_millis(random.u64(10..40));
            sent.extend(((tick.0 / 10 + u64::from(lot)) % 40 != 0).then_some((at, lot, tick)));
        }
        sent.sort_unstable();
        let by_lot =
            (0..12).map(|lot| LotAssignment { owner: NodeId(lot), understudies: Vec::new() }).collect();
        let known = Assignment { id, by_lot };
        let (mut scenes, mut awaited, mut until, mut wakes) = (ProvisionalScenes::default(), 0, Time(0), 0);
        for &(now, lot, tick) in &sent {
            let record = Record::new(View { body: BodyId(lot.into()), ..View::default() });
            let records = vec![record; usize::from(!random.u8(..).is_multiple_of(64))].into();
            scenes.hear(now, LotId(lot), Origin { node: NodeId(lot), assignment: id, tick }, records, &known);
            let layout = Layout { row_steps: 64, with_heights: false };
            let views = std::iter::from_fn(|| scenes.index(now, schedule, 1, layout)).count();
            if awaited > 1 && now < until {
                assert_eq!(views, 0, "{awaited} were awaited in {tick:?}");
                awaited -= 1;
            } else {
                (awaited, until) = (scenes.scenes_awaited(schedule, 1), scenes.next_wake(schedule, 1));
                wakes += 1;
            }
        }
        assert!(wakes < sent.len() / 3, "{wakes} wakes for {} scenes", sent.len());
    }
}
