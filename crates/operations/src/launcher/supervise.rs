//! Keeping parts running until told to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use quayside_cluster::Address;
use quayside_host::keys::{Editions, edition_held};
use quayside_host::membership::Stamp;
use quayside_host::misuse;
use quayside_server::shell::DRAIN_WITHIN;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::{Launcher, STOP_WITHIN, Signal, sims_last};

/// A part that keeps dying is started no more often than this.
const RESTART_EVERY: Duration = Duration::from_secs(1);

const OUTSET: Duration = Duration::from_secs(10);

/// Notes Ctrl-C and its like, in place of dying of them.
pub struct Interrupt(Arc<AtomicUsize>);

impl Interrupt {
    pub fn catch() -> io::Result<Interrupt> {
        let caught = Arc::new(AtomicUsize::new(0));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_usize(signal, caught.clone(), signal as usize)?;
        }
        Ok(Interrupt(caught))
    }

    pub fn has_come(&self) -> bool {
        self.0.load(SeqCst) != 0
    }

    pub fn asks_to_drain(&self) -> bool {
        self.0.load(SeqCst) == SIGTERM as usize
    }
}

/// For a process that a show depends on. It would otherwise end without a word when the shell that started it does.
pub fn outlive_the_terminal() -> io::Result<()> {
    signal_hook::flag::register(SIGHUP, Arc::default()).map(drop)
}

pub struct Supervisor {
    pub launcher: Launcher,
    pub restarts_the_dead: bool,
    /// None if a show was under way by then.
    began: Option<Instant>,
    /// Those that are not to be ended for another's failure at the outset, and have not failed themselves.
    spared: BTreeSet<Address>,
    next_start: BTreeMap<Address, Instant>,
    /// Of the key with which each part last started.
    editions: BTreeMap<Address, u32>,
    keys_read: Instant,
}

impl Supervisor {
    pub fn new(launcher: Launcher, parts: impl IntoIterator<Item = Address>) -> Supervisor {
        let now = Instant::now();
        Supervisor {
            launcher,
            restarts_the_dead: true,
            began: Some(now),
            spared: BTreeSet::new(),
            next_start: parts.into_iter().map(|part| (part, now)).collect(),
            editions: BTreeMap::new(),
            keys_read: now,
        }
    }

    /// Starts whatever is not running, and says what has died. It fails if a part finds fault with its
    /// configuration at the outset, as starting it again would not help.
    pub fn tend(&mut self) -> anyhow::Result<Vec<String>> {
        let mut news = self.end_the_shut_out();
        for (part, status) in self.launcher.reap() {
            if !self.next_start.contains_key(&part) {
                continue;
            } else if status.code() == Some(2) && self.is_at_the_outset() {
                let refusal = format!("{part} cannot start:\n{}", self.launcher.last_words(part));
                self.spared.remove(&part);
                anyhow::ensure!(!self.spared.is_empty(), misuse!("{refusal}"));
                news.push(refusal);
            }
            if !self.restarts_the_dead {
                self.next_start.remove(&part);
            }
            let log = self.launcher.home.log(part);
            news.push(format!("{part} ended ({status}); see {}", log.display()));
        }
        let (now, is_at_the_outset) = (Instant::now(), self.is_at_the_outset());
        for (part, next_start) in sims_last(&mut self.next_start) {
            if *next_start <= now && self.launcher.child(part).is_none() {
                *next_start = now + RESTART_EVERY;
                self.editions
                    .insert(part, edition_held(&self.launcher.config.keys_folder(), part).unwrap_or(1));
                match self.launcher.start(part) {
                    // To give up would end the parts that still run.
                    Err(error) if !is_at_the_outset || !self.spared.is_empty() => {
                        news.push(format!("{error:#}"))
                    }
                    started => started?,
                }
            }
        }
        Ok(news)
    }

    /// A part takes up a new key only when it starts. Once its own machine shuts its old one out, it is of no use until then.
    fn end_the_shut_out(&mut self) -> Vec<String> {
        if !self.restarts_the_dead || self.keys_read.elapsed() < RESTART_EVERY {
            return Vec::new();
        }
        self.keys_read = Instant::now();
        let folder = self.launcher.config.keys_folder();
        let latest = Editions::read(&folder).unwrap_or_default();
        let is_replaced = |&part: &Address, used: &mut u32| {
            *used < latest.of(part) && edition_held(&folder, part) >= Some(latest.of(part))
        };
        let replaced = self.editions.extract_if(.., is_replaced).map(|(part, _)| part);
        let end = |part| {
            self.launcher.signal(part, Signal::INT);
            format!("{part} has a new key, and is started again")
        };
        replaced.filter(|&part| self.launcher.child(part).is_some()).map(end).collect()
    }

    pub fn add(&mut self, part: Address) {
        self.next_start.insert(part, Instant::now());
    }

    /// Ends a part for good. Returns whether it was being kept running.
    pub fn dismiss(&mut self, part: Address) -> bool {
        self.launcher.kill(part);
        self.next_start.remove(&part).is_some()
    }

    fn is_at_the_outset(&self) -> bool {
        self.began.is_some_and(|began| began.elapsed() < OUTSET)
    }

    /// For a machine on which others depend: while a replica or an archive that has served a world can run, no other part's
    /// failure ends it. Call it before any part is started.
    pub fn spare_the_parts_that_hold_a_world(&mut self) {
        let has_served =
            |&part: &Address| part.has_disk() && Stamp::lineage_in(&self.launcher.home.disk(part)).is_some();
        self.spared = self.next_start.keys().copied().filter(has_served).collect();
    }

    /// From now on, no one part's failure ends the others.
    pub fn carry_on_regardless(&mut self) {
        self.began = None;
    }

    /// Keeps these running from now on. Any other hands its work over, and leaves.
    pub fn keep_only(&mut self, parts: &BTreeSet<Address>) {
        for (part, _) in self.next_start.extract_if(.., |part, _| !parts.contains(part)) {
            self.launcher.signal(part, Signal::TERM);
        }
        parts.iter().for_each(|&part| _ = self.next_start.entry(part).or_insert_with(Instant::now));
    }

    /// Kills a part, and leaves it dead for a while.
    pub fn knock_out(&mut self, part: Address, span: Duration) {
        self.launcher.kill(part);
        self.next_start.entry(part).and_modify(|start| *start = Instant::now() + span);
    }

    /// Lets every part hand its work to other machines first.
    pub fn drain(&mut self) {
        self.launcher.stop_by(Signal::TERM, DRAIN_WITHIN + STOP_WITHIN);
    }
}
