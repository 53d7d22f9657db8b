//! Where many blocks or zones are near one place, a move needs only the few that decide it: the deepest wall, the highest floor.
//! They are found by branch and bound, and the move is then the same to the bit as with all of them.

use std::cmp::Reverse;

use super::solid::{Intrusion, Solid};
use super::{Disc, STEP, held_at, note_look};
use crate::{Access, Body, Bounds, Place};

/// What the solids near a place are wanted for. Each must be answered alike by all blocks and by those that decide it.
#[derive(Clone, Copy)]
pub(super) enum Question {
    /// The first of the deepest that are too high to step onto.
    Wall(Disc),
    /// What holds it up. It is no smaller than [`Body::MIN_RADIUS`].
    Floor(Disc),
    /// Whether there is a wall within this clearance, and what holds it up.
    FloorIfClear(Disc, i32),
    /// The highest that is all round a place to this reach, and the highest that is within it.
    Level(Place, i32),
    Underfoot(Place),
    /// How far those that its centre is deep in reach to each side.
    Around(Disc),
    /// Whether a corner is in this area.
    Corner(Bounds),
    /// Whether a wall that its centre is not in meets this way.
    Way(Disc, [Place; 2]),
}

impl Question {
    /// As [`Disc::leaving`].
    pub fn leaving(self) -> Option<Place> {
        match self {
            Question::Wall(disc) | Question::Floor(disc) | Question::Around(disc) => disc.leaving,
            Question::FloorIfClear(disc, _) | Question::Way(disc, _) => disc.leaving,
            Question::Level(..) | Question::Underfoot(_) | Question::Corner(_) => None,
        }
    }

    /// A solid that does not meet this has no bearing on it.
    #[inline(always)]
    pub fn area(self) -> Bounds {
        match self {
            Question::Wall(disc) | Question::Floor(disc) => Bounds::at(disc.centre).grown(disc.radius),
            Question::FloorIfClear(Disc { centre, .. }, reach) | Question::Level(centre, reach) => {
                Bounds::at(centre).grown(reach)
            }
            Question::Underfoot(place) => Bounds::at(place).grown(Body::MIN_RADIUS),
            Question::Around(disc) => Bounds::at(disc.centre),
            Question::Corner(area) => area,
            Question::Way(_, [from, to]) => Bounds::at(from).union(Bounds::at(to)),
        }
    }
}

/// Each group is followed by the groups of its first half, and then by those of its second.
#[derive(Clone, Debug)]
pub(super) struct Tree(Vec<Group>);

/// The least and the most of each number of some blocks. For one block it is exact.
#[derive(Clone, Copy, Debug)]
pub(super) struct Group {
    pub outer: Bounds,
    /// What they all cover. Its least may be over its most.
    inner: Bounds,
    lowest: i32,
    pub highest: i32,
    /// Whom they all let through.
    admits: Access,
    first: u32,
    pub last: u32,
}

impl Tree {
    /// Of those `solids` that are `wanted`. There must be some.
    pub fn new(solids: &[Solid], wanted: impl Fn(&Solid) -> bool) -> Tree {
        let one = |(&Solid { bounds, highest, admits, .. }, nth): (&Solid, u32)| Group {
            outer: bounds,
            inner: bounds,
            lowest: highest,
            highest,
            admits,
            first: nth,
            last: nth,
        };
        let mut blocks = Vec::from_iter(solids.iter().zip(0..).filter(|(solid, _)| wanted(solid)).map(one));
        let mut tree = Tree(Vec::with_capacity(2 * blocks.len()));
        tree.add(&mut blocks);
        tree
    }

    /// Halves them by the number in which they differ most.
    fn add(&mut self, blocks: &mut [Group]) {
        let all = blocks.iter().copied().reduce(Group::union).expect("no half is empty");
        self.0.push(all);
        if blocks.len() > 1 {
            let ranges = all.ranges();
            let widest = (0..ranges.len()).max_by_key(|&of| ranges[of][1].abs_diff(ranges[of][0]));
            let half = blocks.len() / 2;
            blocks.select_nth_unstable_by_key(half, |it| (widest.map(|of| it.ranges()[of]), it.first));
            let (one, other) = blocks.split_at_mut(half);
            self.add(one);
            self.add(other);
        }
    }

    /// The numbers of those of `blocks` that decide a question, among those that count and are not `passed`.
    pub fn deciding(
        &self,
        question: Question,
        blocks: &[Solid],
        counts: impl Fn(usize) -> bool + Copy,
        passed: impl Fn(&Group) -> bool + Copy,
    ) -> [Option<u32>; 4] {
        let wall = |disc: Disc, radius: i32, over: i32| {
            let depth = |it: &Group| Some(it.intrusion(disc.centre, radius)?.depth);
            self.best_unless(counts, passed, |it| {
                Some(((it.highest > over).then(|| depth(it))??, Reverse(it.first)))
            })
        };
        let floor = |disc: Disc, clearance: i32| {
            let (radius, step) = (disc.radius.max(Body::MIN_RADIUS), disc.z.saturating_add(STEP));
            self.best_unless(counts, passed, |it| {
                let met = (it.lowest <= step).then(|| it.intrusion(disc.centre, clearance))??;
                let depth = met.depth.saturating_sub(clearance - radius);
                (depth > 0).then(|| held_at(Intrusion { depth, top: it.highest.min(step), ..met }, radius))
            })
        };
        let highest =
            |is: &dyn Fn(&Group) -> bool| self.best_unless(counts, passed, |it| is(it).then_some(it.highest));
        let two = |one, other| [one, other, None, None];
        match question {
            Question::Wall(disc) => two(wall(disc, disc.radius, disc.z.saturating_add(STEP)), None),
            Question::Floor(disc) => two(floor(disc, disc.radius), None),
            Question::FloorIfClear(disc, clearance) => {
                let wall = wall(disc, clearance, disc.z.saturating_add(STEP).max(0));
                two(wall.or_else(|| floor(disc, clearance)), None)
            }
            Question::Level(place, reach) => two(
                highest(&|it| it.outer.grown(-reach).contains(place)),
                highest(&|it| it.outer.grown(reach).contains(place)),
            ),
            Question::Underfoot(place) => {
                let radius = Body::MIN_RADIUS;
                two(
                    highest(&|it| it.intrusion(place, radius).is_some_and(|it| it.is_underfoot(radius))),
                    None,
                )
            }
            Question::Around(Disc { centre, z, .. }) => std::array::from_fn(|side| {
                self.best_unless(
                    counts,
                    passed,
                    |&Group { outer: outer @ Bounds { min, max }, highest, .. }| {
                        let is_around = highest > z.saturating_add(STEP) && outer.contains(centre);
                        is_around.then_some([!min.x, max.x, !min.y, max.y][side])
                    },
                )
            }),
            Question::Corner(area) => {
                two(self.best_unless(counts, passed, |it| it.may_have_corner_in(area).then_some(())), None)
            }
            Question::Way(disc, [from, to]) => {
                let (path, step) = (question.area(), disc.z.saturating_add(STEP));
                let may_bar =
                    |it: &Group| it.highest > step && it.outer.meets(path) && !it.inner.contains(disc.centre);
                let bars = |nth| counts(nth) && blocks[nth].meets(from, to);
                two(self.best_unless(bars, passed, |it| may_bar(it).then_some(())), None)
            }
        }
    }

    fn best_unless<S: Ord + Copy>(
        &self,
        counts: impl Fn(usize) -> bool,
        passed: impl Fn(&Group) -> bool,
        score: impl Fn(&Group) -> Option<S>,
    ) -> Option<u32> {
        self.best(counts, |it| if passed(it) { None } else { score(it) })
    }

    /// The number of a block with the highest score, among those that count. No group may score under any of its blocks.
    pub fn best<S: Ord + Copy>(
        &self,
        counts: impl Fn(usize) -> bool,
        score: impl Fn(&Group) -> Option<S>,
    ) -> Option<u32> {
        let mut best = None;
        search(&self.0, score(&self.0[0]), &counts, &score, &mut best);
        best.map(|(_, nth)| nth)
    }
}

/// `most` is the score of the first group, which holds the others.
fn search<S: Ord + Copy>(
    groups: &[Group],
    most: Option<S>,
    counts: &impl Fn(usize) -> bool,
    score: &impl Fn(&Group) -> Option<S>,
    best: &mut Option<(S, u32)>,
) {
    note_look();
    let Some(most) = most.filter(|&most| best.is_none_or(|(best, _)| most > best)) else { return };
    if let [block] = groups {
        *best = counts(block.first as usize).then_some((most, block.first)).or(*best);
        return;
    }
    let (one, other) = groups[1..].split_at(groups.len().div_ceil(2) / 2 * 2 - 1);
    let [one, other] = [one, other].map(|half| (half, score(&half[0])));
    for (half, most) in if one.1 >= other.1 { [one, other] } else { [other, one] } {
        search(half, most, counts, score, best);
    }
}

impl Group {
    fn union(self, other: Group) -> Group {
        let [a, b] = [self.inner, other.inner];
        Group {
            outer: self.outer.union(other.outer),
            inner: Bounds {
                min: Place { x: a.min.x.max(b.min.x), y: a.min.y.max(b.min.y) },
                max: Place { x: a.max.x.min(b.max.x), y: a.max.y.min(b.max.y) },
            },
            lowest: self.lowest.min(other.lowest),
            highest: self.highest.max(other.highest),
            admits: Access(self.admits.0 & other.admits.0),
            first: self.first.min(other.first),
            last: self.last.max(other.last),
        }
    }

    /// For zones: whether none of them is a wall to one of this role, who may be `leaving` some.
    pub fn lets_through(&self, role: Access, leaving: Option<Place>) -> bool {
        self.admits.meets(role) || leaving.is_some_and(|at| self.inner.contains(at))
    }

    /// Of their west, east, south and north sides, and their tops.
    fn ranges(&self) -> [[i32; 2]; 5] {
        let Group { outer, inner, lowest, highest, .. } = *self;
        [
            [outer.min.x, inner.min.x],
            [inner.max.x, outer.max.x],
            [outer.min.y, inner.min.y],
            [inner.max.y, outer.max.y],
            [lowest, highest],
        ]
    }

    /// A disc is no deeper in any of them.
    fn intrusion(&self, centre: Place, radius: i32) -> Option<Intrusion> {
        let is_near = self.outer.grown(radius).contains(centre);
        is_near.then(|| Intrusion::in_rectangle(centre, radius, self.outer, self.highest))?
    }

    fn may_have_corner_in(&self, Bounds { min, max }: Bounds) -> bool {
        let [west, east, south, north, _] = self.ranges();
        let any = |sides: [[i32; 2]; 2], from, to| sides.iter().any(|side| side[0] <= to && from <= side[1]);
        any([west, east], min.x, max.x) && any([south, north], min.y, max.y)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::digest::mix;
    use crate::{Block, Ground, Heights, PlayerRole, Rules, Venue, Zone, units};

    /// Few values, so that many are the same.
    fn pile(seed: u64) -> Venue {
        let grain = [0.002, 0.05, 0.3][seed as usize % 3];
        let draw = |nth: u64, of: u64| (mix(mix(seed) ^ (5 * nth + of)) % 12) as f64;
        let block = |nth| {
            let [x, y, width, depth] = [0, 1, 2, 3].map(|of| draw(nth, of) * grain);
            let rect = Bounds::from_metres([2.0 + x, 2.0 + y, 2.3 + x + width, 2.3 + y + depth]);
            Block { rect, height: units(0.07 * draw(nth, 4)), underside: 0 }
        };
        let mut venue = Venue::hall(Place::from_metres(10.0, 10.0), (0..33 + 5 * seed).map(block).collect());
        venue.zones.insert("shut".into(), Zone::stage(Bounds::from_metres([2.5, 1.0, 3.0, 2.2])));
        // Half of the piles are zones too. Some of those have a top or an underside, or let fans in.
        let zone = |(nth, rect): (u64, Bounds)| {
            let mut zone = Zone::stage(rect);
            zone.admits.extend((draw(nth, 0) == 0.0).then_some(PlayerRole::Fan));
            zone.heights = match draw(nth, 5) as u32 {
                0..4 => Heights { top: units(0.6), ..Heights::ALL },
                4..8 => Heights { bottom: units(2.2), top: units(3.0) },
                _ => Heights::ALL,
            };
            (mix(nth).to_string(), zone)
        };
        let zones = (1000..1000 + (seed / 2 % 2) * (70 + 2 * seed)).map(|nth| (nth, block(nth).rect));
        venue.zones.extend(zones.map(zone));
        venue.blocks.truncate(if seed >= 60 && seed % 4 >= 2 { 3 } else { usize::MAX });
        venue
    }

    #[test]
    fn the_blocks_that_decide_a_move_give_what_all_of_them_give() {
        for seed in 0..88 {
            let rules = [Rules::Fourth, Rules::Fifth, Rules::LATEST][seed as usize % 5 % 3];
            let searched = Ground::new(&pile(seed)).under(rules);
            let mut scanned = searched.clone();
            scanned
                .exposed
                .iter_mut()
                .chain([&mut scanned.movables])
                .for_each(|it| (it.blocks, it.zones) = (0, None));
            let area = searched.movables.solids.iter().filter(|it| it.bounds.min.y > units(1.0));
            let area = area.map(|it| it.bounds).reduce(Bounds::union);
            let area = area.unwrap().grown(units(0.4));
            for nth in 0..1500 {
                let draw = |of: u64, below: i32| (mix(mix(seed << 32 | nth) ^ of) % below as u64) as i32;
                let x = area.min.x + draw(0, area.max.x - area.min.x);
                let centre = Place { x, y: area.min.y + draw(1, area.max.y - area.min.y) };
                let (role, clearance) = (PlayerRole::ALL[nth as usize % 2], units(0.2) + draw(2, 9000));
                let disc =
                    Disc { radius: draw(3, units(0.2)), ..Disc::broadest(centre, draw(4, 55_000), role) };
                let wanted = [5, 6].map(|of| draw(of, 8000) - 4000);
                let answers = [&searched, &scanned].map(|ground| {
                    (
                        ground.walk(disc, clearance, wanted, 4000),
                        ground.landing(centre, role),
                        ground.level_around(centre, disc.z, clearance, role),
                        ground.may_have_corner_near(disc, disc.radius),
                        ground.exits_barred_by(ground, disc),
                    )
                });
                assert_eq!(answers[0], answers[1], "with seed {seed}, for {disc:?}");
            }
        }
    }
}
