//! What a shard's committed entries add up to.

use std::collections::{BTreeMap, VecDeque};

use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{Inputs, LogEnd, PullInputs, Whose};
use quayside_cluster::timeouts::ANSWERS_KEPT_TICKS;
use quayside_wire::Answer;
use quayside_world::{BodyId, Input, InputNumber, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

use super::SUMMARY_EVERY;
use super::accounts::{Account, AccountSlot, Accounts, Fence};
use super::answer_window::Age;
use super::batch::{Batch, Gathering, MOST_INPUTS_IN_AN_ANSWER};
use super::closed::ClosedBodies;
use super::recent::Recent;
use super::succession::Answered;
use crate::bookmarks::Bookmarks;
use crate::{decode, encode};

/// Inputs stay in memory this long at most, whoever may still need them.
const MOST_TICKS_IN_MEMORY: u64 = 8 * TICKS_PER_SECOND;
/// Left between two sessions' numbers, for inputs that the older has made and the shard has not seen. A client
/// has at most 1,024 of those, and makes more until it hears that it was replaced.
const NUMBERS_BETWEEN_SESSIONS: u32 = 1 << 16;

/// All that must outlive the entries up to one seal, once their answers may be forgotten and their
/// inputs are archived. It is small, because the answers themselves are in the entries that follow.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    sealed: Tick,
    age: Age,
    /// The last tick that had been sealed or had an input.
    reach: Tick,
    accounts: Vec<AccountSummary>,
    closed: ClosedBodies,
    fences: BTreeMap<BodyId, Fence>,
}

/// All of an account but its answers.
#[derive(Debug, Serialize, Deserialize)]
struct AccountSummary {
    body: BodyId,
    /// No higher number has had an answer, or ever will have if it is the floor of a closed account.
    highest: InputNumber,
    /// Both are counted back from the summary's own, so most take a byte.
    reach_before: u64,
    touched_before: u64,
    active: bool,
    /// From the highest number that was accepted to `highest`.
    #[serde(default)]
    refused_above: u32,
    #[serde(default)]
    refused_for: u8,
}

impl Summary {
    /// Of a generation that opens after `sealed`, with everyone at rest.
    pub(super) fn opening(
        sealed: Tick,
        highest: impl Iterator<Item = (BodyId, InputNumber)>,
        closed: ClosedBodies,
        fences: BTreeMap<BodyId, Fence>,
    ) -> Summary {
        let at_rest = |(body, highest)| AccountSummary {
            body,
            highest,
            reach_before: 0,
            touched_before: 0,
            active: false,
            refused_above: 0,
            refused_for: 0,
        };
        Summary {
            sealed,
            age: Age(0),
            reach: sealed,
            accounts: highest.map(at_rest).collect(),
            closed,
            fences,
        }
    }

    /// These bodies open with an intent, which is to lapse unless their players are heard.
    pub(crate) fn watch<'a>(&mut self, bodies: impl Iterator<Item = &'a quayside_world::Body>) {
        let mut unknown = BTreeMap::from_iter(bodies.map(|body| (body.id, body.last_input())));
        self.accounts.iter_mut().for_each(|it| it.active = unknown.remove(&it.body).is_some());
        let active = |(body, highest)| AccountSummary {
            body,
            highest,
            reach_before: 0,
            touched_before: 0,
            active: true,
            refused_above: 0,
            refused_for: 0,
        };
        self.accounts.extend(unknown.into_iter().map(active));
    }
}

#[derive(Debug)]
pub struct ShardState {
    pub applied: LogEnd,
    pub sealed: Tick,
    age: Age,
    reach: Tick,
    pub accounts: Accounts,
    closed: ClosedBodies,
    /// Only of bodies that have been taken over, and have an account.
    fences: BTreeMap<BodyId, Fence>,
    recent: Recent,
    /// Every input for this tick or a later one is in `recent`.
    in_memory_from: Tick,
    pub bookmarks: Bookmarks,
    /// Of the seals whose answers are still remembered, oldest first.
    summaries: VecDeque<(Age, LogSnapshot)>,
    /// It is made in the entry after the seal that calls for it, since a tick is waiting for that one.
    summary_is_due: bool,
}

impl ShardState {
    pub fn new(shards: u8) -> ShardState {
        ShardState {
            applied: LogEnd::default(),
            sealed: Tick::OPENING,
            age: Age(0),
            reach: Tick::OPENING,
            accounts: Accounts::default(),
            closed: ClosedBodies::new(shards),
            fences: BTreeMap::new(),
            recent: Recent::default(),
            in_memory_from: Tick::OPENING,
            bookmarks: Bookmarks::default(),
            summaries: VecDeque::new(),
            summary_is_due: false,
        }
    }

    pub fn restore(snapshot: &LogSnapshot) -> ShardState {
        let Summary { sealed, age, reach, accounts: summaries, closed, fences } = decode(&snapshot.summary);
        let mut accounts = Accounts::default();
        for summary in summaries {
            let AccountSummary {
                body,
                highest,
                reach_before,
                touched_before,
                active,
                refused_above,
                refused_for,
            } = summary;
            let accepted = InputNumber(highest.0 - refused_above);
            let (account_slot, closed) = (accounts.find_or_open(body), closed.contains(body));
            let (reach, touched) = (reach - reach_before, Age(age.0 - touched_before));
            accounts[account_slot] =
                Account { reach, closed, active, touched, accepted, refused_for, ..Account::default() };
            (accounts[account_slot].answer_window.highest, accounts[account_slot].answer_window.floor) =
                (highest, highest);
        }
        ShardState {
            applied: LogEnd { term: snapshot.term, index: snapshot.index },
            sealed,
            age,
            reach,
            accounts,
            closed,
            fences,
            recent: Recent::default(),
            in_memory_from: reach.next(),
            bookmarks: Bookmarks::after(reach),
            summaries: [(age, snapshot.clone())].into(),
            summary_is_due: false,
        }
    }

    /// It names every field, so that a new one cannot be forgotten.
    pub fn hand_on(&self, answered: &mut Answered) {
        let ShardState {
            accounts,
            fences,
            // The control group knows who has left.
            closed: _,
            // The inputs are in history, and the next generation begins a log and a clock of its own.
            recent: _,
            in_memory_from: _,
            applied: _,
            sealed: _,
            age: _,
            reach: _,
            bookmarks: _,
            summaries: _,
            summary_is_due: _,
        } = self;
        for (body, account) in accounts.iter() {
            let Account {
                answer_window,
                reach: _,
                closed: _,
                active: _,
                touched: _,
                accepted: _,
                refused_for: _,
            } = account;
            answered.windows.insert(body, answer_window.handed_on());
        }
        answered.fences.extend(fences);
    }

    pub fn account(&self, body: BodyId) -> Option<&Account> {
        self.accounts.find(body).map(|account_slot| &self.accounts[account_slot])
    }

    #[inline]
    pub fn fence(&self, body: BodyId) -> Fence {
        self.fences.get(&body).copied().unwrap_or_default()
    }

    /// The time since the account's last input was answered.
    pub fn idle_ticks(&self, account: &Account) -> u64 {
        self.age.0 - account.touched.0
    }

    /// Whether a lapse in this open tick would do nothing that one in the log does not.
    pub fn has_lapsed_by(&self, body: BodyId, tick: Tick) -> bool {
        let (mut lapsed, mut acted) = (None, None);
        let start = self.recent.start_of_ticks(self.in_memory_from);
        self.recent.trace(Vec::from_iter(self.accounts.latest(body)), start, |its, input| {
            if input.is_lapse() {
                lapsed = lapsed.max(Some(its));
            } else if its < tick {
                acted = acted.max(Some(its));
            }
        });
        lapsed > acted
    }

    /// Those that are accepted for ticks that are not yet sealed.
    pub fn open_inputs(&self) -> impl Iterator<Item = (Tick, Input)> {
        self.recent.around(self.sealed.next(), Tick(u64::MAX)).filter(|&(tick, _)| tick > self.sealed)
    }

    pub fn has_closed(&self, body: BodyId) -> bool {
        self.closed.contains(body)
    }

    /// The answer that the log has for this input.
    #[inline]
    pub fn logged(&self, body: BodyId, number: InputNumber) -> Option<Answer> {
        match self.account(body) {
            Some(account) => account.answer_window.answer(number),
            None => self.answer_to_stranger(body, number),
        }
    }

    /// A body with no account has sent nothing yet, or left so long ago that its answers are forgotten.
    pub fn answer_to_stranger(&self, body: BodyId, number: InputNumber) -> Option<Answer> {
        (number.0 == 0 || self.closed.contains(body)).then_some(Answer::TooOldToTell)
    }

    pub fn apply(&mut self, entry: &Entry) {
        let batch = Batch::of(entry);
        self.applied = LogEnd { term: entry.term, index: entry.index };
        for (body, answer_window) in &batch.inherited {
            let account_slot = self.open(*body);
            self.accounts[account_slot].answer_window.clone_from(answer_window);
        }
        for (body, amendment) in &batch.amended {
            let account_slot = self.open(*body);
            match amendment {
                Some(amendment) => self.accounts[account_slot].answer_window.amend(amendment),
                None => self.accounts.forget(*body),
            }
        }
        let inputs = batch.accepted.iter().flat_map(|(_, inputs)| inputs.iter());
        let account_slots: Vec<_> = inputs.map(|input| self.open(input.body)).collect();
        let mut coming = &account_slots[..];
        for (tick, inputs) in &batch.accepted {
            self.accept(*tick, inputs, coming);
            coming = &coming[inputs.len()..];
        }
        for &(body, number, refusal) in &batch.refused {
            let account_slot = self.open(body);
            self.accounts[account_slot].answer_window.refuse(number, refusal, (self.sealed, self.age));
            self.accounts[account_slot].note_refusal(self.age);
        }
        for run in &batch.runs {
            let account_slot = self.open(run.body);
            let account = &mut self.accounts[account_slot];
            run.numbers()
                .for_each(|it| account.answer_window.refuse(it, run.refusal(), (self.sealed, self.age)));
            account.note_refusal(self.age);
        }
        for &body in &batch.closed {
            if !self.closed.contains(body) {
                let account_slot = self.accounts.find_or_open(body);
                (self.accounts[account_slot].closed, self.accounts[account_slot].touched) = (true, self.age);
                self.closed.insert(body);
            }
        }
        batch.fenced.iter().for_each(|&(body, epoch)| self.raise_fence(body, epoch));
        let summarise = std::mem::take(&mut self.summary_is_due);
        let age = Age(self.age.0 + batch.sealed.since(self.sealed) + u64::from(batch.waited));
        self.summary_is_due = !summarise && self.age.0 / SUMMARY_EVERY != age.0 / SUMMARY_EVERY;
        self.age = age;
        if batch.sealed > self.sealed {
            self.seal(batch.sealed);
        }
        if summarise {
            self.forget_old_answers();
            let summary = encode(&self.summary()).into();
            self.summaries.push_back((self.age, LogSnapshot::through(entry, summary)));
        }
    }

    /// A refusal may have been on its way while a closed account was forgotten. The account that it opens is
    /// closed too, and knows nothing of any other number.
    #[inline]
    fn open(&mut self, body: BodyId) -> AccountSlot {
        self.accounts.find(body).unwrap_or_else(|| {
            let account_slot = self.accounts.find_or_open(body);
            if self.closed.contains(body) {
                let account = &mut self.accounts[account_slot];
                (account.answer_window.highest, account.answer_window.floor) =
                    (InputNumber(u32::MAX), InputNumber(u32::MAX));
                account.closed = true;
            }
            account_slot
        })
    }

    /// `account_slots` are those of `inputs`, and then of the rest of their batch.
    fn accept(&mut self, tick: Tick, inputs: &[Input], account_slots: &[AccountSlot]) {
        assert!(tick > self.sealed, "an input was accepted for a sealed tick");
        self.reach = self.reach.max(tick);
        self.bookmarks.note(tick, self.applied.index);
        self.recent.expect(self.applied.index, tick, inputs.len());
        for (nth, &input) in inputs.iter().enumerate() {
            self.accounts.prefetch(&account_slots[nth..]);
            let account = &mut self.accounts[account_slots[nth]];
            assert!(!account.closed, "an input was accepted for a body that has left");
            if input.is_lapse() {
                account.active &= tick <= account.reach;
            } else {
                // The highest number holds. A lower one may too, if all above it were refused.
                let may_hold_on = account.active && input.number < account.answer_window.highest;
                account.active = input.intent.is_active() || may_hold_on;
                account.answer_window.accept(input.number, tick, (self.sealed, self.age));
                (account.touched, account.refused_for) = (self.age, 0);
                account.accepted = account.accepted.max(input.number);
            }
            account.reach = account.reach.max(tick);
            self.accounts.link(account_slots[nth], |latest| self.recent.push(tick, input, latest));
        }
    }

    fn raise_fence(&mut self, body: BodyId, epoch: Epoch) {
        let before = self.fence(body);
        if epoch > before.epoch && !self.closed.contains(body) {
            let account_slot = self.accounts.find_or_open(body);
            let used = self.accounts[account_slot].answer_window.highest.max(before.last_input);
            let last_input = InputNumber(used.0.saturating_add(NUMBERS_BETWEEN_SESSIONS));
            self.fences.insert(body, Fence { epoch, last_input });
        }
    }

    fn seal(&mut self, tick: Tick) {
        (self.sealed, self.reach) = (tick, self.reach.max(tick));
        self.bookmarks.note(tick, self.applied.index);
        self.release_before(tick - MOST_TICKS_IN_MEMORY);
    }

    fn summary(&self) -> Summary {
        let &ShardState { sealed, age, reach, .. } = self;
        let summarise = |(body, account): (BodyId, &Account)| AccountSummary {
            body,
            highest: account.answer_window.highest,
            reach_before: reach.since(account.reach),
            touched_before: age.0 - account.touched.0,
            active: account.active,
            refused_above: account.answer_window.highest.0.saturating_sub(account.accepted.0),
            refused_for: account.refused_for,
        };
        let accounts = self.accounts.iter().map(summarise).collect();
        Summary { sealed, age, reach, accounts, closed: self.closed.clone(), fences: self.fences.clone() }
    }

    /// Every replica does this at the same entry, and so has the same floors: a number that one leader
    /// calls too old is not taken by the next.
    fn forget_old_answers(&mut self) {
        let is_old = |then: Age| self.age.0 - then.0 >= ANSWERS_KEPT_TICKS;
        while let Some((_, snapshot)) = self.summaries.pop_front_if(|(age, _)| is_old(*age)) {
            let summary: Summary = decode(&snapshot.summary);
            for AccountSummary { body, highest, .. } in summary.accounts {
                if let Some(account_slot) = self.accounts.find(body) {
                    self.accounts[account_slot].answer_window.forget(summary.age, highest);
                }
            }
            self.bookmarks.offer_snapshot(summary.reach, snapshot);
        }
        // By the account alone. A replica that has restarted lacks the summaries before its snapshot. Pulls find
        // the inputs in memory through their accounts, and those grow no older while the venue waits.
        let is_spent = |it: &Account| {
            it.closed
                && self.age.0 - it.touched.0 >= ANSWERS_KEPT_TICKS + SUMMARY_EVERY
                && it.reach + MOST_TICKS_IN_MEMORY < self.sealed
        };
        for body in Vec::from_iter(self.accounts.iter().filter(|(_, it)| is_spent(it)).map(|(body, _)| body))
        {
            self.accounts.forget(body);
            self.fences.remove(&body);
        }
    }

    /// Inputs for ticks before this one will seldom be asked for, and can be read from disk if they are.
    pub fn release_before(&mut self, tick: Tick) {
        if tick > self.in_memory_from {
            self.in_memory_from = tick;
            self.recent.forget_before(tick);
        }
    }

    pub fn has_in_memory(&self, tick: Tick) -> bool {
        tick >= self.in_memory_from
    }

    /// The pull's first tick must be sealed, and in memory.
    pub fn answer(&self, pull: &PullInputs) -> Inputs {
        match &pull.bodies {
            Whose::These { known, since, fresh } => {
                let all = self.recent.start_of_ticks(pull.from);
                let new = all.max(self.recent.start_after(since.index));
                // Room for what a tick usually brings, as growing each list would cost more than filling it.
                let room = (known.len() + fresh.len()) / 4;
                let mut by_tick = vec![Vec::new(); self.reach.since(pull.from) as usize + 1];
                for (bodies, start) in [(known, new), (fresh, all)] {
                    let latest = bodies.iter().filter_map(|&body| self.accounts.latest(body));
                    self.recent.trace(latest.collect(), start, |tick, input| {
                        if tick >= pull.from {
                            let inputs = &mut by_tick[tick.since(pull.from) as usize];
                            if inputs.is_empty() {
                                inputs.reserve(room);
                            }
                            inputs.push(input);
                        }
                    });
                }
                let inputs =
                    pull.from.through(self.reach).zip(by_tick).filter(|(_, inputs)| !inputs.is_empty());
                let inputs = inputs.map(|(tick, inputs)| (tick, inputs.into())).collect();
                Inputs { tag: pull.tag, index: self.applied, sealed: self.sealed, inputs, leader: None }
            }
            Whose::Sealed { .. } => {
                let mut gathering = Gathering::new(pull);
                let through = gathering.through().min(self.sealed);
                let through = self.recent.last_tick_within(pull.from, through, MOST_INPUTS_IN_AN_ANSWER);
                self.recent.around(pull.from, through).for_each(|(tick, input)| gathering.offer(tick, input));
                gathering.answer(pull.tag, through)
            }
        }
    }
}
