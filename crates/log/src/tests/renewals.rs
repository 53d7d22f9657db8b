//! A ticket that is renewed while its player waits in the queue.

use quayside_cluster::protocol::address::{DirectorId, Group};
use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{JoinRequest, Places, SessionRequest, WaitRequest};
use quayside_cluster::{Address, Message};
use quayside_wire::{Area, PlayerId, Profile, SessionId, Ticket, Time};
use quayside_world::Passes;
use quayside_world::PlayerRole::{self, Fan, Performer};

use super::ms;
use super::rig::Rig;
use super::witness::issuer;

fn profile(role: PlayerRole, name: &str) -> Profile {
    Profile { role, name: name.into(), look: name.into(), reward: name.len() as u32, ..Profile::default() }
}

/// As the gate asks to which they have connected with this ticket.
fn waiter(player: u64, priority: u8, profile: Profile) -> JoinRequest {
    let session = SessionKey { player: PlayerId(player), id: SessionId(1) };
    let ticket = Ticket { priority, profile, ..Ticket::new(session.player, Area::Anywhere, Time::NEVER) };
    let wait = Some(WaitRequest {
        came: Time::NEVER,
        priority,
        stub: None,
        is_ready: true,
        has_gone: false,
        gives_up: false,
    });
    JoinRequest { session, ticket: issuer().issue(&ticket).into(), asked: Time(0), beside: None, wait }
}

fn first() -> JoinRequest {
    waiter(1, 1, profile(Fan, "first"))
}

impl Rig {
    /// Both are called, at closed doors.
    fn with_second_waiter(second: &JoinRequest) -> Rig {
        let mut rig = Rig::new(1, 1, 3, 9).with_players(1);
        rig.operate(Action::Doors { closed: true });
        assert_eq!(rig.wait_behind_first(second, 2), Some(2));
        rig
    }

    /// Returns the place that they are told at their last hello.
    fn wait_behind_first(&mut self, second: &JoinRequest, seconds: u32) -> Option<u32> {
        for _ in 0..10 * seconds {
            self.witness.overheard = Some(Vec::new());
            self.witness.tell_all(Address::Director(DirectorId(0)), Group::Control, Places(9).into());
            let joins = [first(), second.clone()].map(|it| JoinRequest { asked: self.now, ..it }).into();
            self.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
            self.run_for(ms(100));
        }
        let mut standings = self.witness.overheard.take()?.into_iter().flat_map(|message| match message {
            Message::SessionReply(reply) => reply.standings,
            _ => Vec::new(),
        });
        standings.rfind(|it| it.0 == second.session).map(|it| it.1.place)
    }

    /// Returns who comes in, in their order.
    fn open_to_waiters(&mut self) -> Vec<Profile> {
        self.operate(Action::Doors { closed: false });
        self.run_for(ms(1000));
        let mut entered = Vec::new();
        for tick_events in &self.witness.history.tick_events {
            let claims = Vec::from_iter(tick_events.rewards.iter().flat_map(|it| &it.claims));
            assert_eq!(claims.len(), tick_events.profiles.len());
            let with_reward =
                |((_, profile), &(_, reward)): (&(_, Profile), _)| Profile { reward, ..profile.clone() };
            entered.extend(tick_events.profiles.iter().zip(claims).map(with_reward));
        }
        entered
    }
}

#[test]
fn one_who_is_called_and_reconnects_with_a_higher_priority_is_answered_and_goes_first() {
    let mut rig = Rig::with_second_waiter(&waiter(2, 0, profile(Fan, "old")));
    assert_eq!(rig.wait_behind_first(&waiter(2, 9, profile(Fan, "newer")), 20), Some(1));
    assert_eq!(rig.open_to_waiters(), [profile(Fan, "newer"), profile(Fan, "first")]);
}

#[test]
fn a_body_is_made_by_the_ticket_of_the_latest_hello_though_an_older_one_is_repeated() {
    let with_a_pass = Profile { passes: Passes::from_bits(1), ..profile(Fan, "old") };
    // A performer does not wait, so that ticket is first seen after the newer one.
    for repeated in [with_a_pass.clone(), profile(Performer, "old")] {
        let mut rig = Rig::with_second_waiter(&waiter(2, 0, with_a_pass.clone()));
        let joins = vec![JoinRequest { asked: rig.now - ms(100), ..waiter(2, 0, repeated) }];
        rig.wait_behind_first(&waiter(2, 0, profile(Fan, "newer")), 1);
        rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
        rig.run_for(ms(100));
        assert_eq!(rig.open_to_waiters(), [profile(Fan, "first"), profile(Fan, "newer")]);
    }
}

#[test]
fn a_renewal_on_the_same_connection_keeps_the_place_whatever_its_priority() {
    for elects in [true, false] {
        let old = waiter(2, 0, profile(Fan, "old"));
        let mut rig = Rig::with_second_waiter(&old);
        if elects {
            // The next leader never sees the old ticket.
            rig.kill(rig.leader(Group::Control).unwrap());
        }
        let renewed = JoinRequest { wait: old.wait, ..waiter(2, 9, profile(Fan, "newer")) };
        assert_eq!(rig.wait_behind_first(&renewed, 20), Some(2));
        assert_eq!(rig.open_to_waiters(), [profile(Fan, "first"), profile(Fan, "newer")]);
    }
}

#[test]
fn one_who_gets_their_place_by_a_renewed_ticket_is_answered() {
    let wait = waiter(2, 9, profile(Fan, "old")).wait;
    let mut rig = Rig::with_second_waiter(&JoinRequest { wait, ..waiter(2, 0, profile(Fan, "newer")) });
    assert_eq!(rig.open_to_waiters(), [profile(Fan, "first"), profile(Fan, "newer")]);
}

#[test]
fn a_renewal_makes_no_performer_of_a_fan_who_stands_ready() {
    let mut rig = Rig::with_second_waiter(&waiter(2, 0, profile(Fan, "old")));
    assert_eq!(rig.wait_behind_first(&waiter(2, 9, profile(Performer, "newer")), 2), Some(1));
    assert_eq!(rig.open_to_waiters(), [profile(Fan, "old"), profile(Fan, "first")]);
}

#[test]
fn a_gates_word_of_when_a_player_came_moves_nobody_forward_in_a_venue_that_has_been_running() {
    let second = waiter(2, 1, profile(Fan, "second"));
    let mut rig = Rig::with_second_waiter(&second);
    rig.wait_behind_first(&second, 12);
    for has_gone in [true, false] {
        let wait = Some(WaitRequest {
            came: Time(0),
            priority: 1,
            stub: None,
            is_ready: true,
            has_gone,
            gives_up: false,
        });
        let place = rig.wait_behind_first(&JoinRequest { wait, ..second.clone() }, 1);
        assert_eq!(place, (!has_gone).then_some(2));
    }
}

#[test]
fn a_stub_gives_its_turn_only_while_it_is_fresh() {
    for (age_ms, place) in [(8_000, 1), (30_000, 2)] {
        let second = waiter(2, 1, profile(Fan, "second"));
        let mut rig = Rig::with_second_waiter(&second);
        let wait = second.wait.map(|it| WaitRequest { stub: Some(rig.now - ms(age_ms)), ..it });
        assert_eq!(rig.wait_behind_first(&JoinRequest { wait, ..second }, 1), Some(place), "{age_ms} ms");
    }
}

#[test]
fn a_stub_gives_no_turn_to_one_who_has_been_in_since() {
    let second = waiter(2, 1, profile(Fan, "second"));
    let mut rig = Rig::new(1, 1, 3, 9).with_players(1);
    let wait = second.wait.map(|it| WaitRequest { stub: Some(rig.now), ..it });
    let joins = vec![JoinRequest { asked: rig.now, wait: None, ..second.clone() }];
    rig.witness.session_request(SessionRequest { joins, ..SessionRequest::default() });
    rig.run_for(ms(1000));
    rig.witness.session_request(SessionRequest { leaves: vec![second.session], ..SessionRequest::default() });
    rig.operate(Action::Doors { closed: true });
    rig.run_for(ms(2000));
    let session = SessionKey { id: SessionId(2), ..second.session };
    assert_eq!(rig.wait_behind_first(&JoinRequest { session, wait, ..second }, 2), Some(2));
}
