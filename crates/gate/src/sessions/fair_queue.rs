//! A queue in which connections take turns, so that a flood waits only behind itself.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::outgoing::ConnectionId;

/// Beyond the one that every connection may have.
const PLACES: usize = 4_096;
const LONGEST_TURN: usize = 64;

#[derive(Debug)]
pub struct FairQueue<T> {
    queues: FxHashMap<ConnectionId, VecDeque<T>>,
    turns: VecDeque<ConnectionId>,
    /// How many the first of `turns` has had in this turn.
    served: usize,
    count: usize,
}

impl<T> FairQueue<T> {
    pub fn new() -> FairQueue<T> {
        FairQueue { queues: FxHashMap::default(), turns: VecDeque::new(), served: 0, count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// A connection may hold as many places as are still free, so the greedy always leave some.
    pub fn has_room_for(&self, connection: ConnectionId) -> bool {
        self.queues.get(&connection).is_none_or(|queue| queue.len() < PLACES.saturating_sub(self.count))
    }

    pub fn push(&mut self, connection: ConnectionId, item: T) {
        let queue = self.queues.entry(connection).or_default();
        if queue.is_empty() {
            self.turns.push_back(connection);
        }
        queue.push_back(item);
        self.count += 1;
    }

    /// A connection's turn lasts for `weight` items.
    pub fn pop(&mut self, weight: impl Fn(ConnectionId) -> usize) -> Option<T> {
        let connection = *self.turns.front()?;
        let queue = self.queues.get_mut(&connection).expect("it has a turn");
        let item = queue.pop_front();
        (self.count, self.served) = (self.count - 1, self.served + 1);
        if queue.is_empty() {
            self.queues.remove(&connection);
            self.turns.pop_front();
            self.served = 0;
        } else if self.served >= weight(connection).min(LONGEST_TURN) {
            self.turns.rotate_left(1);
            self.served = 0;
        }
        item
    }
}
