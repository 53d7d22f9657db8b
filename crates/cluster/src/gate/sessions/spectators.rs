//! Spectators, who have no body and take no place. The log never hears of them: any gate lets one in on their ticket alone.

use quayside_wire::{NO_BODY, Purpose, Reason, Turnaway};
use quayside_world::{InputNumber, PlayerRole};

use super::bans::BanList;
use super::partnership::Duty;
use crate::gate::connections::{Connections, Player, SeatAttempt};
use crate::gate::context::Context;
use crate::gate::cues::CueCursor;
use crate::protocol::control::ClusterState;
use crate::protocol::ids::{Epoch, SessionKey};
use crate::protocol::message::{Admitted, SessionEnd};

/// Why one who is not banned may not come in, if they may not.
pub fn refusal(
    purpose: Purpose,
    cluster_state: &ClusterState,
    is_gate_overloaded: bool,
) -> Option<SessionEnd> {
    match purpose {
        Purpose::Join if cluster_state.closed => Some(SessionEnd::TurnedAway(Turnaway::Closed)),
        Purpose::Join if cluster_state.overloaded || is_gate_overloaded => {
            Some(SessionEnd::TurnedAway(Turnaway::Overloaded))
        }
        Purpose::Join | Purpose::Resume { .. } => None,
        Purpose::Partner { .. } => Some(SessionEnd::Unknown),
    }
}

pub fn seat(caller: SeatAttempt, session: SessionKey, context: &Context, connections: &mut Connections) {
    let Some(config) = &context.config else { return };
    let since = config.terms.schedule.tick_at(context.now);
    let key = connections.players.key_for_spectator(session.player);
    match connections.players.get(key) {
        Some(&mut Player { outlet, seat, session: seated, .. }) if seated != session => {
            connections.close_seat(outlet.connection, seat, Reason::Replaced, Reason::Replaced.ending());
        }
        Some(seated) if seated.attempt > caller.attempt => {
            return connections.displace(caller.outlet, caller.seat);
        }
        Some(&mut Player { outlet, seat, .. }) => connections.displace(outlet, seat),
        None => {}
    }
    let (epoch, last_input, role) = (Epoch::default(), InputNumber(0), PlayerRole::Spectator);
    let admitted = Admitted { session, body: key, epoch, since, last_input, role };
    let Some(player) = connections.seat(Player::new(context.now, admitted, caller, Duty::Spectate)) else {
        return;
    };
    player.cues = CueCursor::of_newcomer(since);
    connections.welcome(context, key);
}

/// Ends the seats of those whom stewards have removed or banned.
pub fn impose(bans: &BanList, connections: &mut Connections) {
    let ending = |it: &Player| {
        let removed =
            bans.end_of(it.session.player, it.answers.since, NO_BODY, it.epoch).map(|_| Reason::Removed);
        Some((it.caller(), bans.has(it.session.player).then_some(Reason::Banned).or(removed)?))
    };
    let spectators = connections.players.iter().filter(|it| it.is_spectator());
    for (SeatAttempt { outlet, seat, .. }, reason) in Vec::from_iter(spectators.filter_map(ending)) {
        connections.close_seat(outlet.connection, seat, reason, reason.ending());
    }
}
