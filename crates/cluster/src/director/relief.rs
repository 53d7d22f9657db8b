//! Finds a gate with room for the players of one that is hard pressed, whether its machine is slow or it was
//! dealt too many. Where no gate has room nobody is moved, since moving is work too.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use crate::address::GateId;
use crate::message::{Load, Relief};

/// The gap between the two keeps players from being sent back and forth.
const PRESSED_FROM: u8 = 85;
const ROOM_UP_TO: u8 = 60;
/// A stall or a rush of joins is over sooner than this.
const PRESSED_FOR: Duration = Duration::from_secs(1);
/// A gate that has room only because it has just been relieved must not be given the next one's players.
const SPARED_FOR: Duration = Duration::from_secs(5);
/// A gate that has missed two reports is sent nobody.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// About what the players of one referral will add, and how much of that each later report already shows.
const REFERRAL: u8 = 6;
const SHOWN_BY_A_REPORT: u8 = 2;

/// Those that have lately asked for announcements.
#[derive(Default)]
pub struct Gates(BTreeMap<GateId, Known>);

struct Known {
    load: Load,
    heard: Time,
    pressed_since: Option<Time>,
    spared_until: Time,
    /// Added to its load, for players who are on their way to it.
    expected: u8,
}

impl Known {
    fn needs_relief(&self, now: Time) -> bool {
        self.pressed_since.is_some_and(|since| now.since(since) >= PRESSED_FOR)
    }

    fn prospect(&self) -> u8 {
        self.load.busy_percent.saturating_add(self.expected)
    }
}

impl Gates {
    pub fn ids(&self) -> impl Iterator<Item = GateId> {
        self.0.keys().copied()
    }

    pub fn hear(&mut self, now: Time, gate: GateId, load: Load) {
        let before = self.0.get(&gate);
        let since = before.and_then(|known| known.pressed_since).unwrap_or(now);
        let pressed_since = (load.busy_percent >= PRESSED_FROM).then_some(since);
        let expected = before.map_or(0, |known| known.expected.saturating_sub(SHOWN_BY_A_REPORT));
        let spared_until = before.map(|known| known.spared_until).unwrap_or_default();
        let mut known = Known { load, heard: now, pressed_since, spared_until, expected };
        if known.needs_relief(now) {
            known.spared_until = now + SPARED_FOR;
        }
        self.0.insert(gate, known);
    }

    pub fn forget_unheard_since(&mut self, then: Time) {
        self.0.retain(|_, known| known.heard > then);
    }

    /// Where `gate` should send some of its players, if it should.
    pub fn relieve(&mut self, now: Time, gate: GateId) -> Option<Relief> {
        self.0.get(&gate).filter(|known| known.needs_relief(now))?;
        let open = |known: &&mut Known| {
            known.load.address.is_some() && now.since(known.heard) < FRESH_FOR && now >= known.spared_until
        };
        let roomiest = self.0.values_mut().filter(open).min_by_key(|known| known.prospect());
        let taker = roomiest.filter(|known| known.prospect() <= ROOM_UP_TO)?;
        taker.expected += REFERRAL;
        taker.load.address.clone().map(|address| Relief { address })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every gate reports five times a second. Returns where the first was sent after each of its reports.
    fn referrals(reports: u64, loads: impl Fn(u64) -> Vec<(u8, bool)>) -> Vec<String> {
        let (mut gates, mut sent) = (Gates::default(), Vec::new());
        for report in 1..=reports {
            let now = Time(report * 200_000);
            for (gate, (busy_percent, open)) in (0..).zip(loads(report)) {
                gates.hear(now, GateId(gate), Load { busy_percent, address: open.then(|| gate.to_string()) });
            }
            sent.extend(gates.relieve(now, GateId(0)).map(|relief| relief.address));
        }
        sent
    }

    #[test]
    fn a_pressed_gate_is_relieved_by_those_with_room_in_turn() {
        let sent = referrals(9, |_| vec![(95, true), (70, true), (40, true), (42, true), (0, false)]);
        assert_eq!(sent, ["2", "3", "2", "3"]);
    }

    #[test]
    fn nobody_is_moved_for_a_hiccup_or_when_every_gate_is_busy() {
        assert!(referrals(50, |nth| vec![(if nth % 5 == 0 { 50 } else { 100 }, true), (0, true)]).is_empty());
        assert!(referrals(50, |_| vec![(100, true), (65, true)]).is_empty());
    }

    #[test]
    fn two_gates_do_not_trade_players() {
        let loads =
            |nth| if nth <= 10 { vec![(30, true), (100, true)] } else { vec![(100, true), (30, true)] };
        assert!(referrals(34, loads).is_empty() && !referrals(35, loads).is_empty());
    }

    #[test]
    fn a_gate_that_has_fallen_silent_is_sent_nobody() {
        let loads = |nth| [(100, true), (0, true)][..if nth < 3 { 2 } else { 1 }].to_vec();
        assert!(referrals(20, loads).is_empty());
    }
}
