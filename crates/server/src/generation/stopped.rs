//! The end of a generation, as the disks of its stopped cluster have it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::Context;
use quayside_cluster::archive::Replayer;
use quayside_cluster::log::{Disk, Remains};
use quayside_cluster::protocol::added;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{Head, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_cluster::protocol::message::LogEnd;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::{Address, Layout};
use quayside_world::{Input, RULES_VERSION, Rules, Tick};

use super::{Ending, arithmetic, first_format};
use crate::archive::stored::FIRST_FORMATS_BUILD;
use crate::archive::{self, Header, History, Kind, Segment, StoredFile, decode_full_checkpoint, unless_lost};
use crate::files::Files;
use crate::log::{EngineDisk, owner};
use crate::membership::{Found, Stamp};
use crate::misuse;

const READ_BYTES: usize = 1 << 20;

/// Nothing in it is changed.
pub struct Stopped {
    pub parts: PathBuf,
    pub layout: Layout,
    /// None in the first format.
    pub lineage: Option<Lineage>,
    is_of_second_format: bool,
}

/// One replica's.
pub struct Log {
    pub snapshot: Option<LogSnapshot>,
    pub entries: Vec<Entry>,
    /// How far other groups are known to have committed.
    marks: Vec<(Group, LogEnd)>,
    /// Its replica has been trusted on this disk. Until then it may lack what it acknowledged on the one before.
    recovered: bool,
}

impl Stopped {
    /// Refuses a mixture of worlds or of formats.
    pub fn open(parts: PathBuf, layout: Layout) -> anyhow::Result<Stopped> {
        let folders = Files::real().list(&parts).unwrap_or_default();
        let stamped = Vec::from_iter(folders.iter().filter_map(|it| Some((it, Stamp::lineage_in(it)?))));
        let Some(&(newest, lineage)) = stamped.iter().max_by_key(|(_, lineage)| lineage.starts) else {
            return Ok(Stopped { parts, layout, lineage: None, is_of_second_format: false });
        };
        let (is_of_second_format, newest) = (Stamp::is_of_second_format(newest), newest.display());
        for folder in &folders {
            let (name, theirs) = (folder.display(), Stamp::lineage_in(folder));
            if let Some(format) = Stamp::unreleased_format_of(folder) {
                return Err(misuse!(
                    "{name} is in format {format}, which no release had and this program cannot read; go on with the \
                     build that wrote it"
                )
                .into());
            } else if let Some((why, theirs)) =
                theirs.and_then(|it| Some((lineage.reconcile(&it).err()?, it)))
            {
                return Err(
                    misuse!("{name} holds {theirs}, and {newest} {why}: {lineage}; move one away").into()
                );
            } else if theirs.is_none() && matches!(Stamp::read(folder)?, Found::Outdated(_)) {
                return Err(misuse!("{name} is of another format than {newest}; move one away").into());
            }
        }
        Ok(Stopped { parts, layout, lineage: Some(lineage), is_of_second_format })
    }

    /// With the segments that the store lacks, and how what it had been given ends. Logs are opened in `scratch`, as opening one may mend it.
    pub fn read(&self, store: &History, scratch: &Path) -> anyhow::Result<(Ending, Vec<StoredFile>, Head)> {
        let (mut remains, mut old) = (Remains::default(), first_format::Tail::default());
        let (mut ends, mut marks) = (BTreeMap::new(), Vec::new());
        for group in [Group::Control].into_iter().chain(self.layout.shards().map(Group::Shard)) {
            let log = self.longest_log(group, scratch)?;
            ends.insert(group, log.end());
            marks.extend_from_slice(&log.marks);
            let read = match self.lineage {
                Some(_) => self.take_in(&mut remains, group, &log),
                None => old.read(group, &log, &mut remains),
            };
            read.with_context(|| {
                misuse!("cannot read the log of {}", Address::Log(group, Default::default()))
            })?;
        }
        if self.is_of_second_format {
            remains.lack_spectators();
        }
        let sealed =
            *remains.tick_events.keys().next_back().ok_or_else(|| misuse!("no world has opened here"))?;
        let unmet = marks.iter().find(|(group, mark)| ends.get(group) < Some(&(mark.term, mark.index)));
        if let Some(group) = remains.left_behind().or(unmet.map(|&(group, _)| group)) {
            return Err(misuse!(
                "the folders of {group} are older than the others in {}, so acknowledged inputs would be lost. Put \
                 that group's latest folders there, or use `quayside restore`",
                self.parts.display()
            )
            .into());
        }
        // Calls and inputs may have been accepted for ticks whose events were never sealed. In those nothing else
        // happens.
        let called = remains.unsealed.take().map(|tick_events| (tick_events.tick, Arc::new(tick_events)));
        remains.tick_events.extend(called);
        // A generation ends with a file, which accounts for any idle ticks before it.
        let (archived, head) = remains.archived;
        let least = if self.lineage.is_some() && head.stored() < archived { archived.next() } else { sealed };
        let last =
            remains.inputs.keys().chain(remains.tick_events.keys()).fold(least, |last, &tick| last.max(tick));
        remains.inputs.values_mut().for_each(|inputs| inputs.sort_unstable());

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
            Some(_) => last_segments(&remains, &header, last)?,
            None => (old.last_segments(&remains, stored.max(remains.archived.0), last)?, Link::default()),
        };
        if self.lineage.is_some() {
            store.check_course(head, &files, last).map_err(|error| misuse!("{error}"))?;
        }

        let start = self.checkpoint(&remains, sealed)?;
        let replayer = arithmetic::checked(|| match self.lineage {
            Some(_) => replay(&start, &header, &remains, last),
            None => {
                old.replay(&start, self.checkpoint_paths().filter_map(|it| fs::read(it).ok()), &remains, last)
            }
        })?;
        let account = match header.rules {
            RULES_VERSION => format!("opened anew, with every body where it was in tick {last}."),
            version => {
                format!(
                    "upgraded from version {version} of the rules, with every body where it was in tick {last}."
                )
            }
        };
        Ok((
            Ending {
                replayer,
                residents: remains.residents,
                legacy: remains.legacy,
                header,
                link,
                horizon: last,
                account,
            },
            files,
            if self.lineage.is_some() { head } else { Head::at(archived, Link::default()) },
        ))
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
        Ok(Header { world, generation, rules, build: build.unwrap_or("unknown".into()) })
    }

    /// By Raft's own order. It has every entry that was committed, unless more disks are old than a group survives.
    fn longest_log(&self, group: Group, scratch: &Path) -> anyhow::Result<Log> {
        let logs = self.logs(group, scratch)?;
        if let Some(stamped) = self.lineage.filter(|_| group == Group::Control) {
            self.check_start_was_committed(&stamped, &logs)?;
        }
        let marks = logs.iter().flat_map(|log| log.marks.clone()).collect();
        Ok(Log { marks, ..logs.into_iter().max_by_key(Log::end).expect("there is a majority") })
    }

    /// As after a restart of a whole group, every replica must be a witness, and most must have caught up. A majority
    /// alone is not enough: one of it may be old, and the others behind.
    fn logs(&self, group: Group, scratch: &Path) -> anyhow::Result<Vec<Log>> {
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
            match Log::read(&folder.join("log"), &scratch.join(replica.to_string())) {
                Ok(log) if log.end() > (0, 0) => {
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
            self.take_in(&mut remains, Group::Control, log)?;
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

    fn take_in(&self, remains: &mut Remains, group: Group, log: &Log) -> anyhow::Result<()> {
        let mut read = || Ok(remains.read(group, log.snapshot.as_ref(), &log.entries)?);
        if self.is_of_second_format { added::left_out(read) } else { read() }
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
                "no archive has the checkpoint of tick {kept} as the log describes it; run the world until one is kept"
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

impl Log {
    fn read(folder: &Path, copy: &Path) -> io::Result<Log> {
        if !folder.try_exists()? {
            return Ok(Log { snapshot: None, entries: Vec::new(), marks: Vec::new(), recovered: false });
        }
        fs::create_dir_all(copy)?;
        for file in Files::real().list(folder)? {
            fs::copy(&file, copy.join(file.file_name().expect("it was listed")))?;
        }
        let mut disk = EngineDisk::open(&Files::real(), copy)?;
        let (marks, recovered) = (disk.marks()?, disk.has_recovered());
        let mut log = Log { snapshot: disk.snapshot()?, entries: Vec::new(), marks, recovered };
        while let entries @ [_, ..] = &disk.read(log.end().1 + 1, READ_BYTES)?[..] {
            log.entries.extend_from_slice(entries);
        }
        drop(disk);
        fs::remove_dir_all(copy).map(|()| log)
    }

    /// Its last term and index.
    fn end(&self) -> (u64, u64) {
        let snapshot = self.snapshot.as_ref().map(|snapshot| (snapshot.term, snapshot.index));
        self.entries.last().map(|entry| (entry.term, entry.index)).or(snapshot).unwrap_or_default()
    }
}

/// Ticks that may be final are stepped by the rules that made them.
fn replay(
    start: &FullCheckpoint,
    header: &Header,
    remains: &Remains,
    last: Tick,
) -> anyhow::Result<Replayer> {
    let Header { rules, build, .. } = header;
    let rules = Rules::of(*rules).ok_or_else(|| {
        misuse!(
            "this program cannot step version {rules} of the rules, which made this world; use build {build}"
        )
    })?;
    let mut replayer = Replayer::new(start).under(rules);
    for tick in start.checkpoint.tick.next().through(last) {
        let entry = entry(remains, tick)?;
        replayer.step(&entry.tick_events, &entry.inputs);
    }
    Ok(replayer)
}

pub fn entry(remains: &Remains, tick: Tick) -> anyhow::Result<archive::Entry> {
    let tick_events = match (remains.tick_events.get(&tick), remains.tick_events.range(..tick).next_back()) {
        (Some(tick_events), _) => tick_events.clone(),
        (None, Some((_, last))) => Arc::new(TickEvents {
            tick,
            plan: last.plan,
            member_hashes: last.member_hashes.clone(),
            ..TickEvents::default()
        }),
        (None, None) => anyhow::bail!("the log no longer has tick {tick}"),
    };
    Ok(archive::Entry { tick_events, inputs: inputs(remains, tick).to_vec() })
}

pub fn inputs(remains: &Remains, tick: Tick) -> &[Input] {
    remains.inputs.get(&tick).map_or(&[], Vec::as_slice)
}

/// The same files as an archive would write, or has written, except that the last is always stored, and may be short.
fn last_segments(remains: &Remains, header: &Header, last: Tick) -> anyhow::Result<(Vec<StoredFile>, Link)> {
    let ((archived, mut head), mut files) = (remains.archived, Vec::new());
    for first in archived.next().through(last).step_by(SEGMENT_TICKS as usize) {
        let ticks = first.through(last).take(SEGMENT_TICKS as usize);
        let segment = Segment { entries: ticks.map(|tick| entry(remains, tick)).collect::<Result<_, _>>()? };
        let (file, after) = match StoredFile::segment_unless_idle(header, head, &segment) {
            (None, _) if first + SEGMENT_TICKS > last => {
                let (file, after) = StoredFile::segment(header, head, &segment);
                (Some(file), after)
            }
            packed => packed,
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
    fn a_folder_of_an_unreleased_format_is_neither_run_nor_upgraded() {
        for format in [3, 4] {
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
