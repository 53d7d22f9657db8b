//! The cluster state as it is sent. Every part gets it each second, so it leaves out what is large and the asker has already:
//! the terrain, the venue's zones and blocks, and the code of a show's rules.

use std::cell::OnceCell;
use std::sync::Arc;

use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::message::PullControl;
use quayside_world::Venue;

/// The venue that this replica has last sent, and the version of the first cluster state that it sent with it.
#[derive(Debug, Default)]
pub struct VenueSent(Option<(Arc<Venue>, u64)>);

impl VenueSent {
    pub fn editions_of<'a>(&mut self, cluster_state: &'a ClusterState) -> Editions<'a> {
        self.0.take_if(|(venue, _)| !Arc::ptr_eq(venue, &cluster_state.venue));
        let &mut (_, venue_since) =
            self.0.get_or_insert_with(|| (cluster_state.venue.clone(), cluster_state.version));
        Editions { cluster_state, venue_since, has_one_venue: OnceCell::new(), made: Default::default() }
    }
}

/// Each is made once, if anyone needs it.
pub struct Editions<'a> {
    cluster_state: &'a ClusterState,
    venue_since: u64,
    has_one_venue: OnceCell<bool>,
    /// By whether it lacks the venue, and the code.
    made: [[OnceCell<Arc<ClusterState>>; 2]; 2],
}

impl Editions<'_> {
    /// Gives a `ControlUpdate` its `cluster_state` and its `venue_since`.
    pub fn answer(&self, pull: &PullControl) -> (Arc<ClusterState>, Option<u64>) {
        let whole = self.cluster_state;
        let has_venue = pull.cluster_state >= self.venue_since
            && *self.has_one_venue.get_or_init(|| whole.has_one_venue());
        let has_code = pull.modules != 0 && pull.modules == whole.modules_tag();
        let edition = self.made[usize::from(has_venue)][usize::from(has_code)].get_or_init(|| {
            let edition = match has_venue {
                true => whole.in_venue(&Venue::hall(whole.venue.size, Vec::new()).into()),
                false => whole.on(&Default::default()),
            };
            Arc::new(if has_code { edition.without_code() } else { edition })
        });
        (edition.clone(), has_venue.then_some(self.venue_since))
    }
}
