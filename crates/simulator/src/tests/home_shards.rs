//! Shows with so many gates that each has one of the two shards for its home.

use quayside_cluster::Layout;

use crate::{FaultProfile, Script, Summary, play};

fn play_with_18_gates(script: Script) -> Summary {
    let script = Script { gates: 18, layout: Layout { shards: 2, ..script.layout }, ..script.in_zones() };
    play(&script).unwrap_or_else(|breach| panic!("seed {}: {breach}", script.seed))
}

/// The very first comers are given partners before the directors have heard every gate.
#[test]
fn a_gate_whose_players_stay_sends_all_their_inputs_and_its_partners_copies_to_one_shard() {
    let calm = Script::with_profile(FaultProfile::Calm, 0);
    let show = play_with_18_gates(Script {
        players: 54,
        capacity: u32::MAX,
        steady: true,
        faults: Vec::new(),
        ..calm
    });
    let written = show.shards_written;
    assert!(
        written.len() == 18 && written.values().filter(|shards| shards.len() > 1).count() <= 3,
        "{written:?}"
    );
}
