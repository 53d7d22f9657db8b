//! A replica's real file, damaged anywhere. It may be refused or lose its end, but what it gives back is
//! what was written. Each input opens files and starts threads, so put TMPDIR in memory, and hold the
//! process to one core.

#![no_main]

use std::ffi::OsString;
use std::sync::LazyLock;
use std::{fs, io};

use quayside_cluster::protocol::entry::Entry;
use quayside_host::files::Files;
use quayside_store::log::EngineDisk;
use quayside_consensus::{Disk, HardState, Write};

const WRITES: u64 = 6;

static SOUND: LazyLock<(OsString, Vec<u8>)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = EngineDisk::open(&Files::real(), folder.path()).unwrap();
    for index in 1..=WRITES {
        disk.write(&Write { entries: vec![entry(index)], hard_state: hard_state(index), ..Write::default() })
            .unwrap();
    }
    drop(disk);
    let mut files = fs::read_dir(folder.path()).unwrap().map(Result::unwrap);
    let file = files.find(|file| file.path().extension().is_some_and(|kind| kind == "raftlog")).unwrap();
    (file.file_name(), fs::read(file.path()).unwrap())
});

fn entry(index: u64) -> Entry {
    Entry { index, term: 1, data: vec![index as u8; 20].into() }
}

fn hard_state(commit: u64) -> HardState {
    HardState { term: 1, vote: 1, commit, recovered: true, ..HardState::default() }
}

libfuzzer_sys::fuzz_target!(|damage: &[u8]| {
    let (name, mut bytes) = SOUND.clone();
    for harm in damage.chunks_exact(3) {
        let at = usize::from(u16::from_le_bytes([harm[0], harm[1]])) % bytes.len();
        match harm[2] {
            0 => bytes.truncate(at + 1),
            flips => bytes[at] ^= flips,
        }
    }
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(name), bytes).unwrap();

    let read = EngineDisk::open(&Files::real(), folder.path())
        .and_then(|mut disk| Ok((disk.durable_state()?, disk.read(1, usize::MAX)?)));
    let (durable_state, entries) = match read {
        Ok(read) => read,
        // With any other kind the files are not set aside, and the replica never starts.
        Err(error) => return assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{error}"),
    };
    let kept = entries.len() as u64;
    assert_eq!(entries, Vec::from_iter((1..=kept).map(entry)));
    assert_eq!(durable_state.hard_state, if kept == 0 { HardState::default() } else { hard_state(kept) });
});
