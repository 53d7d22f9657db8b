//! Crowds that are hard to place, each in its own way.

use quayside_world::scenes::{Movement, Role, Scene};
use quayside_world::{Bounds, Lattice, Place, TICKS_PER_SECOND, Venue, units};

/// Everyone joins within this many seconds.
pub const JOINING_S: u64 = 4;

pub struct Show {
    pub name: &'static str,
    pub nodes: usize,
    venue: Venue,
    crowds: Vec<Crowd>,
}

#[derive(Clone, Copy)]
struct Crowd {
    count: usize,
    spawn: [f64; 4],
    /// The role of the crowd's n-th player, who is at this place, in this second of the show.
    role: Casting,
}

impl Show {
    pub fn scene(&self, seed: u64) -> Scene {
        Scene::new(self.venue.clone(), seed)
    }

    /// What happens before each tick: joins, and new roles once a second.
    pub fn cues(&self, seed: u64) -> impl FnMut(&mut Scene) + use<> {
        let lattice = |crowd: &Crowd| Lattice::new(&self.venue, Bounds::from_metres(crowd.spawn));
        let mut doors: Vec<_> = self.crowds.iter().map(|&crowd| (crowd, lattice(&crowd), 0, 0)).collect();
        let mut players = Vec::new();
        move |scene| {
            let (tick, joining) = (scene.tick.0 as usize, (JOINING_S * TICKS_PER_SECOND) as usize);
            for (crowd, lattice, cursor, joined) in &mut doors {
                while *joined < crowd.count * joining.min(tick + 1) / joining {
                    scene.add(lattice.deal(cursor).expect("the area has room"), Role::default());
                    players.push((crowd.role, scramble(seed << 32 | *joined as u64) as usize));
                    *joined += 1;
                }
            }
            if tick >= joining && scene.tick.0.is_multiple_of(TICKS_PER_SECOND) {
                for ((role, body), (choose, n)) in scene.roles.iter_mut().zip(&scene.bodies).zip(&players) {
                    *role = choose(*n, body.place(), scene.tick.0 / TICKS_PER_SECOND);
                }
            }
        }
    }
}

type Casting = fn(usize, Place, u64) -> Role;

pub fn all() -> Vec<Show> {
    let pier = Venue::hall(Place::from_metres(2000.0, 12.0), Vec::new());
    let hall = Venue::hall(Place::from_metres(220.0, 26.0), Vec::new());
    let show = |name, nodes, crowds: &[(usize, [f64; 4], Casting)]| {
        let crowds = crowds.iter().map(|&(count, spawn, role)| Crowd { count, spawn, role }).collect();
        Show { name, nodes, venue: Venue::plaza(), crowds }
    };
    let house = [(20_000, PIT, pit as Casting), (20_000, PLAZA, plaza)];
    vec![
        show("churn", 12, &[(3000, [60.0, 80.0, 140.0, 130.0], churn)]),
        show("club", 8, &[(1200, [90.0, 10.0, 110.0, 25.0], pit), (800, BACK, back)]),
        show("crush", 16, &[(8500, [78.0, 10.0, 122.0, 46.0], pit)]),
        show("gig", 12, &[(3000, [85.0, 10.0, 115.0, 40.0], gig)]),
        show("brink", 12, &[(3600, [85.0, 10.0, 115.0, 40.0], gig)]),
        show("mosh", 8, &[(2500, FLOOR, |_, _, _| mosh(FLOOR))]),
        show("throng", 16, &[(9000, PIT, |_, _, _| wander(PIT))]),
        show("standing", 16, &[(8500, [78.0, 10.0, 122.0, 46.0], |n, at, _| sway(n, at))]),
        show("waiting", 400, &[(18_400, PIT, |n, at, _| sway(n, at))]),
        show("idle", 16, &[(6500, [78.0, 10.0, 122.0, 46.0], |n, at, _| sway(n, at))]),
        show("knots", 12, &[(4000, [60.0, 80.0, 120.0, 120.0], |_, at, s| huddle(at, s, 9.0, 10))]),
        show("crossing", 16, &[(3000, WEST, |n, _, _| go(n, EAST)), (3000, EAST, |n, _, _| go(n, WEST))]),
        show("heap", 12, &[(5000, [60.0, 80.0, 140.0, 130.0], |_, _, s| heap(s))]),
        Show { venue: pier, ..show("pier", 16, &[(6000, PIER, pier_walk)]) },
        Show {
            venue: hall,
            ..show(
                "tides",
                48,
                &[(6000, [2.0, 1.0, 92.0, 25.0], eastward), (6000, [128.0, 1.0, 218.0, 25.0], westward)],
            )
        },
        show("march", 400, &[(20_000, PIT, march), (20_000, PLAZA, march)]),
        show("house-on-8", 8, &house),
        show("house", 400, &house),
    ]
}

const PIT: [f64; 4] = [70.0, 10.0, 130.0, 70.0];
const PLAZA: [f64; 4] = [0.0, 75.0, 200.0, 160.0];
const BACK: [f64; 4] = [80.0, 30.0, 120.0, 60.0];
const FLOOR: [f64; 4] = [85.0, 80.0, 115.0, 110.0];
const WEST: [f64; 4] = [50.0, 80.0, 95.0, 140.0];
const EAST: [f64; 4] = [105.0, 80.0, 150.0, 140.0];
const PIER: [f64; 4] = [0.0, 0.0, 2000.0, 12.0];

fn churn(n: usize, at: Place, second: u64) -> Role {
    if n % 10 < 3 { mosh([80.0, 90.0, 120.0, 120.0]) } else { huddle(at, second, 4.8, 4) }
}

/// Presses; then most jump, and some shove or surf; then a mosh pit opens.
fn pit(n: usize, at: Place, second: u64) -> Role {
    let (to, ring) = (Place::from_metres(100.0, 10.0), [80.0, 35.0, 96.0, 51.0]);
    let jumps_a_minute = if (12..22).contains(&second) && n % 10 < 6 { 128 } else { 0 };
    let shoves_a_minute = if second >= 14 && (n / 10).is_multiple_of(10) { 30 } else { 0 };
    let movement = match second {
        20.. if Bounds::from_metres(ring).contains(at) => mosh(ring).movement,
        16.. if (n / 100).is_multiple_of(200) => Movement::Surf { to },
        _ => Movement::Press { to },
    };
    Role { movement, jumps_a_minute, shoves_a_minute }
}

/// Presses, while a fifth mosh at the back and others jump.
fn gig(n: usize, _: Place, second: u64) -> Role {
    let press = Role::from(Movement::Press { to: Place::from_metres(100.0, 10.0) });
    match n % 10 {
        0..2 if second >= 3 => mosh([92.0, 28.0, 108.0, 40.0]),
        2..5 if second >= 3 => Role { jumps_a_minute: 128, ..press },
        _ => press,
    }
}

/// Runs at those who come the other way, presses on, and turns back.
fn eastward(n: usize, _: Place, second: u64) -> Role {
    let to = Place::from_metres(if second < 34 { 200.0 } else { 10.0 }, 13.0);
    let shoves_a_minute = if second >= 24 && n % 10 < 3 { 120 } else { 0 };
    Role {
        shoves_a_minute,
        ..if (20..34).contains(&second) { Movement::Press { to } } else { Movement::Go { to, speed: 3.5 } }
            .into()
    }
}

fn westward(n: usize, _: Place, second: u64) -> Role {
    let (to, jumps_a_minute) =
        (Place::from_metres(20.0, 13.0), if second >= 24 && n % 10 < 8 { 140 } else { 0 });
    Role {
        jumps_a_minute,
        ..if second >= 20 { Movement::Press { to } } else { Movement::Go { to, speed: 3.5 } }.into()
    }
}

/// All of a full house makes for one spot, and then for another.
fn march(_: usize, _: Place, second: u64) -> Role {
    Movement::Press { to: Place::from_metres(if second < 28 { 100.0 } else { 150.0 }, 80.0) }.into()
}

fn back(n: usize, _: Place, second: u64) -> Role {
    if second >= 10 && n.is_multiple_of(4) { mosh([95.0, 35.0, 105.0, 45.0]) } else { wander(BACK) }
}

fn plaza(n: usize, at: Place, second: u64) -> Role {
    if n % 10 < 4 { huddle(at, second, 3.6, 12) } else { wander(PLAZA) }
}

fn pier_walk(n: usize, at: Place, second: u64) -> Role {
    if n.is_multiple_of(2) { huddle(at, second, 12.0, 10) } else { wander(PIER) }
}

/// All press on one spot, which then moves.
fn heap(second: u64) -> Role {
    Movement::Press { to: Place::from_metres(if second < 25 { 100.0 } else { 140.0 }, 105.0) }.into()
}

/// Packs toward the middle of a square of this side, and scatters. Each period has another grid of squares.
fn huddle(at: Place, second: u64, side_m: f64, period_s: u64) -> Role {
    if second % period_s >= period_s * 3 / 4 {
        return Movement::Wander { area: Bounds::at(at).grown(units(side_m * 2.0)) }.into();
    }
    let (side, shift) = (units(side_m), (scramble(second / period_s) >> 44) as i32);
    let middle = |along: i32| (along + shift) / side * side - shift + side / 2;
    Movement::Walk { to: Place { x: middle(at.x), y: middle(at.y) } }.into()
}

/// One in five shuffles about.
fn sway(n: usize, at: Place) -> Role {
    let area = Bounds::at(at).grown(units(0.2));
    if n.is_multiple_of(5) { Movement::Wander { area }.into() } else { Role::default() }
}

fn go(n: usize, [x0, y0, x1, y1]: [f64; 4]) -> Role {
    let [east, north] = [n % 1000, n / 1000 % 1000].map(|thousandths| thousandths as f64 / 1000.0);
    Movement::Walk { to: Place::from_metres(x0 + (x1 - x0) * east, y0 + (y1 - y0) * north) }.into()
}

fn mosh(area: [f64; 4]) -> Role {
    Movement::Mosh { area: Bounds::from_metres(area) }.into()
}

fn wander(area: [f64; 4]) -> Role {
    Movement::Wander { area: Bounds::from_metres(area) }.into()
}

fn scramble(n: u64) -> u64 {
    (0..3).fold(n, |n, _| (n ^ n >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}
