//! Changes of address, and connection ids.

use super::super::frame::{NEW_CONNECTION_ID, RETIRE_CONNECTION_ID};
use super::super::wire::encode;
use super::*;

pub fn new_id(sequence: u64, retire_below: u64) -> Vec<u8> {
    encode([NEW_CONNECTION_ID, sequence, retire_below, 8], &sequence.to_le_bytes().repeat(3))
}

fn bytes_to(nth: u8, sent: &[(SocketAddr, Vec<u8>)]) -> usize {
    sent.iter().filter(|(to, _)| *to == path(nth).remote).map(|(_, packet)| packet.len()).sum()
}

#[test]
fn frames_follow_a_player_to_a_new_port_or_address() {
    let mut pair = Pair::new();
    for at in [1, 2, 0] {
        pair.say(at, &[1]).unwrap();
        pair.settle(at);
        pair.wait(5_000).unwrap();
        assert!(pair.gate.is_at_ease());
        pair.assert_carries(at);
    }
}

#[test]
fn an_address_that_never_answers_gets_three_times_its_bytes_and_is_given_up() {
    let mut pair = Pair::new();
    let packet = sealed(&mut pair.player, &[0x30; 500]);
    pair.deliver(2, &packet).unwrap();
    let mut sent = Vec::new();
    for _ in 0..100 {
        pair.backlog.trim_to(0);
        pair.backlog.push(vec![0; 100].into());
        sent.extend(pair.sent());
        pair.wait(33).unwrap();
    }
    assert!((1_200..=3 * packet.len()).contains(&bytes_to(2, &sent)), "{}", bytes_to(2, &sent));
    pair.assert_carries(0);
}

#[test]
fn a_copy_that_comes_first_from_elsewhere_does_not_take_the_connection_away() {
    let mut pair = Pair::new();
    let packet = sealed(&mut pair.player, &[1]);
    [2, 0].into_iter().for_each(|from| pair.deliver(from, &packet).unwrap());
    pair.settle(0);
    pair.assert_carries(0);
}

#[test]
fn neither_a_late_packet_nor_a_probe_moves_the_connection() {
    let mut pair = Pair::new();
    let late = sealed(&mut pair.player, &[1]);
    pair.say(0, &[1]).unwrap();
    pair.deliver(2, &late).unwrap();
    pair.say(2, &[&b"\x1a12345678"[..], &[0; 1_200]].concat()).unwrap();
    assert_eq!(bytes_to(2, &pair.sent()), 1_200);
    pair.assert_carries(0);
}

#[test]
fn neither_challenges_nor_moves_draw_many_times_their_bytes() {
    for (frames, paths) in [(b"\x1a12345678".repeat(4), 1), (vec![1], 2)] {
        let (mut pair, mut came, mut went) = (Pair::new(), 0, 0);
        for nth in 0..100 {
            let packet = sealed(&mut pair.player, &frames);
            pair.deliver(nth % paths, &packet).unwrap();
            came += packet.len();
            went += pair.sent().iter().map(|(_, packet)| packet.len()).sum::<usize>();
        }
        assert!(went < 4 * came, "{went} bytes for {came}");
    }
}

#[test]
fn ids_are_replaced_for_as_long_as_a_player_retires_them() {
    let mut pair = Pair::new();
    let mut all = std::collections::BTreeSet::new();
    for _ in 0..50 {
        let control = &mut pair.player.rare.control;
        control.peer_ids.advance(&mut control.reliable);
        pair.player.review();
        pair.settle(0);
        assert_eq!(pair.gate.routed_ids().len(), 4);
        assert!(pair.gate.routed_ids().iter().any(|id| id[..] == pair.player.peer_id[..]));
        assert!(all.insert(pair.player.peer_id));
    }
}

#[test]
fn a_player_who_moves_under_a_new_id_is_answered_under_a_new_one() {
    let mut pair = Pair::new();
    let old = pair.gate.peer_id;
    pair.player.peer_id = pair.player.rare.control.peer_ids.spare().unwrap();
    pair.say(2, &[1]).unwrap();
    let sent = pair.sent();
    assert!(bytes_to(2, &sent) > 0);
    assert!(sent.iter().all(|(to, packet)| (packet[1..9] == old[..]) == (*to == path(0).remote)));
}

#[test]
fn a_player_who_changes_ids_and_acknowledges_nothing_is_closed() {
    let changes: [fn(u64) -> Vec<u8>; 2] =
        [|nth| new_id(nth + 10, nth + 10), |nth| encode([RETIRE_CONNECTION_ID, nth], &[])];
    for change in changes {
        let mut pair = Pair::new();
        let ending = (0..100).find_map(|nth| pair.say(0, &change(nth)).err());
        assert!(ending.unwrap().0.contains("ids change too fast"));
    }
}
