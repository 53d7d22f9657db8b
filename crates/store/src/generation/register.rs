//! What the tick events of a history add up to, apart from the bodies.

use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_log::Residents;
use quayside_wire::Schedule;

use crate::archive::Stretch;

#[derive(Clone, Default)]
pub(super) struct Register {
    pub residents: Residents,
    pub schedule: Option<Schedule>,
    pub assignment: Assignment,
}

impl Register {
    pub fn at_start_of(stretch: &Stretch) -> Register {
        Register::opened_after(Residents::default(), stretch)
    }

    /// What an opening does not record, such as the latest calls, is as the generation before `left` it.
    pub fn opened_after(left: Residents, stretch: &Stretch) -> Register {
        let Some(opening) = stretch.opening.clone() else { return Register::default() };
        let residents = Residents {
            players: opening.players.into_iter().collect(),
            profiles: opening.profiles,
            last_body: opening.last_body,
            banned: opening.banned.into_iter().collect(),
            doors_closed: opening.doors_closed,
            stewards: opening.stewards,
            ticket_keys: opening.ticket_keys,
            numbering: opening.numbering,
            is_off_air: opening.is_off_air,
            memos: opening.memos,
            programme: opening.programme,
            ..left
        };
        let (schedule, assignment) = opening.pruned.map(|cut| (cut.schedule, cut.assignment)).unzip();
        Register { residents, schedule, assignment: assignment.unwrap_or_default() }
    }

    pub fn follow(&mut self, tick_events: &TickEvents) {
        self.residents.follow(tick_events);
        self.schedule = tick_events.schedule.or(self.schedule);
        tick_events.assignment.iter().for_each(|assignment| self.assignment.clone_from(assignment));
    }
}
