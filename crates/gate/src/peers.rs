//! A gate and the other gates that it has players in common with: heartbeats, and when to step in.
//!
//! Each player has a second connection, to a *partner* of their gate. The player cannot be the one to ask it for
//! help, as that costs a round trip. So the partner decides, one final tick at a time, and *covers* a tick if
//!
//! - the player's gate has not said that it heard of the tick, [`HEARD_WITHIN`] after the partner did, or sooner near the deadline; or
//! - it has not said that each of its threads has the tick in hand, [`IN_HAND_WITHIN`] after the partner heard of it; or
//! - it has not said that it sent the tick even to those who save ticks up, by [`COVERED_BY`].
//!
//! A wrong guess does no wrong: final state is the same from any gate, and a gate leaves room under the player's ceiling whenever
//! it has not just heard that its partner is quiet. But it costs a packet for each player, and that room. See `journal/needless-cover.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::message::{GateHeartbeat, Partners, Relief};
use quayside_cluster::timeouts::{
    COVERED_BY, GATE_HEARTBEAT_EVERY, LAG_BELIEVED_FOR, LOST_AFTER, MOST_LAG, QUIET_FOR,
};
use quayside_wire::{FINAL_WITHIN, Schedule, TICK, Time};
use quayside_world::Tick;

use super::Out;

/// Ticks are announced about 330 ms after they start. Stepping in must come well before 400, so that a
/// gate which wakes up later than that is never the first to send the tick (P4).
const HEARD_WITHIN: Duration = Duration::from_millis(25);
/// Time to hear of a tick, to index it, and to say so with the next. A thread that takes longer has stalled. A tick that is announced late is
/// not any gate's fault, and each gets this long to send it too.
const IN_HAND_WITHIN: Duration = Duration::from_millis(70);
/// From one busy gate to another.
const A_HEARTBEATS_WAY: Duration = Duration::from_millis(15);
/// It says that it is covering until it has not for this long, by when its players' buckets have filled again.
const COVERING_FOR: Duration = Duration::from_millis(100);
/// Or one that is this far behind with final ticks.
const MOST_TICKS_BEHIND: u64 = 36;
/// Players take a while to leave a partner, which meanwhile must not take silence for a stall.
const PARTING: Duration = Duration::from_secs(10);
/// A gate that has started again knows nothing of its former players. They are covered for this long, by when they have moved.
const ORPHANS_MOVE_WITHIN: Duration = Duration::from_secs(2);
/// So are those of one that has sent nothing for this long. They may have hung up on it, and their hellos be on their way.
const PLAYERS_WAIT_FOR: Duration = Duration::from_millis(500);
/// A gate that has itself stood still judges no partner until they have had this long to hear it again. Its players are about to need theirs.
const HEARD_AGAIN_WITHIN: Duration = Duration::from_millis(200);
/// Three ticks.
const STILL_AFTER: Duration = Duration::from_millis(100);
/// After a tick of which a scene is missing, for a partner to notice that it has not been sent.
const TORN_FOR: Duration = Duration::from_millis(100);
/// As many as a frontend can still send.
const RECENT_TICKS: usize = 12;

/// What frontends know of the other gates.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PeerTable(Arc<[PeerState]>);

#[derive(Clone, Debug, PartialEq)]
pub struct PeerState {
    pub gate: GateId,
    /// Where our players can reach it, if it is fit to be their partner.
    pub address: Option<Arc<str>>,
    /// The director has named it as one of our partners, and not only as a place to send players to.
    pub is_regular: bool,
    /// It changes when the gate starts again, and so forgets whose partner it was.
    pub life: Option<Tick>,
    /// The last final tick that it has said it heard of.
    pub heard: Tick,
    /// Its own players have been sent every final tick up to this one.
    pub sent: Tick,
    /// The ticks that we are to send to its players, and those that it has sent to ours.
    pub we_cover: Option<RangeInclusive<Tick>>,
    pub it_covered: Option<RangeInclusive<Tick>>,
    /// Until then it is known to be sending our players nothing.
    pub quiet_until: Time,
    /// Until then we tell it that we are covering, so it leaves us room in its players' traffic.
    pub covering_until: Time,
    /// It has told of no tick sent for a while, but not for so long that its players would have left it if that were true.
    /// It may be covered for long after.
    pub stands_still: bool,
    /// Its [lag](crate::lag), if it has just been heard.
    pub lag: Option<Duration>,
    pub has_room: bool,
    /// The director has said that it is to be sent nobody.
    pub is_full: bool,
    /// It has told of none for as long as its players wait.
    pub is_silent: bool,
    /// No heartbeat has come for as long as its players wait, so nobody is given it as a new partner.
    pub is_away: bool,
}

impl PeerState {
    /// Whether its own players have lately been sent final ticks in time.
    pub fn is_in_time(&self) -> bool {
        self.lag.is_some_and(|lag| lag < TICK)
    }
}

impl PeerTable {
    #[inline]
    pub fn get(&self, gate: GateId) -> Option<&PeerState> {
        self.0.iter().find(|peer| peer.gate == gate)
    }

    pub fn iter(&self) -> impl Iterator<Item = &PeerState> + Clone {
        self.0.iter()
    }
}

#[derive(Debug, Default)]
struct Peer {
    last: GateHeartbeat,
    heard: Option<Time>,
    address: Option<Arc<str>>,
    /// Until when it may be given our players, and until when it is believed to be fit for them.
    wanted_until: Time,
    fit_until: Time,
    we_cover: Option<RangeInclusive<Tick>>,
    covering_until: Time,
    /// The last tick that it said it had sent, and when we first covered for it after that.
    claimed: Tick,
    stuck_since: Option<Time>,
    /// The last that it said it had heard of, whether or not that counts.
    claimed_heard: Tick,
    /// The last that any of its threads has offered, and when it last said that it had sent or offered more.
    claimed_offered: Tick,
    went_on: Time,
    /// Until then, what it says that it has heard and sent does not count.
    has_orphans_until: Time,
}

/// How the gate itself is doing.
#[derive(Clone, Copy, Debug)]
pub struct Own<'a> {
    /// All of its threads are.
    pub is_short_of_time: bool,
    pub sent: Tick,
    /// By its slowest thread.
    pub in_hand: Tick,
    /// By its quickest.
    pub offered: Tick,
    pub overloaded: bool,
    pub lag: Duration,
    pub has_room: bool,
    /// None while it is leaving.
    pub address: Option<&'a str>,
}

#[derive(Clone, Copy, Debug)]
struct Final {
    tick: Tick,
    /// No partner has heard of it sooner.
    announced: Time,
    heard: Time,
}

#[derive(Debug, Default)]
pub struct Peers {
    peers: BTreeMap<GateId, Peer>,
    regulars: Vec<GateId>,
    full: Vec<GateId>,
    first_heard: Option<Tick>,
    recent: VecDeque<Final>,
    /// What the last heartbeats said had been heard and sent, and when they left.
    told: (Tick, Tick, Time),
    told_in_hand: Tick,
    /// When a partner would step in for lack of news that there is.
    news_due: Option<Time>,
    /// Players may lack some of the ticks after this one. Until then, heartbeats tell of no progress.
    torn: Option<(Tick, Time)>,
    judges_from: Time,
    table: PeerTable,
    next_cover: Option<Time>,
}

impl Peers {
    pub fn hear_final(&mut self, now: Time, tick: Tick, announced: Time) {
        if tick > self.heard() {
            self.first_heard.get_or_insert(tick);
            self.recent.drain(..self.recent.len().saturating_sub(RECENT_TICKS - 1));
            self.recent.push_back(Final { tick, announced: announced.min(now), heard: now });
        }
    }

    /// Some of this tick has not come, so players are sent later ones without it.
    pub fn note_passed_over(&mut self, now: Time, tick: Tick) {
        self.torn = Some((self.torn.map_or(tick - 1, |(whole, _)| whole), now + TORN_FOR));
    }

    pub fn hear_heartbeat(&mut self, now: Time, from: GateId, mut heartbeat: GateHeartbeat) {
        let is_in_touch = heartbeat.heard.min(heartbeat.sent) + MOST_TICKS_BEHIND >= self.heard();
        let peer = self.peers.entry(from).or_default();
        let has_gone_on = heartbeat.sent > std::mem::replace(&mut peer.claimed, heartbeat.sent);
        peer.claimed_heard = peer.claimed_heard.max(heartbeat.heard);
        let is_sending = heartbeat.offered > std::mem::replace(&mut peer.claimed_offered, heartbeat.offered);
        peer.went_on = if has_gone_on || is_sending { now } else { peer.went_on };
        let was_stuck =
            peer.stuck_since.take_if(|_| has_gone_on).is_some_and(|it| now >= it + PLAYERS_WAIT_FOR);
        let has_restarted = peer.last.first_heard.is_some_and(|first| heartbeat.first_heard != Some(first));
        if has_restarted || was_stuck {
            peer.has_orphans_until = now + ORPHANS_MOVE_WITHIN;
        }
        if now < peer.has_orphans_until {
            (heartbeat.heard, heartbeat.sent) = (peer.last.heard, peer.last.sent);
        }
        let is_overtaken = (heartbeat.heard, heartbeat.sent) < (peer.last.heard, peer.last.sent);
        if is_overtaken && peer.heard.is_some_and(|heard| now < heard + QUIET_FOR) {
            return;
        }
        if peer.address.as_deref() != heartbeat.address.as_deref() {
            peer.address = heartbeat.address.as_deref().map(Arc::from);
        }
        peer.fit_until = if is_in_touch { now + LOST_AFTER } else { now };
        (peer.last, peer.heard) = (heartbeat, Some(now));
    }

    /// A former one keeps its players for a while, unless it is unfit: it has turned slow, or was named only for want of a better.
    pub fn set_regulars(&mut self, now: Time, Partners { gates, unfit, full }: Partners) {
        self.full = full;
        let former = std::mem::replace(&mut self.regulars, gates);
        for gate in former.into_iter().filter(|gate| unfit.contains(gate)) {
            self.peers.entry(gate).and_modify(|peer| peer.wanted_until = now);
        }
    }

    /// Players are sent there at once, so the director's word stands in for its first heartbeat.
    pub fn expect_movers(&mut self, now: Time, relief: &Relief) {
        let peer = self.peers.entry(relief.gate).or_default();
        if peer.heard.is_none_or(|heard| now >= heard + LOST_AFTER) {
            (peer.address, peer.fit_until) = (Some(relief.address.as_str().into()), now + LOST_AFTER);
        }
        peer.wanted_until = now + PARTING;
    }

    /// Returns the frontends' table, if it has changed.
    pub fn wake(&mut self, now: Time, schedule: Schedule, mut own: Own, out: &mut Out) -> Option<PeerTable> {
        self.torn.take_if(|(_, until)| now >= *until);
        own.sent = self.torn.map_or(own.sent, |(whole, _)| own.sent.min(whole));
        own.in_hand = self.torn.map_or(own.in_hand, |(whole, _)| own.in_hand.min(whole));
        self.regulars
            .iter()
            .for_each(|&gate| self.peers.entry(gate).or_default().wanted_until = now + PARTING);
        let is_alive = |peer: &Peer| peer.heard.is_some_and(|heard| now < heard + PARTING);
        self.peers.retain(|_, peer| is_alive(peer) || now < peer.wanted_until + PARTING);

        let (heard, mut stepped_in) = (self.torn.map_or(self.heard(), |_| self.told.0), false);
        self.next_cover = None;
        for peer in self.peers.values_mut().filter(|peer| peer.heard.is_some()) {
            let was_covering = now < peer.covering_until;
            let next = peer.cover(now, schedule, &self.recent, own.overloaded || own.is_short_of_time);
            self.next_cover = self.next_cover.into_iter().chain(next).min();
            stepped_in |= !was_covering && now < peer.covering_until;
        }
        let (told_heard, told_sent, told_at) = self.told;
        if told_at > Time::default() && now >= told_at + PLAYERS_WAIT_FOR {
            self.judges_from = now + HEARD_AGAIN_WITHIN;
        }
        // Progress is told with the next tick that is heard of, unless a partner might step in before then.
        let untold =
            |told: Tick, latest: Tick| self.recent.iter().find(|it| told < it.tick && it.tick <= latest);
        let in_hand_due = untold(self.told_in_hand, own.in_hand).map(|it| it.announced + IN_HAND_WITHIN);
        let sent_due = untold(told_sent, own.sent).map(|it| schedule.start_of(it.tick) + COVERED_BY);
        self.news_due = in_hand_due.into_iter().chain(sent_due).min().map(|due| due - A_HEARTBEATS_WAY);
        if stepped_in
            || heard != told_heard
            || self.news_due.is_some_and(|due| now >= due)
            || now >= told_at + GATE_HEARTBEAT_EVERY
        {
            (self.told, self.told_in_hand, self.news_due) = ((heard, own.sent, now), own.in_hand, None);
            for (&gate, peer) in &self.peers {
                peer.heartbeat(now, (self.first_heard, heard), own)
                    .into_iter()
                    .for_each(|it| out.send(Address::Gate(gate), it));
            }
        }
        let states = self.peers.iter().map(|(&gate, peer)| {
            let state = peer.state(now, gate, self.regulars.contains(&gate));
            let before = || self.table.get(gate).filter(|_| now < self.judges_from)?.address.clone();
            PeerState { address: state.address.or_else(before), is_full: self.full.contains(&gate), ..state }
        });
        if states.clone().eq(self.table.iter().cloned()) {
            return None;
        }
        self.table = PeerTable(states.collect());
        Some(self.table.clone())
    }

    pub fn next_wake(&self) -> Time {
        let heartbeat = if self.peers.is_empty() { Time::NEVER } else { self.told.2 + GATE_HEARTBEAT_EVERY };
        self.next_cover
            .into_iter()
            .chain(self.news_due.filter(|_| !self.peers.is_empty()))
            .fold(heartbeat, Time::min)
    }

    fn heard(&self) -> Tick {
        self.recent.back().map_or(Tick::OPENING, |it| it.tick)
    }
}

impl Peer {
    /// Takes on each tick that is overdue at this peer, and returns when the next will be. A gate that is short of time
    /// steps in only for one that seems to have stopped: if all are slow, more frames would make each slower.
    fn cover(
        &mut self,
        now: Time,
        schedule: Schedule,
        recent: &VecDeque<Final>,
        is_short_of_time: bool,
    ) -> Option<Time> {
        let covered = self.we_cover.clone().filter(|run| *run.end() >= self.last.sent);
        let done = covered.as_ref().map_or(self.last.sent, |run| *run.end());
        let deadlines =
            recent.iter().filter(|it| it.tick > done).filter_map(|&Final { tick, heard, .. }| {
                let unsent = || match self.last.in_hand < tick {
                    true => heard + IN_HAND_WITHIN,
                    false => (schedule.start_of(tick) + COVERED_BY).max(heard + IN_HAND_WITHIN),
                };
                // Half of the time that is left is for sending. Once the tick is late whoever sends it, there is no hurry.
                let left =
                    Some((schedule.start_of(tick) + FINAL_WITHIN).since(heard)).filter(|it| !it.is_zero());
                let patience = if is_short_of_time { IN_HAND_WITHIN } else { HEARD_WITHIN };
                let unheard = heard + left.map_or(patience, |left| patience.min(left / 2));
                let due =
                    if self.last.heard < tick { Some(unheard) } else { (!is_short_of_time).then(unsent) };
                Some((tick, due?))
            });
        let overdue = deadlines.clone().filter(|&(_, due)| due <= now).map(|(tick, _)| tick).max();
        let next = deadlines.filter(|&(tick, _)| Some(tick) > overdue).map(|(_, due)| due).min();
        if let Some(last) = overdue {
            self.we_cover = Some(covered.map_or(done.next(), |run| *run.start())..=last);
            self.covering_until = now + COVERING_FOR;
            self.stuck_since.get_or_insert(now);
        }
        next
    }

    fn heartbeat(
        &self,
        now: Time,
        (first_heard, heard): (Option<Tick>, Tick),
        own: Own,
    ) -> Option<GateHeartbeat> {
        let is_heard = self.heard.is_some_and(|heard| now < heard + LOST_AFTER);
        let wants_reply = now < self.wanted_until + PARTING;
        (wants_reply || self.last.wants_reply).then(|| GateHeartbeat {
            first_heard,
            heard,
            sent: own.sent,
            in_hand: own.in_hand,
            offered: own.offered,
            covered: self.we_cover.clone(),
            is_covering: now < self.covering_until,
            // However soon it has each tick, it has no time to send it.
            lag: if own.overloaded { MOST_LAG } else { own.lag },
            has_room: own.has_room,
            wants_reply,
            address: own.address.filter(|_| is_heard).map(str::to_owned),
        })
    }

    fn state(&self, now: Time, gate: GateId, is_regular: bool) -> PeerState {
        let quiet_from = self.heard.filter(|_| !self.last.is_covering);
        PeerState {
            gate,
            address: self.address.clone().filter(|_| now < self.fit_until.min(self.wanted_until)),
            is_regular,
            life: self.last.first_heard,
            heard: self.claimed_heard,
            sent: self.last.sent,
            we_cover: self.we_cover.clone(),
            it_covered: self.last.covered.clone(),
            quiet_until: quiet_from.map_or(Time::default(), |heard| heard + QUIET_FOR),
            covering_until: self.covering_until,
            stands_still: (self.went_on + STILL_AFTER..self.went_on + ORPHANS_MOVE_WITHIN).contains(&now),
            lag: self
                .heard
                .filter(|&heard| now < heard + LAG_BELIEVED_FOR)
                .map(|_| self.last.lag.min(MOST_LAG)),
            has_room: self.last.has_room,
            is_full: false,
            is_away: self.heard.is_some_and(|heard| now >= heard + PLAYERS_WAIT_FOR),
            is_silent: now >= self.went_on + PLAYERS_WAIT_FOR,
        }
    }
}
