//! Makes the folder of a new generation from an object store.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::calls::CallRecord;
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::clock::wall_time;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::membership::Stamp;
use quayside_host::{Config, Misuse, keys, misuse};
use quayside_log::Residents;
use quayside_wire::{TicketIssuer, TicketKey, Time};
use quayside_world::Tick;

use super::archived::Archived;
use super::destination::{Destination, is_on_one_host};
use super::sources::Sources;
use super::survivors::Survivors;
use super::{Findings, Generation, handover};
use crate::archive::{
    BranchId, Census, Claim, History, HistoryError, Kind, Outbox, Whereabouts, unless_lost,
};

pub struct Request {
    /// Copies of one history. There is at least one.
    pub stores: Vec<StorePlace>,
    /// The branch to restore, if not the live one. A copy that has never had a fork is read as it is.
    pub branch: Option<BranchId>,
    /// Whether the restored world goes on in the first store. Otherwise all are only read.
    pub take_over: bool,
    /// Folders that hold whichever of the lost cluster's disks are left. They are only read.
    pub old_parts: Vec<PathBuf>,
    /// The cluster's file that has been put in the new folder, as it was found.
    pub old_config: Option<Config>,
    /// The operator accepts the loss of any ticks after this one.
    pub accepts_loss_after: Option<Tick>,
    pub keeps_older_key: Option<bool>,
}

impl Request {
    fn place(&self) -> String {
        Vec::from_iter(self.stores.iter().map(StorePlace::to_string)).join(" and ")
    }

    fn unusable(&self, error: HistoryError) -> Misuse {
        misuse!("cannot restore from {}: {error}", self.place())
    }
}

/// The refusal to give up ticks that are known to have been stored, or that a copy which is not read may have. Nothing has been changed.
#[derive(thiserror::Error)]
#[error("stored ticks after tick {after} would be lost")]
pub struct Loss {
    pub after: Tick,
    pub is_certain: bool,
    pub findings: Findings,
    pub census: Census,
    pub undone: Vec<CallRecord>,
}

impl std::fmt::Debug for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        std::fmt::Display::fmt(self, f)
    }
}

pub struct Restored {
    pub lineage: Lineage,
    /// To be saved as the folder's.
    pub config: Config,
    pub findings: Findings,
    /// An earlier restore had opened the store's last generation, and the findings are that one's.
    pub is_repeated: bool,
    pub census: Census,
    /// The copies that were not named, and were read where the others say that they are.
    pub found: Vec<StorePlace>,
    /// When the last tick that is restored was, by the venue's clock.
    pub ended_at: Option<Time>,
    /// The last call that the restored world knows of.
    pub last_call: Option<CallRecord>,
    /// Calls that sound files or surviving logs record, and that the restored world lacks.
    pub undone: Vec<CallRecord>,
    pub opens_after: Tick,
    pub bodies: usize,
    pub doors_closed: bool,
    pub ticket_keys: RestoredKeys,
    /// For the folder's new keys, if history has put any key away. It is the only one in force.
    pub new_issuer: Option<TicketIssuer>,
    /// What the operator must do before the new cluster's history is the live one.
    pub claim_step: Option<String>,
}

/// What has become of ticket keys that a call had set in place of `tickets.pub`.
#[derive(Clone, Copy, PartialEq)]
pub enum RestoredKeys {
    NoneWereSet,
    Hold,
    /// The folder is to get new keys, and only those hold, whatever is put in `tickets.pub` later.
    Dropped,
    /// By the key in `tickets.pub`, which is newer.
    Replaced,
}

/// Prepares the disks of `config`'s parts in `home`, and its store. The disks are a draft until a
/// [`Handover`](super::Handover) is committed.
pub fn restore(request: &Request, config: &Config, home: &Home, build: &str) -> anyhow::Result<Restored> {
    let (mut tries, mut has_gone_on) = (0, false);
    loop {
        let mut sources = Sources::open(request).map_err(|error| request.unusable(error))?;
        if !has_gone_on {
            sources.history = sources.history.with_idle_end().map_err(|error| request.unusable(error))?;
        }
        tries += 1;
        match restore_from(&sources, request, config, home, build) {
            Err(_) if sources.history.is_worth_another_try(tries) => {}
            // Its cluster runs, and might overtake every try.
            Err(_) if !has_gone_on && sources.history.check_idle_end_is_last().is_err() => has_gone_on = true,
            outcome => return outcome,
        }
    }
}

fn restore_from(
    Sources { history: source, census, found, old_parts }: &Sources,
    request: &Request,
    config: &Config,
    home: &Home,
    build: &str,
) -> anyhow::Result<Restored> {
    let &Request { take_over, accepts_loss_after, keeps_older_key, .. } = request;
    let (place, unusable, census) = (request.place(), |error| request.unusable(error), census.clone());
    let mut archived = Archived::open(source).map_err(unusable)?;
    let stretch = archived.stretch.clone();
    if !stretch.is_replayable() {
        let build = &stretch.header.build;
        return Err(misuse!(
            "{place} has other rules; restore it with build {build}, and upgrade the result"
        )
        .into());
    }
    archived.read(source).map_err(unusable)?;
    let mut survivors = Survivors::default();
    for parts in old_parts {
        survivors.read(parts, (source, &stretch.header), &home.0).map_err(unusable)?;
    }
    let later_calls = [source.latest_calls(&stretch.header).map_err(unusable)?, survivors.own].concat();
    archived.keep_restrictions(later_calls.clone());
    let mut ending = archived
        .ending(source, wall_time())
        .map_err(|error| misuse!("cannot restore from {place}: {error}"))?;
    if take_over {
        // A restore that was killed between its checkpoint and its opening has used that tick up.
        let checkpoints = source.ticks(Kind::Checkpoint).map_err(unusable)?;
        ending.horizon = checkpoints.into_iter().map(|(tick, _)| tick).fold(ending.horizon, Ord::max);
    }
    let doors_closed = ending.residents.doors_closed;
    let (mut findings, is_repeated) = archived.findings(source).map_err(unusable)?;
    let elsewhere = [later_calls, survivors.doubted].concat();
    let undone = archived.undone(findings.whole_through, &findings.salvaged, elsewhere);
    let in_unread_copies = (!census.unread.is_empty()).then_some(findings.whole_through);
    let loses_after = archived.loses_after().into_iter().chain(in_unread_copies).min();
    if let Some(after) = loses_after.filter(|&after| accepts_loss_after.is_none_or(|it| it > after)) {
        let is_certain = archived.loses_after().is_some();
        return Err(Loss { after, is_certain, findings, census, undone }.into());
    }
    source.check_idle_end_is_last().map_err(unusable)?;
    let last_call = ending.residents.calls.iter().rfind(|call| call.refused.is_none()).cloned();
    let ticket_keys =
        choose_ticket_keys(&mut ending.residents, &mut findings, keeps_older_key, config, home)?;
    let new_issuer = (ticket_keys == RestoredKeys::Dropped).then(keys::new_ticket_issuer).transpose()?;
    findings.made_keys.extend(new_issuer.iter().map(|it| it.checker().key_in_file()));
    if let Some(made) = new_issuer.as_ref().map(|it| it.checker().key_in_file()) {
        // As if a call had set it. Otherwise a `keys/` that is put there later could bring back a key that was put away.
        ending.residents.ticket_keys = vec![made];
        ending.residents.known_keys.give_way_to(made);
    }
    let last = ending.replayer.world().tick();
    // A new file gets the world's own venue, by which `up` and `ticket` know its zones.
    let venue = match config.path.exists() {
        true => config.venue.clone(),
        false => ending.replayer.world().venue().clone().with_stage_kept(),
    };
    // The file may be older than the last switch, and this computer's clock behind it. Moves of that time would then count.
    let epoch = config.epoch.max(source.last_epoch().map_err(unusable)?.next());
    let config = &Config { venue, epoch, ..config.clone() };
    let generation = Generation::after(ending, Some(&findings), !take_over, build)?;
    let lineage = generation.genesis.lineage;

    let (draft, target) = (handover::draft(home), History::of(config)?.passing_over_withheld_files());
    if take_over {
        target.follow_line(source.line()?);
    } else {
        let is_second_run = draft.try_exists()?;
        make_room(source, &target, last, &lineage, is_second_run.then_some(&draft), config)?;
    }
    if draft.try_exists()? {
        // Emptied where it is, as it is what shows that a restore was cut short.
        for path in Files::real().list(&draft)? {
            if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
    }
    generation.prepare_disks(config, &draft)?;
    let here = Home(home.0.canonicalize()?);
    let destination =
        if is_on_one_host(config) { Destination::Here(&here) } else { Destination::TheirHosts(&here) };
    destination.note(config, &draft)?;
    let claim_step = destination.claim_step(config)?;
    // Each machine will have a store of its own, which only its archive can give the opening.
    let is_scattered = Sharing::of(config, &StorePlace::of(config)?) == Sharing::Scattered;
    if is_scattered {
        let fill = |archive: Address| Outbox::of(&draft.join(archive.to_string())).fill(&generation.files);
        config.layout.archives().try_for_each(fill)?;
    }
    if take_over {
        if let Err(error) = source.mend() {
            tracing::warn!(%error, "the store does not take the files that it has lost");
        }
        target.add_claim(&lineage, last)?;
    } else {
        source.copy_to(&target, |kind, tick| tick <= last_name(kind, last))?;
    }
    generation.files.chunks(1).try_for_each(|file| target.put(file))?;
    if findings.passed_over.is_none() {
        findings.passed_over = target.first_break()?.map(|it| it.to_string());
    }
    // A file that is pruned before it is listed is never missed.
    if findings.passed_over.is_some() && !take_over {
        source.check_was_not_pruned().map_err(unusable)?;
    }
    if is_scattered && !take_over {
        target.note_copies(&lineage, config.layout.archives().count(), &census)?;
    }
    // A claim accepts the holes that have been passed over.
    if !take_over && (findings.passed_over.is_some() || target.lacks_a_first_checkpoint()?) {
        target.add_claim(&lineage, last)?;
    } else if !take_over {
        let holes = target.holes(generation.tick())?;
        // If the copy is taken to each machine, this also tells every archive that the store is not the original's.
        if is_scattered || !holes.is_empty() {
            target.put(&[Claim { holes, ..Claim::after(None, &lineage) }.file()])?;
        }
    }

    Whereabouts::note_for_all(config, &here, &here)?;

    let (opens_after, bodies) = (generation.tick(), generation.genesis.residents.players.len());
    let findings_end = findings.whole_through;
    Ok(Restored {
        lineage,
        config: config.clone(),
        findings,
        is_repeated,
        census,
        found: found.clone(),
        ended_at: archived.ended_at().filter(|_| findings_end == last),
        last_call,
        undone,
        opens_after,
        bodies,
        doors_closed,
        ticket_keys,
        new_issuer,
        claim_step,
    })
}

/// A key that has been put away must not come back, whether it is history or `tickets.pub` that still has it.
fn choose_ticket_keys(
    residents: &mut Residents,
    Findings { dropped_keys: dropped, made_keys: made, .. }: &mut Findings,
    keeps_older_key: Option<bool>,
    config: &Config,
    home: &Home,
) -> anyhow::Result<RestoredKeys> {
    // What an earlier restore dropped for its own folder's keys may have to hold in this one.
    residents.ticket_keys.retain(|key| !made.contains(key));
    residents.ticket_keys.append(dropped);
    let (own, named) = (home.0.join("keys"), config.keys_folder());
    // One that cannot be looked at may be there, and fails below.
    let file = [&named, &own]
        .map(|folder| folder.join(keys::TICKET_CHECKER))
        .into_iter()
        .find(|it| it.try_exists().unwrap_or(true));
    let file = match file {
        Some(file) => file,
        None if named == own
            && !own.exists()
            && (!residents.ticket_keys.is_empty() || residents.known_keys.may_have_put_any_away()) =>
        {
            dropped.append(&mut residents.ticket_keys);
            return Ok(RestoredKeys::Dropped);
        }
        None if residents.ticket_keys.is_empty() => return Ok(RestoredKeys::NoneWereSet),
        // The cluster's machines have a file that is not here.
        None => return Ok(RestoredKeys::Hold),
    };
    let read = || anyhow::Ok(TicketKey::from_pem(&quayside_host::keys::read_text(&file)?)?);
    let in_file = read().with_context(|| misuse!("cannot use {}", file.display()))?;
    let (known, in_force) = (&residents.known_keys, &residents.ticket_keys);
    if in_force.is_empty() {
        anyhow::ensure!(
            keeps_older_key == Some(true) || !known.may_have_put_away(in_file),
            misuse!(
                "{} has the key {in_file}, which this history has put away, or cannot tell from one that it has. Put the \
                 latest key there, or restore into a folder without keys/. If it is sure not to be stolen, add --older-key keep",
                file.display()
            )
        );
        return Ok(RestoredKeys::NoneWereSet);
    }
    let are_behind = match keeps_older_key {
        _ if !known.is_in_doubt(in_force, in_file) => {
            known.are_behind(in_force, in_file).or(keeps_older_key.map(|keeps| !keeps))
        }
        Some(keeps) => Some(!keeps),
        None => {
            return Err(misuse!(
                "history ends with these ticket keys in force: {}. {} has {in_file}, which it knows as a newer one. If the \
                 older were put away after that, or may be stolen, add --older-key drop, and only the file's will hold. To \
                 go on as history ends, add --older-key keep",
                Vec::from_iter(in_force.iter().map(TicketKey::to_string)).join(", "),
                file.display()
            )
            .into());
        }
    };
    match made.contains(&in_file).then_some(true).or(are_behind) {
        Some(false) => Ok(RestoredKeys::Hold),
        Some(true) => {
            residents.ticket_keys = vec![in_file];
            Ok(RestoredKeys::Replaced)
        }
        None => Err(misuse!(
            "`operate ticket-keys` had set other keys than the one in {}, and this history does not say which are newer. \
             Put the key that was set there. If that has been put away too, restore into a folder without keys/. If the \
             file's is sure to be the newest, add --older-key drop, and only that will hold",
            file.display()
        )
        .into()),
    }
}

/// What the last file of this kind may be named for, in a history that goes up to this tick. An upgrade leaves a short segment.
fn last_name(kind: Kind, through: Tick) -> Tick {
    match kind {
        Kind::Segment | Kind::Inputs => Tick(through.0.next_multiple_of(SEGMENT_TICKS)),
        Kind::Checkpoint | Kind::Opening => through,
    }
}

/// Fails if `target` has anything that is no part of the copy, as readers would take such an opening for the live one.
/// Only what the restore that left this `draft` is shown to have added is deleted. Nothing has run from that.
fn make_room(
    source: &History,
    target: &History,
    through: Tick,
    ours: &Lineage,
    draft: Option<&Path>,
    config: &Config,
) -> anyhow::Result<()> {
    let (place, mut spent) = (StorePlace::of(config)?, Vec::new());
    let drafted =
        draft.and_then(|it| Stamp::lineage_in(&it.join(config.layout.archives().next()?.to_string())));
    if let Some(claim) = target.claim()? {
        anyhow::ensure!(
            drafted.is_some_and(|it| claim.is_of(&it)),
            misuse!(
                "{place} holds a history; give --data another folder, or go on with that one by naming it in --store \
                 with --take-over"
            )
        );
        spent.extend((1..=claim.number).map(|number| Claim { number, ..claim.clone() }.file().name));
    }
    let cut = source.cut()?;
    for kind in [Kind::Segment, Kind::Inputs, Kind::Opening, Kind::Checkpoint] {
        let copied = BTreeSet::from_iter(source.ticks(kind)?.into_iter().map(|(tick, _)| tick));
        for (tick, _) in target.ticks(kind)? {
            if tick <= last_name(kind, through) && copied.contains(&tick) {
                continue;
            }
            let whose =
                unless_lost(target.read(kind, tick, |file| Ok((file.header.world, file.header.generation))))?;
            // That restore has copied it, and the source has been pruned since.
            if draft.is_some()
                && Some(tick) <= cut
                && whose.is_some_and(|it| it.0 == ours.world && it.1 < ours.generation)
            {
                continue;
            }
            let is_of_the_draft = draft.is_some()
                && matches!(kind, Kind::Opening | Kind::Checkpoint)
                && whose == Some((ours.world, ours.generation));
            let stray = kind.name(tick);
            anyhow::ensure!(
                is_of_the_draft,
                misuse!(
                    "{place} holds another history, such as an earlier restore's, with {stray}; move it away, or give \
                     --data another folder"
                )
            );
            spent.push(stray);
        }
    }
    Ok(target.delete(spent)?)
}
