//! A group: bots that one thread at a time plays. It turns every millisecond or two: reads what has come, does what is due, and sends.

mod moving;

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quayside_wire::{TICK, Time};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

pub use self::moving::Mailroom;
use super::inbox::Inbox;
use super::line::{Line, Turn};
use super::player::{Company, Due, Player, census, sampling};
use super::prefetch::{prefetch, prefetch_ahead};
use super::role::Role;
use super::sockets::Sockets;
use super::switchboard::{LineId, Switchboard};
use super::watch::{RecordWriter, Watch};
use super::wheel::{Slot, Wheel};
use super::workers::{Progress, Script};
use super::{Clock, Performance};
use crate::record::BotKind;

/// After the script: long enough to see its last ticks become final.
const LISTEN_AT_LEAST: Duration = Duration::from_secs(1);
const LISTEN_AT_MOST: Duration = Duration::from_secs(30);
/// What is left of a script by then is dropped, or its last inputs would have no time to be answered. The run is long void.
pub const OVERRUN_AT_MOST: Duration = Duration::from_secs(10);
/// A group that is behind plays only this many milliseconds of script before its links are up to date.
const MOST_SCRIPT_BEFORE_LINKS: u64 = 8;
/// It then plays as much as it can in this long, and reads its sockets again.
const MOST_CATCHING_UP_IN_A_TURN: Duration = Duration::from_millis(2);
/// And goes back to its script after this much reading, so that players are not taken for silent.
const MOST_READING_IN_A_TURN: Duration = Duration::from_millis(30);
/// So many milliseconds' packets leave together, if all are due. A player's inputs are further apart, and so share no packet.
const MOST_IN_A_BATCH: u64 = 16;

/// What a group's players share, apart from their connections.
pub struct GroupState<'a> {
    pub performance: &'a Performance,
    pub kind: BotKind,
    pub end: Time,
    /// The chance that a player takes a sample in a tick.
    pub sampling: f32,
    pub watch: Watch,
    /// Whose each body is, by their place in the group, if they are fed.
    pub fed_bodies: FxHashMap<BodyId, u32>,
    wheel: Wheel<(u32, Due)>,
    /// For building one packet at a time.
    pub packet: Vec<u8>,
    /// The buffers that [`GroupState::take_arrived`] last lent.
    pub spare: Slot<Due>,
}

impl GroupState<'_> {
    pub fn schedule(&mut self, at: Time, player: u32, due: Due, bytes: &[u8]) {
        self.wheel.push(at.0 / 1000, (player, due), bytes);
    }

    /// Has a copy of the packet that has been built come out of a player's link.
    pub fn carry(&mut self, at: Time, player: u32, due: Due) {
        self.wheel.push(at.0 / 1000, (player, due), &self.packet);
    }

    /// Moves that millisecond's batch into `slot`. Both are due, and the kernel takes one large batch for less than two small.
    fn take_batch(&mut self, millisecond: u64, slot: &mut Slot<(u32, Due)>) {
        self.wheel.revise(millisecond, |(whose, due), bytes| {
            if matches!(due, Due::Up(_, Company::Batch)) {
                slot.push((*whose, std::mem::replace(due, Due::Nothing)), bytes);
            }
        });
    }

    /// The packets that wait for a player's `moment`, and had come through their link `by` this time.
    pub fn take_arrived(&mut self, player: u32, by: Time, moment: Time) -> Slot<Due> {
        let mut arrived = std::mem::take(&mut self.spare);
        arrived.clear();
        self.wheel.revise(moment.0 / 1000, |(whose, due), bytes| {
            if *whose == player && matches!(*due, Due::DownAtMoment(_, at) if at <= by) {
                arrived.push(std::mem::replace(due, Due::Nothing), bytes);
            }
        });
        arrived
    }
}

pub struct BotGroup<'a> {
    clock: Clock,
    players: Vec<Player>,
    line: Line,
    inbox: Inbox,
    /// The packets of a slot that go onto a socket, by their place in it.
    outgoing: Vec<(Company, LineId, usize)>,
    /// The rest, after how many turns their player's comes.
    incoming: Vec<(u32, u32)>,
    turns: Vec<Turn>,
    board: Switchboard<'a>,
    /// For one millisecond of the wheel at a time.
    slot: Slot<(u32, Due)>,
    group_state: GroupState<'a>,
    /// If connections are relayed.
    mailroom: Option<Mailroom<'a>>,
    /// Those of this turn's players who are to move to another machine.
    leavers: Vec<usize>,
}

impl<'a> BotGroup<'a> {
    pub fn new(
        performance: &'a Performance,
        (kind, roles): (BotKind, &[Role]),
        record_writer: Arc<RecordWriter>,
        clock: Clock,
        sockets: &'a Mutex<Sockets>,
        mailroom: Option<Mailroom<'a>>,
    ) -> BotGroup<'a> {
        let group_state = GroupState {
            performance,
            kind,
            end: performance.start + performance.scenario.duration,
            sampling: sampling(performance),
            watch: Watch::new(record_writer),
            fed_bodies: FxHashMap::default(),
            wheel: Wheel::new(clock.now().min(performance.start).0 / 1000),
            packet: Vec::new(),
            spare: Slot::default(),
        };
        let mut board = Switchboard::new(performance, roles, sockets, clock);
        let mut roles: Vec<_> = roles.iter().collect();
        roles.sort_by_key(|role| role.phase);
        let player = |(index, role): (u32, &Role)| Player::new(index, role, &group_state);
        let players: Vec<_> = (0..).zip(roles).map(player).collect();
        let mut line = Line::default();
        for player in &players {
            let index = line.add(player.moment(0), Time::default());
            board.relay.take_in(player.number(), 0, index as u32);
        }
        BotGroup {
            clock,
            players,
            line,
            inbox: Inbox::default(),
            outgoing: Vec::new(),
            incoming: Vec::new(),
            turns: Vec::new(),
            board,
            mailroom,
            leavers: Vec::new(),
            slot: Slot::default(),
            group_state,
        }
    }

    fn is_over(&mut self) -> bool {
        let after = self.clock.now().since(self.group_state.end);
        let is_settled = after >= LISTEN_AT_LEAST && self.players.iter().all(Player::is_settled);
        after >= LISTEN_AT_MOST || (is_settled && self.mailroom.as_mut().is_none_or(Mailroom::settle))
    }

    /// Reading comes first. What waits in a socket is counted against the venue, and a script that waits against the bots.
    fn read_all(&mut self) -> io::Result<()> {
        let BotGroup { clock, players, board, group_state, inbox, .. } = self;
        let until = clock.now() + MOST_READING_IN_A_TURN;
        loop {
            group_state.watch.advance(clock.now());
            let has_unread = board.read(&mut inbox.news)?;
            inbox.deliver(board, players, group_state);
            if !has_unread || clock.now() >= until {
                return Ok(());
            }
        }
    }

    /// Says whether that was all. The links keep their time even if the script cannot: answers that waited
    /// for it would have players repeat all their inputs, and put the thread further behind.
    fn do_what_is_due(&mut self, slot: &mut Slot<(u32, Due)>) -> io::Result<bool> {
        let present = self.clock.now().0 / 1000;
        let last = self.line.next_moment().0 / 1000 + MOST_SCRIPT_BEFORE_LINKS;
        let mut batched = 0;
        while let Some(millisecond) = self.group_state.wheel.take(present, slot) {
            slot.prefetch();
            if millisecond > batched {
                batched = present.min(millisecond + MOST_IN_A_BATCH - 1);
                (millisecond + 1..=batched).for_each(|later| self.group_state.take_batch(later, slot));
            }
            self.send(slot);
            self.line.take_turns_through(millisecond.min(last), &mut self.turns);
            self.play(slot, Time(millisecond * 1000 + 500))?;
        }
        slot.clear();
        let until = self.clock.now() + MOST_CATCHING_UP_IN_A_TURN;
        while self.line.next_moment().0 / 1000 <= present {
            if self.clock.now() >= until {
                return Ok(false);
            }
            self.line.take_turns_through(self.line.next_moment().0 / 1000, &mut self.turns);
            self.play(slot, Time(present * 1000 + 500))?;
        }
        Ok(true)
    }

    /// Each player hears what is `due_at` this time just before its turn, when it is in the cache anyway.
    fn play(&mut self, slot: &Slot<(u32, Due)>, due_at: Time) -> io::Result<()> {
        let BotGroup { clock, players, board, group_state, turns, incoming, line, leavers, .. } = self;
        let first = turns.first().map_or(0, |&(_, index)| index);
        let place_in_line = |index: usize| line.turns_between(first, index);
        incoming.clear();
        let heard =
            slot.iter().enumerate().filter(|(_, ((_, due), _))| !matches!(due, Due::Up(..) | Due::Nothing));
        incoming
            .extend(heard.map(|(nth, ((index, _), _))| (place_in_line(index as usize) as u32, nth as u32)));
        incoming.sort_unstable();

        // A millisecond's work takes a fraction of one, so the clock is read once.
        let (now, is_fed) = (clock.now(), group_state.performance.is_fed());
        let mut incoming =
            incoming.iter().map(|&(place, nth)| (place as usize, slot.get(nth as usize))).peekable();
        for (nth, &(tick, index)) in turns.iter().enumerate() {
            let actor = |nth: usize| Some(&players[turns.get(nth)?.1]);
            match is_fed {
                true => prefetch_ahead::<2>(
                    nth,
                    actor,
                    Player::prefetch_for_fed_tick,
                    Player::prefetch_for_acting,
                ),
                false => prefetch_ahead::<2>(nth, actor, prefetch, Player::prefetch_for_tick),
            }
            let player = &mut players[index];
            while let Some((_, ((_, due), bytes))) = incoming.next_if(|&(place, _)| place == nth) {
                player.handle((now, now.min(due_at)), due, bytes, board, group_state);
            }
            player.play_through(tick, (now, due_at), board, group_state)?;
            if player.destination(now, group_state).is_some() {
                leavers.push(index);
            }
        }
        for (_, ((index, due), bytes)) in incoming {
            players[index as usize].handle((now, now.min(due_at)), due, bytes, board, group_state);
        }
        Ok(())
    }

    /// An input is timed from when it is handled, a little before its packet reaches the socket. So that the wait
    /// counts against no input's window, a packet that travels alone has nothing else between the two.
    fn send(&mut self, slot: &Slot<(u32, Due)>) {
        let BotGroup { clock, players, board, group_state, outgoing, .. } = self;
        outgoing.clear();
        for (nth, ((_, due), _)) in slot.iter().enumerate() {
            if let Due::Up(connection_seat, company) = due {
                outgoing.push((company, connection_seat.line, nth));
            }
        }
        outgoing.sort_unstable();
        let shares_a_call = |one: &(Company, LineId, usize), other: &(Company, LineId, usize)| {
            one.0 == other.0 && (one.0 == Company::Batch || one.0 == Company::Line && one.1 == other.1)
        };
        let (mut sent, mut now) = (0, clock.now());
        for call in outgoing.chunk_by(shares_a_call) {
            for ((index, due), bytes) in call.iter().map(|&(.., nth)| slot.get(nth)) {
                // Each of these takes far less time than a read of main memory, so prefetch several ahead.
                let sender = |nth: usize| Some(&players[slot.get(outgoing.get(nth)?.2).0.0 as usize]);
                prefetch_ahead::<6>(
                    sent,
                    sender,
                    Player::prefetch_for_transmitting,
                    Player::prefetch_for_sending,
                );
                players[index as usize].handle((now, now), due, bytes, board, group_state);
                sent += 1;
            }
            if let ((_, Due::Up(connection_seat, _)), _) = slot.get(call[0].2) {
                board.flush_line(connection_seat);
            }
            if std::mem::replace(&mut now, clock.now()) + TICK < now {
                let senders = call.iter().map(|&(.., nth)| slot.get(nth).0.0);
                senders.for_each(|index| players[index as usize].note_left_by(now));
            }
        }
    }
}

impl Script for BotGroup<'_> {
    fn take_turn(&mut self) -> io::Result<Progress> {
        if self.is_over() {
            return Ok(Progress::Over);
        }
        self.read_all()?;
        let mut mailroom = self.mailroom.take();
        mailroom.iter_mut().try_for_each(|room| self.open_mail(room))?;
        let mut slot = std::mem::take(&mut self.slot);
        let caught_up = self.do_what_is_due(&mut slot)?;
        self.slot = slot;
        self.board.flush();
        mailroom.iter_mut().try_for_each(|room| self.send_mail(room))?;
        self.mailroom = mailroom;
        Ok(if caught_up && !self.board.has_work() { Progress::CaughtUp } else { Progress::Behind })
    }

    fn finish(mut self) {
        let now = self.clock.now();
        self.players.retain(|player| !player.has_moved);
        census::report(&self.players, self.group_state.kind, &self.group_state.watch);
        self.players.into_iter().for_each(|player| player.bow_out(now, &mut self.group_state.watch));
        self.group_state.watch.record().connections += self.board.most_lines as u32;
    }
}
