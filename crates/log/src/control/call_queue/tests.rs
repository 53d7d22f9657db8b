use quayside_cluster::Message;
use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::protocol::calls::{CallId, CallRecord, Reply, TokenHash};
use quayside_cluster::protocol::set_list::{Item, SetCommand, SetList};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{PlayerId, Schedule, TICK};
use quayside_world::{Block, Bounds, Venue};

use super::*;
use crate::control::state::ControlEntry;
use crate::control::stewards::{TOKEN, with_a_steward};

const SEVEN: PlayerId = PlayerId(7);
const UNBAN: Action = Action::Unban { player: SEVEN };
const BAN: Action = Action::Ban { player: SEVEN, reason: String::new(), message: String::new() };

struct Leader {
    state: ControlState,
    queue: CallQueue,
    now: LeaderTime,
    calls: u64,
    out: Outbox<Job>,
}

impl Leader {
    fn new() -> Leader {
        let (state, now) = (with_a_steward(Venue::plaza()), LeaderTime { term: 1, time: Time(0) });
        let mut leader = Leader { state, queue: CallQueue::default(), now, calls: 0, out: Outbox::default() };
        leader.seal(30);
        leader
    }

    fn seal(&mut self, ticks: u32) {
        for _ in 0..ticks {
            let tick_events =
                vec![TickEvents { tick: self.state.sealed.next(), ..TickEvents::default() }.into()];
            self.state.apply(&ControlEntry { tick_events, ..ControlEntry::default() });
            self.now = self.now.after(TICK);
        }
    }

    fn begin_the_schedule_again(&mut self) {
        let tick = self.state.sealed.next();
        let schedule = Some(Schedule { tick, starts: self.now.time });
        let tick_events = vec![TickEvents { tick, schedule, ..TickEvents::default() }.into()];
        self.state.apply(&ControlEntry { tick_events, ..ControlEntry::default() });
    }

    fn hear(&mut self, caller: Caller, request: Request, conditions: Conditions) {
        self.calls += 1;
        self.take(CallAttempt {
            call: Call { id: CallId(self.calls), caller, request, made: None, refused: None, login: None },
            conditions,
        });
    }

    fn take(&mut self, attempt: CallAttempt) {
        self.queue.take(self.now, Address::Director(DirectorId(0)), attempt, &self.state, &mut self.out);
    }

    fn act(&mut self, action: Action, conditions: Conditions) -> Vec<Result<Reply, CallError>> {
        self.hear(Caller::Operator, Request::Act(action), conditions);
        self.commit()
    }

    fn act_as_of(&mut self, made: Time, action: Action) -> Vec<Result<Reply, CallError>> {
        self.calls += 1;
        let call = Call { made: Some(made), ..Call::by_operator(self.calls, action) };
        self.take(CallAttempt { call, conditions: Conditions::default() });
        self.commit()
    }

    fn commit(&mut self) -> Vec<Result<Reply, CallError>> {
        let calls = self.queue.for_the_next_entry(self.now, &self.state, &[]);
        self.state.apply(&ControlEntry { calls, ..ControlEntry::default() });
        self.queue.committed(&self.state, &mut self.out);
        self.replies()
    }

    fn replies(&mut self) -> Vec<Result<Reply, CallError>> {
        let result = |(_, message)| match message {
            Message::CallReply(reply) => reply.result,
            other => panic!("{other:?}"),
        };
        self.out.messages.drain(..).map(result).collect()
    }
}

#[test]
fn a_call_that_its_director_has_given_up_is_never_logged() {
    let mut leader = Leader::new();
    let deadline = Some(leader.now.after(Duration::from_secs(3)));
    let held_up = Conditions { deadline, ..Conditions::default() };
    assert!(leader.act(BAN, held_up)[0].is_ok());

    // It has come in time, but the log was slow to take it.
    leader.hear(Caller::Operator, Request::Act(UNBAN), held_up);
    leader.seal(91);
    assert_eq!(leader.commit(), [Err(CallError::Expired)]);
    // Another leader's clock says nothing about it, however far behind that is.
    leader.now = LeaderTime { term: 2, time: Time(0) };
    assert_eq!(leader.act(UNBAN, held_up), [Err(CallError::Expired)]);
    assert!(leader.state.bans.has(SEVEN));
}

#[test]
fn a_call_that_was_held_up_does_not_undo_one_that_was_confirmed_meanwhile() {
    let appoint = Action::Appoint { name: "ada".into(), token: TokenHash([9; 32]) };
    for (older, newer) in [
        (UNBAN, BAN),
        (appoint, Action::Dismiss { name: "ada".into() }),
        (Action::Doors { closed: false }, Action::Doors { closed: true }),
    ] {
        let mut leader = Leader::new();
        let held_up = leader.now.time;
        leader.seal(10);
        assert!(leader.act_as_of(leader.now.time, newer)[0].is_ok());
        assert_eq!(leader.act_as_of(held_up, older.clone()), [Err(CallError::Overtaken)]);
        assert!(
            leader.act_as_of(held_up, Action::Unban { player: PlayerId(8) })[0].is_ok(),
            "it undoes nothing"
        );
        leader.seal(13);
        assert!(leader.act_as_of(leader.now.time, older)[0].is_ok(), "it is made anew");
    }
}

#[test]
fn a_call_that_was_held_up_undoes_nothing_while_the_venue_waits_nor_once_it_goes_on() {
    for goes_on in [false, true] {
        let mut leader = Leader::new();
        // No tick is sealed, as when a shard is down.
        leader.now = leader.now.after(Duration::from_secs(5));
        let held_up = leader.now.time;
        leader.now = leader.now.after(Duration::from_millis(400));
        assert!(leader.act_as_of(leader.now.time, BAN)[0].is_ok());

        // Its successor knows only what the log says.
        leader.queue = CallQueue::default();
        leader.now = LeaderTime { term: 2, ..leader.now.after(Duration::from_secs(1)) };
        if goes_on {
            leader.begin_the_schedule_again();
        }
        assert_eq!(leader.act_as_of(held_up, UNBAN), [Err(CallError::Overtaken)]);
        assert!(leader.act_as_of(leader.now.time, UNBAN)[0].is_ok(), "it is made anew");

        leader.now.time = leader.now.time - Duration::from_secs(3);
        leader.begin_the_schedule_again();
        assert!(leader.act_as_of(leader.now.time, BAN)[0].is_ok(), "the clock has been set back");
    }
}

#[test]
fn of_two_changes_to_one_venue_the_second_is_refused() {
    let mut leader = Leader::new();
    let conditions = Conditions { version: Some(venue_version(&Venue::plaza())), ..Conditions::default() };
    let venues = [10.0, 20.0].map(|x| {
        let mut venue = Venue::plaza();
        venue.blocks.push(Block { rect: Bounds::from_metres([x, 100.0, x + 1.0, 101.0]), ..venue.blocks[0] });
        leader.hear(Caller::Operator, Request::Act(Action::Venue(venue.clone())), conditions);
        venue
    });
    assert!(matches!(leader.commit()[..], [Ok(_)]));
    assert_eq!(leader.commit(), [Err(CallError::VenueChanged)]);
    assert_eq!(*leader.state.open_cluster_state().venue, venues[0]);
}

fn with_a_block_at(x: f64) -> Action {
    let mut venue = Venue::plaza();
    venue.blocks.push(Block { rect: Bounds::from_metres([x, 100.0, x + 1.0, 101.0]), ..venue.blocks[0] });
    Action::Venue(venue)
}

#[test]
fn a_venue_that_names_no_version_replaces_only_the_one_that_the_world_opened_with() {
    for (ticks, other_calls) in [(0, 0), (1, 0), (13, 0), (900, 0), (3000, 6000)] {
        let mut leader = Leader::new();
        let first = leader.act_as_of(leader.now.time, with_a_block_at(10.0));
        assert!(first[0].is_ok());
        (0..other_calls).for_each(|_| _ = leader.act(Action::Note(String::new()), Conditions::default()));
        leader.seal(ticks);
        leader.queue = CallQueue::default();
        assert_eq!(leader.act_as_of(leader.now.time, with_a_block_at(20.0)), [Err(CallError::NoVersion)]);
        assert_eq!(
            Action::Venue(leader.state.open_cluster_state().venue.without_terrain()),
            with_a_block_at(10.0)
        );
        assert!(leader.act_as_of(leader.now.time, with_a_block_at(10.0))[0].is_ok(), "it changes nothing");

        let version = Some(venue_version(&leader.state.open_cluster_state().venue));
        let call = Call { made: Some(leader.now.time), ..Call::by_operator(u64::MAX, with_a_block_at(20.0)) };
        leader.take(CallAttempt { call, conditions: Conditions { version, ..Conditions::default() } });
        assert!(leader.commit()[0].is_ok());
    }
}

#[test]
fn a_change_that_is_in_the_log_is_not_replaced_by_a_rival_and_no_leader_says_that_it_was_refused() {
    for (ticks_to_the_log, is_new_leader) in [(1, false), (1, true), (13, false), (13, true), (900, true)] {
        let mut leader = Leader::new();
        let conditions =
            Conditions { version: Some(venue_version(&Venue::plaza())), ..Conditions::default() };
        let first = leader.act(with_a_block_at(10.0), conditions);
        leader.seal(ticks_to_the_log);
        if is_new_leader {
            leader.queue = CallQueue::default();
        }
        assert_eq!(leader.act(with_a_block_at(20.0), conditions), [Err(CallError::VenueChanged)]);

        leader.queue = CallQueue::default();
        leader.calls = 1;
        assert_eq!(leader.act(with_a_block_at(20.0), Conditions::default()), [Err(CallError::VenueChanged)]);
        leader.calls = 0;
        assert!(first[0].is_ok() && leader.act(with_a_block_at(10.0), conditions) == first);
    }
}

#[test]
fn a_call_that_is_too_old_is_refused_but_gets_its_first_answer_if_it_has_been() {
    let mut leader = Leader::new();
    let made = leader.now.time;
    let first = leader.act_as_of(made, BAN);
    leader.seal(26 * 30);
    leader.calls = 0;
    assert_eq!(leader.act_as_of(made, BAN), first);
    assert_eq!(leader.act_as_of(made, Action::Note(String::new())), [Err(CallError::HeldUp)]);
}

#[test]
fn a_call_that_the_leader_refuses_is_recorded_and_its_retry_gets_that_answer_from_any_leader() {
    for (ticks_held, newer, older, why) in [
        (10, BAN, UNBAN, CallError::Overtaken),
        (26 * 30, BAN, UNBAN, CallError::HeldUp),
        (10, with_a_block_at(10.0), with_a_block_at(20.0), CallError::Overtaken),
        (0, with_a_block_at(10.0), with_a_block_at(20.0), CallError::NoVersion),
    ] {
        let mut leader = Leader::new();
        let made = leader.now.time;
        leader.seal(ticks_held);
        assert!(leader.act_as_of(leader.now.time, newer)[0].is_ok());
        assert_eq!(leader.act_as_of(made, older.clone()), [Err(why)]);

        leader.seal(30);
        (leader.queue, leader.calls) = (CallQueue::default(), 1);
        assert_eq!(leader.act_as_of(leader.now.time, older), [Err(why)]);
        let record = Vec::from_iter(leader.state.staff.latest().take(2).map(|call| call.refused));
        assert_eq!(record, [Some(why), None]);
    }
}

#[test]
fn a_change_that_its_director_now_finds_cluttered_still_gets_its_first_answer() {
    let mut leader = Leader::new();
    let first = leader.act(with_a_block_at(10.0), Conditions::default());
    for (id, answer) in [(1, first), (2, vec![Err(CallError::Cluttered)])] {
        leader.take(CallAttempt {
            call: Call::by_operator(id, with_a_block_at(10.0)).refused_for(CallError::Cluttered),
            conditions: Conditions::default(),
        });
        assert_eq!(leader.commit(), answer);
    }
}

#[test]
fn another_venue_under_a_key_that_has_been_used_is_not_confirmed() {
    let mut leader = Leader::new();
    let first = leader.act(with_a_block_at(10.0), Conditions::default());
    for (x, answer) in [(20.0, vec![Err(CallError::IdTaken)]), (10.0, first)] {
        leader.calls = 0;
        assert_eq!(leader.act(with_a_block_at(x), Conditions::default()), answer);
    }
}

/// That build recorded only the words.
#[test]
fn another_venue_or_set_list_under_a_key_that_e83258b_has_recorded_is_not_confirmed() {
    let list = |title: &str| {
        let items = vec![Item { title: title.into(), ticks: 300, cues: Vec::new() }];
        Action::Set(SetCommand::Run(SetList { items }.into()))
    };
    for [made, other] in [[10.0, 20.0].map(with_a_block_at), ["a", "b"].map(list)] {
        let mut leader = Leader::new();
        let Ok(Reply::Done(first)) = leader.act(made.clone(), Conditions::default()).remove(0) else {
            panic!()
        };
        let first = CallRecord { id: CallId(9), action: Action::Note(made.to_string()), ..first };
        leader.state.staff.record(first.clone());
        for (action, answer) in [(other, Err(CallError::IdTaken)), (made, Ok(Reply::Done(first)))] {
            leader.calls = 8;
            assert_eq!(leader.act(action, Conditions::default()), [answer]);
        }
    }
}

#[test]
fn a_steward_is_told_whether_a_call_is_their_own() {
    let mut leader = Leader::new();
    leader.hear(Caller::Steward(TOKEN), Request::Act(BAN), Conditions::default());
    leader.commit();
    leader.act(UNBAN, Conditions::default());
    for id in [1, 2, 99].map(CallId) {
        leader.hear(Caller::Steward(TOKEN), Request::Ask(Query::MakerOf(id)), Conditions::default());
    }
    assert!(matches!(leader.commit()[..], [Ok(Reply::Maker(_)), Ok(Reply::Me(_)), Ok(Reply::Me(_))]));
}

#[test]
fn a_leader_answers_no_read_until_it_has_shown_that_it_still_leads() {
    let mut leader = Leader::new();
    // This entry was on its way before the reads came, so its commit shows nothing about them.
    leader.queue.for_the_next_entry(leader.now, &leader.state, &[]);
    leader.seal(30);
    for caller in [Caller::Operator, Caller::Steward(TOKEN), Caller::Steward(TokenHash([9; 32]))] {
        leader.hear(caller, Request::Ask(Query::Bans { from: SEVEN }), Conditions::default());
    }
    leader.queue.committed(&leader.state, &mut leader.out);
    assert_eq!(leader.replies(), []);
    assert!(leader.queue.due() <= leader.now.time);
    assert!(matches!(leader.commit()[..], [Ok(_), Ok(_), Err(CallError::UnknownCaller)]));
}

/// Bug 199. A refusal says that nothing has changed.
#[test]
fn a_call_that_took_effect_is_not_refused_though_its_steward_is_dismissed_just_after_it() {
    let mut leader = Leader::new();
    let hear_the_ban = |leader: &mut Leader, id| {
        let call = Call { caller: Caller::Steward(TOKEN), ..Call::by_operator(id, BAN) };
        leader.take(CallAttempt { call, conditions: Conditions::default() });
    };
    hear_the_ban(&mut leader, 70);
    let replies = leader.act(Action::Dismiss { name: "ada".into() }, Conditions::default());
    assert!(matches!(replies[..], [Ok(_), Ok(_)]), "{replies:?}");

    // Its director has missed that reply.
    hear_the_ban(&mut leader, 70);
    assert_eq!(leader.commit(), replies[..1]);
    hear_the_ban(&mut leader, 71);
    assert_eq!(leader.commit(), [Err(CallError::UnknownCaller)]);
}

#[test]
fn strangers_cost_a_log_that_is_sealing_no_entry() {
    let mut leader = Leader::new();
    leader.commit();
    leader.seal(1);
    leader.hear(Caller::Steward(TokenHash([9; 32])), Request::Ask(Query::Me), Conditions::default());
    assert_eq!((leader.replies(), leader.queue.due()), (vec![Err(CallError::UnknownCaller)], Time::NEVER));
}

#[test]
fn a_retry_has_no_second_effect_for_thirty_seconds_however_many_calls_come_between() {
    let mut leader = Leader::new();
    let first = leader.act(BAN, Conditions::default());
    leader.act(UNBAN, Conditions::default());
    for _ in 0..30 {
        (0..200).for_each(|_| _ = leader.act(Action::Note(String::new()), Conditions::default()));
        leader.seal(30);
    }
    leader.calls = 0;
    assert_eq!(leader.act(BAN, Conditions::default()), first);
    assert!(!leader.state.bans.has(SEVEN));

    leader.seal(60 * 30);
    assert_eq!(leader.state.staff.latest().count(), 5120);
    assert!(leader.state.staff.latest().all(|call| leader.state.staff.record_of(call.id) == Some(call)));
}

#[test]
fn an_election_earns_stewards_no_new_burst() {
    let mut leader = Leader::new();
    for (ticks, allowed) in [(0, 5), (30, 50)] {
        leader.seal(ticks);
        leader.queue.wake(leader.now.time);
        (0..64).for_each(|_| leader.hear(Caller::Steward(TOKEN), Request::Act(BAN), Conditions::default()));
        assert!(leader.commit().len().abs_diff(allowed) <= 1);
    }
}

fn run_a_list_of(songs: usize) -> Action {
    let item = Item { title: "Song".into(), ticks: 9_000, cues: Vec::new() };
    Action::Set(SetCommand::Run(SetList { items: vec![item; songs] }.into()))
}

impl Leader {
    /// The conditions of a call that means the set list which is shown now.
    fn look_at_the_list(&mut self) -> Conditions {
        self.hear(Caller::Operator, Request::Ask(Query::Cues), Conditions::default());
        let [Ok(Reply::Cues(.., version))] = self.commit()[..] else { panic!("no cues were given") };
        assert!(version.is_some());
        Conditions { version, ..Conditions::default() }
    }
}

fn commands_to_a_list() -> [Action; 5] {
    let steering = [SetCommand::Pause, SetCommand::Resume, SetCommand::SkipItem(0), SetCommand::Stop];
    let [pause, resume, skip, stop] = steering.map(Action::Set);
    [pause, resume, skip, stop, run_a_list_of(9)]
}

#[test]
fn a_call_that_names_one_set_list_leaves_alone_any_that_was_started_since() {
    // The same file a tick later, or another in the very tick.
    for (ticks_between, songs) in [(1, 2), (0, 3)] {
        for (command, shares_an_entry) in commands_to_a_list().iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut leader = Leader::new();
            leader.act(run_a_list_of(2), Conditions::default());
            let meant = leader.look_at_the_list();
            leader.seal(ticks_between);
            leader.hear(Caller::Operator, Request::Act(run_a_list_of(songs)), Conditions::default());
            let mut replies = if shares_an_entry { Vec::new() } else { leader.commit() };
            replies.extend(leader.act(command.clone(), meant));
            replies.extend(leader.commit());
            assert!(replies[0].is_ok());
            assert_eq!(replies[1..], [Err(BadSetList::OtherList.into())], "{command}");
            let set = leader.state.cues.sheet().set.as_ref().unwrap();
            assert_eq!((set.items.len(), set.item, set.paused), (songs, 0, false));
        }
    }
}

#[test]
fn a_set_lists_version_holds_from_before_its_first_tick_however_it_is_steered() {
    let mut leader = Leader::new();
    leader.act(run_a_list_of(2), Conditions::default());
    let meant = leader.look_at_the_list();
    for command in commands_to_a_list() {
        leader.seal(7);
        assert!(leader.act(command.clone(), meant)[0].is_ok(), "{command}");
    }
}
