//! The way of a packet between a player's session and the socket.

use quayside_client::transport::Transport;
use quayside_client::{Event, Session};
use quayside_wire::{
    Answer, Down, Finding, Frame, FrameWriter, MAX_DATAGRAM, Malformed, Seat, Time, Up, envelopes,
};
use quayside_world::{BodyId, InputNumber, StateSum};

use super::dialling::{Call, is_on};
use super::{Due, Player, uptime};
use crate::bots::bot_thread::ThreadState;
use crate::bots::switchboard::{ConnectionSeat, Switchboard};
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
    pub(super) fn transmit(&mut self, now: Time, thread_state: &mut ThreadState) {
        thread_state.packet.clear();
        let writers = [Session::transmit, Session::transmit_to_standby, Session::transmit_to_old_gate];
        // A hello waits for the handshake. A standby's question is lost, or the session would stay due.
        let calls = [self.call.filter(|call| call.is_open), self.standby, self.old_call];
        for (call, write) in calls.into_iter().zip(writers).filter_map(|(call, write)| Some((call?, write))) {
            while write(&mut self.session, uptime(now), call.connection_seat.seat, &mut thread_state.packet) {
                self.send_packet(now, Some(call), thread_state);
                thread_state.packet.clear();
            }
        }
        // The wheel rounds down, and a session that is woken early does nothing.
        let wake =
            Time(u64::try_from(self.session.next_wake().as_micros()).unwrap_or(u64::MAX).saturating_add(999));
        if now.0 + 999 < wake.0 && wake < self.wake_at.min(self.first_moment_after(now)) {
            self.wake_at = wake;
            thread_state.schedule(wake, self.index, Due::Wake, &[]);
        }
    }

    /// Takes the packet that has been built in the thread's buffer.
    pub(super) fn send_packet(&mut self, now: Time, call: Option<Call>, thread_state: &mut ThreadState) {
        if let Some(Call { connection_seat, .. }) =
            call.filter(|call| call.is_open && !thread_state.packet.is_empty())
        {
            let possible = self.link.up.delay()..=self.link.up.longest();
            let times =
                self.link.up.carry().map(|delay| connection_seat.timetable.departure(now, delay, &possible));
            thread_state.carry(times, self.index, Due::Up(connection_seat));
        }
    }

    pub(super) fn put_on_socket(
        &mut self,
        now: Time,
        connection_seat: ConnectionSeat,
        packet: &[u8],
        board: &mut Switchboard,
        ThreadState { watch, performance, .. }: &mut ThreadState,
    ) {
        let has_gone = board.send(connection_seat, packet);
        if has_gone && performance.is_on_a_fleet() && watch.transits.wants_a_ping(now, connection_seat.gate) {
            let others = envelopes(packet).flatten().filter(|&it| Up::inputs(it).is_none());
            for message in others.flat_map(Up::decode) {
                if let Up::Ping { echo } = message {
                    watch.transits.note_ping(now, connection_seat, echo);
                }
            }
        }
        let is_held_up = !has_gone && self.is_owed_ticks();
        let Some(witness) = &mut self.witness else { return };
        if has_gone {
            witness.spoke(now);
        }
        for (body, inputs) in envelopes(packet).flatten().filter_map(Up::inputs) {
            let numbers = inputs.map(|input| input.number);
            if body == witness.body() && has_gone {
                let to_partner = is_on(self.standby, connection_seat)
                    || (is_on(self.old_call, connection_seat) && self.session.is_seated());
                if !to_partner {
                    witness.input_tracker.gate = connection_seat.gate;
                }
                witness.input_tracker.sent(now, to_partner, numbers, watch);
            } else if body == witness.body() && is_held_up {
                witness.input_tracker.held_up(now, numbers, watch);
            }
        }
    }

    /// A packet has come off the socket. The witness reads it now, and the player when its link lets it.
    /// Of a frame the session needs only that it came and of which ticks, so an empty one goes in its place. So it does for
    /// the whole crowd, unless this player decodes that.
    pub fn receive_from_socket(
        &mut self,
        (now, arrived): (Time, Time),
        connection_seat: ConnectionSeat,
        packet: &[u8],
        thread_state: &mut ThreadState,
    ) {
        thread_state.watch.packet_arrived = arrived;
        let delays = self.link.down.carry();
        let first_copy = delays.clone().min().filter(|_| self.held.is_none());
        let known_from = first_copy.map_or(Time::NEVER, |delay| now + delay);
        let mut can_wait = true;
        thread_state.packet.clear();
        for envelope in envelopes(packet).flatten() {
            if let Some(frame) = Down::frame(envelope) {
                write_empty_copy(frame, connection_seat.seat, &mut thread_state.packet);
                self.note_frame(now, connection_seat, &thread_state.watch);
                self.note_served(arrived, &thread_state.watch);
                self.attention.iter_mut().for_each(|attention| attention.frame(frame));
                if let Some(witness) = &mut self.witness {
                    witness.frame(now, connection_seat.gate, frame, known_from, &mut thread_state.watch);
                }
                continue;
            }
            if let Some(crowd) = Down::crowd(envelope) {
                let crowd = if self.crowd_drawer.is_some() { crowd } else { crowd.emptied() };
                Down::Crowd(crowd).encode(connection_seat.seat, &mut thread_state.packet);
                continue;
            }
            let read = match Down::answers(envelope) {
                Some((body, answers)) => self.witness_answers(now, body, answers, &mut thread_state.watch),
                None => Down::decode(envelope).map(|message| {
                    can_wait &= message.is_none();
                    if let Some(Down::Pong(pong)) = &message {
                        thread_state.watch.transits.note_pong(arrived, connection_seat, pong);
                    }
                    message.into_iter().for_each(|it| self.witness_message(now, it, &mut thread_state.watch));
                }),
            };
            match read {
                Ok(()) => thread_state.packet.extend_from_slice(envelope.bytes),
                Err(error) => thread_state.watch.breach(BreachKind::Unreadable, now, || error.to_string()),
            }
        }
        if let Some(witness) = &mut self.witness {
            let transport = connection_seat.connection.transport();
            let bytes = packet.len() + packet.len().div_ceil(MAX_DATAGRAM) * overhead_bytes(transport);
            witness.add_bytes(arrived, transport == Transport::WebSocket, bytes, &mut thread_state.watch);
        }
        // Frames and answers change nothing until the player next acts, and then it is in the cache anyway.
        if can_wait {
            let moments = delays.map(|delay| self.first_moment_after(now + delay));
            thread_state.carry(moments, self.index, Due::DownAtMoment(connection_seat));
        } else {
            thread_state.carry(delays.map(|delay| arrived + delay), self.index, Due::Down(connection_seat));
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
            witness.iter_mut().for_each(|witness| witness.input_tracker.answer(now, number, answer, watch));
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
        connection_seat: ConnectionSeat,
        packet: &[u8],
        board: &mut Switchboard,
        thread_state: &mut ThreadState,
    ) {
        let mut news = Vec::new();
        let tell = |event| match event {
            Event::Frame(_) | Event::Answered { .. } => {}
            event => news.push(event),
        };
        let read = match () {
            () if is_on(self.standby, connection_seat) => {
                self.session.receive_from_standby(uptime(now), packet, tell)
            }
            () if is_on(self.old_call, connection_seat) => {
                self.session.receive_from_old_gate(uptime(arrived), packet, tell)
            }
            () if is_on(self.call, connection_seat) => self.session.receive(uptime(arrived), packet, tell),
            () => return,
        };
        read.expect("only what could be read was passed on");
        for event in news {
            match event {
                Event::Exact { tick, body, finding } => {
                    // The session goes on asking a question that the bot gave up when it left.
                    if self.question.as_ref().is_some_and(|it| (it.tick, it.body) == (tick, body)) {
                        self.close_question(Some(finding), &thread_state.watch);
                    }
                }
                Event::Cue(cue) => {
                    if let Some(schedule) = self.session.schedule().filter(|_| &*cue.says.topic == "jump") {
                        self.behaviour
                            .jump_at(schedule.start_of(cue.says.tick).since(thread_state.performance.start));
                    }
                    self.attention.iter_mut().for_each(|it| it.hear(arrived, &cue, &mut thread_state.watch))
                }
                Event::Following(friends) => {
                    self.attention
                        .iter_mut()
                        .for_each(|it| it.follow(now, friends.iter().filter_map(|friend| friend.1)));
                }
                event => self.on_news(now, event, board, thread_state),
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
    pub fn lose(&mut self, now: Time, connection_seat: ConnectionSeat, thread_state: &mut ThreadState) {
        thread_state.schedule(now + self.link.down.longest(), self.index, Due::Closed(connection_seat), &[]);
    }
}
