//! Buffers of a few megabytes are filled in every tick, and read by other threads. This uses them again.

use std::sync::Arc;

use quayside_wire::Missed;

/// More than the frontends hold on to, unless one of them has stalled.
const MOST_KEPT: usize = Missed::REACH as usize + 8;

#[derive(Debug, Default)]
pub struct Pool<T>(Vec<Arc<T>>);

impl<T: Default> Pool<T> {
    /// Has `fill` overwrite a value that nobody is reading any more, or a new one.
    pub fn fill(&mut self, fill: impl FnOnce(&mut T)) -> Arc<T> {
        let free = self.0.iter_mut().position(|value| Arc::get_mut(value).is_some());
        let mut value = free.map_or_else(Arc::default, |nth| self.0.swap_remove(nth));
        fill(Arc::get_mut(&mut value).expect("nobody else has it"));
        if self.0.len() < MOST_KEPT {
            self.0.push(value.clone());
        }
        value
    }
}
