//! Films what history holds. `replay` does only that, and an archive that starts does it to catch up with the live log.

use anyhow::Context;
use quayside_archive::Replayer;
use quayside_archive::broadcast::{Bill, Breaks, Camera, REEL_TICKS, Take, WrongState};
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_wire::Numbering;
use quayside_world::Tick;
use std::sync::mpsc::SyncSender;

use super::Index;
use crate::archive::{Entry, History, HistoryError, Kind, Stretch, threads_for_stepping, unless_lost};

/// Worlds have had a numbering since these rules.
const NUMBERED_FROM_RULES: u32 = 6;

/// A camera, and where its takes go.
pub struct Shoot {
    pub camera: Camera,
    takes: SyncSender<Take>,
}

impl Shoot {
    /// Films from the reel in which `index` ends, to the end of history.
    pub fn through_history(
        history: &History,
        index: &Index,
        breaks: Breaks,
        takes: &SyncSender<Take>,
    ) -> anyhow::Result<Shoot> {
        let (stretches, _) = history.readable_stretches()?;
        let reel = index.through - index.through.0 % REEL_TICKS;
        let first = stretches.iter().rposition(|stretch| stretch.start.0 <= reel).unwrap_or_default();
        let mut last: Option<Shoot> = None;
        for stretch in stretches[first..].iter().filter(|stretch| stretch.is_replayable()) {
            anyhow::ensure!(
                stretch.header.world.to_string() == index.world,
                "the store has another world's history"
            );
            last.iter_mut().try_for_each(|shoot| shoot.end_before(history, stretch))?;
            let camera = camera_for(history, stretch, reel, index)?.with_breaks(breaks);
            last.insert(Shoot { camera, takes: takes.clone() }).follow(history, stretch)?;
        }
        last.context("this program can step none of the history")
    }

    /// Goes on to the end of a stretch.
    pub fn follow(&mut self, history: &History, stretch: &Stretch) -> anyhow::Result<()> {
        let done = self.camera.tick();
        for segment in history.follow(stretch, done - done.0 % SEGMENT_TICKS) {
            segment?
                .0
                .entries
                .iter()
                .filter(|it| it.tick_events.tick > done)
                .try_for_each(|it| self.step(it))?;
        }
        Ok(())
    }

    pub fn step(&mut self, entry: &Entry) -> anyhow::Result<()> {
        let stepped = self.camera.step(&entry.tick_events, &entry.inputs);
        self.pass_on(stepped)
    }

    pub fn pass_on(&mut self, confirmed: Result<(), WrongState>) -> anyhow::Result<()> {
        confirmed?;
        std::iter::from_fn(|| self.camera.poll_take()).try_for_each(|take| Ok(self.takes.send(take)?))
    }

    /// The log has no digests of a generation's last ticks, but the next one's first digest goes on from them.
    fn end_before(&mut self, history: &History, next: &Stretch) -> anyhow::Result<()> {
        let (opened, digest) = (history.state(next, next.start.0)?, self.camera.digest());
        if !opened.goes_on_from(digest) {
            return Ok(());
        }
        let confirmed = self.camera.confirm(self.camera.tick(), digest);
        self.pass_on(confirmed)
    }
}

/// One that rolls from `reel`, or as soon after that as the stretch allows.
fn camera_for(history: &History, stretch: &Stretch, reel: Tick, index: &Index) -> anyhow::Result<Camera> {
    let (start, stored) = (stretch.start.0, history.checkpoints()?.into_iter().rev().map(|(tick, _)| tick));
    let usable = stored.filter(|&tick| start < tick && tick <= stretch.last && tick + REEL_TICKS <= reel);
    let mut sound = usable.filter_map(|tick| Some((tick, unless_lost(bill_at(history, tick)).transpose()?)));
    let (tick, mut bill) = match sound.next() {
        Some((tick, bill)) => (tick, bill?),
        None => (start, bill_at_start_of(stretch)),
    };
    if stretch.header.rules < NUMBERED_FROM_RULES {
        // Such a generation is over, and the hash of its last file is as secret as its history.
        let last = Tick(stretch.last.0.next_multiple_of(SEGMENT_TICKS));
        let link = unless_lost(history.read(Kind::Segment, last, |file| Ok(file.link())))?;
        bill.numbering = link.map(|link| Numbering::new(&link.0, []));
    }
    let is_pruned = stretch.opening.as_ref().is_some_and(|opening| opening.pruned.is_some());
    let rolls_after = reel.max(if is_pruned { start + REEL_TICKS } else { start });
    let replayer =
        Replayer::new(&history.state(stretch, tick)?).under(stretch.rules()?).on(threads_for_stepping());
    Ok(Camera::new(replayer, bill, index.topics.clone(), Tick(rolls_after.0.next_multiple_of(REEL_TICKS))))
}

fn bill_at(history: &History, tick: Tick) -> Result<Bill, HistoryError> {
    let (residents, schedule) = history.read(Kind::Checkpoint, tick, |file| file.register())?;
    let mut bill = Bill::new(residents.profiles, residents.programme.posted(), residents.numbering);
    (bill.schedule, bill.is_off_air) = (Some(schedule), residents.is_off_air);
    Ok(bill)
}

fn bill_at_start_of(stretch: &Stretch) -> Bill {
    let Some(opening) = stretch.opening.clone() else { return Bill::default() };
    let mut bill = Bill::new(opening.profiles, opening.programme.posted(), opening.numbering);
    if opening.pruned.is_none() {
        bill = bill.opening_after(opening.tick);
    }
    (bill.schedule, bill.is_off_air) = (opening.pruned.map(|cut| cut.schedule), opening.is_off_air);
    bill
}
