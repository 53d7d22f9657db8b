use std::fs;
use std::io::Write;
use std::thread;
use std::time::Duration;

use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::address::{MachineId, ReplicaId};
use quayside_cluster::repair::{Report, Verdicts};
use quayside_host::config::{DEFAULT_STORE, Ports, Post, Size, Spare};
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::membership::{Found, Stamp};
use quayside_server::whereabouts::Whereabouts;

use super::folders::set_aside;
use super::mover::{Mover, Wishes};
use super::roster::LOOK_EVERY;
use super::*;
use crate::launcher::{Launcher, Supervisor};

#[path = "../../../store/src/tests/storage/mount.rs"]
mod mount;

/// Three machines in the zones a, b and c, and spares in these.
fn cluster(spares: &str) -> Config {
    let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
    let (mut config, zones) =
        (Config::new("cluster.toml".into(), size.layout()), ["a", "b", "c"].map(String::from));
    config.place_in_zones(size, Ports::on_hosts(&zones, 7000), &zones).unwrap();
    let spare = |(zone, number): (char, u16)| Spare {
        machine: MachineId(number),
        zone: Some(zone.into()),
        host: format!("spare{number}"),
        first_port: 7000,
    };
    Config { spares: spares.chars().zip(3..).map(spare).collect(), ..config }
}

/// Of a trusted replica, which may take replica 2 for dead, and have released it.
fn report(misses: bool) -> Report {
    let dead = Vec::from_iter(misses.then_some(ReplicaId(2)));
    let verdicts = Verdicts { released: dead.clone(), dead, lagging: Vec::new() };
    Report { is_trusted: true, is_stuck: false, verdicts }
}

/// After how many seconds a spare takes over from machine 2, which so many of each group miss, and what it then runs.
fn takes_over(mut config: Config, spare: usize, missing: u16) -> Option<(u64, Config)> {
    let answer = |post: &Post| Whereabouts {
        report: report(post.machine.0 < missing),
        covers: vec![ArchiveId(2)],
        ..Whereabouts::default()
    };
    let answers = config
        .parts
        .iter()
        .filter(|it| it.1.machine.0 < 2)
        .map(|(&part, post)| (part, answer(post)))
        .collect();
    let (mut mover, me) = (Mover::default(), config.spares[spare].clone());
    let after = (0..200).find(|&after| {
        mover.look(Duration::from_secs(after), &mut config, me.machine, &answers);
        !config.moves().posts.is_empty()
    });
    Some((after?, config))
}

#[test]
fn spares_take_turns_and_none_gives_a_zone_a_majority_or_acts_on_a_minoritys_word() {
    let turns = [0, 1, 2, 3].map(|spare| takes_over(cluster("adcc"), spare, 2).map(|it| it.0));
    assert_eq!(turns, [None, Some(70), Some(60), Some(65)]);
    assert!(takes_over(cluster("c"), 0, 1).is_none());
    let (_, config) = takes_over(cluster("c"), 0, 2).unwrap();
    let names = Vec::from_iter(config.parts_on(MachineId(3)).map(|part| part.to_string()));
    assert_eq!(names, ["control-2", "shard0-2", "director-2", "archive-2"]);
}

#[test]
fn a_spare_takes_a_lone_director_or_archive_only_on_a_majoritys_word_and_if_the_others_have_the_history() {
    let taken_with = |store: &str, silent: &[&str], witnesses: usize, answering: Option<&str>| {
        let mut config = Config { store: store.into(), ..cluster("d") };
        let mut mover = Mover::default();
        let silent = silent.iter().map(ToString::to_string).collect();
        let word = Whereabouts { is_ready: true, silent, ..Whereabouts::default() };
        let witnesses = config.layout.replicas_of(Group::Control).take(witnesses);
        let mut answers = Answers::from_iter(witnesses.map(|it| (it, word.clone())));
        answers.extend(answering.map(|it| (it.parse().unwrap(), Whereabouts::default())));
        let me = config.spares[0].clone();
        [0, 59, 60].map(|after| {
            mover.look(Duration::from_secs(after), &mut config, me.machine, &answers);
            Vec::from_iter(config.parts_on(me.machine).map(|it| it.to_string())).join(" ")
        })
    };
    assert_eq!(taken_with(DEFAULT_STORE, &["director-2", "archive-2"], 3, None), ["", "", "director-2"]);
    let taken = |silent, witnesses, answering| taken_with("/shared", silent, witnesses, answering);
    assert_eq!(taken(&["archive-2"], 2, None), ["", "", "archive-2"]);
    assert_eq!(taken(&["archive-2"], 1, None), ["", "", ""]);
    assert_eq!(taken(&["archive-2"], 3, Some("archive-2")), ["", "", ""]);
    assert_eq!(taken(&["director-1", "archive-1", "archive-2"], 3, None), ["", "", "director-1"]);
}

#[test]
fn an_archive_with_its_own_copy_is_taken_over_just_if_another_covers_it_with_a_replica_or_without() {
    for (has_replica, covered) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
        let mut config = Config { store: DEFAULT_STORE.into(), ..cluster("c") };
        let word = match has_replica {
            true => Whereabouts { report: report(true), ..Whereabouts::default() },
            false => {
                Whereabouts { is_ready: true, silent: vec!["archive-2".into()], ..Whereabouts::default() }
            }
        };
        let witnesses = config.layout.replicas_of(Group::Control).take(2);
        let mut answers = Answers::from_iter(witnesses.map(|it| (it, word.clone())));
        let covers = vec![ArchiveId(covered)];
        answers.insert(Address::Archive(ArchiveId(0)), Whereabouts { covers, ..Whereabouts::default() });
        let (mut mover, me) = (Mover::default(), config.spares[0].clone());
        for after in [0, 60] {
            mover.look(Duration::from_secs(after), &mut config, me.machine, &answers);
        }
        let is_taken = |name: &str| config.parts[&name.parse().unwrap()].machine == me.machine;
        assert_eq!((is_taken("control-2"), is_taken("archive-2")), (has_replica, covered == 2));
    }
}

/// Where nothing may be mounted, a file in the way stands in for the mount.
#[test]
fn a_spare_sets_aside_what_is_in_a_folder_that_cannot_be_moved() {
    let (mount, plain) =
        (mount::Mount::new("mount -t tmpfs -o size=1m tmpfs disk"), tempfile::tempdir().unwrap());
    fs::create_dir(plain.path().join("disk")).unwrap();
    fs::write(plain.path().join("aside"), "").unwrap();
    let mounted =
        mount.as_ref().inspect_err(|why| _ = writeln!(std::io::stderr(), "SKIPPED: cannot mount: {why}"));
    for top in mounted.map(|it| it.0.path()).into_iter().chain([plain.path()]) {
        let folder = top.join("disk");
        fs::create_dir(folder.join("lost+found")).unwrap();
        for log in ["first", "second"] {
            fs::create_dir(folder.join("log")).unwrap();
            fs::write(folder.join("log/entries"), log).unwrap();
            fs::write(folder.join("owner"), "control-2").unwrap();
            Stamp::new(Default::default()).write(&Files::real(), &folder).unwrap();
            set_aside(&folder, &top.join("aside")).unwrap();
            assert_eq!(Stamp::read(&folder).unwrap(), Found::Nothing);
        }
        let left = ["lost+found", "replaced", "replaced+"].map(|it| folder.join(it));
        assert_eq!(Files::real().list(&folder).unwrap(), left);
        let logs = [&left[1], &left[2]].map(|it| fs::read_to_string(it.join("log/entries")).unwrap());
        assert_eq!(logs, ["first", "second"]);
    }
}

#[test]
fn a_move_is_known_though_the_parts_settings_have_changed_since() {
    let (_, mut config) = takes_over(cluster("c"), 0, 2).unwrap();
    let answer = Whereabouts { moves: config.moves(), ..Whereabouts::default() };
    config.parts.values_mut().for_each(|post| post.threads = 7.try_into().ok());
    assert!(answer.knows(&config.moves()));
    assert!(!Whereabouts::default().knows(&config.moves()));
}

#[test]
fn a_replica_is_let_in_only_by_those_who_miss_the_old_one_and_know_of_the_move() {
    let (part, (_, mut config)) = ("control-2".parse().unwrap(), takes_over(cluster("c"), 0, 2).unwrap());
    let (mut answers, moves) = (Answers::new(), config.moves());
    let told = [("control-0", moves.clone()), ("control-1", Moves::default()), ("control-1", moves)];
    let is_pending = told.map(|(name, moves)| {
        answers.insert(
            name.parse().unwrap(),
            Whereabouts { moves, report: report(true), is_ready: true, ..Whereabouts::default() },
        );
        Mover::default().look(Duration::ZERO, &mut config, MachineId(3), &answers);
        config.parts[&part].is_pending
    });
    assert_eq!(is_pending, [true, true, false]);
}

#[test]
fn a_roster_goes_by_the_file_that_a_change_has_given_its_machine() {
    let top = tempfile::tempdir().unwrap();
    let home = Home(top.path().into());
    takes_over(cluster("c"), 0, 2).unwrap().1.moves().save(&home.0).unwrap();
    // The moves say nothing of parts at these addresses.
    let mut earlier = cluster("");
    earlier.parts.values_mut().for_each(|post| post.inner.insert_str(0, "earlier-"));
    let roster = Roster::watch(earlier.at_home(&home.0).unwrap(), MachineId(2));
    let later = Config { home: Some(home.0.clone()), ..cluster("") };
    let parts = Vec::from_iter(later.parts_on(MachineId(2)));
    let mut supervisor = Supervisor::new(Launcher::new("none".as_ref(), later, home.clone()), parts);
    let hears = |_| {
        thread::sleep(LOOK_EVERY / 10);
        roster.tend(&mut supervisor).contains(&"control-2 has moved to machine 3.".into())
    };
    assert!((0..1200).any(hears));
}

#[test]
fn rival_moves_end_the_same_in_any_order_and_a_copy_at_other_addresses_ignores_them() {
    let [one, other] = [0, 1].map(|spare| takes_over(cluster("cc"), spare, 2).unwrap().1.moves());
    for order in [[&one, &other], [&other, &one]] {
        let home = tempfile::tempdir().unwrap();
        order.iter().for_each(|moves| moves.save(home.path()).unwrap());
        assert_eq!(cluster("cc").at_home(home.path()).unwrap().moves(), other);
        let mut copy = cluster("");
        copy.parts.values_mut().for_each(|post| post.inner.insert_str(0, "trial-"));
        assert_eq!(copy.at_home(home.path()).unwrap().moves(), Moves::default());
    }
}

#[test]
fn an_operators_move_shuts_nobody_out_until_every_group_has_released_the_holder() {
    let (_, mut config) = takes_over(cluster("c"), 0, 2).unwrap();
    let mut look = |released: &[&str], running: &[&str]| {
        let answer =
            |name: &&str| Whereabouts { report: report(released.contains(name)), ..Whereabouts::default() };
        let answers = running.iter().map(|name| (name.parse().unwrap(), answer(name))).collect();
        let Wishes { excuses, may_start } =
            Mover::default().look(Duration::ZERO, &mut config, MachineId(3), &answers);
        (excuses.len(), may_start)
    };
    let all = ["control-0", "control-1", "shard0-0", "shard0-1"];
    assert_eq!(look(&[], &all[..3]), (0, false));
    assert_eq!(
        [look(&[], &all), look(&all[..3], &all), look(&all, &all)],
        [(2, false), (2, false), (2, true)]
    );
}

#[test]
fn a_replica_that_is_only_slow_never_goes_back_to_a_host_that_it_has_left() {
    let (mut config, part) = (cluster("cc"), "control-2".parse().unwrap());
    let verdicts = Verdicts { lagging: vec![ReplicaId(2)], released: vec![ReplicaId(2)], dead: Vec::new() };
    let answer = Whereabouts { report: Report { verdicts, ..report(false) }, ..Whereabouts::default() };
    let answers = config.layout.replicas_of(Group::Control).map(|it| (it, answer.clone())).collect();
    let holders = [3, 4, 3].map(|spare| {
        let mut mover = Mover::default();
        for after in [0, 100] {
            mover.look(Duration::from_secs(after), &mut config, MachineId(spare), &answers);
        }
        config.parts[&part].machine.0
    });
    assert_eq!(holders, [3, 4, 4]);
}
