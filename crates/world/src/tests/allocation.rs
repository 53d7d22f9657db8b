//! On its own, since counting takes over the allocator.

use crate::{Solver, scenes};

#[test]
fn a_step_allocates_nothing_once_warm() {
    let (mut scene, mut solver) = (scenes::riot(3000, 1), Solver::default());
    scene.run(10.0);
    solver.advance(&scene.ground, &mut scene.bodies.clone(), 2999);
    let counted = allocation_counter::measure(|| {
        scene.run(1.0);
        solver.advance(&scene.ground, &mut scene.bodies, 100);
    });
    assert_eq!(counted.count_total, 0);
}
