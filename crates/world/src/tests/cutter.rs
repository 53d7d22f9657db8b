//! The cutter: compact pieces of about one weight, and few moves when it cuts again.

use proptest::prelude::*;

use crate::{Axis, Bounds, Cutter, Lattice, Place, PlacementUnit, Venue, metres, units};

const PIT: Bounds = Bounds::from_metres([70.0, 10.0, 130.0, 70.0]);

fn placement_units(places: impl Iterator<Item = (Place, u32)>) -> Vec<PlacementUnit> {
    (0..)
        .zip(places)
        .map(|(label, (centre, weight))| PlacementUnit {
            centre,
            weight,
            piece: PlacementUnit::NO_PIECE,
            label,
        })
        .collect()
}

fn full_pit(pieces: usize) -> (Cutter, Vec<PlacementUnit>) {
    let mut pit =
        placement_units(Lattice::new(&Venue::plaza(), PIT).places().take(20_000).map(|place| (place, 1)));
    let mut cutter = Cutter::default();
    cutter.cut(&mut pit, pieces);
    (cutter, pit)
}

/// Cuts again, and gives how many have changed pieces.
fn moves(cutter: &mut Cutter, placement_units: &mut [PlacementUnit], pieces: usize) -> usize {
    placement_units.sort_by_key(|placement_unit| placement_unit.label);
    let before = placement_units.to_vec();
    cutter.cut(placement_units, pieces);
    placement_units
        .iter()
        .filter(|placement_unit| placement_unit.piece != before[placement_unit.label as usize].piece)
        .count()
}

fn assert_even_and_compact(placement_units: &[PlacementUnit], pieces: usize, longest_side_m: f64) {
    for piece in 0..pieces as u16 {
        let places = || {
            placement_units
                .iter()
                .filter(|placement_unit| placement_unit.piece == piece)
                .map(|placement_unit| placement_unit.centre)
        };
        let bounds = Bounds::around(places()).expect("no piece is empty");
        assert!(
            places().count() * pieces <= placement_units.len() * 13 / 10,
            "piece {piece} has {}",
            places().count()
        );
        assert!(
            metres(bounds.extent(bounds.longer_axis()) as i32) <= longest_side_m,
            "piece {piece}: {bounds:?}"
        );
    }
}

#[test]
fn a_pit_is_cut_into_compact_pieces_of_one_size() {
    assert_even_and_compact(&full_pit(24).1, 24, 21.0);
}

#[test]
fn a_crowd_that_sways_is_left_where_it_is() {
    let (mut cutter, mut pit) = full_pit(24);
    for sway in [0.4, -0.8, 0.8, -0.8, 0.8, -0.4] {
        pit.iter_mut().for_each(|placement_unit| placement_unit.centre.x += units(sway));
        assert_eq!(moves(&mut cutter, &mut pit, 24), 0);
    }
}

#[test]
fn adding_or_dropping_a_piece_moves_about_that_many_bodies() {
    let (mut cutter, mut pit) = full_pit(24);
    for pieces in [25, 26, 25, 24] {
        assert!((1..20_000 / 24).contains(&moves(&mut cutter, &mut pit, pieces)));
    }
    assert!(moves(&mut cutter, &mut pit, 23) < 3 * 20_000 / 24);
    assert_even_and_compact(&pit, 23, 31.0);
}

#[test]
fn cuts_are_turned_when_the_crowd_changes_its_shape() {
    let (mut cutter, mut pit) = full_pit(16);
    pit.iter_mut().for_each(|placement_unit| {
        placement_unit.centre = Place { x: placement_unit.centre.x * 16, y: placement_unit.centre.y / 16 }
    });
    (0..5).for_each(|_| cutter.cut(&mut pit, 16));
    assert_even_and_compact(&pit, 16, 16.0 * 60.0 / 16.0 * 1.3);
    assert_eq!((0..10).map(|_| moves(&mut cutter, &mut pit, 16)).sum::<usize>(), 0);
}

#[test]
fn a_placement_unit_heavier_than_a_share_takes_one_piece_and_leaves_none_empty() {
    let row = (0..400).map(|x| (Place::from_metres(f64::from(x), 0.0), if x == 200 { 1_000 } else { 1 }));
    let mut row = placement_units(row);
    Cutter::default().cut(&mut row, 5);
    let counts = [0, 1, 2, 3, 4]
        .map(|piece| row.iter().filter(|placement_unit| placement_unit.piece == piece).count());
    assert!(counts.iter().all(|count| (1..=101).contains(count)), "{counts:?}");
}

proptest! {
    #[test]
    fn every_placement_unit_ends_in_or_beside_the_cell_of_a_piece_that_exists(
        places in prop::collection::vec((0..units(40.0), 0..3i32, 1..2000u32), 0..200),
        counts in prop::collection::vec(1..70usize, 1..12),
    ) {
        let mut placement_units = placement_units(places.into_iter().map(|(x, y, weight)| (Place { x, y: y << 22 }, weight)));
        let (mut cutter, everywhere) = (Cutter::default(), Bounds::from_metres([-9.0, -9.0, 999.0, 999.0]));
        for pieces in counts {
            cutter.cut(&mut placement_units, pieces);
            let cells = cutter.cells(everywhere);
            prop_assert!(cells.iter().map(|&(piece, _)| usize::from(piece)).eq(0..pieces));
            let area = |cell: Bounds| u64::from(cell.extent(Axis::X)) * u64::from(cell.extent(Axis::Y));
            prop_assert_eq!(cells.iter().map(|&(_, cell)| area(cell)).sum::<u64>(), area(everywhere));
            for placement_unit in &placement_units {
                prop_assert!(cells[usize::from(placement_unit.piece)].1.grown(units(0.6)).contains(placement_unit.centre));
            }
        }
    }
}
