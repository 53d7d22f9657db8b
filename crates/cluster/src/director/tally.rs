//! Adds up lanes' reports into final ticks. The result depends only on the reports and the log, so every director
//! does it, and no tick waits for any one director.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quayside_world::{Digest, Tick, Venue};

use crate::control::{LotId, Orders};
use crate::finality::{Announcement, CHECKPOINT_EVERY, Chart, Checkpoint, Outlook};
use crate::follower::Follower;
use crate::message::Report;

/// A report is kept this long after its tick, to compare the slower lane's with it.
const COMPARED_TICKS: u64 = 60;
/// Reports further ahead than this are dropped, and chased when their turn comes.
pub const HELD_TICKS: u64 = 300;

pub struct Tally {
    last: Tick,
    digest: Digest,
    venue: Venue,
    /// Of `last` up to the horizon.
    charts: VecDeque<Chart>,
    reports: BTreeMap<(Tick, LotId), Report>,
    /// Consecutive, up to `last`.
    announced: VecDeque<Announcement>,
}

/// Two things that must be equal are not. There is no telling which is right, so nothing more may be final.
#[derive(Debug, PartialEq)]
pub struct Alarm {
    pub tick: Tick,
    pub what: String,
}

impl Alarm {
    pub fn lanes_differ(tick: Tick, lot: LotId) -> Alarm {
        Alarm { tick, what: format!("two lanes of lot {} came to different states", lot.0) }
    }
}

/// A tick that has just become final, and its checkpoint if it has one.
pub type FinalTick = (Announcement, Option<Arc<Checkpoint>>);

impl Tally {
    pub fn start(from: &Checkpoint) -> Tally {
        Tally {
            last: from.tick,
            digest: from.digest,
            venue: from.venue.clone(),
            charts: from.charts.iter().cloned().collect(),
            reports: BTreeMap::new(),
            announced: VecDeque::new(),
        }
    }

    pub fn last(&self) -> Tick {
        self.last
    }

    /// The first report of a lot counts, and every other must match it.
    pub fn hear(&mut self, report: Report) -> Result<(), Alarm> {
        let (tick, lot) = (report.tick, report.lot);
        if !(self.last - COMPARED_TICKS..self.last + HELD_TICKS).contains(&tick) {
            return Ok(());
        }
        if self.reports.entry((tick, lot)).or_insert_with(|| report.clone()) != &report {
            return Err(Alarm::lanes_differ(tick, lot));
        }
        Ok(())
    }

    /// The lots that this tick is waiting for.
    pub fn missing(&self, orders: &Orders) -> impl Iterator<Item = LotId> {
        orders.peopled().filter(|&lot| !self.reports.contains_key(&(orders.tick, lot)))
    }

    /// Makes the next tick final, if all of it has been reported.
    pub fn close(&mut self, control: &Follower) -> Result<Option<FinalTick>, Alarm> {
        let tick = self.last.next();
        let (Some(orders), Some(outlook)) = (control.orders(tick), Outlook::after(tick, control)) else {
            return Ok(None);
        };
        if self.missing(orders).next().is_some() {
            return Ok(None);
        }
        let reports = self.reports.range((tick, LotId(0))..(tick.next(), LotId(0))).map(|(_, report)| report);
        reports.clone().try_for_each(|report| check(report, orders))?;

        let chart = outlook.chart(reports.clone().flat_map(|report| report.ahead.iter().copied()));
        (self.last, self.digest) =
            (tick, self.digest.then(tick, reports.clone().map(|report| report.sum).sum()));
        self.charts.pop_front();
        self.charts.push_back(chart.clone());
        if let Some(venue) = &orders.venue {
            self.venue = venue.on(&self.venue.terrain);
        }
        let checkpoint = tick.0.is_multiple_of(CHECKPOINT_EVERY).then(|| Checkpoint {
            tick,
            digest: self.digest,
            venue: self.venue.clone(),
            lots: reports.map(|report| (report.lot, report.roster, report.sum)).collect(),
            charts: self.charts.iter().cloned().collect(),
        });

        let announcement = Announcement { tick, digest: self.digest, chart };
        self.announced.push_back(announcement.clone());
        self.reports = self.reports.split_off(&(tick - COMPARED_TICKS, LotId(0)));
        Ok(Some((announcement, checkpoint.map(Arc::new))))
    }

    /// Those that are still remembered.
    pub fn announced_from(&self, tick: Tick) -> impl Iterator<Item = &Announcement> {
        self.announced.iter().skip(self.announced.front().map_or(0, |first| tick.since(first.tick) as usize))
    }

    /// Lanes start from the kept checkpoint, so they can need any chart after it, and none before.
    pub fn forget_before(&mut self, kept: Tick) {
        while self.announced.front().is_some_and(|first| first.tick < kept - COMPARED_TICKS) {
            self.announced.pop_front();
        }
    }
}

/// P6: the lot holds exactly the bodies that the log gives it, under the plan that the log names.
fn check(report: &Report, orders: &Orders) -> Result<(), Alarm> {
    let (lot, roster) = (report.lot.0, orders.roster(report.lot));
    let what = if report.plan != orders.plan {
        format!("lot {lot} was stepped under plan {}, and the log says {}", report.plan.0, orders.plan.0)
    } else if report.roster != roster {
        format!(
            "the {} bodies of lot {lot} are not the {} that the log gives it",
            report.roster.count, roster.count
        )
    } else {
        return Ok(());
    };
    Err(Alarm { tick: orders.tick, what })
}

#[cfg(test)]
mod tests {
    use quayside_world::{BodyId, Roster, StateSum};

    use super::*;
    use crate::Layout;
    use crate::control::PlanId;
    use crate::message::Bulletin;

    const LOTS: [[u32; 2]; 2] = [[1, 2], [3, 4]];

    fn roster(bodies: [u32; 2]) -> Roster {
        Roster::of(bodies.map(BodyId))
    }

    fn report(lot: u16) -> Report {
        let roster = roster(LOTS[usize::from(lot)]);
        Report {
            tick: Tick(1),
            lot: LotId(lot),
            plan: PlanId(0),
            roster,
            sum: StateSum(7),
            ahead: Vec::new(),
        }
    }

    /// Whether tick 1 becomes final from these reports.
    fn closes(reports: impl IntoIterator<Item = Report>) -> Result<bool, Alarm> {
        let mut control = Follower::new(Layout { shards: 1, replicas: 3, directors: 1, archives: 1 }, 0);
        control.keep_from(Some(Tick(1)));
        let orders = |tick| Arc::new(Orders { tick, rosters: LOTS.map(roster).into(), ..Orders::default() });
        let orders = Tick(1).through(Tick(9)).map(orders).collect();
        control.hear(Bulletin { orders, sealed: Tick(9), ..Bulletin::default() });
        let mut tally = Tally::start(&Checkpoint::opening(Venue::plaza()));
        reports.into_iter().try_for_each(|report| tally.hear(report))?;
        Ok(tally.close(&control)?.is_some())
    }

    #[test]
    fn a_tick_is_final_only_when_every_lot_has_reported() {
        assert_eq!(closes([report(0), report(0)]), Ok(false));
        assert_eq!(closes([report(1), report(0), report(1)]), Ok(true));
    }

    #[test]
    fn a_lost_body_is_not_hidden_by_a_doubled_one() {
        assert!(closes([report(0), Report { roster: roster([2, 4]), ..report(1) }]).is_err());
    }

    #[test]
    fn a_tick_is_never_summed_under_two_plans() {
        assert!(closes([report(0), Report { plan: PlanId(1), ..report(1) }]).is_err());
    }

    #[test]
    fn an_understudy_that_disagrees_stops_finality() {
        assert!(closes([report(0), report(1), Report { sum: StateSum(8), ..report(1) }]).is_err());
    }
}
