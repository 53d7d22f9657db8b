//! Whatever views a frame is written with, it is read with: on any processor, and through any line.

use fastrand::Rng;
use fearless_simd::Level;
use quayside_world::{BodyId, Digest, InputNumber, Tick};

use super::bits::BitReader;
use super::list::{List, MOST_VIEWS, Source, Span};
use super::packer::{Base, Job, Packer};
use super::unpacker::unpack;
use super::{FAR_EVERY, FrameReader, FrameReceipt, FrameWriter, History, Tier};
use crate::{Down, MAX_DATAGRAM, Record, Seat, Size, View, envelopes};

const OWN: Tier = Tier::Own { last_input: InputNumber(u32::MAX) };
const FINAL: Tier = Tier::Final { digest: Digest(7) };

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

/// Numbers, places and changes of every spread, from a heap on one spot to the corners of the largest venue. A body may be
/// there twice.
fn crowd(random: &mut Rng, from: &[View]) -> Vec<View> {
    let [ids, across, up, moves, turns, poses] =
        [32, 22, 12, 13, 8, 8].map(|bits| ((1u64 << random.u32(..=bits)) - 1) as u32);
    let (leaves, rests) = (random.choice([0, 1, 5, 16]).unwrap(), random.choice([0, 8, 14, 16]).unwrap());
    let mut views = Vec::from_iter(from.iter().copied().filter(|_| random.u8(..16) >= leaves));
    for view in &mut views {
        if random.u8(..16) >= rests {
            (view.x, view.y) = (view.x ^ random.u32(..=moves), view.y ^ random.u32(..=moves));
            (view.z, view.facing) =
                (view.z ^ random.u32(..=up) as u16, view.facing ^ random.u32(..=turns) as u8);
            view.pose ^= random.u32(..=poses) as u8;
        }
    }
    for _ in views.len()..random.usize(1..=MOST_VIEWS) {
        let [body, x, y, z, facing, pose] =
            [ids, across, across, up, turns, poses].map(|most| random.u32(..=most));
        views.push(View { body: BodyId(body), x, y, z: z as u16, facing: facing as u8, pose: pose as u8 });
    }
    random.shuffle(&mut views);
    views
}

fn sorted(views: impl IntoIterator<Item = View>) -> Vec<View> {
    let mut views = Vec::from_iter(views);
    views.sort_unstable();
    views
}

#[test]
fn every_processor_packs_the_same_bytes_and_they_are_read_as_the_same_views() {
    let (mut packer, mut based) = (Packer::default(), 0);
    for seed in 0..4_000 {
        let (mut random, mut sent, mut last, mut read) =
            (Rng::with_seed(seed), Vec::new(), List::default(), List::default());
        let is_coarse = seed % 3 == 0;
        for _ in 0..6 {
            sent = crowd(&mut random, &sent);
            let mut records = Vec::from_iter(sent.iter().copied().map(Record::new));
            // The cluster's notes must not get into a list.
            records.iter_mut().for_each(|record| random.fill(&mut record.0[13..]));
            let base = Base { source: Source::Earlier, ticks: random.i64(-33..34), chunks: last.chunks() };
            let (job, mut list) =
                (Job { records: &records, base, is_coarse, with_sizes: false }, List::default());
            let packed =
                Vec::from_iter(levels().into_iter().map(|it| packer.pack(it, job, &mut list).to_vec()));
            assert!(packed.iter().all(|bytes| *bytes == packed[0]), "seed {seed}");

            let (mut from, old) = (BitReader::new(&packed[0]), read);
            let olds = if Source::take(&mut from) == Source::None { &[] } else { old.chunks() };
            based += usize::from(!olds.is_empty() && old.lanes != 0);
            let shown = sorted(sent.iter().map(|&view| if is_coarse { view.coarse() } else { view }));
            for level in levels() {
                let sizes =
                    unpack(level, &mut from.clone(), (olds, Span::of(base.ticks)), is_coarse, &mut read);
                assert_eq!(
                    (sorted(read.views(is_coarse)), sizes),
                    (shown.clone(), Vec::new()),
                    "seed {seed}"
                );
            }
            last = list;
        }
    }
    assert!(based > 10_000, "only {based} lists had a base");
}

#[test]
fn any_bytes_are_read_as_a_list() {
    let (mut random, mut list) = (Rng::with_seed(1), List::default());
    for _ in 0..50_000 {
        let (ones, zeros) =
            random.choice([(0, 0xff), (0, 0xff), (0xf7, 0xff), (0xff, 0xff), (0, 0x11)]).unwrap();
        let bytes = Vec::from_iter((0..random.usize(..300)).map(|_| random.u8(..) & zeros | ones));
        let (level, old, span) = (random.choice(levels()).unwrap(), list, Span::of(random.i64(-33..34)));
        let sizes =
            unpack(level, &mut BitReader::new(&bytes), (old.chunks(), span), random.bool(), &mut list);
        let count = list.views(true).len();
        assert!(count <= MOST_VIEWS && [0, count].contains(&sizes.len()));
    }
}

/// In some ticks all are grown, and in the rest none, some or few.
fn size_of(view: &View, tick: Tick) -> Size {
    let among = [0, 1, 9, 100][(tick.0 % 4) as usize];
    Size(view.body.0.checked_rem(among).map_or(8, |it| it.min(8)) as u8)
}

/// A frame, and the scenes that were written into it.
#[derive(Clone)]
struct Sent {
    packet: Vec<u8>,
    scenes: Vec<(Tick, Tier, Vec<View>)>,
}

impl Sent {
    fn of(scenes: Vec<(Tick, Tier, Vec<View>)>, writer: &mut FrameWriter, history: &mut History) -> Sent {
        let mut sent = Sent { packet: Vec::new(), scenes: Vec::new() };
        for (tick, tier, mut views) in scenes {
            views.iter_mut().filter(|_| tier == Tier::Farther).for_each(|view| *view = view.coarse());
            let sizes = Vec::from_iter(views.iter().map(|view| size_of(view, tick)));
            if writer.scene_within(MAX_DATAGRAM, (tick, tier), &views, &sizes, history) {
                sent.scenes.push((tick, tier, views));
            }
        }
        writer.finish(Seat(0), &mut sent.packet);
        sent
    }

    /// Returns whether it could be read.
    fn check(&self, reader: &mut FrameReader) -> bool {
        let packed = Down::frame(envelopes(&self.packet).next().unwrap().unwrap()).unwrap();
        let Some(frame) = reader.read(packed) else { return false };
        assert!(!self.scenes.is_empty() && frame.scenes().count() == self.scenes.len());
        for (scene, (tick, tier, views)) in frame.scenes().zip(&self.scenes) {
            let own = tier.is_nearest().then(|| views[0]);
            assert_eq!((scene.tick, scene.tier, scene.own()), (*tick, *tier, own));
            assert!(scene.sizes().eq(scene.views().map(|view| size_of(&view, *tick))));
            assert_eq!(sorted(scene.views()), sorted(views.iter().copied()));
        }
        true
    }
}

#[test]
fn any_views_come_back_as_they_were_written() {
    let (mut random, mut writer) = (Rng::with_seed(1), FrameWriter::default());
    for _ in 0..10_000 {
        let mut views = Vec::<View>::new();
        let scenes = Vec::from_iter((0..4).map(|_| {
            let own = views.first().copied().filter(|_| random.bool());
            views = crowd(&mut random, &views);
            views[0] = own.unwrap_or(views[0]);
            let tier = [OWN, FINAL, Tier::Others, Tier::Farther][random.usize(..4)];
            (Tick(random.u64(..) >> random.u32(..64)), tier, views.clone())
        }));
        assert!(Sent::of(scenes, &mut writer, &mut History::default()).check(&mut FrameReader::default()));
    }
}

/// People who walk past the player. Each `draft` of a tick has them elsewhere, as another gate's may.
fn passers_by(tick: Tick, tier: Tier, draft: u32) -> Vec<View> {
    let (tick, turns) = (tick.0 as u32, FAR_EVERY as u32);
    let bodies = match tier {
        Tier::Farther => {
            Vec::from_iter((0..20 + tick % 43).map(|nth| (100 + tick / 9 + nth) * turns + tick % turns))
        }
        _ => Vec::from_iter([1].into_iter().chain(2 + tick / 4..32 + tick / 4)),
    };
    let view = |body: u32| View {
        body: BodyId(body),
        x: 9_000 + body * 37 % 700 + tick * (body % 5) + draft * (body % 3),
        y: 90_000 + body * 91 % 700 - tick * (body % 3),
        z: (body % 2 * (tick % 7)) as u16,
        facing: (body + tick / 8 * (body % 4)) as u8,
        pose: 0,
    };
    bodies.into_iter().map(view).collect()
}

fn usual_scenes(tick: Tick, draft: u32) -> Vec<(Tick, Tier, Vec<View>)> {
    let scenes = [(tick, OWN, draft), (tick - 10, FINAL, 0), (tick, Tier::Farther, draft)];
    scenes.map(|(tick, tier, draft)| (tick, tier, passers_by(tick, tier, draft))).into()
}

/// Each packet takes up to `jitter` ticks more than the `delay`, and may be lost or doubled.
fn carry<T: Clone>(random: &mut Rng, (now, delay, jitter): (u64, u64, u64), it: T, line: &mut Vec<(u64, T)>) {
    for _ in 0..[0, 0, 1, 1, 1, 1, 1, 2][random.usize(..8)] {
        line.push((now + delay + random.u64(..=jitter), it.clone()));
    }
}

#[test]
fn every_frame_that_arrives_is_read_rightly_whatever_is_lost_and_however_the_player_changes_gate() {
    let (mut frames, mut alone) = (0, 0);
    for seed in 0..60 {
        let mut random = Rng::with_seed(seed);
        let (delay, jitter) = (random.u64(..10), random.choice([0, 2, 13]).unwrap());
        let (mut reader, mut down, mut up) = (FrameReader::default(), Vec::new(), Vec::new());
        // The last is the player's own. The one before goes on sending for a while.
        let mut gates = vec![(255, FrameWriter::default(), History::default())];
        for now in 100..500 {
            match random.u8(..100) {
                0 if gates.len() == 1 => {
                    gates.push((gates[0].0 + 1, FrameWriter::default(), History::default()));
                    reader.forget(gates[1].0);
                }
                // A stray hello has seated them again.
                1 => gates[0].2 = History::default(),
                2..6 if gates.len() == 2 => drop(gates.remove(0)),
                _ => {}
            }
            for (attempt, writer, history) in &mut gates {
                // A lot may be behind, and a tick be shown again. With the jitter, a frame is overtaken by up to 16 ticks.
                let scenes = usual_scenes(Tick(now - [0, 0, 0, 0, 1, 3][random.usize(..6)]), random.u32(..9));
                writer.begin(*attempt, Tick(now), history);
                up.iter().filter(|(at, _)| *at == now).for_each(|&(_, receipt)| history.confirm(receipt));
                let sent = Sent::of(scenes, writer, history);
                (frames, alone) = (frames + 1, alone + usize::from(sent.check(&mut FrameReader::default())));
                carry(&mut random, (now, delay, jitter), sent, &mut down);
            }
            random.shuffle(&mut down);
            for (_, sent) in down.extract_if(.., |(at, _)| *at <= now) {
                assert!(sent.check(&mut reader), "seed {seed}");
            }
            if let Some(receipt) = reader.receipt(gates[gates.len() - 1].0).filter(|_| now % 3 == 0) {
                carry(&mut random, (now + 1, delay, jitter), receipt, &mut up);
            }
        }
    }
    assert!(3 * alone < frames, "{alone} frames of {frames} needed no other");
}

#[test]
fn a_frame_whose_base_is_gone_is_not_read() {
    let (mut writer, mut history, mut reader) =
        (FrameWriter::default(), History::default(), FrameReader::default());
    let sent = Vec::from_iter((100..200).map(Tick).map(|tick| {
        writer.begin(1, tick, &mut history);
        reader.receipt(1).into_iter().for_each(|receipt| history.confirm(receipt));
        let sent = Sent::of(usual_scenes(tick, 0), &mut writer, &mut history);
        assert!(sent.check(&mut reader));
        sent
    }));
    assert!(sent[90].check(&mut reader) && !sent[20].check(&mut reader));
    assert!(!sent[90].check(&mut FrameReader::default()));
}

#[test]
fn whatever_a_receipt_claims_frames_are_written_only_against_lists_that_were_sent() {
    let (mut writer, mut history, mut reader) =
        (FrameWriter::default(), History::default(), FrameReader::default());
    let (mut random, mut tick) = (Rng::with_seed(1), Tick(100));
    for _ in 0..5_000 {
        tick = tick + [1, 1, 1, 1, 2, 7, 31][random.usize(..7)];
        writer.begin(1, tick, &mut history);
        let newest = [tick.0 as u32 - random.u32(..40), random.u32(..)][random.usize(..2)];
        history.confirm(FrameReceipt {
            attempt: random.u8(..3),
            newest,
            own: random.u32(..),
            farther: u32::MAX,
        });
        assert!(Sent::of(usual_scenes(tick, 0), &mut writer, &mut history).check(&mut reader));
    }
}
