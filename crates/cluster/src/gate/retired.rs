//! Sessions that have ended, and may still ask for the answers to their inputs (P3).

use std::collections::BTreeMap;

use quayside_wire::{Answer, Down, MAX_ANSWERS, Seat, Time};
use quayside_world::{BodyId, InputNumber};

use super::allowance::Allowance;
use super::line::{Outgoing, Outlet};
use crate::message::Epoch;

/// In seconds since the session was last heard.
const KEPT_FOR: u8 = 10;

#[derive(Debug, Default)]
pub struct Retired {
    sessions: BTreeMap<(BodyId, Epoch), Session>,
    /// Those that are owed answers.
    owed: BTreeMap<(BodyId, Epoch), Vec<(InputNumber, Answer)>>,
}

#[derive(Debug)]
struct Session {
    outlet: Outlet,
    seat: Seat,
    inputs: Allowance<60, 300>,
    silent: u8,
}

impl Retired {
    /// Its answers go to this seat from now on. A new seat earns it no new allowance.
    pub fn seat(&mut self, session: (BodyId, Epoch), outlet: Outlet, seat: Seat) {
        let inputs = self.sessions.remove(&session).map(|known| known.inputs).unwrap_or_default();
        self.sessions.insert(session, Session { outlet, seat, inputs, silent: 0 });
    }

    /// Whether one more of its inputs may be passed on to the log.
    pub fn may_ask(&mut self, now: Time, session: (BodyId, Epoch)) -> bool {
        self.sessions.get_mut(&session).is_some_and(|session| {
            session.silent = 0;
            session.inputs.take(now)
        })
    }

    pub fn owe(&mut self, session: (BodyId, Epoch), number: InputNumber, answer: Answer) {
        if self.sessions.contains_key(&session) {
            self.owed.entry(session).or_default().push((number, answer));
        }
    }

    pub fn send_answers(&mut self, outgoing: &mut Outgoing) {
        while let Some((session @ (body, _), answers)) = self.owed.pop_first() {
            let Session { outlet, seat, .. } = self.sessions[&session];
            for some in answers.chunks(MAX_ANSWERS) {
                outgoing.write(outlet, |out| Down::encode_answers(seat, body, some, out));
            }
        }
    }

    /// Called once a second.
    pub fn sweep(&mut self) {
        self.sessions.retain(|_, session| {
            session.silent += 1;
            session.silent <= KEPT_FOR
        });
    }
}
