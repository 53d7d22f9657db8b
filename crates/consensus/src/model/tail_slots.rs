//! Model-checks entries that overtake. [`super::node`] takes a disk for a copy of memory as it once was, and no older than
//! when the last promise was made. This shows that the log and the slots together are one, though their writes overlap, end in
//! any order, fail and are torn, while terms change, entries are replaced and snapshots come.
//! [`Tails`] and [`continuation`] are the real code.

use quayside_cluster::protocol::entry::Entry;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::node::Log;
use crate::HardState;
use crate::safety::tails::{Tails, continuation};

const KEPT: &str = "a power cut leaves what memory held at the last promise, or at some time since";
const OVERTAKES: &str = "a promise rests on a slot alone";
const ENTRIES: usize = 3;
const TERMS: u8 = 2;
const SLOTS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    OverwritesTheLatestSlot,
    OvertakesANewTerm,
    OvertakesASnapshot,
    CountsAFailedWrite,
    StartsFromTheLogAlone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Memory {
    term: u8,
    log: Log,
    snapshot: u64,
}

impl Memory {
    fn hard_state(self) -> HardState {
        HardState { term: self.term.into(), ..HardState::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Since the start. A write, and a promise, is known by its place here.
    history: Vec<Memory>,
    promised: usize,
    tails: Tails,
    writing: Option<usize>,
    log: Memory,
    /// The entries of a log that come after so many.
    saving: [Option<(usize, Log)>; SLOTS],
    slots: [Option<(usize, Log)>; SLOTS],
}

impl State {
    fn memory(&self) -> Memory {
        self.history[self.history.len() - 1]
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    NewTerm,
    /// In this place, from which on all is dropped.
    Append(usize),
    Snapshot,
    BeginLog,
    /// The write reaches the disk, though the replica has not heard of that.
    LandLog,
    EndLog,
    Begin(usize),
    Land(usize),
    End(usize, bool),
    Restart,
}

struct Replica(Option<Flaw>);

impl Replica {
    fn after_a_power_cut(&self, state: &State) -> Memory {
        let entry = |log: Log, nth: usize| Entry {
            index: nth as u64 + 1,
            term: log.0[nth].into(),
            data: Default::default(),
        };
        let slots = state.slots.iter().flatten().filter(|_| self.0 != Some(Flaw::StartsFromTheLogAlone));
        let tails = Vec::from_iter(
            slots.map(|&(after, log)| Vec::from_iter((after..log.len()).map(|nth| entry(log, nth)))),
        );
        let mut found = state.log;
        for entry in continuation(found.term.into(), found.log.end(), &tails) {
            found.log.0[entry.index as usize - 1] = entry.term as u8;
        }
        found
    }

    fn free_slot(&self, state: &State) -> Option<usize> {
        let seen = match self.0 {
            Some(Flaw::OvertakesANewTerm) => Memory { term: state.log.term, ..state.memory() },
            Some(Flaw::OvertakesASnapshot) => Memory { snapshot: 0, ..state.memory() },
            _ => state.memory(),
        };
        let slot = state.tails.free_slot(seen.hard_state(), seen.snapshot)?;
        match self.0 {
            Some(Flaw::OverwritesTheLatestSlot) => state.saving.iter().position(Option::is_none),
            _ => (slot < SLOTS).then_some(slot),
        }
    }
}

impl Model for Replica {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let log = Memory { term: 1, ..Memory::default() };
        vec![State { history: vec![log], log, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let Memory { term, log, snapshot } = state.memory();
        let first = if log.end().term == u64::from(term) { log.len() } else { snapshot as usize };
        steps.extend((first..ENTRIES.min(log.len() + 1)).map(Step::Append).chain([Step::Restart]));
        steps.extend((log.len() < ENTRIES).then_some(Step::Snapshot));
        steps.extend((term < TERMS).then_some(Step::NewTerm));
        steps.extend(if state.writing.is_some() {
            &[Step::LandLog, Step::EndLog][..]
        } else {
            &[Step::BeginLog]
        });
        steps.extend(self.free_slot(state).map(Step::Begin));
        for slot in (0..SLOTS).filter(|&slot| state.saving[slot].is_some()) {
            steps.extend([Step::Land(slot), Step::End(slot, true), Step::End(slot, false)]);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, memory, latest) = (before.clone(), before.memory(), before.history.len() - 1);
        let State { history, promised, tails, writing, log, saving, slots } = &mut state;
        let with_entry_at = |place: usize| {
            let mut log = memory.log.prefix(place);
            log.0[place] = memory.term;
            Memory { log, ..memory }
        };
        match step {
            Step::NewTerm => history.push(Memory { term: memory.term + 1, ..memory }),
            Step::Append(place) => history.push(with_entry_at(place)),
            Step::Snapshot => history
                .push(Memory { snapshot: memory.log.end().index + 1, ..with_entry_at(memory.log.len()) }),
            Step::BeginLog => *writing = Some(latest),
            Step::LandLog => *log = history[(*writing)?],
            Step::EndLog => {
                let written = writing.take()?;
                (*log, *promised) = (history[written], written.max(*promised));
                tails.logged(log.hard_state(), log.log.end());
            }
            Step::Begin(slot) => {
                (saving[slot], slots[slot]) = (Some((tails.last_logged() as usize, memory.log)), None);
                tails.begin(slot, memory.log.end(), latest as u64);
            }
            Step::Land(slot) => slots[slot] = saving[slot],
            Step::End(slot, is_synced) => {
                slots[slot] = saving[slot].take().filter(|_| is_synced).or(slots[slot]);
                let ready = tails.end(slot, is_synced || self.0 == Some(Flaw::CountsAFailedWrite));
                *promised = (ready.unwrap_or(0) as usize).max(*promised);
            }
            Step::Restart => {
                state = State {
                    history: vec![self.after_a_power_cut(before)],
                    log: *log,
                    slots: *slots,
                    ..State::default()
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |replica: &Replica, state: &State| {
                state.history[state.promised..].contains(&replica.after_a_power_cut(state))
            }),
            Property::sometimes(OVERTAKES, |_, state: &State| {
                !state.history[state.promised..].contains(&state.log)
            }),
        ]
    }
}

#[test]
fn an_entry_that_was_acknowledged_from_a_slot_outlasts_any_power_cut() {
    let checker = Replica(None).checker().spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Flaw::*;
    for flaw in [
        OverwritesTheLatestSlot,
        OvertakesANewTerm,
        OvertakesASnapshot,
        CountsAFailedWrite,
        StartsFromTheLogAlone,
    ] {
        let checker = Replica(Some(flaw)).checker().finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery(KEPT).is_some(), "{flaw:?}");
    }
}
