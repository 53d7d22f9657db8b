//! How quickly the doors worked: for those who came, and for those who came back. Nothing here is judged.

use std::time::Duration;

use quayside_wire::Time;

use super::{Evidence, millis};
use crate::record::Outage;
use crate::report::{Doors, Wave};

/// Outages that begin further apart than this have different causes.
const BETWEEN_WAVES: Duration = Duration::from_secs(1);
const SECOND: Duration = Duration::from_secs(1);

pub fn figures(evidence: &Evidence) -> Doors {
    let record = &evidence.record;
    let let_in = record.lives.iter().map(|life| (life.player, life.asked, life.admitted));
    let all =
        Vec::from_iter(let_in.chain(record.refused_joins.iter().map(|it| (it.player, it.asked, it.at))));
    let connected = all.iter().filter(|(player, ..)| !record.is_fed(*player));

    let mut outages = Vec::from_iter(&record.outages);
    outages.sort_by_key(|outage| (outage.scripted, outage.from));
    let together = |a: &&Outage, b: &&Outage| a.scripted == b.scripted && b.from < a.from + BETWEEN_WAVES;
    let mut returns = Vec::from_iter(outages.chunk_by(together).map(|outages| wave(evidence, outages)));
    returns.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Doors {
        joins_answered: all.len(),
        most_answered_in_a_second: most_in_a_second(all.iter().map(|&(.., answered)| answered).collect()),
        answer_ms: connected.map(|&(_, asked, answered)| millis(asked, answered)).collect(),
        returns,
    }
}

fn wave(evidence: &Evidence, outages: &[&Outage]) -> Wave {
    let ends = |outage: &Outage| outage.playing_again.unwrap_or(evidence.manifest.end);
    Wave {
        at_s: evidence.seconds(outages[0].from),
        scripted: outages[0].scripted,
        players: outages.len(),
        playing_again_ms: outages.iter().map(|outage| millis(outage.from, ends(outage))).collect(),
    }
}

fn most_in_a_second(mut times: Vec<Time>) -> usize {
    times.sort();
    let from = |first: usize| times[first..].partition_point(|&time| time < times[first] + SECOND);
    (0..times.len()).map(from).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_second_may_begin_anywhere() {
        let times = [2_100, 0, 900, 1_100, 1_899, 1_900].map(|ms| Time(ms * 1000));
        assert_eq!(most_in_a_second(times.to_vec()), 3);
    }
}
