//! TCP connections whose messages must not wait.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::{fmt, io};

use nix::libc;
use socket2::SockRef;

/// Lets a connection go on at its rate when its round trip is suddenly a hundred times as long, as it is to a machine that is
/// short of time. Linux fits the receive window to the trips that it has seen, and BBR fits the sender's to the shortest, so by
/// default such a connection falls seconds behind. Both ends should call this. What the system refuses is left as it
/// is. See `journal/why-a-connection-stood-still.md`.
pub fn make_room(socket: &impl AsFd, window_bytes: u32) {
    // Linux grows the buffer to hold the low-water mark. `SO_RCVBUF` is capped by `rmem_max`, and would stop it growing further.
    for mark in [window_bytes, 1] {
        set_low_water_mark(socket.as_fd(), mark as libc::c_int);
    }
    let socket = SockRef::from(socket);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        _ = socket.set_tcp_congestion(b"reno");
    }
}

#[allow(unsafe_code, reason = "no library of ours has this option")]
fn set_low_water_mark(socket: BorrowedFd, bytes: libc::c_int) {
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the kernel only reads that one integer, which outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
}

/// What has been written, and the other machine has not acknowledged.
#[allow(unsafe_code, reason = "no library of ours has this call")]
pub fn unacknowledged_bytes(socket: &impl AsFd) -> io::Result<u32> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel only writes that one integer, which outlives the call.
    let result = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    if result == 0 { Ok(bytes as u32) } else { Err(io::Error::last_os_error()) }
}

/// What the kernel says of a connection, for a log. It shows which window or timer a sender is waiting for.
pub struct State(Vec<u8>);

impl State {
    /// With where each is in Linux's `struct tcp_info`, which only ever grows at its end, and its length in bytes.
    const FIELDS: [(&str, usize, usize); 11] = [
        ("timeouts", 2, 1),
        ("window_probes", 3, 1),
        ("mss", 16, 4),
        ("packets_in_flight", 24, 4),
        ("ms_since_sent", 44, 4),
        ("ms_since_ack", 56, 4),
        ("rtt_us", 68, 4),
        ("cwnd", 80, 4),
        ("pacing_bytes_per_s", 104, 8),
        ("bytes_unsent", 144, 4),
        ("peers_window", 228, 4),
    ];

    /// It is empty if the kernel does not say.
    #[allow(unsafe_code, reason = "no library of ours has this option")]
    pub fn of(socket: &impl AsFd) -> State {
        let (socket, mut info) = (socket.as_fd().as_raw_fd(), vec![0u8; 232]);
        let (value, mut length) = (info.as_mut_ptr().cast(), info.len() as libc::socklen_t);
        // SAFETY: the kernel writes at most `length` bytes, and both pointers outlive the call.
        let result =
            unsafe { libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, value, &raw mut length) };
        info.truncate(if result == 0 { length as usize } else { 0 });
        State(info)
    }

    fn fields(&self) -> impl Iterator<Item = (&'static str, u64)> {
        State::FIELDS.into_iter().filter_map(|(name, at, length)| {
            let value = match *self.0.get(at..at + length)? {
                [byte] => byte.into(),
                [a, b, c, d] => u32::from_ne_bytes([a, b, c, d]).into(),
                ref long => u64::from_ne_bytes(long.try_into().ok()?),
            };
            Some((name, value))
        })
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.fields().map(|(name, value)| format!("{name}={value}"))).join(" "))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::{Duration, Instant};

    use super::*;

    fn connected() -> [TcpStream; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0]
    }

    #[test]
    fn a_connection_with_room_takes_half_a_megabyte_that_nobody_reads_and_still_gives_a_single_byte() {
        let [mut ours, mut theirs] = connected();
        [&ours, &theirs].into_iter().for_each(|end| make_room(end, 1 << 20));
        assert!(!SockRef::from(&ours).tcp_congestion().unwrap().starts_with(b"bbr"));
        theirs.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
        ours.set_write_timeout(Some(Duration::from_secs(40))).unwrap();
        ours.write_all(&[7]).unwrap();
        assert_eq!(theirs.read(&mut [0; 100]).unwrap(), 1);

        ours.write_all(&vec![0; 1 << 19]).unwrap();
        let began = Instant::now();
        while unacknowledged_bytes(&ours).unwrap() > 0 {
            assert!(began.elapsed() < Duration::from_secs(40), "{}", State::of(&ours));
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn a_sender_whose_peer_does_not_read_has_bytes_unsent() {
        let [mut ours, _theirs] = connected();
        assert!(State::of(&ours).to_string().contains(" bytes_unsent=0"));
        ours.set_nonblocking(true).unwrap();
        while ours.write(&[0; 1 << 16]).is_ok() {}
        let (_, unsent) = State::of(&ours).fields().find(|&(name, _)| name == "bytes_unsent").unwrap();
        assert!(unsent > 0 && unacknowledged_bytes(&ours).unwrap() > 0);
    }
}
