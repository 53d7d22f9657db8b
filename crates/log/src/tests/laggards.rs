//! Who leads when only a follower that lags hears some gate.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::protocol::message::Heard;

use super::old_disks::show;
use super::rig::{BYSTANDER, Fate};
use super::{SHARD, ms, seconds};

/// Each way, on the laggard's line.
const DELAY: Duration = Duration::from_millis(28);

/// The gate calls from the first second on, for so long. Gives when the lead moved, and whether the laggard has it after 8 s.
fn after_calls_for(span: Duration) -> (Vec<Duration>, bool) {
    let (mut rig, [_, _, laggard]) = show::<3>();
    rig.censor(move |from, to, _| if from == laggard || to == laggard { Fate::Held } else { Fate::Sent });
    let (began, mut line) = (rig.now + seconds(1), VecDeque::new());
    while rig.now < began + seconds(8) {
        line.push_back((rig.now + DELAY, rig.take_held()));
        line.pop_front_if(|(due, _)| *due <= rig.now).into_iter().for_each(|(_, words)| rig.arrive(words));
        if (began..began + span).contains(&rig.now) {
            rig.arrive(vec![(BYSTANDER, laggard, Heard::default().into())]);
        }
        rig.run_for(ms(1));
    }
    let moves = rig.elections.iter().filter(|&&(at, _)| at > began).map(|&(at, _)| at.since(began));
    (moves.collect(), rig.leader(SHARD) == Some(laggard))
}

#[test]
fn a_gate_that_only_a_laggard_hears_for_a_moment_moves_no_lead() {
    assert_eq!(after_calls_for(ms(800)), (Vec::new(), false));
}

/// The other follower takes over from it once, and finds that it is cut off too.
#[test]
fn a_laggard_that_alone_hears_a_gate_gets_the_lead_within_two_seconds_and_soon_keeps_it() {
    let (moves, leads) = after_calls_for(seconds(8));
    assert!(leads && moves[0] < seconds(2) && moves.iter().all(|&at| at < seconds(4)), "{moves:?}");
}
