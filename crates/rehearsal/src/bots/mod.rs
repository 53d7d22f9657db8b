//! Players that follow a scenario. They speak only the players' protocol, through the client library.
//!
//! ```text
//! Mind ──intent──▶ Session ──▶ emulated link ──▶ Watch ──▶ socket
//!  ▲                  ▲                            ▲         │
//!  └───own place──────┴─────── emulated link ◀─────┴─────────┘
//! ```
//!
//! A process plays one part of the crowd, on a few threads that share nothing but the record.

mod abuse;
mod behaviour;
mod bot_thread;
mod cues;
mod huddle;
mod link;
mod player;
mod prefetch;
mod raid;
mod role;
mod routes;
mod steering;
mod switchboard;
#[cfg(test)]
mod tests;
mod timetable;
mod watch;
mod wheel;

use std::io;
use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use quayside_client::transport::{Route, Transport, Trust};
use quayside_wire::{TicketIssuer, Time};
use roaring::RoaringBitmap;
use rustix::time::{ClockId, clock_gettime};

use crate::record::Record;
use crate::scenario::Scenario;
use bot_thread::BotThread;
use raid::Raid;
use role::Role;
pub use routes::Routes;
use watch::RecordWriter;

/// A run that sends no more inputs than this lists them all in its record.
const MOST_INPUTS_LISTED: f64 = 2e6;

/// All that a process of bots needs to know.
#[derive(Clone, Debug)]
pub struct Performance {
    pub scenario: Scenario,
    /// Planned for that scenario.
    pub routes: std::sync::Arc<Routes>,
    /// In the same order for every part.
    pub gates: Vec<Route>,
    pub trust: Trust,
    pub issuer: TicketIssuer,
    pub start: Time,
    /// Which of the crowd's `of` parts to play, from 0. With as many parts as gates, it is that gate's players.
    pub part: u32,
    pub of: NonZero<u32>,
    pub players_per_connection: NonZero<u16>,
    /// If some gates are on this machine and others are not: which are, by their places in `gates`, and how many
    /// players share a connection to any other.
    pub far_sharing: Option<(Vec<usize>, NonZero<u16>)>,
    /// Without one: WebTransport, or WebSocket for a shared connection, whose packets it can send together.
    pub transport: Option<Transport>,
    pub witnesses: Witnesses,
    /// Without one, it follows from the number of players.
    pub threads: Option<NonZero<usize>>,
}

/// Some of the crowd, from every gate, that are played apart from the rest: by the last so many `parts`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Witnesses {
    pub players: u32,
    pub parts: u32,
}

impl Performance {
    /// The gate that another has named by this address.
    fn gate_at(&self, address: &str) -> Option<usize> {
        self.gates.iter().position(|gate| gate.to_string() == address)
    }

    /// Plays the script, and then listens until every input has its answer, for half a minute at most.
    /// `progress` is shown the record so far, once a second.
    pub fn play(&self, mut progress: impl FnMut(Duration, &Record)) -> io::Result<Record> {
        let (clock, roles) = (Clock::start(), self.roles());
        let record_writer = RecordWriter::new(self.blank_record(roles.len()));
        thread::scope(|scope| {
            let spawn = |roles| {
                let record_writer = record_writer.clone();
                let perform = move || BotThread::new(self, roles, record_writer, clock)?.perform();
                thread::Builder::new().name("bots".into()).spawn_scoped(scope, perform)
            };
            let shares = roles.chunks(roles.len().div_ceil(self.threads_for(roles.len())).max(1));
            let mut threads = shares.map(spawn).collect::<io::Result<Vec<_>>>()?;
            threads.extend(Raid::new(self, &roles).map(|raid| scope.spawn(move || raid.perform(clock))));
            let (mut second, mut cpu) = (0, cpu_micros());
            while !threads.iter().all(|thread| thread.is_finished()) {
                thread::sleep(Duration::from_millis(20));
                let elapsed = clock.now().since(self.start);
                if elapsed.as_secs() > second {
                    let (mut record, before) =
                        (record_writer.record(), std::mem::replace(&mut cpu, cpu_micros()));
                    record.second_mut(second as usize).bot_cpu_micros += cpu - before;
                    second = elapsed.as_secs();
                    progress(elapsed, &record);
                }
            }
            threads.into_iter().try_for_each(|thread| thread.join().expect("no bot has panicked"))
        })?;
        Ok(std::mem::take(&mut record_writer.record()))
    }

    /// Before a first message can be sent: QUIC's, or those of TCP, TLS and the upgrade. A connection is
    /// shared only to save the rehearsal work, and stands for each player's own by WebTransport.
    fn handshake_round_trips(&self, gate: usize) -> u32 {
        if self.transport_to(gate) == Transport::WebSocket && self.sharing_to(gate) == 1 { 3 } else { 1 }
    }

    /// Whether gates may be on other machines than these bots, with other clocks.
    fn is_on_a_fleet(&self) -> bool {
        self.far_sharing.is_some()
    }

    /// How many players share a connection to this gate.
    fn sharing_to(&self, gate: usize) -> u16 {
        match &self.far_sharing {
            Some((near, players)) if !near.contains(&gate) => players.get(),
            _ => self.players_per_connection.get(),
        }
    }

    fn transport_to(&self, gate: usize) -> Transport {
        self.transport.unwrap_or(if self.sharing_to(gate) == 1 {
            Transport::WebTransport
        } else {
            Transport::WebSocket
        })
    }

    /// This part's players, with those who first dial the same gate next to each other.
    fn roles(&self) -> Vec<Role> {
        let (of, gates) = ((self.of.get() - self.witnesses.parts) as usize, self.gates.len());
        let mut roles = role::deal(&self.scenario);
        roles.sort_by_key(|role| (role.first_gate(gates), role.player));

        let (players, witnesses) = (roles.len(), (self.witnesses.players as usize).min(roles.len()));
        let witnesses_before = |nth: usize| nth * witnesses / players;
        let part_of = |nth: usize, role: &Role| match witnesses_before(nth) {
            before if before < witnesses_before(nth + 1) => of + before % self.witnesses.parts as usize,
            _ if gates % of == 0 => role.first_gate(gates) * of / gates,
            _ => nth * of / players,
        };
        let ours =
            roles.into_iter().enumerate().filter(|(nth, role)| part_of(*nth, role) == self.part as usize);
        ours.map(|(_, role)| role).collect()
    }

    /// Each thread is meant to be about half idle at 30 inputs a second, so that it is not what is measured.
    fn threads_for(&self, players: usize) -> usize {
        let players_per_thread = if self.shares_packets() { 700 } else { 250 };
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        self.threads.map_or(players.div_ceil(players_per_thread).clamp(1, cores), NonZero::get)
    }

    /// Whether a packet's cost is spread over enough players to be a small part of theirs.
    fn shares_packets(&self) -> bool {
        self.players_per_connection.get() >= 8
    }

    /// How often a thread wakes. What it reads has waited up to this long, and that counts against the venue.
    fn turn_ms(&self) -> u8 {
        if self.shares_packets() { 2 } else { 1 }
    }

    fn blank_record(&self, players: usize) -> Record {
        let crowds = self.scenario.crowds.iter();
        let inputs_per_s: f64 = crowds.map(|crowd| f64::from(crowd.count) * crowd.inputs_per_s).sum();
        Record {
            parts: vec![self.part],
            of: self.of.get(),
            start: self.start,
            transport: format!(
                "{:?}",
                self.transport_to(
                    self.far_sharing.as_ref().and_then(|(near, _)| near.first().copied()).unwrap_or(0)
                )
            )
            .to_lowercase(),
            players_per_connection: self.players_per_connection.get().into(),
            players_wanted: players as u32,
            lists_every_input: inputs_per_s * self.scenario.duration.as_secs_f64() <= MOST_INPUTS_LISTED,
            // Which strangers a part saw in a tick takes a few kilobytes to say, so many parts take turns.
            strangers_stride: if self.of.get() <= 4 { 1 } else { self.of.get() },
            split_seconds: split_seconds(&self.scenario),
            ..Record::default()
        }
    }
}

/// Around each fault, until well after it is undone. Nobody can tell beforehand when a handoff or overload will come.
fn split_seconds(scenario: &Scenario) -> RoaringBitmap {
    let mut seconds = RoaringBitmap::new();
    let mut add = |from: Duration, until: Duration| {
        seconds.insert_range(
            from.saturating_sub(Duration::from_secs(1)).as_secs() as u32..=until.as_secs() as u32,
        )
    };
    for fault in &scenario.faults {
        for due in fault.times(scenario.duration) {
            let undone =
                if fault.in_handoff { scenario.duration } else { due + fault.lasts.unwrap_or_default() };
            add(due, undone + Duration::from_secs(12));
        }
    }
    if scenario.overloads {
        add(Duration::ZERO, scenario.duration);
    }
    seconds
}

/// The computer's clock as it was at the start, carried on so that it never jumps.
#[derive(Clone, Copy, Debug)]
struct Clock(Time, Instant);

impl Clock {
    fn start() -> Clock {
        let wall = SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970");
        Clock(Time::default() + wall, Instant::now())
    }

    fn now(self) -> Time {
        self.at(Instant::now())
    }

    fn at(self, moment: Instant) -> Time {
        self.0 + moment.saturating_duration_since(self.1)
    }
}

fn cpu_micros() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default().as_micros() as u64
}
