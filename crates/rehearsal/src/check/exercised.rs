//! Whether a run met the danger that each promise is about. One that it did not meet, it says nothing about.

use quayside_cluster::Address;
use quayside_wire::Turnaway;

use super::faults::{Troubles, struck};
use super::walk::Walk;
use super::{Evidence, overlap};
use crate::report::Exercised;
use crate::scenario::Harm;

pub fn exercised(evidence: &Evidence, walk: &Walk, troubles: &Troubles) -> Exercised {
    let (record, bots) = (&evidence.record, evidence.record.total(|_, _| true));
    let has_inputs = !record.accepted.is_empty();
    let crashed = |kind: fn(&Address) -> bool| {
        let mut crashes = struck(evidence)
            .filter(|(it, _)| matches!(it.fault.harm, Harm::Kill | Harm::Wipe | Harm::Rewind));
        crashes.any(|(strike, _)| strike.victims.iter().any(kind))
    };
    let has_failed = struck(evidence).any(|(strike, _)| strike.fault.harm != Harm::Drain);
    let was_overloaded = troubles.overloads.iter().any(|span| overlap(span, &evidence.script()));
    Exercised([
        // A replica crashed with acknowledged inputs in its log.
        has_inputs && crashed(|part| matches!(part, Address::Log(..))),
        // Inputs were in flight across a crash or a lost connection.
        has_inputs && (crashed(|_| true) || !record.outages.is_empty()),
        bots.all_inputs().refused > 0,
        !record.deliveries.is_empty(),
        !record.final_views.is_empty(),
        walk.islands.has_handoffs()
            || (walk.ownership.most_bodies > 0 && crashed(|part| matches!(part, Address::Sim(_)))),
        has_failed,
        has_inputs && walk.replay.as_ref().is_ok_and(|replay| replay.ticks > 0),
        // A head count is not overload, and overload at an empty door shows only half.
        was_overloaded && record.refused_joins.iter().any(|join| join.why == Turnaway::Overloaded),
        has_failed,
        record.lives.iter().any(|life| !life.is_honest()),
    ])
}
