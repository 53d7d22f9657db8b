//! What commands print. The standard `println!` panics on a closed pipe or a full disk, which would end a command in the
//! middle of its work. Here the command goes on, and fails at its end.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::Mutex;

static FAILURE: Mutex<Option<io::Error>> = Mutex::new(None);

macro_rules! print {
    ($($words:tt)*) => { $crate::output::print(format_args!($($words)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($words:tt)*) => { print!("{}\n", format_args!($($words)*)) };
}

macro_rules! eprintln {
    ($($words:tt)*) => { $crate::logging::say(&format!($($words)*)) };
}

pub fn print(words: Arguments) {
    if let Err(error) = io::stdout().write_fmt(words) {
        FAILURE.lock().expect("no holder panics").get_or_insert(error);
    }
}

/// Fails if some line was lost.
pub fn check() -> anyhow::Result<()> {
    let failure = FAILURE.lock().expect("no holder panics").take();
    failure.map_or(Ok(()), |error| Err(anyhow::Error::from(error).context("cannot write the output")))
}
