//! What an admission tells a player about the gates, the hook that renews their certificate, and replacing a part's.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use quayside_host::Config;
use quayside_host::config::Size;
use quayside_host::http::{self, Reply, Request, Route};
use quayside_host::keys::Editions;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::generations::succeed;
use crate::show::Show;
use crate::{PROGRAM, quayside, wait_until};

fn init() -> TempDir {
    let top = tempfile::tempdir().unwrap();
    let made = quayside(top.path(), "init --hosts fd00::1,[fd00::2],fd00::3 --store /shared --out show");
    assert!(made.status.success(), "{made:?}");
    top
}

fn admission(top: &TempDir, days: u32) -> Value {
    let line = format!("ticket --config show/cluster.toml --admission --valid-s {}", days * 86_400);
    serde_json::from_slice(&quayside(top.path(), &line).stdout).unwrap()
}

#[test]
fn an_admission_has_addresses_that_fit_a_url_and_a_certificate_for_every_day_of_its_ticket() {
    let top = init();
    let (file, given) = (top.path().join("show/cluster.toml"), admission(&top, 365));
    assert_eq!(given["certificates"].as_array().unwrap().len(), 37);
    assert!(given["gates"][0].as_str().unwrap().starts_with("[fd00::1]:"), "{given}");

    fs::write(&file, fs::read_to_string(&file).unwrap().replace("[fd00::1]", "fd00::1")).unwrap();
    assert_eq!(admission(&top, 1)["gates"], given["gates"]);
}

struct Ready;

impl Route for Ready {
    fn answer(&self, request: &Request) -> Option<Reply> {
        (request.path == "/readyz").then(|| Reply::text(200, "yes"))
    }
}

#[test]
fn the_hook_installs_a_real_certificate_however_the_file_is_written_and_it_is_not_pinned() {
    let (top, monitor) = (init(), TcpListener::bind("[::1]:0").unwrap());
    let mut config =
        Config { keys: "other keys".into(), ..Config::load(&top.path().join("show/cluster.toml")).unwrap() };
    fs::rename(config.beside("keys"), config.keys_folder()).unwrap();
    config.parts.values_mut().for_each(|post| post.monitor = Some(monitor.local_addr().unwrap().to_string()));
    config.save().unwrap();
    let typed = fs::read_to_string(&config.path).unwrap().replace("monitor = ", "\n  monitor=");
    fs::write(&config.path, format!("\u{feff}{}", typed.replace('\n', "  # a remark\r\n"))).unwrap();
    http::serve(monitor, None, None, Ready).unwrap();

    let ([key, authority], params) =
        ([(); 2].map(|()| rcgen::KeyPair::generate().unwrap()), Default::default());
    let issuer = rcgen::Issuer::from_params(&params, authority);
    fs::write(top.path().join("fullchain.pem"), params.signed_by(&key, &issuer).unwrap().pem()).unwrap();
    fs::write(top.path().join("privkey.pem"), key.serialize_pem()).unwrap();
    let hook = |gate| {
        let path =
            format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut hook = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/install-certificate"));
        hook.current_dir(&top).env("PATH", path).env("RENEWED_LINEAGE", ".").env("QUAYSIDE_RESTART", "true");
        hook.args(["show/cluster.toml", "gate-0", gate]).output().unwrap().status.code()
    };
    assert_eq!(hook("gate-77"), Some(2));
    assert_ne!(admission(&top, 1)["certificates"], json!([]));
    assert_eq!(hook("gate-1"), Some(0));
    assert_eq!(admission(&top, 1)["certificates"], json!([]));
}

#[test]
fn the_hook_starts_no_second_gate_beside_a_machines_unit_and_says_what_is_left_to_do() {
    let (top, key) = (init(), rcgen::KeyPair::generate().unwrap());
    let certificate = rcgen::CertificateParams::default().self_signed(&key).unwrap().pem();
    fs::write(top.path().join("fullchain.pem"), &certificate).unwrap();
    fs::write(top.path().join("privkey.pem"), key.serialize_pem()).unwrap();
    let script = r#"
        systemctl() { if [ "$1" = list-units ]; then echo quayside-machine@0.service; else touch restarted; fi; }
        curl() { true; }
        export -f systemctl curl
        PATH=$(dirname "$0"):$PATH RENEWED_LINEAGE=. "$1" show/cluster.toml gate-0"#;
    let hook = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/install-certificate");
    let output = Command::new("bash").args(["-c", script, PROGRAM, hook]).current_dir(&top).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("quayside operate"), "{output:?}");
    assert!(!top.path().join("restarted").exists());
    assert_eq!(fs::read_to_string(top.path().join("show/keys/public.pem")).unwrap(), certificate);
}

#[test]
fn the_probe_fails_a_gate_to_which_only_udp_is_forwarded() {
    let size = Size { nodes: 3, gates: 2, gate_threads: Some(1), shards: 1, machines: 3 };
    let (_show, config) = Show::without_a_crowd(size, &[]);
    let (gate, inner) = config.gates().next().unwrap();
    let (inner, outer) = (inner.parse().unwrap(), std::net::UdpSocket::bind("127.0.0.2:0").unwrap());
    let mut forwarded = Config { path: config.beside("forwarded.toml"), ..config.clone() };
    forwarded.parts.get_mut(&gate).unwrap().public = Some(outer.local_addr().unwrap().to_string());
    forwarded.save().unwrap();
    std::thread::spawn(move || {
        let (mut packet, mut client) = ([0; 65_536], inner);
        while let Ok((length, from)) = outer.recv_from(&mut packet) {
            client = if from == inner { client } else { from };
            _ = outer.send_to(&packet[..length], if from == inner { client } else { inner });
        }
    });
    wait_until("the probe says that TCP is blocked", || {
        let output = Command::new(PROGRAM).args(["probe", "--config"]).arg(&forwarded.path).output().unwrap();
        output.status.code() == Some(1) && String::from_utf8_lossy(&output.stdout).contains("but no TCP")
    });
}

#[test]
fn the_probe_refuses_a_certificate_that_players_would_refuse() {
    let size = Size { nodes: 3, gates: 2, gate_threads: Some(1), shards: 1, machines: 3 };
    let (mut show, config) = Show::without_a_crowd(size, &[]);
    let authority = |name: &str| {
        let mut params = rcgen::CertificateParams::default();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(config.beside(name), params.self_signed(&key).unwrap().pem()).unwrap();
        rcgen::Issuer::new(params, key)
    };
    let ([issuer, _], key) =
        (["ours.pem", "another.pem"].map(authority), rcgen::KeyPair::generate().unwrap());
    let own = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &issuer).unwrap();
    fs::write(config.keys_folder().join("public.key"), key.serialize_pem()).unwrap();
    fs::write(config.keys_folder().join("public.pem"), own.pem()).unwrap();
    let mut renamed = Config { path: config.beside("renamed.toml"), ..config.clone() };
    for (gate, address) in config.gates() {
        renamed.parts.get_mut(&gate).unwrap().public = Some(address.replace("127.0.0.1", "localhost"));
        show.drain(gate);
        show.start(gate);
    }
    renamed.save().unwrap();

    for (file, trusted, code, words) in [
        (&config.path, "ours.pem", 0, "served"),
        (&renamed.path, "ours.pem", 1, "not valid for name"),
        (&config.path, "another.pem", 1, "UnknownIssuer"),
    ] {
        wait_until(&format!("the probe says {words:?}"), || {
            let mut probe = Command::new(PROGRAM);
            probe.env("SSL_CERT_FILE", config.beside(trusted)).args(["probe", "--config"]).arg(file);
            let output = probe.output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            println!("{said}");
            assert!(code == 0 || !said.contains("served"), "no player could have connected");
            output.status.code() == Some(code) && said.contains(words)
        });
    }
}

#[test]
fn a_parts_old_certificate_is_shut_out_in_mid_show_and_its_new_one_is_let_in() {
    let size = Size { nodes: 4, gates: 2, gate_threads: Some(1), shards: 1, machines: 4 };
    let (mut show, config) = Show::without_a_crowd(size, &[]);
    (0..10).for_each(|_| show.admit());
    show.play_on();
    let (home, [node, director]) =
        (show.launcher.home.0.clone(), ["sim-3", "director-1"].map(|it| it.parse().unwrap()));
    let refusals = |show: &Show| show.log_of(director).matches("an old certificate of sim-3").count();
    succeed(&home, "keys --config cluster.toml --replace sim-3");
    wait_until("every part has heard", || {
        config.parts.keys().all(|&part| part == node || show.status(part).editions.get("sim-3") == Some(&2))
    });
    wait_until("it is hung up on, and refused when it calls again", || refusals(&show) > 1);
    wait_until("it has no lane", || {
        show.operator()
            .cluster_state()
            .is_ok_and(|it| it.assignment.lots().all(|(_, lot)| lot.nodes().all(|it| it.0 != 3)))
    });
    wait_until("operators refuse it", || {
        show.operator().status(node).is_err_and(|it| it.to_string().contains("shut out"))
    });
    show.play_on();

    show.drain(node);
    show.start(node);
    show.close();
}

#[test]
fn what_is_shut_out_reaches_the_bundles_and_outlasts_a_remade_file() {
    let (top, gate) = (init(), "gate-0".parse().unwrap());
    let edition = || Editions::read(&top.path().join("show/machines/2/keys")).unwrap().of(gate);
    assert_eq!(
        quayside(top.path(), "keys --config show/cluster.toml --replace gate-0,gate-77").status.code(),
        Some(2)
    );
    for (lost, options, expected) in [
        ("gate-0.pem", " --replace gate-0", 2),
        ("gate-0.pem", "", 2),
        ("authority.pem", "", 2),
        ("authority.pem", " --replace gate-0", 3),
    ] {
        fs::remove_file(top.path().join("show/keys").join(lost)).unwrap();
        succeed(top.path(), &format!("keys --config show/cluster.toml{options}"));
        assert_eq!(edition(), expected);
    }
}
