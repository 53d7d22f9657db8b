//! A small, restless crowd, on the real client's sessions. They run about, so that islands merge and split and
//! bodies change hands, and they change gates, leave and come back.

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_client::{Event, Session};
use quayside_cluster::Address;
use quayside_cluster::address::GateId;
use quayside_cluster::gate::ConnectionId;
use quayside_wire::{Area, PlayerId, Seat, Ticket, TicketIssuer, Time};
use quayside_world::{BodyId, Intent, Stance, Tick};
use rand::RngExt;

use crate::agenda::{Agenda, Happening};
use crate::network::{Link, up_to};
use crate::oracle::Oracle;
use crate::service::Service;
use crate::{Breach, Dice, Script, narrate};

/// A connection's id is its player's index, and above that how many connections they have had.
const INDEX_BITS: u32 = 16;
const BETWEEN_ACTS: Duration = Duration::from_millis(250);

pub struct Players {
    all: Vec<Player>,
    gates: u16,
    acting: bool,
    narrate: bool,
}

struct Player {
    session: Session,
    link: Link,
    gate: GateId,
    connection: ConnectionId,
    heading: u8,
    last_final: Tick,
    /// When they next act, or try the door again.
    act_at: Duration,
    /// They have been turned away, or have left, and not yet tried again.
    outside: bool,
    turn_at: Option<Duration>,
    service: Service,
    /// When a fault struck their gate, and which that was, until they are through another.
    stranded: Option<(Duration, GateId)>,
    slowest_return: Duration,
}

impl Players {
    pub fn new(script: &Script, issuer: &TicketIssuer, agenda: &mut Agenda, dice: &mut Dice) -> Players {
        let player = |index: usize| {
            let ticket =
                Ticket { player: PlayerId(index as u64), area: Area::Anywhere, expires: Time(1 << 52) };
            let delay = Duration::from_millis(15) + up_to(Duration::from_millis(285), dice);
            let comes = up_to(Duration::from_secs(2), dice);
            agenda.at(comes, Happening::PlayerTurn(index));
            Player {
                session: Session::new(&issuer.issue(&ticket)),
                link: Link {
                    delay,
                    jitter: Duration::from_millis(15),
                    loss: 0.02,
                    duplicate: 0.01,
                    stray: 0.002,
                },
                gate: GateId(index as u16 % script.gates),
                connection: ConnectionId(index as u64),
                heading: dice.random(),
                last_final: Tick::OPENING,
                act_at: comes,
                outside: false,
                turn_at: Some(comes),
                service: Service::Served,
                stranded: None,
                slowest_return: Duration::ZERO,
            }
        };
        Players {
            all: (0..script.players).map(player).collect(),
            gates: script.gates,
            acting: true,
            narrate: script.narrate,
        }
    }

    pub fn link_of(&self, connection: ConnectionId) -> Link {
        self.all[index_of(connection)].link
    }

    /// A player who is changing gates anyway is not timed.
    pub fn lose_gates(&mut self, now: Duration, victims: &BTreeSet<Address>) {
        let hit = |player: &&mut Player| {
            player.session.is_seated() && victims.contains(&Address::Gate(player.gate))
        };
        self.all.iter_mut().filter(hit).for_each(|player| player.stranded = Some((now, player.gate)));
    }

    /// The longest from a fault of a player's gate to their next welcome.
    pub fn slowest_return(&self) -> Duration {
        self.all.iter().map(|player| player.slowest_return).max().unwrap_or_default()
    }

    pub fn await_service(&mut self) {
        self.all.iter_mut().for_each(|player| player.service = Service::Untried);
    }

    /// A venue that refuses every input, or shows nothing, has answered everyone and has not recovered.
    pub fn unserved(&self) -> Option<String> {
        let (index, player) = self.all.iter().enumerate().find(|(_, one)| one.service != Service::Served)?;
        Some(format!("player {index} is not playing again, and has got as far as {:?}", player.service))
    }

    pub fn stop_acting(&mut self) {
        self.acting = false;
    }

    pub fn unsettled(&self) -> Option<String> {
        let waiting = self.all.iter().filter(|player| player.session.unanswered() > 0).count();
        (waiting > 0).then(|| format!("{waiting} players still have inputs with no answer"))
    }

    pub fn turn(&mut self, index: usize, agenda: &mut Agenda, oracle: &mut Oracle, dice: &mut Dice) {
        let (now, player) = (agenda.now, &mut self.all[index]);
        if player.turn_at.take_if(|booked| *booked == now).is_none() {
            return;
        }
        if now >= player.act_at {
            player.act_at = now + up_to(BETWEEN_ACTS, dice);
            if self.acting {
                player.act(now, oracle, dice);
            }
        }
        if player.session.needs_gate(now) {
            player.gate = GateId((player.gate.0 + 1) % self.gates);
            player.connection.0 += 1 << INDEX_BITS;
            player.session.connected(now);
            narrate(
                self.narrate,
                now,
                format_args!("player-{index} turns to {}", Address::Gate(player.gate)),
            );
        }
        let mut packet = Vec::new();
        while player.session.transmit(now, Seat(0), &mut packet) {
            let (gate, connection) = (Address::Gate(player.gate), player.connection);
            for delay in player.link.copies(dice) {
                agenda.after(delay, Happening::Up { gate, connection, packet: packet.clone() });
            }
            packet.clear();
        }
        player.book(index, agenda);
    }

    pub fn receive(
        &mut self,
        connection: ConnectionId,
        packet: &[u8],
        agenda: &mut Agenda,
        oracle: &mut Oracle,
    ) -> Result<(), Breach> {
        let (index, now) = (index_of(connection), agenda.now);
        let player = &mut self.all[index];
        if player.connection != connection {
            return Ok(());
        }
        let (body, mut events) = (player.session.body(), Vec::new());
        let read = player.session.receive(now, packet, |event| events.push(event));
        read.map_err(|why| Breach::new(11, format!("a gate sent a malformed packet: {why:?}")))?;
        for event in events {
            match &event {
                Event::TurnedAway { .. } | Event::Left(_) | Event::Ended { .. } => player.outside = true,
                Event::Move { .. } => player.session.disconnected(),
                Event::Frame(frame) => {
                    let finals = frame.scenes().filter(|scene| scene.is_final()).map(|scene| scene.tick);
                    player.last_final = finals.fold(player.last_final, Tick::max);
                }
                _ => {}
            }
            let is_news = !matches!(event, Event::Frame(_) | Event::Answered { .. } | Event::Exact { .. });
            narrate(self.narrate && is_news, now, format_args!("player-{index} {event:?}"));
            player.service = player.service.after(&event);
            if let Some((since, _)) =
                player.stranded.take_if(|_| matches!(event, Event::Resumed | Event::Left(_)))
            {
                player.slowest_return = player.slowest_return.max(now - since);
            }
            oracle.told(now, PlayerId(index as u64), body, &event)?;
        }
        // An ending leaves the body in the venue, and its answers can be had only by joining again.
        if player.outside && player.session.unanswered() > 0 {
            player.outside = false;
            player.session.join(now);
        }
        player.book(index, agenda);
        Ok(())
    }
}

impl Player {
    fn act(&mut self, now: Duration, oracle: &mut Oracle, dice: &mut Dice) {
        match dice.random_range(0..400) {
            ..100 if self.outside => {
                self.outside = false;
                self.session.join(now);
            }
            0 => self.session.leave(now),
            1..3 => {
                // Whoever hangs up on a sound gate may well turn back to the failed one, by their own choice.
                self.stranded.take_if(|(_, failed)| *failed != self.gate);
                self.session.disconnected();
            }
            3..12 => {
                let body = BodyId(dice.random_range(0..50));
                self.session.ask_exact(self.last_final - dice.random_range(0..30), body);
            }
            _ => {
                let intent = self.whim(dice);
                if let (Ok(acted), Some(body)) = (self.session.act(now, intent), self.session.body()) {
                    oracle.acted(body, acted.input);
                    if self.service == Service::Untried {
                        self.service = Service::Acted(acted.input.number);
                    }
                }
            }
        }
    }

    fn whim(&mut self, dice: &mut Dice) -> Intent {
        if dice.random_ratio(1, 10) {
            self.heading = dice.random();
        }
        let intent = Intent::new(Stance::Walk, self.heading, dice.random());
        if dice.random_ratio(1, 3) { Intent { deeds: dice.random(), ..intent } } else { intent }
    }

    fn book(&mut self, index: usize, agenda: &mut Agenda) {
        let at = self.session.next_wake().min(self.act_at).max(agenda.now + Duration::from_micros(100));
        if self.turn_at.is_none_or(|booked| at < booked) {
            self.turn_at = Some(at);
            agenda.at(at, Happening::PlayerTurn(index));
        }
    }
}

fn index_of(connection: ConnectionId) -> usize {
    (connection.0 % (1 << INDEX_BITS)) as usize
}
