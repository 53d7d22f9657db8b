//! A gate's process: the players' connections and the inner mesh, on one thread.

pub(crate) mod certificate;
mod inbox;
mod toil;
mod vigil;

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::address::GateId;
use quayside_cluster::gate::{self, Gate, Transmit};
use quayside_cluster::{Outbox, Part};
use quayside_transport::{ConnectionId, Hub, MAX_DATAGRAM_BYTES, MAX_WEBSOCKET_BYTES, Page, Pages};

pub use self::certificate::trust;
use self::inbox::Inbox;
use self::toil::Toil;
use self::vigil::Vigil;
use crate::mesh::bind_address;
use crate::{Launch, Shell, keys, misuse};

const _: () = assert!(quayside_wire::MAX_DATAGRAM <= MAX_DATAGRAM_BYTES);
const _: () = assert!(quayside_wire::MAX_BATCH <= MAX_WEBSOCKET_BYTES);

/// An announcement waits for the players to be heard, or for them to be told, and in a long turn not for both.
const LISTEN_AGAIN_AFTER: Duration = Duration::from_millis(2);
/// More than a slice of frames takes, so that a gate which is behind still reads as much as it writes.
const LONGEST_SLICE: Duration = Duration::from_millis(4);

pub fn run(mut shell: Shell, id: GateId) -> anyhow::Result<()> {
    let config = &shell.launch.config;
    let public = config.post(shell.launch.me)?.public.clone().expect("a gate has a public address");
    let mut hub = listen(&shell.launch, &public)?;
    hub.keep_slices_within(LONGEST_SLICE);
    let mut gate = Gate::new(config.layout, id, keys::ticket_checker(config)?).reached_at(public);
    let mut toil = Toil::new(shell.rested());
    let mut vigil = Vigil::new(shell.registry(), &hub)?;
    let mut out = Outbox::default();
    let mut inbox = Inbox::default();
    let mut draining = false;
    loop {
        let began = Instant::now();
        hear_the_cluster(&mut shell, &mut gate, &mut out);
        hub.wait(Duration::ZERO)?;
        let packets = inbox.hear(&shell, &mut hub, &mut gate);
        if began.elapsed() > LISTEN_AGAIN_AFTER {
            shell.nap(Duration::ZERO)?;
            hear_the_cluster(&mut shell, &mut gate, &mut out);
        }
        if shell.is_draining() && !std::mem::replace(&mut draining, true) {
            gate.drain();
        }
        if let Some(percent) = toil.measure(shell.rested()) {
            gate.note_busy(percent);
        }
        gate.wake(shell.now(), &mut out);
        // The log first: a tick's seal will not wait for these inputs, and a frame can.
        shell.dispatch(&mut out);
        tell_players(&shell, &mut hub, &mut gate);
        if shell.may_leave(draining && gate.is_drained()) {
            return Ok(());
        }
        vigil.count(shell.registry(), &hub, packets)?;
        vigil.rest(&mut shell, began, gate.next_wake(), hub.patience())?;
    }
}

fn hear_the_cluster(shell: &mut Shell, gate: &mut Gate, out: &mut Outbox<Infallible>) {
    let now = shell.now();
    shell.arrivals().for_each(|(from, message)| gate.handle(now, from, message, out));
    // A tick is final once this has been said, so it does not wait behind the players.
    if !out.events.is_empty() {
        shell.dispatch(out);
    }
}

fn listen(launch: &Launch, public: &str) -> anyhow::Result<Hub> {
    let Launch { config, me, .. } = launch;
    let identity = certificate::identity(config)?;
    let hash = identity.hash().to_string();
    let pages: Pages = Box::new(move |path| {
        (path == "/certificate")
            .then(|| Page { content_type: "text/plain", body: hash.clone().into_bytes().into() })
    });
    let open = || -> anyhow::Result<Hub> { Ok(Hub::listening(bind_address(public)?, &identity, pages)?.0) };
    open().with_context(|| {
        misuse!("cannot take players at {public}; free that TCP and UDP port, or change parts.{me}.public")
    })
}

fn tell_players(shell: &Shell, hub: &mut Hub, gate: &mut Gate) {
    while let Some((connection, players)) = gate.poll_recount() {
        hub.admit(ConnectionId(connection.0), players as u32);
    }
    while let Some(transmit) = gate.poll_transmit() {
        match transmit {
            Transmit::Packet(..) if shell.sabotage().mute => {}
            Transmit::Packet(connection, packet) => hub.send(ConnectionId(connection.0), packet),
            Transmit::Close(connection, _, why) => hub.close(ConnectionId(connection.0), why),
        }
    }
    hub.flush();
    let now = shell.now();
    gate.transmitted(now);
    hub.left_late().for_each(|(id, bytes)| gate.left_late(now, gate::ConnectionId(id.0), bytes));
}
