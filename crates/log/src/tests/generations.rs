//! What a restart keeps, the next generation keeps too.

use quayside_cluster::Address;
use quayside_cluster::cues::{CueBook, Programme};
use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::calls::{Action, Call, TokenHash};
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::cue_sheet::PerformersCue;
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::lineage::{Lineage, StartId};
use quayside_cluster::protocol::message::{LastTick, SessionEnd};
use quayside_cluster::timeouts::SESSIONS_KEPT_TICKS;
use quayside_consensus::Disk;
use quayside_wire::{Answer, Area, Cue, CueDraft, Profile, SessionId, TicketKey};
use quayside_world::{Body, BodyId, Digest, InputNumber, Place, PlayerRole, TICKS_PER_SECOND, Tick};

use super::*;
use crate::control::{ControlEntry, ControlState};
use crate::{Genesis, Legacy, Remains, Residents};

const OPENING: Tick = Tick(600);

/// Two shards, after a takeover, a removal, a ban and most other calls.
fn eventful_show() -> Rig {
    let mut rig = Rig::new(1, 2, 3, u32::MAX).with_players(6);
    for player in [0, 1, 2].map(PlayerId) {
        let body = rig.witness.admitted(player.0).body;
        // A body stays until its last input has been applied.
        let ahead = rig.witness.cluster_state().schedule.tick_at(rig.now) + 25;
        rig.witness.submit(body, InputNumber(500), ahead);
        rig.witness.sessions.remove(&player);
        rig.witness.players.insert(player, if player.0 == 0 { Player::Joining } else { Player::Away(body) });
    }
    let (player, reason) = (PlayerId, String::new);
    let actions = [
        Action::Remove { player: player(1), reason: reason() },
        Action::Ban { player: player(2), reason: reason(), message: String::new() },
        Action::Ban { player: player(9), reason: reason(), message: String::new() },
        Action::Unban { player: player(9) },
        Action::Move { player: player(3), to: Area::Zone("east".into()), reason: String::new() },
        Action::Move { player: player(9), to: Area::Anywhere, reason: String::new() },
        Action::Appoint { name: "ada".into(), token: TokenHash([1; 32]) },
        Action::Appoint { name: "eve".into(), token: TokenHash([2; 32]) },
        Action::Dismiss { name: "eve".into() },
        Action::TicketKeys(vec![TicketKey::from_pem(&issuer().checker().to_pem()).unwrap()]),
        Action::Cue(CueDraft { tick: Tick(5000), topic: "encore".into(), ..CueDraft::default() }),
        Action::Doors { closed: true },
    ];
    for (id, action) in (1..).zip(actions) {
        rig.witness.call(Call::by_operator(id, action));
        rig.run_for(ms(100));
    }
    rig.witness.chatter = 0.0;
    rig.run_for(seconds(1));
    rig
}

fn read(disks: impl Iterator<Item = (Group, MemoryDisk)>) -> Remains {
    let mut remains = Remains::default();
    for (group, mut disk) in disks {
        let snapshot = disk.durable_state().unwrap().snapshot;
        remains.read(group, snapshot.as_ref(), &Vec::from_iter(disk.entries().cloned())).unwrap();
    }
    remains
}

fn groups(layout: Layout) -> impl Iterator<Item = Group> {
    [Group::Control].into_iter().chain(layout.shards().map(Group::Shard))
}

pub(super) fn stop(rig: &Rig) -> Remains {
    read(groups(rig.layout).map(|group| (group, rig.nodes[&rig.leader(group).unwrap()].disk.clone())))
}

/// What the logs of the next generation hold as it opens, with three shards.
fn open_next(residents: Residents, legacy: Legacy) -> Remains {
    open_at(OPENING, residents, legacy)
}

fn open_at(opening: Tick, residents: Residents, legacy: Legacy) -> Remains {
    let bodies = residents.players.keys().map(|&body| Body::arrive(body, Place::default())).collect();
    let full_checkpoint = Genesis::full_checkpoint(opening, Digest(1), Venue::plaza(), vec![bodies]);
    let genesis =
        Genesis { lineage: Default::default(), full_checkpoint, link: Default::default(), residents, legacy };
    let layout = Layout { shards: 3, replicas: 3, directors: 1, archives: 1 };
    read(groups(layout).map(|group| {
        let mut disk = MemoryDisk::default();
        disk.write(&genesis.first_write(layout, group, Default::default())).unwrap();
        (group, disk)
    }))
}

/// With the cues that the next generation would have, in place of the programme.
fn comparable(residents: &Residents) -> (Residents, Vec<Cue>) {
    let book = CueBook::opening(OPENING + 300, residents.programme.clone());
    let cues = book.sheet().posted().iter().map(|posted| posted.cue.clone()).collect();
    (Residents { programme: Programme::default(), ..residents.clone() }, cues)
}

/// Adds to every tick in what `Debug` has written.
fn with_later_ticks(text: &str, by: u64) -> String {
    let mut pieces = text.split("Tick(");
    let first = pieces.next().unwrap().to_owned();
    pieces.fold(first, |text, piece| {
        let (tick, rest) = piece.split_once(')').unwrap();
        format!("{text}Tick({}){rest}", tick.parse::<u64>().unwrap() + by)
    })
}

#[test]
fn an_upgrade_keeps_every_session_call_and_answer_also_with_other_shards() {
    let rig = eventful_show();
    let (old, Remains { residents, legacy, .. }) = (stop(&rig), stop(&rig));
    let new = open_next(residents, legacy);

    let kept = |remains: &Remains, skipped: u64| {
        let ControlState { members, past, spectators, staff, bans, profiles, last_body, .. } =
            remains.legacy.control.as_ref().unwrap();
        let members = Vec::from_iter(members.iter().map(|(body, it)| (body, it.session, it.epoch, it.since)));
        // Without its count of seals, which goes on.
        let staff =
            (&staff.stewards, Vec::from_iter(staff.latest().map(|call| (call, staff.record_of(call.id)))));
        let past = with_later_ticks(&format!("{past:?}"), skipped);
        format!("{members:?} {past} {spectators:?} {staff:?} {bans:?} {profiles:?} {last_body:?}")
    };
    let skipped = OPENING.since(old.legacy.control.as_ref().unwrap().sealed);
    assert_eq!(kept(&new, 0), kept(&old, skipped));
    assert_ne!(kept(&old, 0), kept(&old, skipped));
    assert!(
        kept(&old, 0).contains("Epoch(1)") && kept(&old, 0).contains("Replaced"),
        "nobody took a body over"
    );
    assert_eq!(comparable(&new.residents).0, comparable(&old.residents).0);
    assert_eq!(new.residents.calls.len(), 12);

    let [before, after] = [&old, &new].map(|it| it.legacy.control.as_ref().unwrap());
    assert!(after.open_cluster_state().version > before.open_cluster_state().version);
    let [was, is] = [before, after].map(|state| state.cues.sheet().posted()[0].cue.clone());
    assert_eq!((is.number, is.says.tick.since(OPENING)), (was.number, was.says.tick.since(before.sealed)));

    let answered = rig.witness.sendings.iter().filter_map(|(&key, it)| Some((key, it.answer?.1)));
    let answered = Vec::from_iter(answered);
    assert!(answered.iter().any(|(_, answer)| matches!(answer, Answer::Refused(_))) && answered.len() > 50);
    for ((body, number), answer) in answered {
        assert_eq!(new.legacy.answered.answer(body, number), Some(answer), "{body} #{}", number.0);
    }
    assert_eq!(format!("{:?}", new.legacy.answered.fences), format!("{:?}", old.legacy.answered.fences));
}

#[test]
fn a_history_that_ends_in_any_tick_has_the_residents_that_the_control_group_had() {
    let rig = eventful_show();
    let (mut state, mut followed) = (ControlState::default(), Residents::default());
    let mut saw_a_leaver = false;
    for control_entry in rig.nodes[&rig.leader(Group::Control).unwrap()].disk.entries().map(ControlEntry::of)
    {
        let mut tick_events = control_entry.tick_events.iter();
        state.apply_noting_seals(&control_entry, |state| {
            followed.follow(tick_events.next().unwrap());
            assert_eq!(comparable(&followed), comparable(&state.residents()), "in tick {}", state.sealed);
            saw_a_leaver |= !state.leaving.is_empty();
        });
    }
    assert!(saw_a_leaver);
}

#[test]
fn a_restore_keeps_the_residents_raises_the_version_and_lets_a_lost_session_ask_for_its_answers() {
    let rig = eventful_show();
    let old = stop(&rig);
    let (mut legacy, body) = (Legacy::default(), rig.witness.admitted(3).body);
    for (&tick, inputs) in &old.inputs {
        inputs.iter().for_each(|&input| legacy.answered.accept(tick, input));
    }
    legacy.answered.doubt_through(body, InputNumber(1000));
    let new = open_next(old.residents.clone(), legacy);
    assert_eq!(comparable(&new.residents).0, comparable(&old.residents).0);

    let [before, after] = [&old, &new].map(|it| it.legacy.control.as_ref().unwrap());
    assert!(after.open_cluster_state().version > before.open_cluster_state().version);
    let end =
        |state: &ControlState| state.end_of_unknown(SessionKey { player: PlayerId(3), id: SessionId(77) });
    assert_eq!([before, after].map(end), [SessionEnd::Unknown, SessionEnd::Lost(body)]);
    for (&(_, number), sending) in
        rig.witness.sendings.range((body, InputNumber(0))..(BodyId(body.0 + 1), InputNumber(0)))
    {
        let accepted = sending.last_answer.filter(|it| matches!(it, Answer::Accepted(_)));
        assert_eq!(new.legacy.answered.answer(body, number), accepted.or(Some(Answer::TooOldToTell)));
    }
}

#[test]
fn only_a_restored_bodys_first_session_follows_a_restore() {
    let rig = eventful_show();
    let (old, body) = (stop(&rig), rig.witness.admitted(3).body);
    let new = open_next(old.residents.clone(), Legacy::default());
    let follows = [old, new].map(|remains| {
        let mut state = remains.legacy.control.unwrap();
        [77, 78].map(|id| {
            let takeovers = vec![(body, SessionId(id))];
            state.apply(&crate::control::ControlEntry { takeovers, ..Default::default() });
            state.admitted(body, InputNumber(0)).follows_a_restore
        })
    });
    assert_eq!(follows, [[false, false], [true, false]]);
}

#[test]
fn an_upgrade_keeps_a_spectators_session() {
    let mut rig = Rig::new(1, 2, 3, u32::MAX).with_players(1);
    let session = SessionKey { player: PlayerId(70), id: SessionId(1) };
    assert_eq!(rig.watch(session), None);
    let Remains { residents, legacy, .. } = stop(&rig);
    assert!(open_next(residents, legacy).legacy.control.unwrap().spectators.has(session));
}

fn seals_until_forgotten(ControlState { mut past, sealed, .. }: ControlState, session: SessionKey) -> u64 {
    let is_forgotten = |&seals: &u64| {
        past.forget_old(sealed + seals);
        past.end_of(session).is_none()
    };
    (1..2 * SESSIONS_KEPT_TICKS).find(is_forgotten).expect("it is never forgotten")
}

#[test]
fn the_ticks_that_a_switch_leaves_out_do_not_age_a_sessions_ending() {
    let mut rig = Rig::new(1, 2, 3, u32::MAX).with_players(2);
    let session = rig.witness.admitted(1).session;
    rig.witness.players.insert(session.player, Player::Away(rig.witness.admitted(1).body));
    rig.witness.call(Call::by_operator(1, Action::Remove { player: session.player, reason: String::new() }));
    rig.run_for(seconds(1));
    for opening in [600, 900, 3900].map(Tick) {
        let Remains { residents, legacy, .. } = stop(&rig);
        let before = legacy.control.as_ref().unwrap();
        let age = before.sealed.since(before.past.last_end(session.player).unwrap());
        let after = open_at(opening, residents, legacy).legacy.control.unwrap();
        assert!(matches!(after.past.end_of(session), Some(SessionEnd::Removed(..))));
        let kept_for = age + after.sealed.since(opening) + seals_until_forgotten(after, session);
        let promised = SESSIONS_KEPT_TICKS..SESSIONS_KEPT_TICKS + 20 * TICKS_PER_SECOND;
        assert!(promised.contains(&kept_for), "it was kept for {kept_for} ticks, if they jump to {opening}");
    }
}

/// The next generation's replicas start for the first time, but for those of one machine if it `is_lost`.
fn start_the_next((players, performers): (u64, usize), is_lost: bool, is_known_first: bool) -> Rig {
    let mut old = Rig::new(1, 1, 3, u32::MAX).with_players(players);
    old.run_until("a world has opened", |rig| rig.last_seal(SHARD) > Tick::OPENING);
    let Remains { mut residents, legacy, lineage, .. } = stop(&old);
    let performer = Profile { role: PlayerRole::Performer, ..Profile::default() };
    residents
        .profiles
        .extend(residents.players.keys().take(performers).map(|&body| (body, performer.clone())));
    let bodies = Vec::from_iter(residents.players.keys().map(|&body| Body::arrive(body, Place::default())));
    let lots = Vec::from_iter((!bodies.is_empty()).then_some(bodies));
    let full_checkpoint = Genesis::full_checkpoint(OPENING, Digest(1), Venue::plaza(), lots);
    let lineage = Lineage::of_generation(lineage.world, 2, StartId(2));
    let genesis = Genesis { lineage, full_checkpoint, link: Default::default(), residents, legacy };
    let mut rig = Rig::new(2, 1, 3, u32::MAX);
    for replica in rig.addresses() {
        let Address::Log(group, id) = replica else { unreachable!() };
        let mut disk = MemoryDisk::default();
        disk.write(&genesis.first_write(rig.layout, group, rig.now)).unwrap();
        rig.kill(replica);
        rig.node(replica).disk = disk;
        if !(is_lost && id.0 == 2) {
            rig.start(replica);
            rig.node(replica).replica.iter_mut().filter(|_| is_known_first).for_each(|it| it.be_the_first());
        }
    }
    rig
}

fn switch(is_lost: bool, is_known_first: bool) {
    let mut rig = start_the_next((1, 0), is_lost, is_known_first);
    rig.run_for(seconds(15));
    assert!(rig.last_seal(SHARD) > OPENING + 15, "{:?}", rig.complaints);
}

#[test]
fn a_new_generation_takes_no_call_and_seals_no_tick_until_the_archives_have_accepted_it() {
    for players in [0, 1] {
        let mut rig = start_the_next((players, 0), false, false);
        let answer = rig.archived_receipts.take();
        let ban = Action::Ban { player: PlayerId(9), reason: String::new(), message: String::new() };
        let is_banned_after_a_while = |rig: &mut Rig| {
            for _ in 0..15 {
                rig.witness.call(Call::by_operator(1, ban.clone()));
                rig.run_for(seconds(1));
            }
            stop(rig).residents.banned.contains_key(&PlayerId(9))
        };
        assert!(!is_banned_after_a_while(&mut rig), "with {players} inside");
        assert!(rig.last_seal(Group::Control) <= OPENING + HORIZON, "with {players} inside");
        rig.archived_receipts = answer;
        assert!(is_banned_after_a_while(&mut rig) && rig.last_seal(SHARD) > OPENING + 15);
    }
}

#[test]
fn a_new_generation_takes_no_performers_cue_until_the_archives_have_accepted_it() {
    let mut rig = start_the_next((1, 1), false, false);
    let answer = rig.archived_receipts.take();
    rig.run_for(seconds(15));
    let session = stop(&rig).legacy.control.unwrap().members.values().next().unwrap().session;
    let cues_after_a_while = |rig: &mut Rig| {
        for _ in 0..150 {
            let draft = CueDraft { topic: "lights".into(), lasts: u32::MAX, ..CueDraft::default() };
            rig.decree(Address::Gate(GateId(0)), Proposal::Cue(PerformersCue::new(session, 1, draft)));
        }
        stop(rig).residents.programme.posted().len()
    };
    assert_eq!(cues_after_a_while(&mut rig), 0);
    rig.archived_receipts = answer;
    assert_eq!(cues_after_a_while(&mut rig), 1);
}

/// A venue whose control replicas have been told of a last tick, once that tick is sealed. Players stop when the log closes.
fn wound_down(seed: u64) -> (Rig, Tick) {
    let mut rig = Rig::new(seed, 2, 3, u32::MAX).with_players(4);
    rig.witness.chatter = 0.0;
    rig.run_for(seconds(2));
    // The witness would archive ticks that are not final, and inside a segment.
    rig.witness.keeping = false;
    let last = Tick(rig.last_seal(Group::Control).0.next_multiple_of(30) + 42);
    let words = rig.layout.replicas_of(Group::Control).map(|it| (it, it, LastTick { tick: last }.into()));
    rig.arrive(words.collect());
    rig.run_until("the last tick is sealed", |rig| rig.last_seal(SHARD) >= last);
    (rig, last)
}

#[test]
fn a_generation_that_is_told_its_last_tick_ends_with_that_and_has_sealed_what_makes_it_final() {
    for (seed, halted_after) in (0..8).zip([0, 20, 100, 400].into_iter().cycle()) {
        let (mut rig, last) = wound_down(seed);
        rig.run_for(ms(halted_after));
        let mut remains = stop(&rig);
        assert_eq!(rig.last_seal(Group::Control), last + HORIZON);
        remains.leave_out_the_horizon_after(last);
        assert_eq!(remains.conclude(true), last);
    }
}

#[test]
fn no_tick_is_left_out_that_has_an_input_or_may_have_become_final() {
    let (mut rig, last) = wound_down(1);
    let end_of = |rig: &Rig| {
        let mut remains = stop(rig);
        remains.leave_out_the_horizon_after(last);
        remains.conclude(true)
    };
    rig.witness.submit(rig.witness.admitted(0).body, InputNumber(500), last + 2);
    rig.run_for(ms(50));
    assert_eq!(end_of(&rig), last + 2);
    // Nobody has halted it, so it goes on by itself, and by its schedule.
    let schedule = rig.witness.cluster_state().schedule;
    rig.run_for(seconds(1));
    assert!(end_of(&rig) >= last + 30 && rig.witness.cluster_state().schedule == schedule);
}

#[test]
fn a_new_generation_goes_on_from_its_opening() {
    switch(false, false);
    switch(false, true);
}

#[test]
fn a_new_generation_goes_on_from_its_opening_though_a_machine_dies_just_after_the_switchs_vote() {
    switch(true, true);
}

#[test]
fn a_first_start_needs_witnesses_after_all_if_its_disk_is_empty_or_has_run() {
    let mut rig = Rig::new(1, 1, 3, u32::MAX).with_players(1);
    let replica = rig.leader(SHARD).unwrap();
    rig.addresses().into_iter().for_each(|it| rig.kill(it));
    for disk in [rig.node(replica).disk.clone(), MemoryDisk::default()] {
        rig.kill(replica);
        rig.node(replica).disk = disk;
        rig.start(replica);
        rig.node(replica).replica.as_mut().unwrap().be_the_first();
        rig.run_for(seconds(1));
        assert!(!rig.node(replica).replica.as_ref().unwrap().is_trusted());
    }
}
