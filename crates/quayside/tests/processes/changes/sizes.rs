//! `change --players`, while a crowd plays.

use std::path::Path;

use super::deployment::Deployment;
use crate::PROGRAM;

#[test]
fn one_command_grows_a_cluster_and_another_shrinks_it_with_no_stop_and_never_below_its_crowd() {
    let (cluster, program) = (Deployment::open(4, ""), Path::new(PROGRAM));
    let small = cluster.config();
    let said = cluster.change(program, "--players 1700");
    let large = cluster.config();
    assert!(said.contains("4 gates, 6 sim nodes") && said.contains("Changed, with no stop"), "{said}");
    assert!(
        large.gates().all(|(gate, _)| cluster.operator().status(gate).is_ok()) && large.gates().count() == 4
    );

    for (players, why) in [(10, "40 are in the venue"), (40_000, "would not carry 40000 players")] {
        let (code, said) = cluster.try_change(program, &format!("--players {players}"));
        assert!(code == Some(2) && said.contains(why) && cluster.config() == large, "{said}");
    }
    assert!(cluster.change(program, "--players 100").contains("Changed, with no stop"));
    assert_eq!(cluster.config().parts.len(), small.parts.len());
    cluster.close();
}
