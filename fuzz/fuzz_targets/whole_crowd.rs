//! The whole crowd, as a client takes it in and draws it. The input is changes to sound packets, as random bytes would
//! never get past a checksum.

#![no_main]

use std::hint::black_box;
use std::sync::LazyLock;

use quayside_client::WholeCrowd;
use quayside_wire::{
    Code, CrowdEncoder, CrowdWriter, District, Down, Fragment, PieceKind, Record, Seat, Slice, View, envelopes,
};
use quayside_world::{BodyId, Tick};

/// Four showings of one slice, each with its key, its delta and its fine layer, and each showing's checksum.
static SOUND: LazyLock<(Vec<u8>, Vec<u32>)> = LazyLock::new(|| {
    let (mut encoder, mut packet, mut checksums) = (CrowdEncoder::default(), Vec::new(), Vec::new());
    for tick in (10..=120u32).step_by(10) {
        let view = |nth: u32| View {
            body: BodyId(30 * nth),
            x: 900 + nth * tick,
            y: 70 * nth,
            pose: (nth * tick) as u8,
            ..View::default()
        };
        let everyone = Vec::from_iter((1..20).map(view).map(Record::new));
        let Some(coded) = encoder.encode(Tick(tick.into()), everyone.iter()).filter(|_| tick % 30 == 0)
        else {
            continue;
        };
        let (tick, pieces) = (coded.tick(), &coded);
        let mut writer = CrowdWriter::new(Seat(0), 0, Default::default(), tick, 1_100, &mut packet);
        for (kind, code) in [(PieceKind::Delta, Code::Usual), (PieceKind::Key, Code::Key)] {
            let bytes = &*pieces.bytes(code);
            writer.fragment(Fragment { tick, kind, offset: 0, is_last: true, bytes });
        }
        writer.fine(pieces, District::WHOLE, pieces.fine.disc([1_000, 500], 3), usize::MAX);
        checksums.push(Slice::decode(tick, &pieces.bytes(Code::Key), None).expect("it is sound").checksum());
    }
    (packet, checksums)
});

libfuzzer_sys::fuzz_target!(|changes: &[u8]| {
    let (mut packet, mut crowd) = (SOUND.0.clone(), WholeCrowd::default());
    for &[low, high, byte] in changes.as_chunks().0 {
        packet[usize::from(u16::from_le_bytes([low, high])) % SOUND.0.len()] = byte;
    }
    for message in envelopes(&packet).chain(envelopes(changes)).flatten().filter_map(Down::crowd) {
        crowd.receive(message);
        let is_true = |slice: &Slice| slice.members.is_empty() || SOUND.1.contains(&slice.checksum());
        assert!(crowd.latest().all(|(slice, _)| is_true(slice)), "a body is in a wrong place");
        black_box((crowd.at(75.5).count(), crowd.holdings()));
    }
});
