//! No stored type changes unseen, and all that a release could have stored is still read.

use quayside_formats::Format;
use quayside_formats::pin::{Catalogue, TERRAIN};
use quayside_world::{Footing, Place, Slab, Terrain};

fn catalogue() -> Catalogue {
    let mut catalogue = Catalogue::default();
    quayside_log::stored::records(&mut catalogue);
    crate::log::records(&mut catalogue);
    crate::archive::records(&mut catalogue);
    catalogue.add(crate::generation::FINDINGS);
    catalogue
}

#[test]
fn the_stored_types_have_the_pinned_shapes() {
    catalogue().assert_is_pinned();
}

#[test]
fn every_field_and_variant_of_the_older_formats_is_read() {
    for format in Format::ALL.into_iter().filter(|&format| format < Format::CURRENT) {
        catalogue().assert_reads(format, &["segment"]);
    }
}

/// To the shapes it is only bytes.
#[test]
fn a_stored_terrain_means_what_it_did() {
    for (number, footing) in (0..).zip([Footing::Floor, Footing::Perch, Footing::Wall]) {
        let mut bytes = TERRAIN.to_vec();
        bytes[2] = number;
        let terrain = Terrain::from_bytes(bytes).unwrap();
        let corners =
            [(5, 5), (55, 5), (5, 55)].map(|(x, y)| Place { x: x * Slab::GRAIN, y: y * Slab::GRAIN });
        let slab =
            Slab { underside: 0, corners: corners.into(), height: 10 * Slab::GRAIN, slope: [1, -2], footing };
        assert_eq!((terrain.scenery(), terrain.slabs()), (Some(7), &[slab][..]));
    }
}
