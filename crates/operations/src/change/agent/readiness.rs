//! Whether a spare could take a replica now, as its supervisor tells `status` and Prometheus.

use std::collections::BTreeMap;
use std::path::Path;

use quayside_cluster::protocol::address::MachineId;
use quayside_host::http::Reply;
use quayside_host::keys::access::viewer_token;
use quayside_host::process::at_once;
use quayside_host::{Config, keys};
use quayside_server::monitor::OPEN_METRICS;

use crate::change::line::Line;
use crate::repair::check_disk;

/// Why it could not, if it could not.
pub(super) fn trouble(home: &Path) -> Option<String> {
    check_disk(home).err().map(|error| format!("{error:#}"))
}

/// Under the names that a part's have, so that the same alerts hold.
pub(super) fn metrics(home: &Path) -> Reply {
    let gauges = [("healthy", true), ("draining", false), ("ready", trouble(home).is_none())];
    let lines =
        gauges.map(|(name, it)| format!("# TYPE quayside_{name} gauge\nquayside_{name} {}\n", u8::from(it)));
    Reply::content(OPEN_METRICS, (lines.concat() + "# EOF\n").into())
}

/// Each spare in the file, with why it could take no replica now, if it could not.
pub fn ask_spares(config: &Config, operator_token: &str) -> BTreeMap<MachineId, Option<String>> {
    let ask = |machine: MachineId| {
        let Some(address) = config.supervisors.get(&machine) else {
            return Some("it cannot be asked; give it a line in [supervisors]".into());
        };
        let line = keys::monitor_client(config).map(|tls| Line::new(machine, address, &tls));
        let answer = line.and_then(|line| line.get("/trouble", &viewer_token(operator_token)));
        answer.unwrap_or_else(|error| Some(format!("unreachable: {error:#}")))
    };
    at_once(&config.spares, |spare| (spare.machine, ask(spare.machine))).into_iter().collect()
}

/// Whether a supervisor answers with that machine's certificate.
pub fn has_a_supervisor_running(config: &Config, machine: MachineId) -> bool {
    let Some(address) = config.supervisors.get(&machine).filter(|_| !config.is_on_one_computer()) else {
        return false;
    };
    keys::monitor_client(config)
        .and_then(|tls| Line::new(machine, address, &tls).get::<String>("/challenge", ""))
        .is_ok()
}
