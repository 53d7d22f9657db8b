//! Our own QUIC data path, against a peer that has the keys: any frames, from any address, at any time.

#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| quayside_transport::fuzz_own_data_path(script));
