//! A small HTTP server on loopback, for the web pages and what they ask for.
//!
//! A [`Site`] is a list of [`Route`]s, which are asked in turn. Whoever can reach loopback is trusted, but
//! another site's page in the same browser is not.

mod pages;

use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, anyhow};
use quayside_server::misuse;
use quayside_server::process::Precedence;
use serde::Serialize;
use tiny_http::{Header, Method, Response, Server};
use url::{Host, Url};

pub use self::pages::Pages;

const USUAL_PORT: u16 = 8080;
const THREADS: usize = 4;
const MOST_BODY_BYTES: u64 = 64 << 10;

/// Answers the requests that are its own. It is called from several threads, and may block for a moment.
pub trait Route: Send + Sync {
    fn answer(&self, request: &Request) -> Option<Reply>;
}

#[derive(Default)]
pub struct Request {
    pub is_post: bool,
    pub path: String,
    /// What follows the `?`.
    pub query: String,
    /// The token of an `Authorization: Bearer` header.
    pub bearer: String,
    pub body: Vec<u8>,
}

pub struct Reply {
    status: u16,
    header: (&'static str, String),
    body: Vec<u8>,
}

impl Reply {
    pub fn content(kind: &str, body: Vec<u8>) -> Reply {
        Reply { status: 200, header: ("Content-Type", kind.into()), body }
    }

    pub fn json(value: &impl Serialize) -> Reply {
        Reply::content("application/json", serde_json::to_vec(value).expect("it is plain data"))
    }

    pub fn redirect(path: &str) -> Reply {
        Reply { status: 302, header: ("Location", path.into()), body: Vec::new() }
    }

    /// `advice` is a sentence that says what to do.
    pub fn refusal(status: u16, advice: &str) -> Reply {
        Reply { status, ..Reply::content("text/plain; charset=utf-8", format!("{advice}\n").into()) }
    }
}

/// Holds its port from the start, so that a taken one is found before anything else is started.
pub struct Site {
    listener: TcpListener,
    routes: Vec<Box<dyn Route>>,
}

impl Site {
    /// Without a port it takes the usual one, or any if that is taken.
    pub fn bind(port: Option<u16>) -> anyhow::Result<Site> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let listener = match port {
            Some(port) => bind(port).with_context(|| misuse!("port {port} is taken; name another"))?,
            None => bind(USUAL_PORT).or_else(|_| bind(0))?,
        };
        Ok(Site { listener, routes: Vec::new() })
    }

    pub fn with(mut self, route: impl Route + 'static) -> Site {
        self.routes.push(Box::new(route));
        self
    }

    /// Serves on threads of its own, until the process ends.
    pub fn open(self) -> anyhow::Result<SocketAddr> {
        let address = self.listener.local_addr()?;
        let server = Server::from_listener(self.listener, None).map_err(|error| anyhow!(error))?;
        let shared = Arc::new((server, self.routes));
        for shared in std::iter::repeat_n(shared, THREADS) {
            let serve = move || {
                // It may share a computer with the show.
                Precedence::Spare.assume();
                shared.0.incoming_requests().for_each(|request| respond(request, &shared.1));
            };
            thread::Builder::new().name("site".into()).spawn(serve)?;
        }
        Ok(address)
    }
}

fn respond(mut incoming: tiny_http::Request, routes: &[Box<dyn Route>]) {
    let reply = match read(&mut incoming) {
        Ok(request) => routes.iter().find_map(|route| route.answer(&request)),
        Err(refusal) => Some(refusal),
    };
    let Reply { status, header, body } = reply.unwrap_or_else(|| Reply::refusal(404, "No such page. Try /."));
    let mut response = Response::from_data(body).with_status_code(status);
    for (name, value) in [(header.0, header.1.as_str()), ("Cache-Control", "no-cache")] {
        response.add_header(Header::from_bytes(name, value).expect("our headers are ASCII"));
    }
    if let Err(error) = incoming.respond(response) {
        tracing::debug!("a browser went away: {error}");
    }
}

fn read(incoming: &mut tiny_http::Request) -> Result<Request, Reply> {
    let header = |name| incoming.headers().iter().find(|it| it.field.equiv(name)).map(|it| it.value.as_str());
    if !is_our_own(header("Host").unwrap_or_default(), header("Origin")) {
        return Err(Reply::refusal(403, "Open this site at 127.0.0.1 or localhost."));
    }
    let bearer = header("Authorization").and_then(|it| it.strip_prefix("Bearer ")).unwrap_or_default().into();
    let mut body = Vec::new();
    let read = incoming.as_reader().take(MOST_BODY_BYTES).read_to_end(&mut body);
    read.map_err(|_| Reply::refusal(400, "The request was cut short. Send it again."))?;
    let (path, query) = incoming.url().split_once('?').unwrap_or((incoming.url(), ""));
    Ok(Request {
        is_post: *incoming.method() == Method::Post,
        path: path.into(),
        query: query.into(),
        bearer,
        body,
    })
}

/// A stranger's page can send requests to loopback, and can point its own name there. The first shows in
/// the origin, and the second in the host.
fn is_our_own(host: &str, origin: Option<&str>) -> bool {
    let site = format!("http://{host}");
    let is_loopback = Url::parse(&site).is_ok_and(|url| {
        matches!(url.host(), Some(Host::Domain("localhost") | Host::Ipv4(Ipv4Addr::LOCALHOST)))
    });
    is_loopback && origin.is_none_or(|origin| origin == site)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_sites_page_is_not_served() {
        assert!(is_our_own("127.0.0.1:8080", None));
        assert!(is_our_own("localhost:8080", Some("http://localhost:8080")));
        assert!(!is_our_own("127.0.0.1:8080", Some("https://example.com")));
        assert!(!is_our_own("localhost.example.com:8080", Some("http://localhost.example.com:8080")));
    }
}
