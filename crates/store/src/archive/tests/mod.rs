pub(crate) mod buckets;
mod folders;
mod idle;
mod stores;

use std::fs;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use proptest::prelude::*;
use quayside_archive::TickLog;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{Head, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::lineage::{Lineage, StartId, WorldId};
use quayside_cluster::protocol::message::{LogEnd, Receipt};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_host::config::{Sharing, StorePlace};
use quayside_world::{Body, BodyId, Input, InputNumber, Intent, Place, Tick, Venue};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// Every bit of every intent is random, which no crowd can be worse than.
fn noisy_pages(players: u32, inputs_per_s: u32, seed: u64) -> Vec<TickLog> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut numbers = Vec::from_iter((0..players).map(|_| rng.random_range(0..200_000)));
    let mut tick_log = |tick| {
        let mut inputs = Vec::new();
        for (body, number) in (0..players).zip(&mut numbers).rev() {
            if rng.random_ratio(inputs_per_s, 30) {
                *number += 1;
                let intent: Intent = bytemuck::cast(rng.random::<[u8; 4]>());
                inputs.push(Input { body: BodyId(body), number: InputNumber(*number), intent });
            }
        }
        TickLog {
            tick_events: TickEvents { tick, ..TickEvents::default() }.into(),
            inputs: vec![inputs.into()],
        }
    };
    Tick(1).through(Tick(SEGMENT_TICKS)).map(&mut tick_log).collect()
}

fn full_checkpoint(tick: u64) -> FullCheckpoint {
    let checkpoint = Checkpoint { tick: Tick(tick), ..Checkpoint::opening(Venue::plaza()) }.into();
    FullCheckpoint {
        checkpoint,
        lots: vec![(LotId(3), vec![Body::arrive(BodyId(7), Place::default())].into())],
    }
}

fn lineage(world: u64) -> Lineage {
    Lineage::of_generation(WorldId(world), 1, StartId(world))
}

fn encode(segment: &Segment) -> Vec<u8> {
    StoredFile::segment(&Header::new(&lineage(1), "test"), Head::default(), segment).0.bytes
}

fn decode(bytes: &[u8]) -> Result<Segment, Damaged> {
    Ok(Unpacked::of(bytes)?.segment()?.2)
}

fn first_upload(seed: u64) -> Arc<Upload> {
    Upload {
        lineage: lineage(1),
        after: Head::default(),
        tick_logs: noisy_pages(1, 10, seed),
        history_checkpoint: None,
        receipt: None,
    }
    .into()
}

#[test]
fn even_random_inputs_take_at_most_six_bytes_each() {
    for inputs_per_s in [10, 20, 30] {
        let segment = Segment::of(&noisy_pages(2000, inputs_per_s, 3));
        let inputs: usize = segment.entries.iter().map(|entry| entry.inputs.len()).sum();
        let each = encode(&segment).len() as f64 / inputs as f64;
        println!("{inputs_per_s} inputs a second: {each:.2} bytes each");
        assert!(each <= 6.0);
    }
}

#[test]
fn a_flipped_bit_or_a_lost_tail_is_never_read_as_another_history() {
    let segment = Segment::of(&noisy_pages(3, 10, 4));
    let bytes = encode(&segment);
    for at in 0..bytes.len() {
        assert!(decode(&bytes[..at]).is_err());
        for bit in 0..8 {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << bit;
            assert!(decode(&flipped).ok().is_none_or(|read| read == segment));
        }
    }
}

#[test]
fn a_newer_format_is_refused_as_such_and_only_a_damaged_mark_is_rot() {
    let (folder, header) = (tempfile::tempdir().unwrap(), Header::new(&lineage(1), "tomorrow"));
    let (newer, _) = StoredFile::in_format(200, Kind::Segment, Tick(60), &header, b"whatever it holds");
    fs::create_dir(folder.path().join("segments")).unwrap();
    fs::write(folder.path().join(&newer.name), &newer.bytes).unwrap();
    let read = History::in_folder(folder.path()).unwrap().read(Kind::Segment, Tick(60), Unpacked::segment);
    let refusal = unless_lost(read).unwrap_err().to_string();
    assert!(refusal.contains("format 200, which is newer") && refusal.contains("tomorrow"), "{refusal}");

    let segment = Segment::of(&noisy_pages(3, 10, 4));
    for format in quayside_formats::Format::ALL.into_iter().skip(1) {
        let sound = StoredFile::segment_as(format, &header, Head::default(), &segment).0.bytes;
        assert_eq!(decode(&sound).unwrap(), segment);
        for mark in (0..=u8::MAX).filter(|&mark| mark != sound[3] && mark != 1) {
            assert!(decode(&[&sound[..3], &[mark], &sound[4..]].concat()).is_err_and(|it| it.is_rot()));
        }
    }
}

const RECEIPT: Receipt =
    Receipt { entry: LogEnd { term: 3, index: 900 }, starts: 2, start: StartId(5), tag: [9; 16] };

#[test]
fn a_segments_receipt_is_no_part_of_history_and_does_not_rot_unseen() {
    let segment = Segment::of(&noisy_pages(3, 10, 4));
    let bare = StoredFile::segment(&Header::new(&lineage(1), "test"), Head::default(), &segment).0;
    let bytes = bare.clone().with_receipt(Some(RECEIPT)).bytes;
    assert!(bare.says_the_same_as(&bytes) && Unpacked::of(&bytes).unwrap().receipt == Some(RECEIPT));
    // As builds read it that know of no receipts.
    assert_eq!(stored::decompress(&bytes[4..]).unwrap(), stored::decompress(&bare.bytes[4..]).unwrap());
    for (at, bit) in (bare.bytes.len()..bytes.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1 << bit;
        assert!(decode(&flipped).is_err() && decode(&bytes[..at.max(bare.bytes.len() + 1)]).is_err());
    }
}

#[test]
fn checkpoints_are_saved_while_the_store_hangs_and_outlive_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let open = || {
        let hangs = ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), hangs));
        ArchiveWorker::open(folder.path(), Uploader::new(Sharing::Shared, "test"), move |_| {
            History::over(store.clone())
        })
        .unwrap()
    };
    let mut worker = open();
    worker.work(Job::Ship(first_upload(5)));
    for tick in [30, 60] {
        assert_eq!(
            worker.work(Job::Save(full_checkpoint(tick), None)),
            Done::Saved { tick: Tick(tick), synced: true }
        );
    }
    assert_eq!(worker.work(Job::Track), Done::Shipping(Shipping::UnderWay));
    worker.work(Job::DiscardBefore(Tick(60)));

    let mut worker = open();
    assert_eq!(worker.work(Job::Load(Tick(30))), Done::Loaded(Tick(30), None));
    assert_eq!(worker.work(Job::Load(Tick(60))), Done::Loaded(Tick(60), Some(full_checkpoint(60))));
}

#[test]
fn an_archive_starts_while_the_store_is_away_and_ships_once_it_is_back() {
    let folder = tempfile::tempdir().unwrap();
    let (store, way_in) = (folder.path().join("store"), folder.path().join("store"));
    fs::write(&store, "not a folder").unwrap();
    let mut worker = ArchiveWorker::open(folder.path(), Uploader::new(Sharing::Shared, "test"), move |_| {
        History::in_folder(&way_in)
    })
    .unwrap();
    let mut ship = || {
        worker.work(Job::Ship(first_upload(6)));
        worker.shippings.recv().unwrap()
    };
    assert_eq!(ship(), Shipping::Failed);
    fs::remove_file(&store).unwrap();
    assert!(matches!(ship(), Shipping::Arrived { hole: None, .. }));
}

proptest! {
    #[test]
    fn any_inputs_come_back_as_they_went_in(ticks: Vec<Vec<(u8, u32, u32, [u8; 4])>>) {
        prop_assume!(!ticks.is_empty(), "a segment has at least one tick");
        let input = |&(shift, body, number, intent): &(u8, u32, u32, [u8; 4])| Input {
            body: BodyId(body >> (shift % 32)),
            number: InputNumber(number),
            intent: bytemuck::cast(intent),
        };
        let tick_log = |inputs: &Vec<_>| TickLog { tick_events: Arc::default(), inputs: vec![inputs.iter().map(input).collect()] };
        let segment = Segment::of(&Vec::from_iter(ticks.iter().map(tick_log)));
        prop_assert_eq!(decode(&encode(&segment)).unwrap(), segment);
    }
}
