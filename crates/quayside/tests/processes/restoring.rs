//! `restore` reads every copy that it is given, gives up no stored tick unasked, and says only what it has checked.

use std::fs;
use std::path::Path;

use quayside_cluster::protocol::address::MachineId;
use quayside_host::Config;
use quayside_host::config::{Ports, Size, Spare};
use quayside_host::membership::{Found, Stamp};
use quayside_log::Residents;
use quayside_operations::launcher::Signal;
use quayside_store::archive::{History, Kind, Unpacked};
use quayside_wire::{Reason, TicketIssuer};
use quayside_world::Tick;
use serde_json::Value;

use crate::generations::{succeed, unpack};
use crate::operator::operate;
use crate::released::unpacked;
use crate::up::Up;
use crate::worlds::{archived, contents, copy};
use crate::{quayside, take_turn, wait_until};

/// The world of [`unpacked`] is stored up to here, and has a checkpoint there.
const LAST: u64 = 4500;

fn summary(said: &str) -> Value {
    serde_json::from_str(said.lines().last().unwrap()).unwrap()
}

/// What it prints, and then its error.
fn refused(folder: &Path, line: &str) -> [String; 2] {
    let output = quayside(folder, line);
    assert_eq!(output.status.code(), Some(2), "{line}: {output:?}");
    [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap())
}

fn lose(store: &Path, kind: Kind, is_lost: impl Fn(u64) -> bool) {
    let ticks = History::in_folder(store).unwrap().ticks(kind).unwrap().into_iter().map(|it| it.0);
    ticks.filter(|it| is_lost(it.0)).for_each(|it| fs::remove_file(store.join(kind.name(it))).unwrap());
}

fn rot(store: &Path, kind: Kind, tick: u64) {
    let file = store.join(kind.name(Tick(tick)));
    let mut bytes = fs::read(&file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 0x55;
    fs::write(file, bytes).unwrap();
}

/// The tick of the last generation's opening, with its bodies' bytes and its register, without what a restore's time decides.
fn opened(store: &Path) -> (u64, (Vec<u8>, Residents)) {
    let history = History::in_folder(store).unwrap();
    let tick = history.ticks(Kind::Opening).unwrap().pop().unwrap().0;
    let (mut residents, _) = history.read(Kind::Checkpoint, tick, Unpacked::register).unwrap();
    residents.programme = Default::default();
    let lots = history.checkpoint(tick).unwrap().lots;
    (tick.0, (lots.iter().flat_map(|(_, bodies)| bytemuck::cast_slice(bodies).to_vec()).collect(), residents))
}

/// Restores with the world's own keys, so that two restores can be compared.
fn restore(folder: &Path, name: &str, options: &str) -> String {
    copy(&folder.join("show/keys"), &folder.join(name).join("keys"));
    succeed(folder, &format!("restore --data {name} --older-key keep {options}"))
}

#[test]
fn copies_that_each_lack_something_restore_as_the_whole_history_does_and_the_first_is_mended_if_it_is_taken_over()
 {
    let top = unpacked();
    let (folder, [behind, holed]) = (top.path(), ["behind", "holed"].map(|it| top.path().join(it)));
    restore(folder, "whole", "--store show/history");
    [&behind, &holed].iter().for_each(|it| copy(&folder.join("show/history"), it));
    [Kind::Segment, Kind::Checkpoint].into_iter().for_each(|kind| lose(&behind, kind, |tick| tick > 4020));
    rot(&behind, Kind::Segment, 1800);
    lose(&holed, Kind::Segment, |tick| tick == 2400);
    rot(&holed, Kind::Checkpoint, 1500);

    for (name, option, store) in [("trial", "", "trial/history"), ("heir", " --take-over", "behind")] {
        let said = restore(folder, name, &format!("--store behind --store holed{option}"));
        assert!(said.contains(&format!("The history is whole up to tick {LAST}.")), "{said}");
        assert!(opened(&folder.join(store)).1 == opened(&folder.join("whole/history")).1);
        assert!(!succeed(folder, &format!("replay {store}")).contains("damaged"));
    }
}

#[test]
fn copies_of_different_worlds_or_of_courses_that_have_parted_are_not_read_as_one() {
    let top = unpacked();
    let folder = top.path();
    unpack(crate::generations::PIT, &folder.join("other"));
    let [_, error] = refused(folder, "restore --store show --store other/show --data new");
    assert!(error.contains("copies 1 and 2 hold different worlds"), "{error}");

    copy(&folder.join("show/history"), &folder.join("backup"));
    [Kind::Segment, Kind::Checkpoint]
        .into_iter()
        .for_each(|kind| lose(&folder.join("backup"), kind, |tick| tick > 4020));
    restore(folder, "drill", "--store backup");
    let [_, error] = refused(folder, "restore --store show --store drill --data new");
    assert!(error.contains("went different ways after tick 4020"), "{error}");
}

#[test]
fn stored_ticks_are_given_up_only_with_the_option_that_the_refusal_names() {
    let top = unpacked();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    lose(&store, Kind::Checkpoint, |tick| tick > 4200);
    rot(&store, Kind::Segment, 4320);
    let (before, line) = (contents(&store), "restore --store show/history --data new --take-over");
    for too_little in ["", " --accept-loss 4261"] {
        let [said, error] = refused(folder, &format!("{line}{too_little}"));
        assert!(
            error.contains("`--accept-loss 4260`") && summary(&said)["accept_loss"] == 4260,
            "{said}{error}"
        );
        assert!(contents(&store) == before && !folder.join("new/parts").exists());
    }
    copy(&store, &folder.join("twin"));
    let line = format!("{line} --store twin --accept-loss 0");
    let said = succeed(folder, &line);
    assert!(summary(&said)["whole_through"] == 4260 && said.contains("after tick 4260 (20"), "{said}");

    fs::remove_dir_all(folder.join("new")).unwrap();
    assert_eq!(summary(&succeed(folder, &line))["whole_through"], 4260, "when it is run again");
}

#[test]
fn an_earlier_releases_copies_are_called_whole_only_if_all_three_are_given() {
    let top = unpacked();
    let folder = top.path();
    let mut config = Config::load(&folder.join("show/cluster.toml")).unwrap();
    for post in config.parts.values_mut() {
        post.inner = post.inner.replace("127.0.0.1", &format!("127.0.0.{}", 1 + post.machine.0));
    }
    config.save().unwrap();
    ["second", "third"].iter().for_each(|it| copy(&folder.join("show/history"), &folder.join(it)));

    for (count, other) in [(1, "show"), (2, "second")] {
        let line = format!("restore --store show/history --store {other} --data new{count}");
        let [said, error] = refused(folder, &line);
        assert!(
            error.contains(&format!("only {count} of the 3")) && summary(&said)["accept_loss"] == LAST,
            "{error}"
        );
        let said = succeed(folder, &format!("{line} --accept-loss {LAST}"));
        assert!(!said.contains("is whole") && said.contains(&format!("only {count} of the 3")), "{said}");
        assert!(summary(&said)["flaw"].is_string());
    }
    fs::create_dir(folder.join("carried")).unwrap();
    fs::copy(folder.join("show/cluster.toml"), folder.join("carried/cluster.toml")).unwrap();
    let [_, error] = refused(folder, "restore --store second --data carried");
    assert!(error.contains("only 1 of the 3"), "{error}");
    let said = succeed(folder, "restore --store show/history --store second --store third --data all");
    assert!(said.contains("The history is whole") && summary(&said)["flaw"].is_null(), "{said}");
}

#[test]
fn restores_from_two_branches_of_one_store_share_no_tick_and_no_generation() {
    let top = unpacked();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    // A copy of the cluster has opened a branch at the end of history.
    let fields = format!(
        r#""line":{{"first":"root","forks":[[{LAST},"00000000000000b0"]]}},"after":{LAST},"generation":1,"cluster":7,"standing":"copy"}}"#
    );
    let record = format!(r#"{{"sum":"{:08x}",{fields}"#, quayside_world::fnv1a(fields.as_bytes()));
    fs::create_dir(store.join("branches")).unwrap();
    fs::write(store.join("branches/00000000000000b0.json"), record).unwrap();

    let opened = [("root", " --take-over"), ("00000000000000b0", " --take-over"), ("root", "")].map(
        |(branch, option)| {
            let name = format!("{branch}{}", option.trim());
            let said = restore(folder, &name, &format!("--store show/history --branch {branch}{option}"));
            let lineage = Stamp::lineage_in(&folder.join(name).join("parts/control-0")).unwrap();
            (lineage.generation, summary(&said)["opens_after"].as_u64().unwrap())
        },
    );
    let month = 30 * 24 * 3600 * 30;
    assert!(
        opened.is_sorted_by(|earlier, later| earlier.0 < later.0 && earlier.1 + month < later.1),
        "{opened:?}"
    );
}

#[test]
fn a_generations_only_checkpoint_is_computed_again_if_it_has_rotted() {
    let top = unpacked();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    succeed(folder, "upgrade --data show");
    restore(folder, "sound", "--store show/history");
    rot(&store, Kind::Checkpoint, opened(&store).0);
    let said = restore(folder, "new", "--store show/history");
    assert!(said.contains("The history is whole"), "{said}");
    assert_eq!(opened(&folder.join("new/history")).1, opened(&folder.join("sound/history")).1);
    succeed(folder, "replay new");
}

#[test]
fn a_history_is_not_called_whole_if_an_older_generation_has_lost_a_segment_or_has_one_that_is_rotten() {
    let top = unpacked();
    let (folder, store) = (top.path(), top.path().join("show/history"));
    succeed(folder, "upgrade --data show");
    copy(&store, &folder.join("rotten"));
    rot(&folder.join("rotten"), Kind::Segment, 1800);
    lose(&store, Kind::Segment, |tick| tick == 1800);
    for (nth, options) in
        ["show/history", "rotten", "show/history --take-over", "rotten --take-over"].iter().enumerate()
    {
        let said = succeed(folder, &format!("restore --data new{nth} --store {options}"));
        assert!(
            said.contains("Older history cannot be replayed") && !said.contains("history is whole"),
            "{said}"
        );
        assert!(summary(&said)["passed_over"].as_str().unwrap().contains("1800.bin"));
    }
}

#[test]
fn a_store_with_nothing_but_checkpoints_is_restored_from_the_last() {
    let top = unpacked();
    let folder = top.path();
    restore(folder, "whole", "--store show/history");
    copy(&folder.join("show/history/checkpoints"), &folder.join("bare/checkpoints"));
    let said = restore(folder, "new", "--store bare");
    assert!(
        said.contains("Older history cannot be replayed") && summary(&said)["whole_through"] == LAST,
        "{said}"
    );
    assert!(opened(&folder.join("new/history")).1 == opened(&folder.join("whole/history")).1);
}

#[test]
fn a_ban_that_the_store_lacks_is_kept_from_a_control_replicas_disk_that_is_left() {
    let top = unpacked();
    let (folder, store) = (top.path(), top.path().join("store"));
    let calls = succeed(folder, "replay show --calls");
    restore(folder, "whole", "--store show/history");
    let banned_in = |name: &str| opened(&folder.join(name).join("history")).1.1.banned;
    let tick = banned_in("whole").values().map(|call| call.tick.0).max().unwrap();
    let ban =
        calls.lines().find(|it| it.starts_with(&format!("tick {tick} ")) && it.contains(": ban ")).unwrap();
    fs::rename(folder.join("show/history"), &store).unwrap();
    [Kind::Segment, Kind::Checkpoint].into_iter().for_each(|kind| lose(&store, kind, |it| it >= tick));
    copy(&folder.join("show/parts/control-1"), &folder.join("left/control-1"));

    let before = contents(&folder.join("left"));
    let said = succeed(folder, "restore --store store --data new --old-parts left");
    let (kept, undone) = said.split_once("are undone:").expect(&said);
    assert!(
        kept.contains(ban) && !undone.contains(ban) && contents(&folder.join("left")) == before,
        "{said}"
    );
    let later_calls = calls.lines().skip_while(|&it| it != ban).filter(|it| !kept.contains(it));
    let later_calls = Vec::from_iter(later_calls.filter(|it| it.starts_with("tick ")));
    assert!(!later_calls.is_empty() && later_calls.iter().all(|it| undone.contains(it)), "{calls}{said}");
    assert_eq!(banned_in("new"), banned_in("whole"));
    let [_, error] = refused(folder, "restore --store store --data other --old-parts left/control-1");
    assert!(error.contains("holds no part's folder"), "{error}");
}

#[test]
fn keys_that_are_put_in_place_after_a_restore_bring_back_no_ticket_key_that_was_put_away() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (lost, heir) = (top.path().join("lost"), top.path().join("heir"));
    fs::create_dir(&lost).unwrap();
    let up = Up::start(&lost, 2);
    fs::write(lost.join("new.pub"), TicketIssuer::from_secret([2; 32]).checker().to_pem()).unwrap();
    let said = operate(&up.config, "ticket-keys ../new.pub").unwrap();
    let tick = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
    wait_until("it is in history", || archived(&up.config) > tick);
    up.stop(Signal::INT);
    succeed(top.path(), "restore --store lost/show/history --data heir/show");
    fs::remove_dir_all(heir.join("show/keys")).unwrap();
    copy(&lost.join("show/keys"), &heir.join("show/keys"));

    // It signs its tickets with the key in its folder.
    let up = Up::start(&heir, 2);
    let join = || crate::generations::run(up.join_as(7)).map(drop);
    assert!(join().err().and_then(crate::stewards::reason) == Some(Reason::BadTicket), "the old key holds");
    operate(&up.config, "ticket-keys keys/tickets.pub").unwrap();
    join().unwrap();
    up.stop(Signal::INT);
}

#[test]
fn after_a_clean_stop_the_store_has_the_last_input_that_was_accepted() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 2);
    let accepted = crate::generations::run(async { crate::up::act(&up.join_as(7).await.unwrap().0).await });
    up.stop(Signal::INT);
    let said = succeed(top.path(), "restore --store show/history --data new");
    assert!(summary(&said)["whole_through"].as_u64() >= Some(accepted.0), "{said}");
}

#[test]
fn a_folder_that_has_lost_its_stamp_is_not_taken_for_one_of_the_first_format() {
    let top = unpacked();
    succeed(top.path(), "upgrade --data show");
    unpack(crate::generations::OLD_WORLD, &top.path().join("first"));
    for part in ["control-0", "shard0-1", "archive-2"] {
        let folder = top.path().join("show/parts").join(part);
        fs::remove_file(folder.join("world")).unwrap();
        assert_eq!(Stamp::read(&folder).unwrap(), Found::Nothing, "{part}");
        assert!(Stamp::is_of_first_format(&top.path().join("first/show/parts").join(part)), "{part}");
    }
}

#[test]
fn a_restore_from_an_old_file_ends_all_moves_though_the_operators_clock_is_behind() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let size = Size { nodes: 2, gates: 1, gate_threads: Some(1), shards: 1, machines: 3 };
    let mut lost = Config::new(top.path().join("show/cluster.toml"), size.layout());
    lost.place(size, Ports::local()).unwrap();
    let old = Config { path: top.path().join("new/cluster.toml"), ..lost.clone() };
    // The last switch was a day ahead of this computer's clock.
    lost.epoch.0 = lost.epoch.next().0 + 86_400_000;
    for config in [&lost, &old] {
        fs::create_dir(config.beside("")).unwrap();
        config.save().unwrap();
    }
    let up = Up::start(top.path(), 2);
    wait_until("history has begun", || archived(&up.config) > Tick::OPENING);
    up.stop(Signal::INT);
    let spare = Spare { machine: MachineId(3), zone: None, host: "127.0.0.1".into(), first_port: 7005 };
    lost.move_to("control-2".parse().unwrap(), &spare).unwrap();
    assert!(!lost.moves().posts.is_empty());

    succeed(top.path(), "restore --store show/history --data new");
    let mut restored = Config::load(&old.path).unwrap();
    restored.follow(&lost.moves());
    assert!(restored.epoch > lost.epoch && restored.moves().posts.is_empty(), "the lost world's moves count");
}

/// A trial whose file keeps more has raised the store's record, and its fork is mended with this command.
#[test]
fn to_claim_a_branch_tells_the_store_what_to_keep_as_any_claim_does() {
    let top = unpacked();
    let (folder, store) = (top.path(), top.path().join("store"));
    fs::rename(folder.join("show/history"), &store).unwrap();
    History::in_folder(&store).unwrap().agree_to(Default::default()).unwrap();
    let mut config = Config::load(&folder.join("show/cluster.toml")).unwrap();
    (config.store, config.history) =
        (store.display().to_string(), serde_json::from_str(r#"{"keep_for": "1h"}"#).unwrap());
    config.save().unwrap();
    let is_recorded =
        || fs::read_to_string(store.join("retention.json")).unwrap().contains(r#""keep_for":""#);
    assert!(!is_recorded());
    succeed(folder, "claim --config show/cluster.toml --branch root");
    assert!(is_recorded());
}
