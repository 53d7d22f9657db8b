//! Every body in the venue, as a player can draw it. Each is shown once a second, so they are drawn a little in the past,
//! on their way from one showing to the next.
//!
//! Packets become slices in `decoder`, slices become [`Showing`]s in `trace`, and a [`Drawing`] samples those at any moment.

mod clips;
mod decoder;
mod drawing;
mod showing;
#[cfg(test)]
mod tests;
mod trace;

use std::time::Duration;

use quayside_wire::{CrowdPacket, FarView, Fine, Holdings, SLICES, Slice};

pub use self::clips::ClipDecoder;
use self::decoder::{CrowdDecoder, Decoded};
pub use self::drawing::Drawing;
pub use self::showing::{Figure, Run, Sample, Showing, Track};
pub(crate) use self::showing::{JUMP_METRES, JUMP_TICKS};
use self::trace::Trace;

/// While the whole stream stands still, as when a gate has failed, the crowd stays for this long.
const STALE_TICKS: u64 = 8 * SLICES;

#[derive(Debug, Default)]
pub struct WholeCrowd {
    decoder: CrowdDecoder,
    /// By slice.
    traces: [Option<Trace>; SLICES as usize],
    drawing: Drawing,
}

impl WholeCrowd {
    /// How far in the past to draw, so that a piece which was lost once is still in time. From over 300 ms away that would be older than
    /// is promised. A longer path does allow for more, but it may have become short again before any round trip shows that.
    pub fn delay(round_trip: Duration) -> Duration {
        const PERIOD_FINALITY_AND_QUEUE: Duration = Duration::from_millis(1_600);
        const LONGEST: Duration = Duration::from_millis(2_450);
        let if_none_is_lost = PERIOD_FINALITY_AND_QUEUE + round_trip / 2;
        (if_none_is_lost + round_trip).min(LONGEST).max(if_none_is_lost)
    }

    pub fn receive(&mut self, packet: CrowdPacket) {
        self.decoder.receive(packet, |decoded| {
            let (Decoded::Slice(slice) | Decoded::Fine(slice, _) | Decoded::Bends(slice, _)) = decoded;
            let held = &mut self.traces[FarView::slice_of_tick(slice.tick)];
            match decoded {
                Decoded::Slice(_) => *held = Some(Trace::new(slice.clone(), held.as_ref())),
                Decoded::Fine(_, fines) => held.iter_mut().for_each(|it| it.refine(fines.to_vec())),
                Decoded::Bends(_, bends) => held.iter_mut().for_each(|it| it.bend(bends)),
            }
            held.iter().for_each(|it| self.drawing.add(it.showing.clone()));
        });
    }

    pub fn holdings(&self) -> Holdings {
        self.decoder.holdings()
    }

    /// Everyone, at a tick that need not be whole.
    pub fn at(&self, tick: f64) -> impl Iterator<Item = Figure> {
        self.drawing.figures(tick)
    }

    /// The showings that have come or become finer, for a [`Drawing`] elsewhere. This crowd then no longer draws them.
    pub fn take_showings(&mut self) -> impl Iterator<Item = Showing> {
        self.drawing.drain()
    }

    /// The last showing of each slice, as it was sent, with the fine bytes that came for its members.
    pub fn latest(&self) -> impl Iterator<Item = (&Slice, &[(usize, Fine)])> {
        self.traces.iter().flatten().map(|it| (&it.slice, &it.fines[..]))
    }
}
