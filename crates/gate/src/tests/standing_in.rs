//! A crowd that fills a player's line leaves no room to catch up in, so a partner keeps it coming while their gate is silent.
//! Both gates and the sessions are real, and time is virtual.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use quayside_client::{ConnectionAction, CrowdWish};
use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::message::Partners;
use quayside_cluster::{Address, Part};
use quayside_wire::{Seat, Time};
use quayside_world::{Body, BodyId, Place, Tick, Venue};

use super::audience::{Line, OVERHEAD, Viewer, most_kbit};
use super::crowd::Crowd;
use super::rig::{Rig, SCHEDULE, ms};
use crate::{Carrier, ConnectionId};

/// With this much jostling, their deltas take as much as those of a full house at its peak.
const FULL_HOUSE_METRES: f32 = 1.5;

/// 20,000 who stroll in curves. From each showing to the next they are also jostled, within so many metres.
fn strollers(jostled_metres: f32) -> Crowd {
    let mut random = Rng::with_seed(1);
    let mut paths = Vec::new();
    for _ in 0..20_000 {
        let (home, phase) = ([0; 2].map(|_| 12.0 + 150.0 * random.f32()), 6.3 * random.f32());
        paths.push((home, phase, 3.0 + 5.0 * random.f32()));
    }
    let motion = move |tick: Tick| {
        let body = |(id, &([x, y], phase, radius)): (u32, &([f32; 2], f32, f32))| {
            let (north, east) = (phase + tick.0 as f32 / 30.0 * 1.4 / radius).sin_cos();
            let (showing, since) =
                ((tick.0 + 30 - u64::from(id % 30)) / 30, (tick.0 + 30 - u64::from(id % 30)) % 30);
            let jostle = |nth: u64| Rng::with_seed(u64::from(id) << 32 | nth).f32() * jostled_metres;
            let [x, y] = [(x, 0), (y, 1)].map(|(at, axis)| {
                let [from, to] = [0, 2].map(|later| jostle(2 * showing + later + axis));
                at + from + (to - from) * since as f32 / 30.0
            });
            Body::grown(
                BodyId(id),
                Place::from_metres((x + radius * east).into(), (y + radius * north).into()),
            )
        };
        Vec::from_iter((1..).zip(&paths).map(body))
    };
    let homes = motion(Tick(0)).iter().map(|body| (body.id, body.place())).collect();
    let venue = Venue::hall(Place::from_metres(175.0, 175.0), Vec::new());
    Crowd { venue, homes, performers: 0, motion: Some(Rc::new(motion)) }
}

struct Guest {
    viewer: Viewer,
    /// Which of the two is their own gate. The other is their partner, until they have changed.
    own: usize,
    /// They have been asked to move, so the first gate is still heard after that.
    is_moving: bool,
    /// By when they arrive, which gate they are to or from, and whether to it. An empty one hangs up.
    in_flight: Vec<(Time, usize, bool, Vec<u8>)>,
    /// What each gate sends.
    loses_until: [Time; 2],
    random: Rng,
}

impl Guest {
    fn carry(&mut self, now: Time, gate: usize, is_up: bool, packet: Vec<u8>) {
        let Line { delay, jitter, loss, held_until, .. } = self.viewer.line;
        if self.random.f64() >= loss && (is_up || now >= self.loses_until[gate]) {
            let arrives = now.max(held_until) + delay + jitter.mul_f64(self.random.f64());
            self.viewer.seen.arrivals.extend((!is_up).then_some((arrives, packet.len() + OVERHEAD)));
            self.in_flight.push((arrives, gate, is_up, packet));
        }
    }

    fn turn(&mut self, now: Time, gates: &mut [Rig; 2], is_silent: bool) {
        let (uptime, connection) = (now.since(SCHEDULE.starts), ConnectionId(self.viewer.connection.into()));
        let session = &mut self.viewer.session;
        for (at, gate, is_up, packet) in
            self.in_flight.extract_if(.., |it| it.0 <= now && !(it.2 && it.1 == 0 && is_silent))
        {
            match is_up {
                true if packet.is_empty() => gates[gate].gate.frontends[0].closed(connection),
                true => gates[gate].gate.frontends[0].received(now, at, connection, &packet),
                false if gate == self.own => session.receive(uptime, &packet, |_| {}).unwrap(),
                false if self.own == 0 => session.receive_from_standby(uptime, &packet, |_| {}).unwrap(),
                false if self.is_moving => session.receive_from_old_gate(uptime, &packet, |_| {}).unwrap(),
                false => {}
            }
        }
        while let Some(action) = session.connection_action(uptime) {
            if matches!(action, ConnectionAction::Switch | ConnectionAction::Move) {
                self.own = 1;
            } else if action == ConnectionAction::DropOld && self.is_moving {
                self.in_flight.push((now + self.viewer.line.delay, 0, true, Vec::new()));
            }
        }
        let mut packet = Vec::new();
        while self.viewer.session.transmit(uptime, Seat(0), &mut packet) {
            self.carry(now, self.own, true, std::mem::take(&mut packet));
        }
        if self.viewer.session.transmit_to_standby(uptime, Seat(0), &mut packet) && self.own == 0 {
            self.carry(now, 1, true, std::mem::take(&mut packet));
        }
        packet.clear();
        if self.is_moving && self.viewer.session.transmit_to_old_gate(uptime, Seat(0), &mut packet) {
            self.carry(now, 0, true, packet);
        }
    }
}

struct Show {
    gates: [Rig; 2],
    guests: Vec<Guest>,
    /// The gates cannot hear each other.
    is_cut: bool,
}

impl Show {
    /// Each guest is so far away, and has the whole crowd.
    fn new(delays_ms: &[u64], are_partners: bool) -> Show {
        Show::among(strollers(0.0), delays_ms, are_partners)
    }

    fn among(crowd: Crowd, delays_ms: &[u64], are_partners: bool) -> Show {
        let mut gates = [0, 1].map(|id| Rig::of_gate(GateId(id), crowd.clone(), 1));
        let guest = |(player, &delay_ms): (u32, &u64)| {
            let line = Line { delay: ms(delay_ms), jitter: ms(30), loss: 0.02, ..Line::default() };
            gates[1].gate.frontends[0].opened(gates[1].now, ConnectionId(player.into()), Carrier::Datagrams);
            let (viewer, random) = (Viewer::new(&mut gates[0], player, line), Rng::with_seed(player.into()));
            Guest {
                viewer,
                own: 0,
                is_moving: false,
                in_flight: Vec::new(),
                loses_until: Default::default(),
                random,
            }
        };
        let guests = (1..).zip(delays_ms).map(guest).collect();
        let mut show = Show { gates, guests, is_cut: false };
        // Each rig has a log of its own, which cannot tell the other of a join.
        show.run(ms(2_000), false);
        for (rig, other) in show.gates.iter_mut().zip([1, 0]).filter(|_| are_partners) {
            rig.tell(
                Address::Director(DirectorId(0)),
                Partners { gates: vec![GateId(other)], ..Partners::default() }.into(),
            );
        }
        show.run(ms(11_000), false);
        assert!(
            show.guests.iter().all(|guest| guest.viewer.session.partner_address().is_some() == are_partners)
        );
        show
    }

    fn run(&mut self, span: Duration, looks: bool) {
        for _ in 0..span.as_millis() {
            let now = Time((self.gates[1].now.0 + 1).next_multiple_of(1_000));
            for own in [0, 1] {
                let rig = &mut self.gates[own];
                rig.run(now.since(rig.now));
                for (at, to, packet) in std::mem::take(&mut rig.packets) {
                    let guest = &mut self.guests[to.0 as usize - 1];
                    if own >= guest.own || guest.is_moving {
                        guest.viewer.note_sent(at, &packet);
                        guest.carry(at, own, false, packet);
                    }
                }
                for message in std::mem::take(&mut rig.to_gates).into_iter().filter(|_| !self.is_cut) {
                    self.gates[1 - own].tell(Address::Gate(GateId(own as u16)), message);
                }
            }
            let is_silent = now < self.gates[0].paused_until;
            for guest in &mut self.guests {
                guest.turn(now, &mut self.gates, is_silent);
                if looks && now.0.is_multiple_of(200_000) {
                    guest.viewer.look(&self.gates[1]);
                }
            }
        }
    }

    fn silence(&mut self, span: Duration) {
        self.gates[0].paused_until = self.gates[0].now + span;
    }

    /// All that these gates send to players is lost for so long.
    fn lose(&mut self, gates: Range<usize>, span: Duration) {
        let until = self.gates[1].now + span;
        self.guests.iter_mut().for_each(|guest| guest.loses_until[gates.clone()].fill(until));
    }

    /// The most that anyone has been sent in a second, by both gates.
    fn most_kbit(&mut self) -> usize {
        self.guests.iter_mut().for_each(|guest| guest.viewer.seen.packets.sort());
        self.guests.iter().map(|guest| most_kbit(&guest.viewer.seen.packets, ms(1_000))).max().unwrap()
    }
}

fn assert_no_frame_was_spoilt(show: &mut Show) {
    assert!(show.most_kbit() <= 300, "{}", show.most_kbit());
    for Guest { viewer: Viewer { seen, line, .. }, .. } in &show.guests {
        let is_sound = |&(shown, cm): &(f64, f32)| shown >= 0.99 && cm <= 75.0;
        assert!(seen.frames.iter().all(is_sound), "{:?} away it was drawn {:?}", line.delay, seen.frames);
    }
}

fn assert_a_change_of_gate_costs_no_frame_and_no_key(crowd: Crowd) {
    let mut show = Show::among(crowd, &[15, 60, 150, 300, 300, 300], true);
    show.guests.iter_mut().for_each(|guest| (guest.is_moving, guest.viewer.seen.bytes) = (true, [0; 4]));
    show.gates[0].gate.drain();
    show.run(ms(5_000), true);
    assert!(show.guests.iter().all(|guest| guest.own == 1 && guest.viewer.seen.bytes[1] == 0));
    assert_no_frame_was_spoilt(&mut show);
}

#[test]
fn a_change_of_gate_costs_a_large_crowd_no_frame_and_no_key() {
    assert_a_change_of_gate_costs_no_frame_and_no_key(strollers(0.0));
}

#[test]
#[should_panic(expected = "300ms away it was drawn")]
fn a_change_of_gate_costs_a_full_crowd_no_frame_and_no_key() {
    assert_a_change_of_gate_costs_no_frame_and_no_key(strollers(FULL_HOUSE_METRES));
}

/// In long stalls, as in `bad-hosts.toml`, and in the short ones of real hosts.
#[test]
fn a_thread_that_loses_half_its_time_costs_a_large_crowd_no_frame() {
    let (mut show, mut random) = (Show::new(&[15, 60, 150, 300, 300], true), Rng::with_seed(1));
    show.guests.iter_mut().for_each(|guest| guest.is_moving = true);
    for stalls_ms in [5..120, 2..25] {
        let end = show.gates[0].now + ms(6_000);
        while show.gates[0].now < end {
            let stall = random.u64(stalls_ms.clone());
            show.gates[0].starved_until = show.gates[0].now + ms(stall);
            show.run(ms(stall + random.u64(stalls_ms.clone())), true);
        }
    }
    assert_no_frame_was_spoilt(&mut show);
}

/// The fullest second of any guest, as it arrived, while all of them fetch the crowd anew. Their gates' threads keep stalling for up to the first
/// of these spans, and now and then their paths stand still both ways for the second.
fn most_kbit_on_stalling_machines(stall_ms: u64, held_ms: u64) -> usize {
    let (mut show, mut random) = (Show::new(&[15, 40, 80, 150, 220, 300], true), Rng::with_seed(1));
    for guest in &mut show.guests {
        (guest.is_moving, guest.viewer.seen) = (true, Default::default());
    }
    for _ in 0..4 {
        for Guest { viewer, .. } in &mut show.guests {
            viewer.session.watch_crowd(CrowdWish::None);
            viewer.session.watch_crowd(CrowdWish::Decode);
        }
        for nth in 1..=30 {
            let now = show.gates[0].now;
            for rig in &mut show.gates {
                let longest = if random.u8(..8) == 0 { stall_ms } else { stall_ms / 3 };
                rig.starved_until = rig.starved_until.max(now + ms(random.u64(..=longest)));
            }
            for guest in show.guests.iter_mut().filter(|_| nth % 10 == 0) {
                guest.viewer.line.held_until = now + ms(held_ms);
            }
            show.run(ms(random.u64(100..200)), false);
        }
    }
    show.guests.iter_mut().for_each(|guest| guest.viewer.seen.arrivals.sort());
    show.guests.iter().map(|guest| most_kbit(&guest.viewer.seen.arrivals, ms(1_000))).max().unwrap()
}

#[test]
fn those_who_fetch_the_crowd_keep_10_kbit_under_the_ceiling_though_their_path_stands_still_for_200_ms() {
    let most = most_kbit_on_stalling_machines(0, 200);
    assert!((260..=290).contains(&most), "{most}");
}

#[test]
fn those_who_fetch_the_crowd_keep_20_kbit_under_the_ceiling_though_their_gate_stalls_for_200_ms() {
    let most = most_kbit_on_stalling_machines(200, 100);
    assert!((240..=280).contains(&most), "{most}");
}

#[test]
fn a_thread_that_stalls_for_200_ms_each_second_costs_a_full_crowd_no_frame() {
    let mut show = Show::among(strollers(FULL_HOUSE_METRES), &[15, 60, 150], true);
    show.guests.iter_mut().for_each(|guest| guest.is_moving = true);
    for _ in 0..5 {
        show.gates[0].starved_until = show.gates[0].now + ms(200);
        show.run(ms(1_100), true);
    }
    assert_no_frame_was_spoilt(&mut show);
}

/// As on a slow machine whose network is behind: its partner covers every tick, and it must leave room for that.
fn covered_throughout() -> Show {
    let (mut show, mut random) =
        (Show::among(strollers(FULL_HOUSE_METRES), &[15, 60, 150], true), Rng::with_seed(1));
    show.guests
        .iter_mut()
        .for_each(|guest| (guest.is_moving, guest.viewer.seen) = (true, Default::default()));
    show.is_cut = true;
    let end = show.gates[0].now + ms(9_000);
    while show.gates[0].now < end {
        let stall = random.u64(2..60);
        show.gates[0].starved_until = show.gates[0].now + ms(stall);
        show.run(ms(stall + random.u64(2..60)), true);
    }
    show
}

/// The two nearer players are judged first, and have all. The third's frames are longer, and leave too little.
#[test]
#[should_panic(expected = "150ms away it was drawn")]
fn a_gate_that_stalls_and_is_covered_throughout_still_sends_a_full_crowd() {
    assert_no_frame_was_spoilt(&mut covered_throughout());
}

#[test]
fn a_gate_that_stalls_and_is_covered_throughout_sends_most_of_a_full_crowd_to_within_3_m() {
    for Guest { viewer: Viewer { seen, .. }, .. } in &covered_throughout().guests {
        assert!(!seen.frames.is_empty());
        assert!(seen.frames.iter().all(|&(shown, cm)| shown >= 0.9 && cm <= 300.0), "{:?}", seen.frames);
    }
}

fn assert_a_death_spoils_no_frame(mut show: Show) {
    show.silence(ms(60_000));
    show.run(ms(2_000), false);
    show.run(ms(2_000), true);
    for Guest { viewer: Viewer { seen, .. }, own, .. } in &show.guests {
        assert_eq!(*own, 1);
        assert!(
            seen.frames.iter().all(|&(shown, cm)| shown >= 0.99 && cm <= 75.0),
            "it was drawn {:?}",
            seen.frames
        );
    }
    assert!((270..=300).contains(&show.most_kbit()), "{}", show.most_kbit());
}

#[test]
fn two_seconds_after_their_gate_has_died_everyone_sees_a_full_crowd_where_it_was() {
    assert_a_death_spoils_no_frame(Show::new(&[15, 150, 300, 300, 300, 300], true));
}

#[test]
fn a_far_player_who_has_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died() {
    assert_a_death_spoils_no_frame(Show::new(&[300], false));
}

/// What is left of bug 85.
#[test]
#[should_panic(expected = "it was drawn")]
fn each_of_twelve_far_players_with_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died() {
    assert_a_death_spoils_no_frame(Show::new(&[300; 12], false));
}

#[test]
fn a_gate_that_wakes_while_its_partner_stands_in_passes_no_ceiling() {
    let mut show = Show::new(&[5, 30, 60, 150, 300], true);
    for pause_ms in [150, 220, 300, 450, 600, 700, 900] {
        show.silence(ms(pause_ms));
        show.run(ms(pause_ms + 1_300), false);
    }
    assert!((270..=300).contains(&show.most_kbit()), "{}", show.most_kbit());
}

/// Once the gates have not heard each other for so long, a player loses what some of them send, in bursts.
fn assert_a_cut_passes_no_ceiling(after: Duration, gates: Range<usize>) {
    let mut show = Show::new(&[5, 30, 60, 150, 300], true);
    show.is_cut = true;
    show.run(after, false);
    for burst_ms in [150, 110, 200, 130] {
        show.lose(gates.clone(), ms(burst_ms));
        show.run(ms(burst_ms + 250), false);
    }
    show.run(ms(1_500), false);
    assert!((270..=300).contains(&show.most_kbit()), "{} kbit were sent", show.most_kbit());
}

#[test]
fn gates_that_cannot_hear_each_other_pass_no_ceiling_when_a_line_loses_bursts() {
    assert_a_cut_passes_no_ceiling(ms(300), 0..2);
}

#[test]
fn gates_that_cannot_hear_each_other_pass_no_ceiling_when_only_the_path_from_the_players_own_gate_loses_bursts()
 {
    assert_a_cut_passes_no_ceiling(ms(2_000), 0..1);
}

#[test]
fn gates_that_cannot_hear_each_other_pass_no_ceiling_though_a_burst_is_lost_in_the_first_two_seconds_of_the_cut()
 {
    assert_a_cut_passes_no_ceiling(ms(300), 0..1);
}

/// To the partner and the player alike, the gate seems to have just died.
#[test]
fn gates_that_cannot_hear_each_other_pass_no_ceiling_though_a_burst_is_lost_from_the_very_first_moment_of_the_cut()
 {
    assert_a_cut_passes_no_ceiling(ms(0), 0..1);
}

#[test]
fn however_long_the_burst_is_and_though_it_begins_before_the_cut() {
    let mut show = Show::new(&[5, 30, 60, 150, 300], true);
    for (burst_ms, cut_after_ms) in [(500, 0), (300, 100), (400, 200), (250, 40)] {
        show.lose(0..1, ms(burst_ms));
        show.run(ms(cut_after_ms), false);
        show.is_cut = true;
        show.run(ms(1_100), false);
        show.is_cut = false;
        show.run(ms(4_000), false);
    }
    assert!(show.guests.iter().all(|guest| guest.own == 0));
    assert!((270..=300).contains(&show.most_kbit()), "{} kbit were sent", show.most_kbit());
}
