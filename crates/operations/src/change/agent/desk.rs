//! Where a supervisor takes orders. Each must be signed with the operator's token, for this machine, and since its last change.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_formats::Format;
use quayside_host::clock::wall_time;
use quayside_host::config::StorePlace;
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::http::{self, Reply, Request, Route};
use quayside_host::keys::access::Verifier;
use quayside_host::keys::{self, Credentials};
use quayside_host::process::THIS_PROGRAM;
use quayside_host::{Config, listen};
use quayside_store::archive::{History, unless_lost};
use quayside_store::generation::Log;
use serde::Serialize;

use super::outdated::Outdated;
use super::readiness;
use crate::change::decision::{Ballot, tally};
use crate::change::ledger::{Entry, Ledger, ballot_path, hear_voters};
use crate::change::line::{Line, challenge_of};
use crate::change::orders::{Build, Change, Description, Order, SILENCE};
use crate::change::programs::{self, sha256};
use crate::change::staging::{PROGRAM, Staging, walk};
use crate::launcher::Launcher;

/// A round of the vote may last this long times its number, so that one is long enough for any disk.
const ROUND: Duration = Duration::from_millis(500);

/// Only the supervisor's own thread touches its children.
pub struct HaltRequest {
    pub opened: Instant,
    pub done: Sender<anyhow::Result<()>>,
}

pub struct Desk {
    home: Home,
    /// None for `up`, which has them all.
    machine: Option<MachineId>,
    /// The machine under which the file has this supervisor.
    name: MachineId,
    build: String,
    program: PathBuf,
    accepts_programs: bool,
    verifier: Verifier,
    wake: Sender<Option<HaltRequest>>,
    /// Orders that write staged files hold this to read, so that none is still at work when those are synced or discarded.
    staging: RwLock<Staging>,
    ledger: Mutex<Ledger>,
    closed: Condvar,
    memory: Mutex<Memory>,
    outdated: Mutex<Outdated>,
}

struct Memory {
    config: Config,
    challenge: String,
    /// Of the open change. None if it has been given up, or was opened before this process started.
    contact: Option<Contact>,
    /// This very process has got ready for the open change, and so has had the machine since before the vote.
    has_got_ready: bool,
}

#[derive(Clone, Copy)]
struct Contact {
    id: u64,
    opened: Instant,
    heard: Instant,
    halted: Option<Instant>,
}

impl Desk {
    pub fn open(
        launcher: &Launcher,
        machine: Option<MachineId>,
        build: &str,
        accepts_programs: bool,
        wake: Sender<Option<HaltRequest>>,
    ) -> anyhow::Result<Arc<Desk>> {
        let Launcher { config, home, .. } = launcher;
        let desk = Arc::new(Desk {
            home: home.clone(),
            machine,
            name: machine.or(config.supervisors.keys().next().copied()).unwrap_or_default(),
            build: build.into(),
            program: std::env::current_exe()?,
            accepts_programs,
            verifier: keys::operator_verifier(config)?,
            wake,
            staging: Staging::of(home).into(),
            ledger: Ledger::load(home)?.into(),
            closed: Condvar::new(),
            memory: Memory {
                config: config.clone(),
                challenge: keys::new_token()?,
                contact: None,
                has_got_ready: false,
            }
            .into(),
            outdated: Mutex::default(),
        });
        // The show needs none of this.
        if let Err(error) = desk.serve(config) {
            tracing::warn!("`quayside change` cannot reach this machine: {error:#}");
        }
        let watched = desk.clone();
        thread::Builder::new().name("change".into()).spawn(move || watched.watch())?;
        Ok(desk)
    }

    fn serve(self: &Arc<Desk>, config: &Config) -> anyhow::Result<()> {
        let Some(address) = config.supervisors.get(&self.name) else { return Ok(()) };
        let tls = Credentials::load(&config.keys_folder(), &keys::supervisor_name(self.name))?.monitor;
        for listener in listen::inner(address, &None, &format!("supervisors.{}", self.name.0))? {
            http::serve(listener, Some(tls.clone()), None, self.clone())?;
        }
        Ok(())
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no holder panics")
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no holder panics")
    }

    pub fn outdated(&self) -> MutexGuard<'_, Outdated> {
        self.outdated.lock().expect("no holder panics")
    }

    fn config(&self) -> Config {
        self.memory().config.clone()
    }

    pub fn has_got_ready(&self) -> bool {
        self.memory().has_got_ready
    }

    pub fn follow_moves(&self, launchers: &Config) {
        self.memory().config.follow(&launchers.moves());
    }

    pub fn parts(&self) -> Vec<Address> {
        let parts = self.config().parts.into_iter();
        parts.filter(|(_, post)| self.machine.is_none_or(|it| it == post.machine)).map(|it| it.0).collect()
    }

    /// Ends the open change, by way of `carry_out`, which gives the file to go by from now on.
    pub fn close<T>(
        &self,
        carry_out: impl FnOnce(&mut Ledger) -> anyhow::Result<(Config, T)>,
    ) -> anyhow::Result<T> {
        let (_staging, mut ledger) = (self.staging.write(), self.ledger());
        let (config, result) = carry_out(&mut ledger)?;
        *self.memory() =
            Memory { config, challenge: keys::new_token()?, contact: None, has_got_ready: false };
        self.closed.notify_all();
        Ok(result)
    }

    /// Settles a change whose command has gone, or takes too long.
    fn watch(&self) {
        let mut round = None;
        loop {
            let (open, contact) = {
                let ledger = self.ledger();
                (ledger.open.clone(), self.memory().contact)
            };
            if let Some(Entry { change, .. }) = open.filter(|it| it.ballot.outcome.is_none()) {
                let is_too_long = |halted: Instant| halted.elapsed() > change.longest_stop;
                if contact.is_none_or(|it| it.heard.elapsed() > SILENCE || it.halted.is_some_and(is_too_long))
                    && let Err(error) = self.give_up(&change, &mut round)
                {
                    tracing::warn!("cannot settle the change: {error:#}");
                    thread::sleep(SILENCE);
                }
            }
            thread::sleep(SILENCE / 20);
        }
    }

    /// `round` is the change and the round that it was last in, and since when.
    fn give_up(&self, change: &Change, round: &mut Option<((u64, u32), Instant)>) -> anyhow::Result<()> {
        // If its own ballot cannot be synced, the others' may do.
        let given_up = self.mark(change.id, Ballot::give_up);
        let own = given_up.as_ref().copied().unwrap_or_default();
        if own.outcome.is_some() {
            return Ok(());
        }
        round.take_if(|it| it.0 != (change.id, own.round));
        let since = round.get_or_insert(((change.id, own.round), Instant::now())).1;
        let (nth, patience) =
            (change.voters.keys().position(|&it| it == self.name), ROUND * own.round.max(1));
        let is_overdue = since.elapsed() > patience;
        let mut heard = match (nth, change.voters.len()) {
            (Some(_), 1) => vec![Some(own)],
            _ => hear_voters(change, &self.trust()?, patience / 5),
        };
        let mut advanced = Ok(());
        if let Some(nth) = nth.filter(|_| tally(&heard).is_none()) {
            advanced = self
                .mark(change.id, |it| it.advance(nth, &heard, is_overdue))
                .map(|it| heard[nth] = Some(it));
        }
        self.mark(change.id, |ballot| ballot.learn(tally(&heard)))?;
        given_up.and(advanced)
    }

    /// A voter that has switched may have the new authority's certificate.
    fn trust(&self) -> anyhow::Result<Arc<rustls::ClientConfig>> {
        let own = self.config().keys_folder();
        keys::client_trusting(&[own.clone(), Staging::of(&self.home).keys()])
            .or_else(|_| keys::client_trusting(&[own]))
    }

    /// Changes this machine's ballot, and syncs it.
    fn mark(&self, id: u64, mark: impl FnOnce(&mut Ballot)) -> anyhow::Result<Ballot> {
        let mut ledger = self.ledger();
        let Some(before) = ledger.open.clone().filter(|it| it.change.id == id) else {
            return ledger
                .entries()
                .find(|it| it.change.id == id)
                .map(|it| it.ballot)
                .context("no such change is open");
        };
        let mut entry = before.clone();
        mark(&mut entry.ballot);
        let may_go = entry.ballot.is_ready || entry.ballot.outcome == Some(super::Outcome::Go);
        ensure!(entry.is_checked() || !may_go, "what is staged has not been checked");
        // An outcome follows from what is synced already, here or at the voters. To go back must need no space.
        if entry.ballot.outcome == Some(super::Outcome::Back) {
            ledger.open = Some(entry.clone());
        } else if entry != before {
            ledger.amend(&self.home, |it| it.open = Some(entry.clone()))?;
        }
        _ = self.wake.send(None);
        Ok(entry.ballot)
    }

    /// The change, if this machine has neither given it up nor promised anything for it yet.
    fn being_staged(&self, id: u64) -> anyhow::Result<Entry> {
        let open = self
            .ledger()
            .open
            .clone()
            .filter(|it| it.change.id == id && it.ballot.is_open() && !it.ballot.is_ready);
        open.context("it has given the change up")
    }

    /// For what is synced with the next mark.
    fn note(&self, id: u64, note: impl FnOnce(&mut Entry)) {
        self.ledger().open.as_mut().filter(|it| it.change.id == id).map(note);
    }

    fn obey(&self, challenge: &str, body: &[u8]) -> anyhow::Result<Vec<u8>> {
        let (id, order, bytes) = Order::unpack(body)?;
        if let Some(contact) = self.memory().contact.as_mut().filter(|it| it.id == id) {
            contact.heard = Instant::now();
        }
        match order {
            Order::Describe => return json(self.describe()?),
            Order::ReadClaim => {
                let store = unless_lost(History::open(&StorePlace::of(&self.config())?))?;
                return json(store.map(|it| it.claim()).transpose()?.flatten());
            }
            Order::Open { change, is_needed } => self.begin(challenge, change, is_needed)?,
            Order::Hold => {}
            Order::Put { path, offset } => self.with_staging(id, |staging, entry| {
                ensure!(!entry.is_checked() || path.starts_with("parts"), "only disks may follow the check");
                staging.put(&path, offset, bytes)
            })?,
            Order::Check => {
                let staging = self.staging.write().expect("no holder panics");
                self.check(&staging, &self.being_staged(id)?.change)?
            }
            Order::Sync => self.with_staging(id, |staging, _| Ok(staging.sync()?))?,
            Order::Halt => self.halt(id)?,
            Order::ReadFolder { part } => return self.reading(id, &part, read_folder),
            Order::ReadLog { part, has } => {
                let view = Staging::of(&self.home).new_view()?;
                let is_halted = self.being_staged(id)?.halted.is_some();
                return self.reading(id, &part, |it| {
                    let log = match is_halted {
                        true => Log::read(Format::CURRENT, &it.join("log"), &view, has),
                        false => Log::read_running(&it.join("log"), &view, has),
                    };
                    Ok(log?.to_bytes())
                });
            }
            Order::GetReady => {
                let staging = self.staging.write().expect("no holder panics");
                // The change may have ended while this waited, and its folder has then gone.
                ensure!(self.memory().challenge == challenge, "it has given the change up");
                staging.sync()?;
                ensure!(self.mark(id, Ballot::get_ready)?.is_ready, "it has given the change up");
                self.memory().has_got_ready = true;
            }
            Order::VoteToGo => return json(self.mark(id, Ballot::vote_to_go)?),
            Order::End(outcome) => {
                self.mark(id, |ballot| ballot.learn(outcome))?;
                self.memory().contact.take_if(|it| it.id == id);
                let is_due = |it: &Entry| it.change.id == id && it.ballot.outcome.is_some();
                drop(
                    self.closed.wait_while(self.ledger(), |ledger| ledger.open.as_ref().is_some_and(is_due)),
                );
            }
            Order::Measured(stop) => self.ledger().amend(&self.home, |ledger| {
                for entry in ledger.ended.iter_mut().filter(|it| it.change.id == id) {
                    (entry.stop, entry.is_measured) = (Some(stop), true);
                }
            })?,
        }
        Ok(Vec::new())
    }

    fn allowed_programs(&self) -> std::collections::BTreeMap<String, PathBuf> {
        let superseded = self.ledger().superseded.clone();
        programs::allowed(&self.home, superseded.values().chain([&self.program]))
    }

    fn describe(&self) -> anyhow::Result<Description> {
        let mut config = self.config();
        let outdated = self.outdated().posts();
        config.parts.extend(outdated.clone());
        Ok(Description {
            build: Build::this(&self.build, sha256(THIS_PROGRAM.as_ref())?),
            config: toml::to_string(&config)?,
            outdated: outdated.keys().map(Address::to_string).collect(),
            running: self.parts().iter().map(Address::to_string).collect(),
            data: self.home.0.canonicalize()?,
            programs: self.allowed_programs().into_keys().collect(),
            accepts_programs: self.accepts_programs,
            authority: sha256(&self.config().keys_folder().join(keys::AUTHORITY))?,
            ticket_key: keys::public_ticket_key(&self.config()).ok(),
        })
    }

    fn begin(&self, challenge: &str, change: Change, is_needed: bool) -> anyhow::Result<()> {
        let (staging, mut ledger) = (self.staging.write().expect("no holder panics"), self.ledger());
        ensure!(self.memory().challenge == challenge, "another change has just ended; try again");
        match &ledger.open {
            Some(open) if open.change == change => return Ok(()),
            Some(open) => bail!("another change is under way, or waits for its voters: {}", open.change.what),
            None => {}
        }
        let (config, id) = (self.config(), change.id);
        let (switches, discard) = (change.switches, || _ = staging.discard());
        let (ballot, keys) =
            (Ballot { is_needed, ..Ballot::default() }, std::path::absolute(config.keys_folder())?);
        let entry =
            Entry { change, ballot, keys, programs: None, halted: None, stop: None, is_measured: false };
        staging.begin(&self.home, &config, switches).inspect_err(|_| discard())?;
        entry.copy_beside(&staging).inspect_err(|_| discard())?;
        ledger.amend(&self.home, |it| it.open = Some(entry)).inspect_err(|_| discard())?;
        self.memory().contact =
            Some(Contact { id, opened: Instant::now(), heard: Instant::now(), halted: None });
        Ok(())
    }

    fn with_staging(
        &self,
        id: u64,
        work: impl FnOnce(&Staging, Entry) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let staging = self.staging.read().expect("no holder panics");
        work(&staging, self.being_staged(id)?)
    }

    fn check(&self, staging: &Staging, change: &Change) -> anyhow::Result<()> {
        let (sent, trust) = (staging.0.0.join(PROGRAM), self.trust()?);
        if sent.exists() && self.accepts_programs {
            programs::install(&self.home, &sent, &change.program)?;
            Files::real().remove(&sent)?;
        }
        let program = self.allowed_programs().remove(&change.program);
        let program =
            program.with_context(|| format!("that program is not in {}", self.home.programs().display()))?;
        staging.check(&program, &self.config(), self.machine)?;
        for (&voter, address) in &change.voters {
            let ballot = Line::new(voter, address, &trust).get::<Option<Ballot>>(&ballot_path(change), "");
            ballot.with_context(|| format!("it could not ask machine {} for the outcome", voter.0))?;
        }
        staging.sync()?;
        let programs = Some((program, sha256(THIS_PROGRAM.as_ref())?, self.program.clone()));
        Entry { programs: programs.clone(), ..self.being_staged(change.id)? }.copy_beside(staging)?;
        self.note(change.id, |entry| entry.programs = programs);
        Ok(self.ledger().amend(&self.home, |_| {})?)
    }

    fn halt(&self, id: u64) -> anyhow::Result<()> {
        self.being_staged(id)?;
        let ((done, is_done), mut memory) = (mpsc::channel(), self.memory());
        let contact = memory.contact.as_mut().context("it has given the change up")?;
        contact.halted.get_or_insert_with(Instant::now);
        _ = self.wake.send(Some(HaltRequest { opened: contact.opened, done }));
        drop(memory);
        self.note(id, |entry| _ = entry.halted.get_or_insert_with(wall_time));
        is_done.recv()?
    }

    /// A change is never open again once it has been given up. So if it still is afterwards, a halted part has not run meanwhile.
    fn reading(
        &self,
        id: u64,
        part: &str,
        read: impl FnOnce(&Path) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<Vec<u8>> {
        let bytes = read(&self.home.disk(part.parse().map_err(anyhow::Error::msg)?));
        self.being_staged(id).and(bytes.with_context(|| format!("cannot read the disk of {part}")))
    }
}

/// A running part may remove a file meanwhile.
fn read_folder(folder: &Path) -> anyhow::Result<Vec<u8>> {
    let (mut paths, mut files) = (Vec::new(), Vec::new());
    walk(folder, &mut paths)?;
    for path in paths.iter().filter(|path| path.is_file()) {
        let name = path.strip_prefix(folder)?;
        if !name.to_string_lossy().starts_with("log") {
            match fs::read(path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                bytes => files.push((name, Bytes::from(bytes?))),
            }
        }
    }
    Ok(postcard::to_stdvec(&files)?)
}

fn json(value: impl Serialize) -> anyhow::Result<Vec<u8>> {
    Ok(serde_json::to_vec(&value)?)
}

impl Route for Desk {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let challenge = self.memory().challenge.clone();
        let is_signed =
            |it| self.verifier.has_signed_order(&challenge_of(self.name, &challenge), &request.body, it);
        Some(match request.path.as_str() {
            _ if !request.is_secure => Reply::text(403, "use `quayside change`"),
            "/challenge" => Reply::json(&challenge),
            // Only the machines of a change know its id.
            "/ballot" => {
                let id = request.parameter("id").and_then(|id| id.parse().ok());
                Reply::json(&self.ledger().entries().find(|it| Some(it.change.id) == id).map(|it| it.ballot))
            }
            "/change" if self.verifier.is_viewer(request.bearer()) => Reply::json(&self.ledger().account()),
            "/trouble" if self.verifier.is_viewer(request.bearer()) => {
                Reply::json(&readiness::trouble(&self.home.0))
            }
            "/metrics" if self.verifier.is_viewer(request.bearer()) => readiness::metrics(&self.home.0),
            "/order" if request.credentials("Signature").is_some_and(is_signed) => {
                match self.obey(&challenge, &request.body) {
                    Ok(bytes) => Reply::content("application/octet-stream", bytes),
                    Err(error) => Reply::text(409, &format!("{error:#}")),
                }
            }
            _ => Reply::text(
                401,
                "it has started again or ended the change, or this is not its cluster's operator.token",
            ),
        })
    }
}
