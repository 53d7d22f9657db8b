//! One group's real consensus, with an adversary for a scheduler, and judged after every step.
//!
//! The storms keep one time for all, and hold a message for a second at most. Here nothing happens unless the
//! adversary lets it. No more than a minority have old disks at once.
//!
//! `LOG_SEEDS=0..1000000` runs other seeds, and `LOG_TRACE=1` tells a seed's story.

macro_rules! trace {
    ($game:expr, $($what:tt)*) => {
        if $game.traced {
            eprintln!($($what)*);
        }
    };
}

mod game;
mod scenes;
mod scramble;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use game::Game;

use super::for_each_seed;

fn search(seeds: u64, replicas: usize, plot: fn(&mut Game)) {
    search_with(false, seeds, replicas, plot);
}

/// For a plot in which one of five is given up. By default that must come to nothing.
fn search_with_either_setting(seeds: u64, plot: fn(&mut Game)) {
    [true, false].into_iter().for_each(|setting| search_with(setting, seeds, 5, plot));
}

/// Goes on after a failure, as the rarer kinds would otherwise hide behind the commonest.
fn search_with(disks_never_roll_back: bool, seeds: u64, replicas: usize, plot: fn(&mut Game)) {
    let tally = std::cell::RefCell::new((BTreeMap::<String, Vec<u64>>::new(), [0; 3]));
    for_each_seed(seeds, |seed| {
        let mut game = Game::new(seed, replicas, disks_never_roll_back);
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            game.must_go_on(2, |_| true, "at its first start");
            trace!(game, "the adversary takes over");
            plot(&mut game);
            game.end();
        }));
        let (failures, [starts, leaders, commits]) = &mut *tally.borrow_mut();
        *starts += game.nodes.iter().map(|node| node.life as usize).sum::<usize>();
        (*leaders, *commits) = (*leaders + game.leaders.len(), *commits + game.committed.len());
        if let Err(panic) = outcome {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            failures.entry(text.replace(char::is_numeric, "")).or_default().push(seed);
        }
    });
    let (failures, [starts, leaders, commits]) = tally.into_inner();
    println!("{starts} starts, {leaders} leaders, {commits} entries committed");
    for (what, seeds) in &failures {
        println!("{} times, {what}: seeds {:?}", seeds.len(), &seeds[..seeds.len().min(12)]);
    }
    assert!(failures.is_empty());
}

#[test]
fn a_group_of_three_withstands_the_adversary() {
    search(5000, 3, Game::scramble);
}

#[test]
fn a_group_of_three_withstands_the_adversary_and_any_evictions() {
    search(5000, 3, |game| {
        game.evicts = true;
        game.scramble();
    });
}

#[test]
fn a_group_of_five_withstands_the_adversary() {
    search(5000, 5, Game::scramble);
}

#[test]
fn a_group_of_five_withstands_the_adversary_though_one_is_given_up_at_any_time() {
    search_with_either_setting(1000, |game| {
        game.given_up = Some(game.rng.usize(..5));
        game.scramble();
    });
}

#[test]
fn four_of_five_withstand_power_cuts_that_their_leader_outlives() {
    search_with_either_setting(1000, Game::stage_power_cuts);
}

#[test]
fn a_group_of_three_withstands_any_run_of_scenes() {
    search(10_000, 3, Game::stage_scenes);
}

#[test]
fn a_group_of_five_withstands_any_run_of_scenes() {
    search(10_000, 5, Game::stage_scenes);
}

/// The leader is not heard, and one follower hears nothing. With no jitter the other three campaigned in step with that one.
#[test]
fn elections_do_not_repeat_in_step_for_ever() {
    for seed in [5_047_253, 5_047_254] {
        let mut game = Game::new(seed, 5, false);
        game.must_go_on(2, |_| true, "at its first start");
        game.stage_scenes();
        game.end();
    }
}
