//! The units that start each machine's supervisor. They stay out of the bundles, to which a supervisor may write.

use std::path::{Path, PathBuf};

use quayside_host::Config;

const XDP: &str = include_str!("../../../../deploy/systemd/xdp.conf");
const FOR_ALL: [(&str, &str); 3] = [
    ("quayside.target", include_str!("../../../../deploy/systemd/quayside.target")),
    ("quayside-machine@.service", include_str!("../../../../deploy/systemd/quayside-machine@.service")),
    ("sysctl.conf", include_str!("../../../../deploy/systemd/sysctl.conf")),
];

/// Each with its path beside the cluster's file.
pub fn files(config: &Config, players: u32) -> Vec<(PathBuf, String)> {
    let (load, mut files) = (
        config.under(players),
        Vec::from(FOR_ALL.map(|(name, text)| (Path::new("systemd").join(name), text.into()))),
    );
    for machine in config.machines() {
        let folder = PathBuf::from(format!("systemd/quayside-machine@{}.service.d", machine.0));
        let parts = Vec::from_iter(config.parts_on(machine).map(|part| part.to_string())).join(" ");
        let megabytes = (1000.0 * load.of_machine(machine).memory_gb).ceil();
        let size = format!(
            "# For {players} players: {parts}\n[Service]\n# A part whose pages are taken from it misses ticks.\nMemoryLow={megabytes}M\n"
        );
        files.push((folder.join("size.conf"), size));
        if config.parts_on(machine).any(|part| config.parts[&part].xdp.is_some()) {
            files.push((folder.join("xdp.conf"), XDP.into()));
        }
    }
    files
}
