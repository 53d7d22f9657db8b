//! The operator's cues, held against their calls. The set list is played again, by a playhead that knows only the calls.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::set_list::SetCommand;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::Tick;

use super::promise;
use crate::Breach;
use crate::concert::{ITEM_TICKS, ITEMS, SET_TOPIC};

/// From the tick whose events record a call to its effect: two seconds, and the tenth that sealing takes.
const TAKES_EFFECT_AFTER: u64 = 63;

/// Returns in how many ticks a set list was playing.
pub fn check(tick_events: &BTreeMap<Tick, Arc<TickEvents>>) -> Result<u64, Breach> {
    let cues =
        Vec::from_iter(tick_events.values().flat_map(|tick_events| &tick_events.cues).map(|cue| &cue.says));
    // Ticks from the start of the list.
    let (mut playhead, mut paused, mut played) = (None::<u64>, false, 0);
    // The cues that the last call leads to are recorded a few ticks after it.
    let last = tick_events.keys().next_back().map_or(Tick::OPENING, |&last| last - 30);
    for (&tick, TickEvents { calls, .. }) in
        tick_events.range(..=last).map(|(tick, tick_events)| (tick, &**tick_events))
    {
        for call in calls.iter().filter(|call| call.refused.is_none()) {
            match &call.action {
                Action::Abridged { text, .. } if text.starts_with("run a set list") => {
                    (playhead, paused) = (Some(0), false)
                }
                Action::Set(SetCommand::Pause) => paused = true,
                Action::Set(SetCommand::Resume) => paused = false,
                Action::Set(SetCommand::Skip) => {
                    playhead = playhead.map(|at| (at + 1).next_multiple_of(ITEM_TICKS))
                }
                Action::Set(SetCommand::Stop) => playhead = None,
                Action::Cue(draft) => {
                    let times = cues.iter().filter(|cue| cue.data == draft.data).count();
                    promise!(2, times == 1, "the operator's {draft:?} is in the log {times} times");
                }
                _ => {}
            }
        }
        playhead = playhead.filter(|&at| at < ITEMS * ITEM_TICKS);
        let then = tick + TAKES_EFFECT_AFTER;
        let latest = cues.iter().rfind(|cue| *cue.topic == *SET_TOPIC && cue.tick <= then);
        let heard = latest.filter(|cue| then < cue.until()).map(|cue| {
            cue.data.parse::<u64>().unwrap_or(ITEMS) * ITEM_TICKS
                + u64::from(cue.elapsed)
                + then.since(cue.tick)
        });
        let due = playhead.filter(|_| !paused);
        promise!(
            2,
            heard == due,
            "in tick {then} the set list should be at {due:?}, and its cues say {heard:?}"
        );
        (playhead, played) = (due.map(|at| at + 1).or(playhead), played + u64::from(due.is_some()));
    }
    Ok(played)
}
