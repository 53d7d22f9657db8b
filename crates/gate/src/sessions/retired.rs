//! Sessions that have ended, and may still ask for the answers to their inputs (P3).

use std::collections::BTreeMap;

use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{Answer, Down, MAX_ANSWERS, PlayerId, Seat, Time};
use quayside_world::{BodyId, InputNumber, Tick};

use crate::connections::RETIRED_KEPT;
use crate::outgoing::{Outgoing, Outlet};

#[derive(Debug, Default)]
pub struct Retired {
    sessions: BTreeMap<(BodyId, Epoch), Session>,
    /// Those that are owed answers.
    owed: BTreeMap<(BodyId, Epoch), Vec<(InputNumber, Answer)>>,
    /// Where each input of a lost session came from, and how many seconds ago. All of a body's lost sessions have one epoch.
    askers: BTreeMap<(BodyId, InputNumber), (Outlet, Seat, u8)>,
    owed_to_askers: Vec<(Outlet, Seat, BodyId, (InputNumber, Answer))>,
    /// By player, as one ticket can end ten sessions a second.
    allowances: BTreeMap<PlayerId, TokenBucket<60, 300>>,
}

#[derive(Debug)]
struct Session {
    outlet: Outlet,
    seat: Seat,
    player: PlayerId,
    /// In seconds since it last asked in vain, within its allowance.
    silent: u8,
    /// From then on, asking does not keep it. Otherwise a banned player could stay for ever.
    is_answered: bool,
    /// To a restore. What the log does not have of it may have been accepted all the same.
    is_lost: bool,
}

impl Retired {
    /// Its answers go to this seat from now on.
    pub fn seat(
        &mut self,
        session: (BodyId, Epoch),
        player: PlayerId,
        outlet: Outlet,
        seat: Seat,
        is_lost: bool,
    ) {
        self.sessions
            .insert(session, Session { outlet, seat, player, silent: 0, is_answered: false, is_lost });
    }

    /// Whether one more of its inputs may be passed on to the log.
    pub fn may_ask(&mut self, now: Time, session: (BodyId, Epoch)) -> bool {
        let Some(session) = self.sessions.get_mut(&session) else { return false };
        let is_paid = self.allowances.entry(session.player).or_default().take(now);
        if is_paid && !session.is_answered {
            session.silent = 0;
        }
        is_paid
    }

    /// Whether the log has yet to answer any of the inputs that it has asked about.
    pub fn is_unanswered(&self, session: (BodyId, Epoch)) -> bool {
        self.sessions.get(&session).is_some_and(|it| !it.is_answered)
    }

    /// One of its inputs has been passed on to the log.
    pub fn asks(&mut self, session: (BodyId, Epoch), number: InputNumber, (outlet, seat): (Outlet, Seat)) {
        if self.is_lost(session) {
            self.askers.insert((session.0, number), (outlet, seat, 0));
        }
    }

    pub fn is_lost(&self, session: (BodyId, Epoch)) -> bool {
        self.sessions.get(&session).is_some_and(|it| it.is_lost)
    }

    /// A lost session's number may have been another's too. An input is accepted for the tick that it is `stamped` with,
    /// and no two generations have the same ticks, so that tells whose answer this is.
    pub fn owe(&mut self, session: (BodyId, Epoch), (number, stamped): (InputNumber, Tick), answer: Answer) {
        self.sessions.entry(session).and_modify(|it| it.is_answered = true);
        if !self.is_lost(session) {
            if self.sessions.contains_key(&session) {
                self.owed.entry(session).or_default().push((number, answer));
            }
        } else if let Some((outlet, seat, _)) = self.askers.remove(&(session.0, number)) {
            let answer = if answer == Answer::Accepted(stamped) { answer } else { Answer::TooOldToTell };
            self.owed_to_askers.push((outlet, seat, session.0, (number, answer)));
        }
    }

    pub fn send_answers(&mut self, outgoing: &mut Outgoing) {
        for (outlet, seat, body, answer) in self.owed_to_askers.drain(..) {
            outgoing.write(outlet, |out| Down::encode_answers(seat, body, &[answer], out));
        }
        while let Some((session @ (body, _), answers)) = self.owed.pop_first() {
            let Session { outlet, seat, .. } = self.sessions[&session];
            for some in answers.chunks(MAX_ANSWERS) {
                outgoing.write(outlet, |out| Down::encode_answers(seat, body, some, out));
            }
        }
    }

    /// Called once a second.
    pub fn sweep(&mut self, now: Time) {
        self.allowances.retain(|_, allowance| !allowance.is_full(now));
        self.askers.retain(|_, (.., age)| {
            *age += 1;
            *age <= RETIRED_KEPT
        });
        self.sessions.retain(|_, session| {
            session.silent += 1;
            session.silent <= RETIRED_KEPT
        });
    }
}
