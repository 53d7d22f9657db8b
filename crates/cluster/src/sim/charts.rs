//! A node's copy of the directors' charts, from which its lanes know whom to hear from and whom to tell.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{Bounds, REACH, Tick};

use crate::address::DirectorId;
use crate::control::LotId;
use crate::finality::{Announcement, Chart, Checkpoint, HORIZON};
use crate::message::Recap;
use crate::{Address, Layout, Outbox};

const RECAP_PATIENCE: Duration = Duration::from_millis(30);

#[derive(Debug, Default)]
pub struct Charts {
    charts: BTreeMap<Tick, Chart>,
    /// The last tick known to be final.
    last_final: Tick,
    /// The chart that was last asked for, and when to ask again.
    asked: Option<(Tick, Time)>,
    director: DirectorId,
}

impl Charts {
    pub fn last_final(&self) -> Tick {
        self.last_final
    }

    pub fn hear(&mut self, announcement: Announcement) {
        self.last_final = self.last_final.max(announcement.tick);
        self.charts.entry(announcement.tick + HORIZON).or_insert(announcement.chart);
    }

    /// No lane is ever behind the kept checkpoint, so older charts go.
    pub fn start_at(&mut self, kept: &Checkpoint) {
        self.last_final = self.last_final.max(kept.tick);
        self.charts = self.charts.split_off(&kept.tick);
        self.charts.extend((0..).map(|i| kept.tick + i).zip(kept.charts.iter().cloned()));
    }

    /// Which lots must exchange halos of `tick`'s state, in order to step the tick after.
    pub fn swap(&self, tick: Tick) -> Option<Swap<'_>> {
        Some(Swap { holding: self.charts.get(&tick)?, stepping: self.charts.get(&tick.next())? })
    }

    /// Asks again for a chart that a lane is waiting for. If it is known to exist it was lost, or was
    /// announced before this node was cast. If not, finality is probably just held up.
    pub fn seek<Job>(&mut self, now: Time, needed: Option<Tick>, layout: Layout, out: &mut Outbox<Job>) {
        let Some(needed) = needed.filter(|tick| !self.charts.contains_key(tick)) else {
            self.asked = None;
            return;
        };
        let due = match self.asked {
            Some((tick, again)) if tick == needed => again,
            _ if needed - HORIZON <= self.last_final => now,
            _ => now + RECAP_PATIENCE,
        };
        self.asked = Some((needed, due));
        if now >= due {
            self.director = DirectorId((self.director.0 + 1) % layout.directors);
            out.send(Address::Director(self.director), Recap { from: needed - HORIZON });
            self.asked = Some((needed, now + RECAP_PATIENCE));
        }
    }

    pub fn next_wake(&self) -> Time {
        self.asked.map_or(Time::NEVER, |(_, again)| again)
    }
}

/// The proof that a halo is complete. A lot's bodies start a step inside its `stepping` footprint, and can
/// be affected only from within [`REACH`] of them. Every body is inside the `holding` footprint of the lot
/// that stepped it last. So a lane that has heard from each lot whose holding footprint meets its region has
/// every body that it needs, those that are handed to it included.
#[derive(Clone, Copy)]
pub struct Swap<'a> {
    holding: &'a Chart,
    stepping: &'a Chart,
}

impl Swap<'_> {
    /// The lots that `needer` must hear from, each with the region that it needs.
    pub fn holders(self, needer: LotId) -> impl Iterator<Item = (LotId, Bounds)> {
        self.stepping.footprint(needer).map(region).into_iter().flat_map(move |region| {
            let near = self.holding.footprints.iter().filter(move |(_, held)| held.meets(region));
            near.filter(move |&&(lot, _)| lot != needer).map(move |&(lot, _)| (lot, region))
        })
    }

    /// The lots that must hear from `holder`, each with the region that it needs.
    pub fn needers(self, holder: LotId) -> impl Iterator<Item = (LotId, Bounds)> {
        self.holding.footprint(holder).into_iter().flat_map(move |held| {
            let regions = self.stepping.footprints.iter().map(|&(lot, footprint)| (lot, region(footprint)));
            regions.filter(move |&(lot, region)| lot != holder && held.meets(region))
        })
    }
}

fn region(footprint: Bounds) -> Bounds {
    footprint.grown(REACH)
}
