//! Rule 2: pieces that are stepped with their halos equal the whole, to the bit.

use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::scenes::{Movement, riot};
use crate::{
    Body, BodyId, Bounds, Events, HALO_DEPTH, Input, InputNumber, Intent, Piece, Place, Solver, Stance,
    Touch, Venue, World, halo, units,
};

#[derive(Clone, Copy, Debug)]
enum Cut {
    /// Each body to one of this many pieces, drawn anew in every tick.
    Confetti(u32),
    /// Diagonal stripes of this many units, dealt to three pieces in turn.
    Stripes(i32),
    EachAlone,
}

#[derive(Clone, Copy, Debug)]
enum Halo {
    PairsDeep(usize),
    /// The least, and a random half of everyone else.
    Padded,
    /// Both the cut and the halos are [`Piece::cut`]'s.
    Rectangles(usize),
}

/// How often the things that reach furthest had a touch across a cut.
#[derive(Debug, Default)]
struct Seam {
    surfers: usize,
    shovers: usize,
    joiners: usize,
}

/// Two worlds that are given the same events, of which one is always cut.
struct Twins {
    whole: World,
    cut: World,
    rng: TestRng,
    next_id: u32,
    seam: Seam,
}

impl Twins {
    /// A riot that has been going for a while, so that there are surfers up.
    fn new(bodies: usize, seed: u64) -> Twins {
        let mut scene = riot(bodies, seed);
        scene.cue(0.05, 99, |role| role.movement = Movement::Surf { to: Place::default() });
        scene.run(2.0);
        let world =
            || World::restore(scene.tick, Default::default(), scene.venue.clone(), scene.bodies.clone());
        let rng = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed.to_le_bytes(); 4].concat());
        Twins { whole: world(), cut: world(), rng, next_id: bodies as u32 + 1, seam: Seam::default() }
    }

    /// Steps both, and says whether they are still the same.
    fn step(&mut self, cut: Cut, halo: Halo) -> bool {
        let (mut pieces, mut solver) = (self.pieces(cut, halo), Solver::default());
        pieces.iter_mut().for_each(|piece| piece.advance(self.cut.ground(), &mut solver));
        let (joins, leaves, inputs) = (self.joins(), self.leaves(), self.inputs());
        let events = Events { joins: &joins, leaves: &leaves, inputs: &inputs, ..Events::default() };
        let mut piece_of = vec![0; self.cut.bodies().len()];
        for (number, piece) in pieces.iter().enumerate() {
            piece.own().for_each(|(index, _)| piece_of[index] = number);
        }

        let (whole, cut) = (self.whole.advance(), self.cut.gather(&pieces));
        let touches = sorted(whole.touches());
        for &(a, b, _) in touches.iter().filter(|&&(a, b, _)| piece_of[a] != piece_of[b]) {
            let pair = [a, b].map(|index| whole.bodies()[index]);
            self.seam.surfers += usize::from(pair.iter().any(|body| body.pose() & Body::SURFING != 0));
            self.seam.shovers += usize::from(pair.iter().any(|body| body.pose() & Body::SHOVING != 0));
            self.seam.joiners += usize::from(pair.iter().any(|body| body.id.0 + 4 >= self.next_id));
        }
        let same_touches = touches == sorted(cut.touches());
        let same_digest = whole.act(events) == cut.act(events);
        assert_eq!(
            same_digest,
            self.whole.bodies() == self.cut.bodies(),
            "the digest tells whether they differ"
        );
        same_touches && same_digest
    }

    fn pieces(&mut self, cut: Cut, depth: Halo) -> Vec<Piece> {
        let (crowd, rng) = (self.cut.bodies(), &mut self.rng);
        let pairs_deep = match depth {
            Halo::Rectangles(count) => return Piece::cut(crowd, count),
            Halo::PairsDeep(depth) => depth,
            Halo::Padded => HALO_DEPTH,
        };
        let mut dealt: Vec<_> =
            (0..).zip(crowd).map(|(i, body)| (cut.piece(body, rng), rng.next_u32(), i)).collect();
        dealt.sort_unstable();
        let piece = |dealt: &[(u32, u32, u32)]| {
            let own: Vec<u32> = dealt.iter().map(|&(.., index)| index).collect();
            let mut others = halo(crowd, &own, pairs_deep);
            if let Halo::Padded = depth {
                let rest =
                    (0..crowd.len() as u32).filter(|index| !own.contains(index) && !others.contains(index));
                others.extend(rest.filter(|_| rng.random_bool(0.5)).collect::<Vec<_>>());
            }
            others.sort_by_cached_key(|_| rng.next_u32());
            Piece::new(crowd, &own, &others)
        };
        dealt.chunk_by(|a, b| a.0 == b.0).map(piece).collect()
    }

    /// One lands on the very spot of someone else, and one anywhere in the crowd.
    fn joins(&mut self) -> [Body; 2] {
        let Bounds { min, max } = Bounds::around(self.whole.bodies().iter().map(Body::place)).unwrap();
        let anywhere =
            Place { x: self.rng.random_range(min.x..=max.x), y: self.rng.random_range(min.y..=max.y) };
        self.next_id += 2;
        [(BodyId(self.next_id - 2), self.anyone().place()), (BodyId(self.next_id - 1), anywhere)]
            .map(|(id, place)| Body::arrive(id, place))
    }

    fn leaves(&mut self) -> [BodyId; 1] {
        [self.anyone().id]
    }

    /// Any bits at all, except that surfers are not told to get down.
    fn inputs(&mut self) -> Vec<Input> {
        let bodies = self.whole.bodies().iter().filter(|body| body.intent().stance() != Stance::Surf);
        let input = |body: &Body| {
            let [heading, facing, pace, deeds] = self.rng.next_u32().to_le_bytes();
            let (number, intent) =
                (InputNumber(body.last_input().0 + 1), Intent { heading, facing, pace, deeds });
            self.rng.random_bool(0.05).then_some(Input { body: body.id, number, intent })
        };
        bodies.filter_map(input).collect()
    }

    fn anyone(&mut self) -> Body {
        self.whole.bodies()[self.rng.random_range(0..self.whole.bodies().len())]
    }
}

impl Cut {
    fn piece(self, body: &Body, rng: &mut TestRng) -> u32 {
        match self {
            Cut::Confetti(pieces) => rng.random_range(0..pieces),
            Cut::Stripes(width) => ((body.place().x + body.place().y) / width % 3) as u32,
            Cut::EachAlone => body.id.0,
        }
    }
}

fn sorted(touches: impl Iterator<Item = Touch>) -> Vec<(usize, usize, i32)> {
    let mut touches: Vec<_> =
        touches.map(|t| (t.a.min(t.b) as usize, t.a.max(t.b) as usize, t.depth)).collect();
    touches.sort_unstable();
    touches
}

fn any_cut() -> impl Strategy<Value = Cut> {
    prop_oneof![
        (1..40u32).prop_map(Cut::Confetti),
        (1..units(4.0)).prop_map(Cut::Stripes),
        Just(Cut::EachAlone)
    ]
}

fn enough_halo() -> impl Strategy<Value = Halo> {
    prop_oneof![2 => Just(Halo::PairsDeep(HALO_DEPTH)), 1 => Just(Halo::Padded), 1 => (1..500usize).prop_map(Halo::Rectangles)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn pieces_with_their_halos_equal_the_whole(bodies in 1..400usize, seed: u64, cut in any_cut(), halo in enough_halo()) {
        let mut twins = Twins::new(bodies, seed);
        for tick in 0..12 {
            prop_assert!(twins.step(cut, halo), "they differ in tick {tick}");
        }
    }
}

#[test]
fn surfers_shoves_and_joins_on_a_seam_leave_no_trace_of_it() {
    let mut twins = Twins::new(1500, 1);
    for _ in 0..90 {
        assert!(twins.step(Cut::Stripes(units(3.0)), Halo::PairsDeep(HALO_DEPTH)));
    }
    let Seam { surfers, shovers, joiners } = twins.seam;
    assert!(surfers > 100 && shovers > 100 && joiners > 20, "{:?}", twins.seam);
}

#[test]
fn a_halo_one_pair_too_thin_gives_other_bits_at_once() {
    for seed in 0..10 {
        assert!(!Twins::new(400, seed).step(Cut::Stripes(units(3.0)), Halo::PairsDeep(HALO_DEPTH - 1)));
    }
}

#[test]
fn a_world_restored_from_its_bodies_goes_on_as_if_nothing_had_happened() {
    let Twins { whole: mut world, .. } = Twins::new(300, 1);
    world.step(Events { venue: Some(&Venue::plaza()), ..Events::default() });
    let backwards = world.bodies().iter().rev().copied().collect();
    let mut restored = World::restore(world.tick(), world.digest(), world.venue().clone(), backwards);
    for _ in 0..30 {
        assert_eq!(world.step(Events::default()), restored.step_in_pieces(37, Events::default()));
    }
}
