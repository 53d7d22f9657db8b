//! Between the venue's axes (x east, y north, z up) and Godot's (x east, y up, z south). Both are in metres.

use godot::prelude::*;
use quayside_c::{Block, Body};

/// A `MultiMesh` takes three rows of a transform, and then four numbers for its shader.
pub const FLOATS_PER_INSTANCE: usize = 16;
/// Of the height of the slimmest, tallest capsule. Its round ends grow with its width, and the rest with the square of that.
const ROUND_SHARE: f32 = 0.28 / 1.94;
/// The Compatibility renderer gives a shader half floats, which hold whole numbers up to this.
const SEEDS: u32 = 2048;

pub fn to_venue(place: Vector3) -> [f32; 3] {
    [place.x, -place.z, place.y]
}

fn from_venue(x: f32, y: f32, z: f32) -> Vector3 {
    Vector3::new(x, z, -y)
}

/// In radians anticlockwise from east. A direction with no level part has none.
pub fn bearing(direction: Vector3) -> Option<f32> {
    let [east, north, _] = to_venue(direction);
    (east != 0.0 || north != 0.0).then(|| north.atan2(east))
}

/// Its origin is at the feet, it looks along -Z, and it is scaled to the body's size.
pub fn transform(body: &Body) -> Transform3D {
    // A far body that has not been seen to walk has no facing. It is turned south.
    let (north, east) = if body.facing.is_nan() { (-1.0, 0.0) } else { body.facing.sin_cos() };
    let width = f32::from(body.size) / 8.0;
    let up = Vector3::UP * width * (width + (1.0 - width) * ROUND_SHARE);
    let (right, back) = (from_venue(north, -east, 0.0), from_venue(-east, -north, 0.0));
    Transform3D::from_cols(right * width, up, back * width, from_venue(body.x, body.y, body.z))
}

pub fn bounds(block: &Block) -> Aabb {
    let corner = from_venue(block.west, block.north, block.underside);
    Aabb::new(corner, from_venue(block.east, block.south, block.height) - corner)
}

/// Writes as many bodies as there is room for.
pub fn write_instances(bodies: &[Body], buffer: &mut [f32]) {
    for (body, instance) in bodies.iter().zip(buffer.as_chunks_mut::<FLOATS_PER_INSTANCE>().0) {
        let Transform3D { basis: Basis { rows: [x, y, z] }, origin } = transform(body);
        let rows = [
            [x.x, x.y, x.z, origin.x],
            [y.x, y.y, y.z, origin.y],
            [z.x, z.y, z.z, origin.z],
            [(body.id % SEEDS) as f32, body.flags.into(), body.emote.into(), (body.layer as u8).into()],
        ];
        instance.copy_from_slice(rows.as_flattened());
    }
}

#[cfg(test)]
mod tests {
    use std::f32::consts::FRAC_PI_2;
    use std::hint::black_box;
    use std::time::Instant;

    use quayside_c::Layer;

    use super::*;

    fn body(id: u32, facing: f32) -> Body {
        Body { id, x: 1.0, y: 2.0, z: 3.0, facing, flags: 2, emote: 5, layer: Layer::Far, size: 4 }
    }

    #[test]
    fn a_body_looks_the_way_that_it_faces_and_is_not_mirrored() {
        for (facing, way) in [(0.0, Vector3::RIGHT), (FRAC_PI_2, Vector3::FORWARD), (f32::NAN, Vector3::BACK)]
        {
            let Transform3D { basis, origin } = transform(&body(1, facing));
            assert!((basis * Vector3::FORWARD).distance_to(way / 2.0) < 1e-6, "{facing}");
            assert!((basis.determinant() - 0.25 * basis.col_b().y).abs() < 1e-6, "{facing}");
            assert_eq!(to_venue(origin), [1.0, 2.0, 3.0]);
        }
        assert_eq!([Vector3::FORWARD, Vector3::UP].map(bearing), [Some(FRAC_PI_2), None]);
    }

    #[test]
    fn a_small_body_is_drawn_no_taller_than_its_capsule() {
        for size in 1..=8 {
            let (share, drawn) =
                (f32::from(size) / 8.0, transform(&Body { size, ..body(1, 0.0) }).basis.col_b().y);
            for (radius, height) in [(0.14, 1.94), (0.21, 1.52)] {
                let solid = share * (2.0 * radius + share * (height - 2.0 * radius));
                assert!((solid - 0.07..solid + 1e-5).contains(&(drawn * height)), "{size}: {drawn}");
            }
        }
    }

    #[test]
    #[ignore = "it only prints times"]
    fn time_writing_instances() {
        for count in [1_000, 40_000] {
            let bodies = Vec::from_iter((0..count).map(|id| body(id, (id * 97 % 628) as f32 / 100.0)));
            let mut buffer = vec![0.0; bodies.len() * FLOATS_PER_INSTANCE];
            let mut times = [(); 301].map(|()| {
                let began = Instant::now();
                write_instances(black_box(&bodies), black_box(&mut buffer));
                began.elapsed()
            });
            times.sort();
            println!("{count} bodies: {:.3} ms", times[times.len() / 2].as_secs_f64() * 1e3);
        }
    }
}
