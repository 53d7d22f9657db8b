"""Runs every check on the record, and then again on doctored copies, where it must fail."""

import json
import multiprocessing

from . import changing, covering, cues, deadlines, safety, sessions, strength, waiting
from .doctor import DOCTORS

UNTIMED = {
    safety.every_input_is_answered: "P3",
    safety.answers_are_stable: "P2 P3",
    safety.final_views_show_just_the_accepted_inputs: "P1 P2",
    safety.exact_state_shows_just_the_accepted_inputs: "P1 P2",
    safety.nothing_outside_the_window_is_accepted: "P3",
    safety.clients_agree: "P5",
    safety.queries_agree_with_the_stream_and_each_other: "P5",
    safety.replay_agrees: "P8",
    safety.players_keep_their_bodies: "P6 P9",
    safety.bodies_are_conserved: "P6",
    safety.a_full_venue_refuses_only_newcomers: "P9",
    safety.the_venue_goes_on: "P10",
    safety.nobody_intrudes: "P11",
    changing.a_standby_gets_nothing: "P11",
    changing.hush_silences_only_its_own_seat: "P11",
    changing.a_move_names_another_gate: "P9",
    sessions.guests_inputs_get_one_answer_and_act_once: "P2 P3",
    sessions.an_ended_session_does_nothing: "P2 P11",
    sessions.one_ticket_plays_in_one_place: "P2 P6",
    sessions.a_ban_holds: "bans",
    sessions.a_lapse_only_stops_the_body: "P6",
    cues.a_cue_is_logged_once: "cues",
    cues.everyone_gets_every_cue: "cues",
    strength.the_load_was_heavy_enough: "run",
    strength.every_fault_struck: "run",
}
TIMED = {
    deadlines.ticks_are_final_in_time: "P4 P7",
    deadlines.the_schedule_is_kept: "P4",
    deadlines.players_are_served_again_in_time: "P7",
    deadlines.guards_hold: "guards",
    covering.a_failed_gate_costs_no_final_tick: "P4",
    covering.a_failed_gate_costs_no_input: "P3",
    sessions.a_ban_takes_at_most_a_second: "bans",
    sessions.an_intent_lapses_in_time: "P6",
    cues.cues_come_before_their_tick: "cues",
}
AFTER_AN_OUTAGE = {waiting.the_venue_waits_for_finality: "P10"}
# Each job gets a copy of this by forking, and so may spoil it.
RECORD = None


def job(doctor, check):
    try:
        if doctor:
            doctor(RECORD)
    except (LookupError, StopIteration, ValueError):
        return []
    return list(check(RECORD))


def words(function):
    return function.__name__.replace("_", " ")


def judge(record, folder):
    global RECORD
    RECORD = record
    if not record.views:
        print("The audit FAILED: no player was shown a final tick.", *record.stuck)
        return False
    checks = UNTIMED | (TIMED if record.timed else {}) | (AFTER_AN_OUTAGE if waiting.outages(record) else {})
    doctors = [(doctor, check) for doctor, check in DOCTORS if check in checks]
    assert {check for _, check in doctors} == checks.keys(), "every check needs a doctor"
    jobs = [(None, check) for check in checks] + doctors
    with multiprocessing.get_context("fork").Pool(min(multiprocessing.cpu_count(), 8), maxtasksperchild=1) as pool:
        results = dict(zip(jobs, pool.starmap(job, jobs, chunksize=1)))
    breaches = {check: results[None, check] for check in checks}
    unnoticed = [words(doctor) for doctor, check in doctors if not set(results[doctor, check]) - set(breaches[check])]

    report = {"counts": {name: count for name, (count, _) in strength.counts(record).items()}}
    if record.timed:
        report["guards"] = {name: round(figure, 3) for name, (figure, _) in deadlines.figures(record).items()}
        report["recovery in ms: of ticks, and for the last player"] = {
            f"{(fault.struck - record.began) / 1e6:.1f} s, {fault.do} {' '.join(fault.parts)[:60]}": times
            for fault, *times in deadlines.recoveries(record)
        }
    for title, lines in report.items():
        print(f"\n{title}", *(f"  {name}: {value}" for name, value in lines.items()), sep="\n")
    print()
    for check, promises in checks.items():
        print(f"{f'FAIL ({len(breaches[check])})' if breaches[check] else 'ok':11} {promises:7} {words(check)}")
        print("".join(f"      {breach[:400]}\n" for breach in breaches[check][:5]), end="")
    print(f"{len(doctors) - len(unnoticed)} of {len(doctors)} doctored records were caught.", *unnoticed, sep="\n  Not: ")

    passed = not unnoticed and not any(breaches.values())
    report |= {"passed": passed, "unnoticed": unnoticed, "breaches": {words(c): found for c, found in breaches.items() if found}}
    (folder / "audit.json").write_text(json.dumps(report, indent=1))
    print("The audit passed." if passed else f"The audit FAILED. Every breach is in {folder / 'audit.json'}.")
    return passed
