//! What Linux can do more cheaply than quinn's portable calls.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};

use arrayvec::ArrayVec;
use nix::errno::Errno;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg, setsockopt, sockopt,
};
use socket2::SockRef;

use super::socket::{SENT_TOGETHER, Unsent};

type Many<T> = ArrayVec<T, SENT_TOGETHER>;

thread_local! {
    /// For packets that name no source, one of IPv4, and one of IPv6. They hold pointers, so a socket that changes thread cannot keep them.
    static HEADERS: RefCell<[MultiHeaders<SockaddrStorage>; 3]> = RefCell::new(
        [None, Some(nix::cmsg_space!(in_pktinfo)), Some(nix::cmsg_space!(in6_pktinfo))]
            .map(|room| MultiHeaders::preallocate(SENT_TOGETHER, room)),
    );
}

/// Turns off what quinn has turned on and we have no use for. Joined packets would not fit their places in a batch.
pub fn ask_for_less(socket: &std::net::UdpSocket) -> io::Result<()> {
    // A kernel that refuses this has not let quinn turn it on either.
    let _ = setsockopt(socket, sockopt::UdpGroSegment, &false);
    // Only a socket with many addresses must be told which one each packet was for.
    match socket.local_addr()?.ip() {
        IpAddr::V4(ip) => {
            SockRef::from(socket).set_recv_tos_v4(false)?;
            Ok(setsockopt(socket, sockopt::Ipv4PacketInfo, &ip.is_unspecified())?)
        }
        IpAddr::V6(ip) => {
            SockRef::from(socket).set_recv_tclass_v6(false)?;
            Ok(setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &ip.is_unspecified())?)
        }
    }
}

/// With one system call for each run of packets from one address. They lie end to end in `bytes`.
pub fn send(socket: &impl AsFd, packets: &[Unsent], mut bytes: &[u8]) {
    for run in packets.chunk_by(|(_, one, _), (_, other, _)| one == other) {
        let mut next = |length| bytes.split_off(..length).expect("each packet's bytes were kept");
        let contents = Many::from_iter(run.iter().map(|&(_, _, length)| [IoSlice::new(next(length))]));
        let addresses = Many::from_iter(run.iter().map(|&(to, ..)| Some(SockaddrStorage::from(to))));
        let (v4, v6);
        let (source, kind) = match run[0].1 {
            None => (None, 0),
            Some(IpAddr::V4(ip)) => {
                let ipi_spec_dst = in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
                v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: in_addr { s_addr: 0 } };
                (Some(ControlMessage::Ipv4PacketInfo(&v4)), 1)
            }
            Some(IpAddr::V6(ip)) => {
                v6 = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
                (Some(ControlMessage::Ipv6PacketInfo(&v6)), 2)
            }
        };
        let (fd, flags, mut done) = (socket.as_fd().as_raw_fd(), MsgFlags::empty(), 0);
        while done < run.len() {
            let (contents, addresses) = (&contents[done..], &addresses[done..]);
            done += HEADERS.with_borrow_mut(|headers| {
                match sendmmsg(fd, &mut headers[kind], contents, addresses, source.as_slice(), flags) {
                    Ok(sent) => sent.count(),
                    Err(Errno::EINTR) => 0,
                    // It concerns the first packet only.
                    Err(_) => 1,
                }
            });
        }
    }
}
