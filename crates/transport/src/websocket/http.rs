//! The one HTTP/1.1 exchange with which a TCP connection starts: an upgrade, or a request for a page.

use std::borrow::Cow;

use tungstenite::handshake::client::generate_key;
use tungstenite::handshake::derive_accept_key;
use tungstenite::http::Uri;

use crate::{Ending, PATH, Route};

pub const MOST_HEAD_BYTES: usize = 8 << 10;
const MOST_HEADERS: usize = 64;

/// The answer to a plain GET.
#[derive(Clone, Debug)]
pub struct Page {
    pub content_type: &'static str,
    pub body: Cow<'static, [u8]>,
}

/// Finds the page for a path, without its query. It runs on the gate's loop, so it must not block.
pub type Pages = Box<dyn Fn(&str) -> Option<Page> + Send>;

/// What a whole head leads to.
pub struct Exchange {
    pub reply: Vec<u8>,
    /// If the connection is now a WebSocket, how long the head was.
    pub upgraded_after: Option<usize>,
}

/// A gate's side. Returns nothing until the head is whole.
pub fn answer(head: &[u8], pages: &Pages) -> Result<Option<Exchange>, Ending> {
    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(length) = request.parse(head).map_err(Ending::because)? else {
        return Ok(None);
    };
    let target: Uri = request.path.unwrap_or_default().parse().map_err(Ending::because)?;
    let path = target.path();
    let key = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("sec-websocket-key"));
    let mut reply = match (request.method, key) {
        (Some("GET"), Some(key)) if path == PATH => {
            let reply = format!(
                "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                 Sec-WebSocket-Accept: {}\r\n\r\n",
                derive_accept_key(key.value)
            );
            return Ok(Some(Exchange { reply: reply.into(), upgraded_after: Some(length) }));
        }
        (Some("GET" | "HEAD"), _) => match pages(path) {
            Some(page) => respond("200 OK", page.content_type, &page.body),
            None => plainly("404 Not Found", &format!("No such page. Players connect to {PATH}.")),
        },
        _ => plainly("405 Method Not Allowed", "A gate takes only GET and HEAD."),
    };
    if request.method == Some("HEAD") {
        reply.truncate(reply.windows(4).position(|it| it == b"\r\n\r\n").expect("a reply has a head") + 4);
    }
    Ok(Some(Exchange { reply, upgraded_after: None }))
}

pub fn plainly(status: &str, sentence: &str) -> Vec<u8> {
    respond(status, "text/plain; charset=utf-8", format!("{sentence}\n").as_bytes())
}

fn respond(status: &str, content_type: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Allow: GET, HEAD\r\nCache-Control: no-cache\r\nConnection: close\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

/// A player's side.
pub fn request(route: &Route) -> String {
    format!(
        "GET {PATH} HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {}\r\n\r\n",
        route.authority(),
        generate_key()
    )
}

/// The key that comes back is not checked: it shows that no cache answered, which TLS has shown already.
pub fn read_response(head: &[u8]) -> Result<Option<Exchange>, Ending> {
    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    match (response.parse(head).map_err(Ending::because)?, response.code) {
        (httparse::Status::Partial, _) => Ok(None),
        (httparse::Status::Complete(length), Some(101)) => {
            Ok(Some(Exchange { reply: Vec::new(), upgraded_after: Some(length) }))
        }
        (_, code) => Err(Ending::because(format_args!("no WebSocket: HTTP status {}", code.unwrap_or(0)))),
    }
}
