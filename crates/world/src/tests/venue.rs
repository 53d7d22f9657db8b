//! Venue files, and where joiners land.

use crate::{Body, BodyId, Bounds, Ground, Lattice, Place, Venue, metres};

fn venue(text: &str) -> Venue {
    Venue::from_toml("hall.toml", text).unwrap()
}

fn dealt(venue: &Venue, area: [f64; 4], count: usize) -> Vec<Place> {
    let places: Vec<_> = Lattice::new(venue, Bounds::from_metres(area)).places().take(count).collect();
    assert_eq!(places.len(), count);
    places
}

fn least_gap_m(mut places: Vec<Place>) -> f64 {
    places.sort();
    let gaps = places.iter().enumerate().flat_map(|(i, a)| {
        let near = places[i + 1..].iter().take_while(|b| metres(b.x - a.x) < 1.0);
        near.map(|b| metres(b.x - a.x).hypot(metres(b.y - a.y)))
    });
    gaps.fold(1.0, f64::min)
}

#[test]
fn the_default_venue_is_the_plaza_as_written() {
    let written = "size = [200, 160]
        zones = { pit = [70, 10, 130, 70], plaza = [0, 75, 200, 160], west = [0, 10, 65, 75], east = [135, 10, 200, 75] }
        blocks = [{ rect = [70, 0, 130, 10], height = 2.0 }]";
    assert_eq!(venue(written), Venue::plaza());
    assert_eq!(venue(""), Venue::plaza());
}

#[test]
fn a_venue_may_be_kilometres_long_with_thin_blocks() {
    let pier = venue("size = [12000, 8]\nblocks = [{ rect = [11000.2, 0, 11000.3, 8], height = 1.1 }]");
    assert_eq!((pier.blocks.len(), pier.zones.len()), (1, 0));
}

#[test]
fn a_bad_venue_is_refused_with_its_file_line_and_key() {
    let block = "[[blocks]]\nrect = [1, 1, 2, 2]\nheight = 1\n[[blocks]]\n";
    for (text, start) in [
        ("\nsize = [0, 5]", "hall.toml:2: `size`: write [x, y]"),
        ("size = [nan, 5]", "hall.toml:1: `size`: write [x, y]"),
        ("size = [5, 5, 5]", "hall.toml:1: `size`: write [x, y]"),
        ("size = [5, 'wide']", "hall.toml:1: `size[1]`: invalid type"),
        ("\n\nsise = [5, 5]", "hall.toml:3: `sise`: unknown field"),
        ("[zones]\nbar = [5, 5, 4, 9]", "hall.toml:2: `zones.bar`: a rectangle is"),
        ("zones = { bar = [5, 5, inf, 9] }", "hall.toml:1: `zones.bar`: reaches outside"),
        (
            &format!("{block}rect = [1, 1, 1.05, 2]\nheight = 1"),
            "hall.toml:5: `blocks[1].rect`: a block must",
        ),
        (&format!("{block}rect = [1, 1, 2, 2]\nheight = -1"), "hall.toml:6: `blocks[1].height`: must be"),
        (&format!("{block}rect = [1, 1, 2, 2]"), "hall.toml:4: `blocks[1]`: missing field `height`"),
        ("\nsize = [5, ", "hall.toml:2: "),
    ] {
        let error = Venue::from_toml("hall.toml", text).unwrap_err().to_string();
        assert!(error.starts_with(start), "{error}");
    }
}

#[test]
fn an_empty_area_takes_its_full_density_without_overlap() {
    for area @ [x0, y0, x1, y1] in
        [[70.0, 10.0, 130.0, 70.0], [90.0, 10.0, 110.0, 25.0], [0.0, 0.0, 12.0, 9.0]]
    {
        let places = dealt(&Venue::plaza(), area, (5.6 * (x1 - x0) * (y1 - y0)) as usize);
        assert!(places.iter().all(|&place| Bounds::from_metres(area).contains(place)));
        assert!(least_gap_m(places) > 0.42, "{area:?}");
    }
}

#[test]
fn however_few_join_they_are_spread_over_the_area() {
    for (count, area @ [x0, y0, x1, y1]) in [(160, [0.0, 0.0, 70.0, 45.0]), (800, [0.0, 0.0, 3000.0, 9.0])] {
        let mut cells = [0; 16];
        for place in dealt(&venue("size = [3000, 50]"), area, count) {
            let [x, y] = [metres(place.x) / (x1 - x0), metres(place.y) / (y1 - y0)].map(|at| at * 4.0);
            cells[x as usize * 4 + y as usize] += 1;
        }
        assert!(cells.iter().all(|cell: &usize| cell.abs_diff(count / 16) <= count / 40), "{cells:?}");
    }
}

#[test]
fn more_than_fit_land_on_different_spots_and_never_in_a_solid() {
    let hall = venue("size = [10, 10]\nblocks = [{ rect = [3, 0, 3.1, 8], height = 2 }]");
    let ground = Ground::new(&hall);
    for area in [[0.0, 0.0, 10.0, 10.0], [-5.0, 2.0, 4.0, 99.0], [9.9, 9.9, 10.0, 10.0], [8.0, 8.0, 1.0, 1.0]]
    {
        for (id, place) in (0..).zip(dealt(&hall, area, 3000)) {
            assert!(ground.depth_in_solid(&Body::grown(BodyId(id), place)) <= 0, "{place:?} of {area:?}");
        }
    }
    assert!(least_gap_m(dealt(&hall, [4.0, 4.0, 9.0, 9.0], 280)) > 0.05);
}

#[test]
fn an_area_that_is_all_stage_has_no_place() {
    let stage = Bounds::from_metres([80.0, 2.0, 90.0, 8.0]);
    assert_eq!(Lattice::new(&Venue::plaza(), stage).deal(&mut 0), None);
}
