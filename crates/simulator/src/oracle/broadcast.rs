//! What each archive's broadcast reads from the live log. Its files are a pure function of that.

use std::collections::BTreeMap;

use quayside_archive::TickLog;
use quayside_cluster::{Address, Layout};
use quayside_world::Tick;

#[derive(Default)]
pub struct Broadcast {
    /// They are held to the truth with the ticks of the store.
    pub tick_logs: Vec<TickLog>,
    latest: BTreeMap<Address, Tick>,
}

impl Broadcast {
    pub fn read(&mut self, archive: Address, tick_logs: Vec<TickLog>) {
        self.latest.extend(tick_logs.last().map(|last| (archive, last.tick_events.tick)));
        self.tick_logs.extend(tick_logs);
    }

    pub fn unsettled(&self, layout: Layout, last_input: Tick) -> Option<String> {
        let behind = layout.archives().find(|it| self.latest.get(it).is_none_or(|&it| it < last_input))?;
        Some(format!("the broadcast of {behind} has stopped at {:?}", self.latest.get(&behind)))
    }
}
