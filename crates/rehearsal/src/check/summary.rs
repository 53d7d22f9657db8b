//! Puts the findings together, and gives the verdict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::{Address, Event};
use quayside_server::recorder::Recorded;
use quayside_wire::{INPUT_WINDOW, Time};

use super::faults::{self, Troubles};
use super::finality::{self, Passage};
use super::waits::Waits;
use super::walk::{self, Walk};
use super::witnesses::Witnessed;
use super::{
    Evidence, bans, bodies, cost, doors, exercised, guards, millis, overlap, overload, players, queue,
    rollback, share,
};
use crate::manifest::Manifest;
use crate::record::{BreachKind, Exact, Outcome};
use crate::report::{Cluster, LateTick, Report, Run, Series, SlowTick, Spread, Stage, Verdict, Violations};

const WORST_TICKS: usize = 8;
/// A process that is killed takes its last events with it: those of at least the first span, and at most the second.
const UNWRITTEN: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
const CLOCKS_AGREE_MS: f64 = 5.0;

pub fn report(evidence: &Evidence) -> Report {
    report_on(evidence, walk::walk(evidence))
}

pub fn report_on(evidence: &Evidence, walk: Walk) -> Report {
    let passages = finality::passages(evidence, &evidence.record, &walk);
    let witnessed = Witnessed::new(evidence, &walk);
    let measured =
        &passages[passages.partition_point(|passage| passage.due < evidence.after_warmup().start)..];
    let troubles = Troubles::new(evidence, &passages);
    let mut violations = safety(evidence, &walk, &passages, &troubles);
    let (bots, rollback) =
        (guards::after_warmup(evidence), rollback::figures(evidence, &walk.calendar, measured));
    let stages_ms = finality::stage_spreads(measured);
    let overloads = troubles.overloads.iter().filter(|span| overlap(span, &evidence.script()));
    let (mut guards, guards_judged_s) = guards::guards(evidence, &walk, measured, &troubles, &rollback);
    let waits = Waits::new(evidence);
    for guard in guards.iter_mut().filter(|guard| guard.verdict == Some(Verdict::Fail)) {
        guard.short_of_time = Some(waits.for_guard(guard));
    }
    let late_tick = |passage: &Passage| LateTick {
        tick: passage.tick,
        at_s: evidence.seconds(passage.due),
        excused: troubles.is_excused(passage),
        lag_ms: passage.lag_ms(),
        sent_ms: passage.sent_ms(),
        gate: passage.late_gate().map(|gate| gate.to_string()),
        witnesses: witnessed.as_ref().and_then(|it| it.tick(passage)),
        short_of_time: waits.for_tick(passage),
    };
    let drawn = walk.whole_crowd.frames.iter().filter(|frame| evidence.after_warmup().contains(&frame.at));
    let cluster = cluster(evidence, &walk);
    let bill = cost::bill(evidence, &cluster.messages_per_s);
    let mut report = Report {
        verdict: Verdict::Pass,
        players: players::players(evidence),
        witnesses: witnessed.as_ref().map(Witnessed::figures),
        census: players::census(evidence),
        doors: doors::figures(evidence),
        queue: queue::figures(evidence),
        fed: super::fed::figures(evidence, bill),
        bill,
        cluster,
        inputs: players::inputs(evidence),
        ticks: troubles.ticks(&mut violations),
        finality_ms: passages.iter().map(Passage::lag_ms).collect(),
        last_gate_ms: passages.iter().map(|passage| millis(passage.due, passage.last_gate)).collect(),
        last_player_ms: measured.iter().filter_map(Passage::sent_ms).collect(),
        ack_extra_ms: (&bots.ack_extra_ms).into(),
        provisional_age_ms: (&bots.provisional_age_ms).into(),
        final_age_ms: (&bots.final_age_ms).into(),
        kbit_per_player: (&bots.kbit).into(),
        correction_cm: (&bots.correction_cm).into(),
        overlap_cm: walk.contacts.all.centimetres(),
        input_shows_ms: (&bots.input_shows_ms).into(),
        playing_again_ms: guards::playing_again(evidence),
        bots_read_delay_ms: (&bots.read_delay_ms).into(),
        bots_behind_script_ms: (&bots.behind_script_ms).into(),
        bots_relay_delay_ms: (&bots.relay_delay_ms).into(),
        rollback,
        islands: walk.islands.figures(),
        faults: troubles.faults(&mut violations),
        exercised: exercised::exercised(evidence, &walk, &troubles),
        guards,
        whole_crowd: super::whole_crowd::figures(drawn),
        show: guards::show(evidence, &walk),
        rules: walk.usage,
        guards_judged_s,
        reasons: Vec::new(),
        notes: notes(evidence, &walk),
        run: run(evidence),
        worst_ticks: worst_ticks(evidence, &passages, &stages_ms),
        late_ticks: passages.iter().filter(|passage| passage.is_late()).map(late_tick).collect(),
        worst_cases: super::worst::cases(evidence, &walk, &waits),
        stages_ms,
        phases: super::machines::phases(evidence, measured),
        frames_ms: super::frames::stages(evidence, measured),
        schedule_restarts: troubles.restarts(&walk.calendar, &mut violations),
        stops: super::stops::figures(evidence),
        overloaded_s: overloads
            .map(|it| [it.start, it.end.min(evidence.script().end)].map(|at| evidence.seconds(at)))
            .collect(),
        replay: walk.replay.as_ref().ok().cloned().unwrap_or_default(),
        archive_bytes_per_input: archive_bytes(evidence).and_then(|bytes| share(bytes, walk.inputs.logged)),
        series: series(evidence, &walk, &passages),
        violations,
    };
    (report.verdict, report.reasons) = decide(evidence, &walk, &troubles, &report);
    report
}

/// The promises that no fault excuses.
fn safety(evidence: &Evidence, walk: &Walk, passages: &[Passage], troubles: &Troubles) -> Violations {
    let unwritten = unwritten(evidence);
    let is_witnessed = |&(passage, lot): &(&Passage, LotId)| {
        let span = passage.due..passage.ends;
        !unwritten.iter().filter(|(_, lost)| overlap(lost, &span)).any(|(part, _)| match *part {
            // A node that is given a lot also steps its earlier ticks, if they are not final yet.
            Some(Address::Sim(node)) => {
                let meanwhile = passages.iter().filter(|it| it.due < span.end + INPUT_WINDOW);
                let last = meanwhile.map(|it| it.tick).fold(passage.tick, Ord::max);
                walk.ownership.had(node, lot, passage.tick..=last)
            }
            // As a verifier it steps every lot.
            Some(Address::Archive(_)) | None => true,
            Some(_) => false,
        })
    };
    let finals = passages.iter().filter(|passage| passage.is_final());
    let steps = finals.flat_map(|it| walk.ownership.peopled(it.tick).map(move |lot| (it, lot)));
    let mut violations = finality::digest_verdict(evidence, walk, passages);
    violations
        .join(walk.ownership.verdict(evidence, steps.filter(is_witnessed).map(|(it, lot)| (it.tick, lot))));
    // Without the bots' record, every input in the log would look like an intruder's.
    if !evidence.record.parts.is_empty() {
        violations.join(walk.inputs.verdict(walk.last_tick()));
    }
    violations.join(walk.sightings.violations.clone());
    violations.join(walk.whole_crowd.violations.clone());
    violations.join(players::verdict(evidence, troubles));
    violations.join(bodies::verdict(evidence, walk, troubles));
    violations.join(bans::verdict(walk));
    violations.join(overload::verdict(evidence, walk, troubles));
    violations
}

/// When a part's record may not show what it did. A stop of the whole venue names no part.
fn unwritten(evidence: &Evidence) -> Vec<(Option<Address>, Range<Time>)> {
    let Manifest { stops, deaths, .. } = &evidence.manifest;
    let kills = faults::struck(evidence).filter(|(strike, _)| strike.fault.harm.ends_the_process());
    let kills =
        kills.flat_map(|(strike, span)| strike.victims.iter().map(move |&part| (Some(part), span.start)));
    let stops = stops.iter().flat_map(|it| [(None, it.span.start), (None, it.span.end)]);
    let ends = kills.chain(stops).chain(deaths.iter().map(|it| (Some(it.part), it.at)));
    let is_a_node = |part: &Address| matches!(part, Address::Sim(_));
    let before_an_end = ends.map(|(part, end): (Option<Address>, Time)| {
        // On a slow disk it takes more of them, and its record shows how many.
        let events = part.filter(is_a_node).and_then(|node| evidence.events.get(&node)).into_iter().flatten();
        let written = events.map(|it| it.at).filter(|&at| at < end).max();
        (
            part,
            written.unwrap_or(end).clamp(end - UNWRITTEN[1], end - UNWRITTEN[0])
                ..end + Duration::from_micros(1),
        )
    });
    let holes = evidence.holes.iter().filter(|(part, _)| is_a_node(part)).flat_map(|(&node, holes)| {
        holes.iter().map(move |hole| (Some(node), hole.span.start..hole.span.end + Duration::from_micros(1)))
    });
    before_an_end.chain(holes).collect()
}

/// A wrong answer fails a run even if it is void. Slowness does not, as the rehearsal may be to blame.
fn decide(evidence: &Evidence, walk: &Walk, troubles: &Troubles, report: &Report) -> (Verdict, Vec<String>) {
    let mut reasons = Vec::from_iter(evidence.manifest.mishaps.iter().cloned().chain(fell_behind(evidence)));
    reasons.extend(clocks_differ(evidence));
    reasons.extend(super::fed::flaw(evidence));
    reasons.extend(evidence.record.census.differences());
    reasons.extend(super::gaps::in_the_evidence(evidence, walk));
    for strike in evidence.manifest.strikes.iter().filter(|strike| strike.struck.is_none()) {
        let (harm, target) = (strike.fault.harm.name(), strike.fault.target.name());
        reasons.push(format!("the {harm} of {target} that was due at {:.1?} never struck", strike.due));
    }
    let is_void = !reasons.is_empty();
    for (promise, count, examples) in report.violations.broken() {
        reasons.extend(examples.iter().map(|example| format!("P{promise} ({count}): {example}")));
    }
    let missed = report.guards.iter().filter(|guard| guard.verdict == Some(Verdict::Fail));
    reasons.extend(missed.map(|guard| format!("guard missed: {guard}")));
    let is_wrong = report.violations.broken().any(|(promise, ..)| ![3, 4, 7].contains(&promise))
        || evidence.record.breaches.counts.contains_key(&BreachKind::AnswerChanged);
    // What was judged can still fail such a run.
    let is_unjudged = reasons.is_empty() && guards::were_waived_throughout(evidence, troubles);
    reasons.extend(is_unjudged.then(|| {
        "faults waived guards for all the time after warm-up; space them out, or mark them as weather".into()
    }));
    let verdict = match () {
        () if (is_void || is_unjudged) && !is_wrong => Verdict::Void,
        () if reasons.is_empty() => Verdict::Pass,
        () => Verdict::Fail,
    };
    (verdict, reasons)
}

/// On a fleet it says where. Each gate's part of the crowd is played on that gate's machine, and the later parts are witnesses or fed.
fn fell_behind(evidence: &Evidence) -> Option<String> {
    let why = evidence.record.fell_behind()?;
    let gates = evidence.parts.iter().filter(|(part, _)| matches!(part, Address::Gate(_)));
    let place = |&part: &u32| match gates.clone().nth(part as usize) {
        Some((gate, machine)) => format!("machine {} (with {gate})", machine.0),
        None => format!("the machine with bots-{part}"),
    };
    let places = Vec::from_iter(evidence.record.parts_behind.iter().map(place));
    let is_a_fleet = evidence.manifest.hosts.iter().any(|host| host.machine.is_some());
    Some(if is_a_fleet && !places.is_empty() { format!("{why}, on {}", places.join(", ")) } else { why })
}

/// Bots time windows and ages by their own machine's clock, so they would err by as much, in either direction.
fn clocks_differ(evidence: &Evidence) -> Option<String> {
    let ms = Some(evidence.manifest.probes?.clocks_surely_apart_ms).filter(|&ms| ms > CLOCKS_AGREE_MS)?;
    Some(format!(
        "two machines' clocks were at least {ms:.0} ms apart, so the bots' times are wrong; keep them in step with NTP"
    ))
}

fn notes(evidence: &Evidence, walk: &Walk) -> Vec<String> {
    let offset = |events: &Vec<_>| {
        let offset = |it: &Recorded| millis(it.venue_time, it.at);
        Spread::from_iter(events.iter().map(offset)).p50
    };
    let offsets = evidence.events.iter().filter_map(|(part, events)| Some((part, offset(events)?)));
    let worst =
        offsets.max_by(|a, b| a.1.abs().total_cmp(&b.1.abs())).filter(|it| it.1.abs() > CLOCKS_AGREE_MS);
    let clocks = worst.map(|(part, ms)| {
        format!("the wall clock of {part} was {ms:+.1} ms from the venue's; lags are by wall clocks")
    });
    let (alignment, trespass) = (evidence.alignment.clone(), walk.contacts.first_trespass.clone());
    let notes = [alignment, clocks, bad_lines(evidence), queries(evidence, walk), trespass];
    notes.into_iter().flatten().collect()
}

fn bad_lines(evidence: &Evidence) -> Option<String> {
    let outages = &evidence.record.outages;
    let (bad, all) = (outages.iter().filter(|outage| outage.on_a_bad_line).count(), outages.len());
    (bad > 0).then(|| {
        format!("{bad} of {all} lost connections were made again on a bad line: the link lost a packet, or took over 300 ms")
    })
}

/// A query may find that its tick is no longer kept. This shows how far back that begins.
fn queries(evidence: &Evidence, walk: &Walk) -> Option<String> {
    let asked = &evidence.record.exact;
    let age = |exact: &Exact| millis(walk.calendar.start_of(exact.tick), exact.asked) / 1000.0;
    let ages = Vec::from_iter(asked.iter().filter(|exact| exact.outcome != Outcome::Answered).map(age));
    let (failed, youngest) = (ages.len(), ages.into_iter().reduce(f64::min)?);
    let [not_kept, not_now, not_awaited] = [Outcome::NoLongerKept, Outcome::NotNow, Outcome::NotAwaited]
        .map(|outcome| asked.iter().filter(|exact| exact.outcome == outcome).count());
    Some(format!(
        "{failed} of {} queries for exact state did not get it ({not_kept} no longer kept, {not_now} told to try \
         again, {not_awaited} not waited for); the youngest of their ticks was {youngest:.1} s old",
        asked.len()
    ))
}

/// The worst tick of each bad moment, so that one outage does not fill the list.
fn worst_ticks(evidence: &Evidence, passages: &[Passage], usual: &BTreeMap<Stage, Spread>) -> Vec<SlowTick> {
    let mut slowest = Vec::from_iter(passages);
    slowest.sort_by_key(|passage| Reverse((passage.is_late(), passage.settled().since(passage.due))));
    let mut worst = Vec::<&Passage>::new();
    for passage in slowest {
        if worst.len() < WORST_TICKS
            && !worst.iter().any(|it| overlap(&(it.due..it.ends), &(passage.due..passage.ends)))
        {
            worst.push(passage);
        }
    }
    worst.into_iter().map(|passage| finality::blame(evidence, passage, usual)).collect()
}

fn cluster(evidence: &Evidence, walk: &Walk) -> Cluster {
    Cluster {
        sim_nodes: evidence.count_parts(|part| matches!(part, Address::Sim(_))),
        sim_nodes_owning_bodies: walk.ownership.most_owners,
        machines: BTreeSet::from_iter(evidence.parts.values()).len(),
        server_cores: evidence.manifest.server_cores,
        bot_cores: evidence.manifest.bot_cores,
        pinned: evidence.manifest.pinned.clone(),
        gates_with_xdp: (evidence.events.values())
            .filter(|events| events.iter().any(|it| matches!(it.event, Event::UsesXdp { is_on: true, .. })))
            .count(),
        costs: cost::by_kind_of_part(evidence),
        messages_per_s: cost::by_kind_of_message(evidence),
        growth: evidence.manifest.growth.clone(),
        network_per_s: evidence.manifest.network,
        probes: evidence.manifest.probes,
        hosts: evidence.manifest.hosts.clone(),
        time_by_kind: super::machines::time_by_kind(evidence),
    }
}

fn run(evidence: &Evidence) -> Run {
    let (conditions, ms) = (evidence.scenario.conditions, |span: Duration| span.as_nanos() as f64 / 1e6);
    Run {
        name: evidence.scenario.name.clone(),
        seed: evidence.scenario.seed,
        duration_s: evidence.scenario.duration.as_secs_f64(),
        warmup_s: evidence.scenario.warmup.as_secs_f64(),
        transport: evidence.record.transport.clone(),
        players_per_connection: evidence.manifest.players_per_connection,
        between_machines_ms: ms(conditions.between_machines),
        sync_ms: conditions.sync.map(ms),
    }
}

/// Tick events and checkpoints included.
fn archive_bytes(evidence: &Evidence) -> Option<u64> {
    let files = [evidence.history.segments().ok()?, evidence.history.checkpoints().ok()?];
    Some(files.iter().flatten().map(|&(_, bytes)| bytes).sum())
}

fn series(evidence: &Evidence, walk: &Walk, passages: &[Passage]) -> Series {
    let stages = |passage: &Passage| {
        let [sealed, stepped, announced, _] = passage.stages_ms();
        (evidence.seconds(passage.due), [sealed, stepped, announced, Some(passage.lag_ms())])
    };
    let seconds = (0..evidence.scenario.duration.as_secs()).zip(&evidence.record.seconds);
    let players = seconds.map(|(index, second)| {
        let middle: Time = evidence.record.start + Duration::from_millis(1000 * index + 500);
        let latencies = [&second.ack_extra_ms, &second.provisional_age_ms, &second.final_age_ms];
        (evidence.seconds(middle), latencies.map(|samples| samples.quantile(0.99)))
    });
    Series {
        finality: passages.iter().map(stages).collect(),
        crowd: walk.islands.series(),
        players: players.collect(),
        picture: walk.islands.picture(),
    }
}
