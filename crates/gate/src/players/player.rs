//! One player's rows, borrowed together.

use std::ops::{Deref, DerefMut};

use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{
    Down, HEADER_BYTES, MAX_ANSWERS, MAX_DATAGRAM, NO_BODY, Numbering, TICK, Terms, Time, Watch, Welcome,
};

use super::answers::RecentAnswers;
use super::bandwidth::{BandwidthBudget, Share, Sharing};
use super::cue_cursor::CueCursor;
use super::followed::Friends;
use super::matchmaker::Matchmaker;
use super::meter::PlayerMeter;
use super::partnership::{Duty, OLD_GATE_SENDS_FOR};
use super::rows::{ColdRow, EgressRow, IngressRow, Link, SessionRow, Waiting};
use super::sight::ShownBodies;
use super::viewer::Viewer;
use crate::outgoing::{Outgoing, SeatAttempt};

/// A player who is in, through this gate. It holds only addresses, so a row that is not used is not read.
/// The fields of their [`Link`] are reached as its own.
#[derive(Debug)]
pub struct Player<'a> {
    link: &'a mut Link,
    pub duty: &'a mut Duty,
    pub meter: &'a mut PlayerMeter,
    pub answers: &'a mut RecentAnswers,
    pub sight: &'a mut ShownBodies,
    pub traffic: &'a mut BandwidthBudget,
    pub friends: &'a mut Friends,
    pub cues: &'a mut CueCursor,
    pub waiting: &'a mut Option<Box<Waiting>>,
    pub viewer: &'a mut Option<Box<Viewer>>,
    pub first_watch: &'a mut Option<Box<Watch>>,
    pub cold: &'a mut ColdRow,
}

impl Deref for Player<'_> {
    type Target = Link;

    #[inline]
    fn deref(&self) -> &Link {
        self.link
    }
}

impl DerefMut for Player<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Link {
        self.link
    }
}

impl<'a> Player<'a> {
    #[inline]
    pub(super) fn of(
        SessionRow { link, duty }: &'a mut SessionRow,
        IngressRow { meter, answers }: &'a mut IngressRow,
        EgressRow { sight, traffic, friends, cues, waiting, viewer, first_watch }: &'a mut EgressRow,
        cold: &'a mut ColdRow,
    ) -> Player<'a> {
        Player {
            link,
            duty,
            meter,
            answers,
            sight,
            traffic,
            friends,
            cues,
            waiting,
            viewer,
            first_watch,
            cold,
        }
    }

    pub fn caller(&self) -> SeatAttempt {
        let Link { outlet, seat, attempt, .. } = *self.link;
        SeatAttempt { outlet, seat, attempt, reservation: self.cold.reservation }
    }

    /// Whether a repeated hello is to be answered.
    pub fn may_be_welcomed_again(&mut self, now: Time) -> bool {
        !self.traffic.is_short() || self.cold.welcomes.take(now)
    }

    pub fn welcome(&self, terms: Terms, lineage: &Lineage, numbering: Option<Numbering>) -> Down<'static> {
        let Link { attempt, session: SessionKey { player, .. }, .. } = *self.link;
        let player = Numbering::publish(numbering, player);
        let body = if self.is_spectator() { NO_BODY } else { self.body };
        let (since, last_input) = (self.answers.since, self.answers.after);
        let (cluster, world) = (lineage.cluster.0, lineage.world.0);
        Down::Welcome(Welcome { attempt, player, body, since, last_input, terms, cluster, world })
    }

    /// A message that the player's traffic has no room for is lost, as any may be.
    pub fn send(&mut self, now: Time, message: Down, outgoing: &mut Outgoing) {
        // Without these few bytes no final tick would come.
        let room = match message {
            Down::Move { .. } => self.traffic.room(now),
            // Final ticks can keep a low budget's bucket empty until the player gives this gate up. So it borrows as they do,
            // and leaves half for the partner's name.
            Down::Welcome(_) => self.traffic.room(now).max(self.traffic.room_at_last_call(now) / 2),
            // A mover who is welcomed without it hangs up on the gate that would have covered for this.
            Down::Partner(_) => self.traffic.room_at_last_call(now),
            _ => self.traffic.room_beside_finals(now),
        };
        self.send_within(now, room, message, outgoing);
    }

    /// Answers a look-up, now or when there is room. If a packet's worth is waiting it takes the place of that, unless it is
    /// a part of the venue, of which there may be thousands.
    pub fn reply(&mut self, now: Time, message: Down, outgoing: &mut Outgoing) {
        let waiting =
            self.waiting.get_or_insert_with(|| Box::new(Waiting { since: now, messages: Vec::new() }));
        let earlier = waiting.messages.len();
        message.encode(self.link.seat, &mut waiting.messages);
        match message {
            _ if waiting.messages.len() <= MAX_DATAGRAM => {}
            Down::VenuePart(_) | Down::VenueRoot(_) => waiting.messages.truncate(earlier),
            _ => _ = waiting.messages.drain(..earlier),
        }
        self.send_waiting(now, outgoing);
    }

    /// Sends the replies that wait, if there is room. Otherwise notes in `owed_by` when there may be.
    pub fn send_waiting(&mut self, now: Time, outgoing: &mut Outgoing) {
        let Some(waiting) = self.waiting.as_ref() else { return };
        let cost = waiting.messages.len() + self.link.outlet.carrier.overhead();
        // The next frame may follow at once.
        let for_a_frame = if self.traffic.is_narrow() {
            0
        } else {
            self.traffic.lacks_at(now, self.link.next_frame.max(now + TICK / 8))
        };
        if cost + for_a_frame <= self.traffic.room_beside_finals(now) || self.traffic.is_brimming() {
            outgoing.room(self.link.outlet, waiting.messages.len()).extend_from_slice(&waiting.messages);
            *self.waiting = None;
            // They might find no room for a while after this.
            let answers = self.send_answers(0, outgoing);
            let has_spilled = answers + cost > MAX_DATAGRAM;
            self.traffic
                .spend(now, cost + answers + if has_spilled { self.outlet.carrier.overhead() } else { 0 });
        } else if let Some(at) = Some(self.traffic.affords_at(now, cost)).filter(|&at| at > now) {
            self.link.owed_by = self.link.owed_by.min(at);
        }
    }

    /// Returns whether it fitted the `room`.
    pub fn send_within(&mut self, now: Time, room: usize, message: Down, outgoing: &mut Outgoing) -> bool {
        let (overhead, packets) = (self.outlet.carrier.overhead(), outgoing.count());
        let room = if self.traffic.is_brimming() && room == self.traffic.room(now) {
            usize::MAX
        } else {
            room.saturating_sub(overhead)
        };
        let bytes = outgoing.write(self.outlet, |out| {
            message.encode(self.seat, out);
            if out.len() > room {
                out.clear();
            }
        });
        if bytes > 0 {
            let has_ride = !self.shares && outgoing.count() == packets;
            self.traffic.spend(now, bytes + if has_ride { 0 } else { overhead });
        }
        bytes > 0
    }

    /// By so many final ticks they may be behind what their own gate says that it has sent, as it saves up for several at once.
    pub fn ticks_behind(&self) -> u64 {
        if self.traffic.may_be_short() { 3 } else { 0 }
    }

    /// Whether this gate is only the player's partner.
    #[inline]
    pub fn is_covered_only(&self) -> bool {
        matches!(*self.duty, Duty::Cover(_))
    }

    /// Names the player's partner to them, if that is due.
    #[inline]
    pub fn tell_partner(&mut self, now: Time, partners: &Matchmaker, outgoing: &mut Outgoing) {
        if let Duty::Serve(partnership) = &mut *self.duty
            && let Some(message) = partnership.tell(partners.me, self.link.attempt, &partners.peers)
        {
            self.send(now, message, outgoing);
        }
    }

    /// For a welcome that is repeated, as the name may have been lost with the first. A mover who is welcomed without one hangs
    /// up on the gate that would have covered for this.
    pub fn repeat_partner(&mut self, now: Time, partners: &Matchmaker, outgoing: &mut Outgoing) {
        if let Duty::Serve(partnership) = &*self.duty
            && partnership.is_unconfirmed()
        {
            self.send(now, partnership.message(partners.me, self.link.attempt, &partners.peers), outgoing);
        }
    }

    /// The gate was only their partner, and has become their own. What it has sent as a partner holds up nothing now.
    pub fn take_over(&mut self, now: Time, from_a_silent_gate: bool) {
        if from_a_silent_gate || self.traffic.may_be_short() {
            self.traffic.grant(now, Share::Primary, now, Sharing::Move);
        } else {
            self.traffic.take_over(now);
        }
        self.cues.take_over();
        self.sight.cells_due = None;
        self.cold.welcomes = TokenBucket::default();
    }

    /// On a low budget the next gate cannot wait for this one to stop, so each asking leaves room for its first frame.
    pub fn ask_to_move(&mut self, now: Time, address: &str, outgoing: &mut Outgoing) {
        self.send(now, Down::Move { address }, outgoing);
        self.cold.leaving_until = now + OLD_GATE_SENDS_FOR;
        if self.traffic.may_be_short() && matches!(*self.duty, Duty::Serve(_)) {
            self.traffic.leave_room_for_a_move(now);
        }
    }

    /// The player is moving to another gate, and wants no more frames from this one.
    pub fn hush(&mut self) {
        match &*self.duty {
            Duty::Serve(it) => *self.duty = Duty::Hushed { sends_finals: true, to: it.ready_partner() },
            Duty::Spectate => *self.duty = Duty::Hushed { sends_finals: false, to: None },
            Duty::Hushed { .. } | Duty::Cover(_) => {}
        }
    }

    pub fn slow_down(&mut self, now: Time, outgoing: &mut Outgoing) {
        if self.cold.warnings.take(now) {
            self.send(now, Down::SlowDown { retry_ms: 100 }, outgoing);
        }
    }

    /// Returns how many bytes that may have taken.
    pub fn tell_of_backlog(&mut self, now: Time, outgoing: &mut Outgoing) -> usize {
        let is_due = !self.is_covered_only() && self.cold.warnings.take(now);
        if is_due {
            self.send(now, Down::Backlogged { for_ms: 1_000 }, outgoing);
        }
        usize::from(is_due) * (HEADER_BYTES + size_of::<u16>())
    }

    /// No fewer than the next message of answers would take, unless the answers are to numbers or ticks that
    /// lie far apart, as only a hostile player's do.
    pub fn most_owed_bytes(&self) -> usize {
        let owed = self.answers.count_owed().min(MAX_ANSWERS);
        3 * owed + 16 * owed.min(1)
    }

    /// Sends a message of the answers that are owed, and more while they fit the `room` and the packet. Returns how many bytes that took.
    pub fn send_answers(&mut self, room: usize, outgoing: &mut Outgoing) -> usize {
        let (Link { outlet, seat, body, .. }, mut bytes) = (*self.link, 0);
        while self.answers.count_owed() > 0
            && (bytes == 0 || bytes + self.most_owed_bytes() <= room.min(MAX_DATAGRAM))
        {
            self.answers.pay(|answers| {
                bytes += outgoing.write(outlet, |out| Down::encode_answers(seat, body, answers, out))
            });
        }
        self.owed_by = Time::NEVER;
        bytes
    }
}
