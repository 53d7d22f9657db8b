//! Performers, friends and cues: what the bots saw and heard, against the log.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{Cue, MAX_PERFORMERS, Time};
use quayside_world::{BodyId, PlayerRole, TICKS_PER_SECOND, Tick};

use super::walk::Calendar;
use super::{Evidence, share};
use crate::record::{Listener, Seen};
use crate::scenario::{Call, Request};

/// A player who has been in for this long must have every cue that holds.
const TO_CATCH_UP: Duration = Duration::from_secs(3);
/// And one who stays for this long after a fault has cost them a cue must get it after all.
const TO_GET_IT_LATE: Duration = Duration::from_secs(10);

/// What the log says of the show.
#[derive(Debug, Default)]
pub struct Programme {
    /// Each with the ticks in which they were in the venue.
    performers: BTreeMap<BodyId, Range<Tick>>,
    /// Each with the tick whose events hold it.
    cues: Vec<(Tick, Cue)>,
}

/// Over the seconds that count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shown {
    /// The share of players who saw a performer, for the performer and the second in which it was least.
    pub performers_least: Option<f64>,
    /// Sightings of performers and friends, and how many were owed.
    pub times: [u64; 2],
}

impl Programme {
    pub fn follow(&mut self, tick_events: &TickEvents) {
        let joins = tick_events.joins.iter().filter(|join| join.role == PlayerRole::Performer);
        self.performers.extend(joins.map(|join| (join.body, tick_events.tick..Tick(u64::MAX))));
        for (body, _) in &tick_events.leaves {
            self.performers.get_mut(body).into_iter().for_each(|stay| stay.end = tick_events.tick);
        }
        self.cues.extend(tick_events.cues.iter().map(|cue| (tick_events.tick, cue.clone())));
    }

    pub fn shown(
        &self,
        evidence: &Evidence,
        calendar: &Calendar,
        counts: impl Fn(Range<Time>) -> bool,
    ) -> Shown {
        let mut shown = Shown::default();
        for (second, audience) in &evidence.record.show.seconds {
            let [first, end] = [*second, second + 1].map(|it| Tick(it * TICKS_PER_SECOND));
            if !counts(calendar.start_of(first)..calendar.start_of(end)) {
                continue;
            }
            // A join or a leave takes a few ticks to reach provisional state.
            let about = self.performers.iter().filter(|(_, stay)| stay.start < end && first < stay.end + 15);
            for (body, _) in
                about.take(MAX_PERFORMERS).filter(|(_, stay)| stay.start + 15 <= first && end <= stay.end)
            {
                let seen = audience.performers.get(body).copied().unwrap_or_default();
                let least = share(seen.by, audience.players)
                    .into_iter()
                    .chain(shown.performers_least)
                    .reduce(f64::min);
                shown = Shown { performers_least: least, ..shown.and(seen, audience.players) };
            }
            shown = shown.and(audience.friends, audience.friendships);
        }
        shown
    }

    /// How often a player lacked a cue that they were owed, or None if there were no cues. A cue that was due and is not
    /// in the log is lacked by all. One whose way to the players `counts` not may be late, but must still come.
    pub fn cues_missed(
        &self,
        evidence: &Evidence,
        calendar: &Calendar,
        counts: impl Fn(Range<Time>) -> bool,
    ) -> Option<u64> {
        let listeners = &evidence.record.show.listeners;
        let count =
            |lacks: &dyn Fn(&Listener) -> bool| listeners.iter().filter(|it| lacks(it)).count() as u64;
        let logged = self.cues.iter().map(|(logged, cue)| {
            let (way, number) = (calendar.start_of(*logged)..calendar.start_of(cue.says.tick), cue.number.0);
            let (is_timed, ends) = (counts(way.clone()), calendar.start_of(self.end_of(cue)));
            count(&|listener| match listener.late.contains(number) {
                _ if listener.in_time.contains(number) => false,
                _ if is_timed && attended(listener, &way) => true,
                true => false,
                false => listener.attended.iter().any(|stay| {
                    let from = stay.start.max(way.end);
                    let patience = if counts(from..from + TO_CATCH_UP) && is_timed {
                        TO_CATCH_UP
                    } else {
                        TO_GET_IT_LATE
                    };
                    (stay.start <= way.start || from + TO_CATCH_UP < ends) && from + patience <= stay.end
                }),
            })
        });
        let unlogged = self
            .unlogged(evidence)
            .filter(|way| counts(way.clone()))
            .map(|way| count(&|it| attended(it, &way)));
        logged.chain(unlogged).reduce(|a, b| a + b)
    }

    /// How often a player was told a cue twice, and how many cues were told that are not the log's.
    pub fn cues_wrong(&self, evidence: &Evidence, last: Tick) -> Option<u64> {
        let show = &evidence.record.show;
        let is_foreign =
            |told: &&Cue| told.says.tick <= last && !self.cues.iter().any(|(_, cue)| cue == *told);
        let repeats: u64 = show.listeners.iter().map(|listener| listener.repeats).sum();
        (!show.cues.is_empty()).then(|| repeats + show.cues.iter().filter(is_foreign).count() as u64)
    }

    fn end_of(&self, cue: &Cue) -> Tick {
        let later = self.cues.iter().map(|(_, other)| other).filter(|other| {
            other.says.topic == cue.says.topic
                && (other.says.tick, other.number) > (cue.says.tick, cue.number)
        });
        later.map(|other| other.says.tick).fold(cue.says.until(), Tick::min)
    }

    /// The two seconds after each of the scenario's cues that the log lacks.
    fn unlogged<'a>(&'a self, evidence: &'a Evidence) -> impl Iterator<Item = Range<Time>> + 'a {
        let calls =
            evidence.scenario.calls.iter().enumerate().filter(|(_, call)| call.request == Request::Cue);
        let due =
            calls.flat_map(|(nth, call)| call.times(evidence.scenario.duration).map(move |at| (nth, at)));
        let lacked =
            due.filter(|&(nth, at)| !self.cues.iter().any(|(_, cue)| *cue.says.data == Call::cue(nth, at).1));
        lacked.map(|(_, at)| evidence.manifest.start + at).map(|due| due..due + Duration::from_secs(2))
    }
}

impl Shown {
    fn and(self, seen: Seen, owed_to: u64) -> Shown {
        Shown { times: [self.times[0] + seen.times, self.times[1] + Seen::OWED * owed_to], ..self }
    }
}

fn attended(listener: &Listener, span: &Range<Time>) -> bool {
    listener.attended.iter().any(|stay| stay.start <= span.start && span.end <= stay.end)
}
