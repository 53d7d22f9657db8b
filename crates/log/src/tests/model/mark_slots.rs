//! Model-checks a keeper's disk. [`super::marks`] takes it for one value that a sync raises and a crash leaves alone. This shows
//! that the log and the slots together act so, though their writes overlap, end in any order, fail, and are torn.
//! [`MarkWrites`] is the real code.

use std::collections::BTreeMap;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::message::LogEnd;
use quayside_wire::Time;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::mark_writes::{MarkSet, MarkWrites, Target};

const KEPT: &str = "a power cut at any moment leaves every mark that the keeper has called saved";
const OVERTAKES: &str = "a mark is called saved while an earlier write of the log is under way";
const MARKS: u64 = 4;
const SLOTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    OverwritesTheLatestSlot,
    UsesASlotBeforeTheLog,
    CountsAFailedWrite,
    StartsFromTheLogAlone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    kept: u64,
    writes: MarkWrites,
    under_way: BTreeMap<Target, u64>,
    /// What is sure to be there after a power cut.
    disk: BTreeMap<Target, u64>,
    /// In any life.
    told: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Hear,
    Begin(Target),
    /// The write reaches the disk, though the keeper has not heard of that.
    Land(Target),
    End(Target),
    Fail(Target),
    Restart,
}

struct Keeper(Option<Flaw>);

impl Keeper {
    fn free_slot(&self, state: &State) -> Option<usize> {
        let idle = (0..SLOTS).find(|&slot| !state.under_way.contains_key(&Target::Slot(slot)));
        match (self.0, state.writes.saved().is_empty()) {
            (Some(Flaw::OverwritesTheLatestSlot), false) | (Some(Flaw::UsesASlotBeforeTheLog), true) => idle,
            _ => state.writes.free_slot().filter(|&slot| slot < SLOTS),
        }
    }
}

impl Model for Keeper {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Restart);
        steps.extend((state.kept < MARKS).then_some(Step::Hear));
        steps.extend((!state.under_way.contains_key(&Target::Log)).then_some(Step::Begin(Target::Log)));
        steps.extend(self.free_slot(state).map(|slot| Step::Begin(Target::Slot(slot))));
        for &target in state.under_way.keys() {
            steps.extend([Step::Land, Step::End, Step::Fail].map(|step| step(target)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let State { kept, writes, under_way, disk, told } = &mut state;
        match step {
            Step::Hear => *kept += 1,
            Step::Begin(target) => {
                let marks = MarkSet::from([(Group::Control, LogEnd { term: 1, index: *kept })]);
                writes.begin(Time::default(), target, &marks);
                under_way.insert(target, *kept);
                disk.retain(|&it, _| it != target || it == Target::Log);
            }
            Step::Land(target) => _ = disk.insert(target, under_way[&target]),
            Step::End(target) => {
                disk.insert(target, under_way.remove(&target)?);
                writes.end(target, true);
            }
            Step::Fail(target) => {
                under_way.remove(&target);
                writes.end(target, self.0 == Some(Flaw::CountsAFailedWrite));
            }
            Step::Restart => {
                let is_read = |target| target == Target::Log || self.0 != Some(Flaw::StartsFromTheLogAlone);
                *kept = disk.iter().filter(|it| is_read(*it.0)).map(|it| *it.1).max().unwrap_or(0);
                (*writes, *under_way) = Default::default();
            }
        }
        *told = writes.saved().values().fold(*told, |told, mark| told.max(mark.index));
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.disk.values().max().copied().unwrap_or(0) >= state.told
            }),
            Property::sometimes(OVERTAKES, |_, state: &State| {
                state.under_way.get(&Target::Log).is_some_and(|&mark| mark < state.told)
            }),
        ]
    }
}

#[test]
fn a_mark_that_was_called_saved_outlasts_any_power_cut() {
    let checker = Keeper(None).checker().spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Flaw::*;
    for flaw in [OverwritesTheLatestSlot, UsesASlotBeforeTheLog, CountsAFailedWrite, StartsFromTheLogAlone] {
        let checker = Keeper(Some(flaw)).checker().finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery(KEPT).is_some(), "{flaw:?}");
    }
}
