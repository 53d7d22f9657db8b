//! Carries calls from the threads that serve HTTP to a director's loop, and the log's answers back.
//!
//! Every call begins with a question: who is its caller? Nothing of theirs is read before the log has said. The answer also
//! shows the leader's clock, and an action gets a deadline on that clock which ends before the director gives up. So after
//! a 503 the action is in the log already, ahead of every later call, or it never will be.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quayside_cluster::protocol::calls::{
    self, Call, CallAttempt, CallError, CallId, CallReply, Caller, Conditions, LeaderTime, Query, Reply,
};
use quayside_cluster::protocol::lineage::ClusterId;
use quayside_host::http::Request;
use quayside_wire::{LoginId, Numbering, Time};
use quayside_world::Tick;

/// Fewer than the server answers at once, so that a silent log does not hold up `/healthz`.
const MOST_WAITING: usize = 40;
/// The rest are kept for the operator, who may want to dismiss the steward that fills these.
const MOST_STEWARDS_WAITING: usize = 32;
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Enough for an election or two.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A deadline ends this long before the wait does, in case the leader's clock runs slow.
const MARGIN: Duration = Duration::from_millis(300);

/// A read waits this long to be confirmed. An operator must be able to look while no other disk can be reached.
const READS_WAIT: Duration = Duration::from_millis(500);

/// By a call that waits for the store. A segment is 2 s long, and a second archive steps in after 6 s.
pub(super) const STORE_AWAITED_FOR: Duration = Duration::from_secs(8);

/// Each reply comes with whether it is confirmed.
type Waiting = BTreeMap<CallId, SyncSender<(CallReply, bool)>>;

pub(crate) struct Relay {
    send: Box<dyn Fn(CallAttempt) + Send + Sync>,
    waiting: Mutex<Waiting>,
    has_room: Condvar,
    /// A recent reading of the venue's clock.
    clock: Mutex<Option<(Instant, Time)>>,
    /// From the director's latest cluster state.
    cluster: Mutex<Option<ClusterId>>,
    numbering: Mutex<Option<Numbering>>,
    /// Its `archived`, as this director first heard it and as it is now.
    archived: Mutex<Option<[Tick; 2]>>,
    has_archived: Condvar,
    pub(super) store_patience: Duration,
    /// How long a visit may take, the reading of its request included.
    pub(super) patience: Duration,
}

/// There is no answer: the log is silent, too many wait for it, this very call already does, or its caller has gone.
#[derive(Debug)]
pub struct Silence;

/// A caller whom the log has just vouched for, until their request has been answered.
pub struct Visit<'a> {
    pub name: String,
    /// If not, the last answer was [`calls::Unconfirmed`].
    pub is_confirmed: bool,
    /// That under which build e83258b has recorded this request's key.
    pub first_id: Option<CallId>,
    /// As in [`Call`].
    pub login: Option<LoginId>,
    caller: Caller,
    relay: &'a Relay,
    request: &'a Request,
    gives_up: Instant,
    /// The leader's clock, and a moment by which it had shown that.
    heard: (Instant, LeaderTime),
    /// A moment before it had.
    asked: Instant,
}

impl Relay {
    pub fn new(send: impl Fn(CallAttempt) + Send + Sync + 'static) -> Relay {
        Relay {
            send: Box::new(send),
            waiting: Mutex::default(),
            has_room: Condvar::new(),
            clock: Mutex::default(),
            cluster: Mutex::default(),
            numbering: Mutex::default(),
            archived: Mutex::default(),
            has_archived: Condvar::new(),
            store_patience: STORE_AWAITED_FOR,
            patience: LONGEST_WAIT,
        }
    }

    pub fn set_cluster(&self, cluster: Option<ClusterId>) {
        *lock(&self.cluster) = cluster;
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        *lock(&self.cluster)
    }

    pub fn set_numbering(&self, numbering: Option<Numbering>) {
        *lock(&self.numbering) = numbering;
    }

    pub fn numbering(&self) -> Option<Numbering> {
        *lock(&self.numbering)
    }

    pub fn set_archived(&self, tick: Tick) {
        let mut archived = lock(&self.archived);
        let [_, latest] = archived.get_or_insert([tick; 2]);
        if std::mem::replace(latest, tick) != tick {
            self.has_archived.notify_all();
        }
    }

    /// Waits until the store has this tick, and returns whether it has. A new generation counts all earlier ticks as
    /// archived while their last may still wait in an outbox, so the store must also have been seen to take more.
    pub fn await_store(&self, tick: Tick) -> bool {
        let lacks = |archived: &mut Option<[Tick; 2]>| {
            archived.is_none_or(|[first, latest]| latest < tick.max(first.next()))
        };
        let waited = self.has_archived.wait_timeout_while(lock(&self.archived), self.store_patience, lacks);
        !waited.expect("no holder panics").1.timed_out()
    }

    pub fn set_clock(&self, now: Option<Time>) {
        *lock(&self.clock) = now.map(|now| (Instant::now(), now));
    }

    /// Blocks until the log has said who the caller is.
    pub fn visit<'a>(
        &'a self,
        caller: Caller,
        request: &'a Request,
    ) -> Result<Result<Visit<'a>, CallError>, Silence> {
        let asked = Instant::now();
        let (gives_up, heard) = (asked + self.patience, (asked, LeaderTime::default()));
        let mut visit = Visit {
            name: String::new(),
            is_confirmed: true,
            first_id: None,
            login: None,
            caller,
            relay: self,
            request,
            gives_up,
            heard,
            asked,
        };
        let id = super::id_by_token(caller, request);
        Ok(match visit.ask(id.map_or(Query::Me, Query::MakerOf))? {
            Ok(Reply::Maker(name)) => Ok(Visit { name, first_id: id, ..visit }),
            Ok(Reply::Me(name)) => Ok(Visit { name, ..visit }),
            other => Err(other.err().ok_or(Silence)?),
        })
    }

    /// Strangers, who are answered in a moment, may have all the places just now.
    fn wait_for(&self, call: &Call) -> Result<Receiver<(CallReply, bool)>, Silence> {
        let most = if call.caller == Caller::Operator { MOST_WAITING } else { MOST_STEWARDS_WAITING };
        let is_full = |waiting: &mut Waiting| waiting.len() >= most || waiting.contains_key(&call.id);
        let waited = self.has_room.wait_timeout_while(lock(&self.waiting), SEND_AGAIN_AFTER, is_full);
        let (mut waiting, wait) = waited.expect("no holder panics");
        if wait.timed_out() {
            return Err(Silence);
        }
        let (answer, answered) = mpsc::sync_channel(1);
        waiting.insert(call.id, answer);
        Ok(answered)
    }

    pub fn hear(&self, reply: &CallReply) {
        self.pass_on(reply, true);
    }

    pub fn hear_unconfirmed(&self, calls::Unconfirmed(reply): &calls::Unconfirmed) {
        self.pass_on(reply, false);
    }

    fn pass_on(&self, reply: &CallReply, is_confirmed: bool) {
        if let Some(answer) = lock(&self.waiting).get(&reply.id) {
            // Only the first of its copies fits.
            let _ = answer.try_send((reply.clone(), is_confirmed));
        }
    }
}

impl Visit<'_> {
    /// Under an id of its own, so that no answer to an earlier question is taken for this one's.
    pub fn ask(&mut self, query: Query) -> Result<Result<Reply, CallError>, Silence> {
        self.call(CallId(fastrand::u64(..)), calls::Request::Ask(query), None)
    }

    /// `version` is as in [`Conditions`].
    pub fn call(
        &mut self,
        id: CallId,
        request: calls::Request,
        version: Option<u64>,
    ) -> Result<Result<Reply, CallError>, Silence> {
        self.send(self.draft(id, request), version)
    }

    /// Has the log record that it is refused, unless its key has an answer already.
    pub fn refuse(
        &mut self,
        id: CallId,
        request: calls::Request,
        why: CallError,
    ) -> Result<Result<Reply, CallError>, Silence> {
        self.send(self.draft(id, request).refused_for(why), None)
    }

    fn draft(&self, id: CallId, request: calls::Request) -> Call {
        Call {
            id,
            caller: self.caller,
            request,
            made: Some(self.made()),
            refused: None,
            login: self.login.clone(),
        }
    }

    fn send(&mut self, call: Call, version: Option<u64>) -> Result<Result<Reply, CallError>, Silence> {
        let answered = self.relay.wait_for(&call)?;
        // From then on an answer will do though it is not confirmed. The log checks the caller again with each call.
        let settles = match call.request {
            calls::Request::Ask(Query::Me | Query::MakerOf(_)) => Instant::now(),
            calls::Request::Ask(_) => Instant::now() + READS_WAIT,
            calls::Request::Act(_) => self.gives_up,
        };
        let mut result = Err(Silence);
        while (result.is_err() || !self.is_confirmed && Instant::now() < settles)
            && self.request.is_wanted()
            && Instant::now() < self.gives_up
        {
            let conditions = Conditions { deadline: Some(self.deadline()), version };
            (self.relay.send)(CallAttempt { call: call.clone(), conditions });
            if let Ok((reply, is_confirmed)) = answered.recv_timeout(SEND_AGAIN_AFTER) {
                let has_new_leader = reply.at.term != self.heard.1.term;
                self.heard = (Instant::now(), reply.at);
                match reply.result {
                    Err(CallError::Expired) if has_new_leader => {}
                    Err(CallError::Expired) => std::thread::sleep(SEND_AGAIN_AFTER),
                    answer => (result, self.is_confirmed) = (Ok(answer), is_confirmed),
                }
            }
        }
        lock(&self.relay.waiting).remove(&call.id);
        self.relay.has_room.notify_all();
        result
    }

    fn deadline(&self) -> LeaderTime {
        let (heard, leaders) = self.heard;
        leaders.after(self.gives_up.saturating_duration_since(heard).saturating_sub(MARGIN))
    }

    /// When the request was made, by the venue's clock. The leader read its own after we asked, and before we heard of
    /// it, which bounds the error if ours is wrong.
    fn made(&self) -> Time {
        let ((heard, leaders), made) = (self.heard, self.request.made());
        let by = |(read, time): (Instant, Time)| {
            time + made.saturating_duration_since(read) - read.saturating_duration_since(made)
        };
        let [earliest, latest] = [heard, self.asked].map(|read| by((read, leaders.time)));
        lock(&self.relay.clock).map_or(latest, by).max(earliest).min(latest)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
