//! What a part is told by signal: SIGTERM to hand its work over and leave, SIGINT to leave at once, and
//! SIGUSR1 to read its sabotage again. It also notes SIGCONT, by which it knows that it has been stopped.
//! SIGURG is a supervisor's notice that it will soon be told to leave: unlike the others, it does not end a part that is starting.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use signal_hook::consts::{SIGCONT, SIGINT, SIGTERM, SIGURG, SIGUSR1, SIGXFSZ};
use signal_hook::{flag, low_level::pipe};

pub struct Signals {
    drain: Arc<AtomicBool>,
    stop: Arc<AtomicBool>,
    sabotage: Arc<AtomicBool>,
    woken: Arc<AtomicBool>,
    notice: Arc<AtomicBool>,
    bell: UnixStream,
}

impl Signals {
    pub fn catch(registry: &Registry, token: Token) -> io::Result<Signals> {
        let (mut bell, rope) = UnixStream::pair()?;
        registry.register(&mut bell, token, Interest::READABLE)?;
        let rope = std::os::unix::net::UnixStream::from(rope);
        let catch = |signal| {
            let caught = Arc::new(AtomicBool::new(false));
            flag::register(signal, caught.clone())?;
            pipe::register(signal, rope.try_clone()?).map(|_| caught)
        };
        // A write past the limit on file size must be an error, and not the end.
        flag::register(SIGXFSZ, Arc::default())?;
        let woken = Arc::new(AtomicBool::new(true));
        flag::register(SIGCONT, woken.clone())?;
        let (drain, stop, notice) = (catch(SIGTERM)?, catch(SIGINT)?, catch(SIGURG)?);
        Ok(Signals { woken, drain, stop, notice, sabotage: catch(SIGUSR1)?, bell })
    }

    pub fn must_leave(&self) -> bool {
        self.drain.load(SeqCst) || self.must_stop()
    }

    pub fn has_notice(&self) -> bool {
        self.notice.load(SeqCst)
    }

    pub fn must_stop(&self) -> bool {
        self.stop.load(SeqCst)
    }

    /// Whether the process has started, or gone on after a stop, since the last call.
    pub fn take_waking(&self) -> bool {
        self.woken.load(SeqCst) && self.woken.swap(false, SeqCst)
    }

    pub fn take_sabotage(&mut self) -> bool {
        let caught = self.sabotage.swap(false, SeqCst);
        if caught {
            let _ = self.bell.read(&mut [0; 64]);
        }
        caught
    }
}
