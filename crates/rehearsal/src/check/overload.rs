//! P9: who was turned away and why, and whether the venue recovered.

use std::ops::Range;
use std::time::Duration;

use quayside_wire::{Time, Turnaway};
use rustc_hash::FxHashMap;

use super::faults::Troubles;
use super::waivers::{Spans, failures};
use super::walk::Walk;
use super::{Evidence, overlap, share};
use crate::record::{Life, RefusedJoin, Second};
use crate::report::Violations;

/// The door counts a body from before its first tick until after its last. And the log may hear of overload a
/// moment after the director records it.
const DOOR_IS_OFF_BY: Duration = Duration::from_secs(1);
const QUEUE_MISSES_WITHIN: Duration = Duration::from_secs(15);
/// A venue that has carried a load for this long must not be overloaded by less for twice as long.
const CARRIED_FOR_S: usize = 5;
/// Provisional state has slowed down if players are shown their own bodies in less than this share of the ticks.
const SLOWED_BELOW: f64 = 0.75;
/// A recovery is one that has lasted this long by the end.
const RECOVERED_FOR: Duration = Duration::from_secs(5);

pub fn verdict(evidence: &Evidence, walk: &Walk, troubles: &Troubles) -> Violations {
    let mut violations = Violations::default();
    capacity(evidence, walk, &mut violations);
    let is_shut = |span: &Range<Time>, life: &Life| {
        span.start + DOOR_IS_OFF_BY < life.asked && life.admitted < span.end
    };
    let lives = evidence.record.lives.iter();
    let admitted = lives.filter(|life| troubles.closures.iter().any(|span| is_shut(span, life))).count();
    violations.note(9, admitted as u64, || format!("{admitted} players were let in during overload"));
    violations.note(9, is_stuck(evidence, troubles).into(), || {
        "the venue was still overloaded at the end, 10 s after its load had fallen to one that it had carried".into()
    });
    if evidence.scenario.shows_overload {
        missing_from_the_story(evidence, troubles).for_each(|what| violations.note(9, 1, || what.into()));
    }
    violations
}

/// What a run that is meant to show P9 from start to recovery has not shown. P4 and P5 hold in it as in any other.
fn missing_from_the_story(evidence: &Evidence, troubles: &Troubles) -> impl Iterator<Item = &'static str> {
    let (record, measured) = (&evidence.record, evidence.after_warmup());
    let closures = Spans::from_iter(troubles.closures.iter().cloned());
    let whole =
        troubles.closures.first().zip(troubles.closures.last()).map(|(first, last)| first.start..last.end);
    let whole = whole.unwrap_or(Time::NEVER..Time::NEVER);
    let refused = record.refused_joins.iter().filter(|join| join.why == Turnaway::Overloaded);
    let refused = FxHashMap::from_iter(refused.map(|join| (join.player, join.at)));
    let is_let_in_later = |life: &Life| refused.get(&life.player).is_some_and(|&at| at < life.admitted);
    let meanwhile = record.total(|from, to| closures.cover(&(from..to)));
    let shown = share(meanwhile.own_provisional, meanwhile.player_ticks);
    let parts = [
        (measured.contains(&whole.start), "no overload began after the warm-up"),
        (!refused.is_empty(), "no join was refused for overload"),
        (shown.is_some_and(|it| it < SLOWED_BELOW), "provisional state did not slow down in overload"),
        (record.outages.iter().all(|it| it.scripted), "a player who was in lost their gate"),
        (whole.end <= measured.end - RECOVERED_FOR, "the venue had not recovered 5 s before the end"),
        (record.lives.iter().any(is_let_in_later), "nobody who was refused for overload was let in later"),
    ];
    parts.into_iter().filter(|(was_shown, _)| !was_shown).map(|(_, what)| what)
}

fn capacity(evidence: &Evidence, walk: &Walk, violations: &mut Violations) {
    let capacity = evidence.scenario.capacity.map_or(usize::MAX, |it| it as usize);
    let most = walk.ownership.most_under(capacity);
    violations.note(9, (most > capacity).into(), || {
        format!("the venue held {most} bodies; its capacity is {capacity}")
    });

    let stays = walk.ownership.stays.values();
    let mut joins = Vec::from_iter(stays.clone().map(|&(joined, _)| walk.calendar.start_of(joined)));
    let mut leaves = Vec::from_iter(stays.filter_map(|&(_, left)| Some(walk.calendar.start_of(left?))));
    // Room is kept for those in the queue, even for a while after they have gone.
    for wait in &evidence.record.waits {
        joins.push(wait.came);
        let stay = wait.body.and_then(|body| walk.ownership.stays.get(&body));
        leaves.push(
            stay.map_or(wait.ended + QUEUE_MISSES_WITHIN, |&(joined, _)| walk.calendar.start_of(joined)),
        );
    }
    [&mut joins, &mut leaves].into_iter().for_each(|times| times.sort_unstable());
    let bodies_about = |join: &RefusedJoin| {
        joins.partition_point(|&at| at <= join.at + DOOR_IS_OFF_BY)
            - leaves.partition_point(|&at| at + DOOR_IS_OFF_BY < join.asked)
    };
    for join in evidence.record.refused_joins.iter().filter(|join| join.why == Turnaway::Full) {
        violations.note(9, (bodies_about(join) < capacity).into(), || {
            let (at_s, bodies) = (evidence.seconds(join.at), bodies_about(join));
            format!("a join was refused as full at {at_s:.1} s, with only {bodies} in")
        });
    }
}

/// Load is taken to be players and their inputs.
fn is_stuck(evidence: &Evidence, troubles: &Troubles) -> bool {
    let seconds = &evidence.record.seconds;
    let seconds = &seconds[..seconds.len().min(evidence.scenario.duration.as_secs() as usize)];
    let Some(last) = seconds.len().checked_sub(2 * CARRIED_FOR_S) else { return false };
    let span = |from: usize, length: usize| {
        let [from, until] =
            [from, from + length].map(|index| evidence.record.start + Duration::from_secs(index as u64));
        from..until
    };
    let load = |second: &Second| [second.player_ticks, second.all_inputs().sent];
    let lately = span(last, 2 * CARRIED_FOR_S);
    let was_carried = |(from, earlier): (usize, &[Second])| {
        let is_less =
            |now: &Second| earlier.iter().all(|then| (0..2).all(|kind| load(now)[kind] <= load(then)[kind]));
        !troubles.overloads.iter().any(|it| overlap(it, &span(from, CARRIED_FOR_S)))
            && seconds[last..].iter().all(is_less)
    };
    troubles.overloads.iter().any(|overload| overload.start <= lately.start && lately.end <= overload.end)
        && !failures(evidence).any(|(_, fault)| overlap(&fault, &lately))
        && seconds[..last].windows(CARRIED_FOR_S).enumerate().any(was_carried)
}
