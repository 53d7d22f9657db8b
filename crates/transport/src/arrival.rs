//! When bytes reached this computer, by the kernel's stamp. Reading them may come milliseconds later, and an
//! input's window is judged by its arrival (P3).

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use mio::net::TcpStream;
#[cfg(target_os = "linux")]
use nix::sys::socket::MsgFlags;

/// Stamps are on the wall clock, which may be set forward while bytes wait. One from before it was seen to be set is
/// not believed beyond this.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// The clock has been set if it has gained so much on the other between two readings.
const JUMP: Duration = Duration::from_secs(1);

thread_local! {
    static LAST_READING: Cell<Option<Reading>> = const { Cell::new(None) };
}

/// The two clocks, just after a read.
#[derive(Clone, Copy)]
pub struct Reading {
    wall: Duration,
    now: Instant,
    /// The wall clock, just after it was last set forward.
    set_to: Duration,
}

impl Reading {
    /// In this order, a pause between the two can only make an arrival seem later than it was.
    pub fn take() -> Reading {
        let (wall, now) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        let reading = Reading::after(LAST_READING.get(), wall, now);
        LAST_READING.set(Some(reading));
        reading
    }

    fn after(last: Option<Reading>, wall: Duration, now: Instant) -> Reading {
        let is_steady = |last: &Reading| wall < last.wall + now.saturating_duration_since(last.now) + JUMP;
        Reading { wall, now, set_to: last.filter(is_steady).map_or(wall, |last| last.set_to.min(wall)) }
    }

    /// What has no stamp arrived when it was read.
    pub fn arrival(self, stamp: Option<Duration>) -> Instant {
        let waited = stamp.and_then(|stamp| self.wall.checked_sub(stamp));
        let waited = waited.filter(|&waited| waited <= LONGEST_WAIT || stamp >= Some(self.set_to));
        waited.and_then(|waited| self.now.checked_sub(waited)).unwrap_or(self.now)
    }
}

#[cfg(target_os = "linux")]
pub fn ask_for_stamps(socket: &TcpStream) {
    use nix::sys::socket::{setsockopt, sockopt};
    // Without them, arrival is the time of reading.
    let _ = setsockopt(socket, sockopt::ReceiveTimestampns, &true);
}

/// How many bytes were read, and when the last of them arrived.
#[cfg(target_os = "linux")]
pub fn read(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    receive(socket, buffer, MsgFlags::empty())
}

/// The same, but they are left to be read.
#[cfg(target_os = "linux")]
pub fn peek(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    receive(socket, buffer, MsgFlags::MSG_PEEK)
}

#[cfg(target_os = "linux")]
fn receive(socket: &TcpStream, buffer: &mut [u8], flags: MsgFlags) -> io::Result<(usize, Instant)> {
    use std::io::IoSliceMut;
    use std::os::fd::AsRawFd;

    use nix::sys::socket::{ControlMessageOwned, recvmsg};

    #[repr(align(8))]
    struct Control([u8; 64]);

    let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], Control([0; 64]));
    let read = recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control.0), flags)?;
    let stamp = read.cmsgs().into_iter().flatten().find_map(|message| match message {
        ControlMessageOwned::ScmTimestampns(stamp) => Some(stamp.into()),
        _ => None,
    });
    Ok((read.bytes, Reading::take().arrival(stamp)))
}

#[cfg(not(target_os = "linux"))]
pub fn ask_for_stamps(_: &TcpStream) {}

#[cfg(not(target_os = "linux"))]
pub fn read(mut socket: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    Ok((io::Read::read(&mut socket, buffer)?, Instant::now()))
}

#[cfg(not(target_os = "linux"))]
pub fn peek(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    Ok((socket.peek(buffer)?, Instant::now()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Or the hello of a player who gave up long ago would take the body from their next session.
    #[test]
    fn what_has_waited_through_a_long_pause_is_old_unless_the_clock_was_set_meanwhile() {
        let (seconds, start) = (Duration::from_secs, Instant::now());
        let before = Some(Reading::after(None, seconds(1_000), start));
        let arrival =
            |wall| Reading::after(before, seconds(wall), start + seconds(20)).arrival(Some(seconds(1_001)));
        assert_eq!([arrival(1_020), arrival(4_620)], [start + seconds(1), start + seconds(20)]);
    }
}
