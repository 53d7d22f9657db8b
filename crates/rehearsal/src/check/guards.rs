//! The guards of `docs/promises.md`, each with its figure and its limit.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::faults::Troubles;
use super::finality::Passage;
use super::views::Neighbours;
use super::waivers::{Spans, Subject, waived};
use super::walk::Walk;
use super::whole_crowd::{self, DrawnFrame};
use super::{Evidence, millis, overlap, share};
use crate::record::{ANSWERED_WITHIN_MS, Band, InputCounts, Outage, SENT_WITHIN, Samples, Second};
use crate::report::Limit::{AtLeast, AtMost};
use crate::report::{Covers, Guard, Limit, Rollback, Show, Spread, Verdict};

/// With fewer inputs than this in a band, one refusal would be more than its whole allowance.
const ENOUGH_INPUTS: u64 = 1000;

const WORST_SECONDS: usize = 4;

/// Some of the time after warm-up, and what the bots measured in it.
struct Period {
    measured: Range<Time>,
    without: Spans,
    /// The connected, and the fed.
    bots: Second,
    fed: Second,
}

impl Period {
    fn new(evidence: &Evidence, without: Spans) -> Period {
        Period::within(evidence.after_warmup(), evidence, without)
    }

    fn within(measured: Range<Time>, evidence: &Evidence, without: Spans) -> Period {
        let mut period = Period { measured, without, bots: Second::default(), fed: Second::default() };
        period.bots = evidence.record.total(|from, to| period.has(from..to));
        if let Some(fed) = &evidence.record.fed {
            period.fed = fed.total(|from, to| period.has(from..to));
        }
        period
    }

    fn has(&self, span: Range<Time>) -> bool {
        overlap(&span, &self.measured) && !self.without.cover(&span)
    }

    /// For what is measured over a span and cannot be split, so that a waiver of any part waives it.
    fn has_all(&self, span: Range<Time>) -> bool {
        self.measured.start <= span.start && span.end <= self.measured.end && !self.without.touch(&span)
    }

    fn has_moment(&self, at: Time) -> bool {
        self.has(at..Time(at.0 + 1))
    }

    fn seconds(&self) -> f64 {
        let without: f64 = self.without.within(&self.measured).map(|span| millis(span.start, span.end)).sum();
        ((millis(self.measured.start, self.measured.end) - without) / 100.0).round() / 10.0
    }
}

struct Judge<'a> {
    evidence: &'a Evidence,
    all: Period,
    /// By [`Subject`].
    unwaived: [Period; 6],
    guards: Vec<Guard>,
    /// Of the guards that are being added.
    covers: Covers,
}

/// What the bots measured after warm-up, faults and all.
pub fn after_warmup(evidence: &Evidence) -> Second {
    Period::new(evidence, Spans::default()).bots
}

/// Only provisional state is waived in an overload, which a scenario may be meant to be throughout.
pub fn were_waived_throughout(evidence: &Evidence, troubles: &Troubles) -> bool {
    let without = waived(evidence, troubles, Subject::Other);
    without.touch(&evidence.after_warmup()) && Period::new(evidence, without).seconds() == 0.0
}

/// Nothing is waived.
pub fn show(evidence: &Evidence, Walk { programme, calendar, bans, .. }: &Walk) -> Show {
    let all = Period::new(evidence, Spans::default());
    let seconds = evidence.record.show.seconds.iter().filter(|(second, _)| {
        let [start, end] = [0, 1].map(|nth| calendar.start_of(Tick((*second + nth) * TICKS_PER_SECOND)));
        all.has_all(start..end)
    });
    let (shown, owed) = seconds.fold((0, 0), |(shown, owed), (_, it)| {
        (shown + it.samples_shown, owed + it.samples_made * it.players)
    });
    Show {
        stream_age_ms: (&all.bots.stream_age_ms).into(),
        stream_shown_share: (owed > 0).then(|| (shown as f64 / owed as f64).min(1.0)),
        performers_shown_share: programme
            .shown(evidence, calendar, |span| all.has_all(span))
            .performers_least,
        cues_missed: programme.cues_missed(evidence, calendar, |_| true),
        ban_ms: bans.spans(evidence, calendar).iter().map(|span| millis(span.start, span.end)).collect(),
    }
}

/// Milliseconds from each lost connection to playing again.
pub fn playing_again(evidence: &Evidence) -> Spread {
    let spans = evidence.record.outages.iter().map(|outage| away(evidence, outage));
    spans.map(|span| millis(span.start, span.end)).collect()
}

fn away(evidence: &Evidence, outage: &Outage) -> Range<Time> {
    outage.from..outage.playing_again.unwrap_or(evidence.manifest.end)
}

/// Also for how many seconds every guard was judged. `measured` are the ticks after warm-up.
pub fn guards(
    evidence: &Evidence,
    walk: &Walk,
    measured: &[Passage],
    troubles: &Troubles,
    rollback: &Rollback,
) -> (Vec<Guard>, f64) {
    let subjects = [
        Subject::AcceptingInputs,
        Subject::FinalState,
        Subject::ProvisionalState,
        Subject::Other,
        Subject::Accuracy,
        Subject::ProvisionalAccuracy,
    ];
    let mut judge = Judge {
        evidence,
        all: Period::new(evidence, Spans::default()),
        unwaived: subjects.map(|subject| Period::new(evidence, waived(evidence, troubles, subject))),
        guards: Vec::new(),
        covers: Covers::Connected,
    };
    judge.inputs();
    judge.stamps(evidence);
    judge.freshness();
    judge.final_ticks(measured, troubles);
    let passes = rollback.passes_per_frame_max.map(|it| it as f64);
    judge.of(Covers::Everyone, |judge| judge.always("rollback passes in a frame", "", AtMost(1.0), passes));
    let most_kbit = evidence.record.total(|_, _| true).kbit.max();
    judge.always("traffic to one player in any second, at most", "kbit", AtMost(300.0), most_kbit);
    judge.say_when(None, |period| period.bots.kbit.max());
    let most_percent = evidence.record.total(|_, _| true).budget_percent.max();
    judge.always("traffic against a lower budget, at most", "%", AtMost(100.0), most_percent);
    judge.shown(&walk.sightings.neighbours, &walk.whole_crowd.beyond);
    judge.concert(evidence, walk);
    judge.whole_crowd(&walk.whole_crowd.frames);
    judge.of(Covers::Everyone, |judge| {
        judge.crowd(walk);
        let mistimed = super::bodies::mistimed_intents(evidence, walk, troubles);
        judge.about(Subject::Other, "intents that ended too late or too soon", "", AtMost(0.0), |it| {
            (!walk.digests.is_empty())
                .then(|| mistimed.iter().filter(|&&at| it.has_moment(at)).count() as f64)
        });
    });
    judge.returns(evidence, troubles);
    judge.of(Covers::Everyone, |judge| judge.doors(evidence));
    if evidence.record.fed.is_some() {
        judge.of(Covers::Fed, Judge::fed_inputs);
    }

    let judged_s = judge.unwaived[Subject::ProvisionalState as usize].seconds();
    (judge.guards, judged_s)
}

impl Judge<'_> {
    /// For guards that are not only of the connected.
    fn of(&mut self, covers: Covers, add: impl FnOnce(&mut Self)) {
        self.covers = covers;
        add(self);
        self.covers = Covers::Connected;
    }

    /// They are judged apart, so that neither kind of player can make up for the other.
    fn fed_inputs(&mut self) {
        self.about(
            Subject::AcceptingInputs,
            "fed players' in-window inputs accepted",
            "%",
            AtLeast(99.9),
            |it| accepted(it.fed.all_inputs()),
        );
    }

    fn inputs(&mut self) {
        self.about(Subject::AcceptingInputs, "in-window inputs accepted", "%", AtLeast(99.9), |it| {
            accepted(it.bots.all_inputs())
        });
        self.about(Subject::Other, "inputs accepted past their window", "", AtMost(0.0), |it| {
            Some(it.bots.all_inputs()).filter(|all| all.sent > 0).map(|all| all.accepted_past_window as f64)
        });
        for band in Band::all() {
            let to = band.below_ms().map_or("ms and more".to_owned(), |ms| format!("to {ms} ms"));
            let counts = |period: &Period| period.bots.inputs[usize::from(band.0)];
            let judged = Some(counts(&self.unwaived[Subject::AcceptingInputs as usize]));
            let judged = judged.filter(|counts| counts.in_window >= ENOUGH_INPUTS).and_then(accepted);
            let name = format!("accepted at a delay of {} {to}", band.from_ms());
            self.add(&name, "%", AtLeast(99.9), accepted(counts(&self.all)), judged);
            self.say_when(Some(Subject::AcceptingInputs), |period| accepted(counts(period)));
        }
    }

    fn stamps(&mut self, evidence: &Evidence) {
        let name = "inputs stamped ahead by players nearer than 250 ms";
        self.about(Subject::Other, name, "", AtMost(0.0), |period| {
            let near = Band::all()
                .zip(period.bots.inputs)
                .filter(|(band, counts)| band.is_near() && counts.sent > 0);
            near.map(|(_, counts)| counts.stamped_ahead as f64).reduce(|a, b| a + b)
        });
        for (nth, crowd) in evidence.scenario.crowds.iter().enumerate() {
            self.about(
                Subject::Other,
                &format!("true stamps in the crowd {}", crowd.name),
                "%",
                AtLeast(99.0),
                |it| it.bots.stamps.get(nth).and_then(|stamps| percent([stamps.true_ones, stamps.made])),
            );
        }
    }

    fn freshness(&mut self) {
        let p99 = |samples: &Samples| samples.quantile(0.99);
        self.about(Subject::Other, "acknowledgement, p99", "ms", AtMost(ANSWERED_WITHIN_MS), |it| {
            p99(&it.bots.ack_extra_ms)
        });
        self.provisional("age of provisional state, p99", "ms", AtMost(100.0), |it| {
            p99(&it.bots.provisional_age_ms)
        });
        self.provisional("input shows at the player, p99", "ms", AtMost(100.0), |it| {
            p99(&it.bots.input_shows_ms)
        });
        self.provisional("input missing from provisional state, at worst", "ms", AtMost(100.0), |it| {
            it.bots.input_missing_ms.max()
        });
        self.about(Subject::ProvisionalAccuracy, "correction, p99", "cm", AtMost(30.0), |it| {
            p99(&it.bots.correction_cm)
        });
        self.about(Subject::FinalState, "age of final state, p99", "ms", AtMost(450.0), |it| {
            p99(&it.bots.final_age_ms)
        });
    }

    /// These are part of P4 too, and a tick is waived here only if it is there.
    fn final_ticks(&mut self, measured: &[Passage], troubles: &Troubles) {
        let owed = |judged: bool| {
            let owed = measured.iter().filter(|passage| passage.sent.is_some() || passage.skipped > 0);
            owed.filter(move |passage| !judged || !troubles.is_excused(passage))
        };
        let [all, judged] = [false, true].map(|it| owed(it).filter_map(Passage::sent_ms).reduce(f64::max));
        self.add("age of final state, at worst", "ms", AtMost(SENT_WITHIN.as_millis() as f64), all, judged);
        let [all, judged] =
            [false, true].map(|it| owed(it).map(|tick| tick.skipped.into()).reduce(|a: f64, b| a + b));
        self.add("final ticks skipped, over all players", "", AtMost(0.0), all, judged);
    }

    fn shown(&mut self, neighbours: &[Neighbours], beyond: &[Range<Time>]) {
        self.provisional("own body shown at 30 Hz, provisional", "%", AtLeast(99.0), |it| {
            percent([it.bots.own_provisional, it.bots.player_ticks])
        });
        let shown = |period: &Period, tier: fn(&Neighbours) -> [u64; 2]| {
            let counts = neighbours.iter().filter(|it| period.has_moment(it.at)).map(tier);
            percent(counts.fold([0, 0], |sum, counts| [sum[0] + counts[0], sum[1] + counts[1]]))
        };
        self.provisional("true 30 nearest shown, provisional", "%", AtLeast(99.0), |it| {
            shown(it, |n| n.nearest_provisional)
        });
        self.about(Subject::FinalState, "true 30 nearest shown, final", "%", AtLeast(99.0), |it| {
            shown(it, |n| n.nearest_final)
        });
        let left_out = neighbours.iter().filter_map(|it| it.left_out).reduce(|a, b| a + b);
        self.always(
            "of the 30 nearest, left out of a final scene",
            "",
            AtMost(0.0),
            left_out.map(|it| it as f64),
        );
        self.provisional("true next 200 shown at 5 Hz", "%", AtLeast(99.0), |it| shown(it, |n| n.next));
        let record = &self.evidence.record;
        self.provisional("between coarse grids, at worst", "ms", AtMost(2000.0), |it| {
            let later = whole_crowd::longest_later_grid_gap(record, beyond, |span| it.has(span));
            it.bots.grid_gap_ms.max().into_iter().chain(later).reduce(f64::max)
        });
    }

    /// A frame is waived only if it is drawn while a waiver holds, whichever tick it shows.
    fn whole_crowd(&mut self, frames: &[DrawnFrame]) {
        let of = |period: &Period| {
            let is_waived = |frame: &DrawnFrame| period.without.cover(&(frame.at..Time(frame.at.0 + 1)));
            Vec::from_iter(
                frames.iter().filter(|frame| period.measured.contains(&frame.at) && !is_waived(frame)),
            )
        };
        self.about(Subject::Other, "the whole crowd shown", "%", AtLeast(99.0), |it| {
            percent(whole_crowd::shown(of(it).into_iter()))
        });
        self.about(Subject::Accuracy, "error of the whole crowd, p99", "cm", AtMost(45.0), |it| {
            let frames = of(it).into_iter().filter(|frame| !frame.most_are_running);
            whole_crowd::joined(frames, |frame| &frame.errors_cm).quantile(0.99)
        });
        self.about(
            Subject::Accuracy,
            "error of the whole crowd in its worst frame, p99",
            "cm",
            AtMost(75.0),
            |it| of(it).iter().filter_map(|frame| frame.errors_cm.quantile(0.99)).reduce(f64::max),
        );
        self.about(
            Subject::Other,
            "age of the tick at which the whole crowd is drawn, at worst",
            "ms",
            AtMost(2500.0),
            |it| of(it).iter().map(|frame| frame.age_ms).max().map(f64::from),
        );
    }

    fn concert(&mut self, evidence: &Evidence, walk: &Walk) {
        let Walk { programme, calendar, .. } = walk;
        let shown = |period: &Period| programme.shown(evidence, calendar, |span| period.has_all(span));
        self.provisional("performers and friends shown at 10 Hz", "%", AtLeast(99.0), |it| {
            percent(shown(it).times)
        });
        self.provisional("players who saw a performer, in the worst second", "%", AtLeast(99.0), |it| {
            shown(it).performers_least.map(|share| 100.0 * share)
        });
        // A partner sends cues too, so losing one gate waives no more of them than of final state.
        self.about(Subject::FinalState, "cues missed, over all players", "", AtMost(0.0), |it| {
            programme.cues_missed(evidence, calendar, |span| !it.without.touch(&span)).map(|it| it as f64)
        });
        let bans = walk.bans.spans(evidence, calendar);
        self.about(
            Subject::Other,
            "from a ban to its holding at every gate, at worst",
            "ms",
            AtMost(1000.0),
            |it| {
                let timed = bans
                    .iter()
                    .filter(|ban| !it.without.touch(&(ban.start..ban.start + Duration::from_secs(1))));
                timed.map(|ban| millis(ban.start, ban.end)).reduce(f64::max)
            },
        );
        let wrong = programme.cues_wrong(evidence, walk.last_tick());
        self.always(
            "cues told twice, or not as the log has them",
            "",
            AtMost(0.0),
            wrong.map(|it| it as f64),
        );
    }

    fn returns(&mut self, evidence: &Evidence, troubles: &Troubles) {
        let record = &evidence.record;
        for (was_long, name, most_ms) in [
            (false, "playing again after a lost connection, at worst", 2000.0),
            (true, "playing again after over 10 s without a line, at worst", 5000.0),
        ] {
            let outages = record.outages.iter().filter(|it| it.was_long == was_long);
            let spans = outages.map(|outage| away(evidence, outage));
            let all = spans.clone().map(|span| millis(span.start, span.end)).reduce(f64::max);
            let judged =
                spans.map(|span| millis(troubles.open_from(&span).min(span.end), span.end)).reduce(f64::max);
            self.add(name, "ms", AtMost(most_ms), all, judged);
        }
    }

    fn doors(&mut self, evidence: &Evidence) {
        let record = &evidence.record;
        let answered =
            record.lives.iter().map(|it| it.player).chain(record.refused_joins.iter().map(|it| it.player));
        let answered = answered.chain(record.waits.iter().filter(|it| it.told.is_some()).map(|it| it.player));
        let answered =
            BTreeSet::from_iter(answered.chain(record.never_came.iter().chain(&record.spectators).copied()))
                .len() as u64;
        let joins = percent([answered, evidence.scenario.players().into()]);
        self.always("players let in or turned away", "%", AtLeast(99.0), joins);
        if !record.waits.is_empty() {
            let out_of_turn = super::queue::figures(evidence).out_of_turn;
            self.always("players let in out of turn", "", AtMost(0.0), Some(out_of_turn as f64));
        }
    }

    fn crowd(&mut self, walk: &Walk) {
        self.about(Subject::Accuracy, "bodies on one node with their island", "%", AtLeast(95.0), |period| {
            let wholeness = walk.islands.wholeness(|at| period.has_moment(at)).by_contact;
            percent([wholeness.whole, wholeness.counted])
        });
        self.about(
            Subject::Accuracy,
            "bodies on one node with all of their island",
            "%",
            AtLeast(95.0),
            |period| {
                let wholeness = walk.islands.wholeness(|at| period.has_moment(at)).by_heir;
                percent([wholeness.whole, wholeness.counted])
            },
        );
        let contacts = &walk.contacts;
        self.always("radius of the bodies' mean area", "cm", AtLeast(17.0), contacts.mean_radius_cm());
        self.always("overlap, p99", "cm", AtMost(8.0), contacts.all.centimetres().p99);
        // Cuts run through the densest part of a crowd, so they are a little worse with no seam at all.
        let elsewhere = contacts.within.centimetres().p99.unwrap_or(0.0);
        let name = "overlap along cuts, p99, against 1 cm more than elsewhere";
        self.always(name, "cm", AtMost(elsewhere + 1.0), contacts.across.centimetres().p99);
        let trespasses = (!walk.digests.is_empty()).then_some(contacts.trespasses as f64);
        self.always("passes through a body, a wall or the floor", "", AtMost(0.0), trespasses);
    }

    fn always(&mut self, name: &str, unit: &'static str, limit: Limit, figure: Option<f64>) {
        self.add(name, unit, limit, figure, figure);
    }

    fn about(
        &mut self,
        subject: Subject,
        name: &str,
        unit: &'static str,
        limit: Limit,
        of: impl Fn(&Period) -> Option<f64>,
    ) {
        self.add(name, unit, limit, of(&self.all), of(&self.unwaived[subject as usize]));
        self.say_when(Some(subject), of);
    }

    /// If the last guard was missed, notes the seconds in which it was furthest off.
    fn say_when(&mut self, subject: Option<Subject>, of: impl Fn(&Period) -> Option<f64>) {
        let Some(guard) = self.guards.last_mut().filter(|it| it.verdict == Some(Verdict::Fail)) else {
            return;
        };
        let Period { measured, without, .. } = subject.map_or(&self.all, |it| &self.unwaived[it as usize]);
        let start = |second| self.evidence.record.start + Duration::from_secs(second);
        let seconds = (0..).take_while(|&second| start(second) < measured.end);
        let seconds = seconds.filter(|&second| subject.is_none() || start(second) >= measured.start);
        let figure =
            |second| of(&Period::within(start(second)..start(second + 1), self.evidence, without.clone()));
        let mut missed = Vec::from_iter(seconds.filter_map(|second| Some((second, figure(second)?))));
        missed.retain(|&(_, figure)| !guard.limit.allows(figure));
        let (AtMost(limit) | AtLeast(limit)) = guard.limit;
        missed.sort_by(|a, b| (b.1 - limit).abs().total_cmp(&(a.1 - limit).abs()));
        missed.truncate(WORST_SECONDS);
        guard.worst_seconds = missed;
    }

    fn provisional(
        &mut self,
        name: &str,
        unit: &'static str,
        limit: Limit,
        of: impl Fn(&Period) -> Option<f64>,
    ) {
        self.about(Subject::ProvisionalState, name, unit, limit, of);
    }

    fn add(
        &mut self,
        name: &str,
        unit: &'static str,
        limit: Limit,
        figure: Option<f64>,
        judged: Option<f64>,
    ) {
        let verdict = judged.map(|judged| if limit.allows(judged) { Verdict::Pass } else { Verdict::Fail });
        let excused = verdict != Some(Verdict::Fail) && figure.is_some_and(|figure| !limit.allows(figure));
        let (name, worst_seconds) = (name.to_owned(), Vec::new());
        let covers = if self.evidence.record.fed.is_some() { self.covers } else { Covers::Everyone };
        self.guards.push(Guard {
            name,
            covers,
            figure,
            judged,
            limit,
            unit,
            verdict,
            excused,
            worst_seconds,
            short_of_time: None,
        });
    }
}

fn accepted(counts: InputCounts) -> Option<f64> {
    percent([counts.in_window_accepted, counts.in_window])
}

fn percent([part, whole]: [u64; 2]) -> Option<f64> {
    share(100 * part, whole)
}
