//! The other end of the parts' monitors. Nothing is sent until the part has shown the certificate of its name.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use quayside_cluster::Address;
use quayside_host::config::address;
use quayside_host::http::WAITED_MS;
use quayside_host::keys::access::SignedCall;
use quayside_host::{Config, keys, misuse};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

pub(crate) const NOT_THE_OPERATOR: &str = "use `quayside operate`, with the cluster's keys/operator.token";
const MOST_RACES: usize = 5;
const CONNECT_WITHIN: Duration = Duration::from_millis(300);
/// For the handshake, and for any answer that does not wait for the log.
const PATIENCE: Duration = Duration::from_millis(900);
/// Many times a full house's checkpoint.
const MOST_RESPONSE_BYTES: u64 = 64 << 20;

/// The part answered, and said no.
#[derive(Debug, thiserror::Error)]
#[error("{words}")]
pub struct Refused {
    pub status: u16,
    pub words: String,
}

pub struct Outgoing<'a> {
    /// A method and a path.
    pub line: &'a str,
    /// Each ends with its line break.
    pub headers: &'a str,
    pub body: &'a [u8],
    pub patience: Duration,
    /// When its caller made it.
    pub made: Instant,
}

#[derive(Clone)]
pub struct Monitors {
    pub config: Config,
    tls: Arc<ClientConfig>,
}

impl Monitors {
    pub fn new(config: &Config) -> anyhow::Result<Monitors> {
        Ok(Monitors { tls: keys::monitor_client(config)?, config: config.clone() })
    }

    /// `line` is a method and a path. The token is sent as it is.
    pub fn ask(&self, part: Address, token: &str, line: &str) -> anyhow::Result<Vec<u8>> {
        self.ask_within(PATIENCE, part, token, line)
    }

    /// The same, for an answer that may take long.
    pub fn ask_within(
        &self,
        patience: Duration,
        part: Address,
        token: &str,
        line: &str,
    ) -> anyhow::Result<Vec<u8>> {
        self.ask_with(patience, part, &format!("Bearer {token}"), line)
    }

    /// Makes an operator's call without sending their token.
    pub fn call(&self, part: Address, operator_token: &str, path: &str) -> anyhow::Result<()> {
        self.call_within(PATIENCE, part, operator_token, path)
    }

    pub fn call_within(
        &self,
        patience: Duration,
        part: Address,
        operator_token: &str,
        path: &str,
    ) -> anyhow::Result<()> {
        let viewer = quayside_host::keys::access::viewer_token(operator_token);
        let challenge = || anyhow::Ok(String::from_utf8(self.ask(part, &viewer, "GET /challenge")?)?);
        let mut current = challenge()?;
        for _ in 0..MOST_RACES {
            let signature = SignedCall { part, challenge: current.trim(), path }.sign(operator_token);
            match self.ask_with(patience, part, &format!("Signature {signature}"), &format!("POST {path}")) {
                // If the challenge has moved on, another operator's call may have come first.
                Err(error) if error.is::<Refused>() && error.to_string() == NOT_THE_OPERATOR => {
                    let earlier = std::mem::replace(&mut current, challenge()?);
                    ensure!(current != earlier, error);
                }
                answer => return answer.map(drop),
            }
        }
        bail!("other calls keep coming first; try again")
    }

    fn ask_with(
        &self,
        patience: Duration,
        part: Address,
        authorization: &str,
        line: &str,
    ) -> anyhow::Result<Vec<u8>> {
        let headers = &format!("Authorization: {authorization}\r\n");
        let request = Outgoing { line, headers, body: &[], patience, made: Instant::now() };
        self.exchange(part, &request, || {}).map(|(_, content)| content)
    }

    /// If it fails without having called `before_sending`, the part has heard nothing of the request.
    pub fn exchange(
        &self,
        part: Address,
        request: &Outgoing,
        before_sending: impl FnOnce(),
    ) -> anyhow::Result<(u16, Vec<u8>)> {
        let (Outgoing { line, headers, body, patience, made }, mut stream) = (request, self.connect(part)?);
        before_sending();
        stream.sock.set_read_timeout(Some(*patience))?;
        let (waited, length) = (made.elapsed().as_millis(), body.len());
        let head =
            format!("{line} HTTP/1.0\r\n{headers}{WAITED_MS}: {waited}\r\nContent-Length: {length}\r\n\r\n");
        stream.write_all(&[head.as_bytes(), body].concat())?;
        let mut bytes = Vec::new();
        stream.take(MOST_RESPONSE_BYTES).read_to_end(&mut bytes).context("it does not answer")?;

        let mut headers = [httparse::EMPTY_HEADER; 8];
        let mut response = httparse::Response::new(&mut headers);
        let head = response.parse(&bytes).ok().filter(httparse::Status::is_complete);
        let (head, status) =
            head.map(|it| it.unwrap()).zip(response.code).context("it does not speak HTTP")?;
        let content = bytes.split_off(head);
        let words = || String::from_utf8_lossy(&content).trim().to_owned();
        ensure!(status < 500, words());
        ensure!(status < 400, Refused { status, words: words() });
        Ok((status, content))
    }

    fn connect(&self, part: Address) -> anyhow::Result<StreamOwned<ClientConnection, TcpStream>> {
        let missing = || misuse!("parts.{part} has no `monitor` address; give it one, and restart it");
        let address = self.config.post(part)?.monitor.as_deref().ok_or_else(missing)?;
        let mut outcome = Err(anyhow!("no such host"));
        for address in address::resolve(address)? {
            outcome = outcome.or_else(|_| self.connect_at(part, address));
        }
        outcome
    }

    fn connect_at(
        &self,
        part: Address,
        address: SocketAddr,
    ) -> anyhow::Result<StreamOwned<ClientConnection, TcpStream>> {
        let mut socket = TcpStream::connect_timeout(&address, CONNECT_WITHIN)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.set_write_timeout(Some(PATIENCE))?;
        let mut tls = ClientConnection::new(self.tls.clone(), keys::server_name(part))?;
        while tls.is_handshaking() {
            tls.complete_io(&mut socket).context("it does not answer with this cluster's certificate")?;
        }
        ensure!(
            !keys::Editions::read(&self.config.keys_folder())?.shut_out(part, tls.peer_certificates()),
            "it has an old certificate, which has been shut out; start it with its new bundle"
        );
        Ok(StreamOwned::new(tls, socket))
    }
}
