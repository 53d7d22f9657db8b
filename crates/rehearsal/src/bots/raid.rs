//! The abuses that take connections of their own, by the hundred. One thread makes them all, beside the
//! abusers' ordinary play.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use quayside_client::transport::{ConnectionId, Event, Hub, Transport};
use quayside_wire::{Area, MAX_BATCH, MAX_DATAGRAM, Seat, Time, Up};

use super::abuse::FORGED_TICKET;
use super::role::Role;
use super::{Clock, Performance};
use crate::scenario::{Abuse, Deed, Line};

/// On one computer a raid comes from another network than the crowd's, as it would in life.
const RAIDERS_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 66, 1);
/// Each may be an open file.
const MOST_CONNECTIONS: usize = 6_000;
const TURN: Duration = Duration::from_millis(5);
/// A thread that is behind gives up what it owes beyond this, rather than stop reading.
const MOST_DIALS_IN_A_TURN: u32 = 8;

/// One cue of one player.
struct Raider {
    abuse: Abuse,
    during: Range<Time>,
    gate: usize,
    ticket: String,
    dial_every: Duration,
    next_dial: Time,
    dials: u32,
}

pub struct Raid<'a> {
    performance: &'a Performance,
    raiders: Vec<Raider>,
    /// Whose each connection is, and whether it has something to say.
    connections: BTreeMap<ConnectionId, (usize, bool)>,
    last_seat: u16,
}

/// How often an abuse opens a connection, if it does.
fn dial_every(abuse: Abuse) -> Option<Duration> {
    let per_s = match abuse {
        Abuse::Pester | Abuse::Hoard | Abuse::Knock => 20,
        Abuse::Idle => 200,
        _ => return None,
    };
    Some(Duration::from_secs(1) / per_s)
}

impl<'a> Raid<'a> {
    /// None if no cue of these roles calls for one.
    pub fn new(performance: &'a Performance, roles: &[Role]) -> Option<Raid<'a>> {
        let Performance { scenario, start, issuer, gates, .. } = performance;
        let raider = |role: &Role, cue: usize| {
            let cue = scenario.crowds[role.crowd].cues[cue];
            let Deed::Line(Line::Abuse(abuse)) = cue.deed else { return None };
            let ends = cue.lasts.map_or(scenario.duration, |lasts| scenario.duration.min(cue.at + lasts));
            Some(Raider {
                abuse,
                dial_every: dial_every(abuse)?,
                during: *start + cue.at..*start + ends,
                gate: role.first_gate(gates.len()),
                ticket: issuer.issue(&role.ticket(Area::Anywhere, Time::NEVER)),
                next_dial: *start + cue.at + role.phase,
                dials: 0,
            })
        };
        let raiders = Vec::from_iter(
            roles.iter().flat_map(|role| role.cues.iter().filter_map(move |&cue| raider(role, cue))),
        );
        (!raiders.is_empty()).then(|| Raid {
            performance,
            raiders,
            connections: BTreeMap::new(),
            last_seat: 0,
        })
    }

    pub fn perform(mut self, clock: Clock) -> io::Result<()> {
        let mut hub = Hub::dialling(&self.performance.trust)?;
        if self.performance.gates.iter().all(|gate| gate.address.is_ipv4() && gate.address.ip().is_loopback())
        {
            hub.dial_from(RAIDERS_ADDRESS.into());
        }
        let mut opened = 0;
        while self.raiders.iter().any(|raider| clock.now() < raider.during.end) {
            self.dial(clock.now(), &mut hub)?;
            self.speak(clock.now(), &mut hub);
            hub.flush();
            std::thread::sleep(TURN);
            hub.wait(Duration::ZERO)?;
            hub.receive(|id, event| match event {
                Event::Opened => {
                    opened += 1;
                    self.connections.entry(id).and_modify(|(_, speaks)| *speaks = true);
                }
                Event::Closed(_) => _ = self.connections.remove(&id),
                Event::Message(..) => {}
            });
        }
        let dials: u32 = self.raiders.iter().map(|raider| raider.dials).sum();
        tracing::info!("abusers dialled {dials} connections of their own, of which {opened} opened");
        match opened {
            0 if dials > 0 => {
                Err(io::Error::other("no connection of the abusers opened, so their cues proved nothing"))
            }
            _ => Ok(()),
        }
    }

    fn dial(&mut self, now: Time, hub: &mut Hub) -> io::Result<()> {
        for (index, raider) in self.raiders.iter_mut().enumerate() {
            raider.next_dial = raider.next_dial.max(now - raider.dial_every * MOST_DIALS_IN_A_TURN);
            while raider.next_dial <= now
                && raider.during.contains(&now)
                && self.connections.len() < MOST_CONNECTIONS
            {
                raider.next_dial = raider.next_dial + raider.dial_every;
                raider.dials += 1;
                let transport = [Transport::WebSocket, Transport::WebTransport][raider.dials as usize % 2];
                let id = hub.dial(&self.performance.gates[raider.gate], transport)?;
                // So that our own end lets it all out.
                hub.admit(id, 100);
                self.connections.insert(id, (index, false));
            }
        }
        Ok(())
    }

    fn speak(&mut self, now: Time, hub: &mut Hub) {
        let over = self.connections.extract_if(.., |_, (index, _)| now >= self.raiders[*index].during.end);
        over.for_each(|(id, _)| hub.close(id, "the cue is over"));
        for (&id, (index, speaks)) in self.connections.iter_mut().filter(|(_, (_, speaks))| *speaks) {
            let Raider { abuse, ticket, .. } = &self.raiders[*index];
            let mut stand_by = |ticket: &str, out: &mut Vec<u8>| {
                self.last_seat = self.last_seat.wrapping_add(1);
                Up::StandBy { ticket }.encode(Seat(self.last_seat), out);
            };
            let ping = |out: &mut Vec<u8>| Up::Ping { echo: 0 }.encode(Seat(0), out);
            match abuse {
                Abuse::Pester => send(hub, id, 128 << 10, ping),
                Abuse::Hoard => {
                    send(hub, id, 48 << 10, |out| stand_by(ticket, out));
                    send(hub, id, 128 << 10, ping);
                }
                Abuse::Knock => {
                    send(hub, id, 1 << 10, |out| stand_by(&FORGED_TICKET, out));
                    send(hub, id, 1 << 10, |out| stand_by("", out));
                }
                _ => {}
            }
            *speaks = *abuse == Abuse::Knock;
        }
    }
}

/// Sends about `bytes` of messages, in packets as long as the transport takes.
fn send(hub: &mut Hub, id: ConnectionId, bytes: usize, mut write: impl FnMut(&mut Vec<u8>)) {
    let longest = bytes.min(if id.transport() == Transport::WebSocket { MAX_BATCH } else { MAX_DATAGRAM });
    for _ in 0..bytes / longest {
        let (mut packet, mut whole) = (Vec::new(), 0);
        while packet.len() <= longest {
            whole = packet.len();
            write(&mut packet);
        }
        hub.send(id, &packet[..whole]);
    }
}
