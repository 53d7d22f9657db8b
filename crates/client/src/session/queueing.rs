//! Waiting in the venue's queue. The venue keeps the place, so a session only has to say hello when it has been told to.

use std::time::Duration;

use quayside_wire::{HANG_UP_FROM, Standing, Stub};
use serde::{Deserialize, Serialize};

use super::watch::WORD_WITHIN;
use super::{ASK_AGAIN_AFTER, Event, Line, Session};

/// Where a player stands in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuePlace {
    /// The next to get in has place 1.
    pub place: u32,
    /// A guess, by how fast the queue has lately moved. None if it has not.
    pub wait: Option<Duration>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Queueing {
    pub is_wanted: bool,
    /// What the present gate last said.
    pub is_called: Option<bool>,
    /// A hello has been written in the present attempt.
    pub has_knocked: bool,
    pub must_hang_up: bool,
    /// No gate is dialled before this.
    pub away_until: Duration,
    pub place: Option<QueuePlace>,
    /// The earliest that a gate has given since the venue last told them their place.
    pub stub: Option<Stub>,
    /// The session no longer asks to come in, but only whether it has.
    pub is_given_up: bool,
    /// The present gate has named a partner, and holds the join until that is reached. So many gates before it did so too.
    pub is_held: bool,
    pub held_before: u8,
}

impl Queueing {
    /// Each gate holds a join for up to 5 s. After a few it is better to play with no partner than not at all.
    pub fn asks_for_a_partner(&self) -> bool {
        self.held_before < 3
    }

    /// The join has had an answer.
    pub fn end_holds(&mut self) {
        (self.is_held, self.held_before) = (false, 0);
    }
}

impl Session {
    /// Has the player wait their turn where they would be turned away for want of room. [`Event::Queued`] tells how that stands.
    pub fn wait_in_queue(&mut self) {
        self.queueing.is_wanted = true;
    }

    /// The latest that the player was told, until they are in or have been turned away.
    pub fn queue_place(&self) -> Option<QueuePlace> {
        self.queueing.place
    }

    /// Whether a hello has left for the present gate, which is about to decide it. If not, one who has no body and is
    /// leaving must [give up](Session::leave_queue) before anything more is sent.
    pub fn is_at_the_door(&self) -> bool {
        let Queueing { has_knocked, place, .. } = self.queueing;
        has_knocked && place.is_none() && matches!(self.line, Line::Greeting { is_open: true, .. })
    }

    /// Stops waiting or joining, for good. The venue may be letting the player in just now, so the session hangs up, and
    /// resumes: it either leaves with the body, or has the log end it, so that no hello which is still on its way can begin it.
    pub fn leave_queue(&mut self, now: Duration) {
        let is_wanted = self.queueing.is_wanted;
        self.leave(now);
        self.line = Line::None;
        self.queueing = Queueing {
            is_wanted,
            must_hang_up: true,
            away_until: now,
            is_given_up: true,
            ..Queueing::default()
        };
    }

    pub(super) fn on_queued<'a>(
        &mut self,
        now: Duration,
        standing: Standing,
        tell: &mut impl FnMut(Event<'a>),
    ) {
        let (round_trip, again) = (self.round_trip(), now + standing.again());
        let was_called = self.queueing.is_called.replace(standing.is_called());
        self.queueing.stub = None;
        if !standing.is_called() {
            self.queueing.end_holds();
        }
        self.watch.on_answer(now);
        if standing.again() >= HANG_UP_FROM {
            (self.line, self.queueing.must_hang_up, self.queueing.away_until) = (Line::None, true, again);
        } else if was_called == Some(true) && !standing.is_called() {
            // A new attempt has no partner.
            self.greet(now, now + round_trip + WORD_WITHIN);
            self.opened(now);
        } else if let Line::Greeting { hello_due, .. } = &mut self.line {
            if was_called == Some(false) || !standing.is_called() {
                (*hello_due, self.ping_due) = (again, again);
            }
            // One hello may be lost.
            self.watch.on_held(again + round_trip + ASK_AGAIN_AFTER);
        }
        let wait = (standing.wait_s > 0).then(|| Duration::from_secs(standing.wait_s.into()));
        let place = QueuePlace { place: standing.place, wait };
        // A new gate's first word is news too, as it says that the venue is in touch again.
        if place.place > 0 && (self.queueing.place.replace(place) != Some(place) || was_called.is_none()) {
            tell(Event::Queued(place));
        }
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::{Down, NO_BODY, Partner, Seat, SessionId, Up, envelopes};

    use super::*;

    /// Whether its first packet to another gate has such a message.
    fn greets_with(session: &mut Session, is_one: impl Fn(&Up) -> bool) -> bool {
        let (now, mut packet) = (Duration::from_secs(session.attempt.into()), Vec::new());
        session.greet(now, now + WORD_WITHIN);
        session.opened(now);
        session.transmit(now, Seat(0), &mut packet);
        envelopes(&packet).flatten().any(|it| Up::decode(it).is_ok_and(|message| is_one(&message)))
    }

    #[test]
    fn a_newcomer_whom_three_gates_have_held_joins_at_the_next_with_no_partner() {
        let mut session = Session::new("a ticket", SessionId(1));
        let asks = [(); 4].map(|()| {
            let asks = greets_with(&mut session, |it| matches!(it, Up::Roles(_)));
            let (attempt, mut packet) = (session.attempt, Vec::new());
            Down::Partner(Partner { attempt, serial: 1, gate: 0, address: "partner" })
                .encode(Seat(0), &mut packet);
            session.receive(Duration::from_secs(attempt.into()), &packet, |_| {}).unwrap();
            asks
        });
        assert_eq!(asks, [true, true, true, false]);
    }

    #[test]
    fn a_plain_join_that_is_cancelled_has_the_log_end_its_session() {
        let mut session = Session::new("a ticket", SessionId(1));
        session.leave_queue(Duration::ZERO);
        assert!(greets_with(&mut session, |it| matches!(it, Up::Leave { body: NO_BODY })));
    }
}
