//! A world outlives its disks and its rules.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use quayside_host::config::StorePlace;
use quayside_host::files::Files;
use quayside_host::{Config, keys};
use quayside_operations::launcher::Signal;
use quayside_rehearsal::replay;
use quayside_server::api::ApiClient;
use quayside_server::api::replies::{Me, Player};
use quayside_store::archive::{Checkpoints, History, Kind, Opening, StoredFile};
use quayside_wire::{Reason, TicketIssuer};
use quayside_world::{Body, BodyId, Place, StateSum, Tick, Venue, World, metres};

use crate::operator::operate;
use crate::stewards::{join, reason};
use crate::up::{Up, act, final_state, timed_final_state};
use crate::worlds::{archived, contents, copy, refusal};
use crate::{PATIENCE, PROGRAM, quayside, take_turn, wait_until};

/// Written by build 0b08bf4, whose `up` was stopped after 83 s while bots played. Three have left, six stand, and
/// six walk. Both logs have been cut, and end 21 ticks after the last checkpoint.
pub const OLD_WORLD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/world-0b08bf4.tar.zst");
/// Each player, their body, and where that build's own replay has it in the last tick but one.
const STANDING: [(u64, u32, f64, f64); 6] = [
    (1, 1, 42.407, 107.126),
    (2, 4, 48.571, 111.365),
    (3, 5, 41.308, 111.631),
    (4, 7, 48.391, 94.297),
    (5, 8, 37.270, 96.703),
    (6, 10, 47.332, 107.941),
];
/// They have come 0.5 to 0.8 m since the checkpoint.
const WALKING: [(u64, u32, f64, f64); 6] = [
    (7, 3, 98.714, 31.920),
    (8, 11, 98.145, 27.604),
    (9, 12, 97.524, 37.600),
    (10, 13, 93.992, 27.617),
    (11, 14, 105.991, 25.617),
    (12, 15, 93.535, 22.299),
];

/// Written by build e83258b, whose `up` was stopped after 90 s while 200 bots pressed towards the stage. Both logs have
/// been cut, and calls of most kinds were made before the cut and after it. They end at tick 2710, ten after the last
/// checkpoint. `places.csv` has that tick from that build's own replay, and `ada.token` is its one steward's.
pub const PIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/world-e83258b.tar.zst");

fn unpack_old_world(folder: &Path) {
    unpack(OLD_WORLD, folder);
}

pub fn unpack(world: &str, folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    let mut tar = Command::new("tar").args(["-x", "-C"]).arg(folder).stdin(Stdio::piped()).spawn().unwrap();
    zstd::stream::copy_decode(File::open(world).unwrap(), tar.stdin.take().unwrap()).unwrap();
    assert!(tar.wait().unwrap().success());
}

pub fn succeed(folder: &Path, line: &str) -> String {
    let output = quayside(folder, line);
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert!(output.status.success(), "{line}: {said}");
    said
}

pub fn run<T>(story: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(2 * PATIENCE, story).await }).unwrap()
}

/// A player's body as they find it on coming back, and the tick of an input that they then make.
fn visit(up: &Up, player: u64) -> (Body, Tick) {
    let ((_, found), acted) = timed_visit(up, player);
    (found, acted)
}

/// With the tick in which they find it so.
fn timed_visit(up: &Up, player: u64) -> ((Tick, Body), Tick) {
    run(async {
        let (mut client, body) = up.join_as(player).await.unwrap();
        let (at, found) = timed_final_state(&mut client, body, Tick::OPENING).await;
        let acted = act(&client).await;
        assert!(final_state(&mut client, body, acted).await.last_input() > found.last_input());
        ((at, found), acted)
    })
}

fn apart(a: Place, b: Place) -> f64 {
    metres(a.x - b.x).hypot(metres(a.y - b.y))
}

/// A body that ended a generation as it was `then` slides to a halt in the next, and is `found` exactly where that leaves it.
fn assert_goes_on(then: Body, opening: Tick, (at, found): (Tick, Body)) {
    assert_eq!(then.carried_on().velocity(), then.velocity());
    let mut world = World::restore(opening, Default::default(), Venue::plaza(), vec![then.carried_on()]);
    while world.tick() < at {
        world.step(Default::default());
    }
    assert_eq!(found.place(), world.bodies()[0].place(), "{found:?} does not go on from {then:?}");
    assert_eq!((found.id, found.last_input()), (then.id, then.last_input()));
}

/// A body in the last tick that a history holds before `end`.
fn replayed(place: &Path, body: BodyId, end: Tick) -> Body {
    let mut found = None;
    let note = |step: replay::Step| {
        found = step.world.body(body).copied().filter(|_| step.world.tick() < end).or(found)
    };
    assert_eq!(
        replay::replay(&replay::open(place, None).unwrap(), Default::default(), note).unwrap().mismatches,
        0
    );
    found.unwrap()
}

fn last_opening(folder: &Path) -> Tick {
    History::in_folder(&folder.join("show/history")).unwrap().ticks(Kind::Opening).unwrap().pop().unwrap().0
}

#[test]
fn a_world_of_0b08bf4_goes_on_with_every_body_where_it_stood_and_with_other_shards() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, show) = (top.path(), top.path().join("show"));
    unpack_old_world(folder);
    let old = contents(&show);
    assert!(refusal(folder).contains("quayside upgrade") && contents(&show) == old);

    succeed(folder, "upgrade --data show --shards 3");
    let new = contents(&show);
    assert!(old.iter().all(|(path, bytes)| !path.starts_with(show.join("history")) || new[path] == *bytes));
    assert!(succeed(folder, "upgrade --data show").contains("up to date"));

    let up = Up::start(folder, 3);
    assert_eq!(up.config.layout.shards, 3);
    let expected = STANDING.map(|it| (it, 0.05)).into_iter().chain(WALKING.map(|it| (it, 0.25)));
    std::thread::scope(|scope| {
        for ((player, body, x, y), within) in expected {
            let up = &up;
            scope.spawn(move || {
                let (found, _) = visit(up, player);
                let off = apart(found.place(), Place::from_metres(x, y));
                assert!(found.id == BodyId(body) && off < within, "{found:?} is {off} m off");
                assert!(found.last_input().0 > 0);
            });
        }
    });
    let (newcomer, acted) = visit(&up, 13);
    assert_eq!(newcomer.id, BodyId(16), "a player who had left got an old body, or a used id");
    wait_until("it is archived", || archived(&up.config) > acted + 60);
    up.stop(Signal::INT);
    assert!(succeed(folder, "replay show").contains("Ticks 1 to 2481 were made by version 3"));
}

#[test]
fn a_world_of_e83258b_goes_on_with_its_history_bans_and_keys_and_no_final_tick_changed() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, store) = (top.path(), top.path().join("show/history"));
    unpack(PIT, folder);
    let old = contents(&store);
    assert!(refusal(folder).contains("quayside upgrade"));

    let said = succeed(folder, "upgrade --data show --shards 2");
    assert!(said.contains("with 208 bodies") && said.contains("its spectators must join again."), "{said}");
    let new = contents(&store);
    assert!(old.iter().all(|(path, bytes)| new[path] == *bytes));
    let lots = History::in_folder(&store).unwrap().checkpoint(last_opening(folder)).unwrap().lots;
    let mut bodies = Vec::from_iter(lots.iter().flat_map(|(_, bodies)| bodies.iter().copied()));
    bodies.sort_by_key(|body| body.id);
    for (body, was) in bodies.iter().zip(fs::read_to_string(folder.join("places.csv")).unwrap().lines()) {
        let [x, y, z] = [body.place().x, body.place().y, body.elevation()].map(metres);
        assert_eq!(format!("2710,{},{x:.4},{y:.4},{z:.4},0", body.id.0), was);
    }

    let up = Up::start(folder, 3);
    let ask = |call: &str| operate(&up.config, call).unwrap();
    let bans = ask("--token ../ada.token bans");
    assert_eq!(bans.lines().count(), 3, "{bans}");
    assert!(["7 (late)", "9001 (shoving)", "9003 (again)"].iter().all(|it| bans.contains(it)), "{bans}");
    assert_eq!(ask("stewards").trim(), "ada");
    assert!(ask("barriers").contains("35.50") && ask("find band").contains("band"));
    assert!(["Opening night", "lights", "encore"].iter().all(|it| ask("cues").contains(it)));
    let ending = |issuer: &TicketIssuer, player| run(join(&up, issuer, player, "")).err().and_then(reason);
    let rotated = TicketIssuer::from_secret([9; 32]);
    assert_eq!(ending(&keys::ticket_issuer(&up.config).unwrap(), 5), Some(Reason::BadTicket));
    assert_eq!([5, 7].map(|player| ending(&rotated, player)), [None, Some(Reason::Banned)]);
    up.stop(Signal::INT);
}

/// Twenty walkers were being eased out of a block when that build's `up` was stopped, 12 ticks after a checkpoint. Later
/// rules do that otherwise. The digest is the one that its own `upgrade --anew` came to. Ours differs only in keeping the trails.
#[test]
fn the_ticks_of_e83258b_are_replayed_restored_and_upgraded_by_the_rules_that_made_them() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/built-on-e83258b.tar.zst"), folder);
    let replayed = succeed(folder, "replay show --pieces 3");
    assert!(replayed.contains(r#""mismatches":0"#) && !replayed.contains("replays them"), "{replayed}");
    succeed(folder, "restore --store show/history --data restored");

    assert!(succeed(folder, "upgrade --data show").contains("this program replays it"));
    assert!(succeed(folder, "replay show").contains(r#""mismatches":0"#));
    let (history, tick) = (History::in_folder(&folder.join("show/history")).unwrap(), last_opening(folder));
    let [.., old, new] = &history.stretches().unwrap()[..] else { panic!("there is no new generation") };
    let ended = history.replay_to(old, new.opening.as_ref().unwrap().after.0).unwrap();
    let digest_under = |rules| {
        let bodies = Vec::from_iter(ended.world().bodies().iter().map(|it| it.at_rest_under(rules)));
        ended.world().digest().then(tick, StateSum::of(&bodies))
    };
    assert_eq!(digest_under(old.header.rules).to_string(), "85909a82743a65bb");
    assert_eq!(history.checkpoint(tick).unwrap().checkpoint.digest, digest_under(new.header.rules));

    // Bodies are stored as raw memory, so the trail's place is part of the format.
    let (trail, mut differing) = (32..36, BTreeSet::new());
    for body in ended.world().bodies() {
        let [was, is] = [old, new].map(|it| body.at_rest_under(it.header.rules));
        let [was, is] = [&was, &is].map(bytemuck::bytes_of);
        differing.extend((0..was.len()).filter(|&nth| was[nth] != is[nth]));
    }
    assert_eq!(differing, BTreeSet::from_iter(trail));
}

#[test]
fn a_restore_into_an_empty_folder_writes_the_worlds_own_venue() {
    let top = tempfile::tempdir().unwrap();
    unpack(PIT, top.path());
    succeed(top.path(), "restore --store show/history --data restored");
    let history = History::in_folder(&top.path().join("restored/history")).unwrap();
    let opened = history.checkpoint(history.ticks(Kind::Opening).unwrap().pop().unwrap().0).unwrap();
    let venue = Config::load(&top.path().join("restored/cluster.toml")).unwrap().venue;
    assert!(venue == opened.checkpoint.venue && venue != Venue::plaza());
}

#[test]
fn new_shards_keep_their_keys_if_those_are_named_from_the_root() {
    let top = tempfile::tempdir().unwrap();
    unpack(PIT, top.path());
    let keys = top.path().join("show/keys");
    Config { keys: keys.clone(), ..Config::load(&top.path().join("show/cluster.toml")).unwrap() }
        .save()
        .unwrap();
    succeed(top.path(), "upgrade --data show --shards 3");
    assert!(keys.join("shard2-0.pem").exists());
}

#[test]
fn a_power_cut_undoes_nothing_that_init_keys_or_restore_has_done() {
    let top = tempfile::tempdir().unwrap();
    unpack(PIT, top.path());
    for line in [
        "init --hosts a,b,c --nodes 3 --out far/away",
        "keys --config far/away/cluster.toml",
        "restore --store show/history --data new/show",
    ] {
        let (succeeds, said) = with_fault(top.path(), "tests/fixtures/unsynced.c", &[], line);
        assert!(succeeds, "{line}: {said}");
    }
}

/// Runs the program with a library in front, which is built from `source`. Tells whether it succeeds, and what it says.
fn with_fault(folder: &Path, source: &str, settings: &[(&str, &str)], line: &str) -> (bool, String) {
    let (source, library) = (Path::new(env!("CARGO_MANIFEST_DIR")).join(source), folder.join("fault.so"));
    let built = Command::new("cc").arg(source).args(["-shared", "-fPIC", "-lm", "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    let mut program = Command::new(PROGRAM);
    program.args(line.split(' ')).current_dir(folder).env("LD_PRELOAD", library).envs(settings.to_vec());
    let output = program.output().unwrap();
    (output.status.success(), String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned())
}

#[test]
fn a_new_log_that_cannot_be_synced_is_an_error_and_leaves_no_draft() {
    let top = tempfile::tempdir().unwrap();
    let (folder, line) = (top.path(), "upgrade --data show");
    unpack_old_world(folder);
    // That of a new file, and that of its first entry.
    for nth in ["1", "2"] {
        let (succeeds, said) = with_fault(folder, "tests/fixtures/no_sync.c", &[("BAD_SYNC", nth)], line);
        assert!(!said.contains("panicked") && !folder.join(".show.upgrading").exists(), "sync {nth}: {said}");
        assert!(!succeeds && said.contains("No space"), "sync {nth}: {said}");
    }
    succeed(folder, line);
}

#[test]
fn a_machine_that_computes_wrongly_opens_no_generation() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    let old = contents(&folder.join("show"));
    for line in ["upgrade --data show", "restore --store show/history --data new"] {
        let (succeeds, said) =
            with_fault(folder, "../../audit/operators/rounding.c", &[("FAULT_FILE", ".")], line);
        assert!(!succeeds && said.contains("computes wrongly"), "{line}: {said}");
        assert!(contents(&folder.join("show")) == old);
    }
    succeed(folder, "restore --store show/history --data new");
}

#[test]
fn a_restore_goes_on_past_a_bad_sector_but_not_past_a_file_that_it_may_not_read() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    let (bad_sector, forbidden) = ("5", "13");
    for (nth, (kind, error)) in
        [(Kind::Segment, bad_sector), (Kind::Checkpoint, bad_sector), (Kind::Segment, forbidden)]
            .into_iter()
            .enumerate()
    {
        let file = format!("show/history/{}", kind.name(Tick(1200)));
        let line = format!("restore --store show/history --data new-{nth} --accept-loss 1140");
        let settings = [("BAD_FILE", &*file), ("BAD_ERROR", error)];
        let (succeeds, said) = with_fault(folder, "tests/fixtures/bad_sector.c", &settings, &line);
        assert_eq!(succeeds, error == bad_sector, "{said}");
        assert_eq!(said.contains("with 208 bodies"), succeeds, "{said}");
        assert!(said.contains("000000001200.bin"), "{said}");
        assert_eq!(said.contains("The history is whole"), kind == Kind::Checkpoint, "{said}");
    }
}

/// While it lasts, whatever is asked about `path` fails, even for root: it is a link to itself.
fn out_of_reach<T>(path: &Path, meanwhile: impl FnOnce() -> T) -> T {
    let aside = path.with_extension("aside");
    fs::rename(path, &aside).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
    let result = meanwhile();
    fs::remove_file(path).unwrap();
    fs::rename(aside, path).unwrap();
    result
}

/// Bug 202.
#[test]
fn a_world_whose_disks_are_elsewhere_is_not_called_up_to_date() {
    let top = tempfile::tempdir().unwrap();
    unpack(PIT, top.path());
    fs::rename(top.path().join("show/parts"), top.path().join("parts")).unwrap();
    let output = quayside(top.path(), "upgrade --data show");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("no part's folder"));
}

/// Bug 202. The lock is that of a replica which was started by `run`.
#[test]
fn up_leaves_the_file_of_a_cluster_that_is_running_as_it_was() {
    let top = tempfile::tempdir().unwrap();
    unpack(PIT, top.path());
    succeed(top.path(), "upgrade --data show");
    let (file, part) = (top.path().join("show/cluster.toml"), top.path().join("show/parts/control-0"));
    let (before, part) = (fs::read(&file).unwrap(), File::open(part).unwrap());
    part.lock_shared().unwrap();
    let output = quayside(top.path(), "up --data show --nodes 5");
    assert!(fs::read(&file).unwrap() == before, "the file has been rewritten");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("is running"));
}

#[test]
fn what_is_out_of_reach_is_not_taken_for_absent() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    let mut wrong = Vec::new();
    let mut attempt = |path: &str, line: &str| {
        if out_of_reach(&folder.join(path), || quayside(folder, line)).status.success() {
            wrong.push(format!("{line}, without {path}"));
        }
    };
    attempt("show/parts", "upgrade --data show");
    fs::create_dir_all(folder.join("locked/keys")).unwrap();
    File::create(folder.join("locked/keys/tickets.pub")).unwrap();
    attempt("locked/keys/tickets.pub", "restore --store show/history --data locked");

    let (last, line) = (Kind::Segment.name(Tick(2700)), "restore --store show/history --data short");
    let (_, said) = with_fault(folder, "tests/fixtures/no_stat.c", &[("BAD_FILE", &last)], line);
    wrong.extend((!said.contains("whole up to tick 2700")).then_some(said));

    // This segment has answers that the new generation inherits.
    succeed(folder, "upgrade --data show");
    let (file, line) =
        (Kind::Segment.name(Tick(2580)), "restore --store show/history --data forgetful --take-over");
    let settings = [("BAD_FILE", &*file), ("BAD_ERROR", "13")];
    wrong.extend(with_fault(folder, "tests/fixtures/bad_sector.c", &settings, line).0.then(|| line.into()));
    assert_eq!(wrong, [""; 0]);

    // An archive would let a new world open.
    let store = folder.join("show/history");
    let opened = out_of_reach(&store, || History::open(&StorePlace::Folder(store.clone())));
    assert!(opened.is_err_and(|error| !error.is_in_the_history()));
}

#[test]
fn a_passing_failure_of_the_store_leaves_no_opening_that_names_the_wrong_file() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, store) = (top.path(), top.path().join("show/history"));
    let up = Up::start(folder, 2);
    let history = History::in_folder(&store).unwrap();
    wait_until("a checkpoint is stored", || !history.checkpoints().unwrap().is_empty());
    let last = history.checkpoints().unwrap()[0].0;
    wait_until("its segment is stored", || archived(&up.config) >= last);
    up.stop(Signal::KILL);
    for (tick, _) in history.segments().unwrap().into_iter().filter(|&(tick, _)| tick > last) {
        fs::remove_file(store.join(Kind::Segment.name(tick))).unwrap();
    }
    fs::remove_dir_all(store.join("doubles")).unwrap();
    fs::remove_file(store.join("last-stored")).unwrap();
    fs::remove_dir_all(folder.join("show/parts")).unwrap();
    let lost = store.join(Kind::Segment.name(last - 120));
    fs::rename(&lost, folder.join("aside")).unwrap();

    let (file, line) = (Kind::Segment.name(last), "restore --store show/history --data new --take-over");
    if !with_fault(folder, "tests/fixtures/bad_sector.c", &[("BAD_FILE", &file), ("BAD_ERROR", "13")], line).0
    {
        succeed(folder, line);
    }
    fs::rename(folder.join("aside"), lost).unwrap();
    succeed(folder, "replay show");
}

#[test]
fn replay_and_restore_pass_over_a_checkpoint_whose_mark_has_rotted() {
    let top = tempfile::tempdir().unwrap();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    unpack(PIT, folder);
    for (tick, at, byte) in [(300, 3, 3), (600, 2, b'Q'), (900, 3, 1)] {
        let file = store.join(Kind::Checkpoint.name(Tick(tick)));
        let mut bytes = fs::read(&file).unwrap();
        bytes[at] = byte;
        fs::write(file, bytes).unwrap();
    }
    let said = succeed(folder, "replay show");
    assert_eq!(said.matches("is damaged, and was not used").count(), 3, "{said}");
    succeed(folder, "restore --store show/history --data new");
    assert_eq!(History::in_folder(&folder.join("new/history")).unwrap().flawed_files().unwrap(), [""; 0]);
}

#[test]
fn replay_takes_no_generations_first_checkpoint_on_trust() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    succeed(folder, "upgrade --data show");
    let history = History::in_folder(&folder.join("show/history")).unwrap();
    let (header, mut opened) =
        (history.last_stretch().unwrap().header, history.checkpoint(last_opening(folder)).unwrap());
    let mut bodies = opened.lots[0].1.to_vec();
    bodies[0] = Body::grown(bodies[0].id, Place::from_metres(50.0, 50.0));
    opened.lots[0].1 = bodies.into();
    let wrong = StoredFile::checkpoint(&header, &opened, &[]);
    fs::write(folder.join("show/history").join(wrong.name), wrong.bytes).unwrap();
    let replayed = quayside(folder, "replay show");
    assert!(
        !replayed.status.success() && String::from_utf8_lossy(&replayed.stdout).contains(r#""mismatches":1"#)
    );
}

/// Its pit of 300 was pressing. The places are those that its own `replay` came to.
#[test]
fn a_world_of_0b08bf4_opens_with_no_final_tick_changed() {
    let top = tempfile::tempdir().unwrap();
    unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/pit-0b08bf4.tar.zst"), top.path());
    assert!(succeed(top.path(), "upgrade --data show").contains("every body where it was in tick 481"));
    let checkpoints = Checkpoints::open(Files::real(), &top.path().join("show/parts/archive-0")).unwrap();
    let lots = checkpoints.load(Tick(600)).unwrap().lots;
    for row in fs::read_to_string(top.path().join("places.csv")).unwrap().lines() {
        let row = Vec::from_iter(row.split(',').map(|number| number.parse::<f64>().unwrap()));
        let body = lots.iter().flat_map(|(_, bodies)| bodies.iter()).find(|it| it.id.0 == row[1] as u32);
        let off = apart(body.unwrap().place(), Place::from_metres(row[2], row[3]));
        assert!(row[0] != 481.0 || off < 0.001, "a body opens {off:.3} m from where history ends");
    }
}

#[test]
fn an_upgrade_that_is_killed_or_fails_leaves_the_folder_as_it_was() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, show, draft) = (top.path(), top.path().join("show"), top.path().join(".show.upgrading"));
    unpack_old_world(folder);
    let old = contents(&show);

    let mut killed_midway = 0;
    for sign in [
        "",
        "parts/scratch",
        "parts/control-0/log",
        "parts/archive-2/outbox",
        "history/segments/000000002520.bin",
    ] {
        let _ = fs::remove_dir_all(&draft);
        let mut command = Command::new(PROGRAM);
        command.args(["upgrade", "--shards", "2", "--data"]).arg(&show).stdout(Stdio::null());
        let (mut upgrade, began) = (command.spawn().unwrap(), Instant::now());
        while !draft.join(sign).exists()
            && upgrade.try_wait().unwrap().is_none()
            && began.elapsed() < PATIENCE
        {
            std::thread::sleep(Duration::from_micros(200));
        }
        upgrade.kill().unwrap();
        upgrade.wait().unwrap();
        if show.join("parts.generation-1").exists() {
            // It was too quick for us, and so must be complete.
            assert!(succeed(folder, "upgrade --data show --shards 2").contains("up to date"));
            fs::remove_dir_all(&show).unwrap();
            unpack_old_world(folder);
        } else {
            killed_midway += 1;
        }
        assert!(contents(&show) == old, "it was killed at {sign:?}");
    }
    assert!(killed_midway > 0);

    let logs = ["shard0-0", "shard0-2"].map(|part| (show.join("parts").join(part), folder.join(part)));
    logs.iter().for_each(|(log, aside)| fs::rename(log, aside).unwrap());
    assert_eq!(quayside(folder, "upgrade --data show").status.code(), Some(2));
    fs::rename(&logs[0].1, &logs[0].0).unwrap();
    let mut lacking_one = old;
    lacking_one.retain(|path, _| !path.starts_with(&logs[1].0));
    assert_eq!(quayside(folder, "upgrade --data show").status.code(), Some(2));
    assert!(contents(&show) == lacking_one);
    fs::create_dir(&logs[1].0).unwrap();
    assert!(succeed(folder, "upgrade --data show").contains("with 12 bodies") && !draft.exists());
}

#[test]
fn a_world_whose_disks_are_gone_goes_on_from_its_store_and_can_then_be_upgraded() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let [lost, new] = ["lost", "new"].map(|name| top.path().join(name));
    let store = lost.join("show/history");
    fs::create_dir(&lost).unwrap();
    let up = Up::start(&lost, 2);
    let (first, acted) = visit(&up, 7);
    // `replay` needs a digest to compare, and a busy computer logs the first one late.
    let history = History::in_folder(&store).unwrap();
    let has_digest =
        |tick| history.segment(tick).unwrap().entries.iter().any(|it| !it.tick_events.announced.is_empty());
    let first_sound =
        || history.segments().unwrap().into_iter().map(|it| it.0).find(|&it| it > acted && has_digest(it));
    wait_until("it is archived", || first_sound().is_some_and(|it| archived(&up.config) >= it + 120));
    let sound = first_sound().unwrap();
    let (latecomer, heard_of) = visit(&up, 8);
    up.stop(Signal::KILL);
    fs::remove_dir_all(lost.join("show/parts")).unwrap();
    assert!(refusal(&lost).contains("quayside restore"));

    let before = contents(&store);
    copy(&lost.join("show/keys"), &new.join("show/keys"));
    let said = succeed(top.path(), "restore --store lost/show/history --data new/show");
    let whole = History::in_folder(&store).unwrap().segments().unwrap().pop().unwrap().0;
    assert!(said.contains(&format!("whole up to tick {whole}.")), "{said}");
    let (up, then) = (Up::start(&new, 3), replayed(&store, first.id, whole.next()));
    let ((at, found), acted) = timed_visit(&up, 7);
    assert_goes_on(then, last_opening(&new), (at, found));
    assert!(apart(found.place(), first.place()) > 0.5, "it never moved");
    assert!(last_opening(&new) > heard_of && visit(&up, 9).0.id > latecomer.id, "a number was used again");
    up.stop(Signal::INT);
    assert!(contents(&store) == before);

    succeed(&new, "upgrade --data show --shards 2");
    let (up, opening) = (Up::start(&new, 2), last_opening(&new));
    let ((at, again), _) = timed_visit(&up, 7);
    up.stop(Signal::INT);
    let then = replayed(&new.join("show"), first.id, opening);
    assert_goes_on(then, opening, (at, again));
    assert!(opening > acted && again.last_input() > found.last_input());

    // With a hole and no checkpoint after it, it is whole only as far as that. And a store that is taken over shuts the
    // old cluster out.
    let _ = fs::remove_dir_all(store.join(Kind::Checkpoint.folder()));
    fs::remove_file(store.join(Kind::Segment.name(sound + 60))).unwrap();
    fs::remove_dir_all(store.join("doubles")).unwrap();
    assert!(!quayside(&lost, "replay show").status.success());
    assert_eq!(quayside(&lost, "restore --store show/history --data show").status.code(), Some(2));
    let line = "restore --store show/history --data show --take-over";
    assert_eq!(quayside(&lost, line).status.code(), Some(2));
    let said = succeed(&lost, &format!("{line} --accept-loss {sound}"));
    assert!(said.contains(&format!("whole up to tick {sound}.")) && said.contains("hole"), "{said}");
    assert_eq!(History::in_folder(&store).unwrap().claim().unwrap().unwrap().generation, 2);
    assert!(succeed(&lost, "replay show").contains("restored"));
}

#[test]
fn restore_goes_past_a_hole_that_has_been_claimed_as_claim_says() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, store) = (top.path(), top.path().join("show/history"));
    let up = Up::start(folder, 2);
    wait_until("it is archived", || archived(&up.config) >= Tick(120));
    up.stop(Signal::INT);
    fs::remove_dir_all(store.join(Kind::Segment.folder())).unwrap();

    let up = Up::start(folder, 2);
    let (said, claimed) = (succeed(folder, "claim --config show/cluster.toml"), archived(&up.config));
    assert!(said.contains("until the next checkpoint"), "{said}");
    let (_, history) = (visit(&up, 7), History::in_folder(&store).unwrap());
    let is_past = |&(tick, _): &(Tick, u64)| claimed < tick && tick <= archived(&up.config);
    wait_until("a checkpoint is stored", || history.checkpoints().unwrap().iter().any(is_past));
    up.stop(Signal::INT);
    assert!(restored(folder, "new").after.0 > claimed);
}

#[test]
fn upgrade_refuses_a_group_whose_folders_are_all_older_than_the_rest() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, show, backup) = (top.path(), top.path().join("show"), top.path().join("backup"));
    unpack_old_world(folder);
    succeed(folder, "upgrade --data show");
    copy(&show.join("parts"), &backup);
    let up = Up::start(folder, 2);
    let (_, acted) = visit(&up, 1);
    wait_until("it is archived", || archived(&up.config) > acted);
    up.stop(Signal::INT);

    let exchange = || {
        for part in ["shard0-0", "shard0-1", "shard0-2"] {
            let paths = [show.join("parts").join(part), backup.join(part), folder.join("spare")];
            [(0, 2), (1, 0), (2, 1)]
                .iter()
                .for_each(|&(from, to)| fs::rename(&paths[from], &paths[to]).unwrap());
        }
    };
    exchange();
    let (before, refused) = (contents(&show), quayside(folder, "upgrade --data show --anew"));
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(
        refused.status.code() == Some(2) && said.contains("shard0") && contents(&show) == before,
        "{said}"
    );
    exchange();
    succeed(folder, "upgrade --data show --anew");
}

#[test]
fn upgrade_writes_to_a_store_outside_its_folder_only_if_it_is_no_trial_and_the_store_is_there() {
    let top = tempfile::tempdir().unwrap();
    let (folder, store, file) = (top.path(), top.path().join("store"), top.path().join("show/cluster.toml"));
    unpack_old_world(folder);
    fs::rename(folder.join("show/history"), &store).unwrap();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("\"history\"", "\"../store\"")).unwrap();
    let before = contents(&store);
    assert_eq!(quayside(folder, "upgrade --data show").status.code(), Some(2));
    assert!(contents(&store) == before);

    fs::rename(&store, folder.join("unmounted")).unwrap();
    fs::create_dir(&store).unwrap();
    assert_eq!(quayside(folder, "upgrade --data show --take-over").status.code(), Some(2));
    assert!(contents(&store).is_empty());
    fs::rename(folder.join("unmounted"), &store).unwrap();
    succeed(folder, "upgrade --data show --take-over");
    assert!(contents(&store) != before);
}

#[test]
fn damage_to_an_earlier_generation_or_to_the_claim_does_not_stop_a_restore() {
    let top = tempfile::tempdir().unwrap();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    unpack_old_world(folder);
    succeed(folder, "upgrade --data show");
    let earlier = last_opening(folder);
    succeed(folder, "restore --store show/history --data second --take-over");
    for name in [Kind::Opening.name(earlier), "claims/000000000001.json".into()] {
        fs::write(store.join(name), "rot").unwrap();
    }
    assert!(
        succeed(folder, "restore --store show/history --data third --take-over").contains("with 12 bodies")
    );
}

/// The opening of the generation that is restored from `show/history`, into a new folder.
fn restored(folder: &Path, name: &str) -> Opening {
    succeed(folder, &format!("restore --store show/history --data {name}"));
    History::in_folder(&folder.join(name).join("history")).unwrap().last_stretch().unwrap().opening.unwrap()
}

#[test]
fn a_restore_needs_no_opening_that_has_rotted() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    succeed(folder, "upgrade --data show");
    fs::write(folder.join("show/history").join(Kind::Opening.name(last_opening(folder))), "rot").unwrap();
    let opening = restored(folder, "new");
    assert_eq!((opening.players.len(), opening.banned.len(), opening.stewards.len()), (208, 3, 1));
}

#[test]
fn a_restore_keeps_the_later_players_and_bans_of_e83258b_past_damage_and_names_the_ticks_that_are_lost() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    let whole = restored(folder, "whole");
    let segment = |tick| folder.join("show/history").join(Kind::Segment.name(Tick(tick)));
    [60, 1200].into_iter().for_each(|tick| fs::write(segment(tick), "rot").unwrap());
    [1260, 1320].into_iter().for_each(|tick| fs::remove_file(segment(tick)).unwrap());

    let said = succeed(folder, "restore --store show/history --data told --accept-loss 0");
    assert!(said.contains("Ticks 1141 to 1320 are lost. Any ban") && !said.contains("is whole"), "{said}");
    assert!(said.contains(r#""gaps":[[1,60],[1141,1320]]"#), "{said}");
    let opening =
        History::in_folder(&folder.join("told/history")).unwrap().last_stretch().unwrap().opening.unwrap();
    assert!(opening.after == whole.after && !whole.banned.is_empty());
    assert_eq!((opening.players, opening.banned), (whole.players, whole.banned));
    assert_eq!(opening.stewards, whole.stewards);
}

#[test]
fn a_take_over_that_is_run_again_tells_the_same_losses_and_revives_no_ticket_key() {
    let top = tempfile::tempdir().unwrap();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    unpack(PIT, folder);
    for tick in [60, 2640] {
        fs::write(store.join(Kind::Segment.name(Tick(tick))), "rot").unwrap();
    }
    fs::remove_file(store.join(Kind::Checkpoint.name(Tick(2700)))).unwrap();
    let take_over =
        |name: &str| format!("restore --store show/history --data {name} --take-over --accept-loss 0");
    let losses = |name: &str| {
        let said: serde_json::Value =
            serde_json::from_str(succeed(folder, &take_over(name)).lines().last().unwrap()).unwrap();
        ["whole_through", "flaw", "passed_over", "gaps"].map(|it| said[it].clone())
    };
    let first = losses("first");
    assert!(first[0] == 2580 && first.iter().all(|it| !it.is_null()), "{first:?}");
    assert_eq!([losses("second"), losses("third")], [first.clone(), first]);

    // For all that this history can tell, this key has been put away.
    fs::create_dir_all(folder.join("stale/keys")).unwrap();
    fs::write(folder.join("stale/keys/tickets.pub"), TicketIssuer::from_secret([1; 32]).checker().to_pem())
        .unwrap();
    assert_eq!(quayside(folder, &take_over("stale")).status.code(), Some(2));
    copy(&folder.join("stale/keys"), &folder.join("sure/keys"));
    let said = succeed(folder, "restore --store show/history --data sure --older-key drop");
    assert!(said.contains("so only that one holds"), "{said}");
    let set = TicketIssuer::from_secret([9; 32]).checker();
    fs::write(folder.join("stale/keys/tickets.pub"), set.to_pem()).unwrap();
    succeed(folder, &take_over("stale"));
    let opening = History::in_folder(&store).unwrap().last_stretch().unwrap().opening.unwrap();
    assert_eq!(opening.ticket_keys, [set.key_in_file()], "a call beyond the damage has put the other away");
}

#[test]
fn a_take_over_that_is_run_again_accepts_the_keys_that_it_made_itself() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    let line = "restore --store show/history --data new --take-over";
    assert!(succeed(folder, line).contains("ticket keys no longer hold"));
    fs::remove_dir_all(folder.join("new/parts")).unwrap();
    assert!(succeed(folder, line).contains("so only that one holds"));
}

/// That build's store has a ban nowhere but in its segment. Its logs have it too, so `upgrade` makes the store safe.
#[test]
fn a_ban_in_a_rotten_segment_of_e83258b_is_named_by_restore_and_saved_by_upgrade() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    let whole = restored(folder, "whole");
    let last = whole.banned[0].1.tick.0.next_multiple_of(60);
    fs::write(folder.join("show/history").join(Kind::Segment.name(Tick(last))), "rot").unwrap();
    let said = succeed(
        folder,
        &format!("restore --store show/history --data without-logs --accept-loss {}", last - 60),
    );
    assert!(said.contains(&format!("Ticks {} to {last} are lost. Any ban", last - 59)), "{said}");
    assert!(said.contains(&format!(r#""gaps":[[{},{last}]]"#, last - 59)), "{said}");

    succeed(folder, "upgrade --data show");
    assert!(restored(folder, "new").banned == whole.banned, "a ban is lost");
}

#[test]
fn a_second_restore_uses_no_tick_of_the_first_though_the_generation_had_stored_no_segment() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    succeed(folder, "upgrade --data show");
    let (first, ran) = (restored(folder, "first"), Instant::now());
    std::thread::sleep(Duration::from_secs(2));
    let ticks = (ran.elapsed().as_secs_f64() * 30.0) as u64;
    let second = restored(folder, "second");
    assert!(second.tick > first.tick + ticks, "{} and {}", first.tick, second.tick);
}

#[test]
fn two_worlds_from_one_store_that_give_one_body_id_to_two_players_have_different_names() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    unpack(PIT, top.path());
    let [first, second] = [90_001, 90_002].map(|player| {
        let folder = top.path().join(player.to_string());
        fs::create_dir(&folder).unwrap();
        succeed(&folder, "restore --store ../show/history --data show");
        let up = Up::start(&folder, 2);
        wait_until("the doors open", || {
            quayside(&folder, "operate --config show/cluster.toml open-doors").status.success()
        });
        let (client, body) = run(up.join_as(player)).unwrap();
        let (api, name) = (ApiClient::as_operator(&up.config).unwrap(), format!("{:016x}", client.cluster()));
        let found: Vec<Player> = api.call("GET", &format!("players?body={}", body.0), "").unwrap();
        assert_eq!((&found[0].player, found[0].cluster.as_ref()), (&player.to_string(), Some(&name)));
        assert_eq!(api.call::<Me>("GET", "me", "").unwrap().cluster.as_ref(), Some(&name));
        up.stop(Signal::INT);
        (body, name)
    });
    assert!(first.0 == second.0 && first.1 != second.1, "{first:?} and {second:?}");
}
