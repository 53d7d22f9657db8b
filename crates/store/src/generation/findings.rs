//! What a restore has found. It is stored with the new generation's first checkpoint: until that generation has history
//! of its own, another restore starts from there, and must come to the same.

use quayside_cluster::protocol::calls::CallRecord;
use quayside_formats::Record;
use quayside_wire::TicketKey;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use crate::archive::Hole;

/// None if an upgrade has opened the generation.
pub const FINDINGS: Record<Option<Findings>> = Record::named("findings");

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Every tick up to this one is in the new world, but for `gaps`, and nothing after it but the calls that are `salvaged`.
    pub whole_through: Tick,
    /// What is wrong with the history just after that, unless it simply ends.
    pub flaw: Option<String>,
    pub last_stored: Tick,
    /// What is wrong with it further back. It has cost the new world nothing but the events in `gaps`.
    pub passed_over: Option<String>,
    pub gaps: Vec<Hole>,
    /// Ticket keys that a call had set, and that gave way to a folder's new keys.
    pub(super) dropped_keys: Vec<TicketKey>,
    /// Those new keys, one for each restore that made some.
    pub(super) made_keys: Vec<TicketKey>,
    /// From sound segments beyond the flaw, the archives' latest calls, and logs that have survived.
    #[serde(default)]
    pub salvaged: Vec<CallRecord>,
}

impl Findings {
    /// These are of a generation that has no tick to go on from, and `earlier` of the restore that opened it.
    pub(super) fn after(self, earlier: Findings) -> Findings {
        let (flaw, last_stored) = if self.flaw.is_some() {
            (self.flaw, self.last_stored)
        } else {
            (earlier.flaw, earlier.last_stored)
        };
        let salvaged = [earlier.salvaged, self.salvaged].concat();
        Findings {
            flaw,
            last_stored,
            salvaged,
            passed_over: earlier.passed_over.or(self.passed_over),
            ..earlier
        }
    }
}
