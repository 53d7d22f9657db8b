//! A node's own copy of the show's rules. It works each board out from the announced sums, so no director's word
//! is taken for one.
//!
//! The bodies of a tick go by the board of [`HORIZON`] ticks before. A lane already waits for that tick's
//! announcement, for its footprint map, so the rules add no wait.

use std::collections::BTreeMap;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::finality::{Announcement, Checkpoint, HORIZON};
use quayside_cluster::protocol::show::{Show, Takings};
use quayside_rules::{HostFault, Ruling, follow, prepare};
use quayside_world::Tick;

#[derive(Debug, Default)]
pub struct Rulings {
    /// As it was when the tick `followed` was over.
    show: Show,
    followed: Tick,
    /// Of later ticks, which have been announced.
    takings: BTreeMap<Tick, Takings>,
    /// Of the ticks after the latest checkpoint, up to `ruled`. A tick without rules has none.
    rulings: BTreeMap<Tick, Ruling>,
    /// From `followed` up to its horizon.
    ruled: Tick,
}

impl Rulings {
    pub fn hear(&mut self, Announcement { tick, show, .. }: &Announcement) {
        if *tick > self.followed {
            self.takings.insert(*tick, show.as_ref().map(|news| news.takings.clone()).unwrap_or_default());
        }
    }

    /// No lane is ever behind the latest checkpoint. A spare compiles the module too, so that it can step in at once.
    pub fn start_at(&mut self, latest: &Checkpoint) {
        self.takings = self.takings.split_off(&latest.tick.next());
        self.rulings = self.rulings.split_off(&latest.tick.next());
        if latest.tick > self.followed {
            (self.show, self.followed) = (latest.show.clone(), latest.tick);
            self.ruled = self.ruled.max(latest.tick);
            self.show.iter().flat_map(|show| &show.modules).for_each(prepare);
        }
    }

    /// A failure comes with its tick, which is tried again by the next call.
    pub fn advance(&mut self, control: &ControlClient) -> Result<(), (Tick, HostFault)> {
        self.rule(control);
        while let Some(tick_events) = control.tick_events(self.followed.next())
            && let Some(takings) = self.takings.get(&tick_events.tick)
        {
            follow(&mut self.show, tick_events, takings).map_err(|fault| (tick_events.tick, fault))?;
            self.takings.remove(&tick_events.tick);
            self.followed = tick_events.tick;
            self.rule(control);
        }
        Ok(())
    }

    /// Makes the rulings up to the horizon, as far as the ticks' events have come.
    fn rule(&mut self, control: &ControlClient) {
        while self.ruled < self.followed + HORIZON
            && let Some(tick_events) = control.tick_events(self.ruled.next())
        {
            let ahead = self.ruled.since(self.followed) as usize;
            self.ruled = tick_events.tick;
            let ruling = self.show.as_ref().map(|show| Ruling::ahead(show, ahead, tick_events));
            self.rulings.extend(ruling.map(|ruling| (tick_events.tick, ruling)));
        }
    }

    pub fn knows(&self, tick: Tick) -> bool {
        tick <= self.ruled
    }

    /// Of a tick that it knows.
    pub fn of(&self, tick: Tick) -> Option<&Ruling> {
        self.rulings.get(&tick)
    }
}
