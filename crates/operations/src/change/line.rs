//! The way to one supervisor. Nothing is sent until it has shown its machine's certificate.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::address;
use quayside_host::keys;
use quayside_host::keys::access::sign_order;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::de::DeserializeOwned;

use super::orders::{Order, SILENCE};

/// A shard's log of a full house is a tenth of this.
const MOST_REPLY_BYTES: u64 = 4 << 30;
const MOST_HEAD_BYTES: u64 = 4 << 10;

type Connection = BufReader<StreamOwned<ClientConnection, TcpStream>>;

/// In the error of a request to a machine that may well be off. With any other, something runs there.
#[derive(Debug)]
pub struct NoAnswer(String);

impl std::fmt::Display for NoAnswer {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

pub struct Line {
    pub machine: MachineId,
    pub address: String,
    tls: Arc<ClientConfig>,
    idle: Mutex<Vec<Connection>>,
    /// The sockets on which answers are awaited.
    busy: Mutex<Vec<Weak<TcpStream>>>,
}

impl Line {
    pub fn new(machine: MachineId, address: &str, tls: &Arc<ClientConfig>) -> Line {
        Line {
            machine,
            address: address.into(),
            tls: tls.clone(),
            idle: Mutex::default(),
            busy: Mutex::default(),
        }
    }

    /// Fails the requests that are under way, however patient they are. Later ones are made as usual.
    pub fn stop_waiting(&self) {
        let busy = std::mem::take(&mut *self.busy.lock().expect("no holder panics"));
        busy.into_iter().filter_map(|it| it.upgrade()).for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    }

    fn note_busy(&self, connection: &Connection) -> io::Result<Arc<TcpStream>> {
        let socket = Arc::new(connection.get_ref().sock.try_clone()?);
        let mut busy = self.busy.lock().expect("no holder panics");
        busy.retain(|it| it.strong_count() > 0);
        busy.push(Arc::downgrade(&socket));
        Ok(socket)
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str, token: &str) -> anyhow::Result<T> {
        let head = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {token}");
        Ok(serde_json::from_slice(&self.exchange(&head, &[], SILENCE)?)?)
    }

    /// Every request may be made twice, so one that fails on a connection that has lain idle is made again on another.
    fn exchange(&self, head: &str, body: &[u8], patience: Duration) -> anyhow::Result<Vec<u8>> {
        let request = [format!("{head}\r\nContent-Length: {}\r\n\r\n", body.len()).as_bytes(), body].concat();
        loop {
            let idle = self.idle.lock().expect("no holder panics").pop();
            let (was_idle, mut connection) = (idle.is_some(), idle.map_or_else(|| self.connect(), Ok)?);
            let socket = self.note_busy(&connection)?;
            let is_given_up = || Arc::weak_count(&socket) == 0;
            match converse(&mut connection, &request, patience) {
                Ok((status, content)) => {
                    self.idle.lock().expect("no holder panics").push(connection);
                    ensure!(status == 200, "{}", String::from_utf8_lossy(&content).trim());
                    return Ok(content);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock || is_given_up() => {
                    return Err(anyhow!(NoAnswer("it does not answer".into())));
                }
                Err(error) if !was_idle => return Err(error.into()),
                Err(_) => {}
            }
        }
    }

    fn connect(&self) -> anyhow::Result<Connection> {
        let mut socket = Err(io::ErrorKind::NotFound.into());
        for address in
            address::resolve(&self.address).context(NoAnswer(format!("cannot look up {}", self.address)))?
        {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, SILENCE));
        }
        let socket = socket.context(NoAnswer(format!("no supervisor answers at {}", self.address)))?;
        socket.set_nodelay(true)?;
        let name = keys::server_name(keys::supervisor_name(self.machine));
        Ok(BufReader::new(StreamOwned::new(ClientConnection::new(self.tls.clone(), name)?, socket)))
    }
}

fn converse(connection: &mut Connection, request: &[u8], patience: Duration) -> io::Result<(u16, Vec<u8>)> {
    let stream = connection.get_mut();
    stream.sock.set_read_timeout(Some(patience))?;
    stream.sock.set_write_timeout(Some(patience))?;
    stream.write_all(request).and_then(|()| stream.flush())?;
    let (mut head, mut limited) = (Vec::new(), connection.by_ref().take(MOST_HEAD_BYTES));
    while !head.ends_with(b"\r\n\r\n") && limited.read_until(b'\n', &mut head)? > 0 {}
    let parse = || {
        let mut headers = [httparse::EMPTY_HEADER; 8];
        let mut response = httparse::Response::new(&mut headers);
        response.parse(&head).ok()?;
        let length = response.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"))?;
        let length = str::from_utf8(length.value).ok()?.parse().ok().filter(|&it| it <= MOST_REPLY_BYTES);
        response.code.zip(length)
    };
    let ((status, length), mut content) = (parse().ok_or(io::ErrorKind::UnexpectedEof)?, Vec::new());
    match connection.take(length).read_to_end(&mut content)? as u64 == length {
        true => Ok((status, content)),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// A line on which the operator gives orders. They are good until the supervisor ends a change, or starts again.
pub struct Signed {
    pub line: Line,
    token: String,
    challenge: String,
    id: u64,
}

impl Signed {
    pub fn open(line: Line, token: &str, id: u64) -> anyhow::Result<Signed> {
        let challenge = line.get("/challenge", "").with_context(|| format!("machine {}", line.machine.0))?;
        Ok(Signed { challenge, line, token: token.into(), id })
    }

    pub fn order(&self, order: &Order, bytes: &[u8], patience: Duration) -> anyhow::Result<Vec<u8>> {
        let body = order.pack(self.id, bytes);
        let signature = sign_order(&self.token, &challenge_of(self.line.machine, &self.challenge), &body);
        let head = format!("POST /order HTTP/1.1\r\nAuthorization: Signature {signature}");
        self.line.exchange(&head, &body, patience).with_context(|| format!("machine {}", self.line.machine.0))
    }

    pub fn ask<T: DeserializeOwned>(&self, order: &Order, patience: Duration) -> anyhow::Result<T> {
        Ok(serde_json::from_slice(&self.order(order, &[], patience)?)?)
    }
}

/// With the machine's number, or one that had been broken into could show another's challenge, and pass its own orders on.
pub fn challenge_of(machine: MachineId, challenge: &str) -> String {
    format!("{} {challenge}", machine.0)
}
