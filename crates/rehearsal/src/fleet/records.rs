//! Bringing every machine's record to the first, and joining their manifests.
//!
//! A machine sends the run's mark, and then one compressed stream of files: each a name, a length and the bytes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Component, Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quayside_host::misuse;

use super::Plan;
use crate::manifest::{Manifest, Network, Probes, RunFolder};
use crate::run::Observer;

/// What a record is made of. The manifest goes last, so that one which has come shows that the rest has.
const FOLDERS: [&str; 5] = ["events", "bots", "logs", "history", "machines"];
/// For the next machine to call, or to go on sending.
const PATIENCE: Duration = Duration::from_secs(45);
/// The first machine takes one record at a time.
const TURN_COMES_WITHIN: Duration = Duration::from_secs(600);

pub fn send(plan: &Plan, run: u64, folder: &RunFolder) -> anyhow::Result<()> {
    let send = || {
        let mut stream = TcpStream::connect_timeout(&plan.address(0)?, PATIENCE)?;
        stream.set_write_timeout(Some(TURN_COMES_WITHIN))?;
        stream.set_read_timeout(Some(TURN_COMES_WITHIN))?;
        stream.write_all(&run.to_le_bytes())?;
        write_files(&folder.0, &stream)?;
        anyhow::Ok(stream.read_exact(&mut [0])?)
    };
    send().with_context(|| {
        format!("cannot send the record to {}; it is still in {}", plan.machines[0], folder.0.display())
    })
}

fn write_files(folder: &Path, to: impl Write) -> io::Result<()> {
    let mut to = zstd::Encoder::new(to, 1)?;
    for name in FOLDERS
        .iter()
        .map(|name| files_below(folder, Path::new(name)))
        .collect::<io::Result<Vec<_>>>()?
        .concat()
    {
        let (bytes, name) = (fs::read(folder.join(&name))?, name.to_string_lossy());
        for field in [name.as_bytes(), &bytes] {
            to.write_all(&(field.len() as u64).to_le_bytes())?;
            to.write_all(field)?;
        }
    }
    to.write_all(&0u64.to_le_bytes())?;
    to.finish().map(drop)
}

/// By their names from `root`.
fn files_below(root: &Path, folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(root.join(folder)).into_iter().flatten() {
        let name = folder.join(entry?.file_name());
        files.extend(if root.join(&name).is_dir() { files_below(root, &name)? } else { vec![name] });
    }
    Ok(files)
}

/// Archives on several machines may each have a copy of a file. The first is kept.
fn read_files(folder: &Path, from: impl Read) -> anyhow::Result<()> {
    let mut from = zstd::Decoder::new(from)?;
    loop {
        let mut name = String::new();
        let length = read_u64(&mut from)?;
        if (&mut from).take(length.min(4096)).read_to_string(&mut name)? == 0 {
            return Ok(());
        }
        let name = Path::new(&name);
        let is_plain = name.components().all(|step| matches!(step, Component::Normal(_)));
        ensure!(
            is_plain && FOLDERS.iter().any(|it| name.starts_with(it)),
            "{} is no part of a record",
            name.display()
        );

        let (length, path, draft) = (read_u64(&mut from)?, folder.join(name), folder.join("arriving"));
        ensure!(
            io::copy(&mut (&mut from).take(length), &mut File::create(&draft)?)? == length,
            "it was cut short"
        );
        fs::create_dir_all(path.parent().expect("a file is in a folder"))?;
        if path.exists() { fs::remove_file(draft)? } else { fs::rename(draft, path)? }
    }
}

fn read_u64(from: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    from.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
}

/// The first machine's end. It listens from the start, so that the others can call whenever they are done.
pub struct Collector {
    listener: TcpListener,
    run: u64,
    machines: usize,
}

impl Collector {
    pub fn listen(plan: &Plan, run: u64) -> anyhow::Result<Collector> {
        let listener = TcpListener::bind(plan.address(0)?).with_context(|| {
            misuse!(
                "cannot listen on {}; is this machine 0, and has its last rehearsal ended?",
                plan.machines[0]
            )
        })?;
        listener.set_nonblocking(true)?;
        Ok(Collector { listener, run, machines: plan.machines.len() })
    }

    /// A machine that never calls is left to the check, for which that voids the run.
    pub fn collect(&self, folder: &RunFolder, observer: &mut dyn Observer) -> anyhow::Result<()> {
        fs::write(folder.machines().join("count"), self.machines.to_string())?;
        let (mut records, mut deadline) = (1, Instant::now() + PATIENCE);
        while records < self.machines && Instant::now() < deadline {
            observer.standing(format!("{records} of {} machines' records are here", self.machines));
            match self.listener.accept() {
                Ok((stream, from)) => match self.receive(stream, folder) {
                    Ok(()) => (records, deadline) = (records + 1, Instant::now() + PATIENCE),
                    Err(error) => observer.news(format!("a record from {from} was not taken: {error:#}")),
                },
                Err(error) if error.kind() == ErrorKind::WouldBlock => sleep(Duration::from_millis(20)),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn receive(&self, mut stream: TcpStream, folder: &RunFolder) -> anyhow::Result<()> {
        stream.set_nonblocking(false)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        ensure!(read_u64(&mut stream)? == self.run, "it is of another plan, start or seed");
        read_files(&folder.0, &stream)?;
        Ok(stream.write_all(&[0])?)
    }
}

/// What all machines did and saw.
pub fn joined_manifest(folder: &RunFolder) -> anyhow::Result<Manifest> {
    let count = fs::read_to_string(folder.machines().join("count")).ok().and_then(|count| count.parse().ok());
    let count: usize =
        count.with_context(|| misuse!("this is one machine's share; check the folder of machine 0"))?;
    let read = |machine: usize| {
        let bytes = fs::read(folder.machines().join(format!("{machine}.json"))).ok()?;
        serde_json::from_slice::<Manifest>(&bytes).ok()
    };
    let mut whole = read(0).context("the first machine left no manifest")?;
    for machine in 1..count {
        match read(machine) {
            Some(more) => join(&mut whole, more),
            None => whole.mishaps.push(format!("machine {machine} sent no record")),
        }
    }
    Ok(whole)
}

fn join(whole: &mut Manifest, more: Manifest) {
    fn merge<T: Copy>(ours: &mut Option<T>, theirs: Option<T>, both: fn(T, T) -> T) {
        *ours = ours.iter().copied().chain(theirs).reduce(both);
    }
    whole.end = whole.end.max(more.end);
    for (ours, theirs) in whole.strikes.iter_mut().zip(more.strikes) {
        merge(&mut ours.struck, theirs.struck, Ord::min);
        merge(&mut ours.undone, theirs.undone, Ord::max);
        ours.victims.extend(theirs.victims);
    }
    whole.deaths.extend(more.deaths);
    whole.mishaps.extend(more.mishaps);
    whole.parts.extend(more.parts);
    whole.hosts.extend(more.hosts);
    // A sample that one machine missed would look like a dip.
    whole.growth.retain_mut(|ours| {
        more.growth
            .iter()
            .find(|theirs| theirs.at_s == ours.at_s)
            .inspect(|theirs| ours.join(theirs))
            .is_some()
    });
    merge(&mut whole.server_cores, more.server_cores, |a, b| a + b);
    merge(&mut whole.bot_cores, more.bot_cores, |a, b| a + b);
    merge(&mut whole.probes, more.probes, Probes::join);
    merge(&mut whole.network, more.network, |a, b| Network {
        packets: a.packets + b.packets,
        bytes: a.bytes + b.bytes,
        tcp_segments_resent: a.tcp_segments_resent + b.tcp_segments_resent,
        udp_datagrams_dropped: a.udp_datagrams_dropped + b.udp_datagrams_dropped,
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_can_hold_only_the_files_of_a_record() {
        for (name, is_taken) in [
            ("events/gate-0.events", true),
            ("events/../cluster.toml", false),
            ("/events/a", false),
            ("keys/a", false),
        ] {
            let fields =
                [&(name.len() as u64).to_le_bytes(), name.as_bytes(), &1u64.to_le_bytes(), b"x", &[0; 8]];
            let (folder, stream) =
                (tempfile::tempdir().unwrap(), zstd::bulk::compress(&fields.concat(), 1).unwrap());
            assert_eq!(read_files(folder.path(), &stream[..]).is_ok(), is_taken, "{name}");
            assert_eq!(files_below(folder.path(), Path::new("")).unwrap().len(), usize::from(is_taken));
        }
    }

    #[test]
    fn a_machine_that_sent_no_record_is_a_mishap() {
        let folder = tempfile::tempdir().unwrap();
        let folder = RunFolder::new(folder.path());
        fs::create_dir(folder.machines()).unwrap();
        let manifest =
            serde_json::to_string(&Manifest { server_cores: Some(1.5), ..Manifest::default() }).unwrap();
        for (name, text) in [("count", "3"), ("0.json", &manifest), ("2.json", &manifest)] {
            fs::write(folder.machines().join(name), text).unwrap();
        }
        let whole = folder.manifest().unwrap();
        assert_eq!(
            (whole.server_cores, whole.mishaps),
            (Some(3.0), vec!["machine 1 sent no record".to_owned()])
        );
    }
}
