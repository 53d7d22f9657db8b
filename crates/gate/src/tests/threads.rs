//! What waits for which of a gate's threads, and what does not.

use std::cell::RefCell;
use std::rc::Rc;

use quayside_cluster::protocol::address::{GateId, Group, ReplicaId, ShardId};
use quayside_cluster::protocol::message::{Answers, GateHeartbeat};
use quayside_cluster::{Address, Event, Message, Outbox, Part};
use quayside_wire::{Answer, Seat};

use super::crowd::Crowd;
use super::frames::{assert_consecutive, final_ticks};
use super::inputs::{answers, input};
use super::rig::{Rig, SCHEDULE, ms};
use super::small_venue;
use crate::Update;

#[test]
fn neither_finality_nor_an_input_nor_a_heartbeat_waits_for_the_indexer() {
    let mut rig = small_venue();
    rig.admit([1]);
    let heartbeat = GateHeartbeat { wants_reply: true, ..GateHeartbeat::default() };
    rig.tell(Address::Gate(GateId(1)), heartbeat.into());
    rig.packets.clear();
    rig.gate.indexer_waits_until = rig.now + ms(300);
    for number in 1..=5 {
        let (sent, tick) = (rig.now, rig.tick());
        rig.say(1, Seat(0), input(1, number, tick));
        rig.run(ms(50));
        let [(at, answer)] = answers(&rig, 1, number)[..] else { panic!("not one answer to {number}") };
        assert!(answer == Answer::Accepted(tick) && at <= sent + ms(38));

        let announced = SCHEDULE.tick_at(rig.now - ms(321));
        assert!(
            rig.events.iter().any(|it| matches!(it, Event::HeardFinal { tick, .. } if *tick == announced))
        );
        assert!(matches!(rig.to_gates.last(), Some(Message::GateHeartbeat(it)) if it.heard >= announced));
    }
    assert!(final_ticks(&rig, 1).len() <= 1, "the indexer was not held up");
    rig.run(ms(1000));
    assert_consecutive(&final_ticks(&rig, 1), 35);
}

#[test]
fn no_scene_waits_for_the_coder() {
    let scenes = |coder_takes| {
        let mut rig = small_venue();
        rig.admit([1]);
        rig.packets.clear();
        rig.gate.coder_waits_until = rig.now + coder_takes;
        rig.run(ms(1000));
        Vec::from_iter(rig.scenes(1).map(|(at, scene)| (at, scene.tick, scene.tier)))
    };
    assert!(scenes(ms(0)).len() >= 60);
    assert_eq!(scenes(ms(900)), scenes(ms(0)));
}

/// Decoding, indexing and coding all allocate for each body, so the bytes stand in for the time.
#[test]
fn the_backends_work_does_not_grow_with_the_crowd() {
    let allocated = |bodies| {
        let mut rig = Rig::new(Crowd::scattered(1, 1, &[(bodies, [2.0, 2.0, 90.0, 90.0])]), 4);
        let held = Rc::new(RefCell::new(Vec::new()));
        let hold = held.clone();
        rig.lose = Box::new(move |from, message| {
            hold.borrow_mut().push((from, message.clone()));
            true
        });
        rig.run(ms(100));
        let (arrivals, mut out) = (held.take(), Outbox::default());
        assert!(arrivals.iter().filter(|(_, it)| matches!(it, Message::Scene(_))).count() >= 24);
        let turn = allocation_counter::measure(|| {
            arrivals
                .into_iter()
                .for_each(|(from, message)| rig.gate.backend.handle(rig.now, from, message, &mut out));
            rig.gate.backend.wake(rig.now, &mut out);
        });
        turn.bytes_total
    };
    assert_eq!(allocated(20_000), allocated(200));
}

#[test]
fn only_its_own_thread_gets_an_answer_and_all_learn_that_the_leader_is_alive() {
    let mut rig = small_venue();
    rig.restart_gate(3);
    rig.admit([2]);
    rig.say(2, Seat(0), input(2, 1, rig.tick()));
    rig.run(ms(20));
    let singles = Vec::from_iter(rig.answered.iter().map(|(&(body, number), &it)| (body, number, it)));
    let (leader, answers) = (ReplicaId(1), Answers { singles, ..Answers::default() });
    let from = Address::Log(Group::Shard(ShardId(0)), leader);
    rig.gate.backend.handle(rig.now, from, answers.into(), &mut Outbox::default());
    let shares = [0, 1, 2].map(|nth| match &Vec::from_iter(rig.gate.backend.updates(nth))[..] {
        [Update::Answers { from, came, answers }] if (from.1, *came) == (leader, rig.now) => answers.weight(),
        other => panic!("{other:?}"),
    });
    assert_eq!(shares, [1, 0, 0]);
}
