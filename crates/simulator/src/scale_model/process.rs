//! One part on a core of its own. A turn lasts as long as it really took, plus what its sockets would cost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::permissions::Permissions;
use quayside_cluster::protocol::address::{Group, ShardId};
use quayside_cluster::protocol::delta::Codec;
use quayside_cluster::protocol::message::{MessageTag, Submit};
use quayside_cluster::{Address, Event, Message, Outbox};
use quayside_log::{INPUTS_DECIDED_IN_A_WAKE, Unread};

use super::gate::StandIn;
use super::hollow::hollow;
use super::network::Packet;
use super::parts::{Logic, Turn};
use super::showing::Passes;
use super::{Costs, Plan, Traffic};
use crate::SimRng;
use crate::event_queue::true_time;
use crate::weather::Stolen;

/// Each message has its length before it.
const HEADER: u64 = 4;

pub struct Process {
    pub me: Address,
    pub machine: usize,
    pub counts: Counts,
    pub events: Vec<(Duration, Event)>,
    /// When its last pause ends.
    pub paused_until: Duration,
    logic: Logic,
    /// Of its own thread, and of its workers.
    pub stolen: [Stolen; 2],
    inbox: Vec<Packet>,
    unread: Unread<Submit>,
    permissions: Permissions,
    /// When it wants a turn, or is sent something, and when it can have one.
    wakes: Duration,
    free: Duration,
    /// Steps whose next tick's first half has yet to be paid for. It follows their halos.
    unmoved: u32,
    codec: Codec,
    rng: SimRng,
}

#[derive(Default)]
pub struct Counts {
    /// By its own thread, and by its workers.
    pub spent: [Duration; 2],
    /// To other machines. A write counts for the kind of its first message.
    pub sent: BTreeMap<&'static str, Traffic>,
    /// Those that have sent it inputs.
    pub submitters: BTreeSet<Address>,
}

impl Process {
    pub fn new(me: Address, machine: usize, logic: Logic, stolen: [Stolen; 2], rng: SimRng) -> Process {
        let (counts, events, paused_until, inbox, wakes, free, codec) = Default::default();
        let (unread, permissions) = (Unread::new(INPUTS_DECIDED_IN_A_WAKE), Permissions::new(me));
        Process {
            me,
            machine,
            counts,
            events,
            paused_until,
            logic,
            stolen,
            inbox,
            unread,
            permissions,
            wakes,
            free,
            unmoved: 0,
            codec,
            rng,
        }
    }

    pub fn gate(&self) -> Option<&StandIn> {
        if let Logic::Gate(gate) = &self.logic { Some(gate) } else { None }
    }

    pub fn leads(&self, shard: ShardId) -> bool {
        matches!((self.me, &self.logic), (Address::Log(group, _), Logic::Log(replica, _))
            if group == Group::Shard(shard) && replica.part.leads())
    }

    pub fn passes(&self) -> Option<&Passes> {
        if let Logic::Sim(.., passes) = &self.logic { Some(passes) } else { None }
    }

    pub fn gate_mut(&mut self) -> Option<&mut StandIn> {
        if let Logic::Gate(gate) = &mut self.logic { Some(gate) } else { None }
    }

    pub fn reset_counts(&mut self) {
        self.counts = Counts::default();
        self.gate_mut()
            .into_iter()
            .for_each(|gate| (gate.seen.answers, gate.seen.showing) = Default::default());
    }

    pub fn pause(&mut self, pause: Range<Duration>) {
        self.paused_until = pause.end;
        self.stolen.iter_mut().for_each(|stolen| stolen.add(pause.clone()));
    }

    pub fn take(&mut self, packet: Packet) {
        self.wakes = self.wakes.min(packet.at);
        self.inbox.push(packet);
    }

    pub fn next_turn(&self) -> Duration {
        self.wakes.max(self.free)
    }

    /// Takes the turns that begin before `end`, and returns what they write.
    pub fn run_until(&mut self, end: Duration, costs: &Costs, plan: &Plan) -> Vec<Packet> {
        let mut packets = Vec::new();
        loop {
            self.free = self.stolen[0].next_free(self.next_turn().min(end).max(self.free));
            if self.next_turn() >= end {
                return packets;
            }
            let inbox = self.read(costs);
            let (at, workers_stolen) = (self.free, &self.stolen[1]);
            let mut turn =
                Turn { at, inbox, costs, workers_stolen, out: Outbox::default(), spent: Default::default() };
            let wakes = self.logic.turn(&mut turn, &mut self.rng).since(true_time(Duration::ZERO));
            let Turn { out, spent: [own, by_workers], .. } = turn;
            let steps = out.events.iter().filter(|it| matches!(it, Event::Stepped { .. })).count() as u32;
            self.spend(own + costs.step * steps / 4);
            self.counts.spent[1] += by_workers;
            self.unread.set_pressed(self.logic.is_pressed());
            let wakes = if self.unread.is_due() { at } else { wakes };
            self.wakes = self.inbox.iter().map(|it| it.at).fold(wakes, Duration::min);
            self.events.extend(out.events.into_iter().map(|event| (self.free, event)));
            let has_halos = out.messages.iter().any(|(_, it)| matches!(it, Message::Halo(_)));
            self.write(out.messages, costs, plan, &mut packets);
            self.unmoved += steps;
            if has_halos {
                let steps = std::mem::take(&mut self.unmoved);
                self.spend(costs.step * steps * 3 / 4);
            }
        }
    }

    fn spend(&mut self, work: Duration) {
        self.counts.spent[0] += work;
        self.free = self.stolen[0].after(self.free, work);
    }

    fn read(&mut self, costs: &Costs) -> Vec<(Address, Message)> {
        let (now, mut inbox) = (self.free, Vec::new());
        let packets = Vec::from_iter(self.inbox.extract_if(.., |it| it.at <= now));
        let ((), decoding) = costs.time(|| {
            for (from, frame) in packets.iter().flat_map(|it| it.frames.iter().map(|frame| (it.from, frame)))
            {
                let message = postcard::from_bytes(frame).expect("it was encoded here");
                match self.permissions.check(now, from, message) {
                    Ok(Message::Submit(submit)) => self.unread.add(now, from, submit),
                    permitted => inbox.extend(permitted.ok().map(|message| (from, message))),
                }
            }
            self.unread.read(now, &mut inbox);
        });
        let peers = BTreeSet::from_iter(packets.iter().map(|it| it.from));
        let bytes = packets.iter().map(|it| it.bytes).sum();
        self.spend(costs.turn + costs.read * peers.len() as u32 + costs.of_bytes(bytes) + decoding);
        let submits = inbox.iter().filter(|(_, message)| matches!(message, Message::Submit(_)));
        self.counts.submitters.extend(submits.map(|&(gate, _)| gate));
        inbox
    }

    /// As the mesh does: a broadcast is encoded once, and then there is one write for each peer, the log's first.
    fn write(
        &mut self,
        messages: Vec<(Address, Message)>,
        costs: &Costs,
        plan: &Plan,
        sent: &mut Vec<Packet>,
    ) {
        let encode = |message: &Message| postcard::to_stdvec(message).expect("every message can be encoded");
        let (mut writes, mut places) = (Vec::<Packet>::new(), BTreeMap::new());
        for copies in messages.chunk_by(|(_, one), (_, other)| one == other) {
            let (frame, encoding) = costs.time(|| encode(&copies[0].1));
            self.spend(encoding);
            let (kind, _) = postcard::take_from_bytes::<MessageTag>(&frame).expect("it begins with its tag");
            let bytes = HEADER + frame.len() as u64;
            let frame = Arc::<[u8]>::from(match &copies[0].1 {
                Message::Scene(scene) => encode(&hollow(scene, &mut self.codec).into()),
                _ => frame,
            });
            for &(to, _) in copies {
                let place = *places.entry(to).or_insert(writes.len());
                if plan.machine_of(to) != self.machine {
                    let writes = (place == writes.len()).into();
                    *self.counts.sent.entry(kind.name()).or_default() +=
                        Traffic { messages: 1, writes, bytes };
                }
                if place == writes.len() {
                    writes.push(Packet { at: self.free, from: self.me, to, frames: Vec::new(), bytes: 0 });
                }
                writes[place].frames.push(frame.clone());
                writes[place].bytes += bytes;
            }
        }
        writes.sort_by_key(|packet| !matches!(packet.to, Address::Log(..)));
        for packet in writes {
            self.spend(costs.write + costs.of_bytes(packet.bytes));
            sent.push(Packet { at: self.free, ..packet });
        }
    }
}
