//! Holds the cheap bots against the control, which takes none of their short cuts.

use serde::{Deserialize, Serialize};

use super::Samples;

/// The control's median may be this many standard errors from the others'. Chance does that once in 16,000 times.
const STANDARD_ERRORS: f64 = 4.0;
/// And beyond that by this share of a count of packets,
const PACKETS_SLACK: f64 = 0.05;
/// or by this much of a delay, which has in it how soon each kind's threads get round to reading.
const DELAY_SLACK_MS: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BotKind {
    /// On our own QUIC, with acknowledgements sent in bulk. Its session is told only what it needs of each frame, once a tick.
    Lean,
    /// On quinn, with each packet sent by itself. Its session is given every message whole, when it arrives.
    Control,
}

/// One sample of each figure for each honest player with a WebTransport connection of their own: their mean after
/// the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Means {
    /// QUIC packets a second, on the connections to their gate and its partner.
    pub packets_sent: Samples,
    pub packets_received: Samples,
    pub ack_extra_ms: Samples,
    pub provisional_age_ms: Samples,
    pub final_age_ms: Samples,
}

impl Means {
    pub fn join(&mut self, other: &Means) {
        self.packets_sent.join(&other.packets_sent);
        self.packets_received.join(&other.packets_received);
        self.ack_extra_ms.join(&other.ack_extra_ms);
        self.provisional_age_ms.join(&other.provisional_age_ms);
        self.final_age_ms.join(&other.final_age_ms);
    }

    /// Each figure with its name, and by how much of its value and how much more the kinds may differ.
    fn figures(&self) -> [(&'static str, &Samples, (f64, f64)); 5] {
        let (packets, delay) = ((PACKETS_SLACK, 0.0), (0.0, DELAY_SLACK_MS));
        [
            ("packets sent a second", &self.packets_sent, packets),
            ("packets received a second", &self.packets_received, packets),
            ("ms to an acknowledgement", &self.ack_extra_ms, delay),
            ("ms of provisional age", &self.provisional_age_ms, delay),
            ("ms of final age", &self.final_age_ms, delay),
        ]
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    pub lean: Means,
    pub control: Means,
}

impl Census {
    pub fn of(&mut self, kind: BotKind) -> &mut Means {
        match kind {
            BotKind::Lean => &mut self.lean,
            BotKind::Control => &mut self.control,
        }
    }

    pub fn join(&mut self, other: &Census) {
        self.lean.join(&other.lean);
        self.control.join(&other.control);
    }

    /// Why the run is void, if the kinds differ.
    ///
    /// This is a sign test, so it holds for any mix of crowds and faults. If the control's n players are like the rest,
    /// their median is at the rest's 50th percentile, with a standard error of 50 / √n points. Sixteen or fewer tell nothing.
    pub fn differences(&self) -> impl Iterator<Item = String> {
        let both = self.lean.figures().into_iter().zip(self.control.figures());
        both.filter_map(|((name, lean, (share, more)), (_, control, _))| {
            let doubt =
                Some(STANDARD_ERRORS * 0.5 / (control.count() as f64).sqrt()).filter(|&it| it < 0.5)?;
            let (least, usual, most) =
                (lean.quantile(0.5 - doubt)?, lean.quantile(0.5)?, lean.quantile(0.5 + doubt)?);
            let median = control.quantile(0.5)?;
            let is_alike = (least * (1.0 - share) - more..=most * (1.0 + share) + more).contains(&median);
            (!is_alike).then(|| {
                format!("the bots differ from their control: {usual:.1} {name}, against {median:.1}")
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two crowds, of which one sends far more.
    fn means(players: usize, scale: f64, later_ms: f64, rng: &mut fastrand::Rng) -> Means {
        let packets =
            (0..players).map(|_| scale * (if rng.f64() < 0.3 { 60.0 } else { 42.0 } + 4.0 * rng.f64()));
        let packets_sent = packets.collect();
        let ack_extra_ms = (0..players).map(|_| later_ms + 20.0 + 5.0 * rng.f64()).collect();
        Means { packets_sent, ack_extra_ms, ..Means::default() }
    }

    #[test]
    fn bots_that_send_less_or_hear_later_than_their_control_void_a_run_and_chance_does_not() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut differences = |players: usize, scale, later_ms| {
            let lean = means(players, scale, later_ms, &mut rng);
            Census { lean, control: means(players / 50, 1.0, 0.0, &mut rng) }.differences().count()
        };
        assert!((0..4_000).step_by(20).all(|players| differences(players, 1.0, 0.0) == 0));
        assert_eq!([0.88, 0.98, 1.15].map(|scale| differences(10_000, scale, 0.0)), [1, 0, 1]);
        assert_eq!([-8.0, 3.0, 8.0].map(|later_ms| differences(10_000, 1.0, later_ms)), [1, 0, 1]);
    }
}
