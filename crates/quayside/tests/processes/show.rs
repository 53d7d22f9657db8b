//! A cluster whose parts a test starts and stops one by one, while a crowd plays and notes every answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use quayside_client::{Client, Error, Update};
use quayside_cluster::{Address, Event};
use quayside_host::clock::wall_time;
use quayside_host::config::{Ports, Size};
use quayside_host::home::Home;
use quayside_host::keys::certificate;
use quayside_host::sabotage::Sabotage;
use quayside_host::{Config, keys};
use quayside_operations::launcher::{Launcher, Signal};
use quayside_rehearsal::replay;
use quayside_server::monitor::Status;
use quayside_server::{Operator, recorder};
use quayside_store::archive::History;
use quayside_wire::{Answer, Area, PlayerId, Ticket, Time, Turnaway};
use quayside_world::{BodyId, Intent, Stance, Tick};
use tempfile::TempDir;

use crate::{PATIENCE, PROGRAM, take_turn, wait_until};

/// Each sends up to 50 inputs a second, so that every batch, seal and handover has some in it.
const CROWD: usize = 120;
const EVENTS: &str = "events";
/// After so long with no answer, a client may think that its intent has lapsed.
const MAY_LAPSE_AFTER: Duration = Duration::from_millis(1_500);

pub struct Show {
    pub launcher: Launcher,
    players: Vec<Player>,
    over: Arc<AtomicBool>,
    _folder: TempDir,
    _turn: crate::Turn,
}

pub struct Player {
    pub accepted: Arc<AtomicU64>,
    /// The latest tick of those.
    latest: Arc<AtomicU64>,
    pub playing: JoinHandle<Visit>,
}

pub struct Visit {
    pub body: BodyId,
    /// The tick of each input that was accepted.
    pub accepted: Vec<Tick>,
    /// If it was turned away for overload: from the last such try until it was let in.
    kept_out: Option<Range<Time>>,
}

impl Player {
    pub fn start(config: Config, player: PlayerId, over: Arc<AtomicBool>) -> Player {
        let [accepted, latest] = [0; 2].map(|it| Arc::new(AtomicU64::new(it)));
        let (count, tick) = (accepted.clone(), latest.clone());
        let playing = thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            runtime.block_on(play(&config, player, [&count, &tick], &over))
        });
        Player { accepted, latest, playing }
    }
}

pub fn last_accepted(players: &[Player]) -> Tick {
    Tick(players.iter().map(|it| it.latest.load(Ordering::Relaxed)).max().unwrap())
}

/// A venue that is short of cores rightly lets a crowd in a few at a time. So the wait is for each player, and not for all.
pub fn await_let_in(players: &[Player]) {
    let count = || players.iter().filter(|it| it.accepted.load(Ordering::Relaxed) > 0).count();
    for nth in 0..players.len() {
        wait_until("one more player is let in", || {
            assert!(!players.iter().any(|it| it.playing.is_finished()), "a player has failed, as told above");
            count() > nth
        });
    }
}

impl Show {
    /// The parts in `later` have addresses, but are not in the file. They are returned with the rest.
    pub fn open(size: Size, later: &[Address]) -> (Show, Config) {
        let (mut show, whole) = Show::without_a_crowd(size, later);
        (0..CROWD).for_each(|_| show.admit());
        await_let_in(&show.players);
        show.play_on();
        (show, whole)
    }

    pub fn without_a_crowd(size: Size, later: &[Address]) -> (Show, Config) {
        Show::in_zones(size, later, &[])
    }

    /// `zones` has each machine's. There is no crowd yet.
    pub fn in_zones(size: Size, later: &[Address], zones: &[String]) -> (Show, Config) {
        let (_turn, _folder) = (take_turn(), tempfile::tempdir().unwrap());
        let home = Home(_folder.path().to_owned());
        home.occupy().unwrap();
        let mut whole = Config::new(home.config(), size.layout());
        whole.place_in_zones(size, Ports::local(), zones).unwrap();
        let mut config = whole.clone();
        config.parts.retain(|part, _| !later.contains(part));
        config.save().unwrap();
        keys::make_missing(&config).unwrap();

        let events = home.0.join(EVENTS);
        let sabotage = Some(home.0.clone());
        let mut launcher = Launcher::new(Path::new(PROGRAM), config.clone(), home)
            .recording(Some(events))
            .sabotaged(sabotage);
        config.parts.keys().for_each(|&part| launcher.start(part).unwrap());
        let show = Show { launcher, players: Vec::new(), over: Arc::default(), _folder, _turn };
        wait_until("ticks are final", || config.gates().all(|(gate, _)| show.status(gate).tick.is_some()));
        (show, whole)
    }

    pub fn operator(&self) -> Operator {
        Operator::new(self.launcher.config.clone()).unwrap()
    }

    /// All false if it does not answer.
    pub fn status(&self, part: Address) -> Status {
        self.operator().status(part).unwrap_or_default()
    }

    pub fn log_of(&self, part: Address) -> String {
        std::fs::read_to_string(self.launcher.home.log(part)).unwrap()
    }

    pub fn start(&mut self, part: Address) {
        self.launcher.start(part).unwrap();
        wait_until(&format!("{part} is ready"), || self.status(part).ready);
    }

    /// It holds across restarts.
    pub fn set_disk_full(&self, part: Address, disk_full: bool) {
        Sabotage { disk_full, ..Sabotage::default() }.write(&self.launcher.home.0, part).unwrap();
        self.launcher.signal(part, Signal::USR1);
    }

    pub fn drain(&mut self, part: Address) {
        self.launcher.signal(part, Signal::TERM);
        let mut ended = Vec::new();
        wait_until(&format!("{part} has left"), || {
            ended = self.launcher.reap();
            !ended.is_empty()
        });
        assert!(matches!(ended[..], [(who, status)] if who == part && status.success()), "{ended:?}");
    }

    pub fn last_accepted(&self) -> Tick {
        last_accepted(&self.players)
    }

    /// One more player, who may use any gate that is now in the file.
    pub fn admit(&mut self) {
        let player = PlayerId(self.players.len() as u64);
        self.players.push(Player::start(self.launcher.config.clone(), player, self.over.clone()));
    }

    /// Returns once every player has had ten more inputs accepted, and a later checkpoint is kept.
    pub fn play_on(&self) {
        let counts = || self.players.iter().map(|player| player.accepted.load(Ordering::Relaxed));
        let kept = || self.operator().cluster_state().map(|cluster_state| cluster_state.kept.tick);
        let (counted, was_kept) = (Vec::from_iter(counts()), kept().unwrap_or_default());
        wait_until("everyone has played on", || counts().zip(&counted).all(|(now, then)| now >= then + 10));
        wait_until("a checkpoint is kept", || kept().is_ok_and(|kept| kept > was_kept));
    }

    /// History must hold exactly the inputs that players were told were accepted, and replay to the digests
    /// that were announced.
    pub fn close(mut self) {
        self.play_on();
        self.over.store(true, Ordering::Relaxed);
        let visits = Vec::from_iter(self.players.drain(..).map(|player| player.playing.join().unwrap()));
        let told = BTreeMap::from_iter(visits.iter().map(|visit| (visit.body, visit.accepted.clone())));
        let last = *told.values().flatten().max().unwrap();
        // A digest is logged a second or two after its tick.
        wait_until("it is archived", || {
            self.operator().cluster_state().is_ok_and(|it| it.archived > last + 90)
        });
        assert_eq!(self.launcher.reap(), []);
        for kept_out in visits.iter().filter_map(|visit| visit.kept_out.as_ref()) {
            assert!(self.declared_overload(kept_out), "a player was turned away by a venue with room");
        }

        assert_history_holds(&self.launcher.config, &told);
    }

    /// Whether a director or a gate was, by its own record, in overload at some time in `span`.
    fn declared_overload(&self, span: &Range<Time>) -> bool {
        recorder::read_all(&self.launcher.home.0.join(EVENTS)).unwrap().values().any(|record| {
            let said = Vec::from_iter(record.iter().filter_map(|recorded| match recorded.event {
                Event::Overloaded(is) | Event::Strained(is) => Some((recorded.at, is)),
                _ => None,
            }));
            let at_start = said.iter().rfind(|(at, _)| *at < span.start).is_some_and(|&(_, is)| is);
            at_start || said.iter().any(|(at, is)| *is && span.contains(at))
        })
    }
}

impl Drop for Show {
    fn drop(&mut self) {
        self.over.store(true, Ordering::Relaxed);
        if thread::panicking() {
            for part in self.launcher.config.parts.keys() {
                eprintln!("{part}:\n{}", self.launcher.last_words(part));
            }
        }
    }
}

pub fn assert_history_holds(config: &Config, told: &BTreeMap<BodyId, Vec<Tick>>) {
    let mut logged = BTreeMap::<_, Vec<_>>::new();
    let note = |replay::Step { entry, .. }: replay::Step| {
        entry
            .inputs
            .iter()
            .filter(|input| !input.is_lapse())
            .for_each(|input| logged.entry(input.body).or_default().push(entry.tick_events.tick));
    };
    let history = History::of(config).unwrap();
    assert_eq!(replay::replay(&history, replay::Options::default(), note).unwrap().mismatches, 0);
    assert_eq!(logged, *told);
    println!("{} inputs were accepted, and each is in the history once", told.values().flatten().count());
}

async fn play(
    config: &Config,
    player: PlayerId,
    [count, last_tick]: [&AtomicU64; 2],
    over: &AtomicBool,
) -> Visit {
    let ticket = Ticket::new(player, Area::Anywhere, Time::NEVER);
    let ticket = keys::ticket_issuer(config).unwrap().issue(&ticket);
    let gates = Vec::from_iter(config.gates().map(|(_, address)| address));
    let mut last_refused_try = None;
    let mut client = loop {
        let tried = wall_time();
        match Client::join(&gates, &certificate::trust(config).unwrap(), &ticket).await {
            // P9: a busy computer may shut the doors for a while. `play_on` fails if they stay so, and
            // `close` if no overload was declared.
            Err(Error::TurnedAway { reason: Turnaway::Overloaded, retry_after }) => {
                last_refused_try = Some(tried);
                tokio::time::sleep(retry_after).await;
            }
            // A gate that is short of cores may not answer in time. The waits fail if none ever does.
            Err(Error::Unreachable(why)) if !over.load(Ordering::Relaxed) => {
                println!("{player:?} knocks again: {why}");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            joined => break joined.unwrap(),
        }
    };
    // Word that an overload is over takes a moment to reach the doors.
    let kept_out = last_refused_try.map(|tried| tried - Duration::from_secs(1)..wall_time());
    let body = loop {
        if let Update::Connected { body, .. } = client.next().await.unwrap() {
            break body;
        }
    };
    let (mut accepted, mut has_stopped) = (Vec::new(), false);
    let (mut last_turn_began, mut had_cause) = (Instant::now(), false);
    // By itself the client makes an input again if it was refused, or is a walk that may have lapsed. So a player ends only
    // once a stop has been accepted, or the log could have an input that was made just as they went.
    while !has_stopped {
        let stops = over.load(Ordering::Relaxed);
        let intent = if stops { Intent::default() } else { Intent::new(Stance::Walk, 0, 65) };
        // Several at once, so that some are always on their way when a part goes.
        let began = Instant::now();
        let [first, second, latest] = [0; 3].map(|_| client.act(intent));
        let (earlier, latest) = (accepted_of([first, second]).await, accepted_of([latest]).await);
        let is_refused = latest.is_empty();
        let own = [earlier, latest].concat();
        count.fetch_add(own.len() as u64, Ordering::Relaxed);
        own.iter().for_each(|tick| _ = last_tick.fetch_max(tick.0, Ordering::Relaxed));
        tokio::time::sleep(Duration::from_millis(50)).await;
        let made_again = client.take_made_again();
        // Each turn has answers, so no silence was longer than this turn and the last, however busy the computer is.
        let has_cause = is_refused || last_turn_began.elapsed() > MAY_LAPSE_AFTER;
        assert!(made_again.is_empty() || has_cause || had_cause, "an input was made again for no reason");
        (last_turn_began, had_cause) = (began, has_cause);
        has_stopped = stops && own.len() == 3 && made_again.is_empty();
        accepted.extend([own, accepted_of(made_again).await].concat());
    }
    accepted.sort();
    Visit { body, accepted, kept_out }
}

async fn accepted_of(
    answers: impl IntoIterator<Item = impl Future<Output = Result<Answer, Error>>>,
) -> Vec<Tick> {
    let mut accepted = Vec::new();
    for answer in answers {
        match tokio::time::timeout(PATIENCE, answer).await.expect("an input had no answer").unwrap() {
            Answer::Accepted(tick) => accepted.push(tick),
            refused => assert_ne!(refused, Answer::TooOldToTell),
        }
    }
    accepted
}
