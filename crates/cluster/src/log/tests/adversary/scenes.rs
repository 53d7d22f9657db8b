//! Draws whole scenes, in each of which one thing changes and then everything that can happen does. That reaches
//! faults which need several recoveries to run to their end, each out of some replica's sight, with no election between.

use super::game::{Game, Mover};
use crate::log::tests::ms;

struct Stage {
    /// By replica. Messages between the two sides are lost.
    sides: Vec<bool>,
    /// Most of what happens, happens to this replica.
    victim: usize,
    /// Messages to it wait.
    is_deaf: bool,
    /// Followers' clocks run too, so there may be elections.
    has_elections: bool,
}

impl Stage {
    fn cuts(&self, link: &Mover) -> bool {
        matches!(*link, Mover::Link { from, to, .. } if self.sides[from] != self.sides[to])
    }
}

impl Game {
    pub fn stage_scenes(&mut self) {
        let all = self.nodes.len();
        for _ in 0..3 {
            let (victim, is_split) = (self.rng.usize(..all), self.rng.bool());
            let is_apart = |nth: usize| self.nodes[nth].log.term_led().is_some() || nth == victim;
            let sides = (0..all).map(|nth| is_split && is_apart(nth)).collect();
            let mut stage = Stage { sides, victim, is_deaf: false, has_elections: self.rng.u8(..4) == 0 };
            for _ in 0..8 {
                self.change(&mut stage, is_split);
                self.play_out(&stage);
            }
            self.must_go_on(1, |_| true, "between two acts");
        }
    }

    fn change(&mut self, stage: &mut Stage, is_split: bool) {
        let (all, victim) = (self.nodes.len(), stage.victim);
        if is_split && self.rng.u8(..4) > 0 {
            let mover = if self.rng.u8(..4) > 0 { victim } else { self.rng.usize(..all) };
            stage.sides[mover] ^= true;
            trace!(self, "the sides are {:?}", stage.sides);
        }
        stage.is_deaf = !is_split && self.rng.u8(..3) == 0;
        match self.rng.u8(..8) {
            0..3 => {
                let ages = self.rng.bool();
                self.restart(victim, ages);
            }
            3 | 4 if !is_split => {
                let aged = self.rng.usize(..all);
                (0..all).filter(|&nth| nth != victim).for_each(|nth| self.restart(nth, nth == aged));
            }
            5 | 6 if !is_split => {
                trace!(self, "the dead are heard");
                self.deliver_all(|game, from, life, _| game.nodes[from].life != life);
                (0..all).for_each(|nth| _ = self.step(Mover::Disk(nth)));
            }
            _ => {}
        }
    }

    fn play_out(&mut self, stage: &Stage) {
        let (stalled, proposes) = (self.rng.usize(..self.nodes.len() * 2), self.rng.bool());
        let (first_beat, proposal) = (self.rng.u8(..5), self.rng.u8(..6));
        for round in 0..10 {
            self.mail.retain(|link, _| !stage.cuts(link));
            self.deliver_all(|game, from, life, to| {
                game.nodes[from].life == life && !(stage.is_deaf && to == stage.victim)
            });
            for nth in 0..self.nodes.len() {
                let node = &mut self.nodes[nth];
                if stage.has_elections || (node.log.term_led().is_some() && round % 5 == first_beat) {
                    node.now = node.now + ms(10);
                    self.step(Mover::Wake(nth));
                }
                if nth != stalled && !self.nodes[nth].jobs.is_empty() {
                    self.step(Mover::Disk(nth));
                }
                if proposes && round == proposal {
                    self.step(Mover::Proposer(nth));
                }
            }
        }
        self.mail.retain(|link, _| !stage.cuts(link));
    }

    /// On each link that is `open`, by its sender, that one's life, and its receiver.
    fn deliver_all(&mut self, open: impl Fn(&Game, usize, u64, usize) -> bool) {
        let is_open =
            |link: &Mover| matches!(*link, Mover::Link { from, life, to, .. } if open(self, from, life, to));
        let links = self.mail.iter().filter(|(link, _)| is_open(link));
        let due: Vec<_> =
            links.flat_map(|(&link, messages)| std::iter::repeat_n(link, messages.len())).collect();
        due.into_iter().for_each(|link| _ = self.step(link));
    }
}
