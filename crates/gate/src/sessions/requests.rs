//! Gathers the requests of all of a gate's frontends into one stream. The control group's leader pays for each packet.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::home_shards::HomeShards;
use quayside_cluster::protocol::message::SessionRequest;
use quayside_wire::Time;

use crate::Out;

pub const SESSION_REQUEST_EVERY: Duration = Duration::from_millis(10);
/// One that names more is worth its packet, and goes at once. So no number of threads makes a request too long.
const MOST_GATHERED: usize = 64;

#[derive(Debug, Default)]
pub struct SessionRequests {
    /// By replica, and by whether their threads are crowded.
    gathered: BTreeMap<(Address, bool), SessionRequest>,
    next: Time,
    home_shards: HomeShards,
}

impl SessionRequests {
    pub fn new(home_shards: HomeShards) -> SessionRequests {
        SessionRequests { home_shards, ..SessionRequests::default() }
    }

    /// A frontend writes its request as if it were the first thread.
    pub fn add(&mut self, thread: usize, to: Address, mut request: SessionRequest, out: &mut Out) {
        (request.thread, request.want_grants) =
            (thread as u8, request.want_grants.rotate_left(thread as u32));
        request.home_shards = self.home_shards;
        let SessionRequest {
            joins,
            crowded,
            resumes,
            awaited,
            leaves,
            hung_up,
            present,
            renewals,
            thread: _,
            want_grants,
            home_shards,
        } = &mut request;
        let named = joins.len() + resumes.len() + awaited.len() + leaves.len() + hung_up.len();
        // A roll is one thread's, and names nobody else.
        if named == 0 || named > MOST_GATHERED || !present.is_empty() || !renewals.is_empty() {
            return out.send(to, request);
        }
        let all = self.gathered.entry((to, *crowded)).or_default();
        all.joins.append(joins);
        all.resumes.append(resumes);
        all.awaited.append(awaited);
        all.leaves.append(leaves);
        all.hung_up.append(hung_up);
        (all.crowded, all.home_shards) = (*crowded, *home_shards);
        all.want_grants |= *want_grants;
    }

    pub fn wake(&mut self, now: Time, out: &mut Out) {
        if now >= self.next_wake() {
            self.next = now + SESSION_REQUEST_EVERY;
            std::mem::take(&mut self.gathered).into_iter().for_each(|((to, _), all)| out.send(to, all));
        }
    }

    pub fn next_wake(&self) -> Time {
        if self.gathered.is_empty() { Time::NEVER } else { self.next }
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::{Group, ReplicaId};
    use quayside_cluster::protocol::ids::SessionKey;
    use quayside_wire::{PlayerId, SessionId};

    use super::*;

    #[test]
    fn a_gathered_request_says_which_threads_want_grants_and_a_roll_stays_its_threads() {
        let (mut requests, mut out) = (SessionRequests::default(), Out::default());
        let to = Address::Log(Group::Control, ReplicaId(0));
        let some = |count| vec![SessionKey { player: PlayerId(1), id: SessionId(1) }; count];
        let ask =
            |count, want_grants| SessionRequest { resumes: some(count), want_grants, ..Default::default() };
        let roll = |thread| SessionRequest { present: some(1), thread, ..Default::default() };
        for (thread, request) in [(1, ask(1, 1)), (2, ask(1, 0)), (2, roll(0)), (67, ask(1, 1))] {
            requests.add(thread, to, request, &mut out);
        }
        requests.wake(Time(1), &mut out);
        assert_eq!(out.messages, [(to, roll(2).into()), (to, ask(3, 0b1010).into())]);
    }
}
