"""The checks of standbys, a hush and `Move`. Inputs that cross a change of gate are held by the checks of all inputs."""

from collections import defaultdict

from . import wire
from .lurker import ENOUGH_FRAMES
from .wire import SECOND


def across_a_change(record, moved=False):
    """Inputs that a hushed gate and another both answered. With `moved`, only if the first had just sent `Move`."""
    moves, changes = defaultdict(list), defaultdict(list)
    for heard, player, gate, _ in record.moves:
        moves[player, gate].append(heard)
    for sent, player, gate in record.hushes:
        if not moved or any(sent - 5 * SECOND < heard < sent for heard in moves[player, gate]):
            changes[player].append((sent, gate))
    for key, entry in record.inputs.items():
        for sent, old in changes.get(entry.player, ()):
            if abs(entry.sent - sent) < 2 * SECOND:
                gates = {a.gate for a in entry.answers if sent < a.heard < (entry.resent or 2**63)}
                if old in gates and len(gates) > 1:
                    yield key, entry
                    break


def a_standby_gets_nothing(record):
    for name, good, kinds in record.standbys:
        if set(kinds) - {wire.CLOSE, wire.SLOW_DOWN} - ({wire.READY} if good else set()):
            yield f"{name} was sent kinds {kinds}"
        if good and wire.READY not in kinds:
            yield f"{name}: the good ticket was never told `Ready`, so nothing was tested"


def hush_silences_only_its_own_seat(record):
    for name, should, frames in record.silencings:
        if frames > 0 if should else frames < ENOUGH_FRAMES:
            yield f"{frames} frames came after a hush: {name}"


def a_move_names_another_gate(record):
    for heard, player, gate, address in record.moves:
        if address and (address not in record.publics or address == record.publics[gate]):
            yield f"{record.gates[gate]} sent player {player} to {address!r} at {heard}"
