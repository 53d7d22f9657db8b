//! Which of the gates that the directors have named is a player's partner, and which a slow thread sends them to.

use std::time::Duration;

use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::message::Timeliness;

use super::partnership::Partnership;
use crate::lag::{Lag, bar};
use crate::peers::{PeerState, PeerTable};

/// Assigns a frontend's players to its gate's partners, in turn.
#[derive(Debug)]
pub struct Matchmaker {
    pub me: GateId,
    pub peers: PeerTable,
    /// The thread's own.
    pub lag: Lag,
    dealt: usize,
}

impl Matchmaker {
    pub fn new(me: GateId) -> Matchmaker {
        Matchmaker { me, peers: PeerTable::default(), lag: Lag::default(), dealt: 0 }
    }

    pub fn has_any(&self) -> bool {
        self.peers.iter().any(is_fit)
    }

    /// If the thread is behind, a gate that would serve a player better: their partner if it can be, as that takes no handshake.
    /// It must have room, unless this one has failed: partners take the players of a dead gate too. But it is never full,
    /// or it would fail in its turn.
    pub fn refuge_for(&mut self, partnership: &Partnership) -> Option<PeerState> {
        let own = Some(&self.lag).filter(|lag| lag.timeliness() > Timeliness::InTime)?;
        let is_better = |peer: &PeerState| peer.lag.is_some_and(|lag| bar(lag) < own.recent());
        let mut refuges = self
            .peers
            .iter()
            .filter(|it| is_fit(it) && is_better(it) && !it.is_full && (it.has_room || own.has_failed()));
        let partner = refuges.clone().find(|peer| partnership.holds_with(peer));
        self.dealt += usize::from(partner.is_none());
        partner.or_else(|| refuges.nth(self.dealt % refuges.clone().count().max(1))).cloned()
    }

    /// Gives the player a partner if they need one, and if it can be helped not the same again. Returns whether it did.
    #[inline]
    pub fn review(&mut self, partnership: &mut Partnership) -> bool {
        partnership.learn_life(&self.peers);
        let wants_another = partnership.wants_another(&self.peers);
        if !wants_another && self.lag.timeliness() == Timeliness::InTime {
            return false;
        }
        // The directors pass over a gate only once it is slow. Until then it is given nobody, and nobody is left between it and a thread that is behind too.
        let fit = self.peers.iter().filter(|peer| is_fit(peer) && !partnership.has_no_room_for(peer));
        let have_most_room =
            2 * fit.clone().filter(|peer| peer.has_room).count() >= fit.clone().count().max(1);
        let has_room = |gate| self.peers.get(gate).is_some_and(|peer| peer.has_room || !peer.is_regular);
        if !wants_another && (!have_most_room || partnership.gate().is_some_and(has_room)) {
            return false;
        }
        let fit = fit.filter(|peer| peer.has_room || !have_most_room);
        let others = fit.clone().filter(|peer| Some(peer.gate) != partnership.gate());
        self.dealt += 1;
        let gate = others.clone().nth(self.dealt % others.count().max(1)).or(fit.clone().next());
        let is_news = gate.is_some() || partnership.gate().is_some();
        if is_news {
            partnership.name(gate, &self.peers);
        }
        is_news
    }
}

/// At least half of the partners that are heard have no more.
pub fn lag_of_partners(peers: &PeerTable) -> Option<Duration> {
    let mut lags = Vec::from_iter(peers.iter().filter(|peer| is_fit(peer)).filter_map(|peer| peer.lag));
    lags.sort_unstable();
    lags.get(lags.len().saturating_sub(1) / 2).copied()
}

fn is_fit(peer: &PeerState) -> bool {
    peer.is_regular && peer.address.is_some() && !peer.is_away
}
