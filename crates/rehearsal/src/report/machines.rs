//! Where the time goes, by machine.

use serde::Serialize;

use super::Spread;

/// A step of a tick that several machines share, in the order in which they end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Sim nodes' provisional passes.
    Predicted,
    /// Gates' rounds of frames.
    FramesSent,
    /// By the shards' leaders.
    Sealed,
    /// By the lots' owners.
    Stepped,
    /// Gates have word that it is final.
    Heard,
}

/// Over ticks: when so many of the machines that had a share in it had finished, from the tick's start.
#[derive(Clone, Debug, Serialize)]
pub struct Finishes {
    /// In the median tick.
    pub machines: usize,
    pub half_ms: Spread,
    pub nine_tenths_ms: Spread,
    pub all_ms: Spread,
    /// The few that were last most often.
    pub last: Vec<Straggler>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Straggler {
    pub machine: u16,
    pub share_of_ticks: f64,
    pub stolen_share: Option<f64>,
}

/// Shares of all the cores' time of one kind of machine, as in [`Host`](crate::manifest::Host).
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TimeSpent {
    pub machines: usize,
    pub cores: usize,
    pub computing_share: f64,
    pub kernel_share: f64,
    pub stolen_share: f64,
    pub idle_share: f64,
    pub disk_wait_share: f64,
}
