//! Shows with performers, cues and names. Every other promise is checked in them too.

use std::time::Duration;

use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Received, Script, Summary, Victim, play};

fn concerts(seeds: u64, script: impl Fn(u64) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| {
        play(&Script { concert: true, ..script(seed) }).unwrap_or_else(|it| panic!("seed {seed}: {it}"))
    };
    (0..seeds).into_par_iter().map(show).collect()
}

#[test]
fn under_any_faults_every_cue_is_logged_once_and_heard_once_by_all() {
    let shows = concerts(30, Script::from_seed);
    let total = |count: fn(&Summary) -> u64| shows.iter().map(count).sum::<u64>();
    assert!(
        total(|it| it.cues) > 150 && total(|it| it.cues_heard) > 3000 && total(|it| it.cues_refused) > 100
    );
    assert!(total(|it| it.set_list_ticks) > 1500);
    assert!(total(|it| it.people_told) > 2000 && total(|it| it.faults) > 60 && total(|it| it.leaves) > 30);
}

#[test]
fn no_cue_is_late_and_the_band_stays_in_view_when_a_gate_or_the_logs_leader_fails() {
    let faults = [(Harm::Kill, Victim::Gate), (Harm::Pause, Victim::Gate), (Harm::Kill, Victim::Leader)];
    for (harm, victim) in faults {
        let shows = concerts(4, |seed| Script {
            profile: FaultProfile::SingleFaults,
            steady: true,
            faults: vec![Fault::plain(Duration::from_secs(6), harm, victim, Duration::from_secs(3))],
            ..Script::with_profile(FaultProfile::Calm, seed)
        });
        for show in shows {
            assert!(show.faults == 1 && show.cues_heard > 30, "the danger did not arise");
            assert_eq!(show.cues_late, 0, "{harm:?} {victim:?}");
            let Received { longest_without_performers: gap, most_bits_in_a_second: bits, .. } = show.received;
            assert!(
                bits <= 300_000 && (victim != Victim::Gate || gap < Duration::from_millis(200)),
                "{gap:?}, {bits}"
            );
        }
    }
}
