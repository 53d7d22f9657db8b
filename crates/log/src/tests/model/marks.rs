//! Model-checks rule 7: who keeps a mark, when one is raised, and when a reply may leave.
//!
//! The model in `consensus` shows that a group acts as one log, and that it stops for a mark which it lacks. So here the group is
//! one log, all of whose disks may go back together, and which then goes on without hearing anybody. One keeper is all that runs
//! of another group, which is the weakest case, and one is in reserve. [`LogEnd::may_replace`] and [`Saved`] are the real code.

use quayside_cluster::protocol::message::LogEnd;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::marks::Saved;

const SHOWS: &str = "if an entry that was told of is lost, some keeper's disk has a mark that the log lacks";
const SOUND: &str = "no keeper contradicts a log that has lost nothing";
const IN_RESERVE: &str = "a reply leaves though no disk of the other group has a mark";
const KEEPERS: usize = 2;
const ENTRIES: usize = 2;
const TERMS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// As when a call was confirmed once all of its own group's disks had it.
    ConfirmsAlone,
    AnyLaterMarkReplaces,
    KeeperSpeaksBeforeItsSync,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Keeper {
    memory: LogEnd,
    disk: LogEnd,
    /// What the group has last heard from it.
    heard: LogEnd,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    term: u64,
    /// All of it is committed.
    log: Vec<LogEnd>,
    keepers: [Keeper; KEEPERS],
    /// A mark and a `found`, which may reach any keeper at any later time, and again.
    delayed: Option<(LogEnd, LogEnd)>,
    /// How many entries of `log` replies have told of.
    told: usize,
    has_gone_back: bool,
    has_lost_what_it_told: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit,
    Elect,
    GoBack(usize),
    Reply(usize),
    Ask(usize),
    Delay(usize),
    Arrive(usize),
    Sync(usize),
    Crash(usize),
    Hear(usize),
}

impl State {
    fn holds(&self, mark: LogEnd) -> bool {
        mark == LogEnd::default() || self.log.contains(&mark)
    }

    fn found(&self, keeper: usize) -> LogEnd {
        Some(self.keepers[keeper].heard).filter(|&mark| self.holds(mark)).unwrap_or_default()
    }

    fn request(&self, keeper: usize) -> (LogEnd, LogEnd) {
        (self.log.last().copied().unwrap_or_default(), self.found(keeper))
    }
}

struct Marks(Option<Flaw>);

impl Marks {
    fn raise(&self, keeper: &mut Keeper, (mark, found): (LogEnd, LogEnd)) {
        let found = if self.0 == Some(Flaw::AnyLaterMarkReplaces) { keeper.memory } else { found };
        if mark.may_replace(keeper.memory, found) {
            keeper.memory = mark;
        }
    }

    fn may_reply(&self, state: &State, entry: LogEnd) -> bool {
        let group = [state.found(0), LogEnd::default(), LogEnd::default()];
        let saved = Saved::default().with_group(group.into_iter()).with_one(state.found(1));
        saved.covers(entry, true) || self.0 == Some(Flaw::ConfirmsAlone)
    }
}

impl Model for Marks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { term: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.log.len() < ENTRIES).then_some(Step::Commit));
        if state.term < TERMS {
            steps.extend((0..state.log.len()).map(Step::GoBack).chain([Step::Elect]));
        }
        let untold = state.told..state.log.len();
        steps.extend(untold.filter(|&nth| self.may_reply(state, state.log[nth])).map(Step::Reply));
        for keeper in 0..KEEPERS {
            let late = if state.delayed.is_some() { Step::Arrive } else { Step::Delay };
            steps.extend([Step::Ask, Step::Sync, Step::Crash, Step::Hear, late].map(|step| step(keeper)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let State { term, log, keepers, told, .. } = &mut state;
        match step {
            Step::Commit => log.push(LogEnd { term: *term, index: log.len() as u64 + 1 }),
            Step::Elect => *term += 1,
            // By rule 9 it does not use a term again.
            Step::GoBack(len) => {
                log.truncate(len);
                keepers.iter_mut().for_each(|keeper| keeper.heard = LogEnd::default());
                (*term, *told) = (*term + 1, len.min(*told));
                state.has_lost_what_it_told |= len < before.told;
                state.has_gone_back = true;
            }
            Step::Reply(nth) => *told = nth + 1,
            Step::Ask(nth) => self.raise(&mut keepers[nth], before.request(nth)),
            Step::Delay(nth) => state.delayed = Some(before.request(nth)),
            Step::Arrive(nth) => self.raise(&mut keepers[nth], before.delayed?),
            Step::Sync(nth) => keepers[nth].disk = keepers[nth].memory,
            Step::Crash(nth) => keepers[nth].memory = keepers[nth].disk,
            Step::Hear(nth) => {
                let Keeper { memory, disk, heard } = &mut keepers[nth];
                *heard = if self.0 == Some(Flaw::KeeperSpeaksBeforeItsSync) { *memory } else { *disk };
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SHOWS, |_, state: &State| {
                !state.has_lost_what_it_told || state.keepers.iter().any(|it| !state.holds(it.disk))
            }),
            Property::always(SOUND, |_, state: &State| {
                state.has_gone_back || state.keepers.iter().all(|it| state.holds(it.memory))
            }),
            Property::sometimes(IN_RESERVE, |_, state: &State| {
                state.told > 0 && state.keepers[0].disk == LogEnd::default()
            }),
        ]
    }
}

#[test]
fn whatever_a_reply_has_told_of_cannot_be_lost_without_a_disk_that_shows_it() {
    let checker = Marks(None).checker().spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Flaw::*;
    for flaw in [ConfirmsAlone, AnyLaterMarkReplaces, KeeperSpeaksBeforeItsSync] {
        let checker = Marks(Some(flaw)).checker().finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery(SHOWS).is_some(), "{flaw:?}");
    }
}
