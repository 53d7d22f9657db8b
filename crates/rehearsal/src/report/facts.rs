//! The report's figures in words, for the terminal and the page alike.

use std::collections::BTreeMap;

use super::{
    BotMeans, Cluster, Covers, Doors, Fault, Fed, Inputs, Islands, Players, Report, Restart, Run, Side,
    Spread, Stage, Ticks, Witnesses,
};
use crate::manifest::{Host, Network, Pinned, Probes};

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
            ("bots' read delay, ms", self.bots_read_delay_ms),
        ];
        let finality = [("finality of all ticks, ms".to_owned(), self.finality_ms)].into_iter();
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
        facts.extend(self.lateness_in_words().map(|it| ("late", it)));
        facts.extend(self.fed.iter().flat_map(|fed| self.fed_in_words(fed)).map(|it| ("fed", it)));
        facts.extend(self.bill.map(|it| ("bill", it.in_words(!self.overloaded_s.is_empty()))));
        facts.extend(conditions(&self.run).map(|it| ("emulated", it)));
        facts.extend(self.weather_in_words().map(|it| ("weather", it)));
        facts.push(match self.cluster.gates_with_xdp {
            0 => ("gates", "use sockets".to_owned()),
            count => ("gates", format!("{count} use XDP")),
        });
        facts.extend(self.cluster.pinned.as_ref().map(|it| ("pinned", pinned(it))));
        facts.extend(stolen(&self.cluster.hosts).map(|it| ("stolen", it)));
        facts.extend(
            self.census.iter().flat_map(|it| [("bots", bots(it.lean)), ("control", bots(it.control))]),
        );
        facts.extend(self.witnesses.map(|it| ("afar", witnesses(it))));
        facts.extend(self.cluster.network_per_s.map(|it| ("network", network(it))));
        facts.extend(self.cluster.probes.map(|it| ("probes", probes(it))));
        if let super::Queue { waited: waited @ 1.., admitted, out_of_turn, .. } = self.queue {
            facts.push((
                "queue",
                format!("{waited} waited, and {admitted} of them got in; {out_of_turn} got in out of turn"),
            ));
        }
        facts.extend(self.doors.returns.iter().map(|wave| ("returns", wave.to_string())));
        facts.extend(self.schedule_restarts.iter().map(|it| ("schedule", restart(it))));
        facts.extend(self.stops.iter().map(|it| ("stop", stop(it))));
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

    fn lateness_in_words(&self) -> Option<String> {
        let ticks = || self.late_ticks.iter().map(|tick| &tick.short_of_time);
        let sides = [Side::Servers, Side::Bots, Side::Both, Side::Neither];
        let [servers, bots, both, neither] = sides.map(|side| ticks().filter(|it| it.who == side).count());
        let mut processes = BTreeMap::<_, usize>::new();
        let short = ticks().filter(|it| matches!(it.who, Side::Servers | Side::Both));
        short.flat_map(|it| &it.server).for_each(|it| *processes.entry(&it.process).or_default() += 1);
        let most = processes.into_iter().max_by_key(|&(_, count)| count);
        let most =
            most.map(|(process, count)| format!("; most often {process}, in {count}")).unwrap_or_default();
        (!self.late_ticks.is_empty()).then(|| {
            format!("short of time were a server's machine in {servers} ticks, the bots' in {bots}, both in {both} and neither in {neither}{most}")
        })
    }

    fn fed_in_words(&self, fed: &Fed) -> [String; 2] {
        let [cores, estimate] =
            [fed.feeder_cores, fed.estimated_players_per_server_core.map(f64::round)].map(figure);
        [
            format!(
                "{} players, through feeders on {cores} of the bots' cores: {} accepted, acknowledged after {}, steered by state {} old",
                self.players.fed,
                percent(fed.in_window_accepted_share),
                fed.ack_extra_ms.in_words(),
                fed.provisional_age_ms.in_words()
            ),
            format!(
                "with gates for them too, there would be at most about {estimate} players for a server core, by arithmetic"
            ),
        ]
    }

    /// What the verdict does not show, if some players were fed.
    pub(super) fn coverage(&self) -> Option<String> {
        let Players { wanted, fed, .. } = self.players;
        let guards =
            self.guards.iter().filter(|it| it.verdict.is_some() && it.covers == Covers::Connected).count();
        (fed > 0).then(|| {
            format!(
                "Only {} of {wanted} players were connected. Late ticks, all delays and {guards} of the guards cover only them, and only their gates.",
                u64::from(wanted).saturating_sub(fed)
            )
        })
    }

    /// Weather may strike hundreds of times, so it is only counted.
    pub(super) fn failures(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(|fault| !fault.weather)
    }

    fn weather_in_words(&self) -> Option<String> {
        let mut counts = BTreeMap::<_, usize>::new();
        for fault in self.faults.iter().filter(|fault| fault.weather && !fault.victims.is_empty()) {
            *counts.entry((fault.harm, fault.target)).or_default() += 1;
        }
        let kinds = counts.iter().map(|((harm, target), count)| format!("{count} × {harm} of {target}"));
        (!counts.is_empty()).then(|| Vec::from_iter(kinds).join(", ") + "; it excuses nothing")
    }

    fn replay_in_words(&self) -> String {
        let (ticks, mismatches) = (self.replay.ticks, self.replay.mismatches);
        let (speed, bytes) = (figure(self.replay.times_real_time), figure(self.archive_bytes_per_input));
        format!(
            "{ticks} ticks, {mismatches} mismatches, {speed} times real time; {bytes} archived bytes an input"
        )
    }
}

fn ticks(ticks: &Ticks) -> String {
    let Ticks { total, late, late_outside_faults, late_at_a_player, late_at_last_gate, .. } = ticks;
    format!(
        "{total} in all, {late} late ({late_outside_faults} outside faults, {late_at_a_player} at a player); \
         {} late by the kernel's receive stamp, {late_at_last_gate} as timed to the last gate",
        ticks.late_by_receive_stamp
    )
}

fn conditions(&Run { between_machines_ms: delay, sync_ms: [least, most], .. }: &Run) -> Option<String> {
    let delay = (delay > 0.0).then(|| format!("{delay} ms each way between machines"));
    let sync = (most > 0.0).then(|| format!("syncs of {least} to {most} ms"));
    delay.into_iter().chain(sync).reduce(|delay, sync| format!("{delay}, and {sync}"))
}

fn pinned(Pinned { servers, bots }: &Pinned) -> String {
    format!("servers on the cores {servers}, and bots on {bots}")
}

impl Host {
    pub(super) fn name(&self) -> String {
        self.machine.map_or("this computer".to_owned(), |machine| format!("machine {machine}"))
    }
}

/// The few that lost the most. The page lists them all.
fn stolen(hosts: &[Host]) -> Option<String> {
    const NAMED: usize = 3;
    let mut hosts = hosts.to_vec();
    hosts.sort_by(|a, b| b.stolen_share.total_cmp(&a.stolen_share));
    let median = percent(Some(hosts.get(hosts.len() / 2)?.stolen_share));
    let named = hosts.iter().take(NAMED).map(|host| {
        let [all, worst, idle] =
            [host.stolen_share, host.worst_second_stolen_share, host.idle_share].map(Some).map(percent);
        format!("{all} of the time of {} ({worst} in its worst second; {idle} idle)", host.name())
    });
    let rest = (hosts.len() > NAMED).then(|| format!("{median} at the median of {}", hosts.len()));
    Some(Vec::from_iter(named.chain(rest)).join(", "))
}

fn bots(means: BotMeans) -> String {
    let [sent, received] = [means.packets_sent_per_s, means.packets_received_per_s].map(figure);
    let [ack, provisional, fin] =
        [means.ack_extra_ms, means.provisional_age_ms, means.final_age_ms].map(figure);
    format!(
        "each of {} sends {sent} packets a second and gets {received}; acknowledged after {ack} ms, \
         provisional state after {provisional}, final after {fin}",
        means.players
    )
}

fn witnesses(
    Witnesses { players, late_ticks, in_window_accepted_share, ack_extra_ms, final_age_ms, .. }: Witnesses,
) -> String {
    let (accepted, ack, age) =
        (percent(in_window_accepted_share), ack_extra_ms.in_words(), final_age_ms.in_words());
    format!(
        "{players} witnesses: {late_ticks} ticks late, {accepted} accepted, acknowledged after {ack}, final state after {age}"
    )
}

fn network(
    Network { packets, bytes, tcp_segments_resent: resent, udp_datagrams_dropped: dropped }: Network,
) -> String {
    let [megabytes, packets, resent, dropped] = [bytes / 1e6, packets, resent, dropped].map(figure);
    format!(
        "{megabytes} MB and {packets} packets a second; {resent} TCP segments resent, {dropped} datagrams dropped"
    )
}

fn probes(Probes { sent, lost, stalled, worst_stall_ms, clocks_apart_ms, .. }: Probes) -> String {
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
    let (fit, too_large) = (figure(islands.least_fit.map(|it| it as f64)), percent(islands.too_large_share));
    format!(
        "{handoffs} bodies handed off a second; of {counted} in lasting islands, {whole} were with their island \
         ({by_heir} by heir); at least {fit} fitted a node, and {too_large} of all were in islands that did not"
    )
}

fn stop(
    super::Stop { at_s, what, given_up, stood_still_ms, playing_again_ms: back }: &super::Stop,
) -> String {
    let back = back.p50.zip(back.max).map(|(half, all)| {
        format!("; half of the players were back after {half:.0} ms, and all after {all:.0}")
    });
    let given_up = given_up.as_ref().map(|why| format!("; {why}")).unwrap_or_default();
    format!(
        "asked for by the operator at {at_s:.1} s ({what}): ticks stood still for {stood_still_ms:.0} ms{}{given_up}",
        back.unwrap_or_default()
    )
}

fn restart(Restart { tick, at_s, skipped_ms }: &Restart) -> String {
    format!("restarted at tick {tick} ({at_s:.1} s), {skipped_ms:.0} ms later")
}

pub(super) fn percent(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| figure(100.0 * share) + "%")
}
