//! The whole crowd as a broadcast has it.

use quayside_wire::broadcast::Clip;
use quayside_wire::{FarView, Fine, Malformed, SLICES, Slice};

use super::showing::Showing;
use super::trace::Trace;

/// Decodes the showings of consecutive clips.
#[derive(Debug, Default)]
pub struct ClipDecoder {
    traces: [Option<Trace>; SLICES as usize],
}

impl ClipDecoder {
    /// Fails if a showing is damaged, or does not follow that of the last clip.
    pub fn showings(&mut self, clip: &Clip) -> Result<Vec<Showing>, Malformed> {
        let mut showings = Vec::new();
        for coded in &clip.showings {
            let held = &mut self.traces[FarView::slice_of_tick(coded.tick)];
            let slice = Slice::decode(coded.tick, &coded.piece, held.as_ref().map(|it| &it.slice))
                .map_err(|_| Malformed("one of its showings does not decode"))?;
            let mut trace = Trace::new(slice, held.as_ref().filter(|it| it.slice.tick < coded.tick));
            if coded.fine.len() == trace.slice.members.len() {
                trace.refine(coded.fine.iter().copied().map(Fine).enumerate().collect());
            }
            showings.push(held.insert(trace).showing.clone());
        }
        Ok(showings)
    }
}
