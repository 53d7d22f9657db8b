//! The log, on standard error. A part hands its lines to a thread, so that a pipe which nobody reads, or a full disk,
//! costs lines and never holds up or ends the part.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use tracing_subscriber::EnvFilter;

/// The libraries that read strangers' packets are silent, or anyone could fill the disk with their warnings.
const USUAL_FILTER: &str = "warn,quayside=info,raft_engine=error,quinn_proto=off,rustls=off,tungstenite=off";
const MOST_LINES_WAITING: usize = 2048;
const FLUSH_WITHIN: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<SyncSender<Item>> = OnceLock::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

enum Item {
    Line(Vec<u8>),
    /// Dropped once all before it has been written.
    Marker(#[expect(dead_code, reason = "dropping it is the signal")] SyncSender<()>),
}

/// Each write is a whole line, and none fails.
pub struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => {
                _ = DROPPED.fetch_add(queue.try_send(Item::Line(line.into())).is_err().into(), Relaxed)
            }
            None => _ = io::stderr().write_all(line),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(USUAL_FILTER));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Stderr);
    // JSON gains lines that a collector can read. Off, because people read them most. Turn it on where logs
    // are collected. No gain was measured, and the journal has no page on it.
    match std::env::var_os("QUAYSIDE_LOG_JSON") {
        Some(_) => log.json().init(),
        None => log.with_ansi(io::stderr().is_terminal()).init(),
    }
}

/// From now on lines go through the thread.
pub fn never_block() -> io::Result<()> {
    let (queue, items) = mpsc::sync_channel(MOST_LINES_WAITING);
    std::thread::Builder::new().name("log".into()).spawn(move || {
        for item in items {
            let Item::Line(line) = item else { continue };
            let _ = io::stderr().write_all(&line);
            if let lines @ 1.. = DROPPED.swap(0, Relaxed) {
                tracing::warn!(lines, "the log was not read in time, and lines were dropped");
            }
        }
    })?;
    let _ = QUEUE.set(queue);
    // The usual hook would wait for the pipe too, and a part that has panicked must end.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        say(&format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or_default()));
        flush();
    }));
    Ok(())
}

pub fn say(line: &str) {
    let _ = Stderr.write(format!("{line}\n").as_bytes());
}

/// Before the process ends.
pub fn flush() {
    let (marker, written) = mpsc::sync_channel(0);
    if QUEUE.get().is_some_and(|queue| queue.try_send(Item::Marker(marker)).is_ok()) {
        let _ = written.recv_timeout(FLUSH_WITHIN);
    }
}

#[cfg(test)]
mod tests {
    use tracing::Level;
    use tracing_subscriber::filter::Targets;

    #[test]
    fn a_strangers_packet_writes_no_line() {
        let filter: Targets = super::USUAL_FILTER.parse().unwrap();
        let is_logged = |target| filter.would_enable(target, &Level::WARN);
        assert_eq!(
            ["quinn_proto::connection", "rustls::conn", "quayside_server"].map(is_logged),
            [false, false, true]
        );
    }
}
