//! Players who leave and come back.

use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::memos::{Belongings, Had, MemoEvents, Recorded, Return};

use super::*;

/// It adds each reward to the memo, and traps for a body that says a word.
fn adder() -> Module {
    untried(
        "(if (i32.load (i32.const 1072)) (then unreachable))
         (i32.store (i32.const 1084) (i32.add (i32.load (i32.const 1084)) (i32.load (i32.const 1076))))",
        "",
    )
}

impl Stage {
    /// Body 1 has been given a reward of 5.
    fn with_a_winner() -> Stage {
        let mut scene = scenes::riot(1, 1);
        scene.bodies[0] = scene.bodies[0].with_reward(5);
        let mut stage = Stage::new(scene, adder());
        stage.quietly(1);
        stage
    }

    fn quietly(&mut self, ticks: u64) {
        for _ in 0..ticks {
            self.inputs.get_or_insert_default();
            self.run(1);
        }
    }

    /// Runs until the next tick is the first in which its player may be back.
    fn leave(&mut self, body: u32) {
        (self.next.leaves, self.next.memos) = (vec![(BodyId(body), LotId(0))], Some(Default::default()));
        self.quietly(HORIZON);
    }

    fn come_back(&mut self, body: u32, had: Had, reward: u32) {
        let (body, place) = (BodyId(body), Place::from_metres(100.0, 18.0));
        self.next.joins.push(Join { body, place, elevation: 0, lot: LotId(0), role: Default::default() });
        self.next.profiles.push((body, Profile { reward: 5, ..Profile::default() }));
        self.next.memos =
            Some(MemoEvents { returns: vec![Return { body, had, reward }], recorded: None }.into());
        self.quietly(1);
    }

    fn own(&self, body: u32) -> u32 {
        self.world.body(BodyId(body)).unwrap().memo().own
    }

    fn has_nothing_in_transit(&self) -> bool {
        self.show.state.as_ref().unwrap().in_transit == Default::default()
    }
}

#[test]
fn a_memo_comes_back_at_once_or_by_way_of_the_log_and_its_reward_is_not_given_again() {
    let mut stage = Stage::with_a_winner();
    stage.leave(1);
    stage.come_back(2, Had::ThoseOf(BodyId(1)), 0);
    assert!(stage.own(2) == 5 && stage.has_nothing_in_transit());

    stage.leave(2);
    let (through, had) = stage.show.state.as_ref().unwrap().in_transit.departed[&BodyId(2)];
    let recorded = Some(Recorded { through, bodies: [(BodyId(2), had)].into() });
    stage.next.memos = Some(MemoEvents { returns: Vec::new(), recorded }.into());
    stage.quietly(1);
    assert!(stage.has_nothing_in_transit());
    stage.come_back(3, Had::These(had), 0);
    stage.quietly(10);
    assert_eq!(stage.own(3), 5);
}

#[test]
fn a_new_reward_is_added_once_to_an_old_memo_whenever_its_player_joins_traps_or_leaves_again() {
    for (delay, traps_for, leaves) in
        (0..3).flat_map(|it| [(it, 0, false), (it, 7, false), (it, 7, true), (it, 0, true)])
    {
        let mut stage = Stage::with_a_winner();
        stage.leave(1);
        stage.quietly(delay);
        stage.come_back(2, Had::ThoseOf(BodyId(1)), 100);
        (0..traps_for).for_each(|_| stage.everyone(|_| Intent::saying(1)));
        assert_eq!(stage.own(2), 5);
        if leaves {
            stage.leave(2);
            stage.come_back(3, Had::ThoseOf(BodyId(2)), 0);
        }
        stage.quietly(20);
        assert!(stage.own(2 + u32::from(leaves)) == 105 && stage.has_nothing_in_transit());
    }
}

#[test]
fn a_lane_hands_back_the_same_whichever_state_within_the_horizon_it_has() {
    let mut stage = Stage::with_a_winner();
    let mut states = vec![stage.show.state.clone().unwrap(); 3];
    for nth in 0..20 {
        let mut tick_events = TickEvents { tick: stage.world.tick().next(), ..TickEvents::default() };
        if nth == 0 {
            (stage.next.leaves, stage.next.memos) = (vec![(BodyId(1), LotId(0))], Some(Default::default()));
        }
        if nth == HORIZON {
            let back = Return { body: BodyId(2), had: Had::ThoseOf(BodyId(1)), reward: 100 };
            tick_events.memos = Some(MemoEvents { returns: vec![back], recorded: None }.into());
            stage.come_back(2, back.had, back.reward);
        } else {
            stage.quietly(1);
        }
        for (ahead, state) in states.iter().rev().take(HORIZON as usize).enumerate() {
            let deliveries = |ruling: &Ruling| format!("{:?}", ruling.deliveries);
            assert_eq!(
                deliveries(&Ruling::ahead(state, ahead, &tick_events)),
                deliveries(stage.show.ruling().unwrap())
            );
        }
        states.extend(stage.show.state.clone());
    }
    assert_eq!(stage.own(2), 105);
}

#[test]
fn a_memo_does_not_outlive_an_unload_in_transit_and_one_that_is_left_out_of_a_generation_is_kept() {
    let mut stage = Stage::with_a_winner();
    let opening = stage.show.after_skipping(RULES_VERSION, Tick(7), 200, stage.world.bodies()).unwrap();
    let memo = Memo { own: 5, ..Memo::default() };
    assert_eq!(opening.in_transit.departed[&BodyId(1)], (Tick(7), Belongings { memo, reward: 0 }));

    stage.next.modules = vec![Module::default(), adder()];
    stage.quietly(LEAD_TICKS + HORIZON - 1);
    assert_eq!(stage.own(1), 5);
    stage.leave(1);
    assert!(stage.has_nothing_in_transit());
}

#[test]
fn in_the_games_a_player_who_comes_back_keeps_their_team_and_has_no_second_vote() {
    let mut stage = Stage::games(1);
    stage.cue("rules.glow", "1");
    stage.cue("rules.vote", "1");
    for body in 1..=4 {
        stage.everyone(|_| Intent::saying(1));
        assert_eq!((stage.board(28), stage.world.bodies()[0].memo().badge), (1, 2));
        stage.leave(body);
        stage.come_back(body + 1, Had::ThoseOf(BodyId(body)), 0);
    }
}
