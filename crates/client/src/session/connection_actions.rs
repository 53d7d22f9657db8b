//! When to dial, and when to change gate. The session decides, and its owner has the connections.

use std::time::Duration;

use quayside_wire::{Down, Malformed, Purpose, Reason, Seat, Ticket, Up, VERSION, envelopes};

use super::inputs::Inputs;
use super::old_seat::{Duty, OldSeat};
use super::standby::{Kind, open_line_kept_until};
use super::watch::{Deadlines, WORD_WITHIN};
use super::{AT_ONCE, Event, KEEPALIVE_AFTER, Line, NEVER, Session, Wish};

/// Beyond the usual patience with a silent gate. From 300 ms away, that still leaves time for P7.
const COVERED_GRACE: Duration = Duration::from_millis(200);
/// Nearly as long as a gate may be silent. A bad line often loses a few frames in a row.
const STILL_HEARD_FOR: Duration = Duration::from_millis(550);

/// A session that has not even pinged for this long has not been run, which is no fault of its gate.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// Something to do to the player's connections. Each dial should be to a gate that is not in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionAction {
    /// Hang up the present connection, if there is one, and dial another.
    Dial,
    /// To [`Session::partner_address`], if there is one. Hang up any standby that there was.
    DialStandby,
    DropStandby,
    /// Hang up the present connection. The standby becomes the present one.
    Switch,
    /// The same, but the present one becomes the old one, in place of any that there was. The player thus moves without a
    /// late input, and is covered until they have a partner again.
    Move,
    /// The standby becomes the old one, in place of any that there was.
    RetireStandby,
    DropOld,
    /// Hang up every connection. The player is far back in the queue, and will dial again when it is time.
    HangUp,
}

impl Session {
    /// The next connection action that is due, which the session takes to be done.
    pub fn connection_action(&mut self, now: Duration) -> Option<ConnectionAction> {
        if now >= self.last_sent + STALLED_AFTER {
            self.watch.on_own_stall(now);
        }
        let (_, connection_action) = self.connection_actions().find(|&(due, _)| due <= now)?;
        let (round_trip, handshake_trips) = (self.round_trip(), self.platform.handshake_trips);
        // A standby that should have been heard by now may be dead, or queued. It goes on racing a new try.
        let is_overdue =
            self.standby.call.is_some_and(|call| call.word_due(now, round_trip, handshake_trips) <= now);
        // Not so a partner that is still being dialled as the old seat covers. It would be hung up, and is the nearest to ready.
        let is_dialled = self.covering_seat().is_some() && self.standby.naming.is_dialling();
        // A gate that only fails to answer goes on sending final ticks until another has taken over.
        let is_heard =
            self.is_seated() && self.watch.heard().is_some_and(|heard| now < heard + STILL_HEARD_FOR);
        // So may a newcomer's, unheard: their partner's welcome shows that they have a body, and a far gate's first frames are still on their way.
        let may_be_sending = self.inputs.is_none()
            && matches!(self.line, Line::Greeting { .. })
            && self.standby.call.is_some_and(|call| call.is_seated() && call.watches);
        let connection_action = match connection_action {
            ConnectionAction::Switch if is_overdue && !is_dialled => ConnectionAction::Dial,
            ConnectionAction::Switch if is_heard || may_be_sending => ConnectionAction::Move,
            ConnectionAction::DropStandby if self.is_seated() && self.standby.is_replaced() => {
                ConnectionAction::RetireStandby
            }
            other => other,
        };
        match connection_action {
            ConnectionAction::Dial => {
                self.connected(now);
                self.standby.give_head_start(now);
            }
            ConnectionAction::DialStandby => self.standby.dial(now),
            ConnectionAction::DropStandby => self.standby_disconnected(),
            ConnectionAction::RetireStandby => {
                self.standby_disconnected();
                self.old_seat = Some(OldSeat::of_partner());
            }
            ConnectionAction::DropOld => self.old_seat = None,
            ConnectionAction::HangUp => {
                (self.queueing.must_hang_up, self.old_seat) = (false, None);
                self.standby_disconnected();
            }
            ConnectionAction::Switch | ConnectionAction::Move => {
                let has_raced = matches!(self.line, Line::Greeting { .. });
                let call = self.standby.take(now, has_raced).expect("there is a standby to change to");
                if connection_action == ConnectionAction::Move {
                    // The partner of an earlier gate would take that one for the gate which covers.
                    let may_cover = call.kind == Kind::AnyGate || call.watches;
                    // It is told with the hello. Both gates would send in full for as long as the program stalled between the two.
                    self.old_seat = Some(OldSeat::of_gate(now, may_cover));
                }
                self.greet(now, call.word_due(now, round_trip, handshake_trips));
                if let (Line::Greeting { takes_inputs, .. }, Some(inputs)) =
                    (&mut self.line, &mut self.inputs)
                    && call.is_seated()
                {
                    *takes_inputs = true;
                    inputs.resume(now);
                }
                if call.is_open {
                    self.opened(now);
                }
            }
        }
        Some(connection_action)
    }

    /// When the first of them is due.
    pub fn next_connection_action(&self) -> Duration {
        self.connection_actions().map(|(due, _)| due).fold(NEVER, Duration::min)
    }

    /// From now on, what is transmitted goes to a new connection. It need not have finished its handshake.
    pub fn connected(&mut self, now: Duration) {
        match self.wish {
            Wish::StayOut => self.line = Line::Unused,
            _ => self.greet(now, now + (self.platform.handshake_trips + 1) * self.round_trip() + WORD_WITHIN),
        }
    }

    /// The present connection's handshake is over. An owner that says so of a standby must say so of this too.
    pub fn opened(&mut self, now: Duration) {
        let word_due = now + self.round_trip() + WORD_WITHIN;
        if let Line::Greeting { is_open, .. } = &mut self.line {
            *is_open = true;
            self.watch.on_open(word_due);
        }
    }

    /// The connection has ended. The player can go on acting, and their inputs wait for the next.
    pub fn disconnected(&mut self) {
        self.line = Line::None;
    }

    /// Its handshake is over. It saves a round trip to say so.
    pub fn standby_opened(&mut self, now: Duration) {
        self.standby.on_open(now);
    }

    pub fn standby_disconnected(&mut self) {
        self.standby.hang_up();
    }

    /// Where [`ConnectionAction::DialStandby`] is to dial, as `host:port`. If there is none, any gate will do.
    pub fn partner_address(&self) -> Option<&str> {
        self.standby.naming.address()
    }

    /// Appends a packet for the standby connection, if one is due.
    pub fn transmit_to_standby(&mut self, now: Duration, seat: Seat, out: &mut Vec<u8>) -> bool {
        let Some(call) = self.standby.call else { return false };
        if call.is_seated() && self.ticket_for_partner.take_due(now) {
            Up::StandBy { ticket: Ticket::clip(&self.ticket) }.encode(seat, out);
            return true;
        }
        let (start, round_trip) = (out.len(), self.round_trip());
        if let Some(inputs) = self.inputs.as_mut().filter(|_| call.may_take_copies()) {
            inputs.write_copies(now, seat, out);
        }
        let asks = self.standby.ask(now, round_trip);
        if self.tells_partner_of_cues() {
            self.cues.write_for_partner(asks, seat, out);
        }
        if asks {
            let (attempt, session, ticket) = (self.attempt, self.id, Ticket::clip(&self.ticket));
            let purpose = Purpose::Partner { gate: self.standby.naming.gate };
            match call.kind {
                _ if call.is_seated() => {
                    // With the true time: by when its pong comes, the partner may be the player's own gate.
                    Up::Ping { echo: now.as_micros() as u64 }.encode(seat, out);
                    self.viewing.write_for_partner(now, attempt, seat, out);
                }
                Kind::AnyGate => Up::StandBy { ticket }.encode(seat, out),
                Kind::Partner => {
                    Up::Hello { version: VERSION, attempt, session, purpose, ticket }.encode(seat, out);
                    if self.inputs.is_none() {
                        self.roles().encode(seat, out);
                    }
                    self.viewing.write_for_partner(now, attempt, seat, out);
                }
                Kind::FormerPartner => {}
            }
        }
        if out.len() == start && self.partners_keepalive_due() <= now {
            self.cues.write_heard(seat, out);
        }
        self.standby.call.iter_mut().filter(|_| out.len() > start).for_each(|call| call.last_sent = now);
        out.len() > start
    }

    /// The player's own gate may be cut off from their shard, and then only the partner keeps their intent from lapsing.
    /// It is sent something that draws no reply, unless it has just had an input.
    fn partners_keepalive_due(&self) -> Duration {
        let is_active = self.inputs.as_ref().is_some_and(Inputs::is_active);
        let call = self.standby.call.filter(|call| call.is_seated() && is_active);
        call.map_or(NEVER, |call| call.last_sent + KEEPALIVE_AFTER)
    }

    fn tells_partner_of_cues(&self) -> bool {
        self.standby.takes_copies() && self.viewing.has_lower_budget()
    }

    pub(super) fn next_to_standby(&self) -> Duration {
        if self.tells_partner_of_cues() && self.cues.has_news_for_partner() {
            return AT_ONCE;
        }
        let inputs =
            self.inputs.as_ref().filter(|_| self.standby.call.is_some_and(|call| call.may_take_copies()));
        self.standby
            .ask_due()
            .min(self.partners_keepalive_due())
            .min(if self.standby.takes_copies() { self.ticket_for_partner.due } else { NEVER })
            .min(inputs.map_or(NEVER, Inputs::copies_due))
    }

    /// A partner's frames and answers are told like any others. They say nothing of the player's own gate or clock.
    pub fn receive_from_standby<'a>(
        &mut self,
        now: Duration,
        packet: &'a [u8],
        mut tell: impl FnMut(Event<'a>),
    ) -> Result<(), Malformed> {
        for envelope in envelopes(packet) {
            match Down::decode(envelope?)? {
                Some(Down::Ready) => self.standby.on_standing_by(now),
                Some(Down::Welcome(welcome)) => {
                    self.standby.on_ready(now);
                    // It does not say which hello it answers.
                    if self.viewing.is_newer_than(0) {
                        self.standby.ask_at_once(now);
                    }
                    if self.is_joining() && welcome.attempt == self.attempt {
                        self.expect_finals_of(&welcome);
                        self.watch.on_held(now);
                    }
                }
                Some(Down::Pong(pong)) => {
                    self.standby.on_ready(now);
                    if self.viewing.is_newer_than(pong.echo) {
                        self.standby.ask_at_once(now);
                    }
                }
                Some(Down::Close(close)) => {
                    self.standby.on_refused();
                    self.standby.wants_new_ticket |= close.reason == Reason::BadTicket;
                }
                Some(Down::Left { .. }) => self.standby.on_refused(),
                Some(Down::Frame(frame)) => {
                    self.standby.on_frame(now);
                    let heard = self.watch.heard().filter(|_| self.is_seated());
                    if heard.is_some_and(|heard| self.viewing.on_covered(now, heard)) {
                        self.standby.ask_at_once(now);
                    }
                    self.hear_cover(now, Down::Frame(frame), &mut tell);
                }
                Some(message) => self.hear_cover(now, message, &mut tell),
                None => {}
            }
        }
        Ok(())
    }

    /// Until the new gate's welcome the old one is heard as the player's own, and after that as a partner. A newcomer's always is.
    pub fn receive_from_old_gate<'a>(
        &mut self,
        now: Duration,
        packet: &'a [u8],
        mut tell: impl FnMut(Event<'a>),
    ) -> Result<(), Malformed> {
        if self.inputs.is_some() && self.old_seat.is_some_and(|old| old.duty == Duty::Hushed) {
            // Its pong would pass for the new gate's first word.
            for envelope in envelopes(packet) {
                let envelope = envelope?;
                if !matches!(Down::decode(envelope)?, Some(Down::Pong(_))) {
                    self.receive(now, envelope.bytes, &mut tell)?;
                }
            }
            return Ok(());
        }
        for envelope in envelopes(packet) {
            match Down::decode(envelope?)? {
                Some(Down::Close(_) | Down::Left { .. }) => self.end_old_seat(),
                Some(message) => {
                    if let (Down::Frame(_), Some(old)) = (&message, &mut self.old_seat)
                        && !std::mem::replace(&mut old.has_sent, true)
                        && !old.was_own
                    {
                        self.standby.naming.note_former();
                    }
                    self.hear_cover(now, message, &mut tell)
                }
                None => {}
            }
        }
        Ok(())
    }

    fn hear_cover<'a>(&mut self, now: Duration, message: Down<'a>, tell: &mut impl FnMut(Event<'a>)) {
        match message {
            Down::Frame(frame) => {
                let Some(frame) = self.frames.read(now, self.attempt, frame) else { return };
                self.finals.on_frame(now, &frame);
                if self.inputs.is_some() {
                    tell(Event::Frame(frame));
                }
            }
            Down::Crowd(packet) => self.viewing.on_partners_packet(packet),
            Down::Cue(message) if self.inputs.is_some() => self.cues.hear(now, message, tell),
            Down::Answers(body, answers) => {
                for (number, answer) in answers {
                    let inputs = self.inputs.as_mut().filter(|inputs| inputs.body == body);
                    let input = inputs.and_then(|inputs| inputs.answer(number, answer));
                    if let Some((input, acted)) = input {
                        self.clock.on_verdict(now, acted, answer);
                        tell(Event::Answered { input, answer });
                    }
                }
            }
            _ => {}
        }
    }

    /// Appends a packet for the old connection, if one is due: see [`ConnectionAction::Move`].
    pub fn transmit_to_old_gate(&mut self, now: Duration, seat: Seat, out: &mut Vec<u8>) -> bool {
        let (round_trip, due, roles) = (self.round_trip(), self.next_to_old_gate(), self.roles());
        let Some(old) = self.old_seat.as_mut().filter(|_| due <= now) else { return false };
        if old.tell(now) {
            roles.encode(seat, out);
            if old.duty == Duty::Covers {
                self.viewing.write_for_cover(self.attempt, seat, out);
            }
        }
        match (old.duty, &mut self.inputs) {
            (Duty::Hushed, Some(inputs)) if inputs.due() <= now => {
                inputs.write(now, round_trip, false, seat, out)
            }
            (Duty::Covers, Some(inputs)) => inputs.write_copies(now, seat, out),
            _ => {}
        }
        !out.is_empty()
    }

    pub(super) fn next_to_old_gate(&self) -> Duration {
        match (self.old_seat, self.covering_seat(), &self.inputs) {
            (_, Some(old), Some(inputs)) => old.due().min(inputs.copies_due()),
            (Some(old), _, inputs) if old.duty == Duty::Hushed => {
                old.due().min(inputs.as_ref().map_or(NEVER, Inputs::due))
            }
            _ => NEVER,
        }
    }

    /// The old seat, if it covers and is still needed: the player has yet to reach their partner, or has lost their gate meanwhile.
    pub(super) fn covering_seat(&self) -> Option<OldSeat> {
        let is_needed = self.standby.naming.is_dialling() || !self.is_seated();
        self.old_seat.filter(|old| old.duty == Duty::Covers && is_needed)
    }

    pub(super) fn end_old_seat(&mut self) {
        self.old_seat.iter_mut().for_each(|old| old.duty = Duty::Over);
    }

    /// What may have to be done, and from when. Of two that are due, the first goes first.
    pub(super) fn connection_actions(&self) -> impl Iterator<Item = (Duration, ConnectionAction)> {
        let is_over =
            self.old_seat.is_some_and(|old| old.duty != Duty::Hushed) && self.covering_seat().is_none();
        let drop_old = (if is_over { Duration::ZERO } else { NEVER }, ConnectionAction::DropOld);
        let drop_old =
            if self.queueing.must_hang_up { (AT_ONCE, ConnectionAction::HangUp) } else { drop_old };
        let Deadlines { doubt, give_up } = self.deadlines();
        let wants_gate = give_up != NEVER;
        let Some(call) = self.standby.call else {
            let needed = self.asked_to_move.unwrap_or(doubt);
            let dial_standby =
                if wants_gate { self.standby.dial_due(needed).max(self.queueing.away_until) } else { NEVER };
            return [
                drop_old,
                (give_up, ConnectionAction::Dial),
                (dial_standby, ConnectionAction::DialStandby),
            ]
            .into_iter();
        };
        let served = self.watch.heard().filter(|_| self.is_seated() && self.asked_to_move.is_none());
        let drop = if wants_gate { self.standby.drop_due(self.round_trip(), served) } else { Duration::ZERO };
        let change = match (&self.line, call.ready) {
            // A gate that is leaving still serves, so there is time to hear that the other is sound.
            (Line::Seated, _) if self.asked_to_move.is_some_and(|asked| call.is_sound_after(asked)) => {
                (Duration::ZERO, ConnectionAction::Move)
            }
            // A newcomer who is sent on joins there.
            (Line::Greeting { .. }, None)
                if self.is_joining() && self.asked_to_move.is_some() && call.awaits.is_some() =>
            {
                (Duration::ZERO, ConnectionAction::Switch)
            }
            // A body's first provisional state comes long before its first final tick.
            (Line::Seated | Line::Greeting { .. }, Some(_))
                if call.has_covered() && !self.watch.has_shown() =>
            {
                (Duration::ZERO, ConnectionAction::Switch)
            }
            // Of two that race, the first to open wins.
            (Line::Greeting { is_open, .. }, _) if call.is_open && self.watch.heard().is_none() => {
                (if *is_open { doubt } else { Duration::ZERO }, ConnectionAction::Switch)
            }
            // A newcomer's partner would have stepped in for a gate that had failed, so it is probably the line.
            (Line::Greeting { .. }, Some(_)) if self.inputs.is_none() && call.is_at_ease() => {
                (give_up, ConnectionAction::Switch)
            }
            (Line::Greeting { .. }, Some(_)) => (doubt, ConnectionAction::Switch),
            // A gate that answers and shows nothing is at fault if its partner has something to show.
            (Line::Seated, _) if self.watch.blind_from() < call.covers_until().min(give_up) => {
                (self.watch.blind_from(), ConnectionAction::Switch)
            }
            // So would anyone's.
            (Line::Seated, Some(_)) if call.is_at_ease() => {
                (give_up.saturating_add(COVERED_GRACE), ConnectionAction::Switch)
            }
            // While its partner covers, a gate that has only stalled is given time to come back.
            (Line::Seated, _) => (
                call.covers_until().clamp(give_up, give_up.saturating_add(COVERED_GRACE)),
                ConnectionAction::Switch,
            ),
            _ => (give_up, ConnectionAction::Switch),
        };
        let redial = self.standby.redial_due(self.round_trip(), self.watch.cut_off_since());
        let first = if redial < drop {
            (redial, ConnectionAction::DialStandby)
        } else {
            (drop, ConnectionAction::DropStandby)
        };
        [drop_old, first, change].into_iter()
    }

    fn deadlines(&self) -> Deadlines {
        match (&self.line, self.wish) {
            (_, Wish::StayOut) | (Line::Unused, _) => Deadlines::at(NEVER),
            (Line::None, _) => Deadlines::at(self.queueing.away_until),
            (Line::Greeting { welcome: Some(_), .. }, _) => self.watch.for_clock(self.round_trip()),
            (Line::Greeting { is_open, takes_inputs, .. }, _) => {
                let Deadlines { doubt, give_up } = self.watch.for_welcome(self.round_trip());
                let cut_off_since = self.watch.cut_off_since().filter(|_| *is_open);
                Deadlines {
                    doubt,
                    give_up: give_up.max(open_line_kept_until(
                        self.round_trip(),
                        cut_off_since,
                        *takes_inputs,
                    )),
                }
            }
            (Line::Seated, wish) => {
                let leaving = if let Wish::Leave { since, .. } = wish { Some(since) } else { None };
                let waiting_since = self.inputs.as_ref().and_then(Inputs::waiting_since).or(leaving);
                self.watch.in_play(self.round_trip(), waiting_since)
            }
        }
    }
}
