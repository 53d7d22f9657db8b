//! A supervisor is killed after each of its writes for a change, and starts again.

use std::collections::BTreeMap;
use std::fs;

use quayside_cluster::protocol::lineage::{Lineage, StartId, WorldId};
use quayside_host::config::{Epoch, Ports, Size};
use quayside_host::membership::Stamp;

use super::*;
use crate::change::decision::Ballot;
use crate::change::orders::Change;

type Write = (&'static str, fn(&Home));

const UNTIL_IT_IS_READY: [Write; 8] = [
    ("nothing", |_| {}),
    ("the staging folder", |home| {
        let config = Config::new(home.config(), Size::for_this_computer(3, 100).layout());
        Staging::of(home).begin(home, &config, true).unwrap()
    }),
    ("a draft of the ledger", |home| fs::write(home.changes().join("ledger.json#1"), "{").unwrap()),
    ("the open change", open),
    ("the staged files", |home| furnish(&Staging::of(home).0, 2)),
    ("the halt marker", |home| fs::write(home.halt_marker(), []).unwrap()),
    ("a view of a log", |home| fs::create_dir(Staging::of(home).new_view().unwrap()).unwrap()),
    ("its promise", |home| mark(home, Ballot::get_ready)),
];

const CLOSING: [Write; 3] = [
    ("the marker's removal", |home| fs::remove_file(home.halt_marker()).unwrap()),
    ("the ended change", |home| amend(home, |it| it.ended.extend(it.open.take()))),
    ("some of the discarding", |home| fs::remove_dir_all(Staging::of(home).keys()).unwrap()),
];

const GOING: [Write; 5] = [
    ("the outcome", |home| mark(home, |it| it.learn(Some(Outcome::Go)))),
    ("the old disks' new name", |home| fs::rename(home.disks(), home.0.join("parts.generation-1")).unwrap()),
    ("the new disks", |home| fs::rename(Staging::of(home).0.disks(), home.disks()).unwrap()),
    ("a key", |home| fs::write(key(home), "2").unwrap()),
    ("the file", |home| fs::write(home.config(), "2").unwrap()),
];

fn key(home: &Home) -> PathBuf {
    home.0.join("keys/control-0.pem")
}

/// Writes a disk, a key and a file, each of which names the generation.
fn furnish(home: &Home, generation: u32) {
    let disk = home.disks().join("control-0");
    [&disk, &home.0.join("keys")].iter().for_each(|it| fs::create_dir_all(it).unwrap());
    let lineage = Lineage::of_generation(WorldId(1), generation, StartId(1));
    Stamp::new(lineage).write(&Files::real(), &disk).unwrap();
    [key(home), home.config()].iter().for_each(|it| fs::write(it, generation.to_string()).unwrap());
}

fn amend(home: &Home, amend: impl FnOnce(&mut Ledger)) {
    Ledger::load(home).unwrap().amend(home, amend).unwrap()
}

fn mark(home: &Home, mark: impl FnOnce(&mut Ballot)) {
    amend(home, |it| mark(&mut it.open.as_mut().unwrap().ballot))
}

fn open(home: &Home) {
    let (what, program, longest_stop) = Default::default();
    let change = Change {
        id: 1,
        what,
        switches: true,
        program,
        voters: BTreeMap::new(),
        longest_stop,
        epoch: Epoch(5),
    };
    let (ballot, keys) = (Ballot { is_needed: true, ..Ballot::default() }, home.0.join("keys"));
    let entry = Entry { change, ballot, keys, programs: None, halted: None, stop: None, is_measured: false };
    amend(home, |it| it.open = Some(entry))
}

/// `voted` is what the voters tell a machine that is ready.
fn kill_after_each(writes: &[Write], voted: Outcome) {
    let mut untidy = Vec::new();
    for (last, (what, _)) in writes.iter().enumerate() {
        let top = tempfile::tempdir().unwrap();
        let home = Home(top.path().into());
        furnish(&home, 1);
        // With `up`, the operator's draft is in the same folder, and may hold the only key of a new authority.
        let draft = Draft::beside(&home.config()).keys();
        fs::create_dir_all(&draft).unwrap();
        writes[..=last].iter().for_each(|(_, write)| write(&home));

        Agent::recover(&home, &home.config()).unwrap();
        if Ledger::load(&home).unwrap().open.is_some() {
            mark(&home, Ballot::give_up);
            mark(&home, |it| it.learn(Some(voted)));
            carry_out(&mut Ledger::load(&home).unwrap(), &home, &home.config()).unwrap();
        }

        let goes = voted == Outcome::Go && last + 1 >= UNTIL_IT_IS_READY.len();
        let stamped =
            |disks| Stamp::lineage_in(&home.0.join(disks).join("control-0")).map(|it| it.generation);
        let named = |file| fs::read_to_string(file).unwrap().parse().ok();
        let found = [stamped("parts"), named(key(&home)), named(home.config())];
        assert_eq!(found, [Some(1 + u32::from(goes)); 3], "killed after {what}");
        assert_eq!(stamped("parts.generation-1"), goes.then_some(1), "killed after {what}");
        assert!(draft.exists(), "killed after {what}");
        let left = Files::real().list(&home.changes()).unwrap();
        if !left.iter().all(|it| it.ends_with("draft") || it.ends_with("ledger.json")) {
            untidy.push(what);
        }
    }
    assert!(untidy.is_empty(), "something of the change stays for good if it is killed after {untidy:?}");
}

#[test]
fn a_machine_that_is_killed_after_any_write_of_a_switch_has_one_generation_and_nothing_staged() {
    kill_after_each(&[&UNTIL_IT_IS_READY[..], &GOING, &CLOSING].concat(), Outcome::Go);
}

#[test]
fn a_machine_that_is_killed_while_it_goes_back_has_one_generation_and_nothing_staged() {
    kill_after_each(&[&UNTIL_IT_IS_READY[..], &CLOSING].concat(), Outcome::Back);
}

#[test]
fn a_damaged_ledger_keeps_a_machine_down_only_in_a_switch() {
    for (writes, starts) in [(1, true), (UNTIL_IT_IS_READY.len(), false)] {
        let top = tempfile::tempdir().unwrap();
        let home = Home(top.path().into());
        furnish(&home, 1);
        UNTIL_IT_IS_READY[..writes].iter().for_each(|(_, write)| write(&home));
        Files::real().write_from(&home.changes().join("ledger.json"), 0, b"{\"open\": nu").unwrap();
        let recovered = Agent::recover(&home, &home.config());
        assert_eq!(home.changes().join("ledger.json.damaged").exists(), starts);
        match recovered {
            Ok(program) => assert!(starts && program.is_none() && Ledger::load(&home).is_ok()),
            Err(why) => assert!(!starts && why.to_string().contains("parts as it is"), "{why}"),
        }
        assert_eq!(Stamp::lineage_in(&home.disks().join("control-0")).unwrap().generation, 1);
    }
}

#[test]
fn a_change_that_the_disk_refuses_after_the_vote_ends_no_supervisor_and_is_made_once_it_can_be() {
    let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(3, 100));
    let (home, staging) = (Home(top.path().into()), Staging::of(&Home(top.path().into())));
    let mut config = Config::new(home.config(), size.layout());
    config.place(size, Ports::local()).unwrap();
    config.save().and_then(|()| quayside_host::keys::make_missing(&config)).unwrap();
    staging.begin(&home, &config, false).unwrap();
    Config { path: staging.0.config(), capacity: Some(20), ..config.clone() }.save().unwrap();
    staging.put("keys/new.key".as_ref(), 0, b"new").unwrap();
    open(&home);
    amend(&home, |it| it.open.as_mut().unwrap().change.switches = false);
    mark(&home, |it| it.learn(Some(Outcome::Go)));
    // No file can take a folder's place.
    let obstacle = config.keys_folder().join("new.key");
    fs::create_dir(&obstacle).unwrap();

    assert_eq!(Agent::recover(&home, &home.config()).unwrap(), None);
    let mut launcher = Launcher::new("none".as_ref(), config, home);
    let mut agent = Agent::start(&mut launcher, None, "test", false).unwrap();
    assert!(matches!(agent.tend(&mut launcher).unwrap(), Turn::CarryOn));
    assert!(agent.is_changing() && launcher.config.capacity.is_none());

    fs::remove_dir(obstacle).unwrap();
    agent.failed = None;
    assert!(matches!(agent.tend(&mut launcher).unwrap(), Turn::Refiled));
    assert!(!agent.is_changing() && launcher.config.capacity == Some(20));
}

#[test]
fn an_unfinished_switch_is_dropped_once_a_later_generation_has_been_carried_to_its_machine() {
    for (outcome, in_the_file, in_the_folders, is_dropped) in [
        (None, 6, 0, true),
        (Some(Outcome::Go), 6, 6, true),
        (Some(Outcome::Go), 4, 6, true),
        (None, 5, 0, false),
    ] {
        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(3, 100));
        let home = Home(top.path().into());
        furnish(&home, 1);
        UNTIL_IT_IS_READY.iter().for_each(|(_, write)| write(&home));
        mark(&home, |it| it.learn(outcome));

        furnish(&home, 3);
        let mut config = Config { epoch: Epoch(in_the_file), ..Config::new(home.config(), size.layout()) };
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        config.save().unwrap();
        Config { epoch: Epoch(in_the_folders), ..config.clone() }
            .moves()
            .save(&home.disks().join("control-0"))
            .unwrap();

        Agent::recover(&home, &home.config()).unwrap();
        assert_eq!(Ledger::load(&home).unwrap().open.is_none(), is_dropped);
        assert_eq!(Staging::of(&home).0.0.exists(), !is_dropped);
        assert_eq!(Stamp::lineage_in(&home.disks().join("control-0")).unwrap().generation, 3);
        assert_eq!(Config::load(&home.config()).unwrap(), config);
    }
}
