//! The threads that play the groups. Each has a group of its own, and stands in for any thread that has stopped.
//!
//! A shared machine takes one core away at a time, for up to a tenth of a second. A tick that a bot reads late is a late
//! tick, and a script that falls behind voids the run, so neither may hang on one thread. See journal/bots-that-stand-in.md.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, TryLockError};
use std::time::Duration;

use quayside_wire::Time;

use super::Clock;
use super::sockets::Sockets;

/// A group whose turn has not begun for this many of its turns is anybody's. Sooner would move its players from one
/// core's cache to another's for nothing.
const OVERDUE_AFTER_TURNS: u32 = 3;

/// What a worker needs of a group.
pub trait Script {
    /// Reads the sockets, and does what is due.
    fn take_turn(&mut self) -> io::Result<Progress>;

    fn finish(self);
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    Behind,
    CaughtUp,
    Over,
}

pub struct Post<'a, S> {
    /// None once it is over.
    script: Mutex<Option<S>>,
    sockets: &'a Mutex<Sockets>,
    turn: Duration,
    /// When its last turn began, or [`Time::NEVER`] once it is over.
    began: AtomicU64,
}

impl<'a, S: Script> Post<'a, S> {
    pub fn new(script: S, sockets: &'a Mutex<Sockets>, turn: Duration) -> Post<'a, S> {
        Post { script: Mutex::new(Some(script)), sockets, turn, began: AtomicU64::new(0) }
    }

    fn is_over(&self) -> bool {
        self.began.load(Relaxed) == Time::NEVER.0
    }

    fn is_overdue(&self, now: Time) -> bool {
        now.since(Time(self.began.load(Relaxed))) > self.turn * OVERDUE_AFTER_TURNS
    }

    /// Takes a turn or, if another thread is in the middle of one, reads the sockets. Says whether another turn is due at once.
    fn serve(&self, clock: Clock) -> io::Result<bool> {
        let Some(mut script) = try_lock(&self.script) else {
            if let Some(mut sockets) = try_lock(self.sockets).filter(|_| self.is_overdue(clock.now())) {
                sockets.read()?;
                sockets.flush();
            }
            return Ok(false);
        };
        let Some(playing) = script.as_mut() else { return Ok(false) };
        self.began.store(clock.now().0, Relaxed);
        let progress = playing.take_turn();
        if matches!(progress, Ok(Progress::Over) | Err(_)) {
            self.began.store(Time::NEVER.0, Relaxed);
            script.take().into_iter().for_each(S::finish);
        }
        Ok(progress? == Progress::Behind)
    }
}

fn try_lock<T>(mutex: &Mutex<T>) -> Option<std::sync::MutexGuard<'_, T>> {
    match mutex.try_lock() {
        Ok(guard) => Some(guard),
        Err(TryLockError::WouldBlock) => None,
        Err(TryLockError::Poisoned(_)) => panic!("a bot has panicked"),
    }
}

/// The work of the `nth` thread, until every group is over. A thread beyond the last post only stands in.
pub fn work<S: Script>(posts: &[Post<S>], nth: usize, clock: Clock) -> io::Result<()> {
    let Some(first) = posts.first() else { return Ok(()) };
    let own = posts.get(nth);
    let turn = own.map_or(first.turn * OVERDUE_AFTER_TURNS, |own| own.turn).as_micros() as u64;
    while !posts.iter().all(Post::is_over) {
        if own.map_or(Ok(false), |own| own.serve(clock))? {
            continue;
        }
        let now = clock.now();
        for post in posts.iter().cycle().skip(nth + 1).take(posts.len()).filter(|post| post.is_overdue(now)) {
            post.serve(clock)?;
        }
        // Waking for each packet would cost us, and the gate that wakes us, more than reading it does.
        std::thread::sleep(Duration::from_micros(turn - clock.now().0 % turn));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};
    use std::time::Instant;

    use quayside_client::transport::{Event, Hub, Identity, Transport, Trust};

    use super::*;
    use crate::bots::wheel::Slot;

    const TURN: Duration = Duration::from_millis(1);

    /// Says that its one turn has begun, and stands still in it until it is told to go on.
    struct Stuck(Sender<()>, Receiver<()>);

    impl Script for Stuck {
        fn take_turn(&mut self) -> io::Result<Progress> {
            self.0.send(()).unwrap();
            _ = self.1.recv();
            Ok(Progress::Over)
        }

        fn finish(self) {}
    }

    #[test]
    fn a_group_is_played_without_its_thread_and_its_sockets_are_read_while_its_script_stands_still() {
        let (identity, clock, began) = (Identity::self_signed(), Clock::start(), Instant::now());
        let (mut gate, address) =
            Hub::listening(([127, 0, 0, 1], 0).into(), &identity, Box::new(|_| None)).unwrap();
        let mut hub = Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap();
        hub.dial(&address.into(), Transport::WebTransport).unwrap();
        let sockets = Mutex::new(Sockets::new(hub, clock));
        let ((begins, has_begun), (go_on, may_go_on)) = (channel(), channel());
        let posts = [Post::new(Stuck(begins, may_go_on), &sockets, TURN)];

        std::thread::scope(|scope| {
            let (_go_on, posts) = (go_on, &posts);
            [1, 2].into_iter().for_each(|nth| drop(scope.spawn(move || work(posts, nth, clock).unwrap())));
            has_begun.recv().unwrap();
            let (mut news, mut opened) = (Slot::default(), Vec::new());
            while !news.iter().any(|(_, bytes)| bytes == b"a frame") {
                assert!(began.elapsed() < Duration::from_secs(40));
                gate.wait(TURN).unwrap();
                gate.receive(|id, event| opened.extend((event == Event::Opened).then_some(id)));
                opened.iter().for_each(|&id| gate.send(id, b"a frame"));
                gate.flush();
                sockets.lock().unwrap().take_news(&mut news);
            }
        });
    }
}
