//! The same workloads on small real file systems, which are filled before every step.

use std::io::{self, Write};
use std::path::Path;
use std::{fs, thread};

use quayside_host::files::Files;

use super::mount::{CHILDREN, Mount};
use super::workloads::{Log, SavedCheckpoints, StoredHistory, Workload};

fn fill(filler: &Path) {
    let mut file = fs::File::create(filler).unwrap();
    for bytes in [1 << 16, 1 << 10] {
        while file.write_all(&vec![1; bytes]).is_ok() {}
        // Until then ext4 holds back more than it will need.
        file.sync_all().unwrap();
    }
}

/// What a kill would leave, as dropping the storage tidies its files.
fn copy(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for path in fs::read_dir(from).unwrap().map(|entry| entry.unwrap().path()) {
        let to = to.join(path.file_name().unwrap());
        if path.is_dir() { copy(&path, &to) } else { _ = fs::copy(path, to).unwrap() }
    }
}

fn survives_being_filled<W: Workload>(workload: &W, disk: &Path) {
    let _no_children = CHILDREN.read();
    let (files, home) = (Files::real(), tempfile::tempdir_in(disk).unwrap());
    let (folder, filler) = (home.path().join("data"), home.path().join("filler"));
    let (mut storage, mut refusals) = (workload.open(&files, &folder).unwrap(), 0);
    for step in 0..workload.steps() {
        fill(&filler);
        if workload.step(&mut storage, step).is_err() {
            refusals += 1;
            if refusals % 2 == 0 {
                drop(storage);
                storage = workload.open(&files, &folder).expect("it starts on a full disk");
            }
            workload.check(&mut storage, step);
            fs::remove_file(&filler).unwrap();
            workload.step(&mut storage, step).expect("it goes on once there is space");
        }
        let killed = tempfile::tempdir().unwrap();
        let left = killed.path().join("data");
        copy(&folder, &left);
        thread::scope(|scope| {
            scope.spawn(|| workload.check(&mut workload.open(&files, &left).unwrap(), step + 1));
        });
    }
    assert!(refusals >= 2, "the disk was hardly ever full");
}

fn all_survive_on(name: &str, script: &str) {
    let mount = match Mount::new(script) {
        Ok(mount) => mount,
        // Not by `eprintln`, which a test that passes does not show.
        Err(why) => {
            let _ = writeln!(io::stderr(), "SKIPPED: cannot mount {name}: {}", why.trim());
            return;
        }
    };
    let disk = mount.0.path().join("disk");
    survives_being_filled(&Log::new(0, 22, 3000), &disk);
    survives_being_filled(&SavedCheckpoints, &disk);
    survives_being_filled(&StoredHistory, &disk);
}

#[test]
fn all_storage_survives_a_full_tmpfs() {
    all_survive_on("tmpfs", "mount -t tmpfs -o size=1m none disk");
}

#[test]
fn all_storage_survives_a_full_ext4() {
    all_survive_on("ext4", "truncate -s 4M image && mkfs.ext4 -q -m 0 image && mount -o loop image disk");
}
