//! When to ask the login service again: before the ticket expires, when it is refused, and when a gate cannot be
//! reached, since addresses or certificates may have changed.

use std::time::Duration;

use quayside_transport::Trust;

const NEVER: Duration = Duration::MAX;
/// A ticket is renewed up to this long before it expires, and by no more than half of what it had left.
const RENEW_AHEAD: Duration = Duration::from_secs(120);
/// Between two askings, doubled each time for as long as one trouble lasts. Up to as much again is added by chance.
const REST: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 4;
/// A venue that refuses this many new tickets in a row will not take the next.
const MOST_REFUSALS: u32 = 3;
/// How long a refused ticket waits to be replaced. By then neither a body nor a place in the queue is kept.
const REPLACED_WITHIN: Duration = Duration::from_secs(300);
/// The same for a player who is leaving.
const REPLACED_TO_LEAVE_WITHIN: Duration = Duration::from_secs(10);

/// What an operator's login service gives a player.
#[derive(Clone, Debug)]
pub struct Admission {
    /// Each is `host:port`, or a pattern as for [`Client::join`](super::Client::join).
    pub gates: Vec<String>,
    pub trust: Trust,
    pub ticket: String,
}

/// How long a ticket has left, given that by the venue's clock and by the player's. Gates go by the date, and either clock
/// may be far from that. So the sooner end counts, but for one that is past: a ticket that has really expired is refused.
pub fn time_left(by_each_clock: [Duration; 2]) -> Duration {
    by_each_clock.into_iter().filter(|left| *left >= REST).min().unwrap_or_default()
}

#[derive(Debug)]
pub struct Renewal {
    due: Duration,
    /// When the ticket is to be renewed, once that has been worked out.
    expiry_due: Option<Duration>,
    /// The last reply gave the same ticket back, as a cache may. It is renewed again for as long as it lasts.
    is_same_ticket: bool,
    tries: u32,
    refusals: u32,
    /// When the present ticket was first refused.
    refused_at: Option<Duration>,
    /// For a reply, to join again.
    is_waiting: bool,
    /// Since the last reply.
    has_missed_a_gate: bool,
    is_seated: bool,
    /// From 1 to 2, so that players who met the same trouble do not all ask at once.
    spread: f32,
}

impl Renewal {
    pub fn new(seed: u64) -> Renewal {
        let spread = 1.0 + f32::from(seed as u8) / 256.0;
        Renewal {
            due: NEVER,
            expiry_due: None,
            is_same_ticket: false,
            tries: 0,
            refusals: 0,
            refused_at: None,
            is_waiting: false,
            has_missed_a_gate: false,
            is_seated: false,
            spread,
        }
    }

    /// Whether it is time to ask, which is then taken to be done. It stays due until there is a reply.
    /// `lasts` gives how long the ticket has left, if the venue's clock is known.
    pub fn ask(&mut self, now: Duration, lasts: impl FnOnce() -> Option<Duration>) -> bool {
        let renew_at = |left: Duration| {
            let ahead = RENEW_AHEAD.min(left / 2).mul_f32(self.spread / 2.0);
            if self.is_same_ticket && left < REST {
                NEVER
            } else {
                now.saturating_add(REST.max(left - ahead))
            }
        };
        self.expiry_due = self.expiry_due.or_else(|| lasts().map(renew_at));
        let expires = self.expiry_due.is_some_and(|due| due <= now);
        if now < self.due && !expires {
            return false;
        }
        if expires {
            self.expiry_due = Some(NEVER);
        }
        (self.due, self.tries) = (now + self.rest(), self.tries.saturating_add(1));
        true
    }

    /// Returns whether the player was waiting for it to join again.
    pub fn on_reply(&mut self, has_new_ticket: bool) -> bool {
        self.due = NEVER;
        (self.expiry_due, self.is_same_ticket) = (None, !has_new_ticket);
        if !std::mem::take(&mut self.has_missed_a_gate) {
            self.tries = 0;
        }
        self.refused_at.take_if(|_| has_new_ticket);
        std::mem::take(&mut self.is_waiting)
    }

    /// Whether the login service has had long enough to replace a ticket that was refused.
    pub fn is_hopeless(&self, now: Duration, is_leaving: bool) -> bool {
        let patience = if is_leaving { REPLACED_TO_LEAVE_WITHIN } else { REPLACED_WITHIN };
        self.refused_at.is_some_and(|refused| now >= refused + patience)
    }

    /// To lose the gate that had taken the ticket is a new trouble, however long a partner has been out of reach.
    pub fn on_redial(&mut self) {
        if std::mem::take(&mut self.is_seated) {
            self.tries = 0;
        }
    }

    pub fn on_unreachable(&mut self, now: Duration) {
        self.has_missed_a_gate = true;
        self.due = self.due.min(now + self.rest());
    }

    /// A partner waits for a new ticket.
    pub fn on_needed(&mut self, now: Duration) {
        (self.due, self.tries) = (now, 0);
    }

    /// Returns whether a new ticket is worth trying. One that a cache gave back counts only once.
    pub fn on_refused(&mut self, now: Duration) -> bool {
        (self.is_waiting, self.tries) = (true, 0);
        if let Some(first) = self.refused_at {
            self.due = now + (now - first).clamp(REST, REST * (1 << MOST_DOUBLINGS));
            return true;
        }
        (self.due, self.refused_at) = (now + REST * self.refusals, Some(now));
        self.refusals += 1;
        self.refusals <= MOST_REFUSALS
    }

    pub fn on_seated(&mut self) {
        (self.tries, self.refusals, self.refused_at, self.is_seated) = (0, 0, None, true);
        self.is_waiting = false;
    }

    fn rest(&self) -> Duration {
        (REST * (1 << self.tries.min(MOST_DOUBLINGS))).mul_f32(self.spread)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many seconds pass until the login service is asked, which replies at once with a ticket for five minutes.
    fn wait(renewal: &mut Renewal, now: &mut Duration, has_missed_a_gate: bool) -> u64 {
        let began = *now;
        if has_missed_a_gate {
            renewal.on_unreachable(began);
        }
        while !renewal.ask(*now, || Some(Duration::from_secs(300))) {
            *now += REST;
        }
        renewal.on_reply(true);
        (*now - began).as_secs()
    }

    #[test]
    fn renewals_that_went_well_do_not_put_off_the_one_that_an_unreachable_gate_calls_for() {
        let (mut renewal, mut now) = (Renewal::new(0), Duration::ZERO);
        let waits = [false, false, false, false, true].map(|it| wait(&mut renewal, &mut now, it));
        assert_eq!(waits, [240, 240, 240, 240, 1]);
    }

    #[test]
    fn asking_backs_off_while_a_gate_stays_out_of_reach_and_starts_anew_when_the_players_own_is_lost() {
        let (mut renewal, mut now) = (Renewal::new(0), Duration::ZERO);
        renewal.on_seated();
        assert_eq!([(); 6].map(|()| wait(&mut renewal, &mut now, true)), [1, 2, 4, 8, 16, 16]);
        let mut redial = || (renewal.on_redial(), wait(&mut renewal, &mut now, true)).1;
        assert_eq!([redial(), redial()], [1, 2]);
    }

    #[test]
    fn a_service_that_gives_the_same_ticket_back_is_asked_again_until_that_expires() {
        let (mut renewal, expires) = (Renewal::new(0), Duration::from_secs(300));
        let asked = (0..600).filter(|&second| {
            let now = Duration::from_secs(second);
            renewal.ask(now, || Some(expires.saturating_sub(now))) && !renewal.on_reply(false)
        });
        assert_eq!(Vec::from_iter(asked), [240, 286, 297, 300]);
    }

    #[test]
    fn one_wrong_clock_neither_puts_a_renewal_off_nor_calls_for_one_at_once() {
        let left = |by_each: [u64; 2]| time_left(by_each.map(Duration::from_secs)).as_secs();
        assert_eq!([[180, 30], [0, 30], [30, 180], [30, 0], [0, 0]].map(left), [30, 30, 30, 30, 0]);
    }

    #[test]
    fn a_refused_ticket_that_is_given_back_is_tried_ever_less_often_for_five_minutes() {
        let mut renewal = Renewal::new(0);
        renewal.on_refused(Duration::ZERO);
        let tried = (0..50).map(Duration::from_secs).filter(|&now| {
            let is_tried = renewal.ask(now, || None) && renewal.on_reply(false);
            assert!(!is_tried || renewal.on_refused(now), "it was counted as a new ticket");
            is_tried
        });
        assert_eq!(Vec::from_iter(tried.map(|it| it.as_secs())), [0, 1, 2, 4, 8, 16, 32, 48]);
        assert_eq!([299, 300].map(|it| renewal.is_hopeless(Duration::from_secs(it), false)), [false, true]);
    }

    #[test]
    fn the_third_new_ticket_that_is_refused_is_the_last() {
        let mut renewal = Renewal::new(0);
        let goes_on = [(); 4].map(|()| (renewal.on_refused(Duration::ZERO), renewal.on_reply(true)).0);
        assert_eq!(goes_on, [true, true, true, false]);
    }

    #[test]
    fn a_refused_ticket_is_waited_for_only_so_long() {
        let mut renewal = Renewal::new(0);
        renewal.on_refused(Duration::ZERO);
        let is_hopeless =
            |(after_s, is_leaving)| renewal.is_hopeless(Duration::from_secs(after_s), is_leaving);
        assert_eq!(
            [(9, true), (10, true), (299, false), (300, false)].map(is_hopeless),
            [false, true, false, true]
        );
    }
}
