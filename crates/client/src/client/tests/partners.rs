//! To whom a [`Client`] shows its ticket, at real sockets and with a real check of certificates (SECURITY.md).

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use quayside_transport::{Event, Hub, Identity, Trust};
use quayside_wire::{Close, Down, Partner, PartnerState, Purpose, Reason, Up, envelopes};

use super::gate::{pong, serve, welcome};
use crate::{Admission, Client};

/// It names the file of authorities that this process trusts.
const AUTHORITIES: &str = "SSL_CERT_FILE";
const KEY: &str = "QUAYSIDE_TEST_KEY";
const TICKET: &str = "a ticket";

/// A player is given a gate at 127.0.0.1, which names a partner at `host`. Both have a good certificate.
fn is_shown_the_ticket(identity: &Identity, trust: Trust, host: &str) -> bool {
    let listen = || Hub::listening(([127, 0, 0, 1], 0).into(), identity, Box::new(|_| None)).unwrap();
    let ((mut gate, listed), (mut partner, named)) = (listen(), listen());
    let address = &format!("{host}:{}", named.port());
    // The player stays until this is dropped.
    let (_stay, is_over) = mpsc::channel::<()>();
    thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let _client = runtime.block_on(Client::join(&[listed.to_string()], &trust, TICKET));
        is_over.recv()
    });
    let (began, mut is_shown, mut gave_up) = (Instant::now(), false, None);
    let is_ticket = |bytes: &[u8]| bytes == TICKET.as_bytes();
    while !is_shown && gave_up.is_none_or(|at: Instant| at.elapsed() < Duration::from_millis(500)) {
        assert!(
            began.elapsed() < Duration::from_secs(30),
            "the player has neither dialled the partner nor given it up"
        );
        let mut replies = Vec::new();
        gate.receive(|id, event| {
            let Event::Message(packet, _) = event else { return };
            for envelope in envelopes(packet).flatten() {
                let mut reply = |message: Down| {
                    let mut packet = Vec::new();
                    message.encode(envelope.seat, &mut packet);
                    replies.push((id, packet));
                };
                match Up::decode(envelope).unwrap() {
                    Up::Hello { attempt, .. } => {
                        reply(welcome(attempt));
                        reply(Down::Partner(Partner { attempt, serial: 1, gate: 0, address }));
                    }
                    Up::Ping { echo } => reply(pong(echo)),
                    Up::Roles(quayside_wire::Roles { partner: PartnerState::Unreachable, .. }) => {
                        gave_up.get_or_insert_with(Instant::now);
                    }
                    _ => {}
                }
            }
        });
        replies.iter().for_each(|(id, reply)| gate.send(*id, reply));
        partner.receive(|_, event| {
            is_shown |=
                matches!(event, Event::Message(packet, _) if packet.windows(TICKET.len()).any(is_ticket));
        });
        for hub in [&mut gate, &mut partner] {
            hub.flush();
            hub.wait(Duration::from_millis(1)).unwrap();
        }
    }
    is_shown
}

/// It runs itself again, in a process whose only authority is the gates' own certificate.
#[test]
fn a_client_that_trusts_authorities_shows_its_ticket_only_to_hosts_that_it_was_given() {
    let (Ok(key), Ok(authorities)) = (env::var(KEY), env::var(AUTHORITIES)) else {
        let (certificate, key) = Identity::self_signed_pem();
        let file = format!("{}/authorities-{}.pem", env::temp_dir().display(), std::process::id());
        fs::write(&file, certificate).unwrap();
        let mut again = Command::new(env::current_exe().unwrap());
        let run = again.arg("trusts_authorities").env(AUTHORITIES, &file).env(KEY, key).output().unwrap();
        fs::remove_file(file).unwrap();
        let said = String::from_utf8_lossy(&run.stdout);
        return assert!(said.contains("ok. 1 passed"), "{said}");
    };
    let identity = Identity::from_pem(&fs::read_to_string(authorities).unwrap(), &key).unwrap();
    assert!(is_shown_the_ticket(&identity, Trust::Authorities, "127.0.0.1"));
    assert!(!is_shown_the_ticket(&identity, Trust::Authorities, "localhost"));
}

#[test]
fn one_that_pins_the_gates_certificate_follows_them_to_any_host() {
    let identity = Identity::self_signed();
    assert!(is_shown_the_ticket(&identity, Trust::Pinned(vec![identity.hash()]), "localhost"));
}

/// Bug 173. The key has been replaced since the player was seated.
#[test]
fn a_partner_that_refuses_the_ticket_is_shown_a_new_one() {
    let (is_renewed, mut address) = (Arc::new(AtomicBool::new(false)), "");
    let ((tell_gate, gate), is_over) = (mpsc::channel(), is_renewed.clone());
    serve(
        async move |gates, trust| {
            tell_gate.send(gates[0].clone()).unwrap();
            let client = Client::join(&gates, &trust, "old").await.unwrap();
            let admission = Admission { gates, trust, ticket: "new".into() };
            client.renew_with(move || Some(admission.clone())).unwrap();
            while !is_over.load(Ordering::SeqCst) {
                thread::sleep(Duration::from_millis(10));
            }
        },
        |message| match message {
            Up::Hello { attempt, purpose: Purpose::Partner { .. }, ticket, .. } => {
                is_renewed.fetch_or(ticket == "new", Ordering::SeqCst);
                vec![Down::Close(Close { attempt, reason: Reason::BadTicket, why: "" })]
            }
            Up::Hello { attempt, .. } => {
                address = gate.try_recv().map_or(address, |gate| gate.leak());
                vec![welcome(attempt), Down::Partner(Partner { attempt, serial: 1, gate: 0, address })]
            }
            Up::Roles(quayside_wire::Roles { serial, partner: PartnerState::Unreachable, .. }) => {
                vec![Down::Partner(Partner { attempt: 1, serial: serial + 1, gate: 0, address })]
            }
            Up::Ping { echo } => vec![pong(echo)],
            _ => Vec::new(),
        },
    );
}
