//! Four paths over HTTP, one request at a time, in a fixed amount of memory. `/healthz` and `/readyz` are
//! open to anyone. `/metrics` and `/status` need the operator's token.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::Context;
use subtle::ConstantTimeEq;

use super::{Monitor, Status};

const PATIENCE: Duration = Duration::from_millis(300);
const TEXT: &str = "text/plain";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The status line, the content's type, and the content.
type Response = (&'static str, &'static str, String);

pub fn serve(listener: &TcpListener, token: &str, monitor: &Monitor) {
    let credential = format!("Bearer {token}");
    for stream in listener.incoming() {
        if let Err(error) = stream.and_then(|stream| answer(stream, &credential, monitor)) {
            tracing::debug!("a request to the monitor failed: {error}");
        }
    }
}

fn answer(mut stream: TcpStream, credential: &str, monitor: &Monitor) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    let (mut bytes, mut filled, began) = ([0; 4096], 0, Instant::now());
    let (status, kind, content) = loop {
        let count = stream.read(&mut bytes[filled..])?;
        filled += count;
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..filled]) {
            Ok(parsed) if parsed.is_complete() => break respond(&request, credential, monitor),
            Ok(_) if count > 0 && began.elapsed() < PATIENCE => {}
            _ => break ("400 Bad Request", TEXT, "send a short HTTP request\n".into()),
        }
    };
    let head = format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", content.len());
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{content}").as_bytes())
}

fn respond(request: &httparse::Request, credential: &str, monitor: &Monitor) -> Response {
    let shows_credential = |header: &httparse::Header| {
        header.name.eq_ignore_ascii_case("authorization") && header.value.ct_eq(credential.as_bytes()).into()
    };
    let verdict = |good| match good {
        true => ("200 OK", TEXT, "yes\n".into()),
        false => ("503 Service Unavailable", TEXT, "no\n".into()),
    };
    let status = monitor.status();
    match request.path.unwrap_or_default() {
        "/healthz" => verdict(status.healthy),
        "/readyz" => verdict(status.ready),
        _ if !request.headers.iter().any(shows_credential) => {
            ("401 Unauthorized", TEXT, "send the cluster's keys/operator.token as a bearer token\n".into())
        }
        "/metrics" => ("200 OK", OPEN_METRICS, monitor.metrics.encode(&status)),
        "/status" => {
            ("200 OK", "application/json", serde_json::to_string(&status).expect("it is plain data"))
        }
        _ => ("404 Not Found", TEXT, "try /healthz, /readyz, /metrics or /status\n".into()),
    }
}

pub fn ask_status(address: &str, token: &str) -> anyhow::Result<Status> {
    let address =
        address.to_socket_addrs()?.min_by_key(|address| address.is_ipv6()).context("no such host")?;
    let mut stream = TcpStream::connect_timeout(&address, PATIENCE)?;
    stream.set_read_timeout(Some(3 * PATIENCE))?;
    stream.write_all(format!("GET /status HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").as_bytes())?;
    let mut response = String::new();
    stream.take(64 << 10).read_to_string(&mut response).context("it does not answer")?;
    let (_, content) = response.split_once("\r\n\r\n").context("it does not speak HTTP")?;
    serde_json::from_str(content).ok().with_context(|| content.trim().to_owned())
}
