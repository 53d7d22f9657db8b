//! What the orders of a history add up to, apart from the bodies. No checkpoint holds this.

use quayside_cluster::calls::Action;
use quayside_cluster::control::{Cast, Orders};
use quayside_cluster::log::Residents;
use quayside_wire::Schedule;

use crate::archive::Stretch;

#[derive(Clone, Default)]
pub(super) struct Register {
    pub residents: Residents,
    pub schedule: Option<Schedule>,
    pub cast: Cast,
}

impl Register {
    pub fn at_start_of(stretch: &Stretch) -> Register {
        let Some(opening) = stretch.opening.clone() else { return Register::default() };
        let residents = Residents {
            players: opening.players.into_iter().collect(),
            profiles: opening.profiles,
            last_body: opening.last_body,
            banned: opening.banned.into_iter().collect(),
            doors_closed: opening.doors_closed,
            stewards: opening.stewards,
            ticket_keys: opening.ticket_keys,
            programme: opening.programme,
            ..Residents::default()
        };
        let (schedule, cast) = opening.pruned.map(|cut| (cut.schedule, cut.cast)).unzip();
        Register { residents, schedule, cast: cast.unwrap_or_default() }
    }

    pub fn follow(&mut self, orders: &Orders) {
        let residents = &mut self.residents;
        residents
            .players
            .extend(orders.joins.iter().map(|join| join.body).zip(orders.players.iter().copied()));
        residents.profiles.extend(orders.profiles.iter().cloned());
        for (body, _) in &orders.leaves {
            residents.players.remove(body);
            residents.profiles.remove(body);
        }
        residents.last_body = orders.joins.last().map_or(residents.last_body, |join| join.body);
        for call in orders.calls.iter().filter(|call| call.refused.is_none()) {
            match call.action {
                Action::Ban { player, .. } => _ = residents.banned.insert(player, call.clone()),
                Action::Unban { player } => _ = residents.banned.remove(&player),
                Action::Doors { closed } => residents.doors_closed = closed,
                Action::Appoint { ref name, token } => _ = residents.stewards.insert(name.clone(), token),
                Action::Dismiss { ref name } => _ = residents.stewards.remove(name),
                Action::TicketKeys(ref keys) => residents.ticket_keys.clone_from(keys),
                _ => {}
            }
        }
        residents.programme.follow(orders);
        self.schedule = orders.schedule.or(self.schedule);
        orders.cast.iter().for_each(|cast| self.cast.clone_from(cast));
    }
}
