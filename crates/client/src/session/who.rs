//! Asking whose bodies are, and following friends.

use std::time::Duration;

use quayside_wire::{LoginId, MAX_FRIENDS, MAX_LOOKUPS, PlayerId, Seat, Up, WhoDown, WhoUp};
use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

use super::{Event, NEVER};

/// A gate takes six of these messages a second.
const ASK_EVERY: Duration = Duration::from_millis(200);
/// Saying again whom one follows is also how a friend who has come since is found.
const FOLLOW_EVERY: Duration = Duration::from_secs(3);
const MOST_OPEN: usize = 256;
/// A body that has never joined gets no reply.
const MOST_TRIES: u8 = 8;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Who {
    open: Vec<Lookup>,
    /// Ids whose numbers are wanted, each with when to ask. Every gate can tell, so none is given up.
    ids: Vec<(LoginId, Duration)>,
    next_ask: Duration,
    friends: Vec<PlayerId>,
    /// As the player was last told.
    following: Vec<(PlayerId, Option<BodyId>)>,
    follow_due: Option<Duration>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Lookup {
    body: BodyId,
    due: Duration,
    tries: u8,
}

impl Who {
    pub fn ask(&mut self, body: BodyId) -> bool {
        let is_open = |open: &[Lookup]| open.iter().any(|lookup| lookup.body == body);
        if !is_open(&self.open) && self.open.len() < MOST_OPEN {
            self.open.push(Lookup { body, due: Duration::ZERO, tries: 0 });
        }
        is_open(&self.open)
    }

    pub fn ask_number(&mut self, id: &LoginId) -> bool {
        let is_open = self.ids.iter().any(|(open, _)| open == id);
        let has_room = self.ids.len() < MOST_OPEN;
        self.ids.extend((!is_open && has_room).then(|| (id.clone(), Duration::ZERO)));
        is_open || has_room
    }

    pub fn follow(&mut self, friends: &[PlayerId]) -> bool {
        if friends.len() <= MAX_FRIENDS {
            (self.friends, self.follow_due) = (friends.into(), Some(Duration::ZERO));
        }
        friends.len() <= MAX_FRIENDS
    }

    pub fn on_new_gate(&mut self) {
        self.follow_due = (!self.friends.is_empty() || self.follow_due.is_some()).then_some(Duration::ZERO);
    }

    pub fn hear<'a>(&mut self, now: Duration, message: WhoDown, tell: &mut impl FnMut(Event<'a>)) {
        match message {
            WhoDown::People(people) => {
                for (body, person) in people {
                    if self.open.extract_if(.., |lookup| lookup.body == body).next().is_some() {
                        tell(Event::Person { body, person });
                    }
                }
            }
            WhoDown::Number(id, player) => {
                if self.ids.extract_if(.., |(open, _)| *open == id).next().is_some() {
                    tell(Event::Number { id, player });
                }
            }
            WhoDown::Following(following) if following.iter().map(|(friend, _)| friend).eq(&self.friends) => {
                self.follow_due = (!self.friends.is_empty()).then_some(now + FOLLOW_EVERY);
                if following != self.following {
                    self.following.clone_from(&following);
                    tell(Event::Following(following));
                }
            }
            // The gate has acted on an older list, which may have overtaken the latest.
            WhoDown::Following(_) => _ = self.follow_due.get_or_insert(now),
        }
    }

    /// Gives up on bodies that no gate tells of. Silence cannot be told from loss, so it is no answer.
    pub fn expire<'a>(&mut self, now: Duration, tell: &mut impl FnMut(Event<'a>)) {
        let hopeless = self.open.extract_if(.., |lookup| lookup.tries == MOST_TRIES && lookup.due <= now);
        hopeless.for_each(|Lookup { body, .. }| tell(Event::WhoUnanswered { body }));
    }

    pub fn due(&self) -> Duration {
        let lookups = self.open.iter().filter(|lookup| lookup.tries < MOST_TRIES).map(|lookup| lookup.due);
        let questions = lookups.chain(self.ids.iter().map(|&(_, due)| due));
        questions.min().unwrap_or(NEVER).max(self.next_ask).min(self.follow_due.unwrap_or(NEVER))
    }

    pub fn write(&mut self, now: Duration, again_at: Duration, seat: Seat, out: &mut Vec<u8>) {
        if let Some(due) = self.follow_due.as_mut().filter(|due| **due <= now) {
            *due = again_at;
            Up::Who(WhoUp::Follow(self.friends.clone())).encode(seat, out);
        }
        if let Some((id, due)) = self.ids.iter_mut().find(|(_, due)| self.next_ask.max(*due) <= now) {
            (*due, self.next_ask) = (again_at, now + ASK_EVERY);
            Up::Who(WhoUp::AskNumber(id.clone())).encode(seat, out);
        }
        let is_due = |lookup: &&mut Lookup| lookup.due.max(self.next_ask) <= now && lookup.tries < MOST_TRIES;
        let bodies = Vec::from_iter(self.open.iter_mut().filter(is_due).take(MAX_LOOKUPS).map(|lookup| {
            (lookup.due, lookup.tries) = (again_at, lookup.tries + 1);
            lookup.body
        }));
        if !bodies.is_empty() {
            self.next_ask = now + ASK_EVERY;
            Up::Who(WhoUp::Ask(bodies)).encode(seat, out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_that_is_lost_every_time_is_not_taken_for_the_answer_nobody() {
        let (mut who, mut told) = (Who::default(), Vec::new());
        who.ask(BodyId(7));
        for now in (0..20).map(|nth| nth * ASK_EVERY) {
            who.write(now, now + ASK_EVERY, Seat(0), &mut Vec::new());
            who.expire(now, &mut |event| told.push(event));
        }
        assert_eq!(told, [Event::WhoUnanswered { body: BodyId(7) }]);
    }
}
