//! Parts that come, go, move and are mended during a show.

use std::fs;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, NodeId};
use quayside_cluster::protocol::message::PullControl;
use quayside_host::config::Size;
use quayside_host::{Config, keys};
use quayside_server::mesh::Mesh;
use quayside_server::mesh::frame::Hello;
use quayside_store::archive::History;
use quayside_world::RULES_VERSION;

use crate::show::Show;
use crate::{quayside, wait_until};

const SIZE: Size = Size { nodes: 3, gates: 2, gate_threads: Some(4), shards: 1, machines: 3 };

fn part(name: &str) -> Address {
    name.parse().unwrap()
}

/// Proves that a replica is whole: it can lead only once it is trusted, and then it is half of the majority.
fn lean_on(show: &mut Show, replica: Address) {
    let Address::Log(group, _) = replica else { panic!("{replica} is no replica") };
    let others = Vec::from_iter(show.launcher.config.layout.replicas_of(group).filter(|&it| it != replica));
    let operator = show.operator();
    for other in &others {
        let drain = || operator.monitors.call(*other, &operator.token, "/drain").is_ok();
        wait_until("it has taken the call", drain);
    }
    wait_until(&format!("{replica} leads"), || show.status(replica).leads);
    show.launcher.kill(others[0]);
    show.play_on();
}

#[test]
fn a_node_and_a_gate_are_added_take_work_and_are_drained_with_no_input_lost() {
    let (node, gate) = (NodeId(2), Address::Gate(GateId(1)));
    let (mut show, whole) = Show::open(SIZE, &[Address::Sim(node), gate]);
    whole.save().unwrap();
    assert!(quayside(&show.launcher.home.0, "keys --config cluster.toml").status.success());
    show.launcher.config = whole;
    show.start(Address::Sim(node));
    show.start(gate);

    for _ in 0..20 {
        if show.status(gate).players == 0 {
            show.admit();
            show.play_on();
        }
    }
    assert!(show.status(gate).players > 0);
    // So few bodies need one owner. The newcomer is assigned when the first goes, and owns when the second does.
    let operator = show.operator();
    let lot = || operator.cluster_state().unwrap().assignment.by_lot[0].clone();
    for _ in 0..10 {
        let owner = lot().owner;
        if owner != node {
            show.drain(Address::Sim(owner));
            show.play_on();
            show.start(Address::Sim(owner));
        }
    }
    wait_until("the new node owns bodies", || show.status(Address::Sim(node)).bodies > 0);
    show.play_on();

    show.drain(Address::Sim(node));
    show.drain(gate);
    show.play_on();
    assert!(!lot().has(node));
    show.close();
}

#[test]
fn replicas_that_are_gone_for_good_are_replaced_by_empty_ones_at_other_addresses() {
    // These never run. They only hold free ports.
    let spares = [part("sim-3"), part("sim-4")];
    let (mut show, whole) = Show::open(Size { nodes: 5, ..SIZE }, &spares);
    for (replica, spare) in [part("shard0-0"), part("control-0")].into_iter().zip(spares) {
        show.launcher.kill(replica);
        fs::remove_dir_all(show.launcher.home.disk(replica)).unwrap();
        show.play_on();

        let post = show.launcher.config.parts.get_mut(&replica).unwrap();
        *post = whole.parts[&spare].clone();
        post.machine.0 = 3;
        show.launcher.config.save().unwrap();
        show.start(replica);
        lean_on(&mut show, replica);
    }
    show.close();
}

#[test]
fn a_wiped_replica_is_not_ready_until_it_is_trusted_again() {
    let (mut show, _) = Show::open(SIZE, &[]);
    let (wiped, witness) = (part("shard0-1"), part("shard0-2"));
    show.launcher.kill(witness);
    show.launcher.kill(wiped);
    fs::remove_dir_all(show.launcher.home.disk(wiped)).unwrap();
    show.launcher.start(wiped).unwrap();
    wait_until("it asks for its witness", || show.log_of(wiped).contains("start shard0-2"));
    let status = show.status(wiped);
    assert!(status.unproven && !status.ready, "{status:?}");

    show.start(witness);
    wait_until("it is ready", || show.status(wiped).ready);
    assert!(!show.status(wiped).unproven);
    show.play_on();
    show.close();
}

#[test]
fn a_shard_that_has_lost_its_logs_stops_says_what_to_do_and_goes_on_once_they_are_back() {
    let (mut show, _) = Show::open(SIZE, &[]);
    let replicas = ["shard0-0", "shard0-1", "shard0-2"].map(part);
    let folders = replicas.map(|replica| show.launcher.home.disk(replica));
    replicas.iter().for_each(|&replica| show.launcher.kill(replica));
    for (replica, folder) in replicas.into_iter().zip(&folders) {
        fs::rename(folder, folder.with_extension("away")).unwrap();
        show.launcher.start(replica).unwrap();
    }
    for replica in replicas {
        wait_until("it says what to do", || show.log_of(replica).contains("quayside restore --store"));
        let status = show.status(replica);
        assert!(!status.ready && !status.leads, "{status:?}");
    }

    replicas.iter().for_each(|&replica| show.launcher.kill(replica));
    for (replica, folder) in replicas.into_iter().zip(&folders) {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("away"), folder).unwrap();
        show.launcher.start(replica).unwrap();
    }
    show.play_on();
    show.close();
}

#[test]
fn no_world_opens_on_empty_folders_while_the_store_holds_one() {
    let (mut show, config) = Show::open(SIZE, &[]);
    wait_until("history is stored", || !History::of(&config).unwrap().is_empty().unwrap());
    config.parts.keys().for_each(|&part| show.launcher.kill(part));
    for &part in config.parts.keys() {
        _ = fs::remove_dir_all(show.launcher.home.disk(part));
        show.launcher.start(part).unwrap();
    }
    for replica in ["control-0", "shard0-1"].map(part) {
        wait_until("it says what to do", || show.log_of(replica).contains("quayside restore --store"));
        assert!(!show.status(replica).ready);
    }
}

#[test]
fn replicas_with_flipped_bytes_recover_from_their_peers_and_never_answer_wrongly() {
    let (mut show, _) = Show::open(SIZE, &[]);
    // Damage to a file's start makes all of it unreadable. Further on, it looks like a write that was torn.
    for (replica, spared) in [(part("shard0-0"), 0.5), (part("control-0"), 0.0)] {
        show.launcher.kill(replica);
        let files = fs::read_dir(show.launcher.home.disk(replica).join("log")).unwrap().map(Result::unwrap);
        let mut flipped = 0;
        for file in
            files.map(|file| file.path()).filter(|file| file.extension().is_some_and(|it| it == "raftlog"))
        {
            let mut bytes = fs::read(&file).unwrap();
            let written = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            for at in ((written as f64 * spared) as usize..written).step_by(997) {
                bytes[at] ^= 0x10;
                flipped += 1;
            }
            fs::write(file, bytes).unwrap();
        }
        assert!(flipped > 0);
        show.start(replica);
        lean_on(&mut show, replica);
    }
    assert!(show.log_of(part("control-0")).contains("the log is corrupt"));
    show.close();
}

/// Asks a control replica for the cluster state, over and over, until it is answered or `enough`.
fn is_answered(config: &Config, hello: Hello, enough: impl Fn() -> bool) -> bool {
    let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(16));
    let (mut mesh, mut inbox) = (Mesh::open_as(config, hello, poll.registry()).unwrap(), Vec::new());
    wait_until("it is answered or refused", || {
        mesh.send([(
            part("control-0"),
            PullControl { cluster_state: 0, from: None, cues: None, receipt: None, modules: 0 }.into(),
        )]);
        poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
        events.iter().for_each(|event| mesh.handle_event(event));
        mesh.receive(&mut inbox);
        !inbox.is_empty() || enough()
    });
    !inbox.is_empty()
}

#[test]
fn a_process_of_other_rules_is_refused_and_the_log_says_why() {
    let stranger = part("sim-2");
    let (show, whole) = Show::open(SIZE, &[stranger]);
    whole.save().unwrap();
    keys::make_missing(&whole).unwrap();

    let ours = Hello::new(whole.layout, stranger);
    let theirs = Hello { rules: RULES_VERSION + 1, ..ours };
    let complaint = format!("version {} of the rules and this process has {RULES_VERSION}", theirs.rules);
    assert!(!is_answered(&whole, theirs, || show.log_of(part("control-0")).contains(&complaint)));
    assert!(is_answered(&whole, ours, || false), "only its rules were at fault");
    show.close();
}

#[test]
fn a_post_straight_to_a_part_takes_neither_the_last_gate_nor_a_groups_majority() {
    let (mut show, _) = Show::without_a_crowd(Size { gate_threads: Some(1), ..SIZE }, &[]);
    let operator = show.operator();
    let post = |name: &str, path: &str| {
        let port = operator.config.parts[&part(name)].monitor.as_ref().unwrap().rsplit_once(':').unwrap().1;
        let mut curl = std::process::Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-X", "POST", "-w", "%{http_code}", "--cacert"]);
        curl.arg(operator.config.keys_folder().join("authority.pem"));
        curl.args(["-H", &format!("Authorization: Bearer {}", operator.token)]);
        let host = format!("{name}.quayside.internal:{port}");
        curl.args(["--resolve", &format!("{host}:127.0.0.1"), &format!("https://{host}{path}")]);
        String::from_utf8(curl.output().unwrap().stdout).unwrap()
    };
    wait_until("one gate of two is drained", || post("gate-0", "/drain").ends_with("202"));
    wait_until("it is no longer claimed", || {
        operator.status(part("gate-0")).is_ok_and(|it| it.draining && !it.going)
    });
    wait_until("shard0-1 votes", || show.status(part("shard0-1")).ready);
    show.launcher.kill(part("shard0-0"));
    for (name, path) in [("gate-1", "/drain"), ("shard0-1", "/leave")] {
        wait_until(&format!("{name} refuses {path}"), || {
            let said = post(name, path);
            assert!(!said.ends_with("202"), "{name} has accepted {path}");
            said.ends_with("409") && said.contains("too few other parts")
        });
    }
}
