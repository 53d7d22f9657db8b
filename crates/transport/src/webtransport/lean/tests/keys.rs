//! Key updates, and the limits of the cipher.

use super::super::keys::Secret;
use super::super::protection::*;
use super::*;

#[test]
fn keys_are_updated_long_before_they_are_used_up() {
    let mut pair = Pair::new();
    for (generation, life) in [(1, FIRST_UPDATE_AFTER), (2, UPDATE_AFTER)] {
        (pair.gate.protection.sealed()..life - 10).for_each(|_| drop(sealed(&mut pair.gate, &[1])));
        for _ in 0..30 {
            pair.assert_carries(0);
            pair.settle(0);
        }
        let Usage { ours, peers, .. } = pair.gate.protection.usage();
        assert_eq!((ours.generation, peers.generation), (generation, generation));
        assert!(pair.gate.protection.sealed() < 100);
    }
}

#[test]
fn an_old_key_opens_packets_that_were_overtaken_and_is_then_discarded() {
    let mut pair = Pair::unsettled(FIRST_UPDATE_AFTER - 2);
    let [late, too_late, updated] =
        [b"\x30a", b"\x30b", b"\x30c"].map(|frame| sealed(&mut pair.player, frame));
    [updated, late].iter().for_each(|packet| pair.deliver(0, packet).unwrap());
    assert_eq!(pair.gate.protection.usage().ours.generation, 1);
    pair.wait(1_000).unwrap();
    pair.deliver(0, &too_late).unwrap();
    assert_eq!(pair.datagrams, [b"c", b"a"]);
}

#[test]
fn a_key_that_cannot_be_updated_never_seals_more_than_it_may() {
    let mut pair = Pair::unsettled(CLOSE_AFTER - 1);
    // The peer has not followed the last update.
    let usage = Usage {
        next_number: CLOSE_AFTER - 1,
        ours: Phase { generation: 1, first_number: 0 },
        ..Usage::default()
    };
    pair.gate.protection = Protection::new(secrets(), usage, pair.now);
    for _ in 0..200 {
        pair.backlog.push(vec![0].into());
        pair.sent();
    }
    assert_eq!(pair.gate.protection.sealed(), CLOSE_AFTER);
    assert!(pair.gate.timeout().unwrap() <= pair.now);
    assert!(pair.wait(0).unwrap_err().0.contains("could not be updated"));
    assert_eq!(pair.sent().len(), 1);
}

#[test]
fn a_peer_must_wait_for_an_answer_between_key_updates() {
    let mut pair = Pair::new();
    let outcomes = [(); 2].map(|()| {
        pair.player.protection.update_ours();
        pair.say(0, &[1]).is_ok()
    });
    assert_eq!(outcomes, [true, false]);
}

#[test]
fn too_many_forgeries_close_the_connection() {
    let mut pair = Pair::new();
    let usage = Usage { next_number: 100, forgeries: INTEGRITY_LIMIT - 2, ..Usage::default() };
    pair.gate.protection = Protection::new(secrets(), usage, pair.now);
    assert_eq!(pair.deliver(0, &[0x40; 50]), Ok(()));
    assert!(pair.deliver(0, &[0x40; 50]).unwrap_err().0.contains("forged"));
}

fn secrets() -> Secrets {
    Secrets { ours: Secret([1; 32]), peers: Secret([0; 32]) }
}
