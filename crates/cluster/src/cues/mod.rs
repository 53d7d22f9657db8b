//! Cues and the set list, as the control group keeps them. See `docs/cues.md`.
//!
//! The [`CueBook`] is logged state, so every replica numbers the same cues alike and runs the set list to the same
//! tick. Gates and directors follow its public half, the [`CueSheet`].

mod programme;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use quayside_wire::{Cue, CueDraft, CueNumber, CueRefusal, CueVerdict, ListPlace};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

pub use self::programme::Programme;
use crate::protocol::calls::OFF_AIR;
use crate::protocol::cue_sheet::{CueSheet, PerformersCue, Posted, Source};
use crate::protocol::set_list::{BadSetList, Runner, SetChange, SetCommand, SetList};
use crate::protocol::tick_events::TickEvents;

/// A tick's events are sealed this many ticks after it starts.
const SEALED_AFTER: u64 = 3;
/// Each counts from the last sealed tick. A second lets a gate send a far player a cue three times.
const LEAST_LEAD: u64 = SEALED_AFTER + TICKS_PER_SECOND;
pub const USUAL_LEAD: u64 = SEALED_AFTER + 2 * TICKS_PER_SECOND;
const MOST_LEAD: u64 = 3600 * TICKS_PER_SECOND;
/// Cues that hold or are still to come. Performers cannot take the operator's last places.
const MOST_OPEN: usize = 64;
const MOST_OPEN_FOR_PERFORMERS: usize = 48;
/// Places beyond those, for the operator's orders to go off air or back on now. Each ends the last as it starts.
const SPARE_FOR_OFF_AIR: usize = 16;
/// Performers may give no cue on a topic that begins with this.
const OPERATORS_OWN: &str = "operator.";
/// Every cue costs every player a packet, so all performers together may give so many in so many ticks.
const PERFORMERS_RATE: (usize, u64) = (8, 4 * TICKS_PER_SECOND);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CueBook {
    sheet: Arc<CueSheet>,
    runner: Option<Runner>,
    /// These go into the next tick's events, and so into history.
    unrecorded: Vec<Cue>,
    set_change: Option<SetChange>,
    /// While an entry from before format 8 is applied: an order to go off air has no spare place.
    #[serde(skip)]
    pub precedes_format_8: bool,
    /// While an entry from before format 6 is applied: a command to the set list delays only cues on its own topics,
    /// and performers may use any topic.
    #[serde(skip)]
    pub precedes_format_6: bool,
    /// While a log of format 2 is read: a command ends all of the list's topics, whoever has taken them, and delays no cue.
    /// The place that is lent to performers is one of the operator's.
    #[serde(skip)]
    pub precedes_format_5: bool,
}

impl CueBook {
    pub fn sheet(&self) -> &Arc<CueSheet> {
        &self.sheet
    }

    pub fn unrecorded(&self) -> &[Cue] {
        &self.unrecorded
    }

    pub fn set_change(&self) -> Option<SetChange> {
        self.set_change.clone()
    }

    pub fn runs(&self, list: &SetList) -> bool {
        self.runner.as_ref().is_some_and(|runner| *runner.list == *list)
    }

    /// Of the set list that runs or is paused. It holds until that ends or is replaced.
    pub fn list_version(&self, sealed: Tick) -> Option<u64> {
        self.runner.as_ref().map(|runner| runner.version(sealed.next() + USUAL_LEAD))
    }

    /// Takes a cue from the operator, or `by` a performer, or changes nothing.
    pub fn give(&mut self, sealed: Tick, by: Option<BodyId>, draft: &CueDraft) -> CueVerdict {
        draft.check_size()?;
        // Calls take effect in the order of the log. So a cue that follows a command to the set list starts no earlier than
        // that does, and comes after all that the list gives for that tick.
        let follows_a_command = self.set_change.is_some() && !self.precedes_format_5;
        let commanded = follows_a_command.then_some(sealed.next() + USUAL_LEAD).filter(|&tick| {
            !self.precedes_format_6
                || self.unrecorded.iter().any(|it| it.says.topic == draft.topic && it.says.tick == tick)
        });
        let tick = if draft.tick == Tick(0) { commanded.unwrap_or(sealed + USUAL_LEAD) } else { draft.tick };
        let (most_lately, lately) = PERFORMERS_RATE;
        let count =
            |counts: &dyn Fn(&Posted) -> bool| self.sheet.posted().iter().filter(|it| counts(it)).count();
        let most_open = if by.is_some() { MOST_OPEN_FOR_PERFORMERS } else { MOST_OPEN };
        // However full it is, there is a way to end what holds.
        let replaces = count(&|it| it.cue.says.topic == draft.topic && it.ends > sealed + MOST_LEAD) > 0;
        // The place that performers are lent for that is none of the operator's.
        let lent =
            count(&|it| it.cue.by.is_some() && it.ends > sealed).saturating_sub(MOST_OPEN_FOR_PERFORMERS);
        let lent = if by.is_none() && !self.precedes_format_5 { lent } else { 0 };
        let is_an_order = by.is_none() && &*draft.topic == OFF_AIR && draft.tick == Tick(0);
        let spare = if is_an_order && !self.precedes_format_8 { SPARE_FOR_OFF_AIR } else { 0 };
        let most_open = most_open + usize::from(replaces) + lent + spare;
        match () {
            () if by.is_some() && draft.topic.starts_with(OPERATORS_OWN) && !self.precedes_format_6 => {
                Err(CueRefusal::NotAllowed)
            }
            () if tick < sealed + LEAST_LEAD => Err(CueRefusal::TooLate),
            () if tick > sealed + MOST_LEAD => Err(CueRefusal::TooEarly),
            () if by.is_some()
                && count(&|it| it.cue.by.is_some() && it.logged + lately > sealed) >= most_lately =>
            {
                Err(CueRefusal::TooOften)
            }
            () if count(&|it| it.ends > sealed) >= most_open => Err(CueRefusal::Full),
            () => {
                if let Some(change) = self.set_change.as_mut().filter(|_| commanded == Some(tick)) {
                    change.taken_since.insert(draft.topic.clone());
                }
                Ok(self.post(sealed, by, CueDraft { tick, ..draft.clone() }, Source::Hand))
            }
        }
    }

    /// The verdict goes on the sheet, so that a repeat through any gate gets the same.
    pub fn hear_performer(&mut self, sealed: Tick, body: BodyId, cue: &PerformersCue) {
        let verdict = self.give(sealed, Some(body), &cue.draft);
        self.revise().note_verdict(body, cue, verdict);
    }

    pub fn refuse_performer(&mut self, body: BodyId, cue: &PerformersCue, why: CueRefusal) {
        self.revise().note_verdict(body, cue, Err(why));
    }

    /// It takes effect in two seconds, since the cues before then are already on their way.
    pub fn command(&mut self, sealed: Tick, command: &SetCommand) -> Result<(), BadSetList> {
        let tick = sealed.next() + USUAL_LEAD;
        let latest = self.sheet.latest_by_topic(tick);
        let is_its_own = |draft: &CueDraft| {
            self.precedes_format_5
                || latest.get(&*draft.topic).is_some_and(|it| {
                    // What it gave on resuming has no place.
                    let is_the_same = it.cue.says.data == draft.data && it.cue.says.until() == draft.until();
                    it.place != ListPlace::NONE || (it.cue.by.is_none() && is_the_same)
                })
        };
        let was_playing = self.sheet.set.as_ref().is_some_and(|set| !set.paused);
        let drafts = Runner::obey(&mut self.runner, command, tick, is_its_own, self.precedes_format_6)?;
        drafts
            .into_iter()
            .for_each(|draft| _ = self.post(sealed, None, draft, Source::List(ListPlace::NONE)));
        self.show_set(tick);
        let change = self.set_change.get_or_insert_default();
        change.playhead = self.runner.as_ref().map(|runner| runner.at);
        if !(was_playing && *command == SetCommand::Resume) {
            change.taken_since.clear();
        }
        if let Some(list) = command.list() {
            change.list = Some(list.clone());
        }
        Ok(())
    }

    /// Called for every tick, with its events as they are logged.
    pub fn seal(&mut self, tick_events: &TickEvents) {
        let (tick, recorded) = (tick_events.tick, &tick_events.cues);
        self.set_change = None;
        self.unrecorded.retain(|cue| recorded.last().is_none_or(|last| cue.number > last.number));
        for &(body, _) in &tick_events.leaves {
            if self.sheet.has_verdicts_for(body) {
                self.revise().forget_performer(body);
            }
        }
        if tick.0.is_multiple_of(TICKS_PER_SECOND) && self.sheet.has_stale(tick) {
            self.revise().forget_stale(tick);
        }
        let Some(runner) = &mut self.runner else { return };
        let (drafts, is_new_item) = runner.advance(tick + USUAL_LEAD, tick_events.set.as_ref());
        self.runner.take_if(|runner| runner.is_over());
        drafts.into_iter().for_each(|(draft, place)| _ = self.post(tick, None, draft, Source::List(place)));
        if is_new_item {
            self.show_set(tick.next() + USUAL_LEAD);
        }
    }

    fn post(&mut self, sealed: Tick, by: Option<BodyId>, says: CueDraft, source: Source) -> CueNumber {
        let cue = self.revise().post(sealed, by, says, source);
        self.unrecorded.push(cue.clone());
        cue.number
    }

    fn show_set(&mut self, next: Tick) {
        self.revise().set = self.runner.as_ref().map(|runner| runner.status(next));
    }

    fn revise(&mut self) -> &mut CueSheet {
        let sheet = Arc::make_mut(&mut self.sheet);
        sheet.version += 1;
        sheet
    }
}
