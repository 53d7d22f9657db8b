//! Cues and who is who: what clients are told, held against the tick events.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_client::Event as Told;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{Cue, CueDraft, CueNumber, CueVerdict, Person, PlayerId};
use quayside_world::{BodyId, PlayerRole, Tick};

use super::switches::{before, unbroken};
use super::{Switch, promise};
use crate::concert::profile;
use crate::{Breach, Summary};

/// A cue is owed in time to those who had been in for so many ticks when it began.
const SETTLED_IN: u64 = 90;

type AllTickEvents = BTreeMap<Tick, Arc<TickEvents>>;

#[derive(Debug, Default)]
pub struct Concert {
    /// By the client's index.
    listeners: BTreeMap<usize, Listener>,
    /// By the client's index and the key.
    given: BTreeMap<(usize, u64), Given>,
    /// That a body is that of the player with this public number and profile.
    people: Vec<(BodyId, Person)>,
    /// That a body is a friend's, who was named by their id.
    claims: Vec<(BodyId, PlayerId)>,
}

#[derive(Debug, Default)]
struct Listener {
    /// When they last came in, unless they have gone since.
    came: Option<Tick>,
    /// Each as it was last told.
    cues: BTreeMap<CueNumber, Cue>,
    /// Every cue and every move of one, with the generation that told it.
    tellings: Vec<(usize, Cue)>,
    late: u64,
}

#[derive(Debug)]
struct Given {
    player: PlayerId,
    draft: CueDraft,
    /// The inner is none if the session ended first.
    verdict: Option<Option<CueVerdict>>,
}

impl Concert {
    pub fn gave(&mut self, client: usize, player: PlayerId, key: u64, draft: CueDraft) {
        self.given.insert((client, key), Given { player, draft, verdict: None });
    }

    pub fn vanished(&mut self, client: usize) {
        self.listeners.entry(client).or_default().came = None;
    }

    /// `generation` is that of the gate which sent it, and `present` is the tick that the client believes it to be.
    pub fn told(
        &mut self,
        client: usize,
        generation: usize,
        present: Tick,
        event: &Told,
    ) -> Result<(), Breach> {
        let listener = self.listeners.entry(client).or_default();
        match event {
            // A client's clock may be wrong, and no cue is owed that ended before its body began.
            Told::Joined(welcome) => listener.came = Some(present.max(welcome.since)),
            Told::Left(_) | Told::Ended { .. } | Told::TurnedAway { .. } => listener.came = None,
            Told::Cue(cue) => {
                let is_new = listener.cues.last_key_value().is_none_or(|(&last, _)| last < cue.number);
                promise!(2, is_new, "client {client} was told {cue:?} twice, or out of order");
                listener.cues.insert(cue.number, cue.clone());
                listener.tellings.push((generation, cue.clone()));
                let was_owed = listener.came.is_some_and(|came| came + SETTLED_IN <= cue.says.tick);
                listener.late += u64::from(was_owed && present >= cue.says.tick);
            }
            Told::CueMoved(cue) => {
                let had = listener.cues.insert(cue.number, cue.clone());
                let is_later = had.as_ref().is_some_and(|had| had.says.tick < cue.says.tick);
                promise!(2, is_later, "client {client} was told that {had:?} has moved to {cue:?}");
                listener.tellings.push((generation, cue.clone()));
            }
            Told::CueJudged { key, verdict } => {
                let given = self.given.get_mut(&(client, *key)).expect("a client judges only its own cues");
                promise!(2, given.verdict.replace(*verdict).is_none(), "{:?} was judged twice", given.draft);
            }
            Told::Person { body, person: Some(person) } => {
                self.people.push((*body, person.clone()));
            }
            Told::Following(friends) => {
                self.claims.extend(friends.iter().filter_map(|&(player, body)| Some((body?, player))));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn unsettled(&self, tick_events: &AllTickEvents, switches: &[Switch]) -> Option<String> {
        let latest = logged(tick_events);
        let present = tick_events.keys().next_back().copied().unwrap_or_default();
        // The verdict tells of a breach.
        let tick_events = unbroken(tick_events, switches).ok()?;
        let logged = logged(&tick_events);
        let unmoved = |tick: Tick| {
            let tick = switches.iter().find(|it| it.skips(tick)).map_or(tick, |it| it.last);
            tick - before(tick, switches).1
        };
        let ends = |cue: &Cue| {
            let follows = |next: &&&Cue| {
                next.says.topic == cue.says.topic
                    && (next.says.tick, next.number) > (cue.says.tick, cue.number)
            };
            logged.values().filter(follows).map(|next| next.says.tick).fold(cue.says.until(), Tick::min)
        };
        for (client, Listener { came, cues, .. }) in &self.listeners {
            let lacks = |cue: &&&Cue| {
                !cues.contains_key(&cue.number) && came.is_some_and(|came| ends(cue) > unmoved(came) + 1)
            };
            if let Some(cue) = logged.values().find(lacks) {
                return Some(format!("client {client} has not been told {cue:?}"));
            }
            let is_outdated = |cue: &&Cue| {
                latest.get(&cue.number).is_some_and(|it| cue.says.tick < it.says.tick)
                    && ends(logged[&cue.number]) > unmoved(present)
            };
            if let Some(cue) = cues.values().find(is_outdated).filter(|_| came.is_some()) {
                return Some(format!(
                    "client {client} has not been told that {cue:?}, which holds, has moved"
                ));
            }
        }
        let is_in = |client| self.listeners.get(client).is_some_and(|it| it.came.is_some());
        let unjudged =
            self.given.iter().find(|((client, _), given)| given.verdict.is_none() && is_in(client));
        let unrecorded = self
            .given
            .values()
            .find(|it| matches!(it.verdict, Some(Some(Ok(number))) if !logged.contains_key(&number)));
        unjudged
            .map(|(_, given)| given)
            .or(unrecorded)
            .map(|given| format!("{given:?} has no verdict, or is not in the tick events"))
    }

    pub fn verdict(
        &self,
        tick_events: &AllTickEvents,
        switches: &[Switch],
        summary: &mut Summary,
    ) -> Result<(), Breach> {
        let logged = logged(tick_events);
        // Each later generation moves a cue, also one that is over, and so is not logged again.
        let unbroken = unbroken(tick_events, switches)?;
        let unmoved = self::logged(&unbroken);
        for (client, listener) in &self.listeners {
            for (generation, cue) in &listener.tellings {
                let moved_by: u64 = switches[..*generation].iter().map(Switch::moves_cues_by).sum();
                let right = unmoved.get(&cue.number).map(|&it| Cue {
                    says: CueDraft { tick: it.says.tick + moved_by, ..it.says.clone() },
                    ..*it
                });
                promise!(
                    5,
                    right.as_ref() == Some(cue),
                    "generation {generation} told client {client} {cue:?}, and by the log it is {right:?}"
                );
            }
            summary.cues_heard += listener.cues.len() as u64;
            summary.cues_late += listener.late;
        }
        for Given { player, draft, verdict } in self.given.values() {
            let numbers = Vec::from_iter(
                logged.values().filter(|cue| cue.says.data == draft.data).map(|cue| cue.number),
            );
            let is_as_told = match verdict.flatten() {
                Some(verdict) => numbers == Vec::from_iter(verdict),
                None => numbers.len() <= 1,
            };
            promise!(2, is_as_told, "{draft:?} got {verdict:?}, and is in the log as {numbers:?}");
            promise!(
                11,
                numbers.is_empty() || profile(*player).role == PlayerRole::Performer,
                "a fan gave {draft:?}"
            );
            summary.cues_refused += u64::from(matches!(verdict, Some(Some(Err(_)))));
        }
        let joins =
            tick_events.values().flat_map(|it| it.joins.iter().map(|join| join.body).zip(&it.players));
        let players = BTreeMap::from_iter(joins);
        for (body, player) in &self.claims {
            promise!(5, players.get(body) == Some(&player), "{body:?} was said to be {player:?}'s");
        }
        let numbering = tick_events.values().find_map(|it| it.numbering);
        for (body, person) in &self.people {
            let truth = players.get(body).zip(numbering).map(|(&&player, numbering)| Person {
                player: numbering.public_number(player),
                profile: profile(player),
            });
            promise!(5, truth.as_ref() == Some(person), "{body:?} was said to be {person:?}");
        }
        summary.cues = logged.len() as u64;
        summary.people_told = (self.claims.len() + self.people.len()) as u64;
        Ok(())
    }
}

fn logged(tick_events: &AllTickEvents) -> BTreeMap<CueNumber, &Cue> {
    tick_events.values().flat_map(|tick_events| &tick_events.cues).map(|cue| (cue.number, cue)).collect()
}
