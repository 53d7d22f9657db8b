use std::time::{Duration, Instant};

use indicatif::ProgressBar;

/// One line on the terminal that says how things stand. Into a file it writes a line now and then.
pub struct Progress {
    line: ProgressBar,
    due: Instant,
}

impl Progress {
    pub fn new() -> Progress {
        Progress { line: ProgressBar::new_spinner(), due: Instant::now() }
    }

    /// Call it as often as you like. `describe` is called only when the line is due.
    pub fn show(&mut self, describe: impl FnOnce() -> String) {
        if self.due > Instant::now() {
            return;
        }
        if self.line.is_hidden() {
            self.due = Instant::now() + Duration::from_secs(5);
            crate::logging::say(&describe());
        } else {
            self.due = Instant::now() + Duration::from_millis(250);
            self.line.set_message(describe());
            self.line.tick();
        }
    }

    /// Prints a line that stays.
    pub fn say(&self, news: &str) {
        self.line.suspend(|| crate::logging::say(news));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.line.finish_and_clear();
    }
}
