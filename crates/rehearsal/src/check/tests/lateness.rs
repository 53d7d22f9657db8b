//! What a fault excuses, and what it does not.

use std::time::Duration;

use quayside_cluster::Event;
use quayside_cluster::protocol::event::Hindrance;
use quayside_server::recorder::Recorded;
use quayside_wire::Schedule;
use quayside_world::Tick;

use super::assert_breaks;
use super::show::{DIRECTOR, GATES, SIMS, Show, replica, time};
use crate::record::{Receipt, Samples};
use crate::report::{Stage, Verdict};
use crate::scenario::Harm;

#[test]
fn one_late_tick_at_one_gate_is_caught_even_in_the_warm_up() {
    let mut show = Show::flawless();
    show.hold_up(&[GATES[1]], 0.31, 0.401);
    assert_breaks(&show, &[4]);
    assert_eq!(show.check().ticks.late_outside_faults, 1);
}

#[test]
fn a_tick_is_timed_to_the_gates_that_sent_it_first_and_the_last_gate_is_shown_beside_them() {
    for (senders, broken, lag_ms) in [(&[0][..], &[][..], 320.0), (&[0, 1], &[4], 420.0)] {
        let mut show = Show::flawless();
        show.hold_up(&[GATES[1]], 5.31, 5.42);
        senders.iter().for_each(|&gate| show.send(Tick(151), gate, 430));
        assert_breaks(&show, broken);
        let report = show.check();
        assert!(
            report.finality_ms.max <= Some(f64::max(lag_ms, 390.0)) && report.finality_ms.max >= Some(lag_ms)
        );
        assert_eq!((report.last_gate_ms.max, report.ticks.late_at_last_gate), (Some(420.0), 1));
    }
}

#[test]
fn a_tick_is_late_if_one_player_is_sent_it_after_500_ms_or_never() {
    type Doctor = fn(&mut Show);
    let cases: [(Doctor, &[usize]); 4] = [
        (|show| show.send(Tick(151), 1, 500), &[]),
        (|show| show.send(Tick(151), 1, 501), &[4]),
        (|show| show.skip(Tick(151), 4000), &[4]),
        (|show| show.skip(Tick(151), 499), &[]),
    ];
    for (doctor, broken) in cases {
        let mut show = Show::flawless();
        show.send(Tick(151), 0, 330);
        doctor(&mut show);
        assert_breaks(&show, broken);
        assert_eq!(show.check().ticks.late_at_a_player, broken.len());
    }
}

#[test]
fn a_tick_that_a_bot_read_late_fails_the_run_and_is_counted_apart_by_its_receive_stamp() {
    for (waited_ms, by_stamp) in [(30, 0), (10, 1)] {
        let mut show = Show::flawless();
        show.send(Tick(151), 0, 520);
        let delivery = show.evidence.record.deliveries.get_mut(&Tick(151)).unwrap();
        delivery.last_arrival = delivery.last_arrival - Duration::from_millis(waited_ms);
        assert_breaks(&show, &[4]);
        let ticks = show.check().ticks;
        assert_eq!((ticks.late, ticks.late_by_receive_stamp), (1, by_stamp));
    }
}

#[test]
fn of_two_copies_the_first_that_was_sent_names_the_gate_and_the_first_that_was_read_gives_the_time() {
    // The tick starts at 5 s, and gate 1 hears of it 420 ms later. Each copy is its gate, when it was sent and when read.
    let cases = [
        ([(0, 5.33, 5.60), (1, 5.43, 5.44)], &[][..]),
        ([(0, 5.44, 5.44), (1, 5.43, 5.60)], &[4]),
        ([(0, 5.33, 5.60), (1, 5.43, 5.51)], &[4]),
    ];
    for (copies, broken) in cases {
        let [one, other] = copies.map(|(gate, sent, read)| Receipt::of_copy(gate, time(sent), time(read)));
        assert_eq!(one.join(other), other.join(one));
        let mut show = Show::flawless();
        show.hold_up(&[GATES[1]], 5.31, 5.42);
        show.evidence.record.deliveries.entry(Tick(151)).or_default().receive(one.join(other));
        assert_breaks(&show, broken);
    }
}

#[test]
fn the_verdicts_line_says_how_many_late_ticks_were_excused() {
    let mut show = Show::flawless();
    show.strike(Harm::Kill, &[SIMS[0]], 5.0, 9.0);
    show.hold_up(&GATES, 5.31, 5.42);
    let report = show.check();
    assert!(report.to_string().contains("PASS. 1 of 360 ticks late, 1 of them excused."), "{report}");
    assert_eq!(report.ticks.late_by_receive_stamp, 1);
}

#[test]
fn a_late_tick_is_put_down_to_the_stage_and_process_that_held_it_up() {
    let mut show = Show::flawless();
    show.hold_up(&[SIMS[1], DIRECTOR, GATES[0], GATES[1]], 5.0, 5.2);
    let worst = &show.check().worst_ticks[0];
    assert_eq!((worst.stage, worst.process.as_deref()), (Stage::Stepped, Some("sim-1")));
}

#[test]
fn a_late_seal_is_told_with_what_held_up_the_replicas_of_its_group_then() {
    let mut show = Show::flawless();
    show.hold_up(&[replica(0), SIMS[0], SIMS[1], DIRECTOR, GATES[0], GATES[1]], 5.0, 5.2);
    for (at_s, sync_ms) in [(2.0, 500), (5.25, 90)] {
        let hindrance = Hindrance { sync: Duration::from_millis(sync_ms), ..Hindrance::default() };
        let (at, event) = (time(at_s), Event::Hindered(hindrance));
        show.events(replica(0)).push(Recorded { at, venue_time: at, event });
    }
    let worst = &show.check().worst_ticks[0];
    let hindered = Vec::from_iter(worst.hindered.iter().map(|it| (it.process.clone(), it.sync_ms)));
    assert_eq!((worst.stage, hindered), (Stage::Sealed, vec![(replica(0).to_string(), 90.0)]));
}

#[test]
fn ticks_that_never_become_final_are_late() {
    let mut show = Show::flawless();
    show.events(GATES[0]).truncate(350);
    assert_breaks(&show, &[4]);
}

#[test]
fn a_fault_excuses_two_seconds_and_no_more() {
    for (back_s, broken, recovery_ms) in [(5.0, &[][..], 0.0), (6.99, &[], 1990.0), (7.01, &[4, 7], 2010.0)] {
        let mut show = Show::flawless();
        show.strike(Harm::Kill, &[SIMS[0]], 5.0, 9.0);
        show.hold_up(&GATES, 5.0, back_s);
        assert_breaks(&show, broken);
        assert_eq!(show.check().faults[0].recovery_ms.map(f64::round), Some(recovery_ms));
    }
}

#[test]
fn a_fault_excuses_no_tick_that_was_late_before_it_and_a_drain_excuses_none() {
    for (harm, from_s, broken) in [(Harm::Kill, 4.8, &[4][..]), (Harm::Drain, 5.0, &[4, 7])] {
        let mut show = Show::flawless();
        show.strike(harm, &[SIMS[0]], 5.0, 9.0);
        show.hold_up(&GATES, from_s, 5.5);
        assert_breaks(&show, broken);
    }
}

#[test]
fn a_gate_is_left_out_only_while_it_is_under_a_fault() {
    for (back_s, late) in [(6.5, false), (9.0, true)] {
        let mut show = Show::flawless();
        show.strike(Harm::Pause, &[GATES[0]], 3.0, 6.0);
        show.hold_up(&[GATES[0]], 3.0, back_s);
        assert_eq!(show.check().ticks.late > 0, late);
    }
}

#[test]
fn after_a_lost_majority_recovery_runs_from_its_return_and_is_only_an_aim() {
    for (back_s, past_aim) in [(7.0, false), (9.0, true)] {
        let mut show = Show::flawless();
        show.strike(Harm::Kill, &[replica(0), replica(1)], 3.0, 6.0);
        show.hold_up(&GATES, 3.0, back_s);
        assert_breaks(&show, &[]);
        let report = show.check();
        assert_eq!(report.faults[0].recovery_ms, Some((back_s - 6.0) * 1000.0));
        assert_eq!(report.ticks.late_past_aim > 0, past_aim);
    }
}

#[test]
fn a_venue_that_stays_behind_after_a_lost_majority_fails() {
    let mut show = Show::flawless();
    show.strike(Harm::Kill, &[replica(0), replica(1)], 0.5, 1.0);
    for gate in GATES {
        show.events(gate)[15..].iter_mut().for_each(|it| it.at = it.at + Duration::from_millis(500));
    }
    assert_breaks(&show, &[4]);
}

#[test]
fn restarting_the_schedule_hides_no_outage_and_needs_a_lost_majority() {
    for (victims, broken) in [(&[replica(0), replica(1)][..], &[][..]), (&[replica(0)], &[4])] {
        let mut show = Show::flawless();
        show.strike(Harm::Pause, victims, 4.99, 6.0);
        show.tick_events(Tick(151)).schedule = Some(Schedule { tick: Tick(151), starts: time(6.0) });
        for gate in GATES {
            show.events(gate)[150..].iter_mut().for_each(|it| it.at = it.at + Duration::from_secs(1));
        }
        assert_breaks(&show, broken);
        let report = show.check();
        assert_eq!((report.finality_ms.max, report.schedule_restarts[0].skipped_ms), (Some(1320.0), 1000.0));
    }
}

#[test]
fn a_guard_is_not_judged_in_a_fault_but_its_figure_is_never_softened() {
    for (struck_s, verdict) in [(5.0, Verdict::Pass), (9.0, Verdict::Fail)] {
        let mut show = Show::flawless();
        show.evidence.record.second_mut(2).ack_extra_ms = Samples::from_iter([5.0]);
        show.evidence.record.second_mut(5).ack_extra_ms = Samples::from_iter([500.0]);
        show.strike(Harm::Kill, &[SIMS[0]], struck_s, 10.0);
        let report = show.check();
        assert!(report.verdict == verdict && report.ack_extra_ms.p99 >= Some(500.0), "{report}");
        assert_eq!(report.to_string().contains("excused: acknowledgement"), verdict == Verdict::Pass);
    }
}

#[test]
fn neither_a_fault_nor_warm_up_excuses_too_much_traffic() {
    let at_the_edge = [(5, 300.0, Verdict::Pass), (5, 300.01, Verdict::Fail)];
    for (second, kbit, verdict) in
        [(5, 290.0, Verdict::Pass), (5, 310.0, Verdict::Fail), (0, 310.0, Verdict::Fail)]
            .into_iter()
            .chain(at_the_edge)
    {
        let mut show = Show::flawless();
        show.evidence.record.second_mut(second).kbit = Samples::from_iter([kbit]);
        show.strike(Harm::Kill, &[SIMS[0]], 5.0, 10.0);
        assert_eq!(show.check().verdict, verdict);
    }
}

#[test]
fn a_run_is_void_if_a_fault_never_struck_or_the_bots_fell_behind_but_a_wrong_answer_still_fails() {
    let mut show = Show::flawless();
    show.strike(Harm::Kill, &[], 5.0, 6.0);
    show.evidence.manifest.strikes[0].struck = None;
    assert_eq!(show.check().verdict, Verdict::Void);

    let mut show = Show::flawless();
    show.evidence.record.second_mut(3).behind_script_ms = Samples::from_iter([2000.0]);
    assert_eq!(show.check().verdict, Verdict::Void);
    show.evidence.record.exact[200].state = None;
    assert_eq!(show.check().verdict, Verdict::Fail);
}

#[test]
fn a_fleet_says_on_which_machine_the_bots_fell_behind() {
    let (mut show, folder) = (Show::flawless(), tempfile::tempdir().unwrap());
    let prompt = crate::record::Record { of: 2, ..show.evidence.record.clone() };
    let mut frozen =
        crate::record::Record { parts: vec![1], of: 2, start: prompt.start, ..Default::default() };
    frozen.second_mut(3).behind_script_ms = Samples::from_iter([2000.0]);
    for record in [prompt, frozen] {
        record.save(folder.path()).unwrap();
    }
    show.evidence.record = crate::record::Record::load_all(folder.path()).unwrap();
    show.evidence.manifest.hosts.push(crate::manifest::Host { machine: Some(0), ..Default::default() });
    let report = show.check();
    assert_eq!(report.verdict, Verdict::Void);
    assert!(report.reasons[0].ends_with("at 3 s, on machine 1 (with gate-1)"), "{:?}", report.reasons);
}

#[test]
fn a_fleet_whose_clocks_differ_is_void_and_says_so_first() {
    for (clocks_surely_apart_ms, verdict) in [(5.0, Verdict::Fail), (60.0, Verdict::Void)] {
        let mut show = Show::flawless();
        show.evidence.record.second_mut(5).accepted_late = 1000;
        show.evidence.manifest.probes =
            Some(crate::manifest::Probes { clocks_surely_apart_ms, ..Default::default() });
        let report = show.check();
        assert_eq!(
            (report.verdict, report.reasons[0].contains("clocks")),
            (verdict, verdict == Verdict::Void)
        );
    }
}
