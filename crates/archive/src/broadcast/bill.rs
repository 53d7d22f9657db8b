//! What a broadcast tells apart from the bodies: who is playing, what, and when.

use std::collections::BTreeMap;

use quayside_cluster::cues::USUAL_LEAD;
use quayside_cluster::protocol::calls::{Action, OFF_AIR};
use quayside_cluster::protocol::cue_sheet::{Posted, Source, ends_other};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{Cue, Numbering, Profile, Schedule};
use quayside_world::{BodyId, PlayerRole, Tick};

#[derive(Clone, Debug, Default)]
pub struct Bill {
    /// No fan's profile is ever kept here, so none can get into a file.
    performers: BTreeMap<BodyId, Profile>,
    /// By number, each with the tick in which it runs out or is replaced.
    cues: Vec<(Cue, Source, Tick)>,
    pub schedule: Option<Schedule>,
    pub numbering: Option<Numbering>,
    /// The operator has switched the broadcast off.
    pub is_off_air: bool,
    /// The start of the latest off-air cue that was meant for now. Like any cue it starts two seconds after its call, so that
    /// calls keep their order, but the broadcast does not wait for that.
    hushed_until: Tick,
}

impl Bill {
    pub fn new(
        mut profiles: BTreeMap<BodyId, Profile>,
        cues: &[Posted],
        numbering: Option<Numbering>,
    ) -> Bill {
        profiles.retain(|_, profile| profile.role == PlayerRole::Performer);
        let cues = cues.iter().map(|posted| (posted.cue.clone(), posted.source(), posted.ends)).collect();
        Bill { performers: profiles, cues, numbering, ..Bill::default() }
    }

    /// For one whose cues are those with which a generation opens after `tick`. It has none of their calls, so an operator's
    /// that is about to start may have been meant for now.
    pub fn opening_after(mut self, tick: Tick) -> Bill {
        let orders = self.cues.iter().filter(|(cue, source, ends)| {
            *source == Source::Hand && &*cue.says.topic == OFF_AIR && cue.says.tick < *ends
        });
        let starts =
            orders.map(|(cue, ..)| cue.says.tick).filter(|&starts| starts <= tick.next() + USUAL_LEAD);
        self.hushed_until = starts.max().unwrap_or_default();
        self
    }

    pub fn follow(&mut self, tick_events: &TickEvents) {
        let performers = tick_events.profiles.iter().filter(|(_, it)| it.role == PlayerRole::Performer);
        self.performers.extend(performers.cloned());
        tick_events.leaves.iter().for_each(|(body, _)| _ = self.performers.remove(body));
        for cue in &tick_events.cues {
            // A generation soon repeats those that it has opened with, but not who gave them.
            if self.cues.iter().all(|(known, ..)| known.number != cue.number) {
                self.post(cue, tick_events.source_of(cue));
            }
        }
        self.hush(tick_events);
        self.schedule = tick_events.schedule.or(self.schedule);
        self.numbering = self.numbering.or(tick_events.numbering);
        self.is_off_air = tick_events.off_air.unwrap_or(self.is_off_air);
    }

    fn hush(&mut self, tick_events: &TickEvents) {
        let is_for_now = |action: &Action| matches!(action, Action::Cue(draft) if draft.tick == Tick(0));
        let calls = tick_events.calls.iter().filter(|it| it.action.goes_off_air() && is_for_now(&it.action));
        self.hushed_until = calls.filter_map(|it| Some(it.cue?.1)).fold(self.hushed_until, Tick::max);
    }

    fn post(&mut self, cue: &Cue, source: Source) {
        let mut ends = cue.says.until();
        for (other, its_source, other_ends) in &mut self.cues {
            if ends_other((cue, source), (other, *its_source)) {
                *other_ends = cue.says.tick.min(*other_ends);
            } else if ends_other((other, *its_source), (cue, source)) {
                ends = ends.min(other.says.tick);
            }
        }
        self.cues.push((cue.clone(), source, ends));
    }

    pub(super) fn performer(&self, body: BodyId) -> Option<&Profile> {
        self.performers.get(&body)
    }

    /// Whether a cue keeps any of these ticks off air. The last is no earlier than the last that it has followed.
    pub(super) fn hides(&self, first: Tick, last: Tick) -> bool {
        let mut spans = self.cues.iter().filter(|(cue, ..)| &*cue.says.topic == OFF_AIR);
        first < self.hushed_until
            || spans.any(|(cue, _, ends)| cue.says.tick <= last && cue.says.tick.max(first) < *ends)
    }

    pub(super) fn forget_cues_before(&mut self, tick: Tick) {
        self.cues.retain(|&(.., ends)| ends >= tick);
    }

    pub(super) fn cues(&self) -> impl Iterator<Item = &Cue> {
        self.cues.iter().map(|(cue, ..)| cue)
    }
}
