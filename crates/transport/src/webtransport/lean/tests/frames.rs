//! Datagrams, acknowledgements, streams, and frames that break the rules.

use quinn_proto::TransportErrorCode as Code;

use super::super::frame::Frame;
use super::super::received::{Received, Seen};
use super::super::streams::data_frame;
use super::super::wire::Reader;
use super::*;

#[test]
fn each_breach_closes_the_connection_with_its_own_code() {
    let full = |id| data_frame(id, (8 << 10) - 1, b"x", false);
    let breaches = [
        (vec![0x21], Code::FRAME_ENCODING_ERROR),
        (vec![0x31, 9, 0], Code::FRAME_ENCODING_ERROR),
        (vec![0x02, 1, 0, 0, 2], Code::FRAME_ENCODING_ERROR),
        (vec![0x02, 1, 0, 1, 0, 0, 0], Code::FRAME_ENCODING_ERROR),
        (addresses::new_id(9, 10), Code::FRAME_ENCODING_ERROR),
        (vec![0x02, 60, 0, 0, 0], Code::PROTOCOL_VIOLATION),
        (vec![0x1e], Code::PROTOCOL_VIOLATION),
        (vec![0x07, 1, 1], Code::PROTOCOL_VIOLATION),
        (vec![0x19, 4], Code::PROTOCOL_VIOLATION),
        (vec![0x30; 9_000], Code::PROTOCOL_VIOLATION),
        (addresses::new_id(1, 0), Code::PROTOCOL_VIOLATION),
        ([8, 9].map(|nth| addresses::new_id(nth, 0)).concat(), Code::CONNECTION_ID_LIMIT_ERROR),
        (vec![0x06, 0, 1, 24], Code::crypto(10)),
        (data_frame(4, 0, b"x", false), Code::STREAM_LIMIT_ERROR),
        (data_frame(18, 0, b"x", false), Code::STREAM_LIMIT_ERROR),
        (data_frame(3, 0, b"x", false), Code::STREAM_STATE_ERROR),
        (data_frame(1, 0, b"x", false), Code::STREAM_STATE_ERROR),
        (vec![0x05, 2, 0], Code::STREAM_STATE_ERROR),
        (data_frame(0, 8 << 10, b"x", false), Code::FLOW_CONTROL_ERROR),
        ([2, 6, 10].map(full).concat(), Code::FLOW_CONTROL_ERROR),
        ([data_frame(2, 0, b"x", true), data_frame(2, 1, b"x", false)].concat(), Code::FINAL_SIZE_ERROR),
        ([data_frame(2, 0, b"xx", false), vec![0x04, 2, 0, 1]].concat(), Code::FINAL_SIZE_ERROR),
    ];
    for (nth, (frames, code)) in breaches.into_iter().enumerate() {
        let mut pair = Pair::new();
        assert!(pair.say(0, &frames).is_err(), "{nth}");
        assert_eq!(Reader(&pair.gate.rare.farewell[1..]).int(), Some(code.into()), "{nth}");
        assert!(pair.listen(0).unwrap_err().0.starts_with("aborted by peer"), "{nth}");
    }
}

#[test]
fn a_datagram_is_heard_once_however_its_packet_is_doubled_cut_or_damaged() {
    let mut pair = Pair::new();
    let packet = sealed(&mut pair.player, b"\x30input");
    for at in 0..packet.len() {
        let mut damaged = packet.clone();
        damaged[at] ^= 4;
        [&damaged, &packet[..at], &packet].into_iter().for_each(|copy| pair.deliver(0, copy).unwrap());
        (0..10).for_each(|_| pair.say(0, &[1]).unwrap());
    }
    assert_eq!(pair.datagrams, [b"input"]);
}

#[test]
fn an_acknowledgement_names_exactly_the_recent_packets_that_came() {
    let (now, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
    for _ in 0..500 {
        let (mut received, share) = (Received::new(now, Seen::default()), random.f64());
        let mut came = Vec::from_iter((0..=300).filter(|&number| number == 300 || random.f64() < share));
        let recent = Vec::from_iter(came.iter().rev().copied().filter(|number| number + 128 > 300));
        random.shuffle(&mut came);
        came.into_iter().for_each(|number| _ = received.insert(now, number));
        received.owe(now, true);
        let mut packet = Vec::new();
        received.write_ack(now, &mut packet, 1_000);
        let Ok((Frame::Ack(ack), _)) = Frame::split_off(&mut &packet[..]) else { panic!("{packet:?}") };
        assert_eq!(Vec::from_iter(ack.ranges().flat_map(Iterator::rev)), recent);
    }
}

#[test]
fn short_datagrams_share_a_packet_and_the_peers_limits_hold() {
    for (packet_bytes, datagram_frame_bytes, longest) in [(1_200, 65_536, 1_168), (1_500, 500, 497)] {
        let mut pair = Pair::unsettled(0);
        let peer =
            super::super::Parameters { packet_bytes, datagram_frame_bytes, ..parameters(Side::Client) };
        pair.gate = twin(pair.now, Side::Server, 0, peer);
        pair.settle(0);
        let before = pair.gate.protection.usage().next_number;
        [longest + 1, 1, 70, 300].into_iter().for_each(|bytes| pair.backlog.push(vec![1; bytes].into()));
        assert_eq!(pair.listen(0).unwrap(), [1, 70, 300].map(|bytes| vec![1; bytes]));
        assert_eq!(pair.gate.protection.usage().next_number, before + 1);
        pair.backlog.push(vec![1; longest].into());
        assert!(matches!(&pair.sent()[..], [(_, packet)] if packet.len() as u64 <= packet_bytes));
    }
}

#[test]
fn the_sessions_stream_is_put_in_order_and_ends_by_its_last_byte_or_a_reset() {
    let mut pair = Pair::new();
    pair.say(0, &data_frame(0, 4, b"bye", true)).unwrap();
    pair.say(0, &data_frame(0, 0, b"go", false)).unwrap();
    assert_eq!(pair.session, (b"go".to_vec(), false));
    pair.say(0, &data_frame(0, 1, b"oodb", false)).unwrap();
    assert_eq!(pair.session, (b"goodbye".to_vec(), true));

    let mut pair = Pair::new();
    pair.say(0, &[0x04, 0, 7, 20]).unwrap();
    assert_eq!(pair.session, (Vec::new(), true));
}

#[test]
fn a_stream_that_the_peer_stops_is_reset_and_not_written_again() {
    let mut pair = Pair::new();
    pair.say(0, &[0x05, 0, 7]).unwrap();
    pair.gate.finish_session(b"goodbye");
    pair.settle(0);
    assert_eq!(pair.player.rare.control.streams.read_session(), (Vec::new(), true));
    assert_eq!(pair.gate.rare.control.streams.sent(), 0);
}
