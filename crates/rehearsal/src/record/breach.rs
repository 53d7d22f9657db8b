//! Broken promises that the bots can see for themselves.

use std::collections::BTreeMap;

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BreachKind {
    /// An input was accepted at another tick than its stamp.
    AcceptedAtOtherTick,
    /// "Too old to tell" came within 60 s of an honest input's making.
    ForgottenTooSoon,
    /// One input got two different answers.
    AnswerChanged,
    /// An input that was never sent was accepted.
    AcceptedUnsent,
    /// Two players were sent different final views of one body in one tick.
    FinalViewsDiffer,
    DigestsDiffer,
    /// A player who had not left came back, and was given another body.
    BodyLost,
    /// A player who had asked to leave was given another body.
    BodyUnasked,
    /// A player who had a body was turned away, or an honest one was thrown out.
    ThrownOut,
    /// A forged ticket was let in.
    ForgeryAdmitted,
    /// A gate sent something that is not in the protocol.
    Unreadable,
}

impl BreachKind {
    /// The number of the promise that it breaks.
    pub fn promise(self) -> u8 {
        match self {
            BreachKind::AcceptedAtOtherTick | BreachKind::ForgottenTooSoon => 2,
            BreachKind::AnswerChanged => 3,
            BreachKind::FinalViewsDiffer | BreachKind::DigestsDiffer | BreachKind::Unreadable => 5,
            BreachKind::BodyLost | BreachKind::BodyUnasked => 6,
            BreachKind::ThrownOut => 9,
            BreachKind::AcceptedUnsent | BreachKind::ForgeryAdmitted => 11,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Breach {
    pub kind: BreachKind,
    pub at: Time,
    pub detail: String,
}

/// All are counted, and the first few of each kind described.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breaches {
    pub counts: BTreeMap<BreachKind, u64>,
    pub examples: Vec<Breach>,
}

impl Breaches {
    const EXAMPLES_OF_A_KIND: u64 = 10;

    pub fn note(&mut self, kind: BreachKind, at: Time, detail: impl FnOnce() -> String) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= Breaches::EXAMPLES_OF_A_KIND {
            self.examples.push(Breach { kind, at, detail: detail() });
        }
    }

    pub fn join(&mut self, other: Breaches) {
        other.counts.into_iter().for_each(|(kind, count)| *self.counts.entry(kind).or_default() += count);
        self.examples.extend(other.examples);
    }
}
