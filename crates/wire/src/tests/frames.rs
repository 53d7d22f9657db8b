//! Whatever views a frame is written with, it is read with.

use fastrand::Rng;
use quayside_world::{BodyId, Digest, InputNumber, Tick};

use crate::{Down, FrameWriter, MAX_DATAGRAM, MOST_VIEWS, Seat, Size, Tier, View, envelopes};

/// Numbers and places of every spread, from a heap on one spot to the corners of the largest venue.
fn crowd(random: &mut Rng, from: &[View]) -> Vec<View> {
    let [ids, across, up, moves] = [32, 22, 12, 22].map(|bits| ((1u64 << random.u32(..=bits)) - 1) as u32);
    let mut views = Vec::from_iter(from.iter().copied().filter(|view| view.body.0 % 5 > 0));
    for view in &mut views {
        (view.x, view.facing) = (view.x ^ random.u32(..=moves), view.facing ^ (random.u8(..) & moves as u8));
        (view.z, view.pose) =
            (view.z ^ random.u32(..=up) as u16, view.pose ^ [0, 2, random.u8(..)][random.usize(..3)]);
    }
    while views.len() < random.usize(1..=MOST_VIEWS) {
        let (body, [x, y]) = (BodyId(random.u32(..=ids)), [0; 2].map(|_| random.u32(..=across)));
        views.push(View {
            body,
            x,
            y,
            z: random.u32(..=up) as u16,
            facing: random.u8(..),
            pose: random.u8(..),
        });
    }
    random.shuffle(&mut views);
    views
}

/// In some ticks all are grown, and in the rest none, some or few.
fn size_of(view: &View, tick: Tick) -> Size {
    let among = [0, 1, 9, 100][(tick.0 % 4) as usize];
    Size(view.body.0.checked_rem(among).map_or(8, |it| it.min(8)) as u8)
}

#[test]
fn any_views_come_back_as_they_were_written() {
    let (mut random, mut writer) = (Rng::with_seed(1), FrameWriter::default());
    let own = Tier::Own { last_input: InputNumber(u32::MAX) };
    for _ in 0..20_000 {
        let (mut written, mut views, mut packet) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..4 {
            let tier =
                [own, Tier::Final { digest: Digest(7) }, Tier::Others, Tier::Farther][random.usize(..4)];
            views = crowd(&mut random, &views);
            let shown =
                Vec::from_iter(views.iter().map(|&it| if tier == Tier::Farther { it.coarse() } else { it }));
            let tick = Tick(random.u64(..) >> random.u32(..64));
            let sizes = Vec::from_iter(shown.iter().map(|view| size_of(view, tick)));
            if writer.scene_within(MAX_DATAGRAM, tick, tier, &shown, &sizes) {
                written.push((tick, tier, shown));
            }
            views.retain(|view| (view.x | view.y) < 1 << 22);
        }
        writer.finish(Seat(0), &mut packet);

        let frame = Down::frame(envelopes(&packet).next().unwrap().unwrap()).unwrap();
        assert!(!written.is_empty() && frame.scenes().count() == written.len());
        for (scene, (tick, tier, mut views)) in frame.scenes().zip(written) {
            assert_eq!(
                (scene.tick, scene.tier, scene.own()),
                (tick, tier, tier.is_nearest().then(|| views[0]))
            );
            let mut read = Vec::from_iter(scene.views());
            assert!(scene.sizes().eq(read.iter().map(|view| size_of(view, tick))));
            read.sort_unstable();
            views.sort_unstable();
            assert_eq!(read, views);
        }
    }
}
