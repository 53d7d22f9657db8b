//! What a gate sends the log while a crowd is outside, or the log is slow (P9).

use std::collections::BTreeSet;
use std::ops::Range;

use quayside_cluster::protocol::address::{GateId, Group, ReplicaId, ShardId};
use quayside_cluster::protocol::message::{GateHeartbeat, NotLeader, SessionRequest};
use quayside_cluster::{Address, Message, Part};
use quayside_wire::{Down, NO_BODY, Numbering, PlayerId, Purpose, Seat, SessionId, Stub, Time, Up, VERSION};
use quayside_world::{InputNumber, PlayerRole};

use super::inputs::input;
use super::rig::{Rig, ms, ticket, ticket_as};
use super::small_venue;
use crate::{Carrier, ConnectionId};

const RESUME: Purpose = Purpose::Resume { last_input: InputNumber(0) };
const SHARD: Address = Address::Log(Group::Shard(ShardId(0)), ReplicaId(0));

const fn control(replica: u8) -> Address {
    Address::Log(Group::Control, ReplicaId(replica))
}

/// Its control group answers no request.
fn silent_venue() -> Rig {
    let mut rig = small_venue();
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_) | Message::NotLeader(_)));
    rig
}

impl Rig {
    fn say_to_thread(&mut self, player: u32, message: Up) {
        let (connection, mut packet) = (ConnectionId(player.into()), Vec::new());
        message.encode(Seat(0), &mut packet);
        self.gate.frontend(connection).received(self.now, self.now, connection, &packet);
    }

    /// Five in a millisecond. With no purpose they stand by.
    fn arrive(&mut self, players: Range<u32>, purpose: Option<Purpose>) {
        for player in players {
            let (connection, session, ticket) = (ConnectionId(player.into()), SessionId(0), &ticket(player));
            self.gate.frontend(connection).opened(self.now, connection, Carrier::Datagrams);
            let hello = |purpose| Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket };
            self.say_to_thread(player, purpose.map_or(Up::StandBy { ticket }, hello));
            self.run(ms((player % 5 == 0).into()));
        }
    }

    fn said_during(&mut self, act: impl FnOnce(&mut Rig)) -> Said {
        self.to_log = Some(Vec::new());
        act(self);
        Said(self.to_log.take().unwrap())
    }
}

struct Said(Vec<(Address, Message)>);

impl Said {
    fn to(&self, replica: Address) -> impl Iterator<Item = &Message> {
        self.0.iter().filter(move |it| it.0 == replica).map(|it| &it.1)
    }

    fn requests(&self, replica: u8) -> impl Iterator<Item = &SessionRequest> {
        self.to(control(replica))
            .filter_map(|it| if let Message::SessionRequest(request) = it { Some(request) } else { None })
    }

    fn joiners(&self, replica: u8) -> Vec<PlayerId> {
        self.requests(replica).flat_map(|it| &it.joins).map(|it| it.session.player).collect()
    }

    fn callers(&self) -> Vec<PlayerId> {
        let reports =
            self.to(SHARD).filter_map(|it| if let Message::Heard(heard) = it { Some(heard) } else { None });
        reports.flat_map(|it| &it.callers).map(|it| it.0).collect()
    }

    fn submits(&self) -> usize {
        self.to(SHARD).filter(|it| matches!(it, Message::Submit(_))).count()
    }
}

#[test]
fn a_silent_control_group_is_asked_about_a_few_at_a_time_however_often_its_lead_changes() {
    for changes in [false, true] {
        let mut rig = silent_venue();
        rig.arrive(1000..2500, Some(Purpose::Join));
        let said = rig.said_during(|rig| {
            for nth in 0..200 {
                let leader = Some(ReplicaId(u8::from(changes) * (nth % 2)));
                rig.tell(control(2), NotLeader { leader }.into());
                rig.run(ms(50));
            }
        });
        let joiners = [0, 1, 2].map(|replica| said.joiners(replica));
        let counts = joiners.each_ref().map(Vec::len);
        assert!(counts.iter().all(|&count| count <= 1650), "{counts:?} tickets in 10 s");
        assert_eq!(BTreeSet::from_iter(joiners.concat()).len(), 1500, "everyone has had a turn");
    }
}

#[test]
fn one_who_is_in_goes_before_a_crowd_which_is_told_to_wait() {
    let mut rig = silent_venue();
    rig.arrive(1000..2500, Some(Purpose::Join));
    rig.packets.clear();
    let said = rig.said_during(|rig| {
        rig.arrive(3001..3002, Some(RESUME));
        rig.run(ms(1000));
    });
    assert!(said.requests(0).flat_map(|it| &it.resumes).count() >= 4);
    assert!(rig.heard(2000).filter(|(_, it)| matches!(it, Down::Backlogged { .. })).count() >= 4);
}

#[test]
fn a_leader_that_has_time_is_asked_as_fast_as_a_crowd_comes() {
    let mut rig = small_venue();
    rig.arrive(1000..4000, Some(Purpose::Join));
    rig.run(ms(60));
    assert!((1000..4000).all(|player| rig.heard(player).any(|(_, it)| matches!(it, Down::TurnedAway(_)))));
}

#[test]
fn a_gate_asks_in_one_stream_for_all_its_threads_and_seldom_asks_followers() {
    let mut rig = silent_venue();
    rig.restart_gate(4);
    for player in 1000..1080 {
        rig.arrive(player..player + 1, Some(Purpose::Join));
        rig.run(ms(2));
    }
    rig.run(ms(1000));
    let said = rig.said_during(|rig| rig.run(ms(1000)));
    let counts = [0, 1].map(|replica| said.requests(replica).filter(|it| !it.joins.is_empty()).count());
    assert!(counts[0] <= 101 && (5..=44).contains(&counts[1]), "{counts:?} requests in a second");
    assert_eq!(BTreeSet::from_iter(said.joiners(0)).len(), 80);
}

#[test]
fn a_draining_gate_tells_the_shards_whom_it_has_turned_away_before_it_stops() {
    let mut rig = small_venue();
    rig.gate.drain();
    rig.run(ms(1010));
    assert!(rig.gate.is_drained());
    let said = rig.said_during(|rig| {
        rig.arrive(1000..1001, None);
        assert!((0..=200).any(|_| {
            rig.run(ms(1));
            rig.gate.is_drained()
        }));
    });
    assert_eq!(said.callers(), [PlayerId(1000)]);
}

#[test]
fn the_shards_are_not_told_of_those_in_the_queue() {
    let said = silent_venue().said_during(|rig| {
        rig.arrive(1000..1100, Some(Purpose::Queue));
        rig.run(ms(1000));
    });
    assert_eq!(said.callers().len(), 0);
}

#[test]
fn another_gate_believes_a_stub_only_as_it_was_given_and_of_the_player_who_was_given_it() {
    let greet = |player: u32, purpose| {
        let mut rig = super::small_venue();
        rig.cluster_state.admission.numbering = Some(Numbering::new(b"secret", []));
        rig.cluster_state.version += 1;
        rig.run(ms(300));
        rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
        let (came, ticket) = (rig.now, &ticket(player));
        rig.gate.frontends[0].opened(came, ConnectionId(player.into()), Carrier::Datagrams);
        let said = rig.said_during(|rig| {
            for _ in 0..8 {
                rig.say(
                    player,
                    Seat(0),
                    Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket },
                );
                rig.run(ms(100));
            }
        });
        let given =
            rig.heard(player).find_map(|(_, it)| if let Down::Stub(it) = it { Some(it) } else { None });
        assert!(given.is_none_or(|it| it.came == came));
        (given, said.requests(0).flat_map(|it| &it.joins).last().unwrap().wait.unwrap().stub)
    };
    let stub = greet(1000, Purpose::Queue).0.expect("no stub was given");
    let backdated = Stub { came: stub.came - ms(1), ..stub };
    let told =
        [(1000, stub), (1000, backdated), (1001, stub)].map(|it| greet(it.0, Purpose::QueueAgain(it.1)).1);
    assert_eq!(told, [Some(stub.came), None, None]);
}

impl Rig {
    fn lose_the_control_group(&mut self) {
        self.lose = Box::new(|from, _| matches!(from, Address::Log(Group::Control, _)));
    }

    /// Brings the control group back, and returns the earliest that it is told of when a player came.
    fn turn_of(&mut self, player: u64) -> Option<Time> {
        self.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
        let said = self.said_during(|rig| rig.run(ms(2000)));
        let joins = said.requests(0).flat_map(|it| &it.joins);
        joins.filter(|it| it.session.player == PlayerId(player)).filter_map(|it| Some(it.wait?.came)).min()
    }
}

#[test]
fn a_turn_counts_from_a_hello_to_a_gate_that_has_yet_to_hear_the_control_group() {
    let mut rig = small_venue();
    rig.lose_the_control_group();
    rig.restart_gate(2);
    let came = rig.now;
    rig.arrive(1001..1002, Some(Purpose::Queue));
    rig.run(ms(4000));
    assert_eq!(rig.turn_of(1001), Some(came));
}

#[test]
fn a_turn_that_was_taken_in_an_outage_is_known_to_the_gates_partner() {
    let [mut gate, mut partner] = [(); 2].map(|()| small_venue());
    partner.restart_gate(2);
    gate.tell(Address::Gate(GateId(1)), GateHeartbeat::default().into());
    [&mut gate, &mut partner].into_iter().for_each(Rig::lose_the_control_group);
    [&mut gate, &mut partner].into_iter().for_each(|rig| rig.run(ms(1500)));
    let came = gate.now;
    gate.arrive(1001..1002, Some(Purpose::Queue));
    gate.run(ms(300));
    gate.to_gates.drain(..).for_each(|message| partner.tell(Address::Gate(GateId(1)), message));
    partner.run(ms(4000));
    assert_eq!(partner.turn_of(1001), Some(came));
}

#[test]
fn a_first_hello_gets_a_stub_at_once_though_the_gate_knows_of_no_outage() {
    let mut rig = silent_venue();
    rig.cluster_state.admission.numbering = Some(Numbering::new(b"secret", []));
    rig.cluster_state.version += 1;
    rig.run(ms(300));
    let came = rig.now;
    rig.arrive(1001..1002, Some(Purpose::Queue));
    rig.run(ms(5));
    assert!(rig.heard(1001).any(|(_, it)| matches!(it, Down::Stub(stub) if stub.came == came)));
}

#[test]
fn a_leave_that_comes_with_a_resume_is_told_to_the_log_with_the_ticket() {
    let said = silent_venue().said_during(|rig| {
        let (session, ticket, mut packet) = (SessionId(0), &ticket(1001), Vec::new());
        Up::Hello { version: VERSION, attempt: 1, session, purpose: RESUME, ticket }
            .encode(Seat(0), &mut packet);
        Up::Leave { body: NO_BODY }.encode(Seat(0), &mut packet);
        rig.gate.frontends[0].opened(rig.now, ConnectionId(1001), Carrier::Datagrams);
        rig.say_bytes(1001, &packet);
        rig.run(ms(100));
    });
    let request = said.requests(0).flat_map(|it| &it.joins).next().expect("the log was shown no ticket");
    assert!(request.wait.is_some_and(|it| it.gives_up) && *request.ticket == ticket(1001));
}

/// The gate would show the performer out, as the ticket that it has checked is a fan's.
#[test]
fn a_waiters_renewal_for_another_role_is_not_shown_to_the_log() {
    let said = silent_venue().said_during(|rig| {
        let (session, purpose) = (SessionId(0), Purpose::Queue);
        rig.arrive(1000..1001, Some(purpose));
        rig.run(ms(100));
        let ticket = &ticket_as(1000, PlayerRole::Performer);
        rig.say_to_thread(1000, Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket });
        rig.run(ms(1000));
    });
    let shown = Vec::from_iter(said.requests(0).flat_map(|it| &it.joins));
    assert!(shown.len() > 1);
    assert!(shown.iter().all(|it| *it.ticket == ticket(1000)));
}

/// Any of them may have a body (P6).
#[test]
fn each_of_a_crowd_that_stands_by_is_reported_seldom_but_in_time() {
    let mut rig = silent_venue();
    rig.arrive(1000..2000, None);
    for _ in 0..3 {
        let said = rig.said_during(|rig| {
            for _ in 0..2 {
                (1000..2000).for_each(|player| rig.say(player, Seat(0), Up::Ping { echo: 0 }));
                rig.run(ms(500));
            }
        });
        assert!(said.callers().len() <= 1250, "{} names in a second", said.callers().len());
        assert_eq!(BTreeSet::from_iter(said.callers()).len(), 1000);
    }
}

#[test]
fn reports_do_not_grow_with_all_who_have_tried_a_gate_since_ticks_stopped() {
    let mut rig = small_venue();
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_) | Message::Announcement(_)));
    rig.arrive(1000..3000, Some(RESUME));
    rig.run(ms(2000));
    let callers = rig.said_during(|rig| rig.run(ms(1000))).callers();
    assert!(callers.len() <= 320, "{} names in a second", callers.len());
    assert!(callers.contains(&PlayerId(1000)), "the first lapse that is due is still told of");
}

#[test]
fn a_slow_shard_is_not_sent_far_more_batches_nor_is_any_other() {
    let batches = [None, Some(1), Some(0)].map(|slow| {
        let mut rig = small_venue();
        rig.restart_gate(3);
        rig.arrive(1..97, Some(Purpose::Join));
        rig.run(ms(1000));
        rig.lose =
            Box::new(move |from, _| matches!(from, Address::Log(Group::Shard(it), _) if Some(it.0) == slow));
        let mut play = |span: Range<u32>| {
            rig.said_during(|rig| {
                for nth in span {
                    let player = 1 + nth % 96;
                    rig.say_to_thread(player, input(player, 1 + nth / 96, rig.tick() - 5));
                    rig.run(ms(1));
                }
            })
        };
        play(0..1000);
        play(1000..2000).submits()
    });
    let [sound, beside_a_slow_one, slow] = batches;
    assert!(beside_a_slow_one <= sound * 3 / 2 && slow <= sound * 2, "{batches:?}");
}
