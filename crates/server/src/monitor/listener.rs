//! HTTP for a few callers at once, on one thread and in a bounded amount of memory. Nobody waits for a caller
//! that is slow to ask, or slow to read.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

/// Beyond this many, the one that came first goes.
const MOST_CALLERS: usize = 32;
const LONGEST_STAY: Duration = Duration::from_secs(3);
/// Room for a venue of two thousand blocks.
const MOST_REQUEST_BYTES: usize = 256 << 10;
const LISTENER: Token = Token(usize::MAX);

/// The status line, the content's type, and the content.
pub type Response = (&'static str, &'static str, Vec<u8>);

pub struct Request<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub authorization: &'a str,
    pub body: &'a [u8],
}

pub fn text(status: &'static str, words: &str) -> Response {
    (status, "text/plain", format!("{words}\n").into())
}

pub fn serve(mut listener: TcpListener, mut respond: impl FnMut(Request) -> Response) -> io::Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(2 * MOST_CALLERS));
    poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    let (mut callers, mut last_token) = (BTreeMap::<Token, Caller>::new(), 0);
    let mut may_be_more = false;
    loop {
        let timeout = if may_be_more {
            Some(Duration::ZERO)
        } else {
            (!callers.is_empty()).then_some(LONGEST_STAY / 3)
        };
        match poll.poll(&mut events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            result => result?,
        }
        for token in events.iter().map(mio::event::Event::token) {
            may_be_more |= token == LISTENER;
            if callers.get_mut(&token).is_some_and(|caller| !caller.is_waiting_after(&mut respond)) {
                callers.remove(&token);
            }
        }
        callers.retain(|_, caller| caller.came.elapsed() < LONGEST_STAY);
        // One in a turn, so that whoever has already asked is answered before they could be pushed out.
        let accepted = may_be_more.then(|| listener.accept().ok()).flatten();
        may_be_more = accepted.is_some();
        let Some((mut stream, _)) = accepted else { continue };
        last_token += 1;
        if poll
            .registry()
            .register(&mut stream, Token(last_token), Interest::READABLE | Interest::WRITABLE)
            .is_ok()
        {
            callers.insert(
                Token(last_token),
                Caller { stream, came: Instant::now(), bytes: Vec::new(), sent: None },
            );
        }
        if callers.len() > MOST_CALLERS {
            callers.pop_first();
        }
    }
}

struct Caller {
    stream: TcpStream,
    came: Instant,
    /// The request so far, and then the response.
    bytes: Vec<u8>,
    /// How much of the response has left, once there is one.
    sent: Option<usize>,
}

impl Caller {
    /// Goes on as far as the socket allows. Says whether there is more to do.
    fn is_waiting_after(&mut self, respond: impl FnMut(Request) -> Response) -> bool {
        self.advance(respond).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    fn advance(&mut self, respond: impl FnMut(Request) -> Response) -> io::Result<()> {
        if self.sent.is_none() {
            let room = (MOST_REQUEST_BYTES - self.bytes.len()) as u64;
            let reading = (&self.stream).take(room).read_to_end(&mut self.bytes);
            let (status, kind, content) = match answer(&self.bytes, respond) {
                Some(response) => response,
                None => reading.map(|_| bad_request())?,
            };
            let head =
                format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", content.len());
            self.bytes = [format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n").into_bytes(), content].concat();
        }
        let sent = self.sent.get_or_insert(0);
        while *sent < self.bytes.len() {
            *sent += self.stream.write(&self.bytes[*sent..])?;
        }
        Ok(())
    }
}

/// None until the request is whole.
fn answer(bytes: &[u8], mut respond: impl FnMut(Request) -> Response) -> Option<Response> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut request = httparse::Request::new(&mut headers);
    let head = match request.parse(bytes) {
        Ok(httparse::Status::Complete(head)) => head,
        Ok(httparse::Status::Partial) => return None,
        Err(_) => return Some(bad_request()),
    };
    let header = |name: &str| {
        let found = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        found.and_then(|header| std::str::from_utf8(header.value).ok()).unwrap_or_default()
    };
    let body = bytes[head..].get(..header("content-length").parse().unwrap_or(0))?;
    Some(respond(Request {
        method: request.method?,
        path: request.path?,
        authorization: header("authorization"),
        body,
    }))
}

fn bad_request() -> Response {
    text("400 Bad Request", "send a short HTTP request")
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn callers_that_say_nothing_or_read_nothing_keep_nobody_waiting() {
        let listener = TcpListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let respond = |request: Request| {
            ("200 OK", "", vec![b'!'; if request.path == "/large" { 32 << 20 } else { 1 }])
        };
        std::thread::spawn(move || serve(listener, respond));
        let call = |words: &str| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(words.as_bytes()).unwrap();
            stream
        };
        let _idlers = Vec::from_iter((0..100).map(|_| call("GET /hea")));
        let (_deaf, mut slow) = (call("GET /large HTTP/1.0\r\n\r\n"), call("GET /hea"));

        let mut replies = String::new();
        call("GET /healthz HTTP/1.0\r\n\r\n").read_to_string(&mut replies).unwrap();
        // It came earlier, so a monitor that took one at a time would have given it up by now.
        slow.write_all(b"lthz HTTP/1.0\r\n\r\n").unwrap();
        slow.read_to_string(&mut replies).unwrap();
        assert_eq!(replies.matches("200 OK").count(), 2, "{replies}");
    }
}
