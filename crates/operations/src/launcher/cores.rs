//! Which of a computer's cores a process may run on.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::{fmt, io};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// By the kernel's numbers. It is written as `taskset -c` takes it: `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(pub BTreeSet<usize>);

impl Cores {
    /// Those that the calling thread may use.
    pub fn allowed() -> io::Result<Cores> {
        let set = sched_getaffinity(None)?;
        Ok(Cores((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    /// Does `work` on these cores. The threads and processes that it starts stay on them.
    pub fn confine<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let (before, mut set) = (sched_getaffinity(None)?, CpuSet::new());
        self.0.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)?;
        let outcome = work();
        sched_setaffinity(None, &before)?;
        Ok(outcome)
    }
}

impl FromStr for Cores {
    type Err = String;

    fn from_str(list: &str) -> Result<Cores, String> {
        let number = |text: &str| text.trim().parse().ok().filter(|&core| core < CpuSet::MAX_CPU);
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(number(first)?..=number(last)?).filter(|range| !range.is_empty())
        };
        let ranges: Option<Vec<_>> = list.split(',').map(range).collect();
        let ranges = ranges.ok_or("list cores by their numbers, as in 0-3,8")?;
        Ok(Cores(ranges.into_iter().flatten().collect()))
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cores = Vec::from_iter(self.0.iter().copied());
        let ranges = cores.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.write_str(&Vec::from_iter(ranges).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_as_people_type_it() {
        assert_eq!("8, 0-2,3 - 4,2".parse::<Cores>().unwrap().to_string(), "0-4,8");
        for bad in ["", "3-1", "1,", "-1", "all", "0-99999999999"] {
            assert!(bad.parse::<Cores>().is_err(), "{bad}");
        }
    }

    #[test]
    fn what_is_started_in_confinement_stays_there_and_the_caller_does_not() {
        let all = Cores::allowed().unwrap();
        let one = Cores(all.0.last().copied().into_iter().collect());
        let thread = one.confine(|| std::thread::spawn(Cores::allowed)).unwrap();
        assert_eq!([thread.join().unwrap().unwrap(), Cores::allowed().unwrap()], [one, all]);
    }
}
