//! A gate's process. Its first thread runs the backend on the inner mesh, and each of the others runs a frontend on
//! its share of the players' port.

pub(crate) mod certificate;
mod frontend;
mod inbox;
mod pacer;
mod shared;

use std::num::NonZeroU8;
use std::sync::Arc;
use std::sync::mpsc;

use anyhow::Context;
use quayside_cluster::gate::{Backend, Frontend, Identity, Out};
use quayside_cluster::protocol::address::GateId;
use quayside_cluster::{Outbox, Part};
use quayside_transport::{Hub, MAX_DATAGRAM_BYTES, MAX_WEBSOCKET_BYTES, Page, Pages, Port};

pub use self::certificate::{trust, web_tls};
use self::frontend::{FrontendThread, Report};
use self::shared::Shared;
use crate::mesh::bind_address;
use crate::{Launch, Shell, keys, misuse};

const _: () = assert!(quayside_wire::MAX_DATAGRAM <= MAX_DATAGRAM_BYTES);
const _: () = assert!(quayside_wire::MAX_BATCH <= MAX_WEBSOCKET_BYTES);

pub fn run(mut shell: Shell, id: GateId) -> anyhow::Result<()> {
    let config = &shell.launch.config;
    let post = config.post(shell.launch.me)?;
    let (machine, public) = (post.machine, post.public.clone().expect("a gate has a public address"));
    let (shared, tickets) = (Arc::new(Shared::new(&shell)), keys::ticket_checker(config)?);
    let (reporter, reports) = mpsc::channel();
    let start = |(nth, hub)| {
        let frontend = Frontend::new(config.layout, id, nth, tickets.clone());
        FrontendThread::start(nth, frontend, hub, shared.clone(), reporter.clone())
    };
    let hubs = listen(&shell.launch, &public)?;
    let threads = hubs.into_iter().enumerate().map(start).collect::<Result<Vec<_>, _>>()?;
    let mut backend = Backend::new(config.layout, Identity { id, machine, address: public }, threads.len());
    let mut out = Outbox::default();
    loop {
        shared.follow(&shell);
        // Decoding the crowd takes milliseconds, and so does indexing it. Inputs wait for one of those at most, and
        // answers and the word that a tick is final do not wait for the index.
        hurry(&mut shell, &mut backend, &reports, &threads, &mut out)?;
        let now = shell.now();
        shell.arrivals().for_each(|(from, message)| backend.handle(now, from, message, &mut out));
        if shell.is_draining() {
            backend.drain();
        }
        hurry(&mut shell, &mut backend, &reports, &threads, &mut out)?;
        backend.wake(shell.now(), &mut out);
        pass_on(&mut shell, &mut backend, &threads, &mut out)?;
        if shell.may_leave(backend.is_drained()) {
            return threads.into_iter().try_for_each(FrontendThread::stop);
        }
        shell.wait(backend.next_wake())?;
    }
}

fn hurry(
    shell: &mut Shell,
    backend: &mut Backend,
    reports: &mpsc::Receiver<Report>,
    threads: &[FrontendThread],
    out: &mut Out,
) -> anyhow::Result<()> {
    let now = shell.now();
    for Report { nth, status, mut said } in reports.try_iter() {
        backend.hear_frontend(now, nth, status, &mut said, out);
    }
    backend.hurry(now, out);
    pass_on(shell, backend, threads, out)
}

fn pass_on(
    shell: &mut Shell,
    backend: &mut Backend,
    threads: &[FrontendThread],
    out: &mut Out,
) -> anyhow::Result<()> {
    shell.dispatch(out);
    let updates: Vec<_> = backend.updates().collect();
    if updates.is_empty() {
        return Ok(());
    }
    threads.iter().try_for_each(|thread| thread.update(&updates))
}

/// A hub for each thread.
fn listen(launch: &Launch, public: &str) -> anyhow::Result<Vec<Hub>> {
    let Launch { config, me, .. } = launch;
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(u8::MAX.into()) as u8);
    let threads = config.post(*me)?.threads.map_or(cores, NonZeroU8::get);
    let identity = certificate::identity(config)?;
    let hub = |port| {
        let hash = identity.hash().to_string();
        let pages: Pages = Box::new(move |path| {
            (path == "/certificate")
                .then(|| Page { content_type: "text/plain", body: hash.clone().into_bytes().into() })
        });
        Ok(Hub::listening_on(port, &identity, pages)?)
    };
    let open =
        || Port::bind(bind_address(public)?, threads)?.into_iter().map(hub).collect::<anyhow::Result<_>>();
    open().with_context(|| {
        misuse!("cannot take players at {public}; free that TCP and UDP port, or change parts.{me}.public")
    })
}
