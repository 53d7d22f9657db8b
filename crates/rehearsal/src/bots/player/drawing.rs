//! A few bots of each crowd decode the whole crowd, from what their links let through, and now and then draw it.

use std::time::Duration;

use quayside_wire::{CROWD_OWED_AFTER, District, Time, Watch};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{Player, uptime};
use crate::bots::group::GroupState;
use crate::record::{DecodedSlice, Drawing, DrawnFigure};

const FRESH_MS: u32 = 3_000;
const FREE_DELAY: Duration = Duration::from_millis(300);
/// About this many frames are drawn in a run, over the whole crowd, but at most two a second by one bot.
const DRAWINGS: f64 = 2_000.0;
const LEAST_GAP: Duration = Duration::from_millis(500);
const FIGURES: usize = 1_000;
const SLICES: usize = 3;
const FINES: usize = 40;

#[derive(Debug, Serialize, Deserialize)]
pub struct CrowdDrawer {
    /// The player has had a line of their own, without a break, since then.
    steady_since: Time,
    next: Time,
}

impl Default for CrowdDrawer {
    fn default() -> CrowdDrawer {
        CrowdDrawer { steady_since: Time::NEVER, next: Time::default() }
    }
}

impl Player {
    /// Once a tick.
    pub(super) fn draw(&mut self, now: Time, group_state: &GroupState) {
        let is_steady = self.is_owed_ticks() && self.session.has_entered();
        let Some(crowd_drawer) = &mut self.crowd_drawer else { return };
        crowd_drawer.steady_since = if is_steady { crowd_drawer.steady_since.min(now) } else { Time::NEVER };
        if now < crowd_drawer.next || !is_steady {
            return;
        }
        let scenario = &group_state.performance.scenario;
        let gap = scenario
            .duration
            .mul_f64(f64::from(crate::bots::role::decoders(scenario)) / DRAWINGS)
            .max(LEAST_GAP);
        crowd_drawer.next = now + gap.mul_f64(0.5 + self.rng.f64());
        let has_all = scenario.crowds[self.crowd].budget_kbit == *Watch::BUDGETS_KBIT.end();
        let is_owed = has_all && now >= crowd_drawer.steady_since + CROWD_OWED_AFTER;
        let drawing = self.drawing(now, is_owed);
        group_state.watch.record().drawings.extend(drawing);
    }

    fn drawing(&mut self, now: Time, is_owed: bool) -> Option<Drawing> {
        let (crowd, schedule) = (self.session.crowd()?, self.session.schedule()?);
        let tick = Tick(self.session.crowd_tick(uptime(now))?.ceil() as u64);
        let excess = self.link.down.delay().max(self.link.up.delay()).saturating_sub(FREE_DELAY);
        let age_ms = |tick| (now - excess).since(schedule.start_of(tick)).as_millis() as u32;
        let figures = crowd.at(tick.0 as f64).map(|figure| DrawnFigure {
            body: figure.body,
            metres: [figure.metres[0], figure.metres[1]],
            age_ms: age_ms(figure.shown).try_into().unwrap_or(u16::MAX),
        });
        let figures = Vec::from_iter(figures);
        let mut fresh =
            Vec::from_iter(figures.iter().filter(|it| u32::from(it.age_ms) <= FRESH_MS).map(|it| it.body.0));
        fresh.sort_unstable();
        let mut fresh = roaring::RoaringBitmap::from_iter(fresh);
        fresh.optimize();
        let slices = self.rng.choose_multiple(crowd.latest(), SLICES).into_iter().map(|(slice, fines)| {
            let fines = fines.iter().map(|&(index, fine)| (slice.members[index].view.body, fine.0));
            let fines = self.rng.choose_multiple(fines, FINES);
            let district = (slice.district != District::WHOLE).then_some(slice.district.0);
            DecodedSlice {
                district,
                tick: slice.tick,
                level: slice.level.0,
                checksum: slice.checksum(),
                fines,
            }
        });
        let (slices, figures) = (slices.collect(), self.rng.choose_multiple(figures, FIGURES));
        Some(Drawing {
            at: now,
            tick,
            age_ms: age_ms(tick),
            body: self.session.body().filter(|_| !self.session.is_spectator()),
            is_owed,
            fresh,
            figures,
            slices,
        })
    }
}
