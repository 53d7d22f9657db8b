//! What a body costs in processor time, by which lots are sized.
//!
//! It is time that was used, so a machine that is only kept from running does not make its bodies dearer. A host that takes a
//! core away without saying so spoils a few readings, which the median leaves out.

use std::collections::VecDeque;
use std::time::Duration;

/// A third of a second.
const READINGS: usize = 10;
/// The first few are of cold caches, and of memory that has yet to be mapped.
const LEAST_READINGS: usize = 5;

/// The last few times that some work took, each with the bodies that it was for.
#[derive(Debug, Default)]
pub struct Price(VecDeque<(Duration, usize)>);

impl Price {
    pub fn note(&mut self, used: Duration, bodies: usize) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(READINGS));
        self.0.push_back((used, bodies));
    }

    /// For all of so many bodies, by the last reading alone. A crowd can become twice as dear from one frame to the next.
    pub fn latest_for(&self, bodies: usize) -> Duration {
        self.0.back().map_or(Duration::ZERO, |&(used, then)| used * bodies as u32 / then.max(1) as u32)
    }

    /// For each of so many bodies. Some work is the same for any number, so only readings of about as many count.
    pub fn each_of(&self, bodies: usize) -> Option<Duration> {
        let alike = self.0.iter().filter(|&&(_, then)| then.max(bodies) < 2 * then.min(bodies));
        let mut prices = Vec::from_iter(alike.map(|&(used, then)| used / then as u32));
        prices.sort_unstable();
        (prices.len() >= LEAST_READINGS).then(|| prices[(prices.len() - 1) / 2])
    }
}

/// The price of a node's final lanes. All that its turns use is charged to the bodies that they step, tick by tick, so a lane that
/// is catching up costs no more for each.
#[derive(Debug, Default)]
pub struct StepPrice {
    price: Price,
    /// Since the last reading.
    used: Duration,
    stepped: usize,
    /// In all of its lanes.
    bodies: usize,
}

impl StepPrice {
    pub fn worked(&mut self, used: Duration) {
        self.used += used;
        if self.stepped >= self.bodies {
            let (used, stepped) = (std::mem::take(&mut self.used), std::mem::take(&mut self.stepped));
            self.price.note(used.mul_f64(self.bodies as f64 / stepped.max(1) as f64), self.bodies);
        }
    }

    pub fn stepped(&mut self, bodies: usize) {
        self.stepped += bodies;
    }

    pub fn holds(&mut self, bodies: usize) {
        self.bodies = bodies;
    }

    pub fn each(&self) -> Option<Duration> {
        self.price.each_of(self.bodies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const US: Duration = Duration::from_micros(1);

    #[test]
    fn passes_that_a_host_has_held_up_do_not_make_a_body_dearer() {
        let mut price = Price::default();
        (0..10).for_each(|nth| price.note(US * if nth % 2 == 0 { 2000 } else { 90_000 }, 1000));
        assert_eq!(price.each_of(1000), Some(2 * US));
    }

    #[test]
    fn a_lot_that_has_just_been_filled_is_not_priced_by_its_first_few_bodies() {
        let mut price = Price::default();
        (0..10).for_each(|_| price.note(200 * US, 10));
        assert_eq!([10, 3000].map(|bodies| price.each_of(bodies)), [Some(20 * US), None]);
    }

    #[test]
    fn a_lane_that_catches_up_has_the_price_of_one_that_keeps_up() {
        let price = |ticks_a_turn: u32| {
            let mut price = StepPrice::default();
            price.holds(1000);
            for _ in 0..10 {
                price.stepped(1000 * ticks_a_turn as usize);
                price.worked(1000 * US * ticks_a_turn);
            }
            price.each()
        };
        assert_eq!([1, 4].map(price), [Some(US); 2]);
    }
}
