//! The one HTTP server, on hyper: for parts' monitors, the operators' API, the console and the pages.
//!
//! Connections share a thread, so one that is idle or slow keeps nobody waiting. A [`Route`] may block, and runs on a
//! thread of its own.

mod arrival;
mod places;
mod server;

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

pub use hyper::{HeaderMap, Method};
pub use rustls::ServerConfig as TlsConfig;
use serde::Serialize;

pub use self::server::MOST_BODY_BYTES;
pub use self::server::serve;

/// The header in which whoever passes a call on says for how many milliseconds it has waited already.
pub const WAITED_MS: &str = "waited-ms";

pub trait Route: Send + Sync {
    /// None for a request that is not its own.
    fn answer(&self, request: &Request) -> Option<Reply>;

    /// Whether any answer goes by [`Request::made`]. To know that, the server wakes twenty times a second though nobody calls.
    fn dates_requests(&self) -> bool {
        true
    }
}

/// For one that is served at several addresses.
impl<Shared: Route> Route for Arc<Shared> {
    fn answer(&self, request: &Request) -> Option<Reply> {
        Shared::answer(self, request)
    }

    fn dates_requests(&self) -> bool {
        Shared::dates_requests(self)
    }
}

#[derive(Default)]
pub struct Request {
    pub method: Method,
    pub path: String,
    /// What follows the `?`.
    pub query: String,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
    /// It came over TLS.
    pub is_secure: bool,
    /// None for one that has come over no connection.
    pub line: Option<Line>,
}

/// The connection on which a request waits for its answer.
pub struct Line {
    made: Instant,
    open: Weak<()>,
}

impl Request {
    /// The earliest moment at which its caller is known to have been making it.
    pub fn made(&self) -> Instant {
        self.line.as_ref().map_or_else(Instant::now, |line| line.made)
    }

    /// False once its caller has hung up. They may have gone on to do the opposite, so nothing more is to be done for it.
    pub fn is_wanted(&self) -> bool {
        self.line.as_ref().is_none_or(|line| line.open.strong_count() > 0)
    }

    pub fn is_post(&self) -> bool {
        self.method == Method::POST
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    /// In ASCII, whatever bytes it was sent in, so that it can be passed on and still be the same key.
    pub fn idempotency_key(&self) -> Option<String> {
        let key = self.headers.get("idempotency-key")?;
        Some(key.to_str().map_or_else(|_| key.as_bytes().escape_ascii().to_string(), String::from))
    }

    /// The token of an `Authorization: Bearer` header, or nothing.
    pub fn bearer(&self) -> &str {
        self.credentials("Bearer").unwrap_or_default()
    }

    /// What follows this scheme in the `Authorization` header. A scheme has no case.
    pub fn credentials(&self, scheme: &str) -> Option<&str> {
        let (given, credentials) = self.header("authorization")?.split_once(' ')?;
        given.eq_ignore_ascii_case(scheme).then(|| credentials.trim())
    }

    pub fn parameter(&self, name: &str) -> Option<String> {
        let mut pairs = url::form_urlencoded::parse(self.query.as_bytes());
        pairs.find(|(key, _)| key == name).map(|(_, value)| value.into())
    }
}

pub struct Reply {
    pub status: u16,
    pub headers: Vec<(&'static str, String)>,
    pub body: Vec<u8>,
    /// It is sent so much later. That takes no thread, and none of the server's turns.
    pub held_for: Duration,
    /// Done once the reply has been sent and its connection closed, such as ending the process.
    pub afterwards: Option<Box<dyn FnOnce() + Send>>,
}

impl Reply {
    pub fn content(kind: &str, body: Vec<u8>) -> Reply {
        let headers = vec![("content-type", kind.into())];
        Reply { status: 200, headers, body, held_for: Duration::ZERO, afterwards: None }
    }

    pub fn json(value: &impl Serialize) -> Reply {
        Reply::content("application/json", serde_json::to_vec(value).expect("it is plain data"))
    }

    pub fn redirect(path: &str) -> Reply {
        Reply { status: 302, headers: vec![("location", path.into())], ..Reply::content("", Vec::new()) }
    }

    /// For a refusal, `words` say what to do.
    pub fn text(status: u16, words: &str) -> Reply {
        Reply { status, ..Reply::content("text/plain; charset=utf-8", format!("{words}\n").into()) }
    }
}
