//! Players that follow a scenario. They speak only the players' protocol, through the client library.
//!
//! ```text
//! Mind ──intent──▶ Session ──▶ emulated link ──▶ Watch ──▶ socket
//!  ▲                  ▲                            ▲         │
//!  └───own place──────┴─────── emulated link ◀─────┴─────────┘
//! ```
//!
//! A process plays one part of the crowd, in a few groups that share nothing but the record.

mod abuse;
mod behaviour;
mod cues;
mod dance;
mod dry_run;
mod exchange;
mod group;
mod huddle;
mod inbox;
mod line;
mod link;
mod player;
mod prefetch;
mod raid;
mod relay;
mod role;
mod routes;
mod saved;
mod sockets;
mod steering;
mod switchboard;
#[cfg(test)]
mod tests;
mod timetable;
mod trunks;
mod watch;
mod wheel;
mod workers;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZero;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use quayside_client::transport::{Route, Transport, Trust};
use quayside_host::priority::Priority;
use quayside_wire::{TicketIssuer, Time};
use roaring::RoaringBitmap;
use rustix::time::{ClockId, clock_gettime};

pub use self::dry_run::{DryRun, dry_run};
use crate::feeding::{self, Feeding};
use crate::record::{BotKind, Record, mix};
use crate::scenario::Scenario;
use exchange::Exchange;
use group::{BotGroup, Mailroom};
use raid::Raid;
use role::Role;
pub(crate) use role::id_of_bot;
pub use routes::Routes;
use sockets::Sockets;
use trunks::Trunks;
use watch::RecordWriter;
use workers::{Crew, Post};

/// A run that sends no more inputs than this lists them all in its record.
const MOST_INPUTS_LISTED: f64 = 2e6;

/// One player in so many is of the control.
const CONTROL_EVERY: u64 = 50;

const PLAYERS_PER_THREAD: usize = 500;

/// In honest players. An abuser may send hundreds of packets a second, each by itself.
const AN_ABUSERS_WORK: usize = 8;

/// All that a process of bots needs to know.
#[derive(Clone, Debug)]
pub struct Performance {
    pub scenario: Scenario,
    /// Planned for that scenario.
    pub routes: std::sync::Arc<Routes>,
    /// In the same order for every part. For a part that is fed they are the feeders.
    pub gates: Vec<Route>,
    /// How many threads each has, where the configuration says.
    pub gate_threads: Vec<Option<NonZero<u8>>>,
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
    /// If each gate has a part of its own, where those listen for each other. Otherwise it is empty.
    pub handover: Vec<SocketAddr>,
    /// Without one: WebTransport, or WebSocket for a shared connection, whose packets it can send together.
    pub transport: Option<Transport>,
    pub witnesses: Witnesses,
    pub fed: Option<Fed>,
    /// Without one, it follows from the number of players.
    pub threads: Option<NonZero<usize>>,
}

/// Some of the crowd, from every gate, that are played apart from the rest: by the last so many `parts`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Witnesses {
    pub players: u32,
    pub parts: u32,
}

/// The players who are not connected. The last so many `parts` play them, after those of any witnesses.
#[derive(Clone, Copy, Debug)]
pub struct Fed {
    pub feeding: Feeding,
    pub parts: u32,
}

impl Fed {
    pub fn has_part(self, part: u32, of: NonZero<u32>) -> bool {
        part + self.parts >= of.get()
    }
}

impl Performance {
    fn is_fed(&self) -> bool {
        self.fed.is_some_and(|fed| fed.has_part(self.part, self.of))
    }

    fn connected_players(&self) -> u32 {
        self.fed.map_or(self.scenario.players(), |fed| fed.feeding.connected)
    }

    /// The gate that another has named by this address.
    fn gate_at(&self, address: &str) -> Option<usize> {
        self.gates.iter().position(|gate| gate.to_string() == address)
    }

    /// Plays the script, and then listens until every input has its answer, for half a minute at most.
    /// `progress` is shown the record so far, once a second. The calling thread is left with the bots' low priority.
    pub fn play(&self, mut progress: impl FnMut(Duration, &Record)) -> io::Result<Record> {
        let (clock, roles) = (Clock::start(), self.roles());
        let record_writer = RecordWriter::new(self.blank_record(roles.len()));
        let groups = self.groups(&roles);
        let exchange = self.relays().then(|| self.open_exchange(&groups)).transpose()?;
        let sockets = groups.iter().map(|&(kind, _)| Sockets::open(self, kind, clock).map(Mutex::new));
        let sockets = sockets.collect::<io::Result<Vec<_>>>()?;
        let post = |(nth, (kind, roles)): (usize, &(BotKind, Vec<Role>))| {
            let mailroom = exchange.as_ref().map(|exchange| Mailroom::new(exchange, nth, clock.now()));
            let group =
                BotGroup::new(self, (*kind, roles), record_writer.clone(), clock, &sockets[nth], mailroom);
            Post::new(group, &sockets[nth], Duration::from_millis(self.turn_ms(*kind).into()))
        };
        let posts = Vec::from_iter(groups.iter().enumerate().map(post));
        let crew = &Crew::new(posts, self.regulars_for(&roles), clock);
        thread::scope(|scope| {
            let spawn = |nth| {
                // A fleet's machines have cores to spare, so a group that is late there has only been passed over.
                let is_urgent = self.is_on_a_fleet() && !crew.is_regular(nth);
                thread::Builder::new().name("bots".into()).spawn_scoped(scope, move || {
                    if is_urgent { Priority::Players } else { Priority::Bots }.assume();
                    crew.work(nth)
                })
            };
            let mut threads = (0..crew.threads()).map(spawn).collect::<io::Result<Vec<_>>>()?;
            Priority::Bots.assume();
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
        let record = std::mem::take(&mut *record_writer.record());
        Ok(if self.is_fed() { record.into_fed(roles.iter().map(|role| role.player)) } else { record })
    }

    /// This part's players, by group. With relaying, each kind has one for those who may come, however few there are now.
    fn groups(&self, roles: &[Role]) -> Vec<(BotKind, Vec<Role>)> {
        let mut groups = Vec::new();
        for kind in [BotKind::Lean, BotKind::Control] {
            // A drawing of a full house takes as long as a few turns do.
            let is_apart = |role: &Role| role.decodes && (self.is_on_a_fleet() || self.relays());
            let of_kind = roles.iter().filter(|role| self.kind_of(role) == kind).cloned();
            let (apart, roles): (Vec<_>, Vec<_>) = of_kind.partition(is_apart);
            let each = roles.len().div_ceil(self.groups_for(kind, &roles)).max(1);
            groups.extend(roles.chunks(each).map(|roles| (kind, roles.to_vec())));
            groups.extend((roles.is_empty() && self.relays()).then(|| (kind, Vec::new())));
            groups.extend((!apart.is_empty()).then_some((kind, apart)));
        }
        groups
    }

    fn open_exchange(&self, groups: &[(BotKind, Vec<Role>)]) -> io::Result<Exchange> {
        let hosts = [BotKind::Lean, BotKind::Control].map(|wanted| {
            let takes =
                |(kind, roles): &(BotKind, Vec<Role>)| *kind == wanted && !roles.iter().any(|it| it.decodes);
            Vec::from_iter((0..).zip(groups).filter(|(_, group)| takes(group)).map(|(nth, _)| nth))
        });
        let host_of = |role: &Role| {
            let hosts = &hosts[usize::from(self.kind_of(role) == BotKind::Control)];
            hosts[mix(role.player.0) as usize % hosts.len()]
        };
        let mut by_player =
            Vec::from_iter([0].into_iter().chain(role::deal(&self.scenario).iter().map(host_of)));
        for (nth, (_, roles)) in (0..).zip(groups) {
            roles.iter().for_each(|role| by_player[role.player.0 as usize] = nth);
        }
        let part = self.part as u16;
        let trunks =
            Trunks::open(TcpListener::bind(self.handover[usize::from(part)])?, part, &self.handover)?;
        let script_ends = self.start + self.scenario.duration;
        Ok(Exchange::new(trunks, (part, self.handover.len()), (by_player, groups.len()), script_ends))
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

    /// Whether each gate's connections are made by its own part. Players who share them have no need of that.
    fn relays(&self) -> bool {
        (self.part as usize) < self.handover.len() && self.players_per_connection.get() == 1
    }

    /// How many players share a connection to this gate.
    fn sharing_to(&self, gate: usize) -> u16 {
        match &self.far_sharing {
            _ if self.is_fed() => feeding::PLAYERS_PER_CONNECTION.get(),
            Some((near, players)) if !near.contains(&gate) && !self.relays() => players.get(),
            _ => self.players_per_connection.get(),
        }
    }

    fn transport_to(&self, gate: usize) -> Transport {
        self.transport.filter(|_| !self.is_fed()).unwrap_or(if self.sharing_to(gate) == 1 {
            Transport::WebTransport
        } else {
            Transport::WebSocket
        })
    }

    /// This part's players, with those who first dial the same gate next to each other.
    fn roles(&self) -> Vec<Role> {
        let mut roles = role::deal(&self.scenario);
        self.fed.inspect(|fed| role::divide(&mut roles, &self.scenario, fed.feeding));
        roles.retain(|role| role.is_fed == self.is_fed());
        let (fed_parts, gates) = (self.fed.map_or(0, |fed| fed.parts), self.gates.len());
        roles.sort_by_key(|role| (role.first_gate(gates), role.player));

        let connected_parts = self.of.get() - fed_parts;
        let (part, of, witnesses) = match self.is_fed() {
            true => (self.part - connected_parts, fed_parts, 0),
            false => (self.part, connected_parts - self.witnesses.parts, self.witnesses.players),
        };
        let (of, players, witnesses) = (of as usize, roles.len(), (witnesses as usize).min(roles.len()));
        let witnesses_before = |nth: usize| nth * witnesses / players;
        let part_of = |nth: usize, role: &Role| match witnesses_before(nth) {
            before if before < witnesses_before(nth + 1) => of + before % self.witnesses.parts as usize,
            _ if gates % of == 0 => role.first_gate(gates) * of / gates,
            _ => nth * of / players,
        };
        // A gate's witnesses are next to each other, and so take its threads in turn.
        let thread_of = |nth: usize, role: &Role| {
            let threads = self.gate_threads.get(role.first_gate(gates)).copied()??;
            (part as usize >= of).then(|| (witnesses_before(nth) % usize::from(threads.get())) as u8)
        };
        let ours = roles.into_iter().enumerate().filter(|(nth, role)| part_of(*nth, role) == part as usize);
        ours.map(|(nth, role)| Role { gate_thread: thread_of(nth, &role), ..role }).collect()
    }

    /// Players who share connections have no packets of their own to compare, and so no control.
    fn kind_of(&self, role: &Role) -> BotKind {
        let has_control =
            self.players_per_connection.get() == 1 && self.transport != Some(Transport::WebSocket);
        if has_control && !role.is_fed && role.player.0.is_multiple_of(CONTROL_EVERY) {
            BotKind::Control
        } else {
            BotKind::Lean
        }
    }

    /// Each is meant to be about half idle at 30 inputs a second, so that it is not what is measured.
    fn regulars_for(&self, roles: &[Role]) -> usize {
        let players = if self.is_fed() { feeding::PLAYERS_PER_THREAD as usize } else { PLAYERS_PER_THREAD };
        self.threads.map_or_else(|| self.shares_of(roles, players), NonZero::get)
    }

    /// How many shares of so many `players` they make, with no more than one for each core.
    fn shares_of(&self, roles: &[Role], players: usize) -> usize {
        let work = |role: &Role| if role.may_abuse(&self.scenario) { AN_ABUSERS_WORK } else { 1 };
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        roles.iter().map(work).sum::<usize>().div_ceil(players).clamp(1, cores)
    }

    fn groups_for(&self, kind: BotKind, roles: &[Role]) -> usize {
        let players_per_group = match kind {
            BotKind::Lean if self.is_fed() => feeding::PLAYERS_PER_THREAD as usize,
            // A group can use only one core, of which a shared machine's host may take three quarters.
            BotKind::Lean if self.is_on_a_fleet() => 170,
            BotKind::Lean => PLAYERS_PER_THREAD,
            BotKind::Control => 250,
        };
        let asked = self.threads.filter(|_| kind == BotKind::Lean);
        asked.map_or_else(|| self.shares_of(roles, players_per_group), NonZero::get)
    }

    /// How often a group has a turn. What it reads has waited up to this long, and that counts against the venue.
    fn turn_ms(&self, kind: BotKind) -> u8 {
        if kind == BotKind::Lean { 2 } else { 1 }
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
    for fault in scenario.faults.iter().filter(|fault| !fault.is_weather) {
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
