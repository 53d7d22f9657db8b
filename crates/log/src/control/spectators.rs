//! Spectators' sessions. They have no body, and are in no tick's events. The log has them so that closed doors and
//! overload can tell one who resumes from a newcomer.

use std::collections::BTreeMap;

use quayside_cluster::protocol::ids::{Epoch, SessionKey};
use quayside_cluster::protocol::message::Admitted;
use quayside_wire::{NO_BODY, PlayerId, SessionId};
use quayside_world::{InputNumber, PlayerRole, Tick};
use serde::{Deserialize, Serialize};

/// So that a summary of the log stays small.
const MOST_SPECTATORS: usize = 1 << 18;

/// Each player's one session as a spectator, and the tick in which it began.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Spectators(BTreeMap<PlayerId, (SessionId, Tick)>);

impl Spectators {
    pub fn session_of(&self, player: PlayerId) -> Option<SessionKey> {
        self.0.get(&player).map(|&(id, _)| SessionKey { player, id })
    }

    pub fn since(&self, player: PlayerId) -> Option<Tick> {
        self.0.get(&player).map(|&(_, since)| since)
    }

    pub fn has(&self, session: SessionKey) -> bool {
        self.session_of(session.player) == Some(session)
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_SPECTATORS
    }

    /// None unless the session has begun, and has not ended.
    pub fn admitted(&self, session: SessionKey) -> Option<Admitted> {
        let since = self.since(session.player).filter(|_| self.has(session))?;
        let (epoch, last_input, role) = (Epoch(0), InputNumber(0), PlayerRole::Spectator);
        Some(Admitted {
            session,
            body: NO_BODY,
            epoch,
            since,
            last_input,
            role,
            passes: Default::default(),
            follows_a_restore: false,
        })
    }

    /// In the order of their numbers.
    pub fn from(&self, first: PlayerId) -> impl Iterator<Item = SessionKey> {
        self.0.range(first..).map(|(&player, &(id, _))| SessionKey { player, id })
    }

    pub fn begin(&mut self, tick: Tick, session: SessionKey) {
        self.0.insert(session.player, (session.id, tick));
    }

    pub fn end(&mut self, player: PlayerId) -> Option<SessionKey> {
        self.0.remove(&player).map(|(id, _)| SessionKey { player, id })
    }
}
