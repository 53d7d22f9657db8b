//! One of our scenes, rebuilt in Rapier.

use quayside_world::scenes::{Scene, quantile};
use quayside_world::{Body, Bounds, TICKS_PER_SECOND, metres};
use rapier3d::prelude::*;

const FRICTION: f32 = 0.2;
/// Our legs lose a body's speed in about half a second.
const DAMPING: f32 = 2.0;
/// Hard capsules rest about where they meet, so a gap this small counts as a contact.
const TOUCHING_M: f64 = 0.005;

pub struct Rival {
    world: PhysicsWorld,
    pressers: Vec<RigidBodyHandle>,
    /// What they press toward.
    goal: Vector,
    /// Metres a second each second.
    push: f32,
}

impl Rival {
    /// The same capsules in the same places, which press on the middle of the stage as hard as ours do on average.
    pub fn of(scene: &Scene, solver_iterations: usize) -> Rival {
        let mut world = PhysicsWorld::new();
        world.integration_parameters.dt = 1.0 / TICKS_PER_SECOND as f32;
        world.integration_parameters.num_solver_iterations = solver_iterations;
        world.integration_parameters.max_ccd_substeps = 0;
        world.insert_collider(solid(scene.venue.bounds(), [-1.0, 0.0]), None);
        for block in &scene.venue.blocks {
            world.insert_collider(solid(block.rect, [0.0, length(block.height)]), None);
        }
        let mut pressers = Vec::new();
        for body in &scene.bodies {
            let (radius, half_height) = (length(body.radius()), length(body.height()) / 2.0);
            let centre = Vector::new(length(body.place().x), half_height, length(body.place().y));
            let rigid =
                RigidBodyBuilder::dynamic().translation(centre).lock_rotations().linear_damping(DAMPING);
            let capsule = ColliderBuilder::capsule_y(half_height - radius, radius).mass(body.mass());
            let (handle, _) = world.insert(rigid.can_sleep(false), capsule.friction(FRICTION));
            pressers.push(handle);
        }
        let stage = scene.venue.blocks[0].rect;
        let goal = Vector::new(length(stage.centre().x), 0.0, length(stage.max.y));
        let push = scene.bodies.iter().map(|body| push(body, goal)).sum::<f32>() / scene.bodies.len() as f32;
        Rival { world, pressers, goal, push }
    }

    /// Aims everyone's push. Like our players' steering, it is not timed.
    pub fn steer(&mut self) {
        for &handle in &self.pressers {
            let body = &mut self.world.bodies[handle];
            let way = (self.goal - body.translation()).with_y(0.0).normalize_or_zero();
            body.reset_forces(false);
            body.add_force(way * self.push * body.mass(), false);
        }
    }

    pub fn step(&mut self) {
        self.world.step();
    }

    /// How many pairs of bodies touch, and the 99th percentile of their overlaps in metres. They are
    /// measured from the bodies' places, as the depths that Rapier keeps can be those of long ago.
    pub fn contacts(&self) -> (usize, f64) {
        let depth = |pair: &ContactPair| {
            let [a, b] = [pair.collider1, pair.collider2].map(|handle| &self.world.colliders[handle]);
            let radii = a.shape().as_capsule()?.radius + b.shape().as_capsule()?.radius;
            Some(f64::from(radii - (a.translation() - b.translation()).with_y(0.0).length()))
        };
        let depths = self.world.narrow_phase.contact_pairs().filter_map(depth);
        let depths: Vec<f64> = depths.filter(|&depth| depth >= -TOUCHING_M).collect();
        (depths.len(), quantile(depths, 0.99))
    }
}

/// What a body's legs add to its speed toward `goal` in a second. Rapier's y is up.
fn push(body: &Body, goal: Vector) -> f32 {
    let mut after = *body;
    after.act(&[]);
    let ([east, north, _], [was_east, was_north, _]) = (after.velocity(), body.velocity());
    let way = goal - Vector::new(length(body.place().x), 0.0, length(body.place().y));
    Vector::new(east - was_east, 0.0, north - was_north).dot(way.normalize_or_zero())
        * TICKS_PER_SECOND as f32
}

/// It has no friction, as what feet do is in the push.
fn solid(rect: Bounds, [bottom, top]: [f32; 2]) -> ColliderBuilder {
    let low = Vector::new(length(rect.min.x), bottom, length(rect.min.y));
    let high = Vector::new(length(rect.max.x), top, length(rect.max.y));
    let half = (high - low) / 2.0;
    let cuboid = ColliderBuilder::cuboid(half.x, half.y, half.z).translation(low + half);
    cuboid.friction(0.0).friction_combine_rule(CoefficientCombineRule::Min)
}

fn length(units: i32) -> f32 {
    metres(units) as f32
}
