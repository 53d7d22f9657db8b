//! What a seated player may ask of a gate (P11). It follows them from seat to seat.

use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::Time;

/// What a player has lately used. The bursts are for a line that has stalled, and lets go of all that it held.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlayerMeter {
    pub messages: TokenBucket<200, 400>,
    pub new_inputs: TokenBucket<60, 300>,
    /// Inputs that can only be refused, as after an outage. A player who uses all of the above must still get those answers.
    pub stale_inputs: TokenBucket<60, 300>,
    pub queries: TokenBucket<5, 10>,
    /// Final ticks that are sent again. Each is searched for outside the cache, and costs more than a whole frame.
    pub missed: TokenBucket<4, 128>,
    /// More of those, which would soon be forgotten. So a player can have all that a gate keeps, if their thread's share allows.
    pub nearly_forgotten: TokenBucket<1, 128>,
    /// About who is who.
    pub questions: TokenBucket<6, 10>,
    /// Their own cues, and of those the new ones. Each new one sends every gate news, even if it is refused.
    pub cues: TokenBucket<20, 20>,
    pub new_cues: TokenBucket<3, 10>,
}

impl PlayerMeter {
    /// Whether its buckets are full, so that it can be forgotten: a new meter would give its player no more.
    pub fn is_rested(&self, now: Time) -> bool {
        self.messages.is_full(now)
            && self.new_inputs.is_full(now)
            && self.stale_inputs.is_full(now)
            && self.queries.is_full(now)
            && self.missed.is_full(now)
            && self.nearly_forgotten.is_full(now)
            && self.questions.is_full(now)
            && self.cues.is_full(now)
            && self.new_cues.is_full(now)
    }
}
