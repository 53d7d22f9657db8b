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
    /// The asker's venue clock, if it has one, and which setting that goes back to.
    pub has: Option<(Time, Setting)>,
}

/// Tells one setting of the venue's clock, from the wall clocks, from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TellTime {
    pub question: AskTime,
    /// What the replica's machine believes.
    pub wall: Time,
    /// The venue's clock, if the replica has it yet.
    pub venue: Option<Time>,
    pub setting: Setting,
}

/// A process's clock to its own part, while the control replicas' wall clocks are far from the venue's clock, and
/// once when they no longer are. Tickets are judged by the wall clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WallOffset {
    /// How far they are ahead.
    pub micros: i64,
}
