//! Two courses of one world, and one store.

use quayside_history::{Line, Standing};

use super::*;

const SHARED: Sharing = Sharing::Shared;

fn live_line(history: &History) -> History {
    history.along(&history.tree().unwrap().live())
}

fn standings(history: &History) -> Vec<Standing> {
    history.tree().unwrap().branches.iter().map(|it| it.standing).collect()
}

impl Writer {
    /// Its line is whole, and ends with its last file.
    fn assert_is_stored(&self, history: &History) {
        let own = history.along(self.uploader.own_line().unwrap());
        let stretch = own.last_stretch().unwrap();
        let last = own.follow(&stretch, stretch.start.0).map(Result::unwrap).last().unwrap();
        assert_eq!((stretch.last, last.1), (self.reached.0, self.reached.1.link));
    }

    fn assert_is_live(&self, history: &History) {
        self.assert_is_stored(history);
        assert_eq!(Some(&history.tree().unwrap().live()), self.uploader.own_line());
        live_line(history).choose(None).unwrap();
    }

    /// In a folder of this name, with the cluster's file in `home`.
    fn on_disk(self, home: &Path, parts: &str) -> Writer {
        let config = Config::new(home.join("cluster.toml"), Size::for_this_computer(2, 100).layout());
        let archive = Address::Archive(ArchiveId(0));
        let folder = home.join(parts).join(archive.to_string());
        fs::create_dir_all(&folder).unwrap();
        Writer { uploader: self.uploader.on_disk(&config, archive, &folder), ..self }
    }

    /// The next generation, which has its opening in an outbox.
    fn with_outbox(&self, first: StartId, disk: &Path) -> (Writer, Outbox) {
        let lineage = Lineage::of_generation(self.lineage.world, self.lineage.generation + 1, first);
        let (last, head) = self.reached;
        let (tick, earlier) = (last + 300, Header::new(&self.lineage, "test"));
        let opening = Opening { tick, after: (last, head.link), earlier, ..Opening::default() };
        let (file, link) = StoredFile::opening(&Header::new(&lineage, "test"), &opening);
        Outbox::of(disk).fill(&[file]).unwrap();
        (
            Writer { lineage, reached: (tick, Head::at(tick, link)), ..self.restarted(SHARED) },
            Outbox::of(disk),
        )
    }
}

fn stored_for(segments: usize) -> (tempfile::TempDir, History, Writer) {
    let ((folder, history), mut live) = (folder_store(), Writer::new(1));
    live.ship(&history, segments).unwrap();
    (folder, history, live)
}

#[test]
fn a_trial_that_passes_for_the_original_is_read_by_nobody_once_the_original_has_gone_on_too() {
    let (_folder, history, mut real) = stored_for(2);
    let mut trial = real.snapshot(SHARED);
    trial.ship(&history, 3).unwrap();
    real.ship(&history, 1).unwrap();
    let said = history.choose(None).unwrap_err().to_string();
    assert!(
        said.contains("root") && said.contains(&real.uploader.own_line().unwrap().tip().to_string()),
        "{said}"
    );
    trial.ship(&history, 1).unwrap();
    assert!(real.uploader.fork().is_some() && trial.uploader.fork().is_some());

    assert_eq!(real.claim(&history).unwrap().set_aside, Some(BranchId::ROOT));
    trial.ship(&history, 2).unwrap();
    real.ship(&history, 2).unwrap();
    trial.assert_is_stored(&history);
    real.assert_is_live(&history);
    assert!(real.uploader.fork().is_none() && trial.uploader.fork().is_some());
}

#[test]
fn a_claim_of_the_wrong_cluster_is_undone_by_naming_the_other_branch() {
    let (_folder, history, mut real) = stored_for(2);
    let mut trial = real.copied(SHARED);
    real.ship(&history, 2).unwrap();
    trial.ship(&history, 3).unwrap();
    let other = trial.claim(&history).unwrap().set_aside.unwrap();
    history.make_live(other).unwrap();
    real.ship(&history, 1).unwrap();
    real.assert_is_live(&history);
}

#[test]
fn undoing_a_claim_keeps_what_the_real_cluster_has_stored_while_it_was_passed_over() {
    for names_the_root_again in [false, true] {
        let (_folder, history, mut real) = stored_for(2);
        let mut trial = real.copied(SHARED);
        real.ship(&history, 2).unwrap();
        for _ in 0..3 {
            trial.ship(&history, 3).unwrap();
            let other = trial.claim(&history).unwrap().set_aside.unwrap();
            real.ship(&history, 2).unwrap();
            for _ in 0..2 {
                let named = if names_the_root_again { BranchId::ROOT } else { other };
                assert_eq!(history.make_live(named).unwrap().end, real.reached.0);
                real.ship(&history, 1).unwrap();
                real.assert_is_live(&history);
            }
        }
    }
}

#[test]
fn claims_back_and_forth_keep_apart_two_clusters_of_one_name() {
    let (_folder, history, mut real) = stored_for(2);
    let mut twin = real.snapshot(SHARED);
    twin.ship(&history, 3).unwrap();
    real.ship(&history, 1).unwrap();
    let own = real.claim(&history).unwrap().branch;
    twin.ship(&history, 1).unwrap();
    history.make_live(BranchId::ROOT).unwrap();
    twin.assert_is_live(&history);
    real.ship(&history, 1).unwrap();
    history.make_live(own).unwrap();
    real.assert_is_live(&history);
}

#[test]
fn a_place_that_another_course_has_reserved_is_left_to_it_though_its_file_has_yet_to_land() {
    let (folder, history, mut real) = stored_for(2);
    let mut twin = real.snapshot(SHARED);
    real.ship(&history, 1).unwrap();
    fs::rename(segment_in(&folder, 180), folder.path().join("on its way")).unwrap();
    twin.ship(&history, 1).unwrap();
    assert!(!segment_in(&folder, 180).exists());
    twin.assert_is_stored(&history);
}

#[test]
fn a_known_copy_stores_at_once_and_is_in_question_only_until_its_original_goes_on() {
    let (_folder, history, mut real) = stored_for(2);
    let (mut copy, before) = (real.copied(SHARED), everything(&history));
    copy.ship(&history, 2).unwrap();
    copy.assert_is_stored(&history);
    assert_eq!((everything(&history), standings(&history)), (before, vec![Standing::Copy]));
    assert!(copy.uploader.fork().is_some_and(|it| it.contains("copy")) && history.choose(None).is_err());

    real.ship(&history, 1).unwrap();
    real.assert_is_live(&history);
    assert_eq!(real.uploader.fork(), None);
}

#[test]
fn a_moved_cluster_gets_its_store_though_its_last_upload_was_never_logged_and_it_has_started_often() {
    let (_folder, history, mut before) = stored_for(3);
    let mut moved = Writer { seed: before.seed, ..before.copied(SHARED) };
    (100..140).for_each(|id| moved.lineage.add(Start::new(id, None)));
    before.ship(&history, 2).unwrap();
    moved.ship(&history, 3).unwrap();
    assert!(history.choose(None).is_err(), "a restore would pass over what it has stored");
    assert_eq!(moved.claim(&history).unwrap().set_aside, None);
    moved.ship(&history, 1).unwrap();
    moved.assert_is_live(&history);
}

#[test]
fn a_stopped_cluster_whose_store_knows_of_a_later_start_opens_a_branch_and_goes_on_once_that_is_live() {
    let (_folder, history, mut real) = stored_for(2);
    assert_eq!(history.note_fork(&real.lineage).unwrap(), None);
    real.snapshot(SHARED).ship(&history, 3).unwrap();
    let said = history.note_fork(&real.lineage).unwrap().unwrap();
    let own = history.tree().unwrap().branches.pop().unwrap();
    assert!(own.after == Tick(120) && said.contains(&format!("--branch {}", own.line.tip())), "{said}");
    assert!(history.choose(None).is_err());

    history.make_live(own.line.tip()).unwrap();
    assert_eq!(live_line(&history).last_receipt().unwrap().unwrap().starts, real.lineage.starts);
    real.ship(&history, 1).unwrap();
    real.assert_is_live(&history);
}

#[test]
fn a_copy_goes_on_in_the_store_beside_its_file_only_if_that_was_copied_with_it() {
    for (parts, has_moved, is_live) in
        [("backup", true, false), ("parts", false, false), ("parts", true, true)]
    {
        let top = tempfile::tempdir().unwrap();
        let [home, moved] = ["show", if has_moved { "moved" } else { "show" }].map(|it| top.path().join(it));
        let history = History::in_folder(&home.join("history")).unwrap();
        let mut real = Writer::new(1).restarted(Sharing::Private).on_disk(&home, "parts");
        real.ship(&history, 1).unwrap();
        fs::rename(&home, &moved).unwrap();
        fs::remove_dir_all(moved.join("parts")).unwrap();

        let history = History::in_folder(&moved.join("history")).unwrap();
        let mut copy = real.copied(Sharing::Private).on_disk(&moved, parts);
        copy.ship(&history, 1).unwrap();
        copy.assert_is_stored(&history);
        assert_eq!(read_through(&history).unwrap(), Tick(if is_live { 120 } else { 60 }));
        assert_eq!(history.claim().unwrap().unwrap().is_of(&copy.lineage), is_live);
        history.hand_copy_to(&copy.lineage, true).unwrap().unwrap();
        copy.ship(&history, 1).unwrap();
        copy.assert_is_live(&history);
        assert!(history.hand_copy_to(&lineage(2), true).is_err());
    }
}

#[test]
fn a_spares_empty_copy_takes_the_history_of_a_cluster_that_was_once_moved() {
    let ((_folder, history, real), (_spare, empty), disk) =
        (stored_for(2), folder_store(), tempfile::tempdir().unwrap());
    let mut moved = real.copied(Sharing::Scattered).on_disk(disk.path(), "var");
    moved.ship(&history, 1).unwrap();
    let mut spare = moved.restarted(Sharing::Scattered).on_disk(disk.path(), "spare");
    spare.ship(&empty, 1).unwrap();
    assert_eq!((empty.segments().unwrap()[0].0, spare.uploader.fork()), (Tick(240), None));
}

#[test]
fn an_archive_offers_no_file_that_a_trial_has_left_in_its_own_copy() {
    let (_folder, history, mut real) = stored_for(2);
    let mut trial = real.snapshot(Sharing::Scattered);
    trial.lineage.add(Start::new(79, None));
    trial.ship(&history, 3).unwrap();
    real.lineage.add(Start::new(5, None));
    for head in [real.reached.1, Head::at(Tick(900), Link([1; 16]))] {
        let mut uploader = Uploader::new(Sharing::Scattered, "test");
        let mut end = |time| {
            let now = quayside_wire::Time(time);
            uploader
                .open_copy(&history, &real.lineage, head, quayside_archive::Freshness { now, as_of: now })
                .ok()
                .map(|it| it.0.end().unwrap())
        };
        // At its first look it may offer nothing, as the later start could be its own cluster's.
        assert!(end(1).is_none_or(|end| end == Tick(120)));
        assert_eq!(end(2), Some(Tick(120)));
    }
    assert_eq!(standings(&history), [Standing::Rival]);
}

#[test]
fn a_generation_adds_nothing_to_a_line_in_which_the_next_has_been_opened() {
    for (has_restarted, is_taken_over) in [(true, false), (false, false), (false, true)] {
        let ((_folder, history, mut old), disk) = (stored_for(3), tempfile::tempdir().unwrap());
        let (heir, outbox) = old.with_outbox(StartId(2), disk.path());
        outbox.deliver(&history).unwrap();
        if is_taken_over {
            history.add_claim(&heir.lineage, old.reached.0).unwrap();
        }
        if has_restarted {
            old = old.restarted(SHARED);
        }
        let before = everything(&history);
        old.ship(&history, 1).unwrap();
        old.assert_is_stored(&history);
        assert_eq!((everything(&history), history.choose(None).is_ok()), (before, is_taken_over));
    }
}

#[test]
fn an_outbox_joins_the_live_line_only_if_it_is_no_trials_and_follows_that_lines_end() {
    for (first, has_gone_on, standing) in [
        (StartId(2), false, None),
        (StartId(2), true, Some(Standing::Rival)),
        (StartId::of_a_trial(2), false, Some(Standing::Copy)),
    ] {
        let ((_folder, history, mut old), disk) = (stored_for(2), tempfile::tempdir().unwrap());
        let (mut heir, outbox) = old.with_outbox(first, disk.path());
        if has_gone_on {
            old.ship(&history, 1).unwrap();
        }
        heir.uploader.deliver(&outbox, &history, &heir.lineage).unwrap();
        heir.ship(&history, 1).unwrap();
        heir.assert_is_stored(&history);
        assert_eq!(standings(&history).pop(), standing);
        assert_eq!(history.ticks(Kind::Opening).unwrap().len(), usize::from(standing.is_none()));
    }
}

#[test]
fn an_outbox_goes_to_no_store_of_another_world_whether_or_not_that_is_claimed() {
    for is_claimed in [true, false] {
        let ((folder, history), disk) = (folder_store(), tempfile::tempdir().unwrap());
        Writer::new(2).ship(&history, 2).unwrap();
        if !is_claimed {
            fs::remove_dir_all(folder.path().join("claims")).unwrap();
        }
        let (heir, outbox) = stored_for(2).2.with_outbox(StartId(2), disk.path());
        assert!(heir.uploader.deliver(&outbox, &history, &heir.lineage).is_err());
        assert!(history.ticks(Kind::Opening).unwrap().is_empty() && standings(&history).is_empty());
    }
}

#[test]
fn upgrade_delivers_no_outbox_to_a_store_that_has_gone_past_its_opening() {
    let ((_folder, history, mut old), disk) = (stored_for(1), tempfile::tempdir().unwrap());
    let (_, outbox) = old.with_outbox(StartId(2), disk.path());
    outbox.check_follows(&history).unwrap();
    old.ship(&history, 6).unwrap();
    assert!(outbox.check_follows(&history).is_err());
}

/// The store has the opening, as an `upgrade` that is killed just then leaves it, or a restore's copy of the history.
#[test]
fn a_copy_that_runs_first_does_not_take_a_store_that_its_generation_has_yet_to_claim() {
    for has_a_claim in [true, false] {
        let (folder, history, old) = stored_for(5);
        let mut real = old.next_generation(&history);
        if !has_a_claim {
            fs::remove_dir_all(folder.path().join("claims")).unwrap();
        }
        real.copied(SHARED).ship(&history, 1).unwrap();
        real.ship(&history, 1).unwrap();
        real.assert_is_live(&history);
    }
}

/// It is tried out on an empty store until it has outrun production, and is then handed production's.
#[test]
fn a_claim_joins_a_trial_to_no_history_that_it_is_not_shown_or_said_to_have_had() {
    for (copy, has_restarted, on_trust) in [
        (Writer::copied as fn(&Writer, Sharing) -> Writer, false, false),
        (Writer::copied, true, true),
        (Writer::snapshot, false, false),
        (Writer::snapshot, true, true),
    ] {
        let ((_folder, history, mut real), (_other, empty)) = (stored_for(2), folder_store());
        let mut trial = copy(&real, SHARED);
        if has_restarted {
            real.lineage.add(Start::new(5, None));
        }
        real.ship(&history, 2).unwrap();
        trial.claim(&empty).unwrap();
        trial.ship(&empty, 4).unwrap();

        let claim = if on_trust { Writer::claim_on_trust } else { Writer::claim };
        claim(&trial, &history).unwrap();
        trial.ship(&history, 1).unwrap();
        real.ship(&history, 1).unwrap();
        real.assert_is_stored(&history);
        let has = |tick| live_line(&history).segment(Tick(tick)).is_ok();
        assert_eq!([180, 240, 300, 420].map(has), [false, false, false, true], "two courses are joined");
    }
}

#[test]
fn a_store_that_has_lost_its_end_stays_a_clusters_past_if_an_archive_remembers_its_last_file_or_the_operator_says_so()
 {
    for (is_moved, is_remembered) in [(false, true), (false, false), (true, false)] {
        let ((folder, history), disk) = (folder_store(), tempfile::tempdir().unwrap());
        let mut real = Writer::new(1).on_disk(disk.path(), "var");
        real.ship(&history, 4).unwrap();
        fs::remove_file(segment_in(&folder, 240)).unwrap();
        let real = if is_moved { real.copied(SHARED) } else { real };
        let links = StoredLinks::of(&disk.path().join(if is_remembered { "var/archive-0" } else { "lost" }));
        let claimed =
            history.hand_to(&real.lineage, real.reached.1.into(), |tick, link| links.at(tick) == Some(link));
        assert_eq!(claimed.unwrap().lacks_its_past, !is_remembered);
        assert!(!real.claim_on_trust(&history).unwrap().lacks_its_past);
        assert_eq!(live_line(&history).segments().unwrap().len(), 3);
    }
}

#[test]
fn an_upload_that_has_long_been_overtaken_opens_no_branch() {
    let (folder, history, mut real) = stored_for(2);
    let mut paused = real.restarted(SHARED);
    real.ship(&history, 4).unwrap();
    (1..=5).for_each(|nth| fs::remove_file(segment_in(&folder, 60 * nth)).unwrap());
    real.claim(&history).unwrap();
    assert!(paused.ship(&history, 1).is_err());
    assert_eq!(standings(&history), []);
}

#[test]
fn a_rotten_claim_or_record_of_a_branch_makes_no_reader_take_the_wrong_line_and_stops_no_other_cluster() {
    let (folder, history, mut real) = stored_for(2);
    real.snapshot(SHARED).ship(&history, 1).unwrap();
    real.ship(&history, 2).unwrap();
    let (own, claim) = (real.claim(&history).unwrap().branch, history.claim().unwrap().unwrap().file());
    fs::write(folder.path().join(format!("branches/{own}.json")), "rot").unwrap();
    real.ship(&history, 1).unwrap();
    real.assert_is_live(&history);

    fs::write(folder.path().join(claim.name), "rot").unwrap();
    let reader = History::in_folder(folder.path()).unwrap();
    assert!(reader.choose(None).is_err() && reader.segments().is_err());
    assert_ne!(real.claim(&history).map(|_| history.line().unwrap()).unwrap(), Line::default());
}

#[test]
fn an_archive_opens_no_branch_for_a_start_that_another_has_heard_of_first_but_does_if_it_never_hears_of_it() {
    for hears in [true, false] {
        let (_folder, history, mut real) = stored_for(2);
        let (behind, head) = (real.lineage, real.reached.1);
        real.lineage.add(Start::new(5, None));
        real.ship(&history, 1).unwrap();
        let mut slower = Uploader::new(Sharing::Scattered, "test");
        let at = |now, as_of| quayside_archive::Freshness {
            now: quayside_wire::Time(now),
            as_of: quayside_wire::Time(as_of),
        };
        // For as long as it hears only a replica that is behind, even one that is catching up.
        for look in 0..9 {
            assert!(slower.open_copy(&history, &behind, head, at(10 + look, look)).is_err());
        }
        slower.open_copy(&history, if hears { &real.lineage } else { &behind }, head, at(20, 11)).unwrap();
        assert_eq!(standings(&history).is_empty(), hears);
    }
}

#[test]
fn an_archive_that_hears_first_from_a_replica_that_is_behind_does_not_take_its_own_files_for_a_trials() {
    let ((_folder, history, mut real), disk) = (stored_for(2), tempfile::tempdir().unwrap());
    let behind = real.lineage;
    real.lineage.add(Start::new(5, None));
    real.ship(&history, 1).unwrap();
    let folder = disk.path().join("var/archive-0");
    fs::create_dir_all(&folder).unwrap();
    quayside_host::membership::Stamp::new(real.lineage).write(&Files::real(), &folder).unwrap();
    let mut restarted = real.restarted(Sharing::Scattered).on_disk(disk.path(), "var");
    restarted.uploader.open_copy(&history, &behind, real.reached.1, Default::default()).unwrap();
    assert_eq!(standings(&history), []);
}

/// Three generations, each with a segment of its own.
fn upgraded_twice(disk: &Path) -> (tempfile::TempDir, History, Writer) {
    let (folder, history, mut real) = stored_for(1);
    for first in [2, 3] {
        let outbox;
        (real, outbox) = real.with_outbox(StartId(first), disk);
        real.uploader.deliver(&outbox, &history, &real.lineage).unwrap();
        real.ship(&history, 1).unwrap();
    }
    (folder, history, real)
}

fn chain_of(history: &History) -> Vec<StoredFile> {
    history.chain().unwrap().into_iter().map(|(tick, kind)| history.file(kind, tick).unwrap()).collect()
}

#[test]
fn an_upgrade_opens_no_branch_whichever_stored_files_were_left_in_the_old_outboxes() {
    for left in 0..1 << 5 {
        let disk = tempfile::tempdir().unwrap();
        let (_folder, history, real) = upgraded_twice(disk.path());
        let (mut heir, outbox) = real.with_outbox(StartId(4), disk.path());
        let stored = chain_of(&history).into_iter().enumerate();
        outbox.fill(&Vec::from_iter(stored.filter(|(nth, _)| left >> nth & 1 == 1).map(|it| it.1))).unwrap();
        heir.uploader.deliver(&outbox, &history, &heir.lineage).unwrap();
        assert_eq!(standings(&history), [], "{left:05b}");
        heir.ship(&history, 1).unwrap();
        heir.assert_is_live(&history);
    }
}

#[test]
fn files_left_in_an_old_outbox_fill_a_hole_in_the_live_line_unless_a_trial_brings_them() {
    for (first, is_a_trial) in [(StartId(4), false), (StartId::of_a_trial(4), true)] {
        let disk = tempfile::tempdir().unwrap();
        let (_folder, history, real) = upgraded_twice(disk.path());
        let (mut heir, outbox) = real.with_outbox(first, disk.path());
        let stored = chain_of(&history);
        outbox.fill(&stored[..1]).unwrap();
        history.delete(vec![stored[0].name.clone()]).unwrap();
        heir.uploader.deliver(&outbox, &history, &heir.lineage).unwrap();
        heir.ship(&history, 1).unwrap();
        heir.assert_is_stored(&history);
        let live = chain_of(&live_line(&history));
        assert!(if is_a_trial { live == stored[1..] } else { live.starts_with(&stored) });
        assert_eq!(standings(&history), Vec::from_iter(is_a_trial.then_some(Standing::Copy)));
    }
}

#[test]
fn an_upgrade_of_old_disks_opens_a_branch_though_the_store_has_the_files_left_in_their_outboxes() {
    let disk = tempfile::tempdir().unwrap();
    let (_folder, history, mut real) = upgraded_twice(disk.path());
    let (heir, outbox) = real.with_outbox(StartId(4), disk.path());
    outbox.fill(&chain_of(&history)[..2]).unwrap();
    real.ship(&history, 1).unwrap();
    let stored = chain_of(&history);
    heir.uploader.deliver(&outbox, &history, &heir.lineage).unwrap();
    assert_eq!(standings(&history), [Standing::Rival]);
    assert!(chain_of(&live_line(&history)) == stored);
}

#[test]
fn an_upgrade_that_keeps_a_trials_name_goes_on_in_the_store_beside_its_own_folders() {
    let top = tempfile::tempdir().unwrap();
    let history = History::in_folder(&top.path().join("history")).unwrap();
    let mut old = Writer::new(1).restarted(Sharing::Scattered).on_disk(top.path(), "parts");
    old.ship(&history, 2).unwrap();
    let (heir, outbox) = old.with_outbox(StartId::of_a_trial(2), top.path());
    let mut heir = heir.restarted(Sharing::Scattered).on_disk(top.path(), "parts");
    heir.uploader.deliver(&outbox, &history, &heir.lineage).unwrap();
    heir.ship(&history, 1).unwrap();
    heir.assert_is_live(&history);
}

#[test]
fn a_store_that_has_lost_its_live_branch_gives_no_other_in_its_place_and_knows_that_it_has_lost_its_end() {
    let ((folder, history, real), disk) = (stored_for(2), tempfile::tempdir().unwrap());
    real.snapshot(SHARED).ship(&history, 3).unwrap();
    let mut real = real.on_disk(disk.path(), "var");
    real.ship(&history, 2).unwrap();
    real.claim(&history).unwrap();
    fs::remove_dir_all(folder.path().join("branches")).unwrap();
    let reader = History::in_folder(folder.path()).unwrap();
    assert_eq!(read_through(&reader).unwrap(), Tick(120));
    assert!(reader.shortfall().unwrap().is_some_and(|it| it.is_a_loss() && it.reached == Tick(240)));
}

#[test]
fn no_flipped_bit_in_a_claim_names_another_line() {
    let (_folder, history, real) = stored_for(2);
    real.copied(SHARED).claim(&history).unwrap();
    let sound = history.claim().unwrap().unwrap().file().bytes;
    for bit in 0..sound.len() * 8 {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(sealed::read::<Claim>(&bytes).is_err(), "{}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn a_restore_asks_about_a_moved_cluster_though_its_old_machines_have_stored_something_too() {
    let (_folder, history, mut old) = stored_for(2);
    let mut moved = old.copied(SHARED);
    moved.ship(&history, 3).unwrap();
    old.ship(&history, 1).unwrap();
    assert!(history.check_is_settled().is_err());
    moved.claim(&history).unwrap();
    history.check_is_settled().unwrap();
}

#[test]
fn a_backup_of_an_archives_copy_is_not_counted_as_another_archives() {
    let copy_of = |archive: &Option<u8>| {
        let ((folder, history, real), disk) = (stored_for(1), tempfile::tempdir().unwrap());
        let archive = archive.map(|id| Address::Archive(ArchiveId(id)));
        archive
            .iter()
            .for_each(|&it| LastStored::of(disk.path(), it, 3).note(&history, &real.lineage, Tick(60)));
        (folder, history)
    };
    let [a, b, c] = [0, 1, 2].map(Some);
    for (archives, count) in
        [(&[a, a][..], 1), (&[a, b], 2), (&[a, b, b], 2), (&[a, b, None], 2), (&[c, a, b], 3)]
    {
        let (_folders, mut copies): (Vec<_>, Vec<_>) = archives.iter().map(copy_of).unzip();
        let census = copies.remove(0).with_copies(copies).unwrap().census(1).unwrap();
        assert_eq!((census.read(), census.doubt().is_none()), (count, count == 3), "{archives:?}");
    }
}

#[test]
fn an_archive_notes_where_every_copy_is_though_it_has_heard_only_one_other_or_has_just_been_restarted() {
    let ((_folder, history, real), disks) = (stored_for(1), tempfile::tempdir().unwrap());
    let archive = |id| Address::Archive(ArchiveId(id));
    let start = |id: u8| {
        let disk = disks.path().join(id.to_string());
        fs::create_dir_all(&disk).unwrap();
        LastStored::of(&disk, archive(id), 3).at(Some(census::CopyPlace::new("host", &disk)))
    };
    let [mut first, mut second, mut third] = [0, 1, 2].map(start);
    let told = first.swap_places(&[].into()).unwrap();
    let told = second.swap_places(&[(archive(0), told)].into()).unwrap();
    third.swap_places(&[(archive(1), told)].into());
    let assert_notes_all = |third: LastStored| {
        third.note(&history, &real.lineage, Tick(60));
        let folders = Vec::from_iter(history.census(1).unwrap().unread.iter().map(|it| it.folder()));
        assert_eq!(folders, ["0", "1"].map(|it| Some(disks.path().join(it))));
    };
    assert_notes_all(third);
    assert_notes_all(start(2));
}

#[test]
fn a_branch_that_the_real_cluster_opens_just_as_a_claim_is_undone_is_asked_about_until_it_is_claimed() {
    let (folder, history, mut real) = stored_for(2);
    let mut trial = real.copied(SHARED);
    real.ship(&history, 2).unwrap();
    trial.ship(&history, 3).unwrap();
    trial.claim(&history).unwrap();
    // The undo has read the store, and its claim is on its way.
    history.make_live(BranchId::ROOT).unwrap();
    let undo = history.claim().unwrap().unwrap().file();
    fs::remove_file(folder.path().join(&undo.name)).unwrap();
    real.ship(&history, 1).unwrap();
    history.put(&[undo]).unwrap();
    real.ship(&history, 1).unwrap();

    let said = live_line(&history).check_is_settled().unwrap_err().to_string();
    assert!(said.contains(&real.uploader.own_line().unwrap().tip().to_string()), "{said}");
    history.make_live(BranchId::ROOT).unwrap();
    real.assert_is_live(&history);
}

#[test]
fn undoing_a_claim_does_not_settle_the_branch_of_a_real_cluster_that_has_been_upgraded_meanwhile() {
    let ((_folder, history, mut real), disk) = (stored_for(2), tempfile::tempdir().unwrap());
    let mut trial = real.copied(SHARED);
    real.ship(&history, 2).unwrap();
    trial.ship(&history, 3).unwrap();
    trial.claim(&history).unwrap();
    let (mut heir, outbox) = real.with_outbox(StartId(2), disk.path());
    heir.uploader.deliver(&outbox, &history, &heir.lineage).unwrap();
    heir.ship(&history, 1).unwrap();
    history.make_live(BranchId::ROOT).unwrap();
    assert!(live_line(&history).check_is_settled().is_err());
    heir.claim(&history).unwrap();
    heir.ship(&history, 1).unwrap();
    heir.assert_is_live(&history);
}

#[test]
fn a_cluster_whose_store_a_restore_has_taken_over_is_told_the_claim_that_works() {
    let ((_folder, history, mut old), disk) = (stored_for(2), tempfile::tempdir().unwrap());
    let (restored, opening) = old.with_outbox(StartId(2), disk.path());
    opening.copy_to(&history).unwrap();
    history.add_claim(&restored.lineage, old.reached.0).unwrap();
    old.ship(&history, 2).unwrap();
    assert!(old.claim(&history).is_err());

    let said = old.uploader.fork().unwrap();
    let (_, named) = said.split_once("`quayside claim --config FILE --branch ").expect(&said);
    history.make_live(named[..16].parse().unwrap()).unwrap();
    old.ship(&history, 1).unwrap();
    old.assert_is_live(&history);
    assert_eq!(old.uploader.fork(), None);
}
