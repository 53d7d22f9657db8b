//! What a stop waits for, between the parts that confirm things and the parts that store them: that the store has all that
//! was confirmed. History is stored in whole segments, so the log must run on to the end of one. See `journal/a-clean-stop.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpStream;
use std::time::{Duration, Instant};
use std::{io, thread};

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Layout};
use quayside_host::Config;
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

/// When a replica last heard each of the others in its group, and when that one last said that it is going.
#[derive(Default)]
pub(crate) struct Hearing {
    heard: BTreeMap<Address, Instant>,
    going: BTreeMap<Address, Instant>,
}

impl Hearing {
    pub fn hear(&mut self, now: Instant, from: Address) {
        self.heard.insert(from, now);
    }

    pub fn hear_going(&mut self, now: Instant, from: Address) {
        self.going.insert(from, now);
    }

    pub fn names(&self, now: Instant) -> Vec<String> {
        just_heard(&self.heard, now)
    }

    pub fn going(&self, now: Instant) -> Vec<String> {
        just_heard(&self.going, now)
    }
}

fn just_heard(times: &BTreeMap<Address, Instant>, now: Instant) -> Vec<String> {
    times.iter().filter(|(_, then)| now - **then < JUST_HEARD).map(|(it, _)| it.to_string()).collect()
}

/// Whether its group hears a replica. None if it is no replica, or none of its group says.
fn is_heard(part: Address, answers: &Answers) -> Option<bool> {
    let Address::Log(group, _) = part else { return None };
    let fellows = answers.iter().filter(|(it, _)| matches!(it, Address::Log(theirs, _) if *theirs == group));
    fellows.filter_map(|(_, told)| Some(told.hears.as_ref()?.contains(&part.to_string()))).max()
}

/// What the inner port of a part does whose monitor has not answered.
#[derive(Clone, Copy, PartialEq)]
enum Knock {
    Accepted,
    Refused,
    Unanswered,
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
    /// By the control group, which is far behind the present while the venue waits.
    pub sealed: Option<Tick>,
}

pub struct Lookout {
    monitors: Monitors,
    /// By the file as it is now, if that has been changed. Each part is at the one address or the other.
    present: Option<Monitors>,
    asked: Vec<Address>,
    /// On a busy machine a look may go unanswered, so one stays here until it says otherwise or is absent.
    going: BTreeSet<Address>,
    /// Since when each has refused every connection.
    refusing: BTreeMap<Address, Instant>,
}

impl Lookout {
    pub fn for_a_machine(monitors: Monitors) -> Lookout {
        let parts = monitors.config.parts.keys().copied();
        let asked = parts.filter(|&it| confirms(it) || it.has_disk()).collect();
        Lookout { monitors, present: None, asked, going: BTreeSet::new(), refusing: BTreeMap::new() }
    }

    /// Every replica and archive may be looking, so each asks as few as it can. A replica answers for its own group. It needs
    /// the control group and the archives only to see how far history has got, and a supervisor does that for it.
    pub(crate) fn for_a_part(
        monitors: Monitors,
        present: Option<Config>,
        me: Address,
        is_supervised: bool,
    ) -> Lookout {
        let present =
            present.filter(|it| it.parts != monitors.config.parts).and_then(|it| Monitors::new(&it).ok());
        let is_asked = |part: &Address| match (me, *part) {
            (Address::Log(own, _), Address::Log(group, _)) => {
                group == own || (group == Group::Control && !is_supervised)
            }
            _ => part.has_disk() && !is_supervised,
        };
        let asked = monitors.config.parts.keys().copied().filter(is_asked).collect();
        Lookout { monitors, present, asked, going: BTreeSet::from([me]), refusing: BTreeMap::new() }
    }

    pub fn look(&mut self) -> Look {
        let ask = |part| -> Option<Whereabouts> {
            self.ways_to(part)
                .find_map(|it| serde_json::from_slice(&it.ask(part, "", "GET /moves").ok()?).ok())
        };
        let ask_or_knock = |part| (part, ask(part).ok_or_else(|| self.knock(part)));
        let (mut answers, mut silent) = (Answers::new(), BTreeMap::new());
        for (part, answer) in at_once(self.asked.iter().copied(), ask_or_knock) {
            match answer {
                Ok(told) => _ = answers.insert(part, told),
                Err(knock) => _ = silent.insert(part, knock),
            }
        }
        // A replica that has just ended has also just been heard. One behind a firewall goes on being heard.
        let refusing = silent.iter().filter(|(_, knock)| **knock == Knock::Refused);
        let since = |(&part, _)| (part, self.refusing.get(&part).copied().unwrap_or_else(Instant::now));
        let refusing = BTreeMap::from_iter(refusing.map(since));
        let in_doubt = refusing.iter().filter(|(part, _)| is_heard(**part, &answers) == Some(true));
        let youngest = in_doubt.map(|(_, since)| since.elapsed()).min();
        thread::sleep(youngest.map_or(Duration::ZERO, |age| JUST_HEARD.saturating_sub(age)));
        // What counts is whom the others have heard while this waited.
        let has_waited =
            |(part, knock): (&Address, &Knock)| matches!(part, Address::Log(..)) && *knock != Knock::Refused;
        if youngest.is_some() || silent.iter().any(has_waited) {
            let again = at_once(Vec::from_iter(answers.keys().copied()), |part| (part, ask(part)));
            for (part, told) in again {
                // One that has ended meanwhile vouches for nobody.
                let stale = Whereabouts { hears: None, ..answers[&part].clone() };
                answers.insert(part, told.unwrap_or(stale));
            }
        }
        self.refusing = refusing;
        judge(self.monitors.config.layout, &answers, &silent, &mut self.going)
    }

    fn ways_to(&self, part: Address) -> impl Iterator<Item = &Monitors> {
        let is_elsewhere = move |it: &&Monitors| {
            it.config.parts.get(&part).is_some_and(|post| *post != self.monitors.config.parts[&part])
        };
        self.present.iter().filter(is_elsewhere).chain([&self.monitors])
    }

    /// The kernel takes a connection for a part that is too busy to answer, or has no monitor within reach.
    fn knock(&self, part: Address) -> Knock {
        let mut outcome: io::Result<()> = Err(io::ErrorKind::NotFound.into());
        for address in
            self.ways_to(part).flat_map(|it| address::resolve(&it.config.parts[&part].inner)).flatten()
        {
            outcome = outcome.or_else(|_| TcpStream::connect_timeout(&address, ACCEPTS_WITHIN).map(drop));
        }
        match outcome.map_err(|error| error.kind()) {
            Ok(()) => Knock::Accepted,
            Err(io::ErrorKind::ConnectionRefused) => Knock::Refused,
            Err(_) => Knock::Unanswered,
        }
    }
}

/// Brings those that are `going` up to date.
fn judge(
    layout: Layout,
    answers: &Answers,
    silent: &BTreeMap<Address, Knock>,
    going: &mut BTreeSet<Address>,
) -> Look {
    // A knock fails across one bad link or a firewall, and succeeds at a frozen part. So the group's word comes first.
    let is_absent = |part: &Address| !is_heard(*part, answers).unwrap_or(silent[part] == Knock::Accepted);
    let absent = BTreeSet::from_iter(silent.keys().copied().filter(is_absent));
    let ended = BTreeSet::from_iter(absent.iter().copied().filter(|it| silent[it] == Knock::Refused));
    let is_said_to_go =
        |part: &Address| answers.values().any(|told| told.hears_going.contains(&part.to_string()));
    going.extend(silent.keys().copied().filter(is_said_to_go));
    let (mut leaving, mut is_closed, mut present, mut stored) = (absent, false, None, None);
    for (&part, told) in answers {
        going.remove(&part);
        going.extend(told.is_going.then_some(part));
        is_closed |= told.closes_the_log;
        // It is heard, and yet its group can commit nothing with it.
        let cannot_write =
            matches!(part, Address::Log(..)) && (told.report.is_stuck || !told.report.is_trusted);
        leaving.extend(cannot_write.then_some(part));
        if part.has_disk() {
            (present, stored) = (present.max(told.present_tick), stored.max(told.archived_tick))
        }
    }
    going.retain(|part| !ended.contains(part));
    leaving.extend(going.iter());
    Look {
        is_confirming: going.iter().any(|&it| confirms(it)),
        ends_the_log: lacks_a_majority(layout, &leaving),
        ends_the_archives: 2 * layout.archives().filter(|it| leaving.contains(it)).count()
            >= layout.archives().count(),
        is_closed,
        has_no_log: lacks_a_majority(layout, &ended),
        has_no_archive: layout.archives().all(|it| ended.contains(&it)),
        ticks: present.zip(stored),
        sealed: answers.values().filter_map(|told| told.sealed_tick).max(),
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
    /// The furthest that it has been so far. The schedule of a venue that has waited starts again, further back.
    furthest: Tick,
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
        if let Some((present, _)) = look.ticks {
            let most = look.sealed.map_or(Tick(u64::MAX), |it| it + quayside_log::MOST_TICKS_AHEAD);
            self.furthest = self.furthest.max(most.min(present + LEAD_TICKS));
        }
        // Longer than it takes gates to drain, as other machines may have been stopped a little later.
        if is_confirming && now < 2 * DRAIN_WITHIN {
            (self.wanted, self.confirmed_until) = (None, now);
        } else if let Some((_, stored)) = look.ticks
            && stored >= *self.wanted.get_or_insert(self.furthest)
        {
            return Some(true);
        }
        (look.has_no_log || look.has_no_archive || now > self.confirmed_until + STORED_WITHIN)
            .then_some(false)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use quayside_cluster::repair::Report;
    use quayside_host::config::{Ports, Size};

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

    /// What control-0 makes of its stop, if control-1 is so, and control-2 hears it or not, and hears that it is going or not.
    fn ends_the_log(second: Result<Report, Knock>, is_heard: bool, is_going: bool) -> bool {
        let layout = Layout { shards: 1, replicas: 3, directors: 1, archives: 1 };
        let [me, other, third] = ["control-0", "control-1", "control-2"].map(|it| it.parse().unwrap());
        let well = Whereabouts { report: WELL.clone(), hears: Some(Vec::new()), ..Whereabouts::default() };
        let names = |is_named: bool| Vec::from_iter(is_named.then(|| "control-1".into()));
        let mut answers = Answers::from([
            (me, Whereabouts { is_going: true, ..well.clone() }),
            (
                third,
                Whereabouts { hears: Some(names(is_heard)), hears_going: names(is_going), ..well.clone() },
            ),
        ]);
        let silent = BTreeMap::from_iter(second.clone().err().map(|knock| (other, knock)));
        answers.extend(second.ok().map(|report| (other, Whereabouts { report, ..well })));
        judge(layout, &answers, &silent, &mut BTreeSet::new()).ends_the_log
    }

    static WELL: LazyLock<Report> = LazyLock::new(|| Report { is_trusted: true, ..Report::default() });

    #[test]
    fn a_stop_closes_the_log_beside_a_replica_that_is_heard_but_cannot_write() {
        assert!(!ends_the_log(Ok(WELL.clone()), true, false));
        assert!(ends_the_log(Ok(Report { is_stuck: true, ..WELL.clone() }), true, false));
        assert!(ends_the_log(Ok(Report::default()), true, false));
    }

    #[test]
    fn a_replica_behind_a_firewall_or_a_dead_link_counts_unless_its_group_says_that_it_is_gone_or_going() {
        for knock in [Knock::Refused, Knock::Unanswered] {
            assert!(!ends_the_log(Err(knock), true, false), "it stays");
            assert!(ends_the_log(Err(knock), true, true), "it is stopped too");
            assert!(ends_the_log(Err(knock), false, false), "it has gone");
        }
    }

    #[test]
    fn the_stop_of_a_venue_that_waits_goes_by_its_last_seal_though_the_schedule_then_starts_again() {
        let (mut last_ticks, waits_at) = (LastTicks::default(), 700);
        let follow = |&tick: &u64| {
            let sealed = waits_at + tick.saturating_sub(3);
            let present = if tick < 3 { 5000 + tick } else { sealed + 3 };
            let (ticks, is_closed) = (Some((Tick(present), Tick((sealed - 15) / 60 * 60))), tick >= 3);
            let look =
                Look { ends_the_log: true, is_closed, ticks, sealed: Some(Tick(sealed)), ..Look::default() };
            last_ticks.follow(Duration::from_secs(tick) / 30, look) == Some(true)
        };
        let left = (0..3000).find(follow).expect("the store never has enough");
        assert_eq!(
            waits_at + left - 3 - 15,
            (waits_at + quayside_log::MOST_TICKS_AHEAD).next_multiple_of(60)
        );
    }

    #[test]
    fn a_part_that_is_stopped_asks_no_more_in_a_cluster_of_many_shards() {
        let (top, size) =
            (tempfile::tempdir().unwrap(), Size { shards: 16, ..Size::for_this_computer(3, 100) });
        let mut config = Config::new(top.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::local()).unwrap();
        quayside_host::keys::make_missing(&config).unwrap();
        let asked = |me: &str, is_supervised| {
            Lookout::for_a_part(Monitors::new(&config).unwrap(), None, me.parse().unwrap(), is_supervised)
                .asked
                .len()
        };
        assert_eq!([asked("shard7-1", true), asked("archive-0", true), asked("shard7-1", false)], [3, 0, 9]);
    }
}
