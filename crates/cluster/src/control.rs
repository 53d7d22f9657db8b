//! What the control group records: who is in the venue, and who owns them.

use std::sync::Arc;

use quayside_wire::{Cue, PlayerId, Profile, Schedule, TicketKey};
use quayside_world::{
    Body, BodyId, Bounds, Digest, Headcount, MemberHash, Place, PlayerRole, Terrain, Tick, Venue,
};
use serde::{Deserialize, Serialize};

use crate::address::{DirectorId, NodeId, numbered};
use crate::archive::Head;
use crate::calls::CallRecord;
use crate::cues::{PerformersCue, SetChange};
use crate::finality::Checkpoint;
use crate::lineage::Lineage;

numbered! {
    /// The islands and pieces that one owner steps together. A lot is a set of bodies, not a place.
    LotId(u16);
    /// Counts the plans that the control group has accepted.
    PlanId(u64);
    /// Counts assignments. Output that names an older assignment than the latest may be from a deposed owner.
    AssignmentId(u64);
}

/// Everything that happens in one tick apart from inputs. It never changes once it is sealed.
///
/// A body is in at most one of a tick's joins, handoffs and leaves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TickEvents {
    pub tick: Tick,
    /// The one plan under which this tick can become final.
    pub plan: PlanId,
    /// The taker steps these bodies through this tick, from the giver's state of the tick before.
    pub handoffs: Vec<Handoff>,
    /// By id. They appear after the crowd has moved, and before it acts.
    pub joins: Vec<Join>,
    /// Whose those are, in the same order, so that a world can be restored from its history.
    pub players: Vec<PlayerId>,
    /// Of those joins whose tickets gave a role, a name or a look.
    pub profiles: Vec<(BodyId, Profile)>,
    /// By id. They go after the crowd has moved, so this tick's state is without them.
    pub leaves: Vec<(BodyId, LotId)>,
    /// Bodies that a steward moves. Each arrives afresh as a joiner would, and stays in its lot.
    pub relocations: Vec<Join>,
    /// Who is in each lot when the tick is over. A lot beyond the end is empty.
    pub member_hashes: Vec<MemberHash>,
    /// If it changes: who owns each lot, from this tick on.
    pub assignment: Option<Assignment>,
    /// If it changes, as it does in tick 1: the venue of this tick's joins and of every later move. Only a
    /// generation's first tick has its terrain.
    pub venue: Option<Venue>,
    /// If it starts or restarts with this tick.
    pub schedule: Option<Schedule>,
    /// In tick 1: the version of the rules that this world is stepped by.
    pub rules: Option<u32>,
    /// Those that the log has taken since the tick before, by number. Each is for a later tick, and moves no body.
    pub cues: Vec<Cue>,
    /// If a command has changed the set list since the tick before.
    pub set: Option<SetChange>,
    /// The digests that were announced for some earlier ticks, each recorded once, for replay to match.
    pub announced: Vec<(Tick, Digest)>,
    /// What operators and stewards have asked for since the tick before.
    pub calls: Vec<CallRecord>,
}

impl TickEvents {
    pub fn relocated(&self) -> Vec<Body> {
        self.relocations.iter().map(Join::newcomer).collect()
    }

    pub fn member_hash(&self, lot: LotId) -> MemberHash {
        self.member_hashes.get(lot.index()).copied().unwrap_or_default()
    }

    /// The lots that have anyone in them when the tick is over.
    pub fn peopled(&self) -> impl Iterator<Item = LotId> {
        (0..self.member_hashes.len() as u16).map(LotId).filter(|&lot| !self.member_hash(lot).is_empty())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub body: BodyId,
    pub place: Place,
    /// Of the floor there.
    pub elevation: i32,
    pub lot: LotId,
    pub role: PlayerRole,
}

impl Join {
    pub fn newcomer(&self) -> Body {
        Body::arrive(self.body, self.place).at_elevation(self.elevation).in_role(self.role)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    pub giver: LotId,
    pub taker: LotId,
    /// By id.
    pub bodies: Vec<BodyId>,
}

/// Which nodes step each lot. It never gets shorter: a lot that is not needed is only empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub id: AssignmentId,
    pub by_lot: Vec<LotAssignment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LotAssignment {
    pub owner: NodeId,
    /// They run the lot's final lane on the owner's behalf, on other machines. Usually one; more while
    /// one takes over from another.
    pub understudies: Vec<NodeId>,
}

impl LotAssignment {
    /// The owner first.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        std::iter::once(self.owner).chain(self.understudies.iter().copied())
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.nodes().any(|other| other == node)
    }
}

impl Assignment {
    pub fn of(&self, lot: LotId) -> Option<&LotAssignment> {
        self.by_lot.get(lot.index())
    }

    pub fn lots(&self) -> impl Iterator<Item = (LotId, &LotAssignment)> {
        (0..).map(LotId).zip(&self.by_lot)
    }
}

/// A change of ownership, as the director proposes it. It goes into the next tick's events to be sealed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Ignored unless its id follows that of the latest assignment.
    pub assignment: Option<Assignment>,
    /// A body is left out if it is not in the giver's lot, or the taker is not assigned.
    pub handoffs: Vec<Handoff>,
    /// Unless empty: from now on a joiner goes to the lot whose rectangle is nearest. At first, to lot 0.
    pub landings: Vec<(LotId, Bounds)>,
    /// Where the crowd was when it was surveyed, so that joiners land where there is room. The control group's
    /// leader keeps this for itself, and it is not logged.
    pub headcount: Option<Headcount>,
}

/// What holds now, as far as one control replica has heard. It runs ahead of the sealed [`TickEvents`]:
/// a node starts on a lot as soon as it is assigned, and works on the logged owner's behalf until the tick
/// from which the assignment holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    /// From 1, and higher whenever anything below has changed. The same on every replica.
    pub version: u64,
    pub lineage: Lineage,
    pub rules: u32,
    pub schedule: Schedule,
    pub venue: Arc<Venue>,
    pub assignment: Assignment,
    /// The director whose plans are accepted.
    pub director: DirectorId,
    /// The latest checkpoint that a majority of the archives have synced. Anyone may start from it, so the
    /// log keeps all tick events and inputs after it. At first it is the empty venue of tick 0.
    pub kept: Arc<Checkpoint>,
    /// Every tick up to this one is in the object store, or is idle and needs no file.
    pub archived: Tick,
    /// How history ends there. By it an archive knows its own history from any other.
    pub head: Head,
    /// Joins are refused because the director measures overload (P9).
    pub overloaded: bool,
    /// Joins are refused because an operator says so.
    pub closed: bool,
    pub admission: Admission,
}

/// What gates must know to decide who gets in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// How many removals, bans and unbans there have been. A gate that has heard of fewer asks for the rest.
    pub sanctions: u64,
    /// Unless there are none, these take the place of the cluster's `tickets.pub`.
    pub ticket_keys: Vec<TicketKey>,
}

impl ClusterState {
    /// The same, with both of its venues on this terrain. It is sent on a bare one.
    pub fn on(&self, terrain: &Terrain) -> ClusterState {
        ClusterState {
            venue: self.venue.on(terrain).into(),
            kept: self.kept.on(terrain).into(),
            ..self.clone()
        }
    }
}

/// A change for the control group to record. Each can safely be proposed twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Proposal {
    /// From a standby director: let me place the islands, if `instead_of` still does.
    Lead {
        instead_of: DirectorId,
    },
    /// Ignored unless it comes from the leading director.
    Plan(Plan),
    /// Ignored unless it comes from the leading director.
    Overloaded(bool),
    /// Ignored unless it is later than the one in the cluster state. `digests` are those of every tick after an
    /// earlier kept checkpoint, up to and including this one.
    Kept {
        checkpoint: Arc<Checkpoint>,
        digests: Vec<Digest>,
    },
    Archived(Tick, Head),
    /// From a gate. The cue sheet tells what became of it.
    Cue(PerformersCue),
}
