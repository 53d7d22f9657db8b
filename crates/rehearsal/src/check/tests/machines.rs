//! Where the time goes, by machine.

use quayside_cluster::protocol::address::MachineId;

use super::show::{GATES, SIMS, Show};
use crate::manifest::Host;
use crate::report::Phase;

#[test]
fn the_report_says_which_machines_a_tick_waits_for_and_how_each_kind_spends_its_time() {
    let mut show = Show::flawless();
    show.evidence.parts.extend([GATES[0], GATES[1], SIMS[0]].into_iter().zip([10, 11, 12].map(MachineId)));
    let host = |machine, cores, stolen_share| Host {
        machine: Some(machine),
        cores,
        stolen_share,
        ..Host::default()
    };
    show.evidence.manifest.hosts =
        vec![host(10, 6, 0.0), host(11, 2, 0.5), host(12, 4, 0.25), host(13, 1, 0.0)];
    show.hold_up(&[GATES[1]], 5.31, 5.39);
    let report = show.check();

    let heard = &report.phases[&Phase::Heard];
    assert_eq!((heard.machines, heard.half_ms.max, heard.all_ms.max), (2, Some(320.0), Some(390.0)));
    assert_eq!((heard.last[0].machine, heard.last[0].stolen_share), (11, Some(0.5)));
    let kinds = report.cluster.time_by_kind.iter().map(|(&kind, it)| (kind, it.cores, it.stolen_share));
    assert_eq!(Vec::from_iter(kinds), [("gate", 8, 0.125), ("other", 1, 0.0), ("sim", 4, 0.25)]);
}
