//! Applies a tick's events to one lot's bodies.

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_world::{Body, BodyId, Bounds, Place, REACH, relocate_all, renew_all, trim_to_halo};

use super::feed::is_among;

/// A lot's *rim* is the other lots' bodies that its provisional lane predicts along with its own. It may have this
/// many, however few bodies the lot has.
const AFFORDABLE_RIM: usize = 400;

/// What a lot reads in one step: first the bodies that it steps, by id, then the others near them.
#[derive(Debug)]
pub struct Crowd {
    pub bodies: Vec<Body>,
    pub own: usize,
}

impl Crowd {
    /// This is all that a handoff is: the taker counts as its own a body that came with the halo, and the
    /// giver counts it as halo.
    pub fn assemble(lot: LotId, tick_events: &TickEvents, held: &[Body], halos: &[Packed<Body>]) -> Crowd {
        let (given, taken) = (given(lot, tick_events), taken(lot, tick_events));
        let mut bodies = Vec::with_capacity(held.len() + halos.iter().map(|halo| halo.len()).sum::<usize>());
        if given.is_empty() && taken.is_empty() {
            bodies.extend_from_slice(held);
        } else {
            let mut is_given = is_among(&given);
            bodies.extend(held.iter().filter(|body| !is_given(body.id)));
            halos.iter().for_each(|halo| bodies.extend(those_of(halo, &taken)));
            bodies.sort_by_key(|body| body.id);
        }
        let own = bodies.len();
        let Some(rectangle) = Bounds::around(bodies.iter().map(Body::place)).map(|it| it.grown(REACH)) else {
            return Crowd { bodies, own };
        };
        let is_near = |body: &&Body| rectangle.contains(body.place());
        bodies.extend(those_of(held, &given).filter(is_near));
        for halo in halos {
            let mut is_taken = is_among(&taken);
            bodies.extend(halo.iter().filter(is_near).filter(|body| !is_taken(body.id)));
        }
        // A compact lot has about as many around it as it has. A comb has the whole pit, and needs few of them.
        if bodies.len() - own > 3 * own.max(AFFORDABLE_RIM) {
            trim_to_halo(&mut bodies, own);
        }
        Crowd { bodies, own }
    }

    /// Brings the others that are within about `depth` of the lot's bodies to the front of the others, by id, and
    /// counts them. They serve only prediction, so no more are taken than would double the lot's work.
    #[inline]
    pub fn gather_rim(&mut self, depth: i32) -> usize {
        let (own, others) = self.bodies.split_at_mut(self.own);
        let Some(near) = Surroundings::of(own, depth) else { return 0 };
        let mut count = 0;
        for at in 0..others.len() {
            if near.contains(others[at].place()) {
                others.swap(count, at);
                count += 1;
            }
        }
        others[..count].sort_by_key(|body| body.id);
        count.min(own.len().max(AFFORDABLE_RIM))
    }
}

/// Those of `bodies` that are `wanted`. Both are by id.
fn those_of<'a>(bodies: &'a [Body], wanted: &[BodyId]) -> impl Iterator<Item = &'a Body> {
    wanted.iter().filter_map(|id| Some(&bodies[bodies.binary_search_by_key(id, |body| body.id).ok()?]))
}

/// All the ground within some depth of some bodies on both axes, and next to none that is twice as far from them.
///
/// Their rectangle alone would not do: that of a line of people round the pit holds the whole pit.
struct Surroundings {
    rectangle: Bounds,
    depth: i32,
    /// A bit for each square as wide as the depth, set if it holds a body. Rows and columns wrap round.
    held: Box<[[u64; SIDE / 64]]>,
}

const SIDE: usize = 256;

impl Surroundings {
    #[inline]
    fn of(bodies: &[Body], depth: i32) -> Option<Surroundings> {
        let rectangle = Bounds::around(bodies.iter().map(Body::place))?.grown(depth);
        let mut near = Surroundings { rectangle, depth, held: vec![[0; SIDE / 64]; SIDE].into() };
        for body in bodies {
            let [column, row] = near.square(body.place());
            near.held[row % SIDE][column % SIDE / 64] |= 1 << (column % 64);
        }
        Some(near)
    }

    #[inline]
    fn contains(&self, place: Place) -> bool {
        let [columns, rows] = self.square(place).map(|it| [it + SIDE - 1, it, it + 1].map(|it| it % SIDE));
        self.rectangle.contains(place)
            && rows.iter().any(|&row| {
                columns.iter().any(|column| self.held[row][column / 64] >> (column % 64) & 1 != 0)
            })
    }

    #[inline]
    fn square(&self, place: Place) -> [usize; 2] {
        [place.x, place.y].map(|at| (at as u32 / self.depth as u32) as usize)
    }
}

/// The bodies whose inputs `lot` applies in this tick. It is known before any halo has come.
pub fn members(lot: LotId, tick_events: &TickEvents, held: &[Body]) -> Vec<BodyId> {
    let given = given(lot, tick_events);
    let (mut members, mut is_given) = (Vec::from_iter(held.iter().map(|body| body.id)), is_among(&given));
    members.retain(|&body| !is_given(body));
    members.extend(arrivals(lot, tick_events));
    members
}

/// The bodies that `lot` takes, or that join it, in this tick.
pub fn arrivals(lot: LotId, tick_events: &TickEvents) -> impl Iterator<Item = BodyId> {
    taken(lot, tick_events).into_iter().chain(newcomers(lot, tick_events))
}

/// The bodies that join `lot` in this tick.
pub fn newcomers(lot: LotId, tick_events: &TickEvents) -> impl Iterator<Item = BodyId> {
    tick_events.joins.iter().filter(move |join| join.lot == lot).map(|join| join.body)
}

/// Shows the leavers out, lets in those joiners that belong here, relocates, and renews passes. `bodies` stays in order of id.
pub fn come_and_go(bodies: &mut Vec<Body>, tick_events: &TickEvents, belongs: impl Fn(&Join) -> bool) {
    if !tick_events.leaves.is_empty() {
        bodies.retain(|body| tick_events.leaves.binary_search_by_key(&body.id, |&(body, _)| body).is_err());
    }
    let before = bodies.len();
    bodies.extend(tick_events.joins.iter().filter(|join| belongs(join)).map(|join| tick_events.joiner(join)));
    if bodies.len() > before {
        bodies.sort_by_key(|body| body.id);
    }
    relocate_all(bodies, tick_events.relocated());
    renew_all(bodies, &tick_events.passes);
}

pub fn given(lot: LotId, tick_events: &TickEvents) -> Vec<BodyId> {
    sorted(
        tick_events
            .handoffs
            .iter()
            .filter(|handoff| handoff.giver == lot)
            .flat_map(|handoff| &handoff.bodies),
    )
}

fn taken(lot: LotId, tick_events: &TickEvents) -> Vec<BodyId> {
    sorted(
        tick_events
            .handoffs
            .iter()
            .filter(|handoff| handoff.taker == lot)
            .flat_map(|handoff| &handoff.bodies),
    )
}

fn sorted<'a>(bodies: impl Iterator<Item = &'a BodyId>) -> Vec<BodyId> {
    let mut bodies: Vec<BodyId> = bodies.copied().collect();
    bodies.sort();
    bodies
}

#[cfg(test)]
mod tests {
    use quayside_placement::{PlanInput, Planner, survey};
    use quayside_world::scenes::{Role, Scene, riot};
    use quayside_world::{Ground, HALO_DEPTH, Solver, Tick, Venue, halo, units};
    use rustc_hash::FxHashSet;

    use super::super::provisional::RIM;
    use super::*;

    /// It is given everyone whom its bodies depend on, and they come to the same bits as in the whole crowd.
    fn assert_has_its_halo(crowd: &Crowd, scene: &Scene) {
        let own = Vec::from_iter(crowd.bodies[..crowd.own].iter().map(|body| body.id.0 - 1));
        let given: FxHashSet<_> = crowd.bodies.iter().map(|body| body.id.0 - 1).collect();
        assert!(halo(&scene.bodies, &own, HALO_DEPTH).iter().all(|index| given.contains(index)));
        let (mut whole, mut piece, mut solver) =
            (scene.bodies.clone(), crowd.bodies.clone(), Solver::default());
        solver.advance(&scene.ground, &mut whole, scene.bodies.len());
        solver.advance(&scene.ground, &mut piece, crowd.own);
        assert!(own.iter().zip(piece).all(|(&index, body)| body == whole[index as usize]));
    }

    #[test]
    fn a_lot_that_is_strewn_through_a_riot_is_given_all_that_it_needs_of_it() {
        let mut scene = riot(3000, 1);
        for round in 0..20 {
            scene.run(0.5);
            let (held, others): (Vec<Body>, Vec<Body>) =
                scene.bodies.iter().partition(|it| it.id.0 % 40 == round);
            let crowd = Crowd::assemble(LotId(0), &TickEvents::default(), &held, &[others.into()]);
            assert!(crowd.bodies.len() < 2700, "{} are left", crowd.bodies.len());
            assert_has_its_halo(&crowd, &scene);
        }
    }

    /// A lot that has 1,200 in a corner of a pit of 20,000, and 300 more in `places`. Returns how many bodies its
    /// owner predicts, and how many the solver is given.
    fn work(places: impl Iterator<Item = [f64; 2]>) -> (usize, usize) {
        let mut scene = Scene::new(Venue::plaza(), 5);
        scene.fill(Bounds::from_metres([70.0, 10.0, 130.0, 70.0]), 20_000, Role::default());
        places.for_each(|[x, y]| scene.add(Place::from_metres(x, y), Role::default()));
        let corner = Bounds::from_metres([70.0, 10.0, 84.7, 24.7]);
        let (held, others): (Vec<Body>, Vec<Body>) =
            scene.bodies.iter().partition(|body| body.id.0 > 20_000 || corner.contains(body.place()));
        let mut crowd = Crowd::assemble(LotId(0), &TickEvents::default(), &held, &[others.clone().into()]);

        assert_has_its_halo(&crowd, &scene);
        assert!((1450..1550).contains(&crowd.own));
        (crowd.own + crowd.gather_rim(RIM), crowd.bodies.len())
    }

    #[test]
    fn a_line_of_people_round_the_pit_does_not_make_one_node_step_all_of_it() {
        let (predicted, given) = work((0..300).map(|nth| 0.6 * f64::from(nth)).map(|along| {
            [68.0 + (along - 60.0).clamp(0.0, 64.2), 12.0 + along.min(60.0) - (along - 124.2).max(0.0)]
        }));
        assert!(predicted < 1800 && given < 4500, "{predicted} predicted, of {given}");
    }

    #[test]
    fn no_shape_makes_an_owner_predict_over_twice_its_own() {
        let (predicted, _) =
            work((0..300).map(|nth| [72.0 + f64::from(nth % 18) * 3.3, 12.0 + f64::from(nth / 18) * 3.3]));
        assert!((2900..=3100).contains(&predicted), "{predicted}");
    }

    /// 12,000 stand apart, and 1,300 more are one island in `places`. Returns the most bodies that the solver of any
    /// lot has to look at, over the median lot's, once the planner has placed them.
    fn heaviest_lot(places: impl Iterator<Item = [f64; 2]>) -> f64 {
        let (mut scene, mut island) = (Scene::new(Venue::plaza(), 5), Scene::new(Venue::plaza(), 5));
        places.take(1300).for_each(|[x, y]| island.add(Place::from_metres(x, y), Role::default()));
        scene.fill(Bounds::from_metres([70.0, 10.0, 130.0, 70.0]), 12_000, Role::default());
        let is_clear = |body: &Body| {
            let near = Bounds::at(body.place()).grown(units(0.52));
            island.bodies.iter().all(|other| !near.contains(other.place()))
        };
        let places = scene.bodies.iter().filter(|body| is_clear(body)).chain(&island.bodies).map(Body::place);
        let bodies = Vec::from_iter((1..).zip(places).map(|(id, place)| Body::grown(BodyId(id), place)));

        let mut solver = Solver::default();
        solver.advance(&Ground::new(&scene.venue), &mut bodies.clone(), bodies.len());
        let surveys = vec![survey(LotId(0), Tick(6), &bodies, bodies.len(), solver.touches())];
        let plan =
            Planner::default().plan(PlanInput { surveys, lots: 9, fits: 1500, ..PlanInput::default() });
        let mut lots = vec![LotId(0); bodies.len()];
        for handoff in &plan.handoffs {
            handoff.bodies.iter().for_each(|body| lots[body.0 as usize - 1] = handoff.taker);
        }
        let work = |lot| {
            let (held, others): (Vec<Body>, Vec<Body>) =
                bodies.iter().partition(|body| lots[body.id.0 as usize - 1] == LotId(lot));
            Crowd::assemble(LotId(lot), &TickEvents::default(), &held, &[others.into()]).bodies.len()
        };
        let mut works = Vec::from_iter((0..9).map(work));
        works.sort_unstable();
        works[8] as f64 / works[4] as f64
    }

    #[test]
    fn a_square_island_costs_its_node_no_more_than_any_lot() {
        let times = heaviest_lot(
            (0..)
                .map(|nth| [nth % 36, nth / 36].map(f64::from))
                .map(|[x, y]| [90.0 + 0.33 * x, 30.0 + 0.33 * y]),
        );
        assert!(times < 2.0, "{times}");
    }

    /// Its back runs along the stage, and it has a tooth every 6 m.
    #[test]
    fn a_comb_costs_its_node_no_more_than_twice_any_lot() {
        let back = (0..150).map(|nth| [75.0 + 0.33 * f64::from(nth), 11.0]);
        let teeth = (9..).map(|nth| [75.0 + 5.94 * f64::from(nth % 9), 11.0 + 0.33 * f64::from(nth / 9)]);
        let times = heaviest_lot(back.chain(teeth));
        assert!(times < 2.0, "one lot's solver is given {times:.1} times as many bodies as the median's");
    }
}
