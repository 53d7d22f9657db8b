use super::*;
use crate::digest::mix;
use crate::{Block, Bounds, InputNumber, Intent};

/// People come and go in a small hall, and send any bits that mostly head for one corner. Blocks of any height are
/// built on them.
fn digest_of_a_riot(seed: u64) -> Digest {
    let mut count = seed << 32;
    let mut any = |below: u64| {
        count += 1;
        (mix(count) % below) as i32
    };
    let venue = Venue::hall(Place::from_metres(9.0, 9.0), Vec::new());
    let mut world = World { tick: Tick::OPENING, digest: Digest::default(), venue, bodies: Vec::new() };
    for tick in 0..400 {
        let joins = Vec::from_iter(
            (0..if tick < 100 { 4 } else { 0 })
                .map(|nth| (BodyId(4 * tick + nth + 1), Place { x: any(18) << 15, y: any(9 << 16) })),
        );
        let leaves = Vec::from_iter((tick > 100 && tick % 9 == 0).then_some(BodyId(tick)));
        let blocks = (0..3).map(|_| {
            let min = Place { x: any(8 << 16), y: any(8 << 16) };
            let max = Place { x: min.x + 1 + any(2 << 16), y: min.y + 1 + any(2 << 16) };
            Block { rect: Bounds { min, max }, height: (1 + any(3 << 16)) >> any(6), underside: 0 }
        });
        let venue = Venue { blocks: blocks.collect(), ..world.venue.clone() };
        let inputs = Vec::from_iter((1..=400).filter_map(|id| {
            let [heading, facing, pace, deeds] = [0; 4].map(|_| any(256) as u8);
            let deeds = if id % 16 == 0 {
                deeds & 0xf0 | 2
            } else if id % 5 == 0 {
                deeds
            } else {
                deeds & !2
            };
            let intent = Intent { heading: heading / 3, facing, pace, deeds };
            (any(12) == 0).then_some(Input { body: BodyId(id), number: InputNumber(any(999) as u32), intent })
        }));
        world.step(&joins, &leaves, (tick % 70 == 5).then_some(&venue), &inputs);
    }
    world.digest
}

/// Build 0b08bf4 itself came to these.
#[test]
fn a_riot_steps_to_the_digests_of_the_build_that_had_these_rules() {
    assert_eq!(
        [1, 2].map(|seed| digest_of_a_riot(seed).to_string()),
        ["ab963199609d0373", "890c4fc82232b068"]
    );
}
