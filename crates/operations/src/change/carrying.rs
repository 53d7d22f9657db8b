//! Carries the old disks to the [`Successor`], and the new ones from it to their machines.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::config::teams;
use quayside_host::files::Files;
use quayside_host::http::MOST_BODY_BYTES;
use quayside_host::process::at_once;
use quayside_store::generation::{Log, Successor};
use quayside_world::Tick;

use super::line::Signed;
use super::orders::{Order, within};
use super::plan::Plan;
use super::staging::walk;

pub struct Carrier<'a> {
    lines: &'a BTreeMap<MachineId, Signed>,
    plan: &'a Plan,
    successor: Successor,
    /// What the machines have of each file that is here.
    sent: BTreeMap<PathBuf, Vec<u8>>,
    pub patience: Duration,
    _scratch: tempfile::TempDir,
}

impl<'a> Carrier<'a> {
    pub fn new(
        lines: &'a BTreeMap<MachineId, Signed>,
        plan: &'a Plan,
        patience: Duration,
    ) -> anyhow::Result<Carrier<'a>> {
        let _scratch = tempfile::Builder::new()
            .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))
            .tempdir()?;
        let successor = Successor::new(_scratch.path(), plan.old.layout, plan.new.layout);
        Ok(Carrier { lines, plan, successor, sent: BTreeMap::new(), patience, _scratch })
    }

    /// Reads on in one log of each group, and tells whose they are.
    pub fn follow(&mut self) -> anyhow::Result<Lineage> {
        // A running replica may free a file just as it is read. Another will then do.
        let of_any = |team: Vec<Address>| {
            let read =
                |&part: &Address| self.fetch_folder(part).and_then(|()| Ok((part, self.fetch_log(part)?)));
            team[1..].iter().fold(read(&team[0]), |so_far, part| so_far.or_else(|_| read(part)))
        };
        let groups =
            teams(self.plan.old.layout).into_iter().filter(|team| matches!(team[0], Address::Log(..)));
        self.successor.follow(at_once(groups, of_any).into_iter().collect::<Result<_, _>>()?)
    }

    pub fn send_ahead(&mut self) -> anyhow::Result<()> {
        self.successor.write_ahead()?;
        self.send()
    }

    /// For a cluster that has been halted. It may have been told its `last` tick. Gives the tick after which the next
    /// generation opens.
    pub fn finish(&mut self, last: Option<Tick>, builds: [&str; 2]) -> anyhow::Result<Tick> {
        self.successor.last_named = last;
        let fetch = |&part: &Address| {
            self.fetch_folder(part)?;
            matches!(part, Address::Log(..)).then(|| Ok((part, self.fetch_log(part)?))).transpose()
        };
        let logs = at_once(self.plan.homes.keys().filter(|part| part.has_disk()), fetch);
        tracing::debug!("fetched");
        let logs = logs.into_iter().filter_map(Result::transpose).collect::<anyhow::Result<_>>()?;
        self.successor.finish(logs, builds)
    }

    /// Brings the machines' copies of the new disks up to date. A log only grows, so little of it is sent twice.
    pub fn send(&mut self) -> anyhow::Result<()> {
        let teams = teams(self.plan.new.layout).into_iter().filter(|team| team[0].has_disk());
        for sent in at_once(teams, |team| self.send_to(&team)) {
            self.sent.extend(sent?);
        }
        Ok(())
    }

    fn send_to(&self, team: &[Address]) -> anyhow::Result<BTreeMap<PathBuf, Vec<u8>>> {
        let shared = contents(&self.successor.new_folders(team[0])[0])?;
        let send = |&part: &Address| {
            let (folders, line) = (self.successor.new_folders(part), &self.lines[&self.plan.home_of(part)]);
            for (folder, files) in folders.iter().zip([&shared, &contents(&folders[1])?]) {
                for (path, bytes) in files {
                    let there = Path::new("parts").join(part.to_string()).join(path.strip_prefix(folder)?);
                    let has = self.sent.get(path).filter(|sent| bytes.starts_with(sent)).map_or(0, Vec::len);
                    tracing::trace!(bytes = bytes.len() - has, "sending {}", there.display());
                    put(line, &there, bytes, has, self.patience)?;
                }
            }
            anyhow::Ok(())
        };
        at_once(team, send).into_iter().collect::<Result<(), _>>().map(|()| shared)
    }

    fn fetch_folder(&self, part: Address) -> anyhow::Result<()> {
        let (folder, order) = (self.successor.old_folder(part), Order::ReadFolder { part: part.to_string() });
        let bytes = self.lines[&self.plan.homes[&part]].order(&order, &[], self.patience)?;
        if !folder.exists() {
            Files::real().create_dir_all(&folder)?;
        }
        for (name, bytes) in postcard::from_bytes::<Vec<(PathBuf, Bytes)>>(&bytes)? {
            Files::real().write_from(&within(&folder, &name)?, 0, &bytes)?;
        }
        Ok(())
    }

    fn fetch_log(&self, part: Address) -> anyhow::Result<Log> {
        let group = if let Address::Log(group, _) = part { group } else { Group::Control };
        let order = Order::ReadLog { part: part.to_string(), has: self.successor.has(group) };
        Log::from_bytes(&self.lines[&self.plan.homes[&part]].order(&order, &[], self.patience)?)
    }
}

/// Stages a file, of which the machine `has` so many bytes already.
pub fn put(
    line: &Signed,
    path: &Path,
    bytes: &[u8],
    mut has: usize,
    patience: Duration,
) -> anyhow::Result<()> {
    loop {
        let end = bytes.len().min(has + MOST_BODY_BYTES - 1024);
        line.order(&Order::Put { path: path.into(), offset: has as u64 }, &bytes[has..end], patience)?;
        has = end;
        if has == bytes.len() {
            return Ok(());
        }
    }
}

fn contents(folder: &Path) -> std::io::Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut paths = Vec::new();
    walk(folder, &mut paths)?;
    paths
        .into_iter()
        .filter(|path| path.is_file())
        .map(|path| fs::read(&path).map(|bytes| (path, bytes)))
        .collect()
}
