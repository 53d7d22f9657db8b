use quayside_host::config::{Ports, Post, Size, Spare};

use super::*;

fn cluster(gates: u16, nodes: u16) -> Config {
    let size = Size { nodes, gates, gate_threads: None, shards: 1, machines: 3 };
    let mut config = Config::new("cluster.toml".into(), size.layout());
    config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
    config
}

fn post<'a>(config: &'a mut Config, part: &str) -> &'a mut Post {
    config.parts.get_mut(&part.parse().unwrap()).unwrap()
}

fn plan(old: &Config, outdated: &[&str], edit: impl FnOnce(&mut Config)) -> Plan {
    try_plan(old, outdated, edit).unwrap()
}

fn try_plan(old: &Config, outdated: &[&str], edit: impl FnOnce(&mut Config)) -> Result<Plan, Misuse> {
    let mut new = old.clone();
    edit(&mut new);
    plan_from([old; 3], outdated, new)
}

/// Each of the three machines has a file of its own.
fn plan_from(files: [&Config; 3], outdated: &[&str], new: Config) -> Result<Plan, Misuse> {
    let build = Build::this("", String::new());
    let describe = |machine, old: &Config| Description {
        build: build.clone(),
        config: toml::to_string(old).unwrap(),
        running: names(old.parts_on(machine)),
        outdated: outdated.iter().map(ToString::to_string).collect(),
        data: "data".into(),
        programs: Vec::new(),
        accepts_programs: false,
        authority: String::new(),
        ticket_key: None,
    };
    let found =
        (0..).map(MachineId).zip(files).map(|(machine, file)| (machine, describe(machine, file))).collect();
    Plan::new(&found, new, &build, false)
}

fn names(parts: impl IntoIterator<Item = Address>) -> Vec<String> {
    parts.into_iter().map(|part| part.to_string()).collect()
}

#[test]
fn a_cluster_that_is_as_its_file_says_has_nothing_restarted() {
    let plan = plan(&cluster(1, 1), &[], |_| {});
    assert!(plan.differences.is_empty() && plan.restarts.is_empty() && !plan.switches);
}

#[test]
fn a_setting_that_one_machine_has_already_restarts_the_parts_of_the_others() {
    let old = cluster(3, 3);
    let new = Config { capacity: Some(9), ..old.clone() };
    for repaired in 0..3 {
        let files = [0, 1, 2].map(|it| if it == repaired { &new } else { &old });
        let plan = plan_from(files, &[], new.clone()).unwrap();
        let elsewhere = old.parts.iter().filter(|(_, post)| post.machine != MachineId(repaired));
        assert_eq!(names(plan.restarts), names(elsewhere.map(|it| *it.0)));
        assert!(plan.differences[0].starts_with("new settings for"), "{:?}", plan.differences);
    }
}

#[test]
fn a_file_that_differs_only_in_another_machines_parts_is_replaced() {
    let old = cluster(3, 6);
    let mut new = old.clone();
    let gone = new.parts.remove(&"sim-0".parse().unwrap()).unwrap().machine.0;
    let plan = plan_from([0, 1, 2].map(|it| if it == gone { &new } else { &old }), &[], new.clone()).unwrap();
    let others = (0..3).filter(|&it| it != gone).map(|it| format!("the file of machine {it}"));
    assert_eq!(plan.differences, Vec::from_iter(others));
    assert!(plan.restarts.is_empty() && !plan.switches);
}

#[test]
fn a_machine_that_has_yet_to_hear_of_a_move_has_the_same_file() {
    let (old, part) = (cluster(2, 4), "sim-3".parse().unwrap());
    let mut new = old.clone();
    let moved = post(&mut new, "sim-3");
    moved.replaces.push(std::mem::replace(&mut moved.inner, "d:9000".into()));
    assert!(says_the_same(&old, &new) && says_the_same(&new, &old));
    new.parts.remove(&part);
    assert!(!says_the_same(&old, &new));
}

#[test]
fn another_store_is_refused_though_one_machine_has_it_already() {
    let old = cluster(3, 3);
    let new = Config { store: "s3://bucket/other".into(), ..old.clone() };
    for repaired in 0..3 {
        let plan = plan_from([0, 1, 2].map(|it| if it == repaired { &new } else { &old }), &[], new.clone());
        assert!(plan.is_err_and(|why| why.to_string().contains("moves no history")));
    }
}

#[test]
fn a_setting_for_all_restarts_once_each_part_that_stays_where_it_is() {
    let old = cluster(2, 4);
    let plan = plan(&old, &[], |new| {
        new.capacity = Some(9);
        let gone = new.parts.remove(&"sim-0".parse().unwrap()).unwrap();
        new.parts.insert("sim-9".parse().unwrap(), gone);
        let moved = post(new, "sim-1");
        moved.machine = MachineId((moved.machine.0 + 1) % 3);
    });
    assert!(!plan.switches);
    assert_eq!(names(plan.newcomers()), ["sim-1", "sim-9"]);
    let mut stay = names(old.parts.into_keys());
    stay.retain(|it| it != "sim-0" && it != "sim-1");
    assert_eq!(names(plan.restarts_in_turn().map(|it| it.0)), stay);
}

#[test]
fn a_part_is_at_its_old_address_until_its_own_turn_is_over() {
    let plan = plan(&cluster(2, 3), &[], |new| {
        post(new, "gate-0").monitor = Some("new:1".into());
        post(new, "gate-1").monitor = Some("new:2".into());
    });
    let at_new_addresses = |config: Config| {
        names(config.parts.into_iter().filter(|(part, is)| *is != plan.old.parts[part]).map(|it| it.0))
    };
    let turns = plan.restarts_in_turn().map(|(part, it)| format!("{part} after {:?}", at_new_addresses(it)));
    assert_eq!(Vec::from_iter(turns), ["gate-0 after []", r#"gate-1 after ["gate-0"]"#]);
}

#[test]
fn a_restart_that_no_other_part_could_cover_takes_a_switch() {
    let mut unmonitored = cluster(3, 3);
    post(&mut unmonitored, "gate-2").monitor = None;
    for (old, alone) in [(cluster(1, 3), "gate-0"), (cluster(2, 1), "sim-0"), (unmonitored, "gate-2")] {
        let Plan { switches, differences, .. } = plan(&old, &[], |new| new.capacity = Some(9));
        assert!(switches && differences[1].starts_with(&format!("restart {alone} with")), "{differences:?}");
    }
}

#[test]
fn an_only_gate_takes_no_switch_if_it_is_left_alone_or_another_comes_first() {
    let old = cluster(1, 3);
    assert!(!plan(&old, &[], |new| post(new, "sim-0").monitor = Some("new:1".into())).switches);
    let with_another = plan(&old, &[], |new| {
        let (inner, public, monitor) = ("new:2".into(), Some("new:1".into()), Some("new:3".into()));
        let gate = Post { inner, public, monitor, ..post(new, "gate-0").clone() };
        new.parts.insert("gate-1".parse().unwrap(), gate);
        new.capacity = Some(9);
    });
    assert!(!with_another.switches);
}

fn move_on(config: &mut Config, part: &str) {
    let moved = post(config, part);
    moved.machine = MachineId((moved.machine.0 + 1) % 3);
}

#[test]
fn parts_that_leave_none_of_their_kind_in_place_take_a_switch() {
    for (old, moved, switches) in [
        (cluster(2, 1), &["sim-0"][..], true),
        (cluster(2, 2), &["sim-0", "sim-1"], true),
        (cluster(1, 2), &["gate-0"], true),
        (cluster(2, 2), &["sim-0", "gate-0"], false),
    ] {
        let plan = plan(&old, &[], |new| moved.iter().for_each(|it| move_on(new, it)));
        assert_eq!(plan.switches, switches, "{:?}", plan.differences);
    }
    let renamed = plan(&cluster(2, 1), &[], |new| {
        let gone = new.parts.remove(&"sim-0".parse().unwrap()).unwrap();
        new.parts.insert("sim-9".parse().unwrap(), gone);
    });
    assert!(renamed.switches);
}

#[test]
fn the_last_sim_node_is_not_removed() {
    let plan = try_plan(&cluster(2, 2), &[], |new| new.parts.retain(|it, _| !matches!(it, Address::Sim(_))));
    assert!(plan.is_err_and(|why| why.to_string().contains("no sim node")));
}

#[test]
fn an_only_archive_moves_only_if_its_store_is_elsewhere() {
    let mut old = cluster(2, 3);
    old.layout.archives = 1;
    old.parts.retain(|it, _| !matches!(it, Address::Archive(id) if id.0 > 0));
    let moved = |old: &Config| try_plan(old, &[], |new| move_on(new, "archive-0"));
    assert!(moved(&old).is_err_and(|why| why.to_string().contains("history is only on")));
    assert!(try_plan(&old, &[], |new| new.capacity = Some(9)).is_ok());
    old.store = "s3://bucket/show".into();
    assert!(moved(&old).unwrap().switches);
}

#[test]
fn the_restarts_that_a_killed_command_left_are_made_by_the_next() {
    let plan = plan(&cluster(2, 3), &["archive-2"], |_| {});
    assert_eq!(plan.differences, ["an earlier change's settings for archive-2"]);
    assert!(!plan.switches && names(plan.restarts) == ["archive-2"]);
}

#[test]
fn a_new_part_with_the_name_of_one_that_was_moved_takes_a_switch() {
    let (old, name) = (cluster(2, 3), "sim-9".parse().unwrap());
    let at = |inner: &str, replaces: &[&str]| Post {
        inner: inner.into(),
        monitor: None,
        replaces: replaces.iter().map(ToString::to_string).collect(),
        ..old.parts[&"sim-0".parse().unwrap()].clone()
    };
    let moved = at("d:9000", &["c:9000"]);
    for (added, switches) in [(None, false), (Some(moved.clone()), false), (Some(at("a:9000", &[])), true)] {
        let mut plan = plan(&old, &[], |new| new.parts.extend(added.map(|post| (name, post))));
        plan.forget_moves(&Moves { posts: [(name, moved.clone())].into(), ..Moves::default() });
        assert_eq!(plan.switches, switches, "{:?}", plan.differences);
    }
}

#[test]
fn a_moved_part_that_the_file_puts_where_the_replicas_do_not_know_it_takes_a_switch() {
    let mut old = cluster(2, 4);
    let moved = post(&mut old, "sim-3");
    moved.replaces.push(std::mem::replace(&mut moved.inner, "d:9000".into()));
    let mut plan = plan(&old, &[], |new| post(new, "sim-3").inner = "e:9000".into());
    plan.forget_moves(&old.moves());
    assert!(plan.switches, "{:?}", plan.differences);
}

#[test]
fn a_switch_ends_the_moves_that_machines_remember_and_no_other_change_does() {
    let (first, part) = (cluster(2, 3), "shard0-2".parse().unwrap());
    let mut moved = first.clone();
    moved
        .move_to(part, &Spare { machine: MachineId(3), zone: None, host: "d".into(), first_port: 7000 })
        .unwrap();
    for (shards, machine) in [(1, 3), (2, 2)] {
        let mut plan = plan(&first, &[], |new| new.lay_out_anew(Some(shards), None).unwrap());
        plan.mark_generation();
        plan.new.follow(&moved.moves());
        assert_eq!(plan.new.parts[&part].machine, MachineId(machine));
    }
}

#[test]
fn no_part_is_ended_that_only_a_drained_or_dead_one_could_take_over_from() {
    for (gone, other) in [("gate-1", "gate-0"), ("sim-1", "sim-0")] {
        let plan = plan(&cluster(2, 2), &[], |new| _ = new.parts.remove(&gone.parse().unwrap()));
        let without = |down: &[&str]| plan.check_others_take_over(|part| !down.contains(&&*part.to_string()));
        assert!(without(&[]).is_ok() && without(&[gone]).is_ok() && without(&[gone, other]).is_ok());
        let refusal = without(&[other]).unwrap_err().to_string();
        assert!(without(&[other, "director-0", "director-1", "director-2"]).is_err(), "with no director");
        assert!(refusal.contains(&format!("from {gone}; restart {other} first")), "{refusal}");
    }
}

#[test]
fn to_move_every_director_at_once_takes_a_switch() {
    for (moved, switches) in [(2, false), (3, true)] {
        let mut old = cluster(3, 3);
        old.supervise(&["a", "b", "c"].map(String::from), 7000);
        let plan = plan(&old, &[], |new| {
            for nth in 0..moved {
                let post = post(new, &format!("director-{nth}"));
                (post.machine.0, post.inner) = (3 + nth, format!("new{nth}:7000"));
            }
        });
        assert_eq!(plan.switches, switches, "{:?}", plan.differences);
    }
}

#[test]
fn new_inner_ports_take_a_switch_if_a_part_of_another_kind_would_look_for_them_too_soon() {
    for (kinds, capacity, switches) in
        [(&["archive"][..], None, false), (&["archive", "sim"], None, true), (&["archive"], Some(9), true)]
    {
        let plan = plan(&cluster(3, 3), &[], |new| {
            new.capacity = capacity;
            let posts = new
                .parts
                .iter_mut()
                .filter(|(part, _)| kinds.iter().any(|it| part.to_string().starts_with(it)));
            posts.for_each(|(_, post)| post.inner = post.inner.replace(":70", ":75"));
        });
        assert_eq!(plan.switches, switches, "{:?}", plan.differences);
    }
}

#[test]
fn two_parts_on_one_port_are_refused_by_name() {
    let refusal = try_plan(&cluster(2, 3), &[], |new| {
        let copy = Post { public: Some("a:9000".into()), ..post(new, "gate-1").clone() };
        new.parts.insert("gate-2".parse().unwrap(), copy);
    });
    let refusal = refusal.err().unwrap().to_string();
    assert!(refusal.contains("`gate-1` and `gate-2` would both listen"), "{refusal}");
}
