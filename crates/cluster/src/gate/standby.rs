//! Connections that players keep ready, in case their own gate fails. One costs a few packets a second, and
//! the cluster never hears of it.

use std::time::Duration;

use quayside_wire::{Down, PlayerId, Reason, Seat, Time};

use super::line::{ConnectionId, Outlet};
use super::seats::{Sitting, State};
use super::{DRAINING, Frontend};

/// A gate whose last final tick is older than this is cut off, or the venue has stopped. Either way nobody
/// would gain by coming to it.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(1);

impl Frontend {
    pub(super) fn stand_by(&mut self, now: Time, outlet: Outlet, seat: Seat, ticket: &str) {
        match self.sitting(outlet.connection, seat) {
            None => self.knock(now, outlet, seat, None, ticket),
            Some(Sitting { state: State::StandingBy, age, .. }) => {
                *age = 0;
                self.say_ready(now, outlet, seat);
            }
            Some(_) => self.repeat_ending(outlet.connection, seat),
        }
    }

    /// A ticket keeps one connection waiting, or it would be good for any amount of memory (P11).
    pub(super) fn let_stand_by(&mut self, now: Time, outlet: Outlet, seat: Seat, player: PlayerId) {
        if let Some((connection, seat)) = self.standbys.insert(player, (outlet.connection, seat))
            && self.stands_by(connection, seat)
        {
            self.close_seat(connection, seat, Reason::Displaced, "the same player stands by again");
        }
        if let Some(sitting) = self.sitting(outlet.connection, seat) {
            sitting.state = State::StandingBy;
            self.say_ready(now, outlet, seat);
        }
    }

    pub(super) fn forget_past_standbys(&mut self) {
        let mut standbys = std::mem::take(&mut self.standbys);
        standbys.retain(|_, &mut (connection, seat)| self.stands_by(connection, seat));
        self.standbys = standbys;
    }

    pub(super) fn dismiss_standbys(&mut self) {
        self.forget_past_standbys();
        for (connection, seat) in std::mem::take(&mut self.standbys).into_values() {
            self.close_seat(connection, seat, Reason::Draining, DRAINING);
        }
    }

    pub(super) fn stands_by(&mut self, connection: ConnectionId, seat: Seat) -> bool {
        self.sitting(connection, seat).is_some_and(|sitting| matches!(sitting.state, State::StandingBy))
    }

    fn say_ready(&mut self, now: Time, outlet: Outlet, seat: Seat) {
        let Some(posted) = &self.posted else { return };
        if now < posted.terms.schedule.start_of(self.announcements.latest()) + OUT_OF_TOUCH_AFTER {
            self.outgoing.send(outlet, seat, Down::Ready);
        }
    }
}
