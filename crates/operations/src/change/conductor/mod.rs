//! The command's part in a change: it finds out what runs, and then takes every machine through the steps.

mod confirming;
mod history;
mod last_tick;
mod steps;
mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::{Moves, Resized};
use quayside_host::home::Home;
use quayside_host::process::at_once;
use quayside_host::{Config, Misuse, bundles, keys, misuse};

pub use self::steps::Step;
use super::decision::Outcome;
use super::draft::{Draft, Originals, has_unfinished_draft};
use super::ledger::{ask_voters, ballot_path};
use super::line::{Line, NoAnswer, Signed};
use super::orders::{Build, Change, Description, Order};
use super::plan::{Plan, file_in_force, supervisor_of};
use super::programs::sha256;

/// For anything that holds no tick up.
const PATIENCE: Duration = Duration::from_secs(60);

/// Unless the operator says otherwise.
pub const LONGEST_STOP_S: u64 = 10;

/// What an operator asks for.
#[derive(Clone)]
pub struct Wish {
    /// Beside all of the cluster's keys.
    pub config: PathBuf,
    /// The file that is to take its place, unless it has been edited where it is.
    pub to: Option<PathBuf>,
    /// To lay the cluster out for so many.
    pub players: Option<u32>,
    /// Parts to take out of the file.
    pub without: Vec<Address>,
    pub shards: Option<u8>,
    pub replicas: Option<u8>,
    pub new_authority: bool,
    /// Even if players' clients cannot talk to the new program.
    pub new_clients: bool,
    /// It must be of this build.
    pub program: PathBuf,
    pub build: String,
    /// The machines go back if they have been halted for this long.
    pub longest_stop: Duration,
}

impl Wish {
    /// For a cluster that is as its file says, and runs this program.
    pub fn new(config: &Path, build: &str) -> std::io::Result<Wish> {
        Ok(Wish {
            config: config.into(),
            to: None,
            players: None,
            without: Vec::new(),
            shards: None,
            replicas: None,
            new_authority: false,
            new_clients: false,
            program: std::env::current_exe()?,
            build: build.into(),
            longest_stop: Duration::from_secs(LONGEST_STOP_S),
        })
    }
}

pub struct Conductor {
    wish: Wish,
    /// Of the new file.
    text: String,
    resized: Resized,
    originals: Originals,
    token: String,
    lines: BTreeMap<MachineId, Signed>,
    found: BTreeMap<MachineId, Description>,
    plan: Plan,
    change: Change,
    _lock: File,
}

impl Conductor {
    /// Changes nothing, except that it brings the operator's files up to date with a change whose command was killed.
    pub fn survey(wish: Wish) -> anyhow::Result<Conductor> {
        let _lock = lock(&Config::load(&wish.config)?)?;
        finish_draft(&Config::load(&wish.config)?)?;
        let written = Written::read(&wish)?;
        let (new, id) = (&written.new, getrandom::u64()?);
        let originals = Originals::of(new)?;
        let (token, tls) = (keys::operator_token(new)?, keys::monitor_client(new)?);
        let replies = at_once(&new.supervisors, |(&machine, address): (&MachineId, &String)| {
            let line = Signed::open(Line::new(machine, address, &tls), &token, id);
            let reply: anyhow::Result<(Description, Signed)> =
                line.and_then(|line| Ok((line.ask(&Order::Describe, PATIENCE)?, line)));
            (machine, reply)
        });
        let in_force = file_in_force(replies.iter().filter_map(|(_, it)| Some(&it.as_ref().ok()?.0)));
        let running = replies.iter().filter(|(_, reply)| reply.is_ok()).map(|it| it.0).collect();
        if wish.players.is_some() {
            replies.iter().try_for_each(|(machine, reply)| check_is_off_or_of_use(*machine, reply))?;
        }
        let Wanted { new, text, moves, resized } = written.wanted(&wish, in_force.as_ref(), &running)?;
        let with_parts = Vec::from_iter(new.machines().into_iter().map(|it| supervisor_of(&new, it)));
        if let Some(MachineId(machine)) = with_parts.iter().find(|it| !new.supervisors.contains_key(it)) {
            return Err(misuse!(
                "machine {machine} is not in the file's [supervisors]; see docs/changing.md"
            )
            .into());
        }
        check_spares_have_lines(&new)?;
        let describe = |(machine, reply): (MachineId, anyhow::Result<_>)| {
            match reply {
                Ok((description, line)) => Some(Ok(((machine, line), (machine, description)))),
                // It would come back with a file and keys that no other machine has any more.
                Err(error)
                    if new.spares.iter().any(|it| it.machine == machine)
                        && !with_parts.contains(&machine) =>
                {
                    Some(Err(error.context("start this spare, or take it out of the file's `spares`")))
                }
                Err(error) => with_parts.contains(&machine).then_some(Err(error)),
            }
        };
        let described: anyhow::Result<_> = replies.into_iter().filter_map(describe).collect();
        let (lines, found) = described.context(
            "nothing has been changed, as every spare, and every machine that is to have a part, must answer",
        )?;

        let build = Build::this(&wish.build, sha256(&wish.program)?);
        let mut plan = Plan::new(&found, new, &build, wish.new_authority)?;
        plan.forget_moves(&moves);
        plan.mark_generation();
        let text = plan.new.epoch.written_into(&text);
        let change = Change {
            id,
            what: plan.differences.join(", "),
            switches: plan.switches,
            program: build.sha256.clone(),
            voters: plan.voters().into_iter().map(|it| (it, plan.new.supervisors[&it].clone())).collect(),
            longest_stop: wish.longest_stop,
            epoch: plan.new.epoch,
        };
        let conductor =
            Conductor { wish, text, resized, originals, token, lines, found, plan, change, _lock };
        conductor.check_programs(&build)?;
        watching::check_others_take_over(&conductor.plan, conductor.old_file()).map(|()| conductor)
    }

    /// What would change, in words.
    pub fn differences(&self) -> &[String] {
        &self.plan.differences
    }

    /// The cluster as it is to be.
    pub fn wanted(&self) -> &Config {
        &self.plan.new
    }

    /// What laying the cluster out for a crowd leaves to be done afterwards.
    pub fn resized(&self) -> &Resized {
        &self.resized
    }

    /// The public addresses of the gates that come, and of those that go.
    pub fn gates_that_come_and_go(&self) -> [Vec<&str>; 2] {
        let Plan { old, new, .. } = &self.plan;
        [(new, old), (old, new)].map(|(one, other)| {
            let is_only_here = |public: &&str| other.gates().all(|it| it.1 != *public);
            one.gates().map(|it| it.1).filter(is_only_here).collect()
        })
    }

    /// The idle machines that have not answered, if the change gives the others keys without which they are of no use.
    pub fn left_with_old_keys(&self) -> Vec<MachineId> {
        let absent = self.plan.new.supervisors.keys().copied().filter(|it| !self.found.contains_key(it));
        absent.filter(|_| self.wish.new_authority).collect()
    }

    /// Whether `[history]` is to keep less than it has.
    pub fn keeps_less(&self) -> bool {
        self.plan.old.history.or_more(self.plan.new.history) != self.plan.new.history
    }

    /// Whether ticks would stand still for it.
    pub fn switches(&self) -> bool {
        self.plan.switches
    }

    fn check_programs(&self, ours: &Build) -> anyhow::Result<()> {
        for (&machine, found) in &self.found {
            let (number, theirs) = (machine.0, &found.build);
            ensure!(
                theirs.rules <= ours.rules,
                misuse!("machine {number} has later rules than this program, and there is no way back")
            );
            ensure!(
                theirs.players_protocol == ours.players_protocol || self.wish.new_clients,
                misuse!(
                    "this program has another protocol for players, so all who are in would be shut out; if you mean that, add --new-clients"
                )
            );
            ensure!(
                found.programs.contains(&ours.sha256)
                    || found.accepts_programs
                    || self.own_home(machine).is_some(),
                misuse!(
                    "machine {number} may not run this program. Copy it into {} there, or start that machine with \
                     --accept-programs. To keep the program that runs, give the command with that one",
                    Home(found.data.clone()).programs().display()
                )
            );
        }
        Ok(())
    }

    /// A supervisor's folder, if it is the one that holds the operator's file, as with `up`.
    fn own_home(&self, machine: MachineId) -> Option<Home> {
        let here = Path::new(".").join(self.plan.new.beside("")).canonicalize().ok();
        here.filter(|here| *here == self.found[&machine].data && self.plan.new.is_on_one_computer()).map(Home)
    }
}

/// A crowd must not be laid out without a machine that the operator has switched on for it.
fn check_is_off_or_of_use<T>(MachineId(machine): MachineId, reply: &anyhow::Result<T>) -> Result<(), Misuse> {
    match reply {
        Err(error) if !error.is::<NoAnswer>() => Err(misuse!(
            "machine {machine} runs, but takes no orders ({error:#}). If it was off when the keys were changed, copy it its \
             bundle, and restart it. Or switch it off"
        )),
        _ => Ok(()),
    }
}

/// The operator's files.
struct Written {
    now: Config,
    new: Config,
    /// Of the new one.
    text: String,
}

struct Wanted {
    new: Config,
    /// It keeps the operator's comments, unless the options have changed the file.
    text: String,
    /// Those that the replicas know of.
    moves: Moves,
    resized: Resized,
}

impl Written {
    fn read(wish: &Wish) -> anyhow::Result<Written> {
        let (now, source) = (Config::load(&wish.config)?, wish.to.as_ref().unwrap_or(&wish.config));
        let new = Config { path: now.path.clone(), ..Config::load(source)? };
        ensure!(
            new.keys == now.keys,
            misuse!("leave `keys` as {:?}; --new-authority makes new ones there", now.keys)
        );
        Ok(Written { now, new, text: quayside_host::typed::text(source)? })
    }

    /// A part that is not in the file that is `in_force` is new, and has made no move. The `running` machines have answered.
    fn wanted(
        mut self,
        wish: &Wish,
        in_force: Option<&Config>,
        running: &BTreeSet<MachineId>,
    ) -> anyhow::Result<Wanted> {
        // Whichever copy of the file the operator has begun from, it is to be for the generation that runs.
        self.now.epoch = in_force.map_or(self.now.epoch, |it| it.epoch);
        let (answers, mut moves) = (quayside_server::whereabouts::catch_up(&mut self.now)?, Moves::default());
        self.new.epoch = self.now.epoch;
        for (_, answer) in answers.into_iter().filter(|(part, _)| matches!(part, Address::Log(..))) {
            moves.merge(answer.moves);
        }
        let mut new = self.new.clone();
        for mut made in [self.now.moves(), moves.clone()] {
            made.posts.retain(|part, _| in_force.is_none_or(|it| it.parts.contains_key(part)));
            check_keeps_their_addresses(&self.new, &made)?;
            new.follow(&made);
        }
        new.lay_out_anew(wish.shards.filter(|_| wish.players.is_none()), wish.replicas)?;
        new.parts.retain(|part, _| !wish.without.contains(part));
        let resized = wish.players.map(|players| new.resize(players, wish.shards, running)).transpose()?;
        let resized = resized.unwrap_or_default();
        let text = if new == self.new { self.text } else { toml::to_string(&new)? };
        Ok(Wanted { new, text, moves, resized })
    }
}

/// An edit to a moved part's address would be taken for a rival move. It would lose to the one that has been made, and so be
/// ignored. Or, if only the port differs, it might win on the part's own machine, and be refused by all who know of the other.
fn check_keeps_their_addresses(new: &Config, made: &Moves) -> anyhow::Result<()> {
    for (part, post) in &made.posts {
        let is_edited = new.parts.get(part).is_some_and(|wanted| {
            let stays = (wanted.host(), wanted.machine) == (post.host(), post.machine);
            wanted.replaces == post.replaces
                && wanted.inner != post.inner
                && (stays || post.supersedes(wanted))
        });
        ensure!(
            !is_edited,
            misuse!(
                "{part} has been moved, and only `repair` can move it again; put its `inner` back to {}",
                post.inner
            )
        );
    }
    Ok(())
}

/// One that was told nothing would keep a file and keys with which it could repair nothing.
fn check_spares_have_lines(new: &Config) -> anyhow::Result<()> {
    for spare in &new.spares {
        ensure!(
            new.supervisors.contains_key(&spare.machine),
            misuse!(
                "the spare, machine {}, is not in the file's [supervisors]; add it, run `quayside keys`, and restart it \
                 with its new bundle. Or take it out of `spares`",
                spare.machine.0
            )
        );
    }
    Ok(())
}

fn lock(config: &Config) -> anyhow::Result<File> {
    keys::operator_token(config)?;
    let lock = File::open(config.keys_folder())?;
    lock.try_lock().map_err(|_| misuse!("another `change` is at work with these keys; wait for it"))?;
    Ok(lock)
}

fn finish_draft(config: &Config) -> anyhow::Result<()> {
    let draft = Draft::beside(&config.path);
    let Some(change) = draft.change() else { return Ok(()) };
    let tls = keys::client_trusting(&[config.keys_folder(), draft.keys()])?;
    let has_no_record = |(&voter, address): (_, &String)| {
        let ballot = Line::new(voter, address, &tls).get(&ballot_path(&change), "");
        ballot.ok().map(|it: serde_json::Value| it.is_null())
    };
    // Every voter has a record before any votes to go. So a dead one, which is to be repaired, need not be heard.
    let never_began = || {
        let heard = Vec::from_iter(change.voters.iter().filter_map(has_no_record));
        2 * heard.len() > change.voters.len() && !heard.contains(&false)
    };
    let outcome = watching::until(PATIENCE, || {
        ask_voters(&change, &tls).or_else(|| never_began().then_some(Outcome::Back))
    });
    let outcome =
        outcome.with_context(|| format!("an earlier change is undecided ({}): {UNDECIDED}", change.what))?;
    let kept = Vec::from_iter(settle_draft(config, outcome)?.iter().map(|it| it.display().to_string()));
    ensure!(
        kept.is_empty(),
        misuse!(
            "an earlier change went through after its command had ended ({}), and your file and keys now say so. What \
             was edited meanwhile is kept in {}, and has no effect. Make those edits anew, and run this again",
            change.what,
            kept.join(" and ")
        )
    );
    Ok(())
}

/// For a command that is about to edit the operator's file or keys, which a `change` that was killed may have left out of date.
pub fn finish_earlier_change(config: &Path) -> anyhow::Result<()> {
    if has_unfinished_draft(config) {
        let config = Config::load(config)?;
        let _lock = lock(&config)?;
        finish_draft(&config)?;
    }
    Ok(())
}

/// The same for one that moves parts. No `change` with these keys is at work, or can begin, while the file is open.
pub fn keep_changes_out(config: &Path) -> anyhow::Result<File> {
    let config = Config::load(config)?;
    let lock = lock(&config)?;
    finish_draft(&config).map(|()| lock)
}

const UNDECIDED: &str = "start the machines that had the control replicas, and they will settle it";

/// Gives what [`Draft::adopt`] has kept.
fn settle_draft(config: &Config, outcome: Outcome) -> anyhow::Result<Vec<PathBuf>> {
    let (draft, mut kept) = (Draft::beside(&config.path), Vec::new());
    if outcome == Outcome::Go {
        kept = draft.adopt(&config.path, &config.keys_folder())?;
        if config.bundles_folder().exists() {
            bundles::write_all(&Config::load(&config.path)?)?;
        }
    }
    draft.discard()?;
    Ok(kept)
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size, Spare};

    use super::*;

    #[test]
    fn an_edit_to_a_moved_parts_address_is_refused_rather_than_ignored() {
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let mut new = Config::new("cluster.toml".into(), size.layout());
        new.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        let spare = Spare { machine: MachineId(3), zone: None, host: "d".into(), first_port: 7005 };
        let part = "control-2".parse().unwrap();
        new.move_to(part, &spare).unwrap();
        let made = new.moves();
        for (inner, is_refused) in [("d:7005", false), ("d:7001", true), ("d:7009", true), ("b:7099", true)] {
            new.parts.get_mut(&part).unwrap().inner = inner.into();
            assert_eq!(check_keeps_their_addresses(&new, &made).is_err(), is_refused, "{inner}");
        }
    }

    #[test]
    fn a_machine_that_an_edited_copy_leaves_out_is_not_in_the_change() {
        let (top, hosts) = (tempfile::tempdir().unwrap(), [1, 2, 3, 4].map(|it| format!("127.0.0.{it}")));
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let mut now = Config::new(top.path().join("cluster.toml"), size.layout());
        now.place(size, Ports::on_hosts(&hosts, 7000)).unwrap();
        now.supervise(&hosts, 7000);
        // So that nobody is asked whether parts have moved.
        now.parts.values_mut().for_each(|post| post.monitor = None);
        now.save().and_then(|()| keys::make_missing(&now)).unwrap();
        let mut next = Config { path: top.path().join("next.toml"), ..now.clone() };
        next.supervisors.remove(&MachineId(3));
        next.save().unwrap();

        let wish = Wish { to: Some(next.path.clone()), ..Wish::new(&now.path, "test").unwrap() };
        assert_eq!(
            Written::read(&wish).unwrap().wanted(&wish, None, &BTreeSet::new()).unwrap().new.supervisors,
            next.supervisors
        );
    }

    #[test]
    fn a_machine_that_runs_with_another_authority_is_not_taken_for_one_that_is_off() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, old] = folders.each_ref().map(|top| {
            let mut config =
                Config::new(top.path().join("cluster.toml"), Size::for_this_computer(4, 100).layout());
            config.supervise(&["127.0.0.1".into()], 7000);
            keys::make_missing(&config).map(|()| config).unwrap()
        });
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, machine) = (listener.local_addr().unwrap().to_string(), MachineId(0));
        let tls = keys::Credentials::load(&old.keys_folder(), "machine-0").unwrap().monitor;
        let server = std::thread::spawn(move || {
            rustls::ServerConnection::new(tls)
                .unwrap()
                .complete_io(&mut listener.accept().unwrap().0)
                .unwrap_err()
        });
        let reply =
            |address| Signed::open(Line::new(machine, address, &keys::monitor_client(&ours).unwrap()), "", 1);
        let refusal = check_is_off_or_of_use(machine, &reply(&address)).unwrap_err().to_string();
        assert!(refusal.contains("machine 0 runs") && refusal.contains("bundle"), "{refusal}");
        server.join().unwrap();
        assert!(check_is_off_or_of_use(machine, &reply(&address)).is_ok());
    }
}
