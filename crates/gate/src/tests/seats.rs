//! A seat goes by the tickets that were checked for it, in whatever order its client says things (P11).

use fastrand::Rng;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::calls::{Sanction, Sanctions};
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{SessionEnd, SessionReply};
use quayside_cluster::{Address, Message};
use quayside_wire::{
    Area, Down, NO_BODY, PartnerState, PlayerId, Purpose, Reason, Seat, SessionId, Ticket, TicketIssuer,
    Time, Up, VERSION, WhoUp,
};
use quayside_world::PlayerRole::{self, Fan, Performer, Spectator};
use quayside_world::{BodyId, InputNumber};

use super::crowd::Crowd;
use super::inputs::input;
use super::rig::{Rig, SPECTATOR, moved_on, ms, roles};
use crate::{Carrier, ConnectionId};

const KEY: u8 = 7;
const STRANGERS_KEY: u8 = 8;
const NEXT_KEY: u8 = 9;
const RESUME: Purpose = Purpose::Resume { last_input: InputNumber(0) };

/// Players 1 and 2 are performers.
fn venue() -> Rig {
    Rig::new(Crowd { performers: 2, ..Crowd::scattered(1, 1, &[(6, [2.0, 2.0, 20.0, 20.0])]) }, 1)
}

fn issue(key: u8, player: u32, role: PlayerRole, expires: Time) -> String {
    let mut ticket = Ticket::new(PlayerId(player.into()), Area::Anywhere, expires);
    ticket.profile.role = role;
    TicketIssuer::from_secret([key; 32]).issue(&ticket)
}

fn hello(attempt: u32, session: u64, purpose: Purpose, ticket: &str) -> Up<'_> {
    Up::Hello { version: VERSION, attempt, session: SessionId(session), purpose, ticket }
}

impl Rig {
    fn open(&mut self, connection: u32) {
        self.gate.frontends[0].opened(self.now, ConnectionId(connection.into()), Carrier::Datagrams);
    }

    fn was_welcomed(&self, connection: u32) -> bool {
        self.heard(connection).any(|(_, it)| matches!(it, Down::Welcome(_)))
    }

    fn impose(&mut self, player: u32, sanction: Sanction) {
        let count = self.cluster_state.admission.sanctions;
        self.cluster_state.admission.sanctions += 1;
        let news = Sanctions {
            after: Some(count),
            count: count + 1,
            sanctions: vec![(PlayerId(player.into()), sanction)],
        };
        self.tell(Address::Log(Group::Control, self.leader), news.into());
    }
}

#[test]
fn a_join_whose_seat_has_lapsed_seats_no_later_hello_with_the_same_attempt() {
    let mut rig = venue();
    let [good, forged] = [KEY, STRANGERS_KEY].map(|key| issue(key, 3, Fan, Time::NEVER));
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
    rig.open(1);
    rig.say(1, Seat(0), hello(1, 0, Purpose::Join, &good));
    // Until its seat has lapsed.
    for _ in 0..310 {
        rig.say(1, Seat(0), Up::Ping { echo: 0 });
        rig.run(ms(100));
    }
    rig.say(1, Seat(0), hello(1, 0, Purpose::Join, &forged));
    // The lease that would show the forgery is late.
    rig.lose = Box::new(|_, message| matches!(message, Message::LogPosition(_)));
    rig.run(ms(600));
    rig.say(1, Seat(0), Up::Who(WhoUp::Ask(vec![BodyId(1)])));
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(1000));
    assert_eq!((rig.was_welcomed(1), &rig.closes[..]), (false, &[(ConnectionId(1), Reason::BadTicket)][..]));
}

#[test]
fn a_seat_that_is_given_up_and_asked_for_again_does_not_mix_the_two_tickets() {
    let mut rig = venue();
    let (stage, fan) = (issue(KEY, 1, Performer, rig.now + ms(2000)), issue(KEY, 3, Fan, Time::NEVER));
    rig.open(1);
    rig.say(1, Seat(0), hello(1, 0, RESUME, &stage));
    rig.say(1, Seat(0), Up::Bye { attempt: 1 });
    rig.say(1, Seat(0), hello(1, 1, Purpose::Partner { gate: 1 }, &fan));
    rig.say(1, Seat(0), roles(1, 0, PartnerState::Dialling));
    rig.run(ms(4000));
    assert!(rig.heard(1).any(|(_, it)| it == Down::Ready), "the second ticket was not checked");
    assert_eq!((rig.was_welcomed(1), rig.gate.players()), (false, 0));
}

#[test]
fn the_last_ticket_that_a_seat_has_shown_holds_even_if_it_takes_time_or_the_role_away() {
    // With how long the seat then lasts, in whole seconds. The second ticket has just under two.
    let cases = [
        (1, Performer, Performer, Some(1)),
        (1, Performer, Fan, Some(0)),
        (3, Fan, Spectator, Some(0)),
        (SPECTATOR, Spectator, Fan, Some(0)),
        (3, Fan, Performer, None),
    ];
    for case @ (player, first, second, lasts) in cases {
        let mut rig = venue();
        rig.open(1);
        rig.say(1, Seat(0), hello(1, 0, Purpose::Join, &issue(KEY, player, first, Time::NEVER)));
        rig.run(ms(900));
        assert!(rig.was_welcomed(1));
        rig.say(1, Seat(0), Up::StandBy { ticket: &issue(KEY, player, second, rig.now + ms(2000)) });
        let ended = (0..5).find(|_| {
            rig.run(ms(1000));
            rig.closes == [(ConnectionId(1), Reason::BadTicket)]
        });
        assert_eq!(ended, lasts, "{case:?}");
    }
}

#[test]
fn a_banned_player_cannot_keep_a_connection_by_talking() {
    let talks: [fn(&mut Rig, u32); 3] = [
        |rig, nth| rig.say(3, Seat(0), input(3, nth, rig.tick())),
        |rig, _| rig.say(3, Seat(0), Up::Bye { attempt: 1 }),
        |rig, nth| {
            rig.say(3, Seat(0), hello(nth + 1, 0, RESUME, "never checked"));
            rig.say(3, Seat(0), Up::Bye { attempt: nth + 1 });
        },
    ];
    for (which, talk) in talks.into_iter().enumerate() {
        let mut rig = venue();
        rig.admit([3]);
        rig.impose(3, Sanction::Banned(rig.tick()));
        for nth in 1..=45 {
            rig.run(ms(1000));
            talk(&mut rig, nth);
        }
        assert_eq!(rig.closes, [(ConnectionId(3), Reason::Idle)], "talk {which}");
    }
}

#[test]
fn a_banned_player_cannot_keep_a_connection_by_showing_their_ticket() {
    for stands_by in [false, true] {
        let (mut rig, ticket) = (venue(), &super::rig::ticket(3));
        rig.admit([3]);
        rig.impose(3, Sanction::Banned(rig.tick()));
        for nth in 1..=33 {
            rig.run(ms(2000));
            match stands_by {
                true => rig.say(3, Seat(nth as u16), Up::StandBy { ticket }),
                false => rig.say(3, Seat(0), hello(nth + 1, 0, RESUME, ticket)),
            }
        }
        assert_eq!(rig.closes, [(ConnectionId(3), Reason::Idle)], "{stands_by}");
    }
}

#[test]
fn a_newcomers_partner_does_not_end_a_session_that_the_log_has_yet_to_hear_of() {
    let mut rig = venue();
    rig.open(1);
    rig.say(1, Seat(0), hello(1, 0, Purpose::Partner { gate: 1 }, &issue(KEY, 3, Fan, Time::NEVER)));
    rig.say(1, Seat(0), roles(1, 0, PartnerState::Dialling));
    rig.run(ms(100));
    // As the log answers when a ban has been lifted just as the gate asked.
    let ended = vec![(SessionKey { player: PlayerId(3), id: SessionId(0) }, SessionEnd::Unknown)];
    rig.tell(Address::Log(Group::Control, rig.leader), SessionReply { ended, ..Default::default() }.into());
    rig.packets.clear();
    rig.run(ms(600));
    assert!(rig.heard(1).count() > 0 && rig.heard(1).all(|(_, it)| it == Down::Ready));
}

/// Few connections, seats, attempts and sessions, so that each comes round again and again.
fn do_anything(rig: &mut Rig, rng: &mut Rng, tickets: &[String]) {
    let (connection, seat, attempt) = (rng.u32(1..=3), Seat(rng.u16(0..4) / 3), rng.u32(0..4));
    let (ticket, player) = (&tickets[rng.usize(..tickets.len())], [1, 3, 4, SPECTATOR][rng.usize(..4)]);
    let purposes = [
        Purpose::Join,
        Purpose::Queue,
        RESUME,
        Purpose::Partner { gate: 1 },
        Purpose::Promote { last_input: InputNumber(0) },
    ];
    for closed in std::mem::take(&mut rig.closes) {
        rig.open(closed.0.0 as u32);
    }
    let message = match rng.u8(..100) {
        0..35 => hello(attempt, rng.u64(..2), purposes[rng.usize(..purposes.len())], ticket),
        35..45 => Up::Bye { attempt },
        45..52 => Up::StandBy { ticket },
        52..56 => roles(attempt, rng.u32(..2), PartnerState::Ready),
        56..61 => moved_on(attempt, rng.bool().then_some(1)),
        61..65 => Up::Who(WhoUp::Ask(vec![BodyId(1)])),
        65..67 => Up::Leave { body: if rng.bool() { NO_BODY } else { BodyId(player) } },
        67..70 => input(player, rng.u32(1..2000), rig.tick()),
        70 => {
            let tick = rig.tick();
            let sanctions =
                [Sanction::Banned(tick), Sanction::Removed(tick), Sanction::Unbanned, Sanction::Unbanned];
            return rig.impose(player, sanctions[rng.usize(..4)]);
        }
        71 => {
            let keys = [&[KEY][..], &[KEY, NEXT_KEY], &[NEXT_KEY]][rng.usize(..3)].iter();
            let public = |&key| TicketIssuer::from_secret([key; 32]).checker().key_in_file();
            rig.cluster_state.admission.ticket_keys = keys.map(public).collect();
            rig.cluster_state.version += 1;
            return;
        }
        72..75 => {
            let which = rng.u8(..6);
            rig.lose = Box::new(move |_, message| match message {
                Message::SessionReply(_) => which == 0,
                Message::LogPosition(_) | Message::Endings(_) => which == 1,
                _ => false,
            });
            return;
        }
        75..77 => return rig.open(connection),
        77 if rng.u8(..4) == 0 => {
            return (0..rng.u8(10..=32)).for_each(|_| rig.gate.frontends[0].age_by_a_second());
        }
        _ => return rig.run(ms([1, 3, 20, 150][rng.usize(..4)])),
    };
    rig.say(connection, seat, message);
}

#[test]
fn no_order_of_hellos_byes_renewals_bans_and_lapses_seats_anyone_without_a_ticket_of_their_own() {
    let soon = super::rig::SCHEDULE.starts + ms(3000);
    let mut tickets = vec![issue(STRANGERS_KEY, 3, Fan, Time::NEVER), issue(KEY, 1, Performer, soon)];
    let holders = [
        (1, Performer),
        (1, Fan),
        (3, Fan),
        (3, Performer),
        (4, Fan),
        (4, Spectator),
        (SPECTATOR, Spectator),
    ];
    tickets.extend(holders.map(|(player, role)| issue(KEY, player, role, Time::NEVER)));
    tickets.extend([issue(NEXT_KEY, 1, Performer, Time::NEVER), issue(NEXT_KEY, 3, Fan, Time::NEVER)]);
    let mut steps_with_players = 0;
    for seed in 0..60 {
        println!("seed {seed}");
        let (mut rig, mut rng) = (venue(), Rng::with_seed(seed));
        for _ in 0..500 {
            do_anything(&mut rig, &mut rng, &tickets);
            rig.gate.frontends[0].audit();
            steps_with_players += u32::from(rig.gate.players() > 0);
        }
    }
    assert!(steps_with_players > 3000, "only {steps_with_players} steps had a player");
}
