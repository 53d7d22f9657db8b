//! No tick of a generation is final until two archives have computed its first state as `upgrade` or `restore` did.

use std::fs;
use std::path::Path;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::history::Head;
use quayside_host::Config;
use quayside_host::config::{Ports, Size};
use quayside_host::home::Home;
use quayside_operations::launcher::Launcher;
use quayside_server::Operator;
use quayside_store::archive::{History, StoredFile, Unpacked};
use quayside_world::{Place, Tick};

use crate::generations::{PIT, succeed, unpack};
use crate::worlds::{archived, contents};
use crate::{PROGRAM, take_turn, wait_until};

fn upgraded() -> tempfile::TempDir {
    let top = tempfile::tempdir().unwrap();
    unpack(PIT, top.path());
    succeed(top.path(), "upgrade --data show");
    top
}

/// Has an archive step the last ticks to another state than `upgrade` did, the same each time: it loses their inputs.
fn have_differ(folder: &Path, archive: &str) {
    let mut files = contents(&folder.join("show/parts").join(archive)).into_iter();
    let (path, bytes) = files.find(|(path, _)| path.ends_with("0.ticks")).unwrap();
    let file = Unpacked::of(&bytes).unwrap();
    let mut segment = file.segment().unwrap().2;
    segment.entries.iter_mut().for_each(|entry| entry.inputs.clear());
    fs::write(path, StoredFile::segment(&file.header, Head::default(), &segment).0.bytes).unwrap();
}

fn start(folder: &Path) -> (Launcher, Operator) {
    start_without(folder, &[])
}

fn start_without(folder: &Path, absent: &[Address]) -> (Launcher, Operator) {
    let home = Home(folder.join("show"));
    let mut config = Config::load(&home.config()).unwrap();
    config.place(Size::for_this_computer(3, 100), Ports::local()).unwrap();
    config.save().unwrap();
    succeed(folder, "keys --config show/cluster.toml");
    let mut launcher = Launcher::new(Path::new(PROGRAM), config.clone(), home);
    config.parts.keys().filter(|it| !absent.contains(it)).for_each(|&part| launcher.start(part).unwrap());
    (launcher, Operator::new(config).unwrap())
}

/// The latest opening's tick, and where its bodies stand.
fn opening(store: &Path) -> (Tick, Vec<Place>) {
    let history = History::in_folder(store).unwrap();
    let tick = history.last_stretch().unwrap().start.0;
    let lots = history.checkpoint(tick).unwrap().lots;
    (tick, lots.iter().flat_map(|(_, bodies)| bodies.iter().map(|it| it.place())).collect())
}

fn wait_until_it_plays(folder: &Path, operator: &Operator) {
    let (opened, _) = opening(&folder.join("show/history"));
    wait_until("a checkpoint is kept", || operator.cluster_state().is_ok_and(|it| it.kept.tick > opened));
}

fn wait_for_alarm(operator: &Operator, archive: &str) {
    wait_until("the alarm is raised", || {
        operator.status(archive.parse().unwrap()).is_ok_and(|it| it.alarm.is_some())
    });
}

#[test]
fn an_opening_that_only_one_machine_comes_to_makes_no_tick_final_and_can_be_made_again() {
    let (_turn, top) = (take_turn(), upgraded());
    let (folder, store) = (top.path(), top.path().join("show/history"));
    let (opened, disputed) = opening(&store);
    let others = ["archive-1", "archive-2"];
    others.iter().for_each(|archive| have_differ(folder, archive));
    let (launcher, operator) = start(folder);
    others.iter().for_each(|archive| wait_for_alarm(&operator, archive));
    wait_until("the log is well past it", || archived(&operator.config) >= opened + 120);
    for director in operator.config.layout.directors() {
        assert_eq!(operator.status(director).unwrap().tick, None, "a wrong world opens");
    }
    drop(launcher);

    succeed(folder, "upgrade --data show --anew");
    assert!(opening(&store).1 != disputed, "the disputed state has been handed on");
    let (_launcher, operator) = start(folder);
    wait_until_it_plays(folder, &operator);
}

#[test]
fn a_generation_opens_though_one_archive_computes_wrongly_and_another_has_lost_its_folder() {
    let (_turn, top) = (take_turn(), upgraded());
    have_differ(top.path(), "archive-0");
    fs::remove_dir_all(top.path().join("show/parts/archive-1")).unwrap();
    let (_launcher, operator) = start(top.path());
    wait_until_it_plays(top.path(), &operator);
    wait_for_alarm(&operator, "archive-0");
}

#[test]
fn a_restore_does_not_hand_on_a_wrong_opening_that_never_ran() {
    let top = upgraded();
    let store = top.path().join("show/history");
    let ((opened, places), history) = (opening(&store), History::in_folder(&store).unwrap());
    let mut wrong = history.checkpoint(opened).unwrap();
    let mut bodies = wrong.lots[0].1.to_vec();
    bodies[0] = quayside_world::Body::grown(bodies[0].id, Place::from_metres(50.0, 50.0));
    wrong.lots[0].1 = bodies.into();
    let file = StoredFile::checkpoint(&history.last_stretch().unwrap().header, &wrong, &[]);
    fs::write(store.join(file.name), file.bytes).unwrap();
    succeed(top.path(), "restore --store show/history --data new");
    assert!(opening(&top.path().join("new/history")).1 == places, "a wrong world opens");
}

#[test]
fn no_tick_of_a_generation_begins_until_its_opening_has_been_checked() {
    let (_turn, top) = (take_turn(), upgraded());
    let (opened, _) = opening(&top.path().join("show/history"));
    let slow = ["archive-1", "archive-2"].map(|it| it.parse().unwrap());
    let (mut launcher, operator) = start_without(top.path(), &slow);
    wait_until("the log answers", || operator.cluster_state().is_ok());
    std::thread::sleep(Duration::from_secs(3));
    let parts = operator.config.parts.keys();
    let sealed = parts.filter_map(|&part| operator.status(part).ok()?.tick).max();
    assert_eq!(sealed, Some(opened + HORIZON), "ticks have begun, and must be late");
    slow.into_iter().for_each(|archive| launcher.start(archive).unwrap());
    wait_until_it_plays(top.path(), &operator);
}
