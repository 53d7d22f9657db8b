use std::io::{self, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;

const MOST_WAITING: usize = 2048;
const FINISH_WITHIN: Duration = Duration::from_secs(1);

type Work = Box<dyn FnOnce(&ProgressBar) + Send>;

/// One line on the terminal that says how things stand. Into a file it writes a line now and then. A thread does the
/// writing, so a terminal that is held, or a pipe that nobody reads, costs lines and holds nothing up.
pub struct Progress {
    work: Option<SyncSender<Work>>,
    /// It is cut off when the thread has ended.
    ended: Receiver<()>,
    is_hidden: bool,
    due: Instant,
}

impl Progress {
    pub fn new() -> Progress {
        let (line, (work, works)) = (ProgressBar::new_spinner(), mpsc::sync_channel::<Work>(MOST_WAITING));
        let (is_hidden, (ending, ended)) = (line.is_hidden(), mpsc::channel());
        thread::spawn(move || {
            works.into_iter().for_each(|work| work(&line));
            line.finish_and_clear();
            drop(ending);
        });
        Progress { work: Some(work), ended, is_hidden, due: Instant::now() }
    }

    /// Call it as often as you like. `describe` is called only when the line is due.
    pub fn show(&mut self, describe: impl FnOnce() -> String) {
        if self.due > Instant::now() {
            return;
        }
        if self.is_hidden {
            self.due = Instant::now() + Duration::from_secs(5);
            self.say(&describe());
        } else {
            self.due = Instant::now() + Duration::from_millis(250);
            let words = describe();
            self.hand_over(|line| {
                line.set_message(words);
                line.tick();
            });
        }
    }

    /// Prints a line that stays.
    pub fn say(&self, news: &str) {
        self.write(io::stderr(), news);
    }

    /// The same, on standard output.
    pub fn print(&self, words: &str) {
        self.write(io::stdout(), words);
    }

    fn write(&self, mut output: impl Write + Send + 'static, words: &str) {
        let words = format!("{words}\n");
        self.hand_over(move |line| _ = line.suspend(|| output.write_all(words.as_bytes())));
    }

    fn hand_over(&self, work: impl FnOnce(&ProgressBar) + Send + 'static) {
        _ = self.work.as_ref().map(|it| it.try_send(Box::new(work)));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.work = None;
        _ = self.ended.recv_timeout(FINISH_WITHIN);
    }
}
