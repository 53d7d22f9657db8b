//! The way of a packet between a player's session and the socket.

use std::time::Duration;

use quayside_client::transport::Transport;
use quayside_client::{Event, Session};
use quayside_wire::{Answer, Down, Finding, FrameWriter, MAX_DATAGRAM, Malformed, Time, Up, envelopes};
use quayside_world::{BodyId, InputNumber, StateSum};

use super::dialling::{Call, is_on};
use super::{Company, Due, Player, uptime};
use crate::bots::group::GroupState;
use crate::bots::relay::LEAD;
use crate::bots::sockets;
use crate::bots::switchboard::{ConnectionSeat, Switchboard};
use crate::bots::watch::Watch;
use crate::record::{Announced, BotKind, BreachKind, Outcome};

/// From so far, inputs may arrive just as their window closes. The tenth of a millisecond that a batch takes to leave would
/// then have some refused that were counted as in time.
const NEAR_THE_WINDOWS_EDGE: Duration = Duration::from_millis(200);

/// What a packet costs on the wire beyond its messages, on a connection of the player's own.
fn overhead_bytes(transport: Transport) -> usize {
    match transport {
        // IPv4 20, UDP 8, QUIC's header 11 and tag 16, an acknowledgement 13, the datagram's framing 4.
        Transport::WebTransport => 72,
        // IPv4 20, TCP with timestamps 32, TLS 22, the WebSocket's framing 4.
        Transport::WebSocket => 78,
    }
}

impl Player {
    /// Puts what the session has to say on the link, and sees that it is woken for the next.
    pub(super) fn transmit(&mut self, now: Time, group_state: &mut GroupState) {
        group_state.packet.clear();
        let writers = [Session::transmit, Session::transmit_to_standby, Session::transmit_to_old_gate];
        // A hello waits for the handshake. A standby's question is lost, or the session would stay due.
        let calls = [self.call.filter(|call| call.is_open), self.standby, self.old_call];
        for (call, write) in calls.into_iter().zip(writers).filter_map(|(call, write)| Some((call?, write))) {
            while write(&mut self.session, uptime(now), call.connection_seat.seat, &mut group_state.packet) {
                self.send_packet(now, Some(call), group_state);
                group_state.packet.clear();
            }
        }
        self.sleep_on(now, group_state);
    }

    /// Says whether the session has nothing to do yet, and then sees that it is woken when it has.
    pub(super) fn sleep_on(&mut self, now: Time, group_state: &mut GroupState) -> bool {
        // The wheel rounds down, and a session that is woken early does nothing.
        let wake =
            Time(u64::try_from(self.session.next_wake().as_micros()).unwrap_or(u64::MAX).saturating_add(999));
        let is_idle = now.0 + 999 < wake.0;
        if is_idle && wake < self.wake_at.min(self.first_moment_after(now)) {
            self.wake_at = wake;
            group_state.schedule(wake, self.index, Due::Wake, &[]);
        }
        is_idle
    }

    /// Takes the packet that has been built in the thread's buffer.
    pub(super) fn send_packet(&mut self, now: Time, call: Option<Call>, group_state: &mut GroupState) {
        if let Some(Call { connection_seat, .. }) =
            call.filter(|call| call.is_open && !group_state.packet.is_empty())
        {
            let possible = self.link.up.delay()..=self.link.up.longest();
            let times =
                self.link.up.carry().map(|delay| connection_seat.timetable.departure(now, delay, &possible));
            for at in times {
                let (time, due) = self.way_up(connection_seat, at, group_state);
                group_state.carry(time, self.index, due);
            }
            group_state.packet.clear();
        }
    }

    /// What is due, and when, for a packet that is to be on the socket `at` that time.
    pub fn way_up(&self, on: ConnectionSeat, at: Time, group_state: &GroupState) -> (Time, Due) {
        let company = match () {
            () if on.is_relayed(group_state.performance.part as u16) => {
                return (at - LEAD, Due::UpToRelay(on, at));
            }
            () if on.timetable.is_shared() => Company::Line,
            () if group_state.kind == BotKind::Control || !self.attendance.is_honest() => Company::Alone,
            () if self.link.up.longest() >= NEAR_THE_WINDOWS_EDGE => Company::Alone,
            () => Company::Batch,
        };
        (at, Due::Up(on, company))
    }

    /// The packet is on the socket `now`, which for a relay may be yet to come, unless its connection had ended.
    pub(super) fn witness_sending(
        &mut self,
        now: Time,
        connection_seat: ConnectionSeat,
        (packet, has_gone): (&[u8], bool),
        GroupState { watch, performance, .. }: &mut GroupState,
    ) {
        if has_gone && performance.is_on_a_fleet() && watch.transits.wants_a_ping(now, connection_seat.gate) {
            let others = envelopes(packet).flatten().filter(|&it| Up::inputs(it).is_none());
            for message in others.flat_map(Up::decode) {
                if let Up::Ping { echo } = message {
                    watch.transits.note_ping(now, connection_seat, echo);
                }
            }
        }
        let is_held_up = !has_gone && self.is_owed_ticks();
        let Some(witness) = &mut self.witness else { return self.note_knock(now, connection_seat) };
        if has_gone {
            witness.spoke(now, (!performance.is_fed()).then_some(connection_seat.gate));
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

    /// What a read of one of its connections has found, on this machine or another.
    #[inline]
    pub fn take_news(
        &mut self,
        on: ConnectionSeat,
        read_at: Time,
        what: sockets::Finding,
        packet: &[u8],
        group_state: &mut GroupState,
    ) {
        match what {
            sockets::Finding::Opened => self.shake_hands(read_at, on, group_state),
            sockets::Finding::LeftLate => self.note_left_by(read_at),
            sockets::Finding::RelayedLate(due) => {
                self.witness.iter_mut().for_each(|witness| witness.note_relayed_late(due..read_at));
            }
            sockets::Finding::RelayedPastWindow(due) => {
                let Some(witness) = &mut self.witness else { return };
                let body = witness.body();
                for (_, inputs) in
                    envelopes(packet).flatten().filter_map(Up::inputs).filter(|it| it.0 == body)
                {
                    let numbers = inputs.map(|input| input.number);
                    witness.input_tracker.left_later(due..read_at, numbers, &group_state.watch);
                }
            }
            sockets::Finding::Closed => self.lose(read_at, on, group_state),
            sockets::Finding::Packet { arrived, .. } if self.fed.is_some() => {
                self.receive_fed((read_at, arrived), on, packet, group_state);
            }
            sockets::Finding::Packet { arrived, unread_since } => {
                group_state.watch.all_read_at = unread_since;
                self.receive_from_socket((read_at, arrived), on, packet, group_state);
            }
        }
    }

    /// A packet has come off the socket. The witness reads it now, and the player when its link lets it.
    /// Of a frame the session needs only that it came and of which ticks, so an empty one goes in its place. So it does for
    /// the whole crowd, unless this player decodes that. The control's session gets the packet as it is.
    pub(super) fn receive_from_socket(
        &mut self,
        (now, arrived): (Time, Time),
        connection_seat: ConnectionSeat,
        packet: &[u8],
        group_state: &mut GroupState,
    ) {
        group_state.watch.packet_arrived = arrived;
        let delays = self.link.down.carry();
        let first_copy = delays.clone().min().filter(|_| self.held.is_none());
        let known_from = first_copy.map_or(Time::NEVER, |delay| now + delay);
        let (mut can_wait, mut written) = (true, None);
        group_state.packet.clear();
        for envelope in envelopes(packet).flatten() {
            if let Some(frame) = Down::frame(envelope) {
                FrameWriter::write_emptied(connection_seat.seat, frame, &mut group_state.packet);
                let Some(frame) = self.frames.read(frame) else {
                    let why = || "a frame is written against one that has not come".into();
                    group_state.watch.breach(BreachKind::Unreadable, now, why);
                    continue;
                };
                self.note_frame(now, connection_seat, &group_state.watch);
                self.note_served(arrived, &group_state.watch);
                self.attention.iter_mut().for_each(|attention| attention.frame(&frame));
                if let Some(witness) = &mut self.witness {
                    witness.frame(now, connection_seat.gate, &frame, known_from, &mut group_state.watch);
                }
                continue;
            }
            if let Some(sample) = Down::sample(envelope) {
                self.attention.iter_mut().for_each(|it| it.sample(arrived, sample, &mut group_state.watch));
                continue;
            }
            if let Some(crowd) = Down::crowd(envelope) {
                written = Some(crowd.sent);
                let crowd = if self.crowd_drawer.is_some() { crowd } else { crowd.emptied() };
                Down::Crowd(crowd).encode(connection_seat.seat, &mut group_state.packet);
                continue;
            }
            let read = match Down::answers(envelope) {
                Some((body, answers)) => self.witness_answers(now, body, answers, &mut group_state.watch),
                None => Down::decode(envelope).map(|message| {
                    can_wait &= message.is_none();
                    if let Some(Down::Pong(pong)) = &message {
                        group_state.watch.transits.note_pong(arrived, connection_seat, pong);
                    }
                    message.into_iter().for_each(|it| self.witness_message(now, it, &mut group_state.watch));
                }),
            };
            match read {
                Ok(()) => group_state.packet.extend_from_slice(envelope.bytes),
                Err(error) => group_state.watch.breach(BreachKind::Unreadable, now, || error.to_string()),
            }
        }
        if let Some(witness) = &mut self.witness {
            let transport = group_state.performance.transport_to(connection_seat.gate.into());
            let bytes = packet.len() + packet.len().div_ceil(MAX_DATAGRAM) * overhead_bytes(transport);
            let (from, is_stream) = ((arrived, connection_seat.gate), transport == Transport::WebSocket);
            witness.add_bytes(from, is_stream, (bytes, written), &mut group_state.watch);
        }
        if group_state.kind == BotKind::Control {
            can_wait = false;
            group_state.packet.clear();
            group_state.packet.extend_from_slice(packet);
        }
        // Frames and answers change nothing until the player next acts, and then it is in the cache anyway.
        for through in delays.map(|delay| arrived + delay) {
            let (at, due) = match can_wait {
                true => (self.first_moment_after(through), Due::DownAtMoment(connection_seat, through)),
                false => (through, Due::Down(connection_seat)),
            };
            group_state.carry(at, self.index, due);
        }
    }

    pub(super) fn witness_answers(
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
        group_state: &mut GroupState,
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
        assert!(
            read.is_ok() || group_state.kind == BotKind::Control,
            "only what could be read was passed on"
        );
        for event in news {
            match event {
                Event::Exact { tick, body, finding } => {
                    // The session goes on asking a question that the bot gave up when it left.
                    if self.question.as_ref().is_some_and(|it| (it.tick, it.body) == (tick, body)) {
                        self.close_question(Some(finding), &group_state.watch);
                    }
                }
                Event::Cue(cue) => {
                    if let Some(schedule) = self.session.schedule().filter(|_| &*cue.says.topic == "jump") {
                        self.behaviour
                            .jump_at(schedule.start_of(cue.says.tick).since(group_state.performance.start));
                    }
                    self.attention.iter_mut().for_each(|it| it.hear(arrived, &cue, &mut group_state.watch))
                }
                Event::Following(friends) => {
                    self.attention
                        .iter_mut()
                        .for_each(|it| it.follow(now, friends.iter().filter_map(|friend| friend.1)));
                }
                event => self.on_news(now, event, board, group_state),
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
    fn lose(&mut self, now: Time, connection_seat: ConnectionSeat, group_state: &mut GroupState) {
        group_state.schedule(now + self.link.down.longest(), self.index, Due::Closed(connection_seat), &[]);
    }
}
