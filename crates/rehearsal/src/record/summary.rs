//! A record in a few lines, for whoever runs bots by hand.

use std::time::Duration;

use quayside_world::TICKS_PER_SECOND;

use super::{Record, Samples};

impl Record {
    /// How things stood three seconds ago, which is the latest that every thread has reported.
    pub fn headline(&self, elapsed: Duration) -> String {
        let index = (elapsed.as_secs() as usize).saturating_sub(3);
        let second = self.seconds.get(index).cloned().unwrap_or_default();
        let [ack, provisional, fin, behind] = [
            &second.ack_extra_ms,
            &second.provisional_age_ms,
            &second.final_age_ms,
            &second.behind_script_ms,
        ]
        .map(|samples| figure(samples.quantile(0.99)));
        format!(
            "{index} s: {} playing, {} inputs; p99 ms: acknowledgement {ack}, provisional {provisional}, \
             final {fin}; bots {behind} ms behind, on {:.1} cores",
            second.player_ticks / TICKS_PER_SECOND,
            second.all_inputs().sent,
            second.bot_cpu_micros as f64 / 1e6,
        )
    }

    /// Latencies start after `warmup`. Times of faults are not left out.
    pub fn summary(&self, warmup: Duration) -> String {
        let (all, warm) =
            (self.total_with_fed(|_, _| true), self.total_with_fed(|from, _| from >= self.start + warmup));
        let (lives, refused, outages) = (self.lives.len(), self.refused_joins.len(), self.outages.len());
        let (ticks, provisional, fin) = (warm.player_ticks, warm.own_provisional, warm.own_final);
        let mut lines = vec![
            format!("{lives} joins, {refused} refused, {outages} outages, {} connections", self.connections),
            format!("{:?}", all.all_inputs()),
            format!(
                "in {ticks} ticks of players, {provisional} provisional and {fin} final views of themselves"
            ),
            spread("acknowledgement, ms", &warm.ack_extra_ms),
            spread("input shows, ms", &warm.input_shows_ms),
            spread("provisional age, ms", &warm.provisional_age_ms),
            spread("final age, ms", &warm.final_age_ms),
            spread("correction, cm", &warm.correction_cm),
            spread("kbit/s", &warm.kbit),
            spread("between grids, ms", &warm.grid_gap_ms),
            spread("bots behind, ms", &all.behind_script_ms),
            spread("read delay, ms", &warm.read_delay_ms),
        ];
        lines.extend(self.breaches.counts.iter().map(|(kind, count)| {
            let example = self.breaches.examples.iter().find(|breach| breach.kind == *kind);
            let detail = example.map_or("", |breach| &breach.detail);
            format!("P{} is broken {count} times: {kind:?}: {detail}", kind.promise())
        }));
        let flaws = self.fell_behind().into_iter().chain(self.census.differences());
        lines.extend(flaws.map(|why| format!("the run is void: {why}")));
        lines.join("\n")
    }
}

fn spread(name: &str, samples: &Samples) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| figure(samples.quantile(share)));
    format!("{name:<20} p50 {p50:>7}  p99 {p99:>7}  max {max:>7}")
}

fn figure(value: Option<f64>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| format!("{value:.1}"))
}
