//! Every order in which a change can go, with the real [`Ballot`] and [`tally`].
//!
//! An order that has been given may arrive at any later time, any number of times, or never. That covers the command's death.
//! A machine may give up at any time, which is what a restart and a time-out both come to. A ballot only grows, so a tally of
//! old answers decides nothing that a tally of today's would not, unless a disk was emptied: its last word is kept for that.

use std::collections::HashSet;

use super::{Ballot, Outcome, tally};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    /// None until the change is opened there.
    ballot: Option<Ballot>,
    /// It then takes no more part.
    is_emptied: bool,
}

/// The voters come first, then a machine that is needed and has no vote, and then one that is not needed.
struct Model {
    voters: usize,
    give_up: fn(&mut Ballot),
}

impl Model {
    fn heard(&self, machines: &[Machine], hears: impl Fn(usize) -> bool) -> Option<Outcome> {
        tally(&Vec::from_iter((0..self.voters).map(|nth| machines[nth].ballot.filter(|_| hears(nth)))))
    }

    fn steps(&self, machines: &[Machine], nth: usize) -> Vec<Machine> {
        let (machine, is_needed) = (machines[nth], nth <= self.voters);
        let Some(ballot) = machine.ballot else {
            let may_open = nth < self.voters || machines[..self.voters].iter().all(|it| it.ballot.is_some());
            let ballot = Some(Ballot { is_needed, ..Ballot::default() });
            return Vec::from_iter(may_open.then_some(Machine { ballot, ..machine }));
        };
        let after = |step: &dyn Fn(&mut Ballot)| {
            let mut ballot = ballot;
            step(&mut ballot);
            Machine { ballot: Some(ballot), ..machine }
        };
        let all_are_open = machines.iter().all(|it| it.ballot.is_some());
        let all_are_ready = machines[..=self.voters].iter().all(|it| it.ballot.is_some_and(|it| it.is_ready));
        let steps = [
            Some(after(&self.give_up)),
            Some(after(&|it| it.learn(self.heard(machines, |_| true)))),
            (all_are_open && is_needed).then(|| after(&Ballot::get_ready)),
            (all_are_ready && nth < self.voters).then(|| after(&Ballot::vote_to_go)),
            machines.iter().all(|it| !it.is_emptied).then_some(Machine { is_emptied: true, ..machine }),
        ];
        steps.into_iter().flatten().filter(|_| !machine.is_emptied).collect()
    }

    fn check(&self, machines: &[Machine]) -> Result<(), String> {
        let has = |outcome| machines.iter().any(|it| it.ballot.is_some_and(|it| it.outcome == Some(outcome)));
        let mut rested = machines.to_vec();
        rested.iter_mut().flat_map(|it| &mut it.ballot).for_each(self.give_up);
        let is_awaited = rested.iter().flat_map(|it| it.ballot).any(|it| it.outcome.is_none());
        let go_votes =
            machines.iter().flat_map(|it| it.ballot).filter(|it| it.vote == Some(Outcome::Go)).count();
        let is_split = (1..self.voters).contains(&go_votes);
        let flaw = if has(Outcome::Go) && has(Outcome::Back) {
            "one machine runs the old generation, and another the new"
        } else if has(Outcome::Go)
            && machines.iter().any(|it| it.ballot.is_none_or(|it| it.is_needed && !it.is_ready))
        {
            "the new generation lacks a machine's disks"
        } else if is_awaited && self.heard(&rested, |_| true).is_none() {
            "all voters answer, and a machine waits for ever"
        } else if is_awaited && !is_split && self.heard(&rested, |nth| nth > 0).is_none() {
            "a machine waits for one dead voter, though no vote was split"
        } else {
            return Ok(());
        };
        Err(format!("{flaw}: {machines:?}"))
    }

    /// Gives the number of states.
    fn search(&self) -> Result<usize, String> {
        let mut waiting = vec![vec![Machine::default(); self.voters + 2]];
        let mut seen: HashSet<_> = waiting.iter().cloned().collect();
        while let Some(machines) = waiting.pop() {
            self.check(&machines)?;
            for nth in 0..machines.len() {
                for machine in self.steps(&machines, nth) {
                    let mut next = machines.clone();
                    next[nth] = machine;
                    waiting.extend(seen.insert(next.clone()).then_some(next));
                }
            }
        }
        let all_have = |outcome| {
            seen.iter().any(|it| it.iter().all(|it| it.ballot.is_some_and(|it| it.outcome == outcome)))
        };
        assert!(all_have(Some(Outcome::Go)) && all_have(Some(Outcome::Back)));
        Ok(seen.len())
    }
}

#[test]
fn no_crash_or_lost_disk_lets_two_generations_run_and_every_change_ends() {
    Model { voters: 3, give_up: Ballot::give_up }.search().unwrap();
}

#[test]
#[ignore = "it has 2.8 million states"]
fn no_crash_or_lost_disk_lets_two_generations_run_with_five_voters() {
    Model { voters: 5, give_up: Ballot::give_up }.search().unwrap();
}

#[test]
fn a_ready_machine_that_went_back_by_itself_would_be_found_out() {
    let give_up = |ballot: &mut Ballot| ballot.learn(ballot.vote.is_none().then_some(Outcome::Back));
    assert!(Model { voters: 3, give_up }.search().unwrap_err().contains("and another the new"));
}

#[test]
fn a_voter_that_changed_its_vote_on_a_restart_would_be_found_out() {
    let give_up = |ballot: &mut Ballot| {
        ballot.vote = None;
        ballot.give_up();
    };
    assert!(Model { voters: 3, give_up }.search().is_err());
}

/// All three are ready. The first dies, and the second hears nothing from the command for a while.
#[test]
#[should_panic(expected = "two voters of three wait for the dead one")]
fn two_voters_decide_without_a_dead_third_though_one_has_given_up_by_itself() {
    let mut ready = Ballot { is_needed: true, ..Ballot::default() };
    ready.get_ready();
    let mut living = [ready; 2];
    living[0].give_up();
    living.iter_mut().for_each(Ballot::vote_to_go);
    // The command finds no majority, and lets them go.
    living.iter_mut().for_each(Ballot::give_up);
    let outcome = tally(&[None, Some(living[0]), Some(living[1])]);
    assert!(outcome.is_some(), "two voters of three wait for the dead one: {living:?}");
}
