//! The end of a generation, as the disks of its stopped cluster have it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{Head, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_cluster::{Address, Layout};
use quayside_formats::Format;
use quayside_host::files::Files;
use quayside_host::membership::{Found, Stamp, owner};
use quayside_host::misuse;
use quayside_log::Remains;
use quayside_world::{Input, RULES_VERSION, Tick};

use super::logs::{Followed, Log};
use super::{Derivation, Ending, arithmetic, first_format};
use crate::archive::stored::FIRST_FORMATS_BUILD;
use crate::archive::{
    self, Header, History, Kind, MarkFile, Segment, StoredFile, decode_full_checkpoint, unless_lost,
};

/// Nothing in it is changed.
pub struct Stopped {
    pub parts: PathBuf,
    pub layout: Layout,
    /// None in the first format.
    pub lineage: Option<Lineage>,
    /// The first has no shapes. Its logs are opened as the second's, and `first_format` reads what is in them.
    format: Format,
    /// The program that ran it, where that is known without the store.
    pub build: Option<String>,
    /// Logs that were followed while it ran lack the inputs up to this tick.
    pub forgotten: Tick,
    /// The one that it was told would be its last.
    pub last_named: Option<Tick>,
}

/// Gives one replica's log. The error is `InvalidData` if that is corrupt.
type LogOf<'a> = &'a mut dyn FnMut(Address) -> io::Result<Log>;

impl Stopped {
    /// Refuses a mixture of worlds or of formats. None if the parts have started, but no world has opened.
    pub fn open(parts: PathBuf, layout: Layout) -> anyhow::Result<Option<Stopped>> {
        let folders = Files::real().list(&parts).unwrap_or_default();
        let formats = folders.iter().map(|it| Stamp::format_of(it)).collect::<Result<Vec<_>, _>>()?;
        let stamped = Vec::from_iter(folders.iter().filter_map(|it| Some((it, Stamp::lineage_in(it)?))));
        let Some(&(newest, lineage)) = stamped.iter().max_by_key(|(_, lineage)| lineage.starts) else {
            let is_unstamped = formats.iter().all(Option::is_none);
            let is_first = is_unstamped || folders.iter().any(|it| Stamp::is_of_first_format(it));
            return Ok(is_first.then_some(Stopped {
                parts,
                layout,
                lineage: None,
                format: Format::Second,
                build: None,
                forgotten: Tick::OPENING,
                last_named: None,
            }));
        };
        let (format, newest) = (Stamp::format_of(newest)?.context("a stamp has vanished")?, newest.display());
        for (folder, their_format) in folders.iter().zip(formats) {
            let (name, theirs) = (folder.display(), Stamp::lineage_in(folder));
            if let Some((why, theirs)) = theirs.and_then(|it| Some((lineage.reconcile(&it).err()?, it))) {
                return Err(
                    misuse!("{name} holds {theirs}, and {newest} {why}: {lineage}; move one away").into()
                );
            } else if their_format != Some(format)
                && folder.is_dir()
                && Stamp::read(folder)? != Found::Nothing
            {
                return Err(misuse!("{name} is of another format than {newest}; move one away").into());
            }
        }
        Ok(Some(Stopped {
            parts,
            layout,
            lineage: Some(lineage),
            format,
            build: None,
            forgotten: Tick::OPENING,
            last_named: None,
        }))
    }

    /// With the segments that the store lacks, and how what it had been given ends. Logs are opened by way of `scratch`.
    pub fn read(&self, store: &History, scratch: &Path) -> anyhow::Result<(Ending, Vec<StoredFile>, Head)> {
        let mut log_of = |replica: Address| {
            let name = replica.to_string();
            Log::read(self.format, &self.parts.join(&name).join("log"), &scratch.join(name), None)
        };
        self.read_from(&mut log_of, &mut Followed::default(), store)
    }

    /// The same, of logs that are elsewhere. A shard's may leave out what has been `followed` already.
    pub fn read_from(
        &self,
        log_of: LogOf,
        followed: &mut Followed,
        store: &History,
    ) -> anyhow::Result<(Ending, Vec<StoredFile>, Head)> {
        let (mut remains, mut old) = (Remains::default(), first_format::Tail::default());
        remains.precedes_format_5 = self.format == Format::Second;
        let (mut ends, mut marks) = (BTreeMap::new(), Vec::new());
        for group in [Group::Control].into_iter().chain(self.layout.shards().map(Group::Shard)) {
            let log = self.longest_log(group, log_of)?;
            ends.insert(group, log.end());
            marks.extend_from_slice(&log.marks);
            let read = match self.lineage {
                Some(_) if group == Group::Control => log.tell(&mut remains),
                Some(_) => {
                    log.continuing(followed.entry(group).or_default()).map(|it| remains.add_shard(group, it))
                }
                None => old.read(group, &log, &mut remains),
            };
            read.with_context(|| {
                misuse!("cannot read the log of {}", Address::Log(group, Default::default()))
            })?;
        }
        let sealed =
            *remains.tick_events.keys().next_back().ok_or_else(|| misuse!("no world has opened here"))?;
        for archive in self.layout.archives() {
            let mark = MarkFile::in_folder(Files::real(), &self.parts.join(archive.to_string())).load();
            marks.extend(mark.map(|it| (Group::Control, it.entry)));
        }
        let unmet = marks.iter().find(|(group, mark)| ends.get(group) < Some(&(mark.term, mark.index)));
        if let Some(group) = remains.left_behind().or(unmet.map(|&(group, _)| group)) {
            return Err(misuse!(
                "the folders of {group} are older than the others in {}, so acknowledged inputs would be lost. Put \
                 that group's latest folders there, or use `quayside restore`",
                self.parts.display()
            )
            .into());
        }
        self.last_named.into_iter().for_each(|it| remains.leave_out_the_horizon_after(it));
        let (last, (archived, head)) = (remains.conclude(self.lineage.is_some()), remains.archived);
        // What a running replica says of how far history has got need not be committed.
        anyhow::ensure!(
            self.forgotten <= archived.min(remains.kept),
            "the control group has taken back entries that were read earlier; try again"
        );

        let stored = store.segments()?.last().map_or(Tick::OPENING, |&(tick, _)| tick);
        if stored > sealed {
            return Err(misuse!(
                "the store has history up to tick {stored}, and these logs only to {sealed}: they are a copy that \
                 has been left behind. Give them a `store` of their own"
            )
            .into());
        }
        let header = self.header(store, stored, remains.rules)?;
        let (files, link) = match self.lineage {
            Some(_) => last_segments(self.format, &remains, &header, last)?,
            None => (old.last_segments(&remains, stored.max(remains.archived.0), last)?, Link::default()),
        };
        if self.lineage.is_some() {
            store.check_course(head, &files, last).map_err(|error| misuse!("{error}"))?;
        }

        let start = self.checkpoint(&remains, sealed)?;
        let last_ticks = start.checkpoint.tick.next().through(last).map(|tick| entry(&remains, tick));
        let (last_ticks, derivation) =
            (last_ticks.collect::<Result<Vec<_>, _>>()?, self.derivation_of(start)?);
        let replayer = arithmetic::checked(|| derivation.replay(&header, &last_ticks))?;
        let mut account = match header.rules {
            RULES_VERSION => format!("opened anew, with every body where it was in tick {last}."),
            version => {
                format!(
                    "upgraded from version {version} of the rules, with every body where it was in tick {last}."
                )
            }
        };
        if self.lineage.is_some() && self.format == Format::Second {
            account += " Build e83258b kept no record of who was watching, so its spectators must join again";
            account += if remains.residents.doors_closed {
                ", which they cannot until `operate open-doors`."
            } else {
                "."
            };
        }
        Ok((
            Ending {
                derivation,
                last_ticks,
                replayer,
                residents: remains.residents,
                legacy: remains.legacy,
                header,
                link,
                horizon: last.max(sealed),
                highest_generation: 0,
                account,
            },
            files,
            if self.lineage.is_some() { head } else { Head::at(archived, Link::default()) },
        ))
    }

    /// If the generation has kept no checkpoint but its first, that may never have been confirmed.
    fn derivation_of(&self, start: FullCheckpoint) -> anyhow::Result<Derivation> {
        let tick = start.checkpoint.tick;
        let folders = self.layout.archives().map(|archive| self.parts.join(archive.to_string()));
        let found = folders.filter_map(|folder| Derivation::read(&folder, tick).transpose());
        found.reduce(Result::or).unwrap_or_else(|| {
            let mut files = self.checkpoint_paths().filter_map(|path| fs::read(path).ok());
            let is_its = |bytes: &Vec<u8>| {
                first_format::full_checkpoint(bytes).is_ok_and(|it| it.checkpoint.tick == tick)
            };
            Ok(Derivation::starting_at(start, files.find(is_its)))
        })
    }

    fn checkpoint_paths(&self) -> impl Iterator<Item = PathBuf> {
        let folders = self.layout.archives().map(|archive| self.parts.join(archive.to_string()));
        let paths = folders.flat_map(|folder| Files::real().list(&folder).unwrap_or_default());
        paths.filter(|path| path.extension().is_some_and(|it| it == "checkpoint"))
    }

    fn header(&self, store: &History, stored: Tick, rules: u32) -> anyhow::Result<Header> {
        let Some(Lineage { world, generation, .. }) = self.lineage else {
            let world = WorldId(getrandom::u64()?);
            return Ok(Header { world, generation: 1, rules, build: FIRST_FORMATS_BUILD.into() });
        };
        let build = unless_lost(store.read(Kind::Segment, stored, |file| Ok(file.header.build.clone())))?;
        Ok(Header {
            world,
            generation,
            rules,
            build: build.or(self.build.clone()).unwrap_or("unknown".into()),
        })
    }

    /// By Raft's own order. It has every entry that was committed, unless more disks are old than a group survives.
    fn longest_log(&self, group: Group, log_of: LogOf) -> anyhow::Result<Log> {
        let logs = self.logs(group, log_of)?;
        if let Some(stamped) = self.lineage.filter(|_| group == Group::Control) {
            self.check_start_was_committed(&stamped, &logs)?;
        }
        let marks = logs.iter().flat_map(|log| log.marks.clone()).collect();
        Ok(Log { marks, ..logs.into_iter().max_by_key(Log::end).expect("there is a majority") })
    }

    /// As after a restart of a whole group, every replica must be a witness, and most must have caught up. A majority
    /// alone is not enough: one of it may be old, and the others behind.
    fn logs(&self, group: Group, log_of: LogOf) -> anyhow::Result<Vec<Log>> {
        let (mut logs, mut lacking) = (Vec::new(), Vec::new());
        for replica in self.layout.replicas_of(group) {
            let folder = self.parts.join(replica.to_string());
            let name = folder.display();
            if !folder.is_dir() {
                anyhow::bail!(misuse!(
                    "{name} is not there, and it may hold the only copy of acknowledged inputs or calls. Gather \
                     every machine's parts. If that disk is gone for good, make an empty folder of that name"
                ));
            } else if self.lineage.is_some() {
                owner::is_claimed_by(&Files::real(), replica, self.layout, &folder)
                    .with_context(|| misuse!("cannot use {name}"))?;
            }
            match log_of(replica) {
                // Only its stamp tells it from the log of a copy that has run.
                Ok(log)
                    if log.end() > (0, 0)
                        && self.lineage.is_some()
                        && Stamp::lineage_in(&folder).is_none() =>
                {
                    lacking.push(format!("{replica} has no sound file `world` to say whose its log is"))
                }
                Ok(mut log) if log.end() > (0, 0) => {
                    if self.lineage.is_some() {
                        log.convert(self.format, group)
                            .with_context(|| misuse!("cannot read the log in {name}"))?;
                    }
                    if !log.recovered && self.lineage.is_some() {
                        lacking.push(format!("{replica} has not caught up since it was empty"));
                    }
                    logs.push(log);
                }
                Ok(_) => lacking.push(format!("{replica} is empty")),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    lacking.push(format!("{replica}: {error}"))
                }
                Err(error) => return Err(error).with_context(|| misuse!("cannot read the log in {name}")),
            }
        }
        if 2 * lacking.len() >= self.layout.replicas.into() {
            let (parts, lacking) = (self.parts.display(), lacking.join("; "));
            return Err(misuse!(
                "{parts} lacks a majority of one group's logs, so acknowledged inputs could be lost ({lacking}). \
                 Gather every machine's parts there, or use `quayside restore`"
            )
            .into());
        }
        lacking.iter().for_each(|why| tracing::warn!("going on with the other logs of a group: {why}"));
        Ok(logs)
    }

    /// A folder is stamped with a start once that is committed. If most control logs lack it, then they are old, or
    /// the folder is from a copy that has run.
    fn check_start_was_committed(&self, stamped: &Lineage, logs: &[Log]) -> anyhow::Result<()> {
        let mut lacking = 0;
        for log in logs {
            let mut remains = Remains::default();
            log.tell(&mut remains)?;
            lacking += usize::from(
                remains.lineage.starts < stamped.starts || remains.lineage.reconcile(stamped).is_err(),
            );
        }
        if lacking == logs.len() || 2 * lacking > self.layout.replicas.into() {
            anyhow::bail!(misuse!(
                "a folder in {} is stamped with {stamped}, a start that most control logs lack. Either those are \
                 old, or that folder is from a copy that has run. Put each part's latest folder there",
                self.parts.display()
            ));
        }
        Ok(())
    }

    /// An archive saves only what is final, so any that is later than the logs shows that they are old.
    fn checkpoint(&self, remains: &Remains, sealed: Tick) -> anyhow::Result<FullCheckpoint> {
        let decode = |bytes: Vec<u8>| match self.lineage {
            Some(_) => decode_full_checkpoint(&bytes).ok(),
            None => first_format::full_checkpoint(&bytes).ok(),
        };
        // Under its own name, or one archive could have several votes.
        let full_checkpoints = self.checkpoint_paths().filter_map(|path| {
            let named = path.file_stem()?.to_str()?.to_owned();
            decode(fs::read(path).ok()?)
                .filter(|it| self.lineage.is_none() || named == format!("{:012}", it.checkpoint.tick.0))
        });
        let opening = remains.tick_events.get(&Tick(1)).and_then(|tick_events| tick_events.venue.clone());
        let opening = opening
            .map(|venue| FullCheckpoint { checkpoint: Checkpoint::opening(venue).into(), lots: Vec::new() });
        let usable = full_checkpoints.chain(opening).filter(|it| remains.kept <= it.checkpoint.tick);
        let usable = Vec::from_iter(usable);
        for FullCheckpoint { checkpoint, lots } in &usable {
            // A tick can be final before a shard that has no body in it has sealed it.
            let bodies = lots.iter().flat_map(|(_, bodies)| bodies.iter());
            let seals = bodies.filter_map(|it| remains.seals.get(&Group::Shard(self.layout.shard_of(it.id))));
            let (tick, sealed) = (checkpoint.tick, seals.fold(sealed, |least, &seal| least.min(seal)));
            if tick > sealed {
                anyhow::bail!(misuse!(
                    "an archive has the final state of tick {tick}, and one group's logs end at {sealed}, so they are \
                     old. Put each part's latest folder in {}, or use `quayside restore`",
                    self.parts.display()
                ));
            }
        }
        let chosen = match self.lineage {
            Some(_) => self.trusted(remains, usable),
            None => usable.into_iter().max_by_key(|it| it.checkpoint.tick),
        };
        let kept = remains.kept;
        let lost = || {
            misuse!(
                "no archive has the checkpoint of tick {kept} as the log describes it; run the world until one is kept, \
                 or use `quayside restore` if it does not run"
            )
        };
        Ok(chosen.ok_or_else(lost)?)
    }

    /// No one archive's word is taken. Build e83258b logged only sums, which can be forged, so its copies that differ are
    /// put to the vote. So are later checkpoints, of which the log says nothing.
    fn trusted(&self, remains: &Remains, found: Vec<FullCheckpoint>) -> Option<FullCheckpoint> {
        let of_most = |copies: &[FullCheckpoint], among: usize| {
            copies.iter().find(|it| 2 * copies.iter().filter(|other| other == it).count() > among).cloned()
        };
        let kept = found.iter().filter(|it| it.checkpoint.tick == remains.kept);
        let kept = Vec::from_iter(kept.filter_map(|it| remains.kept_with(&it.lots)));
        let later = Vec::from_iter(found.into_iter().filter(|it| it.checkpoint.tick > remains.kept));
        of_most(&kept, kept.len()).or_else(|| of_most(&later, self.layout.archives.into()))
    }
}

pub fn entry(remains: &Remains, tick: Tick) -> anyhow::Result<archive::Entry> {
    let tick_events =
        remains.events_of(tick).with_context(|| format!("the log no longer has tick {tick}"))?;
    Ok(archive::Entry { tick_events, inputs: inputs(remains, tick).to_vec() })
}

pub fn inputs(remains: &Remains, tick: Tick) -> &[Input] {
    remains.inputs.get(&tick).map_or(&[], Vec::as_slice)
}

/// The same files as an archive would write, or has written, except that the last is always stored, and may be short.
fn last_segments(
    format: Format,
    remains: &Remains,
    header: &Header,
    last: Tick,
) -> anyhow::Result<(Vec<StoredFile>, Link)> {
    let ((archived, mut head), mut files) = (remains.archived, Vec::new());
    for first in archived.next().through(last).step_by(SEGMENT_TICKS as usize) {
        let ticks = first.through(last).take(SEGMENT_TICKS as usize);
        let segment = Segment { entries: ticks.map(|tick| entry(remains, tick)).collect::<Result<_, _>>()? };
        // Until the sixth format, archives stored every tick that had a body.
        let is_left_out = |after: &Head| format as u8 > Format::Fifth as u8 || !after.idle.has_bodies();
        let (file, after) = match StoredFile::head_if_idle(head, &segment).filter(is_left_out) {
            Some(after) if first + SEGMENT_TICKS <= last => (None, after),
            _ => {
                let (file, after) = StoredFile::segment_as(format, header, head, &segment);
                (Some(file), after)
            }
        };
        files.extend(file);
        head = after;
    }
    Ok((files, head.link))
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::lineage::StartId;

    use super::*;

    #[test]
    fn a_folder_of_an_unreleased_or_a_newer_format_is_neither_run_nor_upgraded() {
        for format in [3, 4, Format::CURRENT as u32 + 1] {
            let parts = tempfile::tempdir().unwrap();
            let folder = parts.path().join("control-0");
            let mut stamp = Stamp::new(Lineage::of_generation(WorldId(1), 1, StartId(1)));
            stamp.format = format;
            fs::create_dir(&folder).unwrap();
            stamp.write(&Files::real(), &folder).unwrap();
            assert!(matches!(Stamp::read(&folder).unwrap(), Found::Outdated(_)));
            let layout = Layout { shards: 1, replicas: 3, directors: 1, archives: 1 };
            let refusal = Stopped::open(parts.path().into(), layout).err().unwrap();
            assert!(refusal.to_string().contains(&format!("format {format}")), "{refusal}");
        }
    }
}
