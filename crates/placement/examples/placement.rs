//! Measures placement on hard crowds, without a cluster, and prints a table.
//!
//!     cargo run --release --example placement -- [SEED] [SHOW ...]

#[path = "../src/tests/shows.rs"]
mod shows;
#[path = "../src/tests/trial.rs"]
mod trial;

use std::time::Duration;

use quayside_world::scenes::quantile;
use shows::Show;
use trial::Trial;

const MEASURED_S: u64 = 36;
/// What a body takes of its owner's tick, and what each of its pairs adds, as measured on rented machines.
const PRICES: (Duration, Duration) = (Duration::from_nanos(1_500), Duration::from_nanos(300));

fn main() {
    let mut arguments = std::env::args().skip(1);
    let seed = arguments.next().map_or(1, |seed| seed.parse().expect("the seed is a whole number"));
    let names: Vec<String> = arguments.collect();
    let mut shows = shows::all();
    shows.retain(|show| names.is_empty() || names.iter().any(|name| name == show.name));
    println!(
        "| Crowd | Bodies | Whole, % | By heir, % | Counted | Merges/s | Handoffs/s | Most in a tick: joining, later | Lots | Heaviest lot p50, worst, ms | Halo | Plan, ms |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|---|");
    std::thread::scope(|scope| {
        let rows: Vec<_> = shows.iter().map(|show| scope.spawn(move || row(show, seed))).collect();
        rows.into_iter().for_each(|row| println!("{}", row.join().expect("the trial ends")));
    });
}

fn row(show: &Show, seed: u64) -> String {
    let (mut trial, mut cues) = (Trial::new(show.scene(seed), show.nodes), show.cues(seed));
    (trial.price, trial.pair_price) = PRICES;
    trial.workers = 3;
    let joining = trial.run(shows::JOINING_S + 2, &mut cues);
    // As `quayside check` has it.
    trial.least_fit = (trial.lots.len() / trial.lots.len().div_ceil(3_000).max(4)).max(1_500);
    let figures = trial.run(MEASURED_S, &mut cues);
    format!(
        "| {} | {} | {:.1} | {:.1} | {} | {:.0} | {:.0} | {}, {} | {} | {:.0}, {:.0} | {:.2} | {:.2} |",
        show.name,
        trial.lots.len(),
        figures.wholeness.by_contact.share().unwrap_or(f64::NAN) * 100.0,
        figures.wholeness.by_heir.share().unwrap_or(f64::NAN) * 100.0,
        figures.wholeness.by_contact.counted / figures.ticks,
        figures.per_second(figures.merges),
        figures.per_second(figures.handoffs as u64),
        joining.most_handoffs,
        figures.most_handoffs,
        figures.sizes.iter().map(|it| it.0).max().unwrap_or(0),
        quantile(figures.sizes.iter().map(|it| it.1.as_secs_f64() * 1e3), 0.5),
        quantile(figures.sizes.iter().map(|it| it.1.as_secs_f64() * 1e3), 1.0),
        figures.halos.iter().sum::<f64>() / figures.ticks as f64,
        quantile(figures.plan_times.iter().map(|time| time.as_secs_f64() * 1e3), 0.5),
    )
}
