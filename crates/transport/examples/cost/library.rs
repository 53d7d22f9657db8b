//! The same stand-in for a gate, on `web-transport-quinn` with a task for each connection, on one thread.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayside_transport::{CertificateHash, Identity};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use web_transport_quinn::{Server, Session, quinn};

use crate::{FRAME_BYTES, Options, Rota, WARM_UP, cpu_time, resident_kb, wall_micros};

pub fn run(options: &Options) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, serve(options))
}

async fn serve(options: &Options) -> std::io::Result<()> {
    let (certificate, key) = Identity::self_signed_pem();
    let endpoint = endpoint(&certificate, &key)?;
    let idle_kb = resident_kb();
    let players =
        options.start_players(endpoint.local_addr()?, CertificateHash::of_pem(&certificate).unwrap())?;
    let sessions = Rc::new(RefCell::new(Vec::new()));
    tokio::task::spawn_local(accept(Server::new(endpoint), sessions.clone()));

    let (started, mut rota, mut warm) = (Instant::now(), Rota::default(), None);
    while started.elapsed() < WARM_UP + options.measured() {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let mut frame = [0; FRAME_BYTES];
        frame[..8].copy_from_slice(&wall_micros().to_le_bytes());
        let sessions = sessions.borrow();
        for session in rota.due(started.elapsed(), options.players, 30).filter_map(|at| sessions.get(at)) {
            let _ = session.send_datagram(frame.to_vec().into());
        }
        warm = warm.or((started.elapsed() > WARM_UP).then(cpu_time));
    }
    let cores = (cpu_time() - warm.unwrap_or_default()).div_duration_f64(options.measured());
    let (players_a_core, kb) = (options.players as f64 / cores, (resident_kb() - idle_kb) / options.players);
    println!("gate: {players_a_core:.0} players a core, {kb} KB a connection");
    players.into_iter().try_for_each(|mut process| process.wait().map(drop))
}

async fn accept(mut server: Server, sessions: Rc<RefCell<Vec<Session>>>) {
    while let Some(request) = server.accept().await {
        let sessions = sessions.clone();
        tokio::task::spawn_local(async move {
            let Ok(session) = request.ok().await else { return };
            sessions.borrow_mut().push(session.clone());
            while session.read_datagram().await.is_ok() {}
        });
    }
}

#[allow(deprecated)]
fn endpoint(certificate: &str, key: &str) -> std::io::Result<quinn::Endpoint> {
    let chain = vec![CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()];
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap();
    let mut tls = rustls::ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key).unwrap();
    tls.alpn_protocols = vec![b"h3".to_vec()];
    let tls = quinn::crypto::rustls::QuicServerConfig::try_from(tls).unwrap();
    let socket = std::net::UdpSocket::bind("127.0.0.1:0")?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(16 << 20)?;
    let config = quinn::ServerConfig::with_crypto(Arc::new(tls));
    quinn::Endpoint::new(Default::default(), Some(config), socket, Arc::new(quinn::TokioRuntime))
}
