use std::fs;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use proptest::prelude::*;
use quayside_cluster::archive::{Page, SEGMENT_TICKS, Snapshot};
use quayside_cluster::control::{LotId, Orders};
use quayside_cluster::finality::Checkpoint;
use quayside_world::{Body, BodyId, Input, InputNumber, Intent, Place, Tick, Venue};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// Every bit of every intent is random, which no crowd can be worse than.
fn noisy_pages(players: u32, inputs_per_s: u32, seed: u64) -> Vec<Page> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut numbers = Vec::from_iter((0..players).map(|_| rng.random_range(0..200_000)));
    let mut page = |tick| {
        let mut inputs = Vec::new();
        for (body, number) in (0..players).zip(&mut numbers).rev() {
            if rng.random_ratio(inputs_per_s, 30) {
                *number += 1;
                let intent: Intent = bytemuck::cast(rng.random::<[u8; 4]>());
                inputs.push(Input { body: BodyId(body), number: InputNumber(*number), intent });
            }
        }
        Page { orders: Orders { tick, ..Orders::default() }.into(), inputs: vec![inputs.into()] }
    };
    Tick(1).through(Tick(SEGMENT_TICKS)).map(&mut page).collect()
}

fn snapshot(tick: u64) -> Snapshot {
    let checkpoint = Checkpoint { tick: Tick(tick), ..Checkpoint::opening(Venue::plaza()) }.into();
    Snapshot { checkpoint, lots: vec![(LotId(3), vec![Body::arrive(BodyId(7), Place::default())].into())] }
}

fn assert_keeps_history(history: &History) {
    let segment = Segment::of(&noisy_pages(50, 10, 1));
    for _ in 0..2 {
        history.put_segment(&segment).unwrap();
        history.put_checkpoint(&snapshot(300)).unwrap();
    }
    let another_world = history.put_segment(&Segment::of(&noisy_pages(50, 10, 2)));
    assert!(matches!(another_world, Err(HistoryError::Foreign(_))));
    assert_eq!(history.segments().unwrap(), [(Tick(SEGMENT_TICKS), segment.encode().len() as u64)]);
    assert_eq!(history.segment(Tick(17)).unwrap(), segment);
    assert_eq!(history.checkpoint(history.checkpoints().unwrap()[0].0).unwrap(), snapshot(300));
}

#[test]
fn a_folder_keeps_history_and_never_lets_another_world_overwrite_it() {
    assert_keeps_history(&History::in_folder(tempfile::tempdir().unwrap().path()).unwrap());
}

#[test]
#[ignore = "needs an S3 server: tools/test-s3 starts one, and ./test runs that"]
fn s3_keeps_history_and_never_lets_another_world_overwrite_it() {
    assert_keeps_history(&History::in_s3(&format!("s3://quayside/test-{}", std::process::id())).unwrap());
}

#[test]
fn even_random_inputs_take_at_most_six_bytes_each() {
    for inputs_per_s in [10, 20, 30] {
        let segment = Segment::of(&noisy_pages(2000, inputs_per_s, 3));
        let inputs: usize = segment.entries.iter().map(|entry| entry.inputs.len()).sum();
        let each = segment.encode().len() as f64 / inputs as f64;
        println!("{inputs_per_s} inputs a second: {each:.2} bytes each");
        assert!(each <= 6.0);
    }
}

#[test]
fn a_flipped_bit_or_a_lost_tail_is_never_read_as_another_history() {
    let segment = Segment::of(&noisy_pages(3, 10, 4));
    let bytes = segment.encode();
    for at in 0..bytes.len() {
        assert!(Segment::decode(&bytes[..at]).is_err());
        for bit in 0..8 {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << bit;
            assert!(Segment::decode(&flipped).ok().is_none_or(|read| read == segment));
        }
    }
}

#[test]
fn checkpoints_are_saved_while_the_store_hangs_and_outlive_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let open = || {
        let hangs = ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), hangs));
        Keeper::open(folder.path(), move || History::over(store.clone())).unwrap()
    };
    let mut keeper = open();
    keeper.work(Job::Ship(Parcel { pages: noisy_pages(1, 10, 5), landmark: None }.into()));
    for tick in [30, 60] {
        assert_eq!(keeper.work(Job::Save(snapshot(tick))), Done::Saved { tick: Tick(tick), synced: true });
    }
    assert_eq!(keeper.work(Job::Track), Done::Shipping(Shipping::UnderWay));
    keeper.work(Job::DiscardBefore(Tick(60)));

    let mut keeper = open();
    assert_eq!(keeper.work(Job::Load(Tick(30))), Done::Loaded(Tick(30), None));
    assert_eq!(keeper.work(Job::Load(Tick(60))), Done::Loaded(Tick(60), Some(snapshot(60))));
}

#[test]
fn an_archive_starts_while_the_store_is_away_and_ships_once_it_is_back() {
    let folder = tempfile::tempdir().unwrap();
    let (store, way_in) = (folder.path().join("store"), folder.path().join("store"));
    fs::write(&store, "not a folder").unwrap();
    let mut keeper = Keeper::open(folder.path(), move || History::in_folder(&way_in)).unwrap();
    let mut ship = || {
        keeper.work(Job::Ship(Parcel { pages: noisy_pages(1, 10, 6), landmark: None }.into()));
        keeper.receipts.recv().unwrap()
    };
    assert_eq!(ship(), Shipping::Failed);
    fs::remove_file(&store).unwrap();
    assert_eq!(ship(), Shipping::Arrived);
}

proptest! {
    #[test]
    fn any_inputs_come_back_as_they_went_in(ticks: Vec<Vec<(u8, u32, u32, [u8; 4])>>) {
        let input = |&(shift, body, number, intent): &(u8, u32, u32, [u8; 4])| Input {
            body: BodyId(body >> (shift % 32)),
            number: InputNumber(number),
            intent: bytemuck::cast(intent),
        };
        let page = |inputs: &Vec<_>| Page { orders: Arc::default(), inputs: vec![inputs.iter().map(input).collect()] };
        let segment = Segment::of(&Vec::from_iter(ticks.iter().map(page)));
        prop_assert_eq!(Segment::decode(&segment.encode()).unwrap(), segment);
    }
}
