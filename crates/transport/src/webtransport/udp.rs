//! The socket under all of a hub's QUIC connections.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use bytes::BytesMut;
use mio::{Interest, Registry};
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};

use crate::arrival::Reading;
use crate::hub::UDP;

/// The kernel may join a peer's packets into one read of this size. Pages that stay untouched cost nothing.
const READ_BYTES: usize = 64 << 10;
/// Asked of the kernel, which may give less: room for everyone's packets while the loop is elsewhere.
const KERNEL_BUFFER_BYTES: usize = 16 << 20;
/// Packets are written in runs and sent in runs, so that QUIC's code and the kernel's each stay in the cache.
const SENT_TOGETHER: usize = 16;

pub struct Packet {
    pub from: SocketAddr,
    pub to: Option<IpAddr>,
    pub bytes: BytesMut,
    pub arrived: Instant,
}

pub struct Udp {
    socket: mio::net::UdpSocket,
    state: UdpSocketState,
    buffers: Vec<u8>,
    /// To where, from which of our addresses, and how long.
    unsent: Vec<(SocketAddr, Option<IpAddr>, usize)>,
    unsent_bytes: Vec<u8>,
    pub readable: bool,
}

impl Udp {
    pub fn new(registry: &Registry, socket: std::net::UdpSocket) -> io::Result<Udp> {
        let state = UdpSocketState::new((&socket).into())?;
        // Some systems refuse rather than give less, and their default then has to do.
        let _ = state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES);
        let _ = state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES);
        let mut socket = mio::net::UdpSocket::from_std(socket);
        registry.register(&mut socket, UDP, Interest::READABLE)?;
        Ok(Udp {
            socket,
            state,
            buffers: vec![0; BATCH_SIZE * READ_BYTES],
            unsent: Vec::new(),
            unsent_bytes: Vec::new(),
            readable: true,
        })
    }

    /// Takes as many packets as one system call gives.
    pub fn receive(&mut self, packets: &mut Vec<Packet>) {
        let mut buffers = self.buffers.chunks_mut(READ_BYTES).map(IoSliceMut::new);
        let mut buffers: [_; BATCH_SIZE] =
            std::array::from_fn(|_| buffers.next().expect("sized for a batch"));
        let mut reads = [RecvMeta::default(); BATCH_SIZE];
        let count = match self.state.recv((&self.socket).into(), &mut buffers, &mut reads) {
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            // It concerns one packet, and there may be others behind it.
            Err(_) => return,
        };
        let reading = Reading::take();
        self.readable = count == BATCH_SIZE;
        for (read, buffer) in reads.iter().zip(&buffers).take(count) {
            let joined = buffer[..read.len].chunks(read.stride.max(1));
            packets.extend(joined.map(|bytes| Packet {
                from: read.addr,
                to: read.dst_ip,
                bytes: bytes.into(),
                arrived: reading.arrival(read.timestamp),
            }));
        }
    }

    /// It leaves with the next [`Udp::flush`], or before.
    pub fn send(&mut self, transmit: &Transmit, buffer: &[u8]) {
        self.unsent.push((transmit.destination, transmit.src_ip, transmit.size));
        self.unsent_bytes.extend_from_slice(&buffer[..transmit.size]);
        if self.unsent.len() == SENT_TOGETHER {
            self.flush();
        }
    }

    /// A packet that the kernel will not take is lost, as it might have been further on.
    pub fn flush(&mut self) {
        let mut bytes = &self.unsent_bytes[..];
        for (destination, src_ip, length) in self.unsent.drain(..) {
            let contents = bytes.split_off(..length).expect("each packet's bytes were kept");
            let transmit =
                quinn_udp::Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
            let _ = self.state.try_send((&self.socket).into(), &transmit);
        }
        self.unsent_bytes.clear();
    }
}
