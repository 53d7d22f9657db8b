//! What a show cost: the report's figures for that, and their tables for the terminal and the page.

use serde::Serialize;

use super::Cluster;
use super::facts::figure;

/// All the processes of one kind. Memory is each one's peak.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Costs {
    pub processes: usize,
    pub cores: f64,
    pub most_cores: f64,
    pub resident_bytes: u64,
    pub most_resident_bytes: u64,
}

/// What all parts sent of one kind of message in a second, before TLS and TCP add to it.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MessageRates {
    pub messages: f64,
    pub bytes: f64,
    pub bytes_between_machines: f64,
    pub bytes_between_zones: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Bill {
    /// How many were in, on average after warm-up.
    pub players: f64,
    pub players_per_server_core: Option<f64>,
    pub core_seconds_per_player_hour: Option<f64>,
    pub bytes_to_players_per_player_hour: f64,
    pub bytes_between_machines_per_player_hour: Option<f64>,
    /// None unless the machines were in several zones.
    pub bytes_between_zones_per_player_hour: Option<f64>,
}

pub(super) const PART_HEADINGS: [&str; 7] =
    ["part", "processes", "cores", "busiest", "memory, MB", "largest", "disk, MB"];
pub(super) const MESSAGE_HEADINGS: [&str; 4] = ["message", "a second", "MB/s", "off machine"];

fn megabytes(bytes: impl Into<Option<f64>>) -> String {
    figure(bytes.into().map(|bytes| bytes / 1e6))
}

impl Bill {
    pub(super) fn in_words(self, was_overloaded: bool) -> String {
        if self.players_per_server_core.is_none() && self.bytes_between_machines_per_player_hour.is_none() {
            return format!(
                "a player-hour takes {} MB out",
                megabytes(self.bytes_to_players_per_player_hour)
            );
        }
        let zones = self.bytes_between_zones_per_player_hour;
        format!(
            "{} players for a server core; a player-hour takes {} core-seconds, {} MB out and {} MB between machines{}{}",
            figure(self.players_per_server_core.map(f64::round)),
            figure(self.core_seconds_per_player_hour),
            megabytes(self.bytes_to_players_per_player_hour),
            megabytes(self.bytes_between_machines_per_player_hour),
            zones.map(|bytes| format!(", {} of them between zones", megabytes(bytes))).unwrap_or_default(),
            if was_overloaded { " (too good: an overloaded venue sends less)" } else { "" }
        )
    }
}

impl Cluster {
    /// Disk is the most that any sample found.
    pub(super) fn part_rows(&self) -> impl Iterator<Item = Vec<String>> {
        self.costs.iter().map(|(&kind, costs)| {
            let disk = self.growth.iter().filter_map(|sample| Some(sample.disk.get(kind)?.bytes)).max();
            let sizes = [Some(costs.resident_bytes), Some(costs.most_resident_bytes), disk];
            let sizes = sizes.map(|bytes| megabytes(bytes.map(|bytes| bytes as f64)));
            let cores = [costs.cores, costs.most_cores].map(figure);
            [kind.to_owned(), costs.processes.to_string()].into_iter().chain(cores).chain(sizes).collect()
        })
    }

    /// The kind with the most bytes comes first.
    pub(super) fn message_rows(&self) -> impl Iterator<Item = Vec<String>> {
        let mut kinds = Vec::from_iter(&self.messages_per_s);
        kinds.sort_by(|a, b| b.1.bytes.total_cmp(&a.1.bytes));
        kinds.into_iter().map(|(kind, it)| {
            vec![kind.clone(), figure(it.messages), megabytes(it.bytes), megabytes(it.bytes_between_machines)]
        })
    }
}
