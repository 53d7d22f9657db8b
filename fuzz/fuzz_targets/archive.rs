//! Segments and checkpoints, as a damaged disk or object store may give them back.

#![no_main]

use quayside_server::archive::{Segment, decode_snapshot};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // Properly compressed too, so that the fuzzer reaches what is inside.
    for content in [bytes, &zstd::bulk::compress(bytes, 1).unwrap()] {
        let _ = Segment::decode(&[b"QSG\x01", content].concat());
        let _ = decode_snapshot(&[b"QCP\x01", content].concat());
    }
});
