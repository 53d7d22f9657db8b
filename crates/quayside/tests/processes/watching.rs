//! Trouble shows from outside: to a probe, in the metrics, and in `status`.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::time::Duration;

use quayside_host::conditions::Conditions;
use quayside_host::config::Size;
use quayside_host::keys;
use quayside_host::sabotage::Sabotage;
use quayside_operations::launcher::Signal;
use quayside_server::ask::Monitors;

use crate::operator::operate;
use crate::show::Show;
use crate::{quayside, wait_until};

const SIZE: Size = Size { nodes: 3, gates: 2, gate_threads: Some(1), shards: 1, machines: 3 };

fn said(show: &Show, line: &str) -> (Option<i32>, String) {
    let output = quayside(&show.launcher.home.0, line);
    let words = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    println!("{words}");
    (output.status.code(), words)
}

#[test]
fn a_probe_finds_a_gate_that_players_cannot_reach_and_tickets_that_are_refused() {
    let (show, config) = Show::without_a_crowd(SIZE, &[]);
    let probe_says = |options: &str, code, words: &[&str]| {
        wait_until(&format!("the probe says {words:?}"), || {
            let (exit, said) = said(&show, &format!("probe --config {options}"));
            exit == Some(code) && words.iter().all(|it| said.contains(it))
        })
    };
    probe_says("cluster.toml", 0, &["gate-0     served", "gate-1     served", "player     served"]);

    // As behind a firewall: nothing answers at the gate's public address.
    let (wall, _udp) = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap())
        .find_map(|tcp| UdpSocket::bind(tcp.local_addr().unwrap()).ok().map(|udp| (tcp, udp)))
        .unwrap();
    let mut outside = config.clone();
    outside.path = config.beside("outside.toml");
    outside.parts.get_mut(&"gate-1".parse().unwrap()).unwrap().public =
        Some(wall.local_addr().unwrap().to_string());
    outside.save().unwrap();
    probe_says("outside.toml", 1, &["gate-0     served", "gate-1     FAILED"]);

    probe_says("cluster.toml --tickets .", 2, &["cannot read a ticket"]);
    fs::create_dir(config.beside("tickets")).unwrap();
    for visit in ["gate-0", "gate-1", "player"] {
        fs::write(config.beside("tickets").join(visit), "no.such.ticket\n").unwrap();
    }
    probe_says("cluster.toml --tickets tickets", 1, &["gate-0     FAILED", "player     FAILED"]);

    operate(&config, "close-doors").unwrap();
    probe_says("cluster.toml", 0, &["the doors are closed"]);
}

#[test]
fn status_says_so_if_no_gate_can_be_reached() {
    let (show, config) = Show::without_a_crowd(SIZE, &[]);
    let mut outside = config.clone();
    outside.path = config.beside("outside.toml");
    for (gate, port, code) in [("gate-0", 1, 0), ("gate-1", 2, 1)] {
        outside.parts.get_mut(&gate.parse().unwrap()).unwrap().public = Some(format!("127.0.0.1:{port}"));
        outside.save().unwrap();
        wait_until(&format!("status exits {code}"), || {
            let (exit, said) = said(&show, "status --config outside.toml");
            exit == Some(code) && said.contains("none answers this computer") == (code == 1)
        });
    }
}

#[test]
fn status_names_a_slow_disk_and_a_slow_link_and_the_metrics_show_them() {
    let (show, config) = Show::without_a_crowd(SIZE, &[]);
    let (replica, delay) = ("control-2".parse().unwrap(), Duration::from_millis(60));
    for part in config.parts_on(config.parts[&replica].machine) {
        let sync = [if part == replica { delay } else { Duration::ZERO }; 2];
        let conditions = Conditions { between_machines: delay, sync };
        Sabotage { conditions, ..Sabotage::default() }.write(&show.launcher.home.0, part).unwrap();
        show.launcher.signal(part, Signal::USR1);
    }
    wait_until("they are measured", || {
        let status = show.status(replica);
        status.machine.sync_ms >= Some(60.0) && status.round_trips_ms.get("control-0") >= Some(&60.0)
    });
    wait_until("status names both", || {
        let (_, said) = said(&show, "status --config cluster.toml");
        said.contains("on machine 2 is slow: one sync") && said.contains("every link of machine 2 is slow")
    });

    let token = keys::operator_token(&config).unwrap();
    let metrics = Monitors::new(&config).unwrap().ask(replica, &token, "GET /metrics").unwrap();
    let metrics = String::from_utf8(metrics).unwrap();
    for name in
        ["sync_seconds_sum", "round_trip_seconds_sum{peer=\"control-0\"}", "disk_free_bytes{holds=\"data\"}"]
    {
        let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("quayside_{name} ")));
        assert!(value.is_some_and(|it| it.parse::<f64>().unwrap() >= 0.06), "{name} in {metrics}");
    }
}
