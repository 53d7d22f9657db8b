//! Whether anything answers at the gates' public addresses. A gate behind a firewall calls itself well.

use std::net::TcpStream;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use quayside_client::{Client, Error};
use quayside_host::Config;
use quayside_host::config::address;
use quayside_host::keys::certificate;

const PATIENCE: Duration = Duration::from_secs(3);

/// The problem, if no gate answers this computer. It lets nobody in.
pub fn no_gate_answers(config: &Config) -> Option<String> {
    let gates = Vec::from_iter(config.gates().map(|(_, address)| address));
    (!one_takes_a_connection(&gates) && !one_refuses_a_ticket(config, &gates)).then(|| {
        format!(
            "no gate has a player, and none answers this computer at its public address ({}); see to their names \
             and firewalls, and run `quayside probe` from outside",
            gates.join(", ")
        )
    })
}

/// At its port for WebSockets. That is quick, and takes no key.
fn one_takes_a_connection(gates: &[&str]) -> bool {
    let (tell, answers) = mpsc::channel();
    for gate in gates {
        let (gate, tell) = (gate.to_string(), tell.clone());
        thread::spawn(move || {
            let addresses = address::resolve(&gate).unwrap_or_default();
            tell.send(addresses.iter().any(|it| TcpStream::connect_timeout(it, PATIENCE).is_ok()))
        });
    }
    drop(tell);
    answers.iter().any(|has_answered| has_answered)
}

/// Only TCP may be blocked, so the players' own client tries too.
fn one_refuses_a_ticket(config: &Config, gates: &[&str]) -> bool {
    let knock = || {
        let (trust, runtime) = (
            certificate::trust(config)?,
            tokio::runtime::Builder::new_current_thread().enable_time().build()?,
        );
        let join =
            async { tokio::time::timeout(PATIENCE, Client::join(gates, &trust, "no.such.ticket")).await };
        anyhow::Ok(runtime.block_on(join)?)
    };
    matches!(knock(), Ok(Err(Error::Ended { .. } | Error::TurnedAway { .. })))
}
