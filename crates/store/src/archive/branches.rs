//! A store's branches, for those who read it: which there are, and which of them a course is on.

use futures_util::future::try_join_all;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::Stored;
use quayside_history::{Branch, BranchId, Line, Point, Standing, Tree, Writer};
use quayside_world::Tick;

use super::branched::BRANCHES;
use super::{Claim, History, HistoryError, Kind, StoredFile, sealed, unless_lost};

pub(crate) fn file_of(branch: &Branch) -> StoredFile {
    StoredFile { name: name_of(branch.line.tip()), bytes: sealed::write(branch) }
}

pub(super) fn name_of(branch: BranchId) -> String {
    format!("{BRANCHES}/{branch}.json")
}

impl History {
    /// With no pointer, if the last claim cannot be read.
    pub fn tree(&self) -> Result<Tree, HistoryError> {
        self.tree_under(self.sound_claim()?.as_ref())
    }

    pub fn has_branches(&self) -> Result<bool, HistoryError> {
        Ok(!self.wait(self.files_in(BRANCHES))?.is_empty() || self.line()? != Line::default())
    }

    pub(super) fn tree_under(&self, claim: Option<&Claim>) -> Result<Tree, HistoryError> {
        Ok(Tree { pointer: claim.map(|it| it.pointer.clone()), branches: self.wait(self.branches())? })
    }

    pub(super) async fn branches(&self) -> Result<Vec<Branch>, HistoryError> {
        let files = self.files_in(BRANCHES).await?;
        let ids = files.iter().filter_map(|it| it.location.filename()?.strip_suffix(".json")?.parse().ok());
        Ok(try_join_all(ids.map(|id| self.branch(id))).await?.into_iter().flatten().collect())
    }

    pub(super) async fn branch(&self, id: BranchId) -> Result<Option<Branch>, HistoryError> {
        let name = name_of(id);
        match self.checked(&name, sealed::read).await {
            Err(HistoryError::Hole(_)) => Ok(None),
            Err(HistoryError::Damaged(..)) => Ok(Some(Branch::unreadable(id))),
            read => read.map(Some),
        }
    }

    /// From now on it reads the line that ends in this branch. With none named that is the live one, and it fails if another
    /// may be the real history.
    pub fn choose(&self, branch: Option<BranchId>) -> Result<(), HistoryError> {
        if branch.is_none() && !self.has_branches()? {
            return Ok(());
        }
        let tree = self.tree()?;
        if let Some(branch) = branch {
            let Some(line) = tree.line_to(branch) else {
                return Err(HistoryError::Claimed(format!(
                    "the store has no branch {branch}. It has:{}",
                    self.survey_of(&tree)?
                )));
            };
            self.follow_line(line);
            return Ok(());
        }
        self.check_has_no_question(&tree, self.end()?)
    }

    /// For `restore`, which cannot be taken back once players have joined. A known copy may be the real cluster, moved, even
    /// if its original has gone on.
    pub fn check_is_settled(&self) -> Result<(), HistoryError> {
        if self.has_branches()? { self.check_has_no_question(&self.tree()?, Tick::OPENING) } else { Ok(()) }
    }

    /// For what adds to the live line, or prunes it. That harms no copy that is known for one.
    pub fn check_has_no_rival(&self) -> Result<(), HistoryError> {
        self.check_has_no_question(&self.tree()?, Tick(u64::MAX))
    }

    fn check_has_no_question(&self, tree: &Tree, end: Tick) -> Result<(), HistoryError> {
        if tree.in_question(end).next().is_none() {
            return Ok(());
        }
        Err(HistoryError::Fork(format!(
            "more than one cluster has gone on in the store, and nobody has said which is the real one. Run `quayside claim` \
             for that one, or give its branch to `claim`, `restore` or `replay` with --branch:{}",
            self.survey_of(tree)?
        )))
    }

    /// A line of text for each branch, by which an operator can tell them apart.
    fn survey_of(&self, tree: &Tree) -> Result<String, HistoryError> {
        let describe = |line: Line| {
            let (tip, view) = (line.tip(), self.along(&line));
            let origin = match tree.branch(tip) {
                Some(Branch { after, cluster, standing, .. }) => {
                    let folders =
                        if *standing == Standing::Copy { ", from copied or moved folders," } else { "" };
                    format!("cluster {cluster}{folders} went its own way after tick {after}")
                }
                None => "the first to go on".into(),
            };
            let last = view.segment_dates()?.pop().filter(|&(tick, _)| line.holder_of(tick) == tip);
            let end = last.map_or("it has stored nothing since".into(), |(tick, date)| {
                let minutes = quayside_host::clock::wall_time().since(date).as_secs() / 60;
                format!("it stored tick {tick} {minutes} minutes ago")
            });
            Ok(format!("\n  {tip}: {origin}; {end}"))
        };
        tree.lines().into_iter().map(describe).collect()
    }

    /// What its last segment or opening is named for.
    pub fn end(&self) -> Result<Tick, HistoryError> {
        Ok(self.chain()?.last().map_or(Tick::OPENING, |it| it.0))
    }

    /// Its segments and openings, in order.
    pub(super) fn chain(&self) -> Result<Vec<(Tick, Kind)>, HistoryError> {
        let mut files = Vec::new();
        for kind in [Kind::Segment, Kind::Opening] {
            files.extend(self.ticks(kind)?.into_iter().map(|(tick, _)| (tick, kind)));
        }
        files.sort_by_key(|&(tick, _)| tick);
        Ok(files)
    }

    /// For a part of a running cluster, live or not. From now on it reads a line that has the cluster's last stored file, and
    /// gives that if the store has branches. A copy that is still being filled may have none.
    pub fn follow_course(
        &self,
        Stored { cluster, through, link, .. }: Stored,
    ) -> Result<Option<Line>, HistoryError> {
        let head = Point { tick: through, link };
        if !self.has_branches()? {
            return Ok(None);
        }
        let (tree, before) = (self.tree()?, self.line()?);
        let mut lines = tree.lines();
        let is_live_ours = tree.pointer.as_ref().is_some_and(|it| it.cluster == cluster);
        let is_ours = |line: &Line| match line.tip() == tree.live().tip() {
            true => is_live_ours,
            false => tree.branch(line.tip()).is_some_and(|it| it.cluster == cluster),
        };
        lines.sort_by_key(|it| (!is_ours(it), *it != before));
        let mut chosen = &lines[0];
        for line in &lines {
            if unless_lost(self.wait(self.along(line).find(head, false)))?.flatten().is_some() {
                chosen = line;
                break;
            }
        }
        self.follow_line(chosen.clone());
        Ok(Some(chosen.clone()))
    }

    /// Whether that cluster is the one to add to the line that it reads, and has not parted from it.
    pub(crate) fn is_continued_by(&self, lineage: &Lineage) -> Result<bool, HistoryError> {
        let (mut tree, line) = (self.tree()?, self.line()?);
        let is_admitted = tree.pointer.as_ref().is_none_or(|it| it.admits(lineage));
        let may_add = Writer { tree: &mut tree, ours: lineage, is_admitted }.may_add_to(&line);
        Ok(may_add && self.parts_from(lineage)?.is_none())
    }

    /// The last tick that it can share with this cluster, if it ends with another course's files. A segment's receipt names the
    /// last start of the cluster that wrote it. So `ours` must be no older than the files.
    pub(super) fn parts_from(&self, ours: &Lineage) -> Result<Option<Tick>, HistoryError> {
        let is_foreign = |&(tick, kind): &(Tick, Kind)| {
            unless_lost(self.read(kind, tick, |file| {
                let has_another_start =
                    file.receipt.is_some_and(|it| !ours.may_have_had(it.starts, it.start));
                Ok(file.header.generation > ours.generation
                    || (file.header.generation == ours.generation && has_another_start))
            }))
        };
        let files = self.chain()?;
        if files.iter().rev().find_map(|it| is_foreign(it).transpose()).transpose()? != Some(true) {
            return Ok(None);
        }
        let (mut shared, mut foreign) = (0, files.len());
        while shared < foreign {
            let middle = shared.midpoint(foreign);
            if is_foreign(&files[middle])? == Some(false) { shared = middle + 1 } else { foreign = middle }
        }
        Ok(Some(files[..shared].last().map_or(Tick::OPENING, |it| it.0)))
    }
}

/// What an operator must know of a cluster that writes to `line`, if anything.
pub(super) fn trouble(Writer { tree, ours, is_admitted }: &Writer, line: &Line) -> Option<String> {
    let (tip, live) = (line.tip(), tree.live().tip());
    if tip == live && *is_admitted {
        let Branch { line, after, .. } = tree.rival()?;
        return Some(format!(
            "the history has forked after tick {after}: a copy of this cluster, or its original, has opened branch {}",
            line.tip()
        ));
    }
    let why = match &tree.pointer {
        Some(it) if it.is_of(ours) => {
            "A copy of this cluster, or its original, has gone on in that one".into()
        }
        Some(it) if it.generation == ours.generation => format!(
            "That is claimed by cluster {}, and this is {}; one is a copy of the other, or its folders were moved",
            it.cluster, ours.cluster
        ),
        // A plain claim is refused, so that the disks which a restore has replaced cannot take the store back by a slip.
        Some(it) if it.generation > ours.generation => {
            let step = match tip == live {
                true => "let it store a tick, as any call makes it do, and give `quayside claim --branch` the branch that \
                         is then named here"
                    .into(),
                false => format!("run `quayside claim --config FILE --branch {tip}` where that store is"),
            };
            format!(
                "That is claimed by generation {}, as after `restore --take-over`, and this is {ours}. Stop this cluster. If \
                 it is the real one all the same, {step}",
                it.generation
            )
        }
        Some(it) => format!("That is claimed by generation {}, and this is {ours}", it.generation),
        None => "This cluster's folders are copies".into(),
    };
    let own = if tip == live { "a branch of its own".into() } else { format!("branch {tip}") };
    Some(format!("this cluster's history goes to {own}, and the live branch is {live}. {why}"))
}
