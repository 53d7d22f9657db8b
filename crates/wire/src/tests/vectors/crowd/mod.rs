//! A small crowd that does everything which the whole crowd's code can say, and the vectors of one of its slices.

use quayside_world::{BodyId, Tick};
use serde_json::{Value, json};

use super::{hex, wide};
use crate::{
    Bend, Code, CodedTick, CrowdEncoder, CrowdLimits, CrowdWriter, District, Down, Fragment, Held, Level,
    Member, Passage, Record, Seat, Size, Slice, View, envelopes,
};

const FIRST: u64 = 9_000;

/// Bodies walk, turn, stand, sway in a dense knot, jump, surf and wave. Some come, some go, one is moved across the venue, and some are small for a while.
fn everyone(tick: u64) -> Vec<Record> {
    let time = (tick + 100 - FIRST) as u32;
    let view = |nth: u32| {
        let (body, speed) = (BodyId(30 * nth * (1 + nth / 10 * 7)), nth % 4 * 5);
        let x = 9_000 + 40 * nth + speed * time + if nth == 3 && time > 200 { 20_000 } else { 0 };
        let y = 3_000 + 90 * (nth % 5) + speed * time.abs_diff(170) / 2;
        let (x, y) = if nth < 14 { (x, y) } else { (9_100 + 23 * nth + (time * nth) % 90, 2_700 + 17 * nth) };
        let (jumps, surfs) = (nth.is_multiple_of(3) && (time + 5 * nth) % 47 < 13, nth == 7 && time > 150);
        let emote = if nth % 5 == 1 { (time + nth) / 45 % 3 } else { 0 };
        let pose = (u32::from(surfs) | u32::from(jumps) << 1 | u32::from(nth == 2) << 3 | emote << 4) as u8;
        View {
            body,
            x,
            y,
            z: if surfs { 85 } else { 160 * u16::from(nth == 8) },
            facing: (nth * 37 + time) as u8,
            pose,
        }
    };
    let is_in = |nth: &u32| match nth {
        5 => time <= 170,
        11 => time >= 150,
        27 => time >= 352,
        28 => (340..=365).contains(&time),
        _ => true,
    };
    let size = |nth: u32| if nth % 9 == 2 { Size((time * nth / 300).min(8) as u8) } else { Size::GROWN };
    (1..29).filter(is_in).map(|nth| Record::new(view(nth)).with_size(size(nth))).collect()
}

/// Slice 0, whose fourth showing is never made, and whose cells grow and shrink.
fn showings() -> Vec<CodedTick> {
    let mut encoder = CrowdEncoder::within(CrowdLimits { delta_bytes: 11, ..CrowdLimits::default() });
    let ticks = (FIRST - 30..=FIRST + 300).filter(|&tick| tick != FIRST + 80);
    let pieces = ticks.filter_map(|tick| encoder.encode(Tick(tick), everyone(tick).iter()));
    let showings = Vec::from_iter(pieces.filter(|pieces| pieces.tick().0 % 30 == 0));
    assert!(showings.iter().any(|coded| coded.fine.level() > Level::USUAL));
    showings
}

/// The same slice later on, from an encoder whose cells stay large: a key and a delta.
fn coarse_showings() -> Vec<CodedTick> {
    let mut encoder = CrowdEncoder::within(CrowdLimits { delta_bytes: 5, ..CrowdLimits::default() });
    let pieces = (FIRST + 300..=FIRST + 390).filter_map(|it| encoder.encode(Tick(it), everyone(it).iter()));
    let showings = Vec::from_iter(pieces.filter(|pieces| pieces.tick().0 % 30 == 0));
    let levels = Vec::from_iter(showings.iter().map(|coded| coded.fine.level()));
    assert!(matches!(levels[..], [key, delta] if key == delta && delta > Level::USUAL), "{levels:?}");
    showings
}

fn passages(all: &[Passage]) -> Value {
    all.iter().map(|it| json!({ "body": it.body, "thirds": it.thirds, "way": it.way })).collect()
}

pub fn vectors() -> Value {
    let mut held = None;
    let vector = |coded: CodedTick| {
        let (tick, pieces) = (coded.tick(), &coded);
        let both = [Code::Key, Code::Usual].map(|code| pieces.bytes(code));
        let [key, delta] = both.each_ref().map(|piece| &**piece);
        let slice = Slice::decode(tick, if delta.is_empty() { key } else { delta }, held.as_ref()).unwrap();
        assert_eq!(Slice::decode(tick, key, None).unwrap().checksum(), slice.checksum());
        let mut packet = Vec::new();
        let disc = pieces.fine.disc([9_600, 3_200], 4);
        let radius = CrowdWriter::new(Seat(0), 0, Default::default(), tick, 1_000, &mut packet).fine(
            pieces,
            District::WHOLE,
            disc,
            usize::MAX,
        );
        assert_eq!(radius, Some(4));
        let fine = Down::crowd(envelopes(&packet).next().unwrap().unwrap())
            .unwrap()
            .fragments()
            .next()
            .unwrap()
            .bytes;
        let (disc, bytes) = Fragment::read_fine(fine, &slice).unwrap();
        let fines = disc.decode(&slice, bytes).unwrap();
        let fines: Value =
            fines.map(|(at, fine)| json!({ "body": slice.members[at].view.body, "byte": fine.0 })).collect();
        let members = slice.members.iter().map(|it| {
            let view = it.view;
            let corner = slice.level.corner(view.body, view.cell);
            json!({
                "body": view.body, "cell": view.cell, "height": view.height, "pose": view.pose, "onset": view.onset,
                "moves": it.moves, "corner": corner,
            })
        });
        let notes = Slice::decode(tick, key, None).unwrap().notes;
        let sizes = Vec::from_iter((0..slice.members.len()).map(|nth| notes.size_of(nth).eighths()));
        let vector = json!({
            "sizes": sizes, "bends_hex": hex(&coded.bends(District::WHOLE)),
            "bends": Bend::decode(&coded.bends(District::WHOLE), &slice).map(|all| Vec::from_iter(all.iter().map(|it| it.0))),
            "newcomers": passages(&notes.newcomers), "leavers": passages(&notes.leavers),
            "tick": wide(tick.0), "key_hex": hex(key), "delta_hex": hex(delta), "fine_hex": hex(fine),
            "side": slice.level.0, "members": members.collect::<Value>(), "fines": fines,
        });
        held = Some(slice);
        vector
    };
    showings().into_iter().chain(coarse_showings()).map(vector).collect()
}

/// The tick, the key and the delta of each showing of a district, for one who walks east.
fn district_pieces() -> Vec<(Tick, [Vec<u8>; 2])> {
    let (mut encoder, mut held) =
        (CrowdEncoder::within(CrowdLimits { delta_bytes: 11, members: 20, ..CrowdLimits::default() }), None);
    let showings = (FIRST - 30..=FIRST + 300).filter_map(|it| encoder.encode(Tick(it), everyone(it).iter()));
    let pieces = |coded: CodedTick| {
        let at = [8_000 + 20 * (coded.tick().0 - FIRST) as u32, 3_000];
        let district = coded.district_for(Some(at), District::WHOLE);
        let [key, delta] = [None, held].map(|held| coded.code_from(held, district));
        held = Some(delta.1);
        (
            coded.tick(),
            [
                coded.bytes(key.0).to_vec(),
                if delta.0.is_key() { Vec::new() } else { coded.bytes(delta.0).to_vec() },
            ],
        )
    };
    showings.filter(|coded| coded.tick().0 % 30 == 0).map(pieces).collect()
}

pub fn district_vectors() -> Value {
    let mut held = None;
    let vector = |(tick, [key, delta]): (Tick, [Vec<u8>; 2])| {
        let slice = Slice::decode(tick, if delta.is_empty() { &key } else { &delta }, held.as_ref()).unwrap();
        assert_eq!(Slice::decode(tick, &key, None).unwrap(), slice);
        let members = slice.members.iter().map(|&Member { view, moves }| {
            json!([view.body, view.cell, view.height, view.pose, view.onset, moves]).to_string()
        });
        let vector = json!({
            "tick": wide(tick.0), "key_hex": hex(&key), "delta_hex": hex(&delta), "side": slice.level.0,
            "district": slice.district.0, "members": members.collect::<Value>(),
        });
        held = Some(slice);
        vector
    };
    district_pieces().into_iter().map(vector).collect()
}

#[test]
fn a_piece_with_any_bit_changed_or_cut_short_is_refused_or_means_the_same() {
    let (mut held, mut refused) = (None, 0);
    let views = |slice: Slice| (Vec::from_iter(slice.members.iter().map(|member| member.view)), slice.notes);
    let pieces =
        |coded: CodedTick| (coded.tick(), [Code::Key, Code::Usual].map(|code| coded.bytes(code).to_vec()));
    for (tick, both) in showings().into_iter().map(pieces).chain(district_pieces()) {
        let [key, delta] = both.each_ref().map(Vec::as_slice);
        let truth = Slice::decode(tick, if delta.is_empty() { key } else { delta }, held.as_ref()).unwrap();
        for piece in [key, delta] {
            let flipped = |bit: usize| {
                Vec::from_iter(
                    piece.iter().zip(0..).map(|(byte, at)| byte ^ u8::from(at == bit / 8) << (bit % 8)),
                )
            };
            for damaged in
                (0..8 * piece.len()).map(flipped).chain((0..piece.len()).map(|end| piece[..end].to_vec()))
            {
                match Slice::decode(tick, &damaged, held.as_ref()) {
                    Ok(slice) => assert_eq!(views(slice), views(truth.clone())),
                    Err(_) => refused += 1,
                }
            }
        }
        held = Some(truth);
    }
    assert!(refused > 3_000, "{refused}");
}

#[test]
fn whichever_showings_a_player_misses_they_decode_the_rest_and_soon_need_only_the_usual_delta() {
    let showings = showings();
    for missed in 0..1u32 << showings.len() {
        let (mut held, mut slice, mut in_a_row): (Option<Held>, Option<Slice>, _) = (None, None, 0);
        for (nth, coded) in showings.iter().enumerate() {
            in_a_row = if missed >> nth & 1 == 1 { 0 } else { in_a_row + 1 };
            if in_a_row == 0 {
                continue;
            }
            let (code, next) = coded.code_from(held, District::WHOLE);
            assert!(in_a_row < 5 || code == Code::Usual, "{missed:b} at {nth}: {code:?}");
            let decoded = Slice::decode(coded.tick(), &coded.bytes(code), slice.as_ref());
            (held, slice) =
                (Some(next), Some(decoded.unwrap_or_else(|_| panic!("{missed:b} at {nth}: {code:?}"))));
        }
    }
}

#[test]
fn a_player_from_another_gate_needs_no_key_from_an_encoder_that_has_just_started() {
    let showings = showings();
    let next = |held: Option<Slice>, coded: &CodedTick| {
        let code = if held.is_some() { Code::Usual } else { Code::Key };
        Slice::decode(coded.tick(), &coded.bytes(code), held.as_ref()).ok()
    };
    let held = showings[..7].iter().fold(None, next).unwrap();
    for first in [0, 30, 60].map(|ago| held.tick.0 - 20 - ago) {
        let mut encoder = CrowdEncoder::default();
        let ticks = first..=held.tick.0 + 30;
        let coded =
            ticks.filter_map(|tick| encoder.encode(Tick(tick), everyone(tick).iter())).last().unwrap();
        let (code, _) = coded.code_from(Some(Held::in_full(held.tick)), District::WHOLE);
        Slice::decode(coded.tick(), &coded.bytes(code), Some(&held)).unwrap();
    }
}
