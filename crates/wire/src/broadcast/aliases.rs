//! Anyone in the venue can ask whose a body's number is, and a page picks build and clothes by it. So a broadcast has others.

use quayside_world::BodyId;

use crate::Numbering;

/// Numbers are shuffled within blocks of this many. Each doubling would cost a key one more bit for each body.
const BLOCK: u32 = 1 << 18;

/// A secret shuffle of bodies' numbers, the same for a world's whole life.
pub struct Aliases(Vec<u32>);

impl Aliases {
    pub fn new(numbering: &Numbering) -> Aliases {
        let mut order = Vec::from_iter(0..BLOCK);
        order.sort_by_cached_key(|&nth| numbering.secret_rank(nth));
        Aliases(order)
    }

    /// Never 0, which is nobody's number.
    pub fn of(&self, body: BodyId) -> BodyId {
        let nth = body.0.wrapping_sub(1);
        BodyId((nth - nth % BLOCK + self.0[(nth % BLOCK) as usize]).saturating_add(1))
    }
}
