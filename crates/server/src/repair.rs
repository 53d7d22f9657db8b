//! Rebuilding a dead machine's replicas, directors and archives on a spare (`docs/repair.md`).
//!
//! A spare decides for itself, by what the replicas' monitors say. So one that is dead or cut off is never chosen.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::{ArchiveId, Group, MachineId, ReplicaId};
use quayside_cluster::protocol::airing::{Airing, Channel};
use quayside_cluster::vacancy::is_vacant;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::archive::broadcast::Broadcast;
use crate::archive::{Sharing, StorePlace};
use crate::change::unused;
use crate::config::{Moves, Post, Spare, teams};
use crate::files::Files;
use crate::launcher::{Home, Supervisor};
use crate::membership::{Found, STAMP_FILE, Stamp};
use crate::mesh::tell_of_moves;
use crate::monitor::Monitors;
use crate::process::at_once;

const USUAL_REPAIR_AFTER_S: u16 = 60;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Each spare waits so much longer than the one before it, which is time to hear that it has acted.
const TURN: Duration = Duration::from_secs(5);
/// In a part's folder that could not be moved: what it held before.
const REPLACED: &str = "replaced";

/// A part's answer to `GET /moves`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Whereabouts {
    pub moves: Moves,
    pub misses: Vec<ReplicaId>,
    pub is_ready: bool,
    /// A control replica's: the directors and archives that it no longer hears.
    #[serde(default)]
    pub silent: Vec<String>,
    /// An archive's: the others that it knows to have no history that its own copy lacks.
    #[serde(default)]
    pub covers: Vec<ArchiveId>,
    #[serde(default)]
    pub airs: Option<Airs>,
}

/// The broadcast, as the log has it. An archive's file counts as the operator's word on that, so a new archive's must agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Airs {
    /// None if it has been switched off.
    pub broadcast: Option<Broadcast>,
}

impl Airs {
    /// `own` is what the part's file has. None if there has never been a broadcast, or it is not that one.
    pub(crate) fn of(airing: &Airing, own: Option<Broadcast>) -> Option<Airs> {
        let broadcast = own.filter(|it| airing.on_after(Channel::of(&it.to)).is_some());
        (broadcast.is_some() || airing.is_switched_off).then_some(Airs { broadcast })
    }

    /// What the running archives tell of, if `config` has something else. Of those that differ, one that says off is believed.
    pub fn unlike(config: &Config, answers: &Answers) -> Option<Airs> {
        let told = config.layout.archives().filter_map(|it| answers.get(&it)?.airs.as_ref());
        let believed = told.min_by_key(|it| (it.broadcast.is_some(), it.broadcast != config.broadcast));
        believed.filter(|it| it.broadcast != config.broadcast).cloned()
    }
}

impl Whereabouts {
    pub fn knows(&self, moves: &Moves) -> bool {
        self.moves.clone().merge(moves.clone()).is_empty()
    }
}

pub type Answers = BTreeMap<Address, Whereabouts>;

/// Brings `config` up to date with a running cluster. Returns what the replicas, directors and archives that answer have said.
pub fn catch_up(config: &mut Config) -> anyhow::Result<Answers> {
    loop {
        let (monitors, before) = (&Monitors::new(config)?, config.moves());
        let ask =
            |part| Some((part, serde_json::from_slice(&monitors.ask(part, "", "GET /moves").ok()?).ok()?));
        let answers: Answers = thread::scope(|scope| {
            let askers = Vec::from_iter(
                teams(config.layout).concat().into_iter().map(|part| scope.spawn(move || ask(part))),
            );
            askers.into_iter().filter_map(|asker| asker.join().expect("asking does not panic")).collect()
        });
        let believed = answers.iter().filter(|(part, _)| matches!(part, Address::Log(..)));
        believed.for_each(|(_, answer)| config.follow(&answer.moves));
        if config.moves() == before {
            return Ok(answers);
        }
    }
}

/// Tells the control replicas that answer of those `moves` that they lack. A replica that has moved must tell of that itself.
pub fn announce(config: &Config, moves: &Moves, answers: &Answers) -> anyhow::Result<()> {
    let lacks = |replica: &Address| answers.get(replica).is_some_and(|it| !it.knows(moves));
    let tell = |replica| {
        tell_of_moves(config, replica, moves)
            .with_context(|| format!("cannot tell {replica} at {}", config.parts[&replica].inner))
    };
    at_once(config.layout.replicas_of(Group::Control).filter(lacks), tell).into_iter().collect()
}

/// Whether a director or an archive is dead, by the word of most control replicas, and can be done without.
fn is_lost(config: &Config, part: Address, answers: &Answers) -> bool {
    let layout = config.layout;
    let witnesses =
        || layout.replicas_of(Group::Control).filter_map(|it| answers.get(&it)).filter(|it| it.is_ready);
    let is_silent = |part: Address| {
        2 * witnesses().filter(|it| it.silent.contains(&part.to_string())).count() > layout.replicas.into()
    };
    // An outbox may be on no more than a majority of the archives' machines.
    let most_are_silent =
        || 2 * layout.archives().filter(|&it| !is_silent(it)).count() < layout.archives.into();
    let is_needed = || {
        matches!(part, Address::Archive(_))
            && (most_are_silent() || may_strand_history(config, part, answers))
    };
    is_silent(part) && !answers.contains_key(&part) && !is_needed()
}

/// Whether it is an archive whose machine may have history that no running archive has. A moved archive never offers it again.
fn may_strand_history(config: &Config, part: Address, answers: &Answers) -> bool {
    let Address::Archive(id) = part else { return false };
    let is_shared = StorePlace::of(config).is_ok_and(|it| Sharing::of(config, &it) == Sharing::Shared);
    let mut running = config.layout.archives().filter_map(|it| answers.get(&it));
    !is_shared && !running.any(|it| it.covers.contains(&id))
}

/// Since when each post has been vacant. An election interrupts that, so it ends only if the replica answers too.
#[derive(Default)]
struct Vacancies(BTreeMap<Address, (Post, Instant)>);

impl Vacancies {
    /// Moves to `me` each part whose time has come. A replica brings the silent directors and archives of its machine.
    fn fill(&mut self, now: Instant, config: &mut Config, me: &Spare, answers: &Answers) {
        let misses = |other| answers.get(&other).map(|it| it.misses.clone()).unwrap_or_default();
        let members = teams(config.layout).concat();
        let vacant = Vec::from_iter(
            members
                .iter()
                .filter(|&&part| is_vacant(config.layout, part, misses) || is_lost(config, part, answers)),
        );
        self.0.retain(|part, (post, _)| {
            let is_in_doubt = matches!(part, Address::Log(..)) && !answers.contains_key(part);
            (vacant.contains(&part) || is_in_doubt) && config.parts[part] == *post
        });
        let patience =
            Duration::from_secs(config.repair_after_s.map_or(USUAL_REPAIR_AFTER_S, u16::from).into());
        for &part in vacant {
            let (post, since) = self.0.entry(part).or_insert_with(|| (config.parts[&part].clone(), now));
            let is_due =
                place_in_line(config, part, me).is_some_and(|place| now >= *since + patience + TURN * place);
            if is_due && config.move_to(part, me).is_ok() && matches!(part, Address::Log(..)) {
                for &other in
                    members.iter().filter(|it| !matches!(it, Address::Log(..)) && !answers.contains_key(it))
                {
                    // One that cannot be here is left for the operator, to whom `status` names it.
                    if config.parts[&other].machine == post.machine
                        && !may_strand_history(config, other, answers)
                    {
                        let _ = config.move_to(other, me);
                    }
                }
            }
        }
    }
}

/// Readies a spare for a part that it has chosen to take. That comes before the move is noted, so no crash can skip it.
fn make_ready_for(part: Address, config: &Config, home: &Home, answers: &Answers) {
    if let Err(error) = set_aside(&home.disk(part), &home.0.join("parts.replaced")) {
        tracing::warn!(
            "cannot set the old folder of {part} aside; empty it if that part is refused: {error}"
        );
    }
    if matches!(part, Address::Archive(_))
        && let Err(error) = take_up_broadcast(config, answers)
    {
        tracing::warn!("cannot give this machine's file the other archives' `broadcast`: {error:#}");
    }
}

/// A folder from when this machine last had the part may be of an earlier generation or format, which would be refused.
fn set_aside(folder: &Path, aside: &Path) -> std::io::Result<()> {
    if Stamp::read(folder)? == Found::Nothing {
        return Ok(());
    }
    let (files, mut kept) = (Files::real(), unused(aside.join(folder.file_name().unwrap_or_default())));
    if files.create_dir_all(aside).and_then(|()| files.system().rename(folder, &kept)).is_ok() {
        files.sync_name(&kept).and_then(|()| files.sync_name(folder))?;
    } else {
        kept = unused(folder.join(REPLACED));
        empty_into(&files, folder, &kept)?;
    }
    tracing::info!("what was in {} is now in {}", folder.display(), kept.display());
    Ok(())
}

/// For a folder that is a mount point, or on another disk. Its stamp goes last, as that shows that there is more to do.
fn empty_into(files: &Files, folder: &Path, within: &Path) -> std::io::Result<()> {
    let mut paths = files.list(folder)?;
    paths.sort_by_key(|path| path.ends_with(STAMP_FILE));
    files.create_dir(within)?;
    for path in paths {
        let name = path.file_name().unwrap_or_default();
        if name != "lost+found" && name.to_string_lossy().trim_end_matches('+') != REPLACED {
            files.rename(&path, &within.join(name)).and_then(|()| files.sync_name(&path))?;
        }
    }
    Ok(())
}

fn take_up_broadcast(config: &Config, answers: &Answers) -> anyhow::Result<()> {
    let file = Config::load(&config.path)?;
    if let Some(Airs { broadcast }) = Airs::unlike(&file, answers) {
        Config { broadcast, ..file }.save()?;
        tracing::info!("{} now has the `broadcast` of the other archives", config.path.display());
    }
    Ok(())
}

/// Lets this machine's pending replicas into their groups. Only those count who have synced the move, and so refuse the old one.
fn confirm(config: &mut Config, machine: MachineId, answers: &Answers) {
    for (&part, post) in
        config.parts.iter_mut().filter(|(_, post)| post.is_pending && post.machine == machine)
    {
        let informed = |other| answers.get(&other).filter(|it| it.moves.0.get(&part) == Some(post));
        post.is_pending = !is_vacant(config.layout, part, |other| {
            informed(other).map(|it| it.misses.clone()).unwrap_or_default()
        });
    }
}

/// Whether this machine's pending replicas could be let in. To start one shuts out whoever holds any of their posts, and a
/// group that needs such a holder would never go on again.
fn may_displace(config: &Config, machine: MachineId, answers: &Answers) -> bool {
    let misses = |other| answers.get(&other).map(|it| it.misses.clone()).unwrap_or_default();
    pending_on(config, machine).all(|part| {
        let Address::Log(group, _) = part else { return true };
        let others = config.layout.replicas_of(group).filter(|&it| it != part);
        let ready = others.filter(|it| answers.get(it).is_some_and(|it| it.is_ready));
        2 * ready.count() > config.layout.replicas.into() || is_vacant(config.layout, part, misses)
    })
}

fn pending_on(config: &Config, machine: MachineId) -> impl Iterator<Item = Address> {
    config.parts_on(machine).filter(|part| config.parts[part].is_pending)
}

/// Among the spares that may take it: first those in its own zone, and then as the file lists them.
fn place_in_line(config: &Config, part: Address, me: &Spare) -> Option<u32> {
    let post = &config.parts[&part];
    let fits = |spare: &&Spare| spare.machine != post.machine && config.clone().move_to(part, spare).is_ok();
    let mut line = Vec::from_iter(config.spares.iter().filter(fits));
    line.sort_by_key(|spare| spare.zone != post.zone);
    line.iter().position(|&spare| spare == me).map(|place| place as u32)
}

/// Keeps a machine's supervisor to the parts that are now its own.
pub struct Roster {
    /// Those that have moved, with their new posts, and whether they had been waiting to start here.
    changes: Receiver<(Address, Post, bool)>,
    /// The launcher's, which a `change` may replace.
    file: Arc<Mutex<Config>>,
    machine: MachineId,
}

impl Roster {
    /// `config` must be [at home](Config::at_home). Its pending replicas are left to this to start.
    pub fn watch(config: Config, machine: MachineId) -> Roster {
        let ((tell, changes), file) = (mpsc::channel(), Arc::new(Mutex::new(config.clone())));
        let latest = file.clone();
        let (mut vacancies, mut told) = (Vacancies::default(), config.moves());
        let home = config.home.clone().expect("it is at home");
        let mut held = Vec::from_iter(pending_on(&config, machine));
        thread::spawn(move || {
            loop {
                thread::sleep(LOOK_EVERY);
                let mut config = latest.lock().expect("no holder panics").clone();
                let mut may_start = false;
                let mut look = || {
                    config.follow(&Moves::read(&home)?);
                    let me = config.spares.iter().find(|spare| spare.machine == machine).cloned();
                    if me.is_some() || pending_on(&config, machine).next().is_some() {
                        let mut newer = config.clone();
                        let answers = catch_up(&mut newer)?;
                        confirm(&mut newer, machine, &answers);
                        let had = Vec::from_iter(newer.parts_on(machine));
                        me.as_ref().inspect(|me| vacancies.fill(Instant::now(), &mut newer, me, &answers));
                        for part in newer.parts_on(machine).filter(|part| !had.contains(part)) {
                            make_ready_for(part, &newer, &Home(home.clone()), &answers);
                        }
                        if newer.moves() != config.moves() {
                            newer.moves().save(&home)?;
                            config = newer;
                        }
                        may_start = may_displace(&config, machine, &answers);
                        let mut own = config.moves();
                        own.0.retain(|part, post| {
                            post.machine == machine && !matches!(part, Address::Log(..))
                        });
                        if me.is_some() {
                            announce(&config, &own, &answers)?;
                        }
                    }
                    anyhow::Ok(())
                };
                if let Err(error) = look() {
                    tracing::warn!("cannot look for parts that have moved: {error:#}");
                }
                told.0.retain(|part, _| config.parts.contains_key(part));
                let (mut news, waited) = (told.merge(config.moves()), held.clone());
                held.retain(|part| config.parts.contains_key(part) && !news.contains(part));
                if may_start {
                    news.append(&mut held);
                }
                if news.into_iter().any(|part| {
                    tell.send((part, config.parts[&part].clone(), waited.contains(&part))).is_err()
                }) {
                    return;
                }
            }
        });
        Roster { changes, file, machine }
    }

    /// Says what has come or gone.
    pub fn tend(&self, supervisor: &mut Supervisor) -> Vec<String> {
        let mut file = self.file.lock().expect("no holder panics");
        if *file != supervisor.launcher.config {
            file.clone_from(&supervisor.launcher.config);
        }
        drop(file);
        let apply = |(part, post, waited): (Address, Post, bool)| {
            // A part reads its post as it starts.
            let (ran, runs) = (supervisor.dismiss(part), post.machine == self.machine);
            if runs {
                supervisor.add(part);
            }
            let news = format!("{part} has moved to machine {}.", post.machine.0);
            supervisor.launcher.config.parts.insert(part, post);
            (ran != runs || waited).then_some(news)
        };
        self.changes.try_iter().filter_map(apply).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;

    use super::*;
    use crate::config::{DEFAULT_STORE, Ports, Size};
    use crate::launcher::Launcher;
    use crate::tests::storage::mounted::Mount;

    /// Three machines in the zones a, b and c, and spares in these.
    fn cluster(spares: &str) -> Config {
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let (mut config, zones) =
            (Config::new("cluster.toml".into(), size.layout()), ["a", "b", "c"].map(String::from));
        config.place_in_zones(size, Ports::on_hosts(&zones, 7000), &zones).unwrap();
        let spare = |(zone, number): (char, u16)| Spare {
            machine: MachineId(number),
            zone: Some(zone.into()),
            host: format!("spare{number}"),
            first_port: 7000,
        };
        Config { spares: spares.chars().zip(3..).map(spare).collect(), ..config }
    }

    /// After how many seconds a spare takes over from machine 2, which so many of each group miss, and what it then runs.
    fn takes_over(mut config: Config, spare: usize, missing: u16) -> Option<(u64, Config)> {
        let answer = |post: &Post| Whereabouts {
            misses: Vec::from_iter((post.machine.0 < missing).then_some(ReplicaId(2))),
            covers: vec![ArchiveId(2)],
            ..Whereabouts::default()
        };
        let answers = config
            .parts
            .iter()
            .filter(|it| it.1.machine.0 < 2)
            .map(|(&part, post)| (part, answer(post)))
            .collect();
        let (mut vacancies, began, me) = (Vacancies::default(), Instant::now(), config.spares[spare].clone());
        let after = (0..200).find(|&after| {
            vacancies.fill(began + Duration::from_secs(after), &mut config, &me, &answers);
            !config.moves().0.is_empty()
        });
        Some((after?, config))
    }

    #[test]
    fn spares_take_turns_and_none_gives_a_zone_a_majority_or_acts_on_a_minoritys_word() {
        let turns = [0, 1, 2, 3].map(|spare| takes_over(cluster("adcc"), spare, 2).map(|it| it.0));
        assert_eq!(turns, [None, Some(70), Some(60), Some(65)]);
        assert!(takes_over(cluster("c"), 0, 1).is_none());
        let (_, config) = takes_over(cluster("c"), 0, 2).unwrap();
        let names = Vec::from_iter(config.parts_on(MachineId(3)).map(|part| part.to_string()));
        assert_eq!(names, ["control-2", "shard0-2", "director-2", "archive-2"]);
    }

    #[test]
    fn a_spare_takes_a_lone_director_or_archive_only_on_a_majoritys_word_and_if_the_others_have_the_history()
    {
        let taken_with = |store: &str, silent: &[&str], witnesses: usize, answering: Option<&str>| {
            let mut config = Config { store: store.into(), ..cluster("d") };
            let (mut vacancies, began) = (Vacancies::default(), Instant::now());
            let silent = silent.iter().map(ToString::to_string).collect();
            let word = Whereabouts { is_ready: true, silent, ..Whereabouts::default() };
            let witnesses = config.layout.replicas_of(Group::Control).take(witnesses);
            let mut answers = Answers::from_iter(witnesses.map(|it| (it, word.clone())));
            answers.extend(answering.map(|it| (it.parse().unwrap(), Whereabouts::default())));
            let me = config.spares[0].clone();
            [0, 59, 60].map(|after| {
                vacancies.fill(began + Duration::from_secs(after), &mut config, &me, &answers);
                Vec::from_iter(config.parts_on(me.machine).map(|it| it.to_string())).join(" ")
            })
        };
        assert_eq!(taken_with(DEFAULT_STORE, &["director-2", "archive-2"], 3, None), ["", "", "director-2"]);
        let taken = |silent, witnesses, answering| taken_with("/shared", silent, witnesses, answering);
        assert_eq!(taken(&["archive-2"], 2, None), ["", "", "archive-2"]);
        assert_eq!(taken(&["archive-2"], 1, None), ["", "", ""]);
        assert_eq!(taken(&["archive-2"], 3, Some("archive-2")), ["", "", ""]);
        assert_eq!(taken(&["director-1", "archive-1", "archive-2"], 3, None), ["", "", "director-1"]);
    }

    #[test]
    fn an_archive_with_its_own_copy_is_taken_over_just_if_another_covers_it_with_a_replica_or_without() {
        for (has_replica, covered) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
            let mut config = Config { store: DEFAULT_STORE.into(), ..cluster("c") };
            let word = match has_replica {
                true => Whereabouts { misses: vec![ReplicaId(2)], ..Whereabouts::default() },
                false => {
                    Whereabouts { is_ready: true, silent: vec!["archive-2".into()], ..Whereabouts::default() }
                }
            };
            let witnesses = config.layout.replicas_of(Group::Control).take(2);
            let mut answers = Answers::from_iter(witnesses.map(|it| (it, word.clone())));
            let covers = vec![ArchiveId(covered)];
            answers.insert(Address::Archive(ArchiveId(0)), Whereabouts { covers, ..Whereabouts::default() });
            let (mut vacancies, began, me) = (Vacancies::default(), Instant::now(), config.spares[0].clone());
            for after in [0, 60] {
                vacancies.fill(began + Duration::from_secs(after), &mut config, &me, &answers);
            }
            let is_taken = |name: &str| config.parts[&name.parse().unwrap()].machine == me.machine;
            assert_eq!((is_taken("control-2"), is_taken("archive-2")), (has_replica, covered == 2));
        }
    }

    /// Where nothing may be mounted, a file in the way stands in for the mount.
    #[test]
    fn a_spare_sets_aside_what_is_in_a_folder_that_cannot_be_moved() {
        let (mount, plain) =
            (Mount::new("mount -t tmpfs -o size=1m tmpfs disk"), tempfile::tempdir().unwrap());
        fs::create_dir(plain.path().join("disk")).unwrap();
        fs::write(plain.path().join("aside"), "").unwrap();
        let mounted =
            mount.as_ref().inspect_err(|why| _ = writeln!(std::io::stderr(), "SKIPPED: cannot mount: {why}"));
        for top in mounted.map(|it| it.0.path()).into_iter().chain([plain.path()]) {
            let folder = top.join("disk");
            fs::create_dir(folder.join("lost+found")).unwrap();
            for log in ["first", "second"] {
                fs::create_dir(folder.join("log")).unwrap();
                fs::write(folder.join("log/entries"), log).unwrap();
                fs::write(folder.join("owner"), "control-2").unwrap();
                Stamp::new(Default::default()).write(&Files::real(), &folder).unwrap();
                set_aside(&folder, &top.join("aside")).unwrap();
                assert_eq!(Stamp::read(&folder).unwrap(), Found::Nothing);
            }
            let left = ["lost+found", "replaced", "replaced+"].map(|it| folder.join(it));
            assert_eq!(Files::real().list(&folder).unwrap(), left);
            let logs = [&left[1], &left[2]].map(|it| fs::read_to_string(it.join("log/entries")).unwrap());
            assert_eq!(logs, ["first", "second"]);
        }
    }

    #[test]
    fn a_move_is_known_though_the_parts_settings_have_changed_since() {
        let (_, mut config) = takes_over(cluster("c"), 0, 2).unwrap();
        let answer = Whereabouts { moves: config.moves(), ..Whereabouts::default() };
        config.parts.values_mut().for_each(|post| post.threads = 7.try_into().ok());
        assert!(answer.knows(&config.moves()));
        assert!(!Whereabouts::default().knows(&config.moves()));
    }

    #[test]
    fn a_replica_is_let_in_only_by_those_who_miss_the_old_one_and_know_of_the_move() {
        let (part, (_, mut config)) = ("control-2".parse().unwrap(), takes_over(cluster("c"), 0, 2).unwrap());
        let (mut answers, misses, moves) = (Answers::new(), vec![ReplicaId(2)], config.moves());
        let told = [("control-0", moves.clone()), ("control-1", Moves::default()), ("control-1", moves)];
        let is_pending = told.map(|(name, moves)| {
            answers.insert(
                name.parse().unwrap(),
                Whereabouts { moves, misses: misses.clone(), is_ready: true, ..Whereabouts::default() },
            );
            confirm(&mut config, MachineId(3), &answers);
            config.parts[&part].is_pending
        });
        assert_eq!(is_pending, [true, true, false]);
    }

    #[test]
    fn a_roster_goes_by_the_file_that_a_change_has_given_its_machine() {
        let top = tempfile::tempdir().unwrap();
        let home = Home(top.path().into());
        takes_over(cluster("c"), 0, 2).unwrap().1.moves().save(&home.0).unwrap();
        // The moves say nothing of parts at these addresses.
        let mut earlier = cluster("");
        earlier.parts.values_mut().for_each(|post| post.inner.insert_str(0, "earlier-"));
        let roster = Roster::watch(earlier.at_home(&home.0).unwrap(), MachineId(2));
        let later = Config { home: Some(home.0.clone()), ..cluster("") };
        let parts = Vec::from_iter(later.parts_on(MachineId(2)));
        let mut supervisor = Supervisor::new(Launcher::new("none".as_ref(), later, home.clone()), parts);
        let hears = |_| {
            thread::sleep(LOOK_EVERY / 10);
            roster.tend(&mut supervisor).contains(&"control-2 has moved to machine 3.".into())
        };
        assert!((0..1200).any(hears));
    }

    #[test]
    fn rival_moves_end_the_same_in_any_order_and_a_copy_at_other_addresses_ignores_them() {
        let [one, other] = [0, 1].map(|spare| takes_over(cluster("cc"), spare, 2).unwrap().1.moves());
        for order in [[&one, &other], [&other, &one]] {
            let home = tempfile::tempdir().unwrap();
            order.iter().for_each(|moves| moves.save(home.path()).unwrap());
            assert_eq!(cluster("cc").at_home(home.path()).unwrap().moves(), other);
            let mut copy = cluster("");
            copy.parts.values_mut().for_each(|post| post.inner.insert_str(0, "trial-"));
            assert_eq!(copy.at_home(home.path()).unwrap().moves(), Moves::default());
        }
    }
}
