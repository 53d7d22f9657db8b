//! What the control group says holds now, and the changes that other parts may propose to it.

use std::collections::BTreeSet;
use std::sync::Arc;

use quayside_wire::{Numbering, Schedule, TicketKey};
use quayside_world::{Bounds, Digest, Headcount, Straggler, Terrain, Tick, Venue};
use serde::{Deserialize, Serialize};

use crate::protocol::address::DirectorId;
use crate::protocol::airing::{Airing, Tuning};
use crate::protocol::assignment::Assignment;
use crate::protocol::cue_sheet::PerformersCue;
use crate::protocol::finality::{Checkpoint, LotHashes};
use crate::protocol::history::Head;
use crate::protocol::ids::LotId;
use crate::protocol::lineage::Lineage;
use crate::protocol::show::Module;
use crate::protocol::tick_events::Handoff;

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
    /// Those who by this tick had been in a closed zone for too long. The leader moves them out, and logs only that.
    #[serde(default)]
    pub stragglers: (Tick, Vec<Straggler>),
}

/// What holds now, as far as one control replica has heard. It runs ahead of the sealed tick events:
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
    /// The last checkpoint that a majority of the archives have synced. All later state can be computed from it, so the
    /// log keeps all tick events and inputs after it. At first it is the empty venue of tick 0.
    pub kept: Arc<Checkpoint>,
    #[serde(default)]
    pub kept_hashes: LotHashes,
    /// A later one, while the archives are away or slow. Its bodies may be only in memory. See [`ClusterState::latest`].
    #[serde(default)]
    pub unsynced: Option<(Arc<Checkpoint>, LotHashes)>,
    /// Every tick up to this one is in the object store, or is idle and needs no file.
    pub archived: Tick,
    /// How history ends there. By it an archive knows its own history from any other.
    pub head: Head,
    /// Joins are refused because the director measures overload (P9).
    pub overloaded: bool,
    /// Joins are refused because an operator says so.
    pub closed: bool,
    pub admission: Admission,
    #[serde(default)]
    pub airing: Airing,
}

/// What gates must know to decide who gets in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// How many removals, bans and unbans there have been. A gate that has heard of fewer asks for the rest.
    pub sanctions: u64,
    /// Unless there are none, these take the place of the cluster's `tickets.pub`.
    pub ticket_keys: Vec<TicketKey>,
    /// None only until a tick's events have given it.
    #[serde(default)]
    pub numbering: Option<Numbering>,
}

impl ClusterState {
    /// The checkpoint from which lanes and directors start. It is never over a few seconds behind the last final tick, and the
    /// lanes that have stepped it remember it. If all who had its bodies are gone, an archive computes them again.
    pub fn latest(&self) -> &Arc<Checkpoint> {
        self.unsynced.as_ref().map_or(&self.kept, |(checkpoint, _)| checkpoint)
    }

    pub fn latest_hashes(&self) -> &LotHashes {
        self.unsynced.as_ref().map_or(&self.kept_hashes, |(_, hashes)| hashes)
    }

    /// Stands for the modules in its checkpoints, and is 0 for none.
    pub fn modules_tag(&self) -> u64 {
        let ids = BTreeSet::from_iter(self.modules().map(|module| module.id.0));
        ids.into_iter().fold(0, |tag, id| tag ^ id)
    }

    /// As it is sent to one who has those modules. Every part is sent it each second.
    pub fn without_code(mut self) -> ClusterState {
        self.modules_mut().for_each(|module| module.code.clear());
        self
    }

    /// Undoes that, unless `known` lacks one of the modules.
    pub fn with_code_of(mut self, known: Option<&ClusterState>) -> Option<ClusterState> {
        for module in self.modules_mut().filter(|module| module.code.is_empty()) {
            module.clone_from(known?.modules().find(|it| it.id == module.id)?);
        }
        Some(self)
    }

    fn modules(&self) -> impl Iterator<Item = &Module> {
        let checkpoints = [&self.kept].into_iter().chain(self.unsynced.as_ref().map(|it| &it.0));
        checkpoints.flat_map(|it| &it.show).flat_map(|show| &show.modules)
    }

    fn modules_mut(&mut self) -> impl Iterator<Item = &mut Module> {
        let checkpoints = [&mut self.kept].into_iter().chain(self.unsynced.as_mut().map(|it| &mut it.0));
        checkpoints
            .flat_map(|it| &mut Arc::make_mut(it).show)
            .flat_map(|show| &mut Arc::make_mut(show).modules)
    }

    /// Whether its checkpoints have the venue that holds now, as they do but for a second or two after a change.
    pub fn has_one_venue(&self) -> bool {
        let Venue { size, zones, blocks, terrain: _ } = &*self.venue;
        let mut venues = [&self.kept, self.latest()].into_iter().map(|it| &it.venue);
        venues.all(|it| (&it.size, &it.zones, &it.blocks) == (size, zones, blocks))
    }

    /// The same, with this in the place of all its venues.
    pub fn in_venue(&self, venue: &Arc<Venue>) -> ClusterState {
        let moved = |it: &Checkpoint| Arc::new(Checkpoint { venue: (**venue).clone(), ..it.clone() });
        ClusterState {
            venue: venue.clone(),
            kept: moved(&self.kept),
            unsynced: self.unsynced.as_ref().map(|(it, hashes)| (moved(it), hashes.clone())),
            ..self.clone()
        }
    }

    /// The same, with all of its venues on this terrain. It is sent on a bare one.
    pub fn on(&self, terrain: &Terrain) -> ClusterState {
        ClusterState {
            venue: self.venue.on(terrain).into(),
            kept: self.kept.on(terrain).into(),
            unsynced: self.unsynced.as_ref().map(|(it, hashes)| (it.on(terrain).into(), hashes.clone())),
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
    /// Most archives have synced this. Ignored unless it is later than the kept one. `digests` are those of every tick after an
    /// earlier logged checkpoint, up to and including this one.
    Kept {
        checkpoint: Arc<Checkpoint>,
        digests: Vec<Digest>,
        #[serde(default)]
        hashes: LotHashes,
    },
    Archived(Tick, Head),
    /// From a gate. The cue sheet tells what became of it.
    Cue(PerformersCue),
    /// From an archive.
    Tuned(Tuning),
    /// As `Kept`, of one that is only final. Ignored unless it is later than the latest.
    Unsynced {
        checkpoint: Arc<Checkpoint>,
        digests: Vec<Digest>,
        hashes: LotHashes,
    },
}
