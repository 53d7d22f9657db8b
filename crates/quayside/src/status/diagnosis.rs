//! Why players cannot play, from what the parts say of themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_consensus::STOPPED_FOR_LOSS;
use quayside_host::Config;
use quayside_host::config::{Sharing, StorePlace};
use quayside_server::monitor::Status;
use quayside_wire::{FINAL_WITHIN, NOT_BEFORE_LEEWAY, Time};
use quayside_world::TICKS_PER_SECOND;

/// A tick that has been awaited for this long is no longer merely late.
const STOPPED_AFTER_MS: f64 = 2000.0;
/// Tickets last minutes, so a clock that is further ahead than this refuses fresh ones.
const CLOCK_IS_AHEAD: Duration = Duration::from_secs(60);
const STALE_CHECKPOINT_TICKS: u64 = 10 * TICKS_PER_SECOND;
const STALE_HISTORY_TICKS: u64 = 60 * TICKS_PER_SECOND;

pub struct Diagnosis<'a> {
    pub config: &'a Config,
    /// Of every part that has a monitor: what it said, if it answered.
    pub parts: BTreeMap<Address, Option<&'a Status>>,
    /// This machine's wall clock, before the parts were asked.
    pub wall: Time,
}

impl Diagnosis<'_> {
    /// Causes come before their effects. There is none if ticks are final in time, and players can join or are
    /// meant not to, and the object store is sound.
    pub fn problems(&self) -> Vec<String> {
        let mut problems = self.alarms();
        problems.extend(self.digests_differ());
        problems.extend(self.unable_to_run_rules());
        let finality = self.finality();
        if finality.is_some() {
            problems.extend(self.disks());
            let groups = [Group::Control].into_iter().chain(self.config.layout.shards().map(Group::Shard));
            problems.extend(groups.filter_map(|group| self.group(group)));
            problems.extend(self.none_runs("director", |part| matches!(part, Address::Director(_))));
        } else {
            problems
                .extend(self.config.layout.shards().filter_map(|it| self.short_of_room(Group::Shard(it))));
        }
        problems.extend(self.none_runs("sim node", |part| matches!(part, Address::Sim(_))));
        problems.extend(finality.iter().filter_map(|_| self.one_machine()));
        problems.extend(self.checkpoint(finality.is_some()));
        problems.extend(self.clock());
        // While finality is stopped the gates hear of no tick and the doors are shut, which is no news.
        problems.extend(
            self.doors()
                .or_else(|| self.cut_off_gates())
                .filter(|_| self.awaited_ms().is_some_and(|ms| ms <= STOPPED_AFTER_MS)),
        );
        problems.extend(finality.or_else(|| self.late_at_gates()));
        let store = self.store();
        problems.extend(self.history().filter(|_| store.is_empty()));
        problems.extend(store);
        problems.extend(self.copies_behind());
        problems.extend(self.copies_in_doubt());
        problems.extend(self.forks());
        problems.extend(self.hole());
        problems
    }

    fn alarms(&self) -> Vec<String> {
        let alarms = self.running(|_| true).filter_map(|(part, status)| Some((status.alarm.as_ref()?, part)));
        by_words(alarms).map(|(alarm, parts)| format!("alarm at {parts}: {alarm}")).collect()
    }

    /// Each director works a tick's digest out for itself, and a gate passes on whichever it hears first.
    fn digests_differ(&self) -> Option<String> {
        let directors = || self.running(|part| matches!(part, Address::Director(_)));
        let ticks = BTreeSet::from_iter(directors().flat_map(|(_, status)| status.digests.keys()));
        ticks.into_iter().find_map(|tick| {
            let digests = directors().filter_map(|(part, status)| Some((status.digests.get(tick)?, part)));
            let sides = Vec::from_iter(by_words(digests).map(|(digest, parts)| format!("{digest} at {parts}")));
            (sides.len() > 1).then(|| {
                format!(
                    "the directors' digests of tick {tick} differ ({}), so players may be told a wrong one; stop the \
                     director that stands alone, and take its machine out of service",
                    sides.join("; ")
                )
            })
        })
    }

    fn unable_to_run_rules(&self) -> impl Iterator<Item = String> {
        let unable =
            self.running(|_| true).filter_map(|(part, it)| Some((it.cannot_run_rules.as_ref()?, part)));
        by_words(unable).map(|(why, parts)| format!("no result comes from {parts}: {why}"))
    }

    fn disks(&self) -> impl Iterator<Item = String> {
        let refused = self.running(|_| true).filter(|(_, status)| status.disk_refuses);
        by_words(refused.map(|(part, _)| ((), part))).map(|((), parts)| {
            format!("the disk is full or failing at {parts}; free some space, or see if it hangs")
        })
    }

    /// A shard that needs a disk which is down to its reserve goes on sealing empty ticks, which become final. The control
    /// group in that state still lets players in.
    fn short_of_room(&self, group: Group) -> Option<String> {
        let is_member = |part| matches!(part, Address::Log(its, _) if its == group);
        let size = usize::from(self.config.layout.replicas);
        let unseen = size - self.parts.keys().filter(|&&part| is_member(part)).count();
        let (short, able): (Vec<_>, Vec<_>) = self.running(is_member).partition(|(_, it)| it.disk_refuses);
        let ((), parts) = by_words(short.into_iter().map(|(part, _)| ((), part))).next()?;
        (2 * (able.len() + unseen) <= size).then(|| {
            format!("the disk is full or failing at {parts}, so {group} takes no inputs; free some space")
        })
    }

    fn store(&self) -> Vec<String> {
        let refusals =
            self.running(|_| true).filter_map(|(part, it)| Some((it.store_refused.as_ref()?, part)));
        let waiting = self.running(|_| true).filter(|(_, it)| it.store_is_away).map(|(part, _)| ((), part));
        let away = by_words(waiting).map(|((), parts)| {
            format!(
                "the store takes no history from {parts}, so that stays in the live log; it is away or full, or refuses \
                 their credentials. See their logs"
            )
        });
        let off_air =
            self.running(|_| true).filter_map(|(part, it)| Some((it.broadcast_trouble.as_ref()?, part)));
        by_words(refusals)
            .map(|(why, parts)| format!("{parts} will not write to the store: {why}"))
            .chain(
                by_words(off_air)
                    .map(|(why, parts)| format!("the broadcast gets nothing from {parts}: {why}")),
            )
            .chain(away)
            .collect()
    }

    /// Archives that are down say nothing, and those that are cut off from a shard seem well.
    fn history(&self) -> Option<String> {
        let archived = self.running(|_| true).filter_map(|(_, status)| status.archived_tick).max()?;
        let directors = self.running(|part| matches!(part, Address::Director(_)));
        let last_final = directors.filter_map(|(_, status)| status.tick).max()?;
        (last_final > archived + STALE_HISTORY_TICKS).then(|| {
            format!(
                "the store has history only up to tick {archived}, and tick {last_final} is final; see the archives' logs"
            )
        })
    }

    fn copies_behind(&self) -> impl Iterator<Item = String> {
        self.running(|_| true).filter(|(_, it)| it.copy_lacks > 0).map(|(archive, status)| {
            let why = status.copy_trouble.as_deref().unwrap_or("it is fetching them");
            format!(
                "the copy of the history at {archive} is behind, and lacks {} of the others' files; {why}",
                status.copy_lacks
            )
        })
    }

    /// An archive that has just started knows of nothing that it lacks. One that is down has nothing to give it.
    fn copies_in_doubt(&self) -> impl Iterator<Item = String> {
        let may_lack = |status: &Status| {
            let is_alone = status.copy_awaits.len() + 1 == usize::from(self.config.layout.archives);
            status.copy_awaits.iter().any(|&other| {
                let runs = self.running(|part| part == Address::Archive(other)).next().is_some();
                (runs || is_alone) && !status.copy_covers.contains(&other)
            })
        };
        let in_doubt = self.running(|_| true).filter(move |(_, it)| it.copy_lacks == 0 && may_lack(it));
        by_words(in_doubt.map(|(archive, _)| ((), archive))).map(|((), archives)| {
            format!(
                "the copy of the history at {archives} has yet to be compared with the others, and may lack files; if \
                 that lasts, see that the archives reach each other"
            )
        })
    }

    fn forks(&self) -> impl Iterator<Item = String> {
        let forks = self.running(|_| true).filter_map(|(part, it)| Some((it.store_fork.as_ref()?, part)));
        by_words(forks).map(|(fork, parts)| match fork.contains("quayside claim") {
            true => format!("at {parts}, {fork}"),
            false => format!(
                "at {parts}, {fork}. Nothing is lost. If this cluster is the real one, run `quayside claim`"
            ),
        })
    }

    fn claim_command(&self) -> &'static str {
        match StorePlace::of(self.config).map(|store| Sharing::of(self.config, &store)) {
            Ok(Sharing::Scattered) => "`quayside claim --config FILE --data DIR` on each archive's machine",
            _ => "`quayside claim`",
        }
    }

    fn hole(&self) -> Option<String> {
        let hole = self.running(|_| true).find_map(|(_, status)| status.store_hole.as_ref())?;
        let claim = self.claim_command();
        Some(format!("{hole}, and `replay` would stop there; put it back, or accept that with {claim}"))
    }

    /// The least that any director says.
    fn best(&self, of: fn(&Status) -> Option<f64>) -> Option<f64> {
        let directors = self.running(|part| matches!(part, Address::Director(_)));
        directors.filter_map(|(_, status)| of(status)).min_by(f64::total_cmp)
    }

    fn awaited_ms(&self) -> Option<f64> {
        self.best(|status| status.awaited_ms)
    }

    fn finality(&self) -> Option<String> {
        match (self.awaited_ms(), self.best(|status| status.worst_lag_ms)) {
            (Some(ms), _) if ms > STOPPED_AFTER_MS => {
                Some(format!("no tick has become final for {:.0} s", ms / 1e3))
            }
            (_, Some(ms)) if ms <= FINAL_WITHIN.as_millis() as f64 => None,
            (_, Some(ms)) => Some(format!("ticks have lately been final up to {ms:.0} ms after their start")),
            (_, None) => Some("no tick is becoming final".into()),
        }
    }

    /// A tick is final for a player when their gate, or its partner on another machine, has heard of it. So one machine's
    /// gates may be late, if any other is not.
    fn late_at_gates(&self) -> Option<String> {
        let is_open = |it: &Status| it.ready && it.cut_off.is_none();
        let gates = self.running(|part| matches!(part, Address::Gate(_)));
        let (late, timely): (Vec<_>, Vec<_>) = gates
            .filter(|(_, it)| is_open(it) || it.players > 0)
            .filter_map(|(gate, it)| Some((gate, it.worst_lag_ms?, it.players)))
            .partition(|&(_, ms, _)| ms > FINAL_WITHIN.as_millis() as f64);
        let serving = late.iter().filter(|&&(.., players)| players > 0);
        let machines = BTreeSet::from_iter(serving.map(|(gate, ..)| self.config.parts[gate].machine));
        let worst = late.iter().map(|&(_, ms, _)| ms).reduce(f64::max)?;
        let ((), names) = by_words(late.iter().map(|&(gate, ..)| ((), gate))).next()?;
        (timely.is_empty() || machines.len() > 1).then(|| {
            format!(
                "ticks have lately been heard at {names} up to {worst:.0} ms after their start, though a director \
                 announced them in time; see to those gates' cores and links"
            )
        })
    }

    /// A partner covers for one machine's gates. A gate without players may not know what it lacks, and call itself well.
    fn cut_off_gates(&self) -> Option<String> {
        let gates = self.running(|part| matches!(part, Address::Gate(_)));
        let lacking =
            Vec::from_iter(gates.filter_map(|(gate, it)| Some((it.cut_off.as_ref()?, gate, it.players))));
        let machines =
            BTreeSet::from_iter(lacking.iter().map(|(_, gate, _)| self.config.parts[gate].machine));
        let players: u32 = lacking.iter().map(|&(.., players)| players).sum();
        let lacks = by_words(lacking.iter().map(|&(lack, gate, _)| (lack, gate)));
        let lacks = Vec::from_iter(lacks.map(|(lack, gates)| format!("{gates}: {lack}"))).join("; ");
        (machines.len() > 1 && players > 0)
            .then(|| format!("gates on several machines are cut off, and have {players} players ({lacks})"))
    }

    fn group(&self, group: Group) -> Option<String> {
        let is_member = |part| matches!(part, Address::Log(its, _) if its == group);
        let size = usize::from(self.config.layout.replicas);
        // One that has no monitor may well be running.
        let unseen = size - self.parts.keys().filter(|&&part| is_member(part)).count();
        let running = self.running(is_member).count() + unseen;
        let trusted = self.running(is_member).filter(|(_, status)| !status.unproven).count() + unseen;
        let problem = if 2 * running <= size {
            format!("{group} has no majority: {running} of its {size} replicas run")
        } else if 2 * trusted <= size {
            format!(
                "{group} has no majority: {trusted} of its {size} replicas have shown that they lack no entry"
            )
        } else if unseen == 0 && !self.running(is_member).any(|(_, status)| status.leads) {
            format!("{group} has no leader")
        } else if self
            .running(is_member)
            .any(|(_, it)| it.waits.as_ref().is_some_and(|why| why.starts_with(STOPPED_FOR_LOSS)))
        {
            format!("{group} commits nothing")
        } else {
            return None;
        };
        let waits = self.running(is_member).filter_map(|(part, status)| Some((status.waits.as_ref()?, part)));
        let problem = by_words(waits)
            .fold(problem, |problem, (words, parts)| format!("{problem}; from {parts}: {words}"));
        let waits_for_witnesses =
            2 * running > size && 2 * trusted <= size && !problem.contains(STOPPED_FOR_LOSS);
        Some(problem + &self.way_on(group).filter(|_| waits_for_witnesses).unwrap_or_default())
    }

    /// For a group of which most run, and wait to hear from the rest. Nothing shows that those will not come, so it
    /// gives no command that can lose data.
    fn way_on(&self, group: Group) -> Option<String> {
        let is_absent =
            |part: &Address| self.parts.get(part).is_some_and(|it| !it.is_some_and(|it| it.healthy));
        let absent = Vec::from_iter(self.config.layout.replicas_of(group).filter(is_absent));
        let machine = self.config.parts[absent.first()?].machine.0;
        Some(if absent.len() == 1 && self.config.layout.replicas == 5 && self.config.disks_never_roll_back {
            format!(
                ". They go on without machine {machine} after 10 s, unless more than one of their disks is seen to be old"
            )
        } else {
            format!(
                ". They wait for machine {machine}, which may only be starting. Start it if it is off. Only if it has been \
                 destroyed, read docs/repair.md on a power cut"
            )
        })
    }

    fn none_runs(&self, kind: &str, is_one: impl Fn(Address) -> bool + Copy) -> Option<String> {
        let all_are_seen =
            self.config.parts.keys().all(|part| !is_one(*part) || self.parts.contains_key(part));
        let has_time = |status: &Status| {
            status.ready || status.draining || (status.catches_up && status.kept_tick.is_some())
        };
        let works = self.running(is_one).any(|(_, status)| has_time(status));
        let how =
            if self.running(is_one).next().is_some() { "has heard from the control group" } else { "runs" };
        (all_are_seen && !works).then(|| format!("no {kind} {how}"))
    }

    fn one_machine(&self) -> Option<String> {
        let steps = |part: &Address| matches!(part, Address::Sim(_) | Address::Archive(_));
        let may_run = |part: &Address| self.parts.get(part).is_none_or(|it| it.is_some_and(|it| it.healthy));
        let posts = self.config.parts.iter().filter(|(part, _)| steps(part) && may_run(part));
        let machines = BTreeSet::from_iter(posts.map(|(_, post)| post.machine));
        machines.first().filter(|_| machines.len() == 1).map(|machine| {
            format!(
                "sim nodes and archives run only on machine {}, and a tick is final only when two machines agree; \
                 start one on another",
                machine.0
            )
        })
    }

    fn checkpoint(&self, finality_fails: bool) -> Option<String> {
        let layout = self.config.layout;
        let kept = self.running(|_| true).filter_map(|(_, status)| status.kept_tick).max()?;
        let sealed =
            self.running(|part| matches!(part, Address::Log(..))).filter_map(|(_, status)| status.tick).max();
        let away =
            |part: &Address| self.parts.get(part).is_some_and(|status| !status.is_some_and(|it| it.healthy));
        let running = usize::from(layout.archives) - layout.archives().filter(away).count();
        let last_final =
            self.running(|part| matches!(part, Address::Director(_))).filter_map(|(_, it)| it.tick).max();
        let is_stale = last_final.is_some_and(|tick| tick.since(kept) > STALE_CHECKPOINT_TICKS);
        let are_too_few = 2 * running <= layout.archives.into();
        let is_a_problem = if finality_fails { is_stale || are_too_few } else { is_stale && are_too_few };
        is_a_problem.then(|| {
            let since = sealed.map(|sealed| format!(", and the log is at {sealed}")).unwrap_or_default();
            format!(
                "no checkpoint has been kept since tick {kept}{since}; {running} of {} archives run",
                layout.archives
            )
        })
    }

    fn clock(&self) -> Option<String> {
        let mut times = Vec::from_iter(self.running(|_| true).filter_map(|(_, status)| status.ticket_time));
        times.sort();
        let theirs = *times.get(times.len() / 2)?;
        let (off, way) = (theirs.since(self.wall), "ahead of").max((self.wall.since(theirs), "behind"));
        (off > if theirs > self.wall { CLOCK_IS_AHEAD } else { NOT_BEFORE_LEEWAY }).then(|| {
            let seconds = off.as_secs();
            format!("tickets are judged by the control replicas' wall clocks, which are {seconds} s {way} this machine's")
        })
    }

    fn doors(&self) -> Option<String> {
        let directors = self.running(|part| matches!(part, Address::Director(_))).map(|(_, status)| status);
        let informed = directors.max_by_key(|status| status.tick)?;
        let bodies = Status::bodies_in_venue(self.running(|_| true).map(|(_, status)| status));
        let is_meant =
            informed.closed || self.config.capacity.is_some_and(|capacity| bodies >= Some(capacity));
        let refusals = self.config.gates().map(|(gate, _)| {
            let why = match *self.parts.get(&gate)? {
                None => "does not answer",
                Some(status) if !status.healthy => "is hung",
                Some(status) if status.draining => "is draining",
                Some(status) if !status.ready => "has not heard from the control group; see its log",
                Some(Status { cut_off: Some(lack), .. }) => lack,
                Some(status) if status.strained && !is_meant => "is strained",
                Some(_) => return None,
            };
            Some((why, gate))
        });
        if let Some(refusals) = refusals.collect::<Option<Vec<_>>>() {
            let whys = Vec::from_iter(by_words(refusals).map(|(why, gates)| format!("{gates}: {why}")));
            return Some(format!("no gate takes players ({})", whys.join("; ")));
        }
        (informed.overloaded && !is_meant).then(|| "the venue is overloaded, and refuses joins".into())
    }

    /// Those of a kind whose loops turn.
    fn running(&self, is_one: impl Fn(Address) -> bool) -> impl Iterator<Item = (Address, &Status)> {
        let answered = self.parts.iter().filter_map(|(&part, status)| Some((part, (*status)?)));
        answered.filter(move |&(part, status)| is_one(part) && status.healthy)
    }
}

/// Each thing that is said, with the names of all who say it.
fn by_words<W: Ord>(said: impl IntoIterator<Item = (W, Address)>) -> impl Iterator<Item = (W, String)> {
    let mut speakers = BTreeMap::<W, BTreeSet<Address>>::new();
    said.into_iter().for_each(|(words, part)| _ = speakers.entry(words).or_default().insert(part));
    let names = |parts: BTreeSet<Address>| Vec::from_iter(parts.iter().map(Address::to_string)).join(", ");
    speakers.into_iter().map(move |(words, parts)| (words, names(parts)))
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};
    use quayside_world::Tick;

    use super::*;

    const NOW: Time = Time(1_800_000_000_000_000);

    /// The parts whose names begin so are changed, and those that are then not healthy do not answer.
    type Change = (&'static str, fn(&mut Status));

    const STOPPED: Change = ("director", |it| (it.awaited_ms, it.worst_lag_ms) = (Some(9e3), Some(9e3)));

    fn gone(parts: &'static str) -> Change {
        (parts, |it| it.healthy = false)
    }

    fn problems(changes: &[Change]) -> String {
        problems_with(2, changes)
    }

    fn problems_with(gates: u16, changes: &[Change]) -> String {
        let size = Size { nodes: 2, gates, gate_threads: None, shards: 1, machines: 3 };
        let mut config = Config::new("".into(), size.layout());
        config.place(size, Ports::local()).unwrap();
        config.capacity = Some(100);
        let status = |&part: &Address| {
            let name = part.to_string();
            let mut status =
                Status { healthy: true, ready: true, leads: name.ends_with('0'), ..Status::default() };
            (status.awaited_ms, status.worst_lag_ms) = (Some(290.0), Some(320.0));
            (status.tick, status.kept_tick, status.ticket_time) =
                (Some(Tick(1000)), Some(Tick(990)), Some(NOW));
            changes
                .iter()
                .filter(|(parts, _)| name.starts_with(parts))
                .for_each(|(_, change)| change(&mut status));
            (part, status)
        };
        let statuses = Vec::from_iter(config.parts.keys().map(status));
        let parts = statuses.iter().map(|(part, status)| (*part, status.healthy.then_some(status))).collect();
        Diagnosis { config: &config, parts, wall: NOW }.problems().join("\n")
    }

    #[test]
    fn a_venue_that_plays_has_no_problem_though_it_lacks_a_part_of_each_kind_or_is_full_or_closed() {
        assert_eq!(
            problems(&["control-1", "shard0-2", "director-0", "archive", "sim-0", "gate-1"].map(gone)),
            ""
        );
        let refusing: [Change; 2] =
            [("gate", |it| it.strained = true), ("director", |it| it.overloaded = true)];
        for meant in [("director", |it| it.final_bodies = Some(100)), ("director", |it| it.closed = true)]
            as [Change; 2]
        {
            assert_eq!(problems(&[refusing[0], refusing[1], meant]), "");
        }
    }

    #[test]
    fn ticks_are_late_if_every_gate_hears_of_them_late_but_one_gate_is_covered_for() {
        let late = |gates| -> Change { (gates, |it| (it.worst_lag_ms, it.players) = (Some(465.0), 9)) };
        assert!(problems(&[late("gate")]).contains("heard at gate-0, gate-1 up to 465 ms"));
        assert!(problems(&[late("gate-0"), gone("gate-1")]).contains("heard at gate-0 up"));
        assert_eq!(problems(&[late("gate-0")]), "");
    }

    #[test]
    fn a_gate_that_has_no_players_does_not_hide_that_the_others_cannot_serve_theirs() {
        let cut_off =
            |gate| -> Change { (gate, |it| (it.cut_off, it.players) = (Some("no answers".into()), 1)) };
        assert!(problems_with(3, &["gate-0", "gate-1"].map(cut_off)).contains("gate-0, gate-1: no answers"));
        assert_eq!(problems_with(3, &[cut_off("gate-0")]), "");
    }

    #[test]
    fn a_shard_whose_majority_lacks_room_is_a_problem_though_ticks_are_final() {
        let full = |part| -> Change { (part, |it| it.disk_refuses = true) };
        assert!(
            problems(&["shard0-0", "shard0-2"].map(full)).contains("shard0-2, so shard0 takes no inputs")
        );
        assert!(problems(&[full("shard0-0"), gone("shard0-1")]).contains("shard0 takes no inputs"));
        assert_eq!(problems(&["shard0-0", "control", "archive-2"].map(full)), "");
    }

    #[test]
    fn history_that_is_a_minute_behind_is_a_problem_though_no_archive_complains() {
        let stored: Change = ("", |it| it.archived_tick = Some(Tick(900)));
        assert_eq!(problems(&[stored]), "");
        assert!(
            problems(&[stored, ("director", |it| it.tick = Some(Tick(2800)))])
                .contains("only up to tick 900")
        );
    }

    #[test]
    fn the_loss_of_most_archives_is_a_problem_though_ticks_are_still_final() {
        let stale: Change = ("", |it| (it.kept_tick, it.archived_tick) = (Some(Tick(600)), Some(Tick(600))));
        assert!(problems(&[stale, gone("archive-0"), gone("archive-2")]).contains("1 of 3 archives run"));
        let later: Change = ("director", |it| it.tick = Some(Tick(2800)));
        assert!(problems(&[stale, later, gone("archive")]).contains("history only up to tick 600"));
    }

    #[test]
    fn a_copy_is_not_taken_for_whole_until_it_has_caught_up_with_those_that_run() {
        use quayside_cluster::protocol::address::ArchiveId;
        let awaits: Change = ("archive-0", |it| it.copy_awaits = vec![ArchiveId(2)]);
        assert!(problems(&[awaits]).contains("at archive-0 has yet to be compared"));
        assert_eq!(problems(&[awaits, gone("archive-2")]), "");
        assert_eq!(problems(&[awaits, ("archive-0", |it| it.copy_covers = vec![ArchiveId(2)])]), "");
    }

    #[test]
    fn a_group_of_three_that_waits_for_a_machine_names_it_and_offers_no_repair() {
        let waiting: Change = ("control", |it| it.unproven = true);
        let said = problems(&[STOPPED, waiting, gone("control-2")]);
        assert!(said.contains("They wait for machine 2") && !said.contains("--no-disk-is-old"), "{said}");
        let lost: Change = ("control", |it| it.waits = Some(STOPPED_FOR_LOSS.into()));
        for other in [lost, gone("control-1")] {
            let said = problems(&[STOPPED, waiting, gone("control-2"), other]);
            let advice = ["They wait for", "quayside repair", "repair.md", "--no-disk-is-old"];
            assert!(!advice.iter().any(|it| said.contains(it)), "{said}");
        }
    }

    #[test]
    fn the_cause_is_named_first() {
        let lost: Change =
            ("shard0", |it| (it.unproven, it.waits) = (true, Some("it may have lost entries".into())));
        let cases: &[(&[Change], &str)] = &[
            (&[STOPPED], "no tick has become final for 9 s"),
            (&[("director", |it| it.worst_lag_ms = Some(450.0))], "up to 450 ms"),
            (&[STOPPED, gone("shard0-0"), gone("shard0-1")], "shard0 has no majority: 1 of its 3"),
            (&[STOPPED, lost], "shard0-2: it may have lost entries"),
            (
                &[STOPPED, ("shard0-0", |it| it.waits = Some(STOPPED_FOR_LOSS.into()))],
                "from shard0-0: this group may",
            ),
            (&[STOPPED, ("control", |it| it.leads = false)], "control has no leader"),
            (&[STOPPED, ("shard0", |it| it.disk_refuses = true)], "full or failing at shard0-0, shard0-1"),
            (&[gone("director")], "no director runs"),
            (&[gone("sim")], "no sim node runs"),
            (&[STOPPED, gone("archive"), gone("sim-1")], "only when two machines agree"),
            (&[STOPPED, gone("archive")], "0 of 3 archives run"),
            (
                &[STOPPED, ("", |it| it.kept_tick = Some(Tick(30)))],
                "no checkpoint has been kept since tick 30",
            ),
            (
                &[("director-1", |it| it.alarm = Some("lanes differ".into()))],
                "alarm at director-1: lanes differ",
            ),
            (&[("", |it| it.ticket_time = Some(NOW + Duration::from_secs(90)))], "90 s ahead"),
            (&[("", |it| it.ticket_time = Some(NOW - Duration::from_secs(4)))], "4 s behind"),
            (&[("gate", |it| it.ready = false)], "gate-0, gate-1: has not heard from the control group"),
            (
                &[gone("gate-0"), ("gate-1", |it| it.cut_off = Some("hears nothing".into()))],
                "gate-1: hears nothing",
            ),
            (&[("gate", |it| it.strained = true)], "is strained"),
            (&[("archive-1", |it| it.store_hole = Some("a hole".into()))], "`replay` would stop there"),
            (&[("archive-2", |it| it.copy_lacks = 7)], "at archive-2 is behind, and lacks 7"),
            (&[("archive-1", |it| it.store_is_away = true)], "takes no history from archive-1"),
            (&[("sim-1", |it| it.cannot_run_rules = Some("no memory".into()))], "from sim-1: no memory"),
            (&[("director", |it| it.overloaded = true)], "overloaded"),
        ];
        for (changes, cause) in cases {
            let problems = problems(changes);
            assert!(
                problems.lines().next().is_some_and(|first| first.contains(cause)),
                "{cause}: {problems}"
            );
        }
    }

    #[test]
    fn a_director_whose_digest_differs_is_named_and_one_that_is_only_behind_is_not() {
        let agreed: Change = ("director", |it| it.digests = [(960, "a".into()), (990, "b".into())].into());
        let behind: Change = ("director-0", |it| it.digests = [(930, "z".into()), (960, "a".into())].into());
        let faulty: Change = ("director-1", |it| _ = it.digests.insert(990, "c".into()));
        assert_eq!(problems(&[agreed, behind]), "");
        let said = problems(&[agreed, faulty]);
        assert!(said.contains("tick 990 differ (b at director-0, director-2; c at director-1)"), "{said}");
    }
}
