//! The cues and the set list as of one tick, in the form in which they pass from one generation to the next.

use quayside_wire::{Cue, CueDraft, CueNumber, ListPlace};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

use super::{CueBook, USUAL_LEAD};
use crate::protocol::calls::OFF_AIR;
use crate::protocol::cue_sheet::{CueSheet, Posted, Source};
use crate::protocol::set_list::{Runner, SetChange};
use crate::protocol::tick_events::TickEvents;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Programme {
    sealed: Tick,
    sheet: CueSheet,
    unrecorded: Vec<Unrecorded>,
    runner: Option<Runner>,
}

/// A cue that is not in any tick events yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Unrecorded {
    by: Option<BodyId>,
    says: CueDraft,
    #[serde(default)]
    place: ListPlace,
}

impl Programme {
    pub fn posted(&self) -> &[Posted] {
        self.sheet.posted()
    }

    /// Goes on by one tick of history.
    pub fn follow(&mut self, tick_events: &TickEvents) {
        self.sealed = tick_events.tick;
        for cue in &tick_events.cues {
            let known = self.unrecorded.iter().position(|it| (it.by, &it.says) == (cue.by, &cue.says));
            let known = known.filter(|_| tick_events.source_of(cue) != Source::Hand);
            let listed = known.map(|at| Source::List(self.unrecorded.remove(at).place));
            self.sheet.post_again(tick_events.tick, cue, listed.unwrap_or(tick_events.source_of(cue)));
        }
        if tick_events.tick.0.is_multiple_of(TICKS_PER_SECOND) {
            self.sheet.forget_stale(tick_events.tick);
        }
        if let Some(SetChange { list, playhead, .. }) = tick_events.set.clone() {
            let run = list.map(|list| (list, None)).or(self.runner.take().map(|it| (it.list, it.began)));
            self.runner = run.zip(playhead).map(|((list, began), at)| Runner { list, at, began });
        }
        if let Some(runner) = &mut self.runner {
            let (drafts, _) = runner.advance(tick_events.tick + USUAL_LEAD, tick_events.set.as_ref());
            self.unrecorded.extend(drafts.into_iter().map(|(says, place)| Unrecorded {
                by: None,
                says,
                place,
            }));
        }
        self.runner.take_if(|runner| runner.is_over());
    }

    /// For a generation that ends with this tick, though a few more were sealed, in which nothing happened.
    pub fn end_with(&mut self, tick: Tick) {
        if let Some(runner) = &mut self.runner {
            (0..self.sealed.since(tick)).for_each(|_| runner.step_back());
        }
        self.sealed = tick;
    }

    /// Goes on over ticks whose events are lost. A command to the set list may have been among them, so that stops.
    pub fn skip_to(&mut self, tick: Tick) {
        (self.sealed, self.runner) = (tick, None);
    }

    /// For the cue with this number, which took the show off air after ticks that are lost. Nothing tells when it should
    /// start and end in the world that goes on from here, so it holds until the operator ends it.
    pub fn go_off_air(&mut self, number: CueNumber) {
        self.post_unrecorded();
        let tick = self.sealed.next() + USUAL_LEAD;
        let says = CueDraft { tick, lasts: u32::MAX, topic: OFF_AIR.into(), ..CueDraft::default() };
        self.sheet.post_again(self.sealed, &Cue { number, by: None, says }, Source::Hand);
    }

    /// For a generation that opens after `tick`. The ticks in between never happened, so the show has stood still in them.
    pub fn moved_to(mut self, tick: Tick) -> Programme {
        self.post_unrecorded();
        self.sheet.move_to(tick, tick.since(self.sealed));
        Programme { sealed: tick, ..self }
    }

    fn post_unrecorded(&mut self) {
        for Unrecorded { by, says, place } in self.unrecorded.drain(..) {
            self.sheet.post(self.sealed, by, says, Source::List(place));
        }
    }
}

impl CueBook {
    pub fn programme(&self, sealed: Tick) -> Programme {
        let (sheet, runner) = (CueSheet::clone(&self.sheet), self.runner.clone());
        Programme { sealed, sheet, unrecorded: Vec::new(), runner }
    }

    /// Of a generation that opens after this tick. Its history records again what holds or is to come, with the new ticks.
    pub fn opening(tick: Tick, programme: Programme) -> CueBook {
        let Programme { sheet, runner, .. } = programme.moved_to(tick);
        let open = sheet.posted().iter().filter(|posted| posted.ends > tick);
        let unrecorded = open.map(|posted| posted.cue.clone()).collect();
        let mut book = CueBook { sheet: sheet.into(), runner, unrecorded, ..CueBook::default() };
        book.show_set(tick.next() + USUAL_LEAD);
        book
    }
}
