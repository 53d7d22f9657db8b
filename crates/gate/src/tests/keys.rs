//! A rotation of the ticket key holds at every gate, whatever has happened to that gate (P11).

use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::event::Event;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{GateHeartbeat, SessionReply};
use quayside_cluster::{Address, Message};
use quayside_wire::{
    Area, Down, Numbering, PlayerId, Purpose, Reason, Seat, SessionId, Standing, Ticket, TicketIssuer,
    TicketKey, Time, Up, VERSION,
};
use quayside_world::{InputNumber, PlayerRole};

use super::rig::{Rig, SPECTATOR, hello, moved_on, ms, ticket_as};
use super::small_venue;
use crate::{Carrier, ConnectionId};

const OLD: u8 = 7;
const NEW: u8 = 9;

/// The player resumes on the connection of their own number, and stands by on the next.
fn come(rig: &mut Rig, player: u32, key: u8) {
    let ticket = Ticket::new(PlayerId(player.into()), Area::Anywhere, Time::NEVER);
    let ticket = &TicketIssuer::from_secret([key; 32]).issue(&ticket);
    let purpose = Purpose::Resume { last_input: InputNumber(0) };
    let hello = Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket };
    for (connection, message) in [(player, hello), (player + 1, Up::StandBy { ticket })] {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
        rig.say(connection, Seat(0), message);
    }
}

fn is_let_in(rig: &Rig, player: u32) -> [bool; 2] {
    [player, player + 1].map(|it| rig.heard(it).any(|(_, it)| matches!(it, Down::Welcome(_) | Down::Ready)))
}

fn cut_off_and_rotate(rig: &mut Rig) {
    rig.lose = Box::new(|from, _| matches!(from, Address::Log(Group::Control, _)));
    let key = TicketKey::from_pem(&TicketIssuer::from_secret([NEW; 32]).checker().to_pem()).unwrap();
    rig.cluster_state.admission.ticket_keys = vec![key];
    rig.cluster_state.version += 1;
}

fn signed(player: u32, role: PlayerRole, key: u8) -> String {
    let mut ticket = Ticket::new(PlayerId(player.into()), Area::Anywhere, Time::NEVER);
    ticket.profile.role = role;
    TicketIssuer::from_secret([key; 32]).issue(&ticket)
}

fn accept(rig: &mut Rig, keys: &[u8]) {
    let public = |&key| TicketIssuer::from_secret([key; 32]).checker().key_in_file();
    rig.cluster_state.admission.ticket_keys = keys.iter().map(public).collect();
    rig.cluster_state.version += 1;
    rig.run(ms(300));
}

#[test]
fn a_dropped_key_ends_every_seat_whose_last_ticket_it_has_signed_and_no_other() {
    use PlayerRole::{Fan, Performer, Spectator};
    let seats = [
        (2, Fan, Some(Purpose::Join)),
        (2, Fan, Some(Purpose::Partner { gate: 1 })),
        (2, Fan, None),
        (2, Performer, Some(Purpose::Join)),
        (SPECTATOR, Spectator, Some(Purpose::Join)),
    ];
    // The key of the first ticket, and the player and key of one that is shown later.
    let tickets = |own| {
        [(OLD, None, true), (NEW, None, false), (OLD, Some((own, NEW)), false), (OLD, Some((3, NEW)), true)]
    };
    for seat @ (player, role, purpose) in seats {
        for case @ (first, later, is_ended) in tickets(player) {
            let mut rig = small_venue();
            rig.crowd.performers = if role == Performer { 2 } else { 0 };
            accept(&mut rig, &[OLD, NEW]);
            let ticket = &signed(player, role, first);
            let hello =
                |purpose| Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket };
            rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
            rig.say(2, Seat(0), purpose.map_or(Up::StandBy { ticket }, hello));
            rig.run(ms(500));
            if let Some((player, key)) = later {
                rig.say(2, Seat(0), Up::StandBy { ticket: &signed(player, role, key) });
            }
            assert!(is_let_in(&rig, 2)[0] && rig.closes.is_empty(), "{seat:?}");
            accept(&mut rig, &[NEW]);
            let ended = Vec::from_iter(is_ended.then_some((ConnectionId(2), Reason::BadTicket)));
            assert_eq!(rig.closes, ended, "{seat:?}, {case:?}");
        }
    }
}

#[test]
fn a_dropped_key_ends_the_wait_of_one_who_is_in_the_queue() {
    let mut rig = small_venue();
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
    let (session, ticket) = (SessionId(0), &signed(2, PlayerRole::Fan, OLD));
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    rig.say(2, Seat(0), Up::Hello { version: VERSION, attempt: 1, session, purpose: Purpose::Queue, ticket });
    rig.run(ms(100));
    let standing = Standing { place: 9, wait_s: 0, again_ms: 3000 };
    let standings = vec![(SessionKey { player: PlayerId(2), id: session }, standing)];
    rig.lose = Box::new(|_, _| false);
    rig.tell(
        Address::Log(Group::Control, rig.leader),
        SessionReply { standings, ..Default::default() }.into(),
    );
    rig.run(ms(100));
    assert!(rig.heard(2).any(|(_, it)| matches!(it, Down::Queued { .. })) && rig.closes.is_empty());
    accept(&mut rig, &[NEW]);
    assert_eq!(rig.closes, [(ConnectionId(2), Reason::BadTicket)]);
}

/// The lease comes back before the cluster state does.
#[test]
fn a_gate_that_missed_a_rotation_refuses_the_old_key_and_takes_the_new() {
    let mut rig = small_venue();
    cut_off_and_rotate(&mut rig);
    rig.run(ms(1000));
    come(&mut rig, 2, OLD);
    come(&mut rig, 4, NEW);
    rig.run(ms(500));
    rig.lose = Box::new(|_, message| matches!(message, Message::ControlUpdate(_)));
    rig.run(ms(500));
    assert_eq!([2, 4].map(|player| is_let_in(&rig, player)), [[false; 2], [true; 2]]);
    rig.closes.sort_by_key(|&(connection, _)| connection);
    assert_eq!(rig.closes, [2, 3].map(|connection| (ConnectionId(connection), Reason::BadTicket)));
}

#[test]
fn a_gate_does_not_refuse_a_new_key_while_its_lease_runs_out() {
    let mut rig = small_venue();
    cut_off_and_rotate(&mut rig);
    come(&mut rig, 4, NEW);
    rig.run(ms(500));
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(500));
    assert_eq!((is_let_in(&rig, 4), &rig.closes[..]), ([true; 2], &[][..]));
}

/// The hello is checked under the last of the lease, and repeated for seconds. When the gate is back, the log's
/// answer to it comes before the new keys, or after them.
#[test]
fn a_resume_that_waits_for_the_log_through_a_rotation_is_judged_by_the_new_keys() {
    for keys_come_first in [true, false] {
        let mut rig = small_venue();
        cut_off_and_rotate(&mut rig);
        come(&mut rig, 2, OLD);
        for _ in 0..10 {
            rig.run(ms(300));
            rig.hello(2, Seat(0), 1, 2);
        }
        rig.lose = Box::new(move |_, message| matches!(message, Message::SessionReply(_)) == keys_come_first);
        rig.run(ms(300));
        rig.lose = Box::new(|_, _| false);
        rig.run(ms(500));
        assert!(!is_let_in(&rig, 2)[0], "keys come first: {keys_come_first}");
        assert!(rig.closes.contains(&(ConnectionId(2), Reason::BadTicket)));
    }
}

#[test]
fn a_player_whom_the_log_admits_while_the_gate_has_no_lease_is_welcomed_as_soon_as_it_has_one() {
    let mut rig = small_venue();
    rig.lose = Box::new(|from, _| matches!(from, Address::Log(Group::Control, _)));
    come(&mut rig, 2, OLD);
    rig.run(ms(1000));
    rig.lose = Box::new(|_, message| matches!(message, Message::LogPosition(_)));
    rig.run(ms(300));
    assert!(!is_let_in(&rig, 2)[0]);
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(80));
    assert!(is_let_in(&rig, 2)[0]);
}

/// W17. The seat was taken with a good ticket.
#[test]
fn a_partner_becomes_the_players_gate_only_for_a_ticket_that_is_still_good() {
    let issue = |key, expires| {
        TicketIssuer::from_secret([key; 32]).issue(&Ticket::new(PlayerId(2), Area::Anywhere, expires))
    };
    let good = issue(OLD, Time::NEVER);
    let resume = Purpose::Resume { last_input: InputNumber(0) };
    for (ticket, rotates, is_good) in [
        (&*good, false, true),
        (&issue(NEW, Time::NEVER), true, true),
        (&good, true, false),
        (&issue(OLD, Time(1)), false, false),
        ("garbage", false, false),
    ] {
        let mut rig = small_venue();
        let hello = |attempt, purpose, ticket| Up::Hello {
            version: VERSION,
            attempt,
            session: SessionId(0),
            purpose,
            ticket,
        };
        rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
        rig.say(2, Seat(0), hello(1, Purpose::Partner { gate: 1 }, &good));
        rig.run(ms(300));
        assert!(is_let_in(&rig, 2)[0]);
        if rotates {
            // The seat outlasts the old key, as it has shown the new.
            accept(&mut rig, &[OLD, NEW]);
            rig.say(2, Seat(0), Up::StandBy { ticket: &issue(NEW, Time::NEVER) });
            accept(&mut rig, &[NEW]);
            assert!(rig.closes.is_empty());
        }
        rig.run(ms(1000));
        rig.packets.clear();
        rig.say(2, Seat(0), hello(2, resume, ticket));
        rig.run(ms(500));
        assert_eq!(is_let_in(&rig, 2)[0], is_good, "{ticket}");
        assert_eq!(rig.closes.contains(&(ConnectionId(2), Reason::BadTicket)), !is_good, "{ticket}");
    }
}

#[test]
fn a_performers_session_goes_on_only_with_a_performers_ticket() {
    let issue = |role| ticket_as(2, role);
    let (own, resume) = (issue(PlayerRole::Performer), Purpose::Resume { last_input: InputNumber(0) });
    for (role, was_partner) in [PlayerRole::Performer, PlayerRole::Fan, PlayerRole::Spectator]
        .into_iter()
        .flat_map(|role| [(role, false), (role, true)])
    {
        let (mut rig, renewed) = (small_venue(), issue(role));
        rig.crowd.performers = 2;
        let hello = |attempt, purpose, ticket| Up::Hello {
            version: VERSION,
            attempt,
            session: SessionId(0),
            purpose,
            ticket,
        };
        rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
        if was_partner {
            rig.say(2, Seat(0), hello(1, Purpose::Partner { gate: 1 }, &own));
            rig.run(ms(1000));
            assert!(is_let_in(&rig, 2)[0]);
        }
        rig.packets.clear();
        rig.to_log = Some(Vec::new());
        rig.say(2, Seat(0), hello(2, resume, &renewed));
        rig.run(ms(500));
        let mut said = rig.to_log.iter().flatten();
        let is_demoted =
            said.any(|(_, it)| matches!(it, Message::AskEndings(ask) if !ask.demoted.is_empty()));
        let stays = role == PlayerRole::Performer;
        assert_eq!([is_let_in(&rig, 2)[0], is_demoted], [stays, !stays], "{role:?}");
    }
}

#[test]
fn a_performers_seat_ends_with_the_last_performers_ticket_that_it_has_shown() {
    use PlayerRole::{Fan, Performer};
    let cases = [
        (Fan, None, false),
        (Performer, None, true),
        (Performer, Some((2, Performer, OLD)), false),
        (Performer, Some((2, Fan, OLD)), true),
        (Performer, Some((1, Performer, OLD)), true),
        (Performer, Some((2, Performer, NEW)), true),
    ];
    for purpose in [Purpose::Join, Purpose::Partner { gate: 1 }] {
        for case @ (role, renewal, is_closed) in cases {
            let mut rig = small_venue();
            rig.crowd.performers = if role == Performer { 2 } else { 0 };
            let began = rig.now;
            let issue = |(player, role, key), lasts_ms| {
                let mut ticket = Ticket::new(PlayerId(player), Area::Anywhere, began + ms(lasts_ms));
                ticket.profile.role = role;
                TicketIssuer::from_secret([key; 32]).issue(&ticket)
            };
            let ticket = &issue((2, role, OLD), 3000);
            rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
            rig.say(
                2,
                Seat(0),
                Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket },
            );
            rig.run(ms(1900));
            assert!(is_let_in(&rig, 2)[0] && rig.closes.is_empty());
            if let Some(renewal) = renewal {
                rig.say(2, Seat(0), Up::StandBy { ticket: &issue(renewal, 6000) });
            }
            let closed = |rig: &Rig| rig.closes == [(ConnectionId(2), Reason::BadTicket)];
            rig.run(ms(2200));
            assert_eq!(closed(&rig), is_closed, "{purpose:?}, {case:?}");
            rig.run(ms(3000));
            assert_eq!(closed(&rig), role == Performer, "{purpose:?}, {case:?}");
        }
    }
}

/// An open bug: see `journal/bugs/bug-h1-between-two-bodies.md`. The login service has since made a spectator of them. The venue sees
/// only what it sees in the first case above, so a fix must also give that service a way to say so, and use it here.
#[test]
#[should_panic(expected = "they still have their seat")]
fn a_fan_who_withholds_a_spectators_ticket_plays_no_longer_than_the_fans_lasts() {
    let mut rig = small_venue();
    let ticket = Ticket::new(PlayerId(2), Area::Anywhere, rig.now + ms(2000));
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    rig.say(2, Seat(0), hello(VERSION, 1, &TicketIssuer::from_secret([OLD; 32]).issue(&ticket)));
    rig.run(ms(900));
    assert!(is_let_in(&rig, 2)[0]);
    rig.run(ms(3200));
    assert!(!rig.closes.is_empty(), "they still have their seat");
}

/// S7. The hello comes while the partner is cut off, and the keys are then changed, or stay.
#[test]
fn a_partner_that_missed_a_rotation_welcomes_nobody_on_the_old_key() {
    let ticket = Ticket::new(PlayerId(2), Area::Anywhere, Time::NEVER);
    let issuer = TicketIssuer::from_secret([OLD; 32]);
    let ticket = &issuer.issue(&ticket);
    for is_dropped in [true, false] {
        let mut rig = small_venue();
        let hello = |attempt, purpose| Up::Hello {
            version: VERSION,
            attempt,
            session: SessionId(0),
            purpose,
            ticket,
        };
        rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
        rig.say(2, Seat(0), hello(1, Purpose::Partner { gate: 1 }));
        rig.run(ms(300));
        assert!(is_let_in(&rig, 2)[0]);
        cut_off_and_rotate(&mut rig);
        rig.cluster_state.admission.ticket_keys.extend((!is_dropped).then(|| issuer.checker().key_in_file()));
        rig.run(ms(1000));
        rig.packets.clear();
        rig.say(2, Seat(0), hello(2, Purpose::Resume { last_input: InputNumber(0) }));
        rig.run(ms(300));
        rig.lose = Box::new(|_, _| false);
        rig.run(ms(500));
        assert_eq!(is_let_in(&rig, 2)[0], !is_dropped);
        assert_eq!(rig.closes.contains(&(ConnectionId(2), Reason::BadTicket)), is_dropped);
    }
}

#[test]
fn refused_tickets_are_counted_and_the_log_gets_one_reason_a_second() {
    let mut rig = small_venue();
    let expired =
        TicketIssuer::from_secret([OLD; 32]).issue(&Ticket::new(PlayerId(2), Area::Anywhere, Time(0)));
    rig.run(ms(300));
    for connection in 100..300 {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
        rig.say(connection, Seat(0), hello(VERSION, 1, &expired));
    }
    rig.run(ms(2000));
    let counts = Vec::from_iter(rig.events.iter().filter_map(|event| match event {
        Event::RefusedTickets { count, why } if why.contains("`exp`") => Some(*count),
        _ => None,
    }));
    assert!(counts.len() <= 2 && counts.iter().sum::<u32>() == 200, "{counts:?}");
}

#[test]
fn an_id_that_comes_before_the_worlds_numbering_is_not_refused_and_gets_in_afterwards() {
    let (mut rig, mut ticket) = (small_venue(), Ticket::new(PlayerId(0), Area::Anywhere, Time::NEVER));
    ticket.profile.login = "auth0|abc".parse().ok();
    let ticket = &TicketIssuer::from_secret([OLD; 32]).issue(&ticket);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(100), Carrier::Datagrams);
    for numbering in [None, Some(Numbering::new(b"secret", []))] {
        rig.cluster_state.admission.numbering = numbering;
        rig.cluster_state.version += 1;
        rig.run(ms(300));
        rig.say(100, Seat(0), Up::StandBy { ticket });
        rig.run(ms(200));
        assert_eq!((is_let_in(&rig, 100)[0], rig.closes.len()), (numbering.is_some(), 0));
    }
}

/// P4, S7. Their own gate falls silent, so this one covers for it.
#[test]
fn a_partner_goes_on_covering_one_who_has_to_renew_their_ticket_and_welcomes_only_the_new_one() {
    let mut rig = small_venue();
    let [old, new] = [rig.now + ms(1100), Time::NEVER].map(|expires| {
        TicketIssuer::from_secret([OLD; 32]).issue(&Ticket::new(PlayerId(2), Area::Anywhere, expires))
    });
    let hello = |attempt, purpose, ticket| Up::Hello {
        version: VERSION,
        attempt,
        session: SessionId(0),
        purpose,
        ticket,
    };
    let promote = Purpose::Promote { last_input: InputNumber(0) };
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    rig.say(2, Seat(0), hello(1, Purpose::Partner { gate: 1 }, &old));
    rig.run(ms(1300));
    rig.packets.clear();
    let last = GateHeartbeat { heard: rig.tick() - 12, sent: rig.tick() - 12, ..GateHeartbeat::default() };
    rig.tell(Address::Gate(GateId(1)), last.into());
    rig.say(2, Seat(0), hello(2, promote, &old));
    rig.say(2, Seat(0), moved_on(2, None));
    rig.run(ms(1000));
    assert_eq!((is_let_in(&rig, 2)[0], &rig.closes[..]), (false, &[][..]));
    assert!(rig.heard(2).any(|(_, it)| it == Down::Renew { attempt: 2 }));
    assert!(rig.scenes(2).filter(|(_, scene)| scene.is_final()).count() >= 29);
    rig.say(2, Seat(0), hello(2, Purpose::Resume { last_input: InputNumber(0) }, &new));
    rig.run(ms(50));
    assert!(is_let_in(&rig, 2)[0]);
}

#[test]
fn the_log_is_told_in_order_of_each_ticket_that_changes_a_sessions_passes_or_has_a_reward() {
    let issue = |bits, reward, expires| {
        let profile = quayside_wire::Profile {
            passes: quayside_world::Passes::from_bits(bits),
            reward,
            ..Default::default()
        };
        let ticket =
            Ticket { profile, ..Ticket::new(PlayerId(2), Area::Anywhere, Time::NEVER - ms(expires)) };
        TicketIssuer::from_secret([OLD; 32]).issue(&ticket)
    };
    let tickets = [issue(0, 5, 0), issue(1, 0, 0), issue(0, 0, 0), issue(0, 0, 9000)];
    let (mut rig, purpose) = (small_venue(), Purpose::Resume { last_input: InputNumber(0) });
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    for ticket in &tickets {
        rig.say(
            2,
            Seat(0),
            Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket },
        );
        rig.run(ms(500));
    }
    let told = [(); 4].map(|()| {
        rig.to_log = Some(Vec::new());
        rig.run(ms(500));
        let (replica, renewal) = rig.to_log.take()?.into_iter().find_map(|(to, message)| match message {
            Message::SessionRequest(mut request) => Some((to, request.renewals.pop()?)),
            _ => None,
        })?;
        rig.tell(
            replica,
            SessionReply { renewed: vec![(renewal.session, renewal.shown)], ..Default::default() }.into(),
        );
        rig.run(ms(50));
        Some(renewal.ticket.map(|it| it.to_string()))
    });
    assert_eq!(told, [Some(Some(tickets[0].clone())), Some(Some(tickets[1].clone())), Some(None), None]);
}
