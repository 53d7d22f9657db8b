//! Each thing that the bots check by themselves is shown to be caught.

use quayside_wire::{
    Answer, Down, FrameWriter, PlayerId, Refusal, Seat, Stamped, Tier, View, Welcome, envelopes,
};
use quayside_world::{BodyId, Digest, Input, InputNumber, Intent};

use super::*;
use crate::record::ViewMark;

const SCHEDULE: Schedule = Schedule { tick: Tick(100), starts: Time(1_800_000_000_000_000) };

fn at(millis: u64) -> Time {
    SCHEDULE.starts + Duration::from_millis(millis)
}

fn view(body: u32, x: u32) -> View {
    View { body: BodyId(body), x, ..View::default() }
}

/// Bodies 1 and 2, each watched on a thread of its own.
fn watched(play: impl FnOnce(&mut [(Witness, Watch); 2])) -> Record {
    watched_with_stride(1, play)
}

fn watched_with_stride(strangers_stride: u32, play: impl FnOnce(&mut [(Witness, Watch); 2])) -> Record {
    let record_writer = RecordWriter::new(Record { start: at(0), strangers_stride, ..Record::default() });
    let mut pair = [1, 2].map(|body| {
        let mut watch = Watch::new(record_writer.clone());
        let welcome = Welcome {
            attempt: 1,
            player: PlayerId(body.into()),
            body: BodyId(body),
            since: Tick(90),
            last_input: InputNumber(0),
            terms: Terms { version: 1, schedule: SCHEDULE, venue: 0 },
            cluster: 1,
            world: 1,
        };
        (Witness::new(&welcome, at(0), at(0), &[], &mut watch), watch)
    });
    play(&mut pair);
    pair.into_iter().for_each(|(witness, mut watch)| witness.close(at(1000), &mut watch));
    record_writer.record().clone()
}

/// Stamped with tick 100.
fn send((witness, watch): &mut (Witness, Watch), millis: u64) -> InputNumber {
    let number = witness.input_tracker.next_number();
    let input = Stamped { number, tick: Tick(100), intent: Intent::default() };
    witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
    witness.input_tracker.sent(at(millis), false, [number].into_iter(), watch);
    number
}

fn show(player: &mut (Witness, Watch), millis: u64, tier: Tier, views: &[View]) {
    show_from(player, (millis, 0), Tick(100), tier, views);
}

fn show_from(
    (witness, watch): &mut (Witness, Watch),
    (millis, gate): (u64, u16),
    tick: Tick,
    tier: Tier,
    views: &[View],
) {
    let (mut packet, mut writer) = (Vec::new(), FrameWriter::default());
    writer.scene(tick, tier, views);
    writer.finish(Seat(0), &mut packet);
    let Ok(Some(Down::Frame(frame))) = Down::decode(envelopes(&packet).next().unwrap().unwrap()) else {
        panic!("a frame was written");
    };
    witness.frame(
        at(millis),
        gate,
        &quayside_wire::FrameReader::default().read(frame).unwrap(),
        at(millis + 50),
        watch,
    );
}

fn breaches(record: &Record) -> Vec<BreachKind> {
    record.breaches.counts.keys().copied().collect()
}

#[test]
fn the_networks_transit_is_reported_but_takes_no_input_out_of_its_window() {
    let record = watched(|[one, _]| {
        // The gate is 2 ms away.
        for pinged in [0, 1000] {
            one.1.transits.measure(0, [0, 2, 2, 4].map(|millis| at(pinged + millis)));
        }
        let [accepted, refused] = [100, 299].map(|millis| send(one, millis));
        one.0.input_tracker.answer(at(110), accepted, Answer::Accepted(Tick(100)), &mut one.1);
        one.0.input_tracker.answer(at(310), refused, Answer::Refused(Refusal::Late), &mut one.1);
    });
    let total = record.total(|_, _| true);
    let counts = total.inputs[1];
    assert_eq!([counts.in_window, counts.in_window_accepted], [2, 1]);
    assert_eq!([counts.delivered_in_window, counts.delivered_in_window_accepted], [1, 1]);
    assert_eq!(total.ack_extra_ms.max(), Some(11.0));
}

#[test]
fn an_input_that_is_accepted_a_millisecond_late_by_every_gates_clock_is_counted() {
    for (behind_ms, sent_ms, count) in [(0, 300, 0), (0, 301, 1), (4, 304, 0), (4, 305, 1)] {
        let record = watched(|[one, _]| {
            one.1.transits.measure(0, [10, 10, 10, 10].map(at));
            one.1.transits.measure(1, [10, 10 - behind_ms, 10 - behind_ms, 10].map(at));
            let input = send(one, sent_ms);
            one.0.input_tracker.answer(at(320), input, Answer::Accepted(Tick(100)), &mut one.1);
        });
        assert_eq!(record.total(|_, _| true).all_inputs().accepted_past_window, count);
    }
}

#[test]
fn an_input_is_counted_once_and_timed_from_its_arrival() {
    let record = watched(|[one, _]| {
        let [accepted, refused, _] = [60, 301, 70].map(|millis| send(one, millis));
        show(one, 85, Tier::Own { last_input: accepted }, &[view(1, 1000)]);
        for millis in [310, 400] {
            one.0.input_tracker.answer(at(millis), refused, Answer::Refused(Refusal::Late), &mut one.1);
            one.0.input_tracker.answer(at(millis - 240), accepted, Answer::Accepted(Tick(100)), &mut one.1);
        }
        show(one, 320, Tier::Final { digest: Digest(7) }, &[view(1, 1016)]);
        assert_eq!((one.0.place(at(134)), one.0.place(at(135))), (None, Some(view(1, 1000).place())));
    });
    let total = record.total(|_, _| true);
    let InputCounts { sent, accepted, refused, unanswered, in_window, in_window_accepted, .. } =
        total.inputs[1];
    assert_eq!([sent, accepted, refused, unanswered, in_window, in_window_accepted], [3, 1, 1, 1, 2, 1]);

    let worst = [total.ack_extra_ms, total.input_shows_ms, total.provisional_age_ms, total.correction_cm];
    assert_eq!(worst.map(|samples| samples.max().unwrap()), [10.0, 25.0, 85.0, 12.5]);
    let input = Input { body: BodyId(1), number: InputNumber(1), intent: Intent::default() };
    assert_eq!(record.accepted[&Tick(100)], Tally::of(Tick(100), &input));
    assert!(record.lives[0].unsettled.iter().eq([3]) && record.inputs.len() == 1);
    assert_eq!(breaches(&record), []);
}

#[test]
fn an_answer_is_timed_from_the_players_own_gate_unless_only_the_partner_has_had_the_input() {
    // When the copy went, when the original did, and what an answer at 200 ms then counts as.
    for (copy, original, expected) in [(100, Some(170), 30.0), (170, Some(100), 100.0), (100, None, 100.0)] {
        let record = watched(|[(witness, watch), _]| {
            let input = Stamped { number: InputNumber(1), tick: Tick(100), intent: Intent::default() };
            witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
            let mut sendings =
                Vec::from_iter([(copy, true)].into_iter().chain(original.map(|it| (it, false))));
            sendings.sort();
            for (millis, to_partner) in sendings {
                witness.input_tracker.sent(at(millis), to_partner, [input.number].into_iter(), watch);
            }
            witness.input_tracker.answer(at(200), input.number, Answer::Accepted(Tick(100)), watch);
        });
        let timed = record.total(|_, _| true).ack_extra_ms.max().unwrap();
        assert!((expected..expected + 1.0).contains(&timed), "{copy}, {original:?}: {timed}");
    }
}

#[test]
fn an_input_is_timed_alike_in_whichever_order_its_packets_are_noted() {
    let record = |sendings: [(u64, bool); 2]| {
        watched(|[(witness, watch), _]| {
            let input = Stamped { number: InputNumber(1), tick: Tick(100), intent: Intent::default() };
            witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
            for (millis, to_partner) in sendings {
                witness.input_tracker.sent(at(millis), to_partner, [input.number].into_iter(), watch);
            }
            witness.input_tracker.answer(at(350), input.number, Answer::Accepted(Tick(100)), watch);
        })
    };
    for (first, second) in [(false, false), (false, true), (true, false), (true, true)] {
        assert_eq!(record([(320, second), (290, first)]), record([(290, first), (320, second)]));
    }
}

#[test]
fn a_player_is_not_surely_silent_while_a_relay_holds_their_packet_and_a_long_wait_voids_the_run() {
    let record = watched(|[(witness, watch), _]| {
        [100, 5000, 5100, 5200].into_iter().for_each(|millis| witness.spoke(at(millis), Some(0)));
        witness.note_relayed_late(at(100)..at(900));
        watch.behind_script(Duration::ZERO);
        watch.relay_delay(Duration::from_millis(1100));
    });
    assert_eq!(record.lives[0].silences[0].surely(), at(900)..at(5000));
    assert!(record.fell_behind().is_some());
}

#[test]
fn an_input_from_before_the_schedule_restarted_is_counted_when_it_was_made() {
    let record = watched(|[(witness, watch), _]| {
        let input = Stamped { number: InputNumber(1), tick: Tick(220), intent: Intent::default() };
        witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
        witness.input_tracker.sent(at(2500), false, [input.number].into_iter(), watch);
        witness.input_tracker.answer(at(2520), input.number, Answer::Refused(Refusal::Early), watch);
    });
    let counts = record.total(|from, _| from < at(1000)).inputs[1];
    assert_eq!([counts.in_window, counts.in_window_accepted], [1, 0]);
}

#[test]
fn an_input_from_before_the_schedule_restarted_is_counted_as_it_arrives_if_that_is_in_its_window() {
    let record = watched(|[(witness, watch), _]| {
        let input = Stamped { number: InputNumber(1), tick: Tick(180), intent: Intent::default() };
        witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
        witness.input_tracker.sent(at(2500), false, [input.number].into_iter(), watch);
        witness.input_tracker.answer(at(2520), input.number, Answer::Refused(Refusal::Late), watch);
    });
    let counts = record.total(|from, _| from >= at(2000)).inputs[1];
    assert_eq!([counts.in_window, counts.in_window_accepted], [1, 0]);
}

#[test]
fn an_answer_that_waits_for_want_of_a_gate_is_not_blamed_on_the_link() {
    for (held_up, copy) in [(90, 100), (100, 90)] {
        let record = watched(|[(witness, watch), _]| {
            let input = Stamped { number: InputNumber(1), tick: Tick(100), intent: Intent::default() };
            witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
            for millis in [90, 100] {
                witness.input_tracker.held_up(
                    at(millis),
                    (millis == held_up).then_some(input.number).into_iter(),
                    watch,
                );
                witness.input_tracker.sent(
                    at(millis),
                    true,
                    (millis == copy).then_some(input.number).into_iter(),
                    watch,
                );
            }
            witness.input_tracker.sent(at(190), false, [input.number].into_iter(), watch);
            witness.input_tracker.answer(at(200), input.number, Answer::Accepted(Tick(100)), watch);
        });
        assert!(record.total(|_, _| true).ack_extra_ms.max().unwrap() >= 100.0);
    }
}

#[test]
fn a_wrong_answer_is_a_breach() {
    let (accepted, late) = (Answer::Accepted(Tick(100)), Answer::Refused(Refusal::Late));
    let cases = [
        (1, vec![accepted, late], BreachKind::AnswerChanged),
        (1, vec![late, accepted], BreachKind::AnswerChanged),
        (1, vec![Answer::Accepted(Tick(101))], BreachKind::AcceptedAtOtherTick),
        (1, vec![accepted, Answer::TooOldToTell], BreachKind::ForgottenTooSoon),
        (2, vec![accepted], BreachKind::AcceptedUnsent),
    ];
    for (number, answers, breach) in cases {
        let record = watched(|[one, _]| {
            send(one, 60);
            answers.iter().for_each(|&answer| {
                one.0.input_tracker.answer(at(70), InputNumber(number), answer, &mut one.1)
            });
        });
        assert_eq!(breaches(&record), [breach]);
    }
}

#[test]
fn final_views_are_held_against_each_other_and_against_the_truth() {
    let seen_by_two = |digest, x| {
        watched(|[one, two]| {
            show(one, 320, Tier::Final { digest: Digest(7) }, &[view(1, 10), view(513, 30)]);
            show(two, 321, Tier::Final { digest: Digest(digest) }, &[view(2, 20), view(513, x), view(1, 10)]);
        })
    };
    assert_eq!(breaches(&seen_by_two(7, 31)), [BreachKind::FinalViewsDiffer]);
    assert_eq!(breaches(&seen_by_two(8, 30)), [BreachKind::DigestsDiffer]);

    let record = seen_by_two(7, 30);
    let agrees = |truth: [View; 3]| {
        let mark = |body| truth.iter().find(|view| view.body == body).map(|view| ViewMark::of(body, view));
        record.final_views.iter().all(|views| views.agree_with(mark))
    };
    assert_eq!(breaches(&record), []);
    assert!(agrees([view(1, 10), view(2, 20), view(513, 30)]));
    assert!(!agrees([view(1, 10), view(2, 20), view(513, 31)]));
    assert!(!agrees([view(1, 10), view(2, 20), view(514, 30)]));
}

#[test]
fn between_strides_strangers_are_compared_but_not_recorded() {
    let record = watched_with_stride(7, |[one, two]| {
        show(one, 320, Tier::Final { digest: Digest(7) }, &[view(1, 10), view(2, 20), view(3, 30)]);
        show(two, 321, Tier::Final { digest: Digest(7) }, &[view(2, 20), view(3, 31)]);
    });
    assert!(record.final_views.iter().flat_map(|views| &views.bodies).eq([1, 2]));
    assert_eq!(breaches(&record), [BreachKind::FinalViewsDiffer]);
}

#[test]
fn the_first_copy_of_a_tick_counts_in_any_order_and_one_that_is_overdue_at_the_end_was_skipped() {
    let record = watched(|[one, two]| {
        let tier = Tier::Final { digest: Digest(7) };
        for (millis, gate, tick) in [(390, 0, 102), (420, 1, 101), (700, 0, 101), (450, 1, 104)] {
            show_from(one, (millis, gate), Tick(tick), tier, &[view(1, 10)]);
        }
        two.0.tick(at(10), false, &mut two.1);
    });
    let delivery = |tick| record.deliveries.get(&Tick(tick)).map(|it| (it.last, it.skipped));
    assert_eq!([101, 102].map(delivery), [Some((Some((at(420), 1)), 0)), Some((Some((at(390), 0)), 0))]);
    assert_eq!([103, 115, 116].map(delivery), [Some((None, 1)), Some((None, 1)), None]);
    assert!(record.deliveries[&Tick(101)].gates.keys().eq(&[1]));
}

/// The bots' machine stands still from 380 to 545 ms, and both players then begin to leave. A partner has sent one of them tick 101.
#[test]
fn a_tick_that_a_relay_still_holds_as_its_player_leaves_was_not_skipped_and_one_that_nobody_sent_was() {
    let record = watched(|[one, two]| {
        for (witness, watch) in [&mut *one, &mut *two] {
            witness.tick(at(545), false, watch);
        }
        show_from(one, (410, 1), Tick(101), Tier::Final { digest: Digest(7) }, &[view(1, 10)]);
    });
    let delivery = |tick| record.deliveries.get(&Tick(tick)).map(|it| (it.last, it.skipped));
    assert_eq!([101, 102].map(delivery), [Some((Some((at(410), 1)), 1)), None]);
}

#[test]
fn a_second_over_the_ceiling_says_which_packets_were_held_up_whatever_the_gates_clock_reads() {
    for clock_ms in [0, 500, 1_000] {
        let record = watched(|[(witness, watch), _]| {
            for (written, came) in [(0, 200), (400, 400), (1_100, 1_100)] {
                let written = Some(quayside_wire::SendTime::of(at(clock_ms + written)));
                witness.add_bytes((at(came), 0), false, (13_000, written), watch);
            }
        });
        let second = record.total(|_, _| true).worst.fullest_second.unwrap();
        let held = second.packets.iter().map(|packet| second.held(packet).unwrap().as_millis());
        assert_eq!(Vec::from_iter(held), [200, 0, 0]);
    }
}

#[test]
fn a_tick_is_skipped_however_long_the_player_stays_after_it() {
    let record = watched(|[one, two]| {
        for tick in (101..900).filter(|tick| !(110..300).contains(tick)) {
            let (millis, tier) = ((tick - 100) * 100 / 3 + 320, Tier::Final { digest: Digest(7) });
            show_from(one, (millis, 0), Tick(tick), tier, &[view(1, 10)]);
        }
        two.0.tick(at(10), false, &mut two.1);
    });
    let skipped = record.deliveries.iter().filter(|(_, it)| it.skipped == 1).map(|(tick, _)| tick.0);
    assert!(skipped.eq(110..300));
}

#[test]
fn a_stamp_is_true_within_a_tick_and_the_clocks_error_or_ahead_where_that_is_allowed() {
    let cases = [
        (100, 0, false, 1),
        (99, 0, false, 0),
        (99, 30, false, 1),
        (102, 0, false, 1),
        (103, 0, false, 0),
        (108, 0, true, 1),
        (99, 0, true, 0),
    ];
    for (stamp, error_ms, may_lead, true_ones) in cases {
        let record = watched(|[one, _]| {
            one.1.stamp(at(50), Tick(stamp), 0, Duration::from_millis(error_ms), may_lead)
        });
        assert_eq!(
            record.total(|_, _| true).stamps,
            [crate::record::Stamps { made: 1, true_ones }],
            "{stamp}"
        );
    }
}

#[test]
fn an_input_that_only_a_dead_gate_kept_out_of_its_window_counts_as_in_it_and_a_vanished_player_is_owed_nothing()
 {
    let record = watched(|[one, two]| {
        for would_arrive in [290, 310] {
            let input = Stamped {
                number: one.0.input_tracker.next_number(),
                tick: Tick(100),
                intent: Intent::default(),
            };
            one.0.input_tracker.made(at(0), input, Band(1), Lead::None, &mut one.1);
            one.0.input_tracker.held_up(at(would_arrive), [input.number].into_iter(), &one.1);
        }
        send(two, 60);
        two.0.vanish();
    });
    let counts = record.total(|_, _| true).inputs[1];
    assert_eq!([counts.in_window, counts.unanswered], [1, 2]);
    assert!(record.lives[1].unsettled.contains(1) && record.lives[1].silences[0].by_own_line);
}

#[test]
fn an_input_for_a_far_tick_does_not_make_later_ones_seem_slow_to_show() {
    let record = watched(|[one, _]| {
        let far = Stamped { number: InputNumber(1), tick: Tick(190), intent: Intent::default() };
        one.0.input_tracker.made(at(0), far, Band(1), Lead::None, &mut one.1);
        one.0.input_tracker.sent(at(10), false, [far.number].into_iter(), &one.1);
        let near = send(one, 60);
        one.0.input_tracker.answer(at(70), near, Answer::Accepted(Tick(100)), &mut one.1);
        show(one, 85, Tier::Own { last_input: near }, &[view(1, 1000)]);
    });
    assert_eq!(record.total(|_, _| true).input_shows_ms.max(), Some(25.0));
}

#[test]
fn a_bot_that_reads_its_frames_late_has_seen_no_more_ticks_in_any_second_than_it_was_owed() {
    let record = watched(|[one, _]| {
        let own = Tier::Own { last_input: InputNumber(0) };
        show(one, 0, own, &[view(1, 0)]);
        one.1.advance(at(3090));
        (130..175).for_each(|tick| show_from(one, (3090, 0), Tick(tick), own, &[view(1, 0)]));
        one.0.tick(at(3090), true, &mut one.1);
    });
    let counts = [1, 2].map(|nth| (record.seconds[nth].own_provisional, record.seconds[nth].player_ticks));
    assert_eq!(counts, [(30, 30), (15, 30)]);
}

#[test]
fn a_grid_that_never_comes_counts_for_fifteen_seconds_or_on_a_lower_budget_for_ever() {
    for (budget_kbit, longest_s, later_s) in [(300, 15.0, Some(20.0)), (200, 20.0, None)] {
        let record = watched(|[player, _]| {
            player.0.budget_kbit = budget_kbit;
            show(player, 0, Tier::Others, &[view(2, 0)]);
            (1..=20).for_each(|second| player.0.tick(at(1_000 * second), true, &mut player.1));
        });
        let (all, seconds) = (record.total(|_, _| true), |ms: f64| (ms / 1e3).round());
        assert_eq!(
            (all.grid_gap_ms.max().map(seconds), all.later_grid_gap_ms.max().map(seconds)),
            (Some(longest_s), later_s)
        );
    }
}

/// Each copy is its gate, the kernel's stamp and when it was read.
fn delivered(copies: [(u16, u64, u64); 2]) -> Record {
    watched(|[one, _]| {
        for (gate, arrived, read) in copies {
            one.1.packet_arrived = at(arrived);
            show_from(one, (read, gate), Tick(103), Tier::Final { digest: Digest(7) }, &[view(1, 10)]);
        }
    })
}

#[test]
fn a_tick_counts_for_the_gate_that_sent_it_first_and_from_its_first_reading_in_whichever_order_copies_reach_the_bot()
 {
    // The player's own gate is 0, and a stall keeps its copy from being read. The tick starts at 100 ms.
    for (own_sends, first_sender) in [(440, 0), (600, 1)] {
        let (own, partners) = ((0, own_sends, 620), (1, 450, 451));
        for record in [delivered([own, partners]), delivered([partners, own])] {
            let delivery = &record.deliveries[&Tick(103)];
            assert!(delivery.gates.keys().eq(&[first_sender]));
            assert_eq!(delivery.last, Some((at(451), first_sender)));
            let ages = record.total(|_, _| true).final_age_ms;
            assert_eq!((ages.count(), ages.max()), (1, Some(351.0)));
        }
    }
}

#[test]
fn nothing_is_taken_off_a_tick_of_which_every_copy_was_read_late() {
    let delivery = &delivered([(0, 440, 620), (1, 450, 610)]).deliveries[&Tick(103)];
    assert_eq!((delivery.last, delivery.last_arrival), (Some((at(610), 0)), at(440)));
}

#[test]
fn the_answer_that_was_read_first_counts_in_whichever_order_answers_reach_the_bot() {
    for (readings, expected_ms) in
        [([260, 130], 30.0), ([130, 260], 30.0), ([260, 190], 90.0), ([190, 260], 90.0)]
    {
        let record = watched(|[one, _]| {
            let input = send(one, 100);
            for read in readings {
                one.0.input_tracker.answer(at(read), input, Answer::Accepted(Tick(100)), &mut one.1);
            }
        });
        let Second { ack_extra_ms, worst, .. } = record.total(|_, _| true);
        assert_eq!((ack_extra_ms.count(), ack_extra_ms.max()), (1, Some(expected_ms)));
        assert_eq!(
            worst.slowest_answer.map(|it| (it.ms, it.since)),
            (expected_ms > 50.0).then_some((90.0, at(100)))
        );
    }
}

#[test]
fn an_answer_from_before_the_original_went_is_timed_from_the_copy() {
    let record = watched(|[(witness, watch), _]| {
        let input = Stamped { number: InputNumber(1), tick: Tick(100), intent: Intent::default() };
        witness.input_tracker.made(at(0), input, Band(1), Lead::None, watch);
        for (millis, to_partner) in [(100, true), (250, false)] {
            witness.input_tracker.sent(at(millis), to_partner, [input.number].into_iter(), watch);
        }
        witness.input_tracker.answer(at(180), input.number, Answer::Accepted(Tick(100)), watch);
    });
    assert_eq!(record.total(|_, _| true).ack_extra_ms.max(), Some(80.0));
}

#[test]
fn a_second_over_the_ceiling_is_recorded_with_what_each_gate_sent_and_one_just_under_reads_as_under() {
    for (partners, kbit) in [(7_490, 300.0), (7_520, 300.2)] {
        let record = watched(|[(witness, watch), _]| {
            for (millis, gate, bytes) in [(10, 0, 20_000), (500, 3, partners), (900, 0, 10_000)] {
                witness.add_bytes((at(millis), gate), false, (bytes, None), watch);
            }
        });
        let total = record.total(|_, _| true);
        assert_eq!(total.kbit.max(), Some(kbit));
        let excess = (kbit > 300.0).then(|| (at(900), vec![(0, 30_000), (3, 7_520)]));
        assert_eq!(
            total.worst.fullest_second.map(|it| (it.ends(), Vec::from_iter(it.bytes_by_gate()))),
            excess
        );
    }
}

#[test]
fn a_refused_input_was_in_its_window_unless_every_packet_that_was_meant_to_be_left_after_it() {
    // A copy was due at 299 ms and left at 301. The original went then, and word of the copy came before or after the answer.
    for (original, is_told_first, in_window) in
        [(300, true, 1), (300, false, 1), (305, true, 0), (305, false, 0)]
    {
        let record = watched(|[(witness, watch), _]| {
            let (tracker, number) = (&mut witness.input_tracker, InputNumber(1));
            let input = Stamped { number, tick: Tick(100), intent: Intent::default() };
            tracker.made(at(0), input, Band(1), Lead::None, watch);
            tracker.sent(at(299), true, [number].into_iter(), watch);
            tracker.sent(at(original), false, [number].into_iter(), watch);
            for is_word in [is_told_first, !is_told_first] {
                match is_word {
                    true => tracker.left_later(at(299)..at(301), [number].into_iter(), watch),
                    false => tracker.answer(at(330), number, Answer::Refused(Refusal::Late), watch),
                }
            }
        });
        let counts = record.total(|_, _| true).inputs[1];
        assert_eq!([counts.sent, counts.refused, counts.in_window], [1, 1, in_window]);
        assert_eq!(counts.relayed_past_window, 1 - in_window);
    }
}

#[test]
fn a_partners_frame_that_lacks_an_input_counts_though_a_later_one_that_has_it_reached_the_bot_first() {
    // The input arrives at 10 ms. Tick 104, which ends at 167, lacks it.
    let frames = [(160, 1, 104, 0), (220, 0, 106, 1)];
    for (order, is_answered_first) in [([0, 1], true), ([1, 0], true), ([0, 1], false), ([1, 0], false)] {
        let record = watched(|[one, _]| {
            let input = send(one, 10);
            let accept = |one: &mut (Witness, Watch)| {
                one.0.input_tracker.answer(at(40), input, Answer::Accepted(Tick(100)), &mut one.1);
            };
            is_answered_first.then(|| accept(one));
            for (millis, gate, tick, last) in order.map(|nth| frames[nth]) {
                let tier = Tier::Own { last_input: InputNumber(last) };
                show_from(one, (millis, gate), Tick(tick), tier, &[view(1, 0)]);
            }
            accept(one);
        });
        assert_eq!(record.total(|_, _| true).input_missing_ms.max(), Some(156.7), "{order:?}");
    }
}

#[test]
fn an_input_that_a_dead_gate_held_up_in_its_window_is_in_it_however_late_its_copy_leaves() {
    for (copy, left) in [(297, 301), (299, 301), (335, 335)] {
        let record = watched(|[(witness, watch), _]| {
            let (tracker, number) = (&mut witness.input_tracker, InputNumber(1));
            let input = Stamped { number, tick: Tick(100), intent: Intent::default() };
            tracker.made(at(0), input, Band(1), Lead::None, watch);
            tracker.sent(at(copy), true, [number].into_iter(), watch);
            tracker.held_up(at(298), [number].into_iter(), watch);
            tracker.left_later(at(copy)..at(left), [number].into_iter(), watch);
            tracker.answer(at(360), number, Answer::Refused(Refusal::Late), watch);
        });
        let counts = record.total(|_, _| true).inputs[1];
        assert_eq!([counts.in_window, counts.relayed_past_window], [1, 0], "{copy}");
    }
}

#[test]
fn a_players_last_silence_may_have_begun_before_the_packets_that_a_relay_still_had_at_the_end() {
    for (relayed, surely_from) in [(None, 500), (Some(1200), 1200)] {
        let record = watched(|[(witness, _), _]| {
            witness.spoke(at(500), Some(0));
            witness.last_sent_here = at(500);
            relayed.into_iter().for_each(|millis| witness.spoke(at(millis), Some(1)));
            witness.note_end_of_relays(at(1000));
        });
        let last = record.lives[0].silences.last().unwrap();
        assert_eq!((last.from, last.surely().start), (at(500), at(surely_from)));
    }
}
