//! Steps a world on from a checkpoint through its log, and follows which lot each body is in.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Report;
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::show::Takings;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::{Acted, HostFault, Ruling, WholeShow};
use quayside_world::{Body, BodyId, Events, Input, MemberHash, Rules, World};

use super::FullCheckpoint;
use super::strips::{Strips, Threads};

pub struct Replayer {
    world: World,
    show: WholeShow,
    /// What each lot reports of the show's rules in the last tick.
    takings: BTreeMap<LotId, Arc<(u64, Takings)>>,
    lots: BTreeMap<BodyId, LotId>,
    /// The first half of the next tick is done.
    has_moved: bool,
    strips: Strips,
}

impl Replayer {
    pub fn new(FullCheckpoint { checkpoint, lots }: &FullCheckpoint) -> Replayer {
        let bodies = || lots.iter().flat_map(|(lot, bodies)| bodies.iter().map(move |body| (*body, *lot)));
        let (venue, crowd) = (checkpoint.venue.clone(), bodies().map(|(body, _)| body).collect());
        Replayer {
            world: World::restore(checkpoint.tick, checkpoint.digest, venue, crowd),
            lots: bodies().map(|(body, lot)| (body.id, lot)).collect(),
            show: WholeShow::new(checkpoint.show.clone()),
            takings: BTreeMap::new(),
            has_moved: false,
            strips: Strips::default(),
        }
    }

    /// To step ticks that earlier rules made.
    pub fn under(self, rules: Rules) -> Replayer {
        Replayer { world: self.world.under(rules), show: self.show.under(rules), ..self }
    }

    /// To keep up with a crowd that is too large for one thread.
    pub fn on(mut self, threads: Threads) -> Replayer {
        self.strips.threads = Some(threads);
        self
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    /// The show's own rules, with the events of the last tick.
    pub fn show(&self) -> &WholeShow {
        &self.show
    }

    /// What a lane would report of the show's rules in the last tick, whose events these are.
    pub(crate) fn with_takings(&self, tick_events: &TickEvents, report: Report) -> Report {
        let is_its = |body| tick_events.leaves.binary_search(&(body, report.lot)).is_ok();
        let parted = self.show.takings().parted.iter().copied().filter(|&(body, _)| is_its(body)).collect();
        // A lot that is left empty has had no calls.
        let ruling = self.show.ruling().filter(|_| report.member_hash.is_empty());
        let show = self.takings.get(&report.lot).cloned().or_else(|| ruling?.report(Takings::default()));
        Report { show, parted, ..report }
    }

    /// Does the half of the next tick that needs nothing from the log, unless that is done. The bodies are then of no tick.
    pub fn move_crowd(&mut self) {
        if !std::mem::replace(&mut self.has_moved, true) {
            self.strips.advance(&mut self.world);
        }
    }

    /// `tick_events` are the next tick's, and `inputs` are sorted. After a failure it must be dropped.
    pub fn step(&mut self, tick_events: &TickEvents, inputs: &[Input]) -> Result<(), HostFault> {
        assert_eq!(tick_events.tick, self.world.tick().next(), "ticks are replayed in order");
        for handoff in &tick_events.handoffs {
            self.lots.extend(handoff.bodies.iter().map(|&body| (body, handoff.taker)));
        }
        self.lots.extend(tick_events.joins.iter().map(|join| (join.body, join.lot)));
        let joins = tick_events.joined();
        let leaves = Vec::from_iter(tick_events.leaves.iter().map(|&(body, _)| body));
        leaves.iter().for_each(|body| _ = self.lots.remove(body));
        self.move_crowd();
        self.has_moved = false;
        let events = Events {
            joins: &joins,
            leaves: &leaves,
            relocations: &tick_events.relocated(),
            passes: &tick_events.passes,
            venue: tick_events.venue.as_ref(),
            inputs,
        };
        self.takings.clear();
        let lot_by_lot = |ruling: &Ruling, bodies: &mut [Body]| {
            let (mut lots, mut all) = (BTreeMap::<LotId, (Vec<usize>, Vec<Body>)>::new(), Acted::default());
            for ((at, body), lot) in bodies.iter().enumerate().zip(self.lots.values()) {
                lots.entry(*lot).or_default().extend([(at, *body)]);
            }
            for (lot, (places, mut theirs)) in lots {
                let acted = ruling.act(tick_events.tick, &mut theirs, inputs)?;
                places.into_iter().zip(theirs).for_each(|(at, body)| bodies[at] = body);
                all.add(&acted);
                self.takings.extend(ruling.report(acted.takings).map(|report| (lot, report)));
            }
            Ok(all)
        };
        self.show.act_by(self.world.resume(), events, tick_events, lot_by_lot).map(drop)
    }

    /// The events of the next tick, if nothing happens in it.
    pub fn idle_tick(&self) -> TickEvents {
        // A show's rules count the crowd by these.
        let member_hashes = vec![MemberHash::of(self.lots.keys().copied())];
        TickEvents { tick: self.world.tick().next(), member_hashes, ..TickEvents::default() }
    }

    /// Those that have any bodies.
    pub fn lots(&self) -> Vec<(LotId, Packed<Body>)> {
        let mut lots = BTreeMap::<LotId, Vec<Body>>::new();
        self.world.bodies().iter().for_each(|body| lots.entry(self.lots[&body.id]).or_default().push(*body));
        lots.into_iter().map(|(lot, bodies)| (lot, bodies.into())).collect()
    }
}
