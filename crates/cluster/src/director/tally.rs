//! Adds up lanes' reports into final ticks. The result depends only on the reports and the log, so every director
//! does it, and no tick waits for any one director.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quayside_world::{Digest, Tick, Venue};

use crate::control_client::ControlClient;
use crate::lookahead::Lookahead;
use crate::protocol::finality::{Announcement, CHECKPOINT_EVERY, Checkpoint, FootprintMap};
use crate::protocol::ids::LotId;
use crate::protocol::message::Report;
use crate::protocol::tick_events::TickEvents;

/// A report is kept this long after its tick, to compare the slower lane's with it.
const COMPARED_TICKS: u64 = 60;
/// Reports further ahead than this are dropped, and asked for again when their turn comes.
pub const HELD_TICKS: u64 = 300;

pub struct Tally {
    last: Tick,
    digest: Digest,
    venue: Venue,
    /// Of `last` up to the horizon.
    footprint_maps: VecDeque<FootprintMap>,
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
            footprint_maps: from.footprint_maps.iter().cloned().collect(),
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
    pub fn missing(&self, tick_events: &TickEvents) -> impl Iterator<Item = LotId> {
        tick_events.peopled().filter(|&lot| !self.reports.contains_key(&(tick_events.tick, lot)))
    }

    /// Makes the next tick final, if all of it has been reported.
    pub fn close(&mut self, control: &ControlClient) -> Result<Option<FinalTick>, Alarm> {
        let tick = self.last.next();
        let (Some(tick_events), Some(lookahead)) =
            (control.tick_events(tick), Lookahead::after(tick, control))
        else {
            return Ok(None);
        };
        if self.missing(tick_events).next().is_some() {
            return Ok(None);
        }
        let reports = self.reports.range((tick, LotId(0))..(tick.next(), LotId(0))).map(|(_, report)| report);
        reports.clone().try_for_each(|report| check(report, tick_events))?;

        let footprint_map =
            lookahead.footprint_map(reports.clone().flat_map(|report| report.ahead.iter().copied()));
        (self.last, self.digest) =
            (tick, self.digest.then(tick, reports.clone().map(|report| report.sum).sum()));
        self.footprint_maps.pop_front();
        self.footprint_maps.push_back(footprint_map.clone());
        if let Some(venue) = &tick_events.venue {
            self.venue = venue.on(&self.venue.terrain);
        }
        let checkpoint = tick.0.is_multiple_of(CHECKPOINT_EVERY).then(|| Checkpoint {
            tick,
            digest: self.digest,
            venue: self.venue.clone(),
            lots: reports.map(|report| (report.lot, report.member_hash, report.sum)).collect(),
            footprint_maps: self.footprint_maps.iter().cloned().collect(),
        });

        let lots = tick_events.peopled().collect();
        let announcement = Announcement { tick, digest: self.digest, lots, footprint_map };
        self.announced.push_back(announcement.clone());
        self.reports = self.reports.split_off(&(tick - COMPARED_TICKS, LotId(0)));
        Ok(Some((announcement, checkpoint.map(Arc::new))))
    }

    /// Those that are still remembered.
    pub fn announced_from(&self, tick: Tick) -> impl Iterator<Item = &Announcement> {
        self.announced.iter().skip(self.announced.front().map_or(0, |first| tick.since(first.tick) as usize))
    }

    /// Lanes start from the kept checkpoint, so they can need any footprint map after it, and none before.
    pub fn forget_before(&mut self, kept: Tick) {
        while self.announced.front().is_some_and(|first| first.tick < kept - COMPARED_TICKS) {
            self.announced.pop_front();
        }
    }
}

/// P6: the lot holds exactly the bodies that the log gives it, under the plan that the log names.
fn check(report: &Report, tick_events: &TickEvents) -> Result<(), Alarm> {
    let (lot, member_hash) = (report.lot.0, tick_events.member_hash(report.lot));
    let what = if report.plan != tick_events.plan {
        format!("lot {lot} was stepped under plan {}, and the log says {}", report.plan.0, tick_events.plan.0)
    } else if report.member_hash != member_hash {
        format!(
            "the {} bodies of lot {lot} are not the {} that the log gives it",
            report.member_hash.count, member_hash.count
        )
    } else {
        return Ok(());
    };
    Err(Alarm { tick: tick_events.tick, what })
}

#[cfg(test)]
mod tests {
    use quayside_world::{BodyId, MemberHash, StateSum};

    use super::*;
    use crate::Layout;
    use crate::protocol::ids::PlanId;
    use crate::protocol::message::ControlUpdate;

    const LOTS: [[u32; 2]; 2] = [[1, 2], [3, 4]];

    fn member_hash(bodies: [u32; 2]) -> MemberHash {
        MemberHash::of(bodies.map(BodyId))
    }

    fn report(lot: u16) -> Report {
        let member_hash = member_hash(LOTS[usize::from(lot)]);
        Report {
            tick: Tick(1),
            lot: LotId(lot),
            plan: PlanId(0),
            member_hash,
            sum: StateSum(7),
            ahead: Vec::new(),
        }
    }

    /// Whether tick 1 becomes final from these reports.
    fn closes(reports: impl IntoIterator<Item = Report>) -> Result<bool, Alarm> {
        let mut control = ControlClient::new(Layout { shards: 1, replicas: 3, directors: 1, archives: 1 }, 0);
        control.keep_from(Some(Tick(1)));
        let tick_events = |tick| {
            Arc::new(TickEvents {
                tick,
                member_hashes: LOTS.map(member_hash).into(),
                ..TickEvents::default()
            })
        };
        let tick_events = Tick(1).through(Tick(9)).map(tick_events).collect();
        control.hear(ControlUpdate { tick_events, sealed: Tick(9), ..ControlUpdate::default() });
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
        assert!(closes([report(0), Report { member_hash: member_hash([2, 4]), ..report(1) }]).is_err());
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
