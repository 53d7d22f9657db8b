//! Where the worst few inputs waited, and who sent the fullest seconds. It judges nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::{Address, Event};
use quayside_wire::{TICK, Time};
use quayside_world::{BodyId, Tick};

use super::waits::Waits;
use super::walk::{Frame, Walk};
use super::{Evidence, finality, millis};
use crate::record::{FullSecond, WaitingInput, Worst};
use crate::report::{Excess, FrameTrace, InputTrace, WorstCases};

/// Of each kind, and each from another second, so that one stall does not fill the list.
const CASES: usize = 6;
const MOST_FRAMES: u64 = 12;
const MOST_THREADS: usize = 4;

/// The inputs that were missing longest, each with its body's lot once the walk has come to its tick.
pub struct MissingInputs(Vec<(WaitingInput, Option<LotId>)>);

impl MissingInputs {
    pub fn new(evidence: &Evidence) -> MissingInputs {
        MissingInputs(worst_inputs(evidence, |it| it.longest_missing).map(|input| (input, None)).collect())
    }

    pub fn observe(&mut self, frame: &Frame) {
        for (input, lot) in self.0.iter_mut().filter(|(input, _)| input.stamp == frame.tick()) {
            let place = frame.after.bodies.binary_search_by_key(&input.body, |body| body.id);
            *lot = place.ok().map(|place| frame.after.owned_bodies[place].lot);
        }
    }
}

fn worst_inputs(
    evidence: &Evidence,
    kind: fn(&Worst) -> Option<WaitingInput>,
) -> impl Iterator<Item = WaitingInput> {
    let measured = evidence.record.seconds.iter().skip(evidence.scenario.warmup.as_secs() as usize);
    let mut inputs = Vec::from_iter(measured.filter_map(|second| kind(&second.worst)));
    inputs.sort_by(|a, b| b.ms.total_cmp(&a.ms));
    inputs.into_iter().take(CASES)
}

pub fn cases(evidence: &Evidence, walk: &Walk, waits: &Waits) -> WorstCases {
    let tracer = Tracer { evidence, walk, waits };
    let mut full = Vec::from_iter(evidence.record.seconds.iter().flat_map(|it| &it.worst.fullest_second));
    full.sort_by_key(|second| std::cmp::Reverse(second.bytes()));
    WorstCases {
        slowest_answers: worst_inputs(evidence, |it| it.slowest_answer)
            .map(|it| tracer.input(it, None))
            .collect(),
        longest_missing: walk.missing_inputs.0.iter().map(|&(input, lot)| tracer.input(input, lot)).collect(),
        over_the_ceiling: full.into_iter().take(CASES).map(|second| tracer.excess(second)).collect(),
    }
}

struct Tracer<'a> {
    evidence: &'a Evidence,
    walk: &'a Walk<'a>,
    waits: &'a Waits<'a>,
}

impl Tracer<'_> {
    fn input(&self, input: WaitingInput, lot: Option<LotId>) -> InputTrace {
        let WaitingInput { ms, since, body, number, stamp, unread_ms, .. } = input;
        let (evidence, gate) = (self.evidence, self.evidence.gate(input.gate));
        let (shard, span) =
            (evidence.layout.shard_of(body), since..since + Duration::from_secs_f64(ms / 1e3));
        let (frames, nodes) = self.frames(&span, gate, lot);
        let is_on_its_way = |part: Address| match part {
            Address::Log(group, _) => group == Group::Shard(shard),
            _ => Some(part) == gate || nodes.contains(&part),
        };
        let mut kept_waiting = Vec::from_iter(self.waits.losses(std::slice::from_ref(&span), is_on_its_way));
        kept_waiting.sort_by(|a, b| b.share.total_cmp(&a.share));
        kept_waiting.truncate(MOST_THREADS);
        InputTrace {
            ms,
            at_s: evidence.seconds(since),
            body,
            number,
            stamp,
            is_witness: self.is_witness(body),
            gate: gate.map(|gate| gate.to_string()),
            shard: shard.0,
            lot: lot.map(|lot| lot.0),
            unread_ms,
            kept_waiting,
            hindered: finality::hindered(evidence, Group::Shard(shard), span),
            frames,
        }
    }

    /// Those of the ticks in the span and of the next, and the nodes that ran the lot's passes for them.
    fn frames(
        &self,
        span: &Range<Time>,
        gate: Option<Address>,
        lot: Option<LotId>,
    ) -> (Vec<FrameTrace>, Vec<Address>) {
        let calendar = &self.walk.calendar;
        let ticks = calendar.ticks_in(&(span.start - TICK..span.end + TICK));
        let blank = |tick: Tick| FrameTrace {
            tick,
            starts_ms: millis(span.start, calendar.start_of(tick)),
            ..FrameTrace::default()
        };
        let mut frames =
            BTreeMap::from_iter(ticks.into_iter().take(MOST_FRAMES as usize).map(|tick| (tick, blank(tick))));
        let (mut nodes, ms) = (Vec::new(), |span: Duration| span.as_micros() as f64 / 1000.0);
        let raise = |most: &mut Option<f64>, ms: f64| *most = Some(most.map_or(ms, |most| most.max(ms)));
        for (part, at, event) in self.evidence.all_events() {
            match *event {
                Event::RolledBack { frame, lot: its, .. } if Some(its) == lot => {
                    let Some(frame) = frames.get_mut(&frame) else { continue };
                    frame.passes_ms.insert(part.to_string(), millis(span.start, at));
                    nodes.push(part);
                }
                Event::SentFrames { tick, timing } if Some(part) == gate => {
                    let Some(frame) = frames.get_mut(&tick) else { continue };
                    raise(&mut frame.ready_ms, frame.starts_ms + ms(timing.ready));
                    raise(&mut frame.sent_ms, frame.starts_ms + ms(timing.ended));
                    raise(&mut frame.slowest_answer_ms, ms(timing.slowest_answer));
                }
                _ => {}
            }
        }
        (frames.into_values().collect(), nodes)
    }

    fn excess(&self, second: &FullSecond) -> Excess {
        let kbit = |bytes: u32| f64::from(bytes) * 0.008;
        let of_gate = |(gate, bytes): (u16, u32)| Some((self.evidence.gate(gate)?.to_string(), kbit(bytes)));
        let packets_of = |gate: u16| {
            let packets = second.packets.iter().filter(|packet| packet.gate == gate).map(|packet| {
                let held_ms = second.held(packet).map(|held| held.as_millis() as u64);
                (second.ends().since(packet.at).as_millis() as u64, packet.bytes, held_ms)
            });
            Some((self.evidence.gate(gate)?.to_string(), packets.collect()))
        };
        Excess {
            kbit: kbit(second.bytes()),
            ends_s: self.evidence.seconds(second.ends()),
            body: second.body,
            is_witness: self.is_witness(second.body),
            kbit_by_gate: second.bytes_by_gate().into_iter().filter_map(of_gate).collect(),
            packets_by_gate: second.bytes_by_gate().into_keys().filter_map(packets_of).collect(),
        }
    }

    fn is_witness(&self, body: BodyId) -> bool {
        self.evidence.witnesses.iter().flat_map(|record| &record.lives).any(|life| life.body == body)
    }
}
