//! A node's copy of the directors' footprint maps, from which its lanes know whom to hear from and whom to tell.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::protocol::finality::{Announcement, Checkpoint, FootprintMap, HORIZON, Reporters};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::ResendAnnouncements;
use quayside_cluster::{Address, Layout, Outbox};
use quayside_wire::Time;
use quayside_world::{Bounds, REACH, Tick};

const ANNOUNCEMENT_PATIENCE: Duration = Duration::from_millis(30);

#[derive(Debug, Default)]
pub struct FootprintMaps {
    footprint_maps: BTreeMap<Tick, FootprintMap>,
    /// The last tick known to be final.
    last_final: Tick,
    /// Of the latest announcement.
    reporters: Reporters,
    /// The footprint map that was last asked for, and when to ask again.
    asked: Option<(Tick, Time)>,
    director: DirectorId,
}

impl FootprintMaps {
    pub fn last_final(&self) -> Tick {
        self.last_final
    }

    pub fn reporters(&self) -> &Reporters {
        &self.reporters
    }

    pub fn hear(&mut self, announcement: Announcement) {
        if announcement.tick >= self.last_final {
            (self.last_final, self.reporters) = (announcement.tick, announcement.reporters);
        }
        self.footprint_maps.entry(announcement.tick + HORIZON).or_insert(announcement.footprint_map);
    }

    /// No lane is ever behind the latest checkpoint, so older footprint maps go.
    pub fn start_at(&mut self, latest: &Checkpoint) {
        self.last_final = self.last_final.max(latest.tick);
        self.footprint_maps = self.footprint_maps.split_off(&latest.tick);
        self.footprint_maps.extend((0..).map(|i| latest.tick + i).zip(latest.footprint_maps.iter().cloned()));
    }

    /// Which lots must exchange halos of `tick`'s state, in order to step the tick after.
    pub fn swap(&self, tick: Tick) -> Option<HaloExchange<'_>> {
        Some(HaloExchange {
            holding: self.footprint_maps.get(&tick)?,
            stepping: self.footprint_maps.get(&tick.next())?,
        })
    }

    /// Asks again for a footprint map that a lane is waiting for. If it is known to exist it was lost, or was
    /// announced before this node was assigned. If not, finality is probably just held up.
    pub fn seek<Job>(&mut self, now: Time, needed: Option<Tick>, layout: Layout, out: &mut Outbox<Job>) {
        let Some(needed) = needed.filter(|tick| !self.footprint_maps.contains_key(tick)) else {
            self.asked = None;
            return;
        };
        let due = match self.asked {
            Some((tick, again)) if tick == needed => again,
            _ if needed - HORIZON <= self.last_final => now,
            _ => now + ANNOUNCEMENT_PATIENCE,
        };
        self.asked = Some((needed, due));
        if now >= due {
            self.director = DirectorId((self.director.0 + 1) % layout.directors);
            out.send(Address::Director(self.director), ResendAnnouncements { from: needed - HORIZON });
            self.asked = Some((needed, now + ANNOUNCEMENT_PATIENCE));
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
pub struct HaloExchange<'a> {
    holding: &'a FootprintMap,
    stepping: &'a FootprintMap,
}

impl HaloExchange<'_> {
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
