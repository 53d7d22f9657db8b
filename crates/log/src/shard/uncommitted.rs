//! What only a shard's leader has: the answers that it has decided, and that are not yet committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::{Answers, Findings, Inquiry, Run, Submitted};
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::{Address, Outbox};
use quayside_wire::{Answer, Refusal, Time};
use quayside_world::{BodyId, Input, InputNumber, Tick};
use rustc_hash::FxHashMap;

use super::MOST_TICKS_AHEAD;
use super::accounts::Account;
use super::batch::Batch;
use super::held::LateCopies;
use super::open_ticks::OpenTicks;
use super::state::ShardState;
use super::unscheduled::Unscheduled;
use crate::Job;

/// A table that grew past this during a stall is shrunk again, so that it fits the processor's cache.
const ROOM_KEPT: usize = 1 << 14;
const PAGES_OF_A_RUN: usize = 2;
/// Two ticks' worth. An owner has had the older ones in earlier previews.
const ENTRIES_PREVIEWED: usize = 8;

/// The replies to send once an entry is committed.
#[derive(Debug, Default)]
struct Replies {
    answers: BTreeMap<Address, Answers>,
    /// Those that it refuses.
    runs: Vec<Run>,
    inquiries: Vec<(Address, Inquiry)>,
    lapses: Vec<BodyId>,
    /// How many of the answers are to copies of inputs that had been decided.
    copies: usize,
    /// For previews, once it has been proposed.
    accepted: Vec<(Tick, Packed<Input>)>,
}

impl Replies {
    fn owed(&self) -> usize {
        self.answers.values().map(Answers::weight).sum()
    }
}

#[derive(Debug)]
pub struct Uncommitted {
    /// The last seal that was proposed.
    pub sealed: Tick,
    /// Each with the gate that sent it.
    decided: FxHashMap<(BodyId, InputNumber), (Address, Answer)>,
    /// Likewise, those that are refused by the run.
    runs: FxHashMap<BodyId, Vec<(Address, Run)>>,
    /// How many of those may each need a new page of their body's answer window.
    new_pages: FxHashMap<BodyId, usize>,
    /// Answers that wait for a commit. A resend through another gate counts again.
    owed: usize,
    closing: BTreeSet<BodyId>,
    /// The fences that are on their way.
    fencing: BTreeMap<BodyId, Epoch>,
    lapsing: BTreeSet<BodyId>,
    /// With the committed inputs too.
    open_ticks: OpenTicks,
    pub held: LateCopies,
    pub unscheduled: Unscheduled,
    /// By tick, from the first that is open.
    accepted: Vec<Vec<Input>>,
    draft: Batch,
    replies: Replies,
    /// With the index of their entry, and when it was proposed.
    proposed: VecDeque<(u64, Time, Replies)>,
}

impl Uncommitted {
    pub fn new(shards: u8, state: &ShardState) -> Uncommitted {
        Uncommitted {
            sealed: state.sealed,
            decided: FxHashMap::default(),
            runs: FxHashMap::default(),
            new_pages: FxHashMap::default(),
            owed: 0,
            closing: BTreeSet::new(),
            fencing: BTreeMap::new(),
            lapsing: BTreeSet::new(),
            open_ticks: OpenTicks::with(shards, state.open_inputs()),
            held: LateCopies::default(),
            unscheduled: Unscheduled::default(),
            accepted: vec![Vec::new(); MOST_TICKS_AHEAD as usize],
            draft: Batch::default(),
            replies: Replies::default(),
            proposed: VecDeque::new(),
        }
    }

    /// Decides an input that has no committed answer, unless there is no room to remember it. The answer must then be
    /// given to [`Uncommitted::owe`].
    pub fn decide(
        &mut self,
        gate: Address,
        submitted @ Submitted { tick, input, epoch, objection, .. }: Submitted,
        account: Option<&Account>,
    ) -> Option<Answer> {
        let key = (input.body, input.number);
        match self.decision(input.body, input.number) {
            // Whose number this is will not be known until the fence is committed. Its gate sends it again.
            _ if self.fencing.get(&input.body).is_some_and(|&newest| epoch < newest) => None,
            Some((first, answer)) => {
                self.replies.copies += usize::from(first != gate);
                (first != gate).then_some(answer)
            }
            None if objection == Some(Refusal::Late) && self.may_come_in_time(tick) => {
                self.held.hold(gate, submitted);
                None
            }
            None if !self.make_room(input, account) => None,
            None => {
                let refusal = self.refusal(tick, input.body, objection, account);
                let answer = match refusal
                    .or_else(|| (!self.open_ticks.admit(tick, input)).then_some(Refusal::Early))
                {
                    Some(refusal) => {
                        self.draft.refused.push((input.body, input.number, refusal));
                        Answer::Refused(refusal)
                    }
                    None => {
                        self.accepted[tick.since(self.sealed.next()) as usize].push(input);
                        Answer::Accepted(tick)
                    }
                };
                self.decided.insert(key, (gate, answer));
                Some(answer)
            }
        }
    }

    /// Does for a run of inputs what [`Uncommitted::decide`] would do for each, and owes the answer. None of them may have a
    /// committed one. Returns false, having done nothing, if they must be decided one by one.
    pub fn decide_run(
        &mut self,
        gate: Address,
        submitted: Submitted,
        account: &Account,
        has_quota: impl FnOnce() -> bool,
    ) -> bool {
        let run @ Run { body, .. } = submitted.run();
        if account.closed || self.closing.contains(&body) || self.fencing.contains_key(&body) {
            return false;
        }
        if let Some((first, decided)) = self.run_with(body, run.first) {
            let is_copy = decided.contains(run.last());
            if is_copy && first != gate {
                self.owe(
                    gate,
                    Answers { runs: vec![Run { is_early: decided.is_early, ..run }], ..Answers::default() },
                );
            }
            return is_copy;
        }
        let new_pages = self.new_pages.get(&body).copied().unwrap_or(0) + PAGES_OF_A_RUN;
        let is_undecided = |number| !self.has_decided(body, number);
        if new_pages > account.answer_window.pages_left() || !run.numbers().all(is_undecided) {
            return false;
        }
        if !run.is_early && self.may_come_in_time(submitted.tick) {
            self.held.hold(gate, submitted);
        } else if has_quota() {
            self.new_pages.insert(body, new_pages);
            self.runs.entry(body).or_default().push((gate, run));
            self.draft.runs.push(run);
            self.replies.runs.push(run);
            self.owed += run.weight();
            self.replies.answers.entry(gate).or_default().runs.push(run);
        }
        true
    }

    pub fn has_decided(&self, body: BodyId, number: InputNumber) -> bool {
        self.decision(body, number).is_some()
    }

    /// With the gate that sent the input.
    fn decision(&self, body: BodyId, number: InputNumber) -> Option<(Address, Answer)> {
        self.decided
            .get(&(body, number))
            .copied()
            .or_else(|| self.run_with(body, number).map(|(gate, run)| (gate, Answer::Refused(run.refusal()))))
    }

    fn run_with(&self, body: BodyId, number: InputNumber) -> Option<(Address, Run)> {
        self.runs.get(&body)?.iter().copied().find(|(_, run)| run.contains(number))
    }

    /// A bit for each input of a longer run, set if its answer is on its way into the log.
    pub fn decided_in(&self, run: Run) -> u32 {
        let numbers = run.numbers().zip(0..).filter(|_| run.and_next > 0);
        numbers.filter(|&(number, _)| self.has_decided(run.body, number)).map(|(_, nth)| 1 << nth).sum()
    }

    fn may_come_in_time(&self, tick: Tick) -> bool {
        (self.sealed.next()..=self.sealed + MOST_TICKS_AHEAD).contains(&tick) && self.held.awaits(tick)
    }

    /// These are sent once the next entry is committed.
    pub fn owe(&mut self, gate: Address, mut answers: Answers) {
        self.owed += answers.weight();
        match self.replies.answers.get_mut(&gate) {
            _ if answers.weight() == 0 => {}
            Some(earlier) => {
                earlier.singles.append(&mut answers.singles);
                earlier.runs.append(&mut answers.runs);
            }
            None => _ = self.replies.answers.insert(gate, answers),
        }
    }

    fn make_room(&mut self, input: Input, account: Option<&Account>) -> bool {
        let answer_window = account.map(|account| &account.answer_window);
        if answer_window.is_some_and(|answer_window| answer_window.has_room_for(input.number)) {
            return true;
        }
        let new_pages = self.new_pages.entry(input.body).or_default();
        *new_pages += 1;
        *new_pages
            <= answer_window
                .map_or(super::answer_window::MOST_PAGES, |answer_window| answer_window.pages_left())
    }

    fn refusal(
        &self,
        tick: Tick,
        body: BodyId,
        objection: Option<Refusal>,
        account: Option<&Account>,
    ) -> Option<Refusal> {
        if self.closing.contains(&body) || account.is_some_and(|account| account.closed) {
            Some(Refusal::Absent)
        } else if objection.is_some() {
            objection
        } else if tick <= self.sealed {
            Some(Refusal::Late)
        } else {
            (tick > self.sealed + MOST_TICKS_AHEAD).then_some(Refusal::Early)
        }
    }

    /// Ends a body's intent in the open tick that is nearest to `tick`. An input that it has for that tick or a later one
    /// still takes effect, and needs a lapse of its own.
    pub fn lapse(&mut self, body: BodyId, tick: Tick, state: &ShardState) {
        let tick = tick.clamp(self.sealed.next(), self.sealed + MOST_TICKS_AHEAD);
        let is_needed =
            state.account(body).is_some_and(|it| it.reach < tick || !state.has_lapsed_by(body, tick));
        // The first input of a session that has taken the body over.
        let is_replaced =
            self.has_decided(body, InputNumber(state.fence(body).last_input.0.saturating_add(1)));
        if is_needed && !is_replaced && !self.closing.contains(&body) && self.lapsing.insert(body) {
            self.accepted[tick.since(self.sealed.next()) as usize].push(Input::lapse(body));
            self.replies.lapses.push(body);
        }
    }

    pub fn inquire(&mut self, asker: Address, inquiry: Inquiry, state: &ShardState) {
        for &(body, epoch) in inquiry.fence.iter().filter(|&&(body, epoch)| epoch > state.fence(body).epoch) {
            self.fencing.entry(body).and_modify(|newest| *newest = epoch.max(*newest)).or_insert(epoch);
            self.draft.fenced.push((body, epoch));
        }
        self.draft.closed.extend(inquiry.close.iter().filter(|&&body| self.closing.insert(body)));
        self.replies.inquiries.push((asker, inquiry));
    }

    pub fn has_draft(&self) -> bool {
        !self.replies.answers.is_empty()
            || !self.replies.inquiries.is_empty()
            || !self.replies.lapses.is_empty()
    }

    /// The newest inputs that it has accepted, by tick. While disks stall, those between them and the last commit are left out,
    /// or every preview would take longer than the last.
    pub fn accepted(&self) -> impl Iterator<Item = (Tick, &[Input])> {
        let proposed = self.proposed.iter().rev().take(ENTRIES_PREVIEWED).flat_map(|(.., it)| &it.accepted);
        let draft = (1..).map(|nth| self.sealed + nth).zip(self.accepted.iter().map(Vec::as_slice));
        proposed.map(|(tick, inputs)| (*tick, &inputs[..])).chain(draft)
    }

    pub fn owed(&self) -> usize {
        self.owed
    }

    /// As how many inputs the next entry is work to apply. A copy's answer counts for a quarter.
    pub fn work_in_draft(&self) -> usize {
        self.replies.owed() - self.replies.copies * 3 / 4
    }

    pub fn owed_for_oldest(&self) -> usize {
        self.proposed.front().map_or(0, |(.., replies)| replies.owed())
    }

    pub fn oldest_proposal(&self) -> Option<Time> {
        self.proposed.front().map(|&(_, proposed, _)| proposed)
    }

    pub fn entries_in_flight(&self) -> usize {
        self.proposed.len()
    }

    /// Hands all that has been decided to `propose`, which returns its entry's index.
    pub fn propose(&mut self, now: Time, sealed: Tick, waited: u8, propose: impl FnOnce(&Batch) -> u64) {
        let ticks =
            (1..).map(|nth| self.sealed + nth).zip(&mut self.accepted).filter(|(_, it)| !it.is_empty());
        // Copied, so that each list keeps its room and need not grow again.
        let accepted = ticks.map(|(tick, inputs)| (tick, inputs.drain(..).collect())).collect();
        self.sealed = self.sealed.max(sealed);
        self.open_ticks.forget_through(self.sealed);
        let batch = Batch { accepted, sealed: self.sealed, waited, ..std::mem::take(&mut self.draft) };
        let index = propose(&batch);
        let replies = Replies { accepted: batch.accepted, ..std::mem::take(&mut self.replies) };
        self.proposed.push_back((index, now, replies));
    }

    /// Sends the replies that waited for the entry that `state` has just applied.
    pub fn committed(&mut self, state: &ShardState, out: &mut Outbox<Job>) {
        let (index, _, replies) = self.proposed.pop_front().expect("a leader's entries are all its own");
        assert_eq!(index, state.applied.index, "a leader's entries are all its own");
        self.new_pages.clear();
        replies.lapses.iter().for_each(|body| _ = self.lapsing.remove(body));
        for run in &replies.runs {
            let runs = self.runs.entry(run.body).or_default();
            runs.retain(|(_, other)| other != run);
            if runs.is_empty() {
                self.runs.remove(&run.body);
            }
        }
        for (gate, answers) in replies.answers {
            for &(body, number, _) in &answers.singles {
                self.decided.remove(&(body, number));
            }
            self.owed -= answers.weight();
            out.send(gate, answers);
        }
        if self.decided.capacity() > ROOM_KEPT.max(8 * self.decided.len()) {
            self.decided.shrink_to(ROOM_KEPT / 2);
        }
        for (asker, inquiry) in replies.inquiries {
            inquiry.close.iter().for_each(|body| _ = self.closing.remove(body));
            let reach = |body| state.account(body).map(|account| account.reach).unwrap_or_default();
            let closed = inquiry.close.iter().map(|&body| (body, reach(body))).collect();
            let mut fenced = Vec::new();
            for (body, epoch) in inquiry.fence {
                if self.fencing.get(&body) == Some(&epoch) {
                    self.fencing.remove(&body);
                }
                let fence = state.fence(body);
                fenced.extend((fence.epoch == epoch).then_some((body, epoch, fence.last_input)));
            }
            out.send(asker, Findings { closed, fenced, cut_off: inquiry.cut_off, ..Findings::default() });
        }
    }

    /// The gates that are waiting for answers.
    pub fn gates(&self) -> BTreeSet<Address> {
        let replies = self.proposed.iter().map(|(.., replies)| replies).chain([&self.replies]);
        replies.flat_map(|replies| replies.answers.keys().copied()).collect()
    }
}
