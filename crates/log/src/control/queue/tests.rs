use quayside_cluster::protocol::address::GateId;
use quayside_wire::{SessionId, TICK};

use super::*;

/// Players 0, 1, 2... have their places in that order. Each says hello when told to, and is ready once called.
struct Line {
    queue: Queue,
    list: Waitlist,
    now: Time,
    free: usize,
    /// Of those who still say hello: when they next do, and what they last heard.
    told: BTreeMap<u64, (Time, Option<Standing>)>,
    never_ready: Option<u64>,
    /// What is made of the hellos of that one.
    their_word: Readiness,
    entered: Vec<u64>,
}

impl Line {
    fn of(count: u64) -> Line {
        let (mut list, now) = (Waitlist::default(), Time(1 << 50));
        for nth in 0..count {
            let entry = QueueEntry {
                priority: 0,
                came: Time(nth),
                has_waited: true,
                whereabouts: Whereabouts::Connected,
                lined_up: None,
            };
            list.set(PlayerId(nth), Some(entry));
        }
        let told = (0..count).map(|nth| (nth, (now, None))).collect();
        let mut line = Line {
            queue: Queue::default(),
            list,
            now,
            free: 0,
            told,
            never_ready: None,
            their_word: Readiness::Unready,
            entered: Vec::new(),
        };
        line.run(20.0);
        line
    }

    fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds * 30.0) as u32 {
            self.now = self.now + TICK;
            let Line { queue, list, told, never_ready, .. } = self;
            let is_ready = |nth| {
                *never_ready != Some(nth)
                    && told.get(&nth).and_then(|it| it.1).is_some_and(Standing::is_called)
            };
            let (limits, room) = (
                QueueLimits { sudden_pace: 10, ..Default::default() },
                Room { free: self.free, ..Room::default() },
            );
            let invited = queue.review(self.now, (limits, room), list, |it| is_ready(it.0));
            queue.take_changes(|_| false).into_iter().for_each(|(player, entry)| list.set(player, entry));
            for (&nth, _) in told.iter().filter(|(_, (due, _))| *due <= self.now) {
                let asker =
                    (SessionKey { player: PlayerId(nth), id: SessionId(1) }, Address::Gate(GateId(0)));
                let readiness = match is_ready(nth) {
                    true => Readiness::Checked,
                    false if *never_ready == Some(nth) => self.their_word,
                    false => Readiness::Unready,
                };
                queue.hear(asker, self.now, readiness, list);
            }
            for ((session, _), standing) in queue.news.drain(..) {
                told.entry(session.player.0)
                    .and_modify(|it| *it = (self.now + standing.again(), Some(standing)));
            }
            queue.take_changes(|_| false).into_iter().for_each(|(player, entry)| list.set(player, entry));
            for player in invited {
                queue.note_entered(player, list);
                list.set(player, None);
                told.remove(&player.0);
                self.entered.push(player.0);
                self.free -= 1;
            }
        }
    }
}

#[test]
fn room_is_filled_at_once_and_a_sleeper_is_waited_for_even_by_a_leader_that_began_from_a_snapshot() {
    let mut line = Line::of(1000);
    assert!(line.told[&900].0 > line.now + Duration::from_secs(60) && line.queue.contacts.len() <= 100);
    line.free = 50;
    line.run(0.2);
    assert_eq!(line.free, 0);

    (line.queue, line.list) = (Queue::default(), postcard::from_bytes(&crate::to_bytes(&line.list)).unwrap());
    line.list.index();
    line.told.insert(999, (line.now, None));
    line.free = 950;
    line.run(100.0);
    assert_eq!(line.entered, Vec::from_iter(0..1000));
    assert!(line.queue.contacts.is_empty());
}

#[test]
fn one_who_has_gone_is_passed_over_and_keeps_their_turn_for_five_minutes() {
    let mut line = Line::of(5);
    line.told.retain(|&nth, _| nth > 1);
    line.free = 1;
    line.run(5.0);
    assert_eq!(line.entered, [0; 0]);
    line.run(285.0);
    line.told.insert(1, (line.now, None));
    line.run(30.0);
    line.free = 1;
    line.run(1.0);
    assert_eq!((&line.entered[..], line.list.get(PlayerId(0))), (&[2, 1][..], None));
}

#[test]
fn one_who_keeps_asking_and_is_never_ready_holds_the_others_up_only_once() {
    let mut line = Line::of(5);
    (line.never_ready, line.free) = (Some(0), 1);
    line.run(16.0);
    for _ in 0..3 {
        line.free += 1;
        line.run(0.2);
    }
    assert_eq!(line.entered, [1, 2, 3, 4]);
}

#[test]
fn one_whose_gate_says_that_they_are_ready_while_their_ticket_is_bad_holds_the_others_up_only_once() {
    let mut line = Line::of(5);
    (line.never_ready, line.their_word) = (Some(0), Readiness::Claimed);
    line.run(16.0);
    line.free = 4;
    line.run(0.2);
    assert_eq!(line.entered, [1, 2, 3, 4]);
}

#[test]
fn one_who_is_ready_only_while_there_is_no_room_holds_the_others_up_only_once() {
    let mut line = Line::of(5);
    for seconds in [16.0, 0.5, 0.5, 0.5] {
        (line.never_ready, line.free) = (Some(0), 1);
        line.run(seconds);
        assert_eq!(line.free, 0);
        line.never_ready = None;
        line.run(1.0);
    }
    assert_eq!(line.entered, [1, 2, 3, 4]);
}

#[test]
fn many_who_take_places_and_vanish_are_waited_for_together() {
    let mut line = Line::of(100);
    line.told.retain(|nth, _| nth % 10 == 9);
    line.free = 1;
    line.run(9.5);
    assert_eq!((&line.entered[..], line.list.waiting().len()), (&[9][..], 9));
}

#[test]
fn the_operators_rate_holds_and_the_guess_of_the_wait_follows_it() {
    let mut line = Line::of(400);
    (line.list.rate, line.free) = (Some(4), 1000);
    line.run(80.0);
    assert!((320..=324).contains(&line.entered.len()), "{}", line.entered.len());
    let Standing { place, wait_s, .. } = line.told[&399].1.unwrap();
    assert!(wait_s.abs_diff(place / 4) <= 1, "{wait_s} s for place {place}");
}

/// As after a cold start that takes the time from clocks that are an hour behind.
fn set_the_clock_back(line: &mut Line) {
    (line.queue, line.now) = (Queue::default(), line.now - Duration::from_secs(3600));
    line.told.values_mut().for_each(|it| *it = (line.now, None));
}

#[test]
fn newcomers_come_after_all_who_wait_though_the_venues_clock_has_gone_back() {
    let mut line = Line::of(0);
    for nth in (0..4).rev() {
        line.run(1.0);
        let session = SessionKey { player: PlayerId(nth), id: SessionId(1) };
        line.queue.consider(&Joiner::willing_to_wait(session, line.now), LineId::default(), &line.list);
        line.told.insert(nth, (line.now, None));
        line.run(1.0);
        if nth != 1 {
            set_the_clock_back(&mut line);
        }
    }
    line.run(1.0);
    line.free = 4;
    line.run(5.0);
    assert_eq!(line.entered, [3, 2, 1, 0]);
}

#[test]
fn a_sleeper_who_has_gone_holds_nobody_up_for_as_long_as_the_clock_has_gone_back() {
    let mut line = Line::of(1000);
    line.told.remove(&900);
    set_the_clock_back(&mut line);
    line.free = 1000;
    line.run(330.0);
    assert_eq!(line.entered.len(), 999);
}

#[test]
fn only_one_whose_place_would_be_beyond_the_longest_is_turned_away() {
    let is_turned_away = |line: &mut Line, priority| {
        let session = SessionKey { player: PlayerId(100 + u64::from(priority)), id: SessionId(1) };
        let mut joiner = Joiner::willing_to_wait(session, line.now);
        (joiner.priority, line.queue.limits.longest) = (priority, 5);
        line.queue.consider(&joiner, LineId::default(), &line.list) == Verdict::TooLong
    };
    let mut line = Line::of(5);
    assert_eq!([0, 255].map(|priority| is_turned_away(&mut line, priority)), [true, false]);
    assert!(is_turned_away(&mut Line::of(10), 255), "the queue grows without a bound");

    let mut line = Line::of(5);
    line.told.clear();
    line.run(25.0);
    assert_eq!((line.list.waiting().len(), is_turned_away(&mut line, 0)), (0, false));
}

#[test]
fn one_who_has_vanished_is_passed_over_and_nobody_else_though_no_leader_lasts_over_a_few_seconds() {
    for term_s in [1.5, 3.0, 8.0] {
        let mut line = Line::of(30);
        line.told.remove(&0);
        line.free = 5;
        let began = line.now;
        while line.entered.len() < 5 {
            assert!(line.now.since(began) < Duration::from_secs(20), "nobody got in");
            let unheard = std::mem::take(&mut line.queue).unheard(&line.list);
            line.queue.inherit(&unheard);
            line.run(term_s);
        }
        assert_eq!(line.entered, [1, 2, 3, 4, 5], "{term_s}");
    }
}

/// An open bug: each leader gives them their 15 s anew. See `journal/bugs/bug-sr1-elections-starve-the-last-director.md`.
#[test]
#[should_panic(expected = "nobody got in")]
fn one_who_is_never_ready_is_passed_over_though_no_leader_lasts_over_a_few_seconds() {
    let mut line = Line::of(30);
    (line.never_ready, line.free) = (Some(0), 5);
    for _ in 0..12 {
        let unheard = std::mem::take(&mut line.queue).unheard(&line.list);
        line.queue.inherit(&unheard);
        line.run(5.0);
    }
    assert!(!line.entered.is_empty(), "nobody got in");
}
