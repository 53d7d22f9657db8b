//! A zone is lost in mid-show, and comes back.

use std::time::Instant;

use quayside_cluster::Address;
use quayside_host::config::Size;
use quayside_operations::launcher::Signal;

use crate::show::Show;
use crate::{PATIENCE, quayside, wait_until};

#[test]
fn players_lanes_and_leaders_spread_back_to_a_zone_that_has_returned() {
    let size = Size { nodes: 3, gates: 3, gate_threads: Some(1), shards: 1, machines: 3 };
    let (mut show, config) = Show::in_zones(size, &[], &["a", "b", "c"].map(String::from));
    (0..100).for_each(|_| show.admit());
    show.play_on();
    let status = quayside(&show.launcher.home.0, "status --config cluster.toml --json");
    let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap();
    assert!(status["worst_loss"]["busy_percent"].as_u64() > Some(0), "{status}");
    let said = quayside(&show.launcher.home.0, "status --config cluster.toml").stdout;
    let said = String::from_utf8(said).unwrap();
    let last = said.lines().rfind(|line| !line.starts_with("PROBLEM: ")).unwrap();
    assert!(last.contains(" parts ready; "), "only problems may follow the summary: {said}");

    let (lost, mut ended) = (Vec::from_iter(config.parts_in("a")), 0);
    lost.iter().for_each(|&part| show.launcher.signal(part, Signal::KILL));
    wait_until("the zone is dead", || {
        ended += show.launcher.reap().len();
        ended == lost.len()
    });
    show.play_on();
    lost.iter().for_each(|&part| show.launcher.start(part).unwrap());

    wait_until("it has a lane", || {
        let Ok(state) = show.operator().cluster_state() else { return false };
        state.assignment.by_lot[0].nodes().any(|node| lost.contains(&Address::Sim(node)))
    });
    // The lead goes back after 20 s without a stall, or after 80 or 320 s if it has gone back before.
    let began = Instant::now();
    while !lost.iter().any(|&part| matches!(part, Address::Log(..)) && show.status(part).leads) {
        assert!(began.elapsed() < 10 * PATIENCE, "it is given no lead");
        show.play_on();
    }
    // A gate that a busy computer has held up is sent nobody for a minute.
    let began = Instant::now();
    while lost.iter().all(|&part| show.status(part).players < 3) {
        assert!(began.elapsed() < 10 * PATIENCE, "its gate is given no players");
        show.play_on();
    }
    show.close();
}
