//! A session that a restore has lost, whose input numbers another has had since.

use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{Answers, SessionEnd, SessionReply};
use quayside_cluster::{Address, Message};
use quayside_wire::{Answer, PlayerId, Purpose, Refusal, Seat, SessionId, Stamped, Up};
use quayside_world::{BodyId, InputNumber, Intent, Tick};

use super::inputs::input;
use super::rig::{Rig, ms};
use super::small_venue;

/// It is on connection 9, and had body 1.
fn with_a_lost_session() -> Rig {
    let mut rig = small_venue();
    lose(&mut rig, 9, 5);
    rig
}

fn lose(rig: &mut Rig, connection: u32, session: u64) {
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(it) if it.ended.is_empty()));
    rig.connect(connection, session, 1, Purpose::Resume { last_input: InputNumber(7) });
    rig.run(ms(100));
    let ended =
        vec![(SessionKey { player: PlayerId(1), id: SessionId(session) }, SessionEnd::Lost(BodyId(1)))];
    let reply = SessionReply { ended, ..SessionReply::default() };
    rig.tell(Address::Log(Group::Control, ReplicaId(0)), reply.into());
    rig.run(ms(50));
}

/// The shard gives no answer to input 7 of body 1, but that its number is a later session's.
fn send_and_disown(rig: &mut Rig, connection: u32) {
    rig.lose = Box::new(|_, message| matches!(message, Message::Answers(it) if it.disowned.is_empty()));
    let tick = rig.tick();
    rig.say(connection, Seat(0), input(1, 7, tick));
    rig.run(ms(20));
    let answers = Answers { disowned: vec![(BodyId(1), InputNumber(7))], ..Answers::default() };
    rig.tell(Address::Log(Group::Shard(ShardId(1)), ReplicaId(0)), answers.into());
    rig.run(ms(100));
}

#[test]
fn a_lost_session_is_told_that_its_own_input_was_accepted_and_not_that_anothers_was() {
    let mut rig = with_a_lost_session();
    let tick = rig.tick() - 100;
    for (number, accepted) in [(6, tick), (7, tick + 50)] {
        rig.answered.insert((BodyId(1), InputNumber(number)), Answer::Accepted(accepted));
        rig.say(9, Seat(0), input(1, number, tick));
        rig.run(ms(100));
    }
    assert_eq!(rig.answers_on(9), [(6, Answer::Accepted(tick)), (7, Answer::TooOldToTell)]);
}

#[test]
fn a_lost_session_gets_an_answer_though_the_number_is_now_anothers_and_that_one_does_not_get_it() {
    let mut rig = with_a_lost_session();
    send_and_disown(&mut rig, 9);
    assert_eq!(rig.answers_on(9), [(7, Answer::TooOldToTell)]);

    let mut rig = small_venue();
    rig.admit([1]);
    send_and_disown(&mut rig, 1);
    assert_eq!(rig.answers_on(1), []);
}

#[test]
fn of_two_that_had_one_body_each_gets_its_own_answer() {
    let mut rig = with_a_lost_session();
    lose(&mut rig, 10, 6);
    let tick = rig.tick() - 100;
    rig.answered.insert((BodyId(1), InputNumber(7)), Answer::Accepted(tick));
    for (connection, stamped) in [(9, tick), (10, tick + 50)] {
        rig.say(connection, Seat(0), input(1, 7, stamped));
        rig.run(ms(100));
    }
    assert_eq!(
        [9, 10].map(|it| rig.answers_on(it)),
        [[(7, Answer::Accepted(tick))], [(7, Answer::TooOldToTell)]]
    );
}

fn outdated(number: u32, tick: Tick) -> Up<'static> {
    let input = Stamped { number: InputNumber(number), tick, intent: Intent::default() };
    Up::Inputs { body: BodyId(1), inputs: vec![input.outdated()] }
}

#[test]
fn a_lost_session_gets_its_own_answer_and_no_other_though_a_new_schedule_has_outdated_the_input() {
    let mut rig = with_a_lost_session();
    let tick = rig.tick() - 100;
    for (number, accepted) in [(6, tick), (7, tick + 50)] {
        rig.answered.insert((BodyId(1), InputNumber(number)), Answer::Accepted(accepted));
        rig.say(9, Seat(0), outdated(number, tick));
        rig.run(ms(100));
    }
    assert_eq!(rig.answers_on(9), [(6, Answer::Accepted(tick)), (7, Answer::TooOldToTell)]);
}

#[test]
fn an_outdated_input_of_a_session_that_goes_on_is_late_though_its_tick_is_open() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick();
    rig.say(1, Seat(0), outdated(1, tick));
    rig.run(ms(100));
    assert_eq!(rig.answers_on(1), [(1, Answer::Refused(Refusal::Late))]);
}
