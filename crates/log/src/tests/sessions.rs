//! A session begins once, one ticket plays in one place, and a player has one body at a time (P2, P6, P11).

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId, Group};
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::cue_sheet::PerformersCue;
use quayside_cluster::protocol::ids::{Epoch, SessionKey};
use quayside_cluster::protocol::message::{
    Admitted, AskEndings, AskPeople, Findings, JoinRequest, Places, SessionEnd, SessionRequest, WaitRequest,
};
use quayside_cluster::{Address, Message};
use quayside_wire::{
    Answer, Area, CueDraft, NO_BODY, Numbering, PlayerId, Profile, Refusal, SessionId, Ticket, TicketIssuer,
    TicketKey, Time, Turnaway,
};
use quayside_world::{BodyId, InputNumber, PlayerRole, Tick};

use super::rig::{BYSTANDER, Fate, Rig};
use super::witness::{Player, issuer};
use super::{SHARD, ms, seconds};
use crate::MemoryDisk;

const PLAYER: PlayerId = PlayerId(0);

fn quiet_venue(capacity: u32) -> (Rig, Admitted) {
    let mut rig = Rig::new(1, 1, 3, capacity);
    rig.witness.chatter = 0.0;
    let rig = rig.with_players(1);
    let admitted = rig.witness.admitted(0);
    (rig, admitted)
}

fn ticket(issuer: &TicketIssuer, player: PlayerId) -> String {
    issuer.issue(&Ticket::new(player, Area::Anywhere, Time::NEVER))
}

impl Rig {
    /// As a gate would that the witness knows nothing of. Returns how the session is said to have ended.
    fn join_again(&mut self, session: SessionKey, ticket: &str, asked: Time) -> Option<SessionEnd> {
        self.witness.ends.remove(&session);
        let joins = vec![JoinRequest { session, ticket: ticket.into(), asked, beside: None, wait: None }];
        self.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
        self.run_for(ms(300));
        self.witness.ends.get(&session).copied()
    }

    pub fn take_over(&mut self) -> Admitted {
        self.witness.sessions.remove(&PLAYER);
        self.witness.players.insert(PLAYER, Player::Joining);
        self.run_until("it was taken over", |rig| matches!(rig.witness.players[&PLAYER], Player::In(_)));
        self.witness.admitted(0)
    }
}

#[test]
fn no_late_copy_of_a_hello_makes_a_body_for_a_player_who_has_left_or_was_turned_away() {
    let (mut rig, first) = quiet_venue(1);
    assert_eq!(rig.knock(1), Player::TurnedAway(Turnaway::Full));
    let refused = *rig.witness.ends.keys().next().unwrap();
    let asked = rig.now;
    rig.witness.players.insert(PLAYER, Player::Leaving(first.body));
    rig.run_for(seconds(1));
    rig.kill(rig.leader(Group::Control).unwrap());
    rig.run_for(seconds(1));

    let [own, other] = [0, 1].map(|player| ticket(&issuer(), PlayerId(player)));
    assert_eq!(rig.join_again(first.session, &own, asked), Some(SessionEnd::Left(first.body, Epoch(0))));
    assert_eq!(rig.join_again(refused, &other, asked), Some(SessionEnd::TurnedAway(Turnaway::Full)));
    // By now the session is forgotten, and the copy too old to be believed.
    rig.run_for(seconds(150));
    assert_eq!(rig.join_again(first.session, &own, asked), None);
    rig.witness.session_request(SessionRequest { resumes: vec![first.session], ..SessionRequest::default() });
    rig.run_for(ms(300));
    assert_eq!(rig.witness.ends[&first.session], SessionEnd::Unknown);
    assert_eq!(rig.witness.history.joined.len(), 1);
}

#[test]
fn the_log_admits_nobody_on_a_gates_word() {
    let (mut rig, first) = quiet_venue(9);
    let forger = TicketIssuer::from_secret([8; 32]);
    let tries = [
        (PlayerId(5), String::new()),
        (PlayerId(5), ticket(&forger, PlayerId(5))),
        (PLAYER, ticket(&issuer(), PlayerId(5))),
        (PlayerId(5), issuer().issue(&Ticket::new(PlayerId(5), Area::Anywhere, Time(0)))),
    ];
    for (player, ticket) in tries {
        let session = SessionKey { player, id: SessionId(u64::MAX) };
        assert_eq!(rig.join_again(session, &ticket, rig.now), Some(SessionEnd::BadTicket));
    }
    assert_eq!((rig.witness.history.joined.len(), rig.witness.admitted(0)), (1, first));
}

#[test]
fn a_newer_session_takes_over_and_the_older_keeps_its_answers_and_can_do_nothing_more() {
    let (mut rig, older) = quiet_venue(9);
    let (body, accepted) = (older.body, rig.ask(older.body, 1, 0));
    assert!(matches!(accepted, Some(Answer::Accepted(_))));
    let newer = rig.take_over();
    assert_eq!(
        (newer.body, rig.witness.ends[&older.session]),
        (body, SessionEnd::Replaced(body, older.epoch))
    );
    let next = newer.last_input.0 + 1;
    assert!(next > 1 + 1024 && matches!(rig.ask(body, next, 0), Some(Answer::Accepted(_))));

    let leader = rig.leader(SHARD).unwrap();
    rig.swap_disk(leader, MemoryDisk::default());
    rig.start(leader);
    rig.run_for(seconds(2));
    assert_eq!(rig.ask(body, 1, 0), None, "the newer was given the older's answer");
    rig.witness.epochs.insert(body, older.epoch);
    assert_eq!(
        [1, 2].map(|number| rig.ask(body, number, 0)),
        [accepted, Some(Answer::Refused(Refusal::Absent))]
    );
    assert_eq!([next, next + 1].map(|number| rig.ask(body, number, 0)), [None; 2]);

    rig.witness.session_request(SessionRequest { leaves: vec![older.session], ..SessionRequest::default() });
    let end = rig.join_again(older.session, &ticket(&issuer(), PLAYER), rig.now);
    assert_eq!(end, Some(SessionEnd::Replaced(body, older.epoch)));
    assert!(rig.witness.admitted(0) == newer && rig.witness.history.left.is_empty());
}

#[test]
fn a_delayed_finding_gives_no_session_the_numbers_of_another() {
    let (mut rig, _) = quiet_venue(9);
    let Admitted { body, epoch, last_input, .. } = rig.take_over();
    let used = InputNumber(last_input.0 + 1);
    assert!(matches!(rig.ask(body, used.0, 0), Some(Answer::Accepted(_))));

    let shard: Vec<_> = rig.layout.replicas_of(SHARD).collect();
    shard.iter().for_each(|&replica| rig.node(replica).paused = true);
    rig.witness.sessions.remove(&PLAYER);
    for _ in 0..3 {
        assert_eq!(rig.knock(0), Player::Joining);
        let delayed = Findings { fenced: vec![(body, epoch, last_input)], ..Findings::default() };
        rig.witness.tell_all(shard[0], Group::Control, delayed.into());
    }
    shard.iter().for_each(|&replica| rig.heal(replica));
    rig.run_for(seconds(1));
    assert!(rig.witness.admitted(0).last_input > used);
}

#[test]
fn a_player_who_has_used_the_last_number_is_given_numbers_to_go_on_with() {
    let (mut rig, first) = quiet_venue(9);
    assert!(matches!(rig.ask(first.body, u32::MAX, 0), Some(Answer::Accepted(_))));
    let second = rig.take_over();
    assert!(second.body != first.body && second.last_input == InputNumber(0));
}

#[test]
fn a_player_who_keeps_leaving_and_rejoining_has_one_body_at_a_time() {
    let (mut rig, mut admitted) = quiet_venue(99);
    for _ in 0..10 {
        // A body stays until its last input has been applied.
        rig.ask(admitted.body, 1, 30);
        rig.witness.players.insert(PLAYER, Player::Leaving(admitted.body));
        rig.run_until("they left", |rig| rig.witness.players[&PLAYER] == Player::Gone);
        admitted = rig.take_over();
    }
    rig.run_for(seconds(1));
    let history = &rig.witness.history;
    let joins: Vec<Tick> = history.joined.values().copied().collect();
    assert!(
        history.left.len() == 10 && history.left.values().zip(&joins[1..]).all(|(left, next)| left < next)
    );
}

#[test]
fn a_ticket_for_another_role_gets_a_new_body_and_ends_the_older_session() {
    let (mut rig, fan) = quiet_venue(9);
    rig.witness.sessions.remove(&PLAYER);
    let profile = Profile::new(PlayerRole::Performer, "Nina", "").unwrap();
    let ticket = issuer().issue(&Ticket { profile, ..Ticket::new(PLAYER, Area::Anywhere, Time::NEVER) });
    assert_eq!(
        rig.join_again(SessionKey { player: PLAYER, id: SessionId(u64::MAX) }, &ticket, rig.now),
        None
    );
    rig.run_for(seconds(1));
    assert_eq!(rig.witness.ends[&fan.session], SessionEnd::Replaced(fan.body, fan.epoch));
    assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (2, 1));
}

const ON_STAGE: SessionKey = SessionKey { player: PLAYER, id: SessionId(u64::MAX) };

fn performers_ticket(area: Area) -> String {
    let profile = Profile::new(PlayerRole::Performer, "Nina", "").unwrap();
    issuer().issue(&Ticket { profile, ..Ticket::new(PLAYER, area, Time::NEVER) })
}

#[test]
fn a_player_who_changes_role_keeps_their_place_though_the_doors_close_or_others_want_it_and_the_leader_dies()
{
    for closed in [true, false] {
        let (mut rig, _) = quiet_venue(1);
        rig.operate(Action::Doors { closed });
        rig.witness.sessions.remove(&PLAYER);
        let ticket = performers_ticket(Area::Anywhere);
        let joins = vec![JoinRequest {
            session: ON_STAGE,
            ticket: ticket.as_str().into(),
            asked: rig.now,
            beside: None,
            wait: None,
        }];
        rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
        rig.run_until("the old body went", |rig| !rig.witness.history.left.is_empty());
        rig.kill(rig.leader(Group::Control).unwrap());
        rig.knock(1);
        rig.run_for(seconds(1));

        assert_eq!(rig.join_again(ON_STAGE, &ticket, rig.now), None);
        assert_eq!(rig.resume(ON_STAGE), Ok(()));
        assert!(matches!(rig.witness.players[&PlayerId(1)], Player::TurnedAway(_)));
    }
}

#[test]
fn a_new_name_gives_a_new_body_behind_closed_doors_only_if_the_ticket_asks_for_that() {
    for (name, restyle, is_new) in [("Anna", true, true), ("Anna", false, false), ("", true, false)] {
        let (mut rig, _) = quiet_venue(1);
        rig.operate(Action::Doors { closed: true });
        rig.witness.sessions.remove(&PLAYER);
        let profile = Profile::new(PlayerRole::Fan, name, "").unwrap();
        let ticket = Ticket { profile, restyle, ..Ticket::new(PLAYER, Area::Anywhere, Time::NEVER) };
        rig.join_again(ON_STAGE, &issuer().issue(&ticket), rig.now);
        rig.run_for(seconds(2));
        assert_eq!(rig.resume(ON_STAGE), Ok(()));
        assert_eq!(!rig.witness.history.left.is_empty(), is_new);
    }
}

#[test]
fn another_reward_is_no_new_style() {
    let (mut rig, _) = quiet_venue(1);
    rig.witness.sessions.remove(&PLAYER);
    let profile = Profile { reward: 5, ..Profile::default() };
    let ticket = Ticket { profile, restyle: true, ..Ticket::new(PLAYER, Area::Anywhere, Time::NEVER) };
    rig.join_again(ON_STAGE, &issuer().issue(&ticket), rig.now);
    rig.run_for(seconds(2));
    assert_eq!((rig.resume(ON_STAGE), rig.witness.history.joined.len()), (Ok(()), 1));
}

#[test]
fn one_who_has_hung_up_at_the_head_of_the_queue_is_given_no_body() {
    for hangs_up in [false, true] {
        let (mut rig, _) = quiet_venue(9);
        rig.operate(Action::Doors { closed: true });
        let (session, came) = (SessionKey { player: PlayerId(1), id: SessionId(1) }, rig.now);
        for _ in 0..10 {
            let (ticket, wait) = (
                ticket(&issuer(), session.player).into(),
                Some(WaitRequest {
                    came,
                    stub: None,
                    priority: 0,
                    is_ready: true,
                    has_gone: false,
                    gives_up: false,
                }),
            );
            let joins = vec![JoinRequest { session, ticket, asked: rig.now, beside: None, wait }];
            rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
            rig.run_for(ms(100));
        }
        let hung_up = Vec::from_iter(hangs_up.then_some(session));
        rig.witness.session_request(SessionRequest { hung_up, ..SessionRequest::default() });
        rig.witness.tell_all(Address::Director(DirectorId(0)), Group::Control, Places(9).into());
        rig.run_for(ms(50));
        rig.operate(Action::Doors { closed: false });
        rig.run_for(seconds(2));
        assert_eq!(rig.witness.history.joined.len(), if hangs_up { 1 } else { 2 });
    }
}

#[test]
fn one_who_leaves_the_queue_loses_their_turn_and_gets_no_body_from_a_hello_that_was_on_its_way() {
    let (mut rig, _) = quiet_venue(2);
    rig.operate(Action::Doors { closed: true });
    let say = |rig: &mut Rig, hellos: &[(u64, u64, Time, bool)]| {
        let request = |&(player, id, came, gives_up): &(u64, u64, Time, bool)| JoinRequest {
            session: SessionKey { player: PlayerId(player), id: SessionId(id) },
            ticket: ticket(&issuer(), PlayerId(player)).into(),
            asked: rig.now,
            beside: None,
            wait: Some(WaitRequest {
                came,
                stub: None,
                priority: 0,
                is_ready: !gives_up,
                has_gone: false,
                gives_up,
            }),
        };
        let joins = hellos.iter().map(request).collect();
        rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
        rig.witness.tell_all(Address::Director(DirectorId(0)), Group::Control, Places(9).into());
        rig.run_for(ms(100));
    };
    let first = (1, 1, rig.now, false);
    (0..15).for_each(|_| say(&mut rig, &[first]));
    let second = (2, 1, rig.now, false);
    (0..15).for_each(|_| say(&mut rig, &[first, second]));
    (0..3).for_each(|_| say(&mut rig, &[(1, 1, first.2, true), second]));
    let again = (1, 2, rig.now, false);
    (0..10).for_each(|_| say(&mut rig, &[first, again, second]));
    rig.operate(Action::Doors { closed: false });
    (0..20).for_each(|_| say(&mut rig, &[first, again, second]));
    assert_eq!(rig.resume(SessionKey { player: PlayerId(2), id: SessionId(1) }), Ok(()));
    assert_eq!(rig.witness.history.joined.len(), 2);
}

#[test]
fn a_place_that_is_held_for_a_change_of_role_is_given_up_if_its_player_stays_away() {
    let (mut rig, _) = quiet_venue(1);
    rig.witness.sessions.remove(&PLAYER);
    let ticket = performers_ticket(Area::Anywhere).into();
    let joins = vec![JoinRequest { session: ON_STAGE, ticket, asked: rig.now, beside: None, wait: None }];
    rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
    rig.run_until("the fan was told", |rig| !rig.witness.ends.is_empty());
    rig.kill(rig.leader(Group::Control).unwrap());
    rig.run_for(seconds(32));
    assert!(matches!(rig.knock(1), Player::In(_)));
}

#[test]
fn a_player_who_joins_again_in_another_role_can_resume_though_the_old_session_is_their_hundredth_to_end() {
    let (mut rig, _) = quiet_venue(9);
    for _ in 0..99 {
        rig.take_over();
        rig.run_for(ms(700));
    }
    rig.witness.sessions.remove(&PLAYER);
    rig.join_again(ON_STAGE, &performers_ticket(Area::Anywhere), rig.now);
    rig.run_for(seconds(1));
    assert_eq!(rig.resume(ON_STAGE), Ok(()));
}

#[test]
fn a_change_of_role_that_is_turned_away_leaves_the_player_their_body() {
    for (area, why) in
        [(Area::Zone("stgae".into()), Turnaway::NoSuchArea), (Area::Anywhere, Turnaway::Overloaded)]
    {
        let (mut rig, fan) = quiet_venue(9);
        rig.witness.sessions.remove(&PLAYER);
        if why == Turnaway::Overloaded {
            rig.decree(Address::Director(DirectorId(0)), Proposal::Overloaded(true));
        }
        rig.join_again(ON_STAGE, &performers_ticket(area), rig.now);
        rig.run_for(seconds(1));
        assert_eq!(rig.witness.ends[&ON_STAGE], SessionEnd::TurnedAway(why));
        assert_eq!(rig.resume(fan.session), Ok(()));
    }
}

/// The fan has been told that their session is over. If `is_gone`, their body has gone too.
fn between_two_bodies(is_gone: bool) -> Rig {
    let (mut rig, fan) = quiet_venue(1);
    rig.witness.sessions.remove(&PLAYER);
    let ticket = performers_ticket(Area::Anywhere).into();
    let joins = vec![JoinRequest { session: ON_STAGE, ticket, asked: rig.now, beside: None, wait: None }];
    rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
    rig.run_until("the fan was told", |rig| rig.witness.ends.contains_key(&fan.session));
    if is_gone {
        // Its successor has not heard the hello.
        rig.kill(rig.leader(Group::Control).unwrap());
        rig.run_for(seconds(2));
    }
    assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (1, usize::from(is_gone)));
    rig
}

#[test]
fn a_player_who_is_removed_or_banned_between_two_bodies_is_told_so_and_keeps_no_place() {
    let (reason, message) = (String::new(), String::new());
    for (action, end) in [
        (Action::Remove { player: PLAYER, reason: reason.clone() }, SessionEnd::Removed(NO_BODY, Epoch(0))),
        (Action::Ban { player: PLAYER, reason, message }, SessionEnd::Banned(None)),
    ] {
        for is_gone in [false, true] {
            let mut rig = between_two_bodies(is_gone);
            rig.operate(action.clone());
            rig.operate(Action::Unban { player: PLAYER });
            assert_eq!(rig.join_again(ON_STAGE, &performers_ticket(Area::Anywhere), rig.now), Some(end));
            rig.run_for(seconds(1));
            assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (1, 1));
            assert!(matches!(rig.knock(1), Player::In(_)), "the venue's one place is free");
        }
    }
}

#[test]
fn a_player_who_is_moved_between_two_bodies_is_moved_with_the_new_one() {
    let mut rig = between_two_bodies(false);
    let action = Action::Move { player: PLAYER, to: Area::Zone("west".into()), reason: String::new() };
    let call = Call { made: Some(rig.now), ..Call::by_operator(1, action) };
    // As a director does.
    for _ in 0..10 {
        rig.witness.call(call.clone());
        rig.run_for(ms(100));
    }
    let ticks = &rig.witness.history.tick_events;
    let moved = Vec::from_iter(ticks.iter().flat_map(|it| &it.relocations).map(|it| it.role));
    assert_eq!(moved, [PlayerRole::Performer]);
}

#[test]
fn a_change_of_role_gives_a_new_body_though_more_are_inside_than_the_venue_now_holds() {
    let (mut rig, _) = quiet_venue(2);
    assert!(matches!(rig.knock(1), Player::In(_)));
    rig.capacity = 1;
    for replica in rig.addresses().into_iter().filter(|it| matches!(it, Address::Log(Group::Control, _))) {
        rig.kill(replica);
        rig.start(replica);
        rig.run_for(seconds(2));
    }
    assert_eq!(rig.knock(2), Player::TurnedAway(Turnaway::Full));
    rig.witness.sessions.remove(&PLAYER);
    assert_eq!(rig.join_again(ON_STAGE, &performers_ticket(Area::Anywhere), rig.now), None);
    rig.run_for(seconds(1));
    assert_eq!(rig.resume(ON_STAGE), Ok(()));
}

#[test]
fn a_performer_who_is_demoted_leaves_the_stage_and_may_come_back_as_a_fan_behind_closed_doors() {
    let mut rig = between_two_bodies(false);
    rig.run_for(seconds(1));
    rig.operate(Action::Doors { closed: true });
    let ask = AskEndings { sessions: vec![ON_STAGE], demoted: vec![ON_STAGE] };
    rig.arrive(vec![(Address::Gate(GateId(0)), rig.leader(Group::Control).unwrap(), ask.into())]);
    rig.run_for(seconds(1));
    assert_eq!(rig.resume(ON_STAGE), Err(SessionEnd::ShownOut(BodyId(2), Epoch(0))));
    assert_eq!(rig.witness.history.left.len(), 2);

    let fan = SessionKey { player: PLAYER, id: SessionId(77) };
    assert_eq!(rig.join_again(fan, &ticket(&issuer(), PLAYER), rig.now), None);
    assert_eq!(rig.resume(fan), Ok(()));
}

#[test]
fn a_performer_who_has_put_the_house_over_its_capacity_keeps_no_place_as_a_fan() {
    let player = PlayerId(70);
    let [on_stage, as_fan, later] = [1, 2, 3].map(|id| SessionKey { player, id: SessionId(id) });
    let profile = Profile { role: PlayerRole::Performer, ..Profile::default() };
    let performers = issuer().issue(&Ticket { profile, ..Ticket::new(player, Area::Anywhere, Time::NEVER) });
    for is_demoted in [false, true] {
        let (mut rig, fan) = quiet_venue(1);
        assert_eq!(rig.join_again(on_stage, &performers, rig.now), None);
        assert_eq!(rig.witness.history.joined.len(), 2);
        if is_demoted {
            let ask = AskEndings { sessions: vec![on_stage], demoted: vec![on_stage] };
            rig.arrive(vec![(Address::Gate(GateId(0)), rig.leader(Group::Control).unwrap(), ask.into())]);
            rig.run_for(seconds(1));
        }
        rig.join_again(as_fan, &ticket(&issuer(), player), rig.now);
        rig.run_for(seconds(1));
        assert_eq!(rig.resume(as_fan), Err(SessionEnd::TurnedAway(Turnaway::Full)));
        assert_eq!(rig.resume(on_stage), Err(SessionEnd::ShownOut(BodyId(2), Epoch(0))));
        assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (2, 1));

        rig.witness.players.insert(PLAYER, Player::Leaving(fan.body));
        rig.run_for(seconds(1));
        assert_eq!(rig.join_again(later, &ticket(&issuer(), player), rig.now), None);
        assert_eq!(rig.resume(later), Ok(()));
    }
}

/// The last roll to name them may be three seconds older than the moment at which their gate lost them.
#[test]
fn whoever_is_back_90_s_after_their_gate_lost_them_resumes() {
    let (mut rig, fan) = quiet_venue(9);
    let spectator = SessionKey { player: PlayerId(70), id: SessionId(1) };
    rig.knock(1);
    rig.witness.sessions.remove(&PLAYER);
    rig.witness.players.insert(PLAYER, Player::Away(fan.body));
    assert_eq!(rig.watch(spectator), None);
    rig.run_for(seconds(3 + 90) - ms(300));
    let resumes = vec![fan.session, spectator];
    rig.witness.session_request(SessionRequest { resumes, ..SessionRequest::default() });
    rig.run_for(ms(300));
    assert_eq!([fan.session, spectator].map(|session| rig.resume(session)), [Ok(()); 2]);
}

#[test]
fn a_replica_that_is_cut_off_from_its_group_tells_no_gate_that_a_friend_is_not_in() {
    let (mut rig, _) = quiet_venue(9);
    let [leader, follower] = [rig.leader(Group::Control).unwrap(), rig.followers(Group::Control)[0]];
    rig.censor(move |from, to, raft| match (raft, from, to) {
        (Some(_), ..) if from == follower || to == follower => Fate::Lost,
        (None, Address::Log(..), Address::Gate(GateId(7))) => Fate::Held,
        _ => Fate::Sent,
    });
    let Player::In(friend) = rig.knock(1) else { panic!("the friend was not let in") };
    rig.run_for(seconds(1));
    let number = Numbering::new(&[7; 16], []).public_number(PlayerId(1));
    let ask = AskPeople { bodies: Vec::new(), players: vec![number] };
    rig.arrive([leader, follower].map(|to| (Address::Gate(GateId(7)), to, ask.clone().into())).into());
    rig.run_for(ms(100));
    let told = rig.take_held().into_iter().flat_map(|(.., message)| match message {
        Message::People(people) => people.bodies,
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(told), [(number, Some(friend.body))]);
}

#[test]
fn a_dead_sessions_hello_that_reaches_the_leader_just_after_its_successors_does_not_replace_it() {
    for apart in (0..60).step_by(4).map(ms) {
        let (mut rig, _) = quiet_venue(9);
        let [living, dead] = [1, 2].map(|id| SessionKey { player: PlayerId(70), id: SessionId(id) });
        for (session, asked) in [(living, rig.now), (dead, rig.now - seconds(4))] {
            let ticket = ticket(&issuer(), session.player).into();
            let joins = vec![JoinRequest { session, ticket, asked, beside: None, wait: None }];
            rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
            rig.run_for(apart);
        }
        rig.run_for(ms(300));
        rig.join_again(living, &ticket(&issuer(), living.player), rig.now);
        assert_eq!(rig.resume(living), Ok(()), "{apart:?} apart");
    }
}

/// The ticks that are sealed as the log catches up began before either hello.
#[test]
fn a_dead_sessions_hello_does_not_replace_its_successor_while_the_log_is_behind_the_clock_or_under_the_next_leader()
 {
    for changes_leader in [false, true] {
        let (mut rig, _) = quiet_venue(9);
        let [living, dead] = [1, 2].map(|id| SessionKey { player: PlayerId(70), id: SessionId(id) });
        let (ticket, hello) = (ticket(&issuer(), living.player), rig.now);
        assert_eq!(rig.join_again(living, &ticket, hello), None);
        if changes_leader {
            rig.kill(rig.leader(Group::Control).unwrap());
            rig.run_for(seconds(1));
        }
        // Even now a tick is sealed 100 ms after it begins.
        rig.join_again(dead, &ticket, hello - ms(1));
        assert_eq!(rig.resume(living), Ok(()), "{changes_leader}");
    }
}

#[test]
fn a_few_tickets_that_begin_sessions_at_every_gate_keep_nobody_else_waiting() {
    let (mut rig, _) = quiet_venue(99);
    for player in (100..108).map(PlayerId) {
        let (ticket, asked) = (Arc::<str>::from(ticket(&issuer(), player)), rig.now);
        let ask = |id| JoinRequest {
            beside: None,
            wait: None,
            session: SessionKey { player, id: SessionId(id) },
            ticket: ticket.clone(),
            asked,
        };
        rig.witness.session_request(SessionRequest {
            joins: (0..600).map(ask).collect(),
            ..SessionRequest::default()
        });
    }
    assert!(matches!(rig.knock(1), Player::In(_)));
}

#[test]
fn a_gate_can_open_no_account_for_a_body_that_has_yet_to_join() {
    let (mut rig, first) = quiet_venue(9);
    let next = BodyId(first.body.0 + 1);
    assert_eq!([next, BodyId(u32::MAX)].map(|body| rig.ask(body, 1, 0)), [None; 2]);
}

#[test]
fn a_hello_that_was_held_up_neither_takes_over_from_a_later_session_nor_makes_a_body_once_that_has_left() {
    let (mut rig, _) = quiet_venue(9);
    let (abandoned, asked) = (SessionKey { player: PLAYER, id: SessionId(u64::MAX) }, rig.now);
    rig.run_for(seconds(1));
    let playing = rig.take_over();
    assert_eq!(rig.join_again(abandoned, &ticket(&issuer(), PLAYER), asked), None);
    assert!(!rig.witness.ends.contains_key(&playing.session));

    rig.witness.players.insert(PLAYER, Player::Leaving(playing.body));
    rig.run_for(seconds(2));
    rig.join_again(abandoned, &ticket(&issuer(), PLAYER), asked);
    assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (1, 1));
    // One that is still being repeated is somebody's wish.
    rig.join_again(abandoned, &ticket(&issuer(), PLAYER), rig.now);
    assert_eq!(rig.witness.history.joined.len(), 2);
}

#[test]
fn one_ticket_keeps_only_a_few_seats_and_cannot_take_the_others_again() {
    let (mut rig, Admitted { session, .. }) = quiet_venue(9);
    rig.witness.gate_is_up = false;
    let mut at_gates = |count: u16, session_request: SessionRequest| {
        rig.run_for(seconds(3));
        (rig.witness.seats_given, rig.witness.seats_taken) = (0, 0);
        let gates = (1..=count).map(|gate| Address::Gate(GateId(gate)));
        gates.for_each(|gate| rig.witness.tell_all(gate, Group::Control, session_request.clone().into()));
        rig.run_for(ms(100));
        (rig.witness.seats_given, rig.witness.seats_taken)
    };
    let roll = SessionRequest { present: vec![session], ..SessionRequest::default() };
    let hello = SessionRequest { resumes: vec![session], ..SessionRequest::default() };
    assert_eq!([at_gates(4, roll.clone()), at_gates(4, hello.clone())], [(0, 0), (4, 0)]);
    assert_eq!([at_gates(60, roll), at_gates(60, hello.clone())], [(0, 54), (0, 0)]);
    // By now no roll names those six.
    assert_eq!(at_gates(60, hello), (1, 0));
}

/// An open bug: seats are counted only by their threads' rolls, so those that are asked for between two rolls are all given.
#[test]
#[should_panic(expected = "one ticket was given")]
fn one_ticket_is_given_no_more_than_six_seats_before_the_roll() {
    let (mut rig, Admitted { session, .. }) = quiet_venue(9);
    (rig.witness.gate_is_up, rig.witness.seats_given, rig.witness.seats_taken) = (false, 0, 0);
    let hello = SessionRequest { resumes: vec![session], ..SessionRequest::default() };
    for gate in 1..=20 {
        rig.witness.tell_all(Address::Gate(GateId(gate)), Group::Control, hello.clone().into());
    }
    rig.run_for(ms(500));
    let held = rig.witness.seats_given - rig.witness.seats_taken;
    assert!(held <= 6, "one ticket was given {held} seats");
}

#[test]
fn a_stolen_key_that_floods_the_door_with_forged_tickets_keeps_nobody_out() {
    let (mut rig, _) = quiet_venue(9);
    let (forged, asked) = (Arc::<str>::from("forged"), rig.now);
    let request = |player| {
        let session = SessionKey { player: PlayerId(player), id: SessionId(1) };
        JoinRequest { session, ticket: forged.clone(), asked, beside: None, wait: None }
    };
    let session_request =
        SessionRequest { joins: (1_000..70_000).map(request).collect(), ..SessionRequest::default() };
    rig.witness.tell_all(Address::Gate(GateId(9)), Group::Control, session_request.into());
    rig.run_for(ms(10));
    rig.knock(1);
    rig.run_until("they were let in", |rig| matches!(rig.witness.players[&PlayerId(1)], Player::In(_)));
    assert!(rig.now < asked + seconds(1), "it took {:?}", rig.now.since(asked));
}

/// The venue is full of one who is leaving, so the joiner waits with a ticket that has been checked.
#[test]
fn a_joiner_who_is_waiting_when_the_key_is_dropped_does_not_get_in() {
    let (mut rig, first) = quiet_venue(1);
    rig.ask(first.body, 1, 30);
    rig.witness.players.insert(PLAYER, Player::Leaving(first.body));
    rig.run_until("they left", |rig| rig.witness.players[&PLAYER] == Player::Gone);
    let (session, stolen) =
        (SessionKey { player: PlayerId(5), id: SessionId(1) }, ticket(&issuer(), PlayerId(5)));
    assert_eq!(rig.join_again(session, &stolen, rig.now), None);

    let key = TicketKey::from_pem(&TicketIssuer::from_secret([8; 32]).checker().to_pem()).unwrap();
    rig.witness.call(Call::by_operator(1, Action::TicketKeys(vec![key])));
    rig.run_for(seconds(2));
    assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (1, 1));
    assert_eq!(rig.join_again(session, &stolen, rig.now), Some(SessionEnd::BadTicket));
}

#[test]
fn no_number_of_newer_sessions_makes_the_log_forget_one_that_has_just_ended() {
    let (mut rig, first) = quiet_venue(9);
    let (accepted, own) = (rig.ask(first.body, 1, 0), ticket(&issuer(), PLAYER));
    rig.witness.sessions.remove(&PLAYER);
    let session = |id: u64| SessionKey { player: PLAYER, id: SessionId(1 << 40 | id) };
    let replies = Vec::from_iter((0..130).map(|id| rig.join_again(session(id), &own, rig.now)));
    let too_often = Some(SessionEnd::TurnedAway(Turnaway::TooOften));

    assert_eq!(
        rig.join_again(first.session, &own, rig.now),
        Some(SessionEnd::Replaced(first.body, first.epoch))
    );
    assert!(matches!(accepted, Some(Answer::Accepted(_))) && rig.ask(first.body, 1, 0) == accepted);
    assert!(replies[..100] == [None; 100] && replies[100..] == [too_often; 30]);
    assert_eq!([99, 100].map(|id| rig.join_again(session(id), &own, rig.now)), [None, too_often]);

    rig.run_for(seconds(125));
    assert_eq!(rig.join_again(session(200), &own, rig.now), None, "they are still turned away");
}

#[test]
fn a_player_who_comes_too_often_is_told_so_however_often_they_come() {
    let (mut rig, _) = quiet_venue(9);
    let own = ticket(&issuer(), PLAYER);
    rig.witness.sessions.remove(&PLAYER);
    let session = |id: u64| SessionKey { player: PLAYER, id: SessionId(1 << 40 | id) };
    let replies = Vec::from_iter((0..130).map(|id| rig.join_again(session(id), &own, rig.now)));
    let too_often = Some(SessionEnd::TurnedAway(Turnaway::TooOften));
    assert_eq!(replies[100], too_often);
    assert_eq!(replies[129], too_often, "they get no answer");
}

#[test]
fn one_who_knocks_all_through_a_long_overload_gets_in_when_it_ends() {
    let (mut rig, _) = quiet_venue(9);
    let (director, player) = (Address::Director(DirectorId(0)), PlayerId(5));
    let (session, own) = (|id| SessionKey { player, id: SessionId(id) }, ticket(&issuer(), player));
    rig.decree(director, Proposal::Overloaded(true));
    let knocks = 500;
    for knock in 1..knocks {
        let mut replies = (0..4).filter_map(|_| rig.join_again(session(knock), &own, rig.now));
        assert_eq!(replies.next(), Some(SessionEnd::TurnedAway(Turnaway::Overloaded)), "at knock {knock}");
    }
    rig.decree(director, Proposal::Overloaded(false));
    assert_eq!(rig.join_again(session(knocks), &own, rig.now), None);
    assert_eq!(rig.witness.history.joined.len(), 2);
}

#[test]
fn one_who_knocks_without_a_pause_is_refused_more_slowly_and_gets_in_as_soon_as_anyone_may() {
    let player = PlayerId(5);
    let (mut rig, _) = quiet_venue(9);
    let (session, own) = (|id| SessionKey { player, id: SessionId(id) }, ticket(&issuer(), player));
    rig.operate(Action::Doors { closed: true });
    let (end, mut knocks, mut began) = (rig.now + seconds(60), 0, rig.now);
    while rig.now < end || began < rig.now {
        let (session, ticket) = (session(knocks), own.as_str().into());
        let joins = vec![JoinRequest { session, ticket, asked: rig.now, beside: None, wait: None }];
        rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
        rig.run_for(ms(100));
        assert!(rig.now <= began + ms(1200), "knock {knocks} gets no answer");
        if let Some(&end) = rig.witness.ends.get(&session) {
            assert_eq!(end, SessionEnd::TurnedAway(Turnaway::Closed));
            (knocks, began) = (knocks + 1, rig.now);
        }
    }
    assert!((160..220).contains(&knocks), "the log remembers {knocks} refusals");
    rig.operate(Action::Doors { closed: false });
    assert_eq!(rig.join_again(session(knocks), &own, rig.now), None);
    assert_eq!(rig.witness.history.joined.len(), 2);
}

fn spectator(id: u64) -> SessionKey {
    SessionKey { player: PlayerId(70), id: SessionId(id) }
}

impl Rig {
    pub(super) fn watch(&mut self, session: SessionKey) -> Option<SessionEnd> {
        let profile = Profile { role: PlayerRole::Spectator, ..Profile::default() };
        let ticket = Ticket { profile, ..Ticket::new(session.player, Area::Anywhere, Time::NEVER) };
        self.join_again(session, &issuer().issue(&ticket), self.now)
    }

    fn resume(&mut self, session: SessionKey) -> Result<(), SessionEnd> {
        self.witness.ends.remove(&session);
        self.witness.seats_given = 0;
        self.witness.session_request(SessionRequest { resumes: vec![session], ..SessionRequest::default() });
        self.run_for(ms(300));
        if self.witness.seats_given > 0 { Ok(()) } else { Err(self.witness.ends[&session]) }
    }
}

#[test]
fn closed_doors_keep_out_a_new_spectator_and_let_one_who_was_in_resume() {
    let (mut rig, _) = quiet_venue(1);
    assert_eq!(rig.watch(spectator(1)), None);
    rig.witness.call(Call::by_operator(1, Action::Doors { closed: true }));
    rig.run_for(ms(300));
    rig.kill(rig.leader(Group::Control).unwrap());
    rig.run_for(seconds(1));
    let newcomer = SessionKey { player: PlayerId(71), ..spectator(2) };
    assert_eq!(rig.watch(newcomer), Some(SessionEnd::TurnedAway(Turnaway::Closed)));
    assert_eq!([1, 3].map(|id| rig.resume(spectator(id))), [Ok(()), Err(SessionEnd::Unknown)]);
    assert_eq!(rig.witness.history.joined.len(), 1);
}

#[test]
fn a_spectators_session_ends_when_it_is_replaced_leaves_is_removed_or_is_long_away() {
    let (mut rig, _) = quiet_venue(1);
    assert_eq!([1, 2].map(|id| rig.watch(spectator(id))), [None; 2]);
    rig.witness.session_request(SessionRequest { leaves: vec![spectator(2)], ..SessionRequest::default() });
    rig.run_for(ms(300));
    rig.watch(spectator(3));
    rig.witness
        .call(Call::by_operator(1, Action::Remove { player: spectator(3).player, reason: String::new() }));
    rig.run_for(ms(300));
    rig.watch(spectator(4));
    rig.run_for(seconds(95));
    let ends = [SessionEnd::Replaced, SessionEnd::Left, SessionEnd::Removed, SessionEnd::ShownOut];
    assert_eq!([1, 2, 3, 4].map(|id| rig.resume(spectator(id))), ends.map(|end| Err(end(NO_BODY, Epoch(0)))));
}

#[test]
fn a_spectators_ticket_keeps_only_a_few_seats() {
    let (mut rig, _) = quiet_venue(1);
    rig.watch(spectator(1));
    let roll = SessionRequest { present: vec![spectator(1)], ..SessionRequest::default() };
    (1..=20).for_each(|gate| {
        rig.witness.tell_all(Address::Gate(GateId(gate)), Group::Control, roll.clone().into())
    });
    rig.run_for(ms(100));
    assert_eq!(rig.witness.seats_taken, 14);
}

#[test]
fn a_leader_that_wakes_from_a_pause_welcomes_no_session_that_has_ended_meanwhile() {
    leave_while_the_leader_is_paused(seconds(1));
}

#[test]
fn a_leader_that_has_only_just_been_deposed_welcomes_no_session_that_has_ended() {
    leave_while_the_leader_is_paused(ms(150));
}

#[test]
fn a_resume_waits_for_no_entry_even_while_the_venue_waits() {
    let (mut rig, first) = quiet_venue(9);
    Vec::from_iter(rig.layout.replicas_of(SHARD)).into_iter().for_each(|replica| rig.kill(replica));
    rig.run_for(seconds(3));
    let (given, leader) = (rig.witness.seats_given, rig.leader(Group::Control).unwrap());
    let request = SessionRequest { resumes: vec![first.session], ..SessionRequest::default() };
    rig.arrive(vec![(Address::Gate(GateId(0)), leader, request.into())]);
    rig.run_for(ms(1));
    assert_eq!(rig.witness.seats_given, given + 1);
}

/// Its reply needs no disk of the shard, as that has long had the mark of the join (bug 22).
#[test]
fn a_resume_waits_for_no_entry_while_the_venue_waits_and_a_control_replica_is_dead_too() {
    for (dead, within) in [(2, ms(51)), (3, ms(501))] {
        let (mut rig, first) = quiet_venue(9);
        Vec::from_iter(rig.layout.replicas_of(SHARD).take(dead)).into_iter().for_each(|it| rig.kill(it));
        rig.kill(rig.followers(Group::Control)[0]);
        rig.run_for(seconds(3));
        let (given, leader) = (rig.witness.seats_given, rig.leader(Group::Control).unwrap());
        let request = SessionRequest { resumes: vec![first.session], ..SessionRequest::default() };
        rig.arrive(vec![(Address::Gate(GateId(0)), leader, request.into())]);
        rig.run_for(within);
        assert_eq!(rig.witness.seats_given, given + 1, "with {dead} of the shard dead");
    }
}

fn leave_while_the_leader_is_paused(after: Duration) {
    let (mut rig, first) = quiet_venue(9);
    let sleeper = rig.leader(Group::Control).unwrap();
    rig.censor(move |_, to, _| if to == sleeper { Fate::Lost } else { Fate::Sent });
    rig.node(sleeper).paused = true;
    rig.node(sleeper).deaf = true;
    rig.run_for(after);
    rig.witness.players.insert(PLAYER, Player::Leaving(first.body));
    rig.run_until("the player left", |rig| rig.witness.players[&PLAYER] == Player::Gone);

    // The gate's word is the first that it reads.
    let given = rig.witness.seats_given;
    rig.node(sleeper).deaf = false;
    let request = SessionRequest { resumes: vec![first.session], ..SessionRequest::default() };
    rig.arrive(vec![(Address::Gate(GateId(0)), sleeper, request.into())]);
    rig.run_for(ms(1));
    rig.heal(sleeper);
    rig.run_for(seconds(1));
    assert_eq!(rig.witness.seats_given, given, "an ended session was welcomed");
}

#[test]
fn a_session_that_was_told_of_a_ban_stays_ended_once_that_is_lifted_and_a_new_one_is_let_in() {
    let (mut rig, _) = quiet_venue(9);
    let player = PlayerId(5);
    let ([joined, resumed, new], ticket) =
        ([1, 2, 3].map(|id| SessionKey { player, id: SessionId(id) }), ticket(&issuer(), player));
    rig.witness
        .call(Call::by_operator(1, Action::Ban { player, reason: String::new(), message: String::new() }));
    rig.run_for(ms(300));
    assert_eq!(rig.join_again(joined, &ticket, rig.now), Some(SessionEnd::Banned(None)));
    rig.witness.session_request(SessionRequest { resumes: vec![resumed], ..SessionRequest::default() });
    rig.run_for(ms(300));
    assert_eq!(rig.witness.ends[&resumed], SessionEnd::Banned(None));

    rig.witness.call(Call::by_operator(2, Action::Unban { player }));
    rig.run_for(ms(300));
    rig.kill(rig.leader(Group::Control).unwrap());
    rig.run_for(seconds(1));
    for session in [joined, resumed] {
        assert_eq!(rig.join_again(session, &ticket, rig.now), Some(SessionEnd::Banned(None)));
    }
    let given = rig.witness.seats_given;
    assert_eq!((rig.join_again(new, &ticket, rig.now), rig.witness.seats_given), (None, given + 1));
}

#[test]
fn any_replica_tells_how_a_session_ended_and_only_the_leader_that_it_is_unknown() {
    let (mut rig, first) = quiet_venue(9);
    let second = rig.take_over().session;
    let unknown = SessionKey { player: PlayerId(5), id: SessionId(1) };
    let replaced = (first.session, SessionEnd::Replaced(first.body, Epoch(0)));
    let (follower, leader) = (rig.followers(Group::Control)[0], rig.leader(Group::Control).unwrap());
    for (replica, told) in
        [(follower, vec![replaced]), (leader, vec![replaced, (unknown, SessionEnd::Unknown)])]
    {
        rig.run_for(ms(100));
        rig.witness.ends.clear();
        let ask = AskEndings { sessions: vec![first.session, second, unknown], demoted: Vec::new() };
        rig.arrive(vec![(Address::Gate(GateId(0)), replica, ask.into())]);
        rig.run_for(ms(100));
        assert_eq!(Vec::from_iter(rig.witness.ends.clone()), told);
    }
}

#[test]
fn a_takeover_and_a_leave_go_through_while_the_link_between_two_leaders_is_cut_either_way() {
    for is_reversed in [false, true] {
        let (mut rig, first) = quiet_venue(9);
        let [control, shard] = [Group::Control, SHARD].map(|group| rig.leader(group).unwrap());
        rig.cut = Some(if is_reversed { (shard, control) } else { (control, shard) });
        let began = rig.now;
        assert_eq!(rig.take_over().epoch, Epoch(1));
        rig.witness.players.insert(PLAYER, Player::Leaving(first.body));
        rig.run_until("the body went", |rig| rig.witness.history.left.contains_key(&first.body));
        assert!(rig.now < began + seconds(1));
    }
}

#[test]
fn a_takeover_goes_through_while_the_link_between_two_leaders_brings_only_old_findings() {
    let (mut rig, _) = quiet_venue(9);
    let [control, shard] = [Group::Control, SHARD].map(|group| rig.leader(group).unwrap());
    rig.cut = Some((control, shard));
    rig.witness.sessions.remove(&PLAYER);
    rig.witness.players.insert(PLAYER, Player::Joining);
    for _ in 0..50 {
        rig.arrive(vec![(shard, control, Findings::default().into())]);
        rig.run_for(ms(10));
    }
    assert_eq!(rig.witness.admitted(0).epoch, Epoch(1));
}

#[test]
fn a_leave_is_told_at_once_to_every_gate_that_seats_the_player() {
    let (mut rig, first) = quiet_venue(9);
    let leader = rig.leader(Group::Control).unwrap();
    let roll = SessionRequest { present: vec![first.session], ..SessionRequest::default() };
    rig.arrive(vec![(BYSTANDER, leader, roll.into())]);
    rig.censor(|_, to, _| if to == BYSTANDER { Fate::Held } else { Fate::Sent });
    rig.witness.players.insert(PLAYER, Player::Leaving(first.body));
    rig.run_for(ms(200));
    let told = rig.take_held().into_iter().flat_map(|(.., message)| match message {
        Message::SessionReply(session_reply) => session_reply.ended,
        _ => Vec::new(),
    });
    assert!(Vec::from_iter(told).contains(&(first.session, SessionEnd::Left(first.body, Epoch(0)))));
}

#[test]
fn a_performers_new_session_gives_each_cue_once_though_its_keys_are_lower() {
    let (mut rig, _) = quiet_venue(9);
    let (player, profile) = (PlayerId(70), Profile { role: PlayerRole::Performer, ..Profile::default() });
    let ticket = issuer().issue(&Ticket { profile, ..Ticket::new(player, Area::Anywhere, Time::NEVER) });
    for (id, keys) in [(1, 900..920), (2, 500..520), (3, 100..103)] {
        let session = SessionKey { player, id: SessionId(id) };
        assert_eq!(rig.join_again(session, &ticket, rig.now), None);
        for key in keys.clone().flat_map(|key| [key, key]).chain(keys) {
            let draft = CueDraft { topic: "lights".into(), lasts: 1, ..CueDraft::default() };
            rig.decree(Address::Gate(GateId(0)), Proposal::Cue(PerformersCue::new(session, key, draft)));
            rig.run_for(ms(500));
        }
    }
    assert_eq!(
        rig.witness.history.tick_events.iter().flat_map(|it| &it.cues).count(),
        43,
        "not every cue was given once"
    );
}

#[test]
fn one_whom_only_the_operators_rate_keeps_out_is_not_told_of_an_overload() {
    let (mut rig, _) = quiet_venue(99);
    rig.operate(Action::QueueRate(Some(1)));
    rig.witness.players.extend((1..10).map(|player| (PlayerId(player), Player::Joining)));
    rig.run_for(seconds(4));
    let outside = Vec::from_iter(rig.witness.players.values().filter(|it| !matches!(it, Player::In(_))));
    let is_full = |it: &&Player| **it == Player::TurnedAway(Turnaway::Full);
    assert!(outside.len() >= 4 && outside.iter().all(is_full), "{outside:?}");
}

#[test]
fn a_spectator_who_reloads_gets_back_past_closed_doors() {
    let (mut rig, _) = quiet_venue(9);
    assert_eq!(rig.watch(spectator(1)), None);
    rig.operate(Action::Doors { closed: true });
    assert_eq!(rig.watch(spectator(2)), None);
    assert_eq!(rig.resume(spectator(2)), Ok(()));
}

#[test]
fn one_who_is_inside_and_willing_to_wait_for_a_new_pass_waits_through_an_overload() {
    let (mut rig, fan) = quiet_venue(9);
    rig.witness.sessions.remove(&PLAYER);
    rig.witness.players.insert(PLAYER, Player::Away(fan.body));
    let profile = Profile { passes: quayside_world::Passes::from_bits(1), ..Profile::default() };
    let ticket = issuer().issue(&Ticket { profile, ..Ticket::new(PLAYER, Area::Anywhere, Time::NEVER) });
    let (session, came) = (SessionKey { player: PLAYER, id: SessionId(u64::MAX) }, rig.now);
    let wait =
        WaitRequest { came, stub: None, priority: 0, is_ready: true, has_gone: false, gives_up: false };
    for (is_overloaded, bodies) in [(true, 1), (false, 2)] {
        rig.decree(Address::Director(DirectorId(0)), Proposal::Overloaded(is_overloaded));
        for _ in 0..50 {
            let (ticket, asked) = (ticket.as_str().into(), rig.now);
            let joins = vec![JoinRequest { session, ticket, asked, beside: None, wait: Some(wait) }];
            rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
            rig.run_for(ms(100));
        }
        assert_eq!((rig.witness.ends.get(&session), rig.witness.history.joined.len()), (None, bodies));
    }
}

#[test]
fn a_performer_beyond_the_capacity_keeps_no_place_as_a_fan_by_way_of_another_performers_body() {
    let (mut rig, _) = quiet_venue(1);
    let player = PlayerId(70);
    let [on_stage, restyled, as_fan] = [1, 2, 3].map(|id| SessionKey { player, id: SessionId(id) });
    let performers = |name: &str| {
        let profile = Profile { role: PlayerRole::Performer, name: name.into(), ..Profile::default() };
        issuer().issue(&Ticket { profile, restyle: true, ..Ticket::new(player, Area::Anywhere, Time::NEVER) })
    };
    assert_eq!(rig.join_again(on_stage, &performers("old"), rig.now), None);
    let request = |session, ticket: String, asked, wait| {
        let joins = vec![JoinRequest { session, ticket: ticket.into(), asked, beside: None, wait }];
        SessionRequest { joins, ..SessionRequest::default() }
    };
    rig.witness.session_request(request(restyled, performers("new"), rig.now, None));
    rig.run_until("the old body is leaving", |rig| rig.witness.ends.contains_key(&on_stage));
    let gives_up = WaitRequest {
        came: rig.now,
        stub: None,
        priority: 0,
        is_ready: false,
        has_gone: false,
        gives_up: true,
    };
    rig.witness.session_request(request(restyled, performers("new"), rig.now, Some(gives_up)));
    rig.run_for(seconds(1));
    assert_eq!((rig.witness.history.joined.len(), rig.witness.history.left.len()), (2, 1));
    let end = rig.join_again(as_fan, &ticket(&issuer(), player), rig.now);
    assert_eq!(end, Some(SessionEnd::TurnedAway(Turnaway::Full)));
}

#[test]
fn the_absent_go_after_about_90_s_though_the_lead_keeps_moving_and_one_who_was_back_meanwhile_stays() {
    let mut rig = Rig::new(1, 1, 3, 9);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(3);
    let [goes, returns] = [1, 2].map(|player| rig.witness.admitted(player));
    for admitted in [goes, returns] {
        rig.witness.sessions.remove(&admitted.session.player);
        rig.witness.players.insert(admitted.session.player, Player::Away(admitted.body));
    }
    assert_eq!(rig.watch(spectator(1)), None);
    for nth in 1..=5 {
        rig.run_for(seconds(20));
        assert!(nth == 5 || rig.witness.history.left.is_empty());
        if nth == 3 {
            assert_eq!(rig.resume(returns.session), Ok(()));
        }
        let leader = rig.leader(Group::Control).unwrap();
        rig.kill(leader);
        rig.run_for(seconds(1));
        rig.start(leader);
    }
    assert_eq!(Vec::from_iter(rig.witness.history.left.keys().copied()), [goes.body]);
    assert_eq!(rig.resume(spectator(1)), Err(SessionEnd::ShownOut(NO_BODY, Epoch(0))));
}

#[test]
fn the_newest_ticket_that_a_session_shows_decides_its_passes_and_each_claims_its_reward() {
    use quayside_cluster::protocol::message::Renewal;
    let (mut rig, fan) = quiet_venue(9);
    let (session, began) = (fan.session, rig.now);
    let mut renew = |issuer: Option<TicketIssuer>, bits, reward, shown_ms| {
        let profile =
            Profile { passes: quayside_world::Passes::from_bits(bits), reward, ..Profile::default() };
        let ticket = Ticket { profile, ..Ticket::new(PLAYER, Area::Anywhere, Time::NEVER) };
        let renewal = Renewal {
            session,
            shown: began + ms(shown_ms),
            ticket: issuer.map(|it| it.issue(&ticket).into()),
        };
        let (known, shown) = (rig.witness.history.tick_events.len(), renewal.shown);
        rig.witness.overheard = Some(Vec::new());
        rig.witness.session_request(SessionRequest { renewals: vec![renewal], ..SessionRequest::default() });
        rig.run_for(seconds(1));
        let is_answered =
            |it: &Message| matches!(it, Message::SessionReply(it) if it.renewed == [(session, shown)]);
        assert!(rig.witness.overheard.iter().flatten().any(is_answered));
        let ticks = || rig.witness.history.tick_events[known..].iter();
        let claims = ticks().flat_map(|it| &it.rewards).flat_map(|it| &it.claims).map(|it| it.1);
        (ticks().flat_map(|it| &it.passes).map(|it| it.1.bits()).next(), claims.sum::<u32>())
    };
    assert_eq!(renew(Some(TicketIssuer::from_secret([8; 32])), 1, 5, 0), (None, 0), "a forged one");
    assert_eq!(renew(Some(issuer()), 3, 5, 100), (Some(3), 5));
    assert_eq!(renew(None, 0, 0, 300), (Some(0), 0));
    assert_eq!(renew(Some(issuer()), 1, 6, 200), (None, 6), "one that was held up");
}

#[test]
fn an_absent_body_goes_though_no_leader_lasts_over_five_seconds() {
    for players in [1, 3] {
        let mut rig = Rig::new(1, 1, 3, 9);
        rig.witness.chatter = 0.0;
        let mut rig = rig.with_players(players);
        let fan = rig.witness.admitted(PLAYER.0);
        rig.witness.sessions.remove(&PLAYER);
        rig.witness.players.insert(PLAYER, Player::Away(fan.body));
        for nth in 0..28 {
            rig.run_for(seconds(4));
            assert!(nth >= 18 || rig.witness.history.left.is_empty(), "a body went early");
            let leader = rig.leader(Group::Control).unwrap();
            rig.kill(leader);
            rig.run_for(seconds(1));
            rig.start(leader);
        }
        assert!(rig.witness.history.left.contains_key(&fan.body), "the body is still there");
        assert_eq!(rig.witness.history.left.len(), 1, "one who was there was shown out");
    }
}
