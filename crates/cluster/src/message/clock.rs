//! How a process asks the control replicas for the time.

use std::time::Duration;

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

/// Anyone to a control replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AskTime {
    /// Tells this run of the asker from its earlier ones, whose uptimes mean nothing now.
    pub life: u64,
    /// The asker's uptime.
    pub asked: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TellTime {
    pub question: AskTime,
    /// What the replica's machine believes.
    pub wall: Time,
    /// The venue's clock, if the replica has it yet.
    pub venue: Option<Time>,
}
