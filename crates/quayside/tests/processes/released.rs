//! The worlds of releases d39c311a, e473556d and af424dcd open whole, in each of the three ways. `fixtures/make-world.mjs`
//! says what is in them. That of d39c311a has no rules and no text ids.

use std::fs;
use std::path::Path;

use quayside_cluster::protocol::address::Group;
use quayside_consensus::Disk;
use quayside_host::files::Files;
use quayside_host::{Config, keys};
use quayside_log::Remains;
use quayside_operations::launcher::Signal;
use quayside_store::archive::{History, Kind, Unpacked};
use quayside_store::log::EngineDisk;
use quayside_wire::{Answer, PlayerId, Reason};
use quayside_world::{Body, BodyId, Digest, InputNumber, Rules, TICKS_PER_SECOND, Tick};
use tempfile::TempDir;

use crate::generations::{run, succeed, unpack};
use crate::operator::operate;
use crate::stewards::{join, reason};
use crate::take_turn;
use crate::up::{Up, act};
use crate::worlds::{contents, refusal};

/// What a release's world holds.
struct Released {
    commit: &'static str,
    /// The logs go on for another second or two.
    last_stored: Tick,
    players: usize,
    bans: usize,
    body_of_player_38: BodyId,
}

const D39C311A: Released = Released {
    commit: "d39c311a",
    last_stored: Tick(4500),
    players: 64,
    bans: 3,
    body_of_player_38: BodyId(45),
};
const E473556D: Released = Released {
    commit: "e473556d",
    last_stored: Tick(103_687_980),
    players: 65,
    bans: 4,
    body_of_player_38: BodyId(36),
};
const AF424DCD: Released = Released {
    commit: "af424dcd",
    last_stored: Tick(103_688_460),
    players: 65,
    bans: 4,
    body_of_player_38: BodyId(27),
};

/// Its bytes in an exact state.
const TRAIL: std::ops::Range<usize> = 32..36;

pub fn unpacked() -> TempDir {
    unpack_world(&D39C311A)
}

fn unpack_world(Released { commit, .. }: &Released) -> TempDir {
    let top = tempfile::tempdir().unwrap();
    unpack(&format!("{}/tests/fixtures/world-{commit}.tar.zst", env!("CARGO_MANIFEST_DIR")), top.path());
    top
}

fn expected(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join("expected").join(name)).unwrap()
}

fn last(history: &Path, kind: Kind) -> Unpacked {
    let (_, bytes) = contents(&history.join(kind.folder())).into_iter().max().unwrap();
    Unpacked::of(&bytes).unwrap()
}

/// `theirs` is what the release itself made of the same world. d39c311a began every trail again, and every release put the
/// bodies at rest, where ours are as the `old` history leaves them. Gives the digest with which that ends.
fn assert_opens_as(world: &Released, theirs: &Path, ours: &Path, old: &Path) -> Digest {
    let seen = |history| {
        let (opening, checkpoint) =
            (last(history, Kind::Opening).opening().unwrap(), last(history, Kind::Checkpoint));
        let (state, (mut residents, _)) =
            (checkpoint.full_checkpoint().unwrap(), checkpoint.register().unwrap());
        assert_eq!(
            (residents.players.len(), residents.profiles.len(), residents.banned.len()),
            (world.players, world.players, world.bans)
        );
        // A restore skips ticks and numbers by the time that has passed.
        (residents.last_body, residents.programme) = Default::default();
        (opening.after, state.lots, state.checkpoint.venue.clone(), residents)
    };
    let (mut expected, old) = (seen(theirs), History::in_folder(old).unwrap());
    let (last_tick, _) = expected.0;
    let stretch = old.stretches().unwrap().into_iter().rfind(|it| it.start.0 < last_tick).unwrap();
    let ended = old.replay_to(&stretch, last_tick).unwrap();
    let with_its_trail = |mut body: Body| {
        let before = *ended.world().body(body.id).unwrap();
        if stretch.rules().unwrap() >= Rules::Sixth {
            assert_eq!(body, before.at_rest());
            return before.carried_on();
        }
        bytemuck::bytes_of_mut(&mut body)[TRAIL].copy_from_slice(&bytemuck::bytes_of(&before)[TRAIL]);
        body
    };
    for (_, bodies) in &mut expected.1 {
        *bodies = Vec::from_iter(bodies.iter().copied().map(with_its_trail)).into();
    }
    // The releases before af424dcd kept no memos for players. From now on they are kept, if the world has rules.
    let mut ours = seen(ours);
    let kept_memos = expected.3.memos.loaded().is_some();
    // Every release kept a ticket's reward in its profile or with the last visit, and ours is on record instead.
    let [mut our_memos, mut their_memos] =
        [&ours.3.memos, &expected.3.memos].map(|it| serde_json::to_value(it).unwrap());
    for (body, profile) in &mut expected.3.profiles {
        assert!(!ours.3.memos.would_give(expected.3.players[body], std::mem::take(&mut profile.reward)));
    }
    for (player, visit) in their_memos["players"].as_object_mut().unwrap() {
        for reward in std::mem::take(visit["rewards"].as_array_mut().unwrap()) {
            let reward = serde_json::from_value(reward).unwrap();
            assert!(!ours.3.memos.would_give(PlayerId(player.parse().unwrap()), reward));
        }
    }
    // The releases' rules had been given them all.
    assert_eq!(our_memos["rewards"].take()["owed"], serde_json::json!({}));
    their_memos["rewards"].take();
    assert_eq!(ours.3.memos.loaded().is_some(), ended.show().state.is_some());
    if kept_memos {
        assert_eq!(our_memos, their_memos);
    }
    (ours.3.memos, expected.3.memos) = Default::default();
    assert_eq!(ours, expected);
    ended.world().digest()
}

/// Those of the last minute, of every player who is still in.
fn assert_keeps_answers(world: &Released, folder: &Path, through: Tick) {
    let (layout, mut remains) =
        (Config::load(&folder.join("show/cluster.toml")).unwrap().layout, Remains::default());
    for group in layout.shards().map(Group::Shard) {
        let replica = layout.replicas_of(group).next().unwrap();
        let mut disk =
            EngineDisk::open(&Files::real(), &folder.join(format!("show/parts/{replica}/log"))).unwrap();
        let snapshot = disk.durable_state().unwrap().snapshot.unwrap();
        remains.read(group, Some(&snapshot), &disk.read(snapshot.index + 1, usize::MAX).unwrap()).unwrap();
    }
    let inside = last(&folder.join("show/history"), Kind::Checkpoint).register().unwrap().0.players;
    let mut compared = 0;
    for line in expected(folder, "answers.jsonl").lines() {
        let told: serde_json::Value = serde_json::from_str(line).unwrap();
        let [body, number, tick] = ["body", "number", "tick"].map(|key| told[key].as_u64().unwrap());
        let (body, number, tick) = (BodyId(body as u32), InputNumber(number as u32), Tick(tick));
        if inside.contains_key(&body) && (world.last_stored - 59 * TICKS_PER_SECOND..=through).contains(&tick)
        {
            assert_eq!(remains.legacy.answered.answer(body, number), Some(Answer::Accepted(tick)), "{line}");
            compared += 1;
        }
    }
    assert!(compared > 2000, "only {compared} answers were compared");
}

fn assert_the_show_goes_on(world: &Released, folder: &Path) {
    let (_turn, up) = (take_turn(), Up::start(folder, 3));
    let ask = |call: &str| operate(&up.config, call).unwrap();
    for list in ["bans", "stewards", "barriers", "calls"] {
        assert_eq!(ask(list).trim(), expected(folder, &format!("{list}.txt")).trim());
    }
    assert!(ask("--token ../expected/ada.token find Zo").contains("Zoë"));
    let cues = ask("cues");
    for held in [
        r#"item 2 of 2, "The long one""#,
        "lights  red",
        r#"song  {"bpm":90}"#,
        "banner  hello",
        "encore  yes",
    ] {
        assert!(cues.contains(held), "{cues}");
    }
    let issuer = keys::ticket_issuer(&up.config).unwrap();
    assert_eq!(run(join(&up, &issuer, 7, "")).err().and_then(reason), Some(Reason::Banned));
    run(async {
        let (client, body) = up.join_as(38).await.unwrap();
        assert_eq!(body, world.body_of_player_38);
        act(&client).await;
    });
    up.stop(Signal::INT);
    assert!(succeed(folder, "replay show").contains(r#""mismatches":0"#));
}

fn assert_replays_to_its_own_digest(world: &Released) {
    let top = unpack_world(world);
    let said = expected(top.path(), "replay.txt");
    let (outcome, _) = said.split_once("times_real_time").unwrap();
    for line in ["replay show", "replay show --pieces 3"] {
        let replayed = succeed(top.path(), line);
        assert!(replayed.contains(outcome), "{replayed}");
    }
    assert!(succeed(top.path(), "replay show --calls").contains(&expected(top.path(), "replayed-calls.txt")));
}

fn assert_is_upgraded_whole(world: &Released) {
    let top = unpack_world(world);
    let (folder, ours, theirs) =
        (top.path(), top.path().join("show/history"), top.path().join("expected/upgraded"));
    let old = contents(&folder.join("show"));
    assert!(refusal(folder).contains("quayside upgrade") && contents(&folder.join("show")) == old);

    succeed(folder, "upgrade --data show --shards 3");
    let ended = assert_opens_as(world, &theirs, &ours, &ours);
    let exactly = |history| {
        let file = last(history, Kind::Checkpoint);
        assert!(file.full_checkpoint().unwrap().goes_on_from(ended));
        let mut residents = file.register().unwrap().0;
        // The memos have the rewards, and have been compared.
        residents.profiles.values_mut().for_each(|profile| profile.reward = 0);
        // No release noted the version in which a cue last changed.
        let mut programme = serde_json::to_value(&residents.programme).unwrap();
        let version = programme["sheet"]["version"].as_u64().unwrap();
        for posted in programme["sheet"]["posted"].as_array_mut().unwrap() {
            assert!(std::mem::replace(&mut posted["revised"], 0.into()).as_u64().unwrap() <= version);
        }
        let programme = serde_json::from_value(programme).unwrap();
        quayside_log::Residents { memos: Default::default(), programme, ..residents }
    };
    assert_eq!(exactly(&ours), exactly(&theirs));
    // Had an archive stored a segment without the log's hearing of that, any other bytes would seem another course.
    assert_eq!(last(&ours, Kind::Segment).link(), last(&theirs, Kind::Segment).link());
    assert_keeps_answers(world, folder, Tick(u64::MAX));
    assert_the_show_goes_on(world, folder);
}

fn assert_is_restored_whole(world: &Released) {
    let top = unpack_world(world);
    let folder = top.path();
    fs::rename(folder.join("show"), folder.join("lost")).unwrap();
    crate::worlds::copy(&folder.join("lost/keys"), &folder.join("show/keys"));
    succeed(folder, "restore --store lost/history --data show --older-key keep");
    assert_opens_as(
        world,
        &folder.join("expected/restored"),
        &folder.join("show/history"),
        &folder.join("lost/history"),
    );
    assert_keeps_answers(world, folder, world.last_stored);
    assert_the_show_goes_on(world, folder);
}

#[test]
fn a_world_of_d39c311a_replays_to_its_own_digest() {
    assert_replays_to_its_own_digest(&D39C311A);
}

#[test]
fn a_world_of_d39c311a_is_upgraded_whole() {
    assert_is_upgraded_whole(&D39C311A);
}

#[test]
fn a_world_of_d39c311a_is_restored_whole() {
    assert_is_restored_whole(&D39C311A);
}

#[test]
fn a_world_of_e473556d_replays_to_its_own_digest() {
    assert_replays_to_its_own_digest(&E473556D);
}

#[test]
fn a_world_of_e473556d_is_upgraded_whole() {
    assert_is_upgraded_whole(&E473556D);
}

#[test]
fn a_world_of_e473556d_is_restored_whole() {
    assert_is_restored_whole(&E473556D);
}

#[test]
fn a_world_of_af424dcd_replays_to_its_own_digest() {
    assert_replays_to_its_own_digest(&AF424DCD);
}

#[test]
fn a_world_of_af424dcd_is_upgraded_whole() {
    assert_is_upgraded_whole(&AF424DCD);
}

#[test]
fn a_world_of_af424dcd_is_restored_whole() {
    assert_is_restored_whole(&AF424DCD);
}
