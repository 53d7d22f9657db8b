//! The control group: opens the world, lets bodies in and out, records plans, and seals each tick's events.

mod archive_marks;
mod areas;
mod bans;
mod body_ids;
mod call_queue;
mod calls;
mod clean_stop;
mod confirmations;
mod detours;
mod directory;
#[cfg(test)]
mod door;
mod editions;
#[cfg(test)]
mod exactly_once;
mod grants;
mod hellos;
mod joins;
mod known_keys;
mod last_tick;
mod leader_state;
mod memos;
mod notes;
mod obstacles;
mod pace;
mod presence;
mod queue;
mod quorum_read;
mod receipts;
mod registers;
mod renewals;
mod rewards;
mod rules_cues;
mod seats;
mod session_manager;
mod sessions;
mod shadow;
mod spectators;
mod staff;
mod state;
#[cfg(test)]
mod stewards;
mod succession;
#[cfg(test)]
mod tests;
mod ticket_checks;
mod unsealed_calls;
mod ushers;
mod vetting;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use archive_marks::ArchiveMarks;
use clean_stop::CleanStop;
pub use confirmations::Confirmations;
pub use detours::Detours;
use editions::VenueSent;
use last_tick::WindDown;
use leader_state::LeaderState;
pub use memos::Memos;
use notes::Notes;
use obstacles::DoorWatch;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::calls::{AskPosition, LeaderTime, LogPosition};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Start;
use quayside_cluster::protocol::message::{
    self, AskLogEnd, ControlUpdate, Endings, LogEnd, PullControl, TellLogEnd,
};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_cluster::{Address, Event, Message, Outbox};
use quayside_wire::Time;
use quayside_world::{RULES_VERSION, TICKS_PER_SECOND, Tick};

use super::bookmarks::Bookmarks;
use super::disk::{Recall, Recalled};
use super::waiting::WaitingPulls;
use super::{AT_ONCE, Job, Machine, Settings, encode, to_bytes};
pub use pace::NEVER_AHEAD_BY;
use pace::SealTimer;
pub use queue::QueueLimits;
use receipts::Receipts;
pub use receipts::Secret;
use registers::Registers;
pub use session_manager::MOST_JOINS_IN_A_TICK;
pub use shadow::Shadow;
use shadow::{Made, ShadowFeed};
pub use state::{ControlEntry, ControlState};
pub use succession::{Beginning, LeftOut, Residents};
pub use ticket_checks::TicketChecks;
use unsealed_calls::CallTeller;

use quayside_cluster::timeouts::WAITING_EVERY;
use quayside_consensus::{Consensus, Holder};

/// Older tick events are read from disk, if anyone wants them.
const TICKS_IN_MEMORY: usize = 30 * TICKS_PER_SECOND as usize;
const MOST_TICK_EVENTS_IN_A_CONTROL_UPDATE: usize = 60;
/// Every seal waits for this thread to save its mark. So one wake answers pulls only until it has about this many bodies to
/// encode, which takes a millisecond or two.
const BODIES_TOLD_IN_A_WAKE: usize = 1 << 16;
/// What it costs to send a message at all, and a joiner's profile, in bodies.
const MESSAGE_WEIGHT: usize = 1024;
const JOIN_WEIGHT: usize = 8;
/// Whatever is sealed has to be stepped, and the doors are shut until it has been. So when no tick becomes
/// final for this long the venue waits. Lanes that are three times as quick as the show make it up in 10 s.
const MOST_UNFINAL_TICKS: u64 = 20 * TICKS_PER_SECOND;

const NO_CHECKPOINT: &str = "no checkpoint has been logged for too long; see that a director and some sim nodes run, and can reach this group";
const NO_FINALITY: &str = "no tick has become final for too long; look for an alarm, and see that a director and some sim nodes run";

pub struct Control {
    settings: Settings,
    start: Start,
    /// How many starts the lineage had when the shell was last told of it.
    starts_told: u64,
    state: ControlState,
    /// The last entry in `state` that a leader proposed.
    decided: LogEnd,
    /// See [`Machine::milestone`].
    milestone: LogEnd,
    door_watch: DoorWatch,
    receipts: Receipts,
    archive_marks: ArchiveMarks,
    /// The archives that can serve the kept checkpoint.
    archives_loaded: BTreeSet<Address>,
    leader_state: Option<LeaderState>,
    notes: Notes,
    pace: SealTimer,
    wind_down: WindDown,
    clean_stop: CleanStop,
    /// The latest that a leading director has told of.
    last_final: Tick,
    /// The last tick that was sealed when it last said that it waits.
    complained: Option<Tick>,
    /// When it may next tell the directors that it waits.
    next_waiting: Time,
    call_teller: CallTeller,
    /// Of the last ticks to be sealed.
    tick_events: VecDeque<Arc<TickEvents>>,
    bookmarks: Bookmarks,
    venue_sent: VenueSent,
    registers: Registers,
    shadow: ShadowFeed,
    /// Perhaps for an earlier term of this leader.
    is_checking_tickets: bool,
    /// An archive has two at a time, and may have left as many behind.
    pulls: WaitingPulls<PullControl, 4>,
    /// A pull has come, or an entry has been applied, since the pulls were last looked at.
    pulls_need_serving: bool,
    /// The bytes of calls, cues and plans that may go into the disks' reserve: enough for a steward, and for days.
    in_reserve: TokenBucket<250, 16_000>,
    /// Each gate's questions that go on to the other replicas. A stolen key must not flood the links that Raft uses.
    passed_on: BTreeMap<GateId, TokenBucket<50, 10>>,
}

impl Control {
    pub fn new(settings: Settings, nonce: u64) -> Control {
        Control {
            start: Start::new(nonce, settings.copy_of),
            starts_told: 0,
            pace: SealTimer::new(settings.layout.shards),
            settings,
            state: ControlState::default(),
            decided: LogEnd::default(),
            milestone: LogEnd::default(),
            door_watch: DoorWatch::default(),
            receipts: Receipts::default(),
            archive_marks: ArchiveMarks::default(),
            archives_loaded: BTreeSet::new(),
            leader_state: None,
            notes: Notes::default(),
            wind_down: WindDown::default(),
            clean_stop: CleanStop::default(),
            last_final: Tick::OPENING,
            complained: None,
            next_waiting: Time::default(),
            call_teller: CallTeller::default(),
            tick_events: VecDeque::new(),
            bookmarks: Bookmarks::default(),
            venue_sent: VenueSent::default(),
            registers: Registers::default(),
            shadow: ShadowFeed::new(),
            is_checking_tickets: false,
            pulls: WaitingPulls::default(),
            pulls_need_serving: false,
            in_reserve: TokenBucket::default(),
            passed_on: BTreeMap::new(),
        }
    }

    /// The last tick that may be sealed, and what to tell an operator when it has been.
    fn ceiling(&self) -> (Tick, &'static str) {
        let kept = self
            .state
            .cluster_state
            .as_ref()
            .map_or(Tick::OPENING, |cluster_state| cluster_state.latest().tick);
        let unkept = (kept + self.settings.most_unkept_ticks, NO_CHECKPOINT);
        // A kept tick is final, whether or not a director can reach this replica. Before the first, a
        // cluster's parts may start as far apart as they like.
        match self.last_final.max(kept) {
            Tick::OPENING => unkept,
            last_final => unkept.min((last_final + MOST_UNFINAL_TICKS, NO_FINALITY)),
        }
    }

    /// No lane can step a new generation until the archives have computed its bodies again. Every tick that began
    /// meanwhile would be late, so none begins. Nor is anything confirmed, as the archives may yet refuse this generation.
    fn awaits_its_opening(&self) -> bool {
        // One that has bodies to serve has heard from a second.
        let has_bodies = || !self.state.open_cluster_state().kept.lots.is_empty();
        let needed = || if has_bodies() { 1 } else { usize::from(self.settings.layout.archives.min(2)) };
        self.is_as_prepared() && self.archives_loaded.len() < needed()
    }

    /// Whether this is a later generation that has yet to seal a tick. Its schedule is of when it was prepared.
    fn is_as_prepared(&self) -> bool {
        let Some(state) = &self.state.cluster_state else { return false };
        let opening = state.kept.tick;
        // A schedule may also restart just after a kept checkpoint, but then history does not end in an opening there.
        opening > Tick::OPENING
            && state.head == Head::at(opening, state.head.link)
            && state.schedule.tick == opening.next()
            && self.state.sealed == opening + HORIZON
    }

    /// Tells the operator once, though a venue that is catching up slowly may reach its ceiling in every tick.
    fn complain_if_waiting(&mut self, before: Tick, out: &mut Outbox<Job>) {
        let ((ceiling, why), sealed) = (self.ceiling(), self.state.sealed);
        let is_news = self.complained.is_none_or(|last| sealed >= last + MOST_UNFINAL_TICKS);
        if is_news && (before.next()..=sealed).contains(&ceiling) {
            self.complained = Some(sealed);
            out.note(Event::Waits(why.into()));
        }
    }

    /// Tells the directors that the log is alive and waiting, and returns when to do so again. Directors replace no
    /// node unless they hear the log, and a replacement may be just what it is waiting for.
    fn tell_if_waiting(&mut self, now: Time, out: &mut Outbox<Job>) -> Time {
        if self.leader_state.is_none() || self.pace.limit().is_some_and(|limit| self.state.sealed < limit) {
            return Time::NEVER;
        }
        if now >= self.next_waiting {
            self.next_waiting = now + WAITING_EVERY;
            self.settings.layout.directors().for_each(|director| out.send(director, message::Waiting));
            self.call_teller.tell(now, &self.state, self.settings.layout, out);
        }
        self.next_waiting
    }

    /// Whether there is room for what a message would log. There always is for what finality needs, and with it the
    /// cutting of the log.
    fn has_room_for(&mut self, now: Time, message: &Message, log: &Consensus) -> bool {
        let can_wait = match message {
            Message::CallAttempt(attempt) => attempt.call.request.to_log().is_some(),
            Message::Proposal(Proposal::Cue(_) | Proposal::Plan(Plan { assignment: None, .. })) => true,
            _ => false,
        };
        !(can_wait && log.lacks_space(now)) || self.in_reserve.take_many(now, to_bytes(message).len())
    }

    /// Proposes what is due, and returns when more will be.
    fn propose(&mut self, now: Time, log: &mut Consensus, out: &mut Outbox<Job>) -> Time {
        let keeps_its_schedule = !self.is_as_prepared() || self.pace.limit() <= Some(self.state.sealed);
        let fit = self.objection().is_none() && (self.knows_of_world() || log.is_founded());
        let Some(leader_state) = self.leader_state.as_mut().filter(|_| fit) else { return Time::NEVER };
        let (sealed, schedule) = (
            self.state.sealed,
            self.state
                .cluster_state
                .as_ref()
                .map(|cluster_state| cluster_state.schedule)
                .filter(|_| keeps_its_schedule),
        );
        let keys = self.state.cluster_state.as_ref().map(|it| &it.admission.ticket_keys);
        if keys.is_some_and(|keys| self.settings.tickets.rotate_to(keys)) {
            leader_state.session_manager.note_new_keys();
        }
        self.settings
            .tickets
            .set_numbering(self.state.cluster_state.as_ref().and_then(|it| it.admission.numbering));
        leader_state.calls.wake(now);
        if !self.is_checking_tickets
            && let Some(checks) = leader_state.session_manager.begin_checks(now, &self.settings.tickets)
        {
            self.is_checking_tickets = true;
            out.begin(Job::CheckTickets(checks.into()));
        }
        let (group, sessions) =
            ((self.settings.layout, self.settings.replica), &mut leader_state.session_manager);
        let leader_time = LeaderTime { term: log.term_led().unwrap_or_default(), time: now };
        for asker in sessions.resuming.wake(leader_time, group, log.applied_and_last(), out) {
            sessions.answer_from_memory(asker, &self.state);
        }
        let sessions_due = sessions.resuming.next_wake().min(sessions.inquire(now, group, &self.state, out));
        sessions.send_replies(&self.state, out);
        if leader_state.is_waiting() || !log.may_propose() {
            return sessions_due;
        }
        let due = self.pace.due(now, sealed, schedule).map(|it| self.wind_down.extend(it, self.pace.limit()));
        match leader_state.next_entry(leader_time, due, &self.state, &self.settings) {
            Some(control_entry) => {
                assert_eq!(vetting::flaw_in(&control_entry, &self.state), None, "an entry was not proposed");
                let areas = &leader_state.session_manager.areas;
                leader_state.calls.obstacles =
                    self.door_watch.obstacles(now, &self.state, self.settings.capacity, areas);
                let start = Some(self.start).filter(|start| !self.state.lineage().has(start.id));
                let secret = Some(self.settings.secret).filter(|_| self.state.secret.is_none());
                log.propose(encode(&ControlEntry { start, secret, ..control_entry }));
                sessions_due
            }
            None => sessions_due.min(self.pace.next_seal(sealed, schedule)).min(leader_state.calls.due()),
        }
    }

    fn keep(&mut self, Made { registers, snapshots, replies }: Made, out: &mut Outbox<Job>) {
        replies.into_iter().for_each(|(director, reply)| out.send(director, reply));
        registers.into_iter().for_each(|register| self.registers.keep(register));
        snapshots.into_iter().for_each(|(sealed, snapshot)| self.bookmarks.offer_snapshot(sealed, snapshot));
    }

    fn weigh_receipts(&mut self, now: Time, log: &Consensus, out: &mut Outbox<Job>) {
        if log.leader().is_some() && self.decided.term == log.term() {
            self.receipts.note_under_way();
        }
        self.receipts.forget_those_met(&self.state, log);
        if self.leader_state.is_some()
            && self.receipts.knows_of_a_copy(&self.state)
            && self.state.lineage().has(self.start.id)
        {
            self.start.id.0 = self.start.id.0.wrapping_add(1);
        }
        self.receipts.wake(now, self.settings.layout, self.awaits_its_opening(), log, out);
        // A copy that knows itself for one casts no doubt on the original's history.
        if log.is_stopped_by_a_store() && self.settings.copy_of.is_none() {
            self.receipts.tell_of_fork(now, self.settings.layout, &self.state, out);
        }
    }

    /// Answers the question on which a gate's lease rests.
    fn tell_position(&self, to: Address, gate: GateId, asked: Time, log: &Consensus, out: &mut Outbox<Job>) {
        // A replica whose disk may be old could hide a ban that it had acknowledged.
        if log.is_trusted() {
            let ((applied, last), sanctions) = (log.applied_and_last(), self.state.bans.count());
            let cluster_state = self.state.cluster_state.as_ref();
            let (version, ticket_keys) =
                cluster_state.map(|it| (it.version, it.admission.ticket_keys.clone())).unwrap_or_default();
            let replica = self.settings.replica;
            out.send(
                to,
                LogPosition { replica, gate, asked, last, applied, sanctions, version, ticket_keys },
            );
        }
    }

    /// The entry for which a receipt may be given. A new leader commits what it finds in its log before it logs its start. In
    /// a copy, that may be an entry which the original has dropped.
    fn vouched_for(&self, log: &Consensus) -> Option<LogEnd> {
        Some(self.decided).filter(|it| it.term == log.term())
    }

    fn has_news_for(&self, pull: &PullControl) -> bool {
        self.state.cluster_state.as_ref().is_some_and(|it| it.version > pull.cluster_state)
            || pull.from.is_some_and(|from| from <= self.state.sealed)
            || pull.cues.is_some_and(|has| self.state.cues.sheet().version > has)
    }

    /// Returns when it should be called again, if nothing happens meanwhile.
    fn serve_pulls(&mut self, now: Time, log: &mut Consensus, out: &mut Outbox<Job>) -> Time {
        let sealed = self.state.sealed;
        let in_memory_from = sealed.next() - self.tick_events.len() as u64;
        let (mut put_off, mut spent) = (false, 0);
        let editions = self.state.cluster_state.as_ref().map(|it| self.venue_sent.editions_of(it));
        let decided = self.vouched_for(log);
        let receipt = LazyCell::new(|| receipts::receipt(&self.state, decided?));
        self.pulls.serve(now, |asker, pull| {
            let news = self
                .state
                .cluster_state
                .as_ref()
                .filter(|cluster_state| cluster_state.version > pull.cluster_state);
            let terrain = news
                .filter(|_| pull.cluster_state == 0)
                .map(|cluster_state| cluster_state.venue.terrain.clone());
            let (cluster_state, venue_since) = news.and(editions.as_ref()).map(|it| it.answer(pull)).unzip();
            let from = pull.from.filter(|&from| from <= sealed);
            let sheet = self.state.cues.sheet();
            let cues = pull.cues.filter(|&has| sheet.version > has);
            if cluster_state.is_none() && from.is_none() && cues.is_none() {
                return false;
            }
            if spent >= BODIES_TOLD_IN_A_WAKE {
                return false;
            }
            let version = self.state.cluster_state.as_ref().map_or(0, |cluster_state| cluster_state.version);
            let (leader, last_body) = (log.leader(), self.state.last_body);
            let mut control_update = ControlUpdate {
                version,
                cluster_state,
                venue_since: venue_since.flatten(),
                terrain,
                cues: None,
                tick_events: Vec::new(),
                sealed,
                leader,
                last_body,
                receipt: *receipt,
                found: pull.receipt.map(|it| it.entry).filter(|&it| log.holds(it)).unwrap_or_default(),
            };
            // The sheet has performers' verdicts, and so waits for its mark. The rest of the pull does not wait with it.
            if let Some(has) = cues {
                pull.cues = Some(sheet.version);
                let (cues, rest) = (Some(sheet.news_since(has).into()), control_update.clone());
                out.send(asker, ControlUpdate { cues, cluster_state: None, terrain: None, ..rest });
                if news.is_none() && from.is_none() {
                    return false;
                }
            }
            if let Some(from) = from.filter(|&from| from >= in_memory_from) {
                let tick_events = self.tick_events.range(from.since(in_memory_from) as usize..);
                control_update.tick_events =
                    tick_events.take(MOST_TICK_EVENTS_IN_A_CONTROL_UPDATE).cloned().collect();
            } else if let Some((from, cursor)) =
                from.and_then(|from| Some((from, self.bookmarks.open_at(from)?)))
            {
                let begun = log.may_recall();
                if begun {
                    Recall::begin(log, cursor, Recalled::TickEvents(asker, from, control_update), out);
                }
                put_off |= !begun;
                return begun;
            }
            spent += weight_of(&control_update);
            out.send(asker, control_update);
            true
        });
        let has_more = spent >= BODIES_TOLD_IN_A_WAKE;
        self.pulls_need_serving = put_off || has_more;
        if has_more { now + AT_ONCE } else { Time::NEVER }
    }
}

fn weight_of(control_update: &ControlUpdate) -> usize {
    let bodies = |events: &Arc<TickEvents>| {
        let handed_off: usize = events.handoffs.iter().map(|handoff| handoff.bodies.len()).sum();
        handed_off + events.leaves.len() + JOIN_WEIGHT * events.joins.len() + events.member_hashes.len()
    };
    MESSAGE_WEIGHT + control_update.tick_events.iter().map(bodies).sum::<usize>()
}

/// Fills a control update, from entries that begin no later than the one which seals `from`. Returns whether it has room
/// for more.
pub fn recall(entry: &Entry, from: Tick, ControlUpdate { tick_events, .. }: &mut ControlUpdate) -> bool {
    tick_events.extend(ControlEntry::of(entry).tick_events.into_iter().filter(|it| it.tick >= from));
    tick_events.truncate(MOST_TICK_EVENTS_IN_A_CONTROL_UPDATE);
    tick_events.len() < MOST_TICK_EVENTS_IN_A_CONTROL_UPDATE
}

impl Machine for Control {
    fn restore(&mut self, snapshot: &LogSnapshot) {
        self.state = ControlState::restore(&snapshot.summary);
        self.decided = LogEnd { term: snapshot.term, index: snapshot.index };
        self.milestone = self.decided;
        self.tick_events.clear();
        self.shadow.restore(snapshot);
        self.bookmarks = Bookmarks::after(self.state.sealed);
    }

    fn apply(&mut self, entry: &Entry, out: &mut Outbox<Job>) {
        let (before, control_entry) = (self.state.sealed, ControlEntry::of(entry));
        if !entry.data.is_empty() {
            self.decided = LogEnd { term: entry.term, index: entry.index };
        }
        let cues = self.state.cues.sheet().version;
        self.state.apply(&control_entry);
        if control_entry.concerns_a_session() || self.state.cues.sheet().version != cues {
            self.milestone = self.decided;
        }
        let sealed = self.state.sealed;
        if sealed > before {
            self.bookmarks.note(sealed, entry.index);
        }
        self.tick_events.extend(control_entry.tick_events);
        self.tick_events.drain(..self.tick_events.len().saturating_sub(TICKS_IN_MEMORY));
        self.pulls_need_serving = true;
        let made = self.shadow.follow(entry, before, sealed);
        self.keep(made, out);
        if let Some(leader_state) = &mut self.leader_state {
            before.next().through(sealed).for_each(|tick| out.note(Event::Sealed { tick }));
            leader_state.committed(&self.state, out);
            leader_state.calls.take_name_searches().for_each(|search| self.shadow.search(search));
        } else if let Some(event) = Event::followed(before, sealed) {
            out.note(event);
        }
        self.complain_if_waiting(before, out);
        if let Some(what) = self.objection().filter(|_| before == Tick::OPENING) {
            out.note(Event::Alarm { tick: sealed, what });
        }
    }

    fn set_leading(&mut self, leads: bool, _: &mut Outbox<Job>) {
        self.leader_state = leads.then(LeaderState::default);
        self.notes.are_taken_up = false;
    }

    fn handle(&mut self, now: Time, from: Address, message: Message, log: &Consensus, out: &mut Outbox<Job>) {
        // These are confirmed with no seal.
        let is_premature = matches!(message, Message::CallAttempt(_) | Message::Proposal(Proposal::Cue(_)))
            && self.awaits_its_opening();
        if is_premature || !self.has_room_for(now, &message, log) {
            return;
        }
        self.door_watch.overhear(now, from, &message);
        match (message, &mut self.leader_state) {
            (Message::Receipt(receipt), _) => self.receipts.hear(from, receipt, &self.state, log),
            (Message::ArchivedReceipts(theirs), _) => {
                self.archive_marks.hear(from, theirs.mark);
                self.archives_loaded.extend((!theirs.is_loading).then_some(from));
                self.receipts.hear_archive(from, theirs, &self.state, log)
            }
            (Message::PullControl(pull), _) => {
                pull.receipt
                    .into_iter()
                    .for_each(|receipt| self.receipts.hear(from, receipt, &self.state, log));
                // An archive follows the log in two places while it is a verifier.
                let is_archive = matches!(from, Address::Archive(_));
                self.pulls_need_serving |= self.has_news_for(&pull);
                self.pulls.add(now, from, pull, |pull, earlier| !is_archive || pull == earlier);
            }
            (Message::AskPeople(ask), _) if log.is_trusted() => {
                let is_current = log.term_led().is_some() || directory::is_current(&self.state, now);
                out.send(from, directory::look_up(&self.state, ask, is_current))
            }
            (Message::AskEndings(ask), leader_state) if log.is_trusted() => {
                let ended = ask.sessions.iter().filter_map(|&it| Some((it, self.state.past.end_of(it)?)));
                let ended = Vec::from_iter(ended);
                if !ended.is_empty() {
                    out.send(from, Endings { ban_messages: self.state.bans.messages_for(&ended), ended });
                }
                if let Some(leader_state) = leader_state {
                    for session in ask.demoted {
                        leader_state.session_manager.hear_demotion(session, from, &self.state);
                    }
                    let unknown = ask.sessions.into_iter().filter(|&it| !self.state.has_decided(it));
                    unknown.for_each(|session| leader_state.session_manager.answer_later((session, from)));
                }
            }
            (Message::AskRegister(ask), _) if log.is_trusted() => {
                self.registers.tell(now, from, ask).into_iter().for_each(|it| out.send(from, it))
            }
            (Message::LeadersNotes(notes), None)
                if log.leader().is_some_and(|it| from == Address::Log(Group::Control, it)) =>
            {
                self.notes.hear(now, notes)
            }
            (Message::Progress(progress), _) => {
                if let Address::Log(Group::Shard(shard), _) = from {
                    self.pace.hear(shard, progress);
                }
            }
            (Message::DirectorHeartbeat(heartbeat), _) => {
                self.last_final = self.last_final.max(heartbeat.last_final)
            }
            (Message::Closing(_), _) => self.clean_stop.hear_closing(now, self.state.sealed),
            (Message::LastTick(last), _) => self.wind_down.hear(last.tick, self.state.sealed),
            (Message::Places(places), Some(leader_state)) => {
                let no_place = leader_state.session_manager.hear_places(places, self.state.sealed);
                no_place.into_iter().for_each(|no_place| out.send(from, no_place));
            }
            (Message::WallOffset(offset), _) => self.settings.tickets.set_wall_offset(offset.micros),
            // A gate may hear of the opening from a follower, before the leader has applied it. It asks again.
            (Message::SessionRequest(_), _) if self.state.cluster_state.is_none() => {}
            (Message::SessionRequest(session_request), Some(leader_state)) => {
                leader_state.session_manager.hear_session_request(now, from, session_request, &self.state)
            }
            // A replica whose disk may be old could hide an ending that it had acknowledged.
            (Message::AskLogEnd(AskLogEnd { asked }), _) if log.is_trusted() => {
                out.send(from, TellLogEnd { asked, last: log.applied_and_last().1 })
            }
            (Message::TellLogEnd(told), Some(leader_state)) => {
                if let Address::Log(_, replica) = from {
                    leader_state.session_manager.resuming.hear(replica, told);
                }
            }
            (Message::Proposal(proposal), Some(leader_state)) => {
                let Some(cluster_state) = &self.state.cluster_state else { return };
                // Archives would set about storing ticks that are not there yet.
                if matches!(proposal, Proposal::Archived(tick, _) if tick > self.state.sealed) {
                    return;
                }
                let cluster = (self.settings.layout, &**cluster_state);
                if let Some(proposal) =
                    leader_state.confirmations.hear_proposal(now, (from, proposal), cluster, out)
                {
                    leader_state.receive(from, proposal);
                }
            }
            (Message::Confirmation(it), Some(leader_state)) => {
                let confirmed = leader_state.confirmations.hear_confirmation(from, it, self.settings.layout);
                confirmed
                    .into_iter()
                    .for_each(|(proposer, proposal)| leader_state.receive(proposer, proposal));
            }
            (Message::CallAttempt(attempt), Some(leader_state)) => {
                let now = LeaderTime { term: log.term_led().unwrap_or_default(), time: now };
                leader_state.calls.take(now, from, attempt, &self.state, out)
            }
            (Message::PullSanctions(pull), _) => {
                self.state.bans.news_for(pull.heard).into_iter().for_each(|news| out.send(from, news));
                let Address::Gate(gate) = from else { return };
                self.tell_position(from, gate, pull.asked, log, out);
                let me = Address::Log(Group::Control, self.settings.replica);
                let others = self.settings.layout.replicas_of(Group::Control).filter(|&it| it != me);
                if pull.pass_on && self.passed_on.entry(gate).or_default().take(now) {
                    others.for_each(|other| out.send(other, AskPosition { gate, asked: pull.asked }));
                }
            }
            (Message::AskPosition(AskPosition { gate, asked }), _) => {
                self.tell_position(from, gate, asked, log, out)
            }
            (Message::LogPosition(position), _) => out.send(Address::Gate(position.gate), position),
            (Message::Findings(findings), Some(leader_state)) => {
                leader_state.session_manager.hear(findings, &self.state)
            }
            // A new leader that has not yet applied its predecessors' entries does not reply, as it would redirect
            // the asker to itself.
            (Message::SessionRequest(_) | Message::Proposal(_), None) if log.term_led().is_none() => {
                out.send(from, log.not_leader());
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, log: &mut Consensus, out: &mut Outbox<Job>) -> Time {
        if let Some(cluster_state) =
            self.state.cluster_state.as_ref().filter(|it| it.lineage.starts > self.starts_told)
        {
            self.starts_told = cluster_state.lineage.starts;
            out.note(Event::Lineage(cluster_state.lineage.into()));
        }
        self.shadow.wake(out);
        if let Some(leader_state) = &mut self.leader_state {
            self.notes.wake(now, leader_state, (&self.state, &self.settings), out);
        }
        self.weigh_receipts(now, log, out);
        let schedule = self.state.cluster_state.as_ref().map(|it| it.schedule);
        let wind_down_due = self.wind_down.wake(now, schedule, &self.settings, out);
        let ceiling = self.ceiling().0.max(self.clean_stop.seals_through).min(self.wind_down.ceiling());
        self.pace.ceiling = if self.awaits_its_opening() { self.state.sealed } else { ceiling };
        log.may_seal(self.pace.limit().unwrap_or(Tick::OPENING));
        self.pace.ceiling =
            self.pace.ceiling.min(log.has_room_through(now, self.state.cluster_state.as_deref()));
        let is_serving = self.pulls_need_serving && log.is_trusted();
        let pulls_due = if is_serving { self.serve_pulls(now, log, out) } else { Time::NEVER };
        self.propose(now, log, out).min(self.tell_if_waiting(now, out)).min(pulls_due).min(wind_down_due)
    }

    fn caught_up(&mut self, shadow: Box<Shadow>, out: &mut Outbox<Job>) {
        let made = self.shadow.take_back(shadow);
        self.keep(made, out);
        self.shadow.wake(out);
    }

    fn tickets_checked(&mut self, checks: TicketChecks) {
        self.is_checking_tickets = false;
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.session_manager.end_checks(checks);
        }
    }

    fn take_snapshot(&mut self) -> Option<LogSnapshot> {
        self.bookmarks.take_snapshot(self.state.cluster_state.as_ref()?)
    }

    fn is_behind_the_world(&self) -> bool {
        self.pace.furthest() > self.state.sealed
    }

    fn has_heard_enough(&mut self, now: Time) -> bool {
        self.receipts.has_heard_enough(now, self.settings.layout)
    }

    fn furthest_receipt(&self) -> Option<(LogEnd, Holder)> {
        self.receipts.furthest(&self.state)
    }

    fn milestone(&self) -> LogEnd {
        self.milestone
    }

    fn ask_keepers_in_reserve(&mut self, now: Time, log: &Consensus, out: &mut Outbox<Job>) {
        let entry = self.vouched_for(log).filter(|_| self.archive_marks.is_due(now));
        if let Some(mark) = entry.and_then(|entry| receipts::receipt(&self.state, entry)) {
            self.archive_marks.ask(now, mark, self.settings.layout, log, out);
        }
    }

    fn saved_in_reserve(&self, log: &Consensus) -> LogEnd {
        self.archive_marks.furthest(log)
    }

    fn knows_of_world(&self) -> bool {
        self.state.cluster_state.is_some()
    }

    fn objection(&self) -> Option<String> {
        let rules = self.state.cluster_state.as_ref()?.rules;
        (rules != RULES_VERSION).then(|| {
            format!(
                "this world is stepped by version {rules} of the rules, and this program has version \
                 {RULES_VERSION}; run the program that opened it, or stop the whole cluster and run `quayside upgrade`"
            )
        })
    }
}
