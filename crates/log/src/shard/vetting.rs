//! A leader's last look at a batch, before it proposes it.
//!
//! To apply one that contradicts an earlier entry would end every replica, and again at each start. Caught here, a mistake
//! ends only the leader that made it. So this keeps its own record of the entries in flight, and trusts nothing that decided them.

use std::collections::VecDeque;

use quayside_wire::Answer;
use quayside_world::{BodyId, InputNumber, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use super::accounts::Account;
use super::batch::Batch;
use super::state::ShardState;

const ANSWERED_TWICE: &str = "an input is answered twice";

#[derive(Debug, Default)]
pub struct Vetting {
    /// Oldest first.
    in_flight: VecDeque<Proposed>,
    /// One that has been applied, kept for its memory.
    spare: Proposed,
}

#[derive(Debug, Default)]
struct Proposed {
    index: u64,
    sealed: Tick,
    closed: FxHashSet<BodyId>,
    /// A bit for each number, in blocks of 32.
    answered: FxHashMap<(BodyId, u32), u32>,
}

impl Vetting {
    /// Notes that `batch` is to be the entry at `index`, or says what is wrong with it.
    pub fn admit(&mut self, index: u64, batch: &Batch, state: &ShardState) -> Result<(), &'static str> {
        while let Some(applied) = self.in_flight.pop_front_if(|it| it.index <= state.applied.index) {
            self.spare = applied;
        }
        let mut answered = std::mem::take(&mut self.spare.answered);
        answered.clear();
        let earlier = || self.in_flight.iter();
        let mut answer = |body, account: Option<&Account>, number: InputNumber| {
            let (block, bit) = ((body, number.0 / 32), 1 << (number.0 % 32));
            let logged = account.and_then(|it| it.answer_window.answer(number));
            let own = answered.entry(block).or_default();
            let is_new = std::mem::replace(own, *own | bit) & bit == 0
                && earlier().all(|it| it.answered.get(&block).is_none_or(|bits| bits & bit == 0))
                && logged.is_none_or(|it| it == Answer::TooOldToTell);
            is_new.then_some(()).ok_or(ANSWERED_TWICE)
        };
        let sealed = earlier().map(|it| it.sealed).fold(state.sealed, Tick::max);
        for (tick, inputs) in &batch.accepted {
            if *tick <= sealed {
                return Err("an input is accepted for a sealed tick");
            }
            for input in inputs.iter() {
                let account = state.account(input.body);
                if account.map_or_else(|| state.has_closed(input.body), |it| it.closed)
                    || earlier().any(|it| it.closed.contains(&input.body))
                {
                    return Err("an input is accepted for a body that has left");
                } else if !input.is_lapse() {
                    answer(input.body, account, input.number)?;
                }
            }
        }
        batch.refused.iter().try_for_each(|&(body, number, _)| answer(body, state.account(body), number))?;
        for run in &batch.runs {
            let account = state.account(run.body);
            run.numbers().try_for_each(|number| answer(run.body, account, number))?;
        }
        let closed = batch.closed.iter().copied().collect();
        self.in_flight.push_back(Proposed { index, sealed: batch.sealed, closed, answered });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use quayside_cluster::protocol::entry::Entry;
    use quayside_cluster::protocol::message::Run;
    use quayside_wire::Refusal;
    use quayside_world::Input;

    use super::*;

    const BODY: BodyId = BodyId(2);

    fn accepting(tick: u64, numbers: &[u32]) -> Batch {
        let input = |&number| Input { body: BODY, number: InputNumber(number), intent: Default::default() };
        Batch { accepted: vec![(Tick(tick), numbers.iter().map(input).collect())], ..Batch::default() }
    }

    fn refusing(number: u32) -> Batch {
        Batch { refused: vec![(BODY, InputNumber(number), Refusal::Late)], ..Batch::default() }
    }

    fn refusing_a_run(first: u32, and_next: u8) -> Batch {
        let run = Run { body: BODY, first: InputNumber(first), and_next, is_early: false };
        Batch { runs: vec![run], ..Batch::default() }
    }

    #[test]
    fn a_leader_finds_the_flaw_in_a_batch_that_would_end_every_replica_whether_or_not_the_last_is_committed()
    {
        let (sealing, closing) = (
            || Batch { sealed: Tick(9), ..Batch::default() },
            || Batch { closed: vec![BODY], ..Batch::default() },
        );
        let pairs = [
            (accepting(9, &[1]), accepting(9, &[2, 33]), false),
            (refusing_a_run(20, 14), refusing_a_run(35, 9), false),
            (sealing(), accepting(10, &[1]), false),
            (closing(), refusing(1), false),
            (accepting(9, &[1]), accepting(10, &[1]), true),
            (accepting(9, &[1]), accepting(9, &[2, 2]), true),
            (accepting(9, &[1]), refusing(1), true),
            (refusing(33), refusing_a_run(30, 9), true),
            (refusing_a_run(20, 14), accepting(9, &[34]), true),
            (sealing(), accepting(9, &[1]), true),
            (closing(), accepting(9, &[1]), true),
        ];
        let apply = |state: &mut ShardState, index, batch: &Batch| {
            state.apply(&Entry { index, term: 1, data: crate::encode(batch).into() })
        };
        for (first, second, is_flawed) in &pairs {
            for is_committed in [false, true] {
                let (mut vetting, mut state) = (Vetting::default(), ShardState::new(1));
                assert_eq!(vetting.admit(1, first, &state), Ok(()));
                is_committed.then(|| apply(&mut state, 1, first));
                assert_eq!(vetting.admit(2, second, &state).is_err(), *is_flawed, "{first:?}, {second:?}");
                (!is_committed).then(|| apply(&mut state, 1, first));
                assert_eq!(
                    catch_unwind(AssertUnwindSafe(|| apply(&mut state, 2, second))).is_err(),
                    *is_flawed
                );
            }
        }
    }
}
