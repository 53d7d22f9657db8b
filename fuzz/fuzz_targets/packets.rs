//! What a player and a gate send each other.

#![no_main]

use std::hint::black_box;

use quayside_wire::{Down, Frame, FrameReader, Section, Up, envelopes, read_venue};

libfuzzer_sys::fuzz_target!(|packet: &[u8]| {
    let _ = read_venue(packet);
    // A later frame of the packet may be written against an earlier.
    let mut reader = FrameReader::default();
    for envelope in envelopes(packet).map_while(Result::ok) {
        let _ = black_box(Up::decode(envelope));
        let Ok(Some(Down::Frame(frame))) = Down::decode(envelope) else { continue };
        for section in reader.read(frame).iter().flat_map(Frame::sections) {
            match section {
                Section::Scene(scene) => scene.views().for_each(|view| _ = black_box(view)),
                Section::Grid(grid) => grid.cells().for_each(|cell| _ = black_box(cell)),
            }
        }
    }
});
