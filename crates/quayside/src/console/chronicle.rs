//! Puts the parts' events together by tick. They may come in any order, live or from a record.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::event::Verdicts;
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::{Address, Event};
use quayside_wire::{Schedule, Time};
use quayside_world::{TICKS_PER_SECOND, Tick};
use serde::Serialize;

const TICKS_SHOWN: u64 = 30 * TICKS_PER_SECOND;
const MOST_NEWS: usize = 50;

#[derive(Default)]
pub struct Chronicle {
    schedules: BTreeMap<Tick, Schedule>,
    ticks: BTreeMap<Tick, Passage>,
    served: BTreeMap<(Time, Address), Verdicts>,
    news: BTreeSet<(Time, String)>,
    /// News from the log's record of calls, the latest first.
    logged: Vec<(Tick, String)>,
}

/// A tick waits for every group and every lot, but only for the first to speak for each.
#[derive(Default)]
struct Passage {
    sealed: Vec<(Group, Time)>,
    stepped: Vec<(LotId, Time)>,
    announced: Option<Time>,
    /// By the last gate.
    heard: Option<Time>,
    depth: u32,
    handoffs: u32,
}

/// The half minute up to some tick.
#[derive(Default, Serialize)]
pub struct Past {
    first: Tick,
    /// For each tick from the first: the milliseconds from its start until it was sealed, stepped, announced
    /// and heard.
    stages: Vec<[Option<f32>; 4]>,
    /// The deepest of each frame, in ticks.
    rollback: Vec<u32>,
    handoffs: Vec<u32>,
    /// What the gates said in the second before some tick.
    verdicts: Vec<(Tick, Verdicts)>,
    /// The latest first.
    pub news: Vec<(Tick, String)>,
}

impl Chronicle {
    pub fn keep_time_by(&mut self, schedule: Schedule) {
        self.schedules.insert(schedule.tick, schedule);
    }

    pub fn hear(&mut self, part: Address, at: Time, event: &Event) {
        match (part, event) {
            (Address::Log(group, _), &Event::Sealed { tick }) => {
                // A lane reports a tick only once it has the events of a later one.
                let waiter = if group == Group::Control { tick - HORIZON } else { tick };
                keep_first(&mut self.passage(waiter).sealed, group, at);
            }
            (_, &Event::Stepped { tick, lot, .. }) => keep_first(&mut self.passage(tick).stepped, lot, at),
            (_, &Event::Announced { tick, .. }) => {
                let first = self.passage(tick).announced.get_or_insert(at);
                *first = at.min(*first);
            }
            (_, &Event::HeardFinal { tick, .. }) => {
                let passage = self.passage(tick);
                passage.heard = passage.heard.max(Some(at));
            }
            (_, &Event::RolledBack { frame, depth, .. }) => {
                let passage = self.passage(frame);
                passage.depth = passage.depth.max(depth);
            }
            (_, &Event::HandedOff { tick, bodies }) => self.handed_off(tick, bodies),
            (_, &Event::Served { verdicts, .. }) => _ = self.served.insert((at, part), verdicts),
            _ => headline(event).into_iter().for_each(|words| self.report(at, format!("{part} {words}"))),
        }
    }

    pub fn handed_off(&mut self, tick: Tick, bodies: u32) {
        self.passage(tick).handoffs = bodies;
    }

    pub fn report(&mut self, at: Time, news: String) {
        self.news.insert((at, news));
    }

    /// `news` is all that the log has from the tick `first` on, the latest first.
    pub fn report_logged(&mut self, first: Tick, mut news: Vec<(Tick, String)>) {
        news.extend(self.logged.drain(..).filter(|&(tick, _)| tick < first));
        news.truncate(MOST_NEWS);
        self.logged = news;
    }

    pub fn start_of(&self, tick: Tick) -> Option<Time> {
        self.schedules.range(..=tick).next_back().map(|(_, schedule)| schedule.start_of(tick))
    }

    pub fn tick_at(&self, time: Time) -> Tick {
        let schedule = self.schedules.values().rfind(|schedule| schedule.starts <= time);
        schedule.map_or(Tick::OPENING, |schedule| schedule.tick_at(time))
    }

    /// Keeps only what [`Chronicle::past`] needs for this tick and later ones.
    pub fn move_on_to(&mut self, tick: Tick) {
        self.forget_before(tick - TICKS_SHOWN);
        let oldest = self.start_of(tick - TICKS_SHOWN).unwrap_or_default();
        self.served.retain(|&(at, _), _| at >= oldest);
        while self.news.len() > MOST_NEWS {
            self.news.pop_first();
        }
    }

    pub fn forget_before(&mut self, tick: Tick) {
        self.ticks = self.ticks.split_off(&tick);
    }

    pub fn past(&self, last: Tick) -> Past {
        let (first, blank) = ((last - TICKS_SHOWN).next(), Passage::default());
        let passages = || first.through(last).map(|tick| (tick, self.ticks.get(&tick).unwrap_or(&blank)));
        let [from, to] = [first, last.next()].map(|tick| self.start_of(tick).unwrap_or_default());
        let served = self.served.iter().filter(|((at, _), _)| (from..to).contains(at));
        let news = self.news.iter().rev().skip_while(|(at, _)| *at >= to).take(MOST_NEWS);
        let mut news = Vec::from_iter(news.map(|(at, words)| (self.tick_at(*at), words.clone())));
        news.extend_from_slice(&self.logged);
        news.sort_by_key(|&(tick, _)| Reverse(tick));
        let stages = passages().scan(0, |shards, (tick, passage)| {
            // Only a new generation can have fewer, and it begins with a schedule.
            let so_far = if self.schedules.contains_key(&tick) { 0 } else { *shards };
            *shards = passage.least_shards().max(so_far);
            Some(passage.stages(self.start_of(tick), *shards))
        });
        Past {
            first,
            stages: stages.collect(),
            rollback: passages().map(|(_, passage)| passage.depth).collect(),
            handoffs: passages().map(|(_, passage)| passage.handoffs).collect(),
            verdicts: served.map(|(&(at, _), &verdicts)| (self.tick_at(at), verdicts)).collect(),
            news,
        }
    }

    fn passage(&mut self, tick: Tick) -> &mut Passage {
        self.ticks.entry(tick).or_default()
    }
}

impl Passage {
    /// How many there must be, by those that have told of this tick.
    fn least_shards(&self) -> usize {
        let counts = self.sealed.iter().map(|&(group, _)| match group {
            Group::Control => 1,
            Group::Shard(shard) => usize::from(shard.0) + 1,
        });
        counts.max().unwrap_or(1)
    }

    fn stages(&self, start: Option<Time>, shards: usize) -> [Option<f32>; 4] {
        // The group that has not been heard may be the slowest. The control group seals before the window closes.
        let sealed = last_of(&self.sealed).filter(|_| self.sealed.len() == 1 + shards);
        let mut ends = [sealed, last_of(&self.stepped), self.announced, None];
        // Clocks differ a little, and the first to step a lot may have died before it was asked.
        for end in ends.iter_mut().flatten() {
            *end = self.announced.map_or(*end, |announced| announced.min(*end));
        }
        ends[3] = self.heard.map(|heard| heard.max(self.announced.unwrap_or(heard)));
        ends.map(|end| Some((end?.since(start?).as_micros() / 100) as f32 / 10.0))
    }
}

fn keep_first<K: PartialEq>(firsts: &mut Vec<(K, Time)>, key: K, at: Time) {
    match firsts.iter_mut().find(|first| first.0 == key) {
        Some((_, first)) => *first = at.min(*first),
        None => firsts.push((key, at)),
    }
}

fn last_of<K>(times: &[(K, Time)]) -> Option<Time> {
    times.iter().map(|&(_, at)| at).max()
}

fn headline(event: &Event) -> Option<String> {
    Some(match event {
        Event::Leads(true) => "takes the lead".into(),
        Event::Waits(what) => format!("waits: {what}"),
        Event::Overloaded(true) => "sees overload declared".into(),
        Event::Strained(true) => "cannot keep up, and thins its frames".into(),
        Event::Strained(false) => "keeps up again".into(),
        Event::Alarm { what, .. } => format!("raises the alarm: {what}"),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quayside_world::Digest;

    use super::*;

    #[test]
    fn a_stage_ends_with_the_first_word_for_its_slowest_lot_and_finality_with_the_last_gate() {
        let (tick, digest, starts) = (Tick(10), Digest::default(), Time(1_000_000));
        let stepped =
            |lot| Event::Stepped { tick, lot: LotId(lot), plan: Default::default(), bodies: 1, owner: true };
        let mut chronicle = Chronicle::default();
        chronicle.keep_time_by(Schedule { tick, starts });
        for (part, ms, event) in [
            ("gate-1", 450, Event::HeardFinal { tick, digest }),
            ("gate-0", 321, Event::HeardFinal { tick, digest }),
            ("director-1", 900, Event::Announced { tick, digest }),
            ("director-0", 320, Event::Announced { tick, digest }),
            ("sim-2", 700, stepped(0)),
            ("sim-0", 311, stepped(0)),
            ("sim-1", 315, stepped(1)),
            ("control-0", 100, Event::Sealed { tick }),
            ("control-0", 308, Event::Sealed { tick: tick + HORIZON }),
            ("shard0-0", 305, Event::Sealed { tick }),
        ] {
            chronicle.hear(part.parse().unwrap(), starts + Duration::from_millis(ms), &event);
        }
        let stages = chronicle.past(tick.next()).stages;
        assert_eq!(stages[stages.len() - 2..], [[308.0, 315.0, 320.0, 450.0].map(Some), [None; 4]]);
    }

    /// Each part is asked for its events at its own moment, and may not answer.
    #[test]
    fn a_tick_is_not_shown_as_sealed_until_every_group_has_told_of_it() {
        let schedule = Schedule { tick: Tick(10), starts: Time(1_000_000) };
        let mut chronicle = Chronicle::default();
        chronicle.keep_time_by(schedule);
        // A switch, to one shard.
        chronicle.keep_time_by(Schedule { tick: Tick(40), starts: schedule.start_of(Tick(40)) });
        for (tick, part, ms, shown) in [
            (10, "control-0", 130, None),
            (10, "shard1-0", 270, None),
            (10, "shard0-0", 260, Some(270.0)),
            (11, "shard0-0", 260, None),
            (11, "control-0", 130, None),
            (11, "shard1-0", 400, Some(400.0)),
            (40, "shard0-0", 260, None),
            (40, "control-0", 130, Some(260.0)),
        ] {
            let (tick, ahead) = (Tick(tick), if part == "control-0" { HORIZON } else { 0 });
            let at = schedule.start_of(tick) + Duration::from_millis(ms);
            chronicle.hear(part.parse().unwrap(), at, &Event::Sealed { tick: tick + ahead });
            assert_eq!(chronicle.past(tick).stages.last().unwrap()[0], shown, "tick {tick}, after {part}");
        }
    }
}
