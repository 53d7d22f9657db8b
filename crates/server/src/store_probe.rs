//! Reads an archive's store when `status` asks. One that stands by has nothing to write, so it would not know otherwise.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::control::ClusterState;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::{Config, Misuse};
use quayside_store::archive::{History, unless_lost};

use crate::monitor::Monitor;

pub(crate) const STORE_ANSWERS_WITHIN: Duration = Duration::from_secs(3);

pub(crate) struct StoreProbe {
    place: StorePlace,
    is_shared: bool,
    /// When the read began that is under way. One that hangs is not joined by more.
    under_way: Mutex<Option<Instant>>,
}

impl StoreProbe {
    pub fn of(config: &Config) -> Result<StoreProbe, Misuse> {
        let place = StorePlace::of(config)?;
        Ok(StoreProbe {
            is_shared: Sharing::of(config, &place) == Sharing::Shared,
            place,
            under_way: Mutex::default(),
        })
    }

    pub fn trouble(&self, monitor: &Monitor) -> Option<String> {
        let under_way = || self.under_way.lock().expect("no holder panics");
        match &mut *under_way() {
            Some(began) => {
                return (began.elapsed() > STORE_ANSWERS_WITHIN).then(|| "it does not answer".into());
            }
            none => *none = Some(Instant::now()),
        }
        // A generation's history ends at its opening before any archive has written that.
        let has_stored = |state: &ClusterState| state.archived > state.schedule.tick;
        let read =
            self.read(monitor.with_console_cache(|it| it.cluster_state.as_deref().is_some_and(has_stored)));
        *under_way() = None;
        read.err().map(|error| format!("{error:#}"))
    }

    /// An empty folder may stand in for a mount that is lost.
    fn read(&self, is_written: bool) -> anyhow::Result<()> {
        let store = unless_lost(History::open(&self.place))?;
        let is_claimed = store.map(|it| it.claim()).transpose()?.flatten().is_some();
        anyhow::ensure!(
            is_claimed || !(self.is_shared && is_written),
            "it finds no history at {}",
            self.place
        );
        Ok(())
    }
}
