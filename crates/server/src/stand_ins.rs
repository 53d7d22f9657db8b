//! Loops whose turn another core takes, if their own thread has not woken for it.
//!
//! The host of a virtual machine takes one core away at a time, and most often keeps a sleeping one from waking. So a loop's state
//! is behind a lock, which its *regular* thread does not hold while it rests. Two *stand-ins*, on different cores, look in by turns.
//! Nobody can stand in for a thread that is stopped in mid-turn. See `journal/threads-that-stand-in.md`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, Weak};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use quayside_host::priority::Priority;
use quayside_host::stalls;
use rustix::event::{EventfdFlags, eventfd};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::rest::{Rest, WakeTimer, is_readable};

/// How often one of the stand-ins looks in.
const LOOK_EVERY: Duration = Duration::from_millis(4);
/// A turn that is this late is anybody's. Sooner would move its state from one core's cache to another's for nothing.
const LATE_AFTER: Duration = Duration::from_millis(2);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The state of a loop.
pub trait Duty {
    /// Takes what has come, without waiting, and does what is due. Gives no rest once the loop is over.
    fn turn(&mut self) -> anyhow::Result<Option<Rest>>;

    /// What is readable when a rest that [listens](Rest::listens) should end.
    fn sockets(&self) -> Option<BorrowedFd<'_>>;
}

/// Since when a loop has had a turn due. Whoever wakes its thread also calls here, in case that does not run.
#[derive(Clone, Default)]
pub struct Call(Arc<AtomicU64>);

impl Call {
    const NONE: u64 = u64::MAX;

    pub fn make(&self) {
        self.make_for(Instant::now());
    }

    fn make_for(&self, at: Instant) {
        self.0.fetch_min(at.saturating_duration_since(*ORIGIN).as_micros() as u64, SeqCst);
    }

    fn answer(&self) {
        self.0.store(Call::NONE, SeqCst);
    }

    fn since(&self) -> Option<Instant> {
        Some(self.0.load(SeqCst)).filter(|&it| it != Call::NONE).map(|it| *ORIGIN + Duration::from_micros(it))
    }
}

pub struct Post<D> {
    progress: Mutex<Progress<D>>,
    call: Call,
    sockets: Option<OwnedFd>,
    listens: AtomicBool,
    /// A stand-in has taken the last turn.
    is_covered: AtomicBool,
    regular: OnceLock<Thread>,
    /// Ends the regular's rest, which a stand-in's turn has made out of date.
    bell: OwnedFd,
}

struct Progress<D> {
    /// None once the regular has taken it away.
    duty: Option<D>,
    end: Option<anyhow::Result<()>>,
}

impl<D: Duty> Post<D> {
    pub fn new(duty: D, call: Call) -> io::Result<Arc<Post<D>>> {
        Ok(Arc::new(Post {
            sockets: duty.sockets().map(|it| it.try_clone_to_owned()).transpose()?,
            progress: Mutex::new(Progress { duty: Some(duty), end: None }),
            call,
            listens: false.into(),
            is_covered: false.into(),
            regular: OnceLock::new(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        }))
    }

    /// Runs the loop as its regular thread, and gives its state back once it is over.
    pub fn serve(&self) -> anyhow::Result<D> {
        self.regular.get_or_init(thread::current);
        let files = Vec::from_iter([&self.bell].into_iter().chain(&self.sockets).map(OwnedFd::as_fd));
        let mut timer = WakeTimer::new()?;
        loop {
            let mut progress = self.progress.lock().expect("no turn has panicked");
            if self.is_covered.swap(false, SeqCst) {
                _ = rustix::io::read(&self.bell, &mut [0; 8]);
            }
            let Some(rest) = self.take_turn(&mut progress) else {
                let duty = progress.duty.take().expect("a post has one regular");
                return progress.end.replace(Ok(())).expect("it has ended").map(|()| duty);
            };
            drop(progress);
            let began = Instant::now();
            if rest.listens {
                timer.wait(rest.until, &files)?;
            } else if rest.until > began {
                thread::park_timeout(rest.until - began);
            }
            stalls::after_rest(Some(rest.until.max(began)));
        }
    }

    fn take_turn(&self, progress: &mut Progress<D>) -> Option<Rest> {
        self.call.answer();
        self.listens.store(false, SeqCst);
        let Progress { duty: Some(duty), end: end @ None } = progress else { return None };
        let outcome = duty.turn();
        stalls::before_rest(false);
        let Ok(Some(rest)) = outcome else {
            *end = Some(outcome.map(drop));
            return None;
        };
        self.listens.store(rest.listens, SeqCst);
        self.call.make_for(rest.until.max(Instant::now()));
        Some(rest)
    }
}

/// What a stand-in needs of a post.
pub trait Watched: Send + Sync {
    /// Takes a turn if its regular is late. Then says when the next is due.
    fn look_in(&self, now: Instant) -> Option<Instant>;
}

impl<D: Duty + Send> Watched for Post<D> {
    fn look_in(&self, now: Instant) -> Option<Instant> {
        if self.listens.load(SeqCst) && self.sockets.as_ref().is_some_and(|it| is_readable(it.as_fd())) {
            self.call.make_for(now);
        }
        let (due, is_covered) = (self.call.since()?, self.is_covered.load(SeqCst));
        if now < due + if is_covered { Duration::ZERO } else { LATE_AFTER } {
            return is_covered.then_some(due);
        }
        let (regular, mut progress) = (self.regular.get()?, self.progress.try_lock().ok()?);
        let rest = self.take_turn(&mut progress);
        if !self.is_covered.swap(true, SeqCst) {
            _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
            regular.unpark();
        }
        rest.map(|rest| rest.until)
    }
}

/// Starts the stand-ins, each on every other one of this process's cores. They end with the last of the posts.
pub fn start(posts: Vec<Arc<dyn Watched>>, priority: Priority) -> io::Result<()> {
    let ours = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| ours.is_set(core)));
    for nth in (0..2).filter(|_| cores.len() > 1) {
        let (posts, mut its) = (Vec::from_iter(posts.iter().map(Arc::downgrade)), CpuSet::new());
        cores.iter().skip(nth).step_by(2).for_each(|&core| its.set(core));
        thread::Builder::new().name(format!("stand-in-{nth}")).spawn(move || {
            priority.assume();
            if let Err(error) = sched_setaffinity(None, &its) {
                tracing::warn!("a stand-in cannot keep to cores of its own: {error}");
            }
            watch(&posts, *ORIGIN + LOOK_EVERY * nth as u32);
        })?;
    }
    Ok(())
}

fn watch(posts: &[Weak<dyn Watched>], first_look: Instant) {
    while posts.iter().any(|post| post.strong_count() > 0) {
        let due = posts.iter().filter_map(|post| post.upgrade()?.look_in(Instant::now())).min();
        let (now, period) = (Instant::now(), 2 * LOOK_EVERY.as_micros());
        let to_look = period - now.saturating_duration_since(first_look).as_micros() % period;
        let look = now + Duration::from_micros(to_look as u64);
        thread::sleep(due.map_or(look, |due| due.min(look)).saturating_duration_since(now));
        stalls::after_rest(None);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::sync::mpsc::{Receiver, Sender, channel};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Tells who takes each turn, and ends at a zero from its socket, or fails at a one.
    struct Listener(UnixStream, Sender<thread::ThreadId>);

    impl Duty for Listener {
        fn turn(&mut self) -> anyhow::Result<Option<Rest>> {
            let mut byte = [9];
            _ = self.0.read(&mut byte);
            self.1.send(thread::current().id())?;
            anyhow::ensure!(byte != [1], "it was told to fail");
            Ok((byte != [0]).then(|| Rest::listening(HOUR)))
        }

        fn sockets(&self) -> Option<BorrowedFd<'_>> {
            Some(self.0.as_fd())
        }
    }

    fn listener() -> (Arc<Post<Listener>>, UnixStream, Receiver<thread::ThreadId>) {
        let ((ours, theirs), (turns, taken)) = (UnixStream::pair().unwrap(), channel());
        ours.set_nonblocking(true).unwrap();
        (Post::new(Listener(ours, turns), Call::default()).unwrap(), theirs, taken)
    }

    /// Its regular has taken one turn, and is not run again.
    fn deserted() -> (Arc<Post<Listener>>, UnixStream, Receiver<thread::ThreadId>) {
        let (post, socket, taken) = listener();
        post.regular.set(thread::current()).unwrap();
        post.take_turn(&mut post.progress.lock().unwrap());
        taken.recv().unwrap();
        (post, socket, taken)
    }

    #[test]
    fn a_turn_is_taken_over_once_its_time_its_call_or_its_socket_has_been_neglected() {
        for cause in ["time", "call", "socket"] {
            let (post, mut socket, taken) = deserted();
            post.look_in(Instant::now() + LATE_AFTER);
            match cause {
                "call" => post.call.make(),
                "socket" => socket.write_all(&[7]).unwrap(),
                _ => {}
            }
            let due = if cause == "socket" { Instant::now() } else { post.call.since().unwrap() };
            post.look_in(due);
            assert_eq!(taken.try_iter().count(), 0, "{cause}: a regular that is on time is left alone");
            assert!(post.look_in(due + LATE_AFTER).is_some());
            assert_eq!(taken.try_iter().count(), 1, "{cause}");
        }
    }

    #[test]
    fn later_turns_wait_for_no_regular_that_is_still_away_and_none_is_taken_in_mid_turn() {
        let (post, mut socket, taken) = deserted();
        post.look_in(Instant::now() + HOUR);
        socket.write_all(&[7]).unwrap();
        post.look_in(Instant::now());
        assert_eq!(taken.try_iter().count(), 2);

        let _in_mid_turn = post.progress.lock().unwrap();
        assert_eq!((post.look_in(Instant::now() + HOUR), taken.try_iter().count()), (None, 0));
    }

    #[test]
    fn the_regular_learns_how_the_loop_ended_in_a_stand_ins_turn() {
        for (byte, is_ok) in [(0, true), (1, false)] {
            let (post, mut socket, taken) = deserted();
            socket.write_all(&[byte]).unwrap();
            assert_eq!(post.look_in(Instant::now() + HOUR), None);
            assert_eq!((post.serve().is_ok(), taken.try_iter().count()), (is_ok, 1));
        }
    }

    #[test]
    fn a_resting_regular_takes_its_loop_back_from_a_stand_in() {
        let (post, mut socket, taken) = listener();
        thread::scope(|scope| {
            let regular = scope.spawn(|| post.serve().unwrap()).thread().id();
            assert_eq!(taken.recv(), Ok(regular));
            while post.look_in(Instant::now() + HOUR).is_none() {
                thread::yield_now();
            }
            assert_eq!(Vec::from_iter(taken.iter().take(2)), [thread::current().id(), regular]);
            socket.write_all(&[0]).unwrap();
        });
    }

    #[test]
    fn stand_ins_run_a_loop_whose_regular_is_not_run() {
        let (post, mut socket, taken) = deserted();
        start(vec![post.clone()], Priority::Finality).unwrap();
        socket.write_all(&[7]).unwrap();
        let has_cores = sched_getaffinity(None).unwrap().count() > 1;
        let turn = taken.recv_timeout(if has_cores { HOUR / 60 } else { Duration::ZERO });
        assert_eq!(turn.is_ok_and(|by| by != thread::current().id()), has_cores);
    }
}
