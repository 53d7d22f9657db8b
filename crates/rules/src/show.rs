//! The rules' part in the whole venue's tick: swapping modules, giving cues, and making the next board.

use std::iter::repeat_n;

use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::show::{LEAD_TICKS, RULES_TOPICS, Show, ShowState, Stage, Takings, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{Cue, CueNumber};
use quayside_world::{Rules, StateSum};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::abi::{SHOW_FUEL, Turn};
use crate::bodies::{Ruling, is_too_costly};
use crate::guest::{Guest, HostFault, Outcome, prepare, with_guest};
use crate::transit;

/// As many as the log lets be open, and as many again that have come due. Beyond that the oldest wait no longer for a
/// tick of their own, nor for anybody to come in.
const MOST_CUES: usize = 128;

/// What a tick's end came to.
#[derive(Clone, Debug, Default)]
pub struct Followed {
    /// What the rules add to the sum that the tick's digest is made of.
    pub sum: StateSum,
    /// Of `body` and `show` together.
    pub usage: Usage,
    /// Those that a call of `show` has taken.
    pub(crate) cues: Vec<CueNumber>,
    pub(crate) trapped: Option<ShowCall>,
}

/// All that one call of `show` is given.
#[derive(Clone, Debug)]
pub(crate) struct ShowCall {
    pub ruling: Ruling,
    pub turn: Turn,
    pub sums: Vec<i64>,
    pub cue: Option<Cue>,
}

impl ShowCall {
    pub fn make(&self, guest: &mut Guest) -> Result<Outcome, HostFault> {
        guest.show(&self.ruling.stage.board, &self.sums, self.turn, self.cue.as_ref())
    }
}

/// Takes `show` through the end of a tick, in which all bodies together have come to `takings`.
///
/// While the venue is empty the rules are called only for cues that have no room to wait, and leave its digests alone. So its
/// ticks stay idle, and need no files.
///
/// A cue stays in the state until a call of `show` that was given it has come to its end.
///
/// A failure leaves `show` as it was.
pub fn follow(show: &mut Show, tick_events: &TickEvents, takings: &Takings) -> Result<Followed, HostFault> {
    follow_under(Rules::LATEST, show, tick_events, takings)
}

/// Before the eighth rules a cue was dropped if it fell due while no module ran, if `show` trapped on it, or at an unload.
pub(crate) fn follow_under(
    rules: Rules,
    show: &mut Show,
    tick_events: &TickEvents,
    takings: &Takings,
) -> Result<Followed, HostFault> {
    let holds_cues = rules >= Rules::Eighth;
    if show.is_none()
        && tick_events.modules.is_empty()
        && !(holds_cues && cues_in(tick_events).next().is_some())
    {
        return Ok(Followed::default());
    }
    let opening = || ShowState { stages: vec![Stage::default(); HORIZON as usize], ..ShowState::default() };
    let mut state = show.as_deref().cloned().unwrap_or_else(opening);
    transit::follow(&mut state, tick_events, takings);
    take_in(&mut state, tick_events);

    let (tick, mut stage) = (tick_events.tick, state.latest().clone());
    // For a few ticks after a swap, the bodies still go by the module before.
    stage.is_halted |= state.stages[0].since == stage.since && is_too_costly(takings.usage);
    if let Some((_, module)) = state.coming.extract_if(.., |(due, _)| *due <= tick).next() {
        let board = if module == Default::default() { Default::default() } else { stage.board };
        stage = Stage { module, since: tick, has_begun: false, is_halted: false, board };
        state.cues.splice(..0, std::mem::take(&mut state.set_aside));
        state.cues.sort_by_key(|cue| cue.says.tick);
    }
    let bodies: u32 = tick_events.member_hashes.iter().map(|members| members.count).sum();
    let mut followed = Followed { usage: takings.usage, ..Followed::default() };
    if stage.module == Default::default() || stage.is_halted {
        state.cues.retain(|cue| holds_cues || cue.says.tick > tick || !state.coming.is_empty());
    } else {
        // A module is told that a call is its first until the sums are its own, so that it can drop those of the one before.
        let has_old_sums =
            state.stages[0].since != stage.since && state.stages[0].module != Default::default();
        // A cue that follows a load is meant for the new module, and waits for it.
        let waits = has_old_sums || state.coming.iter().any(|&(_, module)| module != Default::default());
        let due = if waits { 0 } else { state.cues.partition_point(|cue| cue.says.tick <= tick) };
        let crowded_out = due.min(state.cues.len().saturating_sub(MOST_CUES));
        // Each of those has a call of its own. The tick's sums are given once.
        let calls = repeat_n(Vec::new(), crowded_out).chain((bodies > 0).then(|| takings.sums.clone()));
        for (nth, sums) in calls.enumerate() {
            let turn = Turn {
                tick: tick.0 as u32,
                bodies,
                is_first: (!stage.has_begun).into(),
                ..bytemuck::Zeroable::zeroed()
            };
            let cue = (nth < due).then(|| state.cues.remove(0));
            let mut call = ShowCall { ruling: Ruling::of(&state, &stage), turn, sums, cue };
            if call_show(&call, &mut stage, &mut followed)? {
                followed.cues.extend(call.cue.map(|cue| cue.number));
            } else if let Some(cue) = call.cue.take().filter(|_| holds_cues) {
                state.set_aside.push(cue);
                // The tick's sums must not be lost for it.
                if nth == crowded_out {
                    call_show(&call, &mut stage, &mut followed)?;
                }
            }
            stage.has_begun &= !has_old_sums;
        }
    }
    if bodies > 0 {
        let Usage { calls, traps, events, fuel } = followed.usage;
        let counts = hash_words(&[hash_of(&stage), takings.hash, calls, traps, events, fuel]);
        followed.sum = StateSum(xxh3_64_with_seed(bytemuck::cast_slice(&takings.sums), counts));
    }

    let gone_by = state.stages.remove(0);
    state.stages.push(stage);
    let ShowState { stages, coming, modules, .. } = &mut state;
    modules.retain(|it| {
        stages.iter().any(|stage| stage.module == it.id) || coming.iter().any(|(_, id)| *id == it.id)
    });
    // Bodies forget their memos in the first tick that goes by no module.
    let is_over = modules.is_empty() && coming.is_empty() && gone_by.module == Default::default();
    let holds_any = holds_cues && !(state.cues.is_empty() && state.in_transit.taken.is_empty());
    *show = (!is_over || holds_any).then(|| state.into());
    Ok(followed)
}

/// Those that a tick logs for the rules, and that are still to come.
fn cues_in(tick_events: &TickEvents) -> impl Iterator<Item = &Cue> {
    let is_theirs =
        |cue: &&Cue| cue.says.topic.starts_with(RULES_TOPICS) && cue.says.tick >= tick_events.tick;
    tick_events.cues.iter().filter(is_theirs)
}

fn take_in(state: &mut ShowState, tick_events: &TickEvents) {
    for module in &tick_events.modules {
        // One that is overtaken never runs, so that a checkpoint holds few however many are loaded.
        state.coming.retain(|&(_, id)| id == Default::default());
        state.coming.push((tick_events.tick + LEAD_TICKS, module.id));
        if !module.is_none() && !state.modules.contains(module) {
            prepare(module);
            state.modules.push(module.clone());
        }
    }
    for cue in cues_in(tick_events) {
        if cue.number > state.last_cue {
            state.last_cue = cue.number;
            state.cues.push(cue.clone());
        } else if let Some(moved) = state.cues.iter_mut().find(|it| it.number == cue.number) {
            moved.says.tick = cue.says.tick;
        }
    }
    state.cues.sort_by_key(|cue| cue.says.tick);
}

/// Says whether it came to its end. A call that traps leaves the board as it was.
pub(crate) fn call_show(
    call: &ShowCall,
    stage: &mut Stage,
    followed: &mut Followed,
) -> Result<bool, HostFault> {
    let answer = with_guest(&call.ruling.module, |guest| {
        let Some(guest) = guest else { return Ok(None) };
        Ok(call.make(guest)?.ok().map(|fuel| (fuel, guest.board().to_vec())))
    })?;
    let has_ended = answer.is_some();
    match answer {
        Some((fuel, board)) => {
            followed.usage.add(Usage { calls: 1, fuel: fuel.into(), ..Usage::default() });
            (stage.board, stage.has_begun) = (board.into(), true);
        }
        None => {
            followed.usage.add(Usage { calls: 1, traps: 1, events: 0, fuel: SHOW_FUEL.into() });
            followed.trapped = Some(call.clone());
        }
    }
    Ok(has_ended)
}

pub(crate) fn hash_of(Stage { module, since, has_begun, is_halted, board }: &Stage) -> u64 {
    xxh3_64_with_seed(board, hash_words(&[module.0, since.0, (*has_begun).into(), (*is_halted).into()]))
}

fn hash_words(words: &[u64]) -> u64 {
    xxh3_64(bytemuck::cast_slice(words))
}
