//! A steward's calls are worked on by the thread that seals ticks. These tests bound that work, and not its time.

use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::protocol::calls::{
    Action, Call, CallAttempt, CallError, CallId, Caller, Conditions, LeaderTime, Query, Reply, Request,
    Search, TokenHash,
};
use quayside_cluster::protocol::ids::{LotId, SessionKey};
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_cluster::{Address, Outbox};
use quayside_wire::{Area, PlayerId, Schedule, SessionId, Time};
use quayside_world::{BodyId, Bounds, Lattice, Place, RULES_VERSION, Tick, Venue, Zone};

use super::call_queue::CallQueue;
use super::state::{ControlEntry, ControlState};

pub const TOKEN: TokenHash = TokenHash([7; 32]);
const FANS: u32 = 20;

/// Fan `n` has body `n`.
pub fn with_a_steward(venue: Venue) -> ControlState {
    let join = |body| {
        let (place, role) = Default::default();
        Join { body: BodyId(body), place, elevation: 0, lot: LotId(0), role }
    };
    let tick_events = TickEvents {
        tick: Tick(1),
        rules: Some(RULES_VERSION),
        schedule: Some(Schedule { tick: Tick(1), starts: Time(0) }),
        venue: Some(venue),
        joins: (1..=FANS).map(join).collect(),
        ..TickEvents::default()
    };
    let session = |fan: u32| SessionKey { player: PlayerId(fan.into()), id: SessionId(0) };
    let mut state = ControlState::default();
    state.apply(&ControlEntry {
        tick_events: vec![tick_events.into()],
        sessions: (1..=FANS).map(session).collect(),
        calls: vec![Call::by_operator(0, Action::Appoint { name: "ada".into(), token: TOKEN })],
        ..ControlEntry::default()
    });
    state
}

fn call(id: u64, request: Request) -> Call {
    Call { id: CallId(id), caller: Caller::Steward(TOKEN), request, made: None, refused: None, login: None }
}

fn commit(state: &mut ControlState, call: &Call) -> Result<Reply, CallError> {
    state.apply(&ControlEntry { calls: vec![call.clone()], ..ControlEntry::default() });
    state.reply_to(call).expect("it has been logged")
}

#[test]
fn a_move_gives_up_long_before_it_has_searched_a_whole_area_for_ground() {
    let mut venue = Venue::hall(Place::from_metres(100.0, 100.0), Vec::new());
    for (name, rect) in [("south", [0.0, 0.0, 100.0, 98.0]), ("north", [2.0, 98.0, 100.0, 100.0])] {
        venue.zones.insert(name.into(), Zone::stage(Bounds::from_metres(rect)));
    }
    let all = Bounds::from_metres([0.0, 0.0, 100.0, 100.0]);
    let (lattice, mut state) = (Lattice::new(&venue, all), with_a_steward(venue));
    let mut cursor = 1;
    assert!(lattice.deal(&mut cursor).is_some() && cursor > 2000, "the corner is found in {cursor} tries");
    let action = Action::Move { player: PlayerId(1), to: Area::Rect(all), reason: String::new() };
    assert_eq!(commit(&mut state, &call(1, Request::Act(action))), Err(CallError::NoGround));
}

#[test]
fn a_flood_of_stewards_calls_is_metered_and_leaves_room_for_the_operator() {
    let (state, from) = (with_a_steward(Venue::plaza()), Address::Director(DirectorId(0)));
    let unban = Request::Act(Action::Unban { player: PlayerId(1) });
    for (request, most) in [(unban, 200), (Request::Ask(Query::Find(Search::Name("e".into()))), 5)] {
        let (mut queue, mut logged) = (CallQueue::default(), 0);
        let mut offer = |call| {
            let (now, out) = (LeaderTime { term: 1, time: Time(1 << 50) }, &mut Outbox::default());
            queue.take(now, from, CallAttempt { call, conditions: Conditions::default() }, &state, out);
            let logged = queue.for_the_next_entry(now, &state, &[]).len();
            queue.committed(&state, out);
            logged
        };
        (1..1000).for_each(|id| logged += offer(call(id, request.clone())));
        assert!((most..=most + 1).contains(&logged), "{logged}");
        assert_eq!(offer(Call::by_operator(1000, Action::Doors { closed: true })), 1);
    }
}

#[test]
fn a_look_up_is_answered_only_once_it_is_on_record() {
    let mut state = with_a_steward(Venue::plaza());
    let find = call(1, Request::Ask(Query::Find(Search::Body(BodyId(3)))));
    assert_eq!(state.reply_to(&find), None);
    for _ in 0..2 {
        let reply = commit(&mut state, &find);
        assert!(matches!(reply, Ok(Reply::Players(found)) if found[0].player == PlayerId(3)));
    }
    let recorded = Vec::from_iter(state.answered_calls().calls.iter().map(ToString::to_string));
    assert_eq!(recorded, ["operator: appoint the steward ada", "ada: look up body 3"]);
}

#[test]
fn a_move_to_where_there_is_no_floor_does_not_blame_a_zone_on_another() {
    let mut venue = Venue::hall(Place::from_metres(100.0, 100.0), Vec::new());
    let (mut stage, metre) =
        (Zone::stage(Bounds::from_metres([0.0, 0.0, 20.0, 20.0])), Place::from_metres(1.0, 0.0).x);
    stage.heights.top = 3 * metre;
    venue.zones.insert("stage".into(), stage);
    let mut state = with_a_steward(venue);
    let refusals = [(1, 0), (2, 8 * metre)].map(|(id, z)| {
        let to = Area::Floor(Bounds::from_metres([9.0, 9.0, 10.0, 10.0]), z);
        commit(
            &mut state,
            &call(id, Request::Act(Action::Move { player: PlayerId(1), to, reason: String::new() })),
        )
        .unwrap_err()
    });
    assert_eq!(refusals, [CallError::NotAdmitted, CallError::NoGround]);
}

#[test]
fn a_move_into_a_zone_that_does_not_admit_the_player_says_so() {
    let mut venue = Venue::hall(Place::from_metres(100.0, 100.0), Vec::new());
    venue.zones.insert("stage".into(), Zone::stage(Bounds::from_metres([0.0, 0.0, 20.0, 20.0])));
    let (mut state, point) = (with_a_steward(venue), Area::Rect(Bounds::from_metres([9.0, 9.0, 10.0, 10.0])));
    let refusals =
        [(1, Area::Zone("stage".into())), (2, point), (3, Area::Zone("attic".into()))].map(|(id, to)| {
            commit(
                &mut state,
                &call(id, Request::Act(Action::Move { player: PlayerId(1), to, reason: String::new() })),
            )
            .unwrap_err()
        });
    assert_eq!(refusals, [CallError::NotAdmitted, CallError::NotAdmitted, CallError::NoGround]);

    let old = call(
        4,
        Request::Act(Action::Move {
            player: PlayerId(1),
            to: Area::Zone("stage".into()),
            reason: String::new(),
        }),
    );
    state.apply(&ControlEntry {
        calls: vec![old.clone()],
        precedes_format_6: true,
        ..ControlEntry::default()
    });
    assert_eq!(
        state.reply_to(&old),
        Some(Err(CallError::NoGround)),
        "an old entry keeps the answer that it had"
    );
}
