//! Opens a live world from a checkpoint and the history before it, as a new generation. `restore` and `upgrade`
//! differ only in where they find the end of the generation before. See `docs/worlds.md`.

mod answers;
mod archived;
mod arithmetic;
mod dates;
mod findings;
mod first_format;
mod prune;
mod register;
mod restore;
mod stopped;
mod upgrade;

use std::path::Path;

use quayside_cluster::Address;
use quayside_cluster::archive::Replayer;
use quayside_cluster::log::{Disk, Genesis, Legacy, Residents};
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Link};
use quayside_cluster::protocol::lineage::{Lineage, StartId};
use quayside_wire::Schedule;
use quayside_world::{Body, Tick};

pub use self::dates::clocks_leapt_by;
pub use self::findings::Findings;
pub use self::prune::{Pruned, prune};
pub use self::restore::{Restored, RestoredKeys, restore};
pub use self::upgrade::{Upgrade, Upgraded, check_is_current, hold_off_upgrades};
use crate::Config;
use crate::archive::stored::encode;
use crate::archive::{Checkpoints, Header, Opening, StoredFile};
use crate::files::Files;
use crate::log::{EngineDisk, owner};
use crate::membership::Stamp;
use crate::recorder::wall_time;

/// How a generation ends.
struct Ending {
    /// At its last tick.
    replayer: Replayer,
    residents: Residents,
    legacy: Legacy,
    /// Whose it is, and what replays it.
    header: Header,
    /// Of its last stored file.
    link: Link,
    /// Nobody can have heard of a later tick than this.
    horizon: Tick,
    account: String,
}

struct Generation {
    genesis: Genesis,
    /// Its first checkpoint, and then its opening.
    files: [StoredFile; 2],
}

impl Generation {
    /// Everyone stands still where they were, until their player is back. A body without a player is left out.
    fn after(
        ending: Ending,
        findings: Option<&Findings>,
        may_be_a_trial: bool,
        build: &str,
    ) -> anyhow::Result<Generation> {
        let Ending { replayer, mut residents, legacy, header: earlier, link, horizon, account } = ending;
        let (world, tick) =
            (replayer.world(), Tick(horizon.next().0.next_multiple_of(HISTORY_CHECKPOINT_EVERY)));
        residents.players.retain(|&body, _| world.body(body).is_some());
        residents.profiles.retain(|body, _| residents.players.contains_key(body));
        residents.programme = residents.programme.moved_to(tick);
        let lots = replayer.lots().into_iter().map(|(_, bodies)| {
            Vec::from_iter(
                bodies.iter().filter(|body| residents.players.contains_key(&body.id)).map(Body::at_rest),
            )
        });
        let lots = lots.filter(|bodies| !bodies.is_empty()).collect();
        // The first rules let fans on the stage. They open where they stood, and are then eased off it.
        let venue = world.venue().clone().with_stage_kept();
        let full_checkpoint = Genesis::full_checkpoint(tick, world.digest(), venue, lots);

        let first = if may_be_a_trial { StartId::of_a_trial } else { StartId }(getrandom::u64()?);
        let lineage = Lineage::of_generation(earlier.world, earlier.generation + 1, first);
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
            programme: residents.programme.clone(),
            pruned: None,
        };
        let (opening, link) = StoredFile::opening(&header, &opening);
        let register = encode(&(&residents, Schedule { tick: tick.next(), starts: wall_time() }, findings));
        let files = [StoredFile::checkpoint(&header, &full_checkpoint, &register), opening];
        Ok(Generation { genesis: Genesis { lineage, full_checkpoint, link, residents, legacy }, files })
    }

    fn tick(&self) -> Tick {
        self.genesis.full_checkpoint.checkpoint.tick
    }

    /// Makes the folder of every part that has a disk, in `parts`. Those that may be a trial's say so.
    fn prepare_disks(&self, config: &Config, parts: &Path) -> anyhow::Result<()> {
        let (files, now) = (Files::real(), wall_time());
        let lineage = self.genesis.lineage;
        let stamp = if lineage.may_be_a_trial() { Stamp::of_a_trial } else { Stamp::new }(lineage);
        for &part in config.parts.keys().filter(|part| part.has_disk()) {
            let folder = parts.join(part.to_string());
            files.create_dir_all(&folder)?;
            stamp.write(&files, &folder)?;
            match part {
                Address::Log(group, _) => {
                    owner::claim(&files, part, config.layout, &folder)?;
                    EngineDisk::open(&files, &folder.join("log"))?.write(&self.genesis.first_write(
                        config.layout,
                        group,
                        now,
                    ))?
                }
                _ => Checkpoints::open(files.clone(), &folder)?.save(&self.genesis.full_checkpoint, None)?,
            }
        }
        Ok(())
    }
}
