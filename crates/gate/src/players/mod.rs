//! All who are in, through this gate. Sessions, ingress and egress each have a table, in which a player's row is
//! found by their [`Slot`]. Nothing here matters if the gate dies, and nothing here knows the parts that use it.

mod answers;
mod bandwidth;
mod callers;
mod congestion;
mod crowd;
pub mod cue_cursor;
mod followed;
mod heard;
mod input_count;
mod matchmaker;
mod meter;
mod orphanhood;
mod partnership;
mod player;
mod rows;
mod sight;
mod viewer;

use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::Admitted;
use quayside_wire::{NO_BODY, PlayerId, Seat, Time};
use quayside_world::{BodyId, Tick};
use rustc_hash::FxHashMap;

use self::answers::RecentAnswers;
pub use self::bandwidth::{BandwidthBudget, Share, Sharing, bytes_a_second};
pub use self::callers::Caller;
use self::callers::Callers;
pub use self::crowd::CrowdSender;
pub use self::cue_cursor::CueCursor;
pub use self::heard::LastHeard;
pub use self::matchmaker::{Matchmaker, lag_of_partners};
pub use self::meter::PlayerMeter;
pub use self::orphanhood::Orphanhood;
pub use self::partnership::{Duty, Partnership};
pub use self::player::Player;
use self::rows::{ColdRow, EgressRow, IngressRow, Link, SessionRow};
pub use self::sight::{ShownBodies, StreamCursor};
pub use self::viewer::Viewer;
use crate::outgoing::{ConnectionId, SeatAttempt};
use crate::prefetch::prefetch;

/// Spectators are known by the last so many numbers, which bodies never reach.
const SPECTATOR_KEYS: u32 = 1 << 24;

/// Where a player is kept for as long as they are in. Another may have it a second after they have gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(pub u32);

#[derive(Debug, Default)]
pub struct Players {
    sessions: Vec<SessionRow>,
    ingress: Vec<IngressRow>,
    egress: Vec<EgressRow>,
    cold: Vec<ColdRow>,
    /// Whether each slot is in use.
    taken: Vec<bool>,
    /// Each slot's `owed_by`, or an earlier one. Apart, so that finding the few that are due reads no player.
    owed_by: Vec<Time>,
    /// Room for those.
    due: Vec<Slot>,
    /// It changes little, so that frames come evenly.
    order: Vec<Slot>,
    /// Those that are neither taken nor in the order.
    free: Vec<Slot>,
    by_body: FxHashMap<BodyId, Slot>,
    /// Of those who have given up their seats, until the shards have been told of their last packets.
    unseated: FxHashMap<BodyId, (PlayerId, LastHeard)>,
    /// The same, of those who have shown a good ticket and have no seat yet.
    pub callers: Callers,
    by_seat: FxHashMap<(ConnectionId, Seat), Slot>,
    /// The numbers that spectators have in place of bodies, and how many have been dealt.
    spectators: FxHashMap<PlayerId, BodyId>,
    keys_dealt: u32,
    /// For whom this gate is only the partner, by slot, so that a round passes them without reading a row. And for how many.
    covers: Vec<bool>,
    covered: usize,
    /// The meters of players who have just gone, so that to reconnect does not reset their rate limits.
    meters: FxHashMap<PlayerId, PlayerMeter>,
}

impl Players {
    pub fn count(&self) -> usize {
        self.by_body.len()
    }

    /// Those whose own gate this is.
    pub fn served(&self) -> usize {
        self.count() - self.covered
    }

    /// Makes this the own gate of a player whose partner it was.
    pub fn promote(&mut self, body: BodyId) {
        let Some(Player { duty, .. }) = self.get(body) else { return };
        if let Duty::Cover(former) = *duty {
            *duty = Duty::Serve(Partnership::taking_over(former));
            self.set_covers(body, false);
        }
    }

    /// Makes this the partner of a player who has moved from it to `gate`. Returns them, unless it has no final ticks for them
    /// or is their partner already.
    pub fn demote(&mut self, body: BodyId, gate: GateId) -> Option<Player<'_>> {
        let duty = self.get(body)?.duty;
        if !matches!(duty, Duty::Serve(_) | Duty::Hushed { sends_finals: true, .. }) {
            return None;
        }
        *duty = Duty::Cover(gate);
        self.set_covers(body, true);
        self.get(body)
    }

    fn set_covers(&mut self, body: BodyId, covers: bool) {
        self.covers[self.by_body[&body].0 as usize] = covers;
        self.covered = if covers { self.covered + 1 } else { self.covered - 1 };
    }

    #[inline]
    pub fn is_covered_only(&self, slot: Slot) -> bool {
        self.covers[slot.0 as usize]
    }

    /// For a pass through all slots, which reads no row of those whose own gate this is.
    #[inline]
    pub fn covered_at(&mut self, slot: Slot) -> Option<Player<'_>> {
        const AHEAD: usize = 8;
        let later = slot.0 as usize + AHEAD;
        if self.covers.get(later) == Some(&true) {
            prefetch(&self.sessions[later]);
            prefetch(&self.cold[later]);
        }
        if self.is_covered_only(slot) { self.at(slot) } else { None }
    }

    /// Every slot that has been in use, by number. Unlike [`Players::order`], sorting does not disturb it.
    pub fn slots(&self) -> usize {
        self.taken.len()
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.sessions.iter().zip(&self.taken).filter_map(|(row, taken)| taken.then_some(&row.link))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = Player<'_>> {
        let rows =
            self.sessions.iter_mut().zip(&mut self.ingress).zip(self.egress.iter_mut().zip(&mut self.cold));
        rows.zip(&self.taken).filter_map(|(((session, ingress), (egress, cold)), taken)| {
            taken.then(|| Player::of(session, ingress, egress, cold))
        })
    }

    pub fn last_heard(&mut self) -> impl Iterator<Item = (BodyId, PlayerId, &mut LastHeard)> {
        self.unseated.retain(|_, (_, heard)| !heard.is_reported());
        let seated = self
            .sessions
            .iter_mut()
            .map(|row| &mut row.link)
            .zip(&self.taken)
            .filter(|(player, taken)| **taken && !player.is_spectator());
        let seated = seated.map(|(player, _)| (player.body, player.session.player, &mut player.heard));
        seated.chain(self.unseated.iter_mut().map(|(body, (player, heard))| (*body, *player, heard)))
    }

    /// Whether a packet of someone who has no seat has yet to be in any report to the shards.
    pub fn owes_a_report(&self) -> bool {
        let unseated = self.unseated.values().map(|(_, heard)| heard);
        unseated.chain(self.callers.last_heard()).any(LastHeard::awaits_first_report)
    }

    /// The one that they have if they are in, and otherwise one that is free.
    pub fn key_for_spectator(&mut self, player: PlayerId) -> BodyId {
        let mut keys = std::iter::repeat_with(|| {
            self.keys_dealt = (self.keys_dealt + 1) % SPECTATOR_KEYS;
            BodyId(u32::MAX - self.keys_dealt)
        });
        let free = || keys.find(|key| !self.by_body.contains_key(key));
        self.spectators.get(&player).copied().or_else(free).expect("there are more keys than seats")
    }

    /// Where a session sits, if it does. A spectator's has [`NO_BODY`].
    pub fn seat_of(&mut self, session: SessionKey, body: BodyId) -> Option<SeatAttempt> {
        let key = if body == NO_BODY { *self.spectators.get(&session.player)? } else { body };
        self.get(key).filter(|player| player.session == session).map(|player| player.caller())
    }

    pub fn get(&mut self, body: BodyId) -> Option<Player<'_>> {
        self.at(self.slot_of(body)?)
    }

    #[inline]
    pub fn at(&mut self, slot: Slot) -> Option<Player<'_>> {
        let (Players { sessions, ingress, egress, cold, taken, .. }, at) = (self, slot.0 as usize);
        taken[at].then(|| Player::of(&mut sessions[at], &mut ingress[at], &mut egress[at], &mut cold[at]))
    }

    #[inline]
    pub fn slot_of(&self, body: BodyId) -> Option<Slot> {
        self.by_body.get(&body).copied()
    }

    #[inline]
    pub fn slot_at(&self, connection: ConnectionId, seat: Seat) -> Option<Slot> {
        self.by_seat.get(&(connection, seat)).copied()
    }

    /// Of frames. Some of its slots may have been given up.
    pub fn order(&self) -> &[Slot] {
        &self.order
    }

    /// The nth in the order of sending. Their slot may have been left, so this is only for prefetching.
    #[inline]
    pub fn in_order(&self, nth: usize) -> Option<&EgressRow> {
        Some(&self.egress[self.order.get(nth)?.0 as usize])
    }

    /// Asks memory for the rows that the nth's frame will read.
    #[inline]
    pub fn prefetch_in_order(&self, nth: usize) {
        if let Some(&Slot(at)) = self.order.get(nth) {
            prefetch(&self.sessions[at as usize]);
            prefetch(&self.ingress[at as usize].answers);
            prefetch(&self.egress[at as usize]);
        }
    }

    /// And, once those have come, for the list that a frame of this tick begins from.
    #[inline]
    pub fn prefetch_history(&self, nth: usize, tick: Tick) {
        if let Some(&Slot(at)) = self.order.get(nth) {
            self.egress[at as usize].sight.history.prefetch(self.sessions[at as usize].link.receipt, tick);
        }
    }

    /// Asks memory for what an input, or its answer, will read.
    #[inline]
    pub fn prefetch_for_inputs(&self, Slot(at): Slot) {
        prefetch(&self.sessions[at as usize]);
        prefetch(&self.ingress[at as usize]);
    }

    /// And for what a `Watch` or a ping will. Each of the three `steps` reads what the one before asked for.
    #[inline]
    pub fn prefetch_for_replies(&self, Slot(at): Slot, step: usize) {
        let row = &self.egress[at as usize];
        match (step, &row.viewer) {
            (0, _) => prefetch(row),
            (1, Some(viewer)) => viewer.prefetch_for_a_watch(),
            (_, Some(viewer)) => viewer.prefetch_for_a_receipt(),
            _ => {}
        }
    }

    /// Must follow whatever brings a player's `owed_by` forward, and may follow whatever puts it off.
    #[inline]
    pub fn note_owed_by(&mut self, slot: Slot, owed_by: Time) {
        self.owed_by[slot.0 as usize] = owed_by;
    }

    /// Hands over the `most` first players whose answers can wait no longer, and returns when the next one's cannot.
    pub fn take_overdue(&mut self, now: Time, most: usize, mut pay: impl FnMut(&mut Player)) -> Time {
        let (mut due, mut next) = (std::mem::take(&mut self.due), Time::NEVER);
        for (slot, &owed_by) in (0..).map(Slot).zip(&self.owed_by) {
            if owed_by <= now && due.len() < most {
                self.prefetch_for_inputs(slot);
                self.prefetch_for_replies(slot, 0);
                due.push(slot);
            } else {
                next = next.min(owed_by);
            }
        }
        for slot in due.drain(..) {
            self.at(slot).into_iter().filter(|player| player.owed_by <= now).for_each(|mut it| pay(&mut it));
            let later = self.at(slot).map(|player| player.owed_by).filter(|&later| later > now);
            self.note_owed_by(slot, later.unwrap_or(Time::NEVER));
            next = next.min(later.unwrap_or(Time::NEVER));
        }
        self.due = due;
        next
    }

    /// Does nothing if the body or the seat is taken. Only `Connections` seats and unseats a player.
    pub fn insert(
        &mut self,
        now: Time,
        admitted: Admitted,
        caller: SeatAttempt,
        duty: Duty,
    ) -> Option<Player<'_>> {
        let seat = (caller.outlet.connection, caller.seat);
        if self.by_body.contains_key(&admitted.body) || self.by_seat.contains_key(&seat) {
            return None;
        }
        let mut link = Link::new(admitted, caller);
        link.heard = self.unseated.remove(&link.body).map_or(link.heard, |(_, heard)| heard);
        let meter = self.meters.remove(&link.session.player).unwrap_or_default();
        let slot = self.free.pop().unwrap_or(Slot(self.taken.len() as u32));
        self.order.push(slot);
        self.covered += usize::from(matches!(duty, Duty::Cover(_)));
        put(&mut self.covers, slot, matches!(duty, Duty::Cover(_)));
        self.by_body.insert(link.body, slot);
        self.spectators.extend(link.is_spectator().then_some((link.session.player, link.body)));
        self.by_seat.insert(seat, slot);

        let answers = RecentAnswers::new(admitted.since, admitted.last_input);
        let share = if matches!(duty, Duty::Cover(_)) { Share::Backup } else { Share::Primary };
        put(&mut self.sessions, slot, SessionRow { link, duty });
        put(&mut self.ingress, slot, IngressRow { meter, answers });
        put(&mut self.egress, slot, EgressRow::new(now, admitted.since, share));
        put(&mut self.cold, slot, ColdRow { reservation: caller.reservation, ..ColdRow::default() });
        put(&mut self.owed_by, slot, Time::NEVER);
        put(&mut self.taken, slot, true);
        self.at(slot)
    }

    pub fn remove(&mut self, body: BodyId) {
        let Some(at) = self.by_body.remove(&body).map(|slot| slot.0 as usize) else { return };
        self.taken[at] = false;
        let SessionRow { link, duty } = &self.sessions[at];
        if link.is_spectator() {
            self.spectators.remove(&link.session.player);
        } else {
            self.unseated.insert(body, (link.session.player, link.heard));
        }
        self.by_seat.remove(&(link.outlet.connection, link.seat));
        self.covered -= usize::from(matches!(duty, Duty::Cover(_)));
        self.meters.insert(link.session.player, self.ingress[at].meter);
    }

    pub fn forget_rested_meters(&mut self, now: Time) {
        self.meters.retain(|_, meter| !meter.is_rested(now));
    }

    /// Those for whom this gate is only the partner come last. Those who share a connection follow each other, so that it is written to once or twice in a round
    /// and not in every slice. Then from south to north, as indexes are laid out: each player's search
    /// finds in the processor's cache what the last few players' searches brought there.
    pub fn sort(&mut self) {
        self.free.extend(self.order.extract_if(.., |slot| !self.taken[slot.0 as usize]));
        self.order.sort_by_cached_key(|&Slot(at)| {
            let SessionRow { link, duty } = &self.sessions[at as usize];
            let is_partner = matches!(duty, Duty::Cover(_));
            let place = if is_partner { None } else { self.egress[at as usize].sight.near.at };
            (is_partner, link.shares.then_some(link.outlet.connection), place.map(|[_, y]| y))
        });
    }
}

/// A slot is an old one, or the next.
fn put<Row>(table: &mut Vec<Row>, slot: Slot, row: Row) {
    match table.get_mut(slot.0 as usize) {
        Some(old) => *old = row,
        None => table.push(row),
    }
}
