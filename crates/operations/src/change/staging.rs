//! What a machine keeps beside its running cluster until a change is decided, and how that is then put in place.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::Listen;
use quayside_host::files::{Files, adopt, behind_links, unused};
use quayside_host::home::Home;
use quayside_host::keys::{self, Credentials, Editions, certificate};
use quayside_host::membership::Stamp;
use quayside_host::process::{self, at_once};
use quayside_host::{Config, listen};
use quayside_store::generation;

use super::orders::within;

pub const PROGRAM: &str = "program";
const VIEW: &str = "view-";

/// It is laid out as the folder of `up` is.
pub struct Staging(pub Home);

impl Staging {
    pub fn of(home: &Home) -> Staging {
        Staging(Home(home.changes().join("staged")))
    }

    pub fn keys(&self) -> PathBuf {
        self.0.0.join("keys")
    }

    /// A name for a folder through which a log is read. It is beside this one, as a read may outlast the change.
    pub fn new_view(&self) -> io::Result<PathBuf> {
        Ok(self.0.0.with_file_name(format!("{VIEW}{}", getrandom::u64()?)))
    }

    /// Fails if what is staged could not be put in place.
    pub fn begin(&self, home: &Home, config: &Config, switches: bool) -> anyhow::Result<()> {
        self.discard()?;
        Files::real().create_dir(&home.changes())?;
        Files::real().create_private_dir(&self.0.0)?;
        let file = std::path::absolute(behind_links(&config.path))?;
        for folder in [file.with_file_name(""), config.keys_folder()] {
            tempfile::tempfile_in(&folder)
                .with_context(|| format!("cannot write in {}", folder.display()))?;
        }
        if switches {
            Files::real().create_dir(&self.0.disks())?;
            let disks = Files::real().list(&home.disks()).unwrap_or_default();
            let device = self.0.0.metadata()?.dev();
            for path in disks.iter().flat_map(|it| [it.clone(), it.join("log")]).chain([home.disks()]) {
                ensure!(
                    !path
                        .symlink_metadata()
                        .is_ok_and(|it| it.is_symlink() || (it.is_dir() && it.dev() != device)),
                    "{} is a link or a mount point, so no folder can take its place; mount that disk at {}",
                    path.display(),
                    home.0.display()
                );
            }
        }
        Ok(())
    }

    pub fn discard(&self) -> io::Result<()> {
        unless_absent(Files::real().remove_all(&self.0.0))
    }

    /// For a machine that starts: removes what writes and reads that were cut short have left beside this folder.
    pub fn sweep_beside(&self) -> io::Result<()> {
        for path in Files::real().list(&self.0.0.with_file_name(""))? {
            if Files::is_draft(&path) {
                Files::real().remove(&path)?;
            } else if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(VIEW)) {
                Files::real().remove_all(&path)?;
            }
        }
        Ok(())
    }

    pub fn put(&self, path: &Path, offset: u64, bytes: &[u8]) -> anyhow::Result<()> {
        Ok(Files::real().write_from(&within(&self.0.0, path)?, offset, bytes)?)
    }

    /// Has the new program do [`check_here`].
    pub fn check(&self, program: &Path, config: &Config, machine: Option<MachineId>) -> anyhow::Result<()> {
        // Or the next change could write its keys over any file of this machine, such as a program.
        let staged: toml::Table = toml::from_str(&keys::read_text(&self.0.config())?)?;
        let folder = staged.get("keys").and_then(toml::Value::as_str).map(Path::new);
        ensure!(folder == Some(&config.keys), "`keys` must stay {:?}", config.keys);
        Editions::check_keeps_out(&config.keys_folder(), &self.keys())?;
        let has_a_gate =
            config.gates().any(|(gate, _)| machine.is_none_or(|it| it == config.parts[&gate].machine));
        for name in certificate::files_to_keep(&config.keys_folder(), &self.keys(), has_a_gate) {
            adopt(&config.keys_folder().join(name), &self.keys().join(name))?;
        }
        let running = self.0.0.join("running.toml");
        Files::real().write_from(&running, 0, toml::to_string(config)?.as_bytes())?;
        let mut command = process::child(program);
        command
            .arg("check-staged")
            .arg(self.0.config())
            .arg(running)
            .args(machine.map(|it| it.0.to_string()));
        let output = command.env("QUAYSIDE_KEYS", self.keys()).output();
        let output = output.with_context(|| format!("cannot run {}", program.display()))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "the new program's check ended with {}: {}",
            output.status,
            said.trim()
        );
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let mut paths = Vec::from_iter(self.0.0.parent().map(Path::to_owned));
        walk(&self.0.0, &mut paths)?;
        let sync = |share: &[PathBuf]| share.iter().try_for_each(|path| File::open(path)?.sync_all());
        // A file system commits those that wait together.
        at_once(paths.chunks(paths.len().div_ceil(32)), sync).into_iter().collect()
    }

    /// After a crash it is simply done again.
    pub fn put_in_place(&self, home: &Home, config: &Path, keys: &Path) -> io::Result<()> {
        if self.0.disks().try_exists()? {
            let old = Files::real().list(&home.disks()).unwrap_or_default();
            match old.iter().filter_map(|it| Stamp::lineage_in(it)).map(|it| it.generation).max() {
                Some(generation) => Files::real()
                    .system()
                    .rename(&home.disks(), &unused(home.0.join(format!("parts.generation-{generation}"))))?,
                None if old.iter().all(|it| fs::remove_dir(it).is_ok()) => {}
                None => {
                    Files::real().system().rename(&home.disks(), &unused(home.0.join("parts.unstamped")))?
                }
            }
            Files::real().rename(&self.0.disks(), &home.disks())?;
        }
        adopt_keys(&self.keys(), keys)?;
        adopt(&self.0.config(), &behind_links(config))
    }
}

/// A folder, and all that is under it.
pub fn walk(path: &Path, found: &mut Vec<PathBuf>) -> io::Result<()> {
    found.push(path.into());
    if path.is_dir() { Files::real().list(path)?.iter().try_for_each(|it| walk(it, found)) } else { Ok(()) }
}

pub fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Whether the authority has issued this file.
pub fn is_a_members(key: &Path) -> bool {
    let name = key.file_name().and_then(|it| it.to_str()?.strip_suffix(".pem"));
    name.is_some_and(|it| it.parse::<Address>().is_ok() || it.starts_with("machine-"))
}

/// A part that has gone leaves no key behind, unless these are all of the cluster's keys, and those only one machine's.
pub fn adopt_keys(from: &Path, to: &Path) -> io::Result<()> {
    let at = |folder: &Path, path: &Path| folder.join(path.file_name().expect("it was listed"));
    let keys = Vec::from_iter(Files::real().list(from)?.into_iter().filter(|it| it.is_file()));
    let adopt_all = |keys: &[PathBuf]| keys.iter().try_for_each(|key| adopt(key, &at(to, key)));
    at_once(keys.chunks(1 + keys.len() / 32), adopt_all).into_iter().collect::<io::Result<()>>()?;
    if to.join(keys::AUTHORITY_KEY).exists() && !from.join(keys::AUTHORITY_KEY).exists() {
        return Ok(());
    }
    let mut gone =
        Files::real().list(to)?.into_iter().filter(|key| is_a_members(key) && !keys.contains(&at(from, key)));
    gone.try_for_each(|key| unless_absent(Files::real().remove(&key)))
}

/// Whether this program could start a machine's parts from the `staged` file, beside those that are `running`. Without a
/// machine it is every part.
pub fn check_here(staged: &Config, running: &Config, machine: Option<MachineId>) -> anyhow::Result<()> {
    generation::check_arithmetic()?;
    keys::ticket_checker(staged)?;
    keys::operator_verifier(staged)?;
    let supervisors = staged.supervisors.iter().filter(|&(&it, _)| machine.is_none_or(|own| own == it));
    supervisors.map(|(_, address)| address).try_for_each(|it| listen::check_may_take(it))?;
    let taken =
        running.parts.values().flat_map(|it| [Some(&it.inner), it.public.as_ref(), it.monitor.as_ref()]);
    let taken = Vec::from_iter(taken.flatten());
    for (&part, post) in staged.parts.iter().filter(|(_, post)| machine.is_none_or(|it| it == post.machine)) {
        Credentials::load(&staged.keys_folder(), part)?;
        let Listen { inner, public, monitor } = &post.listen;
        for (address, mapped) in
            [(Some(&post.inner), inner), (post.public.as_ref(), public), (post.monitor.as_ref(), monitor)]
        {
            mapped.as_ref().or(address).map(|it| listen::check_may_take(it)).transpose()?;
        }
        let is_new = |address: &&String| !taken.contains(address);
        for (address, mapped) in
            [(Some(&post.inner), &post.listen.inner), (post.monitor.as_ref(), &post.listen.monitor)]
        {
            address
                .filter(is_new)
                .map(|it| listen::inner(it, mapped, &format!("parts.{part}")))
                .transpose()?;
        }
        if matches!(part, Address::Gate(_)) {
            certificate::identity(staged)?;
            if running.parts.get(&part).is_none_or(|was| was.machine != post.machine) {
                certificate::check_certificate(staged).with_context(|| {
                    format!("{part} needs a current public.pem, in its machine's keys or else in yours")
                })?;
            }
        }
        if let Some(public) = post.public.as_ref().filter(is_new) {
            let (interfaces, port) = listen::public(public, &post.listen.public)?;
            quayside_transport::Port::bind(&interfaces, port, 1)
                .with_context(|| format!("cannot take players at {public}"))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use quayside_host::config::{Ports, Size};

    use super::*;

    #[test]
    fn a_program_that_lacks_the_privilege_for_a_running_gates_port_fails_its_check() {
        use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let mut config = Config::new(Home(top.path().into()).config(), size.layout());
        config.place(size, Ports::local()).unwrap();
        keys::make_missing(&config).unwrap();
        // Capabilities belong to a thread, and each test has its own.
        let mut held = capabilities(None).unwrap();
        held.effective.remove(CapabilitySet::NET_BIND_SERVICE);
        set_capabilities(None, held).unwrap();
        if std::net::UdpSocket::bind("127.0.0.1:443").is_ok() {
            return println!("SKIPPED: on this machine no port needs a privilege");
        }
        check_here(&config, &config, None).unwrap();
        config.parts.get_mut(&"gate-0".parse().unwrap()).unwrap().public = Some("127.0.0.1:443".into());
        let refusal = check_here(&config, &config, None).unwrap_err().to_string();
        assert!(refusal.contains("port 443") && refusal.contains("setcap"), "{refusal}");
    }

    #[test]
    fn staged_keys_can_neither_go_to_another_folder_nor_become_a_program() {
        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let (home, program) = (Home(top.path().into()), top.path().join("quayside"));
        let (mut config, staging) = (Config::new(home.config(), size.layout()), Staging::of(&home));
        config.place(size, Ports::local()).unwrap();
        fs::create_dir(config.keys_folder()).unwrap();
        staging.begin(&home, &config, false).unwrap();
        Config { path: staging.0.config(), keys: home.programs(), ..config.clone() }.save().unwrap();
        let refusal = staging.check(&program, &config, None).unwrap_err().to_string();
        assert!(refusal.contains("`keys` must stay"), "{refusal}");

        File::create(&program).unwrap().set_permissions(fs::Permissions::from_mode(0o755)).unwrap();
        adopt(&staging.0.config(), &program).unwrap();
        assert_eq!(program.metadata().unwrap().mode() & 0o777, 0o644);
    }

    #[test]
    fn a_change_gives_no_new_gate_a_certificate_that_has_expired() {
        let (folder, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(1, 0));
        let mut staged = Config::new(folder.path().join("cluster.toml"), size.layout());
        staged.place(size, Ports::on_hosts(&vec!["host".into(); size.machines.into()], 7000)).unwrap();
        keys::make_missing(&staged).unwrap();
        let (key, mut params) = (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
        params.not_after = rcgen::date_time_ymd(2020, 1, 1);
        let (chain, key) = (params.self_signed(&key).unwrap().pem(), key.serialize_pem());
        fs::write(staged.keys_folder().join("public.pem"), chain).unwrap();
        fs::write(staged.keys_folder().join("public.key"), key).unwrap();
        check_here(&staged, &staged, None).unwrap();
        let mut running = staged.clone();
        running.parts.get_mut(&"gate-0".parse().unwrap()).unwrap().machine.0 += 1;
        let error = format!("{:#}", check_here(&staged, &running, None).unwrap_err());
        assert!(error.contains("gate-0 needs") && error.contains("public.pem expired"), "{error}");
    }

    #[test]
    fn a_machine_with_no_gate_gets_the_operators_certificate_unless_its_own_is_later() {
        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_machines(4, 4, 100, None));
        let home = Home(top.path().into());
        let (mut config, staging) = (Config::new(home.config(), size.layout()), Staging::of(&home));
        config.place(size, Ports::on_hosts(&["a", "b", "c", "d"].map(String::from), 7000)).unwrap();
        let has_a_gate = |it: &MachineId| config.parts_on(*it).any(|it| matches!(it, Address::Gate(_)));
        let (serving, idle): (Vec<_>, Vec<_>) = config.machines().into_iter().partition(has_a_gate);
        let furnish = |keys: PathBuf, whose: &str, year| {
            let (key, mut params) =
                (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
            params.not_before = rcgen::date_time_ymd(year, 1, 1);
            fs::create_dir_all(&keys).unwrap();
            fs::write(keys.join("public.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
            ["public.key", "self-signed.pem"].iter().for_each(|it| fs::write(keys.join(it), whose).unwrap());
        };
        furnish(config.keys_folder(), "own", 2021);
        for (machine, offered_in, expected) in [
            (idle[0], 2022, ["offered", "offered"]),
            (idle[0], 2020, ["own", "offered"]),
            (serving[0], 2022, ["own", "own"]),
        ] {
            staging.begin(&home, &config, false).unwrap();
            Config { path: staging.0.config(), ..config.clone() }.save().unwrap();
            furnish(staging.keys(), "offered", offered_in);
            staging.check("true".as_ref(), &config, Some(machine)).unwrap();
            let staged = ["public.key", "self-signed.pem"]
                .map(|it| fs::read_to_string(staging.keys().join(it)).unwrap());
            assert_eq!(staged, expected);
        }
    }

    #[test]
    fn keys_from_before_a_replacement_are_refused_and_a_new_authoritys_are_not() {
        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(4, 100));
        let home = Home(top.path().into());
        let (mut config, staging) = (Config::new(home.config(), size.layout()), Staging::of(&home));
        config.place(size, Ports::local()).unwrap();
        keys::make_missing(&config).unwrap();
        let older = fs::read(config.keys_folder().join(keys::AUTHORITY)).unwrap();
        keys::replace(&config, &["gate-1".parse().unwrap()]).unwrap();
        staging.begin(&home, &config, false).unwrap();
        let staged = Config { path: staging.0.config(), ..config.clone() };
        staged.save().and_then(|()| keys::make_missing(&staged)).unwrap();
        staging.check("true".as_ref(), &config, None).unwrap();
        fs::write(staging.keys().join(keys::AUTHORITY), older).unwrap();
        let refusal = staging.check("true".as_ref(), &config, None).unwrap_err().to_string();
        assert!(refusal.contains("those of gate-1 were replaced"), "{refusal}");
    }
}
