//! Joiners are landed by the thread that seals ticks. None may hold that up, or keep others out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId, Group, NodeId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::calls::{LeaderTime, Obstacle};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::home_shards::HomeShards;
use quayside_cluster::protocol::ids::{AssignmentId, SessionKey};
use quayside_cluster::protocol::message::{
    Findings, JoinRequest, Places, SessionEnd, SessionRequest, WaitRequest,
};
use quayside_cluster::{Address, Message, Outbox};
use quayside_wire::{Area, Numbering, PlayerId, Schedule, SessionId, Standing, Ticket, Time, Turnaway};
use quayside_world::{Block, Bounds, Headcount, Place, Tick, Venue, units};

use super::leader_state::LeaderState;
use super::obstacles::DoorWatch;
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
    /// Headcounts come.
    is_surveyed: bool,
    /// What each who queues was last told, and when they will ask again.
    standings: BTreeMap<SessionKey, (Standing, Time)>,
}

impl Door {
    fn new(venue: Venue) -> Door {
        let settings = Settings { venue, ..settings(Group::Control, u32::MAX) };
        let (leader, state, places, asking, home_shards, standings) = Default::default();
        let mut door = Door {
            leader,
            state,
            settings,
            now: Time(1 << 50),
            players: 0,
            places,
            asking,
            home_shards,
            is_surveyed: true,
            standings,
        };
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
        let Door { leader, state, settings, now, asking, home_shards, standings, .. } = self;
        asking.retain(|request| state.body_of(request.session).is_none());
        if state.cluster_state.is_some() {
            let is_due = |it: &&JoinRequest| standings.get(&it.session).is_none_or(|&(_, due)| due <= *now);
            let hello = |request: &JoinRequest| {
                let is_ready = standings.get(&request.session).is_some_and(|it| it.0.is_called());
                let wait = request.wait.map(|it| WaitRequest { is_ready, ..it });
                JoinRequest { asked: *now, wait, ..request.clone() }
            };
            let joins = asking.iter().filter(is_due).map(hello).collect();
            leader.session_manager.hear_places(Places(10_000 + state.members.len() as u32), state.sealed);
            let request = SessionRequest { joins, home_shards: *home_shards, ..SessionRequest::default() };
            leader.session_manager.hear_session_request(*now, Address::Gate(GateId(0)), request, state);
        }
        for _ in 0..41 {
            *now = *now + Duration::from_micros(813);
            leader.session_manager.check_tickets(*now, &settings.tickets);
        }
        let through = state.sealed.next();
        if through.0.is_multiple_of(6) && self.is_surveyed {
            leader
                .session_manager
                .areas
                .landings
                .recount(&Headcount::of(through, self.places.iter().copied()));
        }
        let schedule = (through == Tick(1)).then_some(Schedule { tick: through, starts: *now });
        let entry = leader
            .next_entry(LeaderTime { term: 1, time: *now }, Some(Due { through, schedule }), state, settings)
            .unwrap();
        self.places.extend(entry.tick_events[0].joins.iter().map(|join| join.place));
        state.apply(&entry);
        let mut out = Outbox::default();
        leader.committed(state, &mut out);
        for (_, message) in out.messages {
            let Message::SessionReply(reply) = message else { continue };
            standings
                .extend(reply.standings.into_iter().map(|(session, it)| (session, (it, *now + it.again()))));
        }
    }

    fn run_for(&mut self, seconds: u64) {
        (0..30 * seconds).for_each(|_| self.seal());
    }

    /// As one who is willing to wait.
    fn queue(&mut self, area: Area) -> SessionKey {
        self.knock(area, None);
        // No two come in the same microsecond.
        self.now = self.now + Duration::from_micros(1);
        let request = self.asking.last_mut().unwrap();
        let came = self.now;
        request.wait = Some(WaitRequest {
            came,
            stub: None,
            priority: 0,
            is_ready: false,
            has_gone: false,
            gives_up: false,
        });
        request.session
    }

    fn obstacles(&self) -> Vec<Obstacle> {
        let all = DoorWatch::default().obstacles(
            self.now,
            &self.state,
            u32::MAX,
            &self.leader.session_manager.areas,
        );
        all.into_iter().filter(|&it| it != Obstacle::NoGate).collect()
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

fn pen() -> Area {
    Area::Rect(Bounds::from_metres([0.0, 0.0, 4.0, 4.0]))
}

/// The plaza has a walled pen, for which 300 have queued. With those who still wait, in their order.
fn door_with_a_full_pen() -> (Door, Vec<SessionKey>) {
    let wall = |rect| Block { rect: Bounds::from_metres(rect), height: units(2.0), underside: 0 };
    let blocks = vec![wall([0.0, 4.0, 5.0, 5.0]), wall([4.0, 0.0, 5.0, 4.0])];
    let mut door = Door::new(Venue { blocks, ..Venue::plaza() });
    door.settings.capacity = 150;
    let mut fans = Vec::from_iter((0..300).map(|_| door.queue(pen())));
    door.run_for(8);
    fans.retain(|&it| door.state.body_of(it).is_none());
    assert_eq!((door.inside(), fans.len()), (96, 204));
    (door, fans)
}

#[test]
fn a_full_area_holds_up_only_those_who_want_it_and_the_operator_is_told_of_them_all() {
    let (mut door, waiting) = door_with_a_full_pen();
    door.queue(pit());
    door.knock(pit(), None);
    door.knock(pen(), None);
    let impatient = door.asking.last().unwrap().session;
    door.run_for(1);
    assert_eq!(door.inside(), 98, "those for the empty pit are kept out");
    door.run_for(3);
    assert_eq!(door.state.past.end_of(impatient), Some(SessionEnd::TurnedAway(Turnaway::Full)));
    assert_eq!((door.leader.calls.queue.waiting, door.obstacles()), (204, vec![Obstacle::FullArea]));
    assert!(waiting.iter().zip(1..).all(|(session, place)| door.standings[session].0.place == place));
}

#[test]
fn those_who_wait_for_an_area_get_its_freed_ground_in_their_order_also_from_a_new_leader() {
    let (mut door, mut waiting) = door_with_a_full_pen();
    (door.leader, door.state) = (LeaderState::default(), ControlState::restore(&crate::encode(&door.state)));
    // The first has gone, and a newcomer must not pass the others.
    let gone = waiting.remove(0);
    door.asking.retain(|it| it.session != gone);
    waiting.push(door.queue(pen()));
    door.places.clear();
    door.run_for(40);
    let entered = Vec::from_iter(door.state.members.values().skip(96).map(|it| it.session));
    assert_eq!(entered, waiting[..54]);
}

#[test]
fn one_who_waits_for_a_full_area_gets_in_with_a_ticket_for_another() {
    let (mut door, waiting) = door_with_a_full_pen();
    let last = waiting[203];
    door.asking.last_mut().unwrap().ticket =
        issuer().issue(&Ticket::new(last.player, pit(), Time::NEVER)).into();
    door.run_for(8);
    assert!(door.state.body_of(last).is_some());
}

#[test]
fn a_pass_that_opens_no_part_of_a_full_area_jumps_no_line() {
    let (mut door, waiting) = door_with_a_full_pen();
    let holder = door.queue(pen());
    let mut ticket = Ticket::new(holder.player, pen(), Time::NEVER);
    ticket.profile.passes = quayside_world::Passes::from_bits(1);
    door.asking.last_mut().unwrap().ticket = issuer().issue(&ticket).into();
    door.run_for(5);
    assert_eq!(door.standings[&holder].0.place as usize, waiting.len() + 1);
}

#[test]
fn at_capacity_the_place_that_a_full_area_frees_goes_to_the_first_who_waits_for_that() {
    let (mut door, waiting) = door_with_a_full_pen();
    door.settings.capacity = 96;
    door.queue(pit());
    door.run_for(5);
    door.knock(pit(), None);
    let (&body, leaver) = door.state.members.first_key_value().unwrap();
    let request = SessionRequest { leaves: vec![leaver.session], ..SessionRequest::default() };
    door.leader.session_manager.hear_session_request(
        door.now,
        Address::Gate(GateId(0)),
        request,
        &door.state,
    );
    (0..8).for_each(|_| door.seal());
    door.leader
        .session_manager
        .hear(Findings { closed: vec![(body, Tick(0))], ..Findings::default() }, &door.state);
    door.seal();
    door.places.drain(..24);
    door.run_for(2);
    assert_eq!((door.inside(), door.state.members.values().next_back().unwrap().session), (96, waiting[0]));
}

#[test]
fn a_line_does_not_use_up_the_queues_places() {
    let (mut door, _) = door_with_a_full_pen();
    (door.settings.queue.longest, door.settings.capacity) = (100, 97);
    let fan = door.queue(pit());
    door.run_for(1);
    assert!(door.state.body_of(fan).is_some());
}

/// 300 knock at a room of 6 by 6 m.
fn door_of_a_packed_room() -> Door {
    let mut door = Door::new(Venue::hall(Place::from_metres(6.0, 6.0), Vec::new()));
    (0..300).for_each(|_| door.knock(Area::Anywhere, None));
    door.run_for(1);
    assert!((150..250).contains(&door.inside()));
    door
}

#[test]
fn with_no_ground_left_every_join_is_answered_and_the_doors_say_why_until_there_is_some() {
    let mut door = door_of_a_packed_room();
    door.run_for(3);
    let is_refused =
        |it: &JoinRequest| door.state.past.end_of(it.session) == Some(SessionEnd::TurnedAway(Turnaway::Full));
    assert!(door.asking.iter().all(is_refused));
    door.asking.clear();
    door.run_for(10);
    assert_eq!(door.obstacles(), [Obstacle::NoGround]);
    door.places.clear();
    door.run_for(1);
    assert_eq!(door.obstacles(), []);
}

#[test]
fn a_new_leader_lands_nobody_until_it_knows_where_the_crowd_is() {
    let mut door = door_of_a_packed_room();
    let packed = door.inside();
    (door.leader, door.is_surveyed) = (LeaderState::default(), false);
    // This one is from before the last joins.
    door.leader.session_manager.areas.landings.recount(&Headcount::of(Tick(6), []));
    door.run_for(1);
    assert_eq!((door.inside(), door.obstacles()), (packed, vec![Obstacle::Waiting]));
    door.is_surveyed = true;
    door.places.truncate(100);
    door.run_for(1);
    assert!(door.inside() > packed);
}

#[test]
fn a_restart_of_the_schedule_does_not_date_a_sessions_end_after_a_stub_from_the_outage() {
    let mut door = Door::new(Venue::plaza());
    door.knock(Area::Zone("nowhere".into()), None);
    door.run_for(1);
    let (before, stub) = (door.now - Duration::from_secs(2), door.now + Duration::from_secs(2));
    let (through, starts) = (door.state.sealed.next(), door.now + Duration::from_secs(30));
    let due = Due { through, schedule: Some(Schedule { tick: through, starts }) };
    let entry = door.leader.next_entry(Default::default(), Some(due), &door.state, &door.settings).unwrap();
    door.state.apply(&entry);
    assert_eq!([before, stub].map(|time| door.state.may_have_left_since(PlayerId(1), time)), [true, false]);
}
