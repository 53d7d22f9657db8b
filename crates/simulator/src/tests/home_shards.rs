//! Shows with so many gates that each has one of the two shards for its home.

use std::time::Duration;

use quayside_cluster::protocol::address::GateId;
use quayside_cluster::{Address, Layout};
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Summary, Victim, play};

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

/// All gates but two are killed, so many players come to one that has other home shards.
#[test]
fn any_gate_serves_any_body_while_players_come_and_go_and_parts_fail() {
    [4, 5].into_par_iter().for_each(|seed| {
        let (seconds, mut script) = (Duration::from_secs, Script::with_profile(FaultProfile::Storm, seed));
        let kill =
            |id| Fault::plain(seconds(3), Harm::Kill, Victim::Part(Address::Gate(GateId(id))), seconds(7));
        script.faults.extend((2..18).map(kill));
        let written = play_with_18_gates(script).shards_written;
        assert!(written.values().any(|shards| shards.len() > 1), "seed {seed}: {written:?}");
    });
}
