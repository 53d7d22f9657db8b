//! One child process, and what it has used.

use std::fs::{self, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::{Deserialize, Serialize};

use super::Cores;

/// A part's log is beside the replicas' folders, and a full disk stops the show.
const LONGEST_LOG_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub peak_resident_bytes: u64,
}

impl Usage {
    /// Of two runs, one after the other.
    pub fn then(self, next: Usage) -> Usage {
        let peak_resident_bytes = self.peak_resident_bytes.max(next.peak_resident_bytes);
        Usage { cpu: self.cpu + next.cpu, peak_resident_bytes }
    }
}

/// Dropping it kills the process.
pub struct Child {
    process: std::process::Child,
    log: PathBuf,
    pub started: Instant,
    usage: Usage,
    /// Once this is known, the process id may be another's.
    ended: Option<ExitStatus>,
}

impl Child {
    /// Its output is appended to `log`. If that cannot be opened it is lost, which is better than not running.
    pub fn spawn(command: &mut Command, log: &Path) -> io::Result<Child> {
        let _ = log.parent().map(fs::create_dir);
        let output = || {
            OpenOptions::new().append(true).create(true).open(log).map_or_else(|_| Stdio::null(), Stdio::from)
        };
        let process = command.stdout(output()).stderr(output()).spawn()?;
        Ok(Child { process, log: log.into(), started: Instant::now(), usage: Usage::default(), ended: None })
    }

    /// The same, kept to `cores` if there are any.
    pub fn spawn_on(cores: Option<&Cores>, command: &mut Command, log: &Path) -> io::Result<Child> {
        match cores {
            Some(cores) => cores.confine(|| Child::spawn(command, log))?,
            None => Child::spawn(command, log),
        }
    }

    /// Once its log is too long, moves the last of it to a file of the same name and `.1`, and empties it. The child goes on
    /// appending, and a line that it writes just then may be lost.
    pub fn rotate_log(&self) {
        if fs::metadata(&self.log).is_ok_and(|it| it.len() > LONGEST_LOG_BYTES) {
            let _ = rotate(&self.log);
        }
    }

    pub fn signal(&self, signal: Signal) {
        if self.ended.is_none() {
            kill_process(Pid::from_child(&self.process), signal).expect("a child may be signalled");
        }
    }

    /// Returns once it is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.measure();
        self.ended = self.process.wait().ok();
    }

    /// Whether every thread of it has stopped, as after SIGSTOP.
    pub fn is_stopped(&self) -> bool {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let id = WaitId::Pid(Pid::from_child(&self.process));
        self.ended.is_none() && waitid(id, options).is_ok_and(|status| status.is_some())
    }

    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.ended = self.process.try_wait().expect("a child may be waited for");
        self.ended
    }

    /// Of a process that has ended, this is what was last measured.
    pub fn measure(&mut self) -> Usage {
        if self.ended.is_none() {
            self.usage.cpu = self.cpu().unwrap_or(self.usage.cpu);
            self.usage.peak_resident_bytes = self.memory("VmHWM:").unwrap_or(self.usage.peak_resident_bytes);
        }
        self.usage
    }

    /// Whether it has set up its handler, and so will not be killed by the signal.
    pub fn catches(&self, signal: Signal) -> bool {
        let mask = self.status("SigCgt:").and_then(|mask| u64::from_str_radix(&mask, 16).ok());
        mask.is_some_and(|mask| mask >> (signal.as_raw() - 1) & 1 == 1)
    }

    fn cpu(&self) -> Option<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id())).ok()?;
        // After the name come the state and ten more fields, then user and system time.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
        Some(Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
    }

    /// The memory that it holds now.
    pub fn resident_bytes(&self) -> Option<u64> {
        self.memory("VmRSS:").filter(|_| self.ended.is_none())
    }

    fn memory(&self, field: &str) -> Option<u64> {
        Some(self.status(field)?.parse::<u64>().ok()? * 1024)
    }

    fn status(&self, field: &str) -> Option<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id())).ok()?;
        Some(status.split_once(field)?.1.split_whitespace().next()?.to_owned())
    }
}

fn rotate(log: &Path) -> io::Result<()> {
    let mut file = OpenOptions::new().read(true).write(true).open(log)?;
    file.seek(SeekFrom::End(-(LONGEST_LOG_BYTES as i64)))?;
    // With no room for the copy, it matters all the more that the log is emptied.
    let _ = fs::File::create(log.with_extension("log.1"))
        .and_then(|mut older| io::copy(&mut (&file).take(2 * LONGEST_LOG_BYTES), &mut older));
    file.set_len(0)
}

impl Drop for Child {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_childs_log_is_bounded_and_its_last_lines_are_kept() {
        let folder = tempfile::tempdir().unwrap();
        let (log, older) = (folder.path().join("gate-0.log"), folder.path().join("gate-0.log.1"));
        let mut child = Child::spawn(Command::new("cat").stdin(Stdio::piped()), &log).unwrap();
        let mut input = child.process.stdin.take().unwrap();
        let length = |path: &Path| fs::metadata(path).unwrap().len();
        let mut say = |bytes: &[u8]| {
            let expected = length(&log) + bytes.len() as u64;
            io::Write::write_all(&mut input, bytes).unwrap();
            while length(&log) < expected {
                std::thread::sleep(Duration::from_millis(1));
            }
            child.rotate_log();
        };
        for flood in [b'a', b'b'] {
            say(&[vec![flood; LONGEST_LOG_BYTES as usize], b"end".into()].concat());
            assert_eq!([length(&log), length(&older)], [0, LONGEST_LOG_BYTES]);
            assert!(fs::read(&older).unwrap().ends_with(&[&[flood][..], b"end"].concat()));
        }
        say(b"more");
        assert_eq!(fs::read(&log).unwrap(), b"more");
    }
}
