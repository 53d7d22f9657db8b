//! Spreads players over the gates. It names each gate's partners, sends newcomers on from a gate that has more than its
//! share, and finds room for the players of one that is hard pressed, as when its machine is slow. Where no gate has
//! room nobody is moved, since moving is work too.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::GateId;
use crate::protocol::message::{Load, Movers, Partners, Relief};
use crate::timeouts::LOAD_FRESH_FOR;

/// In strict pairs a gate would have to stay under 42% busy, to have room to cover for the other. With four, under 68%.
const PARTNERS: usize = 4;
/// Players a thread beyond nine eighths of the mean. Clients that pick their first gate at random stay within it.
const UNEVEN_BY: u32 = 40;
/// The gap between the two keeps players from being sent back and forth.
const PRESSED_FROM: u8 = 85;
const ROOM_UP_TO: u8 = 60;
/// A stall or a rush of joins is over sooner than this.
const PRESSED_FOR: Duration = Duration::from_secs(1);
/// A gate that has room only because it has just been relieved must not be given the next one's players.
const SPARED_FOR: Duration = Duration::from_secs(5);
/// About what the players of one referral will add, and how much of that each later report already shows.
const REFERRAL: u8 = 6;
const SHOWN_BY_A_REPORT: u8 = 2;
/// Of a pressed gate's players, for each referral. There are five a second at most.
const ONE_IN: u32 = 40;
const OVERLOADED_ONE_IN: u32 = 8;
/// A gate is sent no more players than would make it this busy, at what each of its own costs it.
const FILLED_TO: u8 = 75;
/// From a referral until the farthest of its players has moved, and shows in a report.
const MOVED_WITHIN: Duration = Duration::from_millis(2500);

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
    /// While some are: how many more a thread it can take, and when the last will have come.
    intake: Option<(u32, Time)>,
}

impl Known {
    fn needs_relief(&self, now: Time) -> bool {
        self.pressed_since.is_some_and(|since| now.since(since) >= PRESSED_FOR)
    }

    fn has_room(&self, now: Time) -> bool {
        let is_open = self.load.address.is_some() && now.since(self.heard) < LOAD_FRESH_FOR;
        let is_filled = self.intake.is_some_and(|(left, _)| left == 0);
        is_open && now >= self.spared_until && self.prospect() <= ROOM_UP_TO && !is_filled
    }

    /// How many of `wanted` players a thread it takes, from a gate that has `givers`. Its reports cannot show those who
    /// are on their way, so its room is reckoned once and then counted down.
    fn take(&mut self, now: Time, wanted: u32, givers: u32) -> u32 {
        let (busy, players) = (u64::from(self.load.busy_percent), u64::from(self.load.players_a_thread));
        let spare = u64::from(FILLED_TO).saturating_sub(busy);
        // The load of one that has few players is mostly not theirs. The giver's are too many, but seldom twice over.
        let room = (spare * players / busy.max(1)).max(spare * u64::from(givers) / 200);
        let room = u32::try_from(room).unwrap_or(u32::MAX).max(1);
        let left = self.intake.map_or(room, |(left, _)| left);
        self.intake = Some((left.saturating_sub(wanted), now + MOVED_WITHIN));
        self.expected += REFERRAL;
        wanted.min(left)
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
        let intake = before.and_then(|known| known.intake).filter(|&(_, until)| now < until);
        let mut known = Known { load, heard: now, pressed_since, spared_until, expected, intake };
        if known.needs_relief(now) {
            known.spared_until = now + SPARED_FOR;
        }
        self.0.insert(gate, known);
    }

    pub fn forget_unheard_since(&mut self, then: Time) {
        self.0.retain(|_, known| known.heard > then);
    }

    /// The two before it and the two after it, round a ring, that are on other machines. So each gate is the partner of about
    /// a quarter of four others' players, and a gate that comes or goes changes only its neighbours' partners.
    pub fn partners_of(&self, gate: GateId) -> Partners {
        let machine = self.0.get(&gate).map(|known| known.load.machine);
        let ring = self.0.range((Excluded(gate), Unbounded)).chain(self.0.range(..gate));
        let open = ring.filter(|(_, known)| known.load.address.is_some());
        let apart = open.clone().filter(|(_, known)| Some(known.load.machine) != machine);
        let mut gates: Vec<_> = apart.map(|(&gate, _)| gate).collect();
        if gates.is_empty() {
            gates.extend(open.map(|(&gate, _)| gate));
        }
        if gates.len() > PARTNERS {
            gates.drain(PARTNERS / 2..gates.len() - PARTNERS / 2);
        }
        Partners { gates }
    }

    /// Where `gate` should send some of its players, if it should.
    pub fn relieve(&mut self, now: Time, gate: GateId) -> Option<Relief> {
        let giver = self.0.get(&gate)?;
        let (is_pressed, players) = (giver.needs_relief(now), giver.load.players_a_thread);
        let one_in = if giver.load.overloaded { OVERLOADED_ONE_IN } else { ONE_IN };
        let open = self.0.values().filter(|known| known.load.address.is_some());
        let mean = open
            .clone()
            .map(|known| u64::from(known.load.players_a_thread))
            .sum::<u64>()
            .checked_div(open.count() as u64)?;
        let mean = mean as u32;
        let takers = self.0.iter_mut().filter(|(other, known)| **other != gate && known.has_room(now));
        let ((&gate, taker), who) = if is_pressed {
            let (gate, taker) = takers.min_by_key(|(_, known)| known.prospect())?;
            let count = taker.take(now, players.div_ceil(one_in), players);
            ((gate, taker), Movers::Some(count))
        } else {
            let surplus = players.checked_sub(mean.saturating_add(mean / 8 + UNEVEN_BY))?;
            let (gate, taker) = takers.min_by_key(|(_, known)| known.load.players_a_thread)?;
            let count = NonZeroU32::new(mean.saturating_sub(taker.load.players_a_thread).min(surplus))?.get();
            // Until its next report, so that the next gate's newcomers go elsewhere.
            taker.load.players_a_thread += count;
            ((gate, taker), Movers::Newcomers(count))
        };
        Some(Relief { gate, address: taker.load.address.clone()?, who })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::address::MachineId;

    /// Every gate reports five times a second. Returns where the first was sent after each of its reports.
    fn referrals(reports: u64, loads: impl Fn(u64) -> Vec<(u8, bool)>) -> Vec<String> {
        let (mut gates, mut sent) = (Gates::default(), Vec::new());
        for report in 1..=reports {
            let now = Time(report * 200_000);
            for (gate, (busy_percent, open)) in (0..).zip(loads(report)) {
                gates.hear(
                    now,
                    GateId(gate),
                    Load { busy_percent, address: open.then(|| gate.to_string()), ..Load::default() },
                );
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

    /// Two gates to a machine.
    fn with_players(players: &[u32]) -> Gates {
        let mut gates = Gates::default();
        for (gate, &players_a_thread) in (0..).zip(players) {
            let (machine, address) = (MachineId(gate / 2), Some(gate.to_string()));
            gates.hear(
                Time(0),
                GateId(gate),
                Load { machine, busy_percent: 30, overloaded: false, players_a_thread, address },
            );
        }
        gates
    }

    #[test]
    fn a_gate_has_four_partners_on_other_machines_or_as_many_as_there_are() {
        let partners = |gates: usize, of| {
            Vec::from_iter(
                with_players(&vec![0; gates]).partners_of(GateId(of)).gates.iter().map(|gate| gate.0),
            )
        };
        assert_eq!(partners(10, 0), [2, 3, 8, 9]);
        assert_eq!(partners(10, 5), [6, 7, 2, 3]);
        assert_eq!([partners(3, 0), partners(2, 0), partners(1, 0)], [vec![2], vec![1], vec![]]);
    }

    #[test]
    fn newcomers_are_sent_on_from_a_gate_that_has_more_than_its_share_and_only_from_there() {
        let mut gates = with_players(&[700, 100, 0, 420]);
        let mut referral = |gate| gates.relieve(Time(0), GateId(gate)).map(|it| (it.gate.0, it.who));
        assert_eq!([referral(1), referral(0)], [None, Some((2, Movers::Newcomers(305)))]);
        assert_eq!(with_players(&[430, 380, 400]).relieve(Time(0), GateId(0)), None);
    }

    #[test]
    fn two_gates_do_not_trade_players() {
        let loads =
            |nth| if nth <= 10 { vec![(30, true), (100, true)] } else { vec![(100, true), (30, true)] };
        assert!(referrals(34, loads).is_empty() && !referrals(35, loads).is_empty());
    }

    /// For a minute. A gate is fully busy with a thousand players a thread, or the first with a `slowness`th of that. A
    /// move takes two seconds, as it does from far away. Returns the players who moved, and what each gate came to.
    fn relieve_for_a_minute(mut players: Vec<u32>, slowness: u32) -> (u32, Vec<u32>) {
        let (mut gates, mut moving, mut moved) =
            (Gates::default(), Vec::<(u64, usize, usize, u32)>::new(), 0);
        for report in 1..300 {
            for (_, from, to, count) in moving.extract_if(.., |(due, ..)| *due == report) {
                (players[from], players[to], moved) =
                    (players[from] - count, players[to] + count, moved + count);
            }
            for (from, &players_a_thread) in players.iter().enumerate() {
                let (now, gate) = (Time(report * 200_000), GateId(from as u16));
                let busy = players_a_thread * if from == 0 { slowness } else { 1 } / 10;
                let (busy_percent, overloaded) = (busy.min(100) as u8, busy > 100);
                let address = Some(from.to_string());
                gates.hear(
                    now,
                    gate,
                    Load { busy_percent, overloaded, players_a_thread, address, ..Load::default() },
                );
                if let Some(Relief { gate: to, who: Movers::Some(count), .. }) = gates.relieve(now, gate) {
                    let leaving: u32 = moving.iter().filter(|it| it.1 == from).map(|it| it.3).sum();
                    moving.push((report + 10, from, to.index(), count.min(players_a_thread - leaving)));
                }
            }
        }
        (moved, players)
    }

    #[test]
    fn relief_does_not_overload_the_gate_that_gives_it_and_send_the_players_back() {
        for players in [vec![1100, 400], vec![1200, 100], vec![1100, 1100, 500, 300]] {
            let (moved, after) = relieve_for_a_minute(players.clone(), 1);
            assert!(moved < players[0], "{moved} were moved among {players:?}");
            assert!(after.iter().all(|&players| players < 850), "{players:?} became {after:?}");
        }
    }

    #[test]
    fn a_slow_gate_is_emptied_into_one_that_has_nobody() {
        assert!(relieve_for_a_minute(vec![450, 0], 10).1[0] < 85);
    }

    #[test]
    fn a_gate_that_has_fallen_silent_is_sent_nobody() {
        let loads = |nth| [(100, true), (0, true)][..if nth < 3 { 2 } else { 1 }].to_vec();
        assert!(referrals(20, loads).is_empty());
    }
}
