//! A gate that only a follower which lags can hear.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::protocol::message::Submit;
use quayside_wire::Answer;
use quayside_world::InputNumber;

use super::old_disks::show;
use super::rig::{BYSTANDER, Fate};
use super::{ms, seconds};

/// Each way, on the laggard's line.
const DELAY: Duration = Duration::from_millis(28);

/// The gate sends an input every 50 ms, from the first second on and for so long. Each is sent only once.
fn assert_is_served_with_no_change_of_leader(span: Duration) {
    let (mut rig, [_, _, laggard]) = show::<3>();
    rig.censor(move |from, to, _| if from == laggard || to == laggard { Fate::Held } else { Fate::Sent });
    rig.witness.chatter = 0.0;
    let (began, body) = (rig.now + seconds(1), rig.witness.admitted(0).body);
    let (mut line, mut sent) = (VecDeque::new(), Vec::new());
    while rig.now < began + seconds(9) {
        line.push_back((rig.now + DELAY, rig.take_held()));
        line.pop_front_if(|(due, _)| *due <= rig.now).into_iter().for_each(|(_, words)| rig.arrive(words));
        if (began + ms(50) * sent.len() as u32..began + span).contains(&rig.now) {
            let number = InputNumber(10_000 + sent.len() as u32);
            let input = rig.witness.make(body, number, rig.witness.cluster_state().schedule.tick_at(rig.now));
            rig.arrive(vec![(BYSTANDER, laggard, Submit { inputs: vec![input] }.into())]);
            sent.push((rig.now, number));
        }
        rig.run_for(ms(1));
    }
    assert_eq!(rig.elections.iter().find(|&&(at, _)| at > began), None);
    for (made, number) in sent {
        let answer = rig.witness.sendings[&(body, number)].answer;
        assert!(
            matches!(answer, Some((at, Answer::Accepted(_))) if at < made + ms(300)),
            "{number:?}: {answer:?}"
        );
    }
}

#[test]
fn a_gate_that_only_a_laggard_hears_for_a_moment_moves_no_lead() {
    assert_is_served_with_no_change_of_leader(ms(800));
}

#[test]
fn a_gate_that_only_a_laggard_hears_for_good_has_every_input_accepted_through_it() {
    assert_is_served_with_no_change_of_leader(seconds(8));
}
