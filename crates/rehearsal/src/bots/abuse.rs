//! What hostile players send. They write their own packets, as the client library would not.

use std::sync::LazyLock;

use fastrand::Rng;
use quayside_wire::{
    Area, MAX_DATAGRAM, MAX_LEAD_TICKS, PlayerId, Purpose, Seat, SessionId, Stamped, Ticket, TicketIssuer,
    Time, Up, VERSION,
};
use quayside_world::{BodyId, InputNumber, Intent, TICKS_PER_SECOND, Tick};

use crate::scenario::Abuse;

const FLOOD_PER_S: u64 = 1000;
/// Of sixty inputs each: all that a gate takes from a player at once.
pub const PACKETS_IN_A_BURST: u32 = 5;

/// The first player's ticket, signed with a key that is not the venue's.
pub static FORGED_TICKET: LazyLock<String> = LazyLock::new(|| {
    let ticket = Ticket::new(PlayerId(1), Area::Anywhere, Time::NEVER);
    TicketIssuer::from_secret([7; 32]).issue(&ticket)
});

/// Whether these abuses need inputs that the client library would not number or stamp so.
pub fn writes_own_inputs(abuses: &[Abuse]) -> bool {
    abuses.iter().any(|abuse| matches!(abuse, Abuse::Flood | Abuse::Future | Abuse::Stale | Abuse::Rehello))
}

/// How many inputs a flood has in this tick.
pub fn flood_in(tick: Tick) -> u64 {
    let by = |tick: Tick| tick.0 * FLOOD_PER_S / TICKS_PER_SECOND;
    by(tick.next()) - by(tick)
}

/// The wrong stamps run from just out of bounds to the ends of time.
pub fn stamp(abuses: &[Abuse], present: Tick, rng: &mut Rng) -> Tick {
    let far = 2 * MAX_LEAD_TICKS + (rng.u64(..) >> rng.u32(1..64));
    match (abuses.contains(&Abuse::Future), abuses.contains(&Abuse::Stale)) {
        (false, false) => present,
        (true, stale) if !stale || rng.bool() => present + far,
        _ => present - far,
    }
}

/// Half of it starts like a real message, so that it gets past the first check.
pub fn garbage(rng: &mut Rng, out: &mut Vec<u8>) {
    out.resize(rng.usize(1..=MAX_DATAGRAM), 0);
    rng.fill(out);
    if let (true, Some((header, rest))) = (rng.bool(), out.split_first_chunk_mut()) {
        let [low, high] = (rest.len() as u16).to_le_bytes();
        *header = [rng.u8(1..8), 0, 0, low, high];
    }
}

pub fn replay(body: BodyId, number: InputNumber, present: Tick, rng: &mut Rng, out: &mut Vec<u8>) {
    let input = Stamped { number, tick: present, intent: any_intent(rng) };
    Up::encode_inputs(Seat(0), body, [input].into_iter(), out);
}

/// Moves a body that joined at about the same time, or takes it out, or comes in as someone else. The
/// forger's own next number is a fair guess at its victim's.
pub fn forge(own: BodyId, next: InputNumber, present: Tick, rng: &mut Rng, out: &mut Vec<u8>) {
    let apart = rng.u32(1..200);
    let body = BodyId(own.0.checked_sub(apart).filter(|_| rng.bool()).unwrap_or(own.0.wrapping_add(apart)));
    match rng.u8(..4) {
        0 => Up::Leave { body }.encode(Seat(0), out),
        1 => {
            let (session, purpose) = (SessionId(1), Purpose::Join);
            Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket: &FORGED_TICKET }
                .encode(Seat(1), out)
        }
        _ => replay(body, InputNumber(next.0 + rng.u32(..100)), present, rng, out),
    }
}

/// The `nth` packet of a burst. Its stamps are long gone, so that the log applies nothing that is not on record.
pub fn scatter(body: BodyId, present: Tick, nth: u32, rng: &mut Rng, out: &mut Vec<u8>) {
    let first = (present.0 as u32 % 100_000 * PACKETS_IN_A_BURST + nth) * 60;
    let input = |place| Stamped { number: InputNumber(place * 64), tick: Tick(1), intent: any_intent(rng) };
    Up::encode_inputs(Seat(0), body, (first..first + 60).map(input), out);
}

pub fn pry(present: Tick, rng: &mut Rng, out: &mut Vec<u8>) {
    for _ in 0..5 {
        Up::AskExact { tick: present - rng.u64(15..60), body: BodyId(rng.u32(..)) }.encode(Seat(0), out);
    }
}

fn any_intent(rng: &mut Rng) -> Intent {
    bytemuck::cast(rng.u32(..))
}
