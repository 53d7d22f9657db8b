//! A seeded search over copies of one history that lag, rot, lose files and are read badly.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use object_store::memory::InMemory;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::calls::{Action, CallId, CallRecord};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Head, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{Lineage, StartId, WorldId};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_log::Residents;
use quayside_log::stored::REGISTER;
use quayside_wire::{PlayerId, Schedule, Time};
use quayside_world::{Digest, Tick, Venue};

use super::archived::Archived;
use crate::archive::tests::buckets::Bucket;
use crate::archive::{Entry, Header, History, Kind, LastStored, Segment, StoredFile};

const SCHEDULE: Schedule = Schedule { tick: Tick(1), starts: Time(1) };
const LAST: u64 = 1080;
const ARCHIVE: Address = Address::Archive(ArchiveId(0));

fn lineage() -> Lineage {
    Lineage::of_generation(WorldId(1), 1, StartId(1))
}

/// Each segment bans the player who is numbered as its last tick. The files come with the ticks that they are named for.
fn show() -> Vec<(Tick, StoredFile)> {
    let header = Header::new(&lineage(), "test");
    let (mut head, mut residents, mut files) = (Head::default(), Residents::default(), Vec::new());
    while head.stored() < Tick(LAST) {
        let entry = |tick: Tick| {
            let (reason, message, by, body, name, cue, refused, login) = Default::default();
            let action = Action::Ban { player: PlayerId(tick.0), reason, message };
            let call = CallRecord { id: CallId(tick.0), tick, by, action, body, name, cue, refused, login };
            let tick_events = TickEvents {
                tick,
                venue: (tick == Tick(1)).then(Venue::plaza),
                schedule: Some(SCHEDULE),
                announced: vec![(tick - 1, Digest::default())],
                calls: Vec::from_iter(tick.0.is_multiple_of(SEGMENT_TICKS).then_some(call)),
                ..TickEvents::default()
            };
            residents.follow(&tick_events);
            Entry { tick_events: tick_events.into(), inputs: Vec::new() }
        };
        let entries = head.stored().next().through(head.stored() + SEGMENT_TICKS).map(entry).collect();
        let (file, next) = StoredFile::segment(&header, head, &Segment { entries });
        let tick = next.stored();
        head = next;
        files.push((tick, file));
        if tick.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) {
            let checkpoint = Checkpoint { tick, ..Checkpoint::opening(Venue::plaza()) }.into();
            let (state, register) = (
                FullCheckpoint { checkpoint, lots: Vec::new() },
                REGISTER.write(&(residents.clone(), SCHEDULE)),
            );
            files.push((tick, StoredFile::checkpoint(&header, &state, &register)));
        }
    }
    files
}

/// What the copies have between them.
#[derive(Default)]
struct Survivors {
    /// The ticks of the sound files, by name. A double goes by its segment's.
    sound: BTreeMap<String, Tick>,
    noted_end: Tick,
}

impl Survivors {
    /// The last tick that a sound checkpoint and the sound segments after it lead to.
    fn reach(&self) -> Tick {
        let mut reached =
            self.sound.keys().filter_map(|it| Kind::Checkpoint.tick_of(it)).max().unwrap_or_default();
        while self.sound.contains_key(&Kind::Segment.name(reached + SEGMENT_TICKS)) {
            reached = reached + SEGMENT_TICKS;
        }
        reached
    }
}

fn harmed_copy(
    files: &[(Tick, StoredFile)],
    random: &mut fastrand::Rng,
    survivors: &mut Survivors,
) -> History {
    let bucket = (random.u8(..12) == 0).then(Bucket::default);
    let in_memory = || History::over(Arc::new(InMemory::new())).unwrap();
    let copy = bucket.as_ref().map_or_else(in_memory, |it| it.open("show"));
    let (end, harm) =
        (Tick(LAST - SEGMENT_TICKS * random.u64(..8)), random.choice([0.0, 0.1, 0.4, 0.8]).unwrap());
    for (tick, file) in files.iter().filter(|it| it.0 <= end) {
        let is_doubled = Kind::Segment.tick_of(&file.name).is_some() && *tick + 3 * SEGMENT_TICKS > end;
        let double = is_doubled.then(|| format!("doubles/{}", tick.0 / SEGMENT_TICKS % 11));
        for name in [file.name.clone()].into_iter().chain(double) {
            let (mut bytes, at) = (file.bytes.clone(), random.usize(..file.bytes.len()));
            match (random.f32() < harm).then(|| random.u8(..3)) {
                Some(0) => continue,
                Some(1) => bytes.truncate(at),
                Some(_) => *bytes.last_mut().unwrap() ^= 0x55,
                None => _ = survivors.sound.insert(file.name.clone(), *tick),
            }
            copy.put(&[StoredFile { name, bytes }]).unwrap();
        }
    }
    if random.f32() >= harm {
        let disk = tempfile::tempdir().unwrap();
        LastStored::of(disk.path(), ARCHIVE, 3).note(&copy, &lineage(), end);
        survivors.noted_end = survivors.noted_end.max(end);
    }
    if let Some(bucket) = bucket {
        *bucket.cuts_short.lock().unwrap() = Some(random.fork());
    }
    copy
}

#[test]
fn a_restore_reaches_all_that_any_copy_leads_to_and_never_passes_over_a_known_tick_in_silence() {
    let (files, mut outcomes) = (show(), [0; 2]);
    for seed in 0..400 {
        let (mut random, mut survivors) = (fastrand::Rng::with_seed(seed), Survivors::default());
        let mut copies =
            Vec::from_iter((0..random.u8(1..=3)).map(|_| harmed_copy(&files, &mut random, &mut survivors)));
        let history = copies.remove(0).with_copies(copies).and_then(History::with_doubles);
        let read = history.and_then(|history| {
            let mut archived = Archived::open(&history)?;
            archived.read(&history)?;
            Ok((archived.findings(&history)?.0, archived))
        });
        let (findings, archived) = match read {
            Ok(read) => read,
            Err(error) => {
                assert!(
                    !error.is_in_the_history() || survivors.reach() == Tick::OPENING,
                    "seed {seed}: {error}"
                );
                continue;
            }
        };
        let (last, known) =
            (findings.whole_through, survivors.sound.values().copied().fold(survivors.noted_end, Ord::max));
        assert_eq!(last, survivors.reach(), "seed {seed}");
        assert!(last == known || archived.loses_after() == Some(last), "seed {seed}: {last} of {known}");
        let banned = BTreeSet::from_iter(archived.residents().banned.keys().map(|it| it.0));
        let owed = (SEGMENT_TICKS..=last.0)
            .step_by(SEGMENT_TICKS as usize)
            .chain(survivors.sound.values().map(|it| it.0));
        assert_eq!(banned, owed.collect(), "seed {seed}");
        outcomes[usize::from(last < known)] += 1;
    }
    assert!(outcomes.iter().all(|&it| it > 20), "{outcomes:?}");
}

#[test]
fn an_upload_that_the_note_of_the_end_shows_to_be_unfinished_is_no_loss_and_keeps_its_bans() {
    let (history, disk) = (History::over(Arc::new(InMemory::new())).unwrap(), tempfile::tempdir().unwrap());
    let stored = show()
        .into_iter()
        .filter(|(tick, file)| *tick <= Tick(840) || file.name == Kind::Checkpoint.name(Tick(900)));
    history.put(&Vec::from_iter(stored.map(|it| it.1))).unwrap();
    LastStored::of(disk.path(), ARCHIVE, 1).note(&history, &lineage(), Tick(840));
    let mut archived = Archived::open(&history).unwrap();
    archived.read(&history).unwrap();
    let (findings, _) = archived.findings(&history).unwrap();
    assert_eq!(
        (findings.whole_through, findings.passed_over, archived.loses_after()),
        (Tick(840), None, None)
    );
    assert!(findings.flaw.is_some() && archived.residents().banned.contains_key(&PlayerId(900)));
}
