//! A gate and the other gates that it has players in common with: heartbeats, and when to step in.
//!
//! Each player has a second connection, to a *partner* of their gate. The player cannot be the one to ask it for
//! help, as that costs a round trip. So the partner [decides](crate::twin), one final tick at a time.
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
use quayside_wire::{Schedule, TICK, Time};
use quayside_world::Tick;

use super::Out;
use super::spare::Spare;
use super::twin::{Budget, Cover, Steps, Twin};

/// From one busy gate to another.
const A_HEARTBEATS_WAY: Duration = Duration::from_millis(15);
/// A gate that is this far behind with final ticks is no fit partner.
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
pub struct PeerTable {
    peers: Arc<[PeerState]>,
    /// There is more to cover than in the last.
    pub steps_in: bool,
}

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
    /// What we are to send to its players, by their [budgets](crate::twin::Budget).
    pub we_cover: [Cover; 2],
    /// The ticks that it has sent to all of ours.
    pub it_covered: Option<RangeInclusive<Tick>>,
    /// Until then it is known to be sending our players nothing, by their budgets.
    pub quiet_until: [Time; 2],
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
        self.peers.iter().find(|peer| peer.gate == gate)
    }

    pub fn iter(&self) -> impl Iterator<Item = &PeerState> + Clone {
        self.peers.iter()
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
    twin: Twin,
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
    pub spare: Spare,
    pub sent: Tick,
    /// By its slowest thread, and by its quickest.
    pub offered: Tick,
    pub foremost: Tick,
    pub overloaded: bool,
    pub lag: Duration,
    /// None while it is leaving.
    pub address: Option<&'a str>,
}

#[derive(Debug, Default)]
pub struct Peers {
    peers: BTreeMap<GateId, Peer>,
    regulars: Vec<GateId>,
    full: Vec<GateId>,
    first_heard: Option<Tick>,
    recent: VecDeque<Steps>,
    /// What the last heartbeats said had been heard and sent, and when they left.
    told: (Tick, Tick, Time),
    told_offered: Tick,
    /// When a partner would step in for lack of news that there is.
    news_due: Option<Time>,
    /// Players may lack some of the ticks after this one. Until then, heartbeats tell of no progress.
    torn: Option<(Tick, Time)>,
    judges_from: Time,
    table: PeerTable,
    next_cover: Option<Time>,
}

impl Peers {
    pub fn hear_final(&mut self, now: Time, tick: Tick) {
        if tick > self.heard() {
            self.first_heard.get_or_insert(tick);
            self.recent.drain(..self.recent.len().saturating_sub(RECENT_TICKS - 1));
            self.recent.push_back(Steps { tick, heard: now, offered: None });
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
        let is_sending =
            heartbeat.foremost > std::mem::replace(&mut peer.claimed_offered, heartbeat.foremost);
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
        let progress = |it: &GateHeartbeat| (it.heard, it.sent, it.offered);
        let is_overtaken = progress(&heartbeat) < progress(&peer.last);
        if is_overtaken && peer.heard.is_some_and(|heard| now < heard + QUIET_FOR) {
            return;
        }
        if peer.address.as_deref() != heartbeat.address.as_deref() {
            peer.address = heartbeat.address.as_deref().map(Arc::from);
        }
        peer.fit_until = if is_in_touch { now + LOST_AFTER } else { now };
        peer.twin.hear(now, [&peer.last, &heartbeat], &self.recent);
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
        own.offered = self.torn.map_or(own.offered, |(whole, _)| own.offered.min(whole));
        let offered = self.recent.iter_mut().filter(|it| it.tick <= own.foremost);
        offered.for_each(|it| _ = it.offered.get_or_insert(now));
        self.regulars
            .iter()
            .for_each(|&gate| self.peers.entry(gate).or_default().wanted_until = now + PARTING);
        let is_alive = |peer: &Peer| peer.heard.is_some_and(|heard| now < heard + PARTING);
        self.peers.retain(|_, peer| is_alive(peer) || now < peer.wanted_until + PARTING);

        let heard = self.torn.map_or(self.heard(), |_| self.told.0);
        let (mut has_begun, mut steps_in) = (false, false);
        self.next_cover = None;
        for peer in self.peers.values_mut().filter(|peer| peer.heard.is_some()) {
            let (before, was_covering) = (peer.twin.covers.clone(), peer.is_covering(now));
            let next = peer.twin.wake(now, schedule, &peer.last, &self.recent, own.spare);
            self.next_cover = self.next_cover.into_iter().chain(next).min();
            if peer.twin.covers != before {
                peer.stuck_since.get_or_insert(now);
                steps_in = true;
                has_begun |= peer.is_covering(now) != was_covering;
            }
        }
        let (told_heard, told_sent, told_at) = self.told;
        if told_at > Time::default() && now >= told_at + PLAYERS_WAIT_FOR {
            self.judges_from = now + HEARD_AGAIN_WITHIN;
        }
        // Steps are told at once. What has been sent is told with those, unless a partner might step in before then.
        let untold = self.recent.iter().find(|it| told_sent < it.tick && it.tick <= own.sent);
        self.news_due = untold.map(|it| schedule.start_of(it.tick) + COVERED_BY - A_HEARTBEATS_WAY);
        if has_begun
            || (heard, own.offered) != (told_heard, self.told_offered)
            || self.news_due.is_some_and(|due| now >= due)
            || now >= told_at + GATE_HEARTBEAT_EVERY
        {
            (self.told, self.told_offered, self.news_due) = ((heard, own.sent, now), own.offered, None);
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
        self.table = PeerTable { peers: states.collect(), steps_in };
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
    fn is_covering(&self, now: Time) -> [bool; 2] {
        self.twin.covers.each_ref().map(|cover| now < cover.until)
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
            offered: own.offered,
            foremost: own.foremost,
            covered: self.twin.covers[Budget::Tight as usize].run.clone(),
            is_covering: self.is_covering(now),
            // However soon it has each tick, it has no time to send it.
            lag: if own.overloaded { MOST_LAG } else { own.lag },
            has_room: own.spare >= Spare::Enough,
            wants_reply,
            address: own.address.filter(|_| is_heard).map(str::to_owned),
        })
    }

    fn state(&self, now: Time, gate: GateId, is_regular: bool) -> PeerState {
        let quiet_until =
            |is_covering: bool| self.heard.filter(|_| !is_covering).map(|heard| heard + QUIET_FOR);
        PeerState {
            gate,
            address: self.address.clone().filter(|_| now < self.fit_until.min(self.wanted_until)),
            is_regular,
            life: self.last.first_heard,
            heard: self.claimed_heard,
            sent: self.last.sent,
            we_cover: self.twin.covers.clone(),
            it_covered: self.last.covered.clone(),
            quiet_until: self.last.is_covering.map(|it| quiet_until(it).unwrap_or_default()),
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
