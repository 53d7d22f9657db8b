//! A player who confirms frames is shown what any other is, in fewer bytes.

use std::collections::BTreeSet;

use quayside_wire::{Down, FrameReader, Seat, Up, envelopes};

use super::crowd::Crowd;
use super::rig::{Rig, ms};
use crate::{Carrier, ConnectionId};

fn rig() -> Rig {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(1_000, [2.0, 2.0, 20.0, 20.0])]), 2);
    rig.admit([1]);
    rig
}

/// Plays for 2 s, and returns how many bytes of frames were sent.
fn play(rig: &mut Rig, connection: u32, attempt: u32, mut reader: Option<&mut FrameReader>) -> usize {
    let mut bytes = 0;
    for _ in 0..20 {
        let known = rig.packets.len();
        rig.run(ms(100));
        for envelope in rig.packets[known..].iter().flat_map(|(.., packet)| envelopes(packet).flatten()) {
            let Some(frame) = Down::frame(envelope) else { continue };
            bytes += envelope.bytes.len();
            assert!(reader.as_deref_mut().unwrap_or(&mut FrameReader::default()).read(frame).is_some());
        }
        let receipt = reader.as_ref().and_then(|reader| reader.receipt(attempt));
        receipt.into_iter().for_each(|receipt| rig.say(connection, Seat(0), Up::FramesHeard(receipt)));
    }
    bytes
}

#[test]
fn a_player_who_confirms_frames_is_shown_the_same_in_under_half_the_bytes() {
    let [(plain, plain_bytes), (confirmed, bytes)] =
        [None, Some(&mut FrameReader::default())].map(|reader| {
            let mut rig = rig();
            let bytes = play(&mut rig, 1, 1, reader);
            (
                Vec::from_iter(
                    rig.scenes(1).map(|(_, it)| (it.tick, it.tier, BTreeSet::from_iter(it.views()))),
                ),
                bytes,
            )
        });
    assert!(plain.len() > 200 && plain == confirmed);
    assert!(2 * bytes < plain_bytes, "{bytes} bytes, against {plain_bytes}");
}

#[test]
fn frames_stand_alone_again_a_second_after_the_last_receipt() {
    let (mut rig, mut reader) = (rig(), FrameReader::default());
    play(&mut rig, 1, 1, Some(&mut reader));
    rig.run(ms(1_500));
    play(&mut rig, 1, 1, None);
}

#[test]
fn a_receipt_for_an_earlier_seat_confirms_nothing_on_the_next() {
    let (mut rig, mut reader) = (rig(), FrameReader::default());
    play(&mut rig, 1, 1, Some(&mut reader));
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    rig.hello(2, Seat(0), 2, 1);
    rig.run(ms(200));
    let newest = rig.tick().0 as u32 - 2;
    let stale = quayside_wire::FrameReceipt { newest, ..reader.receipt(1).unwrap() };
    rig.say(2, Seat(0), Up::FramesHeard(stale));
    assert!(play(&mut rig, 2, 2, None) > 10_000);
}
