//! The report's figures in words, for the terminal and the page alike.

use super::{Cluster, Doors, Inputs, Islands, Players, Report, Restart, Spread, Stage, Ticks, Witnesses};
use crate::manifest::{Network, Probes};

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
            ("to the last gate, ms", self.last_gate_ms),
            ("to the last player, ms", self.last_player_ms),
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
        let crowd = self
            .whole_crowd
            .iter()
            .flat_map(|it| [("whole crowd's age, ms", it.age_ms), ("· error, cm", it.error_cm)]);
        finality
            .chain(stages)
            .chain(others.into_iter().chain(crowd).map(|(name, spread)| (name.to_owned(), spread)))
            .collect()
    }

    /// The counts, each as a heading and a sentence.
    pub(super) fn facts(&self) -> Vec<(&'static str, String)> {
        let late_past_aim = self.ticks.late_past_aim;
        let mut facts = vec![
            ("players", self.players_in_words()),
            ("joins", joins(&self.doors)),
            ("cluster", cluster(&self.cluster)),
            ("inputs", inputs(&self.inputs)),
            ("ticks", ticks(&self.ticks)),
            ("islands", islands(&self.islands)),
            ("placing", placing(&self.islands)),
            ("replay", self.replay_in_words()),
        ];
        facts.extend(self.witnesses.map(|it| ("afar", witnesses(it))));
        facts.extend(self.cluster.network_per_s.map(|it| ("network", network(it))));
        facts.extend(self.cluster.probes.map(|it| ("probes", probes(it))));
        facts.extend(self.doors.returns.iter().map(|wave| ("returns", wave.to_string())));
        facts.extend(self.schedule_restarts.iter().map(|it| ("schedule", restart(it))));
        for [from, to] in &self.overloaded_s {
            facts.push(("overload", format!("declared from {from:.1} to {to:.1} s")));
        }
        if late_past_aim > 0 {
            facts.push((
                "aim",
                format!("{late_past_aim} ticks were still late 2 s after a majority was back"),
            ));
        }
        let unmet = Vec::from_iter(
            (1..=11).filter(|&it| !self.exercised.has(it)).map(|promise| format!("P{promise}")),
        );
        facts
            .extend((!unmet.is_empty()).then(|| ("untried", format!("not exercised: {}", unmet.join(", ")))));
        facts.extend(self.notes.iter().map(|note| ("note", note.clone())));
        facts
    }

    fn players_in_words(&self) -> String {
        let Players { wanted, joined, refused, connections, .. } = self.players;
        let transport = &self.run.transport;
        let each = match self.run.players_per_connection {
            1 => "1".to_owned(),
            most => format!("up to {most}"),
        };
        format!(
            "{joined} of {wanted} joined, {refused} refused; {connections} {transport} connections, {each} to each"
        )
    }

    fn replay_in_words(&self) -> String {
        let (ticks, mismatches) = (self.replay.ticks, self.replay.mismatches);
        let (speed, bytes) = (figure(self.replay.times_real_time), figure(self.archive_bytes_per_input));
        format!(
            "{ticks} ticks, {mismatches} mismatches, {speed} times real time; {bytes} archived bytes an input"
        )
    }
}

fn ticks(
    Ticks { total, late, late_outside_faults, late_at_a_player, late_at_last_gate, .. }: &Ticks,
) -> String {
    format!(
        "{total} in all, {late} late ({late_outside_faults} outside faults, {late_at_a_player} at a player); \
         {late_at_last_gate} late as timed to the last gate"
    )
}

fn witnesses(
    Witnesses { players, in_window_accepted_share, ack_extra_ms, final_age_ms, .. }: Witnesses,
) -> String {
    let (accepted, ack, age) =
        (percent(in_window_accepted_share), ack_extra_ms.in_words(), final_age_ms.in_words());
    format!("{players} witnesses: {accepted} accepted, acknowledged after {ack}, final state after {age}")
}

fn network(
    Network { packets, bytes, tcp_segments_resent: resent, udp_datagrams_dropped: dropped }: Network,
) -> String {
    let [megabytes, packets, resent, dropped] = [bytes / 1e6, packets, resent, dropped].map(figure);
    format!(
        "{megabytes} MB and {packets} packets a second; {resent} TCP segments resent, {dropped} datagrams dropped"
    )
}

fn probes(Probes { sent, lost, stalled, worst_stall_ms, clocks_apart_ms }: Probes) -> String {
    format!(
        "{sent} between machines, {lost} lost, {stalled} held up for over 50 ms (at worst {worst_stall_ms:.0}); \
         clocks within {clocks_apart_ms:.1} ms"
    )
}

fn joins(Doors { joins_answered: all, most_answered_in_a_second: most, answer_ms, .. }: &Doors) -> String {
    format!("{all} answered, {most} of them in the busiest second, after {}", answer_ms.in_words())
}

fn cluster(cluster: &Cluster) -> String {
    let Cluster { sim_nodes: all, sim_nodes_owning_bodies: owners, machines, .. } = cluster;
    let [server, bots] = [cluster.server_cores, cluster.bot_cores].map(figure);
    format!(
        "{owners} of {all} sim nodes owned bodies, on {machines} machines; {server} server cores, {bots} for bots"
    )
}

fn inputs(inputs: &Inputs) -> String {
    let Inputs { sent, acknowledged, refused, unanswered, .. } = inputs;
    let accepted = percent(inputs.in_window_accepted_share);
    format!(
        "{sent} sent, {acknowledged} acknowledged, {refused} refused, {unanswered} unanswered; \
         {accepted} of those in the window accepted"
    )
}

fn islands(islands: &Islands) -> String {
    let [largest, pieces] = [islands.largest, islands.most_pieces].map(|it| figure(it.map(|it| it as f64)));
    let [merges, splits] = [islands.merges_per_s, islands.splits_per_s].map(figure);
    format!("largest {largest}, in up to {pieces} pieces; {merges} merges and {splits} splits a second")
}

fn placing(islands: &Islands) -> String {
    let [whole, by_heir] = [islands.whole_share, islands.whole_share_by_heir].map(percent);
    let [counted, handoffs] = [islands.whole_share_of.map(f64::round), islands.handoffs_per_s].map(figure);
    format!(
        "{handoffs} bodies handed off a second; of {counted} in lasting islands, {whole} were with their island \
         ({by_heir} by heir)"
    )
}

fn restart(Restart { tick, at_s, skipped_ms }: &Restart) -> String {
    format!("restarted at tick {tick} ({at_s:.1} s), {skipped_ms:.0} ms later")
}

pub(super) fn percent(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| figure(100.0 * share) + "%")
}
