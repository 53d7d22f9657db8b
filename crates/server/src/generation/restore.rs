//! The end of a generation, as its object store has it.

use std::collections::BTreeMap;
use std::fs;

use quayside_cluster::Address;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};

use super::register::Register;
use super::{Ending, Generation};
use crate::archive::{Damaged, History, HistoryError, Kind, Outbox, Sharing, StorePlace, Stretch, Unpacked};
use crate::files::Files;
use crate::launcher::Home;
use crate::recorder::wall_time;
use crate::{Config, misuse};

/// The lost cluster may have gone on beyond what it stored, and its players have heard of those ticks. So the new
/// generation begins after the tick that its schedule would have reached by now, by this much for wrong clocks.
const MARGIN_TICKS: u64 = 10 * TICKS_PER_SECOND;
/// But an old history does not use up the numbers.
const MOST_SKIPPED_TICKS: u64 = 24 * 3600 * TICKS_PER_SECOND;
/// Likewise, it may have given out ids that were never stored.
const SKIPPED_BODY_IDS: u32 = 1 << 16;

pub struct Restored {
    pub lineage: Lineage,
    /// Every tick up to this one is in the new world, and nothing after it.
    pub whole_through: Tick,
    /// What is wrong with the history just after that, unless it simply ends.
    pub flaw: Option<String>,
    pub last_stored: Tick,
    pub opens_after: Tick,
    pub bodies: usize,
    pub doors_closed: bool,
    /// A call had set ticket keys in place of those in the cluster's files.
    pub had_rotated: bool,
}

/// Prepares the disks of `config`'s parts in `home`, and its store. Unless that is `place`, which is then
/// taken over, `place` is only read. A folder without keys is to get new ones, so no rotated ticket keys hold in it.
pub fn restore(
    place: &StorePlace,
    take_over: bool,
    config: &Config,
    home: &Home,
    build: &str,
) -> anyhow::Result<Restored> {
    let unusable = |error: HistoryError| misuse!("cannot restore from {place}: {error}");
    let source = History::open(place).map_err(unusable)?;
    let stretch = source.last_stretch().map_err(unusable)?;
    if !stretch.is_replayable() {
        let build = &stretch.header.build;
        return Err(misuse!(
            "{place} has other rules; restore it with build {build}, and upgrade the result"
        )
        .into());
    }
    let (mut ending, flaw) = read(&source, &stretch).map_err(unusable)?;
    let (doors_closed, had_rotated) =
        (ending.residents.doors_closed, !ending.residents.ticket_keys.is_empty());
    if !config.keys_folder().exists() {
        ending.residents.ticket_keys.clear();
    }
    let whole_through = ending.replayer.world().tick();
    let generation = Generation::after(ending, build)?;
    let lineage = generation.genesis.lineage;

    let (draft, target) = (home.0.join("parts.draft"), History::of(config)?);
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    generation.prepare_disks(config, &draft)?;
    // Each machine will have a store of its own, which only its archive can give the opening.
    if Sharing::of(config, &StorePlace::of(config)?) == Sharing::Scattered {
        let fill = |archive: Address| Outbox::of(&draft.join(archive.to_string())).fill(&generation.files);
        config.layout.archives().try_for_each(fill)?;
    }
    if take_over {
        target.add_claim(&lineage, Tick::OPENING)?;
    } else {
        copy(&source, &target, whole_through)?;
    }
    generation.files.chunks(1).try_for_each(|file| target.put(file))?;
    config.save()?;
    Files::real().rename(&draft, &home.disks())?;

    let (opens_after, bodies) = (generation.tick(), generation.genesis.residents.players.len());
    Ok(Restored {
        lineage,
        whole_through,
        flaw,
        last_stored: stretch.last,
        opens_after,
        bodies,
        doors_closed,
        had_rotated,
    })
}

/// Follows a stretch for as long as it is whole, and says what ended it early.
fn read(history: &History, stretch: &Stretch) -> Result<(Ending, Option<String>), HistoryError> {
    let (mut register, (mut last, mut link), mut flaw) =
        (Register::at_start_of(stretch), stretch.start, None);
    for read in history.follow(stretch, stretch.start.0) {
        let (segment, its_link) = match read {
            Err(error) if error.is_in_the_history() && last > Tick::OPENING => {
                flaw = Some(error.to_string());
                break;
            }
            read => read?,
        };
        for tick_events in segment.entries.iter().map(|entry| &entry.tick_events) {
            register.follow(tick_events);
            last = tick_events.tick;
        }
        link = its_link;
    }
    let Register { mut residents, schedule, .. } = register;
    // Of a player's two bodies, the earlier was leaving.
    let latest = BTreeMap::from_iter(residents.players.iter().map(|(&body, &player)| (player, body)));
    residents
        .players
        .retain(|body, player| latest[player] == *body && !residents.banned.contains_key(player));
    residents.last_body = BodyId(residents.last_body.0.saturating_add(SKIPPED_BODY_IDS));

    let by_now = schedule.map_or(last, |schedule| schedule.tick_at(wall_time()));
    let ending = Ending {
        replayer: history.replay_to(stretch, last)?,
        residents,
        header: stretch.header.clone(),
        link,
        horizon: by_now.clamp(stretch.last, stretch.last + MOST_SKIPPED_TICKS) + MARGIN_TICKS,
        account: format!(
            "restored from a history that was whole up to tick {last}; what came after is lost."
        ),
    };
    Ok((ending, flaw))
}

/// All but the checkpoints that are damaged, which history can do without.
fn copy(source: &History, target: &History, through: Tick) -> Result<(), HistoryError> {
    for kind in [Kind::Segment, Kind::Checkpoint, Kind::Opening] {
        for (tick, _) in source.ticks(kind)?.into_iter().filter(|&(tick, _)| tick <= through) {
            let file = source.file(kind, tick)?;
            if kind != Kind::Checkpoint || !matches!(Unpacked::of(&file.bytes), Err(Damaged::Bytes(_))) {
                target.put(&[file])?;
            }
        }
    }
    Ok(())
}
