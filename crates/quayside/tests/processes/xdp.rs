use quayside_host::config::Size;

use crate::quayside;
use crate::show::Show;

#[test]
fn a_gate_that_cannot_use_xdp_plays_on_sockets_and_says_why() {
    let size = Size { nodes: 2, gates: 1, gate_threads: Some(2), shards: 1, machines: 3 };
    let ((mut show, mut config), gate) = (Show::without_a_crowd(size, &[]), "gate-0".parse().unwrap());
    config.parts.get_mut(&gate).unwrap().xdp = Some("no-such-card".into());
    config.save().unwrap();
    show.launcher.kill(gate);
    show.start(gate);
    show.admit();
    show.play_on();

    let why = "this machine has no network interface called `no-such-card`";
    let said =
        String::from_utf8(quayside(&show.launcher.home.0, "status --config cluster.toml").stdout).unwrap();
    assert!(said.contains(&format!("sockets, cannot use XDP: {why}")), "{said}");
    assert!(show.log_of(gate).contains(&format!("using sockets, and not XDP: {why}")));
    show.close();
}
