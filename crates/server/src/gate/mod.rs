//! A gate's process: the players' connections and the inner mesh, on one thread.

pub(crate) mod certificate;
mod toil;
mod vigil;

use std::time::Duration;

use anyhow::Context;
use quayside_cluster::address::GateId;
use quayside_cluster::gate::{self, Carrier, Gate, Transmit};
use quayside_cluster::{Outbox, Part};
use quayside_transport::{
    ConnectionId, Event, Hub, MAX_DATAGRAM_BYTES, MAX_WEBSOCKET_BYTES, Page, Pages, Transport,
};

pub use self::certificate::trust;
use self::toil::Toil;
use self::vigil::Vigil;
use crate::mesh::bind_address;
use crate::{Launch, Shell, keys, misuse};

const _: () = assert!(quayside_wire::MAX_DATAGRAM <= MAX_DATAGRAM_BYTES);
const _: () = assert!(quayside_wire::MAX_BATCH <= MAX_WEBSOCKET_BYTES);

pub fn run(mut shell: Shell, id: GateId) -> anyhow::Result<()> {
    let config = &shell.launch.config;
    let public = config.post(shell.launch.me)?.public.clone().expect("a gate has a public address");
    let mut hub = listen(&shell.launch, &public)?;
    let mut gate = Gate::new(config.layout, id, keys::ticket_checker(config)?).reached_at(public);
    let mut toil = Toil::new(shell.rested());
    let mut vigil = Vigil::new(shell.registry(), &hub)?;
    let mut out = Outbox::default();
    let mut draining = false;
    loop {
        let now = shell.now();
        shell.arrivals().for_each(|(from, message)| gate.handle(now, from, message, &mut out));
        // A tick is final once this has been said, so it does not wait behind the players.
        if !out.events.is_empty() {
            shell.dispatch(&mut out);
        }
        hub.wait(Duration::ZERO)?;
        let packets = hear_players(&shell, &mut hub, &mut gate);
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
        let patience = vigil.patience(shell.registry(), &hub, packets)?;
        shell.wait(gate.next_wake().min(shell.now() + patience))?;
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

/// Returns how many packets came.
fn hear_players(shell: &Shell, hub: &mut Hub, gate: &mut Gate) -> u32 {
    let now = shell.now();
    let mut heard_from = Vec::new();
    hub.receive(|id, event| {
        let connection = gate::ConnectionId(id.0);
        match event {
            Event::Opened => gate.opened(now, connection, carrier(id.transport())),
            Event::Message(..) if shell.sabotage().deaf => {}
            Event::Message(packet, arrived) => {
                let arrived = shell.time_at(arrived);
                gate.received(now.max(arrived), arrived, connection, packet);
                heard_from.push(id);
            }
            Event::Closed(ending) => {
                tracing::debug!(connection = id.0, "a player's connection ended: {ending}");
                gate.closed(connection);
            }
        }
    });
    for &id in &heard_from {
        let seats = gate.seats(gate::ConnectionId(id.0));
        if seats > 0 {
            hub.admit(id, seats as u32);
        }
    }
    heard_from.len() as u32
}

fn tell_players(shell: &Shell, hub: &mut Hub, gate: &mut Gate) {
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

fn carrier(transport: Transport) -> Carrier {
    match transport {
        Transport::WebTransport => Carrier::Datagrams,
        Transport::WebSocket => Carrier::Stream,
    }
}
