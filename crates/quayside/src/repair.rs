use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::ensure;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_host::config::{Spare, address};
use quayside_host::{Config, bundles, keys, misuse};
use quayside_operations::change::{has_a_supervisor_running, keep_changes_out};
use quayside_operations::repair::announce;
use quayside_server::whereabouts::{Airs, Answers, catch_up, check_is_current};

/// For a replica to sync what it has been told.
const PATIENCE: Duration = Duration::from_secs(20);

/// Gives all of a dead machine's parts to another, and writes into the file what spares have taken over.
///
/// No other machine needs the new file, or a restart. The old machine is refused if it comes back.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside repair --config show/cluster.toml --machine 2 --host d.internal
  quayside repair --config show/cluster.toml")]
pub struct Options {
    /// The configuration file that `init` wrote
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The machine that is gone
    #[arg(long, value_name = "NUMBER", requires = "host")]
    machine: Option<u16>,
    /// The name or address of the one that takes its place
    #[arg(long, value_name = "HOST", requires = "machine", value_parser = address::read_host)]
    host: Option<String>,
    /// Its failure zone [default: the old machine's]
    #[arg(long, value_name = "ZONE", requires = "machine")]
    zone: Option<String>,
    /// Its parts take ports from this one up [default: the old machine's lowest]
    #[arg(long, value_name = "PORT", requires = "machine")]
    first_port: Option<u16>,
    // Gains a venue that goes on after a power cut which one machine did not survive. Off, because the cluster cannot check
    // it, and acknowledged inputs may be lost if it is untrue. Turn it on when you know what has been done to every other
    // disk. See journal/repair-with-nobody-there.md.
    /// For a group that is waiting, as after a power cut: the old machine will stay off, and no other's disk has been emptied or put back from a backup
    #[arg(long, requires = "machine")]
    no_disk_is_old: bool,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        bundles::check_holds_only_copies(&Config::load(&self.config)?)?;
        let _lock = keep_changes_out(&self.config)?;
        let mut config = Config::load(&self.config)?;
        let (filed, answers) = (config.parts.clone(), catch_up(&mut config)?);
        check_is_current(&config, &answers)?;
        let replace = |(old, host): (u16, &String)| self.replace(&mut config, MachineId(old), host, &answers);
        let new = self.machine.zip(self.host.as_ref()).map(replace).transpose()?;
        // If it is killed after this, `repair` with no machine writes the rest.
        config.save()?;
        keys::replace(&config, &[])?;
        bundles::write_all(&config)?;
        crate::keys::warn_of_certificate(&config);
        for (part, post) in config.parts.iter().filter(|&(part, post)| filed[part] != *post) {
            println!("{part} is now on machine {}, at {}.", post.machine.0, post.inner);
        }
        match new {
            None => println!(
                "{} has all moves that {} running parts know of.",
                self.config.display(),
                answers.len()
            ),
            Some(MachineId(new)) => {
                println!("Copy {}/{new} to that machine, and there:", config.bundles_folder().display());
                println!("  quayside run --config {new}/cluster.toml --data DIR --machine {new}");
            }
        }
        make_known(&mut config, answers).map(|()| ExitCode::SUCCESS)
    }

    fn replace(
        &self,
        config: &mut Config,
        old: MachineId,
        host: &str,
        answers: &Answers,
    ) -> anyhow::Result<MachineId> {
        let parts = Vec::from_iter(config.parts_on(old));
        ensure!(
            !parts.is_empty(),
            misuse!("no part is on machine {}; `quayside status` says where they are", old.0)
        );
        let answers_still =
            || parts.iter().any(|it| answers.contains_key(it)) || has_a_supervisor_running(config, old);
        ensure!(
            !(self.no_disk_is_old && answers_still()),
            misuse!(
                "machine {} runs, and --no-disk-is-old is only for one that will stay off. Wait for its parts, or read their logs",
                old.0
            )
        );
        parts.iter().try_for_each(|&part| self.check_group_of(part, config, answers))?;
        ensure!(
            parts.iter().any(|it| matches!(it, Address::Log(..)))
                || is_most_of_control(config, |it| answers.contains_key(&it)),
            misuse!(
                "too few control replicas answer to be told of the move; start them, or repair their machines first"
            )
        );
        if parts.iter().any(|it| matches!(it, Address::Archive(_))) {
            check_broadcast(config, answers)?;
        }
        let ports = parts.iter().filter_map(|part| Some(address::split(&config.parts[part].inner)?.1));
        let first_port = self.first_port.or(ports.min()).expect("a part has a port");
        // Two numbers for one host would pass for two machines.
        let posts =
            config.parts.values().filter(|it| address::split(&it.inner).is_some_and(|it| it.0 == host));
        let spares =
            config.spares.iter().filter(|spare| spare.host == host).map(|it| (it.machine, it.zone.clone()));
        let known = spares.chain(posts.map(|it| (it.machine, it.zone.clone()))).next();
        let unused = config.machines_and_idle_ones().last().map_or(0, |last| last.0.saturating_add(1));
        let zone = self.zone.clone().or_else(|| config.parts[&parts[0]].zone.clone());
        let idle = config.supervisors.iter().find(|it| address::split(it.1).is_some_and(|it| it.0 == host));
        let (machine, zone) = known.unwrap_or((idle.map_or(MachineId(unused), |it| *it.0), zone));
        if !config.is_on_one_computer() && old != machine && config.supervisors.remove(&old).is_some() {
            config.supervisors.entry(machine).or_insert(address::join(host, first_port.saturating_sub(1)));
        }
        let new = Spare { machine, zone, host: host.into(), first_port };
        for part in parts {
            config.move_to(part, &new)?;
            config.parts.entry(part).and_modify(|post| post.is_pending &= !self.no_disk_is_old);
        }
        config.spares.retain(|spare| spare.machine != old || old == machine);
        Ok(machine)
    }

    fn check_group_of(&self, part: Address, config: &Config, answers: &Answers) -> anyhow::Result<()> {
        let Address::Log(group, _) = part else { return Ok(()) };
        let others =
            || config.layout.replicas_of(group).filter(|&it| it != part).filter_map(|it| answers.get(&it));
        let is_majority = |count: usize| 2 * count > config.layout.replicas.into();
        ensure!(
            is_majority(others().count()),
            misuse!(
                "too few of {part}'s group answer to rebuild it from; start the others with their disks, or see `quayside restore`"
            )
        );
        ensure!(
            self.no_disk_is_old || is_majority(others().filter(|it| it.is_ready).count()),
            misuse!(
                "{part}'s group cannot show that it lacks nothing without it. Start its machine if you can. If it is gone for good, and no \
                 other's disk has been emptied or put back from a backup, add --no-disk-is-old"
            )
        );
        Ok(())
    }
}

/// The file may hold an edit that the operator has yet to apply, so it is not overwritten.
fn check_broadcast(config: &Config, answers: &Answers) -> anyhow::Result<()> {
    let Some(Airs { broadcast }) = Airs::unlike(config, answers) else { return Ok(()) };
    let advice = match broadcast {
        Some(it) => {
            format!(
                "put `broadcast = {{ to = {:?}, topics = {:?} }}` at its top",
                it.to,
                Vec::from_iter(&it.topics)
            )
        }
        None => "it has been switched off, so take `broadcast` out".into(),
    };
    let file = config.path.display();
    Err(misuse!("the broadcast is not as {file} says, and the new archive would change it; {advice}, and run this again").into())
}

fn is_most_of_control(config: &Config, counts: impl Fn(Address) -> bool) -> bool {
    2 * config.layout.replicas_of(Group::Control).filter(|&it| counts(it)).count()
        > config.layout.replicas.into()
}

/// Tells a running cluster of the parts that have moved to machines with no replica. Elsewhere the replica does, when it starts.
fn make_known(config: &mut Config, mut answers: Answers) -> anyhow::Result<()> {
    if !is_most_of_control(config, |it| answers.contains_key(&it)) {
        return Ok(());
    }
    let give_up = Instant::now() + PATIENCE;
    loop {
        let mut moves = config.moves();
        moves.posts.retain(|_, post| !config.parts_on(post.machine).any(|it| matches!(it, Address::Log(..))));
        if is_most_of_control(config, |it| answers.get(&it).is_some_and(|it| it.knows(&moves))) {
            return Ok(());
        }
        let why = announce(config, &moves, &answers)
            .map_or_else(|it| format!("{it:#}"), |()| "see their logs".into());
        ensure!(
            Instant::now() < give_up,
            "the control replicas have not noted the move, and refuse the new parts until they have ({why}); run this again \
             with only --config"
        );
        std::thread::sleep(Duration::from_millis(200));
        answers = catch_up(config)?;
    }
}
