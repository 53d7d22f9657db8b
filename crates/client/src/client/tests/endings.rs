//! However a session ends, the program goes on, and every call is told why.

use quayside_wire::{Close, Down, Reason, Up};
use quayside_world::Intent;

use super::gate::{pong, serve, welcome};
use crate::{Client, Error};

#[test]
fn a_welcome_and_a_close_in_one_packet_end_only_the_session() {
    let mut pongs = 0;
    let joined = serve(
        async |gates, trust| Client::join(&gates, &trust, "ticket").await.err(),
        |message| match message {
            // By then the player has read the clock, so the welcome lets them in at once.
            Up::Hello { attempt, .. } if pongs >= 4 => {
                vec![welcome(attempt), Down::Close(Close { attempt, reason: Reason::Replaced, why: "" })]
            }
            Up::Ping { echo } => {
                pongs += 1;
                vec![pong(echo)]
            }
            _ => Vec::new(),
        },
    );
    assert!(matches!(joined, Some(Error::Ended { reason: Reason::Replaced, .. })), "{joined:?}");
}

#[test]
fn a_panic_of_the_network_thread_ends_only_the_session_and_is_no_leave() {
    let outcomes = serve(
        async |gates, trust| {
            let client = Client::join(&gates, &trust, "ticket").await.unwrap();
            let answer = client.act(Intent::default());
            client.change(|shared| shared.session.break_down());
            (answer.await.err(), client.leave().await.err())
        },
        |message| match message {
            Up::Hello { attempt, .. } => vec![welcome(attempt)],
            Up::Ping { echo } => vec![pong(echo)],
            _ => Vec::new(),
        },
    );
    assert_eq!(outcomes, (Some(Error::Panicked), Some(Error::Panicked)));
}
