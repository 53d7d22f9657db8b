//! All who are in, through this gate: where each is kept, and the order in which they get their frames.

use quayside_wire::{NO_BODY, PlayerId, Seat, Time};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::meters::PlayerMeter;
use super::outgoing::ConnectionId;
use super::player::Player;
use super::seat::SeatAttempt;
use crate::gate::ingress::LastHeard;
use crate::gate::sessions::{Duty, Partnership};
use crate::protocol::address::GateId;
use crate::protocol::ids::SessionKey;

/// Spectators are known by the last so many numbers, which bodies never reach.
const SPECTATOR_KEYS: u32 = 1 << 24;

/// Where a player is kept for as long as they are in. Another may have it a second after they have gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(pub u32);

#[derive(Debug, Default)]
pub struct Players {
    slots: Vec<Player>,
    /// Whether each slot is in use. An `Option` would put this in a cache line of the player's that handling an input
    /// does not otherwise read.
    taken: Vec<bool>,
    /// Each slot's `owed_by`, or an earlier one. Apart, so that finding the few that are due reads no player.
    owed_by: Vec<Time>,
    /// It changes little, so that frames come evenly.
    order: Vec<Slot>,
    /// Those that are neither taken nor in the order.
    free: Vec<Slot>,
    by_body: FxHashMap<BodyId, Slot>,
    /// Of those who have given up their seats, until the shards have been told of their last packets.
    unseated: FxHashMap<BodyId, (PlayerId, LastHeard)>,
    /// The same, of those who have shown a good ticket and have no seat yet.
    callers: FxHashMap<PlayerId, LastHeard>,
    by_seat: FxHashMap<(ConnectionId, Seat), Slot>,
    /// The numbers that spectators have in place of bodies, and how many have been dealt.
    spectators: FxHashMap<PlayerId, BodyId>,
    keys_dealt: u32,
    /// For how many this gate is only the partner.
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
        let duty = &mut self.get(body).expect("a seat's player is in").duty;
        if let Duty::Cover(former) = *duty {
            *duty = Duty::Serve(Partnership::taking_over(former));
            self.covered -= 1;
        }
    }

    /// Makes this the partner of a player who has moved from it to `gate`. Returns them, unless it has no final ticks for them
    /// or is their partner already.
    pub fn demote(&mut self, body: BodyId, gate: GateId) -> Option<&mut Player> {
        let duty = &mut self.get(body).expect("a seat's player is in").duty;
        if !matches!(duty, Duty::Serve(_) | Duty::Hushed { sends_finals: true }) {
            return None;
        }
        *duty = Duty::Cover(gate);
        self.covered += 1;
        self.get(body)
    }

    /// Every slot that has been in use, by number. Unlike [`Players::order`], sorting does not disturb it.
    pub fn slots(&self) -> usize {
        self.slots.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Player> + Clone {
        self.slots.iter().zip(&self.taken).filter_map(|(player, taken)| taken.then_some(player))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Player> {
        self.slots.iter_mut().zip(&self.taken).filter_map(|(player, taken)| taken.then_some(player))
    }

    pub fn hear_caller(&mut self, player: PlayerId, arrived: Time) {
        self.callers.entry(player).or_default().note(arrived);
    }

    pub fn callers(&mut self) -> impl Iterator<Item = (PlayerId, &mut LastHeard)> {
        self.callers.retain(|_, heard| !heard.is_reported());
        self.callers.iter_mut().map(|(&player, heard)| (player, heard))
    }

    pub fn last_heard(&mut self) -> impl Iterator<Item = (BodyId, PlayerId, &mut LastHeard)> {
        self.unseated.retain(|_, (_, heard)| !heard.is_reported());
        let seated = self
            .slots
            .iter_mut()
            .zip(&self.taken)
            .filter(|(player, taken)| **taken && !player.is_spectator());
        let seated = seated.map(|(player, _)| (player.body, player.session.player, &mut player.heard));
        seated.chain(self.unseated.iter_mut().map(|(body, (player, heard))| (*body, *player, heard)))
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

    pub fn get(&mut self, body: BodyId) -> Option<&mut Player> {
        self.at(self.slot_of(body)?)
    }

    #[inline]
    pub fn at(&mut self, slot: Slot) -> Option<&mut Player> {
        self.taken[slot.0 as usize].then(|| &mut self.slots[slot.0 as usize])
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

    /// Must follow whatever brings a player's `owed_by` forward, and may follow whatever puts it off.
    #[inline]
    pub fn note_owed_by(&mut self, slot: Slot, owed_by: Time) {
        self.owed_by[slot.0 as usize] = owed_by;
    }

    /// Hands over the `most` first players whose answers can wait no longer, and returns when the next one's cannot.
    pub fn take_overdue(&mut self, now: Time, most: usize, mut pay: impl FnMut(&mut Player)) -> Time {
        let due = (0..).map(Slot).zip(&self.owed_by).filter(|&(_, &owed_by)| owed_by <= now);
        let due: Vec<Slot> = due.map(|(slot, _)| slot).take(most).collect();
        for slot in due {
            self.at(slot).into_iter().filter(|player| player.owed_by <= now).for_each(&mut pay);
            let later = self.at(slot).map(|player| player.owed_by).filter(|&later| later > now);
            self.note_owed_by(slot, later.unwrap_or(Time::NEVER));
        }
        self.owed_by.iter().copied().fold(Time::NEVER, Time::min)
    }

    pub(super) fn insert(&mut self, mut player: Player) -> &mut Player {
        player.meter = self.meters.remove(&player.session.player).unwrap_or_default();
        player.heard = self.unseated.remove(&player.body).map_or(player.heard, |(_, heard)| heard);
        let slot = self.free.pop().unwrap_or(Slot(self.slots.len() as u32));
        self.order.push(slot);
        self.covered += usize::from(player.is_covered_only());
        assert!(self.by_body.insert(player.body, slot).is_none(), "one body has two seats");
        self.spectators.extend(player.is_spectator().then_some((player.session.player, player.body)));
        let seat = (player.outlet.connection, player.seat);
        assert!(self.by_seat.insert(seat, slot).is_none(), "one seat has two bodies");
        let index = slot.0 as usize;
        if index == self.slots.len() {
            self.slots.push(player);
            self.taken.push(true);
            self.owed_by.push(Time::NEVER);
        } else {
            (self.slots[index], self.taken[index]) = (player, true);
        }
        &mut self.slots[index]
    }

    pub(super) fn remove(&mut self, body: BodyId) {
        let slot = self.by_body.remove(&body).expect("a seat's player is in");
        assert!(std::mem::take(&mut self.taken[slot.0 as usize]), "a body's slot is taken");
        let player = &self.slots[slot.0 as usize];
        if player.is_spectator() {
            self.spectators.remove(&player.session.player);
        } else {
            self.unseated.insert(body, (player.session.player, player.heard));
        }
        self.by_seat.remove(&(player.outlet.connection, player.seat));
        self.covered -= usize::from(player.is_covered_only());
        self.meters.insert(player.session.player, player.meter);
    }

    pub fn forget_rested_meters(&mut self, now: Time) {
        self.meters.retain(|_, meter| !meter.is_rested(now));
    }

    /// Those for whom this gate is only the partner come last. Those who share a connection follow each other, so that it is written to once or twice in a round
    /// and not in every slice. Then from south to north, as indexes are laid out: each player's search
    /// finds in the processor's cache what the last few players' searches brought there.
    pub fn sort(&mut self) {
        let player = |slot: &Slot| self.taken[slot.0 as usize].then(|| &self.slots[slot.0 as usize]);
        self.free.extend(self.order.extract_if(.., |slot| player(slot).is_none()));
        self.order.sort_by_cached_key(|slot| {
            let player = player(slot)?;
            Some((
                player.is_covered_only(),
                player.shares.then_some(player.outlet.connection),
                player.sight.near.at.map(|[_, y]| y),
            ))
        });
    }
}
