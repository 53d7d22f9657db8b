use std::fs;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::LogEnd;
use quayside_consensus::{Disk, DurableState, Eviction, HardState, Write};
use quayside_log::MemoryDisk;
use quayside_world::Venue;

use super::*;

fn entries(indices: std::ops::RangeInclusive<u64>, term: u64, bytes: usize) -> Vec<Entry> {
    indices.map(|index| Entry { index, term, data: vec![index as u8; bytes].into() }).collect()
}

fn contents(disk: &mut impl Disk) -> (DurableState, Vec<Entry>) {
    let durable_state = disk.durable_state().unwrap();
    let entries = disk
        .read(durable_state.snapshot.as_ref().map_or(0, |snapshot| snapshot.index) + 1, usize::MAX)
        .unwrap();
    (durable_state, entries)
}

fn settings(shards: u8) -> Settings {
    Settings {
        longest_stride: quayside_log::LONGEST_STRIDE,
        disks_never_roll_back: false,
        secret: [7; 16],
        copy_of: None,
        most_unkept_ticks: quayside_log::MOST_UNKEPT_TICKS,
        inputs_in_a_wake: quayside_log::INPUTS_DECIDED_IN_A_WAKE,
        layout: Layout { shards, replicas: 3, directors: 1, archives: 1 },
        group: Group::Control,
        replica: ReplicaId(0),
        preferred_leader: ReplicaId(0),
        venue: Venue::plaza(),
        capacity: 1,
        queue: Default::default(),
        tickets: quayside_wire::TicketIssuer::from_secret([1; 32]).checker(),
    }
}

fn size_of(folder: &Path) -> u64 {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

fn log_file(folder: &Path) -> std::path::PathBuf {
    let mut files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    files.find(|file| file.extension().is_some_and(|kind| kind == "raftlog")).unwrap()
}

fn flip_a_bit(data: &Path) {
    let file = log_file(&data.join("log"));
    let mut bytes = fs::read(&file).unwrap();
    bytes[500] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn the_real_disk_holds_what_the_simulated_one_does_across_restarts() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut real, mut simulated) =
        (EngineDisk::open(&Files::real(), folder.path()).unwrap(), MemoryDisk::default());
    let (mut snapshot, mut last) = (0, 0);
    for term in 1..300 {
        let mut write = Write {
            hard_state: HardState {
                term,
                vote: 1,
                commit: snapshot,
                recovered: true,
                era: (term / 7) as u32,
                eviction: term.is_multiple_of(2).then_some(Eviction { replica: ReplicaId(1), count: 3 }),
            },
            marks: vec![(Group::Control, LogEnd { term, index: last })],
            ..Write::default()
        };
        match rng.u8(..10) {
            0 => (write.clear, snapshot) = (true, snapshot + rng.u64(1..20)),
            1 => snapshot = rng.u64(snapshot..=last),
            2 => last = rng.u64(snapshot..=last),
            _ => {}
        }
        if write.clear {
            last = snapshot;
        }
        if write.hard_state.commit != snapshot {
            write.snapshot = Some(LogSnapshot {
                index: snapshot,
                term,
                summary: vec![term as u8; 9].into(),
                terms: vec![LogEnd { term, index: snapshot }],
            });
        }
        write.entries = entries(last + 1..=last + rng.u64(1..4), term, 20);
        last += write.entries.len() as u64;
        real.write(&write).unwrap();
        simulated.write(&write).unwrap();
        if rng.u8(..10) == 0 {
            drop(real);
            real = EngineDisk::open(&Files::real(), folder.path()).unwrap();
        }
        assert_eq!(contents(&mut real), contents(&mut simulated), "after write {term}");
    }
}

#[test]
fn the_live_log_does_not_grow_with_the_show() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
    for index in 1..=200 {
        let snapshot = (index > 20 && index % 5 == 0)
            .then(|| LogSnapshot { index: index - 20, ..LogSnapshot::default() });
        disk.write(&Write { snapshot, entries: entries(index..=index, 1, 1 << 20), ..Write::default() })
            .unwrap();
        assert!(size_of(folder.path()) < 80 << 20, "{} bytes after {index} MB", size_of(folder.path()));
    }
    assert_eq!(disk.read(181, 0).unwrap(), entries(181..=181, 1, 1 << 20));
}

#[test]
fn a_corrupt_log_is_set_aside_and_the_replica_starts_as_a_suspect() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let data = tempfile::tempdir().unwrap();
    let settings = settings(1);
    let (_, mut disk) = recover(&Files::real(), &settings, data.path()).unwrap();
    for index in 1..=9 {
        disk.write(&Write { entries: entries(index..=index, 1, 1000), ..Write::default() }).unwrap();
    }
    drop(disk);
    flip_a_bit(data.path());

    let (replica, mut disk) = recover(&Files::real(), &settings, data.path()).unwrap();
    assert!(!replica.is_trusted());
    assert_eq!(disk.read(1, 0).unwrap(), []);
    assert!(data.path().join("log.set-aside-1").exists());
}

#[test]
fn no_log_that_was_set_aside_is_replaced_and_every_later_start_knows_of_it() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let data = tempfile::tempdir().unwrap();
    let start = || recover(&Files::real(), &settings(1), data.path()).unwrap().1;
    let mut damaged = Vec::new();
    for term in 1..=3 {
        let mut disk = start();
        assert_eq!(disk.durable_state().unwrap().set_aside, term > 1);
        for index in 1..=9 {
            disk.write(&Write { entries: entries(index..=index, term, 1000), ..Write::default() }).unwrap();
        }
        drop(disk);
        flip_a_bit(data.path());
        damaged.push(fs::read(log_file(&data.path().join("log"))).unwrap());
        drop(start());
    }
    for (number, bytes) in (1..).zip(damaged) {
        assert!(fs::read(log_file(&data.path().join(format!("log.set-aside-{number}")))).unwrap() == bytes);
    }
}

/// Earlier versions left this after a disk had been full, once they were killed.
#[test]
fn a_log_with_reserved_space_and_an_empty_next_file_is_sound() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
    disk.write(&Write { entries: entries(1..=3, 1, 10), ..Write::default() }).unwrap();
    drop(disk);
    let file = log_file(folder.path());
    fs::write(&file, [fs::read(&file).unwrap(), vec![0; 4096]].concat()).unwrap();
    fs::write(folder.path().join("0000000000000002.raftlog"), []).unwrap();

    let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
    assert_eq!(disk.read(1, usize::MAX).unwrap(), entries(1..=3, 1, 10));
}

#[test]
fn damage_that_is_not_in_the_last_writes_is_never_taken_for_a_torn_write() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let write = |index| {
        let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
        disk.write(&Write { entries: entries(index..=index, 1, 4), ..Write::default() }).unwrap();
        drop(disk);
        fs::read(log_file(folder.path())).unwrap()
    };
    let [first, _, sound] = [1, 2, 3].map(write);
    for at in 0..first.len() {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        fs::write(log_file(folder.path()), &bytes).unwrap();
        // On a thread of its own, as the engine caches in one what it has read.
        let read = || EngineDisk::open(&Files::real(), folder.path())?.read(1, usize::MAX);
        match std::thread::scope(|scope| scope.spawn(read).join().unwrap()) {
            Ok(read) => assert_eq!(read.len(), 3, "at byte {at}"),
            Err(error) => assert_eq!(error.kind(), io::ErrorKind::InvalidData, "at byte {at}: {error}"),
        }
        assert!(fs::read(log_file(folder.path())).unwrap() == bytes, "the evidence at byte {at} is gone");
    }
}

#[test]
fn a_log_that_lacks_a_file_is_corrupt() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let open = || EngineDisk::with_files_of(1000, &Files::real(), folder.path());
    let mut disk = open().unwrap();
    for index in 1..=4 {
        disk.write(&Write { entries: entries(index..=index, 1, 1000), ..Write::default() }).unwrap();
    }
    drop(disk);
    fs::remove_file(folder.path().join("0000000000000002.raftlog")).unwrap();
    assert_eq!(open().err().map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
}

#[test]
fn a_log_is_refused_under_another_layout() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let data = tempfile::tempdir().unwrap();
    recover(&Files::real(), &settings(2), data.path()).unwrap();

    let error = recover(&Files::real(), &settings(3), data.path()).err().unwrap().to_string();
    assert!(error.contains("belongs to control-0 with 2 shards"), "{error}");
    recover(&Files::real(), &settings(2), data.path()).unwrap();
}

#[test]
fn a_sound_log_that_another_version_wrote_is_refused_and_left_where_it_is() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let data = tempfile::tempdir().unwrap();
    let (_, mut disk) = recover(&Files::real(), &settings(1), data.path()).unwrap();
    let hard_state = HardState { term: 1, vote: 1, commit: 1, recovered: true, ..HardState::default() };
    disk.write(&Write { entries: entries(1..=1, 1, 1), hard_state, ..Write::default() }).unwrap();
    drop(disk);

    let error = recover(&Files::real(), &settings(1), data.path()).err().unwrap().to_string();
    assert!(error.contains("another version"), "{error}");
    assert!(!data.path().join("log.set-aside-1").exists());
}

#[test]
#[should_panic(expected = "the log has become corrupt")]
fn a_replica_that_finds_its_log_corrupt_while_it_runs_stops() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let data = tempfile::tempdir().unwrap();
    let (_, mut disk) = recover(&Files::real(), &settings(1), data.path()).unwrap();
    disk.write(&Write { entries: entries(1..=1, 1, 1000), ..Write::default() }).unwrap();
    flip_a_bit(data.path());
    let _ = disk.read(1, 0);
}

/// Found by fuzzing: one of these asked for terabytes, and another was not taken for corruption.
#[test]
fn no_damaged_byte_keeps_a_log_from_being_read_or_set_aside() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
    let written = entries(1..=2, 1, 4);
    for entry in &written {
        disk.write(&Write { entries: vec![entry.clone()], ..Write::default() }).unwrap();
    }
    drop(disk);
    let file = log_file(folder.path());
    // As after a kill, the file goes on with space that is reserved and not yet written.
    let sound = [fs::read(&file).unwrap(), vec![0; 32]].concat();
    for (at, bit) in (0..sound.len()).flat_map(|at| [(at, 1), (at, 0x40)]) {
        let mut bytes = sound.clone();
        bytes[at] ^= bit;
        fs::write(&file, bytes).unwrap();
        match EngineDisk::open(&Files::real(), folder.path()).and_then(|mut disk| disk.read(1, usize::MAX)) {
            Ok(read) => assert!(written.starts_with(&read), "at byte {at}"),
            Err(error) => assert_eq!(error.kind(), io::ErrorKind::InvalidData, "at byte {at}: {error}"),
        }
    }
}

/// A shard that has stopped for space writes no more entries. So its last snapshot is a minute short of the end of its log, and
/// if that frees nothing it never goes on (P10).
#[test]
fn a_cut_log_frees_its_files_also_after_a_restart() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    for restarts in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let open = || EngineDisk::with_files_of(100_000, &Files::real(), folder.path()).unwrap();
        let mut disk = open();
        for index in 1..=1000 {
            disk.write(&Write { entries: entries(index..=index, 1, 2000), ..Write::default() }).unwrap();
        }
        if restarts {
            drop(disk);
            disk = open();
        }
        let files = || fs::read_dir(folder.path()).unwrap().count();
        let (before, snapshot) = (files(), Some(LogSnapshot { index: 900, ..LogSnapshot::default() }));
        disk.write(&Write { snapshot, ..Write::default() }).unwrap();
        assert!(
            files() < before / 2,
            "restarted: {restarts}; nine tenths were cut, and {} of {before} files are left",
            files()
        );
    }
}

/// To free a file with live entries the engine would copy them, which takes time and space.
#[test]
fn a_log_that_has_restarted_copies_no_live_entries() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let open = || EngineDisk::with_files_of(100_000, &Files::real(), folder.path()).unwrap();
    let mut disk = open();
    for index in 1..=1000 {
        disk.write(&Write { entries: entries(index..=index, 1, 2000), ..Write::default() }).unwrap();
    }
    drop(disk);
    let (mut disk, oldest) = (open(), folder.path().join("0000000000000002.raftlog"));
    for index in 1..=40 {
        let snapshot = Some(LogSnapshot { index, ..LogSnapshot::default() });
        disk.write(&Write { snapshot, ..Write::default() }).unwrap();
    }
    assert!(oldest.exists());
}

/// How a replica's last run ended.
#[derive(Clone, Copy, Debug)]
enum End {
    Stop,
    Kill,
    /// All that was not synced is lost.
    PowerCut,
}

/// How many of 40 synced writes a start finds after this damage to their file. None if it sets the log aside.
fn writes_found_after(end: End, damage: impl Fn(&mut Vec<u8>)) -> Option<usize> {
    let _no_children = crate::tests::storage::CHILDREN.read();
    let data = tempfile::tempdir().unwrap();
    let (_, mut disk) = recover(&Files::real(), &settings(1), data.path()).unwrap();
    for index in 1..=40 {
        disk.write(&Write { entries: entries(index..=index, 1, 0), ..Write::default() }).unwrap();
    }
    let note = data.path().join("log/synced");
    let while_running = fs::read(&note).unwrap_or_default();
    drop(disk);
    match end {
        End::Stop => {}
        End::Kill => fs::write(note, while_running).unwrap(),
        End::PowerCut => fs::write(note, []).unwrap(),
    }
    let file = log_file(&data.path().join("log"));
    let mut bytes = fs::read(&file).unwrap();
    damage(&mut bytes);
    fs::write(file, bytes).unwrap();
    let (_, mut disk) = recover(&Files::real(), &settings(1), data.path()).unwrap();
    (!disk.durable_state().unwrap().set_aside).then(|| disk.read(1, usize::MAX).unwrap().len())
}

#[test]
fn no_synced_write_is_dropped_unnoticed_after_a_stop_or_a_kill() {
    for end in [End::Stop, End::Kill] {
        assert_eq!(writes_found_after(end, |_| {}), Some(40));
        assert_eq!(writes_found_after(end, |bytes| bytes.extend([0xa5; 100])), Some(40), "a torn write");
        assert_eq!(writes_found_after(end, |bytes| bytes[1024..].fill(0xa5)), None);
        assert_eq!(writes_found_after(end, |bytes| bytes[1024..].fill(0)), None);
        assert_eq!(writes_found_after(end, |bytes| bytes.fill(0)), None);
        assert_eq!(writes_found_after(end, |bytes| bytes.truncate(bytes.len() - 1)), None);
        assert_eq!(writes_found_after(end, |bytes| *bytes.last_mut().unwrap() ^= 1), None);
    }
}

/// No power cut can flip one bit of a write whose every sector is there.
#[test]
fn a_flipped_bit_in_the_last_write_is_not_taken_for_a_power_cut() {
    let flip = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(30).unwrap() ^= 1;
    assert_eq!(writes_found_after(End::PowerCut, flip), None);
    assert_eq!(writes_found_after(End::PowerCut, |bytes| bytes.truncate(bytes.len() - 1)), Some(39));
}

/// As `upgrade` reads one shard's log after another's.
#[test]
fn a_log_gives_its_own_entries_though_another_of_the_same_shape_was_read_just_before() {
    let _no_children = crate::tests::storage::CHILDREN.read();
    for shard in 0..3 {
        let folder = tempfile::tempdir().unwrap();
        let entries = vec![Entry { index: 1, term: 1, data: vec![shard; 100].into() }];
        let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
        disk.write(&Write { entries: entries.clone(), ..Write::default() }).unwrap();
        assert_eq!(contents(&mut disk).1, entries);
    }
}

#[test]
fn an_eviction_is_ended_without_a_write_stays_so_and_the_next_one_counts() {
    let folder = tempfile::tempdir().unwrap();
    let open = || EngineDisk::open(&Files::real(), folder.path()).unwrap();
    for count in [1, 2] {
        let eviction = Some(Eviction { replica: ReplicaId(2), count });
        let hard_state = HardState { term: 3, eviction, ..HardState::default() };
        open().write(&Write { hard_state, ..Write::default() }).unwrap();
        assert_eq!(open().durable_state().unwrap().hard_state, hard_state);
        (0..2).for_each(|_| open().end_eviction().unwrap());
        assert_eq!(open().durable_state().unwrap().hard_state, HardState { eviction: None, ..hard_state });
    }
}

/// Bug 116.
#[test]
fn a_brimful_disk_of_any_size_takes_entries_into_its_file_while_that_has_room_for_a_cut() {
    for size in [32 << 20, 1 << 30, 1 << 40] {
        let room = |spare| super::engine::room_on(size, 0, spare, 100_000).bytes_for_entries;
        assert!((1 << 20..(2 << 20) - 200_000).contains(&room(2 << 20)), "{size}");
        assert_eq!(room(400_000), 0);
    }
}
