//! The report in a few dozen lines of text.

use std::fmt::{self, Display, Formatter};

use super::cost::{MESSAGE_HEADINGS, PART_HEADINGS};
use super::facts::figure;
use super::{Guard, Hindered, Limit, Report, ShortOfTime, Side, SlowTick, Spread, Wave};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.facts().iter().try_for_each(|(heading, fact)| writeln!(f, "{heading:<9}{fact}"))?;
        writeln!(f, "\n{:<26}{:>9}{:>9}{:>9}{:>9}", "after warm-up", "p50", "p99", "p99.9", "max")?;
        for (name, spread) in self.spreads() {
            writeln!(f, "{name:<26}{}", spread.figures().map(|figure| format!("{figure:>9}")).concat())?;
        }
        table(f, &PART_HEADINGS, self.cluster.part_rows())?;
        table(f, &MESSAGE_HEADINGS, self.cluster.message_rows().take(5))?;
        writeln!(f, "\nworst ticks, in ms (sealed / stepped / announced / heard)")?;
        self.worst_ticks.iter().take(5).try_for_each(|tick| writeln!(f, "  {tick}"))?;
        if self.failures().next().is_some() {
            writeln!(f, "\nfaults, and their recovery in ms")?;
        }
        for fault in self.failures() {
            let (what, recovery) = (format!("{} {}", fault.harm, fault.target), figure(fault.recovery_ms));
            writeln!(f, "  {:>6.1} s  {what:<18}{recovery:>7}  {}", fault.at_s, fault.whom())?;
        }
        let held = self.guards.iter().filter(|guard| guard.verdict == Some(super::Verdict::Pass)).count();
        let judged = self.guards.iter().filter(|guard| guard.verdict.is_some()).count();
        writeln!(
            f,
            "\n{}: {}. {} of {} ticks late, {} of them excused. {held} of {judged} measured guards held, judged over {} of {} s.",
            self.run.name,
            self.verdict.to_string().to_uppercase(),
            self.ticks.late,
            self.ticks.total,
            self.ticks.late_excused,
            self.guards_judged_s,
            figure(self.run.duration_s - self.run.warmup_s)
        )?;
        if self.players.joined < self.players.wanted as usize {
            writeln!(f, "  Only {} of {} players were let in.", self.players.joined, self.players.wanted)?;
        }
        self.coverage().iter().try_for_each(|coverage| writeln!(f, "  {coverage}"))?;
        self.reasons.iter().try_for_each(|reason| writeln!(f, "  {reason}"))?;
        self.guards
            .iter()
            .filter(|guard| guard.excused)
            .try_for_each(|guard| writeln!(f, "  excused: {guard}"))
    }
}

/// Writes nothing if there are no rows.
fn table(f: &mut Formatter<'_>, headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> fmt::Result {
    fn line(cells: &[impl Display]) -> String {
        format!(
            "{:<26}{}\n",
            cells[0],
            String::from_iter(cells[1..].iter().map(|cell| format!("{cell:>12}")))
        )
    }
    match String::from_iter(rows.map(|row| line(&row))) {
        rows if rows.is_empty() => Ok(()),
        rows => write!(f, "\n{}{rows}", line(headings)),
    }
}

impl Spread {
    pub(super) fn figures(self) -> [String; 4] {
        [self.p50, self.p99, self.p999, self.max].map(figure)
    }

    pub(super) fn in_words(self) -> String {
        let [p50, p99, _, max] = self.figures();
        format!("{p50} ms (p99 {p99}, at most {max})")
    }
}

impl super::Fault {
    pub(super) fn whom(&self) -> String {
        let victims = match self.victims.len() {
            0..=6 => self.victims.join(" "),
            many => format!("{many} processes"),
        };
        if self.majority_lost { victims + "; counted from the majority's return" } else { victims }
    }
}

impl Display for SlowTick {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let SlowTick { tick, at_s, lag_ms, stage, .. } = self;
        let stages = self.stages_ms.map(|ms| figure(ms.map(f64::round))).join(" / ");
        let process = self.process.as_deref().unwrap_or("nobody");
        write!(
            f,
            "{lag_ms:>7.1}  tick {tick} at {at_s:.1} s  ({stages})  waited to be {} by {process}",
            stage.name()
        )?;
        if let Some((ms, gate)) = self.sent_ms.zip(self.sent_by.as_ref()) {
            write!(f, "; last sent at {ms:.0} by {gate}")?;
        }
        if let Some(ms) = self.arrived_ms.filter(|ms| self.sent_ms > Some(ms + 20.0)) {
            write!(f, " (all had arrived by {ms:.0}, and a bot was slow to read)")?;
        }
        if self.skipped > 0 {
            write!(f, "; never sent to {} players", self.skipped)?;
        }
        self.hindered.iter().try_for_each(|replica| write!(f, "\n             {replica}"))
    }
}

impl Display for Hindered {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Hindered { process, stall_ms, sync_ms, round_trip_ms, .. } = self;
        let lead = if self.took_the_lead { "; took the lead" } else { "" };
        write!(f, "{process}: stall {stall_ms:.0}, sync {sync_ms:.0}, round trip {round_trip_ms:.0} ms{lead}")
    }
}

impl Display for Wave {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Wave { at_s, players, .. } = self;
        let cause = if self.scripted { "came back on cue" } else { "lost their gate" };
        write!(
            f,
            "{players} {cause} at {at_s:.1} s, and played again after {}",
            self.playing_again_ms.in_words()
        )
    }
}

impl Display for Guard {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let with_unit = |value: Option<f64>| match (value, self.unit) {
            (None, _) => "not judged".to_owned(),
            (_, "" | "%") => figure(value) + self.unit,
            (_, unit) => format!("{} {unit}", figure(value)),
        };
        write!(f, "{}: {} ({})", self.name, with_unit(self.judged), self.limit)?;
        if self.figure != self.judged {
            write!(f, ", and {} with nothing excused", with_unit(self.figure))?;
        }
        let worst =
            self.worst_seconds.iter().map(|&(second, it)| format!("{second} s ({})", figure(Some(it))));
        if !self.worst_seconds.is_empty() {
            write!(f, "; worst at {}", Vec::from_iter(worst).join(", "))?;
        }
        self.short_of_time.iter().try_for_each(|it| write!(f, "; {it}"))
    }
}

impl Display for ShortOfTime {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let server = self.server.as_ref().filter(|_| matches!(self.who, Side::Servers | Side::Both));
        let server = server.map(|it| format!("{} ({}) lost {:.0}%", it.process, it.thread, 100.0 * it.share));
        let bots = self.bots_ms.filter(|_| matches!(self.who, Side::Bots | Side::Both));
        match Vec::from_iter(server.into_iter().chain(bots.map(|ms| format!("the bots waited {ms:.0} ms")))) {
            sides if sides.is_empty() => f.write_str("nobody was short of time"),
            sides => write!(f, "short of time: {}", sides.join(", and ")),
        }
    }
}

impl Display for Limit {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Limit::AtMost(most) => write!(f, "at most {}", figure(most)),
            Limit::AtLeast(least) => write!(f, "at least {least}"),
        }
    }
}
