use quayside_wire::{Code, CrowdEncoder, Member, Passage, Record, View};
use quayside_world::{BodyId, Tick};

use super::*;

/// A showing, in tick 30, of so many bodies.
fn slice_of(bodies: u32) -> Slice {
    let view = |nth| View { body: BodyId(30 * nth), x: 1_000, y: 1_000, ..View::default() };
    let everyone = Vec::from_iter((1..=bodies).map(|nth| Record::new(view(nth))));
    let mut encoder = CrowdEncoder::default();
    let coded = (0..=90).map(|tick| encoder.encode(Tick(tick), everyone.iter())).last().flatten().unwrap();
    let mut slice = Slice::decode(Tick(90), &coded.bytes(Code::Key), None).unwrap();
    slice.tick = Tick(30);
    slice
}

fn later(slice: &Slice, ticks: u64, members: &[Member]) -> Slice {
    let mut later = slice.clone();
    (later.tick, later.members) = (slice.tick + ticks, members.to_vec());
    later
}

/// With the first member of each placed by the fine layer, if `is_fine`.
fn crowd_of(slices: impl IntoIterator<Item = Slice>, is_fine: bool) -> WholeCrowd {
    let mut crowd = WholeCrowd::default();
    for slice in slices {
        let held = &mut crowd.traces[FarView::slice_of_tick(slice.tick)];
        let mut trace = Trace::new(slice, held.as_ref());
        trace.refine(Vec::from_iter(is_fine.then_some((0, Fine(0)))));
        crowd.drawing.add(held.insert(trace).showing.clone());
    }
    crowd
}

fn east(crowd: &WholeCrowd, member: Member, tick: f64) -> f32 {
    crowd.at(tick).find(|it| it.body == member.view.body).unwrap().metres[0]
}

#[test]
fn a_slice_that_is_given_up_is_not_guessed_at_for_long_but_a_stream_that_stops_stays() {
    let everyone =
        Vec::from_iter((1..=30).map(|id| Record::new(View { body: BodyId(id), ..View::default() })));
    let (mut encoder, mut crowd) = (CrowdEncoder::default(), WholeCrowd::default());
    for tick in (1..=155).map(Tick) {
        if let Some(coded) = encoder.encode(tick, everyone.iter()).filter(|_| tick != Tick(150)) {
            let slice = Slice::decode(tick, &coded.bytes(Code::Key), None).unwrap();
            crowd.drawing.add(Trace::new(slice, None).showing);
        }
    }
    assert_eq!([139.0, 140.0, 250.0].map(|tick| crowd.at(tick).count()), [30, 29, 29]);
}

#[test]
fn a_newcomer_and_a_leaver_are_drawn_on_the_way_that_the_notes_give_and_only_while_they_may_have_been_there()
{
    let slice = slice_of(2);
    let [leaver, newcomer] = slice.members[..] else { panic!() };
    let passage = |member: Member| vec![Passage { body: member.view.body, thirds: 1, way: [2, 0] }];
    let mut next = later(&slice, 30, &[newcomer]);
    (next.notes.leavers, next.notes.newcomers) = (passage(leaver), passage(newcomer));
    let crowd = crowd_of([later(&slice, 0, &[leaver]), next], false);

    assert!((east(&crowd, leaver, 40.0) - east(&crowd, leaver, 30.0) - 0.5).abs() < 0.005);
    assert!((east(&crowd, newcomer, 60.0) - east(&crowd, newcomer, 50.0) - 0.5).abs() < 0.005);
    assert_eq!([39.0, 40.0, 49.0, 50.0].map(|tick| crowd.at(tick).count()), [1, 2, 2, 1]);
}

#[test]
fn one_who_turns_is_drawn_on_a_curve_once_the_fine_layer_has_placed_them() {
    let slice = slice_of(1);
    let first = slice.members[0];
    // Out by four cells, and back.
    let showings = [(0, 0), (30, 4), (60, 0)].map(|(ticks, cells)| {
        let cell = [first.view.cell[0] + cells, first.view.cell[1]];
        later(&slice, ticks, &[Member { view: FarView { cell, ..first.view }, ..first }])
    });
    let crowd = crowd_of(showings, true);

    let cells = |tick| (east(&crowd, first, tick) - east(&crowd, first, 30.0)) / slice.level.metres();
    assert_eq!(
        [45.0, 60.0, 75.0, 90.0].map(|tick| (100.0 * cells(tick)).round()),
        [200.0, 400.0, 250.0, 0.0]
    );
}
