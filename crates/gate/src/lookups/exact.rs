//! Queries for a body's exact final state (P5). The gate does not know who owned the body, so it asks every
//! lot of that tick, in batches. The body was absent only if all of them say so.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{EarlierReply, ExactQuery, ExactReply};
use quayside_cluster::{Address, Layout};
use quayside_wire::{Down, Finding, KEPT_TICKS, Time};
use quayside_world::{BodyId, Tick};

use super::earlier::{Concluded, EarlierQueries, may_be_earlier};
use crate::Out;
use crate::connections::Connections;
use crate::context::Context;
use crate::outgoing::Outgoing;
use crate::players::Player;

const BATCH_EVERY: Duration = Duration::from_millis(25);
/// Counted in batches. The owners are asked first, and then their understudies and forerunners too.
const ASK_AGAIN_AT: u8 = 4;
const GIVE_UP_AT: u8 = 16;
/// Each query costs every owner a little of its final lane's time.
const MOST_OPEN: usize = 256;

#[derive(Debug)]
struct PendingQuery {
    askers: Vec<BodyId>,
    /// Those that have not replied.
    lots: Vec<LotId>,
    batches: u8,
}

#[derive(Debug, Default)]
pub struct Queries {
    open: BTreeMap<(Tick, BodyId), PendingQuery>,
    next_batch: Time,
    /// Nodes that have lately left a lot, and the last final tick then. Only they may remember the ticks before.
    former: BTreeMap<(LotId, NodeId), Tick>,
    earlier: EarlierQueries,
}

impl Queries {
    pub fn reassign(&mut self, old: &Assignment, new: &Assignment, latest: Tick) {
        self.former.retain(|_, left| latest.since(*left) <= 2 * KEPT_TICKS);
        for (lot, assigned) in old.lots() {
            let gone =
                assigned.nodes().filter(|&node| !new.of(lot).is_some_and(|assigned| assigned.has(node)));
            self.former.extend(gone.map(|node| ((lot, node), latest)));
        }
    }

    pub fn next_wake(&self) -> Time {
        self.earlier.next_wake().min(if self.open.is_empty() { Time::NEVER } else { self.next_batch })
    }

    pub fn ask(
        &mut self,
        now: Time,
        (tick, body): (Tick, BodyId),
        context: &Context,
        player: &mut Player,
        outgoing: &mut Outgoing,
    ) {
        let is_too_old = tick < context.announcements.latest() - KEPT_TICKS;
        let finding = match (context.announcements.digest(tick), context.announcements.lots(tick)) {
            _ if !player.meter.queries.take(now) => {
                if !player.cold.warnings.take(now) {
                    return;
                }
                Finding::TryAgain
            }
            _ if is_still_open(now, tick, context) => Finding::NotFinalYet,
            (None, _) if may_be_earlier(tick, context) => {
                let otherwise = if is_too_old { Finding::NoLongerKept } else { Finding::TryAgain };
                if self.earlier.ask(now, (tick, body), player.body, otherwise) {
                    return;
                }
                Finding::TryAgain
            }
            _ if is_too_old => Finding::NoLongerKept,
            (Some(_), Some([])) => Finding::Absent,
            (Some(_), Some(lots)) if self.open.len() < MOST_OPEN => {
                let new = || PendingQuery {
                    askers: Vec::new(),
                    lots: lots.iter().map(|&(lot, _)| lot).collect(),
                    batches: 0,
                };
                return self.open.entry((tick, body)).or_insert_with(new).askers.push(player.body);
            }
            _ => Finding::TryAgain,
        };
        player.reply(now, Down::Exact { tick, body, finding }, outgoing);
    }

    pub fn hear(&mut self, reply: ExactReply, context: &Context, connections: &mut Connections) {
        let is_right = |tick| {
            reply.sums.get(&tick).is_some_and(|&sum| context.announcements.confirms(tick, reply.lot, sum))
        };
        for (tick, bodies) in reply.found.iter().filter(|(tick, _)| is_right(*tick)) {
            let Some(digest) = context.announcements.digest(*tick) else { continue };
            bodies.iter().for_each(|&body| {
                self.conclude(
                    (*tick, body.id),
                    Finding::Found(digest, body.in_public()),
                    context.now,
                    connections,
                )
            });
        }
        for &wanted in reply.absent.iter().filter(|(tick, _)| is_right(*tick)) {
            let Some(query) = self.open.get_mut(&wanted) else { continue };
            query.lots.retain(|&lot| lot != reply.lot);
            if query.lots.is_empty() {
                self.conclude(wanted, Finding::Absent, context.now, connections);
            }
        }
    }

    pub fn hear_archive(
        &mut self,
        now: Time,
        (from, reply): (Address, EarlierReply),
        layout: Layout,
        connections: &mut Connections,
    ) {
        tell(self.earlier.hear(from, reply, layout), now, connections);
    }

    pub fn wake(
        &mut self,
        now: Time,
        (layout, assignment): (Layout, &Assignment),
        context: &Context,
        connections: &mut Connections,
        out: &mut Out,
    ) {
        tell(self.earlier.wake(now, layout, out), context.now, connections);
        if self.open.is_empty() || now < self.next_batch {
            return;
        }
        self.next_batch = now + BATCH_EVERY;
        let (mut batches, mut stale) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (&wanted, query) in &mut self.open {
            let nodes = match query.batches {
                0 => 1,
                ASK_AGAIN_AT => usize::MAX,
                _ => 0,
            };
            for (lot, assigned) in query.lots.iter().filter_map(|&lot| Some((lot, assignment.of(lot)?))) {
                assigned
                    .nodes()
                    .take(nodes)
                    .for_each(|node| batches.entry((node, lot)).or_default().push(wanted));
            }
            if query.batches == ASK_AGAIN_AT {
                for &(lot, node) in self.former.keys().filter(|(lot, _)| query.lots.contains(lot)) {
                    batches.entry((node, lot)).or_default().push(wanted);
                }
            }
            query.batches += 1;
            stale.extend((query.batches > GIVE_UP_AT).then_some(wanted));
        }
        for ((node, lot), wanted) in batches {
            out.send(Address::Sim(node), ExactQuery { lot, wanted });
        }
        stale
            .into_iter()
            .for_each(|wanted| self.conclude(wanted, Finding::TryAgain, context.now, connections));
    }

    fn conclude(
        &mut self,
        wanted: (Tick, BodyId),
        finding: Finding,
        now: Time,
        connections: &mut Connections,
    ) {
        tell(
            Vec::from_iter(self.open.remove(&wanted).map(|it| (wanted, finding, it.askers))),
            now,
            connections,
        );
    }
}

fn tell(concluded: Concluded, now: Time, connections: &mut Connections) {
    for ((tick, body), finding, askers) in concluded {
        for asker in askers {
            if let Some(mut player) = connections.players.get(asker) {
                player.reply(now, Down::Exact { tick, body, finding }, &mut connections.outgoing);
            }
        }
    }
}

/// Not to have heard of a tick proves nothing, since another gate may have. Only an open window does.
fn is_still_open(now: Time, tick: Tick, context: &Context) -> bool {
    let Some(schedule) = context.config.as_ref().map(|it| it.terms.schedule) else { return false };
    let Some((latest, heard)) = context.announcements.latest_heard() else { return false };
    // A clock by which a tick was final before its window had closed is behind, or is not the schedule's.
    let clock_agrees = schedule.window_closes(latest) <= heard;
    // A schedule does not date the ticks before its own.
    clock_agrees && tick >= schedule.tick && now < schedule.window_closes(tick)
}
