//! Who is let in, and who is shown out.

use std::collections::BTreeSet;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{DirectorId, Group};
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::ids::LotId;
use quayside_wire::{Area, PlayerId, Turnaway};
use quayside_world::{Block, Bounds, Headcount, InputNumber, Place, Straggler, Venue, units};

use super::rig::Rig;
use super::witness::Player;
use super::{ms, seconds};
use crate::Remains;

const DIRECTOR: Address = Address::Director(DirectorId(0));

impl Rig {
    pub fn knock(&mut self, player: u64) -> Player {
        self.witness.players.insert(PlayerId(player), Player::Joining);
        self.run_for(ms(200));
        self.witness.players[&PlayerId(player)]
    }

    pub(super) fn operate(&mut self, action: Action) {
        self.witness.call(Call::by_operator(self.now.0, action));
        self.run_for(ms(100));
    }

    pub(super) fn decree(&mut self, from: Address, proposal: Proposal) {
        self.witness.propose(from, proposal);
        self.run_for(ms(100));
    }
}

#[test]
fn a_rush_fills_the_venue_to_its_capacity_and_no_further_though_its_leader_dies() {
    let mut rig = Rig::new(1, 2, 3, 3000);
    rig.witness.chatter = 0.0;
    rig.witness.players.extend((0..4000).map(|player| (PlayerId(player), Player::Joining)));
    rig.run_until("someone joined", |rig| !rig.witness.history.joined.is_empty());
    rig.kill(rig.leader(Group::Control).unwrap());
    rig.run_for(seconds(1));

    let count =
        |wanted: fn(&Player) -> bool| rig.witness.players.values().filter(|player| wanted(player)).count();
    assert_eq!(count(|player| matches!(player, Player::In(_))), 3000);
    assert_eq!(count(|player| *player == Player::TurnedAway(Turnaway::Full)), 1000);
    let joins = rig.witness.history.tick_events.iter().flat_map(|tick_events| &tick_events.joins);
    let places: BTreeSet<_> = joins.map(|join| join.place).collect();
    assert_eq!(places.len(), 3000);
    assert!(places.iter().all(|&place| Venue::plaza().zones["pit"].rect.contains(place)));
    assert!(rig.witness.history.joined.values().all(|tick| tick.0 > HORIZON));
}

#[test]
fn a_player_who_comes_back_gets_their_body_and_unused_numbers_even_in_a_full_venue() {
    let mut rig = Rig::new(1, 2, 3, 1).with_players(1);
    rig.witness.chatter = 0.0;
    let first = rig.witness.admitted(0);
    rig.witness.submit(first.body, InputNumber(777), rig.witness.cluster_state().schedule.tick_at(rig.now));

    assert_eq!(rig.knock(1), Player::TurnedAway(Turnaway::Full));
    assert_eq!(rig.knock(0), Player::In(first));
    rig.witness.sessions.remove(&PlayerId(0));
    rig.knock(0);
    let second = rig.witness.admitted(0);
    assert!(
        (second.body, second.since) == (first.body, first.since) && second.last_input >= InputNumber(777)
    );

    rig.witness.players.insert(PlayerId(0), Player::Leaving(first.body));
    rig.run_for(ms(100));
    rig.knock(0);
    assert_ne!(rig.witness.admitted(0).body, first.body);
}

#[test]
fn the_door_is_shut_by_overload_or_by_order_and_only_to_newcomers() {
    let mut rig = Rig::small(1).with_players(1);
    rig.decree(Address::Director(DirectorId(1)), Proposal::Overloaded(true));
    assert!(matches!(rig.knock(1), Player::In(_)), "a standby director was heeded");

    rig.decree(DIRECTOR, Proposal::Overloaded(true));
    assert_eq!(rig.knock(2), Player::TurnedAway(Turnaway::Overloaded));
    rig.operate(Action::Doors { closed: true });
    assert_eq!(rig.knock(2), Player::TurnedAway(Turnaway::Closed));
    assert!(matches!(rig.knock(0), Player::In(_)));

    rig.decree(DIRECTOR, Proposal::Overloaded(false));
    rig.operate(Action::Doors { closed: false });
    for area in [Area::Zone("moon".into()), Area::Rect(Bounds::from_metres([80.0, 2.0, 90.0, 8.0]))] {
        rig.witness.area = area;
        assert_eq!(rig.knock(2), Player::TurnedAway(Turnaway::NoSuchArea));
    }
}

#[test]
fn a_joiner_goes_to_the_lot_whose_landing_is_nearest() {
    let mut rig = Rig::small(1).with_players(0);
    let landings =
        [(1, [0.0, 0.0, 9.0, 9.0]), (2, [150.0, 100.0, 160.0, 110.0]), (9, [135.0, 10.0, 200.0, 75.0])];
    let landings = landings.map(|(lot, rect)| (LotId(lot), Bounds::from_metres(rect))).into();
    rig.decree(DIRECTOR, Proposal::Plan(Plan { landings, ..Plan::default() }));
    for (player, zone) in [(0, "west"), (1, "east")] {
        rig.witness.area = Area::Zone(zone.into());
        rig.knock(player);
    }
    let joins = rig.witness.history.tick_events.iter().flat_map(|tick_events| &tick_events.joins);
    assert_eq!(joins.map(|join| join.lot).collect::<Vec<_>>(), [LotId(1), LotId(2)]);
}

#[test]
fn joiners_wait_while_their_pen_has_no_free_ground_and_come_in_when_a_headcount_shows_some() {
    let mut rig = Rig::new(1, 2, 3, 3000).with_players(0);
    let wall = |rect| Block { rect: Bounds::from_metres(rect), height: units(2.0), underside: 0 };
    let blocks = vec![wall([0.0, 4.0, 5.0, 5.0]), wall([4.0, 0.0, 5.0, 4.0])];
    rig.operate(Action::Venue(Venue { blocks, ..Venue::plaza() }));
    (rig.witness.chatter, rig.witness.area) = (0.0, Area::Rect(Bounds::from_metres([0.0, 0.0, 4.0, 4.0])));
    rig.witness.surveying = false;
    rig.witness.players.extend((0..150).map(|player| (PlayerId(player), Player::Joining)));
    let waiting = |rig: &Rig| rig.witness.players.values().filter(|&&it| it == Player::Joining).count();
    rig.run_for(seconds(1));
    assert_eq!((rig.witness.history.joined.len(), waiting(&rig)), (96, 54));

    let now = rig.witness.cluster_state().schedule.tick_at(rig.now) - 6;
    let headcount = Some(Headcount::of(now, []));
    rig.decree(DIRECTOR, Proposal::Plan(Plan { headcount, ..Plan::default() }));
    rig.run_for(seconds(1));
    assert_eq!((rig.witness.history.joined.len(), waiting(&rig)), (150, 0));
}

#[test]
fn the_long_absent_are_shown_out_but_not_while_the_gates_are_down() {
    let mut rig = Rig::small(1).with_players(2);
    rig.witness.chatter = 0.0;
    let [stays, goes] = [0, 1].map(|player| rig.witness.admitted(player).body);
    rig.witness.gate_is_up = false;
    rig.run_for(seconds(120));
    assert!(rig.witness.history.left.is_empty());

    rig.witness.gate_is_up = true;
    rig.run_for(seconds(1));
    rig.witness.players.insert(PlayerId(1), Player::Away(goes));
    rig.run_for(seconds(85));
    assert!(rig.witness.history.left.is_empty());
    rig.run_for(seconds(10));
    assert_eq!(rig.witness.history.lots.keys().collect::<Vec<_>>(), [&stays]);
}

#[test]
fn a_venue_that_no_file_could_describe_is_refused_even_from_a_director() {
    let mut rig = Rig::new(1, 1, 3, 10).with_players(1);
    let plaza = Venue::plaza();
    let with = |corners, height| Venue {
        blocks: vec![Block { rect: Bounds::from_metres(corners), height: units(height), underside: 0 }],
        ..plaza.clone()
    };
    let unsound = [
        Venue { size: quayside_world::Place { x: -1, y: -1 }, ..plaza.clone() },
        Venue { size: quayside_world::Place::from_metres(300.0, 300.0), ..plaza.clone() },
        with([9.0, 9.0, 1.0, 1.0], 1.0),
        with([1.0, 1.0, 900.0, 2.0], 1.0),
        with([1.0, 1.0, 2.0, 2.0], -1.0),
    ];
    for venue in unsound {
        rig.operate(Action::Venue(venue));
        assert_eq!(*rig.witness.cluster_state().venue, plaza);
    }
    rig.operate(Action::Venue(with([0.2, 1.0, 0.3, 2.0], 1.0)));
    assert_ne!(*rig.witness.cluster_state().venue, plaza);
}

#[test]
fn calls_that_are_answered_just_before_a_stop_are_in_what_an_upgrade_reads() {
    let mut rig = Rig::small(1).with_players(1);
    let venue = Venue { blocks: Vec::new(), ..Venue::plaza() };
    let moved = Action::Move { player: PlayerId(0), to: Area::Zone("east".into()), reason: String::new() };
    for (id, action) in (1..).zip([Action::Venue(venue.clone()), moved]) {
        rig.witness.call(Call::by_operator(id, action));
    }
    let read = |rig: &mut Rig| {
        let (leader, mut remains) = (rig.leader(Group::Control).unwrap(), Remains::default());
        let entries = Vec::from_iter(rig.node(leader).disk.entries().cloned());
        remains.read(Group::Control, None, &entries).unwrap();
        remains
    };
    let mut stops = (0..100).map(|_| (rig.run_for(ms(1)), read(&mut rig)).1);
    let tick_events =
        stops.find_map(|remains| remains.unsealed).expect("they are logged before their tick is");
    assert_eq!(
        (tick_events.venue, tick_events.relocations.len(), tick_events.calls.len()),
        (Some(venue), 1, 2)
    );
    let later = stops.last().unwrap();
    assert_eq!((later.unsealed, &later.tick_events[&tick_events.tick].calls), (None, &tick_events.calls));
}

#[test]
fn a_straggler_is_moved_once_and_never_by_a_sighting_from_before_a_stewards_move() {
    let mut rig = Rig::small(1).with_players(2);
    let bodies = [0, 1].map(|player| rig.witness.admitted(player).body);
    let on_stage = |body| Straggler { body, place: Place::from_metres(100.0, 5.0), elevation: units(2.0) };
    let seen = rig.witness.history.ordered();
    rig.operate(Action::Move { player: PlayerId(0), to: Area::Zone("east".into()), reason: String::new() });
    for seen in [seen - 1, seen] {
        let stragglers = (seen, bodies.map(on_stage).into());
        rig.decree(DIRECTOR, Proposal::Plan(Plan { stragglers, ..Plan::default() }));
    }
    let moves = rig.witness.history.tick_events.iter().flat_map(|tick_events| &tick_events.relocations);
    let zone =
        |place| Venue::plaza().zones.into_iter().find(|(_, zone)| zone.rect.contains(place)).unwrap().0;
    let moves = Vec::from_iter(moves.map(|it| (it.body, zone(it.place))));
    assert_eq!(moves, [(bodies[0], "east".into()), (bodies[1], "pit".into())]);
}

#[test]
fn one_who_is_built_on_from_wall_to_wall_and_up_to_the_ceiling_is_moved_upstairs() {
    // A block of 0.8 m leaves headroom. One who is still inside it is put on top, and one who is on top is left alone.
    let cases = [
        (2.7, 0.0, Some(3.0)),
        (2.0, 0.0, Some(3.0)),
        (0.9, 0.0, Some(3.0)),
        (0.8, 0.0, Some(0.8)),
        (0.8, 0.8, None),
    ];
    for (height, seen_at, moved_to) in cases {
        let mut rig = Rig::small(1).with_players(1);
        let (body, rect) = (rig.witness.admitted(0).body, Venue::plaza().bounds());
        let deck = Block { rect, height: units(3.0), underside: units(2.7) };
        let blocks = vec![deck, Block { rect, height: units(height), underside: 0 }];
        rig.operate(Action::Venue(Venue { blocks, ..Venue::plaza() }));
        rig.run_for(seconds(1));
        let straggler =
            Straggler { body, place: Place::from_metres(100.0, 100.0), elevation: units(seen_at) };
        let stragglers = (rig.witness.history.ordered(), vec![straggler]);
        rig.decree(DIRECTOR, Proposal::Plan(Plan { stragglers, ..Plan::default() }));
        rig.run_for(seconds(3));
        let moves = rig.witness.history.tick_events.iter().flat_map(|tick_events| &tick_events.relocations);
        let moves = Vec::from_iter(moves.map(|it| (it.body, it.elevation)));
        assert_eq!(moves, Vec::from_iter(moved_to.map(|z| (body, units(z)))), "in a block of {height} m");
    }
}
