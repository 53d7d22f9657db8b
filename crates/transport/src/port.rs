//! One port number, for TCP and UDP, shared among several threads by the kernel.
//!
//! A QUIC packet goes to the thread that its connection id names, not to one picked by the sender's address.
//! So a player whose address changes stays with the thread that holds their connection.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator, HashedConnectionIdGenerator, InvalidCid};
use socket2::{Domain, Socket, Type};

/// One thread's share of a port. [`crate::Hub::listening_on`] takes it.
#[derive(Debug)]
pub struct Port {
    pub(crate) tcp: TcpListener,
    pub(crate) udp: UdpSocket,
    pub(crate) share: Share,
}

/// A connection is the `nth` thread's if the first byte of its id leaves that remainder.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    nth: u8,
    pub of: u8,
}

impl Port {
    /// With port 0, looks for a number that is free for both TCP and UDP. Only Linux can give several `shares`.
    pub fn bind(address: SocketAddr, shares: u8) -> io::Result<Vec<Port>> {
        let alone = || Port::open(address, Share { nth: 0, of: 1 });
        let retries = if address.port() == 0 { 20 } else { 0 };
        let whole = (0..retries).find_map(|_| alone().ok()).map_or_else(alone, Ok)?;
        if shares <= 1 {
            return Ok(vec![whole]);
        }
        // That it could be had alone shows that no other gate is sharing it, and would be given our players.
        let address = whole.address()?;
        drop(whole);
        let ports = (0..shares).map(|nth| Port::open(address, Share { nth, of: shares }));
        let ports = ports.collect::<io::Result<Vec<_>>>()?;
        steer_by_connection_id(&ports[0].udp, shares)?;
        Ok(ports)
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }

    fn open(address: SocketAddr, share: Share) -> io::Result<Port> {
        let bound = |kind, address: SocketAddr| {
            let socket = Socket::new(Domain::for_address(address), kind, None)?;
            socket.set_reuse_address(kind == Type::STREAM)?;
            #[cfg(target_os = "linux")]
            socket.set_reuse_port(share.of > 1)?;
            socket.set_nonblocking(true)?;
            socket.bind(&address.into()).map(|()| socket)
        };
        let tcp = bound(Type::STREAM, address)?;
        // As long a queue as the system allows: a dead gate's players all come at once.
        tcp.listen(i32::MAX)?;
        let tcp = TcpListener::from(tcp);
        Ok(Port { udp: bound(Type::DGRAM, tcp.local_addr()?)?.into(), tcp, share })
    }
}

/// The kernel numbers a port's sockets in the order in which they were bound, and runs this on each packet.
#[cfg(target_os = "linux")]
fn steer_by_connection_id(socket: &UdpSocket, shares: u8) -> io::Result<()> {
    use nix::libc::{
        BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_MOD, BPF_RET,
        sock_filter, sock_fprog,
    };
    use nix::sys::socket::{setsockopt, sockopt};

    const LONG_HEADER: u32 = 0x80;
    let op = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load_byte = |at| op(BPF_LD | BPF_B | BPF_ABS, at, 0, 0);
    // RFC 8999: the destination's id starts at byte 6 of a long header, and at byte 1 of a short one.
    let mut program = [
        load_byte(0),
        op(BPF_JMP | BPF_JSET | BPF_K, LONG_HEADER, 0, 2),
        load_byte(6),
        op(BPF_JMP | BPF_JA, 1, 0, 0),
        load_byte(1),
        op(BPF_ALU | BPF_MOD | BPF_K, shares.into(), 0, 0),
        op(BPF_RET | BPF_A, 0, 0, 0),
    ];
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

#[cfg(not(target_os = "linux"))]
fn steer_by_connection_id(_: &UdpSocket, _: u8) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// QUIC's usual connection ids, but only those that lead back to this thread.
pub(crate) struct OwnIds {
    share: Share,
    any: HashedConnectionIdGenerator,
}

impl OwnIds {
    pub fn new(share: Share) -> OwnIds {
        OwnIds { share, any: HashedConnectionIdGenerator::new() }
    }
}

impl ConnectionIdGenerator for OwnIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let Share { nth, of } = self.share;
        std::iter::repeat_with(|| self.any.generate_cid()).find(|id| id[0] % of == nth).expect("endless")
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        self.any.validate(id)
    }

    fn cid_len(&self) -> usize {
        self.any.cid_len()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
