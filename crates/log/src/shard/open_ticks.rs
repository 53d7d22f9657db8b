//! What each open tick still has room for.
//!
//! A show's rules hear only a body's first word in a tick, so a second must not be accepted. And every tick must fit the
//! messages and files that carry it, so one that is crowded takes no more from those who have crowded it.

use std::collections::BTreeMap;

use quayside_world::{BodyId, Input, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

/// A tick is crowded once it has this many inputs, over all shards. That is six times what a full house sends at its peak.
const CROWDED_FROM: usize = 1 << 18;
/// It then accepts an input only from a body that has fewer than this in it. Players act about once in a tick.
const SHARE_OF_A_BODY: u32 = 4;

#[derive(Debug)]
pub struct OpenTicks {
    crowded_from: usize,
    ticks: BTreeMap<Tick, OpenTick>,
}

#[derive(Debug, Default)]
struct OpenTick {
    have_words: FxHashSet<BodyId>,
    /// The body of each input, until it is crowded. Only then are they counted, which costs more.
    senders: Vec<BodyId>,
    counts: FxHashMap<BodyId, u32>,
}

impl OpenTicks {
    /// For one of so many shards.
    pub fn with(shards: u8, accepted: impl Iterator<Item = (Tick, Input)>) -> OpenTicks {
        let mut open = OpenTicks { crowded_from: CROWDED_FROM / usize::from(shards), ticks: BTreeMap::new() };
        for (tick, input) in accepted {
            let tick = open.ticks.entry(tick).or_default();
            tick.senders.push(input.body);
            tick.have_words.extend((input.intent.word() != 0).then_some(input.body));
        }
        open
    }

    /// Whether the input may be accepted, which it is then taken to be.
    #[inline]
    pub fn admit(&mut self, tick: Tick, Input { body, intent, .. }: Input) -> bool {
        let tick = self.ticks.entry(tick).or_default();
        if tick.senders.len() >= self.crowded_from {
            std::mem::take(&mut tick.senders)
                .into_iter()
                .for_each(|it| *tick.counts.entry(it).or_default() += 1);
        }
        let is_crowded = !tick.counts.is_empty();
        let has_room = !is_crowded || tick.counts.get(&body).is_none_or(|&count| count < SHARE_OF_A_BODY);
        let admits = has_room && (intent.word() == 0 || tick.have_words.insert(body));
        match (admits, is_crowded) {
            (true, true) => *tick.counts.entry(body).or_default() += 1,
            (true, false) => tick.senders.push(body),
            (false, _) => {}
        }
        admits
    }

    pub fn forget_through(&mut self, sealed: Tick) {
        self.ticks.retain(|&tick, _| tick > sealed);
    }
}

#[cfg(test)]
mod tests {
    use quayside_world::{InputNumber, Intent};

    use super::*;

    #[test]
    fn a_crowded_tick_refuses_only_those_who_crowd_it_also_under_the_next_leader() {
        let input = |body| Input { body: BodyId(body), number: InputNumber(1), intent: Intent::default() };
        for shards in [1, 64] {
            let (mut open, tick) = (OpenTicks::with(shards, std::iter::empty()), Tick(9));
            let bursts =
                (0..3900 / u32::from(shards)).cycle().take(3900 * 300 / usize::from(shards)).map(input);
            let accepted = Vec::from_iter(bursts.filter(|&it| open.admit(tick, it)).map(|it| (tick, it)));
            assert_eq!(accepted.len() * usize::from(shards), CROWDED_FROM);
            for mut open in [open, OpenTicks::with(shards, accepted.into_iter())] {
                assert!(!open.admit(tick, input(0)) && open.admit(tick.next(), input(0)));
                assert_eq!([(); 5].map(|()| open.admit(tick, input(5000))), [true, true, true, true, false]);
            }
        }
    }
}
