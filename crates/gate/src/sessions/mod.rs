//! Who gets a seat, and who loses one: hellos, the control group's decisions, bans, and a gate that is leaving.

mod allowance;
mod arrival;
mod ban_lease;
mod bans;
mod doubts;
mod drain;
mod early_hellos;
mod fair_queue;
mod first_hellos;
mod pending;
mod renewals;
mod requests;
mod retired;
mod spectators;
mod standby;
mod untold;
mod waiter;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use quayside_wire::{
    BadTicket, Down, NO_BODY, PlayerId, Purpose, Reason, Roles, Seat, TicketChecker, TicketKey, Time,
    Turnaway, TurnedAway, VERSION,
};
use quayside_world::{BodyId, PlayerRole, Tick};

use self::arrival::Arrival;
pub use self::arrival::Hello;
pub use self::ban_lease::SanctionFeed;
use self::bans::BanList;
use self::drain::Drain;
use self::pending::PendingSessions;
pub use self::requests::SessionRequests;
pub use self::retired::Retired;
use quayside_cluster::Layout;
use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::calls::Sanctions;
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{Admitted, Relief, SessionEnd, SessionReply};
use quayside_cluster::timeouts::SENT_BY;

use self::spectators::SpectatorSeats;
use self::standby::{DRAINING, Standbys};
use self::untold::Untold;
use super::connections::{Connections, Ending, Pairing, SeatEntry, SeatState};
use super::context::Context;
use super::outgoing::{ConnectionId, Outlet, SeatAttempt};
use super::peers::PeerState;
use super::players::{CueCursor, Duty, Matchmaker, Orphanhood, Partnership};
use super::relief::Referrals;

#[derive(Debug)]
pub struct Sessions {
    pub pending: PendingSessions,
    pub partners: Matchmaker,
    pub retired: Retired,
    pub spectators: SpectatorSeats,
    pub untold: Untold,
    bans: BanList,
    standbys: Standbys,
    referrals: Referrals,
    drain: Option<Drain>,
    turned_away: u32,
    pub last_kept_out: Time,
}

impl Sessions {
    pub fn new(layout: Layout, gate: GateId, thread: u8, tickets: TicketChecker) -> Sessions {
        Sessions {
            pending: PendingSessions::new(layout, tickets),
            partners: Matchmaker::new(gate),
            retired: Retired::default(),
            spectators: SpectatorSeats::new(gate, thread),
            untold: Untold::default(),
            bans: BanList::default(),
            standbys: Standbys::default(),
            referrals: Referrals::default(),
            drain: None,
            turned_away: 0,
            last_kept_out: Time::default(),
        }
    }

    pub fn hello(
        &mut self,
        arrived: Time,
        caller: SeatAttempt,
        hello: Hello,
        ticket: &str,
        context: &Context,
        connections: &mut Connections,
    ) {
        let SeatAttempt { outlet: Outlet { connection, .. }, seat, attempt, .. } = caller;
        if let Some(latest) =
            connections.entry(connection, seat).map(|it| it.attempt).filter(|&it| attempt <= it)
        {
            // An earlier attempt's ticket is no news.
            if attempt == latest {
                self.pending.renew(context.now, (connection, seat), ticket, connections);
            }
            let Some(entry) = connections.entry(connection, seat) else { return };
            match entry.state {
                SeatState::Waiting | SeatState::StandingBy => {
                    (entry.age, entry.greeted) = (0, arrived);
                    if let Some(player) = entry.waiter {
                        if hello.waits && hello.stub.is_none() {
                            self.pending.first_hellos.give_stub(player, caller, context, connections);
                        }
                        self.pending.hear_waiter(player, caller, ticket, context, connections);
                    }
                }
                SeatState::In(body) => {
                    if !connections
                        .players
                        .get(body)
                        .is_some_and(|mut it| it.may_be_welcomed_again(context.now))
                    {
                        return;
                    }
                    connections.welcome(context, body);
                    if let Some(mut player) = connections.players.get(body).filter(|_| context.may_serve()) {
                        player.repeat_partner(context.now, &self.partners, &mut connections.outgoing);
                    }
                }
                SeatState::Ended(_) => connections.repeat_ending(connection, seat),
            }
        } else if !self.promote(caller, hello, ticket, context, connections) {
            self.knock(arrived, caller, Some(hello), ticket, context, connections);
        }
    }

    /// Every seat is judged by these keys. The session of one that ends stands in the log, and a new ticket resumes it.
    pub fn rotate_to(&mut self, keys: &[TicketKey], connections: &mut Connections) {
        self.pending.rotate_to(keys);
        connections.revoke(BadTicket::KeyDropped, |pass| !self.pending.tickets.accepts(pass.signer));
    }

    pub fn stand_by(
        &mut self,
        now: Time,
        outlet: Outlet,
        seat: Seat,
        ticket: &str,
        context: &Context,
        connections: &mut Connections,
    ) {
        if connections.entry(outlet.connection, seat).is_none() {
            return self.knock(
                now,
                connections.new_caller(outlet, seat, 0),
                None,
                ticket,
                context,
                connections,
            );
        }
        self.pending.renew(context.now, (outlet.connection, seat), ticket, connections);
        match connections.entry(outlet.connection, seat) {
            Some(SeatEntry { state: SeatState::StandingBy, age, .. }) => {
                *age = 0;
                standby::say_ready(now, outlet, seat, context, connections);
            }
            _ => connections.repeat_ending(outlet.connection, seat),
        }
    }

    /// On a seat that is not in, it asks for a partner before the join, or says how that stands.
    pub fn hear_newcomers_roles(
        &mut self,
        connection: ConnectionId,
        seat: Seat,
        roles: Roles,
        context: &Context,
        connections: &mut Connections,
    ) {
        match connections.entry(connection, seat) {
            Some(SeatEntry { state: SeatState::Waiting, pairing, .. }) => {
                let pairing = pairing.get_or_insert_with(|| Box::new(Pairing::new(context.now)));
                pairing.partnership.hear(roles, context.announcements.latest().next());
            }
            _ => connections.repeat_ending(connection, seat),
        }
    }

    /// A gate that the player has moved on from is hushed, and then covers for the next until they have reached its partner.
    pub fn hear_roles(
        &mut self,
        body: BodyId,
        roles: Roles,
        context: &Context,
        connections: &mut Connections,
    ) {
        let Some(mut player) = connections.players.get(body) else { return };
        if roles.attempt > player.attempt {
            player.hush();
            if let Some(gate) = roles.covers_for.map(GateId)
                && let Some(player) = connections.players.demote(body, gate)
            {
                player.cold.has_moved_on = true;
                player.cold.orphanhood = Orphanhood::under(self.partners.peers.get(gate));
            }
        } else if let (true, Duty::Serve(partnership)) = (roles.attempt == player.attempt, player.duty) {
            partnership.hear(roles, context.announcements.latest().next());
        }
    }

    pub fn pair(&mut self, now: Time, context: &Context, connections: &mut Connections) {
        self.pending.pair(now, &self.bans, &mut self.partners, &mut self.referrals, context, connections);
    }

    pub fn leave(&mut self, body: BodyId, connections: &mut Connections) {
        connections.players.get(body).into_iter().for_each(|player| self.pending.queue_leave(player.session));
    }

    /// Checks the tickets whose turn has come, and sends each who showed a good one on their way.
    pub fn check_tickets(&mut self, now: Time, context: &Context, connections: &mut Connections) {
        if self.pending.start_checks(now) {
            while let Some(arrival) = self.pending.next_arrival(now, context, connections) {
                self.admit(now, arrival, context, connections);
            }
        }
    }

    /// The lease has been renewed, so the tickets that waited for that can be judged.
    pub fn settle_doubts(&mut self, now: Time, context: &Context, connections: &mut Connections) {
        for arrival in self.pending.doubts.settle(context, connections) {
            self.admit(now, arrival, context, connections);
        }
    }

    pub fn hear_session_reply(
        &mut self,
        session_reply: SessionReply,
        context: &Context,
        connections: &mut Connections,
    ) {
        let SessionReply { unwelcome, queued, standings, .. } = &session_reply;
        if !unwelcome.is_empty() || !queued.is_empty() || standings.iter().any(|it| !it.1.is_called()) {
            self.last_kept_out = context.now;
        }
        if session_reply.grants != 0 {
            self.pending.allowance.hear_grant();
        }
        for (session, end) in session_reply.ended {
            self.pending.note_ended(session);
            let message =
                session_reply.ban_messages.iter().find(|it| it.0 == session.player).map(|it| &*it.1);
            let body = end.body().map_or(NO_BODY, |(body, _)| body);
            if let Some(caller) = connections.players.seat_of(session, body) {
                self.retire(caller, session.player, end, message, context, connections);
            }
            for caller in self.untold.take(session, connections) {
                self.retire(caller, session.player, end, message, context, connections);
                // A spectator is owed no answers.
                match end {
                    SessionEnd::Replaced(NO_BODY, _) => {
                        connections.hang_up_if_alone(caller, Reason::Replaced)
                    }
                    SessionEnd::Removed(NO_BODY, _) => connections.hang_up_if_alone(caller, Reason::Removed),
                    SessionEnd::Banned(Some((NO_BODY, _))) => {
                        connections.hang_up_if_alone(caller, Reason::Banned)
                    }
                    _ => {}
                }
            }
            // A ban makes a partner ask outright. If that has since been lifted, the player's own gate may yet begin the session.
            if matches!(end, SessionEnd::Unknown | SessionEnd::Lost(_))
                && self.pending.awaits_as_partner(session, connections)
            {
                continue;
            }
            if let Some((caller, purpose, role)) = self.pending.take_joining(session, connections) {
                // One who was in is not told to wait, as a joiner would be.
                let is_put_out = matches!(end, SessionEnd::TurnedAway(_))
                    && role == PlayerRole::Spectator
                    && purpose != Purpose::Join;
                let end = if is_put_out { SessionEnd::Unknown } else { end };
                let is_own = !matches!(purpose, Purpose::Partner { .. });
                self.turned_away += u32::from(is_own && matches!(end, SessionEnd::TurnedAway(_)));
                self.retire(caller, session.player, end, message, context, connections);
                // One who resumes with a body may be owed answers.
                let resumes = matches!(purpose, Purpose::Resume { .. }) && role != PlayerRole::Spectator;
                if matches!(end, SessionEnd::Banned(_)) && !resumes {
                    connections.hang_up_if_alone(caller, Reason::Banned);
                }
            }
        }
        for session in session_reply.unwelcome {
            self.pending.expect_a_refusal(context.now, session, connections);
        }
        for session in session_reply.queued {
            self.pending.tell_to_wait(session, connections);
        }
        for (session, standing) in session_reply.standings {
            self.pending.tell_standing(context.now, session, standing, connections);
        }
        for (session, came) in session_reply.noted {
            self.pending.first_hellos.forget_unless_before(session, came);
        }
        for (session, shown) in session_reply.renewed {
            self.pending.renewals.hear_answer(session, shown);
        }
        for (body, session) in session_reply.surplus {
            if let Some(SeatAttempt { outlet, seat, .. }) = connections.players.seat_of(session, body) {
                connections.displace(outlet, seat);
            }
        }
        for admitted in session_reply.admitted {
            if !context.may_serve() {
                self.pending.doubt(admitted.session);
                continue;
            }
            // The log is asked again. By then it knows of the ban, or this gate that it has been lifted.
            if self.bans.has(admitted.session.player) {
                continue;
            }
            self.pending.compare_ticket(context.now, &admitted, connections);
            let Some((caller, purpose, role)) = self.pending.take_joining(admitted.session, connections)
            else {
                continue;
            };
            match [role, admitted.role].map(|role| role == PlayerRole::Spectator) {
                _ if admitted.role == PlayerRole::Performer && role != PlayerRole::Performer => {
                    self.untold.demote(admitted.session, caller, connections)
                }
                [false, false] => self.seat_player(caller, purpose, admitted, context, connections),
                [true, true] if self.bans.is_over(admitted.session.player, admitted.since) => {
                    self.untold.unseat(admitted.session, caller, connections)
                }
                [true, true] => {
                    self.spectators.seat(caller, purpose, admitted, &mut self.untold, context, connections)
                }
                // A spectator's ticket resumes no body, and no other ticket a spectator's session.
                [true, false] => self.untold.demote(admitted.session, caller, connections),
                [false, true] => self.retire(
                    caller,
                    admitted.session.player,
                    SessionEnd::Unknown,
                    None,
                    context,
                    connections,
                ),
            }
        }
    }

    /// Ends the seats of those whom stewards have removed or banned, whether this is their own gate or their partner.
    pub fn impose(&mut self, news: &Sanctions, context: &Context, connections: &mut Connections) {
        self.bans.hear(news, context.announcements.latest());
        self.standbys.impose(&self.bans, connections);
        let over = connections
            .players
            .iter_mut()
            .filter(|it| self.bans.is_over(it.session.player, it.answers.since));
        for body in Vec::from_iter(over.map(|player| player.body)) {
            self.unseat_player(body, connections);
        }
    }

    pub fn hear_relief(&mut self, now: Time, relief: Relief, connections: &mut Connections) {
        let Connections { players, outgoing, .. } = connections;
        self.referrals.hear(now, relief, players, &self.partners, outgoing);
    }

    pub fn start_drain(&mut self) {
        self.drain.get_or_insert_default();
    }

    pub fn wake_drain(&mut self, now: Time, connections: &mut Connections) {
        if let Some(drain) = &mut self.drain {
            self.pending.dismiss_newcomers(connections);
            drain.wake(now, &self.partners.peers, &mut self.standbys, connections);
        }
    }

    pub fn next_drain_wake(&self) -> Time {
        self.drain.as_ref().map_or(Time::NEVER, Drain::next_wake)
    }

    /// Called once a second. Ends the sessions whose bodies are no longer in final state.
    pub fn sweep(&mut self, context: &Context, connections: &mut Connections) {
        let gone = connections.players.iter_mut().filter(|player| player.sight.is_gone());
        for body in Vec::from_iter(gone.map(|player| player.body)) {
            self.unseat_player(body, connections);
        }
        self.close_lapsed_performers(context.now, connections);
        self.retired.sweep(context.now);
        self.standbys.sweep(connections);
        self.pending.doubts.sweep(connections);
    }

    /// The venue never hears that a role has been taken away, so a performer has to keep showing that it has not (P11).
    /// Their session stands, and a new ticket resumes it.
    fn close_lapsed_performers(&self, now: Time, connections: &mut Connections) {
        let performers = connections.players.iter_mut().filter(|it| it.role == PlayerRole::Performer);
        for SeatAttempt { outlet, seat, .. } in Vec::from_iter(performers.map(|it| it.caller())) {
            let shown = connections.entry(outlet.connection, seat).and_then(|it| it.pass.as_deref());
            if shown.is_none_or(|it| self.pending.tickets.has_passed(it.expires, now)) {
                connections.close_seat(
                    outlet.connection,
                    seat,
                    Reason::BadTicket,
                    &BadTicket::Expired.to_string(),
                );
            }
        }
    }

    /// How many have been turned away since this was last asked.
    pub fn take_turned_away(&mut self) -> u32 {
        std::mem::take(&mut self.turned_away)
    }

    /// How many have been asked to move to another gate since this was last asked.
    pub fn take_sent_on(&mut self) -> u32 {
        std::mem::take(&mut self.referrals.asked)
    }

    /// A partner already knows the session, so it becomes the player's own gate without asking anyone. It does so even
    /// while it drains, and then sends them on: they have been told to come, and have hushed their old gate.
    /// Returns whether the hello has been dealt with.
    fn promote(
        &mut self,
        caller: SeatAttempt,
        hello: Hello,
        ticket: &str,
        context: &Context,
        connections: &mut Connections,
    ) -> bool {
        let held = connections.entry(caller.outlet.connection, caller.seat).and_then(|it| it.pass.as_deref());
        let had_passes = held.is_some_and(|it| it.passes != Default::default());
        let (SeatAttempt { outlet, seat, attempt, .. }, players) = (caller, &mut connections.players);
        let player = players.slot_at(outlet.connection, seat).and_then(|slot| players.at(slot));
        let player = player.filter(|player| player.session.id == hello.session);
        // A newcomer whose gate has failed may not know yet that they have a body.
        let (Some(mut player), Purpose::Join | Purpose::Resume { .. }) = (player, hello.purpose) else {
            return false;
        };
        let Duty::Cover(former) = *player.duty else { return false };
        // `Roles` makes this a partner again at no cost, so the hello has to pay.
        if !connections.holders.show_again(context.now, player.session.player, outlet.connection) {
            return false;
        }
        let pass = match self.pending.check_at_once(context.now, ticket) {
            Some(Ok(it)) if it.player == player.session.player && it.allows(player.role) => it,
            // They keep only what they would have kept by saying nothing.
            Some(Err(_)) if hello.can_renew => {
                player.send(context.now, Down::Renew { attempt }, &mut connections.outgoing);
                return true;
            }
            _ => return false,
        };
        // The former gate may have died before it told of this ticket.
        if pass.token.is_some() || had_passes {
            self.pending.renewals.note(context.now, player.session, &pass);
        }
        // It goes on where the former gate says that it has got to, which is not believed of ticks that are yet to be final.
        // The last of those may still be on their way when the player hangs up on that gate, so they are sent again.
        // Under a low budget they may not even have left: the player was waiting for a frame of several.
        let again = player.ticks_behind().max(1) + 1;
        let sent = self.partners.peers.get(former).map(|peer| peer.sent.min(context.announcements.latest()));
        let mut unsent = sent.map(|sent| sent.next() - again);
        // Such a budget has no room for what a sound gate has surely sent.
        if player.traffic.may_be_short() && self.partners.peers.get(former).is_some_and(PeerState::is_in_time)
        {
            unsent = unsent.max(first_timely_tick(context));
            player.sight.own_due = context.now;
        }
        // The former gate has passed over any that this one has undertaken to send.
        if player.sight.next_final > Some(player.cold.cover_through) {
            player.sight.next_final = player.sight.next_final.max(unsent.or(first_timely_tick(context)));
        }
        player.take_over(context.now, self.partners.peers.get(former).is_some_and(|peer| peer.is_silent));
        if let Purpose::Resume { last_input } = hello.purpose {
            player.answers.resume_at(last_input);
        }
        player.attempt = attempt;
        let body = player.body;
        players.promote(body);
        if let Some(entry) = connections.entry(outlet.connection, seat) {
            (entry.attempt, entry.pass) = (attempt, Some(pass.into()));
        }
        self.welcome(body, false, context, connections);
        true
    }

    /// Welcomes a player who has just been seated, and names a partner to them.
    fn welcome(&mut self, body: BodyId, may_send_on: bool, context: &Context, connections: &mut Connections) {
        connections.welcome(context, body);
        let Some(player) = &mut connections.players.get(body) else { return };
        if may_send_on {
            self.referrals.meet_newcomer(context.now, player, &mut self.partners, &mut connections.outgoing);
        }
        if let Duty::Serve(partnership) = &mut *player.duty {
            self.partners.review(partnership);
        }
        player.tell_partner(context.now, &self.partners, &mut connections.outgoing);
    }

    /// Queues a ticket to be checked. If it came with no hello, it is for a standby connection.
    fn knock(
        &mut self,
        arrived: Time,
        caller: SeatAttempt,
        hello: Option<Hello>,
        ticket: &str,
        context: &Context,
        connections: &mut Connections,
    ) {
        let (connection, seat) = (caller.outlet.connection, caller.seat);
        if context.config.is_none() {
            let hello = hello.filter(|it| it.version == VERSION);
            return hello.into_iter().for_each(|it| self.pending.early_hellos.note(arrived, it, ticket));
        } else if !self.pending.has_room_for(connection) {
            return;
        }
        connections.reserve(caller, arrived);
        let version = hello.map_or(VERSION, |hello| hello.version);
        if version != VERSION {
            let older = if version < VERSION {
                "upgrade the client, or reload its page"
            } else {
                "the venue needs an upgrade"
            };
            let why = format!("this venue speaks protocol {VERSION}, and the client {version}: {older}");
            connections.expel(context.now, connection, seat, Reason::Version, &why);
        } else {
            self.pending.queue_ticket(caller, hello, ticket);
        }
    }

    fn admit(&mut self, now: Time, arrival: Arrival, context: &Context, connections: &mut Connections) {
        let (caller, player) = (arrival.caller, arrival.ticket.player);
        let is_spectator = arrival.ticket.profile.role == PlayerRole::Spectator;
        // Only now, as a player who is sent from gate to gate is heard all the same.
        if self.drain.is_some() {
            return connections.close_seat(caller.outlet.connection, caller.seat, Reason::Draining, DRAINING);
        }
        // Only the log may end a session, and a standby has none.
        if self.bans.has(player) && arrival.hello.is_none() {
            return connections.close_seat(
                caller.outlet.connection,
                caller.seat,
                Reason::Banned,
                Reason::Banned.ending(),
            );
        }
        let Some(hello) = arrival.hello else {
            return self.standbys.add(now, player, caller, context, connections);
        };
        match hello.purpose {
            Purpose::Partner { .. } if is_spectator => {
                self.retire(caller, player, SessionEnd::Unknown, None, context, connections)
            }
            _ => self.pending.queue_join(now, arrival, hello, connections),
        }
    }

    fn seat_player(
        &mut self,
        caller: SeatAttempt,
        purpose: Purpose,
        admitted: Admitted,
        context: &Context,
        connections: &mut Connections,
    ) {
        let Admitted { session, body, epoch, since, .. } = admitted;
        let is_replaced = connections.players.get(body).is_some_and(|seated| seated.epoch > epoch);
        if is_replaced || self.bans.is_over(session.player, since) {
            return self.untold.unseat(session, caller, connections);
        }
        if let Some((other, seated)) = connections.players.get(body).map(|it| (it.caller(), it.epoch)) {
            if seated < epoch {
                self.unseat_player(body, connections);
            } else if other.attempt > caller.attempt {
                return connections.displace(caller.outlet, caller.seat);
            } else {
                connections.displace(other.outlet, other.seat);
            }
        }
        let greeted = connections.waiting_since(caller).unwrap_or(context.now);
        let pairing =
            connections.entry(caller.outlet.connection, caller.seat).and_then(|it| it.pairing.take());
        let is_paired =
            purpose == Purpose::Join && pairing.as_ref().is_some_and(|it| it.partnership.names() > 0);
        let duty = match purpose {
            Purpose::Partner { gate } => Duty::Cover(GateId(gate)),
            Purpose::Resume { .. } | Purpose::Promote { .. } => {
                Duty::Serve(Partnership::resuming(context.now))
            }
            Purpose::Join | Purpose::Queue | Purpose::QueueAgain(_) => {
                Duty::Serve(pairing.map(|it| it.partnership).unwrap_or_default())
            }
        };
        let Some(mut player) = connections.seat(context.now, admitted, caller, duty) else { return };
        if let Purpose::Resume { last_input } = purpose {
            player.traffic.take_over(context.now);
            player.answers.resume_at(last_input);
            player.answers.note_made(last_input);
        }
        if let Duty::Cover(gate) = *player.duty {
            player.cold.welcomes.spend(context.now, 1);
            player.cold.orphanhood = Orphanhood::under(self.partners.peers.get(gate));
        }
        if purpose == Purpose::Join {
            // Not by the clock, which during an outage runs far ahead of the ticks.
            let came =
                if admitted.follows_a_restore { since } else { context.announcements.latest().max(since) };
            *player.cues = CueCursor::of_newcomer(came);
        }
        player.heard.note(greeted);
        player.sight.next_final = first_timely_tick(context).max(Some(since));
        self.welcome(body, purpose == Purpose::Join && !is_paired, context, connections);
    }

    /// Their session is over, and the log is to say how it ended. Their answers do not wait for that.
    fn unseat_player(&mut self, body: BodyId, connections: &mut Connections) {
        let Some(player) = connections.players.get(body) else { return };
        let (caller, session) = (player.caller(), player.session);
        let had = (!player.is_spectator()).then_some((body, player.epoch));
        self.untold.unseat(session, caller, connections);
        self.keep_answering(caller, session.player, had, false, connections);
    }

    fn keep_answering(
        &mut self,
        SeatAttempt { outlet, seat, .. }: SeatAttempt,
        player: PlayerId,
        had: Option<(BodyId, Epoch)>,
        is_lost: bool,
        connections: &mut Connections,
    ) {
        if let (Some(had), Some(entry)) = (had, connections.entry(outlet.connection, seat)) {
            (entry.former, entry.retired) = (Some(had.0), Some(had));
            self.retired.seat(had, player, outlet, seat, is_lost);
        }
    }

    /// Tells a seat that its session is over. The connection stays, as it may want answers or to join anew.
    fn retire(
        &mut self,
        caller @ SeatAttempt { outlet, seat, attempt, .. }: SeatAttempt,
        player: PlayerId,
        end: SessionEnd,
        ban_message: Option<&str>,
        context: &Context,
        connections: &mut Connections,
    ) {
        let closed = |reason: Reason| Ending::Closed(reason, reason.ending().into());
        let ending = match end {
            SessionEnd::TurnedAway(reason) => Ending::TurnedAway(TurnedAway {
                attempt,
                reason,
                retry_ms: retry_ms(reason, player, context.now),
            }),
            SessionEnd::BadTicket => {
                let why =
                    "the venue's log does not accept this ticket; tell the operator that its keys differ";
                return connections.expel(context.now, outlet.connection, seat, Reason::BadTicket, why);
            }
            SessionEnd::Left(body, _) => Ending::Left(body),
            SessionEnd::Replaced(..) => closed(Reason::Replaced),
            SessionEnd::Removed(..) => closed(Reason::Removed),
            SessionEnd::Banned(_) => match ban_message {
                Some(message) => {
                    Ending::Closed(Reason::Banned, format!("{}: {message}", Reason::Banned.ending()).into())
                }
                None => closed(Reason::Banned),
            },
            SessionEnd::ShownOut(..) | SessionEnd::Unknown | SessionEnd::Lost(_) => closed(Reason::ShownOut),
        };
        connections.end_seat(outlet.connection, seat, ending);
        self.keep_answering(caller, player, end.body(), matches!(end, SessionEnd::Lost(_)), connections);
    }
}

/// Where final ticks begin for a player whose other gate may be behind or dead: the oldest that can still be sent in
/// time. The player asks for any before it.
fn first_timely_tick(context: &Context) -> Option<Tick> {
    let schedule = context.config.as_ref()?.terms.schedule;
    Some(schedule.tick_at(context.now - SENT_BY).min(context.announcements.latest()))
}

/// It differs among players, so that those who were turned away together do not come back together. It is drawn anew
/// at each refusal, so that all knock equally often.
fn retry_ms(reason: Turnaway, player: PlayerId, now: Time) -> u32 {
    let least = match reason {
        Turnaway::Overloaded => 2000,
        Turnaway::Full | Turnaway::Closed => 5000,
        Turnaway::NoSuchArea | Turnaway::TooOften | Turnaway::QueueFull => 30_000,
    };
    // This hasher has fixed keys, so a simulated show repeats.
    least + BuildHasherDefault::<DefaultHasher>::default().hash_one((player.0, now.0)) as u32 % least
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_a_full_door_every_player_knocks_about_as_often() {
        for player in (1..=20).map(PlayerId) {
            let knock = |now: Time, _| Time(now.0 + 1000 * u64::from(retry_ms(Turnaway::Full, player, now)));
            let mean_ms = (0..1000).fold(Time(0), knock).0 / 1_000_000;
            assert!((7250..7750).contains(&mean_ms), "{player:?} waits {mean_ms} ms");
        }
    }
}
