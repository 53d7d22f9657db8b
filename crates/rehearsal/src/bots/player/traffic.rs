//! The way of a packet between a player's session and the socket.

use quayside_client::transport::Transport;
use quayside_client::{Event, Session};
use quayside_wire::{
    Answer, Down, Finding, Frame, FrameWriter, MAX_DATAGRAM, Malformed, Seat, Time, Up, envelopes,
};
use quayside_world::{BodyId, InputNumber, StateSum};

use super::dialling::{Call, is_on};
use super::{Due, Player, uptime};
use crate::bots::switchboard::{Hookup, Switchboard};
use crate::bots::troupe::Backstage;
use crate::bots::watch::Watch;
use crate::record::{Announced, BreachKind, Outcome};

/// What a packet costs on the wire beyond its messages, on a connection of the player's own.
fn overhead_bytes(transport: Transport) -> usize {
    match transport {
        // IPv4 20, UDP 8, QUIC's header 11 and tag 16, an acknowledgement 13, the datagram's framing 4.
        Transport::WebTransport => 72,
        // IPv4 20, TCP with timestamps 32, TLS 22, the WebSocket's framing 4.
        Transport::WebSocket => 78,
    }
}

fn write_empty_copy(frame: Frame, seat: Seat, out: &mut Vec<u8>) {
    let heeded = frame.scenes().enumerate().filter(|(nth, scene)| *nth == 0 || scene.is_final());
    FrameWriter::write_blank(seat, heeded.map(|(_, scene)| (scene.tick, scene.tier)), out);
}

impl Player {
    /// Puts what the session has to say on the link, and sees that it is woken for the next.
    pub(super) fn transmit(&mut self, now: Time, backstage: &mut Backstage) {
        backstage.packet.clear();
        let writers = [Session::transmit, Session::transmit_to_standby, Session::transmit_to_old_gate];
        // A hello waits for the handshake. A standby's question is lost, or the session would stay due.
        let calls = [self.call.filter(|call| call.is_open), self.standby, self.old_call];
        for (call, write) in calls.into_iter().zip(writers).filter_map(|(call, write)| Some((call?, write))) {
            while write(&mut self.session, uptime(now), call.hookup.seat, &mut backstage.packet) {
                self.send_packet(now, Some(call), backstage);
                backstage.packet.clear();
            }
        }
        // The wheel rounds down, and a session that is woken early does nothing.
        let wake =
            Time(u64::try_from(self.session.next_wake().as_micros()).unwrap_or(u64::MAX).saturating_add(999));
        if now.0 + 999 < wake.0 && wake < self.wake_at.min(self.first_moment_after(now)) {
            self.wake_at = wake;
            backstage.schedule(wake, self.index, Due::Wake, &[]);
        }
    }

    /// Takes the packet that has been built backstage.
    pub(super) fn send_packet(&mut self, now: Time, call: Option<Call>, backstage: &mut Backstage) {
        if let Some(Call { hookup, .. }) = call.filter(|call| call.is_open && !backstage.packet.is_empty()) {
            let possible = self.link.up.delay()..=self.link.up.longest();
            let times = self.link.up.carry().map(|delay| hookup.timetable.departure(now, delay, &possible));
            backstage.carry(times, self.index, Due::Up(hookup));
        }
    }

    pub(super) fn put_on_socket(
        &mut self,
        now: Time,
        hookup: Hookup,
        packet: &[u8],
        board: &mut Switchboard,
        watch: &Watch,
    ) {
        let has_gone = board.send(hookup, packet);
        let is_held_up = !has_gone && self.is_owed_ticks();
        let Some(witness) = &mut self.witness else { return };
        if has_gone {
            witness.spoke(now);
        }
        for (body, inputs) in envelopes(packet).flatten().filter_map(Up::inputs) {
            let numbers = inputs.map(|input| input.number);
            if body == witness.body() && has_gone {
                let delivered = now + watch.transits.least_to(hookup.gate);
                witness.ledger.sent(delivered, is_on(self.standby, hookup), numbers, watch);
            } else if body == witness.body() && is_held_up {
                witness.ledger.held_up(now, numbers, watch);
            }
        }
    }

    /// A packet has come off the socket. The witness reads it now, and the player when its link lets it.
    /// Of a frame the session needs only that it came and of which ticks, so an empty one goes in its place. So it does for
    /// the whole crowd, unless this player decodes that.
    pub fn overhear(
        &mut self,
        (now, arrived): (Time, Time),
        hookup: Hookup,
        packet: &[u8],
        backstage: &mut Backstage,
    ) {
        backstage.watch.packet_arrived = arrived;
        let delays = self.link.down.carry();
        let first_copy = delays.clone().min().filter(|_| self.held.is_none());
        let known_from = first_copy.map_or(Time::NEVER, |delay| now + delay);
        let mut can_wait = true;
        backstage.packet.clear();
        for envelope in envelopes(packet).flatten() {
            if let Some(frame) = Down::frame(envelope) {
                write_empty_copy(frame, hookup.seat, &mut backstage.packet);
                self.note_frame(now, hookup, &backstage.watch);
                self.note_served(arrived, &backstage.watch);
                self.attention.iter_mut().for_each(|attention| attention.frame(frame));
                if let Some(witness) = &mut self.witness {
                    witness.frame(now, hookup.gate, frame, known_from, &mut backstage.watch);
                }
                continue;
            }
            if let Some(crowd) = Down::crowd(envelope) {
                let crowd = if self.easel.is_some() { crowd } else { crowd.emptied() };
                Down::Crowd(crowd).encode(hookup.seat, &mut backstage.packet);
                continue;
            }
            let read = match Down::answers(envelope) {
                Some((body, answers)) => self.witness_answers(now, body, answers, &mut backstage.watch),
                None => Down::decode(envelope).map(|message| {
                    can_wait &= message.is_none();
                    if let Some(Down::Pong(pong)) = &message
                        && backstage.performance.is_elsewhere(hookup.gate.into())
                    {
                        backstage.watch.transits.note(hookup.gate, pong.sent, arrived);
                    }
                    message.into_iter().for_each(|it| self.witness_message(now, it, &mut backstage.watch));
                }),
            };
            match read {
                Ok(()) => backstage.packet.extend_from_slice(envelope.bytes),
                Err(error) => backstage.watch.breach(BreachKind::Unreadable, now, || error.to_string()),
            }
        }
        if let Some(witness) = &mut self.witness {
            let transport = hookup.connection.transport();
            let bytes = packet.len() + packet.len().div_ceil(MAX_DATAGRAM) * overhead_bytes(transport);
            witness.add_bytes(arrived, transport == Transport::WebSocket, bytes, &mut backstage.watch);
        }
        // Frames and answers change nothing until the player next acts, and then it is in the cache anyway.
        if can_wait {
            let moments = delays.map(|delay| self.first_moment_after(now + delay));
            backstage.carry(moments, self.index, Due::DownAtMoment(hookup));
        } else {
            backstage.carry(delays.map(|delay| arrived + delay), self.index, Due::Down(hookup));
        }
    }

    fn witness_answers(
        &mut self,
        now: Time,
        body: BodyId,
        answers: impl Iterator<Item = Result<(InputNumber, Answer), Malformed>>,
        watch: &mut Watch,
    ) -> Result<(), Malformed> {
        let mut witness = self.witness.as_mut().filter(|witness| witness.body() == body);
        for answer in answers {
            let (number, answer) = answer?;
            witness.iter_mut().for_each(|witness| witness.ledger.answer(now, number, answer, watch));
        }
        Ok(())
    }

    fn witness_message(&mut self, now: Time, message: Down, watch: &mut Watch) {
        match (message, &mut self.witness) {
            (Down::Left { .. } | Down::Close(_), Some(witness)) => witness.look_away(),
            (Down::Welcome(welcome), _) => self.note_welcome(now, &welcome, watch),
            (Down::Pong(pong), _) => watch.hear_pong(now, &pong),
            (Down::Exact { tick, finding: Finding::Found(digest, _), .. }, _) => {
                watch.record().note_announced(tick, Announced { digest, first_heard: now });
            }
            _ => {}
        }
    }

    /// A packet has come through the link. Like the client library, the player knows when it `arrived`.
    pub(super) fn hear(
        &mut self,
        (now, arrived): (Time, Time),
        hookup: Hookup,
        packet: &[u8],
        board: &mut Switchboard,
        backstage: &mut Backstage,
    ) {
        let mut news = Vec::new();
        let tell = |event| match event {
            Event::Frame(_) | Event::Answered { .. } => {}
            event => news.push(event),
        };
        let read = match () {
            () if is_on(self.standby, hookup) => self.session.receive_from_standby(uptime(now), packet, tell),
            () if is_on(self.call, hookup) || is_on(self.old_call, hookup) => {
                self.session.receive(uptime(arrived), packet, tell)
            }
            () => return,
        };
        read.expect("only what could be read was passed on");
        for event in news {
            match event {
                Event::Exact { tick, body, finding } => {
                    // The session goes on asking a question that the bot gave up when it left.
                    if self.question.as_ref().is_some_and(|it| (it.tick, it.body) == (tick, body)) {
                        self.close_question(Some(finding), &backstage.watch);
                    }
                }
                Event::Cue(cue) => {
                    if let Some(schedule) = self.session.schedule().filter(|_| &*cue.says.topic == "jump") {
                        self.mind
                            .jump_at(schedule.start_of(cue.says.tick).since(backstage.performance.start));
                    }
                    self.attention.iter_mut().for_each(|it| it.hear(arrived, &cue, &mut backstage.watch))
                }
                Event::Following(friends) => {
                    self.attention
                        .iter_mut()
                        .for_each(|it| it.follow(now, friends.iter().filter_map(|friend| friend.1)));
                }
                event => self.on_news(now, event, board, backstage),
            }
        }
    }

    pub(super) fn close_question(&mut self, finding: Option<Finding>, watch: &Watch) {
        let Some(mut question) = self.question.take() else { return };
        question.outcome = match finding {
            Some(Finding::Found(..) | Finding::Absent) => Outcome::Answered,
            Some(Finding::NoLongerKept) => Outcome::NoLongerKept,
            Some(Finding::TryAgain | Finding::NotFinalYet) => Outcome::NotNow,
            None => Outcome::NotAwaited,
        };
        if let Some(Finding::Found(_, body)) = finding {
            question.state = Some(StateSum::of(&[body]));
        }
        watch.record().exact.push(*question);
    }

    /// The connection has ended at the socket. The player learns that after all that came before it.
    pub fn lose(&mut self, now: Time, hookup: Hookup, backstage: &mut Backstage) {
        backstage.schedule(now + self.link.down.longest(), self.index, Due::Closed(hookup), &[]);
    }
}
