//! Performers, friends and cues.

use std::collections::VecDeque;

use quayside_cluster::Address;
use quayside_cluster::cues::CueBook;
use quayside_cluster::protocol::address::{GateId, Group, ReplicaId};
use quayside_cluster::protocol::message::{ControlUpdate, GateHeartbeat, People};
use quayside_cluster::protocol::set_list::{Item, ItemCue, SetCommand, SetList};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{
    CueDown, CueDraft, CueNumber, CueRefusal, CueUp, Down, PartName, PartnerState, Person, PlayerId, Profile,
    Purpose, Seat, Section, SessionId, Up, VERSION, View, Watch, WhoDown, WhoUp,
};
use quayside_world::{Block, BodyId, Bounds, InputNumber, Tick};

use super::crowd::Crowd;
use super::rig::{Rig, SCHEDULE, ms, roles, ticket};
use super::small_venue;
use crate::{Carrier, ConnectionId};

impl Rig {
    pub(super) fn post_cues(&mut self, book: &CueBook) {
        let cues = Some(book.sheet().news_since(0).into());
        let control_update = ControlUpdate { cues, ..ControlUpdate::default() };
        self.tell(Address::Log(Group::Control, ReplicaId(0)), control_update.into());
    }

    pub(super) fn cue_messages(&self, player: u32) -> Vec<CueDown> {
        self.heard(player)
            .filter_map(|(_, it)| if let Down::Cue(it) = it { Some(it) } else { None })
            .collect()
    }
}

#[test]
fn sixteen_performers_and_eight_friends_are_shown_at_ten_hertz_from_kilometres_away() {
    let mut crowd = Crowd::scattered(1, 1, &[(3000, [2.0, 2.0, 4000.0, 40.0])]);
    crowd.performers = 20;
    let (mut rig, friends) = (Rig::new(crowd, 4), 101..=108);
    rig.admit([500]);
    rig.say(500, Seat(0), Up::Who(WhoUp::Follow(friends.clone().map(|it| PlayerId(it.into())).collect())));
    rig.run(ms(200));
    rig.packets.clear();
    rig.run(ms(2000));

    let shown = |body| {
        let scenes = rig.scenes(500).map(|(_, scene)| scene).filter(|scene| !scene.is_final());
        let view =
            move |scene: quayside_wire::Scene| Some((scene.tick, scene.views().find(|it| it.body == body)?));
        Vec::from_iter(scenes.filter_map(view))
    };
    for body in (1..=16).chain(friends).map(BodyId) {
        let views = shown(body);
        assert!(views.len() >= 20 && views.windows(2).all(|it| it[1].0.since(it[0].0) <= 3), "{body:?}");
        assert!(views.iter().all(|&(tick, view)| view == View::of(&rig.crowd.at(tick)[body.0 as usize - 1])));
    }
    assert!((17..=20).any(|body| shown(BodyId(body)).is_empty()), "they would have been shown anyway");
}

/// A frame in every tick takes most of a partner's share of the full budget.
#[test]
fn a_partner_that_sends_every_final_tick_finds_room_for_a_long_cue_at_once() {
    let crowd = Crowd { performers: 16, ..Crowd::scattered(1, 1, &[(200, [2.0, 2.0, 4_000.0, 4_000.0])]) };
    let (mut rig, mut book, ticket) = (Rig::new(crowd, 2), CueBook::default(), &ticket(100));
    rig.gate.frontends[0].opened(rig.now, ConnectionId(100), Carrier::Datagrams);
    let (session, purpose) = (SessionId(0), Purpose::Partner { gate: 1 });
    rig.say(100, Seat(0), Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket });
    rig.run(ms(300));
    rig.tell(Address::Gate(GateId(1)), GateHeartbeat::default().into());
    rig.run(ms(600));
    for _ in 0..6 {
        let cue = CueDraft { topic: "lights".into(), data: "x".repeat(390).into(), ..CueDraft::default() };
        book.give(rig.tick(), None, &cue).unwrap();
        rig.packets.clear();
        rig.post_cues(&book);
        rig.run(ms(150));
        assert!(!rig.cue_messages(100).is_empty(), "the cue waits");
        rig.say(100, Seat(0), Up::Cue(CueUp::Heard(book.sheet().last())));
        let finals = rig.scenes(100).filter(|(_, scene)| scene.is_final());
        let oldest = finals.map(|(at, scene)| at.since(SCHEDULE.start_of(scene.tick))).max();
        assert!(oldest.is_some_and(|age| age < ms(450)), "{oldest:?}");
    }
}

/// A partner takes most of a second to pay for a long page.
#[test]
fn a_partner_that_becomes_the_gate_of_a_player_on_a_low_budget_sends_the_next_cue_at_once() {
    for (budget_kbit, tenths) in [(180, 1), (180, 7), (150, 7), (100, 7), (100, 10)] {
        take_over_after_covering(budget_kbit, tenths);
    }
}

fn take_over_after_covering(budget_kbit: u16, tenths_of_a_second: u32) {
    let (mut rig, mut book, ticket) = (small_venue(), CueBook::default(), ticket(1));
    let mut give = |rig: &mut Rig, cues: u32| {
        let cue =
            |at| ItemCue { at: 60 + at, lasts: 1, topic: "lights".into(), data: "x".repeat(390).into() };
        let list = SetList {
            items: vec![Item { title: "".into(), ticks: 900, cues: (0..cues).map(cue).collect() }],
        };
        book.command(rig.tick(), &SetCommand::Run(list.into())).unwrap();
        (1..70).for_each(|nth| book.seal(&TickEvents { tick: rig.tick() + nth, ..TickEvents::default() }));
        rig.post_cues(&book);
        book.sheet().last()
    };
    let greet = |rig: &mut Rig, attempt, purpose| {
        rig.say(
            1,
            Seat(0),
            Up::Hello { version: VERSION, attempt, session: SessionId(0), purpose, ticket: &ticket },
        );
        let (wants_crowd, camera, receipt, holdings) = Default::default();
        let watch = Watch { attempt, budget_kbit, wants_crowd, camera, receipt, holdings };
        rig.say(1, Seat(0), Up::Watch(watch));
    };
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    greet(&mut rig, 1, Purpose::Partner { gate: 1 });
    rig.run(ms(300));
    let heard = give(&mut rig, 2);
    for _ in 0..tenths_of_a_second {
        rig.tell(Address::Gate(GateId(1)), GateHeartbeat::default().into());
        rig.run(ms(100));
    }
    assert!(!rig.cue_messages(1).is_empty(), "the partner did not step in");
    assert!(rig.scenes(1).count() > 15 * tenths_of_a_second as usize / 7, "it sent too few final ticks");

    greet(&mut rig, 2, Purpose::Resume { last_input: InputNumber(0) });
    rig.say(1, Seat(0), roles(2, 0, PartnerState::Dialling));
    rig.say(1, Seat(0), Up::Cue(CueUp::Heard(heard)));
    rig.packets.clear();
    assert!(give(&mut rig, 1) > heard);
    rig.run(ms(400));
    assert!(!rig.cue_messages(1).is_empty());
}

#[test]
fn a_cue_comes_with_its_place_in_the_set_list_from_the_first_page() {
    let (mut rig, mut book) = (small_venue(), CueBook::default());
    let cues = vec![ItemCue { at: 0, lasts: 900, topic: "song".into(), data: "".into() }];
    let list = SetList { items: vec![Item { title: "".into(), ticks: 900, cues }] };
    book.command(rig.tick(), &SetCommand::Run(list.into())).unwrap();
    book.seal(&TickEvents { tick: rig.tick().next(), ..TickEvents::default() });
    rig.post_cues(&book);
    rig.admit([1]);
    rig.run(ms(300));
    let (first, place) = (rig.cue_messages(1).remove(0), book.sheet().posted()[0].place);
    assert!(matches!(&first, CueDown::Cues { places, .. } if *places == [place]), "{first:?}");
}

#[test]
fn a_latecomer_is_sent_the_cues_that_hold_in_pages_until_they_reply() {
    let (mut rig, mut book) = (small_venue(), CueBook::default());
    let long_ago = rig.tick() - 300;
    for (topic, lasts) in [("jump", 0), ("song", 900), ("song", 900), ("lights", 900), ("news", 900)] {
        let draft =
            CueDraft { lasts, topic: topic.into(), data: "x".repeat(400).into(), ..CueDraft::default() };
        book.give(long_ago, None, &draft).unwrap();
    }
    rig.post_cues(&book);
    rig.admit([1]);
    let mut pages_after = |heard| {
        rig.say(1, Seat(0), Up::Cue(CueUp::Heard(CueNumber(heard))));
        rig.packets.clear();
        rig.run(ms(500));
        Vec::from_iter(rig.cue_messages(1).into_iter().map(|message| match message {
            CueDown::Cues { cues, .. } => Vec::from_iter(cues.iter().map(|cue| cue.number.0)),
            verdict => panic!("{verdict:?}"),
        }))
    };
    let pages = pages_after(0);
    assert!(pages.contains(&vec![3, 4]) && pages.contains(&vec![5]), "{pages:?}");
    assert_eq!(pages_after(4), [[5], [5], [5]]);
    assert!(pages_after(5).is_empty());
}

#[test]
fn a_player_who_is_back_after_a_restore_is_sent_the_moments_since_then_and_a_latecomer_is_not() {
    for is_restored in [true, false] {
        let (mut rig, mut book) = (small_venue(), CueBook::default());
        (rig.is_restored, rig.since) = (is_restored, rig.tick() - 200);
        for given in [rig.since - 100, rig.since] {
            book.give(given, None, &CueDraft { topic: "jump".into(), ..CueDraft::default() }).unwrap();
        }
        rig.post_cues(&book);
        rig.admit([1]);
        let CueDown::Cues { cues, .. } = rig.cue_messages(1).remove(0) else { panic!() };
        assert_eq!(
            Vec::from_iter(cues.iter().map(|it| it.number.0)),
            Vec::from_iter(is_restored.then_some(2))
        );
    }
}

/// The player is 300 ms away, and takes a page only if it goes on from what they have, as the clients do.
fn lose_a_page_among_long_cues(lower_budget_kbit: Option<u16>) {
    let (mut rig, mut book) = (small_venue(), CueBook::default());
    rig.admit([1]);
    if let Some(budget_kbit) = lower_budget_kbit {
        let (wants_crowd, camera, receipt, holdings) = Default::default();
        let watch = Watch { attempt: 1, budget_kbit, wants_crowd, camera, receipt, holdings };
        rig.say(1, Seat(0), Up::Watch(watch));
    }
    let (mut heard, mut replies, mut late) = (CueNumber(0), VecDeque::from([None; 9]), 0);
    for nth in 0..300 {
        if nth % 4 == 0 {
            let draft =
                CueDraft { topic: "lights".into(), data: "x".repeat(390).into(), ..CueDraft::default() };
            book.give(rig.tick() - 3, None, &draft).unwrap();
            rig.post_cues(&book);
        }
        rig.packets.clear();
        rig.run(ms(33));
        let pages = if (60..75).contains(&nth) { Vec::new() } else { rig.cue_messages(1) };
        for page in &pages {
            if let CueDown::Cues { after, through, cues, .. } = page
                && *after <= heard
            {
                late += cues.iter().filter(|it| it.number > heard && it.says.tick < rig.tick() + 5).count();
                heard = heard.max(*through);
            }
        }
        replies.push_back((!pages.is_empty()).then_some(heard));
        replies
            .pop_front()
            .flatten()
            .into_iter()
            .for_each(|it| rig.say(1, Seat(0), Up::Cue(CueUp::Heard(it))));
    }
    assert!(late == 0 && heard.0 + 4 > book.sheet().last().0, "{late} were late, and it has {heard:?}");
}

#[test]
fn long_cues_that_keep_coming_do_not_keep_a_lost_page_from_being_sent_again() {
    lose_a_page_among_long_cues(None);
}

/// They take all of the quarter that cues may usually have.
#[test]
fn long_cues_do_not_keep_a_lost_page_from_being_sent_again_at_100_kbit() {
    lose_a_page_among_long_cues(Some(100));
}

#[test]
fn a_fans_cue_and_an_oversized_one_are_refused_at_the_gate() {
    let mut rig = small_venue();
    rig.crowd.performers = 1;
    rig.admit([1, 2]);
    for (player, bytes, refusal) in [(2, 1, CueRefusal::NotAllowed), (1, 401, CueRefusal::WrongSize)] {
        let draft = CueDraft { topic: "song".into(), data: "x".repeat(bytes).into(), ..CueDraft::default() };
        rig.say(player, Seat(0), Up::Cue(CueUp::Give { body: BodyId(player), key: 7, draft }));
        rig.run(ms(50));
        assert_eq!(rig.cue_messages(player), [CueDown::Verdict { key: 7, verdict: Err(refusal) }]);
    }
}

#[test]
fn players_who_ask_about_bodies_that_never_joined_do_not_keep_others_from_their_names() {
    let mut rig = small_venue();
    rig.admit(1..=60);
    for round in 0..20 {
        for player in 2..=60 {
            let nobodies = (0..8).map(|nth| BodyId(1000 + 10_000 * round + 8 * player + nth));
            rig.say(player, Seat(0), Up::Who(WhoUp::Ask(nobodies.collect())));
        }
        rig.packets.clear();
        rig.say(1, Seat(0), Up::Who(WhoUp::Ask(vec![BodyId(round + 1)])));
        rig.run(ms(170));
        assert!(rig.heard(1).any(|(_, it)| matches!(it, Down::Who(WhoDown::People(_)))), "in round {round}");
    }
}

#[test]
fn a_gate_names_a_body_from_memory_only_while_it_is_in_the_crowd() {
    let (mut rig, body) = (small_venue(), BodyId(50));
    rig.admit([1]);
    let person = Person { player: PlayerId(50), profile: Profile::default() };
    let people = People { people: vec![(body, Some(person.clone()))], bodies: Vec::new() };
    rig.tell(Address::Log(Group::Control, ReplicaId(0)), people.into());
    // Gives the answer, and how often the control group was asked. That says of any body that it has left.
    let ask = |rig: &mut Rig| {
        (rig.packets, rig.to_log) = (Vec::new(), Some(Vec::new()));
        rig.say(1, Seat(0), Up::Who(WhoUp::Ask(vec![body])));
        rig.run(ms(200));
        let told = rig.heard(1).find_map(|(_, it)| match it {
            Down::Who(WhoDown::People(people)) => Some(people),
            _ => None,
        });
        let said = rig.to_log.iter().flatten();
        (told, said.filter(|(_, it)| matches!(it, quayside_cluster::Message::AskPeople(_))).count())
    };
    assert_eq!(ask(&mut rig), (Some(vec![(body, Some(person))]), 0));
    rig.crowd.homes.retain(|&(id, _)| id != body);
    rig.run(ms(500));
    assert_eq!(ask(&mut rig), (Some(vec![(body, None)]), 1));
    assert_eq!(ask(&mut rig), (Some(vec![(body, None)]), 0));
}

/// The schedule will start again from where the ticks stopped, so this cue is still to come.
#[test]
fn a_player_who_joins_during_an_outage_is_sent_a_cue_whose_tick_the_clock_has_passed() {
    let (mut rig, mut book) = (small_venue(), CueBook::default());
    book.give(rig.tick(), None, &CueDraft { topic: "jump".into(), ..CueDraft::default() }).unwrap();
    rig.post_cues(&book);
    rig.announce_after = |_| ms(60_000);
    rig.run(ms(4000));
    rig.admit([1]);
    assert!(matches!(&rig.cue_messages(1)[0], CueDown::Cues { cues, .. } if cues.len() == 1));
}

/// Were it heard, a fan would be refused, and a performer's cue would be logged a second time.
#[test]
fn a_stray_cue_of_a_seats_earlier_body_is_ignored() {
    let mut rig = small_venue();
    rig.admit([2]);
    let draft = CueDraft { topic: "song".into(), ..CueDraft::default() };
    rig.say(2, Seat(0), Up::Cue(CueUp::Give { body: BodyId(1), key: 7, draft }));
    rig.run(ms(50));
    assert!(rig.cue_messages(2).is_empty() && rig.closes.is_empty());
}

/// G4: all of it in every 2 s. The player's program has stalled, so they stay with a gate that is dead.
#[test]
fn a_partner_sends_the_coarse_grid_for_as_long_as_the_players_gate_is_silent() {
    let (mut rig, ticket, purpose) = (small_venue(), &ticket(1), Purpose::Partner { gate: 1 });
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    rig.say(1, Seat(0), Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket });
    rig.run(ms(300));
    rig.tell(Address::Gate(GateId(1)), GateHeartbeat::default().into());
    for _ in 0..3 {
        rig.packets.clear();
        rig.run(ms(2000));
        let frames =
            rig.heard(1).filter_map(|(_, it)| if let Down::Frame(it) = it { Some(it) } else { None });
        let runs = frames.flat_map(|frame| frame.sections()).filter_map(|section| match section {
            Section::Grid(run) => Some((run.cells().len(), run.shape.cells())),
            Section::Scene(_) => None,
        });
        let (sent, all) = runs.fold((0, usize::MAX), |(sent, _), (cells, all)| (sent + cells, all));
        assert!(sent >= all, "{sent} cells were sent");
    }
}

#[test]
fn a_cue_that_ended_before_a_player_came_is_not_sent_to_them_after_an_upgrade() {
    let (mut rig, mut book) = (small_venue(), CueBook::default());
    for (topic, lasts) in [("jump", 0), ("song", 9_000)] {
        book.give(Tick(0), None, &CueDraft { lasts, topic: topic.into(), ..CueDraft::default() }).unwrap();
    }
    let book = CueBook::opening(Tick(900), book.programme(Tick(200)));
    rig.post_cues(&book);
    rig.since = Tick(100);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    let (session, purpose) = (SessionId(0), Purpose::Resume { last_input: InputNumber(0) });
    rig.say(1, Seat(0), Up::Hello { version: VERSION, attempt: 2, session, purpose, ticket: &ticket(1) });
    rig.run(ms(500));
    rig.say(1, Seat(0), Up::Cue(CueUp::Heard(CueNumber(0))));
    rig.run(ms(500));
    let Some(CueDown::Cues { cues, .. }) = rig.cue_messages(1).pop() else { panic!("no cue was sent") };
    assert_eq!(Vec::from_iter(cues.iter().map(|cue| cue.number.0)), [2], "an ended cue was sent");
}

/// The player asks as the clients do: for eight at a time, five times a second, and for each at most eight times.
#[test]
fn long_names_are_told_to_a_player_at_100_kbit_who_is_fetching_a_large_venue() {
    let mut crowd = Crowd::scattered(1, 1, &[(400, [2.0, 2.0, 20.0, 20.0])]);
    crowd.venue.blocks =
        vec![Block { rect: Bounds::from_metres([0.0, 0.0, 1.0, 1.0]), height: 1, underside: 0 }; 60];
    let mut rig = Rig::new(crowd, 2);
    rig.admit([1]);
    let (camera, receipt, holdings) = Default::default();
    let budget_kbit = 100;
    let watch = Watch { attempt: 1, budget_kbit, wants_crowd: true, camera, receipt, holdings };
    let profile = Profile { name: "n".repeat(48).into(), look: "l".repeat(64).into(), ..Profile::default() };
    let person = |body: u32| (BodyId(body), Some(Person { player: PlayerId(0), profile: profile.clone() }));
    let people = People { people: (1..=100).map(person).collect(), bodies: Vec::new() };
    rig.tell(Address::Log(Group::Control, ReplicaId(0)), people.into());

    rig.say(1, Seat(0), Up::AskVenue { name: PartName::ROOT });
    rig.run(ms(20));
    let names =
        rig.heard(1).find_map(|(_, it)| if let Down::VenueRoot(root) = it { Some(root.bytes) } else { None });
    let first_part = PartName::all_in(names.unwrap()).next().unwrap();
    let (mut open, mut parts) = (Vec::from_iter((1..=100).map(|body| (BodyId(body), 0))), 0);
    for _ in 0..150 {
        rig.packets.clear();
        rig.say(1, Seat(0), Up::Watch(watch));
        for _ in 0..4 {
            (0..2).for_each(|_| rig.say(1, Seat(0), Up::AskVenue { name: first_part }));
            rig.run(ms(45));
        }
        let asked = Vec::from_iter(open.iter_mut().take(8).map(|(body, tries)| (*body, *tries += 1).0));
        if !asked.is_empty() {
            rig.say(1, Seat(0), Up::Who(WhoUp::Ask(asked)));
        }
        rig.run(ms(20));
        for (_, message) in rig.heard(1) {
            parts += usize::from(matches!(message, Down::VenuePart(_)));
            let Down::Who(WhoDown::People(people)) = message else { continue };
            open.retain(|(body, _)| people.iter().all(|(told, _)| told != body));
        }
        assert!(open.iter().all(|&(_, tries)| tries < 8), "a look-up was given up: {open:?}");
    }
    assert!(open.is_empty() && parts > 0, "{} are not told, and {parts} parts came", open.len());
}

#[test]
fn the_venue_reaches_a_busy_player_at_100_kbit_whose_frames_leave_no_room() {
    let mut crowd = Crowd { performers: 16, ..Crowd::scattered(1, 1, &[(400, [2.0, 2.0, 80.0, 80.0])]) };
    crowd.venue.blocks =
        vec![Block { rect: Bounds::from_metres([0.0, 0.0, 1.0, 1.0]), height: 1, underside: 0 }; 60];
    let mut rig = Rig::new(crowd, 2);
    let mut viewers = [super::audience::Viewer::new(&mut rig, 100, Default::default())];
    rig.gate.frontends[0].opened(rig.now, crate::ConnectionId(100), crate::Carrier::Stream);
    viewers[0].is_busy = true;
    viewers[0].session.set_budget(100);
    super::audience::watch(&mut rig, &mut viewers, ms(1000), 1000);
    rig.say(100, Seat(0), roles(1, 0, quayside_wire::PartnerState::Dialling));
    super::audience::watch(&mut rig, &mut viewers, ms(3000), 1000);
    viewers[0].seen = Default::default();
    viewers[0].session.follow_venue();
    super::audience::watch(&mut rig, &mut viewers, ms(8000), 1000);
    let seen = &viewers[0].seen;
    assert!(!seen.venues.is_empty() && seen.most_kbit() <= 100, "in {} kbit", seen.most_kbit());
    assert!(seen.finals.len() >= 238 && seen.finals.values().all(|&age| age <= ms(500)));
}

#[test]
fn the_room_that_is_kept_for_the_venue_holds_up_no_answer() {
    let mut crowd = Crowd { performers: 16, ..Crowd::scattered(1, 1, &[(400, [2.0, 2.0, 80.0, 80.0])]) };
    crowd.venue.blocks =
        vec![Block { rect: Bounds::from_metres([0.0, 0.0, 1.0, 1.0]), height: 1, underside: 0 }; 200];
    let mut rig = Rig::new(crowd, 2);
    let mut viewers = [super::audience::Viewer::new(&mut rig, 100, Default::default())];
    rig.gate.frontends[0].opened(rig.now, ConnectionId(100), Carrier::Stream);
    viewers[0].is_busy = true;
    viewers[0].session.set_budget(100);
    super::audience::watch(&mut rig, &mut viewers, ms(1000), 1000);
    rig.say(100, Seat(0), roles(1, 0, PartnerState::Dialling));
    super::audience::watch(&mut rig, &mut viewers, ms(6000), 1000);
    viewers[0].seen = Default::default();
    viewers[0].session.follow_venue();
    super::audience::watch(&mut rig, &mut viewers, ms(20_000), 1000);
    let seen = &viewers[0].seen;
    assert!(!seen.venues.is_empty() && seen.most_kbit() <= 100, "in {} kbit", seen.most_kbit());
    let waits = Vec::from_iter(seen.inputs.values().filter_map(|it| it.1));
    let slow = Vec::from_iter(waits.iter().filter(|&&wait| wait > ms(50)));
    assert!(waits.len() > 580 && slow.is_empty(), "of {} answers these were slow: {slow:?}", waits.len());
}

#[test]
fn a_far_player_gets_a_large_venue_that_keeps_changing_and_then_keeps_up() {
    for change_every_ms in [3_000, 400] {
        let mut crowd = Crowd::scattered(1, 1, &[(10, [2.0, 2.0, 20.0, 20.0])]);
        let block =
            |nth| Block { rect: Bounds::from_metres([0.0, 0.0, 1.0, 1.0]), height: nth as i32, underside: 0 };
        for nth in 0..600 {
            let (x, y) = (f64::from(nth % 40 * 5), f64::from(110 + nth / 40 * 3));
            let rect = Bounds::from_metres([x, y, x + 2.0, y + 1.0]);
            let zone = quayside_world::Zone {
                heights: quayside_world::Heights::ALL,
                rect,
                outline: Vec::new(),
                admits: Default::default(),
                passes: 0,
                calm: true,
            };
            crowd.venue.zones.insert(format!("{}{nth}", "z".repeat(40)), zone);
        }
        let (mut venue, mut rig) = (crowd.venue.clone(), Rig::new(crowd, 2));
        let line = super::audience::Line { delay: ms(280), loss: 0.01, ..Default::default() };
        let mut viewers = [super::audience::Viewer::new(&mut rig, 1, line)];
        viewers[0].session.follow_venue();
        for nth in 1..=30_000 / change_every_ms {
            venue.blocks.push(block(nth));
            rig.cluster_state.version += 1;
            rig.cluster_state.venue = venue.clone().into();
            super::audience::watch(&mut rig, &mut viewers, ms(change_every_ms), 1000);
            let behind = venue.blocks.len() - viewers[0].seen.venues.last().unwrap_or(&0);
            let (at_ms, behind_ms) = (nth * change_every_ms, behind as u64 * change_every_ms);
            assert!(at_ms < 9_000 || behind_ms <= 4_000, "it is {behind_ms} ms behind, after {at_ms}");
        }
        super::audience::watch(&mut rig, &mut viewers, ms(4_000), 1000);
        let told = &viewers[0].seen.venues;
        assert!(told.is_sorted_by(|a, b| a < b) && told.last() == Some(&venue.blocks.len()), "{told:?}");
    }
}

/// So many cues of 160 bytes, four a second, of which the last has just ended.
fn busy_show(cues: u64, until: Tick) -> CueBook {
    let mut book = CueBook::default();
    for nth in (1..=cues).rev() {
        let draft = CueDraft { topic: "lights".into(), data: "x".repeat(120).into(), ..CueDraft::default() };
        book.give(until - 63 - nth * 15 / 2, None, &draft).unwrap();
    }
    book
}

/// Player 1 resumes from 200 ms away with this first reply. Gives the cues that they have taken after so many ticks.
fn catch_up(mut rig: Rig, reply: impl Fn(CueNumber) -> CueUp, ticks: usize) -> Vec<u64> {
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    let (session, purpose) = (SessionId(0), Purpose::Resume { last_input: InputNumber(0) });
    rig.say(1, Seat(0), Up::Hello { version: VERSION, attempt: 2, session, purpose, ticket: &ticket(1) });
    rig.say(1, Seat(0), roles(2, 0, PartnerState::Dialling));
    let (mut heard, mut replies, mut taken) = (CueNumber(0), VecDeque::from([None; 12]), Vec::new());
    for _ in 0..ticks {
        rig.run(ms(33));
        let pages = rig.cue_messages(1);
        rig.packets.clear();
        for page in &pages {
            if let CueDown::Cues { after, through, cues, .. } = page
                && *after <= heard
            {
                taken.extend(cues.iter().filter(|it| it.number > heard).map(|it| it.number.0));
                heard = heard.max(*through);
            }
        }
        replies.push_back((!pages.is_empty()).then_some(heard));
        replies.pop_front().flatten().into_iter().for_each(|it| rig.say(1, Seat(0), Up::Cue(reply(it))));
    }
    taken
}

#[test]
fn a_player_who_was_cut_off_for_45_seconds_has_all_their_cues_within_four() {
    let mut rig = small_venue();
    rig.run(ms(50_000));
    rig.post_cues(&busy_show(180, rig.tick()));
    rig.since = Tick(1);
    assert_eq!(catch_up(rig, CueUp::Heard, 120), Vec::from_iter(1..=180));
}

#[test]
fn after_a_switch_a_player_is_sent_what_holds_and_what_they_lack_but_no_ended_cue_that_they_have_had() {
    let mut rig = small_venue();
    rig.run(ms(60_000));
    let (last, opening) = (rig.tick() - 100, rig.tick());
    let mut book = busy_show(180, last);
    book.give(last, None, &CueDraft { lasts: 900, topic: "song".into(), ..CueDraft::default() }).unwrap();
    rig.post_cues(&CueBook::opening(opening, book.programme(last)));
    rig.since = Tick(1);
    let taken = catch_up(rig, |heard| CueUp::HeardAgain { heard, had: CueNumber(178) }, 30);
    assert_eq!(taken, [179, 180, 181]);
}
