//! The threads on which the feed and the broadcast step a large crowd.

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::thread;

use quayside_archive::{Task, Threads};

/// They take a thread about a sixth of a tick.
const BODIES_EACH: usize = 25_000;

/// They last for one tick, and have the priority of the thread that steps it.
pub(crate) fn threads_for_stepping() -> Threads {
    Threads {
        most: thread::available_parallelism().map_or(1, NonZeroUsize::get),
        bodies_each: BODIES_EACH,
        run,
    }
}

/// The caller does its share, and that of any thread which cannot be started.
fn run(tasks: Vec<Task>) {
    let (count, tasks) = (tasks.len(), Mutex::new(tasks));
    let next = || tasks.lock().expect("no task runs under the lock").pop();
    let work = || std::iter::from_fn(next).for_each(|task| task());
    thread::scope(|scope| {
        (1..count).for_each(|_| _ = thread::Builder::new().name("strip".into()).spawn_scoped(scope, work));
        work();
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn tasks_run_side_by_side_and_all_are_done_on_return() {
        let (all_have_begun, mut done) = (&Barrier::new(3), [false; 3]);
        let tasks = done.iter_mut().map(|done| {
            Box::new(move || {
                all_have_begun.wait();
                *done = true;
            }) as Task
        });
        run(tasks.collect());
        assert_eq!(done, [true; 3]);
    }
}
