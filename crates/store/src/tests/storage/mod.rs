//! The real storage of the log, of checkpoints and of history, on disks that fail.

pub mod faulty;
pub mod mount;
mod mounted;
mod workloads;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Once;
use std::{panic, thread};

use quayside_host::files::Files;

use self::faulty::{Fault, FaultyDisk, Loss};
pub use self::mount::CHILDREN;
use self::workloads::{Log, SavedCheckpoints, StoredHistory, Workload};

/// What happens once a process has been stopped by a fault, or refused a write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sequel {
    /// It is killed with the power.
    PowerCut(Loss),
    /// It is killed and starts again, with the page cache as it was, and the disk as full. Then the power goes.
    RestartThenPowerCut,
    /// It goes on if it can, once there is space, and is killed after one more step.
    GoOn,
}

const SEQUELS: [Sequel; 5] = [
    Sequel::PowerCut(Loss::All),
    Sequel::PowerCut(Loss::Some),
    Sequel::PowerCut(Loss::Contents),
    Sequel::RestartThenPowerCut,
    Sequel::GoOn,
];

/// One workload from its start to its end, through as many lives of its process as that takes.
struct Story<'a, W> {
    workload: &'a W,
    disk: FaultyDisk,
    folder: &'a Path,
    sequel: Sequel,
    done: usize,
}

impl<W: Workload> Story<'_, W> {
    /// Says how many calls it made.
    fn play(workload: &W, faults: BTreeMap<usize, Fault>, sequel: Sequel, seed: u64) -> usize {
        let _no_children = CHILDREN.read();
        let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let path = root.path().canonicalize().unwrap();
        let disk = FaultyDisk::new(&path, seed);
        disk.state().faults = faults.clone();
        let mut story = Story { workload, disk: disk.clone(), folder: &path.join("data"), sequel, done: 0 };
        let told = panic::catch_unwind(panic::AssertUnwindSafe(|| story.run(faults.len())));
        assert!(told.is_ok(), "with faults {faults:?}, then {sequel:?}, and seed {seed}");
        disk.state().calls
    }

    fn run(&mut self, faults: usize) {
        let steps = self.workload.steps();
        for life in 0.. {
            assert!(life <= faults + 1, "a life ended with no fault");
            // So that even a story with one fault may have it in a start that finds something.
            self.live(if life == 0 { steps * 2 / 3 } else { steps });
            if self.done == steps {
                break;
            }
            match self.sequel {
                Sequel::PowerCut(loss) => self.disk.state().cut_power(loss),
                Sequel::RestartThenPowerCut => {
                    self.live(0);
                    self.disk.state().cut_power(Loss::All);
                }
                Sequel::GoOn => {}
            }
            self.disk.state().is_full = false;
        }
        self.disk.state().faults.clear();
        self.disk.state().cut_power(Loss::All);
        assert!(self.live(0), "it does not open at the end");
    }

    /// Says whether it opened and was checked. Each life has a thread, as the engine keeps a cache in one.
    fn live(&mut self, until: usize) -> bool {
        self.disk.state().is_dead = false;
        match thread::scope(|scope| scope.spawn(|| self.work(until)).join()) {
            Ok(opened) => opened,
            Err(words) if words.downcast_ref().is_some_and(|words: &String| is_failed_sync(words)) => true,
            Err(words) => panic::resume_unwind(words),
        }
    }

    fn work(&mut self, mut until: usize) -> bool {
        let faults_left = || self.disk.state().faults.values().filter(|&&it| it != Fault::Full).count();
        let before = faults_left();
        let mut storage = match self.workload.open(&Files::over(self.disk.clone()), self.folder) {
            Ok(storage) => storage,
            Err(error) => {
                assert_ne!(error.kind(), ErrorKind::InvalidData, "it is taken for corrupt: {error}");
                let has_nothing = self.done == 0 && error.kind() == ErrorKind::StorageFull;
                assert!(faults_left() < before || has_nothing, "it does not open: {error}");
                return false;
            }
        };
        self.done = self.check(&mut storage);
        while self.done < until {
            if (0..2).any(|_| self.workload.step(&mut storage, self.done).is_ok()) {
                self.done += 1;
                continue;
            }
            if self.disk.state().is_dead {
                break;
            }
            // What is there must be readable while writes are refused.
            self.check(&mut storage);
            if self.sequel != Sequel::GoOn || !std::mem::take(&mut self.disk.state().is_full) {
                break;
            }
            until = self.done + 1;
        }
        // Killed, so that nothing is tidied or synced as it is dropped.
        self.disk.state().is_dead = true;
        true
    }

    fn check(&self, storage: &mut W::Storage) -> usize {
        self.disk.state().is_spared = true;
        let done = self.workload.check(storage, self.done);
        self.disk.state().is_spared = false;
        done
    }
}

/// The one way in which storage may end its process.
fn is_failed_sync(words: &str) -> bool {
    words.starts_with("a sync failed")
}

fn hush_failed_syncs() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !panic.payload().downcast_ref().is_some_and(|words: &String| is_failed_sync(words)) {
                usual(panic);
            }
        }));
    });
}

fn survives_at_every_call(workload: &impl Workload, fault: Fault) {
    hush_failed_syncs();
    for sequel in SEQUELS {
        let calls = Story::play(workload, BTreeMap::new(), sequel, 0);
        assert!(calls > 4 * workload.steps(), "it goes round the faulty disk");
        for call in 1..=calls {
            Story::play(workload, [(call, fault)].into(), sequel, call as u64);
        }
    }
}

/// Faults so close that they strike in each other's recovery. `STORAGE_SEEDS=20000` runs more.
fn survives_storms<W: Workload>(workload: impl Fn(u64) -> W) {
    hush_failed_syncs();
    for seed in 0..std::env::var("STORAGE_SEEDS").map_or(150, |seeds| seeds.parse().unwrap()) {
        let (mut rng, mut call) = (fastrand::Rng::with_seed(seed), 0);
        let fault = |_| {
            call += rng.usize(1..60);
            (call, [Fault::Crash, Fault::Error, Fault::Full][rng.usize(..3)])
        };
        Story::play(
            &workload(seed),
            (0..15).map(fault).collect(),
            SEQUELS[seed as usize % SEQUELS.len()],
            seed,
        );
    }
}

fn log(seed: u64) -> Log {
    Log::new(seed, 22, 40)
}

#[test]
fn the_log_survives_a_crash_at_every_call() {
    survives_at_every_call(&log(0), Fault::Crash);
}

#[test]
fn the_log_survives_an_error_at_every_call() {
    survives_at_every_call(&log(0), Fault::Error);
}

#[test]
fn the_log_survives_a_disk_that_fills_at_any_call() {
    survives_at_every_call(&log(0), Fault::Full);
}

#[test]
fn the_log_survives_storms_of_faults() {
    survives_storms(log);
}

#[test]
fn checkpoints_survive_any_fault_at_every_call() {
    for fault in [Fault::Crash, Fault::Error, Fault::Full] {
        survives_at_every_call(&SavedCheckpoints, fault);
    }
    survives_storms(|_| SavedCheckpoints);
}

#[test]
fn the_folder_store_survives_any_fault_at_every_call() {
    for fault in [Fault::Crash, Fault::Error, Fault::Full] {
        survives_at_every_call(&StoredHistory, fault);
    }
    survives_storms(|_| StoredHistory);
}
