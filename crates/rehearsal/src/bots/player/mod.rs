//! One bot: its behaviour, a session, the link between it and the socket, and a witness to what crosses that.

mod acting;
mod attendance;
pub mod census;
mod dialling;
mod drawing;
mod fed;
mod queueing;
mod traffic;

use std::io;
use std::time::Duration;

use fastrand::Rng;
use quayside_client::{CrowdWish, Session};
use quayside_wire::{Area, FrameReader, SessionId, Ticket, Time};
use quayside_world::{PlayerRole, TICKS_PER_SECOND};

use super::behaviour::Behaviour;
use super::group::{GroupState, OVERRUN_AT_MOST};
use super::link::EmulatedLink;
use super::prefetch::{prefetch, prefetch_after, prefetch_line};
use super::role::Role;
use super::switchboard::{ConnectionSeat, Switchboard};
use super::watch::{Attention, Watch, Witness};
use super::wheel::Slot;
use crate::record::{BotKind, Exact, mix};
pub use acting::sampling;
use attendance::Attendance;
use census::Ledger;
use dialling::Call;
use drawing::CrowdDrawer;
use fed::FedPlay;
use queueing::Queueing;
use serde::{Deserialize, Serialize};

/// Something that is scheduled for a player, apart from its turn in each tick.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Due {
    /// Its session has something to do before its next moment.
    Wake,
    /// A packet has come through its link, to the socket or to the player.
    Up(ConnectionSeat, Company),
    Down(ConnectionSeat),
    /// The same, since this time. It waits until the player next does anything, which is at their moment at the latest.
    DownAtMoment(ConnectionSeat, Time),
    /// A packet is to go to the machine of its connection, and onto the socket there at this time.
    UpToRelay(ConnectionSeat, Time),
    /// In the place of one that has been heard before the moment.
    Nothing,
    /// So has the news that the connection has ended, at the gate's end or at its own.
    Closed(ConnectionSeat),
    /// The handshake is over.
    Opened(ConnectionSeat),
    HangUp(ConnectionSeat),
}

/// Which other packets that are due in the same millisecond a packet goes onto the socket with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Company {
    Alone,
    /// Those of its shared connection, as one packet.
    Line,
    /// Those of other connections, in one system call.
    Batch,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Player {
    /// Its place in its thread.
    index: u32,
    /// Its moment in the script's first tick.
    first_moment: Time,
    /// The first in which it has not had its turn.
    next_tick: u64,
    /// It is played on another machine now, and this is what is left.
    pub has_moved: bool,
    wake_at: Time,
    /// When its link last became quicker, after it had been far.
    lag_ended: Time,
    clock_error_micros: i64,
    crowd: usize,
    behaviour: Behaviour,
    session: Session,
    fed: Option<FedPlay>,
    link: EmulatedLink,
    call: Option<Call>,
    standby: Option<Call>,
    /// While it changes gate or partner, the one that it had.
    old_call: Option<Call>,
    /// What a stall is holding back.
    held: Option<Box<Slot<Due>>>,
    /// It reads each frame as it comes off the socket, for the witness.
    frames: FrameReader,
    witness: Option<Witness>,
    /// Unless the scenario has no performers, friends or calls.
    attention: Option<Box<Attention>>,
    attendance: Attendance,
    /// If it is willing to wait.
    queueing: Option<Box<Queueing>>,
    /// It has numbered inputs behind its session's back, and has to go on so while it has this body.
    writes_own_inputs: bool,
    question: Option<Box<Exact>>,
    /// If it decodes the whole crowd.
    crowd_drawer: Option<Box<CrowdDrawer>>,
    census_due: Time,
    ledger: Box<Ledger>,
    #[serde(with = "crate::bots::saved::rng")]
    rng: Rng,
}

impl Player {
    pub fn new(index: u32, role: &Role, group_state: &GroupState) -> Player {
        let performance = group_state.performance;
        let expires = group_state.end + Duration::from_secs(3600);
        let crowd = &performance.scenario.crowds[role.crowd];
        let area = crowd.spawn_zone.clone().map_or(Area::Rect(crowd.spawn), Area::Zone);
        let crowd = &performance.scenario.crowds[role.crowd];
        let friends = role.friends(&performance.scenario);
        let ticket = Ticket {
            may_find: quayside_wire::MayFind::Listed(friends.iter().map(|it| it.id(None)).collect()),
            priority: crowd.priority,
            profile: role.profile(&performance.scenario),
            ..role.ticket(area, expires)
        };
        // Two runs of one scenario against one venue are different sessions.
        let id = SessionId(mix(role.seed ^ performance.start.0));
        let mut session = Session::new(&performance.issuer.issue(&ticket), id);
        session.set_clock_error(role.clock_error_micros);
        if crowd.queues {
            session.wait_in_queue();
        }
        if !friends.is_empty() && !role.is_fed {
            session.follow(&friends);
        }
        let has_band = performance.scenario.crowds.iter().any(|crowd| crowd.role == PlayerRole::Performer);
        let looks = has_band || !friends.is_empty();
        if !role.is_fed {
            session.set_budget(performance.scenario.crowds[role.crowd].budget_kbit);
            session.watch_crowd(if role.decodes { CrowdWish::Decode } else { CrowdWish::Discard });
        }
        let first_moment = performance.start + role.phase;
        Player {
            index,
            first_moment,
            next_tick: 0,
            has_moved: false,
            wake_at: Time::NEVER,
            lag_ended: Time::default(),
            clock_error_micros: role.clock_error_micros,
            crowd: role.crowd,
            behaviour: Behaviour::new(&performance.scenario, &performance.routes, role),
            session,
            fed: role.is_fed.then(FedPlay::default),
            link: EmulatedLink::new(
                &performance.scenario.crowds[role.crowd].link,
                role.delay,
                mix(role.seed),
            ),
            call: None,
            standby: None,
            old_call: None,
            held: None,
            frames: FrameReader::default(),
            witness: None,
            attention: (!role.is_fed && (looks || !performance.scenario.calls.is_empty()))
                .then(|| Attention::new(looks).into()),
            attendance: Attendance::new(performance, role),
            queueing: crowd.queues.then(|| Queueing::new(crowd.priority).into()),
            writes_own_inputs: false,
            question: None,
            crowd_drawer: role.decodes.then(Box::default),
            // Players take turns.
            census_due: performance.start + Duration::from_micros(mix(role.seed) % 1_000_000),
            ledger: Box::default(),
            rng: Rng::with_seed(mix(!role.seed)),
        }
    }

    /// `due_at` is earlier than `now` by as much as the thread is behind.
    pub fn handle(
        &mut self,
        (now, due_at): (Time, Time),
        due: Due,
        bytes: &[u8],
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) {
        if matches!(due, Due::Wake | Due::Down(_)) && group_state.kind == BotKind::Lean {
            self.hear_what_waits((now, due_at), board, group_state);
        }
        match (due, &mut self.held) {
            _ if self.attendance.has_vanished => return,
            (Due::Nothing, _) => return,
            (Due::Wake, _) => self.wake_at = Time::NEVER,
            (_, Some(held)) => held.push(due, bytes),
            (Due::Up(on, _), None) => {
                // A stall may have held it back since before a move.
                let is_sent_here = board.send(on, bytes);
                self.witness.iter_mut().filter(|_| is_sent_here).for_each(|it| it.last_sent_here = now);
                let has_gone = is_sent_here || board.send_by_relay(on, now, bytes);
                return self.witness_sending(now, on, (bytes, has_gone), group_state);
            }
            (Due::UpToRelay(on, at), None) => {
                let has_gone = board.send_by_relay(on, at.max(now), bytes);
                return self.witness_sending(at.max(now), on, (bytes, has_gone), group_state);
            }
            (Due::Down(connection_seat), None) => {
                self.hear((now, due_at), connection_seat, bytes, board, group_state)
            }
            (Due::DownAtMoment(connection_seat, arrived), None) => {
                return self.hear((now, now.min(arrived)), connection_seat, bytes, board, group_state);
            }
            (Due::Closed(connection_seat), None) => self.notice_loss(connection_seat),
            (Due::Opened(connection_seat), None) => self.notice_opening(now, connection_seat),
            (Due::HangUp(connection_seat), None) => board.hang_up(connection_seat, bytes),
        }
        self.transmit(now, group_state);
    }

    /// Between two moments. A session that had not been given its answers would repeat their inputs.
    fn hear_what_waits(
        &mut self,
        (now, due_at): (Time, Time),
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) {
        let waiting = group_state.take_arrived(self.index, due_at, self.first_moment_after(due_at));
        waiting.iter().for_each(|(due, bytes)| self.handle((now, due_at), due, bytes, board, group_state));
        group_state.spare = waiting;
    }

    /// Its turn in this tick unless it has had that on another machine, and those that it has missed on its way from there.
    #[inline]
    pub fn play_through(
        &mut self,
        tick: u64,
        times: (Time, Time),
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) -> io::Result<()> {
        while self.next_tick <= tick {
            self.tick(times, self.moment(self.next_tick), board, group_state)?;
            self.next_tick += 1;
        }
        Ok(())
    }

    /// Its turn in a tick, which was due at `moment`. It has heard all that came through its link before `heard_until`.
    fn tick(
        &mut self,
        (now, heard_until): (Time, Time),
        moment: Time,
        board: &mut Switchboard,
        group_state: &mut GroupState,
    ) -> io::Result<()> {
        self.heed_ban(now, &group_state.watch);
        let attends = self.attention.is_some() && self.is_attending();
        self.attention.iter_mut().for_each(|attention| attention.tick(now, attends, &mut group_state.watch));
        if self.attendance.has_vanished {
            return Ok(());
        }
        if moment < group_state.end {
            group_state.watch.behind_script(now.since(moment));
        }
        if moment < group_state.end && now < group_state.end + OVERRUN_AT_MOST {
            self.follow_script(now, moment, board, group_state);
            if self.fed.is_none() {
                self.draw(now, group_state);
                self.take_census(now, board, group_state);
            }
        } else if self.behaviour.end_script() {
            self.follow_directions(now, board, group_state);
            self.stop_coming_and_going(now);
        }
        self.keep_waiting(now, board, group_state);
        if self.is_playing_fed() {
            self.play_fed(now, group_state);
            return Ok(());
        }
        let is_owed_ticks = self.is_owed_ticks();
        if let Some(witness) = self.witness.as_mut().filter(|_| self.fed.is_none()) {
            witness.tick(now, is_owed_ticks, &mut group_state.watch);
        }
        if group_state.kind == BotKind::Lean && !self.attendance.outside && self.sleep_on(now, group_state) {
            return Ok(());
        }
        self.attend((now, heard_until.min(board.all_read_at)), board, group_state)?;
        self.transmit(now, group_state);
        Ok(())
    }

    pub fn number(&self) -> u32 {
        self.attendance.player.0 as u32
    }

    /// Without jitter.
    pub fn delay_down(&self) -> Duration {
        self.link.down.delay()
    }

    pub fn is_stalled(&self) -> bool {
        self.held.is_some()
    }

    /// For one that has been packed. Its memory goes to the next that comes.
    pub fn move_out(&mut self) {
        (self.has_moved, self.frames, self.witness) = (true, FrameReader::default(), None);
    }

    /// For one that has come from another machine.
    pub fn move_in(&mut self, index: u32, group_state: &GroupState) {
        (self.index, self.behaviour.routes) = (index, group_state.performance.routes.clone());
    }

    /// A packet that it had put onto the socket may have left only then.
    pub fn note_left_by(&mut self, time: Time) {
        self.witness.iter_mut().for_each(|witness| witness.note_left_by(time));
    }

    /// Whether it is owed the performers and the cues.
    fn is_attending(&self) -> bool {
        let is_in = self.session.body().is_some() && !self.attendance.has_vanished;
        is_in && self.is_owed_ticks() && self.link.carries_cues()
    }

    /// Its moment in the script's `tick`th tick.
    pub fn moment(&self, tick: u64) -> Time {
        moment(self.first_moment, tick)
    }

    fn first_moment_after(&self, time: Time) -> Time {
        self.moment(time.0.saturating_sub(self.first_moment.0) * TICKS_PER_SECOND / 1_000_000 + 1)
    }

    pub fn prefetch_for_tick(&self) {
        self.prefetch_for_acting();
        let unanswered = self.session.unanswered_inputs().take(24);
        unanswered.inspect(|input| prefetch_line(*input)).last().into_iter().for_each(prefetch_after);
    }

    /// Prefetches the parts of it that a packet from the socket touches.
    pub fn prefetch_for_receiving(&self) {
        prefetch(&self.frames);
        prefetch(&self.witness);
        prefetch(&self.link);
        [&self.first_moment, &self.attendance.last_frame, &self.attendance.ban_due]
            .into_iter()
            .for_each(prefetch_line);
        prefetch_line(&self.attendance.outage);
        prefetch_line(&self.held);
        prefetch_line(&self.attention);
        prefetch_line(&self.crowd_drawer);
    }

    pub fn prefetch_for_traffic(&self) {
        self.witness.iter().for_each(Witness::prefetch_for_frame);
    }

    /// The same for a packet to the socket.
    pub fn prefetch_for_transmitting(&self) {
        prefetch(&self.witness);
        prefetch(&self.standby);
        prefetch(&self.old_call);
        prefetch_line(&self.held);
        prefetch_line(&self.attendance.has_vanished);
    }

    pub fn prefetch_for_sending(&self) {
        self.witness.iter().for_each(Witness::prefetch_for_sending);
    }

    /// Whether it has nothing left to wait for. Nobody waits for an abuser's answers.
    pub fn is_settled(&self) -> bool {
        if self.attendance.has_vanished || self.has_moved {
            return true;
        }
        let is_answered =
            self.session.unanswered() == 0 && !self.awaits_answers_fed() && self.question.is_none();
        !self.is_at_the_door() && (is_answered || !self.attendance.is_honest())
    }

    pub fn bow_out(mut self, now: Time, watch: &mut Watch) {
        self.attention.iter_mut().for_each(|attention| attention.close(now, watch));
        self.witness.iter_mut().for_each(|witness| witness.note_end_of_relays(now));
        self.abandon_join(now, watch);
        self.end_wait(now, None, watch);
        self.close_life(now, false, watch);
    }
}

pub fn moment(first: Time, tick: u64) -> Time {
    Time(first.0 + tick * 1_000_000 / TICKS_PER_SECOND)
}

/// A session takes any clock that does not jump.
fn uptime(now: Time) -> Duration {
    Duration::from_micros(now.0)
}
