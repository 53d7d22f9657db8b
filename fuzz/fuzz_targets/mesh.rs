//! What one part sends another, arriving in pieces of any size.

#![no_main]

use quayside_cluster::protocol::address::{GateId, NodeId};
use quayside_cluster::{Address, Layout, Message};
use quayside_server::mesh::frame::{Deframer, Hello, decode, decode_message, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // As one frame too, or most inputs would die at the header.
    read(bytes);
    let Some((&piece, stream)) = bytes.split_first() else { return };
    let mut deframer = Deframer::default();
    for piece in stream.chunks(usize::from(piece) + 1) {
        deframer.feed(piece);
        loop {
            match deframer.take() {
                Ok(Some(frame)) => read(frame),
                Ok(None) => break,
                Err(_) => return,
            }
        }
    }
});

fn read(frame: &[u8]) {
    let layout = Layout { shards: 1, replicas: 3, directors: 3, archives: 3 };
    let _ = Hello::new(layout, Address::Sim(NodeId(0))).meet(frame);
    let _ = decode_message(Address::Gate(GateId(0)), frame);
    if let Ok(message) = decode::<Message>(frame) {
        let (mut once, mut twice) = (Vec::new(), Vec::new());
        encode(&message, &mut once);
        encode(&decode::<Message>(&once[4..]).expect("what was written can be read"), &mut twice);
        assert_eq!(once, twice);
    }
}
