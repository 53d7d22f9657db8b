//! The report in a few dozen lines of text.

use std::fmt::{self, Display, Formatter};

use super::{Guard, Hindered, Limit, Report, SlowTick, Spread, Stage, Wave};

/// A figure to a sensible number of digits, or a dash.
pub(super) fn figure(value: impl Into<Option<f64>>) -> String {
    let Some(value) = value.into() else { return "-".into() };
    let digits = match value.abs() {
        _ if value.fract() == 0.0 => 0,
        // A share just under 100% must not round up to its limit.
        99.0..100.0 => return format!("{:.3}", (value * 1000.0).floor() / 1000.0),
        1000.0.. => 0,
        10.0.. => 1,
        _ => 2,
    };
    format!("{value:.digits$}")
}

impl Report {
    /// Each spread, with its name.
    pub(super) fn spreads(&self) -> Vec<(String, Spread)> {
        let stage = |stage: Stage| (format!("· {}, ms", stage.name()), self.stages_ms[&stage]);
        let others = [
            ("acknowledgement, ms", self.ack_extra_ms),
            ("provisional age, ms", self.provisional_age_ms),
            ("final age, ms", self.final_age_ms),
            ("input shows, ms", self.input_shows_ms),
            ("playing again, ms", self.playing_again_ms),
            ("traffic, kbit/s", self.kbit_per_player),
            ("correction, cm", self.correction_cm),
            ("overlap, cm", self.overlap_cm),
            ("late inputs a tick", self.rollback.late_inputs_per_tick),
            ("· six or more ticks late", self.rollback.six_ticks_late_per_tick),
            ("rollback depth, ticks", self.rollback.depth_ticks),
        ];
        let finality = [("finality, ms".to_owned(), self.finality_ms)].into_iter();
        let stages = [Stage::Sealed, Stage::Stepped, Stage::Announced].map(stage);
        finality.chain(stages).chain(others.map(|(name, spread)| (name.to_owned(), spread))).collect()
    }

    /// The counts, each as a heading and a sentence.
    pub(super) fn facts(&self) -> Vec<(&'static str, String)> {
        let Report { run, players, doors, cluster, inputs, ticks, islands, replay, .. } = self;
        let count = |count: Option<usize>| figure(count.map(|count| count as f64));
        let percent = |share: Option<f64>| figure(share.map(|share| share * 100.0));
        let mut facts = vec![
            (
                "players",
                format!(
                    "{} of {} joined, {} refused; {} {} connections, {} to each",
                    players.joined,
                    players.wanted,
                    players.refused,
                    players.connections,
                    run.transport,
                    run.players_per_connection
                ),
            ),
            (
                "joins",
                format!(
                    "{} answered, {} of them in the busiest second, after {}",
                    doors.joins_answered,
                    doors.most_answered_in_a_second,
                    doors.answer_ms.in_words()
                ),
            ),
            (
                "cluster",
                format!(
                    "{} of {} sim nodes owned bodies, on {} machines; {} server cores, {} for bots",
                    cluster.sim_nodes_owning_bodies,
                    cluster.sim_nodes,
                    cluster.machines,
                    figure(cluster.server_cores),
                    figure(cluster.bot_cores)
                ),
            ),
            (
                "inputs",
                format!(
                    "{} sent, {} acknowledged, {} refused, {} unanswered; {}% of those in the window accepted",
                    inputs.sent,
                    inputs.acknowledged,
                    inputs.refused,
                    inputs.unanswered,
                    percent(inputs.in_window_accepted_share)
                ),
            ),
            (
                "ticks",
                format!(
                    "{} in all, {} late, {} of them outside faults",
                    ticks.total, ticks.late, ticks.late_outside_faults
                ),
            ),
            (
                "islands",
                format!(
                    "largest {}, in up to {} pieces; {} merges, {} splits and {} bodies handed off a second; {}% of the {} bodies in lasting islands were with their island ({}% if newcomers count at once)",
                    count(islands.largest),
                    count(islands.most_pieces),
                    figure(islands.merges_per_s),
                    figure(islands.splits_per_s),
                    figure(islands.handoffs_per_s),
                    percent(islands.whole_share),
                    figure(islands.whole_share_of.map(f64::round)),
                    percent(islands.whole_share_by_heir)
                ),
            ),
            (
                "replay",
                format!(
                    "{} ticks, {} mismatches, {} times real time; {} archived bytes an input",
                    replay.ticks,
                    replay.mismatches,
                    figure(replay.times_real_time),
                    figure(self.archive_bytes_per_input)
                ),
            ),
        ];
        facts.extend(doors.returns.iter().map(|wave| ("returns", wave.to_string())));
        let restarts = self.schedule_restarts.iter();
        facts.extend(restarts.map(|it| {
            (
                "schedule",
                format!("restarted at tick {} ({:.1} s), {:.0} ms later", it.tick, it.at_s, it.skipped_ms),
            )
        }));
        facts.extend(
            self.overloaded_s
                .iter()
                .map(|[from, to]| ("overload", format!("declared from {from:.1} to {to:.1} s"))),
        );
        if ticks.late_past_aim > 0 {
            facts.push((
                "aim",
                format!("{} ticks were still late 2 s after a majority was back", ticks.late_past_aim),
            ));
        }
        facts.extend(self.notes.iter().map(|note| ("note", note.clone())));
        facts
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.facts().iter().try_for_each(|(heading, fact)| writeln!(f, "{heading:<9}{fact}"))?;
        writeln!(f, "\n{:<26}{:>9}{:>9}{:>9}{:>9}", "after warm-up", "p50", "p99", "p99.9", "max")?;
        for (name, spread) in self.spreads() {
            writeln!(f, "{name:<26}{}", spread.figures().map(|figure| format!("{figure:>9}")).concat())?;
        }
        writeln!(f, "\nworst ticks, in ms (sealed / stepped / announced / heard)")?;
        self.worst_ticks.iter().take(5).try_for_each(|tick| writeln!(f, "  {tick}"))?;
        if !self.faults.is_empty() {
            writeln!(f, "\nfaults, and their recovery in ms")?;
        }
        for fault in &self.faults {
            let (what, recovery) = (format!("{} {}", fault.harm, fault.target), figure(fault.recovery_ms));
            writeln!(f, "  {:>6.1} s  {what:<18}{recovery:>7}  {}", fault.at_s, fault.whom())?;
        }
        let held = self.guards.iter().filter(|guard| guard.verdict == Some(super::Verdict::Pass)).count();
        let judged = self.guards.iter().filter(|guard| guard.verdict.is_some()).count();
        writeln!(
            f,
            "\n{}: {}. {held} of {judged} measured guards held, judged over {} of {} s.",
            self.run.name,
            self.verdict.to_string().to_uppercase(),
            self.guards_judged_s,
            figure(self.run.duration_s - self.run.warmup_s)
        )?;
        self.reasons.iter().try_for_each(|reason| writeln!(f, "  {reason}"))?;
        self.guards
            .iter()
            .filter(|guard| guard.excused)
            .try_for_each(|guard| writeln!(f, "  excused: {guard}"))
    }
}

impl Spread {
    pub(super) fn figures(self) -> [String; 4] {
        [self.p50, self.p99, self.p999, self.max].map(figure)
    }

    fn in_words(self) -> String {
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
        Ok(())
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
