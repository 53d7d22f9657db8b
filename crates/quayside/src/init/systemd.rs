//! The units that start each machine's supervisor. They stay out of the bundles, to which a supervisor may write.

use std::path::{Path, PathBuf};

use quayside_host::Config;
use quayside_host::config::StorePlace;

const XDP: &str = include_str!("../../../../deploy/systemd/xdp.conf");
const FOR_ALL: [(&str, &str); 4] = [
    ("quayside.slice", include_str!("../../../../deploy/systemd/quayside.slice")),
    ("quayside.target", include_str!("../../../../deploy/systemd/quayside.target")),
    ("quayside-machine@.service", include_str!("../../../../deploy/systemd/quayside-machine@.service")),
    ("sysctl.conf", include_str!("../../../../deploy/systemd/sysctl.conf")),
];

/// What the unit's `Protect` and `Private` settings hide, or keep it from writing to.
const OUT_OF_REACH: [&str; 9] =
    ["/home", "/root", "/run/user", "/tmp", "/var/tmp", "/usr", "/boot", "/efi", "/etc"];

/// Each with its path beside the cluster's file.
pub fn files(config: &Config, players: u32) -> Vec<(PathBuf, String)> {
    let (load, mut files) = (
        config.under(players),
        Vec::from(FOR_ALL.map(|(name, text)| (Path::new("systemd").join(name), text.into()))),
    );
    let megabytes = |machine| (1000.0 * load.of_machine(machine).memory_gb).ceil();
    let most = config.machines().into_iter().map(megabytes).fold(0.0, f64::max);
    files.push(("systemd/quayside.slice.d/size.conf".into(), format!("[Slice]\nMemoryLow={most}M\n")));
    // Any machine may come to run an archive.
    files.extend(
        opening_for_the_store(config).map(|it| ("systemd/quayside-machine@.service.d/store.conf".into(), it)),
    );
    for machine in config.machines() {
        let folder = PathBuf::from(format!("systemd/quayside-machine@{}.service.d", machine.0));
        let parts = Vec::from_iter(config.parts_on(machine).map(|part| part.to_string())).join(" ");
        let megabytes = megabytes(machine);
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

fn opening_for_the_store(config: &Config) -> Option<String> {
    let Ok(StorePlace::Folder(store)) = StorePlace::parse(&config.store, Path::new("")) else { return None };
    let path = store.to_str()?.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%");
    let is_hidden = OUT_OF_REACH.iter().any(|it| store.starts_with(it));
    is_hidden.then(|| {
        format!("# The store, which must exist.\n[Service]\nProtectHome=tmpfs\nBindPaths=\"{path}\"\n")
    })
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};

    use super::*;

    /// Every setting of that name, in the files whose paths have `among` in them.
    fn settings(store: &str, among: &str, name: &str) -> Vec<String> {
        let size = Size::for_machines(3, 4, 2000, None);
        let mut config = Config { store: store.into(), ..Config::new("cluster.toml".into(), size.layout()) };
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7400)).unwrap();
        let texts =
            files(&config, 2000).into_iter().filter(|(path, _)| path.to_str().unwrap().contains(among));
        let text = String::from_iter(texts.map(|(_, text)| text));
        text.lines().filter_map(|line| Some(line.strip_prefix(name)?.strip_prefix('=')?.into())).collect()
    }

    #[test]
    fn every_machine_may_write_to_the_store_wherever_that_is() {
        assert_eq!(settings("/mnt/share", "machine@.", "ProtectSystem"), ["full"]);
        assert_eq!(settings("/home/ada/100% full", "machine@.", "BindPaths"), ["\"/home/ada/100%% full\""]);
        for store in ["/mnt/share", "/homestead", "history", "s3://bucket/home"] {
            assert_eq!(settings(store, "machine@", "BindPaths"), [""; 0]);
        }
    }

    #[test]
    fn the_slice_protects_as_much_memory_as_any_machine_asks_for() {
        let most = |among| {
            let lows = settings("history", among, "MemoryLow");
            lows.iter().map(|it| it.trim_end_matches('M').parse::<u32>().unwrap()).max().unwrap()
        };
        assert_eq!(settings("history", "machine@.", "Slice"), ["quayside.slice"]);
        assert_eq!(most("quayside.slice"), most("machine@"));
    }
}
