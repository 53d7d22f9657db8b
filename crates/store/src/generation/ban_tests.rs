//! What a restore knows of bans, where checkpoints are abridged and files are lost.

use std::collections::BTreeSet;

use quayside_archive::LatestCalls;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::calls::{Action, CallId, CallRecord, TokenHash};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Head, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_log::Residents;
use quayside_log::stored::REGISTER;
use quayside_wire::{PlayerId, Schedule, Time};
use quayside_world::{Digest, RULES_VERSION, Tick, Venue};
use tempfile::TempDir;

use super::archived::Archived;
use super::prune;
use crate::archive::abridged::abridge;
use crate::archive::{Entry, Header, History, Hole, Kind, Segment, StoredFile};

const SCHEDULE: Schedule = Schedule { tick: Tick(1), starts: Time(1) };

fn ban(player: u64) -> Action {
    Action::Ban { player: PlayerId(player), reason: String::new(), message: String::new() }
}

fn calls_of(tick: Tick) -> Vec<CallRecord> {
    let actions = match tick.0 {
        1 => Vec::from_iter((0..300).map(ban)),
        8_900 => vec![ban(1000)],
        18_100 => vec![ban(2000), Action::Unban { player: PlayerId(0) }],
        _ => Vec::new(),
    };
    records(tick, actions)
}

fn records(tick: Tick, actions: Vec<Action>) -> Vec<CallRecord> {
    let record = |(nth, action)| {
        let (by, body, name, cue, refused, login) = Default::default();
        CallRecord { id: CallId(tick.0 << 16 | nth), tick, by, action, body, name, cue, refused, login }
    };
    (0..).zip(actions).map(record).collect()
}

fn checkpoint(header: &Header, tick: Tick, residents: &Residents) -> StoredFile {
    let checkpoint = Checkpoint { tick, ..Checkpoint::opening(Venue::plaza()) }.into();
    let register = REGISTER.write(&(residents.clone(), SCHEDULE));
    StoredFile::checkpoint(
        header,
        &FullCheckpoint { checkpoint, lots: Vec::new() },
        &abridge(tick, &register),
    )
}

/// Its last whole checkpoint is that of tick 18,000, and three abridged ones follow. Gives the true register at its end.
fn show() -> (TempDir, History, Residents) {
    let folder = tempfile::tempdir().unwrap();
    let history = History::in_folder(folder.path()).unwrap();
    let header = Header { rules: RULES_VERSION, ..Header::default() };
    let (mut head, mut residents, mut files) = (Head::default(), Residents::default(), Vec::new());
    while head.stored() < Tick(18_900) {
        let entry = |tick: Tick| {
            let (schedule, announced) = (Some(SCHEDULE), vec![(tick - 1, Digest::default())]);
            let tick_events =
                TickEvents { tick, schedule, announced, calls: calls_of(tick), ..TickEvents::default() };
            residents.follow(&tick_events);
            Entry { tick_events: tick_events.into(), inputs: Vec::new() }
        };
        let entries = head.stored().next().through(head.stored() + SEGMENT_TICKS).map(entry).collect();
        let (file, next) = StoredFile::segment(&header, head, &Segment { entries });
        head = next;
        files.push(file);
        if head.stored().0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) {
            files.push(checkpoint(&header, head.stored(), &residents));
        }
    }
    history.put(&files).unwrap();
    assert!(history.is_abridged(Tick(18_300)).unwrap());
    (folder, history, residents)
}

fn lose(history: &History, kind: Kind, ticks: impl IntoIterator<Item = u64>) {
    history.delete(ticks.into_iter().map(|tick| kind.name(Tick(tick))).collect()).unwrap();
}

/// Who is banned after a restore, and which ticks it says are lost.
fn restored(history: &History, last: u64) -> (BTreeSet<PlayerId>, Vec<Hole>) {
    let mut archived = Archived::open(history).unwrap();
    archived.read(history).unwrap();
    let (findings, _) = archived.findings(history).unwrap();
    assert_eq!(findings.whole_through, Tick(last));
    (archived.residents().banned.keys().copied().collect(), findings.gaps)
}

#[test]
fn after_a_prune_no_ban_is_lost_with_its_segment_and_the_only_whole_checkpoint() {
    let (_folder, history, residents) = show();
    assert_eq!(prune(&history, Time::NEVER, None).unwrap().begins_after, Tick(18_000));
    lose(&history, Kind::Checkpoint, [18_000]);
    lose(&history, Kind::Segment, [18_120]);
    assert_eq!(restored(&history, 18_900), (residents.banned.into_keys().collect(), Vec::new()));
}

#[test]
fn a_long_run_of_lost_files_costs_only_the_bans_that_no_file_has() {
    let (_folder, history, mut residents) = show();
    lose(&history, Kind::Checkpoint, (9_000..=18_000).step_by(HISTORY_CHECKPOINT_EVERY as usize));
    lose(&history, Kind::Segment, (8_940..=18_120).step_by(SEGMENT_TICKS as usize));
    residents.banned.remove(&PlayerId(1000));
    let gap = Hole { after: Tick(8_880), through: Tick(8_900) };
    assert_eq!(restored(&history, 18_900), (residents.banned.into_keys().collect(), vec![gap]));
}

#[test]
fn a_young_generation_is_found_though_its_opening_and_its_only_whole_checkpoint_are_lost() {
    let (_folder, history, residents) = show();
    let header = Header { rules: RULES_VERSION, generation: 1, ..Header::default() };
    history.put(&[checkpoint(&header, Tick(60_300), &residents)]).unwrap();
    assert!(history.is_abridged(Tick(60_300)).unwrap());
    assert_eq!(history.register(Tick(60_300)).unwrap().map(|(_, it, _)| it), Some(residents));
}

#[test]
fn a_young_generation_is_found_though_no_checkpoint_of_the_generation_before_has_the_last_bans() {
    let (_folder, history, residents) = show();
    lose(&history, Kind::Checkpoint, [18_300, 18_600, 18_900]);
    let (header, last) = (Header { rules: RULES_VERSION, generation: 1, ..Header::default() }, Tick(60_300));
    let entry =
        |tick| Entry { tick_events: TickEvents { tick, ..TickEvents::default() }.into(), inputs: Vec::new() };
    let entries = (last - SEGMENT_TICKS).next().through(last).map(entry).collect();
    let (segment, _) = StoredFile::segment(&header, Head::default(), &Segment { entries });
    history.put(&[segment, checkpoint(&header, last, &residents)]).unwrap();
    assert_eq!(restored(&history, last.0), (residents.banned.into_keys().collect(), Vec::new()));
}

/// As an archive stores them, one in each tick after the end of [`show`].
fn store_at_once(history: &History, by: u8, link: Link, actions: Vec<Action>) {
    let events_of = |(tick, action)| {
        TickEvents { tick, calls: records(tick, vec![action]), ..TickEvents::default() }.into()
    };
    let ticks = (18_901..).map(Tick).zip(actions).map(events_of).collect();
    let (by, after) = (ArchiveId(by), Head::at(Tick(18_900), link));
    history.put_calls(&LatestCalls { by, lineage: Default::default(), after, ticks }, "test").unwrap();
}

#[test]
fn a_restore_keeps_the_restrictions_that_no_segment_has_and_opens_nothing_up_on_their_word() {
    let (_folder, history, mut expected) = show();
    let link = history.read(Kind::Segment, Tick(18_900), |file| Ok(file.link())).unwrap();
    let unban = |player| Action::Unban { player: PlayerId(player) };
    let appoint = Action::Appoint { name: "new".into(), token: TokenHash([1; 32]) };
    let actions = vec![ban(3000), ban(3001), unban(3001), unban(1), appoint, Action::Doors { closed: true }];
    store_at_once(&history, 0, link, actions[..2].to_vec());
    store_at_once(&history, 1, link, actions);
    // That of a copy which has gone its own way.
    store_at_once(&history, 2, Link([7; 16]), vec![ban(4000)]);

    let mut archived = Archived::open(&history).unwrap();
    archived.read(&history).unwrap();
    let calls = history.latest_calls(&archived.stretch.header).unwrap();
    archived.keep_restrictions(calls.clone());
    let (residents, kept) = (archived.residents(), archived.findings(&history).unwrap().0.salvaged);
    expected.banned.insert(PlayerId(3000), kept[0].clone());
    assert_eq!(residents.banned, expected.banned);
    assert!(residents.doors_closed && residents.stewards.is_empty());
    let ticks = |calls: &[CallRecord]| Vec::from_iter(calls.iter().map(|it| it.tick.0 - 18_900));
    assert_eq!(ticks(&kept), [1, 2, 3, 6]);
    assert_eq!(ticks(&archived.undone(Tick(18_900), &kept, calls)), [4, 5]);

    history.forget_doubles_through(Tick(18_902)).unwrap();
    assert_eq!(history.latest_calls(&archived.stretch.header).unwrap().len(), 6);
    history.forget_doubles_through(Tick(18_906)).unwrap();
    assert_eq!(history.latest_calls(&archived.stretch.header).unwrap(), []);
}
