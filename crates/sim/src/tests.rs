use quayside_cluster::protocol::address::{ArchiveId, DirectorId, ReplicaId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::finality::{Checkpoint, LotHash};
use quayside_cluster::protocol::ids::AssignmentId;
use quayside_cluster::protocol::message::{CheckpointPart, ControlUpdate, FetchCheckpointPart};
use quayside_wire::Schedule;
use quayside_world::{BodyId, MemberHash, Place, RULES_VERSION, StateSum, Venue};

use super::*;

const KEPT: Tick = Tick(300);

/// The inverse of `quayside_world`'s `mix`.
fn unmix(word: u64) -> u64 {
    let word = (word ^ word >> 31 ^ word >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let word = (word ^ word >> 27 ^ word >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    (word ^ word >> 30 ^ word >> 60).wrapping_sub(0x9e37_79b9_7f4a_7c15)
}

const NOW: Time = Time(1 << 50);

/// A node that has just started, and been given a lot of which the log has kept these bodies.
fn new_node(truth: &[Body]) -> (Sim, Outbox<Pass>) {
    let (now, lot, venue) = (NOW, LotId(0), Venue::plaza());
    let lots = vec![(lot, MemberHash::of(truth.iter().map(|body| body.id)), StateSum::of(truth))];
    let by_lot = vec![LotAssignment { owner: NodeId(0), understudies: Vec::new() }];
    let cluster_state = ClusterState {
        version: 1,
        lineage: Default::default(),
        rules: RULES_VERSION,
        schedule: Schedule { tick: KEPT, starts: now },
        venue: venue.clone().into(),
        assignment: Assignment { id: AssignmentId(1), by_lot },
        director: DirectorId(0),
        kept: Checkpoint { tick: KEPT, lots, ..Checkpoint::opening(venue) }.into(),
        kept_hashes: [(lot, LotHash::of(truth))].into_iter().collect(),
        unsynced: None,
        archived: Tick(0),
        head: Default::default(),
        overloaded: false,
        closed: false,
        airing: Default::default(),
        admission: Default::default(),
    };
    let layout = Layout { shards: 1, replicas: 3, directors: 3, archives: 3 };
    let (mut sim, mut out) = (Sim::new(layout, NodeId(0), MachineId(0)), Outbox::default());
    let (cluster_state, terrain) = (Some(cluster_state.into()), Some(Default::default()));
    let update =
        ControlUpdate { version: 1, cluster_state, terrain, sealed: KEPT, ..ControlUpdate::default() };
    sim.handle(now, Address::Log(Group::Control, ReplicaId(0)), update.into(), &mut out);
    sim.wake(now, &mut out);
    (sim, out)
}

#[test]
fn a_node_is_not_ready_until_its_lane_has_caught_up() {
    let bodies = vec![Body::arrive(BodyId(1), Place::from_metres(80.0, 40.0))];
    let (mut sim, mut out) = new_node(&bodies);
    assert_eq!(out.events.last(), Some(&Event::CatchesUp(true)));
    let part = CheckpointPart { tick: KEPT, lot: LotId(0), bodies: bodies.into() };
    sim.handle(NOW, Address::Sim(NodeId(1)), part.into(), &mut out);
    sim.wake(NOW, &mut out);
    assert_eq!(out.events.last(), Some(&Event::CatchesUp(false)));
}

/// Whether a new lane starts from `offered`, when the log has kept a checkpoint of `truth`.
fn starts_from(truth: &[Body], offered: &[Body]) -> bool {
    let ((mut sim, mut out), now, lot) = (new_node(truth), NOW, LotId(0));
    let archive = Address::Archive(ArchiveId(0));
    let part = Message::from(CheckpointPart { tick: KEPT, lot, bodies: offered.to_vec().into() });
    sim.handle(now, archive, part.clone(), &mut out);
    sim.handle(now, archive, FetchCheckpointPart { tick: KEPT, lot }.into(), &mut out);
    out.messages.contains(&(archive, part))
}

/// SECURITY.md: an archive's key cannot "pass off a wrong checkpoint, which lanes check against the log".
#[test]
fn a_lane_does_not_start_from_a_checkpoint_that_an_archive_has_forged() {
    let at = |id, x| Body::arrive(BodyId(id), Place::from_metres(x, 40.0));
    let truth = [at(1, 80.0), at(2, 90.0), at(3, 100.0)];
    let mut forged = [at(1, 10.0), at(2, 190.0), truth[2]];
    assert!(starts_from(&truth, &truth), "the true one");
    assert!(!starts_from(&truth, &forged), "a careless forgery");

    // The hash of a body can be run backwards. So the last eight bytes of any one can make up the difference.
    let needed = StateSum::of(&truth).0.wrapping_sub(StateSum::of(&forged[..2]).0);
    let mut words: [u64; 7] = bytemuck::cast(forged[2]);
    words[6] ^= unmix(StateSum::of(&forged[2..]).0) ^ unmix(needed);
    forged[2] = bytemuck::cast(words);
    assert_eq!(StateSum::of(&forged), StateSum::of(&truth));
    assert!(!starts_from(&truth, &forged), "two bodies are 70 and 100 m from where they were");
}
