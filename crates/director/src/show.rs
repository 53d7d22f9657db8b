//! A director's part in a show's own rules: it adds up what the lots came to, and makes the board.

use std::sync::Arc;

use quayside_cluster::protocol::message::Report;
use quayside_cluster::protocol::show::{Show, ShowHealth, ShowNews, Takings, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::{Ruling, follow};
use quayside_world::{StateSum, TICKS_PER_SECOND, Tick};

use super::tally::{Alarm, Stop};

#[derive(Default)]
pub struct ShowTally {
    pub state: Show,
    usage: Usage,
    told: Option<Option<ShowHealth>>,
}

impl ShowTally {
    pub fn start(state: Show) -> ShowTally {
        ShowTally { state, ..ShowTally::default() }
    }

    /// Ends a tick. Gives what the rules add to its sum, and to its announcement.
    pub fn close<'a>(
        &mut self,
        tick_events: &TickEvents,
        reports: impl Iterator<Item = &'a Report>,
    ) -> Result<(StateSum, Option<Arc<ShowNews>>), Stop> {
        let (tick, mut takings) = (tick_events.tick, Takings::default());
        let ruling = self.state.as_deref().and_then(|show| Ruling::after(show, tick_events).hash());
        for Report { lot, member_hash, show, parted, .. } in reports {
            takings.add_parted(parted);
            if member_hash.is_empty() {
                continue;
            }
            if show.as_ref().map(|it| it.0) != ruling {
                let what = format!("lot {} was stepped with another board of the show's rules", lot.0);
                return Err(Alarm { tick, what }.into());
            }
            show.iter().for_each(|it| takings.add(&it.1));
        }
        let followed = follow(&mut self.state, tick_events, &takings).map_err(Stop::Host)?;
        let latest = self.state.as_ref().map(|show| show.latest());
        if latest.is_some_and(|stage| stage.since == tick) {
            self.usage = Usage::default();
        }
        self.usage.add(followed.usage);
        Ok((followed.sum, latest.map(|stage| ShowNews { takings, board: stage.public_board(tick) }.into())))
    }

    /// Once a second, if it has changed.
    pub fn news(&mut self, tick: Tick) -> Option<Option<ShowHealth>> {
        if !tick.0.is_multiple_of(TICKS_PER_SECOND) {
            return None;
        }
        let stage =
            self.state.as_ref().map(|show| show.latest()).filter(|it| it.module != Default::default());
        let cues_held = self.state.as_ref().map_or(0, |show| show.cues_held(tick) as u32);
        let health = stage.map(|it| ShowHealth {
            module: it.module.to_string(),
            is_halted: it.is_halted,
            cues_held,
            usage: self.usage,
        });
        (self.told.replace(health.clone()).as_ref() != Some(&health)).then_some(health)
    }
}
