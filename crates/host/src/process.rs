//! What a process asks of the operating system for itself and its children.

use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::{self as os, Resource, Rlimit, Signal};

/// This very build, though a package may have replaced its file.
pub const THIS_PROGRAM: &str = "/proc/self/exe";

const PARENT: &str = "QUAYSIDE_PARENT";
/// More than a gate or a process of bots can serve. It takes 128 KB of the kernel's memory.
const ROOM_FOR_FILES: u64 = 1 << 14;

const TUNABLES: &str = "GLIBC_TUNABLES";
/// The C library takes its own variable away from a program that has gained a capability, as by `setcap`.
const HAS_STARTED_AGAIN: &str = "QUAYSIDE_HAS_STARTED_AGAIN";
/// Huge pages for the heap, and a heap that holds the large buffers too and does not give them back at once.
/// Only a heap that starts at its full size gets them in any thread but the first.
const HUGE_HEAP: &str = "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=16777216:\
                         glibc.malloc.trim_threshold=16777216:glibc.malloc.top_pad=67108864";

/// A command for a `quayside` program that cannot outlive the calling thread. Ctrl-C does not reach it,
/// so that its parent can stop things in order.
pub fn child(program: &Path) -> Command {
    let mut command = command_for(program);
    command.env(PARENT, std::process::id().to_string()).stdin(Stdio::null()).process_group(0);
    command
}

fn command_for(program: &Path) -> Command {
    let mut command = Command::new(program);
    if program == Path::new(THIS_PROGRAM) {
        command.arg0(std::env::args_os().next().unwrap_or_default());
    }
    command
}

/// Linux calls a process that was started as [`THIS_PROGRAM`] `exe`. This gives it its name back, for `ps` and `top`.
pub fn take_own_name() {
    let called = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    if let Ok(name) = CString::new(called.file_name().unwrap_or_default().as_bytes()) {
        _ = rustix::thread::set_name(&name);
    }
}

/// The child's half of [`child`]. Call it first thing.
pub fn die_with_parent() {
    let Ok(parent) = std::env::var(PARENT) else { return };
    os::set_parent_process_death_signal(Some(Signal::KILL)).expect("SIGKILL is a signal");
    // It may have died before we asked to be told.
    if parent != std::os::unix::process::parent_id().to_string() {
        std::process::exit(1);
    }
}

/// Restarts the program in the same process with a heap of huge pages, unless whoever started it has tuned the C
/// library already. Gates, shards and bots touch a few pages for each player and packet, and the processor's TLB
/// holds only about 2,000. The C library can ask for huge pages, but must be told before the program starts.
pub fn start_again_with_huge_pages() {
    let settings = [(TUNABLES, HUGE_HEAP), (HAS_STARTED_AGAIN, "1")];
    if cfg!(not(target_env = "gnu")) || settings.iter().any(|(name, _)| std::env::var_os(name).is_some()) {
        return;
    }
    let error = command_for(THIS_PROGRAM.as_ref()).args(std::env::args_os().skip(1)).envs(settings).exec();
    tracing::warn!("cannot start again with huge pages, so each player will cost more: {error}");
}

/// Touches the memory that the calling thread's heap will next grow into, at a moment when nobody waits for the thread.
/// The first touch of a huge page takes 4 ms in a virtual machine whose host has yet to supply it. If the heap has not
/// grown since the last call, this takes under a microsecond. See journal/newcomers-and-late-ticks.md.
pub fn touch_heap_ahead() {
    const HUGE_PAGE: usize = 2 << 20;
    let mut room = Vec::<u8>::with_capacity(2 * HUGE_PAGE);
    room.spare_capacity_mut().iter_mut().step_by(HUGE_PAGE).for_each(|byte| _ = byte.write(0));
    std::hint::black_box(room.spare_capacity_mut());
}

/// The usual soft limit of 1,024 is too few for a gate, or for a log replica among 400 nodes. Call it
/// before starting threads.
pub fn allow_many_sockets() {
    let maximum = os::getrlimit(Resource::Nofile).maximum;
    if let Err(error) = os::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
    // Linux doubles the table of open files as it fills, and in a process with threads each doubling stops
    // the caller for tens of milliseconds. The table never shrinks, so one high number now saves them all.
    let highest = maximum.unwrap_or(u64::MAX).min(ROOM_FOR_FILES).saturating_sub(1);
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32) {
        tracing::warn!("cannot make room for open files: {error}");
    }
}

/// Does some work for each item, each on a thread of its own.
pub fn at_once<I: Send, T: Send>(items: impl IntoIterator<Item = I>, work: impl Fn(I) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads
            .into_iter()
            .map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
