//! Compares every final view that any bot of the process gets with every other copy of it, and folds one
//! copy of each into the record.
//!
//! A body is shown to about 31 players in each tick, nearly all on one thread. So each thread compares its
//! own copies first, in a table that fits its cache, and hands on one of each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use quayside_wire::{Time, View};
use quayside_world::{BodyId, Digest, Tick};
use rustc_hash::FxHashMap;

use super::Scribe;
use crate::record::{Announced, BreachKind, FinalViews, ViewMark};

/// How many ticks a thread keeps open. A view that comes later opens its tick again, which is only slower.
const OPEN_TICKS: usize = 4;
/// A bit that no mark has. It says that the body's own player got the view.
const OWN: u32 = 1;

/// The lower half of each body's mark.
#[derive(Debug, Default)]
struct Marks(FxHashMap<BodyId, u32>);

impl Marks {
    /// Whether it agrees with the copy that came first.
    #[inline]
    fn compare(&mut self, body: BodyId, mark: u32) -> bool {
        let first = self.0.entry(body).or_insert(mark);
        *first |= mark & OWN;
        *first == mark | *first & OWN
    }
}

/// The ticks that any thread has open.
#[derive(Debug, Default)]
pub struct OpenTicks(Mutex<BTreeMap<Tick, Weak<Pool>>>);

/// All threads' marks of one tick. It writes itself to the record when the last of them lets go.
#[derive(Debug)]
struct Pool {
    scribe: Arc<Scribe>,
    tick: Tick,
    marks: Mutex<Marks>,
}

impl Pool {
    fn open(scribe: &Arc<Scribe>, tick: Tick) -> Arc<Pool> {
        let mut pools = scribe.open_ticks.0.lock().expect("no bot has panicked");
        pools.retain(|_, pool| pool.strong_count() > 0);
        pools.get(&tick).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pool = Arc::new(Pool { scribe: scribe.clone(), tick, marks: Mutex::default() });
            pools.insert(tick, Arc::downgrade(&pool));
            pool
        })
    }

    fn differs(&self, now: Time, body: BodyId) {
        let detail = || format!("players were sent different views of body {body} in tick {}", self.tick);
        self.scribe.record().breaches.note(BreachKind::FinalViewsDiffer, now, detail);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let with_strangers = self.tick.0.is_multiple_of(self.scribe.record().strangers_stride.into());
        let marks = self.marks.get_mut().expect("no bot has panicked").0.drain();
        let wanted = marks.filter(|(_, mark)| with_strangers || mark & OWN != 0);
        let views =
            FinalViews::of(self.tick, wanted.map(|(body, mark)| ViewMark::from_halves(body, mark & !OWN)));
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
        let mut all = pool.marks.lock().expect("no bot has panicked");
        all.0.reserve(self.marks.0.len());
        for (body, mark) in self.marks.0.drain() {
            if !all.compare(body, mark) {
                pool.differs(announced.first_heard, body);
            }
        }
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

    /// `views` are those of one scene, the player's own first.
    pub fn compare(&mut self, now: Time, tick: Tick, digest: Digest, views: impl Iterator<Item = View>) {
        let sheet = &mut self.sheets[tick.0 as usize % OPEN_TICKS];
        if sheet.open.as_ref().is_none_or(|(announced, pool)| (pool.tick, announced.digest) != (tick, digest))
        {
            let (announced, pool) = (Announced { digest, first_heard: now }, Pool::open(&self.scribe, tick));
            self.scribe.record().note_announced(tick, announced);
            sheet.hand_in();
            sheet.open = Some((announced, pool));
        }
        let (_, pool) = sheet.open.as_ref().expect("it was just opened");
        for (nth, view) in views.enumerate() {
            let own = if nth == 0 { OWN } else { 0 };
            if !sheet.marks.compare(view.body, ViewMark::of(view.body, &view).0 as u32 | own) {
                pool.differs(now, view.body);
            }
        }
    }
}
