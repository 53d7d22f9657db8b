mod screen;

use std::collections::BTreeSet;

use quayside_cluster::cues::CueBook;
use quayside_cluster::protocol::calls::{Action, CallId, CallRecord, OFF_AIR};
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_wire::broadcast::{Aliases, Clip};
use quayside_wire::{Cue, CueDraft, CueNumber, Numbering, Profile, Schedule, Time};
use quayside_world::scenes::quantile;
use quayside_world::{BodyId, Digest, Input, InputNumber, Intent, Place, PlayerRole, Stance, Tick, Venue};

use self::screen::Screen;
use super::{Bill, Breaks, Camera, REEL_TICKS, Take, WrongState};
use crate::Replayer;

const SINGER: BodyId = BodyId(1);
const LAST: Tick = Tick(1800);

fn numbering() -> Numbering {
    Numbering::new(b"secret", [])
}

/// 200 come in one by one and walk about, and have all left by tick 1,200.
fn log_of(tick: Tick) -> (TickEvents, Vec<Input>) {
    let mut events =
        TickEvents { tick, numbering: (tick == Tick(1)).then(numbering), ..TickEvents::default() };
    let nth = tick.0 as u32;
    if nth.is_multiple_of(4) && nth <= 800 {
        let body = BodyId(nth / 4);
        let (role, name) =
            if body == SINGER { (PlayerRole::Performer, "Nina") } else { (PlayerRole::Fan, "PRIVATE") };
        let place = Place::from_metres(60.0 + f64::from(body.0 % 40), 100.0);
        events.joins.push(Join { body, place, elevation: 0, lot: LotId(0), role });
        let profile = Profile { login: "PRIVATE".parse().ok(), ..Profile::new(role, name, name).unwrap() };
        events.profiles.push((body, profile));
    }
    events.leaves.extend((1001..=1200).contains(&nth).then(|| (BodyId(1201 - nth), LotId(0))));
    let cue = |topic: &str, data: &str, ahead, lasts| Cue {
        number: CueNumber(tick.0),
        by: (topic == "song").then_some(SINGER),
        says: CueDraft { tick: tick + ahead, lasts, elapsed: 0, topic: topic.into(), data: data.into() },
    };
    events.cues.extend(match nth {
        10 => Some(cue("song", "one", 60, 9_000)),
        11 => Some(cue("song", "two", 689, 9_000)),
        12 => Some(cue("shout-out", "PRIVATE", 60, 9_000)),
        13 => Some(cue("operator.off-air", "", 932, 30)),
        14 => Some(cue("lights", "PRIVATE", 936, 5)),
        _ => None,
    });
    let input = |body| Input {
        body: BodyId(body),
        number: InputNumber(nth),
        intent: Intent::new(Stance::Walk, (body * 7 + nth) as u8, 65),
    };
    (
        events,
        (1..=200)
            .filter(|body| 4 * body < nth && nth < 1000 && (body + nth).is_multiple_of(20))
            .map(input)
            .collect(),
    )
}

fn opening() -> Replayer {
    Replayer::new(&FullCheckpoint {
        checkpoint: Checkpoint::opening(Venue::plaza()).into(),
        lots: Vec::new(),
    })
}

fn camera_at(start: Tick, rolls_after: Tick) -> Camera {
    let (mut replayer, mut bill) = (opening(), Bill::default());
    for (events, inputs) in Tick(1).through(start).map(log_of) {
        replayer.step(&events, &inputs).unwrap();
        bill.follow(&events);
    }
    Camera::new(replayer, bill, ["song".into(), "lights".into()].into(), rolls_after)
}

fn step_to(camera: &mut Camera, last: Tick) {
    camera
        .tick()
        .next()
        .through(last)
        .map(log_of)
        .for_each(|(events, inputs)| camera.step(&events, &inputs).unwrap());
}

fn takes_of(mut camera: Camera) -> Vec<Take> {
    step_to(&mut camera, LAST);
    camera.confirm(LAST, camera.digest()).unwrap();
    std::iter::from_fn(|| camera.poll_take()).collect()
}

fn files() -> Vec<Vec<u8>> {
    takes_of(camera_at(Tick(0), Tick(0))).into_iter().filter_map(|take| Some(take.files?.0)).collect()
}

#[test]
fn a_camera_that_starts_at_any_checkpoint_makes_the_same_files() {
    let all = takes_of(camera_at(Tick(0), Tick(0)));
    for start in [0, 300, 600, 900, 1200].map(Tick) {
        let later = takes_of(camera_at(start, start + REEL_TICKS));
        assert_eq!(later[0].last, start + REEL_TICKS + Clip::TICKS);
        assert!(all.ends_with(&later), "from tick {start}");
    }
}

#[test]
fn a_viewer_who_starts_at_any_reel_sees_everyone_where_they_are() {
    let (files, aliases, mut replayer) = (files(), Aliases::new(&numbering()), opening());
    let (mut screen, mut errors) = (Screen::default(), Vec::new());
    files[10..31].iter().for_each(|file| _ = screen.play(file));
    for (events, inputs) in Tick(1).through(Tick(900)).map(log_of) {
        replayer.step(&events, &inputs).unwrap();
        if events.tick > Tick(300) {
            errors.extend(screen.errors(events.tick, replayer.world().bodies(), &aliases));
        }
    }
    assert!(errors.len() > 80_000 && quantile(errors.into_iter().map(f64::from), 0.99) < 0.45);
}

#[test]
fn an_empty_venue_and_one_that_is_off_air_have_no_clips_and_the_next_one_stands_alone() {
    let files = files();
    let seconds = Vec::from_iter(files.iter().map(|file| Clip::decode(file).unwrap().last.0 / 30));
    assert_eq!(seconds, Vec::from_iter((1..=31).chain(34..=50)));
    assert_eq!(Screen::default().play(&files[31]).showings.len(), 30);
}

#[test]
fn no_file_has_a_fans_name_or_look_or_a_bodys_number_or_a_cue_that_is_not_for_it() {
    let (files, aliases) = (files(), Aliases::new(&numbering()));
    assert!(files.iter().all(|file| !file.windows(7).any(|bytes| bytes == b"PRIVATE")));
    let clip = Clip::decode(&files[5]).unwrap();
    let singer = [clip.performers[0].body, clip.stage[0].1[0].body(), clip.cues[0].by.unwrap()];
    assert_eq!((singer, &*clip.performers[0].name), ([aliases.of(SINGER); 3], "Nina"));

    let elsewhere = Aliases::new(&Numbering::new(b"another secret", []));
    let bodies = (1..=600_000).map(BodyId);
    let kept = bodies.clone().filter(|&it| [it, elsewhere.of(it)].contains(&aliases.of(it)));
    let all = BTreeSet::from_iter(bodies.map(|it| aliases.of(it)));
    assert!(kept.count() < 20 && all.len() == 600_000 && !all.contains(&BodyId(0)));
}

#[test]
fn a_cue_is_in_every_clip_from_a_reel_before_it_until_it_is_replaced() {
    let clips = Vec::from_iter(files().iter().map(|file| Clip::decode(file).unwrap()));
    let span = |data: &str| {
        let mut lasts =
            clips.iter().filter(|clip| clip.cues.iter().any(|it| &*it.says.data == data)).map(|it| it.last.0);
        (lasts.next().unwrap(), lasts.next_back().unwrap())
    };
    assert_eq!([span("one"), span("two")], [(30, 720), (420, 1500)]);
}

#[test]
fn nothing_is_given_out_until_the_cluster_has_announced_the_same_state() {
    let mut camera = camera_at(Tick(0), Tick(0));
    step_to(&mut camera, Tick(60));
    let digest = camera.digest();
    step_to(&mut camera, Tick(100));
    assert_eq!(camera.confirm(Tick(90), Digest::default()), Err(WrongState::Differs(Tick(90))));
    assert_eq!(camera.poll_take(), None);
    camera.confirm(Tick(60), digest).unwrap();
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| camera.poll_take()).map(|it| it.last.0)), [30, 60]);
}

#[test]
fn a_time_in_which_the_log_has_it_switched_off_has_no_clips_unless_they_are_asked_for() {
    let [without, with] = [Breaks::LeftOut, Breaks::Filmed].map(|breaks| {
        let mut camera = camera_at(Tick(0), Tick(0)).with_breaks(breaks);
        for (events, inputs) in Tick(1).through(Tick(400)).map(log_of) {
            let off_air =
                [(Tick(120), true), (Tick(310), false)].iter().find(|it| it.0 == events.tick).map(|it| it.1);
            camera.step(&TickEvents { off_air, ..events }, &inputs).unwrap();
            camera.confirm(camera.tick(), camera.digest()).unwrap();
        }
        Vec::from_iter(takes_of(camera).into_iter().filter_map(|take| Some(take.files?.0)))
    });
    assert!(with == files() && without == [&with[..3], &with[20..]].concat());
}

/// A cluster that starts with a new file plays on before any archive can tell the log of it.
#[test]
fn a_break_or_a_move_to_another_place_reaches_back_to_the_last_checkpoint_that_was_kept_before_it() {
    for is_off in [true, false] {
        let mut camera = camera_at(Tick(0), Tick(0));
        step_to(&mut camera, Tick(60));
        camera.confirm(Tick(60), camera.digest()).unwrap();
        step_to(&mut camera, Tick(180));
        let ((events, inputs), announced) = (log_of(Tick(181)), vec![(Tick(180), camera.digest())]);
        camera.step(&TickEvents { off_air: Some(is_off), announced, ..events }, &inputs).unwrap();
        for take in &takes_of(camera)[..11] {
            let is_private = take.last > Tick(60) && (is_off || take.last <= Tick(REEL_TICKS));
            assert_eq!([take.is_in_a_break, take.files.is_none()], [is_private; 2], "tick {}", take.last);
        }
    }
}

/// The seconds, of the first ten, that have clips. Each cue is a tick that logs it, and its draft's `tick` and `lasts`.
fn seconds_on_air(given: &[(u64, u64, u32)]) -> Vec<u64> {
    let (mut camera, mut book) = (camera_at(Tick(0), Tick(0)), CueBook::default());
    for (mut events, inputs) in Tick(1).through(Tick(300)).map(log_of) {
        let tick = events.tick;
        (events.cues, events.schedule) =
            (Vec::new(), (tick.0 == 1).then_some(Schedule { tick, starts: Time(0) }));
        for &(_, starts, lasts) in given.iter().filter(|it| it.0 == tick.0) {
            let draft = CueDraft { tick: Tick(starts), lasts, topic: OFF_AIR.into(), ..CueDraft::default() };
            let number = book.give(tick - 1, None, &draft).unwrap();
            events.cues = book.unrecorded().into();
            let (id, action, cue) = (CallId(0), Action::Cue(draft), Some((number, events.cues[0].says.tick)));
            let (by, body, name, refused, login) = Default::default();
            let call = CallRecord { id, tick, by, action, body, name, cue, refused, login };
            events.calls.push(call);
        }
        book.seal(&events);
        camera.step(&events, &inputs).unwrap();
    }
    camera.confirm(camera.tick(), camera.digest()).unwrap();
    std::iter::from_fn(|| camera.poll_take())
        .filter(|it| it.files.is_some())
        .map(|it| it.last.0 / 30)
        .collect()
}

#[test]
fn no_clip_has_the_tick_in_which_the_show_was_called_off_air_or_a_later_one() {
    assert_eq!(seconds_on_air(&[(60, 0, u32::MAX)]), [1]);
    assert_eq!(seconds_on_air(&[(61, 0, u32::MAX), (170, 0, 0)]), [1, 2, 9, 10]);
    // The call to go back on air has yet to take effect.
    assert_eq!(seconds_on_air(&[(61, 0, u32::MAX), (170, 0, 0), (180, 0, u32::MAX)]), [1, 2]);
}

#[test]
fn an_off_air_cue_that_names_its_tick_cuts_nothing_before_that() {
    assert_eq!(seconds_on_air(&[(61, 121, u32::MAX)]), [1, 2, 3, 4]);
}

#[test]
fn a_generation_that_opens_before_an_off_air_cue_has_started_opens_off_air() {
    let order = CueDraft { lasts: u32::MAX, topic: OFF_AIR.into(), ..CueDraft::default() };
    let (bill, _) = opened_with(&order);
    assert!(Tick(1).through(Tick(300)).all(|tick| bill.hides(tick, tick)));
}

/// The bill of a generation that has opened with an operator's cue, and that cue. As in a cluster, the first ticks have no cues, and
/// the first that a leader seals repeats it.
fn opened_with(order: &CueDraft) -> (Bill, CueNumber) {
    let mut book = CueBook::default();
    let number = book.give(Tick(0), None, order).unwrap();
    let mut bill = Bill::new(Default::default(), book.sheet().posted(), None).opening_after(Tick(0));
    for tick in Tick(1).through(Tick(HORIZON + 1)) {
        let cues = if tick.0 > HORIZON { book.unrecorded().to_vec() } else { Vec::new() };
        let schedule = (tick.0 == 1).then_some(Schedule { tick, starts: Time(0) });
        bill.follow(&TickEvents { tick, cues, schedule, ..TickEvents::default() });
    }
    assert_eq!(bill.cues().count(), 1);
    (bill, number)
}

#[test]
fn a_break_that_was_planned_earlier_does_not_end_an_order_to_go_off_air() {
    assert_eq!(seconds_on_air(&[(10, 180, 30), (61, 0, u32::MAX)]), [1, 2]);
}

#[test]
fn a_set_list_does_not_end_the_operators_off_air_cue_even_in_a_later_generation() {
    let says =
        |tick, lasts| CueDraft { tick: Tick(tick), lasts, topic: OFF_AIR.into(), ..CueDraft::default() };
    for lasts in [0, 90] {
        let (mut bill, number) = opened_with(&says(100, u32::MAX));
        let listed = Cue { number: CueNumber(number.0 + 1), by: None, says: says(300, lasts) };
        bill.follow(&TickEvents { tick: Tick(237), cues: vec![listed], ..TickEvents::default() });
        assert!(bill.hides(Tick(1000), Tick(1030)));
    }
}
