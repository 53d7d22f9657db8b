//! Every processor writes a list as the plain packer does, and those are read as its views.

use fastrand::Rng;
use fearless_simd::Level;
use quayside_world::BodyId;

use super::columns::ColumnPacker;
use super::list::{MOST_VIEWS, Reference, Views, unpack};
use crate::{Record, View};

/// Scalar code, and every set of vector instructions that this CPU has.
fn levels() -> Vec<Level> {
    let best = Level::new();
    let levels = [
        Some(Level::fallback()),
        Some(best),
        #[cfg(target_arch = "x86_64")]
        best.as_sse2().map(Level::Sse2),
        #[cfg(target_arch = "x86_64")]
        best.as_sse4_2().map(Level::Sse4_2),
        #[cfg(target_arch = "x86_64")]
        best.as_avx2().map(Level::Avx2),
    ];
    levels.into_iter().flatten().collect()
}

/// Their fields are of any width. A body may be there twice.
fn any_views(random: &mut Rng, least: u32, stride: u32, bodies: u32) -> Vec<View> {
    let ends = [23, 23, 13, 9, 9].map(|most| 1u32 << random.u32(..most));
    Vec::from_iter((0..random.usize(..=MOST_VIEWS)).map(|_| {
        let [x, y, z, facing, pose] = ends.map(|end| random.u32(..end));
        let body = BodyId(least + random.u32(..bodies) * stride);
        View { body, x, y, z: z as u16, facing: facing as u8, pose: pose as u8 }
    }))
}

#[test]
fn every_level_packs_the_same_bytes_and_they_are_read_as_the_same_views() {
    let mut packers = Vec::from_iter(levels().into_iter().map(|level| (level, ColumnPacker::default())));
    let mut stayers = 0;
    for seed in 0..10_000 {
        let (mut random, mut base) = (Rng::with_seed(seed), Views::new());
        let stride = random.choice([1, 6, 512, 4_096, 4_097, 6 * 1_024, 2_000_001]).unwrap();
        let bodies = 40 << random.u32(..6);
        let least = if seed % 7 == 0 { u32::MAX - (bodies - 1) * stride } else { random.u32(..99) };
        packers.iter_mut().for_each(|(_, packer)| packer.forget_base());
        for _ in 0..5 {
            let (has_base, is_coarse) =
                random.choice([(true, false), (true, false), (false, false), (false, true)]).unwrap();
            let mut views = any_views(&mut random, least, stride, bodies);
            let mut records = Vec::from_iter(views.iter().copied().map(Record::new));
            // Sizes and the cluster's notes must not get into a list.
            records.iter_mut().for_each(|record| random.fill(&mut record.0[13..]));
            if is_coarse {
                views.iter_mut().for_each(|view| *view = view.coarse());
            }
            let [x, y] = [0; 2].map(|_| random.u32(..1 << 22) >> random.u32(..22));
            let lead = View { x, y, facing: random.u8(..), ..View::default() };
            let packed = Vec::from_iter(
                packers
                    .iter_mut()
                    .map(|(level, it)| it.pack(*level, &records, lead, has_base, is_coarse).to_vec()),
            );
            assert!(packed.iter().all(|bytes| *bytes == packed[0]), "seed {seed}");

            let (reference, mut read) =
                (Reference { lead, base: if has_base { &base } else { &[] }, is_coarse }, Views::new());
            assert_eq!(packed[0], super::plain_packer::pack(&views, reference), "seed {seed}");
            unpack(&packed[0], views.len(), reference, &mut read);
            if has_base {
                stayers += views.iter().filter(|new| base.iter().any(|old| old.body == new.body)).count();
                base = read.clone();
                packers.iter_mut().for_each(|(_, packer)| packer.keep_as_base());
            }
            read.sort_unstable();
            views.sort_unstable();
            assert_eq!(read[..], views, "seed {seed}");
        }
    }
    assert!(stayers > 10_000, "only {stayers} views were changes");
}

#[test]
fn any_bytes_are_read_as_so_many_views() {
    let mut random = Rng::with_seed(1);
    for _ in 0..20_000 {
        let (base, ones) = (any_views(&mut random, 0, 1, 99), random.choice([0, 0, 0xf7, 0xff]).unwrap());
        let bytes = Vec::from_iter((0..random.usize(..300)).map(|_| random.u8(..) | ones));
        let (count, mut read) = (random.usize(..=MOST_VIEWS), Views::new());
        unpack(
            &bytes,
            count,
            Reference { lead: View::default(), base: &base, is_coarse: random.bool() },
            &mut read,
        );
        assert_eq!(read.len(), count);
    }
}
