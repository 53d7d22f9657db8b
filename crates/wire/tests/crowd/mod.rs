//! A small crowd that does everything which the whole crowd's code can say, and the vectors of one of its slices.

use quayside_wire::{
    CrowdEncoder, CrowdWriter, Down, Fragment, Level, Pieces, Record, Seat, Slice, View, envelopes,
};
use quayside_world::{BodyId, Tick};
use serde_json::{Value, json};

use crate::{hex, wide};

const FIRST: u64 = 9_000;

/// Bodies walk, turn, stand, jump, surf and wave. Some come, some go, and one is moved across the venue.
fn everyone(tick: u64) -> Vec<Record> {
    let time = (tick + 100 - FIRST) as u32;
    let view = |nth: u32| {
        let (body, speed) = (BodyId(30 * nth * (1 + nth / 10 * 7)), nth % 4 * 5);
        let x = 9_000 + 40 * nth + speed * time + if nth == 3 && time > 200 { 20_000 } else { 0 };
        let y = 3_000 + 90 * (nth % 5) + speed * time.abs_diff(170) / 2;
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
    let is_in = |nth: &u32| !((*nth == 5 && time > 170) || (*nth == 11 && time < 150));
    (1..14).filter(is_in).map(view).map(Record::new).collect()
}

/// Slice 0, whose fourth showing is never made, and whose cells grow in the end.
fn showings() -> Vec<Pieces> {
    let mut encoder = CrowdEncoder::within(12);
    let ticks = (FIRST - 20..=FIRST + 180).filter(|&tick| tick != FIRST + 80);
    let pieces = ticks.filter_map(|tick| encoder.encode(Tick(tick), everyone(tick).iter()));
    let showings = Vec::from_iter(pieces.filter(|pieces| pieces.tick.0 % 30 == 0));
    assert!(showings.last().is_some_and(|last| last.fine.level() > Level::USUAL));
    showings
}

pub fn vectors() -> Value {
    let mut held = None;
    let vector = |pieces: Pieces| {
        let slice = Slice::decode(pieces.tick, &pieces.key, None).unwrap();
        if pieces.base.is_some() {
            assert_eq!(Slice::decode(pieces.tick, &pieces.delta, held.as_ref()).as_ref(), Ok(&slice));
        }
        let mut packet = Vec::new();
        let disc = pieces.fine.disc([9_600, 3_200], 4);
        assert!(CrowdWriter::new(Seat(0), 0, 0, pieces.tick, 1_000, &mut packet).fine(
            pieces.tick,
            &pieces.fine,
            disc
        ));
        let fine = Down::crowd(envelopes(&packet).next().unwrap().unwrap())
            .unwrap()
            .fragments()
            .next()
            .unwrap()
            .bytes;
        let (_, disc, bytes) = Fragment::read_fine(fine).unwrap();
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
        let vector = json!({
            "tick": wide(pieces.tick.0), "key_hex": hex(&pieces.key), "delta_hex": hex(&pieces.delta), "fine_hex": hex(fine),
            "side": slice.level.0, "members": members.collect::<Value>(), "fines": fines,
        });
        held = Some(slice);
        vector
    };
    showings().into_iter().map(vector).collect()
}

#[test]
fn a_piece_with_any_bit_changed_or_cut_short_is_refused_or_means_the_same() {
    let (mut held, mut refused) = (None, 0);
    let views = |slice: Slice| Vec::from_iter(slice.members.iter().map(|member| member.view));
    for pieces in showings() {
        let truth = Slice::decode(pieces.tick, &pieces.key, None).unwrap();
        for piece in [&pieces.key, &pieces.delta] {
            let flipped = |bit: usize| {
                Vec::from_iter(
                    piece.iter().zip(0..).map(|(byte, at)| byte ^ u8::from(at == bit / 8) << (bit % 8)),
                )
            };
            for damaged in
                (0..8 * piece.len()).map(flipped).chain((0..piece.len()).map(|end| piece[..end].to_vec()))
            {
                match Slice::decode(pieces.tick, &damaged, held.as_ref()) {
                    Ok(slice) => assert_eq!(views(slice), views(truth.clone())),
                    Err(_) => refused += 1,
                }
            }
        }
        held = Some(truth);
    }
    assert!(refused > 3_000, "{refused}");
}
