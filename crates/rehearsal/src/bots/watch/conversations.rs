//! Which gates a player went on speaking to, and when (P6).

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

use crate::bots::prefetch::prefetch;
use crate::record::{Conversation, Silence};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Conversations {
    /// The last with each gate.
    open: Vec<Conversation>,
    ended: Vec<Conversation>,
}

impl Conversations {
    #[inline]
    pub fn note_packet(&mut self, now: Time, gate: u16) {
        let new = Conversation { gate, span: now..now };
        match self.open.iter_mut().find(|it| it.gate == gate) {
            Some(last) if now.since(last.span.end) < Silence::LEAST => last.span.end = now.max(last.span.end),
            Some(last) => self.ended.extend(Some(std::mem::replace(last, new)).filter(has_lasted)),
            None => self.open.push(new),
        }
    }

    pub fn prefetch(&self) {
        prefetch(&self.open[..]);
    }

    pub fn close(self) -> Vec<Conversation> {
        self.ended.into_iter().chain(self.open.into_iter().filter(has_lasted)).collect()
    }
}

fn has_lasted(Conversation { span, .. }: &Conversation) -> bool {
    span.end.since(span.start) >= Silence::LEAST
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_to_one_gate_do_not_fill_a_silence_towards_another() {
        let mut conversations = Conversations::default();
        for second in 0..=9 {
            conversations.note_packet(Time(second * 1_000_000), 0);
            if [0, 1, 2, 5, 7, 8, 9].contains(&second) {
                conversations.note_packet(Time(second * 1_000_000), 1);
            }
        }
        let in_seconds = |it: Conversation| (it.gate, it.span.start.0 / 1_000_000..it.span.end.0 / 1_000_000);
        let all = Vec::from_iter(conversations.close().into_iter().map(in_seconds));
        assert_eq!(all, [(1, 0..2), (0, 0..9), (1, 7..9)]);
    }
}
