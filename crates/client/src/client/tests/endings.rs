//! However a session ends, the program goes on, and every call is told why.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use quayside_wire::{Answer, Close, Down, Purpose, Reason, Size, Stamped, Standing, Tier, Up, View};
use quayside_world::{BodyId, Intent, Tick};

use super::gate::{pong, serve, welcome};
use crate::client::driver::{Shared, lock};
use crate::{Admission, CannotAct, Client, DrawnBody, Error};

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
fn a_client_whose_ticket_is_refused_has_no_bodies_left_in_its_view() {
    let counts = serve(
        async |gates, trust| {
            let mut client = Client::join(&gates, &trust, "ticket").await.unwrap();
            let count = |client: &Client| {
                let mut bodies = Vec::<DrawnBody>::new();
                client.view(Instant::now(), &mut bodies);
                bodies.len()
            };
            {
                let Shared { origin, session, viewer, .. } = &mut *lock(&client.shared);
                let (now, tick) =
                    (session.fractional_tick(origin.elapsed()).unwrap(), session.tick(origin.elapsed()));
                let view = View { body: BodyId(1), x: 0, y: 0, z: 0, facing: 0, pose: 0 };
                let own = Tier::Own { last_input: Default::default() };
                viewer.view(session, origin.elapsed()).see(now, tick.unwrap(), own, [(view, Size::GROWN)]);
            }
            let before = count(&client);
            drop(client.act(Intent::default()));
            while client.next().await.is_ok() {}
            [before, count(&client)]
        },
        {
            let mut seated = 0;
            move |message| match message {
                Up::Hello { attempt, .. } => {
                    seated = attempt;
                    vec![welcome(attempt)]
                }
                Up::Ping { echo } => vec![pong(echo)],
                Up::Inputs { .. } => {
                    vec![Down::Close(Close { attempt: seated, reason: Reason::BadTicket, why: "" })]
                }
                _ => Vec::new(),
            }
        },
    );
    assert_eq!(counts, [1, 0]);
}

/// The network thread runs it, as it hands over an answer.
struct Bug;

impl Wake for Bug {
    fn wake(self: Arc<Self>) {
        panic!("a bug");
    }
}

#[test]
fn a_panic_of_the_network_thread_ends_only_the_session_and_is_no_leave() {
    static IS_AWAITED: AtomicBool = AtomicBool::new(false);
    let outcomes = serve(
        async |gates, trust| {
            let client = Client::join(&gates, &trust, "ticket").await.unwrap();
            let (finding, answer) = (client.exact(Tick(1), BodyId(1)), pin!(client.act(Intent::default())));
            assert!(answer.poll(&mut Context::from_waker(&Arc::new(Bug).into())).is_pending());
            IS_AWAITED.store(true, Ordering::SeqCst);
            (finding.await.err(), client.leave().await.err())
        },
        |message| match message {
            Up::Hello { attempt, .. } => vec![welcome(attempt)],
            Up::Ping { echo } => vec![pong(echo)],
            Up::Inputs { body, inputs } if IS_AWAITED.load(Ordering::SeqCst) => vec![accept(body, &inputs)],
            _ => Vec::new(),
        },
    );
    assert_eq!(outcomes, (Some(Error::Panicked), Some(Error::Panicked)));
}

fn accept(body: BodyId, inputs: &[Stamped]) -> Down<'static> {
    Down::Answers(body, inputs.iter().map(|it| (it.number, Answer::Accepted(it.tick))).collect())
}

#[test]
fn a_leave_that_meets_an_expired_ticket_is_still_carried_out() {
    let (mut has_expired, mut is_renewed, mut seated) = (false, false, 0);
    let left = serve(
        async |gates, trust| {
            let client = Client::join(&gates, &trust, "old").await?;
            let admission = Admission { gates, trust, ticket: "new".into() };
            client.renew_with(move || Some(admission.clone()))?;
            // Its answer keeps the leave from being sent until the player is back.
            drop(client.act(Intent::default()));
            client.leave().await
        },
        |message| match message {
            Up::Hello { attempt, ticket: "old", .. } if has_expired => {
                vec![Down::Close(Close { attempt, reason: Reason::BadTicket, why: "" })]
            }
            Up::Hello { attempt, ticket, .. } => {
                (seated, is_renewed) = (attempt, ticket == "new");
                vec![welcome(attempt)]
            }
            Up::Ping { echo } => vec![pong(echo)],
            Up::Inputs { body, inputs } if is_renewed => vec![accept(body, &inputs)],
            Up::Inputs { .. } => {
                has_expired = true;
                vec![Down::Close(Close { attempt: seated, reason: Reason::Displaced, why: "" })]
            }
            Up::Leave { body } => vec![Down::Left { body }],
            _ => Vec::new(),
        },
    );
    assert_eq!(left, Ok(()));
}

fn take_only_a_new_ticket(message: Up) -> Vec<Down<'static>> {
    match message {
        Up::Hello { attempt, ticket: "new", .. } => vec![welcome(attempt)],
        Up::Hello { attempt, .. } => {
            vec![Down::Close(Close { attempt, reason: Reason::BadTicket, why: "old" })]
        }
        Up::Ping { echo } => vec![pong(echo)],
        Up::Leave { body } => vec![Down::Left { body }],
        _ => Vec::new(),
    }
}

#[test]
fn a_first_ticket_that_has_expired_is_renewed_or_else_its_refusal_is_told() {
    let join = |is_signed_in: bool| {
        let play = async move |gates, trust| {
            let old = Admission { gates, trust, ticket: "old".into() };
            let new = is_signed_in.then(|| Admission { ticket: "new".into(), ..old.clone() });
            Client::join_renewing(&old, move || new.clone()).await.err()
        };
        serve(play, take_only_a_new_ticket)
    };
    let refusal = Error::Ended { reason: Reason::BadTicket, why: "old".into() };
    assert_eq!([true, false].map(join), [None, Some(refusal)]);
}

#[test]
fn an_input_that_is_made_while_a_refused_ticket_is_renewed_is_told_so() {
    let mut seated = 0;
    let refusal = serve(
        async |gates, trust| {
            let admission = Admission { gates, trust, ticket: "new".into() };
            let client = Client::join_renewing(&admission, || None).await.unwrap();
            loop {
                let answer = pin!(client.act(Intent::default()));
                match answer.poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Pending | Poll::Ready(Err(Error::CannotAct(CannotAct::Backlogged))) => {}
                    Poll::Ready(outcome) => break outcome,
                }
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
        },
        |message| match message {
            Up::Hello { attempt, .. } => {
                seated = seated.max(attempt);
                vec![welcome(attempt)]
            }
            Up::Inputs { .. } => {
                vec![Down::Close(Close { attempt: seated, reason: Reason::BadTicket, why: "" })]
            }
            message => take_only_a_new_ticket(message),
        },
    );
    assert_eq!(refusal, Err(CannotAct::Renewing.into()));
}

#[test]
fn a_look_up_of_an_id_that_is_open_at_the_end_is_told_why() {
    let outcome = serve(
        async |gates, trust| {
            let client = Client::join(&gates, &trust, "new").await?;
            let number = client.number_of("ada");
            client.leave().await?;
            number.await
        },
        take_only_a_new_ticket,
    );
    assert_eq!(outcome, Err(Error::Gone));
}

#[test]
fn one_who_leaves_the_queue_gives_up_their_place_and_takes_out_a_body_that_was_made_just_then() {
    for has_a_body in [true, false] {
        let (mut has_given_up, mut has_said_leave) = (false, false);
        let left = serve(
            async |gates, trust| {
                let mut waiting = Client::queue(&gates, &trust, "new").await?;
                waiting.next().await;
                waiting.leave().await
            },
            |message| match message {
                Up::Hello { attempt, purpose: Purpose::Queue, .. } => {
                    vec![Down::Queued { attempt, standing: Standing { place: 1, wait_s: 0, again_ms: 0 } }]
                }
                Up::Hello { attempt, .. } if !has_a_body => {
                    vec![Down::Close(Close { attempt, reason: Reason::ShownOut, why: "" })]
                }
                Up::Leave { body: quayside_wire::NO_BODY } => {
                    has_given_up = true;
                    Vec::new()
                }
                message => {
                    has_said_leave |= matches!(message, Up::Leave { .. });
                    take_only_a_new_ticket(message)
                }
            },
        );
        assert_eq!((left, has_given_up, has_said_leave), (Ok(()), true, has_a_body));
    }
}

#[test]
fn a_join_that_is_cancelled_never_asks_to_come_in_again() {
    for reason in [Reason::BadTicket, Reason::Displaced] {
        let ((has_heard, hello), (cancel, cancelled)) = (mpsc::channel(), mpsc::channel::<()>());
        let (mut first, mut joins_again) = (None, false);
        let left = serve(
            async move |gates, trust| {
                let old = Admission { gates, trust, ticket: "old".into() };
                let new = Admission { ticket: "new".into(), ..old.clone() };
                let waiting = Client::queue_renewing(&old, move || Some(new.clone())).await?;
                hello.recv().unwrap();
                let mut left = pin!(waiting.leave());
                let at_once = left.as_mut().poll(&mut Context::from_waker(Waker::noop()));
                drop(cancel);
                if let Poll::Ready(left) = at_once { left } else { left.await }
            },
            |message| match message {
                Up::Hello { attempt, .. } if attempt == *first.get_or_insert(attempt) => {
                    let _ = (has_heard.send(()), cancelled.recv());
                    vec![Down::Close(Close { attempt, reason, why: "" })]
                }
                Up::Hello { attempt, purpose: Purpose::Resume { .. }, .. } => {
                    vec![Down::Close(Close { attempt, reason: Reason::ShownOut, why: "" })]
                }
                Up::Hello { attempt, .. } => {
                    joins_again = true;
                    vec![welcome(attempt)]
                }
                message => take_only_a_new_ticket(message),
            },
        );
        assert_eq!((left, joins_again), (Ok(()), false), "{reason:?}");
    }
}
