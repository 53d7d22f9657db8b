//! Who is who. A gate asks the control group only what its players ask it, and remembers the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_wire::{Down, Person, PlayerId, Time, WhoDown, WhoUp};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::Out;
use super::line::Outgoing;
use super::player::Player;
use super::players::Players;
use crate::address::{Group, ReplicaId};
use crate::message::{AskPeople, People};
use crate::{Address, Layout};

const ASK_EVERY: Duration = Duration::from_millis(25);
/// Whose a body is never changes, but a friend may come and go.
const BODY_BELIEVED_FOR: Duration = Duration::from_secs(1);
/// Beyond this, those who came first are forgotten.
const MOST_PEOPLE: usize = 1 << 17;
/// A question that finds no room is dropped, and its player asks again.
const MOST_WAITING: usize = 1024;

#[derive(Debug, Default)]
pub struct Directory {
    people: BTreeMap<BodyId, Option<Person>>,
    /// Each with when it was heard.
    bodies: FxHashMap<PlayerId, (Option<BodyId>, Time)>,
    wanted_people: BTreeSet<BodyId>,
    wanted_bodies: BTreeSet<PlayerId>,
    /// Questions that need the control group's reply, each with its asker and when it is given up.
    waiting: Vec<(BodyId, WhoUp, Time)>,
    replica: ReplicaId,
    next_ask: Time,
    next_sweep: Time,
}

impl Directory {
    pub fn hear_player(&mut self, now: Time, question: WhoUp, player: &mut Player, outgoing: &mut Outgoing) {
        if player.friends.questions.take(now) {
            self.serve(now, now + BODY_BELIEVED_FOR, question, player, outgoing);
        }
    }

    pub fn hear_control(&mut self, now: Time, reply: People, players: &mut Players, outgoing: &mut Outgoing) {
        if now >= self.next_sweep {
            self.next_sweep = now + BODY_BELIEVED_FOR;
            self.bodies.retain(|_, (_, heard)| now < *heard + BODY_BELIEVED_FOR);
        }
        for (body, person) in reply.people {
            self.wanted_people.remove(&body);
            self.people.entry(body).or_insert(person);
        }
        for (player, body) in reply.bodies {
            self.wanted_bodies.remove(&player);
            self.bodies.insert(player, (body, now));
        }
        for (asker, question, until) in std::mem::take(&mut self.waiting) {
            if let Some(player) = players.get(asker).filter(|_| now < until) {
                self.serve(now, until, question, player, outgoing);
            }
        }
        while self.people.len() > MOST_PEOPLE {
            self.people.pop_first();
        }
    }

    /// None while the control group is being asked.
    pub fn body_of(&mut self, now: Time, player: PlayerId) -> Option<Option<BodyId>> {
        let known = self.bodies.get(&player).filter(|(_, heard)| now < *heard + BODY_BELIEVED_FOR);
        if known.is_none() && self.wanted_bodies.len() < AskPeople::MOST {
            self.wanted_bodies.insert(player);
        }
        known.map(|&(body, _)| body)
    }

    fn serve(
        &mut self,
        now: Time,
        until: Time,
        question: WhoUp,
        player: &mut Player,
        outgoing: &mut Outgoing,
    ) {
        let (reply, rest) = match question {
            WhoUp::Ask(mut bodies) => {
                let known = bodies.extract_if(.., |body| self.people.contains_key(body));
                let people = Vec::from_iter(known.map(|body| (body, self.people[&body].clone())));
                self.wanted_people.extend(bodies.iter().take(AskPeople::MOST - self.wanted_people.len()));
                (
                    (!people.is_empty()).then_some(WhoDown::People(people)),
                    (!bodies.is_empty()).then_some(WhoUp::Ask(bodies)),
                )
            }
            WhoUp::Follow(friends) => {
                let mut body_of = |friend| {
                    player.friends.body_in_view(friend).map(Some).or_else(|| self.body_of(now, friend))
                };
                // Every one is looked up before any is waited for.
                let bodies = Vec::from_iter(friends.iter().map(|&friend| Some((friend, body_of(friend)?))));
                match Option::<Vec<_>>::from_iter(bodies) {
                    Some(following) => {
                        player.friends.follow(&following);
                        (Some(WhoDown::Following(following)), None)
                    }
                    None => (None, Some(WhoUp::Follow(friends))),
                }
            }
        };
        reply.into_iter().for_each(|reply| player.send(now, Down::Who(reply), outgoing));
        let has_room = self.waiting.len() < MOST_WAITING;
        self.waiting.extend(rest.filter(|_| has_room).map(|rest| (player.body, rest, until)));
    }

    /// The replicas take turns, so none has all the work and a dead one costs a moment.
    pub fn wake(&mut self, now: Time, layout: Layout, out: &mut Out) {
        if now < self.next_wake() {
            return;
        }
        (self.next_ask, self.replica) = (now + ASK_EVERY, layout.replica_after(self.replica));
        let bodies = std::mem::take(&mut self.wanted_people).into_iter().collect();
        let players = std::mem::take(&mut self.wanted_bodies).into_iter().collect();
        out.send(Address::Log(Group::Control, self.replica), AskPeople { bodies, players });
    }

    pub fn next_wake(&self) -> Time {
        if self.wanted_people.is_empty() && self.wanted_bodies.is_empty() {
            Time::NEVER
        } else {
            self.next_ask
        }
    }
}
