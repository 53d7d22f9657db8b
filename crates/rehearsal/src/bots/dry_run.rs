//! Plays a scenario's crowd under a show's rules in one process, with no cluster and no network, as fast as it can.
//!
//! Everyone comes in at once and stays. Links, abuses, bans and faults are left out.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::show::{Module, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::{HostFault, Trap, WholeShow, explain};
use quayside_wire::{Cue, CueDraft, CueNumber};
use quayside_world::{
    Body, BodyId, Events, Input, InputNumber, Intent, Lattice, MemberHash, PlayerRole, TICKS_PER_SECOND,
    Tick, World,
};

use super::Routes;
use super::behaviour::Behaviour;
use super::role::deal;
use crate::scenario::{Request, Scenario};

/// The log gives a cue this lead, unless it is told another.
const CUE_LEAD: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct DryRun {
    /// Of each of the module's functions.
    pub body: Usage,
    pub show: Usage,
    /// In any one tick: the mean fuel of `body`, and the fuel of `show`.
    pub most_fuel: [u64; 2],
    /// For a call of `body`, in the median tick.
    pub body_time: Duration,
    pub first_trap: Option<Trap>,
    pub halted: Option<Tick>,
    /// How often each was emitted.
    pub events: BTreeMap<u32, u64>,
    /// The public part, at the end.
    pub board: Vec<u8>,
}

/// `wasm` is the file that `module` was made of.
pub fn dry_run(scenario: &Scenario, module: Module, wasm: &[u8]) -> Result<DryRun, HostFault> {
    let (mut world, mut show) = (World::new(scenario.venue.clone()), WholeShow::default());
    let (joins, mut minds) = cast(scenario, &world);
    world.step(Events { joins: &joins, ..Events::default() });
    let member_hashes = vec![MemberHash::of(joins.iter().map(|body| body.id))];
    let mut tick_events = TickEvents { modules: vec![module], member_hashes, ..TickEvents::default() };
    let (mut run, mut times, mut cues) = (DryRun::default(), Vec::new(), cues(scenario));
    for tick in world.tick().next().through(tick_at(scenario.duration)) {
        let inputs = decide(scenario, &world, &mut minds);
        (tick_events.tick, tick_events.cues) =
            (tick, cues.extract_if(.., |cue| cue.says.tick <= tick).collect());
        let events = Events { inputs: &inputs, ..Events::default() };
        show.act_by(world.advance(), events, &tick_events, |ruling, bodies| {
            let (began, acted) = (Instant::now(), ruling.act(tick, bodies, &inputs)?);
            times.extend(began.elapsed().checked_div(acted.takings.usage.calls as u32));
            Ok(acted)
        })?;
        tick_events.modules.clear();
        run.note(tick, &show, wasm)?;
    }
    times.sort();
    Ok(DryRun { body_time: times.get(times.len() / 2).copied().unwrap_or_default(), ..run })
}

impl DryRun {
    fn note(&mut self, tick: Tick, show: &WholeShow, wasm: &[u8]) -> Result<(), HostFault> {
        let (body, both) = (show.takings().usage, show.usage());
        let (calls, traps, fuel) = (both.calls - body.calls, both.traps - body.traps, both.fuel - body.fuel);
        self.body.add(body);
        self.show.add(Usage { calls, traps, events: 0, fuel });
        self.most_fuel = [self.most_fuel[0].max(body.fuel / body.calls.max(1)), self.most_fuel[1].max(fuel)];
        if self.first_trap.is_none() {
            self.first_trap = explain(show, wasm)?;
        }
        show.events().iter().for_each(|&(_, event)| *self.events.entry(event).or_default() += 1);
        if let Some(stage) = show.state.as_ref().map(|state| state.latest()) {
            self.halted = self.halted.or(stage.is_halted.then_some(tick));
            self.board = stage.public_board(tick).bytes.to_vec();
        }
        Ok(())
    }
}

fn tick_at(time: Duration) -> Tick {
    Tick((time.as_secs_f64() * TICKS_PER_SECOND as f64) as u64)
}

fn cast(scenario: &Scenario, world: &World) -> (Vec<Body>, Vec<Behaviour>) {
    let (routes, ground) = (Routes::plan(scenario).into(), std::sync::Arc::new(world.ground().clone()));
    let lattices = scenario.crowds.iter().map(|crowd| {
        let plot = crowd.spawn_zone.as_ref().map_or(crowd.spawn.into(), |it| scenario.venue.zones[it].plot());
        (Lattice::on(ground.clone(), plot, crowd.role), 0)
    });
    let mut lattices = Vec::from_iter(lattices);
    let arrivals = (1..).zip(deal(scenario)).filter_map(|(id, role)| {
        let (kind, (lattice, cursor)) = (scenario.crowds[role.crowd].role, &mut lattices[role.crowd]);
        let place = lattice.deal(cursor).filter(|_| kind != PlayerRole::Spectator)?;
        let body = Body::arrive(BodyId(id), place).at_elevation(lattice.elevation(place)?).in_role(kind);
        Some((body, Behaviour::new(scenario, &routes, &role)))
    });
    arrivals.unzip()
}

fn cues(scenario: &Scenario) -> Vec<Cue> {
    let mut cues = Vec::new();
    for call in &scenario.calls {
        let Request::Given { topic, data } = &call.request else { continue };
        for at in call.times(scenario.duration) {
            let (topic, data) = (topic.as_str().into(), data.as_str().into());
            cues.push(CueDraft { tick: tick_at(at + CUE_LEAD), topic, data, ..CueDraft::default() });
        }
    }
    cues.sort_by_key(|says| says.tick);
    (1..).zip(cues).map(|(number, says)| Cue { number: CueNumber(number), by: None, says }).collect()
}

/// The inputs of the next tick, sorted.
fn decide(scenario: &Scenario, world: &World, minds: &mut [Behaviour]) -> Vec<Input> {
    let (now, mut inputs) =
        (Duration::from_secs(world.tick().next().0) / TICKS_PER_SECOND as u32, Vec::new());
    for (body, mind) in world.bodies().iter().zip(minds) {
        if mind.is_cued(now) {
            mind.take_cues(scenario, now, Some(body.place()));
        }
        let Some(intent) = mind.decide(now, || Some((body.place(), body.elevation()))) else { continue };
        let intents = mind.take_word().map(Intent::saying).into_iter().chain([intent]);
        let numbers = (body.last_input().0 + 1..).map(InputNumber);
        inputs.extend(intents.zip(numbers).map(|(intent, number)| Input { body: body.id, number, intent }));
    }
    inputs
}
