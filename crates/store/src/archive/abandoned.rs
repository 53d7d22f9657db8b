//! What `prune` does with the branches that are not live. One that is in use keeps its past, and the others go with theirs.

use quayside_history::{BranchId, Line};
use quayside_wire::Time;
use quayside_world::Tick;

use super::branches::name_of;
use super::history::date_of;
use super::{History, HistoryError, Kind};

/// A line that is not the live one.
pub(crate) struct Sideline {
    line: Line,
    /// The last tick that it shares with the live one. None if it has no parent.
    pub parts_after: Option<Tick>,
    /// Whether it has been added to since the time that was asked about.
    pub is_young: bool,
    /// Those that the live line lacks, with their sizes.
    files: Vec<(String, u64)>,
}

impl Sideline {
    pub fn branch(&self) -> BranchId {
        self.line.tip()
    }
}

impl History {
    pub(crate) fn sidelines(&self, since: Time) -> Result<Vec<Sideline>, HistoryError> {
        let (tree, live) = (self.tree()?, self.line()?);
        let survey = |line: Line| {
            let (view, mut files, mut is_young) = (self.along(&line), Vec::new(), false);
            for kind in Kind::ALL {
                for (tick, file) in view.wait(view.list(kind.folder(), ".bin"))? {
                    if line.holder_of(Tick(tick)) != live.holder_of(Tick(tick)) {
                        is_young |= date_of(&file) > since;
                        files.push((file.location.to_string(), file.size));
                    }
                }
            }
            Ok(Sideline { parts_after: line.parts_from(&live), line, is_young, files })
        };
        tree.lines().into_iter().filter(|it| it.tip() != live.tip()).map(survey).collect()
    }

    /// Deletes what only that line holds. Gives the sizes of those files.
    pub(crate) fn forget(&self, Sideline { line, files, .. }: Sideline) -> Result<Vec<u64>, HistoryError> {
        let view = self.along(&line);
        files.iter().try_for_each(|(name, _)| view.delete_if_there(name))?;
        view.forget_doubles_through(Tick(u64::MAX))?;
        view.forget_the_double_of_the_cut()?;
        if !self.line()?.has(line.tip()) {
            self.along(&Line::of_only(line.tip())).forget_manifests_before(Tick(u64::MAX))?;
            view.delete_if_there(&super::last_stored::name_for(&line))?;
            self.delete_if_there(&name_of(line.tip()))?;
        }
        Ok(files.into_iter().map(|(_, size)| size).collect())
    }
}
