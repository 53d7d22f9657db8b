//! An empty venue stores almost nothing, and its history is whole all the same.

mod retention;

use quayside_cluster::protocol::history::{
    HISTORY_CHECKPOINT_EVERY, STORED_AFTER_ACTIVITY, STORED_WHILE_IDLE,
};
use quayside_cluster::protocol::lineage::Start;
use quayside_cluster::protocol::show::Module;
use quayside_cluster::protocol::tick_events::Join;
use quayside_log::Residents;
use quayside_log::stored::REGISTER;
use quayside_rules::{GAMES, WholeShow};
use quayside_wire::{Schedule, Time};
use quayside_world::{Digest, Events, MemberHash, PlayerRole, World};

use super::*;
use crate::archive::doubles::Doubler;
use crate::archive::uptimes::UptimeNotes;
use crate::generation::prune;

const HOUR: u64 = STORED_WHILE_IDLE;
const VISITOR: BodyId = BodyId(1);

/// A log and its archive. A digest is logged a second or two after its tick, as in a cluster.
struct Hall {
    world: World,
    show: WholeShow,
    residents: Residents,
    unlogged: Vec<(Tick, Digest)>,
    /// Of every tick, from the first.
    digests: Vec<Digest>,
    uploader: Uploader,
    lineage: Lineage,
    head: Head,
    history: History,
}

impl Hall {
    fn open() -> Hall {
        Hall {
            world: World::restore(Tick::OPENING, Digest::default(), Venue::plaza(), Vec::new()),
            show: WholeShow::default(),
            residents: Residents::default(),
            unlogged: Vec::new(),
            digests: Vec::new(),
            uploader: Uploader::new(Sharing::Shared, "test"),
            lineage: lineage(1),
            head: Head::default(),
            history: History::over(Arc::new(InMemory::new())).unwrap(),
        }
    }

    fn step(&mut self, change: impl Fn(&mut TickEvents)) -> TickLog {
        let mut tick_events = TickEvents { tick: self.world.tick().next(), ..TickEvents::default() };
        if tick_events.tick == Tick(1) {
            (tick_events.venue, tick_events.schedule) = (Some(Venue::plaza()), Some(SCHEDULE));
        }
        if tick_events.tick.0 % 30 == 20 {
            tick_events.announced = self.unlogged.drain(..self.unlogged.len() - 19).collect();
        }
        change(&mut tick_events);
        let joins = Vec::from_iter(tick_events.joins.iter().map(Join::newcomer));
        let leaves = Vec::from_iter(tick_events.leaves.iter().map(|&(body, _)| body));
        let members = self.world.bodies().iter().chain(&joins).map(|body| body.id);
        tick_events.member_hashes = vec![MemberHash::of(members.filter(|body| !leaves.contains(body)))];
        let events = Events { joins: &joins, leaves: &leaves, ..Events::default() };
        self.show.act(self.world.advance(), events, &tick_events).unwrap();
        self.residents.follow(&tick_events);
        self.unlogged.push((tick_events.tick, self.world.digest()));
        self.digests.push(self.world.digest());
        TickLog { tick_events: tick_events.into(), inputs: Vec::new() }
    }

    /// Ships ten seconds at a time.
    fn run(&mut self, ticks: u64, change: impl Fn(&mut TickEvents)) -> Result<(), HistoryError> {
        (0..ticks / HISTORY_CHECKPOINT_EVERY).try_for_each(|_| self.ship(HISTORY_CHECKPOINT_EVERY, &change))
    }

    fn ship(&mut self, ticks: u64, change: impl Fn(&mut TickEvents)) -> Result<(), HistoryError> {
        let tick_logs = Vec::from_iter((0..ticks).map(|_| self.step(&change)));
        let (tick, digest, bodies) = (self.world.tick(), self.world.digest(), self.world.bodies());
        let lots = Vec::from_iter((!bodies.is_empty()).then(|| (LotId(0), bodies.to_vec().into())));
        let sums = lots.iter().map(|_| Default::default()).collect();
        let show = self.show.state.clone();
        let checkpoint = Checkpoint { tick, digest, lots: sums, show, ..Checkpoint::opening(Venue::plaza()) };
        let register = REGISTER.write(&(self.residents.clone(), SCHEDULE)).into();
        let history_checkpoint = Some((FullCheckpoint { checkpoint: checkpoint.into(), lots }, register));
        let upload =
            Upload { lineage: self.lineage, after: self.head, tick_logs, history_checkpoint, receipt: None };
        self.head = self.uploader.ship(&self.history, &upload)?;
        for (tick, bytes) in self.uploader.last_segments() {
            let mut doubler = Doubler::default();
            doubler.note(tick, bytes);
            match self.uploader.own_line() {
                Some(line) => doubler.write_some(&self.history.along(line)),
                None => assert!(self.uploader.fork().is_some()),
            }
        }
        Ok(())
    }

    fn stand_empty(&mut self, ticks: u64) {
        self.run(ticks, |_| {}).unwrap();
    }

    /// Somebody comes for twenty seconds, and sends no input.
    fn have_a_visit(&mut self) -> Result<(), HistoryError> {
        let (now, place) = (self.world.tick(), Place::from_metres(100.0, 100.0));
        let join = Join { body: VISITOR, place, elevation: 0, lot: LotId(0), role: PlayerRole::Fan };
        self.run(600, |tick_events| match tick_events.tick.since(now) {
            7 => tick_events.joins.push(join),
            599 => tick_events.leaves.push((VISITOR, LotId(0))),
            _ => {}
        })
    }

    fn files(&self) -> (usize, u64) {
        let all = [self.history.segments().unwrap(), self.history.checkpoints().unwrap()].concat();
        (all.len(), all.iter().map(|&(_, bytes)| bytes).sum())
    }

    /// Reads every tick and every digest that the history has, and gives its first and last ticks.
    fn read_through(&self) -> Result<[Tick; 2], HistoryError> {
        let stretch = self.history.last_stretch()?;
        let (mut tick, mut announced) = (stretch.start.0, Vec::new());
        for read in self.history.follow(&stretch, tick) {
            for entry in read?.0.entries {
                tick = tick.next();
                assert_eq!(entry.tick_events.tick, tick);
                announced.extend(entry.tick_events.announced.iter().filter(|(of, _)| *of > stretch.start.0));
            }
        }
        let live = (1..).map(Tick).zip(self.digests.iter().copied()).skip(stretch.start.0.0 as usize);
        assert!(announced.len() as u64 + 60 >= tick.since(stretch.start.0));
        assert!(live.take(announced.len()).eq(announced));
        Ok([stretch.start.0.next(), tick])
    }

    fn restart_the_archive(&mut self) {
        self.uploader = Uploader::new(Sharing::Shared, "test");
    }

    /// The same cluster as it was after standing empty for so long, as when its machines are put back from snapshots.
    fn rolled_back_to(self, tick: u64) -> Hall {
        let mut earlier = Hall::open();
        earlier.stand_empty(tick);
        earlier.restart_the_archive();
        Hall { history: self.history, ..earlier }
    }

    /// Moves its history to a folder, in which each segment has the date that `date` gives for its last tick.
    fn dated(&mut self, date: impl Fn(Tick) -> Time) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        let history = History::in_folder(folder.path()).unwrap();
        history.put(&[self.history.claim().unwrap().unwrap().file()]).unwrap();
        for kind in [Kind::Segment, Kind::Checkpoint] {
            for (tick, _) in self.history.ticks(kind).unwrap() {
                history.put(&[self.history.file(kind, tick).unwrap()]).unwrap();
                let written = std::time::UNIX_EPOCH + Duration::from_micros(date(tick).0);
                fs::File::open(folder.path().join(kind.name(tick))).unwrap().set_modified(written).unwrap();
            }
        }
        self.history = history;
        folder
    }

    fn lose(&self, last: u64) {
        self.history.delete(vec![Kind::Segment.name(Tick(last))]).unwrap();
    }
}

const SCHEDULE: Schedule = Schedule { tick: Tick(1), starts: Time(0) };

#[test]
fn an_empty_venue_stores_two_small_files_an_hour_and_every_tick_reads_back() {
    let mut hall = Hall::open();
    hall.stand_empty(HOUR);
    let (files, bytes) = hall.files();
    hall.restart_the_archive();
    hall.stand_empty(3 * HOUR);
    println!("in three hours: {} bytes", hall.files().1 - bytes);
    assert_eq!(hall.files().0, files + 6);
    assert!(files < 25 && hall.files().1 < bytes + 6000);
    assert_eq!(hall.read_through().unwrap(), [Tick(1), Tick(4 * HOUR)]);
    assert_eq!(hall.uploader.survey(&hall.history), None);
}

#[test]
fn a_visit_between_idle_times_replays_and_can_be_pruned() {
    let mut hall = Hall::open();
    hall.stand_empty(6000);
    hall.have_a_visit().unwrap();
    hall.stand_empty(HOUR - 3000);
    hall.have_a_visit().unwrap();
    let end = hall.world.tick();
    assert_eq!(hall.read_through().unwrap(), [Tick(1), end]);
    for tick in [3001, 6010, 6600 + STORED_AFTER_ACTIVITY + 1, HOUR + 77, end.0 - 10] {
        let replayed = hall.history.replay_to(&hall.history.last_stretch().unwrap(), Tick(tick)).unwrap();
        assert_eq!(replayed.world().digest(), hall.digests[tick as usize - 1]);
    }

    let _folder = hall.dated(|tick| SCHEDULE.start_of(tick));
    let pruned = prune(&hall.history, SCHEDULE.start_of(Tick(HOUR + 2000)), None).unwrap();
    assert_eq!(pruned.begins_after, Tick(HOUR));
    assert_eq!(hall.read_through().unwrap(), [Tick(HOUR + 1), end]);
    assert_eq!(hall.uploader.survey(&hall.history), None);
}

fn with_one_who_stands() -> Hall {
    let (mut hall, place) = (Hall::open(), Place::from_metres(100.0, 100.0));
    let join = Join { body: VISITOR, place, elevation: 0, lot: LotId(0), role: PlayerRole::Fan };
    hall.run(1800, |it| it.joins.extend((it.tick == Tick(20)).then_some(join))).unwrap();
    hall
}

#[test]
fn one_who_only_stands_costs_two_files_a_minute_and_every_tick_of_theirs_can_be_had() {
    let mut hall = with_one_who_stands();
    let files = hall.files().0;
    hall.run(10 * 1800 + 900, |_| {}).unwrap();
    assert_eq!(hall.files().0, files + 20);
    assert_eq!(hall.uploader.survey(&hall.history), None);

    let stretch = hall.history.last_stretch().unwrap();
    let entries =
        Vec::from_iter(hall.history.follow(&stretch, Tick::OPENING).flat_map(|it| it.unwrap().0.entries));
    assert!(entries[20..].iter().all(|it| it.tick_events.member_hashes == [MemberHash::of([VISITOR])]));
    let opening = hall.history.state(&stretch, Tick::OPENING).unwrap();
    let replayed = crate::archive::chain::replay(&opening, stretch.rules().unwrap(), &entries).unwrap();
    assert_eq!(replayed.world().digest(), hall.digests[11 * 1800 - 1]);

    let kept = Checkpoint {
        tick: hall.world.tick(),
        lots: vec![Default::default()],
        ..Checkpoint::opening(Venue::plaza())
    };
    assert_eq!(hall.history.replay_to_kept(&stretch, &kept).unwrap().world().digest(), hall.world.digest());
}

/// Restores into a new folder, and gives the last tick, and the digest to which the new store replays.
fn restored_from(store: &std::path::Path, take_over: bool) -> (Tick, Digest) {
    use quayside_host::config::{Ports, Size, StorePlace};
    let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(2, 100));
    let home = quayside_host::home::Home(top.path().into());
    let mut config = quayside_host::Config::new(home.config(), size.layout());
    config.place(size, Ports::local()).unwrap();
    config.store = if take_over { store.display().to_string() } else { "history".into() };
    let request = crate::generation::Request {
        stores: vec![StorePlace::Folder(store.into())],
        branch: None,
        take_over,
        old_parts: Vec::new(),
        old_config: None,
        accepts_loss_after: None,
        keeps_older_key: None,
    };
    let findings = crate::generation::restore(&request, &config, &home, "test").unwrap().findings;
    assert_eq!((findings.flaw, findings.passed_over), (None, None));
    let history = History::of(&config).unwrap();
    let lost = &history.stretches().unwrap()[0];
    let entries = Vec::from_iter(history.follow(lost, Tick::OPENING).flat_map(|it| it.unwrap().0.entries));
    let opening = history.state(lost, Tick::OPENING).unwrap();
    let replayed = crate::archive::chain::replay(&opening, lost.rules().unwrap(), &entries).unwrap();
    (findings.whole_through, replayed.world().digest())
}

#[test]
fn a_restore_of_an_idle_crowd_goes_on_from_the_last_tick_that_was_shipped() {
    for (segments, take_over) in [(1, false), (14, true), (29, false), (30, true), (31, false)] {
        let (mut hall, folder) = (with_one_who_stands(), tempfile::tempdir().unwrap());
        let stored = History::in_folder(folder.path()).unwrap();
        hall.history.copy_to(&stored, |_, _| true).unwrap();
        stored.put(&[hall.history.claim().unwrap().unwrap().file()]).unwrap();
        hall.history = stored;
        hall.stand_empty(1800 - hall.world.tick().0 % 1800);
        (0..segments).for_each(|_| hall.ship(60, |_| {}).unwrap());
        let last = (hall.world.tick(), hall.world.digest());
        assert_eq!(hall.history.end().unwrap().0, last.0.0 / 1800 * 1800);
        assert_eq!(restored_from(folder.path(), take_over), last, "after {segments} segments");
    }
}

#[test]
fn an_idle_end_counts_only_until_history_goes_on() {
    let mut hall = with_one_who_stands();
    hall.stand_empty(2100 - hall.world.tick().0 % 1800);
    let end = |hall: &Hall| {
        hall.history.along(&hall.history.line().unwrap()).with_idle_end().unwrap().segments().unwrap()
    };
    assert_eq!(end(&hall).last().unwrap().0, hall.world.tick());
    let reader = hall.history.along(&hall.history.line().unwrap()).with_idle_end().unwrap();
    assert!(reader.check_idle_end_is_last().is_ok());
    hall.ship(60, |it| it.leaves.extend((it.tick.0 % 60 == 1).then_some((VISITOR, LotId(0))))).unwrap();
    assert_eq!(end(&hall), hall.history.segments().unwrap());
    assert!(reader.check_idle_end_is_last().is_err());
}

#[test]
fn the_kept_checkpoint_is_rebuilt_from_idle_ticks_in_which_a_shows_rules_have_run() {
    let (mut hall, games) = (with_one_who_stands(), Module::new(GAMES.into()));
    hall.run(2400, |it| it.modules.extend((it.tick == Tick(1810)).then(|| games.clone()))).unwrap();
    let (stretch, tick) = (hall.history.last_stretch().unwrap(), hall.world.tick());
    assert!(stretch.last < tick && hall.show.usage().calls == 2);
    let lots = vec![(LotId(0), MemberHash::of([VISITOR]), Default::default())];
    let kept = Checkpoint { tick, lots, ..Checkpoint::opening(Venue::plaza()) };
    assert_eq!(hall.history.replay_to_kept(&stretch, &kept).unwrap().world().digest(), hall.world.digest());
}

#[test]
fn digests_that_go_wrong_while_they_stand_are_found_by_replay() {
    let mut hall = with_one_who_stands();
    let stray = |it: &mut TickEvents| {
        it.announced.iter_mut().filter(|it| it.0 >= Tick(2000)).for_each(|it| it.1.0 ^= 1)
    };
    hall.run(1800, stray).unwrap();
    let replayed = hall.history.replay_to(&hall.history.last_stretch().unwrap(), Tick(3540));
    assert!(replayed.is_err_and(|error| error.to_string().contains("does not replay")));
}

#[test]
fn a_lost_file_is_not_taken_for_idle_ticks() {
    // The last before an idle time, and the first after it.
    for lost in [STORED_AFTER_ACTIVITY + 60, 6060] {
        let mut hall = Hall::open();
        hall.stand_empty(6000);
        hall.have_a_visit().unwrap();
        hall.restart_the_archive();
        hall.stand_empty(300);
        hall.lose(lost);
        assert!(matches!(hall.read_through(), Err(HistoryError::Hole(_))));
        assert!(
            hall.uploader.survey(&hall.history).is_some_and(|hole| hole.contains(&format!("{lost}.bin")))
        );
    }
}

#[test]
fn a_store_that_loses_its_last_file_while_the_venue_is_idle_is_mended_or_refused() {
    let (mut hall, last) = (Hall::open(), STORED_AFTER_ACTIVITY + 60);
    hall.stand_empty(HOUR - 3000);
    hall.lose(last);
    hall.stand_empty(300);
    assert_eq!(hall.read_through().unwrap(), [Tick(1), Tick(last)]);

    hall.restart_the_archive();
    hall.lose(last);
    assert!(matches!(hall.run(300, |_| {}), Err(HistoryError::Hole(_))));
}

#[test]
fn a_wrong_digest_of_an_empty_venue_is_stored_for_replay_to_find() {
    let mut hall = Hall::open();
    hall.stand_empty(6000);
    let flip = |tick_events: &mut TickEvents| {
        tick_events
            .announced
            .iter_mut()
            .filter(|(of, _)| *of == Tick(6100))
            .for_each(|(_, digest)| digest.0 ^= 1)
    };
    hall.run(300, flip).unwrap();
    let replayed = hall.history.replay_to(&hall.history.last_stretch().unwrap(), Tick(6200));
    assert!(replayed.is_err_and(|error| error.to_string().contains("tick 6100 does not replay")));
}

/// No name is taken, as each course stores only ticks that the other found idle.
#[test]
fn a_cluster_that_was_put_back_to_an_idle_time_branches_before_or_after_the_show_that_it_has_lost() {
    for idle_before_its_own_visit in [0, 600, 9000] {
        let mut hall = Hall::open();
        hall.stand_empty(6000);
        hall.have_a_visit().unwrap();
        let files = hall.files();
        // As an earlier release has left it.
        if idle_before_its_own_visit > 0 {
            hall.history.forget_manifests_before(Tick(u64::MAX)).unwrap();
        }

        let mut hall = hall.rolled_back_to(3000);
        hall.stand_empty(idle_before_its_own_visit);
        hall.have_a_visit().unwrap();
        assert_eq!(hall.files(), files, "{idle_before_its_own_visit}");
        assert!(matches!(hall.history.choose(None), Err(HistoryError::Fork(_))));
        hall.history.hand_to(&lineage(1), hall.head.into(), |_, _| false).unwrap();
        assert_eq!(hall.read_through().unwrap(), [Tick(1), hall.world.tick()]);
    }
}

#[test]
fn copies_that_have_parted_while_the_venue_was_empty_are_not_read_as_one_and_a_copy_that_is_behind_is() {
    let copy = |visits_after: &[u64]| {
        let mut hall = Hall::open();
        for &idle in visits_after {
            hall.stand_empty(idle);
            hall.have_a_visit().unwrap();
        }
        hall
    };
    let read = |one: Hall, other: Hall| one.history.with_copies(vec![other.history]).map(drop);
    for (one, other) in [(&[3000][..], &[6000][..]), (&[6000], &[3000]), (&[3000, 6000], &[6000])] {
        let said = read(copy(one), copy(other)).unwrap_err().to_string();
        assert!(said.contains("went different ways"), "{said}");
    }
    read(copy(&[3000]), copy(&[3000, 3000])).unwrap();
    for lost in [960, 3060, 3120] {
        let holed = copy(&[3000, 3000]);
        holed.lose(lost);
        read(holed, copy(&[3000])).unwrap();
    }
}

#[test]
fn a_visit_that_a_trial_has_stored_for_an_idle_cluster_is_asked_about_once_the_trials_claim_is_undone() {
    let (mut real, mut trial) = (Hall::open(), Hall::open());
    real.stand_empty(3000);
    trial.stand_empty(3000);
    trial.history = real.history.along(&Default::default());
    trial.uploader = Uploader::new(Sharing::Shared, "test");
    trial.lineage.add(Start::new(77, Some(real.lineage.cluster)));
    for hall in [&mut trial, &mut real] {
        hall.have_a_visit().unwrap();
        hall.stand_empty(3000);
        if hall.lineage != lineage(1) {
            hall.history.hand_to(&hall.lineage, hall.head.into(), |_, _| false).unwrap();
        }
    }
    real.history.make_live(BranchId::ROOT).unwrap();
    assert!(real.history.check_is_settled().is_err());

    real.history.hand_to(&real.lineage, real.head.into(), |_, _| false).unwrap();
    real.history.check_is_settled().unwrap();
    assert_eq!(real.read_through().unwrap()[1], real.head.stored());
}

#[test]
fn an_archive_that_is_behind_another_or_follows_one_that_died_halfway_is_not_taken_for_a_fork() {
    for unwritten in [None, Some(6060), Some(6120)] {
        let mut hall = Hall::open();
        hall.stand_empty(6000);
        hall.have_a_visit().unwrap();
        hall.stand_empty(6000);
        hall.have_a_visit().unwrap();
        unwritten.into_iter().for_each(|last| hall.lose(last));

        let mut hall = hall.rolled_back_to(3000);
        for idle in [3000, 6000] {
            hall.stand_empty(idle);
            hall.have_a_visit().unwrap();
        }
        assert_eq!(hall.read_through().unwrap(), [Tick(1), Tick(13_200)]);
    }
}

#[test]
fn history_goes_on_though_a_prune_has_cut_within_an_upload_that_the_log_never_heard_of() {
    for unlogged in [300, 600] {
        let mut hall = Hall::open();
        hall.stand_empty(300 + unlogged);
        assert_eq!(prune(&hall.history, Time::NEVER, None).unwrap().begins_after, Tick(unlogged));
        let files = hall.files();

        let mut hall = hall.rolled_back_to(300);
        hall.ship(unlogged, |_| {}).unwrap();
        assert_eq!(hall.files(), files);
        hall.have_a_visit().unwrap();
        assert_eq!(hall.read_through().unwrap(), [Tick(unlogged + 1), hall.world.tick()]);
    }
}

#[test]
fn a_cluster_that_was_put_back_to_before_a_prune_or_a_hole_adds_nothing_to_that_history_whatever_is_claimed()
{
    for is_pruned in [true, false] {
        let mut hall = Hall::open();
        hall.stand_empty(6000);
        (0..3).for_each(|_| hall.have_a_visit().unwrap());
        hall.history.hand_to(&lineage(1), hall.head.into(), |_, _| true).unwrap();
        if is_pruned {
            assert!(prune(&hall.history, Time::NEVER, None).unwrap().begins_after > Tick(6000));
        } else {
            (60..=6060)
                .step_by(60)
                .filter(|&last| hall.history.segment(Tick(last)).is_ok())
                .for_each(|last| hall.lose(last));
        }
        let files = hall.files();

        for claims_again in [false, true] {
            hall = hall.rolled_back_to(3000);
            if claims_again {
                let claimed = hall.history.hand_to(&lineage(1), hall.head.into(), |_, _| true).unwrap();
                assert_eq!(claimed.set_aside, Some(BranchId::ROOT));
            }
            assert_eq!(hall.have_a_visit().is_ok(), claims_again);
            hall.history.choose(Some(BranchId::ROOT)).unwrap();
            assert_eq!(hall.files(), files);
        }
    }
}

/// The history has 40 s, and the venue's clock is 40 days behind.
#[test]
fn prune_keeps_young_history_though_the_clocks_were_behind_and_takes_no_stop_for_that() {
    let true_date = |tick| SCHEDULE.start_of(tick) + 40 * DAY;
    let prune_to =
        |hall: &Hall, age| prune(&hall.history, true_date(Tick(1200)) - age, None).unwrap().begins_after;
    // The store's clock is its own, or was put right with the others.
    for put_right_at in [Tick::OPENING, Tick(700)] {
        let mut hall = Hall::open();
        (0..2).for_each(|_| hall.have_a_visit().unwrap());
        let _folder =
            hall.dated(|tick| if tick < put_right_at { SCHEDULE.start_of(tick) } else { true_date(tick) });
        assert_eq!(prune_to(&hall, 30 * DAY), Tick::OPENING);
        assert_eq!(prune_to(&hall, Duration::from_secs(25)), Tick(300));
    }

    // The same dates, but from a cluster that was stopped for 40 days.
    let (mut hall, restart) = (Hall::open(), Schedule { tick: Tick(750), starts: true_date(Tick(750)) });
    hall.have_a_visit().unwrap();
    hall.run(600, |it| it.schedule = Some(restart).filter(|_| it.tick == restart.tick)).unwrap();
    let _folder = hall.dated(|tick| if tick < Tick(700) { SCHEDULE.start_of(tick) } else { true_date(tick) });
    assert_eq!(prune_to(&hall, 30 * DAY), Tick(600));
}

#[test]
fn prune_keeps_young_history_though_the_clocks_were_put_right_while_nothing_was_stored() {
    let mut hall = Hall::open();
    hall.have_a_visit().unwrap();
    hall.stand_empty(9000);
    let (_folder, kept) = (hall.dated(|tick| SCHEDULE.start_of(tick)), hall.world.tick());
    let leap = |now| crate::generation::clocks_leapt_by(&hall.history, kept, now).unwrap();
    assert_eq!(leap(SCHEDULE.start_of(kept + 60)), Duration::ZERO);

    let now = SCHEDULE.start_of(kept) + 40 * DAY;
    assert_eq!(prune(&hall.history, now - 30 * DAY - leap(now), None).unwrap().files, 0);
    assert!(prune(&hall.history, now - Duration::from_secs(60) - leap(now), None).unwrap().files > 0);
}

const DAY: Duration = Duration::from_secs(86_400);

/// A show, with the reading of its machine's clocks `later`, were they then 40 days on.
fn show_with_clocks_behind(later: Duration) -> (Hall, tempfile::TempDir, Uptime) {
    let mut hall = Hall::open();
    hall.have_a_visit().unwrap();
    let folder = hall.dated(|tick| SCHEDULE.start_of(tick));
    let began =
        Uptime { boot: "first".into(), up_for: Duration::from_secs(2), at: SCHEDULE.start_of(Tick(60)) };
    note_uptime(&hall, &folder, Tick(1), began.clone());
    let (up_for, at) = (began.up_for + later, began.at + later + 40 * DAY);
    (hall, folder, Uptime { up_for, at, ..began })
}

fn note_uptime(hall: &Hall, folder: &tempfile::TempDir, from: Tick, uptime: Uptime) {
    let (name, written) = (format!("uptimes/{}.json", uptime.at.0), Duration::from_micros(uptime.at.0));
    UptimeNotes::default().keep(&hall.history, (from, from + 59), uptime);
    fs::File::open(folder.path().join(name)).unwrap().set_modified(std::time::UNIX_EPOCH + written).unwrap();
}

#[test]
fn prune_keeps_young_history_though_the_clocks_were_put_right_only_after_the_cluster_had_stopped() {
    let (hall, _folder, now) = show_with_clocks_behind(DAY);
    assert_eq!(prune(&hall.history, now.at - 30 * DAY, Some(&now)).unwrap().files, 0);

    // It is started again in that boot, and pruned from another machine.
    let (hall, folder, now) = show_with_clocks_behind(DAY);
    note_uptime(&hall, &folder, hall.world.tick().next(), now.clone());
    assert_eq!(prune(&hall.history, now.at - 30 * DAY, None).unwrap().files, 0);
    assert!(prune(&hall.history, now.at - DAY / 2, None).unwrap().files > 0);

    // Those days have really passed.
    let (hall, _folder, now) = show_with_clocks_behind(DAY);
    let now = Uptime { up_for: now.up_for + 40 * DAY, ..now };
    assert!(prune(&hall.history, now.at - 30 * DAY, Some(&now)).unwrap().files > 0);
}

#[test]
fn an_archive_notes_its_uptime_as_it_comes_on_duty_and_when_its_clock_is_set_and_prune_clears_old_notes() {
    let mut hall = Hall::open();
    (0..2).for_each(|_| hall.have_a_visit().unwrap());
    let (folder, mut notes) = (hall.dated(|tick| SCHEDULE.start_of(tick)), UptimeNotes::default());
    let count = || fs::read_dir(folder.path().join("uptimes")).unwrap().count();
    for (from, set_by, expected) in [(1, 0, 1), (61, 1, 1), (121, 40 * 86_400, 2), (1141, 40 * 86_400, 3)] {
        let (from, up_for) = (Tick(from), SCHEDULE.start_of(Tick(from)).since(Time(0)));
        let at = Time(0) + up_for + Duration::from_secs(set_by);
        notes.keep(&hall.history, (from, from + 59), Uptime { boot: "first".into(), up_for, at });
        assert_eq!(count(), expected);
    }
    prune(&hall.history, Time::NEVER, None).unwrap();
    assert_eq!(count(), 2);
}

/// The files and the machine are the same as those of a show that ended 40 days ago.
#[test]
fn prune_keeps_young_history_though_the_clocks_were_put_right_as_the_machine_booted_again() {
    let (hall, _folder, now) = show_with_clocks_behind(DAY);
    let now = Uptime { boot: "second".into(), ..now };
    let pruned = prune(&hall.history, now.at - 30 * DAY, Some(&now)).unwrap();
    assert!(pruned.files == 0, "a show that has just ended was pruned");
}

#[test]
fn a_stop_that_no_machine_sat_through_counts_only_on_the_operators_word() {
    // As e83258b wrote it, with no notes.
    let mut hall = Hall::open();
    (0..12).for_each(|_| hall.have_a_visit().unwrap());
    let _folder = hall.dated(|tick| SCHEDULE.start_of(tick));
    let now = Uptime { boot: "first".into(), up_for: 50 * DAY, at: Time(0) + 40 * DAY };
    let prune_to = |age, uptime| {
        prune(&hall.history, now.at - age, uptime).map(|it| (it.begins_after, it.is_in_doubt)).unwrap()
    };
    assert_eq!(prune_to(30 * DAY, Some(&now)), (Tick::OPENING, true));
    // Four minutes were played, and one more is believed.
    assert_eq!(prune_to(Duration::from_secs(175), Some(&now)), (Tick(3600), true));
    assert_eq!(prune_to(30 * DAY, None), (Tick(6900), false));
}

#[test]
fn a_stop_that_a_machine_sat_through_still_counts_once_it_has_booted_again() {
    let (mut hall, restart) = (Hall::open(), Tick(601));
    (0..2).for_each(|_| hall.have_a_visit().unwrap());
    let date = |tick| SCHEDULE.start_of(tick) + if tick < restart { Duration::ZERO } else { 40 * DAY };
    hall.run(300, |it| it.schedule = Some(Schedule { tick: it.tick, starts: date(it.tick) })).unwrap();
    let folder = hall.dated(date);
    for from in [Tick(1), restart] {
        let at = date(from + 59);
        note_uptime(&hall, &folder, from, Uptime { boot: "first".into(), up_for: at.since(Time(0)), at });
    }
    let now = Uptime { boot: "second".into(), up_for: DAY, at: date(restart) + 2 * DAY };
    let pruned = prune(&hall.history, now.at - 30 * DAY, Some(&now)).unwrap();
    assert!(pruned.files > 0 && !pruned.is_in_doubt);
}

/// A minute of history that has been pruned to its last 10 s, and the files that this has deleted.
fn pruned_show() -> (Hall, Vec<StoredFile>) {
    let mut hall = Hall::open();
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    let all = |history: &History| {
        let of = |kind| history.ticks(kind).unwrap().into_iter().map(move |it| (kind, it.0));
        let files = of(Kind::Segment).chain(of(Kind::Checkpoint));
        Vec::from_iter(files.map(|(kind, tick)| history.file(kind, tick).unwrap()))
    };
    let mut deleted = all(&hall.history);
    assert_eq!(prune(&hall.history, Time::NEVER, None).unwrap().begins_after, Tick(1500));
    let left = all(&hall.history);
    deleted.retain(|file| !left.contains(file));
    (hall, deleted)
}

/// Moves it to a folder, with the dates at which its ticks were played.
fn backup_of(mut hall: Hall, deleted: &[StoredFile]) -> (Hall, tempfile::TempDir) {
    hall.history.put(deleted).unwrap();
    let opening = hall.history.file(Kind::Opening, Tick(1500)).unwrap();
    let folder = hall.dated(|tick| SCHEDULE.start_of(tick));
    hall.history.put(&[opening]).unwrap();
    (hall, folder)
}

#[test]
fn a_backup_that_has_another_stores_cut_is_pruned_only_to_its_own_age() {
    let (hall, deleted) = pruned_show();
    let (hall, _folder) = backup_of(hall, &deleted);
    let prune_to = |tick| prune(&hall.history, SCHEDULE.start_of(Tick(tick)), None).unwrap();
    let first = || hall.history.segments().unwrap()[0].0;
    assert_eq!((prune_to(1).files, first()), (0, Tick(60)));
    assert_eq!((prune_to(800).begins_after, first()), (Tick(600), Tick(660)));
    assert_eq!((prune_to(1).files, first()), (0, Tick(660)));
    assert_eq!((prune_to(1700).begins_after, first()), (Tick(1500), Tick(1560)));
}

#[test]
fn what_a_prune_has_left_behind_is_not_deleted_by_one_to_a_greater_age() {
    let (hall, deleted) = pruned_show();
    let (hall, _folder) = backup_of(hall, &deleted);
    hall.lose(60);
    assert_eq!(prune(&hall.history, SCHEDULE.start_of(Tick(30)), None).unwrap().files, 0);
    assert_eq!(hall.history.segments().unwrap()[0].0, Tick(120));
    prune(&hall.history, Time::NEVER, None).unwrap();
    assert_eq!(hall.history.segments().unwrap()[0].0, Tick(1560));
}

#[test]
fn a_backup_is_read_from_before_another_stores_cut_if_it_has_all_that_leads_there() {
    let (hall, deleted) = pruned_show();
    let (hall, _folder) = backup_of(hall, &deleted);
    let read = || {
        let [stretch] = &hall.history.readable_stretches().unwrap().0[..] else { panic!() };
        hall.history.follow(stretch, stretch.start.0).map(|it| it.unwrap().0.entries.len()).sum::<usize>()
    };
    assert_eq!(read(), 1800);
    hall.lose(600);
    assert_eq!(read(), 300);
}

#[test]
fn prune_deletes_no_file_of_another_world() {
    let (hall, _) = pruned_show();
    let stray = StoredFile::checkpoint(&Header::new(&lineage(2), "test"), &full_checkpoint(300), &[]);
    hall.history.put(std::slice::from_ref(&stray)).unwrap();
    prune(&hall.history, Time::NEVER, None).unwrap();
    assert_eq!(hall.history.file(Kind::Checkpoint, Tick(300)).unwrap(), stray);
}

#[test]
fn a_bucket_is_pruned_by_its_own_clock_though_this_machines_is_ahead() {
    let (hall, deleted) = pruned_show();
    hall.history.put(&deleted).unwrap();
    hall.history.delete(vec![Kind::Opening.name(Tick(1500))]).unwrap();
    let prune_to = |age| {
        let before = hall.history.cutoff(quayside_host::clock::wall_time() + 40 * DAY, age);
        prune(&hall.history, before.unwrap(), None).unwrap().begins_after
    };
    assert_eq!(prune_to(30 * DAY), Tick::OPENING);
    assert!(hall.history.wait(hall.history.list("clock", ".now")).unwrap().is_empty());
}

#[test]
fn a_stores_clock_is_read_though_it_has_no_history_and_in_a_folder_too() {
    let (folder, now) = (tempfile::tempdir().unwrap(), quayside_host::clock::wall_time());
    for history in [Hall::open().history, History::in_folder(folder.path()).unwrap()] {
        assert!(
            (now - 31 * DAY..now - 29 * DAY).contains(&history.cutoff(now + 40 * DAY, 30 * DAY).unwrap())
        );
        assert_eq!(history.cutoff(now - 40 * DAY, 30 * DAY).unwrap(), now - 70 * DAY);
    }
}

#[test]
fn either_note_of_the_end_shows_that_a_store_has_lost_its_last_segment_and_its_doubles() {
    let (mut hall, disk) = (Hall::open(), tempfile::tempdir().unwrap());
    let size = quayside_host::config::Size::for_this_computer(2, 10);
    let config = quayside_host::Config::new(disk.path().join("cluster.toml"), size.layout());
    let archive = config.layout.archives().next().unwrap();
    let folder = disk.path().join("archive-0");
    fs::create_dir(&folder).unwrap();
    hall.uploader = Uploader::new(Sharing::Shared, "test").on_disk(&config, archive, &folder);
    hall.have_a_visit().unwrap();
    hall.stand_empty(6000);
    assert_eq!(hall.history.shortfall().unwrap(), None);
    hall.lose(hall.head.stored().0);
    hall.history.delete(doubles(&hall.history).into_iter().map(|it| it.name).collect()).unwrap();
    let knows = |history: &History| {
        history.shortfall().unwrap().is_some_and(|it| it.is_a_loss() && it.reached == hall.head.stored())
    };
    assert!(knows(&hall.history), "by the note in the store");
    hall.history.delete(vec!["last-stored".into()]).unwrap();
    assert!(!knows(&hall.history));
    assert!(knows(&hall.history.witnessed_by(disk.path())), "by the note on the archive's disk");
}

#[test]
fn an_archives_note_of_a_longer_branch_shows_a_loss_only_if_the_store_has_lost_that_branch() {
    let (mut first, mut unforked, disk) = (Hall::open(), Hall::open(), tempfile::tempdir().unwrap());
    for hall in [&mut first, &mut unforked] {
        hall.stand_empty(3000);
        hall.have_a_visit().unwrap();
    }
    let mut hall = first.rolled_back_to(3000);
    let size = quayside_host::config::Size::for_this_computer(2, 10);
    let config = quayside_host::Config::new(disk.path().join("cluster.toml"), size.layout());
    let (archive, folder) = (config.layout.archives().next().unwrap(), disk.path().join("archive-0"));
    fs::create_dir(&folder).unwrap();
    hall.uploader = Uploader::new(Sharing::Shared, "test").on_disk(&config, archive, &folder);
    hall.stand_empty(600);
    (0..2).for_each(|_| hall.have_a_visit().unwrap());
    assert!(
        hall.uploader.own_line() != Some(&Default::default()) && hall.head.stored() > unforked.head.stored()
    );

    let shortfall_of_root =
        |hall: &Hall| hall.history.along(&Default::default()).witnessed_by(disk.path()).shortfall().unwrap();
    assert_eq!(shortfall_of_root(&hall), None);
    assert!(
        shortfall_of_root(&unforked).is_some_and(|it| it.is_a_loss() && it.reached == hall.head.stored())
    );
}

#[test]
fn a_double_shows_that_a_store_has_lost_its_last_segment() {
    let mut hall = Hall::open();
    hall.have_a_visit().unwrap();
    hall.stand_empty(6000);
    assert_eq!(hall.history.shortfall().unwrap(), None);
    hall.lose(hall.head.stored().0);
    assert!(hall.history.shortfall().unwrap().is_some_and(|it| it.was_stored && it.is_a_loss()));
}

fn doubles(history: &History) -> Vec<StoredFile> {
    let names =
        history.wait(history.list("doubles", "")).unwrap().into_iter().map(|it| it.1.location.to_string());
    names.map(|name| StoredFile { bytes: history.wait(history.get(&name)).unwrap().unwrap(), name }).collect()
}

#[test]
fn any_of_the_segments_since_the_last_checkpoint_are_read_from_their_doubles_and_mended() {
    for harmed in 1..32 {
        let mut hall = Hall::open();
        hall.have_a_visit().unwrap();
        let whole = hall.read_through().unwrap();
        for nth in (0..5).filter(|nth| harmed >> nth & 1 == 1) {
            let tick = hall.head.stored() - 60 * nth;
            hall.lose(tick.0);
            let rot = StoredFile { name: Kind::Segment.name(tick), bytes: b"rot".into() };
            hall.history.put(&Vec::from_iter(((harmed + nth) % 2 == 0).then_some(rot))).unwrap();
        }
        hall.history = hall.history.with_doubles().unwrap();
        assert_eq!(hall.read_through().unwrap(), whole);
        hall.history.mend().unwrap();
        hall.history.doubles.clear();
        assert_eq!(hall.read_through().unwrap(), whole);
    }
}

#[test]
fn a_double_of_another_course_stands_in_for_nothing() {
    let [mut hall, mut other] = [(); 2].map(|()| Hall::open());
    hall.stand_empty(600);
    other.stand_empty(600);
    other.have_a_visit().unwrap();
    hall.stand_empty(1200);
    hall.have_a_visit().unwrap();
    hall.history.delete(doubles(&hall.history).into_iter().map(|it| it.name).collect()).unwrap();
    hall.history.put(&doubles(&other.history)).unwrap();
    assert!(hall.history.with_doubles().unwrap().doubles.is_empty());
}

#[test]
fn doubles_that_go_on_from_another_courses_beyond_the_end_stand_in_for_nothing() {
    let [mut hall, mut other] = [(); 2].map(|()| Hall::open());
    hall.stand_empty(300);
    other.have_a_visit().unwrap();
    hall.history.delete(doubles(&hall.history).into_iter().map(|it| it.name).collect()).unwrap();
    hall.history.put(&doubles(&other.history)).unwrap();
    assert!(hall.history.with_doubles().unwrap().doubles.is_empty());
}

#[test]
fn prune_leaves_no_double_of_what_it_deletes() {
    let (hall, deleted) = pruned_show();
    let left = doubles(&hall.history);
    assert!(!left.is_empty() && left.iter().all(|double| deleted.iter().all(|it| it.bytes != double.bytes)));
}

#[test]
fn checkpoints_lie_past_the_end_if_segments_are_lost_but_not_if_ticks_are_idle() {
    let mut hall = Hall::open();
    for _ in 0..2 {
        hall.have_a_visit().unwrap();
        hall.stand_empty(6000);
        assert_eq!(hall.history.shortfall().unwrap(), None);
    }
    hall.have_a_visit().unwrap();
    let last = hall.head.stored();
    hall.lose(last.0);
    assert_eq!(hall.history.shortfall().unwrap().unwrap().checkpoints, [last]);
    (1..=5).for_each(|nth| hall.lose(last.0 - 60 * nth));
    assert_eq!(
        hall.history.shortfall().unwrap().unwrap().checkpoints,
        [last - HISTORY_CHECKPOINT_EVERY, last]
    );
}

#[test]
fn a_double_that_is_written_just_after_a_prune_keeps_nothing_of_what_that_has_deleted() {
    let ((hall, deleted), mut doubler) = (pruned_show(), Doubler::default());
    for file in &deleted {
        Kind::Segment.tick_of(&file.name).into_iter().for_each(|tick| doubler.note(tick, &file.bytes));
    }
    doubler.write_some(&hall.history);
    assert!(doubles(&hall.history).iter().all(|double| deleted.iter().all(|it| it.bytes != double.bytes)));
}

#[test]
fn a_double_whose_archive_is_killed_before_it_has_looked_for_a_cut_keeps_nothing_that_a_prune_has_deleted() {
    let ((hall, deleted), mut doubler) = (pruned_show(), Doubler::default());
    let bucket = super::buckets::Bucket::default();
    let history = bucket.open("");
    history.put(&[hall.history.file(Kind::Opening, Tick(1500)).unwrap()]).unwrap();
    for file in &deleted {
        Kind::Segment.tick_of(&file.name).into_iter().for_each(|tick| doubler.note(tick, &file.bytes));
    }
    // It gets as far as its writes. The one that starts in its place has every answer.
    bucket.answers("openings", 403);
    doubler.write_some(&history);
    bucket.answers("no address has this", 403);
    Doubler::default().write_some(&history);
    let is_left = doubles(&history).iter().any(|double| deleted.iter().any(|it| it.bytes == double.bytes));
    assert!(!is_left, "pruned history is still in the store");
}

#[test]
fn prune_deletes_an_old_branch_with_the_history_that_it_goes_on_from() {
    let mut hall = Hall::open();
    hall.stand_empty(3000);
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    let mut hall = hall.rolled_back_to(3000);
    hall.stand_empty(600);
    (0..4).for_each(|_| hall.have_a_visit().unwrap());
    assert!(hall.history.check_has_no_rival().is_err());
    hall.history.hand_to(&lineage(1), hall.head.into(), |_, _| false).unwrap();
    let root = hall.history.along(&Default::default());

    let an_hour_ago = quayside_host::clock::wall_time() - Duration::from_secs(3600);
    let sideline = hall.history.sidelines(an_hour_ago).unwrap().pop().unwrap();
    assert!(sideline.is_young && sideline.parts_after == Some(Tick(SEGMENT_TICKS + STORED_AFTER_ACTIVITY)));
    assert!(prune(&hall.history, Time::NEVER, None).unwrap().begins_after > Tick(4800));
    assert_eq!((root.segments().unwrap(), root.checkpoints().unwrap()), (Vec::new(), Vec::new()));
    assert!(root.doubled().unwrap().is_empty() && root.wait(root.files_in("manifests")).unwrap().is_empty());
    assert_eq!(hall.read_through().unwrap()[1], hall.world.tick());
}

#[test]
fn prune_keeps_the_history_that_a_young_branch_goes_on_from() {
    let mut hall = Hall::open();
    hall.stand_empty(3000);
    (0..3).for_each(|_| hall.have_a_visit().unwrap());
    let between = quayside_host::clock::wall_time();
    let mut hall = hall.rolled_back_to(3000);
    hall.stand_empty(600);
    hall.have_a_visit().unwrap();

    let (pruned, own) =
        (prune(&hall.history, between, None).unwrap(), hall.uploader.own_line().unwrap().tip());
    assert_eq!((pruned.begins_after, pruned.held_by), (Tick(900), Some(own)));
    hall.history.choose(Some(own)).unwrap();
    assert_eq!(hall.read_through().unwrap(), [Tick(901), hall.world.tick()]);
}

/// No reader can: see `journal/bugs/bug-q7-a-short-list-of-calls.md`.
#[test]
#[should_panic(expected = "what is left passes for the whole")]
fn a_reader_knows_that_a_store_has_been_rolled_back_with_its_doubles() {
    let mut hall = Hall::open();
    hall.have_a_visit().unwrap();
    hall.stand_empty(6000);
    hall.read_through().unwrap();
    hall.lose(hall.head.stored().0);
    hall.history.forget_doubles_through(Tick(u64::MAX)).unwrap();
    let is_known = hall.history.shortfall().unwrap().is_some_and(|it| it.is_a_loss());
    let stretches = hall.history.stretches();
    let read =
        stretches.and_then(|all| hall.history.follow(&all[0], Tick::OPENING).try_for_each(|it| it.map(drop)));
    assert!(is_known || read.is_err(), "what is left passes for the whole");
}
