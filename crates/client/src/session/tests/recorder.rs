//! A session that can write down all that it is told and all that it says.

use std::fmt::{self, Write};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use quayside_wire::{Answer, CueDraft, PlayerId, Reason, Seat};
use quayside_world::{BodyId, Intent};

use crate::{Acted, CannotAct, ConnectionAction, Event, Session};

/// The present connection, the standby and the old one, as the record names them.
const ROLES: [&str; 3] = ["present", "standby", "old"];

/// Each line is `MICROSECONDS CALL ARGUMENTS => RESULT`. What is reached only through `Deref` is not recorded.
pub struct Recorder {
    session: Session,
    pub record: Option<String>,
}

impl Recorder {
    pub fn new(session: Session) -> Recorder {
        Recorder { session, record: None }
    }

    /// As if it had gone to another process.
    pub fn save_and_restore(&mut self) -> postcard::Result<()> {
        self.session = postcard::from_bytes(&postcard::to_stdvec(&self.session)?)?;
        Ok(())
    }

    /// For the calls that take only the time and give nothing.
    pub fn call(&mut self, now: Duration, name: &str, call: fn(&mut Session, Duration)) {
        call(&mut self.session, now);
        self.note(now, format_args!("{name} =>"));
    }

    pub fn act(&mut self, now: Duration, intent: Intent) -> Result<Acted, CannotAct> {
        let acted = self.session.act(now, intent);
        let Intent { heading, facing, pace, deeds } = intent;
        self.note(now, format_args!("act {heading} {facing} {pace} {deeds} =>{}", stamp(acted.ok())));
        acted
    }

    pub fn act_again(&mut self, now: Duration) -> Option<Acted> {
        let acted = self.session.act_again(now);
        if acted.is_some() || now.as_millis().is_multiple_of(50) {
            self.note(now, format_args!("actAgain =>{}", stamp(acted)));
        }
        acted
    }

    pub fn give_cue(&mut self, now: Duration, bytes: usize) -> Option<u64> {
        let draft = CueDraft { topic: "song".into(), data: "x".repeat(bytes).into(), ..CueDraft::default() };
        let given = self.session.give_cue(draft);
        let said = given.map_or_else(|refusal| format!("{refusal:?}"), |key| key.to_string());
        self.note(now, format_args!("giveCue {bytes} => {said}"));
        given.ok()
    }

    pub fn renew_ticket(&mut self, now: Duration, ticket: &str) {
        self.session.renew_ticket(ticket);
        self.note(now, format_args!("renewTicket {ticket} =>"));
    }

    /// Gives the reason, if that ends the session.
    pub fn expire(&mut self, now: Duration) -> Option<Reason> {
        let mut last = None;
        self.session.expire(now, |event| last = Some(event));
        let Event::Ended { reason, .. } = last? else { return None };
        self.note(now, format_args!("expire => ended:{reason:?}"));
        Some(reason)
    }

    pub fn set_budget(&mut self, now: Duration, kbit: u16) {
        self.session.set_budget(kbit);
        self.note(now, format_args!("setBudget {kbit} =>"));
    }

    pub fn ask_who(&mut self, now: Duration, body: u32) {
        self.session.ask_who(BodyId(body));
        self.note(now, format_args!("askWho {body} =>"));
    }

    /// Players 0, 1 and so on.
    pub fn follow(&mut self, now: Duration, count: u64) {
        self.session.follow(&Vec::from_iter((0..count).map(PlayerId)));
        self.note(now, format_args!("follow {count} =>"));
    }

    pub fn connection_action(&mut self, now: Duration) -> Option<ConnectionAction> {
        let connection_action = self.session.connection_action(now)?;
        self.note(now, format_args!("connection_action => {connection_action:?}"));
        Some(connection_action)
    }

    pub fn transmit(&mut self, now: Duration, role: usize) -> Option<Vec<u8>> {
        let writers = [Session::transmit, Session::transmit_to_standby, Session::transmit_to_old_gate];
        let mut packet = Vec::new();
        let has_written = writers[role](&mut self.session, now, Seat(0), &mut packet);
        self.note(now, format_args!("transmit {} => {}", ROLES[role], Hex(&packet)));
        has_written.then_some(packet)
    }

    pub fn receive_on<'a>(&mut self, now: Duration, role: usize, packet: &'a [u8]) -> Vec<Event<'a>> {
        let mut events = Vec::new();
        match ROLES[role] {
            "standby" => self.session.receive_from_standby(now, packet, |it| events.push(it)).unwrap(),
            "old" => self.session.receive_from_old_gate(now, packet, |it| events.push(it)).unwrap(),
            _ => self.session.receive(now, packet, |it| events.push(it)).unwrap(),
        }
        if self.record.is_some() {
            let told = String::from_iter(events.iter().map(name));
            self.note(now, format_args!("receive {} {} =>{told}", ROLES[role], Hex(packet)));
            self.note_wake(now);
        }
        events
    }

    /// With the clock, this shows a difference long before it changes a packet.
    pub fn note_wake(&mut self, now: Duration) {
        let wake = Some(self.next_wake()).filter(|&it| it != Duration::MAX).map(|it| it.max(now).as_micros());
        let (time, round_trip) = (self.venue_time(now).map_or(0, |it| it.0), self.round_trip().as_micros());
        self.note(now, format_args!("state => {} {time} {round_trip}", wake.unwrap_or(0)));
    }

    fn note(&mut self, now: Duration, line: fmt::Arguments) {
        self.record.iter_mut().for_each(|record| writeln!(record, "{} {line}", now.as_micros()).unwrap());
    }
}

fn stamp(acted: Option<Acted>) -> String {
    acted.map_or(String::new(), |Acted { input, .. }| format!(" {} {}", input.number.0, input.tick.0))
}

fn name(event: &Event) -> String {
    match event {
        Event::Joined(_) => " joined".into(),
        Event::Resumed => " resumed".into(),
        Event::Answered { input, answer } => {
            format!(" answer:{}:{}", input.number.0, matches!(answer, Answer::Accepted(_)))
        }
        Event::Frame(_) => " frame".into(),
        Event::Move { .. } => " move".into(),
        Event::Left(_) => " left".into(),
        Event::TurnedAway { .. } => " turnedAway".into(),
        Event::Ended { reason, .. } => format!(" ended:{reason:?}"),
        Event::Cue(cue) => format!(" cue:{}", cue.number.0),
        Event::CueMoved(_) => " cueMoved".into(),
        Event::CueJudged { verdict: Some(_), .. } => " cueJudged".into(),
        Event::Person { .. } => " person".into(),
        Event::WhoUnanswered { .. } => " whoUnanswered".into(),
        Event::Number { .. } => " number".into(),
        Event::Sample(_) => " sample".into(),
        Event::Following(_) => " following".into(),
        _ => String::new(),
    }
}

struct Hex<'a>(&'a [u8]);

impl fmt::Display for Hex<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(out, "{byte:02x}"))
    }
}

impl Deref for Recorder {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl DerefMut for Recorder {
    fn deref_mut(&mut self) -> &mut Session {
        &mut self.session
    }
}
