use std::fs;

use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::history::Head;
use quayside_wire::broadcast::VenuePlan;
use quayside_wire::{Schedule, Time};
use quayside_world::Venue;
use tempfile::TempDir;

use super::*;
use crate::archive::Kind;
use crate::feed::tests::show_through;

const LAST: Tick = Tick(1500);

/// Its cluster is further on than its store, so each attempt ends where history does.
struct Rig {
    store: TempDir,
    place: TempDir,
    studio: Studio,
    blank: Index,
    stoppage: Stoppage,
}

impl Rig {
    fn new() -> Rig {
        let (store, place) = (show_through(LAST, None).0, tempfile::tempdir().unwrap());
        let (channel, archived) = (Channel::of("live"), Tick(3000));
        let mut cluster_state = ClusterState {
            lineage: Default::default(),
            head: Head::at(archived, Default::default()),
            version: 1,
            rules: 1,
            schedule: Schedule { tick: Tick::OPENING, starts: Time(0) },
            venue: Venue::plaza().into(),
            assignment: Default::default(),
            director: Default::default(),
            kept: Checkpoint { tick: archived, ..Checkpoint::opening(Venue::plaza()) }.into(),
            kept_hashes: Default::default(),
            unsynced: None,
            archived,
            overloaded: false,
            closed: false,
            airing: Default::default(),
            admission: Default::default(),
        };
        let tuning = quayside_cluster::protocol::airing::Tuning {
            channel: Some(channel),
            after: 0,
            archives: 1,
            is_one_vote: true,
        };
        cluster_state.airing.tune(ArchiveId(0), tuning, Tick::OPENING);
        let blank = Index::new(cluster_state.lineage.world, BTreeSet::new(), Tick::OPENING);
        let studio = Studio {
            desk: Arc::default(),
            id: ArchiveId(0),
            channel,
            history: StorePlace::Folder(store.path().into()),
            place: StorePlace::Folder(place.path().join("live")),
            is_copied_along: true,
            topics: BTreeSet::new(),
        };
        studio.desk.papers().cluster_state = Some(cluster_state.into());
        Rig { store, place, studio, blank, stoppage: Stoppage::default() }
    }

    fn attempt(&mut self, times: u32) {
        (0..times).for_each(|_| _ = self.studio.attempt(&self.blank, Tick::OPENING, &mut self.stoppage));
    }

    fn outlet(&self) -> Outlet {
        Outlet::open(&self.studio.place).unwrap()
    }

    fn shows(&self) -> Vec<(u64, u64)> {
        self.outlet().index().unwrap().unwrap().shows.iter().map(|it| (it.after.0, it.through.0)).collect()
    }

    /// Takes a file or folder out of the store. Gives the way to put it back.
    fn take_away(&self, name: &str) -> impl FnOnce() + use<> {
        let path = self.store.path().join(name);
        let aside = self.place.path().join(path.file_name().unwrap());
        fs::rename(&path, &aside).unwrap();
        move || fs::rename(aside, path).unwrap()
    }

    /// As an archive does that has published `ours` so far.
    fn publish(&self, ours: &Index, last: u64) -> anyhow::Result<()> {
        let (takes, taken) = mpsc::sync_channel(1);
        takes.send(take(last)).unwrap();
        drop(takes);
        self.studio.publish(self.outlet(), ours.clone(), Tick::OPENING, taken)
    }

    /// Writes a broadcast into the place, as if that had just been mounted.
    fn mount(&self, after: u64, through: u64) -> Index {
        let live = self.place.path().join("live");
        let _ = fs::remove_dir_all(live);
        let takes = Vec::from_iter((after + 30..=through).step_by(30).map(take));
        let mut index = Index { after: Tick(after), ..self.blank.clone() };
        takes.iter().for_each(|take| index.add(take));
        self.outlet().put(&index, &takes).and_then(|()| self.outlet().put_index(&index)).unwrap();
        index
    }
}

fn take(last: u64) -> Take {
    let files = Some((last.to_string().into(), VenuePlan::of(&Venue::plaza()).into()));
    let schedule = Schedule { tick: Tick::OPENING, starts: Time(0) };
    Take { last: Tick(last), schedule, is_in_a_break: false, files }
}

#[test]
fn an_index_that_was_begun_under_a_mount_point_never_replaces_the_shares() {
    let rig = Rig::new();
    for after in [300, 0] {
        let ours = rig.mount(after, after + 120);
        rig.mount(0, 60);
        assert!(rig.publish(&ours, after + 150).is_err());
        assert_eq!(rig.shows(), [(0, 60)]);
    }
}

#[test]
fn an_older_index_that_a_slow_twin_has_put_back_is_put_right() {
    let rig = Rig::new();
    let (older, ours) = (rig.mount(0, 60), rig.mount(0, 120));
    rig.outlet().put_index(&older).unwrap();
    rig.publish(&ours, 150).unwrap();
    assert_eq!(rig.shows(), [(0, 150)]);
}

#[test]
fn an_index_that_lands_in_a_place_that_has_just_been_emptied_is_not_gone_on_with() {
    let rig = Rig::new();
    for (lost, is_emptied) in [(30..=570, true), (30..=120, false), (570..=570, false)] {
        let ours = rig.mount(0, 600);
        for last in lost.step_by(30) {
            fs::remove_file(rig.place.path().join("live").join(ours.clip_name(Tick(last)))).unwrap();
        }
        assert_eq!(rig.publish(&ours, 630).is_err(), is_emptied);
        rig.studio.open(&rig.blank, true).unwrap();
        assert_eq!(rig.shows(), Vec::from_iter((!is_emptied).then_some((0, 630))));
    }
}

#[test]
fn nothing_is_left_out_for_a_store_that_was_away() {
    let mut rig = Rig::new();
    let put_back = rig.take_away("segments");
    rig.attempt(TRIES_BEFORE_SKIPPING + 5);
    assert_eq!(rig.stoppage.ticks_to_skip(), 0);
    put_back();
    rig.attempt(1);
    assert_eq!(rig.shows(), [(0, 1470)]);
}

#[test]
fn a_hole_is_passed_only_if_no_other_copy_can_fill_it_and_it_is_still_there() {
    for (copy_is_behind, is_filled) in [(true, false), (false, true), (false, false)] {
        let mut rig = Rig::new();
        let put_back = rig.take_away(&Kind::Segment.name(Tick(60 * 7)));
        rig.studio.desk.papers().copy_is_behind = copy_is_behind;
        rig.attempt(2);
        assert_eq!(rig.shows(), [(0, 330)]);
        rig.stoppage.holes = TRIES_BEFORE_SKIPPING + 1;
        is_filled.then(put_back);
        rig.attempt(3);
        let expected: &[_] = match (copy_is_behind, is_filled) {
            (true, _) => &[(0, 330)],
            (_, true) => &[(0, 1470)],
            _ => &[(0, 330), (900, 1470)],
        };
        assert_eq!(rig.shows(), expected);
    }
}

#[test]
fn replay_adds_nothing_to_the_broadcast_of_another_copy_of_its_world() {
    let rig = Rig::new();
    let theirs = rig.mount(0, 60);
    let history = History::open(&rig.studio.history).unwrap();
    let made = super::super::remake(&history, &mut rig.outlet(), BTreeSet::new(), Tick(0), Breaks::LeftOut);
    assert!(made.unwrap_err().to_string().contains("another copy"));
    assert_eq!(rig.outlet().index().unwrap(), Some(theirs));
}

#[test]
fn pruned_clips_are_deleted_and_neither_an_archive_nor_replay_lists_them_again() {
    let rig = Rig::new();
    let history = History::open(&rig.studio.history).unwrap();
    let remake =
        || super::super::remake(&history, &mut rig.outlet(), BTreeSet::new(), Tick(0), Breaks::LeftOut);
    let (ours, world) = (remake().unwrap().0, history.last_stretch().unwrap().header.world);
    let is_there = |last| rig.place.path().join("live").join(ours.clip_name(Tick(last))).exists();
    let another = quayside_cluster::protocol::lineage::WorldId(world.0 + 1);
    assert!(rig.outlet().prune(another, Tick(600)).is_err() && is_there(30));

    assert_eq!([(); 2].map(|()| rig.outlet().prune(world, Tick(600)).unwrap()), [20, 0]);
    remake().unwrap();
    rig.publish(&ours, 1500).unwrap();
    assert_eq!((rig.shows(), [600, 630].map(is_there)), (vec![(600, 1500)], [false, true]));
}
