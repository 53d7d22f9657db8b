//! A player who is in, through this gate. Nothing here matters if the gate dies.

use quayside_wire::{Down, Knows, MAX_ANSWERS, NO_BODY, PartnerState, Seat, Terms, Time, Watch, Welcome};
use quayside_world::{BodyId, PlayerRole, Tick};

use super::meters::PlayerMeter;
use super::outgoing::{Outgoing, Outlet};
use super::seat::SeatAttempt;
use crate::gate::cues::CueCursor;
use crate::gate::egress::{BandwidthBudget, Friends, Orphanhood, ShownBodies, Viewer};
use crate::gate::ingress::{LastHeard, RecentAnswers};
use crate::gate::sessions::{Duty, Matchmaker};
use crate::protocol::ids::{Epoch, SessionKey};
use crate::protocol::message::Admitted;
use crate::token_bucket::TokenBucket;

/// So that no backlog of answers is too large ever to be sent.
const MOST_OWED_BYTES: usize = 8_000;

/// Its fields are in this order so that an input needs only its first few cache lines.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Player {
    pub meter: PlayerMeter,
    /// When its next frame is expected.
    pub next_frame: Time,
    /// When what is owed stops waiting to share a packet with that frame.
    pub owed_by: Time,
    /// For a spectator, a number that no body has, by which this gate knows them.
    pub body: BodyId,
    pub epoch: Epoch,
    /// For how many seconds it has said nothing.
    pub silent: u8,
    /// Others sat on its connection when it came in.
    pub shares: bool,
    /// In the last round, its traffic had nothing to spare.
    pub over_pace: bool,
    pub role: PlayerRole,
    pub heard: LastHeard,
    pub answers: RecentAnswers,

    pub outlet: Outlet,
    pub seat: Seat,
    pub attempt: u32,
    pub knows: Knows,
    pub duty: Duty,
    pub sight: ShownBodies,
    pub traffic: BandwidthBudget,
    /// Under a low budget, when it may next be sent a frame of nothing but final ticks.
    pub next_pair: Time,
    /// And the last tick that its partner has undertaken to send in those.
    pub cover_through: Tick,
    pub orphanhood: Orphanhood,
    /// Until then this partner's frames carry all of their answers, as their own gate sends none.
    pub answers_alone_until: Time,
    /// This was their own gate, and only covers until they have a partner.
    pub has_moved_on: bool,
    pub friends: Friends,
    /// A look-up has found no room, and is to have it first.
    pub venue_waits_until: Time,
    /// Since when they have asked for a part of the venue in vain.
    pub venue_asked: Option<Time>,
    pub cues: CueCursor,
    pub viewer: Option<Box<Viewer>>,
    /// It came before they had a seat, and asks for the whole crowd. Their first frame takes it up.
    pub first_watch: Option<Box<Watch>>,
    pub session: SessionKey,
    pub warnings: TokenBucket<4, 1>,
    /// A partner's welcomes and pongs, of which a far player's repeated hellos would draw many. The player's own gate reserves room for so many.
    /// Under a low budget it sends no more welcomes itself.
    replies: TokenBucket<2, 2>,
}

impl Player {
    pub fn new(
        now: Time,
        admitted: Admitted,
        SeatAttempt { outlet, seat, attempt }: SeatAttempt,
        duty: Duty,
    ) -> Player {
        Player {
            session: admitted.session,
            epoch: admitted.epoch,
            body: admitted.body,
            next_frame: Time::default(),
            over_pace: false,
            outlet,
            seat,
            attempt,
            knows: Knows::NOTHING,
            shares: false,
            duty,
            silent: 0,
            heard: LastHeard::default(),
            traffic: BandwidthBudget::new(now, outlet.carrier),
            next_pair: Time::default(),
            cover_through: Tick(0),
            orphanhood: Orphanhood::default(),
            answers_alone_until: Time::default(),
            has_moved_on: false,
            meter: PlayerMeter::default(),
            warnings: TokenBucket::default(),
            replies: TokenBucket::default(),
            answers: RecentAnswers::new(admitted.since, admitted.last_input),
            owed_by: Time::NEVER,
            sight: ShownBodies::default(),
            friends: Friends::default(),
            venue_waits_until: Time::default(),
            venue_asked: None,
            cues: CueCursor::of_mover(admitted.since),
            role: admitted.role,
            viewer: None,
            first_watch: None,
        }
    }

    pub fn caller(&self) -> SeatAttempt {
        SeatAttempt { outlet: self.outlet, seat: self.seat, attempt: self.attempt }
    }

    pub fn welcome(&self, terms: Terms) -> Down<'static> {
        let Player { attempt, session: SessionKey { player, .. }, .. } = *self;
        let body = if self.is_spectator() { NO_BODY } else { self.body };
        let (since, last_input) = (self.answers.since, self.answers.after);
        Down::Welcome(Welcome { attempt, player, body, since, last_input, terms })
    }

    /// A message that the player's traffic has no room for is lost, as any may be.
    pub fn send(&mut self, now: Time, message: Down, outgoing: &mut Outgoing) {
        let is_reply = matches!(message, Down::Welcome(_) | Down::Pong(_));
        let is_rationed =
            self.is_covered_only() || (self.traffic.is_low() && matches!(message, Down::Welcome(_)));
        if is_reply && is_rationed && !self.replies.take(now) {
            return;
        }
        // These few bytes keep final ticks coming. A player who has no replies hangs up, and the bill for a partner ends
        // only once they have confirmed a name.
        let is_urgent = is_reply || matches!(message, Down::Partner(_) | Down::Move { .. });
        let room = match message {
            _ if is_urgent => self.traffic.room_for_finals(now),
            Down::Cue(_) => self.traffic.room_for_cues(now),
            _ => self.traffic.room(now),
        };
        self.send_within(now, room, message, outgoing);
    }

    /// Returns whether it fitted the `room`.
    pub fn send_within(&mut self, now: Time, room: usize, message: Down, outgoing: &mut Outgoing) -> bool {
        let overhead = self.outlet.carrier.overhead();
        let room = room.saturating_sub(overhead);
        let bytes = outgoing.write(self.outlet, |out| {
            message.encode(self.seat, out);
            if out.len() > room {
                out.clear();
            }
        });
        if bytes > 0 {
            self.traffic.spend(now, bytes + overhead);
            if matches!(message, Down::Pong(_)) {
                self.traffic.note_pong(now, bytes + overhead);
            }
        }
        bytes > 0
    }

    #[inline]
    pub fn is_spectator(&self) -> bool {
        self.role == PlayerRole::Spectator
    }

    /// Whether this gate is only the player's partner.
    #[inline]
    pub fn is_covered_only(&self) -> bool {
        matches!(self.duty, Duty::Cover(_))
    }

    /// Names the player's partner to them, if that is due.
    #[inline]
    pub fn tell_partner(&mut self, now: Time, partners: &Matchmaker, outgoing: &mut Outgoing) {
        if let Duty::Serve(partnership) = &mut self.duty
            && let Some(message) = partnership.tell(partners.me, self.attempt, &partners.peers)
        {
            self.traffic.leave_room_for_a_partner();
            self.send(now, message, outgoing);
        }
    }

    /// For a welcome that is repeated, as the name may have been lost with the first. A mover who is welcomed without one hangs
    /// up on the gate that would have covered for this. A low budget has no room for it while both gates send.
    pub fn repeat_partner(&mut self, now: Time, partners: &Matchmaker, outgoing: &mut Outgoing) {
        if let Duty::Serve(partnership) = &self.duty
            && partnership.is_unconfirmed()
            && !self.traffic.is_low()
        {
            self.send(now, partnership.message(partners.me, self.attempt, &partners.peers), outgoing);
        }
    }

    /// The player says how their connection to their partner is. `next_final` is the first tick yet to be announced.
    pub fn hear_partnered(&mut self, now: Time, serial: u32, state: PartnerState, next_final: Tick) {
        if let Duty::Serve(partnership) = &mut self.duty {
            let before = partnership.state();
            partnership.hear(serial, state, next_final);
            if partnership.state() != before {
                self.traffic.count_a_partners_welcome(now);
            }
            self.traffic.leave_room_for_a_partner();
        }
    }

    /// The gate was only their partner, and has become their own. What it has sent as a partner holds up nothing now.
    pub fn take_over(&mut self, now: Time, from_a_silent_gate: bool) {
        self.traffic.take_over(now);
        self.cues.take_over(from_a_silent_gate);
        self.sight.cells_due = None;
        self.replies = TokenBucket::default();
    }

    /// The player is moving to another gate, and wants no more frames from this one.
    pub fn hush(&mut self) {
        match &self.duty {
            Duty::Serve(_) => self.duty = Duty::Hushed { sends_finals: true },
            Duty::Spectate => self.duty = Duty::Hushed { sends_finals: false },
            Duty::Hushed { .. } | Duty::Cover(_) => {}
        }
    }

    pub fn slow_down(&mut self, now: Time, outgoing: &mut Outgoing) {
        if self.warnings.take(now) {
            self.send(now, Down::SlowDown { retry_ms: 100 }, outgoing);
        }
    }

    pub fn tell_of_backlog(&mut self, now: Time, outgoing: &mut Outgoing) {
        if !self.is_covered_only() && self.warnings.take(now) {
            self.send(now, Down::Backlogged { for_ms: 1_000 }, outgoing);
        }
    }

    /// No fewer than [`Player::send_answers`] would take, unless the answers are to numbers or ticks that
    /// lie far apart, as only a hostile player's do.
    pub fn most_owed_bytes(&self) -> usize {
        let overhead = 16 + self.outlet.carrier.overhead();
        let owed = self.answers.count_owed();
        (5 * owed + owed.div_ceil(MAX_ANSWERS) * overhead).min(MOST_OWED_BYTES)
    }

    /// Sends what is owed, and returns how many bytes that took beyond one packet's overhead. Each message of
    /// a backlog that needs several may end a packet.
    pub fn send_answers(&mut self, outgoing: &mut Outgoing) -> usize {
        let (mut bytes, mut messages) = (0, 0);
        self.answers.pay(|answers| {
            messages += 1;
            bytes +=
                outgoing.write(self.outlet, |out| Down::encode_answers(self.seat, self.body, answers, out));
        });
        self.owed_by = Time::NEVER;
        bytes + if messages > 1 { messages * self.outlet.carrier.overhead() } else { 0 }
    }
}
