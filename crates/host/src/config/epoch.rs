//! The mark by which a cluster's file, and all that a machine knows of moves, names its generation.

use serde::{Deserialize, Serialize};

use super::Config;
use crate::clock::wall_time;
use crate::files::Files;
use crate::typed;

/// A later generation has a higher one. It is no count, since `restore` may be given a file of any age, and may open a
/// generation of the same number twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    pub(super) fn is_first(&self) -> bool {
        *self == Epoch::default()
    }

    /// For a generation that is made now: the time in milliseconds, unless the clock is behind.
    pub fn next(self) -> Epoch {
        Epoch(self.0.saturating_add(1).max(wall_time().0 / 1000))
    }

    /// The text of a cluster's file with this mark, and with all of the operator's comments.
    pub fn written_into(self, text: &str) -> String {
        let is_the_mark = |line: &&str| line.split_once('=').is_some_and(|(key, _)| key.trim() == "epoch");
        let rest = String::from_iter(text.split_inclusive('\n').filter(|line| !is_the_mark(line)));
        if self.is_first() { rest } else { format!("epoch = {}\n{rest}", self.0) }
    }
}

impl Config {
    /// Changes nothing else in the file. It is for machines with no replica, as the others find it in their folders.
    /// A link's target is left alone, since it cannot change in one step with those.
    pub fn save_epoch(&self) -> std::io::Result<()> {
        if self.is_on_one_computer() || self.path.is_symlink() {
            return Ok(());
        }
        Files::real().replace(&self.path, self.epoch.written_into(&typed::text(&self.path)?).as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_mark_replaces_the_old_one_and_leaves_the_comments() {
        let text = "# Ours\n epoch=7\nkeys = \"keys\" # epoch = 3\n";
        assert_eq!(Epoch(9).written_into(text), "epoch = 9\n# Ours\nkeys = \"keys\" # epoch = 3\n");
    }

    #[test]
    fn a_clock_that_has_gone_back_still_gives_a_later_mark() {
        let ahead = Epoch(Epoch::default().next().0 * 2);
        assert!(ahead.next() > ahead);
    }
}
