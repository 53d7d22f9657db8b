//! Draws one step at a time: one message arrives, one write ends, one replica's clock moves. Each of those has its
//! own speed, which may be a thousandth of another's, and a link outlives its sender.

use quayside_cluster::protocol::address::ReplicaId;

use super::game::{Game, Mover};

impl Game {
    pub fn scramble(&mut self) {
        let all = self.nodes.len();
        let mut any = |chances: &[f64]| *self.rng.choice(chances).unwrap();
        let (faults, changes) = (any(&[0.02, 0.05, 0.15]) * 3.0 / all as f64, any(&[0.0, 0.01, 0.05]));
        (self.slowness, self.mischief) = (any(&[0.1, 0.3, 0.5]), any(&[0.0, 0.0, 0.05, 0.3]));
        let (clocks, ages) = (any(&[0.03, 0.1, 0.5]), any(&[0.3, 0.7]));
        // The chance of a fault is greatest just after another, and just after a promise.
        let mut heat = 1.0;
        for _ in 0..60 * all * all {
            if self.rng.f64() < changes {
                let some = self.rng.f64();
                self.speeds.retain(|_, _| self.rng.f64() < some);
            }
            let victim = self.rng.usize(..all);
            if self.evicts && self.rng.f64() < faults {
                let node = &mut self.nodes[(victim + self.rng.usize(1..all)) % all];
                node.log.evict(node.now, ReplicaId(victim as u8));
            }
            if self.rng.f64() < faults * heat {
                let (ages, fills) = (self.rng.f64() < ages, self.rng.u8(..16) == 0);
                let nonce = self.rng.u64(..);
                self.restart(victim, ages, nonce);
                self.nodes[victim].disk.full = fills;
                heat = self.rng.choice([0.1, 1.0, 8.0]).unwrap();
            } else {
                let mover = self.draw(clocks);
                heat = if self.step(mover) { 2.0 } else { heat.min(1.0) };
            }
        }
    }

    fn draw(&mut self, clocks: f64) -> Mover {
        let mut movers: Vec<_> = self.mail.keys().map(|&link| (link, 1.0)).collect();
        for (nth, node) in self.nodes.iter().enumerate() {
            movers.push((Mover::Clock(nth), clocks));
            movers.extend((!node.jobs.is_empty()).then_some((Mover::Disk(nth), 1.0)));
            movers.extend(node.log.may_propose().then_some((Mover::Proposer(nth), 0.2)));
        }
        for (mover, weight) in &mut movers {
            *weight *= *self.speeds.entry(*mover).or_insert_with(|| match self.rng.f64() < self.slowness {
                true => self.rng.choice([0.05, 0.001]).unwrap(),
                false => 1.0,
            });
        }
        let mut left = self.rng.f64() * movers.iter().map(|(_, weight)| weight).sum::<f64>();
        let is_drawn = |&&(_, weight): &&(Mover, f64)| {
            left -= weight;
            left <= 0.0
        };
        movers.iter().find(is_drawn).unwrap_or(&movers[0]).0
    }
}
