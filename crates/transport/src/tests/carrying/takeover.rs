//! When a hub moves a connection to its own data path.

use std::time::Duration;

use super::pair::Pair;
use crate::Event;
use crate::Transport::WebTransport;

fn taken_over(pair: &Pair) -> [usize; 2] {
    [&pair.gate, &pair.players].map(|end| end.hub.connections_on_own_data_path())
}

#[test]
fn a_stranger_meets_only_quinn_and_a_player_does_not_stay_with_it() {
    let mut pair = Pair::new();
    let (near, far) = pair.connect(WebTransport);
    (0..5).for_each(|_| pair.assert_carries((near, far)));
    assert_eq!(taken_over(&pair), [0, 0]);
    pair.gate.hub.admit(far, 1);
    pair.run_until(|pair| taken_over(pair) == [1, 0]);
    pair.assert_carries((near, far));
}

#[test]
fn each_end_chooses_its_own_quic() {
    for [gate, players] in [[0, 0], [0, 1], [1, 1]] {
        let mut pair = Pair::new();
        pair.gate.hub.use_own_data_path(gate == 1);
        pair.players.hub.use_own_data_path(players == 1);
        let (near, far) = pair.admit(WebTransport);
        pair.assert_carries((near, far));
        pair.run_until(|pair| taken_over(pair) == [gate, players]);
        pair.assert_carries((near, far));
        pair.gate.hub.close(far, "the show is over");
        pair.run_until(|pair| pair.gate.hub.connections() + pair.players.hub.connections() == 0);
        assert_eq!(pair.players.reason_for(near), Some("the show is over"));
    }
}

#[test]
fn nothing_that_a_shared_connection_sends_is_lost_while_it_is_taken_over() {
    let mut pair = Pair::new();
    let (near, far) = pair.connect(WebTransport);
    pair.players.hub.admit(near, 500);
    let mut numbers = 0..1_000u32;
    pair.run_until(|pair| {
        numbers.by_ref().take(50).for_each(|nth| pair.players.hub.send(near, &nth.to_le_bytes().repeat(75)));
        if !pair.gate.messages.is_empty() {
            pair.gate.hub.admit(far, 500);
        }
        pair.gate.messages.len() == 1_000
    });
    assert_eq!(taken_over(&pair), [1, 0]);
}

/// Behind later ones they would hold up the takeover until the record was too long, and could be taken for repeats.
#[test]
fn packets_that_waited_as_a_strangers_are_read_first_once_admitted_and_the_takeover_follows_at_once() {
    let mut pair = Pair::new();
    let (near, far) = pair.connect(WebTransport);
    pair.players.hub.admit(near, 500);
    pair.assert_carries((near, far));
    let send = |pair: &mut Pair, nth| (pair.players.hub.send(near, &[nth; 800]), pair.players.turn());
    (0..6).for_each(|nth| _ = send(&mut pair, nth));
    let (mut heard, began) = (Vec::new(), std::time::Instant::now());
    while heard.len() < 7 {
        assert!(began.elapsed() < Duration::from_secs(40), "{heard:?}");
        let is_stranger = heard.is_empty();
        pair.gate.hub.flush();
        pair.gate.hub.wait(Duration::from_millis(1)).unwrap();
        pair.gate.hub.receive(|_, event| {
            if let Event::Message(message @ [nth, ..], _) = event
                && message.len() == 800
            {
                heard.push(*nth);
                // It uses up the strangers' slice of this turn, so the others are left waiting.
                std::thread::sleep(Duration::from_millis(if is_stranger { 6 } else { 0 }));
            }
        });
        if is_stranger && !heard.is_empty() {
            pair.gate.hub.admit(far, 500);
            send(&mut pair, 6);
        }
        pair.players.turn();
    }
    assert_eq!(heard, [0, 1, 2, 3, 4, 5, 6]);
    pair.gate.hub.flush();
    assert_eq!(taken_over(&pair), [1, 0]);
}
