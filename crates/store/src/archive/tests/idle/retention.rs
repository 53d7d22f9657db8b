//! A store on a small real disk, and what an archive deletes by itself.

use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_host::config::{Retention, WhenFull};
use quayside_host::files::Space;

use super::*;
use crate::archive::pruner::{Nudge, Rounds};
use crate::tests::storage::mount::Mount;

const DISK_BYTES: u64 = 2 << 20;
const MAKES_ROOM: Retention = Retention { keep_for: None, when_full: WhenFull::Prune };
const KEEPS_NOTHING: Retention =
    Retention { keep_for: Some(quayside_host::config::Age(Duration::ZERO)), when_full: WhenFull::Wait };

fn small_disk() -> Option<(Mount, PathBuf)> {
    disk_with(&format!("size={DISK_BYTES}"))
}

fn disk_with(options: &str) -> Option<(Mount, PathBuf)> {
    match Mount::new(&format!("mount -t tmpfs -o {options} none disk")) {
        Ok(mount) => {
            let store = mount.0.path().join("disk/history");
            Some((mount, store))
        }
        // Not by `eprintln`, which a test that passes does not show.
        Err(why) => writeln!(io::stderr(), "SKIPPED: cannot mount tmpfs: {}", why.trim()).ok().and(None),
    }
}

fn free_at(store: &Path) -> u64 {
    Space::at(store).unwrap().free_bytes
}

fn leave_free(store: &Path, bytes: u64) {
    fs::write(store.with_file_name("filler"), vec![1; (free_at(store) - bytes) as usize]).unwrap();
}

impl Hall {
    fn in_folder(store: &Path) -> Hall {
        Hall { history: History::in_folder(store).unwrap(), ..Hall::open() }
    }

    fn take_a_round(&self, retention: Retention, store: &Path) -> Pruning {
        self.take_a_round_as(Sharing::Private, retention, store)
    }

    fn take_a_round_as(&self, sharing: Sharing, retention: Retention, store: &Path) -> Pruning {
        let mut rounds = Rounds::new(retention, sharing);
        let nudge =
            Nudge { ours: self.lineage, head: self.head, awaits_an_opening: sharing == Sharing::Scattered };
        rounds.take(&StorePlace::Folder(store.into()), &nudge, Instant::now());
        rounds.pruning()
    }
}

#[test]
fn a_copy_says_when_its_disk_is_short_of_room_and_still_takes_what_the_log_is_to_drop() {
    let Some((_mount, store)) = small_disk() else { return };
    let (folder, way_in) = (tempfile::tempdir().unwrap(), store.clone());
    let (reach, uploader) = (move |_| History::in_folder(&way_in), Uploader::new(Sharing::Scattered, "test"));
    let mut keeper = StoreKeeper::new(uploader, Outbox::of(folder.path()), Arc::new(reach));
    let (head, freshness, received, wanted, places) = Default::default();
    let tend = Tend {
        lineage: lineage(1),
        head,
        freshness,
        received,
        wanted,
        has_all_openings: true,
        surveys: false,
        places,
    };
    assert!(!keeper.tend(&tend).is_short);
    leave_free(&store, DISK_BYTES / 5);
    assert!(keeper.tend(&tend).is_short);
    assert!(matches!(keeper.ship(&first_upload(1)), Shipping::Arrived { .. }));
}

#[test]
fn a_history_of_many_times_its_disk_is_pruned_as_it_comes_and_what_is_left_replays() {
    let Some((_mount, store)) = small_disk() else { return };
    let (mut hall, mut cuts) = (Hall::in_folder(&store), Vec::new());
    for _ in 0..80 {
        assert!(!crate::archive::room::is_short(Space::at(&store).unwrap()));
        hall.have_a_visit().unwrap();
        let pruning = hall.take_a_round(MAKES_ROOM, &store);
        assert_eq!(pruning.trouble, None);
        cuts.extend(pruning.made_room_through);
        let [first, last] = hall.read_through().unwrap();
        assert_eq!((first - 1, last), (cuts.last().copied().unwrap_or_default(), hall.world.tick()));
        assert!(cuts.is_empty() || free_at(&store) < DISK_BYTES / 2, "far more is gone than had to go");
    }
    let (end, stretch) = (hall.world.tick(), hall.history.last_stretch().unwrap());
    assert!(stretch.start.0.0 > end.0 * 3 / 4, "the disk has held nearly all: {cuts:?}");
    assert_eq!(hall.history.replay_to(&stretch, end).unwrap().world().digest(), hall.world.digest());
    let doubled = hall.history.doubled().unwrap();
    assert!(!doubled.is_empty() && doubled.iter().all(|it| it.0 > stretch.start.0));
}

#[test]
fn no_history_is_deleted_for_a_disk_that_it_could_not_give_room() {
    let Some((_mount, store)) = small_disk() else { return };
    let mut hall = Hall::in_folder(&store);
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    leave_free(&store, DISK_BYTES / 16);
    assert_eq!(hall.take_a_round(MAKES_ROOM, &store), Pruning::default());
    assert_eq!(hall.read_through().unwrap()[0], Tick(1));
}

#[test]
fn an_archive_prunes_to_its_age_and_no_further() {
    let store = tempfile::tempdir().unwrap();
    let mut hall = Hall::in_folder(store.path());
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    let keeps_a_day = Retention { keep_for: "1d".parse().ok(), ..KEEPS_NOTHING };
    for (retention, first) in [(keeps_a_day, 1), (KEEPS_NOTHING, 1501)] {
        // Files that were written all at once look like ones of a clock that was put back.
        for (tick, _) in hall.history.segments().unwrap() {
            let date = std::time::SystemTime::now() - quayside_wire::TICK * (1830 - tick.0) as u32;
            fs::File::open(store.path().join(Kind::Segment.name(tick))).unwrap().set_modified(date).unwrap();
        }
        assert_eq!(hall.take_a_round(retention, store.path()), Pruning::default());
        assert_eq!(hall.read_through().unwrap(), [Tick(first), hall.world.tick()]);
    }
}

#[test]
fn neither_a_trial_nor_a_cluster_with_a_rival_prunes_by_itself() {
    let store = tempfile::tempdir().unwrap();
    let mut hall = Hall::in_folder(store.path());
    hall.stand_empty(3000);
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    let is_refused = |hall: &Hall, words: &str| {
        let trouble = hall.take_a_round(KEEPS_NOTHING, store.path()).trouble.unwrap_or_default();
        assert!(trouble.contains(words), "{trouble}");
        assert_eq!(hall.history.ticks(Kind::Opening).unwrap(), []);
    };
    hall.lineage.add(Start::new(77, Some(hall.lineage.cluster)));
    is_refused(&hall, "another cluster's");

    let mut hall = hall.rolled_back_to(3000);
    hall.stand_empty(600);
    hall.have_a_visit().unwrap();
    is_refused(&hall, "which is the real one");
}

#[test]
fn a_younger_branch_does_not_keep_the_live_history_from_making_room_and_keeps_its_own_files() {
    let mut hall = Hall::open();
    hall.stand_empty(3000);
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    let mut hall = hall.rolled_back_to(3000);
    hall.stand_empty(600);
    hall.have_a_visit().unwrap();

    let branch = hall.history.along(hall.uploader.own_line().unwrap());
    let own_files = || Vec::from_iter(branch.chain().unwrap().into_iter().filter(|it| it.0 > Tick(3000)));
    let before = own_files();
    let pruned = crate::generation::prune_through(&hall.history, Tick(4200)).unwrap();
    assert_eq!((pruned.begins_after, pruned.held_by), (Tick(4200), None));
    assert!(!before.is_empty() && own_files() == before);

    // It can still be replayed, from a checkpoint of its own.
    let mut checkpoints = branch.ticks(Kind::Checkpoint).unwrap().into_iter().map(|(tick, _)| tick);
    let from = checkpoints.find(|&it| it > Tick(3000)).unwrap();
    let stretch = branch.last_stretch().unwrap();
    let live = |tick: Tick| hall.digests[tick.0 as usize - 1];
    assert_eq!(branch.state(&stretch, from).unwrap().checkpoint.digest, live(from));
    let entries = branch.follow(&stretch, from).flat_map(|it| it.unwrap().0.entries);
    let tick_events = Vec::from_iter(entries.map(|it| it.tick_events));
    assert!(tick_events.iter().map(|it| it.tick).eq(from.next().through(hall.world.tick())));
    let announced = Vec::from_iter(tick_events.iter().flat_map(|it| &it.announced));
    assert!(announced.len() + 60 >= tick_events.len() && announced.iter().all(|it| it.1 == live(it.0)));
}

#[test]
fn a_store_that_has_yet_to_get_a_segment_is_no_trouble_to_prune() {
    let store = tempfile::tempdir().unwrap();
    let mut hall = Hall::in_folder(store.path());
    hall.have_a_visit().unwrap();
    for kind in [Kind::Segment, Kind::Checkpoint] {
        let names = hall.history.ticks(kind).unwrap().into_iter().map(|it| kind.name(it.0));
        hall.history.delete(names.collect()).unwrap();
    }
    // That of a new world, and that of an empty copy of an older one.
    for head in [Head::default(), hall.head] {
        hall.head = head;
        let keeps_a_day = Retention { keep_for: "1d".parse().ok(), ..KEEPS_NOTHING };
        assert_eq!(hall.take_a_round(keeps_a_day, store.path()), Pruning::default());
    }
}

#[test]
fn a_short_copy_with_a_hole_makes_room_up_to_the_cut_that_it_has_taken() {
    let Some((_mount, store)) = small_disk() else { return };
    let (mut hall, cut) = (Hall::in_folder(&store), Tick(3000));
    (0..9).for_each(|_| hall.have_a_visit().unwrap());
    let other = History::over(Arc::new(InMemory::new())).unwrap();
    hall.history.copy_to(&other, |_, _| true).unwrap();
    assert_eq!(crate::generation::prune_through(&other, cut).unwrap().begins_after, cut);
    hall.lose(120);
    hall.history.put(&[other.file(Kind::Opening, cut).unwrap()]).unwrap();
    leave_free(&store, DISK_BYTES / 4);

    let pruning = hall.take_a_round(MAKES_ROOM, &store);
    assert_eq!(pruning, Pruning { made_room_through: Some(cut), trouble: None });
    assert_eq!(hall.history.segments().unwrap(), other.segments().unwrap());
    let (end, stretch) = (hall.world.tick(), hall.history.last_stretch().unwrap());
    assert_eq!(stretch.opening, other.last_stretch().unwrap().opening);
    assert_eq!(hall.history.replay_to(&stretch, end).unwrap().world().digest(), hall.world.digest());
}

#[test]
fn a_copy_with_a_hole_is_pruned_beyond_it_with_no_other_copys_cut() {
    let mut hall = Hall::open();
    (0..9).for_each(|_| hall.have_a_visit().unwrap());
    hall.lose(120);
    crate::generation::prune_through(&hall.history, Tick(3000)).expect("cannot cut beyond the hole");
    assert_eq!(hall.read_through().unwrap(), [Tick(3001), hall.world.tick()]);
}

/// Three visits, a long idle spell and six visits more, and a copy of all that.
fn hall_and_a_whole_copy() -> (Hall, History) {
    let (mut hall, whole) = (Hall::open(), History::over(Arc::new(InMemory::new())).unwrap());
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    hall.stand_empty(3000);
    (0..6).for_each(|_| hall.have_a_visit().unwrap());
    hall.history.copy_to(&whole, |_, _| true).unwrap();
    (hall, whole)
}

#[test]
fn a_cut_beyond_holes_is_the_one_that_a_whole_copy_makes() {
    let cases: [(&[u64], u64); 5] =
        [(&[120], 300), (&[300], 300), (&[360], 300), (&[120, 1260, 1800], 1800), (&[1260, 4860], 5700)];
    for (lost, cut) in cases {
        let (hall, whole) = hall_and_a_whole_copy();
        lost.iter().for_each(|&tick| hall.lose(tick));
        let openings = [&hall.history, &whole].map(|history| {
            assert_eq!(crate::generation::prune_through(history, Tick(cut)).unwrap().begins_after, Tick(cut));
            history.last_stretch().unwrap().opening
        });
        assert_eq!(openings[0], openings[1], "{lost:?}");
        if lost.iter().all(|&tick| tick <= cut) {
            assert_eq!(hall.read_through().unwrap(), [Tick(cut + 1), hall.world.tick()]);
        }
    }
}

#[test]
fn a_cut_that_a_hole_has_left_without_the_lots_nodes_is_no_fork_of_a_whole_copys() {
    let (mut hall, whole) = (Hall::open(), History::over(Arc::new(InMemory::new())).unwrap());
    let by_lot = vec![LotAssignment { owner: NodeId(1), understudies: Vec::new() }];
    let assignment = Assignment { by_lot, ..Assignment::default() };
    hall.run(300, |it| it.assignment = (it.tick == Tick(1)).then(|| assignment.clone())).unwrap();
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    hall.history.copy_to(&whole, |_, _| true).unwrap();
    hall.lose(420);
    let [mut holed, sound] = [&hall.history, &whole].map(|history| {
        crate::generation::prune_through(history, Tick(900)).unwrap();
        history.last_stretch().unwrap()
    });
    assert_ne!(holed.opening, sound.opening, "the hole has hidden nothing");
    whole.copy_to(&hall.history, |_, _| true).unwrap();
    hall.history.copy_to(&whole, |_, _| true).unwrap();

    let mut other = holed.opening.take().unwrap();
    other.doors_closed ^= true;
    let other = StoredFile::cut(&holed.header, &other, Some(SCHEDULE));
    assert!(matches!(whole.put(&[other]), Err(HistoryError::Fork(_))));
}

#[test]
fn a_hole_makes_no_young_history_go() {
    for (before, cut) in [(800, 600), (1499, 900), (1510, 1500)] {
        let (hall, _) = hall_and_a_whole_copy();
        (1020..=1380).step_by(60).for_each(|tick| hall.lose(tick));
        let (mut hall, before) = (hall, SCHEDULE.start_of(Tick(before)));
        let _folder = hall.dated(|tick| SCHEDULE.start_of(tick));
        assert_eq!(prune(&hall.history, before, None).unwrap().begins_after, Tick(cut));
    }
}

#[test]
fn history_goes_on_being_stored_on_a_disk_that_has_far_more_blocks_than_inodes() {
    let Some((_mount, store)) = disk_with("size=64m,nr_inodes=400") else { return };
    let mut hall = Hall::in_folder(&store);
    for _ in 0..40 {
        hall.have_a_visit().unwrap();
        assert_eq!(hall.take_a_round(MAKES_ROOM, &store).trouble, None);
    }
    let [first, last] = hall.read_through().unwrap();
    assert!(first > Tick(1) && last.since(first) > 3000, "{first} to {last}");
}

#[test]
fn a_shared_store_keeps_less_only_on_an_operators_word_and_more_on_any_archives() {
    let store = tempfile::tempdir().unwrap();
    let mut hall = Hall::in_folder(store.path());
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    for (tick, _) in hall.history.segments().unwrap() {
        let date = std::time::SystemTime::now() - quayside_wire::TICK * (1830 - tick.0) as u32;
        fs::File::open(store.path().join(Kind::Segment.name(tick))).unwrap().set_modified(date).unwrap();
    }
    let first_after_a_round = || {
        let trouble = hall.take_a_round_as(Sharing::Shared, KEEPS_NOTHING, store.path()).trouble;
        (hall.read_through().unwrap()[0].0, trouble.is_some_and(|it| it.contains("quayside claim")))
    };
    assert_eq!(first_after_a_round(), (1, true));
    hall.history.offer_retention(Retention::default()).unwrap();
    hall.history.offer_retention(KEEPS_NOTHING).unwrap();
    assert_eq!(first_after_a_round(), (1, true));
    hall.history.agree_to(KEEPS_NOTHING).unwrap();
    hall.history.offer_retention(Retention { keep_for: "1d".parse().ok(), ..KEEPS_NOTHING }).unwrap();
    assert_eq!(first_after_a_round(), (1, true));
    hall.history.agree_to(KEEPS_NOTHING).unwrap();
    assert_eq!(first_after_a_round(), (1501, false));
}

#[test]
fn the_only_checkpoint_that_a_prune_leaves_is_read_from_its_double_if_it_is_lost() {
    let mut hall = Hall::open();
    (0..2).for_each(|_| hall.have_a_visit().unwrap());
    hall.ship(SEGMENT_TICKS * 2, |_| {}).unwrap();
    let cut = crate::generation::prune_through(&hall.history, Tick(1200)).unwrap().begins_after;
    let checkpoints = hall.history.checkpoints().unwrap();
    hall.history.delete(checkpoints.iter().map(|it| Kind::Checkpoint.name(it.0)).collect()).unwrap();
    let (history, end) = (hall.history.with_doubles().unwrap(), hall.world.tick());
    let replayed = history.replay_to(&history.last_stretch().unwrap(), end).unwrap();
    assert_eq!((cut, replayed.world().digest()), (Tick(1200), hall.world.digest()));
}

#[test]
fn a_reader_who_is_overtaken_by_a_prune_is_told_so_and_of_no_hole() {
    let mut hall = Hall::open();
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    hall.lose(1620);
    let reader = hall.history.along(&Default::default()).minding_prunes().unwrap();
    crate::generation::prune_through(&hall.history, Tick(900)).unwrap();
    assert!(
        matches!(reader.segment(Tick(1620)), Err(HistoryError::Hole(_))) && !reader.is_worth_another_try(1)
    );
    for read in [reader.segment(Tick(900)).map(drop), reader.checkpoint(Tick(600)).map(drop)] {
        assert!(matches!(read, Err(HistoryError::PrunedMeanwhile(Tick(900)))), "{read:?}");
    }
    assert!(reader.is_worth_another_try(1));
}

#[test]
fn a_copy_makes_no_cut_while_it_awaits_the_opening_of_its_generation() {
    let store = tempfile::tempdir().unwrap();
    let lineage = Lineage::of_generation(WorldId(1), 2, StartId(1));
    let mut hall = Hall { lineage, ..Hall::in_folder(store.path()) };
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    for (tick, _) in hall.history.segments().unwrap() {
        let date = std::time::SystemTime::now() - quayside_wire::TICK * (1830 - tick.0) as u32;
        fs::File::open(store.path().join(Kind::Segment.name(tick))).unwrap().set_modified(date).unwrap();
    }
    for (sharing, cut) in [(Sharing::Scattered, None), (Sharing::Private, Some(Tick(1500)))] {
        assert_eq!(hall.take_a_round_as(sharing, KEEPS_NOTHING, store.path()), Pruning::default());
        assert_eq!(hall.history.cut().unwrap(), cut);
    }
}

#[test]
fn a_store_of_an_earlier_release_keeps_its_clusters_setting_and_takes_a_new_one_though_it_is_full() {
    let Some((_mount, store)) = small_disk() else { return };
    let mut hall = Hall::in_folder(&store);
    hall.have_a_visit().unwrap();
    hall.history.keep_reserve(0).unwrap();
    hall.history.offer_retention(KEEPS_NOTHING).unwrap();
    assert_eq!(hall.history.agreed_retention().unwrap(), KEEPS_NOTHING);
    leave_free(&store, 0);
    hall.history.agree_to(MAKES_ROOM).unwrap();
    assert_eq!(hall.history.agreed_retention().unwrap(), MAKES_ROOM);
}

#[test]
fn a_store_of_an_earlier_release_takes_no_shorter_age_than_it_has_evidently_been_kept_for() {
    let (folder, day) = (tempfile::tempdir().unwrap(), Duration::from_secs(86_400));
    let mut hall = Hall::in_folder(folder.path());
    hall.have_a_visit().unwrap();
    // It ran for 30 days, and was upgraded 100 days later.
    for (name, days) in [(Kind::Segment.name(Tick(60)), 130), (Kind::Checkpoint.name(Tick(600)), 100)] {
        let file = fs::File::options().write(true).open(folder.path().join(name)).unwrap();
        file.set_modified(std::time::SystemTime::now() - days * day).unwrap();
    }
    fs::create_dir_all(folder.path().join(Kind::Opening.folder())).unwrap();
    fs::write(folder.path().join(Kind::Opening.name(Tick(900))), "only its name counts").unwrap();
    for (days, is_taken) in [(1, false), (14, false), (29, true), (365, true)] {
        let own = Retention { keep_for: Some(quayside_host::config::Age(days * day)), ..MAKES_ROOM };
        hall.history.offer_retention(own).unwrap();
        assert_eq!(
            hall.history.agreed_retention().unwrap(),
            if is_taken { own } else { MAKES_ROOM },
            "{days} days"
        );
        fs::remove_file(folder.path().join("retention.json")).unwrap();
    }
}
