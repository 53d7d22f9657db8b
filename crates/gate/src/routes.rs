//! Which of a gate's threads each answer is for. A shard answers a whole gate in one message.

use std::time::Duration;

use quayside_cluster::protocol::message::{Answers, Submitted, Threads};
use quayside_wire::Time;
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

/// A route is kept at least this long after its thread last sent an input. One that is still unanswered is sent again sooner.
const KEPT_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Routes {
    /// In this period, and in the one before. A player who has dialled again may be on two threads, and a thread ignores
    /// an answer that it does not await.
    senders: FxHashMap<BodyId, [Threads; 2]>,
    next_period: Time,
}

impl Routes {
    pub fn note(&mut self, now: Time, thread: usize, inputs: &[Submitted]) {
        if now >= self.next_period {
            self.next_period = now + KEPT_FOR;
            self.senders.retain(|_, threads| {
                *threads = [0, threads[0]];
                threads[1] != 0
            });
        }
        let bit = 1 << (thread % Threads::BITS as usize);
        inputs.iter().for_each(|submitted| self.senders.entry(submitted.input.body).or_default()[0] |= bit);
    }

    /// The share of each of so many threads.
    pub fn deal(&self, answers: Answers, threads: usize) -> Vec<Answers> {
        let room = 2 * answers.singles.len() / threads;
        let empty = |_| Answers { singles: Vec::with_capacity(room), ..Answers::default() };
        let mut shares = Vec::from_iter((0..threads).map(empty));
        for single @ (body, ..) in answers.singles {
            self.senders_of(body, threads).for_each(|thread| shares[thread].singles.push(single));
        }
        for run in answers.runs {
            self.senders_of(run.body, threads).for_each(|thread| shares[thread].runs.push(run));
        }
        for disowned @ (body, _) in answers.disowned {
            self.senders_of(body, threads).for_each(|thread| shares[thread].disowned.push(disowned));
        }
        shares
    }

    fn senders_of(&self, body: BodyId, threads: usize) -> impl Iterator<Item = usize> {
        let all = self.senders.get(&body).map_or(0, |[now, before]| now | before);
        std::iter::successors(Some(all), |bits| Some(bits & bits.wrapping_sub(1)))
            .take_while(|&bits| bits != 0)
            .flat_map(move |bits| (bits.trailing_zeros() as usize..threads).step_by(Threads::BITS as usize))
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::ids::Epoch;
    use quayside_cluster::protocol::message::Run;
    use quayside_wire::Answer;
    use quayside_world::{Input, InputNumber, Intent, Tick};

    use super::*;

    fn send(routes: &mut Routes, after_s: u64, thread: usize, body: u32) {
        let input = Input { body: BodyId(body), number: InputNumber(1), intent: Intent::default() };
        let submitted = Submitted {
            tick: Tick(1),
            input,
            epoch: Epoch(0),
            objection: None,
            and_next: 0,
            schedule: Default::default(),
        };
        routes.note(Time(after_s * 1_000_000), thread, &[submitted]);
    }

    fn told(routes: &Routes, body: u32, threads: usize) -> Vec<usize> {
        let (body, first) = (BodyId(body), InputNumber(1));
        let runs = vec![Run { body, first, and_next: 3, is_early: false }];
        let answers = Answers {
            singles: vec![(body, first, Answer::TooOldToTell)],
            runs,
            disowned: vec![(body, first)],
            passed_from: None,
        };
        let shares = routes.deal(answers.clone(), threads);
        assert!(shares.iter().all(|share| [&answers, &Answers::default()].contains(&share)));
        (0..threads).filter(|&thread| shares[thread] == answers).collect()
    }

    #[test]
    fn an_answer_goes_to_every_thread_that_has_lately_sent_for_its_body() {
        let mut routes = Routes::default();
        [(0, 1, 7), (2, 70, 8), (3, 5, 7)]
            .into_iter()
            .for_each(|(at, thread, body)| send(&mut routes, at, thread, body));
        assert_eq!(told(&routes, 7, 16), [1, 5]);
        assert_eq!(told(&routes, 8, 71), [6, 70]);
        send(&mut routes, 6, 2, 9);
        assert_eq!([7, 8, 9].map(|body| told(&routes, body, 16)), [vec![5], vec![], vec![2]]);
        assert_eq!(routes.senders.len(), 2);
    }
}
