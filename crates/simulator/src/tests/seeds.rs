//! Whole shows from seeds. `hunt <seed>` tells the story of any that fails.

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_log::MOST_UNKEPT_TICKS;
use rayon::prelude::*;

use crate::{FEATURES, FIRST_HARSH_SEED, Fault, Feature, Harm, Script, Summary, Victim, play};

/// Every seed that has ever failed. The faults that a seed draws change with the simulator, and what they hit
/// changes with the system, so each bug that one of these found also has a test of its own beside its fix.
const ONCE_FAILED: &[u64] = &[
    121, 144, 259, 287, 387, 394, 450, 557, 588, 605, 654, 658, 815, 837, 839, 1011, 1018, 1038, 1124, 1229,
    1697, 1727, 2305, 17793, 20306, 31488, 46787, 48984, 49467, 54727, 57027, 79494, 84187, 92695, 97686,
    1000984, 2001751,
];
const ONCE_FAILED_MIXED: &[u64] = &[2000092, 2000160, 2000404, 2001253, 2001718, 2003541, 3000000];

fn keep_their_promises(scripts: impl Iterator<Item = Script> + Send) -> Vec<Summary> {
    let play = |script: Script| play(&script).map_err(|breach| format!("seed {}: {breach}", script.seed));
    let outcomes: Vec<_> = scripts.par_bridge().map(play).collect();
    let breaches: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    assert!(breaches.is_empty(), "{breaches:#?}");
    outcomes.into_iter().flatten().collect()
}

#[test]
fn a_thousand_shows_keep_every_promise() {
    let shows = keep_their_promises((0..1000).map(Script::from_seed));
    let most =
        |arose: fn(&Summary) -> bool| shows.iter().filter(|show| arose(show)).count() > shows.len() / 2;
    assert!(most(|show| show.handoffs > 20 && show.most_lots > 1), "the crowds were not cut");
    assert!(most(|show| show.faults > 0 && show.accepted > 500), "the faults did not strike under load");
    assert!(most(|show| show.final_views > 1000
        && show.slices > 100
        && show.exact_states > 0
        && show.leaves > 0));
    assert!(most(|show| show.rolled_back > 100), "hardly a late input was looked for in a frame");
    assert!(shows.iter().any(|show| show.schedule_restarts > 0));
    assert!(shows.iter().filter(|show| show.most_dormant > 0).count() > 30, "hardly a spare was dormant");
}

#[test]
fn the_shows_that_sieges_and_dormant_spares_took_the_place_of_keep_them_too() {
    let as_drawn = |seed| {
        let script = Script::with_profile(Script::from_seed(seed).profile, seed);
        Script { nodes: script.nodes % 40, ..script }
    };
    keep_their_promises((0..1000).filter(|seed| seed % 23 == 8 || seed % 50 == 46).map(as_drawn));
}

#[test]
fn shows_with_slow_ticks_hung_nodes_and_long_waits_keep_every_promise() {
    let shows = keep_their_promises((FIRST_HARSH_SEED..).take(100).map(Script::from_seed));
    assert!(shows.iter().filter(|show| show.longest_standstill.as_secs() > 20).count() >= 20);
}

#[test]
fn shows_that_mix_features_keep_every_promise() {
    let first_with = |wanted: Feature| {
        (0..).filter(move |&seed| Feature::drawn_by(seed).iter().any(|it| it.name == wanted.name)).take(2)
    };
    let seeds = BTreeSet::from_iter(FEATURES.into_iter().flat_map(first_with));
    keep_their_promises(seeds.into_iter().chain(ONCE_FAILED_MIXED.iter().copied()).map(Script::mixed));
}

#[test]
fn a_body_that_is_taken_out_around_a_change_is_gone() {
    keep_their_promises([2005706, 2011901, 2013017].into_iter().map(Script::mixed));
}

#[test]
fn an_answer_is_remembered_through_a_change_and_a_stewards_calls() {
    keep_their_promises([2007874].into_iter().map(Script::mixed));
}

#[test]
fn a_drain_that_outlasts_a_calm_show_loses_no_input() {
    keep_their_promises([2014810].into_iter().map(Script::mixed));
}

#[test]
fn the_doors_open_again_though_there_are_as_many_lots_as_nodes() {
    keep_their_promises([2011217, 2012567, 2012945].into_iter().map(Script::mixed));
}

/// The last of those seeds showed this on some deals.
#[test]
fn everyone_plays_again_soon_though_a_lot_and_all_directors_die_long_after_the_last_checkpoint() {
    let ms = Duration::from_millis;
    let faults = vec![
        Fault::plain(ms(3_000), Harm::Full, Victim::MostArchives, ms(27_000)),
        Fault::plain(ms(29_000), Harm::Kill, Victim::WholeLot, ms(450)),
        Fault::plain(ms(29_500), Harm::Kill, Victim::AllDirectors, ms(450)),
    ];
    for seed in 0..4 {
        keep_their_promises([Script { faults: faults.clone(), seed, ..Script::mixed(2012945) }].into_iter());
    }
}

#[test]
fn everyone_plays_again_soon_after_a_long_stall_on_a_lossy_network() {
    keep_their_promises([2006124].into_iter().map(Script::mixed));
}

/// Two directors of three are gone for good, and the inner network has 7 to 8 ms of jitter.
#[test]
fn everyone_plays_again_soon_after_a_long_stall_that_has_left_one_director() {
    keep_their_promises([4100016].into_iter().map(Script::from_seed));
}

/// Four of its seven sim nodes are gone for good.
#[test]
fn the_doors_open_again_after_a_long_stall_in_which_most_sim_nodes_were_lost() {
    keep_their_promises([4101592, 4102072].into_iter().map(Script::from_seed));
}

/// Schisms were added later, and are drawn last. So was the cut that keeps a long wait from ending early.
fn as_it_failed(seed: u64) -> Script {
    let mut script = Script::from_seed(seed);
    script.faults.retain(|fault| fault.harm != Harm::Schism);
    script
        .faults
        .retain(|fault| !(matches!(fault.harm, Harm::Cut { .. }) && fault.lasts == Duration::from_secs(26)));
    script
}

#[test]
fn seeds_that_once_failed_no_longer_do() {
    // Some failed in deep replays, which a short wait for a checkpoint would cut off. Those are played both ways.
    let drawn = || ONCE_FAILED.iter().copied().map(as_it_failed);
    let shortened = drawn().filter(|script| script.most_unkept_ticks < MOST_UNKEPT_TICKS);
    let deep = shortened.map(|script| Script { most_unkept_ticks: MOST_UNKEPT_TICKS, ..script });
    keep_their_promises(drawn().chain(deep));
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in 2000..2010 {
        assert_eq!(play(&Script::from_seed(seed)), play(&Script::from_seed(seed)), "seed {seed}");
    }
}
