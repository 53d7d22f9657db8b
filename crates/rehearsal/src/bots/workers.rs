//! The threads that play the groups. A few *regulars* play them all, and *stand-ins* sleep until a group is late.
//!
//! A shared machine takes one core away at a time, for up to a tenth of a second. A tick that a bot reads late is a late
//! tick, and a script that falls behind voids the run, so neither may hang on one thread. But it takes most from cores that
//! wake often, so no more threads wake than there is work for. See journal/bots-that-stand-in.md and journal/bots-that-wake-less.md.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, TryLockError};
use std::time::Duration;

use quayside_wire::Time;

use super::Clock;
use super::sockets::Sockets;

/// How often a regular wakes. Every other one does so half of this later, so two can play a group each millisecond.
pub const TURN: Duration = Duration::from_millis(2);
/// A group whose turn is this late is anybody's. Sooner would move its players from one core's cache to another's for nothing.
const LATE_AFTER: Duration = TURN;
/// A turn that has taken this long may have lost its core. Some stand-in looks in this often, in case every regular has.
const STUCK_AFTER: Duration = Duration::from_millis(6);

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
    /// It has a turn in each millisecond, and not in every other one.
    is_eager: bool,
    /// When its last turn began.
    began: AtomicU64,
    /// When its next is due. The thread that takes that turn puts [`Time::NEVER`] here until it is done.
    due: AtomicU64,
}

impl<'a, S> Post<'a, S> {
    pub fn new(script: S, sockets: &'a Mutex<Sockets>, turn: Duration) -> Post<'a, S> {
        let (began, due) = Default::default();
        Post { script: Mutex::new(Some(script)), sockets, is_eager: turn < TURN, began, due }
    }

    fn began(&self) -> Time {
        Time(self.began.load(Relaxed))
    }

    fn is_due_by(&self, time: Time) -> bool {
        self.due.load(Relaxed) <= time.0
    }

    fn is_over(&self) -> bool {
        self.began() == Time::NEVER
    }

    /// Another thread reads its sockets, if one has stopped in the middle of its turn.
    fn read_if_stuck(&self, now: Time) -> io::Result<()> {
        if !self.is_due_by(now)
            && now.since(self.began()) > STUCK_AFTER
            && let Some(mut sockets) = try_lock(self.sockets)
        {
            sockets.read()?;
            sockets.flush();
        }
        Ok(())
    }
}

fn try_lock<T>(mutex: &Mutex<T>) -> Option<std::sync::MutexGuard<'_, T>> {
    match mutex.try_lock() {
        Ok(guard) => Some(guard),
        Err(TryLockError::WouldBlock) => None,
        Err(TryLockError::Poisoned(_)) => panic!("a bot has panicked"),
    }
}

/// A process's threads are numbered from 0, the regulars first.
pub struct Crew<'a, S> {
    posts: Vec<Post<'a, S>>,
    regulars: usize,
    clock: Clock,
    /// Stand-ins wait on this.
    bell: (Mutex<()>, Condvar),
}

impl<'a, S: Script> Crew<'a, S> {
    /// The posts are dealt to the regulars in turn.
    pub fn new(posts: Vec<Post<'a, S>>, regulars: usize, clock: Clock) -> Crew<'a, S> {
        let regulars = regulars.max(if posts.iter().any(|post| post.is_eager) { 2 } else { 1 });
        Crew { posts, regulars, clock, bell: Default::default() }
    }

    /// Enough for every group to have one to itself.
    pub fn threads(&self) -> usize {
        self.posts.len().max(self.regulars + 1)
    }

    pub fn is_regular(&self, thread: usize) -> bool {
        thread < self.regulars
    }

    /// Until every group is over.
    pub fn work(&self, thread: usize) -> io::Result<()> {
        while !self.posts.iter().all(Post::is_over) {
            let now = self.clock.now();
            match self.choose(thread, now) {
                Some(nth) => self.take_turn(nth)?,
                None => self.rest(thread, now)?,
            }
        }
        Ok(())
    }

    /// Of its own groups that are due, and of any that are late, the one that has waited longest. If that leaves a late one
    /// waiting, it calls a stand-in.
    fn choose(&self, thread: usize, now: Time) -> Option<usize> {
        let is_late = |nth: usize| self.posts[nth].is_due_by(now - LATE_AFTER);
        let is_own = |nth: usize| match self.posts[nth].is_eager {
            true => {
                self.is_regular(thread)
                    && (thread == nth % self.regulars || thread == (nth + 1) % self.regulars)
            }
            false => thread == nth % self.regulars,
        };
        let wanted = (0..self.posts.len())
            .filter(|&nth| is_late(nth) || is_own(nth) && self.posts[nth].is_due_by(now));
        let chosen = wanted.min_by_key(|&nth| self.posts[nth].began())?;
        if (0..self.posts.len()).any(|nth| nth != chosen && is_late(nth)) {
            self.bell.1.notify_one();
        }
        Some(chosen)
    }

    fn take_turn(&self, nth: usize) -> io::Result<()> {
        let post = &self.posts[nth];
        let was_due = Time(post.due.swap(Time::NEVER.0, Relaxed));
        if was_due == Time::NEVER {
            return Ok(());
        }
        let (mut script, now) = (post.script.lock().expect("no bot has panicked"), self.clock.now());
        let playing = script.as_mut().expect("a group that is over is never due");
        post.began.store(now.0, Relaxed);
        let progress = playing.take_turn();
        let due = match progress {
            Ok(Progress::Behind) => was_due,
            Ok(Progress::CaughtUp) if post.is_eager => next_waking(0, now).min(next_waking(1, now)),
            Ok(Progress::CaughtUp) => next_waking(nth % self.regulars, now),
            Ok(Progress::Over) | Err(_) => {
                post.began.store(Time::NEVER.0, Relaxed);
                script.take().into_iter().for_each(S::finish);
                Time::NEVER
            }
        };
        drop(script);
        post.due.store(due.0, Relaxed);
        progress.map(drop)
    }

    /// For a thread that had nothing to do `since` then.
    fn rest(&self, thread: usize, since: Time) -> io::Result<()> {
        self.posts.iter().try_for_each(|post| post.read_if_stuck(since))?;
        if self.is_regular(thread) {
            // Waking for each packet would cost us, and the gate that wakes us, more than reading it does.
            std::thread::sleep(next_waking(thread, since).since(self.clock.now()));
        } else {
            let (lock, bell) = &self.bell;
            let stand_ins = (self.threads() - self.regulars) as u32;
            drop(bell.wait_timeout(lock.lock().expect("no bot has panicked"), STUCK_AFTER * stand_ins));
        }
        Ok(())
    }
}

fn next_waking(regular: usize, after: Time) -> Time {
    let turn = TURN.as_micros() as u64;
    Time(after.0 + turn - (after.0 + regular as u64 * turn / 2) % turn)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};
    use std::time::Instant;

    use quayside_client::transport::{Event, Hub, Identity, Transport, Trust};

    use super::*;
    use crate::bots::wheel::Slot;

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
        let crew = Crew::new(vec![Post::new(Stuck(begins, may_go_on), &sockets, TURN)], 1, clock);

        std::thread::scope(|scope| {
            let (_go_on, crew) = (go_on, &crew);
            [1, 2].into_iter().for_each(|nth| drop(scope.spawn(move || crew.work(nth).unwrap())));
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

    fn idle_sockets(clock: Clock) -> Mutex<Sockets> {
        Mutex::new(Sockets::new(Hub::dialling(&Trust::Pinned(Vec::new())).unwrap(), clock))
    }

    #[test]
    fn every_group_gets_a_thread_to_itself_if_it_needs_one() {
        let (clock, (begins, has_begun)) = (Clock::start(), channel());
        let sockets = idle_sockets(clock);
        let (go_on, may_go_on): (Vec<_>, Vec<_>) = (0..4).map(|_| channel()).unzip();
        let posts = may_go_on.into_iter().map(|it| Post::new(Stuck(begins.clone(), it), &sockets, TURN));
        let crew = &Crew::new(posts.collect(), 1, clock);
        std::thread::scope(|scope| {
            let _go_on = go_on;
            (0..crew.threads()).for_each(|nth| drop(scope.spawn(move || crew.work(nth).unwrap())));
            (0..4).for_each(|_| has_begun.recv_timeout(Duration::from_secs(40)).unwrap());
        });
    }

    #[test]
    fn a_group_is_left_to_its_regular_until_it_is_late_and_an_eager_one_has_two() {
        let (clock, due) = (Clock::start(), Time(1_000_000));
        let sockets = idle_sockets(clock);
        let takers = |nth: usize, now| {
            let post = |turn| Post::new(Stuck(channel().0, channel().1), &sockets, turn);
            let crew = Crew::new([TURN, TURN, TURN, TURN / 2].map(post).into(), 2, clock);
            crew.posts.iter().for_each(|post| post.due.store(Time::NEVER.0, Relaxed));
            crew.posts[nth].due.store(due.0, Relaxed);
            Vec::from_iter((0..crew.threads()).filter(|&thread| crew.choose(thread, now) == Some(nth)))
        };
        assert_eq!([0, 1, 2, 3].map(|nth| takers(nth, due)), [vec![0], vec![1], vec![0], vec![0, 1]]);
        assert_eq!((takers(2, Time(due.0 - 1)), takers(2, due + LATE_AFTER)), (vec![], vec![0, 1, 2, 3]));
        assert_eq!([0, 1, 2].map(|regular| next_waking(regular, due).0 - due.0), [2_000, 1_000, 2_000]);
    }
}
