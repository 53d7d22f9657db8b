//! The newest sample of each stream, for a game that asks in each frame.

use std::time::{Duration, Instant};

use quayside_wire::{MAX_SAMPLE_BYTES, MAX_STREAMS};
use quayside_world::BodyId;

use crate::types::Sample;

/// Nothing says that a stream has ended. It is just silent for so long.
const SILENT_AFTER: Duration = Duration::from_secs(1);

/// Each with when it came.
#[derive(Clone, Default)]
pub struct Samples(Vec<(quayside_wire::Sample, Instant)>);

impl Samples {
    pub fn hear(&mut self, now: Instant, sample: quayside_wire::Sample) {
        self.0.retain(|(it, came)| it.body != sample.body && now < *came + SILENT_AFTER);
        self.0.drain(..self.0.len().saturating_sub(MAX_STREAMS));
        self.0.push((sample, now));
    }

    pub fn copy_into(&self, now: Instant, copy: &mut Samples) {
        copy.0.clear();
        copy.0.extend(self.0.iter().filter(|(_, came)| now < *came + SILENT_AFTER).cloned());
    }

    pub fn of(&self, body: BodyId) -> Option<Sample> {
        let (it, _) = self.0.iter().find(|(it, _)| it.body == body)?;
        let mut bytes = [0; MAX_SAMPLE_BYTES];
        bytes[..it.bytes.len()].copy_from_slice(&it.bytes);
        Some(Sample { tick: it.tick.0, body: body.0, length: it.bytes.len() as u32, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stream_of_the_last_second_has_its_sample() {
        let (mut samples, now) = (Samples::default(), Instant::now());
        for body in (1..=300).map(BodyId) {
            samples.hear(now, quayside_wire::Sample { body, tick: Default::default(), bytes: [7].into() });
        }
        assert!((1..=300).all(|body| samples.of(BodyId(body)).is_some()));
    }
}
