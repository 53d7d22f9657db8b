//! How much one gate may have logged for one body. Gates hold their players to a rate, but a gate's key may be stolen.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::prefetch::prefetch;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::Time;
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

/// Twice what a gate lets a player send. Each gate has its own, so that one cannot use up another's.
type Quota = TokenBucket<120, 600>;

const TIDY_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Quotas {
    quotas: FxHashMap<(Address, BodyId), Quota>,
    next_tidy: Time,
}

impl Quotas {
    /// Whether so many more inputs may be decided. One that may not has no answer, and its gate sends it again.
    pub fn take(&mut self, now: Time, gate: Address, body: BodyId, inputs: usize) -> bool {
        self.quotas.entry((gate, body)).or_default().take_many(now, inputs)
    }

    /// Fetches these quotas into the cache side by side, where [`Quotas::take`] would wait for each in turn.
    pub fn prefetch(&self, gate: Address, bodies: impl Iterator<Item = BodyId>) {
        bodies.filter_map(|body| self.quotas.get(&(gate, body))).for_each(prefetch);
    }

    pub fn tidy(&mut self, now: Time) {
        if now >= self.next_tidy {
            self.next_tidy = now + TIDY_EVERY;
            self.quotas.retain(|_, quota| !quota.is_full(now));
        }
    }
}
