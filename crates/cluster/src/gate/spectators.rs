//! Spectators, who have no body and take no place. The log never hears of them: any gate lets one in on their ticket alone.

use quayside_wire::{NO_BODY, Purpose, Reason, Turnaway};
use quayside_world::{BodyId, InputNumber, PlayerRole};

use super::Frontend;
use super::cues::CueCursor;
use super::door::Caller;
use super::partnership::Duty;
use super::player::Player;
use super::seats::{Ending, State};
use crate::message::{Admitted, Epoch, SessionEnd, SessionKey};

impl Frontend {
    pub(super) fn seat_spectator(&mut self, caller: Caller, session: SessionKey, purpose: Purpose) {
        let Some(posted) = &self.posted else { return };
        let (since, is_closed) = (posted.terms.schedule.tick_at(self.now), posted.notice.closed);
        let is_overloaded = posted.notice.overloaded || self.is_overloaded();
        let refusal = match purpose {
            _ if self.bans.has(session.player) => Some(SessionEnd::Banned(None)),
            Purpose::Join if is_closed => Some(SessionEnd::TurnedAway(Turnaway::Closed)),
            Purpose::Join if is_overloaded => Some(SessionEnd::TurnedAway(Turnaway::Overloaded)),
            Purpose::Join | Purpose::Resume { .. } => None,
            Purpose::Partner { .. } => Some(SessionEnd::Unknown),
        };
        if let Some(refusal) = refusal {
            return self.retire(caller, session.player, refusal);
        }
        let key = self.players.key_for_spectator(session.player);
        match self.players.get(key) {
            Some(&mut Player { outlet, seat, session: seated, .. }) if seated != session => {
                self.close_seat(outlet.connection, seat, Reason::Replaced, Reason::Replaced.ending());
            }
            Some(seated) if seated.attempt > caller.attempt => {
                return self.displace(caller.outlet, caller.seat);
            }
            Some(&mut Player { outlet, seat, .. }) => self.displace(outlet, seat),
            None => {}
        }
        let Some(sitting) = self.sitting(caller.outlet.connection, caller.seat) else { return };
        sitting.state = State::In(key);
        let (epoch, last_input, role) = (Epoch::default(), InputNumber(0), PlayerRole::Spectator);
        let admitted = Admitted { session, body: key, epoch, since, last_input, role };
        let player =
            Player::new(self.now, admitted, caller.outlet, caller.seat, caller.attempt, Duty::Spectate);
        let player = self.players.insert(player);
        player.cues = CueCursor::of_newcomer(since);
        player.shares = self.lines[&caller.outlet.connection].seats.len() > 1;
        self.welcome(key);
    }

    pub(super) fn let_spectator_go(&mut self, key: BodyId) {
        let &mut Player { outlet, seat, .. } = self.players.get(key).expect("a seat's player is in");
        self.end_seat(outlet.connection, seat, Ending::Left(NO_BODY));
    }

    /// Ends the seats of the spectators whom stewards have removed or banned.
    pub(super) fn impose_on_spectators(&mut self) {
        let ending = |it: &Player| {
            let removed = self
                .bans
                .end_of(it.session.player, it.answers.since, NO_BODY, it.epoch)
                .map(|_| Reason::Removed);
            Some((
                it.outlet,
                it.seat,
                self.bans.has(it.session.player).then_some(Reason::Banned).or(removed)?,
            ))
        };
        for (outlet, seat, reason) in
            Vec::from_iter(self.players.iter().filter(|it| it.is_spectator()).filter_map(ending))
        {
            self.close_seat(outlet.connection, seat, reason, reason.ending());
        }
    }
}
