//! Two floors over one spot.

use quayside_world::Venue;

use crate::{FaultProfile, Script, play};

/// Those who land over the closed zone are upstairs. The deck is so low that both floors are among anyone's nearest.
const HALL: &str = "size = [16, 6]
blocks = [{ rect = [0, 0, 12, 6], height = 2.4, underside = 2.1 }]
zones.store = { rect = [0, 0, 7, 6], admits = [], heights = [0, 2.1] }";

#[test]
fn on_two_floors_the_nearest_are_exact_and_the_cluster_agrees_with_the_replay() {
    for profile in [FaultProfile::Calm, FaultProfile::SingleFaults] {
        let venue = Venue::from_toml("", HALL).unwrap();
        let script = Script { venue, players: 60, capacity: u32::MAX, ..Script::with_profile(profile, 1) };
        assert!(play(&script).unwrap_or_else(|breach| panic!("{breach}")).accepted > 0);
    }
}
