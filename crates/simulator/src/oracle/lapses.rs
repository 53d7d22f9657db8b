//! P6: an intent holds while any gate hears its player, seated or not, and ends soon after none does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::packed::Packed;
use quayside_wire::{PlayerId, Welcome};
use quayside_world::{BodyId, Input, InputNumber, Tick};

use super::deadlines::Deadlines;
use super::inputs::Inputs;
use super::{Breach, promise};
use crate::event_queue::true_time;
use crate::{FaultProfile, Harm, Script};

const LAPSE_WITHIN: Duration = Duration::from_secs(2);
const HOLDS_FOR: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Lapses {
    /// As the latest generation opened.
    pub all_came_to_rest: Tick,
    /// With when each was first handed out.
    all: BTreeMap<(BodyId, Tick), Duration>,
    players: BTreeMap<BodyId, PlayerId>,
    /// When each of a player's packets that were read had arrived, and where.
    packets: BTreeMap<PlayerId, BTreeSet<(Duration, Address)>>,
    /// When the last packet of each can have reached a gate.
    vanished: BTreeMap<BodyId, Duration>,
    /// When each session was first welcomed, by the last input number of the sessions before it.
    sessions: BTreeMap<(BodyId, InputNumber), Duration>,
    /// When a session was last told that it had lost each.
    pub replaced: BTreeMap<BodyId, Duration>,
}

impl Lapses {
    pub fn joined(&mut self, now: Duration, player: PlayerId, welcome: &Welcome) {
        self.players.insert(welcome.body, player);
        self.sessions.entry((welcome.body, welcome.last_input)).or_insert(now);
    }

    /// Whether the session that made this input had lost the body by then. Its successor is welcomed a little later.
    fn was_taken_over(&self, body: BodyId, input: InputNumber, by: Duration) -> bool {
        let since =
            |first| self.sessions.range((body, first)..=(body, InputNumber(u32::MAX))).map(|it| *it.1);
        // The show may end with that welcome on its way.
        let is_unwelcomed = |&told: &Duration| since(InputNumber(0)).all(|at| at + LAPSE_WITHIN < told);
        let pending = self.replaced.get(&body).copied().filter(is_unwelcomed);
        since(input).chain(pending).any(|welcomed| welcomed <= by + LAPSE_WITHIN)
    }

    pub fn heard(&mut self, arrived: Duration, gate: Address, player: PlayerId) {
        self.packets.entry(player).or_default().insert((arrived, gate));
    }

    pub fn vanished(&mut self, body: BodyId, last_packet: Duration) {
        self.vanished.insert(body, last_packet);
    }

    pub fn handed_out(&mut self, now: Duration, inputs: &[(Tick, Packed<Input>)]) {
        for (tick, inputs) in inputs {
            for lapse in inputs.iter().filter(|input| input.is_lapse()) {
                self.all.entry((lapse.body, *tick)).or_insert(now);
            }
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (BodyId, Tick)> {
        self.all.keys().copied()
    }

    pub fn verdict(&self, script: &Script, inputs: &Inputs, deadlines: &Deadlines) -> Result<(), Breach> {
        // A storm may cut any gate from any leader, and set any clock wrong. One that is steady has faults that were chosen.
        if script.profile != FaultProfile::Storm || script.steady {
            self.held_while_heard(script, inputs, deadlines)?;
        }
        for (&body, &last_packet) in &self.vanished {
            let due = last_packet + LAPSE_WITHIN;
            let is_timed = script.profile != FaultProfile::Storm && !deadlines.is_troubled(due);
            let is_in_time = |tick| {
                !is_timed || deadlines.schedule_of(tick).is_some_and(|it| it.start_of(tick) <= true_time(due))
            };
            let last = inputs.last_intent(body);
            let ended = self
                .iter()
                .any(|(its, tick)| its == body && last.is_some_and(|it| it.tick <= tick) && is_in_time(tick));
            let was_moving = last.is_some_and(|it| it.intent.is_active() && it.tick > self.all_came_to_rest);
            let was_taken_out = inputs.expelled.get(&body).is_some_and(|&called| !is_timed || called <= due);
            promise!(
                6,
                ended || was_taken_out || !was_moving,
                "body {body} ran on after its player had vanished"
            );
        }
        Ok(())
    }

    /// Before each lapse, and since the input that it ends, there was a silence at every gate that could have told the log.
    fn held_while_heard(
        &self,
        script: &Script,
        inputs: &Inputs,
        deadlines: &Deadlines,
    ) -> Result<(), Breach> {
        let is_harmful =
            |fault: usize| !matches!(script.faults[fault].harm, Harm::Drain | Harm::OverloadGate);
        for (&(body, tick), &handed_out) in &self.all {
            // A session's packets keep only its own intent alive.
            let is_own =
                inputs.last_before(body, tick).is_none_or(|it| !self.was_taken_over(body, it, handed_out));
            let packets =
                self.players.get(&body).and_then(|player| self.packets.get(player)).filter(|_| is_own);
            let told = packets
                .into_iter()
                .flatten()
                .filter(|(at, gate)| !deadlines.is_harmed(gate, *at, is_harmful));
            let heard = Vec::from_iter(told.map(|&(at, _)| at));
            let (start, end) = (inputs.last_reached(body, tick), handed_out);
            let times =
                || [start].into_iter().chain(heard.iter().copied().filter(|at| (start..end).contains(at)));
            let was_silent =
                times().zip(times().skip(1).chain([end])).any(|(one, next)| next >= one + HOLDS_FOR);
            // With no fault, it does not take effect early either.
            let starts = deadlines
                .schedule_of(tick)
                .filter(|_| script.profile == FaultProfile::Calm)
                .map(|it| it.start_of(tick));
            let is_early = starts.is_some_and(|starts| {
                heard.iter().map(|&at| true_time(at)).any(|at| at < starts && starts < at + HOLDS_FOR)
            });
            promise!(
                6,
                was_silent && !is_early,
                "the intent of body {body} lapsed in tick {tick}, while its player was heard"
            );
        }
        Ok(())
    }
}
