//! HTTP, one request at a time, in a fixed amount of memory. `/healthz` and `/readyz` are open to anyone.
//! All else needs the operator's token.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use quayside_cluster::Address;
use quayside_cluster::control::Proposal;
use quayside_wire::Time;
use quayside_world::Venue;
use serde::Serialize;
use subtle::ConstantTimeEq;

use super::{Call, Monitor};

pub const PATIENCE: Duration = Duration::from_millis(300);
/// Room for a venue of two thousand blocks.
const MOST_REQUEST_BYTES: usize = 256 << 10;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The status line, the content's type, and the content.
type Response = (&'static str, &'static str, Vec<u8>);

pub fn serve(listener: &TcpListener, token: &str, monitor: &Monitor) {
    let (credential, mut bytes) = (format!("Bearer {token}"), vec![0; MOST_REQUEST_BYTES]);
    for stream in listener.incoming() {
        if let Err(error) = stream.and_then(|stream| answer(stream, &mut bytes, &credential, monitor)) {
            tracing::debug!("a request to the monitor failed: {error}");
        }
    }
}

fn answer(mut stream: TcpStream, bytes: &mut [u8], credential: &str, monitor: &Monitor) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let (mut filled, began) = (0, Instant::now());
    let (status, kind, content) = loop {
        let count = stream.read(&mut bytes[filled..])?;
        filled += count;
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..filled]) {
            Ok(httparse::Status::Complete(head)) if filled - head >= body_length(&request) => {
                break respond(&request, &bytes[head..][..body_length(&request)], credential, monitor);
            }
            Ok(_) if count > 0 && began.elapsed() < PATIENCE => {}
            _ => break text("400 Bad Request", "send a short HTTP request"),
        }
    };
    let head = format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", content.len());
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n").as_bytes())?;
    stream.write_all(&content)
}

fn header<'a>(request: &httparse::Request<'_, 'a>, name: &str) -> &'a [u8] {
    let found = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    found.map_or(&[], |header| header.value)
}

fn body_length(request: &httparse::Request) -> usize {
    String::from_utf8_lossy(header(request, "content-length")).parse().unwrap_or(0)
}

fn respond(request: &httparse::Request, body: &[u8], credential: &str, monitor: &Monitor) -> Response {
    let verdict = |good| if good { text("200 OK", "yes") } else { text("503 Service Unavailable", "no") };
    let is_operator = bool::from(header(request, "authorization").ct_eq(credential.as_bytes()));
    match request.path.unwrap_or_default() {
        "/healthz" => verdict(monitor.status().healthy),
        "/readyz" => verdict(monitor.status().ready),
        _ if !is_operator => {
            text("401 Unauthorized", "send the cluster's keys/operator.token as a bearer token")
        }
        path if request.method == Some("POST") => match read_call(path, body, monitor) {
            Ok(call) if monitor.pass_on(call.clone()) => text("202 Accepted", "accepted"),
            Ok(_) => text("503 Service Unavailable", "this part is not taking calls; try again"),
            Err(flaw) => text("400 Bad Request", &flaw),
        },
        path => tell(path, monitor),
    }
}

fn tell(path: &str, monitor: &Monitor) -> Response {
    if let Some(after) = path.strip_prefix("/diary?after=").and_then(|micros| micros.parse().ok()) {
        return packed(monitor.diary(Time(after)));
    }
    match path {
        "/metrics" => {
            let notice = monitor.glimpse(|glimpses| glimpses.notice.clone());
            ("200 OK", OPEN_METRICS, monitor.metrics.encode(&monitor.status(), notice.as_deref()).into())
        }
        "/status" => {
            ("200 OK", "application/json", serde_json::to_vec(&monitor.status()).expect("it is plain data"))
        }
        "/notice" => packed(monitor.glimpse(|glimpses| glimpses.notice.clone())),
        "/surveys" => packed(monitor.glimpse(|glimpses| glimpses.surveys())),
        "/deposits" => packed(monitor.glimpse(|glimpses| glimpses.deposits())),
        _ => text("404 Not Found", "try /healthz, /readyz, /metrics or /status"),
    }
}

fn read_call(path: &str, body: &[u8], monitor: &Monitor) -> Result<Call, String> {
    match path {
        "/drain" => Ok(Call::Drain),
        "/leave" => Ok(Call::Leave),
        _ if !matches!(monitor.me, Address::Director(_)) => {
            Err("post to /drain or /leave, or call a director".into())
        }
        "/doors/close" => Ok(Call::Propose(Proposal::Closed(true))),
        "/doors/open" => Ok(Call::Propose(Proposal::Closed(false))),
        "/venue" => {
            let venue = Venue::from_toml("the venue", &String::from_utf8_lossy(body));
            let venue = venue.map_err(|error| error.to_string())?;
            let size = monitor.glimpse(|glimpses| glimpses.notice.as_ref().map(|notice| notice.venue.size));
            match size.ok_or("this part does not know the venue yet; call a director")? == venue.size {
                true => Ok(Call::Propose(Proposal::Venue(venue))),
                false => Err("the walls cannot move during a show; keep the venue's size".into()),
            }
        }
        _ => Err("post to /drain, /leave, /doors/close, /doors/open or /venue".into()),
    }
}

fn text(status: &'static str, words: &str) -> Response {
    (status, "text/plain", format!("{words}\n").into())
}

/// For the console, which is the same build.
fn packed(value: impl Serialize) -> Response {
    ("200 OK", "application/octet-stream", postcard::to_stdvec(&value).expect("it is plain data"))
}
