//! Reports that a part is busy while one turn of its loop takes very long, so that it is not taken for dead.
//!
//! The loop lends its shell to a second thread for the length of each wake. If that thread finds the shell still lent
//! after a while, it sends [`Busy`] through it. A process that is killed, paused or cut off still falls silent.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use quayside_cluster::part::BUSY_EVERY;
use quayside_cluster::protocol::message::Busy;
use quayside_cluster::{Address, Message};
use rustix::time::{ClockId, clock_gettime};

/// What the busy reporter needs of a shell.
pub trait Sender: Send + 'static {
    fn send(&mut self, messages: impl Iterator<Item = (Address, Message)>);
}

pub struct BusyReporter<S>(Arc<Shared<S>>);

struct Shared<S> {
    loan: Mutex<Loan<S>>,
    roused: Condvar,
}

struct Loan<S> {
    /// How many loans there have been.
    number: u64,
    shell: Option<S>,
    listeners: Vec<Address>,
    /// The thread has found no wake under way, and sleeps until the next loan, so that hundreds of idle spares use no
    /// processor.
    asleep: bool,
}

impl<S: Sender> BusyReporter<S> {
    pub fn start() -> io::Result<BusyReporter<S>> {
        let loan = Mutex::new(Loan { number: 0, shell: None, listeners: Vec::new(), asleep: false });
        let shared = Arc::new(Shared { loan, roused: Condvar::new() });
        let busy_reporter = BusyReporter(shared.clone());
        thread::Builder::new().name("busy-reporter".into()).spawn(move || shared.run())?;
        Ok(busy_reporter)
    }

    /// Does `work`, and meanwhile tells the listeners that it is going on. Returns the processor time that it used.
    pub fn during(&self, shell: S, listeners: &[Address], work: impl FnOnce()) -> (S, Duration) {
        let mut loan = self.0.loan();
        (loan.number, loan.shell) = (loan.number + 1, Some(shell));
        listeners.clone_into(&mut loan.listeners);
        if std::mem::take(&mut loan.asleep) {
            self.0.roused.notify_one();
        }
        drop(loan);
        let began = processor_time();
        work();
        let used = processor_time().saturating_sub(began);
        (self.0.loan().shell.take().expect("it was lent"), used)
    }
}

impl<S: Sender> Shared<S> {
    fn run(&self) {
        loop {
            let seen = self.loan().number;
            thread::sleep(BUSY_EVERY);
            let mut loan = self.loan();
            match &mut *loan {
                Loan { number, .. } if *number != seen => {}
                Loan { shell: Some(shell), listeners, .. } => {
                    shell.send(listeners.iter().map(|&listener| (listener, Busy.into())));
                }
                Loan { shell: None, asleep, .. } => {
                    *asleep = true;
                    drop(self.roused.wait_while(loan, |loan| loan.asleep));
                }
            }
        }
    }

    fn loan(&self) -> MutexGuard<'_, Loan<S>> {
        self.loan.lock().expect("no holder panics")
    }
}

pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use quayside_cluster::protocol::address::DirectorId;

    use super::*;

    impl Sender for mpsc::Sender<(Address, Message)> {
        fn send(&mut self, messages: impl Iterator<Item = (Address, Message)>) {
            messages.for_each(|message| _ = mpsc::Sender::send(self, message));
        }
    }

    #[test]
    fn a_part_is_spoken_for_while_its_turn_lasts_and_not_after() {
        let (busy_reporter, director) = (BusyReporter::start().unwrap(), Address::Director(DirectorId(1)));
        let (mut shell, sent) = mpsc::channel();
        for _ in 0..2 {
            let hear = || assert_eq!(sent.recv_timeout(Duration::from_secs(30)), Ok((director, Busy.into())));
            (shell, _) = busy_reporter.during(shell, &[director], || (0..3).for_each(|_| hear()));
            sent.try_iter().for_each(drop);
            assert!(sent.recv_timeout(4 * BUSY_EVERY).is_err());
        }
    }
}
