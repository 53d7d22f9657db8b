//! As much HTTP/3 as it takes to open one WebTransport session on a QUIC connection, and to close it.

use quinn_proto::{Connection, Dir, Side, StreamId};
use web_transport_proto::http::StatusCode;
use web_transport_proto::{Capsule, ConnectError, ConnectRequest, ConnectResponse, Frame, Settings, VarInt};

use crate::{Ending, PATH, Route};

/// A datagram starts with a quarter of its session's stream id, and the only request is stream 0.
pub const DATAGRAM_PREFIX: u8 = 0;
pub const NO_ERROR: u32 = 0x100;
/// On the request's stream, in all. A request and the reason for closing take a few hundred bytes, and the work of reading
/// a host's name, or many empty frames, grows with the square of their length.
const MOST_BYTES: usize = 2 << 10;

pub struct Http3 {
    /// What a player has yet to ask.
    request: Option<Box<ConnectRequest>>,
    /// What has come on the request's stream and is not yet a whole frame.
    unread: Vec<u8>,
    received: usize,
    open: bool,
}

fn session_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, 0)
}

impl Http3 {
    pub fn answering() -> Http3 {
        Http3 { request: None, unread: Vec::new(), received: 0, open: false }
    }

    pub fn asking(route: &Route) -> Result<Http3, url::ParseError> {
        let url = url::Url::parse(&format!("https://{}{PATH}", route.authority()))?;
        Ok(Http3 { request: Some(Box::new(ConnectRequest::new(url))), ..Http3::answering() })
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    pub fn has_asked(&self) -> bool {
        self.request.is_none()
    }

    /// Sends our settings. A player asks at once, a round trip before a browser would: it knows that
    /// a gate speaks WebTransport.
    pub fn on_connected(&mut self, quic: &mut Connection) -> Result<(), Ending> {
        let mut settings = Settings::default();
        settings.enable_webtransport(1);
        let mut bytes = Vec::new();
        settings.encode(&mut bytes);
        let control = open(quic, Dir::Uni)?;
        write(quic, control, &bytes)?;

        if let Some(request) = self.request.take() {
            bytes.clear();
            request.encode(&mut bytes).map_err(Ending::because)?;
            let stream = open(quic, Dir::Bi)?;
            write(quic, stream, &bytes)?;
        }
        Ok(())
    }

    /// Reads the request's stream. The peer's other streams hold nothing that we need, and flow control
    /// bounds what it can leave in them.
    pub fn on_readable(&mut self, quic: &mut Connection) -> Result<(), Ending> {
        while quic.streams().accept(Dir::Bi).is_some() {}
        let finished = self.read(quic)?;
        if !self.open {
            self.read_headers(quic)?;
        }
        if self.open {
            self.read_capsules()?;
        }
        if finished { Err(Ending::because("the peer closed the session")) } else { Ok(()) }
    }

    /// Gives the reason in the way that a browser shows to its page.
    pub fn close(&mut self, quic: &mut Connection, ending: &Ending) {
        let mut capsule = Vec::new();
        Capsule::CloseWebTransportSession { code: 0, reason: ending.brief().into() }.encode(&mut capsule);
        let mut bytes = Vec::new();
        Frame::DATA.encode(&mut bytes);
        VarInt::from_u32(capsule.len() as u32).encode(&mut bytes);
        bytes.extend(capsule);
        // If the stream has gone, the peer gets the reason when the connection closes.
        let _ = write(quic, session_stream(), &bytes);
        let _ = quic.send_stream(session_stream()).finish();
    }

    /// Returns whether the stream has ended.
    fn read(&mut self, quic: &mut Connection) -> Result<bool, Ending> {
        let mut stream = quic.recv_stream(session_stream());
        let Ok(mut chunks) = stream.read(true) else { return Ok(false) };
        let finished = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => {
                    self.received += chunk.bytes.len();
                    self.unread.extend_from_slice(&chunk.bytes);
                }
                Err(quinn_proto::ReadError::Blocked) => break false,
                Ok(None) | Err(quinn_proto::ReadError::Reset(_)) => break true,
            }
        };
        let _ = chunks.finalize();
        if self.received > MOST_BYTES {
            return Err(Ending::because("the request is too long"));
        }
        Ok(finished)
    }

    fn read_headers(&mut self, quic: &mut Connection) -> Result<(), Ending> {
        let mut rest = &self.unread[..];
        let path_is_ours = match quic.side() {
            Side::Server => ConnectRequest::decode(&mut rest).map(|request| request.url.path() == PATH),
            Side::Client => ConnectResponse::decode(&mut rest).map(|_| true),
        };
        match path_is_ours {
            Err(ConnectError::UnexpectedEnd) => return Ok(()),
            Err(error) => return Err(Ending::because(format_args!("no WebTransport session: {error}"))),
            Ok(false) => return Err(Ending::because(format_args!("players connect to {PATH}"))),
            Ok(true) => {}
        }
        self.unread = rest.to_vec();
        self.open = true;
        if quic.side() == Side::Server {
            let mut bytes = Vec::new();
            ConnectResponse::new(StatusCode::OK).encode(&mut bytes).map_err(Ending::because)?;
            write(quic, session_stream(), &bytes)?;
        }
        Ok(())
    }

    fn read_capsules(&mut self) -> Result<(), Ending> {
        loop {
            let mut rest = &self.unread[..];
            let Ok((kind, payload)) = Frame::read(&mut rest) else { return Ok(()) };
            let (mut payload, rest) = payload.get_ref().split_at(payload.limit());
            if kind == Frame::DATA
                && let Ok(Capsule::CloseWebTransportSession { reason, .. }) = Capsule::decode(&mut payload)
            {
                return Err(Ending(reason));
            }
            self.unread = rest.to_vec();
        }
    }
}

fn open(quic: &mut Connection, direction: Dir) -> Result<StreamId, Ending> {
    quic.streams()
        .open(direction)
        .ok_or_else(|| Ending::because("the peer allows too few streams for HTTP/3"))
}

fn write(quic: &mut Connection, stream: StreamId, bytes: &[u8]) -> Result<(), Ending> {
    match quic.send_stream(stream).write(bytes) {
        Ok(written) if written == bytes.len() => Ok(()),
        _ => Err(Ending::because("the peer takes too little for an HTTP/3 handshake")),
    }
}
