//! A sim node: it runs a final lane for each lot that it is assigned to, and a provisional lane for each that it
//! owns or is the deputy of. It keeps nothing on disk. All that it knows, it can get again from the log and a checkpoint.

mod crowd;
mod feed;
mod footprint_maps;
mod halo_code;
mod halos;
mod held_frames;
mod history;
mod lane;
mod price;
mod provisional;
mod publish;
mod rollback;
mod rulings;
mod strain;
mod strips;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_rules::Fitness;
use quayside_wire::{TICK, Time};
use quayside_world::{Body, RULES_VERSION, Solver, Tick};

use self::feed::Feed;
use self::footprint_maps::FootprintMaps;
use self::history::{History, KEPT_TICKS};
use self::lane::FinalLane;
use self::price::StepPrice;
pub use self::publish::Publisher;
pub use self::rollback::{Pass, Prediction, Rollback};
use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::{Group, MachineId, NodeId, ZoneId};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{
    CheckpointPart, FetchCheckpointPart, NodeHeartbeat, ResendReports,
};
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::stall::StallMeter;
use quayside_cluster::timeouts::{DORMANT_HEARTBEAT_EVERY, NODE_HEARTBEAT_EVERY, SPARE_HEARTBEAT_EVERY};
use quayside_cluster::{Address, Event, Layout, Message, Outbox, Part};

use self::provisional::Pace;
use self::rulings::Rulings;
use self::strain::Strain;
use self::strips::Crew;
pub use self::strips::Strip;

/// Enough spares stay awake to give every lot a new lane, and this many more. The rest are dormant.
const MORE_AWAKE: usize = 16;
/// A lane that is catching up lets messages in and out after this many ticks.
const TICKS_A_TURN: usize = 2;
/// One gap between passes counts as no more missed frames than this.
const MOST_MISSED: u64 = 15;
const MOST_RESENT_REPORTS: usize = 64;
/// A lane that is this far short of the last final tick is behind.
const BEHIND_TICKS: u64 = 15;
/// Every new lane is, at first. Its node stays ready for as long as any recovery may take.
const TO_CATCH_UP: Duration = Duration::from_secs(2);

pub struct Sim {
    me: NodeId,
    machine: MachineId,
    zone: ZoneId,
    layout: Layout,
    directors: Vec<Address>,
    control: ControlClient,
    footprint_maps: FootprintMaps,
    rulings: Rulings,
    fitness: Fitness,
    lanes: BTreeMap<LotId, FinalLane>,
    /// The history of lanes that this node has given up. It is still served, because their successors have no ticks
    /// from before the last checkpoint.
    retired: Vec<(LotId, History)>,
    publisher: Publisher,
    solver: Solver,
    /// The version of the cluster state that the lanes were last matched to.
    matched_version: u64,
    /// The lot whose pass the workers have, or had last.
    last_pass: LotId,
    crew: Crew,
    /// The frame of each lot's last pass. A lot can be taken away and given back within one.
    passed: BTreeMap<LotId, Tick>,
    strain: Strain,
    step_price: StepPrice,
    heartbeat: NodeHeartbeat,
    next_heartbeat: Time,
    stalls: StallMeter,
    /// Since when some lane has been behind. For a node that has just started, that is since ever.
    behind_since: Option<Time>,
    catches_up: bool,
    next_wake: Time,
}

/// What a lane works with.
struct LaneContext<'a> {
    now: Time,
    me: NodeId,
    layout: Layout,
    cluster_state: &'a ClusterState,
    control: &'a ControlClient,
    footprint_maps: &'a FootprintMaps,
    rulings: &'a Rulings,
    fitness: &'a mut Fitness,
    solver: &'a mut Solver,
    step_price: &'a mut StepPrice,
    /// How many may share a pass.
    workers: u8,
    out: &'a mut Outbox<Pass>,
}

impl Sim {
    pub fn new(layout: Layout, me: NodeId, machine: MachineId) -> Sim {
        Sim {
            me,
            machine,
            zone: ZoneId::default(),
            layout,
            directors: layout.directors().collect(),
            control: ControlClient::new(layout, me.index()),
            footprint_maps: FootprintMaps::default(),
            rulings: Rulings::default(),
            fitness: Fitness::default(),
            lanes: BTreeMap::new(),
            retired: Vec::new(),
            publisher: Publisher::default(),
            solver: Solver::default(),
            matched_version: 0,
            last_pass: LotId(0),
            crew: Crew::of(1),
            passed: BTreeMap::new(),
            strain: Strain::default(),
            step_price: StepPrice::default(),
            heartbeat: NodeHeartbeat::default(),
            next_heartbeat: Time::default(),
            stalls: StallMeter::default(),
            behind_since: Some(Time::default()),
            catches_up: false,
            next_wake: Time::default(),
        }
    }

    pub fn in_zone(self, zone: ZoneId) -> Sim {
        Sim { zone, ..self }
    }

    /// With so many workers to share a heavy pass, not one.
    pub fn with_workers(self, workers: usize) -> Sim {
        Sim { crew: Crew::of(workers), ..self }
    }

    /// Runs every lane as far as it can go in one turn, and says whether any could go further.
    fn run_lanes(&mut self, now: Time, cluster_state: &ClusterState, out: &mut Outbox<Pass>) -> bool {
        let is_news =
            std::mem::replace(&mut self.matched_version, cluster_state.version) != cluster_state.version;
        if is_news {
            self.give_up_lanes(cluster_state);
        }
        self.fitness.review(now, cluster_state.latest(), out);
        if self.fitness.is_fit()
            && let Err((tick, fault)) = self.rulings.advance(&self.control)
        {
            self.fitness.fail(tick, fault, out);
        }
        if !self.fitness.is_fit() {
            return false;
        }
        let (me, layout, control, footprint_maps) =
            (self.me, self.layout, &self.control, &self.footprint_maps);
        let context = &mut LaneContext {
            now,
            me,
            layout,
            cluster_state,
            control,
            footprint_maps,
            rulings: &self.rulings,
            fitness: &mut self.fitness,
            solver: &mut self.solver,
            step_price: &mut self.step_price,
            workers: self.crew.offered(now),
            out,
        };
        for (lot, assigned) in
            cluster_state.assignment.lots().filter(|(_, assigned)| is_news && assigned.has(me))
        {
            let lane = self.lanes.entry(lot).or_insert_with(|| FinalLane::start(lot, context));
            lane.set_role(assigned, context);
        }
        // A deputy's pass takes only a worker that would be idle.
        let may_deputise = !cluster_state.overloaded && !self.lanes.values().any(FinalLane::owes_passes);
        self.lanes.values_mut().for_each(|lane| lane.predict(now, may_deputise));
        // The whole venue waits for a report, and a frame for its pass. Gates wait for scenes, which are made in the next
        // turn. Halos have most of a tick, and come in the turn after.
        let has_reported =
            self.lanes.values_mut().map(|lane| lane.finish_if_sealed(context)).filter(|&did| did).count() > 0;
        let mut unfinished = has_reported;
        if has_reported {
            // A heartbeat that leaves with a report costs no write, and wakes nobody.
            self.next_heartbeat = if self.next_heartbeat < now + TICK { now } else { self.next_heartbeat };
        } else if self
            .lanes
            .values_mut()
            .fold(false, |any, lane| lane.show(&mut self.publisher, context) | any)
        {
            unfinished = true;
        } else {
            for lane in self.lanes.values_mut() {
                unfinished |= (0..TICKS_A_TURN).all(|_| lane.advance(context));
                lane.show(&mut self.publisher, context);
                lane.ask_for_preview(context);
            }
        }
        for lane in self.lanes.values_mut() {
            lane.show_frames(now, &mut self.publisher, context);
        }
        // One pass at a time. A worker that is short of time misses frames, and no queue grows.
        let pace @ Pace { stride, .. } = Pace::of(cluster_state, &self.strain);
        if !self.crew.is_passing()
            && let Some((pass, missed)) = next_pass(&mut self.lanes, self.last_pass, pace, context)
            && self.passed.insert(pass.lot, pass.frame) != Some(pass.frame)
        {
            self.last_pass = pass.lot;
            if self.lanes[&pass.lot].role.is_owner() {
                self.strain.begin_pass(now, missed > 0);
                let frames = (stride + missed.min(MOST_MISSED)) as u32;
                self.heartbeat.frames += frames;
                self.heartbeat.frames_strained += if self.strain.is_strained() { frames } else { frames - 1 };
                self.heartbeat.frames_failed +=
                    if self.strain.is_strained() { frames - stride as u32 } else { 0 };
            }
            let price = self.lanes[&pass.lot].provisional.as_ref().map(|it| &it.price);
            let expected = price.map_or(Duration::ZERO, |price| price.latest_for(pass.base.own.len()));
            let strips = self.crew.begin(expected);
            for (pass, strip) in std::iter::repeat_n(pass, strips.len()).zip(strips) {
                context.out.begin(Pass { strip, ..pass });
            }
        }
        unfinished
    }

    /// While its machine cannot run the show's rules. Its lanes start afresh once it can.
    fn drop_lanes(&mut self) {
        self.retired
            .extend(std::mem::take(&mut self.lanes).into_iter().map(|(lot, lane)| (lot, lane.history)));
        self.matched_version = 0;
    }

    /// Those that this node is no longer assigned to, and those that are behind the latest checkpoint: the log
    /// need not keep what they lack, and starting afresh is quicker.
    fn give_up_lanes(&mut self, cluster_state: &ClusterState) {
        assert_eq!(
            cluster_state.rules, RULES_VERSION,
            "this world is stepped by another version of the rules"
        );
        let latest = cluster_state.latest();
        let given_up = self.lanes.extract_if(.., |&lot, lane| {
            lane.done < latest.tick
                || !cluster_state.assignment.of(lot).is_some_and(|assigned| assigned.has(self.me))
        });
        self.retired.extend(given_up.map(|(lot, lane)| (lot, lane.history)));
        self.retired.retain(|(_, history)| history.from(latest.tick - KEPT_TICKS).next().is_some());
        self.footprint_maps.start_at(latest);
        self.rulings.start_at(latest);
        self.control.keep_from(self.is_assigned().then_some(latest.tick.next()));

        let by_lot = cluster_state.assignment.lots().flat_map(|(_, assigned)| assigned.nodes()).count();
        let awake = by_lot + cluster_state.assignment.by_lot.len() + MORE_AWAKE;
        let dormant = !self.is_assigned() && self.me.index() >= awake;
        self.control.set_dormant(dormant);
        if std::mem::replace(&mut self.heartbeat.dormant, dormant) && !dormant {
            self.next_heartbeat = Time::default();
        }
    }

    /// A lot's bodies in a final tick, if any lane here has stepped it, now or before.
    fn recall(&self, lot: LotId, tick: Tick) -> Option<&Packed<Body>> {
        let retired = self.retired.iter().filter(|(of, _)| *of == lot).map(|(_, history)| history);
        let mut histories = self.lanes.get(&lot).map(|lane| &lane.history).into_iter().chain(retired);
        histories.find_map(|history| history.bodies(tick))
    }

    fn is_assigned(&self) -> bool {
        self.control.cluster_state().is_some_and(|cluster_state| {
            cluster_state.assignment.lots().any(|(_, assigned)| assigned.has(self.me))
        })
    }

    /// A node is not ready until its lanes have first caught up, nor while one stays behind.
    fn note_progress(&mut self, now: Time, out: &mut Outbox<Pass>) {
        let last_final = self.footprint_maps.last_final();
        let keeps_up = |lane: &FinalLane| lane.is_running() && lane.done + BEHIND_TICKS >= last_final;
        if self.control.cluster_state().is_some() && self.lanes.values().all(keeps_up) {
            self.behind_since = None;
        } else {
            self.behind_since.get_or_insert(now);
        }
        let catches_up = self.behind_since.is_some_and(|since| now.since(since) > TO_CATCH_UP);
        if std::mem::replace(&mut self.catches_up, catches_up) != catches_up {
            out.note(Event::CatchesUp(catches_up));
        }
    }

    fn resend_reports(&self, director: Address, request: ResendReports, out: &mut Outbox<Pass>) {
        let Some(lane) = self.lanes.get(&request.lot) else { return };
        let history = lane.history.from(request.from);
        for report in history.take(MOST_RESENT_REPORTS).filter_map(|stepped| stepped.report.clone()) {
            out.send(director, report);
        }
    }

    fn send_heartbeat(&mut self, now: Time, out: &mut Outbox<Pass>) {
        let running = self.lanes.values().filter(|lane| lane.is_running());
        // Empty lots have no passes, so the time of their last frames would stand for ever, and keep the doors closed.
        if !running.clone().any(FinalLane::owes_passes) {
            self.strain.rest();
        }
        let fresh = NodeHeartbeat {
            draining: self.heartbeat.draining,
            dormant: self.heartbeat.dormant,
            ..NodeHeartbeat::default()
        };
        let heartbeat = NodeHeartbeat {
            machine: self.machine,
            zone: self.zone,
            // So the director gives its lots to others.
            draining: self.heartbeat.draining || !self.fitness.is_fit(),
            inputs_had: running.clone().map(|lane| lane.feed.had()).max().unwrap_or_default(),
            inputs_awaited: running.clone().filter_map(|lane| lane.feed.awaited()).min(),
            lanes: running.map(|lane| (lane.lot, lane.done)).collect(),
            tick_events: self.control.last_tick_events(),
            frame_time: self.strain.frame_time(),
            ..std::mem::replace(&mut self.heartbeat, fresh)
        };
        self.layout.directors().for_each(|director| out.send(director, heartbeat.clone()));
        let spare_every = if heartbeat.dormant { DORMANT_HEARTBEAT_EVERY } else { SPARE_HEARTBEAT_EVERY };
        self.next_heartbeat = now + if self.lanes.is_empty() { spare_every } else { NODE_HEARTBEAT_EVERY };
    }

    fn timers(&self, now: Time) -> Time {
        let cluster_state = self.control.cluster_state().filter(|_| !self.crew.is_passing());
        let pace = cluster_state.map(|cluster_state| Pace::of(cluster_state, &self.strain));
        let pass = |lane: &FinalLane| Some(lane.provisional.as_ref()?.due(now, pace?, &lane.feed));
        let preview = |lane: &FinalLane| Some(lane.preview_due(now, self.control.cluster_state()?)?.1);
        let passes = self.lanes.values().flat_map(|lane| [pass(lane), preview(lane)]).flatten();
        let own = [self.next_heartbeat, self.control.next_wake(), self.footprint_maps.next_wake()];
        self.lanes.values().map(FinalLane::next_wake).chain(passes).chain(own).min().expect("never empty")
    }
}

/// The first pass that is due, with the lots taking turns from the one after `last`.
fn next_pass(
    lanes: &mut BTreeMap<LotId, FinalLane>,
    last: LotId,
    pace: Pace,
    context: &LaneContext,
) -> Option<(Pass, u64)> {
    let (had_turn, waiting): (Vec<_>, Vec<_>) = lanes.values_mut().partition(|lane| lane.lot <= last);
    let mut turns = waiting.into_iter().chain(had_turn);
    turns.find_map(|lane| lane.provisional.as_mut()?.pass(lane.lot, &lane.feed, pace, context))
}

impl Part for Sim {
    type Job = Pass;
    type Done = Prediction;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<Pass>) {
        match (from, message) {
            (Address::Log(Group::Control, _), Message::ControlUpdate(control_update)) => {
                self.control.hear(from, control_update)
            }
            (Address::Log(Group::Shard(shard), replica), Message::Inputs(inputs)) => {
                if let Some(lane) = self.lanes.get_mut(&Feed::lot_of(inputs.tag)) {
                    lane.feed.hear(now, shard, replica, inputs);
                }
            }
            (Address::Log(Group::Shard(shard), _), Message::Preview(preview)) => {
                if let Some(lane) = self.lanes.get_mut(&Feed::lot_of(preview.tag)) {
                    lane.feed.hear_preview(shard, preview);
                }
            }
            (Address::Sim(node), Message::Halo(halo)) => {
                if let Some(lane) = self.lanes.get_mut(&halo.needer) {
                    lane.halos.hear(node, halo, lane.done);
                }
            }
            (Address::Sim(asker), Message::WantHalo(want)) => {
                if let Some(lane) = self.lanes.get_mut(&want.holder) {
                    lane.halos.owe(asker, want, lane.done);
                }
            }
            (Address::Sim(node), Message::Shown(shown)) => {
                let lane = self.lanes.get_mut(&shown.lot).filter(|lane| lane.role.other() == Some(node));
                if let Some(provisional) = lane.and_then(|lane| lane.provisional.as_mut()) {
                    provisional.held.hear_shown(shown.tick);
                    self.publisher.hear_shown(shown);
                }
            }
            (Address::Director(_), Message::Announcement(announcement)) => {
                self.rulings.hear(&announcement);
                self.footprint_maps.hear(announcement)
            }
            (_, Message::LiveGates(gates)) => self.publisher.hear(gates, self.layout.directors),
            (Address::Director(_), Message::ResendReports(request)) => {
                self.resend_reports(from, request, out)
            }
            (Address::Director(_), Message::Sounding(sounding)) => out.send(from, sounding),
            (_, Message::CheckpointPart(checkpoint_part)) => {
                if let Some(lane) = self.lanes.get_mut(&checkpoint_part.lot) {
                    lane.restore(checkpoint_part);
                }
            }
            (_, Message::FetchCheckpointPart(FetchCheckpointPart { tick, lot })) => {
                if let Some(bodies) = self.recall(lot, tick) {
                    out.send(from, CheckpointPart { tick, lot, bodies: bodies.clone() });
                }
            }
            (Address::Gate(gate), Message::ResendScene(resend)) => {
                let history = |lot, tick| Some(&**self.lanes.get(&lot)?.history.bodies(tick)?);
                self.publisher.resend(gate, resend, history, out);
            }
            // A director that is catching up tells of ticks that the gates have long had.
            (_, Message::ShowScene(show)) if show.tick >= self.footprint_maps.last_final() => {
                let history = |lot, tick| Some(&**self.lanes.get(&lot)?.history.bodies(tick)?);
                self.publisher.show_for_the_owner(show, history, out);
            }
            (Address::Gate(gate), Message::ExactQuery(query)) => {
                Publisher::answer(gate, query, |lot, tick| Some(&**self.recall(lot, tick)?), out);
            }
            _ => {}
        }
    }

    fn worker_of(pass: &Pass) -> usize {
        pass.strip.nth
    }

    fn note_job_time(prediction: &mut Prediction, used: Duration) {
        prediction.used = used;
    }

    fn finish(&mut self, now: Time, strip: Prediction, _: &mut Outbox<Pass>) {
        let Some((prediction, longest)) = self.crew.end(strip) else { return };
        self.strain.end_pass(now, longest, self.lanes.values().filter(|it| it.owes_passes()).count());
        if self.strain.is_strained() {
            self.crew.note_strain(now);
        }
        if let Some((lane, cluster_state)) =
            self.lanes.get_mut(&prediction.lot).zip(self.control.cluster_state())
        {
            lane.hold(now, prediction, cluster_state.schedule);
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox<Pass>) {
        self.heartbeat.stalled += self.stalls.woken(now);
        let unfinished = self
            .control
            .cluster_state()
            .cloned()
            .is_some_and(|cluster_state| self.run_lanes(now, &cluster_state, out));
        if !self.fitness.is_fit() {
            self.drop_lanes();
        }
        self.note_progress(now, out);
        let needed = self.lanes.values().filter_map(FinalLane::needs_footprint_map).min();
        self.footprint_maps.seek(now, needed, self.layout, out);
        self.control.wake(now, out);
        if now >= self.next_heartbeat {
            self.send_heartbeat(now, out);
        }
        self.next_wake = self.stalls.expect(now, if unfinished { now } else { self.timers(now) });
    }

    fn next_wake(&self) -> Time {
        self.next_wake
    }

    fn while_busy(&self) -> &[Address] {
        if !self.lanes.is_empty() || self.is_assigned() { &self.directors } else { &[] }
    }

    fn worked(&mut self, span: Duration) {
        self.stalls.excuse(span);
        self.strain.worked(span);
        self.step_price.holds(self.lanes.values().map(FinalLane::bodies).sum());
        self.step_price.worked(span);
    }

    fn drain(&mut self) {
        self.heartbeat.draining = true;
    }

    fn is_drained(&self) -> bool {
        !self.is_assigned()
    }
}
