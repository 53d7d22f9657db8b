//! A world may open with blocks that are piled up, as nested steps are. Only the top and the sides of a pile can be met.

use super::Rectangles;
use super::clutter::MOST_IN_A_CHANGE;
use super::solid::Solid;
use crate::{Axis, Bounds, Place};

/// An index in which a block of a pile is found only near where it is not buried. None if there is no pile.
pub(super) fn exposed(size: Place, all: &Rectangles) -> Option<Rectangles> {
    if all.solids.len() <= MOST_IN_A_CHANGE {
        return None;
    }
    let covers = Vec::from_iter(all.solids.iter().zip(0..).map(|(solid, nth)| cover(solid, nth, all)));
    covers.iter().flatten().next()?;
    let parts = all.solids.iter().zip(covers).flat_map(|(solid, cover)| {
        let parts = cover.map_or(vec![solid.bounds], |cover| outside(solid.bounds, cover));
        parts.into_iter().map(|part| (part, solid.clone()))
    });
    Some(Rectangles::of_parts(size, parts.collect()))
}

/// If a block's middle is in a pile: the most of it that one higher block buries. Of two as high, the later is on top.
fn cover(block: &Solid, nth: u32, all: &Rectangles) -> Option<Bounds> {
    let middle = block.bounds.centre();
    if !block.is_grounded_block()
        || all.near(middle).nth(MOST_IN_A_CHANGE).is_none_or(|it| !it.is_grounded_block())
    {
        return None;
    }
    let top = all.best_near(middle, |it| {
        let part = it.outer.overlap(block.bounds).filter(|_| (it.highest, it.last) > (block.highest, nth))?;
        Some((u64::from(part.extent(Axis::X)) * u64::from(part.extent(Axis::Y)), it.last))
    });
    top?.bounds.overlap(block.bounds)
}

/// What sticks out beyond each side of `inner`.
fn outside(Bounds { min, max }: Bounds, inner: Bounds) -> Vec<Bounds> {
    let sides = [
        (min.x < inner.min.x, Bounds { min, max: Place { x: inner.min.x, ..max } }),
        (min.y < inner.min.y, Bounds { min, max: Place { y: inner.min.y, ..max } }),
        (inner.max.x < max.x, Bounds { min: Place { x: inner.max.x, ..min }, max }),
        (inner.max.y < max.y, Bounds { min: Place { y: inner.max.y, ..min }, max }),
    ];
    sides.into_iter().filter_map(|(sticks_out, part)| sticks_out.then_some(part)).collect()
}

#[cfg(test)]
mod tests {
    use crate::ground::Ground;
    use crate::scenes::{Faults, Movement, Scene};
    use crate::{Block, Bounds, Place, PlayerRole, Venue, units};

    /// A pyramid of a hundred steps with a sheer east side, on which two blocks are the same.
    fn pyramid() -> Venue {
        let step = |nth: i32| {
            let inset = 10.0 + f64::from(nth.min(98)) * 0.3;
            let rect = Bounds::from_metres([inset, inset, 45.0, 90.0 - inset]);
            Block { rect, height: units(0.1) * (1 + nth.min(98)), underside: 0 }
        };
        Venue::hall(Place::from_metres(90.0, 90.0), (0..100).map(step).collect())
    }

    #[test]
    fn nested_steps_have_the_same_floor_everywhere_and_few_blocks_near_any_place() {
        let ground = Ground::new(&pyramid());
        let whole = Ground { exposed: None, ..ground.clone() };
        for [x, y] in (0..200 * 200).map(|nth| [nth % 200, nth / 200].map(|nth| f64::from(nth) * 0.45)) {
            let (place, fan) = (Place::from_metres(x, y), PlayerRole::Fan);
            assert_eq!(ground.floor_at(place, fan), whole.floor_at(place, fan));
            assert_eq!(ground.landing(place, fan), whole.landing(place, fan));
            assert!(ground.outermost().near(place).count() <= 30, "at {x}, {y}");
        }
    }

    #[test]
    fn a_crowd_climbs_a_pile_and_presses_on_its_side_and_nobody_gets_into_it() {
        let (mut scene, mut faults) = (Scene::new(pyramid(), 1), Faults::default());
        let to = Place::from_metres(42.0, 45.0);
        for rect in [[2.0, 40.0, 9.0, 50.0], [46.0, 40.0, 53.0, 50.0]] {
            scene.fill(Bounds::from_metres(rect), 100, Movement::Press { to }.into());
        }
        (0..1500).for_each(|_| scene.step_checked(&mut faults));
        assert_eq!(faults, Faults::default());
        assert!(scene.bodies.iter().any(|body| body.z > units(9.0)));
    }
}
