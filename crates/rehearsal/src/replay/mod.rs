//! Recomputes a history from its archived log, in one process, and compares every tick's digest (P8).

mod difference;
mod export;
mod legs;
mod projector;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Instant;

use quayside_host::Config;
use quayside_host::config::StorePlace;
use quayside_host::home::Home;
use quayside_rules::{Acted, WholeShow};
use quayside_store::archive::{BranchId, Entry, History, HistoryError, Stretch};
use quayside_world::{
    BodyId, Digest, Events, Piece, RULES_VERSION, Solver, TICKS_PER_SECOND, Tick, Touch, World,
};
use rayon::prelude::*;
use serde::Serialize;

pub use difference::Difference;
pub use export::Export;
pub use legs::replay_side_by_side;
pub use projector::{Projector, Still};

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Cut the crowd into this many pieces in each tick, and move them on several threads.
    pub pieces: Option<usize>,
    /// Start from the last archived checkpoint at or before this tick.
    pub from: Tick,
}

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("{0} holds no history; name the --out folder of `rehearse`, or the --data folder of `up`")]
    NoHistory(String),
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error(transparent)]
    Host(#[from] quayside_rules::HostFault),
    #[error("cannot write the export: {0}")]
    Export(#[from] std::io::Error),
    #[error("the archived log has no sound entry for tick {0}")]
    Gap(Tick),
    #[error(
        "Ticks {first} to {last} were made by version {rules} of the rules, and this program has version \
         {RULES_VERSION}; build {build} replays them"
    )]
    Rules { first: Tick, last: Tick, rules: u32, build: String },
}

impl ReplayError {
    fn rules_of(Stretch { header, start, last, .. }: &Stretch) -> ReplayError {
        ReplayError::Rules {
            first: start.0.next(),
            last: *last,
            rules: header.rules,
            build: header.build.clone(),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    /// Those whose digest was compared. The log records a digest a second or two after its tick, so the
    /// last few ticks of a history have none.
    pub ticks: u64,
    /// Ticks whose digest differs or was never recorded, and archived checkpoints that differ.
    pub mismatches: u64,
    /// Of the last tick compared.
    pub digest: String,
    pub times_real_time: f64,
    #[serde(skip)]
    pub first_mismatch: Option<Tick>,
    /// In the first archived checkpoint that differs.
    #[serde(skip)]
    pub difference: Option<Difference>,
    /// Where generations were opened, and which stretches were left to other builds.
    #[serde(skip)]
    pub notes: Vec<String>,
}

/// One tick, just replayed.
pub struct Step<'a> {
    pub entry: Entry,
    /// The pairs that touched in the tick before, by their indices in its bodies.
    pub touches: Vec<Touch>,
    pub world: &'a World,
    pub show: &'a WholeShow,
}

/// The history of a rehearsal or a cluster, given its folder: the `store` of its cluster.toml. Also takes the history's
/// own folder, or an `s3://` address.
pub fn open(place: &Path, branch: Option<BranchId>) -> Result<History, ReplayError> {
    let history = History::open(&locate(place)?)?;
    history.choose(branch)?;
    Ok(history)
}

pub fn locate(place: &Path) -> Result<StorePlace, ReplayError> {
    let store = StorePlace::parse(&place.to_string_lossy(), Path::new("")).map_err(HistoryError::from)?;
    let StorePlace::Folder(_) = store else { return Ok(store) };
    let holds_history = |folder: &PathBuf| {
        ["segments", "openings", "checkpoints", "branches"].iter().any(|it| folder.join(it).is_dir())
    };
    let file = Home(place.into()).config();
    let folders = match file.exists() {
        // Its `history` may be a copy that was left behind when it got another store.
        true => match Config::load(&file).and_then(|it| StorePlace::of(&it)).map_err(HistoryError::from)? {
            StorePlace::Folder(folder) => vec![folder],
            bucket => return Ok(bucket),
        },
        false => vec![place.join("history"), place.to_owned()],
    };
    let lacking = || ReplayError::NoHistory(folders[folders.len() - 1].display().to_string());
    folders.iter().find(|it| holds_history(it)).cloned().map(StorePlace::Folder).ok_or_else(lacking)
}

/// Replays all that is archived under rules that this program can step, in order, and shows each tick to `watch`.
pub fn replay(
    history: &History,
    options: Options,
    mut watch: impl FnMut(Step),
) -> Result<Outcome, ReplayError> {
    each_stretch(history, options, |stretch, history_checkpoints, digest_checker| {
        replay_stretch(history, stretch, history_checkpoints, options, digest_checker, &mut watch)
    })
}

/// `replay` takes a stretch on from the tick that the digest checker has come to, and says how many ticks it has stepped.
fn each_stretch(
    history: &History,
    options: Options,
    mut replay: impl FnMut(&Stretch, &[Tick], &mut DigestChecker) -> Result<u64, ReplayError>,
) -> Result<Outcome, ReplayError> {
    let began = Instant::now();
    let history_checkpoints = Vec::from_iter(history.checkpoints()?.into_iter().map(|(tick, _)| tick));
    let (mut outcome, mut stepped, (stretches, damage)) =
        (Outcome::default(), 0, history.readable_stretches()?);
    damage.filter(|_| options.from < stretches[0].start.0).map_or(Ok(()), Err)?;
    let first = stretches.iter().rposition(|stretch| stretch.start.0 <= options.from).unwrap_or_default();
    let mut ended = None;
    for (nth, stretch) in stretches.iter().enumerate().skip(first) {
        let before = ended.take();
        outcome
            .notes
            .extend(stretch.opening.as_ref().map(|it| format!("At tick {}: {}", it.tick, it.account)));
        if stretch.is_replayable() {
            let (start, history_checkpoints) = sound_history_checkpoints(
                history,
                stretch,
                &history_checkpoints,
                options.from,
                &mut outcome.notes,
            );
            let opened = history.state(stretch, start)?;
            let latest = opened.checkpoint.digest;
            let mut digest_checker =
                DigestChecker { compared: start, waiting: VecDeque::new(), latest, outcome };
            if before.is_some_and(|before| start == stretch.start.0 && !opened.goes_on_from(before)) {
                digest_checker.mismatch(start);
            }
            stepped += replay(stretch, &history_checkpoints, &mut digest_checker)?;
            (outcome, ended) = (digest_checker.outcome, Some(digest_checker.latest));
        } else if nth + 1 < stretches.len() {
            outcome.notes.push(format!("{}.", ReplayError::rules_of(stretch)));
        } else {
            return Err(ReplayError::rules_of(stretch));
        }
    }
    let show_seconds = stepped as f64 / TICKS_PER_SECOND as f64;
    Ok(Outcome { times_real_time: show_seconds / began.elapsed().as_secs_f64(), ..outcome })
}

/// Where to start for a replay from `from`, and the checkpoints after that. History can do without one that is damaged.
fn sound_history_checkpoints(
    history: &History,
    stretch: &Stretch,
    all: &[Tick],
    from: Tick,
    notes: &mut Vec<String>,
) -> (Tick, Vec<Tick>) {
    let is_sound = |tick: &Tick| !matches!(history.checkpoint(*tick), Err(HistoryError::Damaged(..)));
    let ours =
        Vec::from_iter(all.iter().copied().filter(|tick| (stretch.start.0..=stretch.last).contains(tick)));
    let start = ours.iter().copied().filter(|&tick| tick <= from.max(stretch.start.0)).rfind(is_sound);
    let later = ours.into_par_iter().filter(|&tick| start.is_none_or(|start| tick > start));
    let (sound, damaged): (Vec<_>, Vec<_>) = later.partition(is_sound);
    notes.extend(
        damaged.iter().map(|tick| format!("The checkpoint of tick {tick} is damaged, and was not used.")),
    );
    let lacks_its_start =
        || damaged.first() == Some(&stretch.start.0) && history.state(stretch, stretch.start.0).is_err();
    let next_best = sound.first().copied().filter(|_| lacks_its_start());
    (start.or(next_best).unwrap_or(stretch.start.0), sound)
}

fn replay_stretch(
    history: &History,
    stretch: &Stretch,
    history_checkpoints: &[Tick],
    options: Options,
    digest_checker: &mut DigestChecker,
    watch: &mut impl FnMut(Step),
) -> Result<u64, ReplayError> {
    let (start, (mut world, mut show)) =
        (digest_checker.compared, world_at(history, stretch, digest_checker.compared)?);
    std::thread::scope(|scope| {
        let (ahead, segments) = mpsc::sync_channel(1);
        scope.spawn(move || history.follow(stretch, start).try_for_each(|read| ahead.send(read).ok()));
        for segment in segments {
            for entry in segment?.0.entries {
                let touches = step(&mut world, &mut show, &entry, options.pieces)?;
                digest_checker.enter(world.digest(), &entry.tick_events.announced);
                if history_checkpoints.binary_search(&world.tick()).is_ok() {
                    let archived = history.state(stretch, world.tick())?;
                    match Difference::between(&archived, &world) {
                        None if archived.checkpoint.show != show.state => {
                            digest_checker.mismatch(world.tick())
                        }
                        difference => digest_checker.note(difference),
                    }
                }
                watch(Step { entry, touches, world: &world, show: &show });
            }
        }
        Ok(world.tick().since(start))
    })
}

fn world_at(history: &History, stretch: &Stretch, tick: Tick) -> Result<(World, WholeShow), ReplayError> {
    let full_checkpoint = history.state(stretch, tick)?;
    let bodies = full_checkpoint.lots.iter().flat_map(|(_, bodies)| bodies.iter().copied()).collect();
    let world = World::restore(
        tick,
        full_checkpoint.checkpoint.digest,
        full_checkpoint.checkpoint.venue.clone(),
        bodies,
    );
    Ok((
        world.under(stretch.rules()?),
        WholeShow::new(full_checkpoint.checkpoint.show.clone()).under(stretch.rules()?),
    ))
}

fn step(
    world: &mut World,
    show: &mut WholeShow,
    Entry { tick_events, inputs }: &Entry,
    pieces: Option<usize>,
) -> Result<Vec<Touch>, ReplayError> {
    if tick_events.tick != world.tick().next() {
        return Err(ReplayError::Gap(world.tick().next()));
    }
    // A log that lets a body in twice is wrong. That shows as a mismatch, and need not end the replay.
    let mut joins = tick_events.joined();
    joins.retain(|body| world.body(body.id).is_none());
    joins.dedup_by_key(|body| body.id);
    let leaves: Vec<BodyId> = tick_events.leaves.iter().map(|&(body, _)| body).collect();

    let pieces = pieces.map(|count| {
        let (mut pieces, ground) = (Piece::cut(world.bodies(), count), world.ground());
        pieces.par_iter_mut().for_each_init(Solver::default, |solver, piece| piece.advance(ground, solver));
        pieces
    });
    let moved = match &pieces {
        Some(pieces) => world.gather(pieces),
        None => world.advance(),
    };
    let touches = moved.touches().collect();
    let events = Events {
        joins: &joins,
        leaves: &leaves,
        relocations: &tick_events.relocated(),
        passes: &tick_events.passes,
        venue: tick_events.venue.as_ref(),
        inputs,
    };
    show.act_by(moved, events, tick_events, |ruling, bodies| {
        let size = bodies.len().div_ceil(pieces.as_ref().map_or(1, Vec::len).max(1)).max(1);
        let acted = bodies.par_chunks_mut(size).map(|some| ruling.act(tick_events.tick, some, inputs));
        acted.try_reduce(Acted::default, |mut all, more| {
            all.add(&more);
            Ok(all)
        })
    })?;
    Ok(touches)
}

/// Holds each replayed digest until the log says what was announced.
struct DigestChecker {
    compared: Tick,
    /// Of the ticks after `compared`.
    waiting: VecDeque<Digest>,
    /// Of the last tick that has been replayed.
    latest: Digest,
    outcome: Outcome,
}

impl DigestChecker {
    /// Takes the next tick's digest, and the earlier ones that its events record.
    fn enter(&mut self, replayed: Digest, announced: &[(Tick, Digest)]) {
        self.waiting.push_back(replayed);
        self.latest = replayed;
        // The log records each digest once. One that comes again begins an idle span, whose last digest stands for all of it.
        if let &[(before, _), (last, _)] = announced
            && before <= self.compared
        {
            while self.compared.next() < last && self.waiting.pop_front().is_some() {
                (self.compared, self.outcome.ticks) = (self.compared.next(), self.outcome.ticks + 1);
            }
        }
        announced.iter().for_each(|&(tick, digest)| self.compare(tick, digest));
    }

    fn compare(&mut self, tick: Tick, announced: Digest) {
        while self.compared < tick {
            let Some(ours) = self.waiting.pop_front() else { return self.mismatch(tick) };
            self.compared = self.compared.next();
            self.outcome.ticks += 1;
            self.outcome.digest = ours.to_string();
            if (self.compared, ours) != (tick, announced) {
                self.mismatch(self.compared);
            }
        }
    }

    fn note(&mut self, difference: Option<Difference>) {
        if let Some(difference) = difference {
            self.mismatch(difference.tick);
            self.outcome.difference.get_or_insert(difference);
        }
    }

    fn mismatch(&mut self, tick: Tick) {
        self.outcome.mismatches += 1;
        self.outcome.first_mismatch = Some(self.outcome.first_mismatch.map_or(tick, |first| first.min(tick)));
    }
}
