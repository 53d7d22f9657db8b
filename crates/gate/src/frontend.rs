//! One thread's share of a gate. It hands each message and each moment to the part that it concerns.

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::event::{RoundTiming, Verdicts};
use quayside_cluster::protocol::message::{Endings, NotLeader, SessionReply, UntoldHellos};
use quayside_cluster::timeouts::LAPSE_AFTER;
use quayside_cluster::timeouts::SWEEP_EVERY;
use quayside_cluster::{Address, Event, Layout, Message};
use quayside_wire::{Envelope, NO_BODY, Pong, Reason, TicketChecker, Time, Up, envelopes};
use quayside_world::BodyId;

use super::batch::{Batch, Queued};
use super::connections::{Connections, Riders};
use super::context::Context;
use super::cues::CueRelay;
use super::egress::{Egress, FeederRounds};
use super::ingress::Ingress;
use super::lookups::{self, Lookups};
use super::outgoing::{Carrier, ConnectionId, Outlet, Transmit};
use super::roll_call::RollCall;
use super::sessions::{Hello, Sessions};
use super::{Out, Status, Update};

/// Until the schedule is known.
const LOOK_EVERY: Duration = Duration::from_millis(6);
/// Packets that leave within this long of being written count as sent then.
const MAY_BUNCH_BY: Duration = Duration::from_millis(8);

/// One thread's players. Its shell hands over all that has arrived from them and from the backend, calls
/// [`Frontend::wake`], gives the outbox to the backend, and then empties [`Frontend::poll_transmit`].
#[derive(Debug)]
pub struct Frontend {
    layout: Layout,
    context: Context,
    connections: Connections,
    sessions: Sessions,
    ingress: Ingress,
    egress: Egress,
    lookups: Lookups,
    cues: CueRelay,
    batch: Batch,
    next_sweep: Time,
    roll_call: RollCall,
    /// As of the last sweep.
    silent: u32,
}

impl Frontend {
    /// The `nth` of its gate.
    pub fn new(layout: Layout, id: GateId, nth: usize, tickets: TicketChecker) -> Frontend {
        Frontend {
            layout,
            context: Context::default(),
            connections: Connections::default(),
            sessions: Sessions::new(layout, id, nth as u8, tickets),
            ingress: Ingress::new(layout, id),
            egress: Egress::default(),
            lookups: Lookups::default(),
            cues: CueRelay::default(),
            batch: Batch::default(),
            next_sweep: Time::default(),
            roll_call: RollCall::new(id, nth),
            silent: 0,
        }
    }

    /// For a shell that takes players before it knows the venue's time, and has counted from zero meanwhile. `origin` is what
    /// the venue's clock said then.
    pub fn set_clock(&mut self, origin: Time) {
        self.sessions.pending.early_hellos.set_clock(origin);
    }

    /// A rehearsal's feeder takes inputs as any gate does, and tells each player only where their own body is.
    pub fn into_feeder(mut self) -> Frontend {
        self.egress.feeder = Some(FeederRounds::default());
        self
    }

    pub fn opened(&mut self, _now: Time, connection: ConnectionId, carrier: Carrier) {
        self.read_queued();
        self.connections.opened(Outlet { connection, carrier });
    }

    /// The connection has ended. Its players' bodies stay.
    pub fn closed(&mut self, connection: ConnectionId) {
        self.read_queued();
        self.connections.closed(connection);
    }

    /// A connection, and how many players with tickets now use it. The shell sizes its allowances by this,
    /// and closes one that has had none after a few seconds.
    pub fn poll_recount(&mut self) -> Option<(ConnectionId, usize)> {
        self.connections.poll_recount()
    }

    /// `arrived` is when the packet reached this computer, which decides whether an input was in time.
    pub fn received(&mut self, now: Time, arrived: Time, connection: ConnectionId, packet: &[u8]) {
        self.context.now = self.context.now.max(now);
        self.egress.queue = now.since(arrived);
        let mut paid = Riders::default();
        for envelope in envelopes(packet) {
            match envelope {
                Ok(envelope) => self.read(now, arrived, connection, envelope, &mut paid),
                Err(fault) => self.connections.refuse_packet(connection, &fault.to_string()),
            }
        }
    }

    /// The same for one of many, which are cheaper together. [`Frontend::read_queued`] must follow the last.
    pub fn queue(&mut self, now: Time, arrived: Time, connection: ConnectionId, packet: &[u8]) {
        if self.batch.push(now, arrived, connection, packet) {
            self.read_queued();
        }
    }

    pub fn read_queued(&mut self) {
        let mut batch = std::mem::take(&mut self.batch);
        batch.prefetch(&self.connections.players);
        for (&Queued { now, arrived, connection, .. }, packet) in batch.packets() {
            self.received(now, arrived, connection, packet);
        }
        batch.clear();
        self.batch = batch;
    }

    fn read(
        &mut self,
        now: Time,
        arrived: Time,
        connection: ConnectionId,
        envelope: Envelope,
        paid: &mut Riders,
    ) {
        let (seat, mut own, mut outlet) = (envelope.seat, None, None);
        let Frontend { context, connections, sessions, ingress, egress, .. } = self;
        if let Some(slot) = connections.players.slot_at(connection, seat)
            && let Some(mut player) = connections.players.at(slot)
        {
            player.silent = 0;
            player.heard.note(arrived);
            if !paid.ride_with_inputs(envelope) && !player.meter.messages.take(now) {
                return player.slow_down(now, &mut connections.outgoing);
            }
            // Nearly every message ends here, having needed nothing but its player.
            if let Some((_, inputs)) =
                Up::inputs(envelope).filter(|&(body, _)| body == player.body && !player.is_spectator())
            {
                *paid = Riders::of_inputs(seat);
                let Some(config) = &context.config else { return };
                return ingress.take_inputs(now, arrived, slot, inputs, config.terms.schedule, connections);
            }
            if let Some(receipt) = Up::frames_heard(envelope) {
                return player.receipt = receipt;
            }
            (own, outlet) = (Some(player.body), Some(player.outlet));
        }
        let accept = || connections.accept(now, connection, paid.cover(envelope), envelope.bytes.len());
        let Some(outlet) = outlet.or_else(accept) else { return };
        if own.is_none() {
            connections.hear_caller(arrived, connection, seat);
        }
        match (Up::decode(envelope), own) {
            (Err(fault), _) => {
                connections.expel(context.now, connection, seat, Reason::Malformed, &fault.to_string())
            }
            (Ok(Up::Hello { version, attempt, session, purpose, ticket }), _) => {
                let (caller, hello) =
                    (connections.new_caller(outlet, seat, attempt), Hello::new(version, session, purpose));
                sessions.hello(arrived, caller, hello, ticket, context, connections);
                *paid = Riders::of_hello(seat);
            }
            (Ok(Up::StandBy { ticket }), _) => {
                sessions.stand_by(now, outlet, seat, ticket, context, connections)
            }
            (Ok(Up::Ping { echo }), _) => {
                let Some(config) = &context.config else { return };
                connections.pong(
                    outlet,
                    seat,
                    Pong { echo, received: arrived, sent: context.now, terms: config.terms },
                    egress.most_lone_answers() > 0,
                );
            }
            (Ok(Up::Bye { attempt }), _) => connections.bye(connection, seat, attempt),
            (Ok(Up::Inputs { body, inputs }), None) => {
                connections.answer_if_forgotten(connection, seat, body, &inputs);
                if let Some(entry) = connections.entry(connection, seat) {
                    ingress.take_retired_inputs(
                        now,
                        (entry, (outlet, seat)),
                        body,
                        inputs,
                        &mut sessions.retired,
                    );
                }
                connections.repeat_ending(connection, seat);
            }
            (Ok(Up::Watch(watch)), None) => {
                connections
                    .entry(connection, seat)
                    .into_iter()
                    .for_each(|it| it.watch = Some(Box::new(watch)));
            }
            (Ok(Up::Roles(roles)), None) => {
                sessions.hear_newcomers_roles(connection, seat, roles, context, connections)
            }
            (Ok(Up::Leave { body: NO_BODY }), None) => {
                connections.entry(connection, seat).into_iter().for_each(|it| it.gives_up = true);
                connections.repeat_ending(connection, seat);
            }
            (Ok(_), None) => connections.repeat_ending(connection, seat),
            (Ok(message), Some(own)) => self.serve(now, arrived, own, message),
        }
    }

    /// Handles the messages that only a seated player may send, apart from inputs for their own body.
    fn serve(&mut self, now: Time, arrived: Time, own: BodyId, message: Up) {
        let Frontend { context, connections, sessions, egress, lookups, cues, .. } = self;
        let Some(player) = &mut connections.players.get(own) else { return };
        let outgoing = &mut connections.outgoing;
        match message {
            Up::Leave { body } if body == own || player.is_spectator() => sessions.leave(own, connections),
            Up::Inputs { body, .. } | Up::Leave { body } => {
                let (connection, seat) = (player.outlet.connection, player.seat);
                if connections.entry(connection, seat).and_then(|entry| entry.former) < Some(body) {
                    let why = "a player may move only their own body";
                    connections.expel(context.now, connection, seat, Reason::Forbidden, why);
                }
            }
            Up::Watch(watch) => egress.hear_watch(player, arrived, watch),
            Up::Hedged => player.is_hedged = player.traffic.is_full(),
            Up::Missed(missed) => player.sight.hear_missed(missed),
            Up::Roles(roles) => sessions.hear_roles(own, roles, context, connections),
            Up::AskExact { tick, body } => lookups.exact.ask(now, (tick, body), context, player, outgoing),
            Up::Who(_) if !context.may_serve() => {}
            Up::Who(question) => {
                let (connection, seat) = (player.outlet.connection, player.seat);
                let pass = connections.entry(connection, seat).and_then(|entry| entry.pass.clone());
                let Connections { players, outgoing, .. } = connections;
                let (Some(pass), Some(player)) = (pass, &mut players.get(own)) else { return };
                lookups.people.hear_player(now, question, &pass, egress.snapshots(), player, outgoing)
            }
            Up::AskVenue { name } => {
                context
                    .config
                    .iter()
                    .for_each(|config| lookups::send_venue(now, name, config, player, outgoing));
            }
            Up::Sample(sample) => {
                if let Some(config) =
                    context.config.as_ref().filter(|_| sample.body == own && context.may_serve())
                {
                    let (streams, performers) = egress.streams_and_performers();
                    streams.hear_player((now, arrived), config.terms.schedule, sample, performers);
                }
            }
            Up::Cue(message) => cues.hear(now, message, &egress.snapshots().cues, player, outgoing),
            Up::Hello { .. } | Up::StandBy { .. } | Up::Ping { .. } | Up::Bye { .. } | Up::FramesHeard(_) => {
            }
        }
    }

    pub fn hear(&mut self, now: Time, update: Update) {
        self.context.now = self.context.now.max(now);
        match update {
            Update::Message(from, message) => self.handle(now, from, Arc::unwrap_or_clone(message)),
            Update::Answers { from, came, answers } => {
                self.ingress.hear_leader(came, from);
                let retired = &mut self.sessions.retired;
                let lost = self.ingress.answers_to_the_lost(from.0, &answers.disowned, retired);
                self.ingress.hear_answers(
                    now,
                    from.0,
                    lost.into_iter().chain(answers.each()),
                    retired,
                    &mut self.connections,
                );
            }
            Update::Announcement(came, announcement) => {
                self.sessions.partners.lag.note_announced(announcement.tick, announcement.at);
                self.context.announcements.hear(came, &announcement);
                if announcement.tick == self.context.announcements.latest() {
                    let board = announcement.show.as_ref().map(|news| news.board.clone());
                    self.egress.board = board.filter(|board| board.module != 0);
                }
            }
            Update::ClusterState(cluster_state) => self.hear_cluster_state(cluster_state),
            Update::Snapshot(snapshot) => {
                self.egress.add(snapshot, &self.sessions.partners.peers, &mut self.connections.players)
            }
            Update::Peers(peers) => {
                self.egress.note_peers(&self.sessions.partners.peers, &peers);
                self.sessions.partners.peers = peers;
            }
            Update::Sanctions(news) => self.sessions.impose(&news, &self.context, &mut self.connections),
            Update::TicketKeys(keys) => self.sessions.rotate_to(&keys, &mut self.connections),
            Update::BanLease(until) => {
                self.context.ban_lease = until;
                self.sessions.settle_doubts(now, &self.context, &mut self.connections);
                self.connections.send_waiting_welcomes(&self.context);
            }
            Update::Drain => self.sessions.start_drain(),
        }
    }

    fn hear_cluster_state(&mut self, cluster_state: Arc<ClusterState>) {
        self.sessions.pending.tickets.set_numbering(cluster_state.admission.numbering);
        self.lookups.people.numbering = cluster_state.admission.numbering;
        let Frontend { context, connections, .. } = self;
        if let Some(old) = context
            .config
            .as_ref()
            .filter(|old| old.cluster_state.assignment.id != cluster_state.assignment.id)
        {
            self.lookups.exact.reassign(
                &old.cluster_state.assignment,
                &cluster_state.assignment,
                context.announcements.latest(),
            );
        }
        if context.hear_cluster_state(cluster_state) {
            connections.welcome_all(context);
        }
    }

    fn handle(&mut self, now: Time, from: Address, message: Message) {
        let Frontend { context, connections, sessions, ingress, lookups, .. } = self;
        match (from, message) {
            (Address::Log(Group::Shard(shard), _), Message::Backlogged(_)) => {
                ingress.hear_backlogged(now, shard)
            }
            (_, Message::NotLeader(NotLeader { leader: Some(leader) })) => sessions.pending.follow(leader),
            (Address::Log(Group::Control, replica), Message::SessionReply(session_reply)) => {
                sessions.pending.follow(replica);
                sessions.hear_session_reply(session_reply, context, connections);
            }
            (_, Message::Endings(Endings { ended, ban_messages })) => sessions.hear_session_reply(
                SessionReply { ended, ban_messages, ..SessionReply::default() },
                context,
                connections,
            ),
            (_, Message::SpectatorSeated(seated)) => sessions.spectators.hear(seated, connections),
            // With a lease, the control group can be reached, and will hear of them first hand.
            (_, Message::UntoldHellos(UntoldHellos(hellos))) if !context.may_serve() => {
                hellos.into_iter().for_each(|it| sessions.pending.first_hellos.hear_of(it))
            }
            (_, Message::WallOffset(offset)) => sessions.pending.tickets.set_wall_offset(offset.micros),
            (_, Message::ControlUpdate(control_update)) => {
                control_update.leader.into_iter().for_each(|leader| sessions.pending.follow(leader));
            }
            (Address::Director(_), Message::Relief(relief)) => {
                sessions.hear_relief(now, relief, connections);
            }
            (_, Message::People(_) | Message::ExactReply(_) | Message::EarlierReply(_))
                if !context.may_serve() => {}
            (_, Message::People(people)) => {
                lookups.people.hear_control(now, people, &mut connections.players, &mut connections.outgoing);
            }
            (_, Message::Streamed(streamed)) => {
                let (streams, performers) = self.egress.streams_and_performers();
                context
                    .tick_at(now)
                    .inspect(|&present| _ = streams.hear(now, present, &streamed, performers));
            }
            (_, Message::ExactReply(reply)) => lookups.exact.hear(reply, context, connections),
            (from, Message::EarlierReply(reply)) => {
                lookups.exact.hear_archive(context.now, (from, reply), self.layout, connections)
            }
            _ => {}
        }
    }

    /// The part of a wake that is urgent, and takes no time: a tick's seal will not wait for inputs, and a frame can.
    pub fn hurry(&mut self, now: Time, out: &mut Out) {
        self.context.now = self.context.now.max(now);
        self.ingress.wake(now, &self.context, &mut self.connections.players, out);
        self.egress.streams.note_turn(now);
        for streamed in self.egress.streams.made.drain(..) {
            out.send(Address::Gate(self.sessions.partners.me), streamed);
        }
    }

    pub fn wake(&mut self, now: Time, out: &mut Out) {
        self.hurry(now, out);
        self.context.keeps_newcomers_out = self.keeps_newcomers_out();
        if now >= self.next_sweep {
            self.sweep(now, out);
        }
        if self.roll_call.is_due(now) {
            self.sessions.pending.call_the_roll(&self.connections, out);
        }
        let Frontend { layout, context, connections, sessions, ingress, egress, lookups, cues, .. } = self;
        sessions.wake_drain(now, connections);
        sessions.spectators.wake(out);
        sessions.untold.wake(now, *layout, connections, out);

        let Some(cluster_state) = context.config.as_ref().map(|config| &config.cluster_state) else { return };
        sessions.check_tickets(now, context, connections);
        sessions.pending.first_hellos.share(context, &sessions.partners.peers, out);
        sessions.pair(now, context, connections);
        sessions.pending.send_session_request(
            now,
            // Where there are other gates, newcomers are sent on to those, and the directors judge for them all.
            egress.is_overloaded() && !sessions.partners.has_any(),
            connections,
            &mut lookups.people,
            egress.snapshots(),
            out,
        );

        let Connections { players, outgoing, .. } = connections;
        egress.free_for = Ingress::next_close(now, cluster_state.schedule).since(now);
        egress.wake(
            now,
            cluster_state.schedule,
            context.may_serve(),
            players,
            &mut sessions.partners,
            outgoing,
        );
        if let players @ 1.. = sessions.take_sent_on() + std::mem::take(&mut egress.sent_on) {
            out.note(Event::SentOn { players });
        }
        if let Some((tick, timing)) = egress.ended.take() {
            let timing = RoundTiming { slowest_answer: ingress.take_slowest_answer(), ..timing };
            out.note(Event::SentFrames { tick, timing });
        }
        ingress.expect_owed_by(std::mem::replace(&mut egress.owed_by, Time::NEVER));
        match egress.feeder {
            None => ingress.send_due_answers(now, egress.most_lone_answers(), connections),
            Some(_) => ingress.leave_answers_to_rounds(),
        }
        lookups.people.wake(now, *layout, out);
        cues.wake(*layout, out);
        lookups.exact.wake(now, (*layout, &cluster_state.assignment), context, connections, out);
    }

    fn sweep(&mut self, now: Time, out: &mut Out) {
        self.next_sweep = now + SWEEP_EVERY;
        self.connections.sweep(self.context.now);
        self.sessions.sweep(&self.context, &mut self.connections);
        self.egress.sweep(now, &mut self.connections.players);
        let own =
            self.connections.players.iter_mut().filter(|it| !it.is_covered_only() && !it.is_spectator());
        self.silent = own.filter(|it| now.since(it.heard.arrived()) > LAPSE_AFTER).count() as u32;
        let verdicts =
            Verdicts { turned_away: self.sessions.take_turned_away(), ..self.ingress.take_verdicts() };
        out.note(Event::Served { players: self.connections.players.served() as u32, verdicts });
        if let Some((count, why)) = self.connections.refused_tickets.take() {
            out.note(Event::RefusedTickets { count, why });
        }
    }

    /// When a busy thread, which last looked for packets at `last`, should look again. All of a gate's threads look
    /// together, so that their inputs make one batch, and they look just as each tick's window closes.
    pub fn next_look(&self, last: Time) -> Time {
        let Some(schedule) = self.context.config.as_ref().map(|config| config.terms.schedule) else {
            return last + LOOK_EVERY;
        };
        let look = super::batcher::next_look(last, schedule);
        look.min(self.ingress.next_answer_due()).min(self.egress.next_wake(schedule))
    }

    /// Whether an answer that came before the next `look` might be overdue by then.
    pub fn is_impatient_for_answers(&self, look: Time) -> bool {
        self.egress.feeder.is_none() && self.ingress.awaits_an_answer_by(look)
    }

    pub fn next_wake(&self) -> Time {
        let always = self
            .next_sweep
            .min(self.roll_call.next)
            .min(self.sessions.next_drain_wake())
            .min(self.sessions.untold.next_wake());
        let Some(config) = &self.context.config else { return always };
        let rounds = self.egress.next_wake(config.terms.schedule);
        let others = [self.sessions.pending.next_wake(), self.ingress.next_wake(), self.lookups.next_wake()];
        others.into_iter().fold(always.min(rounds), Time::min)
    }

    /// Whether it has just told one to wait, or to go away. Most handshakes are then those of others who will not get in.
    pub fn keeps_newcomers_out(&self) -> bool {
        self.context.now < self.sessions.last_kept_out + SWEEP_EVERY
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit<'_>> {
        self.connections.outgoing.poll()
    }

    /// All that was polled has been handed to the transport. If that took long, as when the process was not
    /// run, it reaches players together with what follows, and counts against their traffic from now.
    pub fn transmitted(&mut self, now: Time) {
        self.egress.fit_slices(now);
        let left = now - MAY_BUNCH_BY;
        if left > self.context.now {
            self.connections
                .players
                .iter_mut()
                .for_each(|player| player.traffic.postpone(self.context.now, left));
        }
    }

    /// The same for bytes that a full path held up in the transport, and that have only now left.
    pub fn left_late(&mut self, now: Time, connection: ConnectionId, bytes: usize) {
        self.connections.for_players_on(connection, |player, count| {
            player.traffic.make_up_for(now, bytes.div_ceil(count))
        });
    }

    /// A connection's path is full, and takes only five packets a second. Or it has room again.
    pub fn note_jam(&mut self, connection: ConnectionId, is_jammed: bool) {
        self.connections.for_players_on(connection, |player, _| player.is_jammed = is_jammed);
    }

    pub fn status(&self) -> Status {
        // An input that is still unanswered is safe with its player, but may have come here first.
        let idle = self.connections.players.count() == 0
            && self.ingress.is_idle()
            && self.sessions.pending.is_idle()
            && !self.connections.players.owes_a_report();
        let (players, sent) = (self.connections.players.served() as u32, self.egress.sent());
        let lag = &self.sessions.partners.lag;
        Status {
            players,
            silent: self.silent,
            sent,
            offered: self.egress.offered(),
            busy_percent: self.egress.busy_percent_at_full_pace(),
            spare: self.egress.spare(),
            overloaded: self.egress.is_overloaded(),
            lag: lag.recent(),
            timeliness: lag.timeliness(),
            idle,
            doubted: self.sessions.pending.doubts.latest(),
        }
    }

    #[cfg(test)]
    pub(crate) fn age_by_a_second(&mut self) {
        self.connections.sweep(self.context.now);
    }

    #[cfg(test)]
    pub(crate) fn audit(&mut self) {
        self.connections.audit();
    }

    /// How much of the time its thread has lately had no rest.
    pub fn note_busy(&mut self, percent: u8) {
        self.egress.note_busy(percent);
    }
}
