//! Compares every final view that any bot of the process gets with every other copy of it, and folds one
//! copy of each into the record.
//!
//! A body is shown to about 31 players in each tick. The first copy claims a slot in the tick's table, and
//! the others only read it, so threads share the table without a lock.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use quayside_wire::{Time, View};
use quayside_world::{Digest, Tick};

use super::Scribe;
use crate::record::{Announced, BreachKind, FinalViews, ViewMark, mix};

/// How many ticks a thread keeps open. A view that comes later opens its tick again, which is only slower.
const OPEN_TICKS: usize = 8;
const MOST_PROBES: u64 = 64;
/// A bit that no mark has. In a slot it says that the body's own player got the view.
const OWN: u64 = 1;

#[derive(Debug)]
pub struct OpenTicks {
    tables: Mutex<BTreeMap<Tick, Weak<Table>>>,
    slots: usize,
    strangers_stride: u64,
}

impl OpenTicks {
    pub fn new(crowd: u32, strangers_stride: u32) -> OpenTicks {
        let slots = (crowd as usize * 3 / 2 + 256).next_power_of_two();
        OpenTicks { tables: Mutex::default(), slots, strangers_stride: strangers_stride.into() }
    }
}

/// Writes itself to the record when the last thread lets go of it.
#[derive(Debug)]
struct Table {
    scribe: Arc<Scribe>,
    tick: Tick,
    slots: Box<[AtomicU64]>,
}

impl Table {
    fn open(scribe: &Arc<Scribe>, tick: Tick) -> Arc<Table> {
        let mut tables = scribe.open_ticks.tables.lock().expect("no bot has panicked");
        tables.retain(|_, table| table.strong_count() > 0);
        tables.get(&tick).and_then(Weak::upgrade).unwrap_or_else(|| {
            let slots = (0..scribe.open_ticks.slots).map(|_| AtomicU64::new(0)).collect();
            let table = Arc::new(Table { scribe: scribe.clone(), tick, slots });
            tables.insert(tick, Arc::downgrade(&table));
            table
        })
    }

    /// Whether it agrees with the copy that came first. Ids are mostly dense, so the id itself is the first
    /// probe, and the walk after a collision takes long strides to get out of a full stretch.
    #[inline]
    fn compare(&self, mark: ViewMark, own: bool) -> bool {
        let body = u64::from(mark.body().0);
        let mut index = body;
        for _ in 0..MOST_PROBES {
            let slot = &self.slots[index as usize & (self.slots.len() - 1)];
            let mut held = slot.load(Relaxed);
            if held == 0 {
                held = slot.compare_exchange(0, mark.0, Relaxed, Relaxed).err().unwrap_or(mark.0);
            }
            if ViewMark(held).body() == mark.body() {
                if own {
                    slot.fetch_or(OWN, Relaxed);
                }
                return held & !OWN == mark.0;
            }
            index = index.wrapping_add(mix(body) | 1);
        }
        self.scribe.record().final_views.push(FinalViews::of(self.tick, [mark]));
        true
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        let with_strangers = self.tick.0.is_multiple_of(self.scribe.open_ticks.strangers_stride);
        let wanted = if with_strangers { u64::MAX } else { OWN };
        let held = self.slots.iter_mut().map(|slot| *slot.get_mut()).filter(|held| held & wanted != 0);
        let views = FinalViews::of(self.tick, held.map(|held| ViewMark(held & !OWN)));
        self.scribe.record().final_views.push(views);
    }
}

/// One thread's way to the tables.
#[derive(Debug)]
pub struct Finals {
    scribe: Arc<Scribe>,
    open: [Option<(Digest, Arc<Table>)>; OPEN_TICKS],
}

impl Finals {
    pub fn new(scribe: Arc<Scribe>) -> Finals {
        Finals { scribe, open: Default::default() }
    }

    /// `views` are those of one scene, the player's own first.
    pub fn compare(&mut self, now: Time, tick: Tick, digest: Digest, views: impl Iterator<Item = View>) {
        let open = &mut self.open[tick.0 as usize % OPEN_TICKS];
        if open.as_ref().is_none_or(|(known, table)| (table.tick, *known) != (tick, digest)) {
            self.scribe.record().note_announced(tick, Announced { digest, first_heard: now });
            *open = Some((digest, Table::open(&self.scribe, tick)));
        }
        let (_, table) = open.as_ref().expect("it was just opened");
        for (nth, view) in views.enumerate() {
            if !table.compare(ViewMark::of(view.body, &view), nth == 0) {
                let detail = || format!("in tick {tick} one player got {view:?}, and another something else");
                self.scribe.record().breaches.note(BreachKind::FinalViewsDiffer, now, detail);
            }
        }
    }
}
