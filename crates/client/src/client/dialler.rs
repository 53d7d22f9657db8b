//! Which gate a player uses, and over which transport.

use std::time::Duration;

use quayside_transport::{ConnectionId, Hub, Route, Transport};

/// If WebTransport has not opened by now, a WebSocket races it. Some networks drop UDP without a word.
const FALL_BACK_AFTER: Duration = Duration::from_millis(300);
/// The least time between two tries, for when they fail at once.
const REST: Duration = Duration::from_millis(100);

pub struct Dialler {
    pub hub: Hub,
    gates: Vec<Route>,
    next_gate: usize,
    rests_until: Duration,
    /// Where the session's packets go.
    pub current: Option<ConnectionId>,
    /// The last connection on which the player was seated, until they are seated on another.
    pub old: Option<ConnectionId>,
    fallback: Fallback,
    pub last_failure: String,
}

enum Fallback {
    Needless,
    Due(Duration, Route),
    Racing(ConnectionId),
}

impl Dialler {
    /// Starts with the gate that `seed` picks, so that players who share a list spread over it.
    pub fn new(hub: Hub, gates: Vec<Route>, seed: usize) -> Dialler {
        Dialler {
            hub,
            next_gate: seed % gates.len(),
            gates,
            rests_until: Duration::ZERO,
            current: None,
            old: None,
            fallback: Fallback::Needless,
            last_failure: "nothing came back".into(),
        }
    }

    pub fn rests_until(&self) -> Duration {
        self.rests_until
    }

    pub fn next_wake(&self) -> Duration {
        if let Fallback::Due(at, _) = self.fallback { at } else { Duration::MAX }
    }

    /// Whether anything at all has come from the present gate, by either transport.
    pub fn has_reached(&self) -> bool {
        let rival = if let Fallback::Racing(rival) = self.fallback { Some(rival) } else { None };
        self.current.into_iter().chain(rival).any(|id| self.hub.has_reached(id))
    }

    /// Dials `gate`, or the next of the list.
    pub fn move_on(&mut self, now: Duration, gate: Option<Route>, was_seated: bool) {
        let left = if was_seated { std::mem::replace(&mut self.old, self.current) } else { self.current };
        self.hang_up(left);
        self.call_off_fallback();

        let route = gate.unwrap_or_else(|| {
            self.next_gate = (self.next_gate + 1) % self.gates.len();
            self.gates[self.next_gate].clone()
        });
        self.current = self.dial(&route, Transport::WebTransport);
        self.fallback = Fallback::Due(now + FALL_BACK_AFTER, route);
        self.rests_until = now + REST;
    }

    pub fn wake(&mut self, now: Duration) {
        if let Fallback::Due(at, route) = &self.fallback
            && now >= *at
        {
            let rival = self.dial(&route.clone(), Transport::WebSocket);
            self.fallback = rival.map_or(Fallback::Needless, Fallback::Racing);
        }
    }

    /// Returns whether the fallback has won, and is now the current connection.
    pub fn on_opened(&mut self, id: ConnectionId) -> bool {
        let won = matches!(self.fallback, Fallback::Racing(rival) if rival == id);
        if won {
            let loser = self.current.replace(id);
            self.hang_up(loser);
            self.fallback = Fallback::Needless;
        } else if self.current == Some(id) {
            self.call_off_fallback();
        }
        won
    }

    /// Returns whether that leaves no way to the present gate.
    pub fn on_closed(&mut self, id: ConnectionId, reason: String) -> bool {
        self.last_failure = reason;
        self.old.take_if(|old| *old == id);
        self.current.take_if(|current| *current == id);
        if matches!(self.fallback, Fallback::Racing(rival) if rival == id) {
            self.fallback = Fallback::Needless;
        }
        self.current.is_none() && matches!(self.fallback, Fallback::Needless)
    }

    pub fn on_seated(&mut self) {
        let old = self.old.take();
        self.hang_up(old);
    }

    fn dial(&mut self, route: &Route, transport: Transport) -> Option<ConnectionId> {
        self.hub.dial(route, transport).inspect_err(|error| self.last_failure = error.to_string()).ok()
    }

    fn call_off_fallback(&mut self) {
        if let Fallback::Racing(rival) = std::mem::replace(&mut self.fallback, Fallback::Needless) {
            self.hang_up(Some(rival));
        }
    }

    fn hang_up(&mut self, id: Option<ConnectionId>) {
        if let Some(id) = id {
            self.hub.close(id, "the player has another connection");
        }
    }
}

impl Drop for Dialler {
    fn drop(&mut self) {
        for id in [self.current, self.old].into_iter().flatten() {
            self.hub.close(id, "the player has gone");
        }
        self.hub.flush();
    }
}
