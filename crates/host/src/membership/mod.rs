//! Keeps a part to one world: its folder says which, so does each hello, and what differs is refused before
//! the part's logic hears of it. See `docs/worlds.md`.

pub mod owner;
mod stamp;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::lineage::{ClusterId, Lineage, LineageMismatch};
use quayside_cluster::protocol::message::StartsOnDisk;
use quayside_cluster::{Address, Layout, Outbox};
use serde::{Deserialize, Serialize};

pub use self::stamp::Location;
use self::stamp::Stamper;
pub use self::stamp::{FOLDER_FORMAT, Found, Stamp};
use crate::files::Files;
use crate::{Launch, Misuse, misuse};

pub const STAMP_FILE: &str = stamp::FILE;
const TELL_OF_STAMP_EVERY: Duration = Duration::from_secs(1);

/// What a part says of itself in its hello.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    pub lineage: Lineage,
    pub folder: Folder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Folder {
    /// It has none, or one that knows of no world yet.
    #[default]
    Blank,
    /// It is where it was written.
    Original,
    /// It has been copied or moved, and no original has accepted it since.
    Copy,
}

impl Provenance {
    /// It comes out the same from either side.
    pub fn reconcile(&self, other: &Provenance) -> Result<(), LineageMismatch> {
        self.lineage.reconcile(&other.lineage)?;
        // A backup is never ahead of the world that it was taken from. This one has been run somewhere else.
        let has_run_elsewhere = |copy: &Provenance, original: &Provenance| {
            (copy.folder, original.folder) == (Folder::Copy, Folder::Original)
                && copy.lineage.starts > original.lineage.starts
        };
        if has_run_elsewhere(self, other) || has_run_elsewhere(other, self) {
            return Err(LineageMismatch::Fork);
        }
        Ok(())
    }
}

pub struct Membership {
    me: Address,
    layout: Layout,
    provenance: Provenance,
    /// None for a part without a disk.
    disk: Option<Disk>,
    /// Control replicas that have said that their folders are copies.
    copies: BTreeMap<Address, ClusterId>,
    /// Control replicas that were last heard to be of another world or course.
    strangers: BTreeMap<Address, (LineageMismatch, Lineage)>,
    contradiction: Option<(LineageMismatch, Lineage)>,
    /// See [`Stamp::stamped`].
    stamped: Vec<u64>,
    /// See [`Stamp::first_name`].
    first_name: Option<ClusterId>,
    /// How many starts each replica of this world and course has, by its latest hello. None in an empty folder.
    shown: BTreeMap<Address, u64>,
    /// What a control replica last told the others of its stamp, and when.
    told: Option<(u64, Instant)>,
}

struct Disk {
    folder: PathBuf,
    host: String,
    /// Once the part has started.
    stamper: Option<Stamper>,
}

impl Membership {
    /// Only reads.
    pub fn open(Launch { config, me, data, .. }: &Launch) -> anyhow::Result<Membership> {
        let host = config.post(*me)?.host().to_owned();
        let stamp = match me.has_disk().then(|| Stamp::read(data)).transpose()? {
            Some(Found::Outdated(why)) => return Err(outdated(data, &why).into()),
            Some(Found::Stamp(stamp)) if stamp.lineage.is_named() => Some(stamp),
            _ => None,
        };
        if let Address::Log(..) = me {
            owner::is_claimed_by(&Files::real(), *me, config.layout, data)
                .with_context(|| misuse!("cannot go on with the log in {}", data.display()))?;
        }
        let provenance = stamp.as_ref().map_or_else(Provenance::default, |stamp| {
            let folder = if Stamp::is_copy(data, &host) { Folder::Copy } else { Folder::Original };
            Provenance { lineage: stamp.lineage, folder }
        });
        let disk = me.has_disk().then(|| Disk { folder: data.clone(), host, stamper: None });
        let first_name = stamp.as_ref().and_then(Stamp::first_name);
        let stamped = stamp.map(|stamp| stamp.stamped).unwrap_or_default();
        Ok(Membership { stamped, first_name, ..Membership::new(*me, config.layout, provenance, disk) })
    }

    fn new(me: Address, layout: Layout, provenance: Provenance, disk: Option<Disk>) -> Membership {
        let (copies, strangers) = Default::default();
        Membership {
            me,
            layout,
            provenance,
            disk,
            copies,
            strangers,
            contradiction: None,
            stamped: Vec::new(),
            first_name: None,
            shown: [(me, provenance.lineage.starts)].into(),
            told: None,
        }
    }

    pub fn provenance(&self) -> Provenance {
        self.provenance
    }

    /// What stamps a new folder. It must succeed before anything else is written there.
    pub fn stamper(&self) -> impl FnMut() -> io::Result<Option<Stamper>> + use<> {
        let disk = self.disk.as_ref().map(|disk| (disk.folder.clone(), disk.host.clone()));
        move || disk.as_ref().map(|(folder, host)| Stamper::start(folder, host)).transpose()
    }

    pub fn keep_stamped(&mut self, stamper: Option<Stamper>) {
        if let Some(disk) = &mut self.disk {
            disk.stamper = stamper;
        }
        self.restamp();
    }

    /// Takes in a peer's hello, whether or not the mesh has refused it.
    pub fn meet(&mut self, peer: Address, theirs: &Provenance) {
        let is_control = matches!(peer, Address::Log(Group::Control, _));
        match self.provenance.reconcile(theirs) {
            Err(why) if is_control => _ = self.strangers.insert(peer, (why, theirs.lineage)),
            Err(_) => {}
            Ok(()) => {
                self.strangers.remove(&peer);
                self.copies.extend(
                    (is_control && theirs.folder == Folder::Copy).then_some((peer, theirs.lineage.cluster)),
                );
                if matches!(peer, Address::Log(..)) {
                    self.shown.insert(peer, theirs.lineage.starts);
                }
                if peer.has_disk()
                    && (self.provenance.folder, theirs.folder) == (Folder::Copy, Folder::Original)
                {
                    self.provenance.folder = Folder::Original;
                    self.restamp();
                }
            }
        }
    }

    /// Takes in what the control group has logged, and says whether that is of this part's world.
    pub fn learn(&mut self, logged: &Lineage) -> bool {
        let Provenance { lineage, folder } = &mut self.provenance;
        if let Err(why) = lineage.reconcile(logged) {
            self.contradiction = Some((why, *logged));
        } else if logged.starts > lineage.starts {
            // A blank folder has found its world, or a copy has become a cluster of its own.
            if self.disk.is_some() && logged.cluster != lineage.cluster {
                *folder = Folder::Original;
            }
            *lineage = *logged;
            self.restamp();
        }
        self.contradiction.is_none()
    }

    /// A control replica tells the other replicas how far its stamp has got, at once and then now and again.
    pub fn tell_of_stamp(&mut self, out: &mut Outbox<()>) {
        let Address::Log(Group::Control, _) = self.me else { return };
        let starts = self.disk.as_ref().and_then(|disk| disk.stamper.as_ref()).map_or(0, Stamper::starts);
        if starts > 0
            && self.told.is_none_or(|(told, at)| told < starts || at.elapsed() > TELL_OF_STAMP_EVERY)
        {
            self.told = Some((starts, Instant::now()));
            let replicas = self.groups().flat_map(|group| self.layout.replicas_of(group));
            replicas
                .filter(|&it| it != self.me)
                .for_each(|replica| out.send(replica, StartsOnDisk { starts }));
        }
    }

    pub fn hear_of_stamp(&mut self, from: Address, StartsOnDisk { starts }: StartsOnDisk) {
        let Address::Log(Group::Control, replica) = from else { return };
        self.stamped.resize(self.layout.replicas.into(), 0);
        if let Some(known) = self.stamped.get_mut(replica.index()).filter(|known| **known < starts) {
            *known = starts;
            self.restamp();
        }
    }

    /// For a part that has met a majority of the control replicas: whose copy this whole cluster is, if it is one.
    pub fn copy_of(&self) -> Option<ClusterId> {
        match self.provenance.folder {
            Folder::Copy => {
                self.is_majority(1 + self.copies.len()).then_some(self.provenance.lineage.cluster)
            }
            // A backup may leave out the archives' folders.
            Folder::Blank => {
                self.copies.values().next().copied().filter(|_| self.is_majority(self.copies.len()))
            }
            Folder::Original => None,
        }
    }

    /// Why a replica must not open its log yet, if it must not. A copy that was made of whole machines takes its folders
    /// for the originals, and shows by having started where this cluster has not. To such a folder it seems that most
    /// control replicas have gone back, and no group knows better.
    pub fn doubt(&self) -> Option<String> {
        let most_show = |group, is_right: &dyn Fn(usize, u64) -> bool| {
            let shown = self.layout.replicas_of(group).map(|replica| self.shown.get(&replica));
            self.is_majority(
                shown.enumerate().filter(|&(nth, it)| it.is_some_and(|&it| is_right(nth, it))).count(),
            )
        };
        let latest = self.stamped.iter().copied().max().unwrap_or(0);
        let is_vouched_for = latest == 0
            || most_show(Group::Control, &|nth, starts| Some(&starts) >= self.stamped.get(nth))
            || self.groups().any(|group| most_show(group, &|_, starts| starts >= latest))
            // Such a group stops by itself, and says why once the others have opened their logs.
            || self.groups().any(|group| most_show(group, &|_, starts| starts == 0));
        (!is_vouched_for).then(|| {
            format!(
                "this replica's folder holds {}, and most control replicas have not shown the starts that it knows \
                 them to have had. Start them. If they run, and most have been emptied or put back from backups, put \
                 their folders back as they last were. If not, this folder is of {}: give the replica its own, or move \
                 this one away",
                self.provenance.lineage,
                LineageMismatch::Fork
            )
        })
    }

    /// Fails if this part does not belong with the control group, and must end.
    pub fn check(&self) -> Result<(), Misuse> {
        let outvoted = self.strangers.values().next().filter(|_| self.is_majority(self.strangers.len()));
        let Some((why, theirs)) = self.contradiction.as_ref().or(outvoted) else { return Ok(()) };
        let ours = self.provenance.lineage;
        Err(match &self.disk {
            Some(Disk { folder, .. }) => misuse!(
                "{} belongs to {why}: it holds {ours}, and the control group runs {theirs}. It has been left as \
                 it is. Give {} its own folder, or move this one away so that it starts empty",
                folder.display(),
                self.me
            ),
            None => misuse!(
                "{} has served {why}: {ours}, and the control group now runs {theirs}. Start it again",
                self.me
            ),
        })
    }

    fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        [Group::Control].into_iter().chain(self.layout.shards().map(Group::Shard))
    }

    fn is_majority(&self, replicas: usize) -> bool {
        2 * replicas > self.layout.replicas.into()
    }

    /// Stamps the folder again, unless it is a copy: that keeps its original's stamp, by which it is known to be one.
    fn restamp(&self) {
        let stamper = self.disk.as_ref().and_then(|disk| disk.stamper.as_ref());
        if let Some(stamper) = stamper.filter(|_| self.provenance.folder != Folder::Copy) {
            let mut stamp = Stamp::new(self.provenance.lineage);
            stamp.stamped.clone_from(&self.stamped);
            stamp.first_name = self.first_name;
            stamper.stamp(stamp);
        }
    }
}

/// For a folder that this program cannot run as it is.
pub fn outdated(folder: &Path, why: &str) -> Misuse {
    if let Err(unreadable) = Stamp::format_of(folder) {
        return unreadable;
    }
    let advice = "Stop the whole cluster and run `quayside upgrade --data DIR`";
    misuse!(
        "{} {why}. Nothing has been changed. {advice}, or go on with the program that wrote it",
        folder.display()
    )
}
