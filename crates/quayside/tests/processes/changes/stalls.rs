//! A change rightly goes back if a machine is silent for 2 s, as any may be on a computer that stalls. No story tries again
//! for that. It measures the stall, checks that the change left no trace, and is counted as skipped. A change that goes back
//! with no stall, or for any reason but silence, fails its story.

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// Half of the silence after which a change is given up, as one order may take two syncs.
const STALL: Duration = Duration::from_secs(1);

/// How a change says that something was silent.
const SILENCES: [&str; 6] = [
    "it does not answer",
    "connection timed out",
    "it has given the change up",
    "most voters had given it up",
    "it has started again or ended the change",
    "hangs on its disk",
];

/// Times a thread that does what a supervisor must do to be heard: it wakes, and syncs a small write.
pub struct StallWatch(Arc<Mutex<Rounds>>);

struct Rounds {
    began: Instant,
    longest: Duration,
}

#[derive(Debug)]
pub struct Stall(Duration);

impl StallWatch {
    pub fn start() -> StallWatch {
        let rounds = Arc::new(Mutex::new(Rounds { began: Instant::now(), longest: Duration::ZERO }));
        let (wanted, mut file) = (Arc::downgrade(&rounds), tempfile::tempfile().unwrap());
        thread::spawn(move || {
            while let Some(rounds) = wanted.upgrade() {
                thread::sleep(STALL / 10);
                file.write_all(b".").and_then(|()| file.sync_all()).unwrap();
                let mut rounds = rounds.lock().unwrap();
                *rounds = Rounds { began: Instant::now(), longest: rounds.longest_so_far() };
            }
        });
        StallWatch(rounds)
    }

    /// The stall that explains what a change has `said`, if it went back for silence and the computer has stalled.
    pub fn explain(&self, said: &str) -> Option<Stall> {
        let longest = self.0.lock().unwrap().longest_so_far();
        let met_silence = SILENCES.iter().any(|it| said.contains(it));
        (longest > STALL && met_silence && said.contains("nothing has been changed"))
            .then_some(Stall(longest))
    }
}

impl Rounds {
    fn longest_so_far(&self) -> Duration {
        self.longest.max(self.began.elapsed())
    }
}

impl Stall {
    /// Leaves the [`story`] that this is called in.
    pub fn end_the_story(self) -> ! {
        resume_unwind(Box::new(self))
    }
}

/// Plays a story that a stall may end.
pub fn story(play: impl FnOnce()) {
    match catch_unwind(AssertUnwindSafe(play)).map_err(|why| why.downcast()) {
        Ok(()) => {}
        Err(Ok(stall)) => {
            let Stall(length) = *stall;
            crate::tell_skipped(&format!(
                "the computer stalled for {length:.1?}, and the change went back whole"
            ));
        }
        Err(Err(failure)) => resume_unwind(failure),
    }
}
