//! A gate: where players meet the cluster. It keeps nothing that matters, and decides nothing that lasts.
//!
//! It is one [`Backend`], which talks to the cluster and follows the whole crowd (`view`), and a [`Frontend`] for each
//! core, which holds players' connections. In a frontend, `seats` reads each message, `door` lets players in, `inputs`
//! and `relay` take their inputs to the log, and `egress` cuts each player's frames from the crowd.

mod allowance;
mod answers;
mod backend;
mod bans;
mod batcher;
mod cues;
mod directory;
mod door;
mod egress;
mod exact;
mod fair_queue;
mod heard;
mod inline;
mod inputs;
mod line;
mod meters;
mod partnership;
mod peers;
mod player;
mod players;
mod relay;
mod relief;
mod retired;
mod seats;
mod spectators;
mod standby;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Down, PlayerId, Reason, Seat, Terms, TicketChecker, Time, describe_venue, venue_tag};
use rustc_hash::FxHashMap;

pub use self::backend::{Backend, Identity, Status, Update};
use self::bans::BanList;
use self::cues::CueRelay;
use self::directory::Directory;
use self::door::Door;
use self::egress::Egress;
use self::exact::Queries;
use self::heard::HeardReports;
pub use self::inline::Gate;
use self::line::Outgoing;
pub use self::line::{Carrier, ConnectionId, Transmit};
use self::meters::Holders;
use self::partnership::Matchmaker;
use self::players::Players;
use self::relay::Relay;
use self::relief::Referrals;
use self::retired::Retired;
use self::seats::Line;
use self::view::Announcements;
use crate::address::{GateId, Group};
use crate::control::Notice;
use crate::event::Verdicts;
use crate::message::NotLeader;
use crate::{Address, Event, Layout, Message, Outbox};

pub type Out = Outbox<Infallible>;

/// Six times in a tick.
const LOOK_EVERY: Duration = Duration::from_micros(5_556);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
const ROLL_EVERY_SWEEPS: u64 = 3;

/// A gate that is leaving asks its players to move this often, and closes those who have not after so many.
const NUDGE_EVERY: Duration = Duration::from_millis(300);
const NUDGES: u32 = 8;
const DRAINING: &str = "this gate is leaving; connect to another, and say hello there";

/// One thread's players. Its shell hands over all that has arrived from them and from the backend, calls
/// [`Frontend::wake`], gives the outbox to the backend, and then empties [`Frontend::poll_transmit`].
#[derive(Debug)]
pub struct Frontend {
    layout: Layout,
    /// The latest time that the gate has been told.
    now: Time,
    posted: Option<Posted>,

    lines: FxHashMap<ConnectionId, Line>,
    /// The connections whose number of players the shell has yet to be told.
    recounted: BTreeSet<ConnectionId>,
    players: Players,
    holders: Holders,
    door: Door,
    bans: BanList,
    retired: Retired,
    heard: HeardReports,
    standbys: BTreeMap<PlayerId, (ConnectionId, Seat)>,
    outgoing: Outgoing,

    /// By shard.
    relays: Vec<Relay>,
    /// No player's answers stop waiting for a frame before this.
    answers_due: Time,

    announcements: Announcements,
    egress: Egress,
    queries: Queries,
    directory: Directory,
    cues: CueRelay,

    next_sweep: Time,
    sweeps: u64,
    /// Since the last sweep.
    verdicts: Verdicts,
    partners: Matchmaker,
    referrals: Referrals,
    busy_percent: u8,
    drain: Option<Drain>,
}

/// The notice, and what players are told of it.
#[derive(Debug)]
struct Posted {
    notice: Arc<Notice>,
    terms: Terms,
    venue: Vec<u8>,
}

#[derive(Debug, Default)]
struct Drain {
    nudges: u32,
    next_nudge: Time,
}

impl Frontend {
    pub fn new(layout: Layout, id: GateId, tickets: TicketChecker) -> Frontend {
        Frontend {
            layout,
            now: Time::default(),
            posted: None,
            lines: FxHashMap::default(),
            recounted: BTreeSet::new(),
            players: Players::default(),
            holders: Holders::default(),
            door: Door::new(tickets),
            bans: BanList::default(),
            retired: Retired::default(),
            heard: HeardReports::default(),
            standbys: BTreeMap::new(),
            outgoing: Outgoing::default(),
            relays: layout.shards().map(|shard| Relay::new(layout, shard)).collect(),
            answers_due: Time::NEVER,
            announcements: Announcements::default(),
            egress: Egress::default(),
            queries: Queries::default(),
            directory: Directory::default(),
            cues: CueRelay::default(),
            next_sweep: Time::default(),
            sweeps: 0,
            verdicts: Verdicts::default(),
            partners: Matchmaker::new(id),
            referrals: Referrals::default(),
            busy_percent: 0,
            drain: None,
        }
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit<'_>> {
        self.outgoing.poll()
    }

    /// All that was polled has been handed to the transport. If that took long, as when the process was not
    /// run, it reaches players together with what follows, and counts against their traffic from now.
    pub fn transmitted(&mut self, now: Time) {
        self.egress.fit_slices(now);
        let left = now - egress::MAY_BUNCH_BY;
        if left > self.now {
            self.players.iter_mut().for_each(|player| player.traffic.postpone(self.now, left));
        }
    }

    /// The same for bytes that a full path held up in the transport, and that have only now left.
    pub fn left_late(&mut self, now: Time, connection: ConnectionId, bytes: usize) {
        let Some(line) = self.lines.get(&connection) else { return };
        let each = bytes.div_ceil(line.bodies().count().max(1));
        for body in line.bodies() {
            self.players.get(body).expect("a seat's player is in").traffic.spend(now, each);
        }
    }

    /// And for what a path that stood still has only now delivered, all at once: that of the last `delay`.
    pub fn held_up(&mut self, now: Time, connection: ConnectionId, delay: Duration) {
        for body in self.lines.get(&connection).into_iter().flat_map(Line::bodies) {
            self.players.get(body).expect("a seat's player is in").traffic.bunch(now - delay, now);
        }
    }

    pub fn status(&self) -> Status {
        // An input that is still unanswered is safe with its player, but may have come here first.
        let idle = self.players.count() == 0 && self.relays.iter().all(Relay::is_idle) && self.door.is_idle();
        let (players, sent) = (self.players.served() as u32, self.egress.sent());
        Status { players, sent, busy_percent: self.busy_percent, overloaded: self.is_overloaded(), idle }
    }

    /// How much of the time its thread has lately had no rest.
    pub fn note_busy(&mut self, percent: u8) {
        self.busy_percent = percent;
    }

    fn is_overloaded(&self) -> bool {
        self.egress.is_overloaded()
    }

    fn post_notice(&mut self, notice: Arc<Notice>) {
        self.door.tickets.rotate_to(&notice.admission.ticket_keys);
        let old = self.posted.as_ref().map(|posted| &*posted.notice);
        if let Some(old) = old.filter(|old| old.cast.id != notice.cast.id) {
            self.queries.recast(&old.cast, &notice.cast, self.announcements.latest());
        }
        let same_terms = old.is_some_and(|old| old.schedule == notice.schedule && old.venue == notice.venue);
        if let Some(posted) = self.posted.as_mut().filter(|_| same_terms) {
            posted.notice = notice;
            return;
        }
        let venue = describe_venue(&notice.venue);
        let terms = Terms { version: notice.version, schedule: notice.schedule, venue: venue_tag(&venue) };
        self.posted = Some(Posted { notice, terms, venue });
        for player in self.players.iter_mut() {
            player.send(self.now, player.welcome(terms), &mut self.outgoing);
        }
    }

    fn sweep(&mut self, now: Time, out: &mut Out) {
        (self.next_sweep, self.sweeps) = (now + SWEEP_EVERY, self.sweeps + 1);
        self.sweep_seats();
        self.forget_past_standbys();
        let verdicts = std::mem::take(&mut self.verdicts);
        out.note(Event::Served { players: self.players.served() as u32, verdicts });
        if self.sweeps.is_multiple_of(ROLL_EVERY_SWEEPS) {
            self.call_the_roll(out);
        }
    }

    fn nudge(&mut self, now: Time) {
        let Some(drain) = self.drain.as_mut().filter(|drain| now >= drain.next_nudge) else { return };
        *drain = Drain { nudges: drain.nudges.saturating_add(1), next_nudge: now + NUDGE_EVERY };
        if drain.nudges > NUDGES {
            self.close_players(Reason::Draining, DRAINING, |_| true);
        }
        self.dismiss_standbys();
        for player in self.players.iter_mut().filter(|player| !player.is_covered_only()) {
            player.traffic.expect_a_move(now);
            player.send(now, Down::Move { address: "" }, &mut self.outgoing);
        }
    }

    pub fn hear(&mut self, now: Time, update: Update) {
        self.now = self.now.max(now);
        match update {
            Update::Message(from, message) => self.handle(now, from, message),
            Update::Notice(notice) => self.post_notice(notice),
            Update::Snapshot(snapshot) => self.egress.add(snapshot, &self.partners.peers),
            Update::Peers(peers) => {
                self.egress.note_peers(&self.partners.peers, &peers);
                self.partners.peers = peers;
            }
            Update::Sanctions(news) => self.impose(&news),
            Update::Drain => _ = self.drain.get_or_insert_default(),
        }
    }

    fn handle(&mut self, now: Time, from: Address, message: Message) {
        match (from, message) {
            (Address::Log(Group::Shard(shard), replica), Message::Answers(answers)) => {
                self.hear_answers(now, (shard, replica), answers.answers);
            }
            (Address::Log(group, _), Message::NotLeader(NotLeader { leader: Some(leader) })) => match group {
                Group::Control => self.door.follow(leader),
                Group::Shard(shard) => self.relays[shard.index()].follow(leader),
            },
            (Address::Log(Group::Control, replica), Message::Ushered(ushered)) => {
                self.door.follow(replica);
                self.hear_ushered(ushered);
            }
            (_, Message::WallOffset(offset)) => self.door.tickets.set_wall_offset(offset.micros),
            (_, Message::Bulletin(bulletin)) => {
                bulletin.leader.into_iter().for_each(|leader| self.door.follow(leader));
            }
            (_, Message::Announcement(announcement)) => _ = self.announcements.hear(now, &announcement),
            (Address::Director(_), Message::Relief(relief)) => {
                let overloaded = self.is_overloaded();
                self.referrals.hear(
                    now,
                    relief,
                    overloaded,
                    &mut self.players,
                    &self.partners,
                    &mut self.outgoing,
                );
            }
            (_, Message::People(people)) => {
                self.directory.hear_control(now, people, &mut self.players, &mut self.outgoing);
            }
            (_, Message::ExactReply(reply)) => self.hear_exact(reply),
            _ => {}
        }
    }

    pub fn wake(&mut self, now: Time, out: &mut Out) {
        self.now = self.now.max(now);
        self.relays.iter_mut().for_each(|relay| relay.wake(now, out));
        self.heard.wake(now, self.layout, &mut self.players, out);
        if now >= self.next_sweep {
            self.sweep(now, out);
        }
        self.nudge(now);

        let Some(notice) = self.posted.as_ref().map(|posted| Arc::clone(&posted.notice)) else { return };
        self.wake_door(now, out);
        self.egress.wake(now, notice.schedule, &mut self.players, &mut self.partners, &mut self.outgoing);
        if let players @ 1.. = std::mem::take(&mut self.referrals.asked) {
            out.note(Event::SentOn { players });
        }
        self.send_due_answers(now);
        self.directory.wake(now, self.layout, out);
        self.cues.wake(self.layout, out);
        self.wake_queries(now, &notice.cast, out);
    }

    /// When a busy thread, which last looked for packets at `last`, should look again. All of a gate's threads look
    /// together, so that their inputs make one batch, and they look just as each tick's window closes.
    pub fn next_look(&self, last: Time) -> Time {
        let Some(Posted { terms: Terms { schedule, .. }, .. }) = self.posted else {
            return last + LOOK_EVERY;
        };
        let next_tick = schedule.start_of(schedule.tick_at(last).next());
        let looks_between = next_tick.since(last).as_micros().saturating_sub(1) / LOOK_EVERY.as_micros();
        let look = next_tick - LOOK_EVERY * looks_between as u32;
        look.min(self.next_answer_due()).min(self.egress.next_wake(schedule))
    }

    pub fn next_wake(&self) -> Time {
        let nudge = self.drain.as_ref().map_or(Time::NEVER, |drain| drain.next_nudge);
        let always = self.next_sweep.min(nudge);
        let Some(posted) = &self.posted else { return always };
        let rounds = self.egress.next_wake(posted.terms.schedule);
        [
            rounds,
            self.door.next_wake(),
            self.heard.next_wake(),
            self.next_answer_due(),
            self.queries.next_wake(),
            self.directory.next_wake(),
        ]
        .into_iter()
        .chain(self.relays.iter().map(Relay::next_wake))
        .fold(always, Time::min)
    }
}
