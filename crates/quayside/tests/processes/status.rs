//! `quayside status` names what keeps players out, and a wrong clock is cured with no restart. `operate` heeds it too.

use std::path::Path;
use std::time::Duration;

use quayside_client::Client;
use quayside_cluster::Address;
use quayside_host::clock::wall_time;
use quayside_host::config::{Ports, Size};
use quayside_host::home::Home;
use quayside_host::keys::certificate;
use quayside_host::sabotage::Sabotage;
use quayside_host::{Config, keys};
use quayside_operations::launcher::{Launcher, Signal};
use quayside_server::Operator;
use quayside_wire::{Area, PlayerId, Ticket};

use crate::operator::operate;
use crate::{PROGRAM, quayside, take_turn, wait_until};

fn a_fresh_ticket_gets_in(config: &Config) -> bool {
    let expires = wall_time() + Duration::from_secs(600);
    let ticket =
        keys::ticket_issuer(config).unwrap().issue(&Ticket::new(PlayerId(1), Area::Anywhere, expires));
    let (gates, trust) =
        (Vec::from_iter(config.gates().map(|(_, address)| address)), certificate::trust(config).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(Client::join(&gates, &trust, &ticket)).is_ok()
}

#[test]
fn status_names_what_keeps_players_out() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let (home, harms) = (Home(folder.path().to_owned()), folder.path().join("harms"));
    home.occupy().unwrap();
    std::fs::create_dir(&harms).unwrap();
    let size = Size { nodes: 3, gates: 2, gate_threads: Some(2), shards: 1, machines: 3 };
    let mut config = Config::new(home.config(), size.layout());
    config.place(size, Ports::local()).unwrap();
    config.save().unwrap();
    keys::make_missing(&config).unwrap();

    let named = |prefix: &str| {
        Vec::from_iter(config.parts.keys().copied().filter(|part| part.to_string().starts_with(prefix)))
    };
    let status_says = |cause: &str| {
        wait_until(&format!("status says {cause}"), || {
            let output = quayside(folder.path(), "status --config cluster.toml");
            let said = String::from_utf8(output.stdout).unwrap();
            let names_it = said.lines().any(|line| line.starts_with("PROBLEM") && line.contains(cause));
            names_it && output.status.code() == Some(1)
        });
    };
    let harm = |launcher: &Launcher, parts: Vec<Address>, sabotage: Sabotage| {
        for part in parts {
            sabotage.write(&harms, part).unwrap();
            launcher.signal(part, Signal::USR1);
        }
    };

    let mut launcher = Launcher::new(Path::new(PROGRAM), config.clone(), home).sabotaged(Some(harms.clone()));
    for part in named("") {
        Sabotage { skew_us: 2 * 86_400_000_000, ..Sabotage::default() }.write(&harms, part).unwrap();
        launcher.start(part).unwrap();
    }
    status_says("s ahead of this machine's");
    let operator = Operator::new(config.clone()).unwrap();
    wait_until("all are ready", || {
        named("").into_iter().all(|part| operator.status(part).is_ok_and(|it| it.ready))
    });
    assert!(!a_fresh_ticket_gets_in(&config));
    harm(&launcher, named(""), Sabotage::default());
    wait_until("a fresh ticket gets in", || a_fresh_ticket_gets_in(&config));

    harm(&launcher, named("gate"), Sabotage { deaf: true, spared: named("director"), ..Sabotage::default() });
    status_says("hears no control replica");
    for (victims, cause) in [
        (named("sim"), "no sim node runs"),
        (named("shard0").split_off(1), "shard0 has no majority"),
        (named("director"), "no director runs"),
    ] {
        victims.into_iter().for_each(|part| launcher.kill(part));
        status_says(cause);
    }
}

#[test]
fn no_drain_or_restart_counts_on_a_part_that_is_cut_off() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let (home, harms) = (Home(folder.path().to_owned()), folder.path().join("harms"));
    home.occupy().unwrap();
    std::fs::create_dir(&harms).unwrap();
    let size = Size { nodes: 3, gates: 2, gate_threads: Some(2), shards: 1, machines: 3 };
    let mut config = Config::new(home.config(), size.layout());
    config.place(size, Ports::local()).unwrap();
    config.save().unwrap();
    keys::make_missing(&config).unwrap();
    let mut launcher = Launcher::new(Path::new(PROGRAM), config.clone(), home).sabotaged(Some(harms.clone()));
    for &part in config.parts.keys() {
        Sabotage::default().write(&harms, part).unwrap();
        launcher.start(part).unwrap();
    }
    let operator = Operator::new(config.clone()).unwrap();
    let is_well = |&part| operator.status(part).is_ok_and(|it| it.ready && it.cut_off.is_none());
    wait_until("all are ready", || config.parts.keys().all(is_well));

    let cut = |part, spared| {
        Sabotage { deaf: true, mute: true, spared, ..Sabotage::default() }.write(&harms, part).unwrap();
        launcher.signal(part, Signal::USR1);
    };
    let status = |name: &str| operator.status(name.parse().unwrap()).unwrap_or_default();
    let assert_is_refused = |call: &str, other: &str| {
        let refusal = operate(&config, call).expect_err(call);
        assert!(refusal.contains(&format!("{other} is out of touch")), "{refusal}");
    };
    // This one is cut only from its fellows.
    let strangers = config.parts.keys().copied().filter(|part| !part.to_string().starts_with("shard0"));
    wait_until("it follows", || status("shard0-1").tick.is_some());
    cut("shard0-1".parse().unwrap(), strangers.collect());
    wait_until("it is behind", || {
        status("shard0-1").tick.is_some_and(|it| Some(it + 90) < status("shard0-0").tick)
    });
    assert_is_refused("restart shard0-0", "shard0-1");
    // This one does not know yet.
    cut("sim-2".parse().unwrap(), Vec::new());
    wait_until("it has missed an answer", || status("sim-2").unanswered_ms > Some(1300.0));
    assert_is_refused("drain sim-0", "sim-2");
    for (other, call) in
        [("gate-1", "drain gate-0"), ("sim-2", "drain sim-0"), ("control-1", "restart control-0")]
    {
        cut(other.parse().unwrap(), Vec::new());
        wait_until("it is cut off", || status(other).out_of_touch);
        assert_is_refused(call, other);
    }
    operate(&config, "restart gate-1").unwrap();
}
