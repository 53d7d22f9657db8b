//! Scenes with a floor over another.

use quayside_world::{Ground, PlayerRole, VenueFile, metres, units};

use super::site::{Site, inside_out};
use crate::model::Shape;

const DECK: [f64; 4] = [20.0, 5.0, 35.0, 25.0];

fn ramp() -> Shape {
    Shape::prism(&[[10.0, 5.0, 0.0], [20.0, 5.0, 4.0], [20.0, 8.0, 4.0], [10.0, 8.0, 0.0]], -1.0)
}

fn floors(site: &Site, at: [f64; 2]) -> Vec<f64> {
    let ground = Ground::new(&site.0.file.venue);
    ground
        .floors_at(site.place(at), PlayerRole::Performer)
        .map(|z| (metres(z) * 10.0).round() / 10.0)
        .collect()
}

#[test]
fn a_deck_of_any_make_with_a_way_up_is_walked_on_and_under() {
    for deck in [Shape::cuboid(DECK, 3.7, 4.0), Shape::level(DECK, 4.0), inside_out(Shape::level(DECK, 4.0))]
    {
        let site = Site::yard([ramp(), deck, Shape::cuboid([25.0, 20.0, 30.0, 24.0], 0.0, 1.2)]);
        site.assert_problems(&[]);
        assert_eq!([floors(&site, [28.0, 15.0]), floors(&site, [28.0, 22.0])], [[0.0, 4.0], [1.2, 4.0]]);
        assert_eq!(site.walk([12.0, 6.5], [26.0, 6.5]), [26.0, 6.5, 4.0]);
        assert_eq!(site.walk([15.0, 15.0], [28.0, 15.0]), [28.0, 15.0, 0.0]);
    }
}

#[test]
fn a_wall_of_any_thickness_bars_only_the_floors_that_it_stands_on() {
    for ([bottom, top], bars) in [
        ([0.0, 3.7], [true, false]),
        ([0.0, 1.1], [true, false]),
        ([4.0, 5.1], [false, true]),
        ([0.0, 7.0], [true, true]),
    ] {
        let sheet =
            Shape::sheet(&[[27.0, 10.0, bottom], [27.0, 20.0, bottom], [27.0, 20.0, top], [27.0, 10.0, top]]);
        for wall in [sheet, Shape::cuboid([27.0, 10.0, 27.1, 20.0], bottom, top)] {
            let site = Site::yard([ramp(), Shape::cuboid(DECK, 3.7, 4.0), wall]);
            site.assert_problems(&[]);
            for (z, is_barred) in [0.0, 4.0].into_iter().zip(bars) {
                let end = [if is_barred { 27.0 } else { 32.0 }, 15.0, z];
                assert_eq!(site.walk_on(Some(z), [23.0, 15.0], [32.0, 15.0]), end, "from {bottom} to {top}");
            }
        }
    }
}

#[test]
fn a_third_floor_is_reached_by_a_ramp_that_one_can_walk_under() {
    let upper = Shape::sheet(&[[22.0, 10.0, 4.0], [30.0, 10.0, 8.0], [30.0, 13.0, 8.0], [22.0, 13.0, 4.0]]);
    let site = Site::yard([
        ramp(),
        Shape::cuboid(DECK, 3.7, 4.0),
        upper,
        Shape::cuboid([30.0, 5.0, 35.0, 25.0], 7.7, 8.0),
    ]);
    assert_eq!(floors(&site, [32.0, 20.0]), [0.0, 4.0, 8.0]);
    assert_eq!(site.walk_on(Some(4.0), [21.0, 11.5], [33.0, 11.5]), [33.0, 11.5, 8.0]);
    assert_eq!(site.walk_on(Some(4.0), [28.0, 7.0], [28.0, 18.0]), [28.0, 18.0, 4.0]);
    assert_eq!(site.walk_on(Some(4.0), [33.0, 11.5], [21.0, 11.5]), [26.0, 11.5, 4.0]);
}

#[test]
fn the_balcony_that_is_shipped_is_what_its_scene_bakes_to_with_each_zone_on_its_floor() {
    let site = Site::of(include_bytes!("../../../../venues/balcony.glb"));
    let shipped = VenueFile::from_toml("", include_str!("../../../../venues/balcony.venue")).unwrap();
    assert!(site.0.file == shipped, "docs/venues.md says how to bake it again");
    site.assert_problems(&[]);
    let zones = &shipped.venue.zones;
    let held = ["arcade", "balcony", "lounge", "pit"]
        .map(|name| [0.0, 3.6].map(|z| zones[name].heights.hold(units(z))));
    assert_eq!(held, [[true, false], [false, true], [false, true], [true, true]]);
    assert_eq!((zones["lounge"].admits.len(), zones["lounge"].passes), (1, 1));
}
