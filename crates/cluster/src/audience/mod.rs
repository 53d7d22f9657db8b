//! A sim node's side of what players see: which gate wants which bodies, and sending them.
//!
//! It runs on the final lane's thread. So a body is rounded and encoded once however many gates want it,
//! and gates that want most of a lot all get the same shared copy of it.

mod cells;

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{Record, Time, View};
use quayside_world::{Body, BodyId, InputNumber, Tick};

pub use self::cells::{Cells, Tiling};
use crate::address::GateId;
use crate::control::{CastId, LotId};
use crate::message::{Census, Encore, ExactQuery, ExactReply, Interest, Lane, Scene, Tally};
use crate::packed::Packed;
use crate::{Address, Outbox};

/// A gate that has been silent for this long is gone.
const INTEREST_LASTS: Duration = Duration::from_millis(1500);
/// An interest that seems older than the one held, this long after it, is from a gate whose clock was reset.
const OVERTAKES_BY: Duration = Duration::from_millis(150);
/// A body that has gone from a lot's provisional lane is still shown by it, as it was last seen, for this
/// many ticks: its taker may not have it yet. The gate prefers whichever copy is newer.
const LINGER_TICKS: u64 = 10;
const CENSUS_EVERY_TICKS: u64 = 15;
/// Most lots have nobody that a gate wants. Their provisional lanes say so this often, in case a message is
/// lost, and then fall silent.
const EMPTY_SCENES: u8 = 4;

/// What the cluster keeps in the bytes of a [`Record`] that are never sent to a player.
pub trait Notes {
    /// How many ticks older this is than the scene that holds it.
    fn age(&self) -> u8;
    fn aged(self, ticks: u64) -> Self;
    /// The body's last applied input, given any number within 32,767 of it.
    fn last_input(&self, near: InputNumber) -> InputNumber;
}

impl Notes for Record {
    #[inline]
    fn age(&self) -> u8 {
        self.0[15]
    }

    #[inline]
    fn aged(self, ticks: u64) -> Record {
        let more = ticks.min((u8::MAX - self.age()).into());
        Record((u128::from_le_bytes(self.0) + (u128::from(more) << 120)).to_le_bytes())
    }

    fn last_input(&self, near: InputNumber) -> InputNumber {
        let offset = u16::from_le_bytes([self.0[13], self.0[14]]).wrapping_sub(near.0 as u16) as i16;
        InputNumber(near.0.saturating_add_signed(offset.into()))
    }
}

#[inline]
fn record_of(body: &Body) -> Record {
    let view = u128::from_le_bytes(Record::new(View::of(body)).0);
    Record((view | u128::from(body.last_input().0 as u16) << 104).to_le_bytes())
}

#[derive(Debug, Default)]
pub struct Audience {
    /// With when each was heard.
    gates: BTreeMap<GateId, (Time, Interest)>,
    /// Each lot's last provisional scene, whole and by id.
    last_shown: BTreeMap<LotId, (Tick, Packed<Record>)>,
    /// How many provisional scenes in a row have been empty, of the lots that are being shown.
    empty_scenes: BTreeMap<(LotId, GateId), u8>,
}

impl Audience {
    pub fn hear(&mut self, now: Time, gate: GateId, interest: Interest) {
        self.forget_silent_gates(now);
        let overtaken =
            |(heard, held): &(Time, Interest)| interest.made < held.made && now < *heard + OVERTAKES_BY;
        if !self.gates.get(&gate).is_some_and(overtaken) {
            self.gates.insert(gate, (now, interest));
        }
    }

    /// The owner calls this for each final tick as soon as it is stepped, and after each provisional pass.
    /// `bodies` are the lot's own, by id, and may be none.
    #[expect(clippy::too_many_arguments, reason = "they are the fields of a scene")]
    pub fn show<Job>(
        &mut self,
        now: Time,
        lot: LotId,
        cast: CastId,
        tick: Tick,
        lane: Lane,
        bodies: &[Body],
        out: &mut Outbox<Job>,
    ) {
        self.forget_silent_gates(now);
        if self.gates.is_empty() {
            return;
        }
        let records = match lane {
            Lane::Provisional => self.with_lingerers(lot, tick, bodies),
            Lane::Final => bodies.iter().map(record_of).collect(),
        };
        let mut cells = Tiled::default();
        for (&gate, (_, interest)) in &self.gates {
            let wanted = if lane == Lane::Final { &interest.finals } else { &interest.provisional };
            let cells = cells.get(wanted.tiling, |tiling| cells_of(&records, tiling));
            let records = select(&records, cells, wanted, &interest.seeking);
            if lane == Lane::Provisional {
                let empty = self.empty_scenes.entry((lot, gate)).or_default();
                *empty = if records.is_empty() { empty.saturating_add(1) } else { 0 };
                if *empty > EMPTY_SCENES {
                    continue;
                }
            }
            out.send(Address::Gate(gate), Scene { lot, cast, tick, lane, records });
        }
        if lane == Lane::Final && (tick + u64::from(lot.0)).0.is_multiple_of(CENSUS_EVERY_TICKS) {
            self.send_census(lot, tick, bodies, out);
        }
    }

    /// Shows one gate a final tick that it has missed. An understudy may do this too.
    pub fn encore<Job>(
        &self,
        gate: GateId,
        Encore { lot, tick }: Encore,
        bodies: &[Body],
        out: &mut Outbox<Job>,
    ) {
        let Some((_, Interest { finals, seeking, .. })) = self.gates.get(&gate) else { return };
        let records: Packed<_> = bodies.iter().map(record_of).collect();
        let records = select(&records, &cells_of(&records, finals.tiling), finals, seeking);
        out.send(
            Address::Gate(gate),
            Scene { lot, cast: CastId::default(), tick, lane: Lane::Final, records },
        );
    }

    /// Answers a gate's query. `history` gives a lot's own bodies in a final tick, by id, if this node has
    /// them. An understudy may answer too.
    pub fn answer<'a, Job>(
        gate: GateId,
        ExactQuery { lot, wanted }: ExactQuery,
        history: impl Fn(LotId, Tick) -> Option<&'a [Body]>,
        out: &mut Outbox<Job>,
    ) {
        let mut reply = ExactReply { lot, found: Vec::new(), absent: Vec::new() };
        for (tick, body) in wanted {
            let Some(bodies) = history(lot, tick) else { continue };
            match bodies.binary_search_by_key(&body, |body| body.id) {
                Ok(at) => reply.found.push((tick, vec![bodies[at]].into())),
                Err(_) => reply.absent.push((tick, body)),
            }
        }
        out.send(Address::Gate(gate), reply);
    }

    fn forget_silent_gates(&mut self, now: Time) {
        self.gates.retain(|_, (heard, _)| now < *heard + INTEREST_LASTS);
    }

    fn with_lingerers(&mut self, lot: LotId, tick: Tick, bodies: &[Body]) -> Packed<Record> {
        self.last_shown.retain(|_, (shown, _)| tick.since(*shown) <= LINGER_TICKS);
        self.empty_scenes
            .retain(|(lot, gate), _| self.last_shown.contains_key(lot) && self.gates.contains_key(gate));
        let (shown, before) = self.last_shown.remove(&lot).unwrap_or_default();
        let before = before.iter().map(|record| record.aged(tick.since(shown)));
        let mut before = before.filter(|record| u64::from(record.age()) <= LINGER_TICKS).peekable();

        let mut records = Vec::with_capacity(bodies.len());
        for body in bodies {
            while let Some(old) = before.next_if(|old| old.body() <= body.id) {
                records.extend((old.body() < body.id).then_some(old));
            }
            records.push(record_of(body));
        }
        records.extend(before);
        let records = Packed::from(records);
        self.last_shown.insert(lot, (tick, records.clone()));
        records
    }

    fn send_census<Job>(&self, lot: LotId, tick: Tick, bodies: &[Body], out: &mut Outbox<Job>) {
        let mut tallies = Tiled::default();
        for (&gate, (_, Interest { coarse, .. })) in &self.gates {
            let tallies = tallies.get(*coarse, |tiling| tally(tiling, bodies)).clone();
            out.send(Address::Gate(gate), Census { lot, tick, coarse: *coarse, tallies });
        }
    }
}

/// Something that depends on a tiling. All gates use the same one, except while the venue changes.
#[derive(Default)]
struct Tiled<T>(Option<Tiling>, T);

impl<T> Tiled<T> {
    fn get(&mut self, tiling: Tiling, make: impl FnOnce(Tiling) -> T) -> &T {
        if self.0 != Some(tiling) {
            *self = Tiled(Some(tiling), make(tiling));
        }
        &self.1
    }
}

fn cells_of(records: &[Record], tiling: Tiling) -> Vec<usize> {
    records.iter().map(|record| tiling.cell(record.at())).collect()
}

/// The records in the wanted cells, and those that are sought, by id. Or all, if that is hardly more.
fn select(records: &Packed<Record>, cells: &[usize], wanted: &Cells, seeking: &[BodyId]) -> Packed<Record> {
    let count = cells.iter().filter(|&&cell| wanted.has(cell)).count();
    if count * 8 >= records.len() * 7 {
        return records.clone();
    }
    let mut selected = Vec::new();
    if count > 0 {
        selected.resize(count + 1, Record::default());
        let mut next = 0;
        for (record, &cell) in records.iter().zip(cells) {
            selected[next] = *record;
            next += usize::from(wanted.has(cell));
        }
        selected.truncate(count);
    }
    let sought = seeking.iter().filter_map(|id| records.binary_search_by_key(id, Record::body).ok());
    selected.extend(sought.filter(|&at| !wanted.has(cells[at])).map(|at| records[at]));
    if selected.len() > count {
        selected.sort_by_key(Record::body);
    }
    selected.into()
}

fn tally(tiling: Tiling, bodies: &[Body]) -> Packed<Tally> {
    let mut tallies: Vec<_> =
        (0..tiling.cells() as u32).map(|cell| Tally { cell, ..Tally::default() }).collect();
    for body in bodies {
        let Some(tally) = tallies.get_mut(tiling.cell(View::steps(body.place()))) else { continue };
        let [east, north, _] = body.velocity();
        tally.bodies += 1;
        tally.flow = [tally.flow[0] + east, tally.flow[1] + north];
    }
    tallies.into_iter().filter(|tally| tally.bodies > 0).collect()
}

#[cfg(test)]
mod tests {
    use quayside_world::{Place, units};

    use super::*;

    #[test]
    fn a_lot_with_nobody_for_a_gate_says_so_and_falls_silent_until_it_has() {
        let at = |metres| Place { x: units(metres), y: units(metres) };
        let tiling = Tiling::of(at(100.0), 1000);
        let cells = Cells::covering(tiling, [(View::steps(at(10.0)), 100)].into_iter());
        let (made, seeking) = Default::default();
        let mut audience = Audience::default();
        let interest = Interest { made, provisional: cells.clone(), finals: cells, seeking, coarse: tiling };
        audience.hear(made, GateId(0), interest);

        let mut scenes_in = |ticks: std::ops::Range<u64>, lane, metres| {
            let (bodies, mut out) = ([Body::arrive(BodyId(1), at(metres))], Outbox::<()>::default());
            ticks.for_each(|tick| {
                audience.show(made, LotId(0), CastId(1), Tick(tick), lane, &bodies, &mut out)
            });
            out.messages.iter().filter(|(_, message)| matches!(message, crate::Message::Scene(_))).count()
        };
        assert_eq!(scenes_in(0..10, Lane::Provisional, 90.0), usize::from(EMPTY_SCENES));
        assert_eq!(scenes_in(0..10, Lane::Final, 90.0), 10);
        assert_eq!(scenes_in(10..20, Lane::Provisional, 10.0), 10);
        assert_eq!(scenes_in(20..30, Lane::Provisional, 90.0), usize::from(EMPTY_SCENES));
        // It has not been the owner for a while, and the gate may hold another's scene.
        assert_eq!(scenes_in(60..70, Lane::Provisional, 90.0), usize::from(EMPTY_SCENES));
    }
}
