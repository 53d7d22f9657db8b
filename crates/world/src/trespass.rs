//! The test, for checks and not for the step, of whether bodies stayed solid.

use crate::Body;

/// Whether one body went through another between two ticks: they changed sides, and on the way each
/// one's axis was inside the other.
pub fn passed_through(before: [&Body; 2], after: [&Body; 2]) -> bool {
    let apart = |[a, b]: [&Body; 2]| [f64::from(a.x) - f64::from(b.x), f64::from(a.y) - f64::from(b.y)];
    let level = |[a, b]: [&Body; 2]| a.z.abs_diff(b.z) < a.height().min(b.height()).unsigned_abs() / 2;
    let ([x0, y0], [x1, y1]) = (apart(before), apart(after));
    let core = f64::from(before[0].radius().min(before[1].radius()));
    // Bodies that joined on one spot have no sides to change.
    let were_apart = x0 * x0 + y0 * y0 > core * core;
    let changed_sides = x0 * x1 + y0 * y1 < 0.0;
    let (cross, travel_squared) = (x0 * y1 - y0 * x1, (x1 - x0) * (x1 - x0) + (y1 - y0) * (y1 - y0));
    level(before)
        && level(after)
        && were_apart
        && changed_sides
        && cross * cross < core * core * travel_squared
}
