//! Where everyone is going while a plan holds, and who will be near whom.

use std::ops::Range;

use quayside_world::{TICKS_PER_SECOND, UNITS_PER_METRE};

use super::census::Person;

/// From a survey until its plan is replaced by the next.
const TICKS_AHEAD: f32 = 15.0;
/// In metres: how far off someone's neighbours are looked for, and how far if that finds too few to screen them from the rest.
const RADII: [f32; 2] = [0.8, 2.0];
const ENOUGH_NEIGHBOURS: usize = 7;
/// Joiners can be piled in their thousands.
const MOST_NEIGHBOURS: usize = 64;
/// Cells are a metre deep, and so many to the metre along a row.
const COLUMNS_A_METRE: f32 = 2.0;
const MOST_CELLS_EACH: usize = 8;

/// Of someone who keeps their velocity, in metres.
#[derive(Clone, Copy, Default)]
pub struct Course {
    /// In the census.
    pub person: u32,
    /// Where they are halfway, and how far that is from either end.
    middle: [f32; 2],
    half: [f32; 2],
    /// A second.
    pub speed: f32,
}

impl Course {
    /// How far apart the two are halfway, and at their nearest.
    pub fn apart(&self, other: &Course) -> [f32; 2] {
        let [x, y] = [0, 1].map(|axis| other.middle[axis] - self.middle[axis]);
        let [east, north] = [0, 1].map(|axis| other.half[axis] - self.half[axis]);
        let when = (-(x * east + y * north) / (east * east + north * north + 1e-6)).clamp(-1.0, 1.0);
        [[x, y], [x + east * when, y + north * when]].map(|[x, y]| (x * x + y * y).sqrt())
    }
}

/// Everyone's course, cell by cell. A ground with too many cells is wrapped round, so that places far apart share one.
pub struct Courses {
    pub all: Vec<Course>,
    /// Where each cell's courses begin, and the last one's end.
    starts: Vec<u32>,
    columns: usize,
}

impl Courses {
    pub fn of(people: &[Person]) -> Courses {
        let course = |(index, person): (u32, &Person)| {
            let half = person.velocity.map(|it| f32::from(it) * TICKS_AHEAD / 2.0 / UNITS_PER_METRE as f32);
            let [x, y] = [person.place.x, person.place.y].map(|it| it as f32 / UNITS_PER_METRE as f32);
            let speed =
                (half[0] * half[0] + half[1] * half[1]).sqrt() * 2.0 / TICKS_AHEAD * TICKS_PER_SECOND as f32;
            Course { person: index, middle: [(x + half[0]).max(0.0), (y + half[1]).max(0.0)], half, speed }
        };
        let unsorted = Vec::from_iter((0..).zip(people).map(course));
        let columns = unsorted.iter().map(|it| column(it.middle[0] + RADII[1])).max().unwrap_or(0) | 1;
        let cells = (people.len() * MOST_CELLS_EACH).next_power_of_two().max(column(2.0 * RADII[1]) * 2);
        let mut courses = Courses { all: unsorted.clone(), starts: vec![0; cells + 1], columns };
        let cells = Vec::from_iter(unsorted.iter().map(|it| courses.cell(it.middle)));
        cells.iter().for_each(|&cell| courses.starts[cell] += 1);
        (1..courses.starts.len()).for_each(|cell| courses.starts[cell] += courses.starts[cell - 1]);
        for (course, cell) in unsorted.into_iter().zip(cells) {
            courses.starts[cell] -= 1;
            courses.all[courses.starts[cell] as usize] = course;
        }
        courses
    }

    /// Gives the places in `all` of those whom `course` may run into.
    pub fn find_neighbours(&self, course: &Course, found: &mut Vec<usize>) {
        let [x, y] = course.middle;
        for radius in RADII {
            found.clear();
            let is_near = |&other: &usize| {
                let [east, north] = self.all[other].middle;
                (east - x).abs() <= radius && (north - y).abs() <= radius
            };
            for row in (y - radius) as usize..=(y + radius) as usize {
                for span in self.spans(row as f32, [x - radius, x + radius]) {
                    found.extend(span.filter(is_near).take(MOST_NEIGHBOURS - found.len()));
                }
            }
            if found.len() >= ENOUGH_NEIGHBOURS {
                return;
            }
        }
    }

    /// Of `all`, for the cells of one row between two places. The second is for those that wrap round.
    fn spans(&self, y: f32, ends: [f32; 2]) -> [Range<usize>; 2] {
        let [west, east] = ends.map(|x| self.cell([x, y]));
        let [from, to] = [west, east + 1].map(|cell| self.starts[cell] as usize);
        if west <= east { [from..to, 0..0] } else { [from..self.all.len(), 0..to] }
    }

    fn cell(&self, [x, y]: [f32; 2]) -> usize {
        (y as usize * self.columns + column(x)) & (self.starts.len() - 2)
    }
}

fn column(x: f32) -> usize {
    (x * COLUMNS_A_METRE) as usize
}
