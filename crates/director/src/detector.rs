//! The directors' one failure detector. Each tells the others whom it hears, and **a sim node or a director has failed when most
//! live directors do not hear it.** So one director's bad line condemns nobody. It shows as that director being *outvoted*, which
//! makes it unfit to lead.
//!
//! A director votes only while it hears the log, as otherwise it may itself be the one that is cut off or paused. How well a
//! part works is another question: see [`super::health`], and `journal/one-failure-detector.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::last_heard::LastHeard;
use quayside_cluster::protocol::address::{DirectorId, NodeId};
use quayside_cluster::protocol::message::{Hearing, NodeHeartbeat};
use quayside_cluster::timeouts::{
    BLACKOUT, DIRECTOR_HEARTBEAT_EVERY, DORMANT_HEARTBEAT_EVERY, FATAL_SILENCE, SETTLE_AFTER_BLACKOUT,
    SPARE_HEARTBEAT_EVERY, VOTE_COUNTS_FOR,
};
use quayside_wire::Time;

/// By then another director's last vote has been replaced.
const NEXT_VOTE_WITHIN: Duration = DIRECTOR_HEARTBEAT_EVERY.saturating_mul(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Member {
    Director(DirectorId),
    Node(NodeId),
}

impl Member {
    /// Its place in a [`Hearing`].
    fn index(self, directors: u8) -> usize {
        match self {
            Member::Director(id) => id.index(),
            Member::Node(id) => usize::from(directors) + id.index(),
        }
    }

    fn at(index: usize, directors: u8) -> Member {
        match index.checked_sub(directors.into()) {
            None => Member::Director(DirectorId(index as u8)),
            Some(node) => Member::Node(NodeId(node as u16)),
        }
    }
}

pub struct Detector {
    me: DirectorId,
    directors: u8,
    heard: LastHeard<Member>,
    /// What is added to the patience for each spare, which speaks less often.
    seldom: BTreeMap<NodeId, Duration>,
    /// And to that for every node.
    pub leniency: Duration,
    /// Each other director's latest. None while it abstains.
    votes: BTreeMap<DirectorId, Option<Hearing>>,
    /// When the log was last heard, and since when it has been without a break.
    log: (Time, Time),
}

impl Detector {
    pub fn new(me: DirectorId, directors: u8) -> Detector {
        let (heard, seldom, leniency, votes, log) = Default::default();
        Detector { me, directors, heard, seldom, leniency, votes, log }
    }

    pub fn hear_log(&mut self, now: Time) {
        self.log = (now, if self.hears_the_log(now) { self.log.1 } else { now });
    }

    /// Without a heartbeat, it has only said that it is busy.
    pub fn hear_node(&mut self, now: Time, node: NodeId, heartbeat: Option<&NodeHeartbeat>) {
        self.heard.hear(now, Member::Node(node));
        match heartbeat.filter(|heartbeat| heartbeat.tick_events.is_none()) {
            Some(spare) if spare.dormant => self.seldom.insert(node, DORMANT_HEARTBEAT_EVERY),
            Some(_) => self.seldom.insert(node, SPARE_HEARTBEAT_EVERY),
            None => self.seldom.remove(&node),
        };
    }

    pub fn hear_director(&mut self, now: Time, from: DirectorId, vote: Option<Hearing>) {
        self.heard.hear(now, Member::Director(from));
        self.votes.insert(from, vote);
    }

    pub fn hears_the_log(&self, now: Time) -> bool {
        now.since(self.log.0) <= BLACKOUT
    }

    /// Whether it has been in touch for long enough to have heard from everybody.
    pub fn may_judge(&self, now: Time) -> bool {
        self.is_in_touch_for(now, SETTLE_AFTER_BLACKOUT)
    }

    /// Whether it has heard these nodes, and every spare has had its turn. To add lanes to theirs then takes no judgement.
    pub fn may_add_to(&self, now: Time, mut nodes: impl Iterator<Item = NodeId>) -> bool {
        self.is_in_touch_for(now, SPARE_HEARTBEAT_EVERY)
            && nodes.all(|node| {
                self.heard.known().any(|it| it == Member::Node(node))
                    && !self.has_failed(now, Member::Node(node))
            })
    }

    fn is_in_touch_for(&self, now: Time, span: Duration) -> bool {
        self.hears_the_log(now) && now.since(self.log.1) >= span
    }

    pub fn vote(&self, now: Time) -> Option<Hearing> {
        let heard = self.heard.known().filter(|&member| self.missed_for(now, member).is_zero());
        let members = heard.chain([Member::Director(self.me)]);
        self.may_judge(now).then(|| members.map(|member| member.index(self.directors)).collect())
    }

    /// A director has no say about itself.
    pub fn has_failed(&self, now: Time, member: Member) -> bool {
        let others = self.votes(now).filter(|&(voter, _)| member != Member::Director(voter));
        let theirs = others.map(|(_, vote)| !vote.has(member.index(self.directors)));
        let all = theirs.chain([!self.missed_for(now, member).is_zero()]);
        all.map(|misses| if misses { 1 } else { -1 }).sum::<i32>() > 0
    }

    /// Asked once a heartbeat: for how much longer it has now missed a part that the others' votes keep from having failed.
    /// Old votes count too, as a bad line holds up votes along with the rest.
    pub fn outvoted_for(&self, now: Time) -> Option<Duration> {
        let heard = self.votes(now).flat_map(|(_, vote)| vote.members());
        let members = heard.map(|index| Member::at(index, self.directors));
        let missed =
            members.filter(|&it| it != Member::Director(self.me)).map(|it| (it, self.missed_for(now, it)));
        let disputed = missed.filter(|&(it, span)| span > NEXT_VOTE_WITHIN && !self.has_failed(now, it));
        // The wait for the next vote counts once it is over.
        let is_new = |span| span <= NEXT_VOTE_WITHIN + DIRECTOR_HEARTBEAT_EVERY;
        disputed.map(|(_, span)| if is_new(span) { span } else { DIRECTOR_HEARTBEAT_EVERY }).max()
    }

    /// Whether no other director's vote counts.
    pub fn is_alone(&self, now: Time) -> bool {
        self.votes(now).next().is_none()
    }

    fn votes(&self, now: Time) -> impl Iterator<Item = (DirectorId, &Hearing)> {
        let fresh = self
            .votes
            .iter()
            .filter(move |&(&voter, _)| self.heard.silence(now, Member::Director(voter)) <= VOTE_COUNTS_FOR);
        fresh.filter_map(|(&voter, vote)| Some((voter, vote.as_ref()?)))
    }

    /// By its own hearing.
    fn missed_for(&self, now: Time, member: Member) -> Duration {
        let longer = match member {
            Member::Director(_) => Duration::ZERO,
            Member::Node(node) => self.leniency + self.seldom.get(&node).copied().unwrap_or_default(),
        };
        self.heard.silence(now, member).saturating_sub(FATAL_SILENCE + longer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: Member = Member::Node(NodeId(7));

    fn director(id: u8) -> Member {
        Member::Director(DirectorId(id))
    }

    /// Three directors and a node, `ms` after the links for which `is_cut` says so have failed.
    fn after(ms: u64, is_cut: impl Fn(Member, Member) -> bool) -> (Time, [Detector; 3]) {
        let mut all = [0, 1, 2].map(|id| Detector::new(DirectorId(id), 3));
        let at = |ms: u64| Time((1 << 40) + 1000 * ms);
        for step in (0..=1000 + ms).step_by(50) {
            let (now, passes) = (at(step), |from, to| step <= 1000 || !is_cut(from, director(to)));
            for to in 0..3 {
                all[usize::from(to)].hear_log(now);
                if passes(NODE, to) {
                    all[usize::from(to)].hear_node(now, NodeId(7), None);
                }
            }
            for (from, to) in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
                if from != to && passes(director(from), to) {
                    let vote = all[usize::from(from)].vote(now);
                    all[usize::from(to)].hear_director(now, DirectorId(from), vote);
                }
            }
        }
        (at(1000 + ms), all)
    }

    fn verdicts((now, all): &(Time, [Detector; 3]), member: Member) -> [bool; 3] {
        all.each_ref().map(|it| it.has_failed(*now, member))
    }

    fn outvoted((now, all): &(Time, [Detector; 3])) -> [bool; 3] {
        all.each_ref().map(|it| it.outvoted_for(*now).is_some())
    }

    #[test]
    fn a_node_that_dies_with_a_director_is_missed_as_soon_as_one_that_dies_alone() {
        for dead in [&[NODE][..], &[NODE, director(2)]] {
            let [early, late] = [200, 250].map(|ms| after(ms, |from, _| dead.contains(&from)));
            assert_eq!([&verdicts(&early, NODE)[..2], &verdicts(&late, NODE)[..2]], [[false; 2], [true; 2]]);
        }
        assert_eq!(outvoted(&after(500, |from, _| from == NODE)), [false; 3]);
    }

    #[test]
    fn a_director_that_alone_misses_a_node_is_outvoted() {
        let state = after(2000, |from, to| (from, to) == (NODE, director(0)));
        assert_eq!((verdicts(&state, NODE), outvoted(&state)), ([false; 3], [true, false, false]));
    }

    #[test]
    fn a_cut_between_two_directors_condemns_neither() {
        let state = after(2000, |from, to| ![from, to].iter().any(|it| [NODE, director(2)].contains(it)));
        assert!(!verdicts(&state, director(0))[1] && !verdicts(&state, director(1))[0]);
        assert_eq!(outvoted(&state), [true, true, false]);
    }

    #[test]
    fn a_director_whose_every_link_is_held_up_is_outvoted_by_the_last_votes_that_came() {
        let lost = [300, 350, 400].map(|ms| {
            let (now, all) = after(ms, |_, to| to == director(0));
            all[0].outvoted_for(now).map(|it| it.as_millis())
        });
        assert_eq!(lost, [None, Some(150), Some(50)]);
    }

    /// Until then it may only be deaf.
    #[test]
    fn the_last_director_judges_alone_once_the_others_votes_have_lapsed() {
        let failed = [500, 900].map(|ms| verdicts(&after(ms, |_, to| to == director(0)), NODE)[0]);
        assert_eq!(failed, [false, true]);
    }
}
