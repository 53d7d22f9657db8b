//! How a halo's bodies travel: as differences from what the halo of the tick before makes likely.

use quayside_cluster::protocol::planes::{self, corrected, difference};
use quayside_world::Body;

/// In place of how many bodies of the base to pass over: this one was not there.
const NEWCOMER: u32 = 1;

/// Both are by id. `base` may be empty.
pub fn encode(base: &[Body], bodies: &[Body]) -> Vec<u8> {
    let (mut sources, mut differences) = (Vec::with_capacity(bodies.len()), Vec::with_capacity(bodies.len()));
    let (mut rest, mut last) = (base, bytemuck::Zeroable::zeroed());
    for body in bodies {
        let gone = rest.iter().take_while(|old| old.id < body.id).count();
        let guess = match rest.get(gone).filter(|old| old.id == body.id) {
            Some(old) => {
                rest = &rest[gone + 1..];
                sources.push(2 * gone as u32);
                old.coasted()
            }
            None => {
                sources.push(NEWCOMER);
                last
            }
        };
        differences.push(difference(*body, &guess));
        last = *body;
    }
    let mut code = Vec::new();
    planes::write(&sources, &mut code);
    planes::write(&differences, &mut code);
    code
}

/// None if the code is garbled. It cannot tell a wrong base.
pub fn decode(mut base: &[Body], mut code: &[u8]) -> Option<Vec<Body>> {
    let (sources, mut bodies) = (planes::read::<u32>(&mut code)?, planes::read::<Body>(&mut code)?);
    let mut last = bytemuck::Zeroable::zeroed();
    for (body, &source) in bodies.iter_mut().zip(&sources) {
        let guess = match source {
            NEWCOMER => last,
            _ => base.split_off(..=source as usize / 2)?.last()?.coasted(),
        };
        last = corrected(&guess, *body);
        *body = last;
    }
    (sources.len() == bodies.len()).then_some(bodies)
}

#[cfg(test)]
mod tests {
    use quayside_world::scenes::riot;
    use quayside_world::{Bounds, TICKS_PER_SECOND};

    use super::*;

    #[test]
    fn a_riot_comes_back_to_the_bit_as_people_come_and_go_in_under_two_fifths_of_its_size() {
        let mut scene = riot(2000, 3);
        scene.run(3.0);
        let all = Bounds::around(scene.bodies.iter().map(Body::place)).unwrap();
        let (region, mut base) = (Bounds { max: all.centre(), ..all }, Vec::new());
        for tick in 0..60 {
            scene.run(1.0 / TICKS_PER_SECOND as f64);
            let bodies =
                Vec::from_iter(scene.bodies.iter().filter(|it| region.contains(it.place())).copied());
            let code = encode(&base, &bodies);
            assert_eq!(decode(&base, &code).as_ref(), Some(&bodies));
            assert!(
                tick == 0 || 5 * code.len() < 2 * size_of_val(&bodies[..]),
                "{} for {}",
                code.len(),
                bodies.len()
            );
            assert!(tick == 0 || decode(&[], &code).is_none());
            base = bodies;
        }
    }
}
