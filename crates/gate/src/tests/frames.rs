use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::ids::{AssignmentId, LotId};
use quayside_cluster::protocol::message::{Lane, LiveGates};
use quayside_cluster::{Address, Event, Message, Outbox};
use quayside_sim::Publisher;
use quayside_wire::{
    Cell, Down, FARTHER, Finding, MAX_BATCH, MAX_DATAGRAM, NEAREST, Seat, Section, Tier, Time, Up, View,
    Watch, envelopes,
};
use quayside_world::{BodyId, Tick};

use super::crowd::Crowd;
use super::inputs::input;
use super::rig::{Rig, SCHEDULE, digest, ms};
use super::small_venue;
use crate::{Carrier, ConnectionId};

/// Everyone in a tick, by distance from one body.
fn ranked(crowd: &Crowd, tick: Tick, body: u32) -> Vec<(u64, View)> {
    let views: Vec<_> = crowd.at(tick).iter().map(View::of).collect();
    let own = *views.iter().find(|view| view.body.0 == body).unwrap();
    let squared = |a: u32, b: u32| u64::from(a.abs_diff(b)).pow(2);
    let mut ranked: Vec<_> = views.iter().map(|&v| (squared(v.x, own.x) + squared(v.y, own.y), v)).collect();
    ranked.sort_unstable();
    ranked
}

pub fn final_ticks(rig: &Rig, player: u32) -> Vec<Tick> {
    rig.scenes(player).filter(|(_, scene)| scene.is_final()).map(|(_, scene)| scene.tick).collect()
}

pub fn assert_consecutive(ticks: &[Tick], at_least: usize) {
    assert!(ticks.len() >= at_least && ticks.is_sorted_by(|a, b| a.next() == *b), "{ticks:?}");
}

pub fn assert_within_the_traffic(rig: &Rig, player: u32) {
    let packets: Vec<_> = rig.packets.iter().filter(|(_, to, _)| to.0 == u64::from(player)).collect();
    for (first, (start, ..)) in packets.iter().enumerate() {
        let second = packets[first..].iter().take_while(|(at, ..)| at.since(*start) < ms(1000));
        let bits: usize = second.map(|(_, _, packet)| 8 * (packet.len() + 72)).sum();
        assert!(bits <= 300_000, "{bits}");
    }
}

/// Holds a few players' frames to every guard about them.
fn assert_shown_truly(crowd: Crowd) {
    let players: Vec<_> = crowd.homes.iter().take(12).map(|(id, _)| id.0).collect();
    let mut rig = Rig::new(crowd, 5);
    rig.admit(players.iter().copied());
    rig.packets.clear();
    rig.run(ms(2000));

    assert!(rig.packets.iter().all(|(_, _, packet)| packet.len() <= MAX_DATAGRAM));
    for player in players {
        let own = rig.packets.iter().filter(|(_, to, _)| to.0 == u64::from(player));
        let bits: usize = own.map(|(_, _, packet)| 8 * (packet.len() + 72)).sum();
        assert!(bits <= 2 * 300_000, "player {player} got {bits} bits in 2 s");
        assert_consecutive(&final_ticks(&rig, player), 59);

        let mut shown = BTreeMap::<Tick, BTreeSet<BodyId>>::new();
        let mut wanted = BTreeMap::<Tick, BTreeSet<BodyId>>::new();
        for (at, scene) in rig.scenes(player) {
            let truth = ranked(&rig.crowd, scene.tick, player);
            let rounded = |view: View| if scene.tier == Tier::Farther { view.coarse() } else { view };
            let distance = |view| {
                truth.iter().find(|(_, true_view)| rounded(*true_view) == view).expect("a false view").0
            };
            let farthest = scene.views().map(distance).max().unwrap();
            let age = at.since(SCHEDULE.start_of(scene.tick));
            assert!(age <= if scene.is_final() { ms(400) } else { ms(60) }, "{age:?}");
            if scene.tier.is_nearest() {
                let count = truth.len().min(1 + NEAREST);
                assert_eq!(scene.views().next().unwrap().body.0, player);
                assert_eq!(scene.views().collect::<BTreeSet<_>>().len(), count);
                // Beyond 32 m the gate's distances are rounded to 24 bits.
                assert!(
                    farthest - truth[count - 1].0 <= farthest >> 22,
                    "player {player}, tick {}",
                    scene.tick
                );
            }
            if let Tier::Final { digest: told } = scene.tier {
                assert_eq!(told, digest(scene.tick));
            } else {
                shown.entry(scene.tick).or_default().extend(scene.views().map(|view| view.body));
                wanted.insert(
                    scene.tick,
                    truth.iter().take(1 + NEAREST + FARTHER).map(|(_, v)| v.body).collect(),
                );
            }
        }
        assert_consecutive(&shown.keys().copied().collect::<Vec<_>>(), 59);

        // Of those who are among the 230 for a fifth of a second, hardly any go unseen in it.
        let (mut due, mut missed) = (0, 0);
        for ticks in shown.keys().collect::<Vec<_>>().windows(6) {
            for body in
                wanted[ticks[0]].iter().filter(|body| ticks.iter().all(|tick| wanted[tick].contains(body)))
            {
                due += 1;
                missed += usize::from(!ticks.iter().any(|tick| shown[tick].contains(body)));
            }
        }
        assert!(missed * 500 <= due, "player {player} missed {missed} of {due}");
    }
}

#[test]
fn a_player_is_shown_the_true_nearest_in_a_pit_beside_a_plaza() {
    assert_shown_truly(Crowd::scattered(
        1,
        1,
        &[(2000, [20.0, 2.0, 40.0, 20.0]), (2000, [2.0, 25.0, 90.0, 60.0])],
    ));
}

#[test]
fn a_player_is_shown_the_true_nearest_when_they_are_kilometres_away() {
    let groups =
        [(15, [2.0, 2.0, 9.0, 9.0]), (15, [2.0, 2.0, 20_000.0, 300.0]), (20, [9000.0, 5.0, 9004.0, 9.0])];
    assert_shown_truly(Crowd::scattered(2, u32::MAX - 100, &groups));
}

#[test]
fn a_player_is_shown_the_true_nearest_after_millions_have_come_and_gone() {
    assert_shown_truly(Crowd::scattered(3, 5_000_000, &[(1500, [3000.0, 2.0, 3030.0, 20.0])]));
}

#[test]
fn a_player_in_a_tiny_crowd_on_one_spot_is_shown_all_of_it() {
    assert_shown_truly(Crowd::scattered(4, 1, &[(12, [2.0, 2.0, 2.0, 2.0])]));
}

#[test]
fn the_whole_coarse_grid_comes_within_two_seconds_in_a_venue_of_any_size() {
    for far_corner in [[30.0, 30.0], [198.0, 158.0], [20_000.0, 40.0], [9000.0, 9000.0]] {
        let groups = [(600, [2.0, 2.0, 15.0, 15.0]), (200, [2.0, 2.0, far_corner[0], far_corner[1]])];
        let mut rig = Rig::new(Crowd::scattered(5, 1, &groups), 3);
        rig.admit([1]);
        rig.run(ms(500));
        rig.packets.clear();
        rig.run(ms(2000));

        let (mut cells, mut all) = (BTreeMap::new(), usize::MAX);
        for (_, message) in rig.heard(1) {
            let Down::Frame(frame) = message else { continue };
            for section in frame.sections() {
                let Section::Grid(grid) = section else { continue };
                cells.extend((grid.first..).zip(grid.cells()));
                all = grid.shape.cells();
            }
        }
        assert_eq!(cells.len(), all);
        // The cells are of different moments.
        assert!((760..=840).contains(&cells.values().map(|cell| cell.bodies).sum::<u16>()));
    }
}

#[test]
fn the_coarse_grid_makes_up_for_a_stall_of_the_gate() {
    let mut rig = small_venue();
    rig.admit([1]);
    let runs_after = |rig: &mut Rig, stall| {
        rig.packets.clear();
        rig.now = rig.now + stall;
        rig.run(ms(1200) - stall);
        let frames =
            rig.heard(1).filter_map(|(_, it)| if let Down::Frame(frame) = it { Some(frame) } else { None });
        frames.flat_map(|frame| frame.sections()).filter(|it| matches!(it, Section::Grid(_))).count()
    };
    let [calm, stalled] = [0, 600].map(|stall| runs_after(&mut rig, ms(stall)));
    assert!(calm >= 7 && stalled + 1 >= calm, "{calm} and {stalled}");
}

#[test]
fn the_coarse_grid_comes_within_two_seconds_though_the_gate_stalls_and_a_run_is_lost() {
    let mut rig = Rig::new(Crowd::scattered(5, 1, &[(300, [2.0, 2.0, 198.0, 158.0])]), 1);
    rig.admit([1]);
    rig.packets.clear();
    for _ in 0..4 {
        rig.paused_until = rig.now + ms(600);
        rig.run(ms(3000));
    }
    let mut runs = Vec::new();
    for (at, message) in rig.heard(1) {
        let Down::Frame(frame) = message else { continue };
        let grids =
            frame.sections().filter_map(|it| if let Section::Grid(it) = it { Some(it) } else { None });
        runs.extend(grids.map(|grid| (at, grid.shape.cells().div_ceil(24))));
    }
    let longest = runs.windows(runs[0].1 + 2).map(|runs| runs[runs.len() - 1].0.since(runs[0].0)).max();
    assert!(longest.unwrap() <= ms(2000), "{longest:?}");
}

#[test]
fn a_gate_is_sent_the_whole_crowd_in_under_a_byte_a_body() {
    let mut rig = Rig::new(Crowd::scattered(6, 1, &[(20_000, [2.0, 2.0, 200.0, 100.0])]), 4);
    rig.admit([1, 2]);
    rig.bytes = [0; 2];
    rig.run(ms(500));
    let (ticks, lanes) = (15, 2);
    assert!((20_000 / 8..20_000).contains(&(rig.bytes[1] / ticks / lanes)), "{:?}", rig.bytes);
}

#[test]
fn a_lost_scene_costs_no_final_tick_and_at_most_its_own_provisional_one() {
    let mut rig = small_venue();
    rig.admit([1]);
    let mut lost = std::collections::BTreeSet::new();
    rig.lose = Box::new(
        move |_, message| matches!(message, Message::Scene(it) if it.tick.0.is_multiple_of(7) && lost.insert((it.tick, it.lot, it.lane))),
    );
    rig.packets.clear();
    rig.run(ms(2000));

    assert_consecutive(&final_ticks(&rig, 1), 59);
    let own = rig.scenes(1).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
    assert!((51..=52).contains(&own.count()));
}

#[test]
fn the_coarse_grid_shows_which_way_the_crowd_goes() {
    let mut rig = Rig::new(Crowd::scattered(5, 6, &[(1, [2.0, 2.0, 3.0, 3.0])]), 1);
    rig.admit([6]);
    rig.packets.clear();
    rig.run(ms(2000));

    let frames =
        rig.heard(6).filter_map(|(_, it)| if let Down::Frame(frame) = it { Some(frame) } else { None });
    let sections = frames.flat_map(|frame| frame.sections());
    let grids = sections.filter_map(|it| if let Section::Grid(grid) = it { Some(grid) } else { None });
    let cells: Vec<_> = grids.flat_map(|grid| grid.cells()).filter(|cell| cell.bodies > 0).collect();
    let speed = |cell: &Cell| f32::from(cell.east).hypot(cell.north.into()) / Cell::FLOW_PER_METRE_A_SECOND;
    assert!(!cells.is_empty() && cells.iter().all(|cell| (speed(cell) - 2.4).abs() < 0.4), "{cells:?}");
}

#[test]
fn no_final_tick_is_skipped_or_shown_early_when_announcements_are_uneven_or_lost() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.announce_after = |tick| ms(316 + tick.0 * 37 % 80);
    let mut count = 0;
    rig.lose = Box::new(move |_, message| {
        count += u32::from(matches!(message, Message::Announcement(_)));
        matches!(message, Message::Announcement(_)) && count % 17 == 0
    });
    rig.packets.clear();
    let first = rig.tick() - 9;
    rig.run(ms(5000));

    assert_consecutive(&final_ticks(&rig, 1), 145);
    for (at, scene) in rig.scenes(1).filter(|(_, scene)| scene.is_final() && scene.tick > first) {
        assert!(at >= SCHEDULE.start_of(scene.tick) + (rig.announce_after)(scene.tick));
    }
    let heard = rig
        .events
        .iter()
        .filter(|event| matches!(event, Event::HeardFinal { tick, .. } if *tick == first + 50));
    assert_eq!(heard.count(), 1);
}

/// Announcements fall on both sides of the moment at which frames go, so some frames have two final ticks.
#[test]
fn a_final_tick_goes_with_the_next_frame_and_costs_no_packet() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.announce_after = |tick| ms(316 + tick.0 * 37 % 25);
    rig.packets.clear();
    rig.run(ms(5000));

    assert!(rig.packets.len() <= 151, "{}", rig.packets.len());
    for (at, scene) in rig.scenes(1).filter(|(_, scene)| scene.is_final()) {
        let announced = SCHEDULE.start_of(scene.tick) + (rig.announce_after)(scene.tick);
        assert!(at.since(announced) <= ms(35), "tick {} waited for {:?}", scene.tick, at.since(announced));
    }
}

#[test]
fn a_deposed_owner_is_not_shown_to_anyone() {
    for is_now_the_deputy in [false, true] {
        let mut rig = small_venue();
        rig.admit([1]);
        rig.cluster_state.version += 1;
        rig.cluster_state.assignment.id = AssignmentId(2);
        for assigned in &mut rig.cluster_state.assignment.by_lot {
            let deposed = std::mem::replace(&mut assigned.owner, NodeId(9));
            if is_now_the_deputy {
                assigned.understudies.insert(0, deposed);
            }
        }
        rig.run(ms(300));
        rig.packets.clear();
        rig.run(ms(500));

        assert!(!final_ticks(&rig, 1).is_empty(), "the old owners still send");
        assert!(rig.scenes(1).all(|(_, scene)| scene.is_final()), "as the deputy: {is_now_the_deputy}");
    }
}

#[test]
fn a_lot_that_falls_behind_is_shown_under_its_own_tick_and_holds_up_nobody() {
    let mut rig = small_venue();
    rig.admit(1..=20);
    rig.lose = Box::new(|from, message| {
        let slow = |scene: &quayside_cluster::protocol::message::Scene| {
            scene.lane == Lane::Provisional && !scene.tick.0.is_multiple_of(5)
        };
        from == Address::Sim(NodeId(1)) && matches!(message, Message::Scene(scene) if slow(scene))
    });
    rig.packets.clear();
    rig.run(ms(1000));

    for player in 1..=20 {
        assert_consecutive(&final_ticks(&rig, player), 29);
        for (_, scene) in rig.scenes(player) {
            let rounded = |view: View| if scene.tier == Tier::Farther { view.coarse() } else { view };
            let truth: BTreeSet<_> = rig.crowd.at(scene.tick).iter().map(View::of).map(rounded).collect();
            assert!(scene.views().all(|view| truth.contains(&view)));
        }
    }
}

/// An owner waits up to 30 ms for a seal. On a slow machine its pass and the scene's way take over 15 more.
#[test]
fn no_provisional_tick_is_skipped_when_a_seal_is_slow() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.predict_after = |tick| ms(if tick.0.is_multiple_of(5) { 48 } else { 35 });
    rig.packets.clear();
    rig.run(ms(1000));

    let own = rig.scenes(1).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
    assert_consecutive(&own.map(|(_, scene)| scene.tick).collect::<Vec<_>>(), 28);
}

#[test]
fn a_thread_that_stalls_through_a_round_sends_its_tick_with_the_next_and_in_the_same_packet() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.packets.clear();
    for _ in 0..10 {
        // Views come at 20 ms, and at 53.
        rig.run(SCHEDULE.start_of(rig.tick() + 2).since(rig.now) + ms(15));
        rig.starved_until = rig.now + ms(45);
        rig.run(ms(50));
    }

    let own = rig.scenes(1).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
    let ticks = Vec::from_iter(own.map(|(_, scene)| scene.tick));
    assert_consecutive(&ticks, 29);
    assert!(rig.packets.len() + 10 <= ticks.len(), "{} packets", rig.packets.len());
}

/// As at a full house: the indexer begins when the slowest lot's time is up, and takes 8 ms. A round takes 12.
#[test]
fn no_player_skips_a_provisional_tick_for_the_time_that_it_takes_to_index() {
    let mut rig = small_venue();
    rig.admit(1..=24);
    (rig.predict_after, rig.packet_cost) = (|_| ms(49), ms(1) / 2);
    rig.run(ms(500));
    rig.packets.clear();
    for tick in (rig.tick() + 1).through(rig.tick() + 60) {
        rig.run((SCHEDULE.start_of(tick) + ms(48)).since(rig.now));
        rig.gate.indexer_waits_until = SCHEDULE.start_of(tick) + ms(if tick.0 % 3 == 0 { 58 } else { 51 });
    }

    for player in 1..=24 {
        let own = rig.scenes(player).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
        let (ages, ticks): (Vec<_>, Vec<_>) =
            own.map(|(at, scene)| (at.since(SCHEDULE.start_of(scene.tick)), scene.tick)).unzip();
        assert_consecutive(&ticks, 58);
        assert!(ages.iter().all(|&age| age <= ms(75)), "{ages:?}");
    }
}

#[test]
fn a_round_that_a_thread_stalls_through_costs_the_farther_bodies_no_turn() {
    let turns = [0, 45].map(|stall_ms| {
        let mut rig = Rig::new(Crowd::scattered(1, 1, &[(600, [2.0, 2.0, 20.0, 20.0])]), 1);
        rig.admit([1]);
        rig.packets.clear();
        for _ in 0..10 {
            rig.run(SCHEDULE.start_of(rig.tick() + 2).since(rig.now) + ms(15));
            rig.starved_until = rig.now + ms(stall_ms);
            rig.run(ms(50));
        }
        let farther = rig.scenes(1).filter(|(_, scene)| scene.tier == Tier::Farther);
        farther.map(|(_, scene)| (scene.tick, scene.count())).unzip()
    });
    let [(ticks, counts), (stalled_ticks, stalled_counts)]: [(Vec<_>, Vec<_>); 2] = turns;
    assert_consecutive(&ticks, 29);
    assert_eq!(stalled_ticks, ticks);
    let [bodies, stalled_bodies] = [counts, stalled_counts].map(|it| it.iter().sum::<usize>());
    // This player confirms no frame, so two ticks fill their bucket.
    assert!(100 * stalled_bodies >= 95 * bodies, "{stalled_bodies} of {bodies}");
}

#[test]
fn a_tick_that_a_lot_sends_too_late_for_its_round_goes_with_the_next() {
    let mut rig = small_venue();
    rig.admit([1]);
    let (held, lot) = (std::rc::Rc::new(std::cell::RefCell::new(None)), Address::Sim(NodeId(0)));
    let (holder, present) = (held.clone(), rig.tick());
    rig.predict_after = |_| ms(32);
    rig.lose = Box::new(move |from, message| {
        let is_late = matches!(message, Message::Scene(it) if it.lane == Lane::Provisional && it.tick > present && it.tick.0 % 4 == 0);
        from == lot && is_late && holder.replace(Some(message.clone())).as_ref() != Some(message)
    });
    rig.packets.clear();
    for _ in 0..8 {
        rig.run(SCHEDULE.start_of(Tick(rig.tick().next().0.next_multiple_of(4))).since(rig.now) + ms(56));
        let late = held.borrow().clone().expect("it has been held");
        rig.tell(lot, late);
    }
    rig.run(ms(20));

    let own = rig.scenes(1).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
    let ticks = BTreeSet::from_iter(own.map(|(_, scene)| scene.tick));
    assert_consecutive(&Vec::from_iter(ticks), 29);
}

#[test]
fn a_body_in_a_handoff_is_shown_once_whether_two_lots_have_it_or_none() {
    let mut rig = small_venue();
    rig.admit([1]);
    let (mut publisher, mut out) = (Publisher::default(), Outbox::<()>::default());
    publisher.hear(LiveGates(vec![Default::default()]), 1);
    rig.lose = Box::new(
        |_, message| matches!(message, Message::Scene(scene) if scene.assignment == AssignmentId(1)),
    );
    rig.packets.clear();

    for (in_giver, in_taker) in [(true, false), (false, false), (false, false), (true, true), (false, true)] {
        let tick = rig.tick().next();
        let all = rig.crowd.at(tick);
        for (lot, bodies) in [(0, &all[usize::from(!in_giver)..]), (1, &all[..usize::from(in_taker)])] {
            publisher.show(LotId(lot), AssignmentId(2), tick, Lane::Provisional, bodies, &mut out);
            rig.tell(Address::Sim(NodeId(lot)), out.messages.pop().unwrap().1);
        }
        rig.run(SCHEDULE.start_of(tick).since(rig.now) + ms(5));
        let own = rig
            .scenes(1)
            .filter(|(_, scene)| !scene.is_final())
            .flat_map(|(_, scene)| vec![scene.tick; scene.views().filter(|view| view.body.0 == 1).count()]);
        let own: Vec<_> = own.collect();
        assert_eq!(own.len(), 1);
        assert_eq!(own[0] == tick, in_giver || in_taker);
        rig.packets.clear();
    }
}

#[test]
fn any_bodys_exact_state_can_be_asked_for_at_a_limited_rate() {
    let mut rig = small_venue();
    rig.admit([1]);
    let kept = rig.tick() - 20;
    let cases = [
        (kept, 77, Finding::Found(digest(kept), rig.crowd.at(kept)[76])),
        (kept, 777, Finding::Absent),
        (rig.tick(), 77, Finding::NotFinalYet),
        (Tick(5), 77, Finding::NoLongerKept),
    ];
    for (tick, body, finding) in cases {
        rig.say(1, Seat(0), Up::AskExact { tick, body: BodyId(body) });
        rig.run(ms(50));
        assert!(
            rig.heard(1).any(|(_, message)| message == Down::Exact { tick, body: BodyId(body), finding })
        );
    }

    (1..=100).for_each(|body| rig.say(1, Seat(0), Up::AskExact { tick: kept, body: BodyId(body) }));
    rig.packets.clear();
    rig.run(ms(100));
    let found = rig
        .heard(1)
        .filter(|(_, message)| matches!(message, Down::Exact { finding: Finding::Found(..), .. }));
    assert!((1..=10).contains(&found.count()));
}

#[test]
fn an_understudy_shows_the_final_ticks_of_an_owner_that_has_died() {
    let mut rig = small_venue();
    rig.admit(1..=20);
    rig.cluster_state.version += 1;
    rig.cluster_state.assignment.by_lot[1].understudies.push(NodeId(7));
    rig.run(ms(200));
    rig.lose = Box::new(|from, _| from == Address::Sim(NodeId(1)));
    rig.packets.clear();
    rig.run(ms(1000));

    assert!((0..20).any(|index| rig.crowd.lot_of(index, 2) == 1));
    (1..=20).for_each(|player| assert_consecutive(&final_ticks(&rig, player), 29));
}

#[test]
fn the_last_players_of_a_round_do_not_skip_to_the_next_ticks_scenes() {
    let mut rig = Rig::new(Crowd::scattered(7, 1, &[(800, [2.0, 2.0, 30.0, 30.0])]), 2);
    rig.admit(1..=800);
    rig.packet_cost = ms(22) / 800;
    // One lot shows every other tick, so every other round starts late and runs into the next tick's scenes.
    rig.lose = Box::new(|from, message| {
        let skipped = |lane, tick: Tick| lane == Lane::Provisional && tick.0.is_multiple_of(2);
        from == Address::Sim(NodeId(1)) && matches!(message, Message::Scene(it) if skipped(it.lane, it.tick))
    });
    rig.packets.clear();
    rig.run(ms(1000));

    for player in (1..=800).filter(|&player| rig.crowd.lot_of(player as usize - 1, 2) == 0).step_by(10) {
        let own = rig.scenes(player).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
        assert_consecutive(&own.map(|(_, scene)| scene.tick).collect::<Vec<_>>(), 28);
    }
}

#[test]
fn catching_up_after_a_stall_skips_no_final_tick_and_stays_within_the_traffic() {
    let mut rig = Rig::new(Crowd::scattered(8, 70_000, &[(1500, [2.0, 2.0, 30.0, 20.0])]), 2);
    rig.admit([70_000]);
    rig.packets.clear();
    rig.run(ms(1000));
    rig.announce_after = |_| ms(600);
    rig.run(ms(500));
    rig.announce_after = |_| ms(320);
    rig.run(ms(1500));

    assert_consecutive(&final_ticks(&rig, 70_000), 88);
    let (at, last) = rig.scenes(70_000).filter(|(_, scene)| scene.is_final()).last().unwrap();
    assert!(at.since(SCHEDULE.start_of(last.tick)) < ms(355), "the player has not caught up");
    assert_within_the_traffic(&rig, 70_000);
}

/// A shared connection's packets are full at much the same players in every round, and a player whose answers
/// ended one while their frame began the next got a packet more in each tick than the gate had counted.
#[test]
fn nobody_on_a_shared_connection_is_sent_more_for_sitting_where_its_packets_end() {
    let mut rig = Rig::new(Crowd::scattered(10, 70_000, &[(12_000, [2.0, 2.0, 60.0, 40.0])]), 2);
    let players = (0..128).map(|seat| (Seat(seat), 70_000 + u32::from(seat)));
    rig.gate.frontends[0].opened(rig.now, ConnectionId(0), Carrier::Stream);
    players.clone().for_each(|(seat, player)| rig.hello(0, seat, 1, player));
    rig.run(ms(1000));
    let watch = Watch {
        attempt: 1,
        budget_kbit: 300,
        wants_crowd: true,
        camera: None,
        receipt: None,
        holdings: None,
    };
    rig.packets.clear();
    for number in 1..=300 {
        // They begin again and again, so that keys fill their packets.
        for wants_crowd in [false, true].into_iter().filter(|_| number % 30 == 1) {
            players.clone().for_each(|(seat, _)| rig.say(0, seat, Up::Watch(Watch { wants_crowd, ..watch })));
        }
        players.clone().for_each(|(seat, player)| rig.say(0, seat, input(player, number, rig.tick())));
        rig.run(ms(if number % 3 == 0 { 18 } else { 16 }));
    }
    assert!(rig.packets.iter().filter(|(.., packet)| packet.len() > MAX_BATCH * 9 / 10).count() > 200);

    for pair in rig.packets.windows(2).filter(|pair| pair[0].2.len() > MAX_BATCH * 9 / 10) {
        let [last, first] = [envelopes(&pair[0].2).last(), envelopes(&pair[1].2).next()];
        let (last, first) = (last.unwrap().unwrap(), first.unwrap().unwrap());
        assert!(
            last.seat != first.seat || Down::frame(last).is_some() || Down::crowd(last).is_some(),
            "answers were parted from their frame"
        );
    }

    let mut arrivals = BTreeMap::<u16, Vec<(Time, usize)>>::new();
    for (at, _, packet) in &rig.packets {
        let messages: Vec<_> = envelopes(packet).map(Result::unwrap).collect();
        for run in messages.chunk_by(|a, b| a.seat == b.seat) {
            let bytes: usize = run.iter().map(|message| message.bytes.len()).sum();
            arrivals.entry(run[0].seat.0).or_default().push((*at, bytes + bytes.div_ceil(MAX_DATAGRAM) * 78));
        }
    }
    let in_a_second = |from: &[(Time, usize)]| -> usize {
        from.iter().take_while(|(at, _)| at.since(from[0].0) < ms(1000)).map(|(_, bytes)| 8 * bytes).sum()
    };
    let seconds = arrivals.values().flat_map(|all| (0..all.len()).map(|first| in_a_second(&all[first..])));
    let most = seconds.max().unwrap();
    assert!((280_000..=300_000).contains(&most), "{most}");
}
