//! The player's second connection. It goes to the partner that their gate has named, which takes copies of their inputs
//! and sends the final ticks that the gate fails to. While none is named, a player who is far away or in doubt keeps one to
//! any other gate, on which they have shown their ticket and nothing more.

use std::time::Duration;

use quayside_wire::{Partner, PartnerState};
use serde::{Deserialize, Serialize};

use super::partner::Naming;
use super::watch::WORD_WITHIN;
use super::{ASK_AGAIN_AFTER, NEVER};

/// With a longer round trip, a browser that dials at the first doubt may not be playing within 2 s (P7).
const NEEDED_ABOVE: Duration = Duration::from_millis(220);
/// With a longer one than this there is nothing to spare, and a newcomer does not wait to dial.
const URGENT_ABOVE: Duration = Duration::from_millis(300);
const NEEDLESS_BELOW: Duration = Duration::from_millis(180);
/// A player whose path turns long dials after this long and up to twice as long again, and so not in the same
/// rush as all who have met the same lag.
const DIAL_AFTER: Duration = Duration::from_secs(1);
const FIRST_ASK_EVERY: Duration = Duration::from_millis(150);
/// Sooner than QUIC would send a packet of its own to keep the connection.
const ASK_EVERY: Duration = Duration::from_millis(1_500);
/// Beyond the round trips: for a first `Ready`, which may wait in a busy gate's queue, and for a later one.
const FIRST_READY_WITHIN: Duration = Duration::from_millis(2_500);
const READY_WITHIN: Duration = Duration::from_millis(800);
/// The player's gate notices a dead partner sooner than they could, so a few lost pings must not cost a sound one.
const PARTNER_READY_WITHIN: Duration = Duration::from_secs(3);
/// One that was dialled in doubt is kept until the gate has served for this long.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// When a crowd dials at once, those who have no gate yet are served before those who want a second.
const HEAD_START: Duration = Duration::from_millis(150);
const REST: Duration = Duration::from_millis(100);
/// Three frames.
const COVERS_FOR: Duration = Duration::from_millis(100);
/// A few lost frames must not pass for the end of its covering.
const KEPT_AFTER_COVERING: Duration = Duration::from_millis(400);
/// QUIC sends a handshake's first packet again after 300 and 900 ms, and then not for 1.2 s.
const REDIAL_AFTER: Duration = Duration::from_millis(950);
/// After a longer outage a player has 5 s to be back.
const SHORT_OUTAGE: Duration = Duration::from_secs(10);
/// A download may add 3.5 s at once, and the player has taken most of a second to turn to their partner.
const SUDDEN_QUEUE: Duration = Duration::from_millis(4_300);
const MOST_DOUBLINGS: u32 = 7;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Standby {
    pub call: Option<Call>,
    pub naming: Naming,
    /// A second gate has refused the ticket, which the player's own may go on taking.
    pub wants_new_ticket: bool,
    /// From when one is wanted however well the gate serves.
    far_from: Option<Duration>,
    /// Dialled since one was last ready.
    tries: u32,
    rests_until: Duration,
    /// The quickest so far.
    handshake: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    dialled: Duration,
    ask_due: Duration,
    pub last_sent: Duration,
    /// When its gate last said so.
    pub ready: Option<Duration>,
    /// When a partner last said that it keeps a seat for a session which has yet to begin.
    pub awaits: Option<Duration>,
    pub is_open: bool,
    /// It has been refused, or another partner has been named.
    is_over: bool,
    pub kind: Kind,
    /// The present gate has named it, and it has not refused. So it would cover for that gate, though it has been replaced.
    pub watches: bool,
    /// When it last sent a frame.
    covered: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    AnyGate,
    Partner,
    /// The partner of an earlier gate, or one that has been replaced.
    FormerPartner,
}

impl Call {
    /// Whether its gate has welcomed the player.
    pub fn is_seated(&self) -> bool {
        self.kind != Kind::AnyGate && self.ready.is_some()
    }

    /// Whether a copy of an input would find the player seated there. A partner that has kept a newcomer's seat hears of their join
    /// just after their gate, so its welcome is on its way as they begin to act.
    pub fn may_take_copies(&self) -> bool {
        self.is_seated() || (self.kind == Kind::Partner && self.awaits.is_some())
    }

    /// Whether it has stepped in for the present gate.
    pub fn has_covered(&self) -> bool {
        self.kind == Kind::Partner && self.covered.is_some()
    }

    /// Whether it has shown since then that it is fit to move to. A partner's frames show that sooner than a pong, which may be lost.
    pub fn is_sound_after(&self, then: Duration) -> bool {
        self.ready.is_some_and(|ready| ready > then || (self.has_covered() && self.covered > Some(then)))
    }

    /// Whether it is the present gate's partner, and has seen no need to.
    pub fn is_at_ease(&self) -> bool {
        self.kind == Kind::Partner && self.covered.is_none()
    }

    /// Until when it is believed to be covering for the player's own gate.
    pub fn covers_until(&self) -> Duration {
        self.covered.map_or(Duration::ZERO, |covered| covered + COVERS_FOR)
    }

    /// When a sound gate should have replied to something that is sent `now`.
    pub fn word_due(&self, now: Duration, round_trip: Duration, handshake_trips: u32) -> Duration {
        let opens = if self.is_open { now } else { self.dialled + handshake_trips * round_trip };
        opens + round_trip + WORD_WITHIN
    }
}

impl Standby {
    pub fn on_path(&mut self, now: Duration, round_trip: Duration) {
        if round_trip < NEEDLESS_BELOW {
            self.far_from = None;
        } else if round_trip > NEEDED_ABOVE {
            self.far_from.get_or_insert(a_while_after(now));
        }
    }

    /// The gate may fail at any moment from now, so a far player does not wait. The doors do no more for
    /// that, and nothing more for those whom they turn away.
    pub fn on_welcome(&mut self, now: Duration, quickest_round_trip: Duration) {
        if quickest_round_trip > URGENT_ABOVE {
            self.far_from.get_or_insert(now);
        }
    }

    /// A newcomer's join waits for this call, so the ones that were hung up as they were turned away must not delay it.
    pub fn on_named(&mut self, now: Duration, partner: Partner, is_joining: bool) {
        if self.naming.hear(partner) {
            if is_joining {
                (self.tries, self.rests_until) = (0, self.rests_until.min(now + REST));
            }
            self.disown();
            let is_named = self.naming.address().is_some();
            self.call.iter_mut().for_each(|call| {
                // A gate that has none to offer may only be cut off from its partner, and then needs it all the more.
                call.is_over |= is_named || (call.kind != Kind::AnyGate && !call.watches)
            });
        }
    }

    /// Its partner is kept, as it may be covering, until the new gate names another.
    pub fn on_new_gate(&mut self) {
        self.naming = Naming::default();
        self.call.iter_mut().for_each(|call| call.watches = false);
        self.disown();
    }

    fn disown(&mut self) {
        if let Some(call) = self.call.as_mut().filter(|call| call.kind == Kind::Partner) {
            call.kind = Kind::FormerPartner;
            call.is_over |= call.ready.is_none();
        }
    }

    pub fn has_former_partner(&self) -> bool {
        self.call.is_some_and(|call| call.kind == Kind::FormerPartner)
    }

    /// Whether it could cover while its successor is dialled.
    pub fn is_replaced(&self) -> bool {
        let could_cover = |call: Call| call.kind == Kind::FormerPartner && call.watches && call.is_seated();
        self.call.is_some_and(could_cover) && self.naming.is_dialling()
    }

    pub fn takes_copies(&self) -> bool {
        self.call.is_some_and(|call| call.is_seated())
    }

    pub fn hang_up(&mut self) {
        if self.call.take().is_some_and(|call| call.kind == Kind::Partner) {
            self.naming.advance(PartnerState::Unreachable);
        }
    }

    /// `needed` is from when the present gate gives cause.
    pub fn dial_due(&self, needed: Duration) -> Duration {
        let needed = if self.naming.address().is_some() { Duration::ZERO } else { needed };
        needed.min(self.far_from.unwrap_or(NEVER)).max(self.rests_until)
    }

    pub fn give_head_start(&mut self, now: Duration) {
        self.rests_until = self.rests_until.max(now + HEAD_START);
    }

    pub fn dial(&mut self, now: Duration) {
        let kind = if self.naming.address().is_some() { Kind::Partner } else { Kind::AnyGate };
        let (ready, awaits, is_open, is_over, covered) = Default::default();
        self.call = Some(Call {
            dialled: now,
            ask_due: now,
            last_sent: now,
            ready,
            awaits,
            is_open,
            is_over,
            kind,
            watches: kind == Kind::Partner,
            covered,
        });
        self.rests_until = now + REST * (1 << self.tries.min(MOST_DOUBLINGS));
        self.tries = self.tries.saturating_add(1);
    }

    /// `served` is when the present gate last gave no cause to keep it.
    pub fn drop_due(&self, round_trip: Duration, served: Option<Duration>) -> Duration {
        let Some(call) = self.call else { return NEVER };
        let is_needless = call.kind == Kind::AnyGate && self.far_from.is_none();
        let due = match call.ready.or(call.awaits) {
            _ if call.is_over || (is_needless && served > Some(call.dialled + KEPT_FOR)) => Duration::ZERO,
            Some(ready) if call.kind == Kind::Partner => {
                ready + ASK_EVERY + round_trip + PARTNER_READY_WITHIN
            }
            Some(ready) => ready + ASK_EVERY + round_trip + READY_WITHIN,
            // A WebSocket's handshake takes three.
            None => call.dialled + 4 * round_trip + FIRST_READY_WITHIN,
        };
        // One that is covering stays, whoever has been named since: the gate that named them is failing.
        due.max(call.covered.map_or(Duration::ZERO, |covered| covered + KEPT_AFTER_COVERING))
    }

    /// A far player whose line may be down has no time to wait for a handshake that has backed off. So the standby is
    /// dialled afresh, while the present connection keeps its place in any queue.
    pub fn redial_due(&self, round_trip: Duration, cut_off_since: Option<Duration>) -> Duration {
        let Some((call, since)) = self.call.zip(cut_off_since) else { return NEVER };
        let due = call.dialled + REDIAL_AFTER + self.handshake.unwrap_or(3 * round_trip).max(round_trip);
        if !call.is_open && round_trip > URGENT_ABOVE && due < since + SHORT_OUTAGE { due } else { NEVER }
    }

    /// It becomes the player's own connection, and a far player dials the next at once. Not so if it has won
    /// a race: gates are then likely to have queues, and the welcome is soon enough. Nor if it is a partner that has
    /// just been heard, and is about to name the next.
    pub fn take(&mut self, now: Duration, has_raced: bool) -> Option<Call> {
        let is_fresh =
            |call: Call| now < call.covers_until() || call.ready.is_some_and(|at| now < at + COVERS_FOR);
        let will_name = self.call.is_some_and(|call| call.is_seated() && is_fresh(call));
        self.far_from = self.far_from.filter(|_| !has_raced && !will_name).map(|_| now + HEAD_START);
        self.call.take()
    }

    pub fn ask_due(&self) -> Duration {
        self.call.map_or(NEVER, |call| call.ask_due)
    }

    /// Whether it is time to ask, which is then taken to be done.
    pub fn ask(&mut self, now: Duration, round_trip: Duration) -> bool {
        let Some(call) = self.call.as_mut().filter(|call| call.ask_due <= now) else { return false };
        call.ask_due =
            now + if call.ready.is_some() { round_trip + ASK_AGAIN_AFTER } else { FIRST_ASK_EVERY };
        true
    }

    pub fn ask_at_once(&mut self, now: Duration) {
        self.call.iter_mut().for_each(|call| call.ask_due = now);
    }

    pub fn on_open(&mut self, now: Duration) {
        let Some(call) = &mut self.call else { return };
        (call.is_open, call.ask_due) = (true, now);
        self.handshake = Some(now.saturating_sub(call.dialled).min(self.handshake.unwrap_or(NEVER)));
    }

    pub fn on_refused(&mut self) {
        self.call
            .iter_mut()
            .for_each(|call| (call.is_over, call.watches, call.covered) = (true, false, None));
    }

    pub fn on_frame(&mut self, now: Duration) {
        self.call.iter_mut().for_each(|call| call.covered = Some(now));
    }

    /// From a partner, `Ready` is no welcome yet, so the hellos go on.
    pub fn on_standing_by(&mut self, now: Duration) {
        match &mut self.call {
            Some(call) if call.kind == Kind::Partner => {
                (call.is_open, call.awaits, self.tries) = (true, Some(now), 0);
                self.naming.advance(PartnerState::Ready);
            }
            Some(call) if call.kind == Kind::FormerPartner => {}
            _ => self.on_ready(now),
        }
    }

    pub fn on_ready(&mut self, now: Duration) {
        if let Some(call) = &mut self.call {
            if call.kind == Kind::Partner {
                self.naming.advance(PartnerState::Ready);
            }
            call.is_open = true;
            (call.ready, call.ask_due, self.tries) = (Some(now), now + ASK_EVERY, 0);
        }
    }
}

/// If it is the line that is down, a far player has no time for a new handshake when it is back. So through a short outage they go on
/// greeting on a connection that is open, while the standby tries other gates.
/// It may also be only the way down that is held up. So nobody hangs up sooner than that could show on a gate that takes their inputs.
pub fn open_line_kept_until(
    round_trip: Duration,
    cut_off_since: Option<Duration>,
    takes_inputs: bool,
) -> Duration {
    let is_far = round_trip > URGENT_ABOVE;
    let kept_for = if is_far { SHORT_OUTAGE } else { SUDDEN_QUEUE };
    let since = cut_off_since.filter(|_| is_far || takes_inputs);
    since.map_or(Duration::ZERO, |since| since + kept_for + round_trip + WORD_WITHIN)
}

/// The clock's last digits serve as a random number, and a seeded run still repeats exactly.
fn a_while_after(now: Duration) -> Duration {
    let micros = (now.as_micros() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    now + DIAL_AFTER + Duration::from_micros(micros % (2 * DIAL_AFTER.as_micros() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_who_has_been_turned_away_many_times_dials_their_partner_at_once() {
        let mut standby = Standby::default();
        for attempt in 1..20 {
            let now = Duration::from_secs(attempt.into());
            standby.on_new_gate();
            standby.on_named(now, Partner { attempt, serial: 1, gate: 0, address: "partner" }, true);
            assert!(standby.dial_due(NEVER) <= now + REST, "after {attempt} attempts");
            standby.dial(now);
            standby.hang_up();
        }
    }
}
