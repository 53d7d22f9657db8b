//! Every input gets one stable answer (P2, P3).

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::message::{Submit, Submitted};
use quayside_wire::{Answer, PlayerId, Refusal};
use quayside_world::{BodyId, InputNumber};

use super::rig::Rig;
use super::witness::Player;
use super::{SHARD, ms, seconds};
use crate::MemoryDisk;

pub fn quiet_venue() -> (Rig, BodyId) {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let rig = rig.with_players(2);
    let body = rig.witness.admitted(0).body;
    (rig, body)
}

impl Rig {
    /// Sends an input that is stamped so many ticks from the present.
    pub fn ask(&mut self, body: BodyId, number: u32, lead: i64) -> Option<Answer> {
        let mut tick = self.witness.cluster_state().schedule.tick_at(self.now);
        tick.0 = tick.0.strict_add_signed(lead);
        self.witness.submit(body, InputNumber(number), tick);
        self.witness.sendings.get_mut(&(body, InputNumber(number))).unwrap().last_answer = None;
        self.run_for(ms(25));
        self.witness.sendings[&(body, InputNumber(number))].last_answer
    }
}

#[test]
fn an_answer_is_the_same_for_a_minute_on_any_leader_and_then_too_old_to_tell() {
    let (mut rig, body) = quiet_venue();
    let first =
        [(1, -8), (2, -11), (4, 500), (900, 0)].map(|(number, lead)| (number, rig.ask(body, number, lead)));
    let refused = |refusal| Some(Answer::Refused(refusal));
    assert!(matches!(first[0].1, Some(Answer::Accepted(_))));
    assert_eq!([first[1].1, first[2].1], [refused(Refusal::Late), refused(Refusal::Early)]);

    for _ in 0..6 {
        let leader = rig.leader(SHARD).unwrap();
        rig.swap_disk(leader, MemoryDisk::default());
        rig.start(leader);
        rig.run_for(ms(9900));
        first.iter().for_each(|&(number, answer)| assert_eq!(rig.ask(body, number, 0), answer));
    }
    rig.run_for(seconds(20));
    for _ in 0..3 {
        let leader = rig.leader(SHARD).unwrap();
        rig.swap_disk(leader, MemoryDisk::default());
        rig.start(leader);
        rig.run_for(seconds(2));
        assert_eq!([1, 2, 3, 4, 900].map(|number| rig.ask(body, number, 0)), [Some(Answer::TooOldToTell); 5]);
    }
    assert!(matches!(rig.ask(body, 901, 0), Some(Answer::Accepted(_))));
    rig.assert_all_ends_well();
}

#[test]
fn a_player_who_scatters_their_numbers_waits_alone_and_loses_no_answer() {
    let (mut rig, body) = quiet_venue();
    let tick = rig.witness.cluster_state().schedule.tick_at(rig.now);
    (1..=300).for_each(|number| rig.witness.submit(body, InputNumber(number * 14_000_000), tick));
    rig.run_for(seconds(1));
    assert_eq!(rig.witness.unanswered.len(), 300 - 256);

    let other = rig.witness.admitted(1).body;
    assert!(matches!(rig.ask(other, 1, 0), Some(Answer::Accepted(_))));
    rig.run_for(seconds(70));
    rig.assert_all_ends_well();
}

#[test]
fn a_body_leaves_only_after_its_last_accepted_input_and_has_none_accepted_later() {
    let (mut rig, body) = quiet_venue();
    let Some(Answer::Accepted(last)) = rig.ask(body, 1, 30) else { panic!("a second ahead is allowed") };
    rig.witness.players.insert(PlayerId(0), Player::Leaving(body));
    rig.run_for(ms(200));

    assert_eq!(rig.ask(body, 2, 0), Some(Answer::Refused(Refusal::Absent)));
    rig.addresses().into_iter().for_each(|address| rig.kill(address));
    rig.assert_all_ends_well();
    assert_eq!(rig.witness.history.left[&body], last.next());
    assert_eq!(rig.ask(body, 1, 0), Some(Answer::Accepted(last)));

    rig.run_for(seconds(75));
    assert_eq!([rig.ask(body, 1, 0), rig.ask(body, 3, 0)], [Some(Answer::TooOldToTell); 2]);
}

#[test]
fn a_late_input_is_refused_though_the_venue_waits_and_its_tick_is_not_sealed() {
    let (mut rig, body) = quiet_venue();
    // No answer leaves until some disk of the control group knows of it (bug 22).
    rig.layout.replicas_of(Group::Control).take(2).for_each(|replica| rig.kill(replica));
    let (number, tick) = (InputNumber(1), rig.witness.cluster_state().schedule.tick_at(rig.now) + 3);
    rig.run_for(ms(500));
    let late = Submitted { objection: Some(Refusal::Late), ..rig.witness.make(body, number, tick) };
    rig.witness.unanswered.clear();
    rig.witness.tell_all(Address::Gate(GateId(0)), SHARD, Submit { inputs: vec![late] }.into());
    rig.run_for(ms(200));
    assert_eq!(rig.witness.sendings[&(body, number)].last_answer, None, "a copy may yet come in time");
    rig.run_for(ms(400));
    assert_eq!(rig.witness.sendings[&(body, number)].last_answer, Some(Answer::Refused(Refusal::Late)));
    assert!(!rig.seals.contains_key(&(SHARD, tick)));
}
