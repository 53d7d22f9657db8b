//! Arriving beside a friend.

use std::time::Duration;

use quayside_cluster::Message;
use quayside_wire::{Area, PlayerId, Seat, Ticket, TicketIssuer, Time, VERSION};

use super::rig::{hello, ms};
use super::small_venue;
use crate::{Carrier, ConnectionId};

/// None if the log is never asked for the join.
fn lands_beside_after(silence: Duration) -> Option<bool> {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.joins_beside.clear();
    let ticket =
        Ticket { beside: Some(PlayerId(1)), ..Ticket::new(PlayerId(2), Area::Anywhere, Time::NEVER) };
    let (ticket, silent_until) = (TicketIssuer::from_secret([7; 32]).issue(&ticket), rig.now + silence);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    for _ in 0..12 {
        let is_silent = rig.now < silent_until;
        rig.lose = Box::new(move |_, message| is_silent && matches!(message, Message::People(_)));
        rig.say(2, Seat(0), hello(VERSION, 1, &ticket));
        rig.run(ms(250));
    }
    rig.joins_beside.first().copied()
}

#[test]
fn a_joiner_lands_beside_their_friend_though_the_control_group_is_slow_to_say_where_that_is() {
    assert_eq!([0, 500, 1_500].map(ms).map(lands_beside_after), [Some(true); 3]);
}

#[test]
fn a_joiner_gets_in_though_the_control_group_never_says_where_their_friend_is() {
    assert_eq!(lands_beside_after(ms(60_000)), Some(false));
}
