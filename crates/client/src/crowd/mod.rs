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

/// Enough for the longest delay, and for one from before the tick that is drawn.
const KEPT_SHOWINGS: usize = 5;
/// While the whole stream stands still, as when a gate has failed, the crowd stays for this long.
const STALE_TICKS: u64 = 8 * SLICES;
/// A slice has been given up once another has had this many showings since its last.
const PASSED_OVER: usize = 2;
/// It is then drawn for only so long after that showing. Walkers who are guessed at for longer are over a metre out.
const GUESSED_TICKS: u64 = 20;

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
                showings.retain(|old| old.tick() + STALE_TICKS > slice.tick);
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
        let passed = self
            .showings
            .iter()
            .filter_map(|it| it.iter().nth_back(PASSED_OVER - 1).map(Showing::tick))
            .max();
        let showings = self.showings.iter().filter_map(move |showings| {
            // Nothing says how they came to where the first showing has them.
            let last = showings.back().filter(|_| showings[0].tick().0 as f64 <= tick)?;
            let stays_for = if Some(last.tick()) < passed { GUESSED_TICKS } else { STALE_TICKS };
            let next = showings.iter().find(|showing| showing.tick().0 as f64 >= tick);
            next.or((tick < (last.tick() + stays_for).0 as f64).then_some(last))
        });
        showings.flat_map(move |showing| showing.at(tick))
    }

    /// The last showing of each slice, as it was sent, with the fine bytes that came for its members.
    pub fn latest(&self) -> impl Iterator<Item = (&Slice, &[(usize, Fine)])> {
        self.showings.iter().filter_map(|showings| showings.back().map(Showing::as_sent))
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::{Code, CrowdEncoder, Record, View};
    use quayside_world::{BodyId, Tick};

    use super::*;

    #[test]
    fn a_slice_that_is_given_up_is_not_guessed_at_for_long_but_a_stream_that_stops_stays() {
        let everyone =
            Vec::from_iter((1..=30).map(|id| Record::new(View { body: BodyId(id), ..View::default() })));
        let (mut encoder, mut crowd) = (CrowdEncoder::default(), WholeCrowd::default());
        for tick in (1..=155).map(Tick) {
            if let Some(coded) = encoder.encode(tick, everyone.iter()).filter(|_| tick != Tick(150)) {
                let slice = Slice::decode(tick, coded.district(0).bytes(Code::Key), None).unwrap();
                crowd.showings[FarView::slice_of_tick(tick)].push_back(Showing::new(slice, None));
            }
        }
        assert_eq!([139.0, 140.0, 250.0].map(|tick| crowd.at(tick).count()), [30, 29, 29]);
    }
}
