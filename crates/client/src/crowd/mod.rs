//! Every body in the venue, as a player can draw it. Each is shown once a second, so they are drawn a little in the past,
//! on their way from one showing to the next.

mod decoder;
mod showing;

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{CrowdPacket, FarView, Fine, Holdings, SLICES, Slice};

use self::decoder::{CrowdDecoder, Decoded};
pub use self::showing::Figure;
use self::showing::Showing;

/// Enough for the longest delay, with the newest a second after the tick that is drawn.
const KEPT_SHOWINGS: usize = 4;
/// A slice that has not been shown for this long is no longer drawn.
const STALE_TICKS: f64 = 8.0 * SLICES as f64;

#[derive(Debug, Default)]
pub struct WholeCrowd {
    decoder: CrowdDecoder,
    /// By slice, oldest first.
    showings: [VecDeque<Showing>; SLICES as usize],
}

impl WholeCrowd {
    /// How far in the past to draw, so that a piece which was lost once is still in time.
    pub fn delay(round_trip: Duration) -> Duration {
        const PERIOD_FINALITY_AND_QUEUE: Duration = Duration::from_millis(1_600);
        const LONGEST: Duration = Duration::from_millis(2_450);
        // The round trip has its jitter in it, which is no delay beyond 300 ms.
        let beyond_300_ms = (round_trip / 2).saturating_sub(Duration::from_millis(360));
        (PERIOD_FINALITY_AND_QUEUE + round_trip * 3 / 2).min(LONGEST + beyond_300_ms)
    }

    pub fn receive(&mut self, packet: CrowdPacket) {
        self.decoder.receive(packet, |decoded| match decoded {
            Decoded::Slice(slice) => {
                let showings = &mut self.showings[FarView::slice_of_tick(slice.tick)];
                showings.push_back(Showing::new(slice.clone(), showings.back()));
                showings.drain(..showings.len().saturating_sub(KEPT_SHOWINGS));
            }
            Decoded::Fine(slice, fines) => {
                self.showings[FarView::slice_of_tick(slice.tick)]
                    .back_mut()
                    .into_iter()
                    .for_each(|it| it.refine(fines));
            }
        });
    }

    pub fn holdings(&self) -> Holdings {
        self.decoder.holdings()
    }

    /// Everyone, at a tick that need not be whole.
    pub fn at(&self, tick: f64) -> impl Iterator<Item = Figure> {
        let showings = self.showings.iter().filter_map(move |showings| {
            let next = showings.iter().find(|showing| showing.tick().0 as f64 >= tick);
            next.or(showings.back().filter(|last| tick < last.tick().0 as f64 + STALE_TICKS))
        });
        showings.flat_map(move |showing| showing.at(tick))
    }

    /// The last showing of each slice, as it was sent, with the fine bytes that came for its members.
    pub fn latest(&self) -> impl Iterator<Item = (&Slice, &[(usize, Fine)])> {
        self.showings.iter().filter_map(|showings| showings.back().map(Showing::as_sent))
    }
}
