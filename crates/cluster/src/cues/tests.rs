use std::time::Duration;

use quayside_client::{Event, Session};
use quayside_wire::{
    CueDown, Down, PlayerId, Pong, Schedule, Seat, SessionId, Terms, Time, Up, Welcome, envelopes,
};

use super::*;
use crate::protocol::calls::OFF_AIR;
use crate::protocol::ids::SessionKey;
use crate::protocol::set_list::{Item, ItemCue, SetList};
use crate::protocol::tick_events::TickEvents;

const SINGER: BodyId = BodyId(1);
const ENTERED_BY: Duration = Duration::from_secs(10);

/// A book, and the history that its events would make.
#[derive(Default)]
struct Log {
    book: CueBook,
    sealed: Tick,
    history: Vec<Cue>,
    /// As `restore` would work it out from those tick events.
    followed: Programme,
}

impl Log {
    /// Each tick is sealed by a replica that has just read its state from disk.
    fn run(&mut self, ticks: u64) {
        for _ in 0..ticks {
            self.book = postcard::from_bytes(&postcard::to_stdvec(&self.book).unwrap()).unwrap();
            let recorded = self.book.unrecorded().to_vec();
            self.sealed = self.sealed.next();
            let (cues, set) = (recorded.clone(), self.book.set_change());
            let tick_events = TickEvents { tick: self.sealed, cues, set, ..TickEvents::default() };
            self.followed.follow(&tick_events);
            self.book.seal(&tick_events);
            self.history.extend(recorded);
        }
    }

    fn give(&mut self, by: Option<BodyId>, draft: CueDraft) -> CueVerdict {
        let before = self.book.sheet().clone();
        let verdict = self.book.give(self.sealed, by, &draft);
        assert_eq!(
            verdict.is_err(),
            *self.book.sheet() == before,
            "only a cue that is taken changes anything"
        );
        verdict
    }

    fn command_then_run(&mut self, command: SetCommand, ticks: u64) {
        self.book.command(self.sealed, &command).unwrap();
        self.run(ticks);
    }
}

fn draft(topic: &str, tick: u64, lasts: u32) -> CueDraft {
    CueDraft { tick: Tick(tick), lasts, topic: topic.into(), ..CueDraft::default() }
}

fn two_songs() -> SetList {
    let cue =
        |at, lasts, topic: &str, data: &str| ItemCue { at, lasts, topic: topic.into(), data: data.into() };
    let item = |title: &str| Item {
        title: title.into(),
        ticks: 300,
        cues: vec![cue(0, u32::MAX, "song", title), cue(200, 0, "jump", title)],
    };
    SetList { items: vec![item("one"), item("two")] }
}

#[test]
fn a_cue_that_is_too_large_late_early_or_frequent_changes_nothing() {
    let mut log = Log::default();
    log.run(100);
    let large = CueDraft { data: "x".repeat(401).into(), ..draft("song", 0, 0) };
    assert_eq!(log.give(None, large), Err(CueRefusal::WrongSize));
    assert_eq!(log.give(None, draft("", 0, 0)), Err(CueRefusal::WrongSize));
    assert_eq!(log.give(None, draft("song", 132, 0)), Err(CueRefusal::TooLate));
    assert_eq!(log.give(None, draft("song", u64::MAX, 0)), Err(CueRefusal::TooEarly));
    (0..8).for_each(|_| assert!(log.give(Some(SINGER), draft("jump", 133, 0)).is_ok()));
    assert_eq!(log.give(Some(SINGER), draft("jump", 0, 0)), Err(CueRefusal::TooOften));
    assert_eq!(log.give(None, draft("jump", 0, 0)), Ok(CueNumber(9)));
}

#[test]
fn performers_cannot_fill_the_sheet_and_what_holds_for_ever_can_be_ended() {
    let mut log = Log::default();
    for (by, room) in [(Some(SINGER), 48), (None, 16)] {
        let mut fill = |nth| {
            log.run(15);
            log.give(by, draft(&format!("{room} {nth}"), 0, u32::MAX))
        };
        (0..room).for_each(|nth| assert!(fill(nth).is_ok()));
        assert_eq!(fill(room), Err(CueRefusal::Full));
    }
    assert!(log.give(None, draft("48 0", 0, 0)).is_ok());
    log.run(100);
    assert!(log.give(None, draft("new", 0, 0)).is_ok());
}

#[test]
fn the_operator_can_go_off_air_and_back_on_however_full_the_sheet_is() {
    let mut log = Log::default();
    (0..MOST_OPEN).for_each(|nth| assert!(log.give(None, draft(&nth.to_string(), 0, u32::MAX)).is_ok()));
    for lasts in [u32::MAX, 90, 0].repeat(20) {
        assert!(log.give(None, draft(OFF_AIR, 0, lasts)).is_ok());
        log.run(15);
    }
    assert_eq!(log.give(None, draft("new", 0, 0)), Err(CueRefusal::Full));
    log.book.precedes_format_8 = true;
    assert_eq!(log.give(None, draft(OFF_AIR, 0, u32::MAX)), Err(CueRefusal::Full));
}

#[test]
fn a_performer_who_is_lent_a_place_to_replace_a_cue_takes_none_of_the_operators() {
    let mut log = Log::default();
    for nth in (0..48).chain([0]) {
        log.run(15);
        log.give(Some(SINGER), draft(&nth.to_string(), log.sealed.0 + 9_000, u32::MAX)).unwrap();
    }
    let given = (0..17).map(|nth| log.give(None, draft(&format!("own {nth}"), 0, u32::MAX)));
    assert_eq!(given.flatten().count(), 16);
}

#[test]
fn a_set_list_ends_no_topic_that_another_has_taken_from_it() {
    for command in [SetCommand::Stop, SetCommand::Pause, SetCommand::Skip] {
        for data in ["house", "one"] {
            let mut log = Log::default();
            log.command_then_run(SetCommand::Run(two_songs().into()), 100);
            let number =
                log.give(None, CueDraft { data: data.into(), ..draft("song", 0, u32::MAX) }).unwrap();
            log.book.command(log.sealed, &command).unwrap();
            assert_eq!(log.book.sheet().last(), number, "{command:?}");
        }
    }
}

#[test]
fn in_a_log_of_e83258b_it_does_as_that_build_did_and_delays_no_cue() {
    for command in [SetCommand::Stop, SetCommand::Pause, SetCommand::Skip] {
        let mut log = Log::default();
        log.command_then_run(SetCommand::Run(two_songs().into()), 100);
        (log.book.precedes_format_5, log.book.precedes_format_6) = (true, true);
        log.give(None, CueDraft { data: "house".into(), ..draft("song", 0, u32::MAX) }).unwrap();
        log.book.command(log.sealed, &command).unwrap();
        log.give(None, draft("song", 0, 9)).unwrap();
        let given = log.book.unrecorded().iter().map(|it| (it.says.tick.0 - USUAL_LEAD, it.says.lasts));
        assert_eq!(Vec::from_iter(given), [(100, u32::MAX), (101, 0), (100, 9)], "{command:?}");
    }
}

#[test]
fn a_set_list_that_is_paused_and_resumed_does_not_take_back_a_topic_that_another_has_taken() {
    for taker in [None, Some(draft("song", 0, u32::MAX)), Some(draft("song", 0, 0))] {
        let (mut log, mut list) = (Log::default(), two_songs());
        let song = list.items[0].cues[0].clone();
        list.items[0].cues.insert(0, ItemCue { topic: "lights".into(), ..song });
        log.command_then_run(SetCommand::Run(list.into()), 50);
        taker.iter().for_each(|it| _ = log.give(None, it.clone()).unwrap());
        for _ in 0..2 {
            log.run(20);
            log.command_then_run(SetCommand::Pause, 100);
            log.command_then_run(SetCommand::Pause, 9000);
            log.book.command(log.sealed, &SetCommand::Resume).unwrap();
            let given = Vec::from_iter(log.book.unrecorded().iter().map(|it| &*it.says.topic));
            assert_eq!(given, ["lights", "song"][..if taker.is_some() { 1 } else { 2 }]);
        }
    }
}

#[test]
fn a_cue_that_is_given_just_after_a_set_list_has_stopped_holds() {
    let mut log = Log::default();
    log.command_then_run(SetCommand::Run(two_songs().into()), 100);
    log.book.command(log.sealed, &SetCommand::Stop).unwrap();
    log.give(None, draft("song", 0, u32::MAX)).unwrap();
    assert!(log.book.sheet().posted().last().unwrap().ends > log.sealed + 9_000);
}

#[test]
fn a_cue_ends_when_the_next_on_its_topic_starts_and_is_forgotten_later() {
    let mut log = Log::default();
    for (topic, tick, lasts) in
        [("song", 300, u32::MAX), ("song", 100, 900), ("lights", 100, 50), ("song", 200, 10)]
    {
        log.give(None, draft(topic, tick, lasts)).unwrap();
    }
    let ends = |log: &Log| Vec::from_iter(log.book.sheet().posted().iter().map(|it| it.ends.0));
    assert_eq!(ends(&log)[1..], [200, 150, 210]);
    log.run(3000);
    assert_eq!((ends(&log).len(), log.history.len()), (1, 4));
}

#[test]
fn the_cue_that_ended_a_song_is_kept_for_whoever_missed_it_however_many_follow() {
    let mut log = Log::default();
    for (lasts, topic) in [(u32::MAX, "song"), (0, "song"), (u32::MAX, "news"), (30, "news"), (0, "news")] {
        log.give(None, draft(topic, 0, lasts)).unwrap();
        log.run(60);
    }
    // Longer than it takes a gate to lose a silent player, and the log to show them out.
    for _ in 0..5 * 130 {
        log.give(None, draft("lights", 0, u32::MAX)).unwrap();
        log.run(6);
    }
    // An outage of the gates shows nobody out, however long it is.
    log.run(20_000);
    let restored = CueBook::opening(log.sealed + 90_000, log.followed.clone());
    for sheet in [log.book.sheet(), restored.sheet()] {
        let others = sheet.posted().iter().filter(|it| &*it.cue.says.topic != "lights");
        assert_eq!(Vec::from_iter(others.map(|it| it.cue.number.0)), [2, 5]);
        assert!(sheet.posted().len() <= 130);
    }
}

#[test]
fn ever_new_topics_that_are_begun_and_ended_take_only_so_much_room() {
    let mut log = Log::default();
    for nth in 0..600 {
        for lasts in [u32::MAX, 0] {
            log.give(None, draft(&nth.to_string(), 0, lasts)).unwrap();
            log.run(2);
        }
    }
    log.run(94 * TICKS_PER_SECOND);
    assert_eq!(log.book.sheet().posted().len(), 256);
}

#[test]
fn every_cue_is_kept_for_90_seconds_and_a_gate_is_sent_only_what_has_changed() {
    let (mut book, mut at_a_gate) = (CueBook::default(), CueSheet::default());
    for tick in Tick(1).through(Tick(3_000)) {
        book.seal(&TickEvents { tick, cues: book.unrecorded().into(), ..TickEvents::default() });
        if tick.0 % 2 == 0 {
            let topic = format!("lights {}", tick.0 % 7);
            book.give(tick, None, &draft(&topic, tick.0 + 33 + tick.0 % 11, tick.0 as u32 % 40)).unwrap();
        }
        // The replica may build on an older version than the gate has by now.
        if tick.0 % 10 == 0 {
            let news = book.sheet().news_since(at_a_gate.version.saturating_sub(tick.0 % 3));
            assert!(postcard::to_stdvec(&news).unwrap().len() < 1_000);
            assert!(tick.0 < 100 || CueSheet::default().with(news.clone()).is_none());
            at_a_gate = at_a_gate.with(news).unwrap();
            assert_eq!(at_a_gate, **book.sheet());
        }
    }
    assert!(at_a_gate.posted_after(CueNumber(150)).len() == 1_350 && at_a_gate.posted().len() < 1_400);
}

#[test]
fn only_the_operator_ends_an_off_air_cue_that_was_given_by_hand() {
    let holding = |log: &Log| log.book.sheet().posted().iter().filter(|it| it.ends > log.sealed).count();
    for command in [None, Some(SetCommand::Pause), Some(SetCommand::Skip), Some(SetCommand::Stop)] {
        let cues = vec![ItemCue { at: 100, lasts: 90, topic: OFF_AIR.into(), data: "".into() }];
        let (mut log, items) = (Log::default(), vec![Item { title: "".into(), ticks: 900, cues }]);
        log.command_then_run(SetCommand::Run(SetList { items }.into()), 10);
        log.give(None, draft(OFF_AIR, 0, u32::MAX)).unwrap();
        log.run(120);
        command.into_iter().for_each(|command| log.command_then_run(command, 0));
        log.run(300);
        assert_eq!(holding(&log), 1);
        log.give(None, draft(OFF_AIR, 0, 0)).unwrap();
        log.run(70);
        assert_eq!(holding(&log), 0);
    }
}

fn jump(session: u64, key: u64) -> PerformersCue {
    PerformersCue::new(SessionKey { player: PlayerId(1), id: SessionId(session) }, key, draft("jump", 0, 0))
}

#[test]
fn a_new_session_is_not_told_an_older_ones_verdict_even_after_a_restore() {
    let mut book = CueBook::default();
    book.hear_performer(Tick(0), SINGER, &jump(1, 1));
    let restored = CueBook::opening(Tick(9000), book.programme(Tick(0)));
    for mut book in [book, restored] {
        assert_eq!(book.sheet().verdict(SINGER, &jump(1, 1)), Some(Ok(CueNumber(1))));
        assert!(book.sheet().awaits_verdict(SINGER, &jump(2, 1)));
        book.hear_performer(Tick(9000), SINGER, &jump(2, 1));
        assert_eq!(book.sheet().verdict(SINGER, &jump(2, 1)), Some(Ok(book.sheet().last())));
        assert_eq!(book.sheet().verdict(SINGER, &jump(1, 1)), None);
    }
}

#[test]
fn an_older_logs_cues_share_their_keys_across_sessions_as_they_did() {
    let as_it_was = |PerformersCue { session, key, draft, .. }| {
        let entry = postcard::to_stdvec(&(session, key, draft, None::<SessionId>)).unwrap();
        postcard::from_bytes::<PerformersCue>(&entry).unwrap()
    };
    let mut book = CueBook::default();
    (100..116).for_each(|key| book.hear_performer(Tick(0), SINGER, &as_it_was(jump(1, key))));
    let awaits = [99, 115, 116].map(|key| book.sheet().awaits_verdict(SINGER, &as_it_was(jump(2, key))));
    assert_eq!(awaits, [false, false, true]);
    assert!(book.sheet().awaits_verdict(SINGER, &jump(2, 1)));
}

/// Every sequence of four calls, with each in the tick of the last or in the next.
#[test]
fn calls_in_quick_succession_leave_what_they_would_have_left_a_second_apart() {
    let list = Arc::new(two_songs());
    let calls = [
        SetCommand::Run(list.clone()),
        SetCommand::Skip,
        SetCommand::Pause,
        SetCommand::Resume,
        SetCommand::Stop,
    ];
    let [run, skip, pause, resume, stop, cue] = [0, 1, 2, 3, 4, 5];
    let song = |book: &CueBook, tick| {
        let latest = book.sheet().latest_by_topic(tick).remove("song");
        latest.filter(|it| it.ends > tick).map(|it| it.cue.says.data.clone())
    };
    let outcome = |choices: [usize; 4], gaps: [u64; 4]| {
        let mut log = Log::default();
        log.command_then_run(SetCommand::Run(list.clone()), 5);
        for (nth, (choice, gap)) in choices.into_iter().zip(gaps).enumerate() {
            match calls.get(choice) {
                Some(command) => _ = log.book.command(log.sealed, command),
                None => {
                    _ = log
                        .give(None, CueDraft { data: nth.to_string().into(), ..draft("song", 0, 900) })
                        .unwrap()
                }
            }
            log.run(gap);
        }
        let restored = CueBook::opening(log.sealed, log.followed.clone());
        [&log.book, &restored].map(|book| song(book, log.sealed + USUAL_LEAD + 5))
    };
    for number in 0..6_usize.pow(4) {
        let choices = [1, 6, 36, 216].map(|unit| number / unit % 6);
        let [expected, _] = outcome(choices, [30; 4]);
        for bits in 0..8 {
            let gaps = [bits & 1, bits >> 1 & 1, bits >> 2, 1];
            // An item that is left in the very tick in which it was reached gives no cue, and so replaces none.
            let leaves_unplayed = |(first, then): (usize, usize)| {
                [run, skip, resume].contains(&choices[first])
                    && [run, skip, pause, stop].contains(&choices[then])
                    && gaps[first..then].iter().all(|&gap| gap == 0)
            };
            let mut pairs = (0..4).flat_map(|then| (0..then).map(move |first| (first, then)));
            if ![run, cue].contains(&choices[3]) && pairs.any(leaves_unplayed) {
                continue;
            }
            assert_eq!(outcome(choices, gaps), [expected.clone(), expected.clone()], "{choices:?}, {gaps:?}");
        }
    }
}

#[test]
fn no_late_repeat_of_a_performers_cue_is_judged_again() {
    let mut book = CueBook::default();
    for key in 1..100 {
        assert!(book.sheet().awaits_verdict(SINGER, &jump(1, key)));
        book.hear_performer(Tick(0), SINGER, &jump(1, key));
        assert!((1..=key).all(|key| !book.sheet().awaits_verdict(SINGER, &jump(1, key))));
    }
    assert_eq!(book.sheet().verdict(SINGER, &jump(1, 99)), Some(Err(CueRefusal::TooOften)));
}

#[test]
fn a_set_list_runs_pauses_goes_on_from_where_it_was_and_skips() {
    let mut log = Log::default();
    log.command_then_run(SetCommand::Run(two_songs().into()), 100);
    log.command_then_run(SetCommand::Pause, 500);
    log.command_then_run(SetCommand::Pause, 500);
    assert!(log.book.sheet().set.as_ref().is_some_and(|set| set.paused && set.position == 100));
    log.command_then_run(SetCommand::Resume, 50);
    log.command_then_run(SetCommand::Skip, 400);
    let told = log.history.iter().map(|Cue { says, .. }| {
        (says.tick.0 - USUAL_LEAD - 1, &*says.topic, &*says.data, says.elapsed, says.lasts)
    });
    let expected = [
        (0, "song", "one", 0, 300),
        (100, "song", "", 0, 0),
        (1100, "song", "one", 100, 200),
        (1150, "song", "", 0, 0),
        (1150, "song", "two", 0, 300),
        (1350, "jump", "two", 0, 0),
    ];
    assert_eq!(Vec::from_iter(told), expected);
    assert_eq!(log.book.sheet().set, None);
    assert_eq!(log.book.command(log.sealed, &SetCommand::Skip), Err(BadSetList::NoneRuns));
}

#[test]
fn a_bad_set_list_leaves_the_one_that_runs_alone() {
    let mut log = Log::default();
    log.command_then_run(SetCommand::Run(two_songs().into()), 100);
    let (mut bad, before) = (two_songs(), log.book.sheet().clone());
    bad.items[1].cues[1].at = 300;
    assert_eq!(log.book.command(log.sealed, &SetCommand::Run(bad.into())), Err(BadSetList::Timing(2)));
    assert_eq!(*log.book.sheet(), before);
}

/// All that holds or is to come, with its tick counted from `origin`.
fn ahead(log: &Log, origin: Tick) -> Vec<(i64, u32, u32, String, Option<BodyId>, ListPlace)> {
    let open = log.book.sheet().posted().iter().filter(|posted| posted.ends > log.sealed);
    let describe = |Posted { cue: Cue { by, says, .. }, place, .. }: &Posted| {
        let text = format!("{} {}", says.topic, says.data);
        (says.tick.0 as i64 - origin.0 as i64, says.lasts, says.elapsed, text, *by, *place)
    };
    open.map(describe).collect()
}

#[test]
fn a_generation_that_ends_in_any_tick_hands_on_a_show_that_goes_on_as_it_would_have() {
    let play_to = |last: u64| {
        let mut log = Log::default();
        for tick in 0..last {
            match tick {
                3 => _ = log.give(Some(SINGER), draft("lights", 0, u32::MAX)).unwrap(),
                5 => _ = log.give(None, draft("lights", 500, 100)).unwrap(),
                10 | 470 => log.command_then_run(SetCommand::Run(two_songs().into()), 0),
                100 => log.command_then_run(SetCommand::Pause, 0),
                150 => log.command_then_run(SetCommand::Resume, 0),
                400 => log.command_then_run(SetCommand::Skip, 0),
                560 => log.command_then_run(SetCommand::Stop, 0),
                _ => {}
            }
            log.run(1);
        }
        log
    };
    let opening = Tick(9000);
    for last in (0..600).step_by(7).chain([11, 101, 151, 261, 360, 361, 401, 471]) {
        let mut old = play_to(last);
        let open = |programme: Programme| {
            let followed = programme.moved_to(opening);
            let book = CueBook::opening(opening, followed.clone());
            Log { book, sealed: opening, followed, history: Vec::new() }
        };
        let mut heirs = [open(old.followed.clone()), open(old.book.programme(old.sealed))];
        for _ in 0..8 {
            let place = |log: &Log| log.book.sheet().set.as_ref().map(|set| (set.item, set.paused));
            for heir in &mut heirs {
                assert_eq!(ahead(heir, opening), ahead(&old, Tick(last)), "after tick {last}");
                assert_eq!(place(heir), place(&old), "after tick {last}");
                let again = Log {
                    book: CueBook::opening(heir.sealed, heir.followed.clone()),
                    sealed: heir.sealed,
                    ..Log::default()
                };
                assert_eq!(ahead(&again, opening), ahead(heir, opening), "a second time, after tick {last}");
                heir.run(70);
            }
            old.run(70);
        }
    }
}

/// What a client that stays open is told of the sheet, as its gate would send it.
fn tell(session: &mut Session, log: &Log, told: &mut Vec<Cue>) {
    let sheet = log.book.sheet();
    let (cues, places) = sheet.posted().iter().map(|it| (it.cue.clone(), it.place)).unzip();
    let mut packet = Vec::new();
    Down::Cue(CueDown::Cues { after: CueNumber(0), through: sheet.last(), cues, places })
        .encode(Seat(0), &mut packet);
    let heed = |event| told.extend(if let Event::Cue(cue) = event { Some(cue) } else { None });
    session.receive(ENTERED_BY, &packet, heed).unwrap();
}

fn welcomed() -> Session {
    let (mut session, mut now) = (Session::new("", SessionId(1)), Duration::ZERO);
    session.connected(now);
    let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
    let (player, since, last_input) = (PlayerId(1), Tick(1), Default::default());
    while !session.has_entered() {
        let (mut said, mut replies, time) = (Vec::new(), Vec::new(), Time(0) + now);
        session.transmit(now, Seat(0), &mut said);
        for message in envelopes(&said).flatten().flat_map(Up::decode) {
            let reply = match message {
                Up::Ping { echo } => Down::Pong(Pong { echo, received: time, sent: time, terms }),
                _ => Down::Welcome(Welcome {
                    attempt: 1,
                    player,
                    body: SINGER,
                    since,
                    last_input,
                    terms,
                    cluster: 1,
                    world: 1,
                }),
            };
            reply.encode(Seat(0), &mut replies);
        }
        session.receive(now, &replies, drop).unwrap();
        now += Duration::from_millis(100);
        assert!(now < ENTERED_BY);
    }
    session
}

/// History does not say what the lost cluster gave after its end, or under which numbers.
#[test]
fn a_set_lists_cue_that_was_given_after_history_ends_is_told_once() {
    let opening = Tick(9000);
    let lost_commands = [None, Some(SetCommand::Pause), Some(SetCommand::Skip), Some(SetCommand::Stop)];
    for (ends, lost_command) in
        [100, 200, 201, 290].into_iter().flat_map(|it| lost_commands.clone().map(|command| (it, command)))
    {
        let (mut lost, mut session, mut told) = (Log::default(), welcomed(), Vec::new());
        lost.command_then_run(SetCommand::Run(two_songs().into()), ends);
        let book = CueBook::opening(opening, lost.followed.clone());
        let mut heir = Log { book, sealed: opening, ..Log::default() };
        lost.give(Some(SINGER), draft("lights", 0, 0)).unwrap();
        lost_command.iter().for_each(|command| lost.command_then_run(command.clone(), 0));
        for (log, ticks) in [(&mut lost, 150), (&mut heir, 600)] {
            log.run(ticks);
            tell(&mut session, log, &mut told);
        }
        heir.command_then_run(SetCommand::Run(two_songs().into()), 600);
        tell(&mut session, &heir, &mut told);
        // Once in each of the two runs.
        for cue in two_songs().items.iter().flat_map(|item| &item.cues) {
            let is_it = |it: &&Cue| (&it.says.topic, &it.says.data) == (&cue.topic, &cue.data);
            let times = told.iter().filter(is_it).count();
            assert_eq!(times, 2, "it is told {times} times: {cue:?}, after {ends} and {lost_command:?}");
        }
    }
}

#[test]
fn no_performer_can_replace_a_cue_on_one_of_the_operators_own_topics() {
    let (mut log, notice) =
        (Log::default(), CueDraft { topic: "operator.notice".into(), ..CueDraft::default() });
    assert!(log.give(None, notice.clone()).is_ok());
    assert_eq!(log.give(Some(SINGER), notice.clone()), Err(CueRefusal::NotAllowed));
    log.book.precedes_format_6 = true;
    assert!(log.give(Some(SINGER), notice).is_ok(), "an old entry keeps its effect");
}

#[test]
fn a_skip_that_names_an_item_ends_no_other() {
    let (mut log, item) = (Log::default(), Item { title: "a".into(), ticks: 30, cues: Vec::new() });
    log.book.command(log.sealed, &SetCommand::Run(SetList { items: vec![item; 4] }.into())).unwrap();
    log.run(30);
    let skipped = [0, 1, 1].map(|item| log.book.command(log.sealed, &SetCommand::SkipItem(item)));
    assert_eq!(skipped, [Err(BadSetList::OtherItem), Ok(()), Err(BadSetList::OtherItem)]);
    assert_eq!(log.book.sheet().set.as_ref().unwrap().item, 2);
}

#[test]
fn a_second_set_list_is_refused_while_one_runs_or_is_paused_and_changes_nothing() {
    let (mut log, start) = (Log::default(), SetCommand::Start(two_songs().into()));
    for command in [start.clone(), SetCommand::Pause] {
        log.command_then_run(command, 100);
        let before = log.book.programme(log.sealed);
        assert_eq!(log.book.command(log.sealed, &start), Err(BadSetList::OneRuns));
        assert_eq!((log.book.programme(log.sealed), log.book.set_change()), (before, None));
    }
    log.command_then_run(SetCommand::Stop, 1);
    log.command_then_run(start, 1);
    let restored = CueBook::opening(Tick(9000), log.followed);
    assert!(restored.runs(&two_songs()), "history lacks the list");
}

#[test]
fn a_set_list_keeps_time_though_the_last_sealed_ticks_are_left_out_of_its_generation() {
    let (mut log, mut compared, mut programmes) = (Log::default(), 0, Vec::new());
    // The second item begins with no cue, so those ticks may span its start.
    let mut list = two_songs();
    list.items[1].cues.remove(0);
    log.command_then_run(SetCommand::Run(list.into()), 1);
    for _ in 0..550 {
        log.run(1);
        programmes.push((log.book.programme(log.sealed), log.history.len() + log.book.unrecorded().len()));
    }
    for (ticks, last) in programmes.windows(4).zip((2..).map(Tick)).filter(|(it, _)| it[0].1 == it[3].1) {
        let mut longer = ticks[3].0.clone();
        longer.end_with(last);
        let [ours, exact] = [longer, ticks[0].0.clone()].map(|it| CueBook::opening(Tick(900), it));
        assert_eq!((&ours.runner, ours.unrecorded()), (&exact.runner, exact.unrecorded()), "after {last}");
        compared += 1;
    }
    assert!(compared > 500);
}
