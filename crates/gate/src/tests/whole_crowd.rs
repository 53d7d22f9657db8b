//! The whole crowd, budgets and thin lines, from the gate to real sessions.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use quayside_client::CrowdWish;
use quayside_cluster::Message;
use quayside_cluster::protocol::message::Lane;
use quayside_wire::{District, FarView, Fine, Holdings, Receipt, Seat, Up, View, Watch};
use quayside_world::{Body, BodyId, Place, Tick};

use super::audience::{Line, Seen, Viewer, most_kbit, quantile, watch};
use super::crowd::Crowd;
use super::frames::assert_consecutive;
use super::rig::{Rig, SCHEDULE, ms};

/// Enough that their keys take seconds.
fn venue() -> Rig {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(9_000, [2.0, 2.0, 50.0, 40.0])]), 2);
    rig.run(ms(1000));
    rig
}

fn line(delay_ms: u64) -> Line {
    Line { delay: ms(delay_ms), jitter: ms(15), ..Line::default() }
}

/// What each viewer sees in the second of two spans.
fn seen_after<const N: usize>(
    rig: &mut Rig,
    viewers: &mut [Viewer; N],
    first: Duration,
    second: Duration,
) -> [Seen; N] {
    watch(rig, viewers, first, 1_000);
    viewers.iter_mut().for_each(|viewer| viewer.seen = Seen::default());
    watch(rig, viewers, second, 10);
    viewers.each_mut().map(|viewer| std::mem::take(&mut viewer.seen))
}

/// As the viewers join.
fn assert_keys_fill_the_budget(rig: &mut Rig, viewers: &mut [Viewer], span: Duration) {
    watch(rig, viewers, span, 1_000);
    for Viewer { seen, .. } in viewers {
        assert!((200..=300).contains(&seen.most_kbit()), "{}", seen.most_kbit());
    }
}

fn kbit(seen: &Seen) -> usize {
    seen.packets.iter().map(|&(_, bytes)| bytes).sum::<usize>() / 125
}

fn p99_ms(ages: &BTreeMap<Tick, Duration>) -> f32 {
    quantile(&Vec::from_iter(ages.values().map(|age| age.as_millis() as f32)), 0.99)
}

#[test]
fn everyone_is_drawn_truly_through_loss_from_near_and_far_in_one_packet_a_tick() {
    let mut rig = venue();
    let lossy = |delay_ms| Line { loss: 0.02, burstiness: 0.5, ..line(delay_ms) };
    let mut viewers = [(1, 15), (2, 300)].map(|(player, delay)| Viewer::new(&mut rig, player, lossy(delay)));
    assert_keys_fill_the_budget(&mut rig, &mut viewers, ms(7_000));
    for seen in seen_after(&mut rig, &mut viewers, ms(0), ms(8_000)) {
        assert!(
            seen.shown_share() >= 0.99 && seen.frames.iter().all(|&(_, p99)| p99 <= 75.0),
            "{:?}",
            seen.frames
        );
        assert!(quantile(&seen.errors_cm, 0.99) <= 75.0 && quantile(&seen.errors_cm, 0.5) <= 25.0);
        assert!(seen.most_kbit() <= 300 && kbit(&seen) / 8 <= 170, "{} kbit in 8 s", kbit(&seen));
        assert_eq!(seen.packets.iter().filter(|&&(_, bytes)| bytes > 300).count(), 240);
        assert_eq!(seen.bytes[1], 0, "what was lost is sent again, and needs no key");
    }
    viewers.iter().for_each(|viewer| viewer.assert_holds_the_truth(&rig));
}

/// The way down stands still for so long, again and again.
fn stand_still(rig: &mut Rig, viewers: &mut [Viewer], stall_ms: u64, every_ms: u64, times: u32) {
    for _ in 0..times {
        viewers.iter_mut().for_each(|viewer| viewer.line.held_until = rig.now + ms(stall_ms));
        watch(rig, viewers, ms(every_ms), 10);
    }
}

/// Only they are sent all that fits. The further away they are, the less of the second is left once their gate knows.
#[test]
fn no_second_brings_a_newcomer_more_than_their_budget_though_their_path_stands_still() {
    let crowd = Crowd::scattered(1, 1, &[(30_000, [2.0, 2.0, 90.0, 90.0])]);
    for (stall_ms, every_ms, times) in [(70, 1_700, 1), (130, 1_700, 1), (130, 430, 4), (200, 1_700, 1)] {
        let mut rig = Rig::new(crowd.clone(), 2);
        let mut viewers = [(1, 5), (2, 60), (3, 150), (4, 300)]
            .map(|(player, delay)| Viewer::new(&mut rig, player, line(delay)));
        watch(&mut rig, &mut viewers, ms(2_500), 1_000);
        stand_still(&mut rig, &mut viewers, stall_ms, every_ms, times);
        for Viewer { seen, line, .. } in &viewers {
            let (sent, came) = (seen.most_kbit(), most_kbit(&seen.arrivals, ms(1_000)));
            assert!(
                sent >= 265 && came <= 300,
                "{stall_ms} ms, {:?} away: {came} kbit of {sent}",
                line.delay
            );
        }
    }
}

#[test]
fn a_path_that_stands_still_costs_nothing_to_a_player_whose_budget_has_room_for_the_bunch() {
    let frames_bytes = [0, 150].map(|stall_ms| {
        let mut rig = venue();
        let mut viewers = [Viewer::new(&mut rig, 1, Line { delay: ms(30), ..Line::default() })];
        seen_after(&mut rig, &mut viewers, ms(7_000), ms(0));
        stand_still(&mut rig, &mut viewers, stall_ms, 2_500, 2);
        viewers[0].seen.bytes
    });
    let [sound, held] = frames_bytes;
    assert!(held[0] >= sound[0] && held[2] == sound[2], "{sound:?}, {held:?}");
}

/// As on slow machines. A round that is late is then not soon followed by another.
#[test]
fn everyone_is_drawn_though_provisional_state_always_comes_late() {
    let delays: [fn(Tick) -> Duration; 2] = [|_| ms(49), |tick| ms(36 + tick.0 * 7 % 13)];
    for predict_after in delays {
        let mut rig = venue();
        rig.predict_after = predict_after;
        let mut viewers = [Viewer::new(&mut rig, 1, line(50))];
        assert_keys_fill_the_budget(&mut rig, &mut viewers, ms(7_000));
        let [seen] = seen_after(&mut rig, &mut viewers, ms(0), ms(3_000));
        assert!(seen.shown_share() >= 0.99, "{}", seen.shown_share());
        assert!(seen.most_kbit() <= 300, "{}", seen.most_kbit());
    }
}

#[test]
fn damaged_pieces_and_missing_ticks_cost_only_freshness() {
    let mut rig = venue();
    rig.lose =
        Box::new(|_, it| matches!(it, Message::Scene(it) if it.lane == Lane::Final && it.tick.0 % 97 == 0));
    let mut viewers = [Viewer::new(&mut rig, 1, Line { damage: 0.1, ..line(50) })];
    for _ in 0..16 {
        watch(&mut rig, &mut viewers, ms(500), 1_000);
        viewers[0].assert_holds_the_truth(&rig);
    }
    viewers[0].line.damage = 0.0;
    let [seen] = seen_after(&mut rig, &mut viewers, ms(8_000), ms(1_000));
    assert!(seen.shown_share() >= 0.99, "{:?}", seen.frames);
}

#[test]
#[should_panic(expected = "cm out")]
fn one_tick_that_a_gate_never_gets_spoils_no_frame() {
    let [sound_cm, cm] = [None, Some(210)].map(|lost_after| {
        let mut rig = venue();
        let lost = lost_after.map(|ticks| rig.tick() + ticks);
        rig.lose = Box::new(
            move |_, it| matches!(it, Message::Scene(it) if it.lane == Lane::Final && Some(it.tick) == lost),
        );
        let mut viewers = [Viewer::new(&mut rig, 1, line(300))];
        let [seen] = seen_after(&mut rig, &mut viewers, ms(7_000), ms(5_000));
        seen.frames.iter().map(|&(_, cm)| cm).fold(0.0, f32::max)
    });
    assert!(sound_cm <= 75.0, "{sound_cm}");
    assert!(cm <= 75.0, "{cm} cm out");
}

/// As when a lot's scene is lost, and so are the first replies to asking for it.
#[test]
fn ticks_that_a_gate_gets_late_spoil_no_frame_and_cost_no_showing() {
    let mut rig = venue();
    let (first, mut newest) = (rig.tick() + 210, Tick(0));
    let lateness = [(first, 3), (first + 41, 12), (first + 42, 12), (first + 85, 6)];
    rig.lose = Box::new(move |_, it| {
        let Message::Scene(scene) = it else { return false };
        newest = if scene.lane == Lane::Final { newest.max(scene.tick) } else { newest };
        scene.lane == Lane::Final
            && lateness.iter().any(|&(tick, by)| tick == scene.tick && newest < tick + by)
    });
    let mut viewers = [(1, 30), (2, 300)].map(|(player, delay)| Viewer::new(&mut rig, player, line(delay)));
    for seen in seen_after(&mut rig, &mut viewers, ms(7_000), ms(6_000)) {
        assert!(seen.finals[&(first + 41)] > ms(700), "it was not late");
        assert!(seen.frames.iter().all(|&(shown, cm)| shown == 1.0 && cm <= 75.0), "{:?}", seen.frames);
    }
}

#[test]
fn a_damaged_piece_of_the_fine_layer_is_not_believed() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(3_000, [2.0, 2.0, 30.0, 30.0])]), 2);
    let (mut viewers, mut taken) = ([Viewer::new(&mut rig, 1, Line { damage: 0.1, ..line(50) })], 0);
    for _ in 0..10 {
        watch(&mut rig, &mut viewers, ms(1_000), 1_000);
        for (slice, fines) in viewers[0].session.crowd().unwrap().latest() {
            let truth = rig.crowd.at(slice.tick);
            let view = |nth: usize| View::of(&truth[slice.members[nth].view.body.0 as usize - 1]);
            assert!(
                fines.iter().all(|&(nth, fine)| fine == Fine::of(slice.level, view(nth))),
                "{:?}",
                slice.tick
            );
            taken += fines.len();
        }
    }
    assert!(taken > 1_000, "{taken}");
}

#[test]
fn a_player_who_changes_connection_goes_on_from_what_they_hold() {
    let mut rig = venue();
    let mut viewers = [Viewer::new(&mut rig, 1, line(150))];
    watch(&mut rig, &mut viewers, ms(7_000), 1_000);
    viewers[0].dial(&mut rig, 2);
    let [seen] = seen_after(&mut rig, &mut viewers, ms(0), ms(4_000));
    assert!(seen.frames.iter().all(|&(shown, _)| shown == 1.0), "{:?}", seen.frames);
    assert_eq!(seen.bytes[1], 0, "no key was needed");
}

/// Their slices have shorter histories than those of one who has been there for long, and the new gate must know which.
#[test]
fn a_newcomer_who_changes_connection_needs_no_key_twice() {
    let mut rig = venue();
    // Until the gate's own histories are full.
    rig.run(ms(4_000));
    let mut viewers = [Viewer::new(&mut rig, 1, line(30))];
    while viewers[0].session.crowd().unwrap().latest().count() < 30 {
        watch(&mut rig, &mut viewers, ms(100), 1_000);
    }
    viewers[0].dial(&mut rig, 2);
    let [seen] = seen_after(&mut rig, &mut viewers, ms(0), ms(4_000));
    assert_eq!(seen.bytes[1], 0);
    viewers[0].assert_holds_the_truth(&rig);
}

#[test]
fn the_coarse_grid_stops_only_for_one_who_has_the_whole_crowd_on_the_whole_budget_and_is_no_longer_new() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(300, [2.0, 2.0, 50.0, 40.0])]), 1);
    let mut viewers = [1, 2, 3].map(|player| Viewer::new(&mut rig, player, line(30)));
    viewers[1].session.set_budget(290);
    viewers[2].session.watch_crowd(CrowdWish::None);
    let have_grids = |seen: [Seen; 3]| seen.map(|it| it.grid_runs > 0);
    assert_eq!(have_grids(seen_after(&mut rig, &mut viewers, ms(14_500), ms(1_000))), [true; 3]);
    assert_eq!(have_grids(seen_after(&mut rig, &mut viewers, ms(1_000), ms(2_000))), [false, true, true]);
    viewers[0].session.watch_crowd(CrowdWish::None);
    assert_eq!(have_grids(seen_after(&mut rig, &mut viewers, ms(0), ms(300))), [true; 3]);
}

#[test]
fn those_who_leave_are_drawn_for_as_long_as_they_were_there() {
    let stays = Crowd::scattered(1, 1, &[(1_500, [2.0, 2.0, 50.0, 40.0])]);
    let (all, exodus) = (stays.clone(), SCHEDULE.tick + 200);
    let motion =
        move |tick| Vec::from_iter(all.at(tick).into_iter().take(if tick < exodus { 1_500 } else { 600 }));
    let mut rig = Rig::new(Crowd { motion: Some(Rc::new(motion)), ..stays }, 2);
    let mut viewers = [Viewer::new(&mut rig, 1, line(60))];
    let [seen] = seen_after(&mut rig, &mut viewers, ms(6_000), ms(4_000));
    assert!(seen.frames.iter().all(|&(shown, _)| shown == 1.0), "{:?}", seen.frames);
    let session = &viewers[0].session;
    assert_eq!(session.crowd().unwrap().at((exodus + 30).0 as f64).count(), 600);
}

#[test]
fn a_player_who_was_cut_off_for_seconds_leaps_to_the_present_without_keys() {
    let mut rig = venue();
    let mut viewers = [Viewer::new(&mut rig, 1, line(60))];
    watch(&mut rig, &mut viewers, ms(6_000), 1_000);
    viewers[0].line.loss = 1.0;
    watch(&mut rig, &mut viewers, ms(2_200), 1_000);
    viewers[0].line.loss = 0.0;
    viewers[0].dial(&mut rig, 2);
    let [catching_up] = seen_after(&mut rig, &mut viewers, ms(0), ms(1_500));
    assert!(catching_up.ages_ms.len() * 7 > 8_900 * catching_up.frames.len(), "the crowd thinned");
    let [seen] = seen_after(&mut rig, &mut viewers, ms(0), ms(1_000));
    assert!(seen.frames.iter().all(|&(shown, _)| shown == 1.0), "{:?}", seen.frames);
    assert_eq!(catching_up.bytes[1] + seen.bytes[1], 0, "no key was needed");
    viewers[0].assert_holds_the_truth(&rig);
}

#[test]
fn a_slice_that_no_longer_fits_is_not_left_frozen() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(12_000, [2.0, 2.0, 50.0, 40.0])]), 2);
    let mut viewers = [Viewer::new(&mut rig, 1, line(60))];
    watch(&mut rig, &mut viewers, ms(5_000), 1_000);
    viewers[0].session.set_budget(100);
    let [seen] = seen_after(&mut rig, &mut viewers, ms(5_000), ms(3_000));
    assert!((0.05..0.9).contains(&seen.shown_share()), "{}", seen.shown_share());
    assert!(quantile(&seen.ages_ms, 1.0) <= 4_000.0, "{}", quantile(&seen.ages_ms, 1.0));
}

const SOUTH_WEST: [f64; 2] = [25.0, 20.0];
const NORTH_EAST: [f64; 2] = [135.0, 110.0];

/// Everyone is in one slice, so 3,300 bodies are to it what 100,000 are to all thirty. The arguments give, for each second,
/// how many there are and where body 30 is.
fn venue_of_one_slice(count: fn(u64) -> usize, place: fn(u64) -> [f64; 2]) -> Rig {
    let mut all = Crowd::scattered(1, 1, &[(3_300, [2.0, 2.0, 160.0, 130.0])]);
    all.homes.iter_mut().for_each(|(id, _)| *id = BodyId(30 * id.0));
    let crowd = all.clone();
    let motion = move |tick: Tick| {
        let (mut bodies, second) = (crowd.at(tick), tick.since(SCHEDULE.tick) / 30);
        bodies[0] = Body::arrive(BodyId(30), Place::from_metres(place(second)[0], place(second)[1]));
        bodies.truncate(count(second));
        bodies
    };
    Rig::new(Crowd { motion: Some(Rc::new(motion)), ..all }, 2)
}

#[test]
fn of_a_crowd_that_is_too_large_a_player_is_sent_the_nearest_as_they_move_and_as_it_grows() {
    let count = |second| if (5..17).contains(&second) { 3_300 } else { 1_500 };
    let mut rig = venue_of_one_slice(count, |second| if second < 11 { SOUTH_WEST } else { NORTH_EAST });
    let mut viewers = [Viewer::new(&mut rig, 30, line(60))];
    viewers[0].owed = 40_000 / 30;
    // The whole crowd, a district, another district, and the whole crowd again.
    for (wait_ms, members, needs_keys) in
        [(4_000, 1_500, true), (4_000, 1_467, false), (5_000, 1_467, false), (8_000, 1_500, false)]
    {
        viewers[0].seen = Seen::default();
        watch(&mut rig, &mut viewers, ms(wait_ms), 1_000);
        assert_eq!(viewers[0].seen.bytes[1] > 0, needs_keys);
        let [seen] = seen_after(&mut rig, &mut viewers, ms(0), ms(700));
        assert!(seen.shown_share() >= 0.99, "{members}: {:?}", seen.frames);
        let (slice, _) = viewers[0].session.crowd().unwrap().latest().next().unwrap();
        assert_eq!(slice.members.len(), members);
        let truth = rig.crowd.at(slice.tick);
        let is_true = |view: FarView| {
            view == FarView::of(slice.level, View::of(&truth[view.body.0 as usize / 30 - 1]), [0; 2])
        };
        assert!(slice.members.iter().all(|member| is_true(member.view)));
    }
}

#[test]
fn a_crowd_that_outgrows_one_district_again_and_again_costs_no_key_even_in_the_last_district() {
    let count = |second| if [5, 6, 8, 15, 16].contains(&second) { 1_700 } else { 1_500 };
    let mut rig = venue_of_one_slice(count, |_| NORTH_EAST);
    let mut viewers = [Viewer::new(&mut rig, 30, line(60))];
    let [seen] = seen_after(&mut rig, &mut viewers, ms(4_000), ms(14_000));
    assert_eq!(seen.bytes[1], 0);
}

/// A newcomer's keys fill every packet.
#[test]
fn full_packets_keep_under_the_ceiling_though_the_gate_stalls_and_is_slow_to_send() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(24_000, [2.0, 2.0, 90.0, 60.0])]), 2);
    rig.run(ms(2000));
    let mut viewers = [1, 2].map(|player| Viewer::new(&mut rig, player, line(40)));
    viewers[0].is_busy = true;
    for (nth, stall_ms) in [0, 0, 0, 40, 70, 100, 150, 200].into_iter().enumerate() {
        (rig.paused_until, rig.packet_cost) = (rig.now + ms(stall_ms), ms(nth as u64 % 2 * 45));
        watch(&mut rig, &mut viewers, ms(stall_ms + 40), 1_000);
        rig.packet_cost = Duration::ZERO;
        watch(&mut rig, &mut viewers, ms(1_050), 1_000);
    }
    for Viewer { seen, .. } in &viewers {
        assert!((280..=300).contains(&seen.most_kbit()), "{}", seen.most_kbit());
    }
}

#[test]
fn a_player_who_lies_in_every_watch_keeps_under_the_ceiling_and_costs_others_nothing() {
    let mut rig = venue();
    let mut viewers = [1, 2].map(|player| Viewer::new(&mut rig, player, line(15)));
    let mut random = fastrand::Rng::with_seed(1);
    for sent in 0..200u16 {
        watch(&mut rig, &mut viewers, ms(33), 1_000);
        let newest = [Tick(0), Tick(u64::MAX), rig.tick() - random.u64(..150)][random.usize(..3)];
        let serial = [sent.wrapping_sub(random.u16(..70)), random.u16(..)][random.usize(..2)];
        let lie = Watch {
            attempt: 1,
            budget_kbit: [0, u16::MAX, u16::MAX][random.usize(..3)],
            wants_crowd: random.u8(..) > 20,
            camera: Some([(); 2].map(|()| random.u32(..) >> random.u32(..32))),
            receipt: Some(Receipt {
                serial,
                waited_ms: random.u16(..),
                came_ms: random.u16(..),
                bunched_ms: random.u16(..),
                heard: random.u64(..),
            }),
            holdings: Some(Holdings {
                newest,
                ages: [(); 4].map(|()| random.u32(..)),
                young: random.u64(..),
                districts: random
                    .bool()
                    .then(|| [(); 2].map(|()| (District(random.u32(..)), random.u32(..)))),
            }),
        };
        rig.say(1, Seat(0), Up::Watch(lie));
    }
    assert!(viewers[0].seen.most_kbit() <= 300);
    let [_, honest] = seen_after(&mut rig, &mut viewers, ms(0), ms(1_000));
    assert!(honest.shown_share() == 1.0, "{:?}", honest.frames);
}

#[test]
fn a_player_who_asks_for_less_keeps_the_nearest_at_every_tick_and_gets_what_else_fits() {
    let mut rig = venue();
    let budgets = [100, 140, 160];
    let mut viewers = [1, 2, 3].map(|player| Viewer::new(&mut rig, player, line(250)));
    viewers.iter_mut().zip(budgets).for_each(|(viewer, kbit)| viewer.session.set_budget(kbit));
    let seen = seen_after(&mut rig, &mut viewers, ms(6_000), ms(3_000));
    for (seen, budget) in seen.iter().zip(budgets.map(usize::from)) {
        assert!((budget * 85 / 100..=budget).contains(&seen.most_kbit()), "{} of {budget}", seen.most_kbit());
        assert_consecutive(&Vec::from_iter(seen.finals.keys().copied()), 88);
        assert_consecutive(&Vec::from_iter(seen.provisional.keys().copied()), 88);
        assert!(p99_ms(&seen.provisional) <= 265.0 + 100.0 && p99_ms(&seen.finals) <= 265.0 + 450.0);
    }
    assert!(seen[1].shown_share() > seen[0].shown_share());
}

#[test]
fn a_thin_line_gets_a_thinner_stream_and_not_a_later_one() {
    // They would fill any of these lines.
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(30_000, [2.0, 2.0, 90.0, 70.0])]), 2);
    let rates = [110, 180, 260];
    let mut viewers = [0, 1, 2]
        .map(|nth| Viewer::new(&mut rig, nth + 1, Line { kbit: Some(rates[nth as usize]), ..line(40) }));
    for (seen, kbit) in seen_after(&mut rig, &mut viewers, ms(10_000), ms(10_000)).iter().zip(rates) {
        assert_consecutive(&Vec::from_iter(seen.finals.keys().copied()), 295);
        let sent_kbit = seen.packets.iter().map(|&(_, bytes)| bytes).sum::<usize>() / 1250;
        assert!(sent_kbit >= kbit * 7 / 10, "{sent_kbit} of {kbit}");
        // A packet takes 55 ms to cross the thinnest, and a full queue would add 400.
        assert!(p99_ms(&seen.provisional) <= 250.0, "{} ms at {kbit}", p99_ms(&seen.provisional));
    }
}

/// The line's delay and jitter are 165 ms, and a packet takes 55 more to cross it.
#[test]
#[should_panic(expected = "provisional state was")]
fn on_a_line_of_110_kbit_provisional_state_is_as_fresh_as_its_guard_asks() {
    let mut rig = venue();
    let thin = Line { kbit: Some(110), loss: 0.005, ..line(150) };
    let mut viewers = [1, 2, 3, 4, 5].map(|player| Viewer::new(&mut rig, player, thin));
    let seen = seen_after(&mut rig, &mut viewers, ms(10_000), ms(10_000));
    let age_ms = quantile(&seen.map(|it| p99_ms(&it.provisional)), 1.0) - 165.0 - 55.0;
    assert!(age_ms <= 100.0, "provisional state was {age_ms} ms old");
}

#[test]
fn neither_loss_nor_a_longer_path_is_taken_for_a_thin_line() {
    let mut rig = venue();
    let mut viewers = [1, 2].map(|player| Viewer::new(&mut rig, player, line(40)));
    let before = seen_after(&mut rig, &mut viewers, ms(4_000), ms(1_000));
    (viewers[0].line.loss, viewers[1].line.delay) = (0.1, ms(250));
    for (after, before) in seen_after(&mut rig, &mut viewers, ms(0), ms(8_000)).iter().zip(&before) {
        assert!(kbit(after) / 8 >= kbit(before) * 98 / 100, "{} for {}", kbit(after) / 8, kbit(before));
    }
}

#[test]
fn a_line_that_was_thin_for_a_while_soon_gets_everything_again() {
    let mut rig = venue();
    let mut viewers = [Viewer::new(&mut rig, 1, Line { kbit: Some(110), ..line(40) })];
    watch(&mut rig, &mut viewers, ms(5_000), 1_000);
    viewers[0].line.kbit = None;
    watch(&mut rig, &mut viewers, ms(13_700), 1_000);
    // Keys take all that the gate will send.
    for wish in [CrowdWish::None, CrowdWish::Decode] {
        viewers[0].session.watch_crowd(wish);
        watch(&mut rig, &mut viewers, ms(150), 1_000);
    }
    let [seen] = seen_after(&mut rig, &mut viewers, ms(0), ms(1_000));
    assert!(seen.most_kbit() >= 200, "{}", seen.most_kbit());
}

/// The gate takes the growing queue for a thin line, while its transport skips frames.
#[test]
fn final_ticks_that_a_download_has_cost_are_sent_again_though_the_pace_has_been_cut() {
    let mut rig = venue();
    let mut viewers = [Viewer::new(&mut rig, 1, line(20))];
    watch(&mut rig, &mut viewers, ms(4_000), 1_000);
    let first = rig.tick() - 20;
    for step in 1..=30 {
        (viewers[0].line.delay, viewers[0].line.loss) = (ms(20 + 25 * step), 0.5);
        watch(&mut rig, &mut viewers, ms(100), 1_000);
    }
    viewers[0].line.loss = 0.0;
    let last = rig.tick();
    watch(&mut rig, &mut viewers, ms(11_000), 1_000);
    assert_consecutive(
        &Vec::from_iter(viewers[0].seen.finals.range(first..last).map(|(&tick, _)| tick)),
        110,
    );
}

#[test]
fn the_lowest_budget_on_a_stream_has_room_for_the_whole_of_a_small_crowd() {
    for bodies in [9, 40] {
        let crowd = Crowd::scattered(1, 1, &[(bodies, [2.0, 2.0, 20.0, 20.0])]);
        let standing = crowd.at(Tick(1));
        let mut rig =
            Rig::new(Crowd { motion: Some(std::rc::Rc::new(move |_| standing.clone())), ..crowd }, 1);
        let mut viewers = [Viewer::new(&mut rig, 1, Line::default())];
        rig.gate.frontends[0].opened(rig.now, crate::ConnectionId(1), crate::Carrier::Stream);
        viewers[0].session.set_budget(100);
        watch(&mut rig, &mut viewers, ms(12_000), 1000);
        let (slices, most) =
            (viewers[0].session.crowd().unwrap().latest().count(), viewers[0].seen.most_kbit());
        assert!(slices >= bodies.min(30) && most <= 100, "of {bodies}: {slices} slices, in {most} kbit");
    }
}

#[test]
fn a_hidden_player_is_sent_next_to_nothing_misses_no_tick_and_has_everything_again_when_they_are_back() {
    let mut rig = venue();
    let mut viewers = [Viewer::new(&mut rig, 1, line(40))];
    watch(&mut rig, &mut viewers, ms(3_000), 1_000);

    viewers[0].session.set_budget(Watch::HIDDEN);
    let [hiding] = seen_after(&mut rig, &mut viewers, ms(0), ms(1_000));
    assert!(
        hiding.finals.len() >= 28 && hiding.finals.values().all(|&age| age < ms(450)),
        "{:?}",
        hiding.finals
    );
    let [hidden] = seen_after(&mut rig, &mut viewers, ms(0), ms(3_000));
    assert!(hidden.most_kbit() <= 35, "{} kbit", hidden.most_kbit());
    assert_consecutive(&Vec::from_iter(hidden.finals.into_keys()), 88);
    assert!(hidden.provisional.len() >= 88);
    assert!(hidden.inputs.values().filter(|(_, took)| took.is_some()).count() >= 20);

    viewers[0].session.set_budget(300);
    let [back] = seen_after(&mut rig, &mut viewers, ms(10_000), ms(1_000));
    assert!(back.shown_share() > 0.99, "{}", back.shown_share());
}

/// The player cannot know that it has until a packet has come, and their round trips say so later still.
#[test]
fn the_crowd_is_drawn_at_most_2500_ms_old_from_the_moment_that_a_long_path_has_become_shorter() {
    let mut rig = venue();
    let mut viewers = [Viewer::new(&mut rig, 1, line(450))];
    watch(&mut rig, &mut viewers, ms(8_000), 1_000);
    assert!(viewers[0].session.round_trip() >= ms(900));
    viewers[0].line.delay = ms(300);
    for _ in 0..20 {
        let drawn = viewers[0].session.crowd_tick(rig.now.since(SCHEDULE.starts)).unwrap();
        let age = rig.now.since(SCHEDULE.start_of(Tick(drawn.ceil() as u64)));
        assert!(age <= ms(2_500), "{age:?}");
        watch(&mut rig, &mut viewers, ms(100), 1_000);
    }
}
