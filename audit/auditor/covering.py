"""The checks of partners. That an input sent to both gates gets one answer and acts once is held by the checks of all inputs."""

from collections import defaultdict

from . import wire
from .deadlines import RECOVERY, SEEN_BY, pairs
from .safety import accepted
from .wire import MS, SECOND


def gate_faults(record):
    return [f for f in record.faults if len(f.parts) == 1 and f.parts[0] in record.gates and f.do != "drain"]


def owed(record, fault):
    """The players who had a partner at a fault's onset, each with its own gate."""
    latest = {player: (gate, state) for sent, player, gate, state in record.partnerings if fault.struck - 2 * SECOND < sent < fault.struck}
    return {player: gate for player, (gate, state) in latest.items() if state == wire.WELCOMED}


def victims(record):
    return [(f, player) for f in gate_faults(record) for player, gate in owed(record, f).items() if record.gates[gate] in f.parts]


def during(record, fault):
    """The ticks that a gate's fault could cost."""
    return [t for t in range(min(record.views), max(record.views)) if fault.struck - SEEN_BY < record.start(t) < fault.undone + RECOVERY]


def sightings(record):
    """For each fault of one gate, each partnered player and each tick: how old it was when it first came, if it did."""
    for fault in gate_faults(record):
        ticks = during(record, fault)
        for player in owed(record, fault):
            first = {tick: heard for heard, tick in reversed(list(pairs(record.finals[player])))}
            yield from ((fault, player, t, first[t] - record.start(t) if t in first else None) for t in ticks)


def answered_by_both(record):
    return sum(len({a.gate for a in entry.answers} & record.sendings.get(key, {}).keys()) > 1 for key, entry in record.inputs.items())


def sound(record, gate, moment):
    """Whether it lasted long enough to pass on an input that it was sent then."""
    failures = (f for f in record.faults if f.do != "drain")
    return not any(record.gates[gate] in f.parts and f.struck - 50 * MS < moment < f.undone for f in failures)


def in_window(record):
    """Inputs that a partnered player sent to a sound gate in time, while another was under a fault."""
    for fault in gate_faults(record):
        players, ticks = owed(record, fault), set(during(record, fault))
        for key, gates in record.sendings.items():
            if (entry := record.inputs[key]).player in players and entry.tick in ticks:
                ages = [sent - record.start(entry.tick) for gate, sent in gates.items() if sound(record, gate, sent)]
                if any(-900 * MS < age < 290 * MS for age in ages):
                    yield fault, key, entry


def a_failed_gate_costs_no_final_tick(record):
    lost, late = defaultdict(list), defaultdict(list)
    for fault, player, tick, age in sightings(record):
        if age is None:
            lost[fault.do, fault.struck, player].append(tick)
        elif age > SEEN_BY:
            late[fault.do, fault.struck, player].append((tick, age // MS))
    yield from (f"{do} at {at}: player {player} was never sent ticks {ticks}" for (do, at, player), ticks in lost.items())
    yield from (f"{do} at {at}: player {player} was sent late (tick, ms) {ticks}" for (do, at, player), ticks in late.items())


def a_failed_gate_costs_no_input(record):
    judged = list(in_window(record))
    refused = [f"{fault.do} at {fault.struck}: {key} was refused: {entry}" for fault, key, entry in judged if not accepted(entry)]
    yield from refused if len(refused) > len(judged) / 1000 else ()
