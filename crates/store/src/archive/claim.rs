//! A store has one live line, and one cluster that adds to it. Claims are numbered files that are never replaced, and the last
//! one holds.

use std::fmt;
use std::ops::Deref;

use object_store::path::Path;
use quayside_cluster::protocol::history::Link;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_history::{BranchId, Line, Point, Pointer, Start, Tree, Writer};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::places::Places;
use super::stored::{Damaged, Kind, StoredFile};
use super::{History, HistoryError, Hole, sealed, unless_lost};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub number: u64,
    #[serde(flatten)]
    pub pointer: Pointer,
    /// An operator has accepted that history goes on from this tick, though its file be missing or damaged.
    pub excused_through: Tick,
    /// What was missing when the claim was made. Whatever else goes missing is reported.
    #[serde(default)]
    pub holes: Vec<Hole>,
    /// Likewise, the names of the files that had rotted.
    #[serde(default)]
    pub flawed: Vec<String>,
    /// The first of the generations that have had this store in turn, if that is an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_since: Option<u32>,
}

impl Deref for Claim {
    type Target = Pointer;

    fn deref(&self) -> &Pointer {
        &self.pointer
    }
}

impl Claim {
    pub(super) const FOLDER: &str = "claims";

    /// Passes the live line on. It accepts no loss: only an operator's command does, which can tell of it.
    pub fn after(earlier: Option<&Claim>, lineage: &Lineage) -> Claim {
        Claim::pointing(earlier, Pointer::passed_on(earlier.map(|it| &it.pointer), lineage))
    }

    fn pointing(earlier: Option<&Claim>, pointer: Pointer) -> Claim {
        let (holes, flawed) = earlier.map(|it| (it.holes.clone(), it.flawed.clone())).unwrap_or_default();
        Claim {
            number: earlier.map_or(1, |earlier| earlier.number + 1),
            held_since: earlier.map(Claim::first_generation).filter(|&first| first < pointer.generation),
            pointer,
            excused_through: Tick::OPENING,
            holes,
            flawed,
        }
    }

    pub(super) fn first_generation(&self) -> u32 {
        self.held_since.unwrap_or(self.generation)
    }

    pub(super) fn number_in(name: &Path) -> Option<u64> {
        name.filename()?.strip_suffix(".json")?.parse().ok()
    }

    pub fn file(&self) -> StoredFile {
        StoredFile { name: name(self.number), bytes: sealed::write(self) }
    }

    /// Says that this claim is not for `ours`, and what to do about it.
    pub fn refuse(&self, ours: &Lineage) -> HistoryError {
        let advice = match (self.world == ours.world, self.generation == ours.generation) {
            (false, _) => "give this world a `store` of its own",
            (true, false) if self.generation < ours.generation => {
                "an earlier generation has it. If this cluster has taken that one's place for good, run `quayside claim`"
            }
            (true, false) => {
                "another generation has it: stop this cluster, or give it a `store` of its own. If this is the real one all the \
                 same, add the --branch that `status` names"
            }
            (true, true) => {
                "one is a copy of the other. If this is the real one, start it and run `quayside claim`"
            }
        };
        HistoryError::Claimed(format!("the store is claimed by {self}, and this is {ours}; {advice}"))
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "world {} (generation {}, cluster {})", self.world, self.generation, self.cluster)
    }
}

/// What an operator's claim has done.
#[derive(Debug)]
pub struct Claimed {
    pub branch: BranchId,
    /// The branch that was live, if that is no part of the live line now, or had gone on after the fork.
    pub set_aside: Option<BranchId>,
    /// The last tick that the live line has.
    pub end: Tick,
    /// The store has earlier files, and they are no part of the live line.
    pub lacks_its_past: bool,
    pub was_its_own: bool,
}

impl History {
    pub fn claim(&self) -> Result<Option<Claim>, HistoryError> {
        self.wait(self.last_claim())
    }

    /// On an operator's word, even if the last claim cannot be read: the line that this reads is the live one, and is that
    /// cluster's. Whatever it lacks up to `excused_through`, or has let rot, is gone for good.
    pub fn add_claim(&self, ours: &Lineage, excused_through: Tick) -> Result<(), HistoryError> {
        let (number, holes) = (self.next_claim()?, self.holes(excused_through)?);
        let pointer = self.tree()?.chosen(self.line()?, ours.world, (ours.generation, ours.cluster));
        let claim = Claim { number, excused_through, holes, ..Claim::pointing(None, pointer) };
        self.put(&[claim.file()])?;
        // Only now, as it takes long and the archives may be waiting.
        match self.flawed_files()? {
            flawed if flawed.is_empty() => Ok(()),
            flawed => self.put(&[Claim { number: number + 1, flawed, ..claim }.file()]),
        }
    }

    /// For an `upgrade` that has stored this generation's opening. Gives what the earlier ones have lost, which is accepted.
    pub fn pass_on_to(&self, ours: &Lineage) -> Result<Vec<Hole>, HistoryError> {
        let (earlier, holes) = (self.sound_claim()?, self.holes(Tick::OPENING)?);
        if earlier.as_ref().is_none_or(|it| it.world == ours.world && it.generation < ours.generation) {
            let (number, holes) = (self.next_claim()?, holes.clone());
            self.put(&[Claim { number, holes, ..Claim::after(earlier.as_ref(), ours) }.file()])?;
        }
        Ok(holes)
    }

    /// Whether any line has a running cluster's last file, or is one to which it may add. If not, its archives have yet to write.
    pub fn knows_of(&self, ours: &Lineage, head: Point) -> Result<bool, HistoryError> {
        let mut tree = self.tree_for(ours)?;
        let (is_admitted, live) = (tree.pointer.as_ref().is_none_or(|it| it.admits(ours)), tree.live());
        let mut places = Places { excused: Some((&live, head.tick)), ..Places::in_store(self) };
        Ok(Writer { tree: &mut tree, ours, is_admitted }.find(&mut places, head, None)? != Start::Nowhere)
    }

    /// On an operator's word: a running cluster, whose last stored file is `head`, is the real one. If the store lacks that file,
    /// what it has is taken for this cluster's earlier history only if `is_ours` says so of its last segment.
    pub fn hand_to(
        &self,
        ours: &Lineage,
        head: Point,
        is_ours: impl FnOnce(Tick, Link) -> bool,
    ) -> Result<Claimed, HistoryError> {
        let mut tree = self.tree_for(ours)?;
        let (is_admitted, was_live) = (tree.pointer.as_ref().is_none_or(|it| it.admits(ours)), tree.live());
        let mut places = Places { excused: Some((&was_live, head.tick)), ..Places::in_store(self) };
        let mut writer = Writer { tree: &mut tree, ours, is_admitted };
        let mut line = places.home(&mut writer, head, None)?;
        // A branch without a parent may have the root for its past, or whatever was live.
        let opened = writer.tree.branch(line.tip()).filter(|_| line.last_fork().is_none()).map(|it| it.after);
        let past = match opened {
            Some(_) if was_live == line => Line::default(),
            Some(_) => was_live.clone(),
            None => line.clone(),
        };
        let view = self.along(&past);
        if view.end()? < opened.unwrap_or(head.tick)
            && let Some((tick, link)) = view.last_link(Tick(u64::MAX))?
        {
            match (opened, view.parts_from(ours)?.is_none() && is_ours(tick, link)) {
                (None, false) => line = writer.branch_off(&mut places, None, head.tick, &[])?,
                (Some(after), true) => line = past.forking(after, line.tip()),
                _ => {}
            }
        }
        let claimed = self.switch_to(&was_live, &line)?;
        self.add_claim(ours, head.tick).map(|()| claimed)
    }

    /// On an operator's word: this is one archive's own store, and the archive is the real cluster's. If the store was that one's
    /// already, and the operator `accepts_losses`, they are accepted. None if the archive has yet to write.
    pub fn hand_copy_to(
        &self,
        ours: &Lineage,
        accepts_losses: bool,
    ) -> Result<Option<Claimed>, HistoryError> {
        let (earlier, mut tree) = (self.sound_claim()?, self.tree_for(ours)?);
        let is_admitted = earlier.as_ref().is_none_or(|it| it.admits(ours));
        let writer = Writer { tree: &mut tree, ours, is_admitted };
        let mut own = Vec::new();
        for line in writer.tree.lines().into_iter().filter(|it| writer.may_add_to(it)) {
            let view = self.along(&line);
            if view.parts_from(ours)?.is_none() {
                own.push((view.end()?, line));
            }
        }
        let Some((end, line)) = own.into_iter().rev().max_by_key(|it| it.0) else { return Ok(None) };
        let claimed = self.switch_to(&tree.live(), &line)?;
        let was_ours = earlier.as_ref().is_some_and(|it| it.is_of(ours) && it.line == line);
        let mut claim =
            Claim::pointing(earlier.as_ref(), tree.chosen(line, ours.world, (ours.generation, ours.cluster)));
        if was_ours && accepts_losses {
            (claim.holes, claim.flawed) = (self.holes(end)?, self.flawed_files()?);
        }
        self.put(&[Claim { number: self.next_claim()?, ..claim }.file()])
            .map(|()| Some(Claimed { was_its_own: was_ours, ..claimed }))
    }

    /// On an operator's word: this branch is the real history. It goes to the cluster that last had it, which need not run.
    /// What that cluster has stored since it was passed over becomes live with it.
    pub fn make_live(&self, branch: BranchId) -> Result<Claimed, HistoryError> {
        let (earlier, tree) = (self.sound_claim()?, self.tree()?);
        let mut pointers = Vec::new();
        for (number, _) in self.wait(self.list(Claim::FOLDER, ".json"))? {
            pointers.extend(unless_lost(self.wait(self.claim_numbered(number)))?.map(|it| it.pointer));
        }
        let branch = tree.followed_on(branch, &pointers, |line| self.along(line).end())?;
        self.choose(Some(branch))?;
        let (line, world, holder) =
            match (pointers.iter().rfind(|it| it.line.tip() == branch), tree.branch(branch)) {
                (Some(held), _) => (held.line.clone(), held.world, (held.generation, held.cluster)),
                (None, opener) => {
                    let header = self.last_stretch()?.header;
                    let holder = opener
                        .map_or((header.generation, Default::default()), |it| (it.generation, it.cluster));
                    (self.line()?, header.world, holder)
                }
            };
        let claimed = self.switch_to(&tree.live(), &line)?;
        let pointer = tree.chosen_again(line, world, holder, &pointers);
        self.put(&[Claim { number: self.next_claim()?, ..Claim::pointing(earlier.as_ref(), pointer) }.file()])
            .map(|()| claimed)
    }

    /// From now on it reads `line`, which is about to be live.
    fn switch_to(&self, was_live: &Line, line: &Line) -> Result<Claimed, HistoryError> {
        let (old_end, branch) = (self.along(was_live).end()?, line.tip());
        let is_left = old_end > Tick::OPENING && line.holder_of(old_end) != was_live.holder_of(old_end);
        self.follow_line(line.clone());
        Ok(Claimed {
            branch,
            set_aside: is_left.then_some(was_live.tip()),
            end: self.end()?,
            lacks_its_past: !line.has(BranchId::ROOT),
            was_its_own: false,
        })
    }

    /// Fails if the store is another world's, or a later generation's.
    fn tree_for(&self, ours: &Lineage) -> Result<Tree, HistoryError> {
        let claim = self.sound_claim()?;
        match &claim {
            Some(claim) if claim.world != ours.world || claim.generation > ours.generation => {
                Err(claim.refuse(ours))
            }
            Some(_) => Ok(()),
            None => self.along(&Line::default()).check_is_no_other_worlds(ours),
        }?;
        self.tree_under(claim.as_ref())
    }

    /// For a store that nobody has claimed, as `restore` leaves one.
    pub(super) fn check_is_no_other_worlds(&self, ours: &Lineage) -> Result<(), HistoryError> {
        let theirs = match self.last_stretch() {
            Ok(stretch) if stretch.header.world != ours.world => format!("world {}", stretch.header.world),
            Err(HistoryError::Damaged(_, Damaged::FirstFormat)) if ours.generation == 1 => {
                "another world".into()
            }
            Err(error) if !error.is_in_the_history() => return Err(error),
            _ => return Ok(()),
        };
        Err(HistoryError::Claimed(format!(
            "the store holds {theirs}, and this is {ours}; give this world a `store` of its own"
        )))
    }

    /// Of the last sound segment, or of the one at which a prune has cut, or of a generation's opening.
    fn last_link(&self, through: Tick) -> Result<Option<(Tick, Link)>, HistoryError> {
        for (tick, kind) in self.chain()?.into_iter().rev().filter(|it| it.0 <= through) {
            let read = self.read(kind, tick, |file| match kind {
                Kind::Opening => {
                    file.opening().map(|it| if it.pruned.is_some() { it.after.1 } else { file.link() })
                }
                _ => Ok(file.link()),
            });
            if let Some(link) = unless_lost(read)? {
                return Ok(Some((tick, link)));
            }
        }
        Ok(None)
    }

    /// What stands for its history up to the segment that is named for this tick, idle or not.
    pub(crate) fn link_through(&self, segment: Tick) -> Result<Option<Link>, HistoryError> {
        Ok(self.last_link(segment)?.map(|it| it.1))
    }

    pub(super) fn sound_claim(&self) -> Result<Option<Claim>, HistoryError> {
        match self.claim() {
            Err(HistoryError::Damaged(..)) => Ok(None),
            read => read,
        }
    }

    fn next_claim(&self) -> Result<u64, HistoryError> {
        Ok(self.wait(self.list(Claim::FOLDER, ".json"))?.last().map_or(1, |&(number, _)| number + 1))
    }

    pub(super) async fn last_claim(&self) -> Result<Option<Claim>, HistoryError> {
        let Some(&(number, _)) = self.list(Claim::FOLDER, ".json").await?.last() else { return Ok(None) };
        self.claim_numbered(number).await.map(Some)
    }

    async fn claim_numbered(&self, number: u64) -> Result<Claim, HistoryError> {
        self.checked(&name(number), sealed::read).await
    }
}

fn name(number: u64) -> String {
    format!("{}/{number:012}.json", Claim::FOLDER)
}
