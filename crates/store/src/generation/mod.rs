//! Opens a live world from a checkpoint and the history before it, as a new generation. `restore`, `upgrade` and
//! `change` differ only in where they find the end of the generation before. See `docs/worlds.md`.

mod answers;
mod archived;
mod arithmetic;
#[cfg(test)]
mod ban_tests;
#[cfg(test)]
mod damage_tests;
mod dates;
mod derivation;
mod destination;
mod draft;
mod findings;
mod first_format;
mod handover;
mod logs;
mod origin;
mod prune;
mod readiness;
mod register;
#[cfg(test)]
mod removal_tests;
mod restore;
mod runs;
mod sources;
mod stopped;
mod successor;
mod survivors;
mod upgrade;

use std::io;
use std::path::Path;

use quayside_archive::Replayer;
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Link};
use quayside_cluster::protocol::lineage::{Lineage, StartId};
use quayside_cluster::{Address, Layout};
use quayside_host::Config;
use quayside_host::clock::wall_time;
use quayside_host::files::Files;
use quayside_host::membership::{Stamp, owner};
use quayside_log::stored::REGISTER;
use quayside_log::{Genesis, Legacy, Residents};
use quayside_wire::Schedule;
use quayside_world::{RULES_VERSION, Tick};

pub(crate) use self::archived::SKIPPED_TICKS;
pub use self::arithmetic::check as check_arithmetic;
pub use self::dates::clocks_leapt_by;
#[cfg(test)]
pub(crate) use self::derivation::first_state;
pub(crate) use self::derivation::{Derivation, EXTENSION as DERIVATION_EXTENSION};
pub use self::findings::{FINDINGS, Findings};
pub use self::handover::Handover;
pub use self::logs::Log;
pub use self::prune::{Pruned, prune, prune_older_than, prune_through};
pub use self::restore::{Loss, Request, Restored, RestoredKeys, restore};
pub use self::successor::Successor;
pub use self::upgrade::{Upgrade, Upgraded, check_is_current, hold_off_upgrades};
use crate::archive::{Checkpoints, Entry, Header, Opening, StoredFile};
use crate::log::EngineDisk;

/// How a generation ends.
struct Ending {
    /// Of the state just before `last_ticks`.
    derivation: Derivation,
    last_ticks: Vec<Entry>,
    /// At the last of them.
    replayer: Replayer,
    residents: Residents,
    legacy: Legacy,
    /// Whose it is, and what replays it.
    header: Header,
    /// Of its last stored file.
    link: Link,
    /// Nobody can have heard of a later tick than this.
    horizon: Tick,
    /// Among the other branches of its store, or 0 if those are not looked at.
    highest_generation: u32,
    account: String,
}

struct Generation {
    genesis: Genesis,
    header: Header,
    derivation: Derivation,
    /// Its first checkpoint, and then its opening.
    files: [StoredFile; 2],
}

impl Generation {
    /// Everyone is where they were, and waits for their player. A body without a player is left out.
    fn after(
        ending: Ending,
        findings: Option<&Findings>,
        may_be_a_trial: bool,
        build: &str,
    ) -> anyhow::Result<Generation> {
        let Ending {
            derivation,
            last_ticks,
            replayer,
            mut residents,
            legacy,
            header: earlier,
            link,
            horizon,
            highest_generation,
            account,
        } = ending;
        let (world, tick) =
            (replayer.world(), Tick(horizon.next().0.next_multiple_of(HISTORY_CHECKPOINT_EVERY)));
        residents.move_to(tick, world, &replayer.show().state);
        let full_checkpoint =
            derivation::first_state(&replayer, tick, [earlier.rules, RULES_VERSION], |body| {
                residents.players.contains_key(&body)
            });

        let first = if may_be_a_trial { StartId::of_a_trial } else { StartId }(getrandom::u64()?);
        let lineage =
            Lineage::of_generation(earlier.world, earlier.generation.max(highest_generation) + 1, first);
        let (header, last_body) = (Header::new(&lineage, build), residents.last_body);
        let players = residents.players.iter().map(|(&body, &player)| (body, player)).collect();
        let opening = Opening {
            tick,
            after: (world.tick(), link),
            earlier,
            account,
            players,
            profiles: residents.profiles.clone(),
            last_body,
            banned: Vec::from_iter(residents.banned.clone()),
            doors_closed: residents.doors_closed,
            stewards: residents.stewards.clone(),
            ticket_keys: residents.ticket_keys.clone(),
            numbering: residents.numbering,
            is_off_air: residents.is_off_air,
            memos: residents.memos.clone(),
            programme: residents.programme.clone(),
            pruned: None,
            names: [(lineage.generation, lineage.cluster)].into(),
        };
        let derivation = derivation.then(last_ticks, opening.clone());
        let (opening, link) = StoredFile::opening(&header, &opening);
        let register =
            REGISTER.write(&(residents.clone(), Schedule { tick: tick.next(), starts: wall_time() }));
        let register = [register, FINDINGS.write(&findings.cloned())].concat();
        let files = [StoredFile::checkpoint(&header, &full_checkpoint, &register), opening];
        Ok(Generation {
            genesis: Genesis { lineage, full_checkpoint, link, residents, legacy },
            header,
            derivation,
            files,
        })
    }

    fn tick(&self) -> Tick {
        self.genesis.full_checkpoint.checkpoint.tick
    }

    /// Makes the folder of every part that has a disk, in `parts`.
    fn prepare_disks(&self, config: &Config, parts: &Path) -> anyhow::Result<()> {
        let (files, now) = (Files::real(), wall_time());
        for &part in config.parts.keys().filter(|part| part.has_disk()) {
            let folder = parts.join(part.to_string());
            self.label(&files, part, config.layout, &folder)?;
            match part {
                Address::Log(group, _) => EngineDisk::prepare(
                    &files,
                    &folder.join("log"),
                    &self.genesis.first_write(config.layout, group, now),
                )?,
                _ => self.stock_archive(&files, &folder)?,
            }
        }
        Ok(())
    }

    /// Makes a part's folder, with the files that say whose it is. Those that may be a trial's say so.
    fn label(&self, files: &Files, part: Address, layout: Layout, folder: &Path) -> io::Result<()> {
        let lineage = self.genesis.lineage;
        let stamp = if lineage.may_be_a_trial() { Stamp::of_a_trial } else { Stamp::new }(lineage);
        files.create_dir_all(folder)?;
        stamp.write(files, folder)?;
        if matches!(part, Address::Log(..)) { owner::claim(files, part, layout, folder) } else { Ok(()) }
    }

    fn stock_archive(&self, files: &Files, folder: &Path) -> io::Result<()> {
        self.derivation.write(files, folder, &self.header, self.tick())?;
        Checkpoints::open(files.clone(), folder)?.save(&self.genesis.full_checkpoint, None)
    }
}
