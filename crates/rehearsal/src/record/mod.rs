//! What the bots write down for the checker.
//!
//! A full house sends 200 million inputs and is sent 30 billion views, so the bots reduce as they go.
//! Inputs and final views become order-free sums of hashes, which the checker recomputes from the log and
//! the replay. Latencies become histograms, one for each second. What needs neither log nor replay, the
//! bots check themselves, and they record the [`Breach`]es.
//!
//! Times are on the bots' computer's own clock, which no cue or fault touches. The bots look at a message
//! when it comes off the socket, before its emulated link delays or loses it, and time an input from when
//! it goes onto the socket. So every latency is already "beyond the player's own delay".

mod breach;
mod census;
mod delivery;
mod drawings;
mod file;
mod inputs;
mod samples;
mod second;
mod show;
mod summary;
mod views;
mod wait;
mod worst;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use quayside_wire::{PlayerId, Schedule, Time, Turnaway};
use quayside_world::{BodyId, Digest, Tick};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub use breach::{Breach, BreachKind, Breaches};
pub use census::{BotKind, Census, Means};
pub use delivery::{Delivery, Receipt};
pub use drawings::{DecodedSlice, Drawing, DrawnFigure};
pub use file::RecordError;
pub use inputs::{Band, InputCounts, SentInput, Tally};
pub use samples::{Sampler, Samples};
pub use second::{Second, Stamps};
pub use show::{Audience, Listener, Seen, ShowRecord};
pub(crate) use views::mix;
pub use views::{Exact, FinalViews, Outcome, SampledFrame, ViewMark, ViewSample};
pub use wait::Wait;
pub use worst::{Arrival, FullSecond, WaitingInput, Worst};

use crate::scenario::Abuse;

/// P4: a tick is late if a player is sent it later than this after its start, or never.
pub const SENT_WITHIN: Duration = Duration::from_millis(500);
/// The guard on acknowledgements, at p99.
pub const ANSWERED_WITHIN_MS: f64 = 50.0;
/// A run is void if a bot is ever further behind its script than this.
pub const MOST_BEHIND: Duration = Duration::from_secs(1);

/// What one process of bots saw or, after [`Record::join`], what several did.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Which of the `of` parts of the crowd this holds, from 0.
    pub parts: Vec<u32>,
    pub of: u32,
    /// Those of them that, taken alone, [fell behind](Record::fell_behind). It is worked out as each is loaded.
    #[serde(skip)]
    pub parts_behind: Vec<u32>,
    /// When the script began.
    pub start: Time,
    /// "webtransport" or "websocket".
    pub transport: String,
    /// The most, if the parts differ.
    pub players_per_connection: u32,
    pub players_wanted: u32,
    /// How often a bot moved to the machine of another gate.
    pub handed_over: u32,
    /// The most that each thread had open at once, added up.
    pub connections: u32,
    /// Every schedule that a gate announced, by first tick.
    pub schedules: Vec<Schedule>,
    /// One for each body that a player was given.
    pub lives: Vec<Life>,
    /// Those who were let in with no body, once for each stay.
    pub spectators: Vec<PlayerId>,
    pub refused_joins: Vec<RefusedJoin>,
    pub waits: Vec<Wait>,
    /// From when to when players were asking to join who then stopped, before any answer came.
    pub abandoned_joins: Vec<Range<Time>>,
    /// Players whom a `vanish` cue took while they had no body. They are owed no answer at the door.
    pub never_came: Vec<PlayerId>,
    pub outages: Vec<Outage>,
    pub announced: BTreeMap<Tick, Announced>,
    pub deliveries: BTreeMap<Tick, Delivery>,
    /// The inputs that were answered "accepted", by tick, of honest players and abusers alike. The log's
    /// inputs must add up to the same, once those that are [`Life::unsettled`] are left out.
    pub accepted: BTreeMap<Tick, Tally>,
    /// Every honest input that is unsettled. If `lists_every_input`, then all other honest ones too.
    pub inputs: Vec<SentInput>,
    pub lists_every_input: bool,
    /// In no order, and a tick may come more than once. Each must hold by itself.
    pub final_views: Vec<FinalViews>,
    /// Views of a process's own players' bodies are in `final_views` for every tick. Views of others are
    /// there for one tick in this many. All copies in a process are compared with each other regardless.
    pub strangers_stride: u32,
    pub exact: Vec<Exact>,
    pub view_samples: Vec<ViewSample>,
    pub show: ShowRecord,
    pub drawings: Vec<Drawing>,
    /// Indexed by whole seconds since `start`. It runs past the script's end, while answers are awaited.
    pub seconds: Vec<Second>,
    /// The seconds in which a waiver may begin or end, and the same figures for each tenth of them, by tenths since
    /// `start`. Only what lies wholly inside a waiver is waived.
    pub split_seconds: RoaringBitmap,
    pub tenths: BTreeMap<usize, Second>,
    pub breaches: Breaches,
    pub census: Census,
    /// The players who were fed, by their ids.
    pub fed_players: RoaringBitmap,
    /// Their `seconds`, `tenths` and `outages`. Those depend on the feeder, and would thin out the figures of
    /// the connected. All that can show a wrong answer is here with everyone else's.
    pub fed: Option<Box<Record>>,
}

/// One body, from its join to its leaving or the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Life {
    pub player: PlayerId,
    pub body: BodyId,
    /// The tick in which it joined, as the player was told.
    pub since: Tick,
    pub asked: Time,
    pub admitted: Time,
    pub asked_to_leave: Option<Time>,
    /// When the venue confirmed that.
    pub left: Option<Time>,
    /// A player is honest if no abuse cue ever picked it.
    pub abuses: Vec<Abuse>,
    /// This body's share of [`Record::accepted`].
    pub accepted: Tally,
    /// The numbers that were sent, but got no answer or only "too old to tell". The log may hold each of
    /// them once, or not at all.
    pub unsettled: RoaringBitmap,
    /// The last is from the last packet of all, and has no end.
    pub silences: Vec<Silence>,
    /// In no order. Those that are shorter than a silence are left out.
    pub conversations: Vec<Conversation>,
}

/// From the first to the last of a run of packets to one gate, with no gap of [`Silence::LEAST`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    /// By its place in the configuration.
    pub gate: u16,
    pub span: Range<Time>,
}

/// A gap of [`Silence::LEAST`] or more between two packets that a player put onto the socket, to any gate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    pub from: Time,
    pub until: Time,
    /// How long each of the two packets may have taken to leave. The silence may be so much shorter at either end.
    pub doubt: [Duration; 2],
    /// A cue had taken the player's line. Otherwise they were there, and had no gate to speak to.
    pub by_own_line: bool,
}

impl Silence {
    pub const LEAST: Duration = Duration::from_millis(1400);
    /// A venue may show out a body whose player has been gone for this long.
    pub const BODY_KEPT_FOR: Duration = Duration::from_secs(60);

    /// The time in which nothing can have left.
    pub fn surely(&self) -> Range<Time> {
        self.from + self.doubt[0]..self.until - self.doubt[1]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefusedJoin {
    pub player: PlayerId,
    pub asked: Time,
    pub at: Time,
    pub why: Turnaway,
}

/// A time for which an honest player who had a body had no connection.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub player: PlayerId,
    /// A `reconnect` cue cut it, and this is when the cue let it dial again. Otherwise the venue lost it,
    /// and this is when it last heard from its gate, or when its own stall ended if that is later.
    pub scripted: bool,
    pub from: Time,
    /// When it was back in and had a frame. This includes what its own link added to the exchange.
    pub playing_again: Option<Time>,
    /// The cue had kept it away for over 10 s, after which it is given longer to come back.
    pub was_long: bool,
    /// Meanwhile its own link lost a packet, or was slower than the 300 ms that the promises reckon with.
    pub on_a_bad_line: bool,
}

/// A final tick, as gates announced it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announced {
    pub digest: Digest,
    pub first_heard: Time,
}

impl Life {
    pub fn is_honest(&self) -> bool {
        self.abuses.is_empty()
    }
}

impl Record {
    /// For the record of a part whose `players` were fed.
    pub fn into_fed(mut self, players: impl Iterator<Item = PlayerId>) -> Record {
        let fed = Record {
            start: self.start,
            seconds: take(&mut self.seconds),
            split_seconds: self.split_seconds.clone(),
            tenths: take(&mut self.tenths),
            outages: take(&mut self.outages),
            ..Record::default()
        };
        let fed_players = players.map(|player| player.0 as u32).collect();
        Record { fed: Some(fed.into()), fed_players, connections: 0, transport: String::new(), ..self }
    }

    pub fn is_fed(&self, player: PlayerId) -> bool {
        u32::try_from(player.0).is_ok_and(|id| self.fed_players.contains(id))
    }

    /// [`Record::total`], with the fed players too.
    pub fn total_with_fed(&self, counts: impl Fn(Time, Time) -> bool) -> Second {
        let mut total = self.total(&counts);
        self.fed.iter().for_each(|fed| total.join(&fed.total(&counts)));
        total
    }

    /// Adds what another part of the same crowd saw.
    pub fn join(&mut self, other: Record) {
        self.parts.extend(other.parts);
        self.parts_behind.extend(other.parts_behind);
        self.players_wanted += other.players_wanted;
        self.handed_over += other.handed_over;
        self.players_per_connection = self.players_per_connection.max(other.players_per_connection);
        self.connections += other.connections;
        other.schedules.into_iter().for_each(|schedule| self.note_schedule(schedule));
        self.lives.extend(other.lives);
        self.spectators.extend(other.spectators);
        self.refused_joins.extend(other.refused_joins);
        self.abandoned_joins.extend(other.abandoned_joins);
        self.waits.extend(other.waits);
        self.never_came.extend(other.never_came);
        self.outages.extend(other.outages);
        other.announced.into_iter().for_each(|(tick, announced)| self.note_announced(tick, announced));
        other.accepted.into_iter().for_each(|(tick, tally)| *self.accepted.entry(tick).or_default() += tally);
        other
            .deliveries
            .into_iter()
            .for_each(|(tick, more)| self.deliveries.entry(tick).or_default().join(more));
        self.inputs.extend(other.inputs);
        self.final_views.extend(other.final_views);
        self.exact.extend(other.exact);
        self.view_samples.extend(other.view_samples);
        self.show.join(other.show);
        self.drawings.extend(other.drawings);
        other.seconds.iter().enumerate().for_each(|(index, second)| self.second_mut(index).join(second));
        other.tenths.iter().for_each(|(&tenth, figures)| self.tenths.entry(tenth).or_default().join(figures));
        self.breaches.join(other.breaches);
        self.census.join(&other.census);
        if self.transport.is_empty() {
            self.transport = other.transport;
        }
        self.fed_players |= other.fed_players;
        match (&mut self.fed, other.fed) {
            (Some(ours), Some(theirs)) => ours.join(*theirs),
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
    }

    pub fn note_schedule(&mut self, schedule: Schedule) {
        if !self.schedules.contains(&schedule) {
            self.schedules.push(schedule);
            self.schedules.sort_by_key(|schedule| (schedule.tick, schedule.starts));
        }
    }

    pub fn note_announced(&mut self, tick: Tick, announced: Announced) {
        let known = self.announced.entry(tick).or_insert(announced);
        known.first_heard = known.first_heard.min(announced.first_heard);
        if known.digest != announced.digest {
            let detail = format!("tick {tick} has the digests {} and {}", known.digest, announced.digest);
            self.breaches.note(BreachKind::DigestsDiffer, announced.first_heard, || detail);
        }
    }

    pub fn second_mut(&mut self, index: usize) -> &mut Second {
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    /// Adds the figures of the second, or of the tenth of a split one, that begins so many tenths after `start`.
    pub fn add_figures(&mut self, tenth: usize, figures: &Second) {
        self.second_mut(tenth / 10).join(figures);
        if self.split_seconds.contains((tenth / 10) as u32) {
            self.tenths.entry(tenth).or_default().join(figures);
        }
    }

    /// The sum of the seconds, or their tenths, that `counts`, given when each begins and ends.
    pub fn total(&self, counts: impl Fn(Time, Time) -> bool) -> Second {
        let mut total = Second::default();
        self.spans()
            .filter(|(span, _)| counts(span.start, span.end))
            .for_each(|(_, figures)| total.join(figures));
        total
    }

    /// Each second's figures, or its tenths' if it was split.
    pub fn spans(&self) -> impl Iterator<Item = (std::ops::Range<Time>, &Second)> {
        let time = |tenth: usize| self.start + Duration::from_millis(100 * tenth as u64);
        let whole =
            self.seconds.iter().enumerate().filter(|(index, _)| !self.split_seconds.contains(*index as u32));
        let whole = whole.map(|(index, figures)| (10 * index, 10, figures));
        let all = whole.chain(self.tenths.iter().map(|(&tenth, figures)| (tenth, 1, figures)));
        all.map(move |(first, tenths, figures)| (time(first)..time(first + tenths), figures))
    }

    /// Why the run is void, if the bots fell behind their script: by a tick more than once in a hundred
    /// times, or ever by a second, which a relay may not either.
    pub fn fell_behind(&self) -> Option<String> {
        self.lateness("the bots").or_else(|| self.fed.as_ref()?.lateness("the fed bots"))
    }

    fn lateness(&self, whose: &str) -> Option<String> {
        let latest = |second: &Second| {
            second.behind_script_ms.max().into_iter().chain(second.relay_delay_ms.max()).reduce(f64::max)
        };
        let total = self.total(|_, _| true);
        let (p99, worst) = (total.behind_script_ms.quantile(0.99)?, latest(&total)?);
        (p99 > quayside_wire::TICK.as_secs_f64() * 1000.0 || worst > MOST_BEHIND.as_secs_f64() * 1000.0).then(|| {
            let when = self.seconds.iter().position(|it| latest(it) == Some(worst)).unwrap_or(0);
            format!("{whose} fell behind their script, by {p99:.0} ms at p99 and {worst:.0} ms at worst, at {when} s")
        })
    }
}
