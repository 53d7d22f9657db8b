//! Segments and checkpoints, as a damaged disk or object store may give them back.

#![no_main]

use quayside_store::archive::{Unpacked, decode_full_checkpoint};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // Properly compressed too, so that the fuzzer reaches what is inside.
    for content in [bytes, &zstd::bulk::compress(bytes, 1).unwrap()] {
        for mark in [b"QSG\x02", b"QCP\x02", b"QOP\x02"] {
            if let Ok(file) = Unpacked::of(&[mark, content].concat()) {
                let _ = (file.segment(), file.full_checkpoint(), file.register(), file.opening());
            }
        }
        let _ = decode_full_checkpoint(&[b"QCK\x02", content].concat());
    }
});
