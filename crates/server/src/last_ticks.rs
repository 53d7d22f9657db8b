//! What a stop waits for, between the parts that confirm things and the parts that store them: that the store has all that
//! was confirmed. History is stored in whole segments, so the log must run on to the end of one. See `journal/a-clean-stop.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Layout};
use quayside_host::config::address;
use quayside_host::process::at_once;
use quayside_world::{TICKS_PER_SECOND, Tick};

use crate::ask::Monitors;
use crate::whereabouts::{Answers, Whereabouts};

/// How long a part that is asked to leave may take to hand its work over.
pub const DRAIN_WITHIN: Duration = Duration::from_secs(5);
pub const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A distant player stamps their inputs ahead, by less than this.
const LEAD_TICKS: u64 = TICKS_PER_SECOND;
/// Time enough for a standby archive to take over, which is up to 8 s, and for the log to hear of its upload.
const STORED_WITHIN: Duration = Duration::from_secs(15);
const ACCEPTS_WITHIN: Duration = Duration::from_millis(300);
/// Ten of the statuses that a group's replicas send each other. It is less than a look waits for a machine that has vanished.
const JUST_HEARD: Duration = Duration::from_millis(500);

/// Whether it takes players' inputs or operators' calls.
pub fn confirms(part: Address) -> bool {
    matches!(part, Address::Gate(_) | Address::Director(_))
}

/// When a replica last heard each of the others in its group.
#[derive(Default)]
pub(crate) struct Hearing(BTreeMap<Address, Instant>);

impl Hearing {
    pub fn hear(&mut self, now: Instant, from: Address) {
        self.0.insert(from, now);
    }

    pub fn names(&self, now: Instant) -> Vec<String> {
        self.0.iter().filter(|(_, then)| now - **then < JUST_HEARD).map(|(it, _)| it.to_string()).collect()
    }
}

/// Whether its group hears a replica. None if it is no replica, or none of its group says.
fn is_heard(part: Address, answers: &Answers) -> Option<bool> {
    let Address::Log(group, _) = part else { return None };
    let fellows = answers.iter().filter(|(it, _)| matches!(it, Address::Log(theirs, _) if *theirs == group));
    fellows.filter_map(|(_, told)| Some(told.hears.as_ref()?.contains(&part.to_string()))).max()
}

/// The cluster at one moment.
#[derive(Clone, Copy, Default)]
pub struct Look {
    /// A gate or a director, on any machine, has been asked to end and has not yet.
    pub is_confirming: bool,
    /// Some group will have no majority, once the replicas that have been asked to end have done so.
    pub ends_the_log: bool,
    /// The same for the archives.
    pub ends_the_archives: bool,
    /// One of those replicas has told the log to take nothing new.
    pub is_closed: bool,
    /// Most of a group's replicas are known not to run.
    pub has_no_log: bool,
    /// The same for all archives.
    pub has_no_archive: bool,
    /// The present tick and the last that is stored. None if no archive says.
    pub ticks: Option<(Tick, Tick)>,
}

pub struct Lookout {
    monitors: Monitors,
    asked: Vec<Address>,
    /// On a busy machine a look may go unanswered, so one stays here until it says otherwise or is absent.
    going: BTreeSet<Address>,
}

impl Lookout {
    pub fn for_a_machine(monitors: Monitors) -> Lookout {
        let parts = monitors.config.parts.keys().copied();
        let asked = parts.filter(|&it| confirms(it) || it.has_disk()).collect();
        Lookout { monitors, asked, going: BTreeSet::new() }
    }

    /// It leaves the gates and directors alone, as every replica and archive may be looking.
    pub(crate) fn for_a_part(monitors: Monitors, me: Address) -> Lookout {
        let asked = monitors.config.parts.keys().copied().filter(|it| it.has_disk()).collect();
        Lookout { monitors, asked, going: BTreeSet::from([me]) }
    }

    pub fn look(&mut self) -> Look {
        let ask = |part| -> Option<Whereabouts> {
            serde_json::from_slice(&self.monitors.ask(part, "", "GET /moves").ok()?).ok()
        };
        let ask_or_knock = |part| (part, ask(part).ok_or_else(|| self.knock(part)));
        let (mut answers, mut silent, mut refusing) = (Answers::new(), BTreeMap::new(), BTreeSet::new());
        for (part, answer) in at_once(self.asked.iter().copied(), ask_or_knock) {
            match answer {
                Ok(told) => _ = answers.insert(part, told),
                Err(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    _ = refusing.insert(part)
                }
                Err(knock) => _ = silent.insert(part, knock.is_ok()),
            }
        }
        // What counts is whom the others have heard while this waited.
        if silent.keys().any(|it| matches!(it, Address::Log(..))) {
            let again = at_once(answers.keys().copied(), |part| Some((part, ask(part)?)));
            answers.extend(again.into_iter().flatten());
        }
        // A knock fails across one bad link, and succeeds at a frozen part. So the group's word comes first.
        silent.retain(|&part, &mut accepts| !is_heard(part, &answers).unwrap_or(accepts));
        let absent = BTreeSet::from_iter(silent.into_keys().chain(refusing.iter().copied()));
        let (mut is_closed, mut present, mut stored) = (false, None, None);
        for (part, told) in answers {
            self.going.remove(&part);
            self.going.extend(told.is_going.then_some(part));
            is_closed |= told.closes_the_log;
            if part.has_disk() {
                (present, stored) = (present.max(told.present_tick), stored.max(told.archived_tick))
            }
        }
        self.going.retain(|part| !refusing.contains(part));
        let (layout, leaving) = (self.monitors.config.layout, &self.going | &absent);
        Look {
            is_confirming: self.going.iter().any(|&it| confirms(it)),
            ends_the_log: lacks_a_majority(layout, &leaving),
            ends_the_archives: 2 * layout.archives().filter(|it| leaving.contains(it)).count()
                >= layout.archives().count(),
            is_closed,
            has_no_log: lacks_a_majority(layout, &refusing),
            has_no_archive: layout.archives().all(|it| refusing.contains(&it)),
            ticks: present.zip(stored),
        }
    }

    /// The kernel takes a connection for a part that is too busy to answer, or has no monitor within reach.
    fn knock(&self, part: Address) -> io::Result<()> {
        let addresses =
            address::resolve(&self.monitors.config.parts[&part].inner).map_err(io::Error::other)?;
        let mut outcome = Err(io::ErrorKind::NotFound.into());
        for address in addresses {
            outcome = outcome.or_else(|_| TcpStream::connect_timeout(&address, ACCEPTS_WITHIN).map(drop));
        }
        outcome
    }
}

pub(crate) fn groups(layout: Layout) -> impl Iterator<Item = Group> {
    [Group::Control].into_iter().chain(layout.shards().map(Group::Shard))
}

fn lacks_a_majority(layout: Layout, without: &BTreeSet<Address>) -> bool {
    let left = |group| layout.replicas_of(group).filter(|it| !without.contains(it)).count();
    groups(layout).any(|group| 2 * left(group) <= layout.replicas.into())
}

#[derive(Default)]
pub struct LastTicks {
    /// The last tick for which anything may have been confirmed.
    wanted: Option<Tick>,
    confirmed_until: Duration,
    was_closed: bool,
}

impl LastTicks {
    /// `now` counts from the stop's beginning. Tells whether the store has all, or None while it is worth waiting.
    pub fn follow(&mut self, now: Duration, look: Look) -> Option<bool> {
        // The look that first finds the log closed may have read the tick before it was.
        let is_confirming = match std::mem::replace(&mut self.was_closed, look.is_closed) {
            true if look.is_closed => false,
            _ => look.is_confirming || look.ends_the_log || look.is_closed,
        };
        // Longer than it takes gates to drain, as other machines may have been stopped a little later.
        if is_confirming && now < 2 * DRAIN_WITHIN {
            (self.wanted, self.confirmed_until) = (None, now);
        } else if let Some((present, stored)) = look.ticks
            && stored >= *self.wanted.get_or_insert(present + LEAD_TICKS)
        {
            return Some(true);
        }
        (look.has_no_log || look.has_no_archive || now > self.confirmed_until + STORED_WITHIN)
            .then_some(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks in every tick. Gives the tick at which the wait ends, and whether the store then has all.
    fn stop(has_no_log: bool, look: impl Fn(u64) -> (bool, u64)) -> (u64, bool) {
        let mut last_ticks = LastTicks::default();
        let follow = |tick: u64| {
            let (is_confirming, stored) = look(tick);
            let look = Look {
                is_confirming,
                has_no_log,
                ticks: Some((Tick(tick), Tick(stored))),
                ..Look::default()
            };
            Some((tick, last_ticks.follow(Duration::from_secs(tick) / 30, look)?))
        };
        (0..3000).find_map(follow).expect("the stop never ends")
    }

    #[test]
    fn a_replica_that_does_not_answer_is_judged_by_whether_any_of_its_group_has_just_heard_it() {
        let [a, b, c] = ["control-0", "control-1", "control-2"].map(|it| it.parse::<Address>().unwrap());
        let now = Instant::now();
        let told = |heard: Address, ago: Duration| {
            let mut hearing = Hearing::default();
            hearing.hear(now, heard);
            Whereabouts { hears: Some(hearing.names(now + ago)), ..Whereabouts::default() }
        };
        let beside = |ago| Answers::from([(a, told(c, Duration::ZERO)), (c, told(b, ago))]);
        assert_eq!(is_heard(b, &beside(Duration::ZERO)), Some(true), "one bad link");
        assert_eq!(is_heard(b, &beside(2 * ACCEPTS_WITHIN)), Some(false), "frozen, or vanished");
        let others = [(a, Whereabouts::default()), ("shard0-0".parse().unwrap(), told(c, Duration::ZERO))];
        assert_eq!(is_heard(b, &Answers::from(others)), None);
    }

    #[test]
    fn a_stop_waits_until_the_store_has_every_tick_for_which_any_gate_may_have_taken_an_input() {
        for gates_end in 0..200 {
            let ended = stop(false, |tick| (tick < gates_end, tick.saturating_sub(15) / 60 * 60));
            assert_eq!(ended, ((gates_end + LEAD_TICKS).next_multiple_of(60) + 15, true));
        }
    }

    #[test]
    fn a_stop_ends_though_the_store_is_away_or_the_majority_is_lost_or_a_gate_never_goes() {
        assert_eq!(stop(false, |_| (false, 0)), (451, false));
        assert_eq!(stop(true, |_| (true, 0)), (0, false));
        assert_eq!(stop(false, |tick| (true, tick)), (330, true));
    }

    #[test]
    fn a_stop_that_takes_the_majority_waits_for_all_that_any_gate_took_before_the_log_was_closed() {
        for (ends, closes) in (0..70).flat_map(|ends| [0, 3, 100].map(|later| (ends, ends + later))) {
            let mut last_ticks = LastTicks::default();
            let stored = |tick: u64| Tick(tick.saturating_sub(15) / 60 * 60);
            let follow = |&tick: &u64| {
                let (ends_the_log, is_closed, ticks) =
                    (tick >= ends, tick >= closes, Some((Tick(tick), stored(tick))));
                let look = Look { ends_the_log, is_closed, ticks, ..Look::default() };
                last_ticks.follow(Duration::from_secs(tick) / 30, look) == Some(true)
            };
            let left = (0..3000).find(follow).expect("the stop never ends");
            assert_eq!(stored(left).0, (closes + 1 + LEAD_TICKS).next_multiple_of(60));
        }
    }
}
