use quayside_wire::{
    Close, Cue, CueDown, CueDraft, CueNumber, Down, PlayerId, Pong, Reason, Seat, SessionId, Welcome,
};

use quayside_world::InputNumber;

use super::*;
use crate::{Cloakroom, Event, Session};

/// A new session is let in, is sent one cue, and is ended for this reason. Tells whether the cue came as a new one.
fn is_told_anew(
    cloakroom: &'static Cloakroom,
    [world, cluster, player]: [u64; 3],
    lasts: u32,
    reason: Reason,
) -> bool {
    let (terms, last_input, player) = (Stage::arriving(0, usual(0)).terms, InputNumber(0), PlayerId(player));
    let cues = vec![Cue { number: CueNumber(1), by: None, says: CueDraft { lasts, ..CueDraft::default() } }];
    let (mut session, mut told) = (Session::new("", SessionId(1)), Vec::new());
    session.share_cues_through(cloakroom);
    session.connected(ms(0));
    let pong = |echo| {
        let received = terms.schedule.starts + Duration::from_micros(echo);
        Down::Pong(Pong { echo, received, sent: received, terms })
    };
    let messages = (0..8).map(|nth| pong(100_000 * nth)).chain([
        Down::Welcome(Welcome {
            attempt: 1,
            player,
            body: BODY,
            since: Tick(1),
            last_input,
            terms,
            cluster,
            world,
        }),
        Down::Cue(CueDown::Cues { after: CueNumber(0), through: CueNumber(1), cues, places: Vec::new() }),
        Down::Close(Close { attempt: 1, reason, why: "" }),
    ]);
    for (nth, message) in (0..).zip(messages) {
        let mut packet = Vec::new();
        message.encode(Seat(0), &mut packet);
        let note = |event| match event {
            Event::Cue(_) => told.push(true),
            Event::CueMoved(_) => told.push(false),
            _ => {}
        };
        session.receive(ms(100 * nth + 50), &packet, note).unwrap();
    }
    assert_eq!(told.len(), 1);
    told[0]
}

#[test]
fn a_players_next_session_after_a_restore_tells_no_cue_twice_and_any_other_is_a_latecomer() {
    // The venue does not end a session as idle: that stands for one which the game has closed.
    for (ending, next, are_new) in [
        (Reason::ShownOut, [1, 2, 1], [false, false]),
        (Reason::Idle, [1, 2, 1], [false, true]),
        (Reason::ShownOut, [1, 1, 1], [true, true]),
        (Reason::ShownOut, [1, 2, 2], [true, true]),
        (Reason::ShownOut, [2, 2, 1], [true, true]),
    ] {
        for (lasts, is_new) in [0, 900].into_iter().zip(are_new) {
            let cloakroom = Box::leak(Box::default());
            assert!(is_told_anew(cloakroom, [1, 1, 1], lasts, ending));
            assert_eq!(is_told_anew(cloakroom, next, lasts, ending), is_new, "{ending:?}, {next:?}, {lasts}");
            assert!(is_told_anew(cloakroom, next, lasts, ending), "the next in that cluster is a latecomer");
        }
    }
}

#[test]
fn a_record_of_cues_is_handed_on_through_two_restores() {
    let cloakroom = Box::leak(Box::default());
    let told = [1, 2, 3].map(|cluster| is_told_anew(cloakroom, [1, cluster, 1], 900, Reason::ShownOut));
    assert_eq!(told, [true, false, false]);
}

/// That of a program's next run, which is given what this one has saved.
fn restarted(cloakroom: &Cloakroom) -> &'static Cloakroom {
    let next = Box::leak(Box::<Cloakroom>::default());
    next.recall(&cloakroom.save()).unwrap();
    next
}

#[test]
#[should_panic(expected = "it was told the moment again")]
fn a_program_that_is_restarted_after_a_restore_is_told_no_moment_twice() {
    let told =
        [1, 2].map(|cluster| is_told_anew(Box::leak(Box::default()), [1, cluster, 1], 0, Reason::ShownOut));
    assert!(told[0]);
    assert!(!told[1], "it was told the moment again");
}

#[test]
fn a_program_that_saves_its_cues_and_is_restarted_after_a_restore_is_told_no_moment_twice() {
    // A moment is new only to a latecomer, another player or another world. What holds must be set up again.
    for (next, lasts, is_new) in [
        ([1, 2, 1], 0, false),
        ([1, 2, 1], 900, true),
        ([1, 1, 1], 0, true),
        ([1, 2, 2], 0, true),
        ([2, 2, 1], 0, true),
    ] {
        let first = Box::leak(Box::default());
        for player in [7, 1, 8] {
            assert!(is_told_anew(first, [1, 1, player], lasts, Reason::ShownOut));
        }
        // One run in between never joins.
        assert_eq!(
            is_told_anew(restarted(restarted(first)), next, lasts, Reason::ShownOut),
            is_new,
            "{next:?}, {lasts}"
        );
    }
}

#[test]
fn saved_cues_that_are_cut_short_or_stale_change_nothing() {
    let cloakroom: &Cloakroom = Box::leak(Box::default());
    is_told_anew(cloakroom, [1, 1, 1], 0, Reason::ShownOut);
    let (stale, blank) = (cloakroom.save(), Cloakroom::default());
    let empty = blank.save();
    assert!((0..stale.len()).all(|cut| cut == empty.len() || blank.recall(&stale[..cut]).is_err()));
    assert_eq!(blank.save(), empty);

    is_told_anew(cloakroom, [1, 2, 1], 0, Reason::ShownOut);
    let fresh = cloakroom.save();
    cloakroom.recall(&stale).unwrap();
    assert!(cloakroom.save() == fresh && fresh != stale);
}
