//! Who is who. A gate asks the control group only what its players ask it, and remembers the answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::message::{AskPeople, People};
use quayside_cluster::{Address, Layout};
use quayside_wire::{Down, MAX_FRIENDS, MAX_LOOKUPS, Numbering, Person, PlayerId, Time, WhoDown, WhoUp};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use crate::Out;
use crate::connections::Pass;
use crate::outgoing::Outgoing;
use crate::players::{Player, Players};
use crate::view::Snapshots;

const ASK_EVERY: Duration = Duration::from_millis(25);
/// A question is put to the control group once. If there is no reply within this, its player asks again.
const REPLY_WITHIN: Duration = Duration::from_millis(100);
/// Whose a body is never changes, but a friend may come and go.
const BODY_BELIEVED_FOR: Duration = Duration::from_secs(1);
/// Beyond this, those who came first are forgotten.
const MOST_PEOPLE: usize = 1 << 17;
const MOST_QUEUED: usize = 1024;

/// What a player has asked that may take the control group.
#[derive(Debug)]
enum Question {
    Who(Vec<BodyId>),
    /// Each friend as the player has named them, and by their public number.
    Follow(Vec<(PlayerId, PlayerId)>),
}

/// It knows players only by their public numbers.
#[derive(Debug, Default)]
pub struct Directory {
    pub numbering: Option<Numbering>,
    people: BTreeMap<BodyId, Option<Person>>,
    /// Each with when it was heard.
    bodies: FxHashMap<PlayerId, (Option<BodyId>, Time)>,
    /// Questions that need the control group, in turn, each with its asker.
    queued: VecDeque<(BodyId, Question)>,
    /// Those that have been put to it, each with when it is given up.
    asked: Vec<(BodyId, Question, Time)>,
    /// Friends whom joiners want to arrive beside.
    sought: BTreeSet<PlayerId>,
    replica: ReplicaId,
    next_ask: Time,
    next_sweep: Time,
}

impl Directory {
    pub fn hear_player(
        &mut self,
        now: Time,
        question: WhoUp,
        pass: &Pass,
        crowd: &Snapshots,
        player: &mut Player,
        outgoing: &mut Outgoing,
    ) {
        if !player.meter.questions.take(now) {
            return;
        }
        let question = match question {
            WhoUp::Ask(bodies) => {
                bodies.iter().for_each(|&body| self.forget_if_unseen(body, crowd));
                Question::Who(bodies)
            }
            WhoUp::Follow(friends) => {
                let resolve = |friend| {
                    self.numbering.map_or(friend, |it| it.resolve(friend, |id| pass.may_find(id, it)))
                };
                Question::Follow(friends.into_iter().map(|friend| (friend, resolve(friend))).collect())
            }
            WhoUp::AskNumber(id) => {
                let Some(numbering) = self.numbering else { return };
                let number = match pass.may_find(&id, numbering) {
                    true => numbering.public_number(numbering.number_of(&id)),
                    false => PlayerId::WITHHELD,
                };
                return player.reply(now, Down::Who(WhoDown::Number(id, number)), outgoing);
            }
        };
        if let Some(rest) = self.serve(now, question, player, outgoing)
            && self.queued.len() < MOST_QUEUED
        {
            self.queued.push_back((player.body, rest));
        }
    }

    /// A body that is not in the crowd may have left, or be too new to show. Only the control group can say which.
    fn forget_if_unseen(&mut self, body: BodyId, crowd: &Snapshots) {
        if self.people.get(&body).is_some_and(Option::is_some)
            && crowd.finals_from(None).all(|newest| newest.everyone.find(body, None).is_none())
            && crowd.place_of(body).is_none()
        {
            self.people.remove(&body);
        }
    }

    pub fn hear_control(&mut self, now: Time, reply: People, players: &mut Players, outgoing: &mut Outgoing) {
        if now >= self.next_sweep {
            self.next_sweep = now + BODY_BELIEVED_FOR;
            self.bodies.retain(|_, (_, heard)| now < *heard + BODY_BELIEVED_FOR);
        }
        self.people.extend(reply.people);
        self.bodies.extend(reply.bodies.into_iter().map(|(player, body)| (player, (body, now))));
        for (asker, question, until) in std::mem::take(&mut self.asked) {
            let rest =
                players.get(asker).and_then(|mut player| self.serve(now, question, &mut player, outgoing));
            self.asked.extend(rest.filter(|_| now < until).map(|rest| (asker, rest, until)));
        }
        while self.people.len() > MOST_PEOPLE {
            self.people.pop_first();
        }
    }

    /// None while the control group is being asked.
    pub fn seek(&mut self, now: Time, player: PlayerId) -> Option<Option<BodyId>> {
        let known = self.body_of(now, player);
        if known.is_none() && self.sought.len() < AskPeople::MOST / 2 {
            self.sought.insert(player);
        }
        known
    }

    fn body_of(&self, now: Time, player: PlayerId) -> Option<Option<BodyId>> {
        self.bodies.get(&player).filter(|(_, heard)| now < *heard + BODY_BELIEVED_FOR).map(|&(body, _)| body)
    }

    /// Answers as much as is known, and returns the rest.
    fn serve(
        &self,
        now: Time,
        question: Question,
        player: &mut Player,
        outgoing: &mut Outgoing,
    ) -> Option<Question> {
        match question {
            Question::Who(mut bodies) => {
                let known = bodies.extract_if(.., |body| self.people.contains_key(body));
                let people = Vec::from_iter(known.map(|body| (body, self.people[&body].clone())));
                if !people.is_empty() {
                    player.reply(now, Down::Who(WhoDown::People(people)), outgoing);
                }
                (!bodies.is_empty()).then_some(Question::Who(bodies))
            }
            Question::Follow(friends) => {
                let body_of =
                    |friend| player.friends.body_in_view(friend).map(Some).or(self.body_of(now, friend));
                let found =
                    Option::<Vec<_>>::from_iter(friends.iter().map(|&(_, it)| Some((it, body_of(it)?))));
                let Some(found) = found else { return Some(Question::Follow(friends)) };
                player.friends.follow(&found);
                let following = friends.iter().zip(found).map(|(&(named, _), (_, body))| (named, body));
                player.reply(now, Down::Who(WhoDown::Following(following.collect())), outgoing);
                None
            }
        }
    }

    /// The replicas take turns, so none has all the work and a dead one costs a moment.
    pub fn wake(&mut self, now: Time, layout: Layout, out: &mut Out) {
        if now < self.next_wake() {
            return;
        }
        (self.next_ask, self.replica) = (now + ASK_EVERY, layout.replica_after(self.replica));
        self.asked.retain(|&(.., until)| now < until);
        let (mut bodies, mut players) = (BTreeSet::new(), std::mem::take(&mut self.sought));
        while (bodies.len() + MAX_LOOKUPS).max(players.len() + MAX_FRIENDS) <= AskPeople::MOST
            && let Some((asker, question)) = self.queued.pop_front()
        {
            match &question {
                Question::Who(asked) => bodies.extend(asked),
                Question::Follow(friends) => players.extend(friends.iter().map(|&(_, public)| public)),
            }
            self.asked.push((asker, question, now + REPLY_WITHIN));
        }
        let ask = AskPeople { bodies: bodies.into_iter().collect(), players: players.into_iter().collect() };
        out.send(Address::Log(Group::Control, self.replica), ask);
    }

    pub fn next_wake(&self) -> Time {
        if self.queued.is_empty() && self.sought.is_empty() { Time::NEVER } else { self.next_ask }
    }
}
