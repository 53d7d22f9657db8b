//! Draws whole scenes, in each of which one thing changes and then everything that can happen does. That reaches
//! faults which need several recoveries to run to their end, each out of some replica's sight, with no election between.

use super::game::{Game, Mover};
use crate::tests::ms;

#[derive(Default)]
struct Stage {
    /// By replica. Messages between the two sides are lost.
    sides: Vec<bool>,
    /// Most of what happens, happens to this replica.
    victim: usize,
    /// Messages to it wait.
    is_deaf: bool,
    /// This replica's writes do not end until it has restarted.
    stalled: Option<usize>,
    /// Followers' clocks run too, so there may be elections.
    has_elections: bool,
    has_proposals: bool,
}

impl Stage {
    fn cuts(&self, link: &Mover) -> bool {
        matches!(*link, Mover::Link { from, to, .. } if self.sides[from] != self.sides[to])
    }
}

impl Game {
    pub fn stage_scenes(&mut self) {
        let (all, is_split) = (self.nodes.len(), self.rng.bool());
        // So that every replica begins with the same log.
        self.play_out(&Stage { sides: vec![false; all], ..Stage::default() });
        let leader = self.nodes.iter().position(|node| node.log.term_led().is_some());
        let mut stage = Stage {
            sides: (0..all).map(|nth| is_split && Some(nth) == leader).collect(),
            victim: self.rng.usize(..all),
            is_deaf: false,
            stalled: leader.filter(|_| !is_split && self.rng.bool()),
            has_elections: self.rng.u8(..4) == 0,
            has_proposals: true,
        };
        for _ in 0..self.rng.u8(3..9) {
            match is_split {
                true => self.cross_over(&mut stage),
                false => self.haunt(&mut stage),
            }
            self.play_out(&stage);
        }
        stage.sides[self.rng.usize(..all)] ^= true;
        self.play_out(&stage);
    }

    /// The leader of five, with what one follower has promised it, outlives a power cut of all the others, who give it up. Then
    /// they come over to it one by one.
    pub fn stage_power_cuts(&mut self) {
        let mut stage = Stage { sides: vec![false; 5], has_elections: true, ..Stage::default() };
        for _ in 0..self.rng.u8(1..4) {
            stage.sides.fill(false);
            self.given_up = None;
            self.must_go_on(1, |_| true, "between two power cuts");
            self.play_out(&stage);
            let Some(leader) = self.nodes.iter().position(|node| node.log.term_led().is_some()) else {
                return;
            };
            stage.victim = (leader + self.rng.usize(1..5)) % 5;
            [leader, stage.victim].into_iter().for_each(|nth| stage.sides[nth] = true);
            self.step(Mover::Proposer(leader));
            self.play_out(&Stage { sides: stage.sides.clone(), ..Stage::default() });

            (self.given_up, stage.sides[stage.victim]) = (Some(leader), false);
            for nth in (0..5).filter(|&nth| nth != leader) {
                let nonce = self.rng.u64(..);
                self.restart(nth, nth == stage.victim, nonce);
            }
            for _ in 0..self.rng.u8(2..5) {
                self.play_out(&Stage { sides: stage.sides.clone(), ..Stage::default() });
                stage.sides[(leader + self.rng.usize(1..5)) % 5] ^= true;
            }
        }
    }

    /// The leader is apart from the rest, and the victim goes to and fro.
    fn cross_over(&mut self, stage: &mut Stage) {
        let mover = if self.rng.u8(..8) > 0 { stage.victim } else { self.rng.usize(..self.nodes.len()) };
        stage.sides[mover] ^= true;
        trace!(self, "the sides are {:?}", stage.sides);
        if self.rng.u8(..3) > 0 {
            let ages = self.rng.bool();
            self.restart_in_scene(stage, mover, ages);
        }
    }

    /// Replicas restart, and what their earlier lives said arrives long after.
    fn haunt(&mut self, stage: &mut Stage) {
        let (all, victim) = (self.nodes.len(), stage.victim);
        match self.rng.u8(..3) {
            0 => {
                let ages = self.rng.u8(..4) == 0;
                self.restart_in_scene(stage, victim, ages);
                stage.is_deaf = self.rng.bool();
            }
            1 => {
                let others = (0..all).filter(|&nth| nth != victim);
                let aged = self.rng.choice(others.clone().collect::<Vec<_>>());
                others.for_each(|nth| self.restart_in_scene(stage, nth, Some(nth) == aged));
                stage.is_deaf = false;
            }
            _ => {
                trace!(self, "the dead are heard");
                self.deliver_all(|game, from, life, _| game.nodes[from].life != life);
                self.step(Mover::Disk(victim));
            }
        }
    }

    /// Mostly with a lower nonce than any before it, so that the dead outrank the living.
    fn restart_in_scene(&mut self, stage: &mut Stage, nth: usize, ages: bool) {
        if stage.stalled.take_if(|stalled| *stalled == nth).is_some() {
            self.nodes[nth].jobs.clear();
        }
        let life = self.nodes[nth].life;
        let is_lower = self.rng.f64() < if nth == stage.victim && life == 1 { 0.5 } else { 0.9 };
        let nonce = if is_lower { 1000 - life } else { u64::MAX - 1000 + life };
        self.restart(nth, ages, nonce);
    }

    fn play_out(&mut self, stage: &Stage) {
        let proposes = stage.has_proposals && self.rng.u8(..4) > 0;
        let (first_heartbeat, proposal) = (self.rng.u8(..5), self.rng.u8(..6));
        for round in 0..10 {
            self.mail.retain(|link, _| !stage.cuts(link));
            self.deliver_all(|game, from, life, to| {
                game.nodes[from].life == life && !(stage.is_deaf && to == stage.victim)
            });
            for nth in 0..self.nodes.len() {
                let node = &mut self.nodes[nth];
                if stage.has_elections || (node.log.term_led().is_some() && round % 5 == first_heartbeat) {
                    node.now = node.now + ms(10);
                    self.step(Mover::Wake(nth));
                }
                if Some(nth) != stage.stalled && !self.nodes[nth].jobs.is_empty() {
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
