//! Every order in which a change can go, with the real [`Ballot`] and [`tally`].
//!
//! An order that has been given may arrive at any later time, any number of times, or never. That covers the command's death.
//! A machine may give up at any time, which is what a restart and a time-out both come to, and any round may seem overdue.
//! A voter may hear any of the others. Of one whose disk was emptied, the last word is kept.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{Ballot, Outcome, tally};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    /// None until the change is opened there.
    ballot: Option<Ballot>,
    /// Its earlier ones, which may yet be heard.
    past: BTreeSet<Ballot>,
    /// It then takes no more part.
    is_emptied: bool,
}

/// For the voters' ballots, what each of some majorities would come to.
type Settled = HashMap<Vec<Option<Ballot>>, Vec<Option<Outcome>>>;

#[derive(Clone, Copy)]
struct Model {
    voters: usize,
    /// With 0 the voters only give up. What they would come to is checked all the same.
    last_round: u32,
    /// If so the voters come first, then a machine that is needed and has no vote, and then one that is not needed.
    /// If not there are only voters, all are ready, and nobody learns the outcome or loses a disk.
    has_all_steps: bool,
    has_old_answers: bool,
    give_up: fn(&mut Ballot),
    advance: fn(&mut Ballot, usize, &[Option<Ballot>], bool),
}

const WHOLE: Model = Model {
    voters: 3,
    last_round: 2,
    has_all_steps: true,
    has_old_answers: false,
    give_up: Ballot::give_up,
    advance: Ballot::advance,
};
const ROUNDS: Model = Model { last_round: 3, has_all_steps: false, has_old_answers: true, ..WHOLE };

fn ready() -> Ballot {
    Ballot { is_needed: true, is_ready: true, ..Ballot::default() }
}

impl Model {
    /// All that may be heard of the voters other than `nth`.
    fn hearings(&self, machines: &[Machine], nth: usize) -> Vec<Vec<Option<Ballot>>> {
        machines[..self.voters].iter().enumerate().fold(vec![Vec::new()], |hearings, (other, machine)| {
            let words = machine.ballot.iter().chain(&machine.past).filter(|_| other != nth);
            let words = words.copied().map(Some).chain([None]);
            words.flat_map(|word| hearings.iter().map(move |it| [it, &[word][..]].concat())).collect()
        })
    }

    fn steps(&self, machines: &[Machine], nth: usize) -> Vec<Machine> {
        let (machine, is_needed) = (&machines[nth], nth <= self.voters);
        let Some(ballot) = machine.ballot else {
            let may_open = nth < self.voters || machines[..self.voters].iter().all(|it| it.ballot.is_some());
            let ballot = Some(Ballot { is_needed, ..Ballot::default() });
            return Vec::from_iter(may_open.then_some(Machine { ballot, ..machine.clone() }));
        };
        if machine.is_emptied {
            return Vec::new();
        }
        let mut nexts = BTreeSet::new();
        let mut take = |is_possible: bool, step: &dyn Fn(&mut Ballot)| {
            let mut next = ballot;
            step(&mut next);
            nexts.extend(
                (is_possible && next != ballot && next.round <= self.last_round.max(1)).then_some(next),
            );
        };
        let mut needed = machines.iter().take(self.voters + 1);
        let all_are_ready = needed.all(|it| it.ballot.is_some_and(|it| it.is_ready));
        take(true, &self.give_up);
        take(self.has_all_steps, &|it| it.learn(tally(&self.ballots(machines))));
        take(is_needed && machines.iter().all(|it| it.ballot.is_some()), &Ballot::get_ready);
        take(all_are_ready && nth < self.voters, &Ballot::vote_to_go);
        if nth < self.voters && ballot.round > 0 && self.last_round > 0 {
            for heard in self.hearings(machines, nth) {
                [false, true]
                    .iter()
                    .for_each(|&late| take(true, &|it| (self.advance)(it, nth, &heard, late)));
            }
        }
        let is_heard_later = self.has_old_answers && ballot.round > 0;
        let past = BTreeSet::from_iter(machine.past.iter().copied().chain(is_heard_later.then_some(ballot)));
        let may_lose_its_disk = self.has_all_steps && machines.iter().all(|it| !it.is_emptied);
        (nexts.into_iter().map(|next| Machine { ballot: Some(next), past: past.clone(), is_emptied: false }))
            .chain(may_lose_its_disk.then(|| Machine { is_emptied: true, ..machine.clone() }))
            .collect()
    }

    fn ballots(&self, machines: &[Machine]) -> Vec<Option<Ballot>> {
        machines[..self.voters].iter().map(|it| it.ballot).collect()
    }

    /// What the voters come to by themselves, if they hear each other. A round is overdue only when nothing else happens.
    fn settle(&self, mut voters: Vec<Option<Ballot>>) -> Option<Outcome> {
        voters.iter_mut().flatten().for_each(self.give_up);
        let mut is_overdue = false;
        (0..4 * self.voters).find_map(|_| {
            let heard = voters.clone();
            for (nth, ballot) in voters.iter_mut().enumerate() {
                ballot.iter_mut().for_each(|it| (self.advance)(it, nth, &heard, is_overdue));
            }
            is_overdue = voters == heard;
            tally(&voters)
        })
    }

    fn check(&self, machines: &[Machine], known: &mut Settled) -> Result<(), String> {
        let (ballots, voters) = (|| machines.iter().flat_map(|it| it.ballot), self.ballots(machines));
        let without = |dead: usize| {
            let lives = |nth: usize| (nth + self.voters - dead) % self.voters >= self.voters / 2;
            self.settle(voters.iter().enumerate().map(|(nth, it)| it.filter(|_| lives(nth))).collect())
        };
        let is_awaited = ballots().any(|mut it| {
            (self.give_up)(&mut it);
            it.outcome.is_none()
        });
        let settled = known.entry(voters.clone()).or_insert_with(|| (0..self.voters).map(without).collect());
        let has =
            |outcome| tally(&voters) == Some(outcome) || ballots().any(|it| it.outcome == Some(outcome));
        let denies = |(one, other)| has(one) && (has(other) || settled.contains(&Some(other)));
        let flaw = if [(Outcome::Go, Outcome::Back), (Outcome::Back, Outcome::Go)].into_iter().any(denies) {
            "one machine runs the old generation, and another the new"
        } else if has(Outcome::Go)
            && machines.iter().any(|it| it.ballot.is_none_or(|it| it.is_needed && !it.is_ready))
        {
            "the new generation lacks a machine's disks"
        } else if is_awaited && settled.contains(&None) {
            "a machine waits for a minority of the voters"
        } else {
            return Ok(());
        };
        Err(format!("{flaw}: {machines:?}"))
    }

    /// Gives the number of states.
    fn search(&self) -> Result<usize, String> {
        let mut waiting = vec![match self.has_all_steps {
            true => vec![Machine::default(); self.voters + 2],
            false => vec![Machine { ballot: Some(ready()), ..Machine::default() }; self.voters],
        }];
        let mut seen: HashSet<_> = waiting.iter().cloned().collect();
        let mut settled = Settled::new();
        while let Some(machines) = waiting.pop() {
            self.check(&machines, &mut settled)?;
            for nth in 0..machines.len() {
                for machine in self.steps(&machines, nth) {
                    let mut next = machines.clone();
                    next[nth] = machine;
                    waiting.extend(seen.insert(next.clone()).then_some(next));
                }
            }
        }
        let comes_to = |outcome| {
            let knows = |it: &Machine| it.ballot.is_some_and(|it| it.outcome == outcome);
            seen.iter().any(|it| {
                tally(&self.ballots(it)) == outcome && (!self.has_all_steps || it.iter().all(knows))
            })
        };
        assert!(comes_to(Some(Outcome::Go)) && comes_to(Some(Outcome::Back)));
        println!("{} states", seen.len());
        Ok(seen.len())
    }
}

#[test]
fn no_crash_or_lost_disk_lets_two_generations_run_and_any_majority_ends_a_change() {
    WHOLE.search().unwrap();
}

#[test]
fn rounds_decide_once_however_old_the_answers_are() {
    ROUNDS.search().unwrap();
}

#[test]
#[ignore = "it has 5.7 million states"]
fn no_crash_or_lost_disk_lets_two_generations_run_with_five_voters_or_more_rounds() {
    Model { voters: 5, last_round: 0, ..WHOLE }.search().unwrap();
    Model { voters: 5, has_old_answers: false, ..ROUNDS }.search().unwrap();
    Model { last_round: 4, ..ROUNDS }.search().unwrap();
}

#[test]
fn a_ready_machine_that_went_back_by_itself_would_be_found_out() {
    let give_up = |ballot: &mut Ballot| {
        ballot.learn(ballot.vote.is_none().then_some(Outcome::Back));
        ballot.give_up();
    };
    assert!(Model { give_up, ..WHOLE }.search().unwrap_err().contains("and another the new"));
}

#[test]
fn a_voter_that_changed_its_vote_on_a_restart_would_be_found_out() {
    let give_up = |ballot: &mut Ballot| {
        ballot.vote = None;
        ballot.give_up();
    };
    assert!(Model { give_up, ..WHOLE }.search().unwrap_err().contains("and another the new"));
}

#[test]
fn a_leader_that_ignored_the_votes_of_earlier_rounds_would_be_found_out() {
    let advance = |ballot: &mut Ballot, nth, heard: &[Option<Ballot>], is_overdue| {
        let of_its_round =
            |it: Ballot| Ballot { later_vote: it.later_vote.filter(|vote| vote.0 == it.round), ..it };
        ballot.advance(nth, &Vec::from_iter(heard.iter().map(|it| it.map(of_its_round))), is_overdue)
    };
    assert!(Model { advance, ..ROUNDS }.search().unwrap_err().contains("and another the new"));
}

/// All three are ready. The first dies, and the second hears nothing from the command for a while.
#[test]
fn two_voters_decide_without_a_dead_third_though_one_has_given_up_by_itself() {
    let mut living = [ready(); 2];
    living[0].give_up();
    living.iter_mut().for_each(Ballot::vote_to_go);
    // The command finds no majority, and lets them go. The dead one may have voted to go.
    let voters = vec![None, Some(living[0]), Some(living[1])];
    assert_eq!((tally(&voters), WHOLE.settle(voters)), (None, Some(Outcome::Go)));
}

#[test]
fn the_ballots_of_a_release_without_rounds_are_counted_and_never_overruled() {
    let [back, go] = ["back", "go"].map(|vote| {
        let text = format!(r#"{{"is_needed": true, "is_ready": true, "vote": "{vote}", "outcome": null}}"#);
        Some(serde_json::from_str::<Ballot>(&text).unwrap())
    });
    let outcomes = [[back, back, go], [go, back, go], [None, back, go]].map(|it| WHOLE.settle(it.into()));
    assert_eq!(outcomes, [Some(Outcome::Back), Some(Outcome::Go), None]);
}
