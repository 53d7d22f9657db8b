//! What a part's machine gives it: processor time, and room on its disks. A thread of its own reads that, as a mount may hang.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use quayside_cluster::Address;
use quayside_host::Launch;
use quayside_host::config::StorePlace;
use quayside_host::files::Space;
use quayside_host::timings::{RECENT, syncs};
use serde::{Deserialize, Serialize};

/// In each span of [`RECENT`].
const READINGS: u32 = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The 90th percentile of this part's recent syncs.
    pub sync_ms: Option<f64>,
    /// The share of the time that this machine's cores have lately wanted and its host has given to others.
    pub stolen: f64,
    /// The share of the time for which this part's loop has lately been ready to run, and had no core.
    pub kept_waiting: f64,
    /// By what it holds: `data` for the part's own folder, and `store` for a store that is a folder.
    pub disks: BTreeMap<String, Space>,
}

/// Linux's running totals. One that it does not give stays zero.
#[derive(Clone, Copy)]
struct Totals {
    at: Instant,
    /// In the kernel's ticks.
    stolen: u64,
    wanted: u64,
    waited: Duration,
}

/// Gives each reading to `tell`, for as long as that returns true.
pub(super) fn watch(launch: &Launch, tell: impl Fn(Machine) -> bool + Send + 'static) -> io::Result<()> {
    let folders = folders_of(launch);
    let watch = move || {
        let mut totals = VecDeque::new();
        loop {
            totals.truncate(READINGS as usize);
            totals.push_front(Totals::read());
            let (now, then) = (totals[0], totals[totals.len() - 1]);
            // A machine that has wanted less than one core is not judged by those few ticks.
            let one_core = (now.at - then.at).max(RECENT).as_secs_f64();
            let wanted = now.wanted.saturating_sub(then.wanted) as f64;
            let syncs = syncs().clone();
            let machine = Machine {
                sync_ms: syncs.slow_ms(),
                stolen: now.stolen.saturating_sub(then.stolen) as f64
                    / wanted.max(one_core * rustix::param::clock_ticks_per_second() as f64),
                kept_waiting: now.waited.saturating_sub(then.waited).as_secs_f64() / one_core,
                disks: folders
                    .iter()
                    .filter_map(|(holds, it)| Some((holds.to_string(), Space::at(it)?)))
                    .collect(),
            };
            if !tell(machine) {
                return;
            }
            thread::sleep(RECENT / READINGS);
        }
    };
    thread::Builder::new().name("machine".into()).spawn(watch).map(drop)
}

fn folders_of(Launch { config, me, data, .. }: &Launch) -> Vec<(&'static str, PathBuf)> {
    match (me, StorePlace::of(config)) {
        (Address::Archive(_), Ok(StorePlace::Folder(store))) => {
            vec![("data", data.clone()), ("store", store)]
        }
        (Address::Archive(_) | Address::Log(..), _) => vec![("data", data.clone())],
        _ => Vec::new(),
    }
}

impl Totals {
    fn read() -> Totals {
        let [machine, thread] =
            ["/proc/stat", "/proc/self/schedstat"].map(|it| fs::read_to_string(it).unwrap_or_default());
        Totals::parse(&machine, &thread)
    }

    fn parse(machine: &str, thread: &str) -> Totals {
        let [user, nice, system, _idle, _for_disks, hard, soft, stolen] = first_numbers(machine);
        let [_ran, waited] = first_numbers(thread);
        let wanted = user + nice + system + hard + soft + stolen;
        Totals { at: Instant::now(), stolen, wanted, waited: Duration::from_nanos(waited) }
    }
}

fn first_numbers<const COUNT: usize>(text: &str) -> [u64; COUNT] {
    let mut numbers = text.split_whitespace().filter_map(|word| word.parse().ok());
    std::array::from_fn(|_| numbers.next().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_set_against_the_time_that_was_wanted_and_not_against_idle_time() {
        let totals =
            Totals::parse("cpu  50 1 20 9000 70 2 2 25 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n", "900 7000 3\n");
        assert_eq!((totals.stolen, totals.wanted, totals.waited), (25, 100, Duration::from_micros(7)));
    }
}
