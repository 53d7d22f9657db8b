//! Every way in which a link ends.

use super::*;

#[test]
fn the_reason_is_repeated_ever_more_seldom_and_then_both_ends_drain() {
    let mut pair = Pair::new();
    pair.gate.close(pair.now, 0x100, "the show is over");
    let mut repeats = 0;
    for _ in 0..128 {
        repeats += pair.sent().len();
        pair.say(0, b"\x30input").unwrap();
    }
    assert_eq!((repeats, pair.datagrams.len()), (8, 0));
    assert_eq!(pair.listen(0), Err(Ending("the show is over".into())));
    assert!(pair.player.transmit(pair.now, &mut pair.backlog, &mut Vec::new()).is_none());
    for link in [&mut pair.gate, &mut pair.player] {
        assert!(!link.is_drained());
        link.on_timeout(link.timeout().unwrap()).unwrap();
        assert!(link.is_drained());
    }
}

#[test]
fn the_end_of_the_session_is_sent_until_it_arrives() {
    let mut pair = Pair::new();
    pair.gate.finish_session(b"goodbye");
    for _ in 0..3 {
        assert_eq!(pair.sent().len(), 1);
        pair.wait(1_000).unwrap();
    }
    let mut last_words = None;
    let mut packet = pair.sent().remove(0).1;
    let outcome = pair.player.receive(pair.now, path(0), &mut packet, |heard| {
        if let Heard::Session { bytes, has_ended: true } = heard {
            last_words = Some(bytes.to_vec());
        }
    });
    assert_eq!((outcome, last_words), (Ok(()), Some(b"goodbye".to_vec())));
}

#[test]
fn silence_ends_it_after_the_shorter_of_the_two_idle_timeouts() {
    for (peers_ms, ms) in [(0, 12_000), (30_000, 12_000), (5_000, 5_000)] {
        let mut pair = Pair::unsettled(0);
        let peer = super::super::Parameters { idle_timeout_ms: peers_ms, ..parameters(Side::Client) };
        pair.gate = twin(pair.now, Side::Server, 0, peer);
        assert_eq!((pair.wait(ms - 1), pair.wait(1)), (Ok(()), Err(Ending("timed out".into()))));
        assert!(pair.gate.is_drained() && pair.sent().is_empty());
    }
}

#[test]
fn a_player_who_talks_and_never_acknowledges_is_dropped() {
    let mut pair = Pair::new();
    pair.backlog.push(vec![0].into());
    let seconds = (1..60).find(|_| {
        pair.sent();
        pair.say(0, &[1]).and_then(|()| pair.wait(1_000)).is_err()
    });
    assert_eq!(seconds, Some(24));
}

#[test]
fn a_player_who_never_acknowledges_and_keeps_every_other_timer_from_coming_is_dropped() {
    let mut pair = Pair::unsettled(0);
    let peer = super::super::Parameters { max_ack_delay_ms: 16_000, ..parameters(Side::Client) };
    pair.gate = twin(pair.now, Side::Server, 0, peer);
    let seconds = (1..600).find(|_| {
        pair.say(0, b"\x1a12345678").unwrap();
        pair.sent();
        pair.wait(1_000).is_err()
    });
    assert_eq!(seconds, Some(24));
}

#[test]
fn only_the_token_of_the_id_in_use_resets_it() {
    let mut pair = Pair::new();
    pair.say(0, &[addresses::new_id(10, 10), addresses::new_id(11, 10)].concat()).unwrap();
    let reset = |sequence: u64| [vec![0x40; 24], sequence.to_le_bytes().repeat(2)].concat();
    assert_eq!(pair.deliver(0, &reset(11)), Ok(()));
    assert_eq!(pair.deliver(0, &reset(10)), Err(Ending("reset by peer".into())));
    assert!(pair.sent().is_empty());
}
