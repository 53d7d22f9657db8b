//! What the control group does for a gate or a director whose link with its leader is cut.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, Group};
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_cluster::protocol::message::{Hail, HailReply, SessionRequest};
use quayside_cluster::timeouts::{DETOUR_KEPT_FOR, HAIL_EVERY};
use quayside_cluster::{Address, Message};

use super::rig::{BYSTANDER, Fate, Rig};
use super::{ms, seconds};

const CUT_OFF: Hail = Hail { is_cut_off: true };

/// With what a gate would ask for its one player.
fn venue() -> (Rig, SessionRequest) {
    let mut rig = Rig::new(1, 1, 3, 9).with_players(1);
    rig.run_for(seconds(3));
    rig.witness.gate_is_up = false;
    rig.run_for(ms(100));
    let resumes = vec![rig.witness.admitted(0).session];
    (rig, SessionRequest { resumes, ..SessionRequest::default() })
}

impl Rig {
    /// Whether the gate gets its seat, if it says that to `way` alone and hears nobody else.
    fn seats_through(&mut self, way: Address, said: &[Message]) -> bool {
        let before = self.witness.seats_given;
        self.censor(move |from, to, _| if to == BYSTANDER && from != way { Fate::Lost } else { Fate::Sent });
        self.arrive(said.iter().map(|it| (BYSTANDER, way, it.clone())).collect());
        self.run_for(ms(100));
        self.witness.seats_given > before
    }
}

#[test]
fn a_gate_is_answered_through_either_follower_however_often_its_link_with_the_leader_is_cut() {
    let (mut rig, hello) = venue();
    let (elections, followers) = (rig.elections.len(), rig.followers(Group::Control));
    for &way in followers.iter().cycle().take(5) {
        assert!(rig.seats_through(way, &[CUT_OFF.into(), hello.clone().into()]));
        rig.run_for(DETOUR_KEPT_FOR);
        assert!(!rig.seats_through(way, &[hello.clone().into()]), "it was passed on unasked");
    }
    assert_eq!(rig.elections.len(), elections);
}

/// If the link were cut only towards the leader, one from the leader would end the detour.
#[test]
fn a_hail_that_is_passed_on_has_one_answer() {
    let (mut rig, _) = venue();
    rig.witness.overheard = Some(Vec::new());
    rig.arrive(vec![(BYSTANDER, rig.followers(Group::Control)[0], CUT_OFF.into())]);
    rig.run_for(ms(20));
    let answers = rig.witness.overheard.iter().flatten();
    assert_eq!(
        answers.filter(|it| matches!(it, Message::HailReply(HailReply { leader: Some(_) }))).count(),
        1
    );
}

/// It is twelve entries behind, and could not take over.
#[test]
fn a_call_is_answered_through_a_follower_that_lags_and_moves_no_lead() {
    const DELAY: Duration = Duration::from_millis(200);
    let (mut rig, _) = venue();
    let (laggard, director) = (rig.followers(Group::Control)[0], Address::Director(DirectorId(0)));
    rig.censor(move |from, to, _| if from == laggard || to == laggard { Fate::Held } else { Fate::Sent });
    let (elections, mut line) = (rig.elections.len(), VecDeque::new());
    for round in 0..30 {
        let call = (round == 15).then(|| Call::by_operator(1, Action::Doors { closed: true }).into());
        rig.arrive([CUT_OFF.into()].into_iter().chain(call).map(|it| (director, laggard, it)).collect());
        for _ in 0..HAIL_EVERY.as_millis() {
            line.push_back((rig.now + DELAY, rig.take_held()));
            line.pop_front_if(|(due, _)| *due <= rig.now)
                .into_iter()
                .for_each(|(_, words)| rig.arrive(words));
            rig.run_for(ms(1));
        }
    }
    assert!(rig.witness.calls_confirmed > 0 && rig.witness.cluster_state().closed);
    assert_eq!(rig.elections.len(), elections);
}
