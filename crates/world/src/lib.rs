//! The rules of the world, without I/O.
//!
//! A tick has two halves. First the crowd *moves* ([`Solver::advance`]): that reads neighbours, and no
//! input. Then bodies join and leave, and each *acts* on its own inputs ([`Body::act`]): that reads no
//! neighbour. So the costly half can be done before the tick's inputs are sealed, and a halo needs
//! no inputs.

mod digest;
mod ids;
mod input;
mod space;
mod venue;

pub use digest::{Digest, Roster, StateSum};
pub use ids::{BodyId, TICKS_PER_SECOND, Tick};
pub use input::{Input, InputNumber, Intent, Stance};
pub use space::{Bounds, Place, UNITS_PER_METRE, metres, units};
pub use venue::{Block, Venue};
