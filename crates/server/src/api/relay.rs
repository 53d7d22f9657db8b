//! Carries calls from the threads that serve HTTP to a director's loop, and the log's answers back.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use quayside_cluster::protocol::calls::{Call, CallError, CallId, CallReply, Caller, Reply};

/// Fewer than the server answers at once, so that a silent log does not hold up `/healthz`.
const MOST_WAITING: usize = 40;
/// The rest are kept for the operator, who may want to dismiss the steward that fills these.
const MOST_STEWARDS_WAITING: usize = 32;
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Enough for an election or two.
const TRIES: u32 = 30;
pub(super) const LONGEST_WAIT: Duration = SEND_AGAIN_AFTER.saturating_mul(TRIES);

type Waiting = BTreeMap<CallId, SyncSender<Result<Reply, CallError>>>;

pub(crate) struct Relay {
    send: Box<dyn Fn(Call) + Send + Sync>,
    waiting: Mutex<Waiting>,
}

impl Relay {
    pub fn new(send: impl Fn(Call) + Send + Sync + 'static) -> Relay {
        Relay { send: Box::new(send), waiting: Mutex::default() }
    }

    /// Blocks until the log answers. None if it does not, or too many are waiting, or this one already is.
    pub fn call(&self, call: Call) -> Option<Result<Reply, CallError>> {
        let (answer, answered) = mpsc::sync_channel(1);
        let mut waiting = self.waiting();
        let most = if call.caller == Caller::Operator { MOST_WAITING } else { MOST_STEWARDS_WAITING };
        if waiting.len() >= most || waiting.contains_key(&call.id) {
            return None;
        }
        waiting.insert(call.id, answer);
        drop(waiting);
        let result = (0..TRIES).find_map(|_| {
            (self.send)(call.clone());
            answered.recv_timeout(SEND_AGAIN_AFTER).ok()
        });
        self.waiting().remove(&call.id);
        result
    }

    pub fn hear(&self, reply: &CallReply) {
        if let Some(answer) = self.waiting().get(&reply.id) {
            // Only the first of its copies fits.
            let _ = answer.try_send(reply.result.clone());
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("no holder panics")
    }
}
