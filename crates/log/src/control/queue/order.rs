//! A sorted set that can say how many of its members come before any value.

/// A change moves at most this many members, and a rank adds up the lengths of one run for every half as many or more.
const LONGEST_RUN: usize = 2048;

#[derive(Debug)]
pub struct Order<T> {
    /// None is empty.
    runs: Vec<Vec<T>>,
    len: usize,
}

impl<T> Default for Order<T> {
    fn default() -> Order<T> {
        Order { runs: Vec::new(), len: 0 }
    }
}

impl<T: Copy + Ord> Order<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn insert(&mut self, member: T) {
        let nth = self.run_of(member).min(self.runs.len().saturating_sub(1));
        self.runs.resize_with(self.runs.len().max(1), Vec::new);
        let run = &mut self.runs[nth];
        let Err(at) = run.binary_search(&member) else { return };
        run.insert(at, member);
        self.len += 1;
        if run.len() == LONGEST_RUN {
            let later = run.split_off(LONGEST_RUN / 2);
            run.shrink_to_fit();
            self.runs.insert(nth + 1, later);
        }
    }

    pub fn remove(&mut self, member: T) {
        let nth = self.run_of(member);
        let Some(run) = self.runs.get_mut(nth) else { return };
        let Ok(at) = run.binary_search(&member) else { return };
        run.remove(at);
        self.len -= 1;
        if run.is_empty() {
            self.runs.remove(nth);
        }
    }

    pub fn count_before(&self, value: T) -> usize {
        let (before, rest) = self.runs.split_at(self.run_of(value));
        let within = rest.first().map_or(0, |run| run.partition_point(|&it| it < value));
        before.iter().map(Vec::len).sum::<usize>() + within
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.runs.iter().flatten().copied()
    }

    fn run_of(&self, value: T) -> usize {
        self.runs.partition_point(|run| run[run.len() - 1] < value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_ranked_set_counts_and_lists_as_a_plain_one_does_while_it_grows_and_empties() {
        let (mut rng, mut order, mut set) = (fastrand::Rng::with_seed(1), Order::default(), BTreeSet::new());
        for step in 0..60_000 {
            let value = rng.u32(..8_000);
            if rng.u32(..30_000) > step {
                order.insert(value);
                set.insert(value);
            } else {
                order.remove(value);
                set.remove(&value);
            }
            if step % 200 == 0 {
                assert_eq!((order.count_before(value), order.len()), (set.range(..value).count(), set.len()));
                assert!(order.iter().eq(set.iter().copied()));
            }
        }
    }
}
