//! What a part keeps for the console, out of the messages that pass through it anyway. No message is sent just for
//! the console, and the crowd is held by reference, so the part's loop pays for a pointer and not for a copy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{CheckpointPart, Survey};
use quayside_cluster::{Address, Event, Message};
use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

use super::Status;

const MOST_EVENTS: usize = 4096;

/// How a part is, and what it has told since it was last asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusReport {
    pub status: Status,
    /// All times are by the venue's clock.
    pub now: Time,
    pub events: Vec<(Time, Event)>,
}

impl StatusReport {
    /// How far back it can go.
    pub const SPAN: Duration = Duration::from_secs(15);
}

#[derive(Default)]
pub(crate) struct ConsoleCache {
    pub cluster_state: Option<Arc<ClusterState>>,
    events: VecDeque<(Time, Event)>,
    /// Each lot's latest. Only the leading director gets surveys, and only archives get every checkpoint part.
    surveys: BTreeMap<LotId, Survey>,
    checkpoint_parts: BTreeMap<LotId, CheckpointPart>,
}

impl ConsoleCache {
    pub fn cares_for(me: Address, message: &Message) -> bool {
        match message {
            Message::ControlUpdate(control_update) => control_update.cluster_state.is_some(),
            Message::Survey(_) => true,
            Message::CheckpointPart(_) => matches!(me, Address::Archive(_)),
            _ => false,
        }
    }

    pub fn overhear(&mut self, message: &Message) {
        match message {
            Message::ControlUpdate(control_update) => {
                let told = control_update.cluster_state_for(self.cluster_state.as_deref());
                let cluster_states = self.cluster_state.take().into_iter().chain(told);
                self.cluster_state = cluster_states.max_by_key(|cluster_state| cluster_state.version);
            }
            Message::Survey(survey) => _ = self.surveys.insert(survey.lot, survey.clone()),
            Message::CheckpointPart(checkpoint_part) => {
                _ = self.checkpoint_parts.insert(checkpoint_part.lot, checkpoint_part.clone())
            }
            _ => {}
        }
    }

    pub fn note(&mut self, now: Time, event: &Event) {
        while self.events.pop_front_if(|(at, _)| now.since(*at) > StatusReport::SPAN).is_some() {}
        if self.events.len() == MOST_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back((now, event.clone()));
    }

    pub fn events_after(&self, time: Time) -> Vec<(Time, Event)> {
        self.events.range(self.events.partition_point(|&(at, _)| at <= time)..).cloned().collect()
    }

    pub fn surveys(&self) -> Vec<Survey> {
        self.surveys.values().filter(|survey| self.is_fresh(survey.tick)).cloned().collect()
    }

    pub fn checkpoint_parts(&self) -> Vec<CheckpointPart> {
        self.checkpoint_parts
            .values()
            .filter(|checkpoint_part| self.is_fresh(checkpoint_part.tick))
            .cloned()
            .collect()
    }

    /// Whether a lot's data of this tick is still to be shown. An emptied lot just stops sending. One that is
    /// changing owners is silent for a shorter time.
    fn is_fresh(&self, tick: Tick) -> bool {
        self.cluster_state
            .as_ref()
            .is_some_and(|cluster_state| tick + TICKS_PER_SECOND >= cluster_state.kept.tick)
    }
}
