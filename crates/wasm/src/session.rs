//! A session's calls, and its events as `web/client/src/session.ts` describes them.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_client::{
    Cloakroom, ConnectionAction, CrowdWish, CuesHad, Event, Platform, QueuePlace, Session,
};
use quayside_wire::{CueDraft, PlayerId, Seat, SessionId};
use quayside_world::{BodyId, Intent, Place, Terrain, Tick};

use crate::down::{self, tagged};
use crate::js::{FromJs, Js, ToJs, object};
use crate::venue::OnItsTerrain;
use crate::{exports, objects, show};

/// A gate answers five questions about exact state a second.
const EXACT_EVERY: Duration = Duration::from_millis(200);

struct Player {
    session: Session,
    /// Of the last board that was told.
    board: Tick,
    /// Of the last venue that was told. It may be 100,000 objects, so it crosses only once.
    terrain: Option<Terrain>,
    /// Questions that wait for the session to have room, and when it may be given the next.
    exact: VecDeque<(Tick, BodyId)>,
    exact_due: Duration,
}

/// Which of the player's connections, as a place in `ROLES` in switchboard.ts.
enum Role {
    Present,
    Standby,
    Old,
}

impl FromJs for Role {
    fn from_js(value: Js) -> Role {
        match u8::from_js(value) {
            0 => Role::Present,
            1 => Role::Standby,
            _ => Role::Old,
        }
    }
}

impl FromJs for Platform {
    fn from_js(it: Js) -> Platform {
        Platform {
            handshake_trips: it.get("handshakeTrips"),
            turn_every: it.get("turnEvery"),
            acts_ahead: it.get("actsAhead"),
        }
    }
}

impl Player {
    fn new(ticket: &str, id: SessionId, options: Js) -> Player {
        let mut session = Session::on(options.get("platform"), ticket, id);
        session.share_cues_through(Cloakroom::of_the_program());
        if options.get("venue") {
            session.follow_venue();
        }
        if options.get("queue") {
            session.wait_in_queue();
        }
        if options.get("canRenew") {
            session.expect_renewals();
        }
        if options.get("wholeCrowd") {
            session.watch_crowd(CrowdWish::Decode);
        }
        Player { session, board: Tick(0), terrain: None, exact: VecDeque::new(), exact_due: Duration::ZERO }
    }

    fn receive(&mut self, now: Duration, from: Role, packet: &[u8]) -> Js {
        let (session, events) = (&mut self.session, Js::empty_list());
        let tell: &mut dyn FnMut(Event) = &mut |event| match &event {
            Event::Venue(venue)
                if self.terrain.replace(venue.terrain.clone()).as_ref() == Some(&venue.terrain) =>
            {
                events.push(tagged!("venueChanged", venue: OnItsTerrain(venue)))
            }
            _ => tell(events, &event),
        };
        // What cannot be read counts as lost. A gate that sends only such is left for being silent.
        _ = match from {
            Role::Present => session.receive(now, packet, tell),
            Role::Standby => session.receive_from_standby(now, packet, tell),
            Role::Old => session.receive_from_old_gate(now, packet, tell),
        };
        session.take_showings().for_each(|showing| events.push(tagged!("crowd", showing: showing)));
        if let Some(board) = session.board(now).filter(|board| board.tick > self.board) {
            self.board = board.tick;
            events.push(tagged!("board", board: board));
        }
        events
    }

    fn transmit(&mut self, now: Duration, to: Role) -> Option<Js> {
        if let Some(&(tick, body)) = self.exact.front()
            && now >= self.exact_due
            && self.session.ask_exact(tick, body)
        {
            self.exact.pop_front();
            self.exact_due = now + EXACT_EVERY;
        }
        let write = match to {
            Role::Present => Session::transmit,
            Role::Standby => Session::transmit_to_standby,
            Role::Old => Session::transmit_to_old_gate,
        };
        let mut packet = Vec::new();
        write(&mut self.session, now, Seat(0), &mut packet).then(|| Js::array(&packet))
    }

    fn clock(&self, now: Duration) -> Option<Js> {
        let offset = self.session.venue_time(now)?.0 as i64 - now.as_micros() as i64;
        let schedule = self.session.schedule().map(|it| object! { tick: it.tick, starts: it.starts });
        Some(object! { offset: offset, roundTrip: self.session.round_trip(), schedule: schedule })
    }
}

fn tell(events: Js, event: &Event) {
    events.push(match event {
        Event::Joined(_) => tagged!("seated", resumed: false),
        Event::Resumed => tagged!("seated", resumed: true),
        Event::TurnedAway { reason, retry_after } => {
            tagged!("turnedAway", reason: reason, retryMs: retry_after.as_millis() as u64)
        }
        Event::Queued(place) => tagged!("queued", ..place),
        Event::Answered { input, answer } => tagged!("answer", ..down::answer(input.number, *answer)),
        Event::Frame(frame) => tagged!("frame", sections: frame),
        Event::Exact { tick, body, finding } => tagged!("exact", ..finding, tick: tick, body: body),
        Event::Venue(venue) => tagged!("venue", venue: venue),
        Event::Cue(cue) => tagged!("cue", cue: cue),
        Event::CueMoved(cue) => tagged!("cueMoved", cue: cue),
        Event::CueJudged { key, verdict: Some(verdict) } => {
            tagged!("cueJudged", ..show::verdict(*key, *verdict))
        }
        Event::Person { body, person } => tagged!("person", body: body, person: person),
        Event::WhoUnanswered { body } => tagged!("whoUnanswered", body: body),
        Event::Number { id, player } => tagged!("number", id: Js::text(id.as_str()), player: player),
        Event::Sample(sample) => tagged!("sample", ..sample),
        Event::Following(friends) => tagged!("following", friends: show::friends(friends)),
        Event::Move { address } => tagged!("move", address: Js::text(address)),
        Event::Left(_) => tagged!("left"),
        Event::Ended { reason, why } => tagged!("ended", reason: reason, why: Js::text(why)),
        // The event that follows these fails every call that waits for an answer or a verdict.
        Event::Abandoned(_) | Event::CueJudged { verdict: None, .. } => return,
    });
}

impl ToJs for QueuePlace {
    fn to_js(&self) -> Js {
        object! { place: self.place, waitMs: self.wait.map(|it| it.as_millis() as u64) }
    }
}

impl ToJs for ConnectionAction {
    fn to_js(&self) -> Js {
        Js::word(match self {
            ConnectionAction::Dial => "dial",
            ConnectionAction::DialStandby => "dialStandby",
            ConnectionAction::DropStandby => "dropStandby",
            ConnectionAction::Switch => "switch",
            ConnectionAction::Move => "move",
            ConnectionAction::RetireStandby => "retireStandby",
            ConnectionAction::DropOld => "dropOld",
            ConnectionAction::HangUp => "hangUp",
        })
    }
}

exports! {
    fn session_new(ticket: String, id: SessionId, options: Js) { objects::keep(Player::new(&ticket, id, options)) }
}

exports! {
    impl Player;

    fn session_body(it) { it.session.body() }
    fn session_cluster(it) { it.session.cluster().map(|name| Js::text(&show::hex(&name.to_be_bytes()))) }
    fn session_clock(it, now: Duration) { it.clock(now) }
    fn session_queue_place(it) { it.session.queue_place() }
    fn session_partner_address(it) { it.session.partner_address().map(Js::text) }
    fn session_is_playing(it) { it.session.is_playing() }
    fn session_is_seated(it) { it.session.is_seated() }
    fn session_is_at_the_door(it) { it.session.is_at_the_door() }
    fn session_next_wake(it) { it.session.next_wake() }

    fn session_renew_ticket(it, ticket: String) { it.session.renew_ticket(&ticket) }
    fn session_take_wish_for_new_ticket(it) { it.session.take_wish_for_new_ticket() }
    fn session_take_need_for_new_ticket(it) { it.session.take_need_for_new_ticket() }
    fn session_join(it, now: Duration) { it.session.join(now) }
    fn session_leave(it, now: Duration) { it.session.leave(now) }
    fn session_leave_queue(it, now: Duration) { it.session.leave_queue(now) }
    fn session_expire(it, now: Duration) {
        let events = Js::empty_list();
        it.session.expire(now, |event| tell(events, &event));
        events
    }

    fn session_act(it, now: Duration, intent: Intent) { it.session.act(now, intent).ok().map(|it| it.input) }
    fn session_act_again(it, now: Duration) { it.session.act_again(now).map(|it| it.input) }
    fn session_say(it, now: Duration, word: u16) {
        let made = it.session.say(now, word).ok();
        Js::list(made.into_iter().flat_map(|(said, resumed)| [Some(said), resumed]).flatten().map(|it| it.input))
    }
    fn session_give_cue(it, draft: CueDraft) {
        it.session.give_cue(draft).map_or_else(|refusal| refusal.to_js(), |key| key.to_js())
    }
    fn session_stream(it, now: Duration, bytes: Js) { it.session.stream(now, &bytes.to_bytes()).is_ok() }
    fn session_cues_had(it) { Js::array(&it.session.cues_had().to_bytes()) }
    fn session_recalls_cues(it) { it.session.recalls_cues() }
    fn session_recall_cues(it, bytes: Js) {
        CuesHad::from_bytes(&bytes.to_bytes()).map(|had| it.session.recall_cues(had)).is_ok()
    }
    fn session_ask_exact(it, tick: Tick, body: BodyId) { it.exact.push_back((tick, body)) }
    fn session_ask_who(it, body: BodyId) { it.session.ask_who(body) }
    fn session_ask_number(it, id: String) { id.parse().is_ok_and(|id| it.session.ask_number(&id)) }
    fn session_follow(it, friends: Vec<PlayerId>) { it.session.follow(&friends) }
    fn session_set_budget(it, kbit: u16) { it.session.set_budget(kbit) }
    fn session_set_camera(it, metres: Option<[f64; 2]>) {
        it.session.set_camera(metres.map(|[x, y]| Place::from_metres(x, y)))
    }

    fn session_connection_action(it, now: Duration) { it.session.connection_action(now) }
    fn session_opened(it, now: Duration) { it.session.opened(now) }
    fn session_disconnected(it) { it.session.disconnected() }
    fn session_standby_opened(it, now: Duration) { it.session.standby_opened(now) }
    fn session_standby_disconnected(it) { it.session.standby_disconnected() }
    fn session_receive(it, now: Duration, from: Role, packet: Js) { it.receive(now, from, &packet.to_bytes()) }
    fn session_transmit(it, now: Duration, to: Role) { it.transmit(now, to) }
}
