//! Keeps a long queue at a running venue that is full or closed, so that its cost can be measured:
//!
//! `cargo run --release --example long_queue -- --config show/cluster.toml --players 500000`
//!
//! To fill the queue quickly, players take their places over shared connections. From then on each is a real session, with
//! a connection and a handshake of its own whenever it is due. Each first comes back after a random share of the time
//! that it was told, as in a queue that has stood for long.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use quayside_client::transport::{self, ConnectionId, Hub, Route, Transport};
use quayside_client::{ConnectionAction, Session};
use quayside_host::keys::certificate;
use quayside_host::{Config, keys};
use quayside_wire::{
    Area, Down, PlayerId, Purpose, Seat, SessionId, Ticket, TicketIssuer, Time, Up, VERSION, envelopes,
};

/// Above any that a scenario uses.
const FIRST_PLAYER: u64 = 1 << 40;
const SEATS: usize = 500;
const REPEAT_AFTER: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Options {
    #[arg(long)]
    config: PathBuf,
    #[arg(long, default_value_t = 500_000)]
    players: u64,
    /// How many come in a second
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    #[arg(long, default_value_t = 100)]
    seconds: u64,
    #[arg(long, default_value_t = 4)]
    threads: u64,
}

#[derive(Debug, Default)]
struct Counts {
    placed: u64,
    last_placed: Duration,
    slowest_answer: Duration,
    refused: u64,
    handshakes: u64,
    gates_given_up: u64,
}

/// One thread's players, each known by the index of their ticket.
struct Crowd {
    hub: Hub,
    gates: Vec<Route>,
    issuer: TicketIssuer,
    tickets: Vec<String>,
    shared: Vec<ConnectionId>,
    /// Each with when they first said hello, and when last.
    unplaced: BTreeMap<(ConnectionId, u16), (usize, Duration, Duration)>,
    away: BinaryHeap<Reverse<(Duration, usize)>>,
    connected: BTreeMap<ConnectionId, (usize, Box<Session>, Duration)>,
    /// One that is not its session's latest does nothing.
    wakes: BinaryHeap<Reverse<(Duration, ConnectionId)>>,
    counts: Counts,
}

impl Crowd {
    fn dial(&mut self) -> std::io::Result<ConnectionId> {
        self.counts.handshakes += 1;
        self.hub
            .dial(&self.gates[self.counts.handshakes as usize % self.gates.len()], Transport::WebTransport)
    }

    fn arrive(&mut self, now: Duration, player: PlayerId) -> anyhow::Result<()> {
        let nth = self.tickets.len();
        if nth.is_multiple_of(SEATS) {
            let connection = self.dial()?;
            self.hub.admit(connection, SEATS as u32);
            self.shared.push(connection);
        }
        self.tickets.push(self.issuer.issue(&Ticket::new(player, Area::Anywhere, Time::NEVER)));
        let seat = (self.shared[self.shared.len() - 1], (nth % SEATS) as u16);
        self.hub.send(seat.0, &hello(seat.1, &self.tickets[nth]));
        self.unplaced.insert(seat, (nth, now, now));
        Ok(())
    }

    fn hear(&mut self, now: Duration) {
        let Crowd { hub, unplaced, away, connected, wakes, counts, .. } = self;
        hub.receive(|connection, event| match (connected.get_mut(&connection), event) {
            (Some((_, session, wake)), event) => {
                match event {
                    transport::Event::Opened => session.opened(now),
                    transport::Event::Message(packet, _) => _ = session.receive(now, packet, |_| {}),
                    transport::Event::Closed(_) => session.disconnected(),
                }
                *wake = now;
                wakes.push(Reverse((now, connection)));
            }
            (None, transport::Event::Message(packet, _)) => {
                for envelope in envelopes(packet).flatten() {
                    let Ok(Some(answer @ (Down::Queued { .. } | Down::TurnedAway(_)))) =
                        Down::decode(envelope)
                    else {
                        continue;
                    };
                    let Some((nth, came, _)) = unplaced.remove(&(connection, envelope.seat.0)) else {
                        continue;
                    };
                    counts.slowest_answer = counts.slowest_answer.max(now - came);
                    if let Down::Queued { standing, .. } = answer {
                        (counts.placed, counts.last_placed) = (counts.placed + 1, now);
                        away.push(Reverse((now + standing.again().mul_f64(fastrand::f64()), nth)));
                    } else {
                        counts.refused += 1;
                    }
                }
            }
            _ => {}
        });
    }

    fn speak(&mut self, now: Duration) -> anyhow::Result<()> {
        for (&(connection, seat), (nth, _, sent)) in &mut self.unplaced {
            if now > *sent + REPEAT_AFTER {
                *sent = now;
                self.hub.send(connection, &hello(seat, &self.tickets[*nth]));
            }
        }
        if self.shared.len() > 1
            && self.unplaced.range((self.shared[0], 0)..(self.shared[0], u16::MAX)).next().is_none()
        {
            self.hub.close(self.shared.remove(0), "all have their places");
        }
        while let Some(&Reverse((_, nth))) = self.away.peek().filter(|it| it.0.0 <= now) {
            self.away.pop();
            let mut session = Session::new(&self.tickets[nth], SessionId(1));
            session.wait_in_queue();
            session.connected(now);
            let connection = self.dial()?;
            self.connected.insert(connection, (nth, session.into(), now));
            self.wakes.push(Reverse((now, connection)));
        }
        while let Some(&Reverse((due, connection))) = self.wakes.peek().filter(|it| it.0.0 <= now) {
            self.wakes.pop();
            if self.connected.get(&connection).is_some_and(|&(.., wake)| wake == due) {
                self.wake(now, connection);
            }
        }
        self.hub.flush();
        Ok(())
    }

    /// It has no partner, and never two connections.
    fn wake(&mut self, now: Duration, connection: ConnectionId) {
        let (nth, session, wake) = self.connected.get_mut(&connection).expect("it is connected");
        while let Some(action) = session.connection_action(now) {
            if action == ConnectionAction::DialStandby {
                session.standby_disconnected();
                continue;
            }
            let was_told_to = action == ConnectionAction::HangUp;
            self.counts.gates_given_up += u64::from(!was_told_to);
            self.away.push(Reverse((if was_told_to { session.next_wake() } else { now }, *nth)));
            self.connected.remove(&connection);
            return self.hub.close(connection, "back later");
        }
        let mut packet = Vec::new();
        if session.transmit(now, Seat(0), &mut packet) {
            self.hub.send(connection, &packet);
        }
        *wake = session.next_wake().max(now + Duration::from_millis(1));
        self.wakes.push(Reverse((*wake, connection)));
    }
}

fn hello(seat: u16, ticket: &str) -> Vec<u8> {
    let mut packet = Vec::new();
    Up::Hello { version: VERSION, attempt: 1, session: SessionId(1), purpose: Purpose::Queue, ticket }
        .encode(Seat(seat), &mut packet);
    packet
}

fn play(options: &Options, thread: u64) -> anyhow::Result<()> {
    let config = Config::load(&options.config)?;
    let gates = config.gates().map(|(_, address)| Route::resolve(address)).collect::<Result<_, _>>()?;
    let (mut hub, issuer) = (Hub::dialling(&certificate::trust(&config)?)?, keys::ticket_issuer(&config)?);
    hub.use_own_data_path(true);
    let (tickets, shared, unplaced, away, connected, wakes, counts) = Default::default();
    let mut crowd = Crowd { hub, gates, issuer, tickets, shared, unplaced, away, connected, wakes, counts };
    let (began, mut next, mut reported) = (Instant::now(), thread, 0);
    while began.elapsed().as_secs() < options.seconds {
        let now = began.elapsed();
        crowd.hub.wait(Duration::ZERO)?;
        crowd.hear(now);
        while next < options.players.min((now.as_secs_f64() * options.rate as f64) as u64)
            && crowd.unplaced.len() < 2 * SEATS
        {
            crowd.arrive(now, PlayerId(FIRST_PLAYER + next))?;
            next += options.threads;
        }
        crowd.speak(now)?;
        if thread == 0 && std::mem::replace(&mut reported, now.as_secs() / 10) < reported {
            println!("{now:.0?}, of one thread: {} connected, {:?}", crowd.connected.len(), crowd.counts);
        }
        std::thread::sleep(Duration::from_millis(u64::from(!crowd.hub.has_unread())));
    }
    println!("thread {thread}: {:?}", crowd.counts);
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let options = &Options::parse();
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..options.threads).map(|nth| scope.spawn(move || play(options, nth))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}
