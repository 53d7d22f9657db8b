//! Compares every final view that any bot of the process gets with every other copy of it, and folds one
//! copy of each into the record.
//!
//! A body is shown to about 31 players in each tick, nearly all on one thread. So each thread compares its
//! own copies first, and hands on one of each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use quayside_wire::{Scene, Time};
use quayside_world::{BodyId, Digest, Tick};

use super::Scribe;
use super::marks::{Marks, OWN};
use crate::record::{Announced, BreachKind, FinalViews, ViewMark};

/// How many ticks a thread keeps open. A view that comes later opens its tick again, which is only slower.
const OPEN_TICKS: usize = 4;

/// The ticks that any thread has open.
#[derive(Debug, Default)]
pub struct OpenTicks(Mutex<BTreeMap<Tick, Weak<Pool>>>);

/// All threads' marks of one tick. It writes itself to the record when the last of them lets go.
#[derive(Debug)]
struct Pool {
    scribe: Arc<Scribe>,
    tick: Tick,
    /// What each thread has handed in, and when it first heard of the tick.
    sheets: Mutex<Vec<(Time, Vec<ViewMark>)>>,
}

impl Pool {
    fn open(scribe: &Arc<Scribe>, tick: Tick) -> Arc<Pool> {
        let mut pools = scribe.open_ticks.0.lock().expect("no bot has panicked");
        pools.retain(|_, pool| pool.strong_count() > 0);
        pools.get(&tick).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pool = Arc::new(Pool { scribe: scribe.clone(), tick, sheets: Mutex::default() });
            pools.insert(tick, Arc::downgrade(&pool));
            pool
        })
    }

    #[cold]
    fn differs(&self, now: Time, body: BodyId) {
        let detail = || format!("players were sent different views of body {body} in tick {}", self.tick);
        self.scribe.record().breaches.note(BreachKind::FinalViewsDiffer, now, detail);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let with_strangers = self.tick.0.is_multiple_of(self.scribe.record().strangers_stride.into());
        let mut all = Marks::default();
        for (heard, marks) in std::mem::take(self.sheets.get_mut().expect("no bot has panicked")) {
            marks
                .into_iter()
                .filter(|&mark| !all.compare(mark))
                .for_each(|it| self.differs(heard, it.body()));
        }
        let wanted = all.by_body().filter(|mark| with_strangers || mark.0 & OWN != 0);
        let views = FinalViews::of(self.tick, wanted.map(|mark| ViewMark(mark.0 & !OWN)));
        self.scribe.record().final_views.push(views);
    }
}

/// One tick, as one thread has seen it.
#[derive(Debug, Default)]
struct Sheet {
    marks: Marks,
    open: Option<(Announced, Arc<Pool>)>,
}

impl Sheet {
    fn hand_in(&mut self) {
        let Some((announced, pool)) = self.open.take() else { return };
        let marks = self.marks.take();
        pool.sheets.lock().expect("no bot has panicked").push((announced.first_heard, marks));
    }
}

impl Drop for Sheet {
    fn drop(&mut self) {
        self.hand_in();
    }
}

#[derive(Debug)]
pub struct Finals {
    scribe: Arc<Scribe>,
    sheets: [Sheet; OPEN_TICKS],
}

impl Finals {
    pub fn new(scribe: Arc<Scribe>) -> Finals {
        Finals { scribe, sheets: Default::default() }
    }

    /// The scene's first view is the player's own.
    pub fn compare(&mut self, now: Time, digest: Digest, scene: &Scene) {
        let tick = scene.tick;
        let sheet = &mut self.sheets[tick.0 as usize % OPEN_TICKS];
        if sheet.open.as_ref().is_none_or(|(announced, pool)| (pool.tick, announced.digest) != (tick, digest))
        {
            let (announced, pool) = (Announced { digest, first_heard: now }, Pool::open(&self.scribe, tick));
            self.scribe.record().note_announced(tick, announced);
            sheet.hand_in();
            sheet.open = Some((announced, pool));
        }
        let (_, pool) = sheet.open.as_ref().expect("it was just opened");
        let mut own = OWN;
        scene.for_each_view(|view| {
            if !sheet.marks.compare(ViewMark(ViewMark::of(view.body, &view).0 | std::mem::take(&mut own))) {
                pool.differs(now, view.body);
            }
        });
    }
}
