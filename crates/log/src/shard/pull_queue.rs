//! Serves pulls, those that a tick is waiting for first.

use quayside_cluster::protocol::message::{Inputs, PullInputs, Whose};
use quayside_cluster::{Address, Outbox};
use quayside_consensus::Consensus;
use quayside_wire::Time;

use super::AT_ONCE;
use super::batch::OldInputs;
use super::state::ShardState;
use crate::Job;
use crate::disk::{Recall, Recalled};
use crate::waiting::WaitingPulls;

/// Messages leave only when a wake ends. So one wake answers with about this many inputs at most, which takes a
/// fraction of a millisecond, and the first lanes are stepping while the last are served.
const INPUTS_IN_A_WAKE: usize = 4096;
/// So many pulls for the same old ticks share one read. Each sifts all that is read, on the thread that syncs.
const PULLS_IN_A_RECALL: usize = 8;

#[derive(Debug, Default)]
pub struct PullQueue {
    /// For the next tick to be sealed, or the last. Owners' go first, as a frame waits for them.
    owners: WaitingPulls<PullInputs>,
    understudies: WaitingPulls<PullInputs>,
    /// For archives, and lanes that are catching up.
    bulk: WaitingPulls<PullInputs>,
    /// Some pull may have become answerable since they were last looked at.
    needs_serving: bool,
}

impl PullQueue {
    pub fn take(&mut self, now: Time, asker: Address, owns: bool, pull: PullInputs, state: &ShardState) {
        let is_prompt = matches!(pull.bodies, Whose::These { .. }) && pull.from + 3 > state.sealed;
        let queue = match (is_prompt, owns) {
            (true, true) => &mut self.owners,
            (true, false) => &mut self.understudies,
            (false, _) => &mut self.bulk,
        };
        self.needs_serving |= pull.from <= state.sealed;
        queue.add(now, asker, pull, PullInputs::supersedes);
    }

    pub fn stir(&mut self) {
        self.needs_serving = true;
    }

    /// Returns when it should be called again, if nothing happens meanwhile.
    pub fn serve(
        &mut self,
        now: Time,
        state: &ShardState,
        log: &mut Consensus,
        out: &mut Outbox<Job>,
    ) -> Time {
        if !std::mem::take(&mut self.needs_serving) {
            return Time::NEVER;
        }
        let (mut spent, mut more) = (0, false);
        let (mut recall_from, mut recalled) = (None, Vec::new());
        let queues = [
            (&mut self.owners, INPUTS_IN_A_WAKE),
            (&mut self.understudies, INPUTS_IN_A_WAKE),
            (&mut self.bulk, 1),
        ];
        for (queue, budget) in queues {
            queue.serve(now, |asker, pull| {
                if pull.from > state.sealed {
                    return false;
                }
                let done = match pull.bodies {
                    Whose::These { since, .. } if since.index > state.applied.index => false,
                    // The asker has inputs that this log has lost. They were of open ticks, so no mark had to show that.
                    Whose::These { since, .. } if !log.holds(since) => true,
                    _ if !state.has_in_memory(pull.from) => {
                        let is_cut = state.bookmarks.open_at(pull.from).is_none();
                        let is_taken = !is_cut
                            && log.may_recall()
                            && recalled.len() < PULLS_IN_A_RECALL
                            && *recall_from.get_or_insert(pull.from) == pull.from;
                        recalled.extend(is_taken.then(|| (asker, OldInputs::new(pull))));
                        is_cut || is_taken
                    }
                    _ if spent >= budget => {
                        more = true;
                        false
                    }
                    _ => {
                        let mut answer = Inputs { leader: log.leader(), ..state.answer(pull) };
                        // So it waits for no later seal's mark. As it leaves, it tells of those that have theirs.
                        if matches!(pull.bodies, Whose::These { .. }) {
                            answer.sealed = pull.from;
                        }
                        spent += 1 + answer.inputs.iter().map(|(_, inputs)| inputs.len()).sum::<usize>();
                        out.send(asker, answer);
                        true
                    }
                };
                self.needs_serving |= !done;
                done
            });
        }
        if let Some(cursor) = recall_from.and_then(|from| state.bookmarks.open_at(from)) {
            Recall::begin(log, cursor, Recalled::Inputs(recalled), out);
        }
        if more { now + AT_ONCE } else { Time::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::Message;
    use quayside_cluster::protocol::address::NodeId;
    use quayside_world::Tick;

    use super::*;
    use crate::tests::idle_consensus;

    /// The lanes have had their answers from other replicas meanwhile, and have gone on.
    #[test]
    fn a_replica_that_was_behind_answers_only_the_last_pull_of_each_lane() {
        let (mut queue, mut state, mut out) = (PullQueue::default(), ShardState::new(1), Outbox::default());
        let lanes = [(0, 0u64), (0, 1), (1, 0)];
        for (from, (node, lot)) in (1..=20).flat_map(|from| lanes.map(|lane| (from, lane))) {
            let (known, since, fresh) = Default::default();
            let (tag, bodies) = (lot << PullInputs::LOT_SHIFT | from, Whose::These { known, since, fresh });
            let pull = PullInputs { tag, from: Tick(from), bodies };
            queue.take(Time(from), Address::Sim(NodeId(node)), false, pull, &state);
        }
        state.sealed = Tick(20);
        queue.stir();
        queue.serve(Time(21), &state, &mut idle_consensus(), &mut out);
        let answered = out.messages.iter().map(|(to, answer)| match answer {
            Message::Inputs(answer) => (*to, answer.tag),
            other => panic!("{other:?}"),
        });
        let last = lanes.map(|(node, lot)| (Address::Sim(NodeId(node)), lot << PullInputs::LOT_SHIFT | 20));
        assert_eq!(Vec::from_iter(answered), last);
    }
}
