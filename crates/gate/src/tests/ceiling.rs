//! The ceiling on a player's traffic, and lower budgets, while their gate and its partner both send to them.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::message::Partners;
use quayside_cluster::{Address, Message};
use quayside_wire::{Answer, Down, Missed, PartnerState, Purpose, Seat, SessionId, Time, Up, VERSION, Watch};
use quayside_world::Tick;

use super::audience::{OVERHEAD, most_kbit};
use super::crowd::Crowd;
use super::frames::assert_consecutive;
use super::inputs::{answers, input};
use super::rig::{Rig, SCHEDULE, ms, roles, ticket};
use crate::{Carrier, ConnectionId};

/// Of players 1, 2 and so on.
const BUDGETS_KBIT: [u16; 4] = [300, 190, 140, 100];

/// The players' own gate, and their partner.
pub struct Pair {
    pub gates: [Rig; 2],
    /// Heartbeats from each of them are lost until then.
    unheard_until: [Time; 2],
    heartbeats: usize,
    is_seated: bool,
    inputs: u32,
    /// With each input, players ask both gates for every final tick that is kept.
    is_greedy: bool,
    /// They say that their inputs go to both gates at once.
    is_hedging: bool,
    /// To how many of the gates their inputs go.
    copies: usize,
}

impl Pair {
    pub fn new() -> Pair {
        Pair::with_copies(2)
    }

    /// The players say that they hold none of the whole crowd, so that keys fill every packet.
    pub fn with_copies(copies: usize) -> Pair {
        let crowd = Crowd::scattered(1, 1, &[(6_000, [2.0, 2.0, 35.0, 30.0])]);
        let gates = [0, 1].map(|id| Rig::of_gate(GateId(id), crowd.clone(), 2));
        let mut pair = Pair {
            gates,
            unheard_until: Default::default(),
            heartbeats: 0,
            is_seated: false,
            inputs: 0,
            is_greedy: false,
            is_hedging: false,
            copies,
        };
        for (rig, other) in pair.gates.iter_mut().zip([1, 0]) {
            rig.tell(
                Address::Director(DirectorId(0)),
                Partners { gates: vec![GateId(other)], ..Partners::default() }.into(),
            );
        }
        pair.run(ms(500));
        for (rig, purpose) in pair.gates.iter_mut().zip([Purpose::Join, Purpose::Partner { gate: 0 }]) {
            for player in players() {
                let (session, ticket) = (SessionId(0), &ticket(player));
                rig.gate.frontends[0].opened(rig.now, ConnectionId(player.into()), Carrier::Datagrams);
                rig.say(
                    player,
                    Seat(0),
                    Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket },
                );
            }
        }
        pair.run(ms(300));
        for player in players() {
            pair.gates[0].say(player, Seat(0), roles(1, 1, PartnerState::Ready));
        }
        pair.is_seated = true;
        pair.run(ms(2_200));
        pair.gates.iter_mut().for_each(|rig| rig.packets.clear());
        pair
    }

    pub fn now(&self) -> Time {
        self.gates[0].now
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now() + span;
        while self.now() < end {
            let next = Time((self.now().0 + 1).next_multiple_of(1_000));
            for (own, other) in [(0, 1), (1, 0)] {
                let rig = &mut self.gates[own];
                rig.run(next.since(rig.now));
                let mut said: Vec<Message> = std::mem::take(&mut rig.to_gates);
                self.heartbeats += said.len();
                said.retain(|_| next >= self.unheard_until[own]);
                said.into_iter().for_each(|it| self.gates[other].tell(Address::Gate(GateId(own as u16)), it));
            }
            if self.is_seated && next.0.is_multiple_of(100_000) {
                self.watch();
            }
            if self.is_seated && next.0.is_multiple_of(33_000) {
                self.act();
            }
        }
    }

    /// Every input is copied to the partner, as it is while answers are overdue.
    fn act(&mut self) {
        self.inputs += 1;
        for rig in &mut self.gates[..self.copies] {
            players().for_each(|player| rig.say(player, Seat(0), input(player, self.inputs, rig.tick())));
            players().filter(|_| self.is_hedging).for_each(|player| rig.say(player, Seat(0), Up::Hedged));
            let all = Missed { newest: rig.tick() - 12, lacks: [u64::MAX; 4] };
            players().filter(|_| self.is_greedy).for_each(|player| rig.say(player, Seat(0), Up::Missed(all)));
        }
    }

    fn watch(&mut self) {
        for (player, budget_kbit) in players().zip(BUDGETS_KBIT) {
            let (camera, receipt, holdings) = Default::default();
            let watch = Watch { attempt: 1, budget_kbit, wants_crowd: false, camera, receipt, holdings };
            self.gates[1].say(player, Seat(0), Up::Watch(watch));
            self.gates[0].say(player, Seat(0), Up::Watch(watch));
            self.gates[0].say(player, Seat(0), Up::Watch(Watch { wants_crowd: true, ..watch }));
        }
    }

    /// Nobody has passed their budget, though both gates have sent and packets were full.
    fn assert_budgets_held(&self, what: &str) {
        for (player, budget) in players().zip(BUDGETS_KBIT.map(usize::from)) {
            let packets =
                self.gates.iter().flat_map(|rig| &rig.packets).filter(|it| it.1.0 == u64::from(player));
            let mut packets = Vec::from_iter(packets.map(|(at, _, packet)| (*at, packet.len() + OVERHEAD)));
            packets.sort();
            let most = most_kbit(&packets, ms(1000));
            assert!((budget * 85 / 100..=budget).contains(&most), "{what}: {most} kbit of {budget}");
            assert!(self.finals(1, player).len() > 10, "{what}: the partner hardly sent");
        }
    }

    pub fn finals(&self, gate: usize, player: u32) -> BTreeSet<Tick> {
        self.gates[gate].scenes(player).filter(|it| it.1.is_final()).map(|it| it.1.tick).collect()
    }
}

fn players() -> std::ops::RangeInclusive<u32> {
    1..=BUDGETS_KBIT.len() as u32
}

/// As on a busy machine: the threads that serve players are not run for a while, again and again.
#[test]
fn no_budget_is_passed_while_both_gates_are_starved_by_turns() {
    for seed in 0..2 {
        let (mut pair, mut random) = (Pair::new(), Rng::with_seed(seed));
        for _ in 0..12 {
            let own = random.u64(90..300);
            pair.gates[0].starved_until = pair.now() + ms(own);
            pair.run(ms(random.u64(..own)));
            pair.gates[1].starved_until = pair.now() + ms(random.u64(..350));
            pair.run(ms(random.u64(300..1_400)));
        }
        pair.assert_budgets_held(&format!("seed {seed}"));
    }
}

#[test]
fn no_budget_is_passed_while_a_partner_answers_every_input() {
    let (mut pair, mut random) = (Pair::new(), Rng::with_seed(3));
    pair.is_hedging = true;
    for _ in 0..6 {
        pair.run(ms(random.u64(1_200..2_500)));
        pair.gates[0].starved_until = pair.now() + ms(random.u64(90..300));
    }
    pair.run(ms(1_500));
    pair.assert_budgets_held("hedged");
}

#[test]
fn a_players_own_gate_sends_as_much_less_as_their_partner_sends_in_answers() {
    let [plain, hedged] = [false, true].map(|is_hedging| {
        let mut pair = Pair::new();
        pair.is_hedging = is_hedging;
        pair.run(ms(4_000));
        pair.gates.each_ref().map(|rig| {
            let packets = rig.packets.iter().filter(|it| it.1 == ConnectionId(1));
            packets.map(|it| it.2.len() + OVERHEAD).sum::<usize>()
        })
    });
    assert!(hedged[1] > plain[1] + 9_000, "the partner hardly answered: {hedged:?}");
    assert!(hedged[0] + hedged[1] <= plain[0] + plain[1], "{hedged:?} against {plain:?}");
}

#[test]
fn a_partner_answers_hedged_inputs_at_once_and_their_own_gate_only_with_frames() {
    let mut pair = Pair::new();
    pair.is_hedging = true;
    let first = pair.inputs + 1;
    pair.run(ms(2_000));
    let [own, partner] = &pair.gates;
    for number in first..pair.inputs - 1 {
        let [(at, answer)] = answers(partner, 1, number)[..] else { panic!("not one answer to {number}") };
        // A beat of the batches, and a commit.
        assert!(at.0 % 33_000 <= 15_000, "{number} was answered at {at:?}");
        assert!(matches!([answer, answers(own, 1, number)[0].1], [Answer::Accepted(_), Answer::Accepted(_)]));
        assert!(answers(partner, 4, number).is_empty(), "a low budget has no room for that");
    }
    let frames = BTreeSet::from_iter(own.scenes(1).map(|(at, _)| at));
    assert!(own.heard(1).all(|(at, it)| !matches!(it, Down::Answers(..)) || frames.contains(&at)));
}

#[test]
fn a_gate_asks_players_who_have_room_to_hedge_for_200_times_as_long_as_it_has_stalled() {
    let mut pair = Pair::new();
    pair.run(ms(1_000));
    let stall_ends = pair.now() + ms(70);
    pair.gates[0].starved_until = stall_ends;
    pair.run(ms(14_000));
    let askings = |player| {
        let askings = pair.gates[0].heard(player).filter(|(_, it)| matches!(it, Down::Hedge { .. }));
        Vec::from_iter(askings.map(|(at, _)| at))
    };
    let asked = askings(1);
    assert!((stall_ends..stall_ends + ms(540)).contains(&asked[0]), "{asked:?}");
    assert!(asked.windows(2).all(|it| it[1].since(it[0]) < ms(540)), "{asked:?}");
    // So much of the stall is seen, according to when the first tick in it was announced.
    let stalled = asked[asked.len() - 1].since(stall_ends) / 200;
    assert!((ms(4)..ms(42)).contains(&stalled), "{stalled:?}");
    assert_eq!([2, 3, 4].map(|player| askings(player).len()), [0; 3]);
}

#[test]
fn no_budget_is_passed_while_a_partner_wrongly_steps_in_for_a_gate_that_sends_full_packets() {
    for unheard in [[true, false], [true, true]] {
        let (mut pair, mut random) = (Pair::new(), Rng::with_seed(1));
        for span in [70, 110, 150, 600, 90, 90, 90, 90] {
            pair.run(ms(if span == 90 { random.u64(150..250) } else { random.u64(1_100..1_200) }));
            pair.unheard_until = unheard.map(|is| if is { pair.now() + ms(span) } else { Time::default() });
            pair.run(ms(span));
        }
        pair.run(ms(1_100));
        pair.assert_budgets_held(&format!("{unheard:?}"));
        for player in players() {
            assert_consecutive(&Vec::from_iter(&pair.finals(0, player) | &pair.finals(1, player)), 200);
        }
    }
}

#[test]
fn asking_for_every_old_tick_passes_no_budget_and_holds_up_no_fresh_tick() {
    let (mut pair, mut random) = (Pair::new(), Rng::with_seed(2));
    let first = pair.gates[0].tick();
    pair.is_greedy = true;
    for nth in 0..8 {
        let until = pair.now() + ms(random.u64(90..400));
        *if nth % 2 == 0 { &mut pair.gates[0].starved_until } else { &mut pair.unheard_until[0] } = until;
        pair.run(ms(random.u64(500..1_500)));
    }
    pair.assert_budgets_held("greedy");
    for player in players() {
        let scenes =
            Vec::from_iter(pair.gates.iter().flat_map(|rig| rig.scenes(player)).filter(|it| it.1.is_final()));
        for tick in first.through(pair.gates[0].tick() - 15) {
            let sent = scenes
                .iter()
                .filter(|it| it.1.tick == tick)
                .map(|it| it.0.since(SCHEDULE.start_of(tick)))
                .min();
            assert!(sent.is_some_and(|age| age <= ms(500)), "player {player}, tick {tick}: {sent:?}");
        }
    }
}

/// Of the final ticks that the first player has been sent, by whichever gate was first.
pub fn oldest_final(pair: &Pair) -> Duration {
    let scenes = Vec::from_iter(pair.gates.iter().flat_map(|rig| rig.scenes(1)).filter(|it| it.1.is_final()));
    let ticks = &pair.finals(0, 1) | &pair.finals(1, 1);
    assert_consecutive(&Vec::from_iter(ticks.clone()), 30);
    let first_sent = |tick| scenes.iter().filter(|it| it.1.tick == tick).map(|it| it.0).min().unwrap();
    ticks.into_iter().map(|tick| first_sent(tick).since(SCHEDULE.start_of(tick))).max().unwrap()
}

#[test]
fn a_stalled_thread_is_covered_within_5_ms_though_its_backend_runs() {
    let mut pair = Pair::new();
    for stall_ms in [70, 95, 120, 300] {
        pair.gates[0].starved_until = pair.now() + ms(stall_ms);
        pair.run(ms(610));
    }
    assert!((ms(321)..=ms(325)).contains(&oldest_final(&pair)), "{:?}", oldest_final(&pair));
}

#[test]
fn a_thread_that_wakes_does_not_rely_on_a_partner_that_has_only_undertaken_to_cover() {
    let mut pair = Pair::new();
    for stall_ms in [100, 120, 140] {
        pair.gates[0].starved_until = pair.now() + ms(stall_ms);
        pair.gates[1].starved_until = pair.now() + ms(300);
        pair.run(ms(810));
    }
    assert!((ms(420)..ms(500)).contains(&oldest_final(&pair)), "{:?}", oldest_final(&pair));
}

/// As at a full house on shared machines: a tick is announced at 340 ms, and now and then indexed just too late for the round at 381.
#[test]
fn a_tick_that_misses_a_round_is_not_covered_on_a_low_budget_and_takes_one_heartbeat_for_each_step() {
    let mut pair = Pair::new();
    for rig in &mut pair.gates {
        (rig.announce_after, rig.predict_after) = (|_| ms(340), |_| ms(48));
    }
    pair.run(ms(1_000));
    pair.gates.iter_mut().for_each(|rig| rig.packets.clear());
    let first = pair.gates[0].tick() - 9;
    pair.heartbeats = 0;
    for tick in first.through(first + 59) {
        pair.run((SCHEDULE.start_of(tick) + ms(339)).since(pair.now()));
        pair.gates[0].gate.indexer_waits_until =
            SCHEDULE.start_of(tick) + ms(if tick.0 % 4 == 0 { 388 } else { 0 });
        pair.run(ms(if tick.0 % 4 == 0 { 50 } else { 0 }));
    }
    assert_eq!([2, 3, 4].map(|player| pair.finals(1, player).len()), [0; 3]);
    assert!(oldest_final(&pair) < ms(425) && pair.heartbeats <= 2 * 2 * 62, "{} heartbeats", pair.heartbeats);
}

/// P4 goes by when the gate that first sends a tick has heard of it.
#[test]
fn a_partner_that_hears_of_a_tick_just_in_time_sends_it_before_a_gate_that_hears_too_late() {
    let mut pair = Pair::new();
    pair.gates[0].announce_after = |tick| ms(if tick.0.is_multiple_of(10) { 401 } else { 380 });
    pair.gates[1].announce_after = |_| ms(380);
    pair.run(ms(1_000));
    let first_sent = |gate: usize, tick| {
        pair.gates[gate].scenes(1).find(|it| it.1.is_final() && it.1.tick == tick).map(|it| it.0)
    };
    let (late, others): (Vec<_>, Vec<_>) = (&pair.finals(0, 1) | &pair.finals(1, 1))
        .into_iter()
        .skip(3)
        .partition(|tick| tick.0.is_multiple_of(10));
    // The word that the tick before has been sent comes with the late one's.
    let is_needless = |&tick: &Tick| !tick.next().0.is_multiple_of(10) && first_sent(1, tick).is_some();
    let needless = Vec::from_iter(others.into_iter().filter(is_needless));
    assert!(late.len() >= 2 && needless.is_empty(), "{needless:?} were covered too, beside {late:?}");
    for tick in late {
        assert!(first_sent(1, tick).is_some_and(|at| at < SCHEDULE.start_of(tick) + ms(400)), "tick {tick}");
    }
}

/// The player's own gate leaves those ticks out, on a low budget.
#[test]
fn a_partners_thread_that_has_slept_through_two_stalls_covers_both() {
    let mut pair = Pair::new();
    pair.run(ms(500));
    pair.gates[1].starved_until = pair.now() + ms(330);
    for _ in 0..2 {
        pair.gates[0].starved_until = pair.now() + ms(110);
        pair.run(ms(200));
    }
    pair.run(ms(1_000));
    assert_consecutive(&Vec::from_iter(&pair.finals(0, 2) | &pair.finals(1, 2)), 50);
}

/// The partner takes on ticks that its indexer has only once they are too old to send.
#[test]
fn a_partner_that_could_not_send_what_it_had_taken_on_covers_the_next_failure() {
    let mut pair = Pair::new();
    pair.unheard_until[0] = pair.now() + ms(150);
    pair.gates[1].gate.indexer_waits_until = pair.now() + ms(700);
    pair.run(ms(2_000));
    pair.gates.iter_mut().for_each(|rig| rig.packets.clear());
    pair.gates[0].starved_until = pair.now() + ms(2_000);
    pair.run(ms(1_500));
    for player in players() {
        assert_consecutive(&Vec::from_iter(pair.finals(1, player)), 40);
    }
}

#[test]
fn a_thread_that_loses_half_its_time_makes_up_for_it_and_passes_no_ceiling_as_that_begins_and_ends() {
    let (mut pair, mut random, mut stormy_bytes) = (Pair::new(), Rng::with_seed(4), 0);
    let sent = |pair: &Pair| {
        let packets = pair.gates.iter().flat_map(|rig| &rig.packets).filter(|it| it.1.0 == 1);
        Vec::from_iter(packets.map(|(at, _, packet)| (*at, packet.len() + OVERHEAD)))
    };
    for _ in 0..2 {
        let storm = pair.now()..pair.now() + ms(4_000);
        while pair.now() < storm.end {
            let stall = random.u64(5..100);
            pair.gates[0].starved_until = pair.now() + ms(stall);
            pair.run(ms(stall + random.u64(5..100)));
        }
        pair.run(ms(6_000));
        stormy_bytes += sent(&pair).iter().filter(|it| storm.contains(&it.0)).map(|it| it.1).sum::<usize>();
    }
    let mut packets = sent(&pair);
    packets.sort();
    assert!(most_kbit(&packets, ms(1_000)) <= 300, "{}", most_kbit(&packets, ms(1_000)));
    assert!(stormy_bytes / 1_000 >= 200, "{} kbit/s", stormy_bytes / 1_000);
}
