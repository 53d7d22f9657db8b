//! Which gates a player uses, and over which transport.

use std::io;
use std::time::Duration;

use quayside_transport::{ConnectionId, Ending, Hub, Route, Transport, Trust};
use quayside_wire::Turnaway;

use super::Error;
use super::hosts::{Hosts, is_pattern};
use super::names::{Found, Names};
use crate::ConnectionAction;

/// If WebTransport has not opened by now, a WebSocket races it. Some networks drop UDP without a word.
const FALL_BACK_AFTER: Duration = Duration::from_millis(300);
/// Nor does a dead address say so. With two, the second is tried after the 250 ms of RFC 8305.
const TRY_EVERY_ADDRESS_WITHIN: Duration = Duration::from_millis(500);
/// Where a WebSocket is preferred, it is given long enough to win from any distance.
const FALL_BACK_FROM_WEBSOCKET_AFTER: Duration = Duration::from_secs(2);
/// A WebTransport connection that is given up as young as this, and as silent, may have been cut by a firewall.
const YOUNG_FOR: Duration = Duration::from_secs(10);
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// So many in a row are no chance. A line that goes down takes only two: the gate's and the partner's.
const CUTS_BEFORE_WEBSOCKET: u32 = 3;
/// The player may be on another network by then.
const PREFER_WEBSOCKET_FOR: Duration = Duration::from_secs(600);
/// The least time between two tries, for when they fail at once.
const REST: Duration = Duration::from_millis(100);
/// While a name is being looked up.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A gate that refuses a handshake can name no time. This is the one that it names to others, and up to as much
/// again, so that those who were refused together do not come back together.
const RETRY_AFTER_MS: usize = 2_000;

/// What a connection is for: see [`ConnectionAction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionRole {
    Present,
    Standby,
    Old,
}

impl ConnectionRole {
    pub const ALL: [ConnectionRole; 3] =
        [ConnectionRole::Present, ConnectionRole::Standby, ConnectionRole::Old];
}

pub struct Dialler {
    pub hub: Hub,
    /// Each with its addresses, of which it has at least one.
    gates: Vec<Vec<Route>>,
    /// The rest of the list, for which no address has been found yet.
    unfound: Vec<String>,
    hosts: Hosts,
    next_gate: usize,
    /// The gate to dial next, if the present one has named it.
    named: Option<String>,
    names: Names,
    /// By role.
    calls: [Option<Call>; 3],
    rests_until: Duration,
    pub last_failure: String,
    /// Whether a gate has said that it is too busy to shake hands.
    was_refused: bool,
    /// A call has ended, or been given up, before it opened, or its host is not on the list.
    pub has_missed_a_gate: bool,
    /// Connections that have opened, less those whose gate only refused the ticket.
    pub chances_of_a_body: u32,
    cuts: u32,
    prefers_websocket_until: Duration,
    seed: usize,
}

/// One try at one gate. Its addresses and both transports race each other, and the first to open is kept.
#[derive(Default)]
struct Call {
    /// The gate's addresses. None while the name in `awaits` is looked up.
    routes: Vec<Route>,
    awaits: Option<String>,
    /// Where its packets go.
    line: Option<ConnectionId>,
    /// The connections that are racing that one, and those that will, each from its time on.
    rivals: Vec<ConnectionId>,
    untried: Vec<(Duration, Route, Transport)>,
    is_open: bool,
    /// When it was dialled or became the player's own, and when it was last heard.
    since: Duration,
    heard: Duration,
}

impl Call {
    fn new(now: Duration) -> Call {
        Call { since: now, heard: now, ..Call::default() }
    }

    fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.line.iter().chain(&self.rivals).copied()
    }
}

impl Dialler {
    /// Starts with the gate that `seed` picks, so that players who share a list spread over it.
    pub fn new(hub: Hub, gates: Vec<Vec<Route>>, hosts: Hosts, mut names: Names, seed: usize) -> Dialler {
        gates.iter().for_each(|gate| names.learn(gate[0].to_string(), gate.clone()));
        Dialler {
            hub,
            next_gate: seed % gates.len(),
            gates,
            unfound: Vec::new(),
            hosts,
            named: None,
            names,
            calls: Default::default(),
            rests_until: Duration::ZERO,
            last_failure: "nothing came back".into(),
            was_refused: false,
            has_missed_a_gate: false,
            chances_of_a_body: 0,
            cuts: 0,
            prefers_websocket_until: Duration::ZERO,
            seed,
        }
    }

    pub fn renew(&mut self, gates: Vec<Vec<Route>>, hosts: Hosts, trust: &Trust) -> io::Result<()> {
        gates.iter().for_each(|gate| self.names.learn(gate[0].to_string(), gate.clone()));
        (self.gates, self.hosts) = (gates, hosts);
        self.hub.trust(trust)
    }

    /// Those of `list` that have no address are dialled once they have one.
    pub fn look_out_for(&mut self, list: &[impl AsRef<str>]) {
        let is_found = |name: &str| self.gates.iter().any(|gate| gate[0].to_string() == name);
        let unfound = list.iter().map(AsRef::as_ref).filter(|name| !is_pattern(name) && !is_found(name));
        self.unfound = unfound.map(String::from).collect();
    }

    /// What to tell a newcomer whom no gate has let in.
    pub fn give_up(&self) -> Error {
        if !self.was_refused {
            return Error::Unreachable(self.last_failure.clone());
        }
        let retry_after = Duration::from_millis((RETRY_AFTER_MS + self.seed % RETRY_AFTER_MS) as u64);
        Error::TurnedAway { reason: Turnaway::Overloaded, retry_after }
    }

    pub fn rests_until(&self) -> Duration {
        self.rests_until
    }

    pub fn next_wake(&self, now: Duration) -> Duration {
        let due = |call: &Call| {
            call.awaits.as_ref().map(|_| now + LOOK_EVERY).or(call.untried.iter().map(|(due, ..)| *due).min())
        };
        self.calls.iter().flatten().filter_map(due).min().unwrap_or(Duration::MAX)
    }

    pub fn run(&mut self, now: Duration, connection_action: ConnectionAction) {
        if matches!(connection_action, ConnectionAction::Dial | ConnectionAction::Switch) {
            self.learn_from_failure(now);
        }
        match connection_action {
            ConnectionAction::Dial => self.call(now, ConnectionRole::Present),
            ConnectionAction::DialStandby => self.call(now, ConnectionRole::Standby),
            ConnectionAction::DropStandby => self.hang_up(ConnectionRole::Standby),
            ConnectionAction::RetireStandby => {
                self.change_role(now, ConnectionRole::Standby, ConnectionRole::Old)
            }
            ConnectionAction::DropOld => self.hang_up(ConnectionRole::Old),
            ConnectionAction::HangUp => ConnectionRole::ALL.into_iter().for_each(|role| self.hang_up(role)),
            ConnectionAction::Switch => {
                self.change_role(now, ConnectionRole::Standby, ConnectionRole::Present)
            }
            ConnectionAction::Move => {
                self.change_role(now, ConnectionRole::Present, ConnectionRole::Old);
                self.change_role(now, ConnectionRole::Standby, ConnectionRole::Present);
            }
        }
    }

    /// Returns whether this address, which a gate has named, may be dialled.
    pub fn name_next(&mut self, address: &str) -> bool {
        let is_allowed = self.hosts.allow(address);
        // It may be a new gate, which the login service knows by now.
        self.has_missed_a_gate |= !is_allowed;
        self.named = is_allowed.then(|| address.into());
        is_allowed
    }

    pub fn send(&mut self, role: ConnectionRole, packet: &[u8]) {
        if let Some(Call { line: Some(line), .. }) = self.calls[role as usize] {
            self.hub.send(line, packet);
        }
    }

    pub fn on_heard(&mut self, role: ConnectionRole, now: Duration) {
        self.calls[role as usize].iter_mut().for_each(|call| call.heard = now);
    }

    pub fn role_of(&self, id: ConnectionId) -> Option<ConnectionRole> {
        let has = |call: &Call| call.connections().any(|it| it == id);
        ConnectionRole::ALL.into_iter().find(|&role| self.calls[role as usize].as_ref().is_some_and(has))
    }

    /// Returns the roles whose gate's name has not been found, which leaves no way to it.
    pub fn wake(&mut self, now: Duration) -> Vec<ConnectionRole> {
        let mut lost = Vec::new();
        for role in ConnectionRole::ALL {
            let Some(call) = &mut self.calls[role as usize] else { continue };
            for (_, route, transport) in call.untried.extract_if(.., |(due, ..)| now >= *due) {
                let dialled = self.hub.dial(&route, transport);
                call.rivals.extend(dialled.inspect_err(|error| self.last_failure = error.to_string()));
            }
            match call.awaits.as_ref().map(|address| self.names.find(address)) {
                Some(Found::At(routes)) => self.dial(now, role, routes),
                Some(Found::Nowhere) => {
                    self.hang_up(role);
                    lost.push(role);
                }
                Some(Found::NotYet) | None => {}
            }
        }
        lost
    }

    /// Returns whether a rival has won the race, so that what was sent meanwhile is lost.
    pub fn on_opened(&mut self, role: ConnectionRole, id: ConnectionId) -> bool {
        let call = self.calls[role as usize].as_mut().expect("the connection has this role");
        let (won, raced) = (call.line != Some(id), Vec::from_iter(call.connections()));
        (call.line, call.rivals, call.untried, call.is_open) = (Some(id), Vec::new(), Vec::new(), true);
        self.chances_of_a_body += 1;
        self.last_failure = "a gate took the call, and the venue has not answered".into();
        for loser in raced.into_iter().filter(|&other| other != id) {
            self.hub.close(loser, "the player has another connection");
        }
        won
    }

    /// Returns whether that leaves no way to its gate.
    pub fn on_closed(&mut self, role: ConnectionRole, id: ConnectionId, ending: Ending) -> bool {
        self.was_refused |= ending.is_busy();
        self.last_failure = ending.0;
        let is_over = |call: &mut Call| {
            call.line.take_if(|line| *line == id);
            call.rivals.retain(|&rival| rival != id);
            call.connections().next().is_none() && call.untried.is_empty()
        };
        let ended = self.calls[role as usize].take_if(is_over);
        self.has_missed_a_gate |= ended.as_ref().is_some_and(|call| !call.is_open);
        ended.is_some()
    }

    pub fn hang_up(&mut self, role: ConnectionRole) {
        let call = self.calls[role as usize].take();
        for id in call.iter().flat_map(Call::connections) {
            self.hub.close(id, "the player has no more use for this connection");
        }
    }

    fn learn_from_failure(&mut self, now: Duration) {
        let Some(call) = &self.calls[ConnectionRole::Present as usize] else { return };
        self.has_missed_a_gate |= !call.is_open;
        if call.is_open && call.line.is_some_and(|line| line.transport() == Transport::WebTransport) {
            let is_cut = now < call.since + YOUNG_FOR && now > call.heard + SILENT_AFTER;
            self.cuts = if is_cut { self.cuts + 1 } else { 0 };
            if self.cuts >= CUTS_BEFORE_WEBSOCKET {
                self.prefers_websocket_until = now + PREFER_WEBSOCKET_FOR;
            }
        }
    }

    fn change_role(&mut self, now: Duration, from: ConnectionRole, to: ConnectionRole) {
        self.hang_up(to);
        self.calls[to as usize] = self.calls[from as usize].take().map(|call| Call { since: now, ..call });
    }

    fn call(&mut self, now: Duration, role: ConnectionRole) {
        self.rests_until = now + REST;
        let Some(address) = self.named.take() else {
            // A name may have moved. No dial waits for its look-up, which serves the next.
            for gate in &mut self.gates {
                if let Found::At(routes) = self.names.find(&gate[0].to_string()) {
                    *gate = routes;
                }
            }
            self.unfound.retain(|name| {
                let Found::At(routes) = self.names.find(name) else { return true };
                self.gates.push(routes);
                false
            });
            let routes = self.pick(role);
            self.names.ask(&routes[0].to_string());
            // In turn, as only a few are looked up at once.
            if !self.unfound.is_empty() {
                self.names.ask(&self.unfound[0]);
                self.unfound.rotate_left(1);
            }
            return self.dial(now, role, routes);
        };
        self.names.ask(&address);
        self.hang_up(role);
        self.calls[role as usize] = Some(Call { awaits: Some(address), ..Call::new(now) });
    }

    fn dial(&mut self, now: Duration, role: ConnectionRole, routes: Vec<Route>) {
        self.hang_up(role);
        let (first, fallback, head_start) = match now < self.prefers_websocket_until {
            true => (Transport::WebSocket, Transport::WebTransport, FALL_BACK_FROM_WEBSOCKET_AFTER),
            false => (Transport::WebTransport, Transport::WebSocket, FALL_BACK_AFTER),
        };
        let dialled = self.hub.dial(&routes[0], first);
        let line = dialled.inspect_err(|error| self.last_failure = error.to_string()).ok();
        let gap = TRY_EVERY_ADDRESS_WITHIN / routes.len() as u32;
        let both_ways = |(nth, route): (u32, &Route)| {
            let due = now + gap * nth;
            [(due, route.clone(), first), (due + head_start, route.clone(), fallback)]
        };
        let untried = (0..).zip(&routes).flat_map(both_ways).skip(1).collect();
        self.calls[role as usize] = Some(Call { routes, line, untried, ..Call::new(now) });
    }

    /// The next of the list that is not in use. If all are, one address may still be many gates'. The old connection is kept
    /// until a welcome, dead or not, so it does not keep the player from the only gate that could give one.
    fn pick(&mut self, purpose: ConnectionRole) -> Vec<Route> {
        let is_rival = |&role: &_| role != ConnectionRole::Old || purpose != ConnectionRole::Present;
        let rivals = || ConnectionRole::ALL.into_iter().filter(is_rival);
        let used = || rivals().flat_map(|role| &self.calls[role as usize]).flat_map(|call| &call.routes);
        let is_used = |gate: &[Route]| used().any(|route| gate.iter().any(|it| it.address == route.address));
        let mut turns = (1..=self.gates.len()).map(|turn| (self.next_gate + turn) % self.gates.len());
        let next = (self.next_gate + 1) % self.gates.len();
        self.next_gate = turns.find(|&gate| !is_used(&self.gates[gate])).unwrap_or(next);
        self.gates[self.next_gate].clone()
    }
}

impl Drop for Dialler {
    fn drop(&mut self) {
        ConnectionRole::ALL.into_iter().for_each(|role| self.hang_up(role));
        self.hub.flush();
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::sync::Mutex;

    use quayside_transport::{Event, Identity, Port};

    use super::*;

    /// The name server answers only once the test has let go of this.
    static SLOW: Mutex<()> = Mutex::new(());

    fn look_up(address: &str) -> io::Result<Vec<Route>> {
        let _slow = SLOW.lock();
        Route::resolve_all(&address.replace("partner", "127.0.0.1").replace("nowhere:", ""))
    }

    #[test]
    fn a_partner_whose_name_is_slow_to_look_up_holds_nothing_up_and_is_dialled_once_it_is_found() {
        let partner = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (hub, gates) = (Hub::dialling(&Trust::Pinned(Vec::new())).unwrap(), vec![vec![partner.into()]]);
        let mut dialler = Dialler::new(hub, gates, Hosts::Any, Names::new(look_up), 0);
        for (host, route) in [("partner", Some(partner.into())), ("nowhere", None)] {
            let slow = SLOW.lock();
            assert!(dialler.name_next(&format!("{host}:{}", partner.port())));
            dialler.run(Duration::ZERO, ConnectionAction::DialStandby);
            let mut lost = dialler.wake(Duration::ZERO);
            drop(slow);
            while dialler.calls[1].as_ref().is_some_and(|call| call.awaits.is_some()) {
                std::thread::sleep(dialler.next_wake(Duration::ZERO));
                lost = dialler.wake(Duration::ZERO);
            }
            assert_eq!(lost.is_empty(), route.is_some());
            assert_eq!(dialler.calls[1].as_ref().and_then(|call| call.routes.first().cloned()), route);
        }
    }

    #[test]
    fn a_gate_whose_name_has_moved_is_dialled_at_its_new_address() {
        let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
        let new = silent.local_addr().unwrap();
        let old = Route { address: ([127, 0, 0, 2], new.port()).into(), name: "partner".into() };
        let hub = Hub::dialling(&Trust::Pinned(Vec::new())).unwrap();
        let mut dialler = Dialler::new(hub, vec![vec![old]], Hosts::Any, Names::new(look_up), 0);
        let is_dialled = |_| {
            dialler.run(Duration::ZERO, ConnectionAction::Dial);
            std::thread::sleep(REST);
            dialler.calls[0].as_ref().unwrap().routes[0].address == new
        };
        assert!((0..300).any(is_dialled));
    }

    #[test]
    fn a_gate_whose_name_had_no_address_at_first_is_dialled_once_it_has_one() {
        let silent = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [known, late] = silent.each_ref().map(|socket| socket.local_addr().unwrap());
        let hub = Hub::dialling(&Trust::Pinned(Vec::new())).unwrap();
        let mut dialler = Dialler::new(hub, vec![vec![known.into()]], Hosts::Any, Names::new(look_up), 0);
        dialler.look_out_for(&[known.to_string(), format!("partner:{}", late.port())]);
        let is_dialled = |_| {
            dialler.run(Duration::ZERO, ConnectionAction::Dial);
            std::thread::sleep(REST);
            dialler.calls[0].as_ref().unwrap().routes[0].address == late
        };
        assert!((0..300).any(is_dialled));
        assert_eq!(dialler.gates.len(), 2);
    }

    #[test]
    fn the_gate_that_a_player_was_moving_from_is_dialled_again_when_no_other_answers() {
        use ConnectionAction::{Dial, DialStandby, Move};
        let silent = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let gates = Vec::from_iter(silent.iter().map(|it| vec![it.local_addr().unwrap().into()]));
        let hub = Hub::dialling(&Trust::Pinned(Vec::new())).unwrap();
        let mut dialler = Dialler::new(hub, gates, Hosts::Any, Names::new(look_up), 0);
        let turns = [Dial, DialStandby, Move, Dial, Dial, Dial].map(|action| {
            dialler.run(Duration::ZERO, action);
            dialler.next_gate
        });
        assert_eq!(turns[3..], [0, 1, 2]);
    }

    #[test]
    fn a_gate_is_reached_at_the_last_of_its_addresses_when_the_others_are_silent() {
        let identity = Identity::self_signed();
        let (mut gate, live) =
            Hub::listening("[::1]:0".parse().unwrap(), &identity, Box::new(|_| None)).unwrap();
        let silent = [(); 3].map(|()| Port::bind(&[[127, 0, 0, 1].into()], 0, 1).unwrap());
        let routes = silent.iter().map(|port| port[0].address().unwrap()).chain([live]).map(Route::from);
        let hub = Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap();
        let mut dialler = Dialler::new(hub, vec![routes.collect()], Hosts::Any, Names::new(look_up), 0);
        dialler.run(Duration::ZERO, ConnectionAction::Dial);
        dialler.wake(TRY_EVERY_ADDRESS_WITHIN);

        let (mut opened, began) = (None, std::time::Instant::now());
        while opened.is_none() {
            assert!(began.elapsed() < Duration::from_secs(40), "nothing has opened");
            gate.receive(|_, _| {});
            dialler.hub.receive(|id, event| opened = opened.or((event == Event::Opened).then_some(id)));
            for hub in [&mut gate, &mut dialler.hub] {
                hub.flush();
                hub.wait(Duration::from_millis(1)).unwrap();
            }
        }
        assert!(dialler.on_opened(ConnectionRole::Present, opened.unwrap()));
        assert!(dialler.calls[0].as_ref().unwrap().connections().eq(opened));
        assert_eq!(dialler.next_wake(TRY_EVERY_ADDRESS_WITHIN), Duration::MAX);
    }
}
