//! What placement promises, on crowds that are stepped for real.

mod shows;
mod sizing;
mod trial;

use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Contact, Sighting, Survey};
use quayside_cluster::timeouts::{FRAME_BUDGET, HEAVIEST_LOT_TIME, LOT_TIME};
use quayside_world::scenes::{Role, Scene, quantile};
use quayside_world::{BodyId, Place};
use trial::{Figures, Trial};

use crate::{PlanInput, Planner, Sizer, Sizing};

/// The named show once everyone has joined, and its cues. The shows were made to be hard for lots of 1,500.
fn opened(name: &str) -> (Trial, impl FnMut(&mut Scene)) {
    opened_with(Sizing { largest_lot: 1_500 }, name)
}

fn opened_with(sizing: Sizing, name: &str) -> (Trial, impl FnMut(&mut Scene)) {
    opened_as(sizing, Duration::ZERO, name)
}

/// On nodes that take all of a lot's time for 1,500, so that no throng is gathered on one.
fn opened_strained(name: &str) -> (Trial, impl FnMut(&mut Scene)) {
    let (trial, cues) = opened_as(Sizing { largest_lot: 1_500 }, LOT_TIME / 1_500, name);
    assert!(peopled(&trial) > 1, "the crowd is not cut");
    (trial, cues)
}

fn opened_as(sizing: Sizing, price: Duration, name: &str) -> (Trial, impl FnMut(&mut Scene)) {
    opened_from(5, sizing, price, name)
}

fn opened_from(seed: u64, sizing: Sizing, price: Duration, name: &str) -> (Trial, impl FnMut(&mut Scene)) {
    let show = shows::all().into_iter().find(|show| show.name == name).expect("there is such a show");
    let (mut trial, mut cues) = (Trial::new(show.scene(seed), show.nodes), show.cues(seed));
    (trial.sizer, trial.price) = (Sizer::new(sizing), price);
    trial.run(shows::JOINING_S + 2, &mut cues);
    (trial, cues)
}

fn played(name: &str, seconds: u64) -> Figures {
    let (mut trial, cues) = opened(name);
    trial.run(seconds, cues)
}

fn peopled(trial: &Trial) -> usize {
    trial.lots.iter().collect::<std::collections::BTreeSet<_>>().len()
}

#[test]
fn islands_stay_whole_through_churn_for_far_fewer_handoffs_than_merges() {
    let figures = played("churn", 12);
    assert!(
        figures.per_second(figures.merges) > 500.0 && figures.wholeness.by_heir.counted / figures.ticks > 500
    );
    assert!(figures.wholeness.by_heir.share() >= Some(0.95), "{:?}", figures.wholeness);
    assert!(figures.handoffs * 2 < figures.merges as usize, "{} handoffs", figures.handoffs);
    assert!(quantile(figures.imbalances, 0.5) < 1.35);
}

#[test]
fn a_giant_island_is_cut_into_compact_pieces_of_about_one_size() {
    let (mut trial, mut cues) = opened("crush");
    trial.run(6, &mut cues);
    let figures = trial.run(2, cues);
    assert_eq!(figures.wholeness.most_pieces, 8);
    assert!(quantile(figures.imbalances, 1.0) < 1.5);
    assert!(quantile(figures.halos, 1.0) < 2.5);
}

#[test]
fn lots_of_the_usual_size_keep_islands_whole_and_share_a_giant_one_evenly() {
    for name in ["churn", "gig", "brink", "standing", "crush"] {
        let (mut trial, mut cues) = opened_with(Sizing::default(), name);
        let wholeness = trial.run(6, &mut cues).wholeness.by_contact;
        assert!(wholeness.share().is_none_or(|share| share >= 0.95), "{name}: {wholeness:?}");
        if name == "crush" {
            let figures = trial.run(2, cues);
            assert_eq!(figures.wholeness.most_pieces, 4);
            assert!(quantile(figures.imbalances, 1.0) < 1.5);
        }
    }
}

fn assert_a_standing_crowd_stays_on_its_nodes(seed: u64, sizing: Sizing) {
    let (mut trial, cues) = opened_from(seed, sizing, Duration::ZERO, "standing");
    let figures = trial.run(4, cues);
    assert!(figures.per_second(figures.merges) > 1_000.0);
    assert!(figures.per_second(figures.handoffs as u64) < 2_500.0, "{} are handed over", figures.handoffs);
}

#[test]
fn a_thick_crowd_whose_islands_flicker_is_not_passed_to_and_fro() {
    assert_a_standing_crowd_stays_on_its_nodes(5, Sizing::default());
}

/// An open bug: see `journal/bugs/bug-y9-dear-islands-were-cut.md`.
#[test]
#[should_panic(expected = "are handed over")]
fn no_thick_crowd_whose_islands_flicker_is_passed_to_and_fro() {
    (1..=7).for_each(|seed| assert_a_standing_crowd_stays_on_its_nodes(seed, Sizing::default()));
}

#[test]
fn a_thick_crowd_is_not_passed_to_and_fro_between_lots_of_1500() {
    assert_a_standing_crowd_stays_on_its_nodes(5, Sizing { largest_lot: 1_500 });
}

#[test]
fn a_full_pit_that_waits_shoulder_to_shoulder_is_not_chained_into_great_lots() {
    let (mut trial, cues) = opened_with(Sizing::default(), "waiting");
    let figures = trial.run(4, cues);
    assert!(figures.wholeness.by_heir.counted / figures.ticks > 1_000, "few islands have formed");
    assert!(figures.per_second(figures.handoffs as u64) < 6_000.0, "{} are handed over", figures.handoffs);
    assert!(quantile(figures.imbalances, 1.0) < 1.7);
}

#[test]
fn lots_that_have_lost_their_nodes_are_emptied_and_filled_again() {
    let (mut trial, mut cues) = opened("pier");
    for nodes in [3, 1, 16] {
        trial.nodes = nodes;
        trial.run(1, &mut cues);
        assert_eq!(peopled(&trial), nodes.min(8));
        assert!(trial.lots.iter().all(|lot| lot.index() < nodes));
    }
}

#[test]
fn lots_of_the_usual_size_that_have_lost_their_nodes_are_emptied_and_filled_again_over_several_plans() {
    let (mut trial, mut cues) = opened_with(Sizing::default(), "pier");
    for nodes in [3, 1, 16] {
        trial.nodes = nodes;
        let figures = trial.run(1, &mut cues);
        assert!(nodes < 16 || (figures.handoffs > 4_400 && figures.most_handoffs < 4_100), "{figures:?}");
        assert_eq!(peopled(&trial), nodes.min(4));
        assert!(trial.lots.iter().all(|lot| lot.index() < nodes));
    }
}

#[test]
fn a_director_that_takes_over_moves_only_part_of_the_crowd() {
    let (mut trial, cues) = opened("pier");
    trial.planner = Planner::default();
    let handoffs = trial.run(1, cues).handoffs;
    assert!(handoffs < trial.lots.len() / 3, "{handoffs}");
}

/// A cut island that fits its budget for one tick in twenty counts for more than all the small ones together.
#[test]
fn a_pit_whose_size_flickers_about_the_budget_is_whole_whenever_it_fits() {
    let wholeness = played("brink", 36).wholeness.by_contact;
    assert!(wholeness.share() >= Some(0.95), "{wholeness:?}");
}

#[test]
fn a_pit_whose_size_flickers_about_the_budget_is_whole_whenever_it_fits_in_a_crowd_that_is_cut() {
    let (mut trial, cues) = opened_strained("brink");
    let wholeness = trial.run(36, cues).wholeness.by_contact;
    assert!(wholeness.share() >= Some(0.95), "{wholeness:?}");
}

/// An island that has lasted a second has strangers in it, whom no plan can have foreseen.
#[test]
fn all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd() {
    let wholeness = played("brink", 36).wholeness;
    assert!(wholeness.by_contact.share() >= Some(0.95), "{wholeness:?}");
    let whole = wholeness.by_heir.share();
    assert!(whole >= Some(0.95), "islands were split by those who had just touched them: {whole:?}");
}

/// An open bug: see `journal/bugs/bug-islands-in-a-thick-crowd.md`.
#[test]
#[should_panic(expected = "islands were split by those who had just touched them")]
fn all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd_that_no_node_could_step() {
    let wholeness = played("idle", 10).wholeness;
    assert!(wholeness.by_contact.share() >= Some(0.95), "{wholeness:?}");
    let whole = wholeness.by_heir.share();
    assert!(whole >= Some(0.95), "islands were split by those who had just touched them: {whole:?}");
}

#[test]
fn most_of_the_lasting_islands_are_on_one_node_in_a_thick_crowd_that_no_node_could_step() {
    let wholeness = played("idle", 10).wholeness;
    assert!(wholeness.by_heir.share() >= Some(0.8), "{wholeness:?}");
}

#[test]
fn a_throng_stays_in_its_lot_and_whoever_lands_in_it_is_given_to_that_lot() {
    let (mut trial, mut cues) = opened_with(Sizing::default(), "gig");
    let figures = trial.run(20, &mut cues);
    assert!(figures.wholeness.by_heir.share() >= Some(0.95), "{:?}", figures.wholeness);
    assert!(figures.most_handoffs < 1_000, "{} handoffs in a tick", figures.most_handoffs);

    let (mut trial, mut cues) = opened_with(Sizing::default(), "gig");
    trial.run(6, &mut cues);
    let figures = trial.run(4, |scene| {
        cues(scene);
        let [east, north] = [scene.tick.0 % 13, scene.tick.0 % 7].map(|metres| metres as f64);
        scene.join(Place::from_metres(94.0 + east, 11.0 + north), Role::default());
    });
    assert!(figures.wholeness.by_heir.share() >= Some(0.95), "with newcomers: {:?}", figures.wholeness);
}

#[test]
fn a_throng_that_is_too_much_for_its_node_is_shared_out() {
    let (mut trial, mut cues) = opened_with(Sizing::default(), "gig");
    assert!(quantile(trial.run(1, &mut cues).imbalances, 0.5) > 3.5);
    trial.price = LOT_TIME / 1_500;
    trial.run(1, &mut cues);
    assert!(quantile(trial.run(1, cues).imbalances, 0.5) < 3.0);
}

/// Those who run are twice as dear as those who stand, and dearer still where the two crowds meet.
#[test]
fn crowds_that_run_at_each_other_are_cut_before_a_frame_is_missed_and_their_islands_stay_whole() {
    let (mut trial, cues) = opened_with(Sizing::default(), "tides");
    (trial.price, trial.pair_price) = (Duration::from_nanos(1_500), Duration::from_nanos(300));
    let figures = trial.run(12, cues);
    let (lots, heaviest) =
        (figures.sizes.iter().map(|it| it.0).max(), figures.sizes.iter().map(|it| it.1).max());
    assert!((Some(6)..=Some(8)).contains(&lots) && heaviest < Some(FRAME_BUDGET), "{lots:?}, {heaviest:?}");
    assert!(figures.wholeness.by_heir.share() >= Some(0.95), "{:?}", figures.wholeness);
}

/// The named show, judged as `quayside check` judges a crowd of 12,000, on nodes that are half as slow again as rented machines.
fn played_dearly(name: &str, workers: u8, seconds: u64) -> Figures {
    let show = shows::all().into_iter().find(|show| show.name == name).expect("there is such a show");
    let (mut trial, mut cues) = (Trial::new(show.scene(5), show.nodes), show.cues(5));
    (trial.price, trial.pair_price) = (Duration::from_nanos(2_250), Duration::from_nanos(450));
    (trial.workers, trial.least_fit) = (workers, 3_000);
    trial.run(shows::JOINING_S + 2, &mut cues);
    trial.run(seconds, cues)
}

#[test]
fn islands_of_up_to_3000_dear_bodies_are_whole_and_no_worker_misses_a_frame() {
    for name in ["tides", "brink", "idle"] {
        let figures = played_dearly(name, 3, 18);
        assert!(figures.wholeness.by_heir.share() >= Some(0.95), "{name}: {:?}", figures.wholeness);
        let heaviest = figures.sizes.iter().map(|it| it.1).max().unwrap_or_default();
        assert!(name != "tides" || heaviest > FRAME_BUDGET * 3 / 2, "one worker would have done");
        assert!(heaviest < 3 * HEAVIEST_LOT_TIME, "{name}: {heaviest:?}");
    }
}

/// An open bug: see `journal/bugs/bug-y9-dear-islands-were-cut.md`.
#[test]
#[should_panic(expected = "islands were cut for their time")]
fn islands_of_up_to_3000_dear_bodies_are_whole_on_nodes_with_one_worker() {
    let whole = played_dearly("tides", 1, 18).wholeness.by_heir.share();
    assert!(whole >= Some(0.7), "{whole:?}");
    assert!(whole >= Some(0.95), "islands were cut for their time: {whole:?}");
}

#[test]
fn a_lot_whose_owner_has_no_time_for_its_other_workers_is_cut_within_a_second() {
    let (mut trial, mut cues) = opened_with(Sizing::default(), "gig");
    (trial.price, trial.workers) = (LOT_TIME / 1_000, 3);
    assert!(trial.run(2, &mut cues).sizes.iter().all(|it| it.1 > FRAME_BUDGET));
    trial.workers = 1;
    trial.run(1, &mut cues);
    let heaviest = trial.run(2, cues).sizes.iter().map(|it| it.1).max();
    assert!(heaviest < Some(FRAME_BUDGET), "{heaviest:?}");
}

/// The guard is waived for the 2 s that a fault may take, and no longer.
#[test]
fn islands_are_whole_as_soon_as_a_fault_is_over() {
    assert_whole_after_two_seconds_without_plans(opened("gig"));
}

#[test]
fn islands_in_a_crowd_that_is_cut_are_whole_as_soon_as_a_fault_is_over() {
    assert_whole_after_two_seconds_without_plans(opened_strained("gig"));
}

/// An open bug: see `journal/bugs/bug-94-islands-split-after-a-fault.md`.
#[test]
#[should_panic(expected = "islands were left split")]
fn islands_in_any_crowd_that_is_cut_are_whole_as_soon_as_a_fault_is_over() {
    for seed in 1..=7 {
        let sizing = Sizing { largest_lot: 1_500 };
        assert_whole_after_two_seconds_without_plans(opened_from(seed, sizing, LOT_TIME / 1_500, "gig"));
    }
}

fn assert_whole_after_two_seconds_without_plans((mut trial, mut cues): (Trial, impl FnMut(&mut Scene))) {
    let whole = trial.run(5, &mut cues).wholeness.by_contact.share();
    assert!(whole >= Some(0.95), "{whole:?} with no fault");
    trial.is_held_up = true;
    trial.run(2, &mut cues);
    trial.is_held_up = false;
    let whole = trial.run(1, cues).wholeness.by_contact.share();
    assert!(whole >= Some(0.95), "islands were left split: {whole:?}");
}

#[test]
fn islands_are_whole_two_seconds_after_a_fault_that_holds_up_plans_for_one() {
    assert_whole_a_second_after_one_without_plans(opened("gig"));
}

#[test]
fn islands_in_a_crowd_that_is_cut_are_whole_two_seconds_after_a_fault_that_holds_up_plans() {
    assert_whole_a_second_after_one_without_plans(opened_strained("gig"));
}

fn assert_whole_a_second_after_one_without_plans((mut trial, mut cues): (Trial, impl FnMut(&mut Scene))) {
    let whole = trial.run(5, &mut cues).wholeness.by_contact.share();
    assert!(whole >= Some(0.95), "{whole:?} with no fault");
    trial.is_held_up = true;
    trial.run(1, &mut cues);
    trial.is_held_up = false;
    trial.run(1, &mut cues);
    let whole = trial.run(1, cues).wholeness.by_contact.share();
    assert!(whole >= Some(0.95), "islands were left split: {whole:?}");
}

/// Every placement steps to the same bits. But a cut may run where bodies collide hardest.
#[test]
fn bodies_overlap_no_more_along_cuts_than_elsewhere() {
    for seed in 1..=3 {
        let (mut trial, cues) = opened_from(seed, Sizing::default(), Duration::ZERO, "club");
        let [within, across] = trial.run(24, cues).overlaps;
        assert!(across.len() > 100, "only {} pairs overlapped across a cut", across.len());
        let [within, across] = [within, across].map(|it| quantile(it.into_iter().map(f64::from), 0.99));
        assert!(across <= within + 0.01, "{across} m along cuts, against {within}");
    }
}

#[test]
fn a_survey_that_makes_no_sense_does_not_stop_the_planner() {
    let sighting =
        |id| Sighting { body: BodyId(id), steps: [u16::MAX; 2], island: id, velocity: [i16::MIN; 2] };
    let survey = Survey {
        lot: LotId(999),
        origin: Place { x: i32::MAX - 9, y: i32::MIN },
        step: u16::MAX,
        sightings: [1, 1, 77].map(sighting).into_iter().collect(),
        contacts: vec![Contact { ours: 50, theirs: BodyId(3) }].into(),
        ..Survey::default()
    };
    let plan = Planner::default().plan(PlanInput { surveys: vec![survey], lots: 2, ..PlanInput::default() });
    assert!(plan.handoffs.iter().all(|handoff| handoff.taker.index() < 2));
    assert_eq!(Planner::default().plan(PlanInput::default()).handoffs, []);
}
