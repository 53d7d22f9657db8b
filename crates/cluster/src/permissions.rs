//! What one part may say to another (P11).
//!
//! The mesh proves who sent a message. This decides whether they had any business to, before a part or its
//! clock sees it. Who may send what to whom is the table in [`crate::protocol::message`]. Here are the few rules that
//! depend on what a message holds. Gates face the public, so they are trusted least: what they ask is also
//! bounded in size and in rate.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::{GateId, Group};
use crate::protocol::control::Proposal;
use crate::protocol::message::{AskEndings, AskPeople, AskTime, Kind, Route, UntoldHellos};
use crate::token_bucket::TokenBucket;
use crate::{Address, Message};

/// How often a gate may put one kind of question to one part. A few bytes of it can draw a whole scene.
type Questions = TokenBucket<2_000, 256>;
/// How many players a gate may name to one part, in rolls, hellos and reports of whom it hears: five times a second
/// for each of 80,000, which is a few hundredths of a core.
type Names = TokenBucket<400_000, 100_000>;
/// No list in a gate's question is longer than this.
const MOST_ITEMS: usize = 1 << 16;
const LONGEST_ADDRESS: usize = 300;

/// Why a message was dropped, with its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("that part may not send this `{0}` here; its key may have been stolen")]
    Forbidden(&'static str),
    #[error("its `{0}` asks for more than any part needs; its key may have been stolen")]
    Excessive(&'static str),
    #[error("it sends `{0}` faster than it is served")]
    TooOften(&'static str),
}

/// Stands between the network and one part.
#[derive(Debug)]
pub struct Permissions {
    me: Address,
    questions: BTreeMap<(GateId, &'static str), Questions>,
    names: BTreeMap<GateId, Names>,
}

impl Permissions {
    pub fn new(me: Address) -> Permissions {
        Permissions { me, questions: BTreeMap::new(), names: BTreeMap::new() }
    }

    /// Returns as much of the message as its sender may say.
    pub fn check(&mut self, uptime: Duration, from: Address, message: Message) -> Result<Message, Denial> {
        let Route { name, from: senders, to: receivers } = message.route();
        let is_listed = |kinds: &[Kind], part| kinds.iter().any(|kind| kind.includes(part));
        if !(is_listed(senders, from)
            && is_listed(receivers, self.me)
            && is_theirs_to_say(from, self.me, &message))
        {
            return Err(Denial::Forbidden(name));
        }
        let message = match message {
            // The timekeepers move their clock forward to an asker's. Any part may ask, but only the log has a say.
            Message::AskTime(ask) if !matches!(from, Address::Log(..)) => AskTime { has: None, ..ask }.into(),
            other => other,
        };
        let Address::Gate(gate) = from else { return Ok(message) };
        if !is_modest(&message) {
            return Err(Denial::Excessive(name));
        }
        let now = Time(uptime.as_micros() as u64);
        if is_question(self.me, &message) && !self.questions.entry((gate, name)).or_default().take(now) {
            return Err(Denial::TooOften(name));
        }
        if let names @ 1.. = names_in(&message)
            && !self.names.entry(gate).or_default().take_many(now, names)
        {
            return Err(Denial::TooOften(name));
        }
        Ok(message)
    }
}

fn is_theirs_to_say(from: Address, to: Address, message: &Message) -> bool {
    match message {
        Message::PeerEnvelope(_) | Message::Detour(_) => {
            matches!((from, to), (Address::Log(theirs, _), Address::Log(ours, _)) if theirs == ours)
        }
        Message::Inquiry(_) | Message::Findings(_) => match (from, to) {
            (Address::Log(Group::Shard(theirs), _), Address::Log(Group::Shard(ours), _)) => theirs == ours,
            _ => true,
        },
        Message::WallOffset(_) | Message::Excuse(_) | Message::SpectatorSeated(_) | Message::LastTick(_) => {
            from == to
        }
        Message::Proposal(proposal) => proposer(proposal).includes(from),
        _ => true,
    }
}

fn proposer(proposal: &Proposal) -> Kind {
    match proposal {
        Proposal::Archived(..) | Proposal::Tuned(_) => Kind::Archive,
        Proposal::Lead { .. }
        | Proposal::Plan(_)
        | Proposal::Overloaded(_)
        | Proposal::Kept { .. }
        | Proposal::Unsynced { .. } => Kind::Director,
        Proposal::Cue(_) => Kind::Gate,
    }
}

/// Whether what a gate asks for fits in a little memory.
fn is_modest(message: &Message) -> bool {
    match message {
        Message::AskPeople(ask) => ask.bodies.len().max(ask.players.len()) <= AskPeople::MOST,
        Message::AskEndings(ask) => ask.sessions.len() <= AskEndings::MOST,
        Message::Proposal(Proposal::Cue(cue)) => cue.draft.check_size().is_ok(),
        Message::Streamed(it) => quayside_wire::CannotStream::check_size(&it.0.bytes).is_ok(),
        Message::ExactQuery(query) => query.wanted.len() <= MOST_ITEMS,
        Message::UntoldHellos(UntoldHellos(hellos)) => {
            hellos.len() <= UntoldHellos::MOST
                && hellos.iter().all(|it| it.ticket.len() <= quayside_wire::MAX_TICKET_BYTES)
        }
        Message::GateHeartbeat(heartbeat) => {
            heartbeat.address.as_ref().is_none_or(|address| address.len() <= LONGEST_ADDRESS)
        }
        Message::Subscribe(subscribe) => {
            subscribe.load.address.as_ref().is_none_or(|address| address.len() <= LONGEST_ADDRESS)
        }
        _ => true,
    }
}

/// Inputs are not limited here. A shard shares its time among the gates, however many each sends.
fn names_in(message: &Message) -> usize {
    match message {
        Message::Heard(heard) => heard.bodies.len() + heard.callers.len(),
        Message::AskEndings(ask) => ask.sessions.len(),
        Message::SessionRequest(it) => {
            it.joins.len()
                + it.resumes.len()
                + it.awaited.len()
                + it.leaves.len()
                + it.present.len()
                + it.renewals.len()
        }
        _ => 0,
    }
}

/// Players' inputs and joins, and whatever gates tell each other, draw no more than they bring.
fn is_question(to: Address, message: &Message) -> bool {
    !matches!(to, Address::Gate(_))
        && !matches!(message, Message::Submit(_) | Message::MoreInputs(_) | Message::SessionRequest(_))
}

#[cfg(test)]
mod tests {
    use quayside_wire::{PlayerId, SessionId};
    use quayside_world::{BodyId, Tick, Venue};

    use super::*;
    use crate::protocol::address::{Group, ReplicaId, ShardId};
    use crate::protocol::calls::{Action, Call};
    use crate::protocol::ids::SessionKey;
    use crate::protocol::message::{Heard, Inquiry, PullControl, SessionRequest, Setting};

    const GATE: Address = Address::Gate(GateId(0));
    const CONTROL: Address = Address::Log(Group::Control, ReplicaId(0));
    const SHARD: Address = Address::Log(Group::Shard(ShardId(0)), ReplicaId(0));

    fn check(from: Address, to: Address, message: impl Into<Message>) -> Result<Message, Denial> {
        Permissions::new(to).check(Duration::ZERO, from, message.into())
    }

    #[test]
    fn each_proposal_is_taken_only_from_the_kind_of_part_that_makes_it() {
        let (archive, director) = ("archive-0".parse().unwrap(), "director-1".parse().unwrap());
        let proposals = [
            (Message::from(Proposal::Archived(Tick(9), Default::default())), archive),
            (Proposal::Overloaded(true).into(), director),
            (Call::by_operator(1, Action::Doors { closed: true }).into(), director),
            (Call::by_operator(2, Action::Venue(Venue::plaza())).into(), director),
        ];
        for (proposal, proposer) in proposals {
            for from in [GATE, SHARD, archive, director, "sim-3".parse().unwrap()] {
                assert_eq!(check(from, CONTROL, proposal.clone()).is_ok(), from == proposer, "{from}");
            }
        }
    }

    #[test]
    fn a_message_is_taken_only_from_its_sender_and_by_its_receiver() {
        assert!(check(CONTROL, SHARD, Inquiry::default()).is_ok());
        assert_eq!(check(GATE, SHARD, Inquiry::default()), Err(Denial::Forbidden("Inquiry")));
        assert_eq!(check(CONTROL, GATE, Inquiry::default()), Err(Denial::Forbidden("Inquiry")));
    }

    #[test]
    fn any_part_may_ask_the_time_but_only_a_replica_can_move_the_clock() {
        let ask = AskTime { life: 1, asked: Duration::ZERO, has: Some((Time(1 << 60), Setting(7))) };
        for part in ["gate-0", "sim-3", "director-1", "archive-0"] {
            assert_eq!(
                check(part.parse().unwrap(), CONTROL, ask),
                Ok(AskTime { has: None, ..ask }.into()),
                "{part}"
            );
        }
        assert_eq!(check(SHARD, CONTROL, ask), Ok(ask.into()));
    }

    #[test]
    fn a_gate_cannot_keep_the_log_busy_with_endless_lists_of_players() {
        let nobody = SessionKey { player: PlayerId(1), id: SessionId(1) };
        let floods: [(_, Message); 2] = [
            (CONTROL, SessionRequest { resumes: vec![nobody; 20_000], ..SessionRequest::default() }.into()),
            (
                SHARD,
                Heard {
                    bodies: vec![(BodyId(1), quayside_wire::PlayerId(u64::MAX), 0); 20_000],
                    ..Heard::default()
                }
                .into(),
            ),
        ];
        for (part, flood) in floods {
            let mut permissions = Permissions::new(part);
            let mut say = |from| permissions.check(Duration::ZERO, from, flood.clone()).is_ok();
            assert_eq!((0..50).filter(|_| say(GATE)).count(), 5);
            assert!(say(Address::Gate(GateId(1))));
        }
    }

    #[test]
    fn one_gates_flood_of_questions_is_cut_short_and_costs_other_gates_nothing() {
        let mut permissions = Permissions::new(CONTROL);
        let pull = PullControl { cluster_state: 0, from: None, cues: None, receipt: None, modules: 0 };
        let mut ask = |from| permissions.check(Duration::ZERO, from, pull.into()).is_ok();
        assert_eq!((0..10_000).filter(|_| ask(GATE)).count(), 256);
        assert!(ask(Address::Gate(GateId(1))));
    }
}
