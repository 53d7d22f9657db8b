//! Performers' poses, which pass by the log.

use std::collections::BTreeMap;

use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::message::{LiveGates, Streamed};
use quayside_cluster::{Address, Message};
use quayside_wire::{CannotStream, Down, MAX_DATAGRAM, Sample, Seat, TICK, Up};
use quayside_world::{BodyId, PlayerRole, Tick};

use super::audience::{Line, Seen, Viewer, watch};
use super::crowd::Crowd;
use super::frames::assert_consecutive;
use super::rig::{Rig, SCHEDULE, ms, ticket_as};

fn concert(performers: u32) -> Rig {
    let mut rig =
        Rig::new(Crowd { performers, ..Crowd::scattered(1, 1, &[(3000, [2.0, 2.0, 60.0, 40.0])]) }, 2);
    rig.run(ms(200));
    rig
}

fn pose(body: u32, tick: Tick, bytes: usize) -> Sample {
    Sample { body: BodyId(body), tick, bytes: vec![(tick.0 + u64::from(body)) as u8; bytes].into() }
}

impl Rig {
    fn stream_from_afar(&mut self, sample: Sample) {
        self.tell(Address::Gate(GateId(9)), Streamed(sample, self.now).into());
    }

    fn samples(&self, player: u32) -> Vec<Sample> {
        let sample = |(_, it)| if let Down::Sample(it) = it { Some(Sample::owned(it)) } else { None };
        self.heard(player).filter_map(sample).collect()
    }

    fn relayed(&self) -> Vec<Sample> {
        let sample = |it: &Message| if let Message::Streamed(it) = it { Some(it.0.clone()) } else { None };
        self.to_gates.iter().filter_map(sample).collect()
    }
}

/// Over 4 s, so many performers all stream at the same moments, in every `nth` tick. Returns what a player on each budget saw.
fn audience_of(performers: u32, (bytes, nth): (usize, u32), budgets: &[u16]) -> Vec<Seen> {
    let mut rig = concert(performers.max(16));
    let line = Line { delay: ms(40), ..Line::default() };
    let mut viewers = Vec::from_iter((500..).zip(budgets).map(|(player, &kbit)| {
        let mut viewer = Viewer::new(&mut rig, player, line);
        viewer.session.set_budget(kbit);
        viewer
    }));
    watch(&mut rig, &mut viewers, ms(2_000), 1_000);
    viewers.iter_mut().for_each(|viewer| viewer.seen = Seen::default());
    for _ in 0..120 / nth {
        let (tick, next) = (rig.tick(), SCHEDULE.start_of(rig.tick() + u64::from(nth)) + ms(1));
        (1..=performers).for_each(|body| rig.stream_from_afar(pose(body, tick, bytes)));
        let span = next.since(rig.now);
        watch(&mut rig, &mut viewers, span, 1_000);
    }
    watch(&mut rig, &mut viewers, ms(300), 1_000);
    viewers.into_iter().map(|viewer| viewer.seen).collect()
}

fn counts_by_body(seen: &Seen) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    seen.samples.iter().for_each(|(it, _)| *counts.entry(it.body).or_default() += 1);
    counts.into_values().collect()
}

#[test]
fn every_pose_of_four_performers_comes_within_two_ticks_in_no_packet_of_its_own() {
    let [quiet, danced] = [0, 4].map(|performers| audience_of(performers, (128, 2), &[300, 200]));
    for (quiet, seen) in quiet.iter().zip(&danced) {
        assert_eq!(counts_by_body(seen), [60; 4]);
        for (sample, came) in &seen.samples {
            assert_eq!(*sample, pose(sample.body.0, sample.tick, 128));
            assert!(came.since(SCHEDULE.start_of(sample.tick)) <= ms(40) + 2 * TICK, "{sample:?}");
        }
        assert!(seen.packets.len() <= quiet.packets.len(), "{} packets", seen.packets.len());
    }
}

#[test]
fn sixteen_streams_at_their_limit_pass_no_budget_delay_no_final_tick_and_take_turns() {
    let budgets = [300, 200, 140, 100];
    let [quiet, danced] = [0, 16].map(|performers| audience_of(performers, (256, 1), &budgets));
    for ((quiet, seen), kbit) in quiet.iter().zip(&danced).zip(budgets) {
        assert!(seen.most_kbit() <= kbit.into(), "{} kbit of {kbit}", seen.most_kbit());
        assert!(seen.packets.iter().all(|it| it.1 <= MAX_DATAGRAM + super::audience::OVERHEAD));
        assert_consecutive(&Vec::from_iter(seen.finals.keys().copied()), 125);
        assert!(seen.finals.values().max() <= quiet.finals.values().max(), "at {kbit} kbit");
    }
    let counts = counts_by_body(&danced[0]);
    assert!(counts.len() == 16 && counts.iter().all(|count| (8..=11).contains(count)), "{counts:?}");
}

#[test]
fn any_number_of_performers_may_stream_and_they_take_turns() {
    for (performers, nth) in [(17, 2), (40, 1)] {
        let counts = counts_by_body(&audience_of(performers, (8, nth), &[300])[0]);
        let (least, most) = (*counts.iter().min().unwrap(), *counts.iter().max().unwrap());
        assert!(counts.len() == performers as usize && least >= 20 && most <= least + 10, "{counts:?}");
    }
}

#[test]
fn a_player_on_a_low_budget_gets_every_one_of_many_streams_that_keep_a_beat() {
    for performers in [17, 18, 33] {
        let counts = counts_by_body(&audience_of(performers, (8, 2), &[140])[0]);
        let (least, most) = (*counts.iter().min().unwrap(), *counts.iter().max().unwrap());
        assert!(counts.len() == performers as usize && 2 * least >= most, "{counts:?}");
    }
}

#[test]
fn a_sample_that_has_waited_through_a_stall_of_either_gate_is_dropped() {
    for (waited, count) in [(ms(100), 1), (ms(600), 0)] {
        let mut rig = concert(2);
        rig.admit([1, 500]);
        rig.tell(Address::Director(DirectorId(0)), LiveGates(vec![GateId(9)]).into());
        let (arrived, mut packet) = (rig.now - waited, Vec::new());
        let [own, far] = [1, 2].map(|body| pose(body, SCHEDULE.tick_at(arrived), 8));
        Up::Sample(own.borrowed()).encode(Seat(0), &mut packet);
        rig.gate.frontends[0].received(rig.now, arrived, crate::ConnectionId(1), &packet);
        rig.tell(Address::Gate(GateId(9)), Streamed(far, arrived).into());
        rig.run(ms(300));
        assert_eq!([rig.samples(500).len(), rig.relayed().len()], [2 * count, count]);
    }
}

/// As over a WebSocket, where it seems to have arrived with the last packet of the stall.
#[test]
fn a_sample_that_was_made_early_in_a_stall_is_dropped_though_it_seems_to_have_just_arrived() {
    for (stall, count) in [(ms(0), 1), (ms(600), 0)] {
        let mut rig = concert(1);
        rig.admit([1]);
        rig.tell(Address::Director(DirectorId(0)), LiveGates(vec![GateId(9)]).into());
        let sample = pose(1, rig.tick(), 8);
        rig.starved_until = rig.now + stall;
        // Without a stall, it has been this long on its way.
        rig.run(ms(620));
        rig.say(1, Seat(0), Up::Sample(sample.borrowed()));
        rig.run(ms(100));
        assert_eq!(rig.relayed().len(), count);
    }
}

#[test]
fn four_streams_share_evenly_a_budget_that_is_too_low_for_all() {
    let counts = counts_by_body(&audience_of(4, (128, 2), &[120])[0]);
    let (least, most) = (*counts.iter().min().unwrap(), *counts.iter().max().unwrap());
    assert!(counts.len() == 4 && most < 60 && most <= least + 2, "{counts:?}");
}

#[test]
fn only_a_performers_own_timely_sample_goes_anywhere_and_only_one_for_a_tick() {
    let mut rig = concert(17);
    rig.admit([1, 2, 18, 500, 501]);
    rig.tell(Address::Director(DirectorId(0)), LiveGates(vec![rig.id, GateId(9)]).into());
    let now = rig.tick();
    for (player, body, tick) in
        [(500, 500, now), (500, 1, now), (2, 1, now), (18, 18, now), (1, 1, now - 31), (1, 1, now + 31)]
    {
        rig.say(player, Seat(0), Up::Sample(pose(body, tick, 8).borrowed()));
    }
    rig.stream_from_afar(pose(500, now, 8));
    rig.run(ms(100));
    assert_eq!((rig.samples(501), rig.relayed()), (vec![], vec![]));

    for (tick, bytes) in [(now, 8), (now, 9), (now - 1, 10)] {
        rig.say(1, Seat(0), Up::Sample(pose(1, tick, bytes).borrowed()));
    }
    rig.run(ms(100));
    let only = vec![pose(1, now, 8)];
    assert_eq!(
        [rig.samples(501), rig.samples(2), rig.relayed(), rig.samples(1)],
        [only.clone(), only.clone(), only, vec![]]
    );

    rig.run(ms(200));
    rig.admit([502]);
    rig.run(ms(100));
    assert_eq!(rig.samples(502), []);
}

#[test]
fn a_session_that_streams_too_often_sends_its_newest_in_each_tick_and_a_fans_is_refused() {
    let mut rig = concert(1);
    let singer = Viewer::with_ticket(&mut rig, 1, &ticket_as(1, PlayerRole::Performer), Line::default());
    let mut viewers = [singer, Viewer::new(&mut rig, 500, Line { jitter: ms(80), ..Line::default() })];
    let stream = |viewer: &mut Viewer, rig: &Rig, bytes: &[u8]| {
        viewer.session.stream(rig.now.since(SCHEDULE.starts), bytes)
    };
    assert_eq!(stream(&mut viewers[0], &rig, &[1]), Err(CannotStream::NotAllowed));
    watch(&mut rig, &mut viewers, ms(2_000), 1_000);
    assert_eq!(stream(&mut viewers[1], &rig, &[1]), Err(CannotStream::NotAllowed));
    for wrong in [&[][..], &[0; 257]] {
        assert_eq!(stream(&mut viewers[0], &rig, wrong), Err(CannotStream::WrongSize));
    }
    rig.tell(Address::Director(DirectorId(0)), LiveGates(vec![GateId(9)]).into());
    for nth in 0..200 {
        stream(&mut viewers[0], &rig, &[nth]).unwrap();
        watch(&mut rig, &mut viewers, ms(5), 1_000);
    }
    watch(&mut rig, &mut viewers, ms(300), 1_000);
    let sent = rig.relayed();
    assert_consecutive(&Vec::from_iter(sent.iter().map(|it| it.tick)), 30);
    assert_eq!(*sent.last().unwrap().bytes, [199]);
    let heard = Vec::from_iter(viewers[1].seen.samples.iter().map(|it| it.0.tick));
    assert!(heard.len() > 10 && heard.is_sorted_by(|a, b| a < b), "{heard:?}");
}

#[test]
fn a_sample_that_is_stamped_far_ahead_shuts_out_none_that_follow_it() {
    let mut rig = concert(1);
    rig.admit([1, 500]);
    for (nth, lead) in [28, 0, 0, 0, 0].into_iter().enumerate() {
        let sample = pose(1, rig.tick() + lead, nth + 1);
        rig.say(1, Seat(0), Up::Sample(sample.borrowed()));
        rig.run(ms(100));
    }
    assert_eq!(Vec::from_iter(rig.samples(500).iter().map(|it| it.bytes.len())), [1, 2, 3, 4, 5]);
}

/// The second is what a fan has who is given a performer's ticket just after their hello has left.
#[test]
fn a_session_with_a_performers_ticket_and_a_fans_body_is_refused() {
    let performers = ticket_as(500, PlayerRole::Performer);
    for first in [ticket_as(500, PlayerRole::Fan), performers.clone()] {
        let mut rig = concert(1);
        let mut viewers = [Viewer::with_ticket(&mut rig, 500, &first, Line::default())];
        watch(&mut rig, &mut viewers, ms(2_000), 1_000);
        let session = &mut viewers[0].session;
        session.renew_ticket(&performers);
        assert!(session.is_playing());
        assert_eq!(session.stream(rig.now.since(SCHEDULE.starts), &[1]), Err(CannotStream::NotAllowed));
    }
}

#[test]
fn streams_give_way_while_a_newcomer_is_sent_the_whole_crowd_and_no_longer() {
    let crowd = Crowd { performers: 4, ..Crowd::scattered(1, 1, &[(9_000, [2.0, 2.0, 50.0, 40.0])]) };
    let mut rig = Rig::new(crowd, 2);
    rig.dancers = 1..5;
    rig.run(ms(2_000));
    let mut viewers = [Viewer::new(&mut rig, 500, Line::default())];
    let [first, _, later] = [1_000, 7_000, 1_000].map(|span| {
        watch(&mut rig, &mut viewers, ms(span), 1_000);
        std::mem::take(&mut viewers[0].seen).samples.len()
    });
    assert!((8..=24).contains(&first) && later == 60, "{first}, and then {later}");
}
