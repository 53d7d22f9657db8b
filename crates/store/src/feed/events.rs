//! The feed's events, and how they follow from a tick. A cursor counts a tick's events, so their order must never change,
//! and a new kind goes last.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_archive::Replayer;
use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, SEGMENT_TICKS};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_log::Residents;
use quayside_wire::{Numbering, PlayerId, Profile, Schedule};
use quayside_world::{BodyId, PlayerRole, TICKS_PER_SECOND, Tick, World};
use serde::Serialize;

use super::Cursor;
use crate::archive::{Entry, History, HistoryError, Kind, Stretch, threads_for_stepping, unless_lost};
use crate::feed::record::Record;

const RENAMED: &str = "the cluster has taken a new name, as its folders were carried, copied or moved.";

/// In a history without registers no later checkpoint knows what a damaged file held, so the feed must go on without it.
const READS_UNTIL_LOST: usize = 16;

#[derive(Debug, Serialize)]
pub struct Event {
    pub cursor: Cursor,
    pub tick: u64,
    /// Since 1970, by the venue's clock.
    pub time_ms: Option<u64>,
    #[serde(flatten)]
    pub fact: Fact,
    #[serde(flatten)]
    pub who: Option<Who>,
}

#[derive(Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Fact {
    Joined {
        name: Arc<str>,
        role: PlayerRole,
    },
    Left,
    Call {
        call: Box<Record>,
    },
    LeftZone {
        zone: Arc<str>,
    },
    EnteredZone {
        zone: Arc<str>,
    },
    Generation {
        generation: u32,
        /// The name of the cluster that it was opened for, or the one that it has just taken. Earlier releases did not record that.
        cluster: Option<String>,
        account: String,
    },
    Show {
        event: u32,
    },
}

#[derive(Debug, Serialize)]
pub struct Who {
    pub body: u32,
    /// Unknown only for a body that leaves just after a hole in history.
    pub player: Option<String>,
    pub number: Option<String>,
}

type Facts = Vec<(Fact, Option<Who>)>;

/// Steps a world through its history, and tells what happens. It tells the same, whichever checkpoint it has begun at.
pub(super) struct Chronicler {
    /// One of the generation that it is in.
    began: Cursor,
    replayer: Replayer,
    players: BTreeMap<BodyId, (PlayerId, Profile)>,
    numbering: Option<Numbering>,
    schedule: Option<Schedule>,
    /// Who was in each when they were last looked at, by id.
    zones: Zones,
}

impl Chronicler {
    /// `tick` is a checkpoint's in the last of `stretches`, or the start of that. It fails if a damaged file may hold what it
    /// has not learnt, as the next read of that may be sound.
    pub fn at(history: &History, stretches: &[Stretch], tick: Tick) -> Result<Chronicler, HistoryError> {
        let stretch = stretches.last().expect("a history has a stretch");
        let rules = stretch.rules()?;
        let replayer = Replayer::new(&history.state(stretch, tick)?).under(rules).on(threads_for_stepping());
        let (began, zones) = (Cursor::within(stretches, tick), zones_of(replayer.world()));
        let register = if tick == Tick::OPENING { None } else { register_at(history, tick)? };
        let numbering = register.as_ref().and_then(|(residents, _)| residents.numbering);
        let numbering = numbering.or(stretch.opening.as_ref().and_then(|it| it.numbering));
        let players = BTreeMap::new();
        let mut chronicler = Chronicler { began, replayer, players, numbering, schedule: None, zones };
        let has_registers = register.is_some();
        let mut damage = Damage { first: None, reads: if has_registers { 1 } else { READS_UNTIL_LOST } };
        chronicler.learn(register.filter(|_| tick.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY)));
        for stretch in stretches.iter().rev() {
            chronicler.look_back(history, stretch, tick.min(stretch.last), &mut damage)?;
        }
        let lacks_players = chronicler.players.len() < chronicler.world().bodies().len();
        damage.first.filter(|_| has_registers && lacks_players).map_or(Ok(chronicler), Err)
    }

    fn learn(&mut self, register: Option<(Residents, Schedule)>) {
        if let Some((residents, schedule)) = register {
            self.schedule.get_or_insert(schedule);
            self.meet(residents.players, &residents.profiles);
        }
    }

    /// Learns whose the bodies are. A checkpoint's register lacks those who are about to leave, and the oldest stores have none.
    fn look_back(
        &mut self,
        history: &History,
        stretch: &Stretch,
        from: Tick,
        damage: &mut Damage,
    ) -> Result<(), HistoryError> {
        for tick in
            (stretch.start.0.0..=from.0.next_multiple_of(SEGMENT_TICKS)).rev().step_by(SEGMENT_TICKS as usize)
        {
            let tick = Tick(tick);
            if self.schedule.is_some() && self.players.len() == self.world().bodies().len() {
                break;
            }
            // Where an opening is missing, a stretch seems to have the millions of ticks that a restore has skipped.
            if tick > stretch.start.0 && !stretch.has_a_segment_near(tick) {
                continue;
            }
            if tick.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) && tick <= from && tick < self.world().tick() {
                self.learn(damage.pass_over(|| register_at(history, tick))?.flatten());
            }
            if let Some(opening) = stretch.opening.as_ref().filter(|_| tick == stretch.start.0) {
                self.schedule = self.schedule.or(opening.pruned.as_ref().map(|cut| cut.schedule));
                self.meet(opening.players.iter().copied(), &opening.profiles);
            } else if self.schedule.is_none() || self.players.len() < self.world().bodies().len() {
                let segment = damage.pass_over(|| history.segment(tick))?;
                for Entry { tick_events, .. } in segment.iter().flat_map(|it| it.entries.iter().rev()) {
                    self.schedule = self.schedule.or(tick_events.schedule);
                    self.numbering = self.numbering.or(tick_events.numbering);
                    self.meet_joiners(tick_events);
                }
            }
        }
        Ok(())
    }

    fn meet_joiners(&mut self, TickEvents { joins, players, profiles, .. }: &TickEvents) {
        let joined = joins.iter().map(|join| join.body).zip(players.iter().copied());
        self.meet(joined, &profiles.iter().cloned().collect());
    }

    fn meet(
        &mut self,
        players: impl IntoIterator<Item = (BodyId, PlayerId)>,
        profiles: &BTreeMap<BodyId, Profile>,
    ) {
        for (body, player) in players.into_iter().filter(|it| self.replayer.world().body(it.0).is_some()) {
            self.players
                .entry(body)
                .or_insert_with(|| (player, profiles.get(&body).cloned().unwrap_or_default()));
        }
    }

    pub fn world(&self) -> &World {
        self.replayer.world()
    }

    /// The ticks that follow are of the stored history that has this tag.
    pub fn enter(&mut self, course: u32) {
        self.began.course = course;
    }

    pub fn cursor(&self) -> Cursor {
        self.began.at(self.world().tick())
    }

    pub fn step(&mut self, Entry { tick_events, inputs }: &Entry) -> Result<Vec<Event>, HistoryError> {
        self.replayer.step(tick_events, inputs)?;
        self.schedule = tick_events.schedule.or(self.schedule);
        self.numbering = self.numbering.or(tick_events.numbering);
        self.meet_joiners(tick_events);
        let mut facts = Facts::new();
        facts.extend(tick_events.renamed.map(|name| {
            let (generation, cluster) = (self.began.generation, Some(name.to_string()));
            (Fact::Generation { generation, cluster, account: RENAMED.into() }, None)
        }));
        for join in &tick_events.joins {
            let name = self.players.get(&join.body).map(|(_, it)| it.name.clone()).unwrap_or_default();
            facts.push((Fact::Joined { name, role: join.role }, self.who(join.body)));
        }
        let calls = tick_events.calls.iter().filter(|call| !matches!(call.action, Action::KeyInFile(_)));
        let record = |call| Record::numbered(call, self.numbering);
        facts.extend(calls.map(|call| (Fact::Call { call: Box::new(record(call)) }, None)));
        self.part_with(tick_events.leaves.iter().map(|&(body, _)| body), &mut facts);
        // Those who are jostled on a zone's edge would otherwise cross it many times a second.
        if tick_events.tick.0.is_multiple_of(TICKS_PER_SECOND) {
            self.look_at_zones(&mut facts);
        }
        let emitted = self.replayer.show().events().iter();
        facts.extend(emitted.map(|&(body, event)| (Fact::Show { event }, self.who(body))));
        Ok(self.number(facts, self.schedule))
    }

    /// Goes on into the next generation, whose first state is `replayer`'s.
    pub fn cross(&mut self, next: &Stretch, replayer: Replayer) -> Vec<Event> {
        let generation = next.header.generation;
        let name = next.opening.as_ref().and_then(|it| it.names.get(&generation).copied());
        (self.began, self.replayer) = (self.cursor().crossing_to((generation, name), next.start.0), replayer);
        let account = next.opening.as_ref().map(|it| it.account.clone()).unwrap_or_default();
        let mut facts =
            vec![(Fact::Generation { generation, cluster: name.map(|it| it.to_string()), account }, None)];
        let gone = Vec::from_iter(self.players.keys().copied().filter(|&it| self.world().body(it).is_none()));
        self.part_with(gone, &mut facts);
        self.look_at_zones(&mut facts);
        self.number(facts, None)
    }

    fn part_with(&mut self, bodies: impl IntoIterator<Item = BodyId>, facts: &mut Facts) {
        for body in bodies {
            facts.push((Fact::Left, self.who(body)));
            self.players.remove(&body);
        }
    }

    fn look_at_zones(&mut self, facts: &mut Facts) {
        let now = zones_of(self.world());
        let left = only_in(&self.zones, &now).filter(|&(_, body)| self.world().body(body).is_some());
        facts.extend(left.map(|(zone, body)| (Fact::LeftZone { zone }, self.who(body))));
        facts.extend(
            only_in(&now, &self.zones).map(|(zone, body)| (Fact::EnteredZone { zone }, self.who(body))),
        );
        self.zones = now;
    }

    fn who(&self, body: BodyId) -> Option<Who> {
        let ids = |(player, it): &(PlayerId, Profile)| {
            (
                player.id(it.login.as_ref()).as_str().into(),
                Numbering::publish(self.numbering, *player).0.to_string(),
            )
        };
        let (player, number) = self.players.get(&body).map(ids).unzip();
        Some(Who { body: body.0, player, number })
    }

    fn number(&self, facts: Facts, schedule: Option<Schedule>) -> Vec<Event> {
        let (whole, tick) = (self.cursor(), self.world().tick());
        let time_ms = schedule.map(|it| it.start_of(tick).0 / 1000);
        let event = |(seen, (fact, who))| Event {
            cursor: Cursor { seen, ..whole },
            tick: tick.0,
            time_ms,
            fact,
            who,
        };
        (1..).zip(facts).map(event).collect()
    }
}

fn register_at(history: &History, tick: Tick) -> Result<Option<(Residents, Schedule)>, HistoryError> {
    history.read(Kind::Checkpoint, tick, |file| Ok(file.register().ok()))
}

struct Damage {
    /// What was wrong with the first file that was there, and could not be read.
    first: Option<HistoryError>,
    /// How often such a file is tried.
    reads: usize,
}

impl Damage {
    fn pass_over<T>(
        &mut self,
        read: impl Fn() -> Result<T, HistoryError>,
    ) -> Result<Option<T>, HistoryError> {
        let mut earlier = std::iter::repeat_with(&read).take(self.reads - 1);
        match earlier.find(|it| !matches!(it, Err(HistoryError::Damaged(..)))).unwrap_or_else(&read) {
            Err(damage @ HistoryError::Damaged(..)) => {
                self.first.get_or_insert(damage);
                Ok(None)
            }
            read => unless_lost(read),
        }
    }
}

type Zones = BTreeMap<Arc<str>, Vec<BodyId>>;

fn zones_of(world: &World) -> Zones {
    let zones = world.venue().zones.iter().map(|(name, zone)| {
        let inside = world
            .bodies()
            .iter()
            .filter(|body| zone.contains(body.place()) && zone.heights.hold(body.elevation()));
        (name.as_str().into(), inside.map(|body| body.id).collect())
    });
    zones.collect()
}

fn only_in<'a>(these: &'a Zones, those: &'a Zones) -> impl Iterator<Item = (Arc<str>, BodyId)> + 'a {
    these.iter().flat_map(|(zone, bodies)| {
        let others = those.get(zone).map_or(&[][..], Vec::as_slice);
        bodies.iter().filter(|body| others.binary_search(body).is_err()).map(|&body| (zone.clone(), body))
    })
}
