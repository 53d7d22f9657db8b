//! An operator claims a trial by mistake, and goes back to the real cluster's branch while both are writing.

use super::*;

const REAL: usize = 0;
const TRIAL: usize = 1;

impl World {
    /// As `claim --branch` does. Archives go on between its reads and its write.
    pub(super) fn undo(&mut self, named: BranchId) -> Result<(), Fault> {
        let (tree, pointers) = (self.tree.clone(), self.pointers.clone());
        let end_of = |line: &Line| Ok(self.read(line).pop().expect("it has a beginning").tick);
        let branch = tree.followed_on(named, &pointers, end_of)?;
        let (line, real) = (tree.line_to(branch).expect("it is known"), &pointers[0]);
        let holder = (real.generation, real.cluster);
        for _ in 0..self.random.u8(..3) {
            broken(self.ship(REAL)).map_err(Fault::Broken)?;
        }
        self.point(match self.has(Bug::UndoingSettlesAll) {
            true => tree.chosen(line, real.world, holder),
            false => tree.chosen_again(line, real.world, holder, &pointers),
        });
        self.story.push(format!("the claim is undone, for {branch}"));
        Ok(())
    }

    fn play_or_ship(&mut self) -> Result<(), String> {
        let nth = self.any_cluster();
        if self.random.bool() {
            return broken(self.ship(nth));
        }
        self.play(nth);
        Ok(())
    }

    fn run_an_undo(&mut self) -> Result<(), String> {
        (0..10).try_for_each(|_| self.play_or_ship())?;
        let mut trial = self.clusters[REAL].clone();
        trial.lineage.add(Boot::new(self.random.u64(..), Some(trial.lineage.cluster)));
        self.add(trial);
        (0..10).try_for_each(|_| self.play_or_ship())?;
        self.play(TRIAL);
        broken(self.claim(TRIAL))?;

        let undoes_at = self.random.usize(..20);
        for step in 0..40 {
            self.undoes_to = self.undoes_to.or((step == undoes_at).then_some(BranchId::ROOT));
            self.play_or_ship()?;
            let Cluster { lineage, course, logged, shipped, .. } = self.clusters[REAL].clone();
            if self.pointer().choices == 2 {
                // Ticks from before the copy was made may be found in the trial's branch. It has then written nothing itself.
                let end = course[shipped[0].max(shipped[1])];
                let has_all = self.clusters[TRIAL].course.contains(&end)
                    || self.read_live().is_none_or(|read| read.contains(&end));
                broken(require(has_all, "after an undo a reader gets all of the real course, or is asked"))?;
            } else if self.random.u8(..30) == 0 {
                self.clusters[REAL] = self.successor(lineage.generation, course, logged, false);
            }
        }
        Ok(())
    }
}

#[test]
fn no_undoing_of_a_claim_leaves_the_real_clusters_ticks_out_unasked() {
    assert_eq!(first_failure(World::run_an_undo, None), None);
}

#[test]
fn the_search_of_undone_claims_finds_every_planted_bug() {
    assert_finds(World::run_an_undo, &[Bug::TrustsAStandingForEver, Bug::UndoingSettlesAll]);
}
