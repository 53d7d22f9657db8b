//! The final lane of one lot: it steps each tick once, from sealed inputs.

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::lookahead::Lookahead;
use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::LotAssignment;
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::finality::{CHECKPOINT_EVERY, LotHash};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{CheckpointPart, FetchCheckpointPart, Report, Survey};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::{Address, Event};
use quayside_placement::{SURVEY_EVERY, survey};
use quayside_rules::HostFault;
use quayside_wire::{Schedule, TICK, Time};
use quayside_world::{Body, BodyId, Ground, Input, MemberHash, StateSum, Straggler, Tick, act_all};

use super::crowd::{self, Crowd};
use super::feed::{Feed, PORTION};
use super::halos::Halos;
use super::history::{History, Stepped};
use super::provisional::{ProvisionalLane, RIM, RollbackBase, WINDOW_TICKS};
use super::{LaneContext, Prediction, Publisher};

const FETCH_PATIENCE: Duration = Duration::from_millis(40);
/// An owner that is catching up sends gates only so many of the ticks that are final already.
const SHOW_BACK_TICKS: u64 = 15;
/// Until this long into its tick, an owner's frame waits for the final scene that it can share a packet with.
const HELD_FOR_A_FINAL_SCENE: Duration = Duration::from_millis(28);

pub struct FinalLane {
    pub lot: LotId,
    /// The last tick stepped.
    pub done: Tick,
    pub history: History,
    pub halos: Halos,
    pub feed: Feed,
    pub role: Role,
    /// An owner's always, and a deputy's while its node has time.
    pub provisional: Option<ProvisionalLane>,
    /// An owner's: the last tick whose final state the gates have been sent.
    shown: Tick,
    ground: Arc<Ground>,
    /// The sums that came with the halos of the tick that is being stepped.
    read: Vec<(LotId, StateSum)>,
    phase: Phase,
}

/// What this node is to the lot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Owner { deputy: Option<NodeId> },
    Deputy { owner: NodeId },
    Understudy,
}

impl Role {
    pub fn is_owner(self) -> bool {
        matches!(self, Role::Owner { .. })
    }

    /// The other node that may show the lot, if this one may.
    pub fn other(self) -> Option<NodeId> {
        match self {
            Role::Owner { deputy } => deputy,
            Role::Deputy { owner } => Some(owner),
            Role::Understudy => None,
        }
    }
}

enum Phase {
    /// Waiting for the checkpoint's bodies, which must come to this member hash and sum, and have this hash.
    Restoring { expected: (MemberHash, StateSum), hash: Option<LotHash>, ask_at: Time, tries: usize },
    /// Waiting for the next tick's halos.
    Gathering,
    /// The next tick's first half is done. Waiting for its seal.
    Moved(Moved),
    /// This machine could not run the show's rules. The node drops the lane at the end of its turn.
    Failed,
}

/// Both are by id.
#[derive(Default)]
struct Moved {
    own: Vec<Body>,
    /// Only for prediction: its halo is not complete.
    rim: Vec<Body>,
}

impl FinalLane {
    /// Every lane starts from the latest checkpoint, whether its node is new, restarted or just left behind.
    pub fn start(lot: LotId, context: &mut LaneContext) -> FinalLane {
        let (from, hash) = (context.cluster_state.latest(), context.cluster_state.latest_hashes().get(lot));
        let sums = from.lots.iter().find(|&&(kept, ..)| kept == lot);
        let expected = sums.map(|&(_, member_hash, sum)| (member_hash, sum)).unwrap_or_default();
        let mut lane = FinalLane {
            lot,
            done: from.tick,
            history: History::default(),
            halos: Halos::new(lot),
            feed: Feed::new(lot, context.layout),
            role: Role::Understudy,
            provisional: None,
            shown: from.tick,
            ground: Arc::new(Ground::new(&from.venue)),
            read: Vec::new(),
            phase: Phase::Restoring { expected, hash, ask_at: context.now, tries: 0 },
        };
        // A lot that was empty then has nothing to wait for.
        lane.restore(CheckpointPart { tick: from.tick, lot, bodies: Default::default() });
        context.out.note(Event::Restored { tick: from.tick, lot });
        lane
    }

    pub fn restore(&mut self, checkpoint_part: CheckpointPart) {
        let Phase::Restoring { expected, hash, .. } = self.phase else { return };
        if checkpoint_part.tick == self.done
            && fingerprint(&checkpoint_part.bodies) == expected
            && hash.is_none_or(|hash| hash == LotHash::of(&checkpoint_part.bodies))
        {
            let (bodies, (_, sum)) = (checkpoint_part.bodies, expected);
            self.history.push(Stepped { tick: self.done, bodies, sum, report: None }, self.done);
            self.phase = Phase::Gathering;
        }
    }

    /// In the last tick that it stepped.
    pub fn bodies(&self) -> usize {
        self.history.bodies(self.done).map_or(0, |bodies| bodies.len())
    }

    pub fn is_running(&self) -> bool {
        !matches!(self.phase, Phase::Restoring { .. })
    }

    pub fn set_role(&mut self, assigned: &LotAssignment, context: &LaneContext) {
        let role = match context.me {
            me if assigned.owner == me => Role::Owner { deputy: assigned.deputy() },
            me if assigned.deputy() == Some(me) => Role::Deputy { owner: assigned.owner },
            _ => Role::Understudy,
        };
        // Its predecessor has sent the ticks that are final, or a director has had them sent.
        if !std::mem::replace(&mut self.role, role).is_owner() {
            self.shown = self.done.min(context.footprint_maps.last_final()) - 1;
        }
        self.feed.set_rank(assigned.nodes().take_while(|&node| node != context.me).count());
    }

    /// Starts or stops the provisional lane. A deputy that becomes the owner keeps its own, and misses no frame.
    pub fn predict(&mut self, now: Time, may_deputise: bool) {
        let predicts = self.role.is_owner() || (may_deputise && self.role != Role::Understudy);
        if predicts != self.provisional.is_some() {
            self.provisional = predicts.then(|| ProvisionalLane::new(now));
        }
    }

    /// Whether this node owes the lot a pass in every frame.
    pub fn owes_passes(&self) -> bool {
        self.role.is_owner() && self.provisional.as_ref().is_some_and(ProvisionalLane::has_passes)
    }

    /// An owner sends the gates the final ticks that it has not yet, and says whether there were any. A frame that it holds
    /// goes with them.
    pub fn show(&mut self, publisher: &mut Publisher, context: &mut LaneContext) -> bool {
        if !self.role.is_owner() || self.shown >= self.done {
            return false;
        }
        let assignment = context.cluster_state.assignment.id;
        let unshown = self.shown.next().max(context.footprint_maps.last_final() - SHOW_BACK_TICKS);
        for Stepped { tick, bodies, sum, .. } in self.history.from(unshown) {
            publisher.follow_on(self.lot, *tick, |tick| Some(&**self.history.bodies(tick)?));
            publisher.show_summed(self.lot, assignment, *tick, Some(*sum), bodies, context.out);
        }
        self.shown = self.done;
        self.show_frames(Time::NEVER, publisher, context);
        true
    }

    /// Takes the result of a pass.
    pub fn hold(&mut self, now: Time, prediction: Prediction, schedule: Schedule) {
        let Some(provisional) = &mut self.provisional else { return };
        provisional.note_time(prediction.used, prediction.bodies.len(), prediction.ticks);
        let last_final = if self.role.is_owner() { self.shown } else { self.done };
        // A gate's round would wait for that final tick anyway. And a lane that is catching up goes as fast as it has packets to spare.
        let due = match prediction.frame.since(last_final + WINDOW_TICKS) {
            2.. if self.feed.awaited().is_none() => now + TICK * 3 / 4,
            1.. if self.feed.seals_by(HELD_FOR_A_FINAL_SCENE) => {
                schedule.start_of(prediction.frame) + HELD_FOR_A_FINAL_SCENE
            }
            _ => now,
        };
        match self.role {
            Role::Owner { .. } => provisional.held.hold_until(due, prediction),
            _ => provisional.held.hold_for_the_owner(due.max(now), prediction),
        }
    }

    /// Sends the gates the frames that are due `by` then, unless the other node that may has been quicker.
    pub fn show_frames(&mut self, by: Time, publisher: &mut Publisher, context: &mut LaneContext) {
        let Some(provisional) = &mut self.provisional else { return };
        let ClusterState { schedule, assignment, .. } = context.cluster_state;
        while let Some((prediction, is_needed)) = provisional.held.release(by, schedule.tick_at(context.now))
        {
            let Prediction { lot, frame, bodies, mut event, .. } = prediction;
            if let Event::RolledBack { shown, .. } = &mut event {
                *shown = is_needed;
            }
            if is_needed {
                publisher.show_frame(lot, assignment.id, frame, &bodies, self.role.other(), context.out);
            }
            context.out.note(event);
        }
    }

    /// A deputy asks for none. Its pass waits for the seal, and so costs the log nothing.
    pub fn preview_due(&self, now: Time, cluster_state: &ClusterState) -> Option<(Tick, Time)> {
        let provisional = self.provisional.as_ref().filter(|_| self.role.is_owner())?;
        provisional.preview_due(now, cluster_state, &self.feed)
    }

    pub fn ask_for_preview(&mut self, context: &mut LaneContext) {
        if let Some((frame, due)) = self.preview_due(context.now, context.cluster_state)
            && due <= context.now
        {
            self.feed.ask_for_preview(frame, context);
        }
    }

    /// Ends the tick if it was waiting only for its seal and that has come, and says whether it did.
    pub fn finish_if_sealed(&mut self, context: &mut LaneContext) -> bool {
        let tick_events =
            context.control.tick_events(self.done.next()).filter(|_| matches!(self.phase, Phase::Moved(_)));
        tick_events.is_some_and(|tick_events| self.step(tick_events, context))
    }

    /// Goes on to the end of the next tick if it can, and says whether it got there.
    pub fn advance(&mut self, context: &mut LaneContext) -> bool {
        if let Phase::Restoring { ask_at, tries, .. } = &mut self.phase {
            if context.now >= *ask_at {
                // One archive first, since all of them would each send the whole lot. The archives may be away, so the lot's other
                // lanes are then asked too, in turn.
                let archives = context.layout.archives().cycle().skip(self.lot.index());
                let archives = archives.take(if *tries == 0 { 1 } else { context.layout.archives.into() });
                let nodes =
                    context.cluster_state.assignment.of(self.lot).into_iter().flat_map(|it| it.nodes());
                let twins = Vec::from_iter(nodes.filter(|&node| node != context.me).map(Address::Sim));
                let twin = tries.checked_sub(1).and_then(|turn| twins.into_iter().cycle().nth(turn));
                for holder in archives.chain(twin) {
                    context.out.send(holder, FetchCheckpointPart { tick: self.done, lot: self.lot });
                }
                (*ask_at, *tries) = (context.now + FETCH_PATIENCE * (*tries as u32 + 1).min(5), *tries + 1);
            }
            return false;
        }
        // A lane that is catching up may get its footprint map last, and must not step past a tick whose halos it has not sent.
        self.halos.serve(self.done, &self.history, context);
        let stepped = context
            .control
            .tick_events(self.done.next())
            .is_some_and(|tick_events| self.step(tick_events, context));
        self.halos.serve(self.done, &self.history, context);
        stepped
    }

    fn step(&mut self, tick_events: &TickEvents, context: &mut LaneContext) -> bool {
        let held = self.history.bodies(self.done).expect("a running lane has its last tick").clone();
        if !self.feed.is_aimed_at(tick_events.tick) {
            let rim = self.provisional.iter().flat_map(ProvisionalLane::rim);
            // Until this tick is stepped, passes start from the last, and so still show those who are handed off in it.
            let going =
                crowd::given(self.lot, tick_events).into_iter().filter(|_| self.provisional.is_some());
            let rim = Vec::from_iter(rim.chain(going).chain(self.expected(tick_events.tick, context)));
            self.feed.aim(tick_events.tick, &crowd::members(self.lot, tick_events, &held), &rim, context);
        }
        self.feed.wake(context);

        if matches!(self.phase, Phase::Gathering)
            && let Some(halos) = self.halos.gather(self.done, context)
        {
            self.read = halos.iter().map(|(&holder, halo)| (holder, halo.sum)).collect();
            let halos = Vec::from_iter(halos.values().map(|halo| halo.bodies.clone()));
            self.phase = Phase::Moved(self.move_crowd(
                Crowd::assemble(self.lot, tick_events, &held, &halos),
                tick_events,
                context,
            ));
        }

        let Phase::Moved(moved) = &mut self.phase else { return false };
        let Some(lookahead) = Lookahead::after(tick_events.tick, context.control) else { return false };
        if !context.rulings.knows(tick_events.tick) {
            return false;
        }
        let Some(inputs) = self.feed.sealed() else { return false };
        let Moved { own, mut rim } = std::mem::take(moved);
        if let Err(fault) = self.finish(own, &inputs, tick_events, &lookahead, context) {
            context.fitness.fail(tick_events.tick, fault, context.out);
            self.phase = Phase::Failed;
            return false;
        }
        if let Some(provisional) = &mut self.provisional {
            act_all(&mut rim, &inputs);
            let ruling = context.rulings.of(self.done).cloned();
            // The rim is only a guess.
            ruling.iter().for_each(|it| _ = it.act(self.done, &mut rim, &inputs));
            let own = self.history.bodies(self.done).expect("just stepped").clone();
            provisional.rebase(RollbackBase {
                tick: self.done,
                own,
                rim: rim.into(),
                ground: self.ground.clone(),
                ruling,
            });
        }
        true
    }

    /// Those who come after `tick`, and whose inputs are wanted already. A newcomer is predicted, and acts, for some ticks
    /// before the final lane gets to their first. And a lane that is replaying need not ask the log again for each who comes.
    fn expected(&self, tick: Tick, context: &LaneContext) -> Vec<BodyId> {
        let later = (1..=PORTION).map_while(|ahead| context.control.tick_events(tick + ahead));
        if context.control.tick_events(tick + PORTION / 2).is_some() {
            later.flat_map(|tick_events| crowd::arrivals(self.lot, tick_events)).collect()
        } else {
            later.flat_map(|tick_events| crowd::newcomers(self.lot, tick_events)).collect()
        }
    }

    /// The first half of the tick. It needs no inputs, so it is done while the tick's window is still open.
    fn move_crowd(&mut self, mut crowd: Crowd, tick_events: &TickEvents, context: &mut LaneContext) -> Moved {
        let rim = crowd.own..crowd.own + if self.provisional.is_some() { crowd.gather_rim(RIM) } else { 0 };
        context.solver.advance(&self.ground, &mut crowd.bodies, rim.end);
        if self.role.is_owner()
            && tick_events.tick.0.is_multiple_of(SURVEY_EVERY)
            && !tick_events.member_hash(self.lot).is_empty()
        {
            let survey = survey(self.lot, tick_events.tick, &crowd.bodies, crowd.own, context.solver.near());
            let own = &crowd.bodies[..crowd.own];
            let stragglers = Straggler::among(own, &self.ground);
            let elevations = own.iter().filter(|_| self.ground.has_ceilings()).map(Body::elevation).collect();
            let pass = self.provisional.as_ref().and_then(|it| it.price.each_of(crowd.own));
            let price = pass.map(|pass| pass + context.step_price.each().unwrap_or_default());
            context.out.send(
                Address::Director(context.cluster_state.director),
                Survey { elevations, stragglers, price, workers: context.workers, ..survey },
            );
        }
        let mut moved = Moved { own: crowd.bodies[..crowd.own].to_vec(), rim: crowd.bodies[rim].to_vec() };
        crowd::come_and_go(&mut moved.own, tick_events, |join| join.lot == self.lot);
        crowd::come_and_go(&mut moved.rim, tick_events, |_| false);
        if let Some(venue) = &tick_events.venue {
            self.ground = Arc::new(self.ground.rebuilt(venue, moved.own.iter_mut().chain(&mut moved.rim)));
        }
        moved
    }

    /// The second half. This is all that stands between a seal and its report.
    fn finish(
        &mut self,
        mut bodies: Vec<Body>,
        inputs: &[Input],
        tick_events: &TickEvents,
        lookahead: &Lookahead,
        context: &mut LaneContext,
    ) -> Result<(), HostFault> {
        let (tick, lot, plan, owner) = (tick_events.tick, self.lot, tick_events.plan, self.role.is_owner());
        act_all(&mut bodies, inputs);
        let ruling = context.rulings.of(tick);
        let acted = ruling.map(|it| it.act(tick, &mut bodies, inputs)).transpose()?;
        let show = ruling.zip(acted).and_then(|(ruling, acted)| ruling.report(acted.takings));
        // A body is never handed off in the tick in which it leaves.
        let held = self.history.bodies(self.done).expect("a running lane has its last tick");
        let is_left = tick_events.parting().iter().any(|&(_, from)| from == lot);
        let report =
            (!bodies.is_empty() || !tick_events.member_hash(lot).is_empty() || is_left).then(|| Report {
                parted: tick_events.belongings_among(held),
                read: std::mem::take(&mut self.read),
                show,
                ..lookahead.report(tick_events, lot, &bodies)
            });
        let count = bodies.len() as u32;
        context.step_price.stepped(bodies.len());
        if let Some(report) = &report {
            context.layout.directors().for_each(|director| context.out.send(director, report.clone()));
        }
        if count > 0 || !tick_events.member_hash(lot).is_empty() {
            context.out.note(Event::Stepped { tick, lot, plan, bodies: count, owner });
        }
        let sum = report.as_ref().map_or(StateSum::default(), |report| report.sum);
        self.history
            .push(Stepped { tick, bodies: bodies.into(), sum, report }, context.cluster_state.latest().tick);
        (self.done, self.phase) = (tick, Phase::Gathering);

        if owner && tick.0.is_multiple_of(CHECKPOINT_EVERY) && count > 0 {
            let checkpoint_part = self.checkpoint_part(tick).expect("just stepped");
            context.layout.archives().for_each(|archive| context.out.send(archive, checkpoint_part.clone()));
        }
        Ok(())
    }

    fn checkpoint_part(&self, tick: Tick) -> Option<CheckpointPart> {
        self.history.bodies(tick).map(|bodies| CheckpointPart { tick, lot: self.lot, bodies: bodies.clone() })
    }

    /// The footprint map that the lane is waiting for, if it is.
    pub fn needs_footprint_map(&self) -> Option<Tick> {
        matches!(self.phase, Phase::Gathering).then_some(self.done.next())
    }

    pub fn next_wake(&self) -> Time {
        let held = self.provisional.as_ref().map_or(Time::NEVER, |it| it.held.next_wake());
        match self.phase {
            Phase::Restoring { ask_at, .. } => ask_at,
            _ => self.halos.next_wake().min(self.feed.next_wake()).min(held),
        }
    }
}

fn fingerprint(bodies: &[Body]) -> (MemberHash, StateSum) {
    (MemberHash::of(bodies.iter().map(|body| body.id)), StateSum::of(bodies))
}
