//! Gates whose hosts keep taking their time away, while others' do not.

use std::ops::Range;

use quayside_cluster::Address;
use quayside_wire::FINAL_WITHIN;

use super::gates::{assert_none_late, gate, ms, shows, sum};
use crate::{Script, Steal, Summary, Tenant};

fn losing(part: Address, stall_ms: Range<u64>, gap_ms: Range<u64>) -> Steal {
    Steal { from: Tenant::Part(part), stall_ms, gap_ms }
}

/// Six gates, with eight players each from 15 to 300 ms away.
fn show(seed: u64, weather: Vec<Steal>) -> Script {
    let mut script =
        Script { players: 48, nodes: 6, length: ms(18_000), ..Script::in_weather(6, weather, seed) };
    script.sizing.largest_lot = 60;
    script.habits.line = Some((ms(15)..ms(300), ms(15), 0.005));
    script
}

fn assert_in_time(shows: &[Summary]) {
    let worst = shows.iter().map(|show| show.received.worst_finality).max().unwrap();
    assert!(worst <= FINAL_WITHIN, "a tick was final after {worst:?}");
    assert_none_late("slow gates", shows);
    assert!(shows.iter().all(|show| show.received.most_bits_in_a_second <= 300_000));
}

fn two_bad_gates(seed: u64) -> Script {
    show(seed, Vec::from([0, 2].map(|id| losing(gate(id), 5..120, 1..125))))
}

/// Some players have one of them for the other's partner, until that is noticed and they have shaken hands with a third.
fn assert_none_late_after(seconds: u64, shows: &[Summary]) {
    for Summary { received, passages, .. } in shows {
        let late = &received.heard_late;
        assert!(late.iter().all(|&(tick, _)| tick < passages[0].tick + 30 * seconds), "{late:?} were late");
    }
}

/// About one show in fifteen has one, and any change deals them anew. So this looks until one does.
#[test]
#[should_panic(expected = "were late")]
fn two_gates_that_lose_half_their_time_cost_no_tick_after_three_seconds() {
    (0..150).step_by(3).for_each(|first| assert_none_late_after(3, &shows(first..first + 3, two_bad_gates)));
}

#[test]
fn two_gates_that_lose_half_their_time_give_up_every_player_and_cost_none_a_tick_after_five_seconds() {
    let shows = shows(0..3, two_bad_gates);
    for Summary { players_at, .. } in &shows {
        assert_eq!([players_at[&gate(0)], players_at[&gate(2)]], [0, 0], "{players_at:?}");
    }
    assert_none_late("slow gates", &shows);
    assert_none_late_after(5, &shows);
    let (refused, accepted) = (sum(&shows, |it| it.refused_in_time), sum(&shows, |it| it.accepted));
    assert!(refused * 1000 <= accepted, "{refused} refused in their window, {accepted} accepted");
}

/// No stall is so long that a client would give it up, and after each it has fresh ticks.
#[test]
fn a_gate_that_runs_for_a_tenth_of_the_time_keeps_no_player_and_costs_no_far_newcomer_a_tick() {
    let shows = shows(0..3, |seed| {
        let mut script =
            Script { players: 24, length: ms(15_000), ..show(seed, vec![losing(gate(2), 200..700, 5..100)]) };
        (script.habits.come_every, script.habits.eager) = (Some(ms(300)), true);
        script.habits.line = Some((ms(200)..ms(300), ms(15), 0.005));
        script
    });
    assert!(shows.iter().all(|show| show.players_at[&gate(2)] == 0 && show.refused * 50 < show.accepted));
    assert_in_time(&shows);
}

#[test]
fn nobody_is_moved_while_all_gates_lose_as_much_time() {
    let shows = shows(0..3, |seed| {
        let (stall_ms, gap_ms) = [(5..120, 1..250), (5..120, 1..1100), (2..25, 1..27)][seed as usize].clone();
        show(seed, Vec::from_iter((0..6).map(|id| losing(gate(id), stall_ms.clone(), gap_ms.clone()))))
    });
    assert_eq!(sum(&shows, |it| it.sent_on), 0);
}

fn all_gates_lose_a_third() -> Vec<Summary> {
    let weather = || Vec::from_iter((0..6).map(|id| losing(gate(id), 5..120, 1..250)));
    shows(0..3, |seed| Script { length: ms(10_000), ..show(seed, weather()) })
}

#[test]
#[should_panic(expected = "a tick was final after")]
fn no_tick_is_late_though_every_gate_loses_a_third_of_its_time() {
    assert_in_time(&all_gates_lose_a_third());
}

#[test]
fn no_tick_is_later_than_one_stall_makes_it_though_every_gate_loses_a_third_of_its_time() {
    let shows = all_gates_lose_a_third();
    for Summary { received, .. } in &shows {
        assert!(received.worst_finality <= ms(450), "a tick was final after {:?}", received.worst_finality);
        assert!(received.heard_late.len() <= 30 && received.most_bits_in_a_second <= 300_000, "{received:?}");
    }
    assert_none_late("slow gates", &shows);
}

#[test]
fn newcomers_to_a_gate_that_is_behind_join_at_another() {
    let shows = shows(0..2, |seed| {
        let mut script = Script { length: ms(16_000), ..show(seed, vec![losing(gate(2), 40..60, 40..70)]) };
        script.habits.come_every = Some(ms(280));
        script
    });
    // It is never so late that it would move those who are in. Of its eight, three come before it has lagged for long.
    assert!(
        shows.iter().all(|show| (1..=4).contains(&show.players_at[&gate(2)])),
        "{:?}",
        shows[0].players_at
    );
    assert_in_time(&shows);
}
