//! What a frontend has been told of the show. All of its parts read this, and none of them changes it.

use std::sync::Arc;

use quayside_cluster::protocol::control::ClusterState;
use quayside_wire::{Numbering, Terms, Time, describe_venue, venue_tag};
use quayside_world::Tick;

use super::venue_parts::VenueParts;
use super::view::Announcements;

#[derive(Debug, Default)]
pub struct Context {
    /// The latest time that the gate has been told. It never goes back.
    pub now: Time,
    /// None until the control group has been heard.
    pub config: Option<Config>,
    pub announcements: Announcements,
    /// Until then no ban or change of ticket keys that the gate lacks can be a second old. See `sessions::ban_lease`.
    pub ban_lease: Time,
    /// As of the last wake.
    pub keeps_newcomers_out: bool,
}

/// The cluster state, and what players are told of it.
#[derive(Debug)]
pub struct Config {
    pub cluster_state: Arc<ClusterState>,
    pub terms: Terms,
    pub venue: VenueParts,
}

impl Context {
    /// A gate that may have missed a ban welcomes nobody and shows nobody anything. It still takes inputs to the log,
    /// which knows, and answers them. Its partners see that it sends no final ticks, and step in.
    pub fn may_serve(&self) -> bool {
        self.now < self.ban_lease
    }

    pub fn tick_at(&self, time: Time) -> Option<Tick> {
        Some(self.config.as_ref()?.terms.schedule.tick_at(time))
    }

    pub fn numbering(&self) -> Option<Numbering> {
        self.config.as_ref()?.cluster_state.admission.numbering
    }

    /// Returns whether players must be told of new terms.
    pub fn hear_cluster_state(&mut self, cluster_state: Arc<ClusterState>) -> bool {
        if let Some(config) = &mut self.config
            && config.cluster_state.schedule == cluster_state.schedule
            && config.cluster_state.venue == cluster_state.venue
        {
            // They may have changed and changed back in versions that this gate has missed, and another gate have told of that.
            if cluster_state.version > config.cluster_state.version + 1 {
                config.terms.version = cluster_state.version;
            }
            config.cluster_state = cluster_state;
            return false;
        }
        let description = describe_venue(&cluster_state.venue);
        let terms = Terms {
            version: cluster_state.version,
            schedule: cluster_state.schedule,
            venue: venue_tag(&description),
        };
        let mut venue = self.config.take().map(|old| old.venue).unwrap_or_default();
        venue.replace(description);
        self.config = Some(Config { cluster_state, terms, venue });
        true
    }
}
