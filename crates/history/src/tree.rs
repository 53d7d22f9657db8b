//! A store's branches, and which of them is live.

use quayside_cluster::protocol::lineage::{ClusterId, Lineage, WorldId};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use crate::{BranchId, Line};

/// Which line is live, and which cluster may add to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    pub world: WorldId,
    pub generation: u32,
    pub cluster: ClusterId,
    #[serde(default)]
    pub line: Line,
    /// The branches that there were when an operator last chose. They raise no question any more.
    #[serde(default)]
    pub settled: Vec<BranchId>,
    /// The generation and the cluster that were chosen then.
    #[serde(default)]
    pub chosen: (u32, ClusterId),
    /// How often an operator has chosen.
    #[serde(default)]
    pub choices: u64,
}

impl Pointer {
    /// Passes the live line to a cluster that goes on from its end. No operator is asked, so it settles nothing.
    pub fn passed_on(earlier: Option<&Pointer>, to: &Lineage) -> Pointer {
        let (line, settled, chosen, choices) = earlier
            .map(|it| (it.line.clone(), it.settled.clone(), it.chosen, it.choices))
            .unwrap_or_default();
        let Lineage { world, generation, cluster, .. } = *to;
        Pointer { world, generation, cluster, line, settled, chosen, choices }
    }

    pub fn is_of(&self, lineage: &Lineage) -> bool {
        (self.world, self.generation, self.cluster) == (lineage.world, lineage.generation, lineage.cluster)
    }

    /// Whether that cluster adds to the live line without an operator's word: it is this one, or has been made to follow it.
    pub fn admits(&self, ours: &Lineage) -> bool {
        self.is_of(ours)
            || (self.world == ours.world && self.generation < ours.generation && !ours.may_be_a_trial())
    }
}

/// It is written once, before any file of the branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Its tip is this branch, and the rest are its parents.
    pub line: Line,
    /// The last tick that its course had stored before.
    pub after: Tick,
    pub generation: u32,
    pub cluster: ClusterId,
    pub standing: Standing,
    /// The pointer's [`choices`](Pointer::choices), by which that was judged.
    #[serde(default)]
    pub choices: u64,
}

impl Branch {
    /// One whose record has rotted. Nothing is known against it.
    pub fn unreadable(id: BranchId) -> Branch {
        let (after, generation, cluster, choices) = Default::default();
        Branch { line: Line::of_only(id), after, generation, cluster, standing: Standing::Rival, choices }
    }
}

/// What the cluster that opened a branch knew of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is as likely to be the real one as the course on the live line.
    Rival,
    /// It runs from copied or moved folders. It can be the real one only if the original has not gone on.
    Copy,
    /// An operator has chosen another, or it leaves a line that was not live anyway.
    Aside,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tree {
    pub pointer: Option<Pointer>,
    /// All but the root.
    pub branches: Vec<Branch>,
}

impl Tree {
    pub fn live(&self) -> Line {
        self.pointer.as_ref().map(|it| it.line.clone()).unwrap_or_default()
    }

    pub fn branch(&self, id: BranchId) -> Option<&Branch> {
        self.branches.iter().find(|it| it.line.tip() == id)
    }

    /// One for each branch: the live one, and then the latest forks first.
    pub fn lines(&self) -> Vec<Line> {
        let (live, mut branches) = (self.live(), Vec::from_iter(&self.branches));
        branches.sort_by_key(|it| (std::cmp::Reverse(it.after), it.line.tip()));
        let others = branches.into_iter().map(|it| it.line.clone()).chain([Line::default()]);
        [live.clone()].into_iter().chain(others.filter(|it| it.tip() != live.tip())).collect()
    }

    pub fn line_to(&self, tip: BranchId) -> Option<Line> {
        self.lines().into_iter().find(|it| it.tip() == tip)
    }

    pub(crate) fn choices(&self) -> u64 {
        self.pointer.as_ref().map_or(0, |it| it.choices)
    }

    /// A standing holds only under the choice by which it was judged. A later one may have gone back to that very cluster.
    fn standing(&self, branch: &Branch) -> Standing {
        if branch.choices == self.choices() { branch.standing } else { Standing::Rival }
    }

    /// The branches of which no operator has said whether they are the real history.
    pub fn unsettled(&self) -> impl Iterator<Item = &Branch> {
        let settled = self.pointer.as_ref().map_or(&[][..], |it| &it.settled);
        self.branches
            .iter()
            .filter(|it| self.standing(it) != Standing::Aside && !settled.contains(&it.line.tip()))
    }

    /// Those of them that may be, if the live line ends at `end`. While there is one, no reader may take the live line for it.
    pub fn in_question(&self, end: Tick) -> impl Iterator<Item = &Branch> {
        self.unsettled().filter(move |it| self.standing(it) == Standing::Rival || it.after >= end)
    }

    /// The first that is in question however far the live line goes.
    pub fn rival(&self) -> Option<&Branch> {
        self.unsettled().find(|it| self.standing(it) == Standing::Rival)
    }

    /// The pointer, once an operator has said that this line is the real history, and is that cluster's.
    pub fn chosen(&self, line: Line, world: WorldId, (generation, cluster): (u32, ClusterId)) -> Pointer {
        let settled = self.branches.iter().map(|it| it.line.tip()).collect();
        let (chosen, choices) = ((generation, cluster), self.choices() + 1);
        Pointer { world, generation, cluster, line, settled, chosen, choices }
    }

    /// The same for a line that an operator has named by its branch. If its cluster had been passed over, any branch that it or
    /// a successor may have opened since stays in question: the operator meant that cluster's history, and may not know of those.
    pub fn chosen_again(
        &self,
        line: Line,
        world: WorldId,
        holder: (u32, ClusterId),
        pointers: &[Pointer],
    ) -> Pointer {
        let mut pointer = self.chosen(line, world, holder);
        let line = &pointer.line;
        let held =
            pointers.iter().rposition(|it| (it.generation, it.cluster) == holder && line.has(it.line.tip()));
        if let Some(since @ [passed_over, ..]) = held.map(|nth| &pointers[nth + 1..]) {
            let is_known = |id| {
                line.has(id) || passed_over.settled.contains(&id) || since.iter().any(|it| it.line.has(id))
            };
            let may_go_on = |it: &Branch| (it.generation, it.cluster) == holder || it.generation > holder.0;
            pointer.settled.retain(|&id| is_known(id) || !self.branch(id).is_some_and(may_go_on));
        }
        pointer
    }

    /// A cluster that is passed over goes on in a new branch, from the end of the one that was live. This gives the last of
    /// those that continue `branch` so, or else `branch`. The `pointers` are all that the store has had, oldest first.
    pub fn followed_on<E>(
        &self,
        mut branch: BranchId,
        pointers: &[Pointer],
        mut end_of: impl FnMut(&Line) -> Result<Tick, E>,
    ) -> Result<BranchId, E> {
        let mut passed = Vec::new();
        while let Some(nth) = pointers.iter().rposition(|it| it.line.tip() == branch) {
            let (held, end) = (&pointers[nth], end_of(&pointers[nth].line)?);
            // One that was there before it was passed over is another course's, though of the same name.
            let older = &pointers.get(nth + 1).unwrap_or(held).settled;
            passed.push(branch);
            let next = self.branches.iter().find(|it| {
                let tip = it.line.tip();
                (it.generation, it.cluster) == (held.generation, held.cluster)
                    && it.after >= end
                    && it.line == held.line.forking(it.after, tip)
                    && !older.contains(&tip)
                    && !passed.contains(&tip)
            });
            let Some(next) = next else { break };
            branch = next.line.tip();
        }
        Ok(branch)
    }

    /// Of a branch that `ours` opens from `parent`, or from none.
    pub(crate) fn standing_of(&self, ours: &Lineage, parent: Option<&Line>, after: Tick) -> Standing {
        // A known copy may have stored the same ticks as its original, so to go on from those says nothing.
        let is_off_the_live_line = parent.map(|it| it.holder_of(after)).is_some_and(|holder| {
            holder != self.live().holder_of(after)
                && self.branch(holder).is_none_or(|it| it.standing != Standing::Copy)
        });
        let chosen = self.pointer.as_ref().map(|it| it.chosen).unwrap_or_default();
        let has_had_it = chosen == (ours.generation, ours.cluster)
            || self.pointer.as_ref().is_some_and(|it| it.is_of(ours));
        match () {
            () if is_off_the_live_line => Standing::Aside,
            () if has_had_it => Standing::Rival,
            () if ours.generation < chosen.0 => Standing::Aside,
            () if ours.may_be_a_trial() => Standing::Copy,
            () if ours.generation == chosen.0 => Standing::Aside,
            () => Standing::Rival,
        }
    }
}
