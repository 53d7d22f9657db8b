//! Joiners are landed by the thread that seals ticks. None may hold that up, or keep others out.

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId, Group, NodeId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::home_shards::HomeShards;
use quayside_cluster::protocol::ids::{AssignmentId, SessionKey};
use quayside_cluster::protocol::message::{Findings, JoinRequest, SessionRequest};
use quayside_cluster::{Address, Message, Outbox};
use quayside_wire::{Area, Numbering, PlayerId, Schedule, SessionId, Ticket, Time};
use quayside_world::{Bounds, Headcount, Place, Tick, Venue};

use super::leader_state::LeaderState;
use super::pace::Due;
use super::state::ControlState;
use crate::Settings;
use crate::tests::{issuer, settings};

const DIRECTOR: Address = Address::Director(DirectorId(0));

/// A control leader whose every entry is committed at once. Nobody moves from where they land.
struct Door {
    leader: LeaderState,
    state: ControlState,
    settings: Settings,
    now: Time,
    players: u64,
    places: Vec<Place>,
    asking: Vec<JoinRequest>,
    /// Of the one gate.
    home_shards: HomeShards,
}

impl Door {
    fn new(venue: Venue) -> Door {
        let settings = Settings { venue, ..settings(Group::Control, u32::MAX) };
        let (leader, state, places, asking, home_shards) = Default::default();
        let mut door =
            Door { leader, state, settings, now: Time(1 << 50), players: 0, places, asking, home_shards };
        door.seal();
        let by_lot = vec![LotAssignment { owner: NodeId(0), understudies: Vec::new() }];
        let assignment = Some(Assignment { id: AssignmentId(1), by_lot });
        door.leader.receive(DIRECTOR, Proposal::Plan(Plan { assignment, ..Plan::default() }));
        (0..5).for_each(|_| door.seal());
        door
    }

    /// `friend` is where the gate says that the ticket's friend is.
    fn knock(&mut self, area: Area, friend: Option<Place>) {
        self.players += 1;
        let session = SessionKey { player: PlayerId(self.players), id: SessionId(1) };
        let ticket =
            Ticket { beside: friend.map(|_| PlayerId(0)), ..Ticket::new(session.player, area, Time::NEVER) };
        let ticket = issuer().issue(&ticket).into();
        self.asking.push(JoinRequest {
            session,
            ticket,
            asked: self.now,
            beside: friend.zip(Some(0)),
            wait: None,
        });
    }

    fn seal(&mut self) {
        let Door { leader, state, settings, now, asking, home_shards, .. } = self;
        asking.retain(|request| state.body_of(request.session).is_none());
        if state.cluster_state.is_some() {
            let joins = asking.iter().map(|request| JoinRequest { asked: *now, ..request.clone() }).collect();
            let request = SessionRequest { joins, home_shards: *home_shards, ..SessionRequest::default() };
            leader.session_manager.hear_session_request(*now, Address::Gate(GateId(0)), request, state);
        }
        for _ in 0..41 {
            *now = *now + Duration::from_micros(813);
            leader.session_manager.check_tickets(*now, &settings.tickets);
        }
        let through = state.sealed.next();
        if through.0.is_multiple_of(6) {
            leader.session_manager.landings.recount(&Headcount::of(through, self.places.iter().copied()));
        }
        let schedule = (through == Tick(1)).then_some(Schedule { tick: through, starts: *now });
        let entry =
            leader.next_entry(Default::default(), Some(Due { through, schedule }), state, settings).unwrap();
        self.places.extend(entry.tick_events[0].joins.iter().map(|join| join.place));
        state.apply(&entry);
        leader.committed(state, &mut Outbox::default());
    }

    fn inside(&self) -> u64 {
        self.state.members.len() as u64
    }
}

/// A door behind which this area has just been filled with so many.
fn door_with_a_full(area: &Area, count: u64) -> Door {
    let mut door = Door::new(Venue::plaza());
    while door.inside() < count {
        if door.asking.is_empty() {
            (0..100).for_each(|_| door.knock(area.clone(), None));
        }
        door.seal();
    }
    door
}

fn pit() -> Area {
    Area::Rect(Bounds::from_metres([80.0, 20.0, 120.0, 60.0]))
}

#[test]
fn a_hundred_friends_in_a_full_pit_keep_nobody_out() {
    let mut door = door_with_a_full(&pit(), 9_700);
    for nth in 0..100 {
        let [x, y] = [nth % 10, nth / 10].map(f64::from);
        door.knock(pit(), Some(Place::from_metres(96.0 + x, 36.0 + y)));
    }
    (0..1000).for_each(|_| door.knock(pit(), None));
    (0..60).for_each(|_| door.seal());
    assert_eq!(door.inside(), door.players, "the plaza is empty, and after 2 s some are still at the door");
}

#[test]
fn a_hundred_tickets_for_corners_of_a_full_pit_keep_nobody_out() {
    let mut door = door_with_a_full(&pit(), 9_700);
    for nth in 0..100 {
        let [x, y] = [96 + nth % 10, 36 + nth / 10].map(f64::from);
        door.knock(Area::Rect(Bounds::from_metres([x, y, x + 1.0, y + 1.0])), None);
    }
    (0..100).for_each(|_| door.knock(pit(), None));
    (0..600).for_each(|_| door.seal());
    assert_eq!(door.inside(), door.players, "the plaza is empty, and after 20 s some are still at the door");
}

/// Each such area takes thousands of tries to tell.
#[test]
fn joiners_whose_areas_have_no_ground_are_turned_away_a_few_in_each_tick() {
    let mut door = Door::new(Venue::plaza());
    for x in (0..30).map(|nth| 85.0 + f64::from(nth)) {
        door.knock(Area::Rect(Bounds::from_metres([x, 4.0, x + 1.0, 5.0])), None);
    }
    let refused =
        |door: &Door| door.asking.iter().filter(|it| door.state.past.end_of(it.session).is_some()).count();
    door.seal();
    assert!((1..=3).contains(&refused(&door)), "{} were searched for in one tick", refused(&door));
    (0..30).for_each(|_| door.seal());
    assert_eq!(refused(&door), 30);
}

#[test]
fn an_id_that_has_anothers_number_by_chance_does_not_get_their_body() {
    // Its range is the one number 5.
    let numbering: Numbering = postcard::from_bytes(&crate::to_bytes(&([0_u8; 16], 5_u64, 1_u64))).unwrap();
    let mut door = Door::new(Venue::plaza());
    door.settings.tickets.set_numbering(Some(numbering));
    for (nth, (id, gets_in)) in (1..).zip([("ada", true), ("eve", false), ("ada", true)]) {
        let session = SessionKey { player: PlayerId(5), id: SessionId(nth) };
        let mut ticket = Ticket::new(session.player, Area::Anywhere, Time::NEVER);
        ticket.profile.login = id.parse().ok();
        let ticket = issuer().issue(&ticket).into();
        door.asking = vec![JoinRequest { session, ticket, asked: door.now, beside: None, wait: None }];
        (0..10).for_each(|_| door.seal());
        assert!(door.state.has_decided(session));
        assert_eq!((door.state.body_of(session).is_some(), door.inside()), (gets_in, 1), "{id}");
    }
}

#[test]
fn joiners_get_bodies_of_their_gates_home_shards_and_the_ids_between_are_closed() {
    let mut door = Door::new(Venue::plaza());
    door.settings.layout.shards = 2;
    let (layout, all) =
        (door.settings.layout, (0..18).map(|id| (Default::default(), Default::default(), GateId(id))));
    door.home_shards = HomeShards::of(GateId(0), all, layout);
    (0..3).for_each(|_| door.knock(pit(), None));
    (0..3).for_each(|_| door.seal());
    assert_eq!(Vec::from_iter(door.state.members.keys().map(|body| body.0)), [2, 4, 6]);

    let mut inquire = |at| {
        let (manager, mut out) = (&mut door.leader.session_manager, Outbox::default());
        manager.inquire(at, (layout, Default::default()), &door.state, &mut out);
        let asked = out
            .messages
            .into_iter()
            .flat_map(|(_, it)| if let Message::Inquiry(it) = it { it.close } else { vec![] });
        let asked = BTreeSet::from_iter(asked);
        let closed = asked.iter().map(|&body| (body, Tick(0))).collect();
        manager.hear(Findings { closed, ..Findings::default() }, &door.state);
        Vec::from_iter(asked.into_iter().map(|body| body.0))
    };
    assert_eq!([door.now, door.now + Duration::from_secs(1)].map(&mut inquire), [vec![1, 3, 5], vec![]]);
}
