//! The players who are in, through this gate. Nothing here matters if the gate dies.

use quayside_wire::{Answer, Down, MAX_ANSWERS, PlayerId, Seat, Terms, Time, Welcome};
use quayside_world::{BodyId, InputNumber, Tick};
use rustc_hash::FxHashMap;

use super::allowance::Allowance;
use super::line::{Outgoing, Outlet};
use super::sight::Sight;
use super::traffic::Traffic;
use crate::message::Admitted;
use crate::warm::{warm, warm_start};

/// A far player repeats an input for as long as its answer is on the way. This many answers cover a round
/// trip of a second, so those repeats do not reach the log.
const REMEMBERED: usize = 32;

/// So that no backlog of answers is too large ever to be sent.
const MOST_OWED_BYTES: usize = 8_000;

#[derive(Debug)]
pub struct Player {
    pub id: PlayerId,
    pub body: BodyId,
    pub since: Tick,
    pub outlet: Outlet,
    pub seat: Seat,
    pub attempt: u32,
    /// Others sat on its connection when it came in.
    pub shares: bool,
    /// It is moving to another gate, and gets its frames from there.
    pub hushed: bool,
    /// The highest number that is known to have an answer.
    pub last_input: InputNumber,
    /// For how many seconds it has said nothing.
    pub silent: u8,
    pub traffic: Traffic,
    /// The bursts are for a line that has stalled, and lets go of all that it held.
    pub messages: Allowance<200, 400>,
    pub new_inputs: Allowance<60, 300>,
    pub queries: Allowance<5, 10>,
    pub warnings: Allowance<4, 1>,
    /// Answers that wait to share a packet with the next frame, and when they stop waiting.
    owed: Vec<(InputNumber, Answer)>,
    pub owed_by: Time,
    pub sight: Sight,
    answered: Box<[Option<(InputNumber, Answer)>; REMEMBERED]>,
}

impl Player {
    pub fn new(now: Time, admitted: Admitted, outlet: Outlet, seat: Seat, attempt: u32) -> Player {
        Player {
            id: admitted.player,
            body: admitted.body,
            since: admitted.since,
            outlet,
            seat,
            attempt,
            shares: false,
            hushed: false,
            last_input: admitted.last_input,
            silent: 0,
            traffic: Traffic::new(now),
            messages: Allowance::default(),
            new_inputs: Allowance::default(),
            queries: Allowance::default(),
            warnings: Allowance::default(),
            owed: Vec::new(),
            owed_by: Time::NEVER,
            sight: Sight::default(),
            answered: Box::new([None; REMEMBERED]),
        }
    }

    pub fn welcome(&self, terms: Terms) -> Down<'static> {
        let Player { attempt, id: player, body, since, last_input, .. } = *self;
        Down::Welcome(Welcome { attempt, player, body, since, last_input, terms })
    }

    /// A message that the player's traffic has no room for is lost, as any may be.
    pub fn send(&mut self, now: Time, message: Down, outgoing: &mut Outgoing) {
        let overhead = self.outlet.carrier.overhead();
        let room = self.traffic.room(now).saturating_sub(overhead);
        let bytes = outgoing.write(self.outlet, |out| {
            message.encode(self.seat, out);
            if out.len() > room {
                out.clear();
            }
        });
        if bytes > 0 {
            self.traffic.spend(now, bytes + overhead);
        }
    }

    pub fn slow_down(&mut self, now: Time, outgoing: &mut Outgoing) {
        if self.warnings.take(now) {
            self.send(now, Down::SlowDown { retry_ms: 100 }, outgoing);
        }
    }

    /// Asks for the answers that are likeliest to be recalled or remembered next, and for those that are owed.
    fn warm_answers(&self) {
        let latest = self.last_input.0 as usize % REMEMBERED;
        warm(&self.answered[latest.saturating_sub(2)..REMEMBERED.min(latest + 3)]);
        warm_start(&self.owed);
    }

    pub fn recall(&self, number: InputNumber) -> Option<Answer> {
        let (held, answer) = self.answered[number.0 as usize % REMEMBERED]?;
        (held == number).then_some(answer)
    }

    /// An old number does not push out a newer one, which is likelier to be repeated.
    pub fn remember(&mut self, number: InputNumber, answer: Answer) {
        let place = &mut self.answered[number.0 as usize % REMEMBERED];
        if place.is_none_or(|(held, _)| held < number) {
            *place = Some((number, answer));
        }
        self.last_input = self.last_input.max(number);
    }

    /// Returns whether the player's answers are now due sooner than they were.
    pub fn owe(&mut self, number: InputNumber, answer: Answer, by: Time) -> bool {
        if !self.owed.iter().take(MAX_ANSWERS).any(|&(owed, _)| owed == number) {
            self.owed.push((number, answer));
        }
        let sooner = by < self.owed_by;
        self.owed_by = self.owed_by.min(by);
        sooner
    }

    /// No fewer than [`Player::send_answers`] would take, unless the answers are to numbers or ticks that
    /// lie far apart, as only a hostile player's do.
    pub fn most_owed_bytes(&self) -> usize {
        let overhead = 16 + self.outlet.carrier.overhead();
        (5 * self.owed.len() + self.owed.len().div_ceil(MAX_ANSWERS) * overhead).min(MOST_OWED_BYTES)
    }

    /// Sends what is owed, and returns how many bytes that took.
    pub fn send_answers(&mut self, outgoing: &mut Outgoing) -> usize {
        let send = |answers| {
            outgoing.write(self.outlet, |out| Down::encode_answers(self.seat, self.body, answers, out))
        };
        let bytes = self.owed.chunks(MAX_ANSWERS).map(send).sum();
        self.owed.clear();
        self.owed_by = Time::NEVER;
        bytes
    }
}

/// In the order in which they get their frames. It changes little, so that their frames come evenly.
#[derive(Debug, Default)]
pub struct Players {
    slots: Vec<Option<Player>>,
    free: Vec<usize>,
    by_body: FxHashMap<BodyId, usize>,
    /// The slots of the batch that is being warmed.
    warming: Vec<usize>,
}

impl Players {
    pub fn count(&self) -> usize {
        self.by_body.len()
    }

    pub fn slots(&mut self) -> &mut [Option<Player>] {
        &mut self.slots
    }

    pub fn iter(&self) -> impl Iterator<Item = &Player> + Clone {
        self.slots.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Player> {
        self.slots.iter_mut().flatten()
    }

    pub fn get(&mut self, body: BodyId) -> Option<&mut Player> {
        self.slots[*self.by_body.get(&body)?].as_mut()
    }

    /// Before a batch of inputs or answers: asks for its players, and then for what they point to.
    pub fn warm(&mut self, bodies: impl Iterator<Item = BodyId>) {
        self.warming.clear();
        self.warming.extend(bodies.filter_map(|body| self.by_body.get(&body)));
        let slots = self.warming.iter().map(|&slot| &self.slots[slot]);
        slots.clone().for_each(warm);
        slots.flatten().for_each(Player::warm_answers);
    }

    /// The same two steps for those whose frames come after this slot's.
    pub fn warm_after(&self, slot: usize) {
        self.slots.get(slot + 2).inspect(|later| warm(*later));
        if let Some(Some(next)) = self.slots.get(slot + 1) {
            warm_start(&next.owed);
        }
    }

    pub fn insert(&mut self, player: Player) -> &mut Player {
        let slot = self.free.pop().unwrap_or(self.slots.len());
        self.slots.resize_with(self.slots.len().max(slot + 1), || None);
        let earlier = self.by_body.insert(player.body, slot);
        assert!(earlier.is_none(), "one body has two seats");
        self.slots[slot].insert(player)
    }

    /// From south to north, as pictures are laid out: each player's search then finds in the processor's
    /// cache what the last few players' searches brought there.
    pub fn sort_by_place(&mut self) {
        self.slots.retain(Option::is_some);
        self.slots.sort_by_cached_key(|player| player.as_ref()?.sight.near.at.map(|[_, y]| y));
        self.free.clear();
        self.by_body.extend(self.slots.iter().flatten().map(|player| player.body).zip(0..));
    }

    pub fn remove(&mut self, body: BodyId) {
        let slot = self.by_body.remove(&body).expect("a seat's player is in");
        self.slots[slot] = None;
        self.free.push(slot);
    }
}
