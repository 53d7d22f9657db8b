//! Adds up lanes' reports into final ticks. The result depends only on the reports and the log, so every director
//! does it, and no tick waits for any one director.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::Arc;

use quayside_cluster::Address;
use quayside_cluster::control_client::ControlClient;
use quayside_cluster::lookahead::Lookahead;
use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::finality::{
    Announcement, CHECKPOINT_EVERY, Checkpoint, FootprintMap, LotHashes, sum_of,
};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Report, VerifierReport};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::HostFault;
use quayside_wire::Time;
use quayside_world::{Digest, StateSum, Tick, Venue};

use super::quorum::{Agreeing, Quorum};
use super::show::ShowTally;

/// Announcements are remembered from this long before the latest checkpoint. A lane that is behind that starts afresh.
const REMEMBERED_TICKS: u64 = 60;
/// Reports further ahead than this are dropped, and asked for again when their turn comes.
const HELD_TICKS: u64 = 300;

pub struct Tally {
    last: Tick,
    digest: Digest,
    venue: Venue,
    pub show: ShowTally,
    /// Of `last` up to the horizon.
    footprint_maps: VecDeque<FootprintMap>,
    /// What each lot came to in `last`.
    sums: Vec<(LotId, StateSum)>,
    /// Of ticks after `last`, each with those who have sent it.
    reports: BTreeMap<(Tick, LotId), (Report, Agreeing)>,
    /// Consecutive, up to `last`.
    announced: VecDeque<Announcement>,
}

/// Two things that must be equal are not. There is no telling which is right, so nothing more may be final.
#[derive(Debug, PartialEq)]
pub struct Alarm {
    pub tick: Tick,
    pub what: String,
}

/// Why a tick whose reports have all come is not final.
#[derive(Debug)]
pub enum Stop {
    Alarm(Alarm),
    /// Nothing has changed, so it can be tried again.
    Host(HostFault),
}

impl From<Alarm> for Stop {
    fn from(alarm: Alarm) -> Stop {
        Stop::Alarm(alarm)
    }
}

/// A tick that has just become final, and its checkpoint if it has one.
pub type FinalTick = (Announcement, Option<(Arc<Checkpoint>, LotHashes)>);

impl Tally {
    pub fn start(from: &Checkpoint) -> Tally {
        Tally {
            last: from.tick,
            digest: from.digest,
            venue: from.venue.clone(),
            show: ShowTally::start(from.show.clone()),
            footprint_maps: from.footprint_maps.iter().cloned().collect(),
            sums: from.lots.iter().map(|&(lot, _, sum)| (lot, sum)).collect(),
            reports: BTreeMap::new(),
            announced: VecDeque::new(),
        }
    }

    pub fn last(&self) -> Tick {
        self.last
    }

    pub fn hear(&mut self, node: NodeId, report: Report) -> Result<(), Alarm> {
        if let Some(Agreeing { nodes, .. }) = self.compare(Address::Sim(node), report)?
            && !nodes.contains(&node)
        {
            nodes.push(node);
        }
        Ok(())
    }

    pub fn hear_verifier(
        &mut self,
        from: Address,
        VerifierReport { machine, report }: VerifierReport,
    ) -> Result<(), Alarm> {
        if let Some(Agreeing { verifiers, .. }) = self.compare(from, report)?
            && !verifiers.iter().any(|&(other, _)| other == from)
        {
            verifiers.push((from, machine));
        }
        Ok(())
    }

    /// Every report of a lot must match every other, however late it comes. Returns who else has sent it, if its tick
    /// is still to be final.
    fn compare(&mut self, from: Address, mut report: Report) -> Result<Option<&mut Agreeing>, Alarm> {
        let (tick, lot) = (report.tick, report.lot);
        let differs_from = |others: &dyn Display| {
            let what = format!("two lanes of lot {} came to different states: {from} and {others}", lot.0);
            Err(Alarm { tick, what })
        };
        if tick <= self.last {
            let announced = self.announced_from(tick).next().filter(|announced| announced.tick == tick);
            if announced.is_some_and(|announced| sum_of(&announced.lots, lot) != report.sum) {
                return differs_from(&"those that made the tick final");
            }
        }
        if !(self.last.next()..self.last + HELD_TICKS).contains(&tick) {
            return Ok(None);
        }
        let (first, agreeing) =
            self.reports.entry((tick, lot)).or_insert_with(|| (report.clone(), Agreeing::default()));
        // A verifier has read no halo.
        match from {
            Address::Sim(_) if agreeing.nodes.is_empty() => first.read.clone_from(&report.read),
            Address::Sim(_) => {}
            _ => report.read.clone_from(&first.read),
        }
        let other = agreeing.parts().next();
        match other {
            Some(other) if *first != report => differs_from(&other),
            _ => Ok(Some(agreeing)),
        }
    }

    /// Whether this part has reported a lot, in a tick that is not final yet.
    pub fn has_heard(&self, part: Address, tick: Tick, lot: LotId) -> bool {
        self.reports
            .get(&(tick, lot))
            .is_some_and(|(_, agreeing)| agreeing.parts().any(|other| other == part))
    }

    /// The lots that this tick is waiting for.
    pub fn missing(&self, tick_events: &TickEvents, quorum: &Quorum) -> impl Iterator<Item = LotId> {
        let agreeing = |lot| self.reports.get(&(tick_events.tick, lot));
        tick_events.reporting().filter(move |&lot| !agreeing(lot).is_some_and(|(_, it)| quorum.is_met(it)))
    }

    /// Makes the next tick final, if enough lanes have reported every lot.
    pub fn close(
        &mut self,
        now: Time,
        control: &ControlClient,
        quorum: &Quorum,
    ) -> Result<Option<FinalTick>, Stop> {
        let tick = self.last.next();
        let (Some(tick_events), Some(lookahead)) =
            (control.tick_events(tick), Lookahead::after(tick, control))
        else {
            return Ok(None);
        };
        if self.missing(tick_events, quorum).next().is_some() {
            return Ok(None);
        }
        let heard = self.reports.range((tick, LotId(0))..(tick.next(), LotId(0))).map(|(_, heard)| heard);
        let reports = heard.clone().map(|(report, _)| report);
        reports.clone().try_for_each(|report| check(report, tick_events))?;
        reports.clone().try_for_each(|report| check_halos(report, &self.sums))?;
        let (show_sum, show) = self.show.close(tick_events, reports.clone())?;
        let reports = reports.filter(|report| !report.member_hash.is_empty());
        self.sums = reports.clone().map(|report| (report.lot, report.sum)).collect();

        let footprint_map =
            lookahead.footprint_map(reports.clone().flat_map(|report| report.ahead.iter().copied()));
        (self.last, self.digest) =
            (tick, self.digest.then(tick, reports.clone().map(|report| report.sum).chain([show_sum]).sum()));
        self.footprint_maps.pop_front();
        self.footprint_maps.push_back(footprint_map.clone());
        if let Some(venue) = &tick_events.venue {
            self.venue = venue.on(&self.venue.terrain);
        }
        let hashes = reports.clone().filter_map(|report| Some((report.lot, report.hash?))).collect();
        let checkpoint = tick.0.is_multiple_of(CHECKPOINT_EVERY).then(|| Checkpoint {
            tick,
            digest: self.digest,
            venue: self.venue.clone(),
            lots: reports.map(|report| (report.lot, report.member_hash, report.sum)).collect(),
            footprint_maps: self.footprint_maps.iter().cloned().collect(),
            show: self.show.state.clone(),
        });

        let announcement = Announcement {
            tick,
            digest: self.digest,
            lots: self.sums.clone(),
            footprint_map,
            show,
            has_ceilings: self.venue.has_ceilings(),
            reporters: heard
                .flat_map(|(report, by)| by.nodes.iter().map(|&node| (report.lot, node)))
                .collect(),
            at: now,
        };
        self.announced.push_back(announcement.clone());
        self.reports = self.reports.split_off(&(tick.next(), LotId(0)));
        Ok(Some((announcement, checkpoint.map(|checkpoint| (Arc::new(checkpoint), hashes)))))
    }

    /// Those that are still remembered.
    pub fn announced_from(&self, tick: Tick) -> impl Iterator<Item = &Announcement> {
        self.announced.iter().skip(self.announced.front().map_or(0, |first| tick.since(first.tick) as usize))
    }

    /// Lanes start from the latest checkpoint, so they can need any footprint map after it, and none before.
    pub fn forget_before(&mut self, latest: Tick) {
        while self.announced.front().is_some_and(|first| first.tick < latest - REMEMBERED_TICKS) {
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

/// The step read its neighbours as they were final in the tick before, and not as some faulty lane had them.
fn check_halos(report: &Report, before: &[(LotId, StateSum)]) -> Result<(), Alarm> {
    let Some((holder, _)) = report.read.iter().find(|&&(holder, sum)| sum != sum_of(before, holder)) else {
        return Ok(());
    };
    let what =
        format!("lot {} was stepped with a halo of lot {} that is not final state", report.lot.0, holder.0);
    Err(Alarm { tick: report.tick, what })
}

#[cfg(test)]
mod tests {
    use quayside_cluster::Layout;
    use quayside_cluster::protocol::address::MachineId;
    use quayside_cluster::protocol::ids::PlanId;
    use quayside_cluster::protocol::message::{ControlUpdate, NodeHeartbeat};
    use quayside_wire::Time;
    use quayside_world::{BodyId, MemberHash};

    use super::*;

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
            hash: None,
            read: Vec::new(),
            ahead: Vec::new(),
            show: None,
            parted: Vec::new(),
        }
    }

    /// The last tick that becomes final from these nodes' reports. Each node has a machine of its own.
    /// Number 9 is no node, but a verifier.
    fn last_final(reports: impl IntoIterator<Item = (u16, Report)>) -> Result<Tick, Alarm> {
        let mut control = ControlClient::new(Layout { shards: 1, replicas: 3, directors: 1, archives: 1 }, 0);
        control.keep_from(Some(Tick(1)));
        let tick_events = |tick| {
            Arc::new(TickEvents {
                tick,
                member_hashes: LOTS.map(member_hash).into(),
                ..TickEvents::default()
            })
        };
        let tick_events = Tick(1).through(Tick(1000)).map(tick_events).collect();
        control.hear(
            control.leader(),
            ControlUpdate { tick_events, sealed: Tick(1000), ..ControlUpdate::default() },
        );
        let (mut tally, mut quorum) = (Tally::start(&Checkpoint::opening(Venue::plaza())), Quorum::default());
        for (node, report) in reports {
            let (archive, machine) = (Address::Archive(Default::default()), MachineId(node));
            quorum.hear(Time(0), NodeId(node), &NodeHeartbeat { machine, ..NodeHeartbeat::default() }, true);
            match node {
                9 => tally.hear_verifier(archive, VerifierReport { machine, report }),
                _ => tally.hear(NodeId(node), report),
            }?;
            match tally.close(Time(0), &control, &quorum) {
                Err(Stop::Alarm(alarm)) => return Err(alarm),
                closed => _ = closed.unwrap(),
            }
        }
        Ok(tally.last())
    }

    fn from_two_nodes(reports: impl IntoIterator<Item = Report>) -> impl Iterator<Item = (u16, Report)> {
        reports.into_iter().flat_map(|report| [(0, report.clone()), (1, report)])
    }

    /// Whether tick 1 becomes final if two nodes send each of these reports.
    fn closes(reports: impl IntoIterator<Item = Report>) -> Result<bool, Alarm> {
        Ok(last_final(from_two_nodes(reports))? == Tick(1))
    }

    #[test]
    fn a_tick_is_final_only_when_every_lot_has_reported() {
        assert_eq!(closes([report(0), report(0)]), Ok(false));
        assert_eq!(closes([report(1), report(0), report(1)]), Ok(true));
    }

    #[test]
    fn one_nodes_word_makes_no_tick_final_however_often_it_comes() {
        assert_eq!(last_final([(0, report(0)), (1, report(0)), (1, report(1)), (1, report(1))]), Ok(Tick(0)));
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

    #[test]
    fn two_lanes_that_read_the_same_wrong_halo_make_no_tick_final() {
        let having_read = |sum| {
            let second =
                |lot| Report { tick: Tick(2), read: vec![(LotId(1 - lot), StateSum(sum))], ..report(lot) };
            last_final(from_two_nodes([report(0), report(1), second(0), second(1)]))
        };
        assert_eq!(having_read(7), Ok(Tick(2)));
        assert!(having_read(8).is_err());
    }

    #[test]
    fn a_verifier_counts_as_a_lane_but_for_halos_whether_it_is_first_or_last() {
        for order in [[0, 9], [9, 0]] {
            let with = |halo, verifiers_sum| {
                let second = |who, lot| match who {
                    9 => Report { tick: Tick(2), sum: StateSum(verifiers_sum), ..report(lot) },
                    _ => {
                        Report { tick: Tick(2), read: vec![(LotId(1 - lot), StateSum(halo))], ..report(lot) }
                    }
                };
                let seconds = order.into_iter().flat_map(|who| [0, 1].map(|lot| (who, second(who, lot))));
                last_final(from_two_nodes([report(0), report(1)]).chain(seconds))
            };
            assert_eq!(with(7, 7), Ok(Tick(2)));
            assert!(with(8, 7).is_err() && with(7, 8).is_err());
        }
    }

    #[test]
    fn every_tick_is_compared_however_late_a_lane_reports() {
        for behind in [35, 95, 900] {
            let with_a_late = |sum| {
                let all = Tick(1)
                    .through(Tick(behind))
                    .flat_map(|tick| [0, 1].map(|lot| Report { tick, ..report(lot) }));
                last_final(
                    from_two_nodes(all)
                        .chain([(2, Report { tick: Tick(5), sum: StateSum(sum), ..report(1) })]),
                )
            };
            assert_eq!(with_a_late(7), Ok(Tick(behind)));
            assert_eq!(with_a_late(8).map_err(|alarm| alarm.tick), Err(Tick(5)));
        }
    }
}
