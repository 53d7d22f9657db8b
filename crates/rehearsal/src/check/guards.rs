//! The guards of `docs/promises.md`, each with its figure and its limit.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quayside_wire::Time;

use super::faults::Troubles;
use super::views::Neighbours;
use super::walk::Walk;
use super::{Evidence, millis, overlap, share};
use crate::record::{Band, InputCounts, Samples, Second};
use crate::report::Limit::{AtLeast, AtMost};
use crate::report::{Guard, Limit, Rollback, Spread, Verdict};

/// With fewer inputs than this in a band, one refusal would be more than its whole allowance.
const ENOUGH_INPUTS: u64 = 1000;

/// Some of the time after warm-up, and what the bots measured in it.
struct Period {
    measured: Range<Time>,
    without: Vec<Range<Time>>,
    bots: Second,
}

impl Period {
    fn new(evidence: &Evidence, without: Vec<Range<Time>>) -> Period {
        let mut period = Period { measured: evidence.after_warmup(), without, bots: Second::default() };
        period.bots = evidence.record.total(|from, to| period.has(from..to));
        period
    }

    fn has(&self, span: Range<Time>) -> bool {
        overlap(&span, &self.measured) && !self.without.iter().any(|other| overlap(&span, other))
    }

    fn has_moment(&self, at: Time) -> bool {
        self.has(at..Time(at.0 + 1))
    }
}

struct Judge {
    all: Period,
    /// Without faults. Overload excuses nothing about inputs or final state.
    sound: Period,
    /// Without overload too, under which provisional updates may slow down (P9).
    calm: Period,
    guards: Vec<Guard>,
}

/// What the bots measured after warm-up, faults and all.
pub fn after_warmup(evidence: &Evidence) -> Second {
    Period::new(evidence, Vec::new()).bots
}

/// Milliseconds from a lost connection to playing again, over the outages that count.
pub fn playing_again(evidence: &Evidence, counts: impl Fn(&Range<Time>) -> bool) -> Spread {
    let outages = evidence.record.outages.iter();
    let outages = outages.map(|it| it.from..it.playing_again.unwrap_or(evidence.manifest.end));
    outages.filter(counts).map(|outage| millis(outage.start, outage.end)).collect()
}

/// Also for how many whole seconds every guard was judged.
pub fn guards(
    evidence: &Evidence,
    walk: &Walk,
    troubles: &Troubles,
    rollback: &Rollback,
) -> (Vec<Guard>, usize) {
    let disturbed = troubles.disturbed();
    // The venue takes a moment to be sure that it is overloaded.
    let overloads = troubles.overloads.iter().map(|span| span.start - super::RECOVERY..span.end);
    let mut judge = Judge {
        all: Period::new(evidence, Vec::new()),
        calm: Period::new(evidence, disturbed.iter().cloned().chain(overloads).collect()),
        sound: Period::new(evidence, disturbed),
        guards: Vec::new(),
    };
    judge.inputs();
    judge.freshness();
    judge.always(
        "rollback passes in a frame",
        "",
        AtMost(1.0),
        rollback.passes_per_frame_max.map(|it| it as f64),
    );
    let most_kbit = evidence.record.total(|_, _| true).kbit.max();
    judge.always("traffic to one player in a second, at most", "kbit", AtMost(300.0), most_kbit);
    judge.shown(&walk.sightings.neighbours);
    judge.crowd(walk);

    let all = playing_again(evidence, |_| true).p99;
    let judged = playing_again(evidence, |outage| !troubles.was_down(outage)).p99;
    judge.add("playing again after a lost connection, p99", "ms", AtMost(2000.0), all, judged);
    let record = &evidence.record;
    let answered =
        record.lives.iter().map(|it| it.player).chain(record.refused_joins.iter().map(|it| it.player));
    let joins = [BTreeSet::from_iter(answered).len() as u64, evidence.scenario.players().into()];
    judge.always("players let in or turned away", "%", AtLeast(99.0), percent(joins));

    let second = |index| record.start + Duration::from_secs(index);
    let seconds =
        (0..evidence.scenario.duration.as_secs()).filter(|&it| judge.calm.has(second(it)..second(it + 1)));
    let judged_s = seconds.count();
    (judge.guards, judged_s)
}

impl Judge {
    fn inputs(&mut self) {
        let accepted = |counts: InputCounts| percent([counts.in_window_accepted, counts.in_window]);
        self.when_sound("in-window inputs accepted", "%", AtLeast(99.9), |it| accepted(it.bots.all_inputs()));
        for band in Band::all() {
            let to = band.below_ms().map_or("ms and more".to_owned(), |ms| format!("to {ms} ms"));
            let counts = |period: &Period| period.bots.inputs[usize::from(band.0)];
            let judged = Some(counts(&self.sound)).filter(|counts| counts.in_window >= ENOUGH_INPUTS);
            let name = format!("accepted at a delay of {} {to}", band.from_ms());
            self.add(&name, "%", AtLeast(99.9), accepted(counts(&self.all)), judged.and_then(accepted));
        }
        let of_near = |period: &Period, count: fn(InputCounts) -> u64| {
            let near = Band::all().zip(period.bots.inputs).filter(|(band, _)| band.is_near());
            let near = near.filter(|(_, counts)| counts.sent > 0);
            near.map(|(_, counts)| count(counts) as f64).reduce(|a, b| a + b)
        };
        let all = of_near(&self.all, |counts| counts.stamped_ahead + counts.stamped_ahead_after_lag);
        let judged = of_near(&self.sound, |counts| counts.stamped_ahead);
        self.add("inputs stamped ahead by players nearer than 250 ms", "", AtMost(0.0), all, judged);
    }

    fn freshness(&mut self) {
        let p99 = |samples: &Samples| samples.quantile(0.99);
        self.when_sound("acknowledgement, p99", "ms", AtMost(50.0), |it| p99(&it.bots.ack_extra_ms));
        self.when_calm("age of provisional state, p99", "ms", AtMost(100.0), |it| {
            p99(&it.bots.provisional_age_ms)
        });
        self.when_sound("age of final state, p99", "ms", AtMost(450.0), |it| p99(&it.bots.final_age_ms));
        self.when_calm("input shows in provisional state, p99", "ms", AtMost(100.0), |it| {
            p99(&it.bots.input_shows_ms)
        });
        self.when_calm("correction, p99", "cm", AtMost(30.0), |it| p99(&it.bots.correction_cm));
    }

    fn shown(&mut self, neighbours: &[Neighbours]) {
        let own = |period: &Period, shown| percent([shown, period.bots.player_ticks]);
        self.when_calm("own body shown at 30 Hz, provisional", "%", AtLeast(99.0), |it| {
            own(it, it.bots.own_provisional)
        });
        self.when_sound("own body shown at 30 Hz, final", "%", AtLeast(99.0), |it| {
            own(it, it.bots.own_final)
        });
        let shown = |period: &Period, tier: fn(&Neighbours) -> [u64; 2]| {
            let counts = neighbours.iter().filter(|it| period.has_moment(it.at)).map(tier);
            percent(counts.fold([0, 0], |sum, counts| [sum[0] + counts[0], sum[1] + counts[1]]))
        };
        self.when_calm("true 30 nearest shown, provisional", "%", AtLeast(95.0), |it| {
            shown(it, |n| n.nearest_provisional)
        });
        self.when_sound("true 30 nearest shown, final", "%", AtLeast(99.0), |it| {
            shown(it, |n| n.nearest_final)
        });
        self.when_calm("true next 200 shown at 5 Hz", "%", AtLeast(95.0), |it| shown(it, |n| n.next));
        self.when_calm("between coarse grids, p99", "ms", AtMost(2000.0), |it| {
            it.bots.grid_gap_ms.quantile(0.99)
        });
    }

    fn crowd(&mut self, walk: &Walk) {
        self.when_sound("bodies on one node with their island", "%", AtLeast(95.0), |period| {
            let wholeness = walk.islands.wholeness(|at| period.has_moment(at)).by_contact;
            percent([wholeness.whole, wholeness.counted])
        });
        let contacts = &walk.contacts;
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

    fn when_sound(
        &mut self,
        name: &str,
        unit: &'static str,
        limit: Limit,
        of: impl Fn(&Period) -> Option<f64>,
    ) {
        self.add(name, unit, limit, of(&self.all), of(&self.sound));
    }

    fn when_calm(
        &mut self,
        name: &str,
        unit: &'static str,
        limit: Limit,
        of: impl Fn(&Period) -> Option<f64>,
    ) {
        self.add(name, unit, limit, of(&self.all), of(&self.calm));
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
        self.guards.push(Guard { name: name.to_owned(), figure, judged, limit, unit, verdict, excused });
    }
}

fn percent([part, whole]: [u64; 2]) -> Option<f64> {
    share(100 * part, whole)
}
