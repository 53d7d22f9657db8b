"""Reads the tapes and the notes into one record. Nothing is judged here, and only exact repeats are dropped."""

import bisect
import json
import multiprocessing
import statistics
import struct
from array import array
from collections import Counter, defaultdict, namedtuple

from . import history, wire
from .crowd import read_tape
from .wire import SECOND

PLOTS = "twin", "banned", "silent", "performer"
VIEW = struct.Struct("<IiiHBB")
Answer = namedtuple("Answer", "heard gate answer tick")
# `asked` is when the player first asked that, so the gate answered no sooner.
Exact = namedtuple("Exact", "asked heard gate tick body finding digest state")
# `resent` is when it was last sent with other contents.
Input = namedtuple("Input", "player sent tick intent answers resent")
Fault = namedtuple("Fault", "do parts struck undone majority_lost")


def numbers():
    return array("q")


class Record:
    LISTS = "welcomes turned_away closes pongs exacts bad_scenes strays hushes moves partnerings cues verdicts".split()
    BY_PLAYER = "inputs leaves lefts finals provisionals traffic least_trips sendings".split()

    def __init__(self):
        self.__dict__ |= {name: [] for name in self.LISTS} | {name: {} for name in self.BY_PLAYER}
        self.terms, self.digests, self.views = set(), defaultdict(set), {}
        self.attached, self.began = False, None

    def final_views(self, tick):
        return map(wire.View._make, VIEW.iter_unpack(self.views.get(tick, b"")))

    def start(self, tick):
        """When a tick starts on the auditor's clock, by the newest terms that cover it."""
        terms = next((t for t in self.schedules if t.tick <= tick), self.schedules[-1])
        start = wire.start_of(terms, tick)
        return start - self.ahead[max(bisect.bisect(self.ahead, (start,)) - 1, 0)][1]

    def set_clock(self):
        """The venue's clock against the auditor's, by the quickest pings of each 5 s."""
        self.schedules = sorted(self.terms, reverse=True)
        spans = defaultdict(list)
        for heard, trip, ahead in self.pongs:
            spans[heard - heard % (5 * SECOND)].append((trip, ahead))
        quickest = {span: sorted(pongs)[:9] for span, pongs in sorted(spans.items()) if len(pongs) >= 30}
        self.ahead = [(span, int(statistics.median(a for _, a in pongs))) for span, pongs in quickest.items()] or [(0, 0)]


def asked_by_twins(path):
    """A gate answers the player, so a session that has just taken over may get the answer to its twin's last question."""
    packets = (entry for tape in path.parent.glob("twin-*.tape") for entry in read_tape(tape))
    messages = ((time, player, *message) for time, player, _, sent, packet in packets if sent for message in wire.split(packet))
    return {(player, *struct.unpack("<QI", contents)): time for time, player, kind, contents in messages if kind == wire.ASK_EXACT}


class TapeReader:
    def __init__(self):
        self.record, self.bodies, self.asked, self.seen = Record(), {}, {}, defaultdict(set)
        self.record.finals, self.record.provisionals = defaultdict(numbers), defaultdict(numbers)
        self.record.traffic, self.cues_heard, self.partnered, self.attempts = Counter(), Counter(), set(), {}
        self.kept = {}

    def sent(self, time, player, gate, kind, contents):
        record, body = self.record, int.from_bytes(contents[:4], "little")
        if kind == wire.INPUTS:
            for number, tick, intent in wire.INPUT.iter_unpack(contents[4:]):
                first = record.inputs.setdefault((body, number), Input(player, time, tick, intent, [], None))
                if first.intent != intent:
                    record.inputs[body, number] = first._replace(resent=time)
                elif player in self.partnered:
                    record.sendings.setdefault((body, number), {}).setdefault(gate, time)
        elif kind == wire.HELLO:
            record.began = record.began or time
            self.attempts[player, gate] = int.from_bytes(contents[2:6], "little")
        elif kind == wire.ROLES:
            attempt, _, _, state, _ = wire.ROLES_FIELDS.unpack(contents)
            if attempt > self.attempts.get((player, gate), attempt):
                record.hushes.append((time, player, gate))
            else:
                self.partnered.add(player)
                record.partnerings.append((time, player, gate, state))
        elif kind == wire.LEAVE:
            record.leaves.setdefault(body, time)
        elif kind == wire.ASK_EXACT:
            self.asked.setdefault((player, *struct.unpack("<QI", contents)), time)

    def heard(self, time, player, gate, kind, contents):
        record = self.record
        if kind == wire.FRAME:
            for scene in wire.read_frame(contents, self.kept.setdefault((player, gate), {})):
                self.scene(time, player, scene)
        elif kind == wire.ANSWERS:
            body, entries = wire.read_answers(contents)
            for number, answer, tick in entries:
                known = record.inputs.get((body, number))
                if known and known.player == player:
                    known.answers.append(Answer(time, gate, answer, tick))
                else:
                    record.strays.append((player, body, number))
        elif kind == wire.EXACT:
            tick, body, *rest = wire.read_exact(contents)
            asked = self.asked.get((player, tick, body)) or asked_by_twins(self.path)[player, tick, body]
            record.exacts.append(Exact(asked, time, gate, tick, body, *rest))
        elif kind == wire.PONG:
            trip, ahead, terms = wire.read_pong(contents, time)
            record.pongs.append((time, trip, ahead))
            record.least_trips[player] = min(trip, record.least_trips.get(player, trip))
            record.terms.add(terms)
        elif kind == wire.WELCOME:
            welcome = wire.read_welcome(contents)
            record.welcomes.append((time, player, welcome))
            record.terms.add(welcome.terms)
            self.bodies.setdefault(player, set()).add(welcome.body)
        elif kind in wire.CUE_PAGES:
            cues, self.cues_heard[player] = wire.take_cues(kind, contents, self.cues_heard[player])
            record.cues += [(time, player, cue) for cue in cues]
        elif kind == wire.CUE_VERDICT:
            record.verdicts.append(struct.unpack_from("<QQ", contents))
        elif kind == wire.MOVE:
            record.moves.append((time, player, gate, contents.decode()))
        elif kind == wire.LEFT:
            record.lefts.setdefault(int.from_bytes(contents, "little"), time)
        elif kind in (wire.TURNED_AWAY, wire.CLOSE):
            (record.closes if kind == wire.CLOSE else record.turned_away).append((time, player, contents[4]))

    def scene(self, time, player, scene):
        record = self.record
        if scene.section == wire.OWN:
            record.provisionals[player].extend((time, scene.tick))
        if scene.section != wire.FINAL:
            return
        record.finals[player].extend((time, scene.tick))
        record.digests[scene.tick].add(scene.note)
        views = wire.read_views(scene)
        # A frame may overtake the first Welcome.
        own = player not in self.bodies or (views and views[0].body in self.bodies[player])
        if not own or len(set(views)) != len(views):
            record.bad_scenes.append((time, player, scene.tick, "a body twice" if own else "not its own body first"))
        self.seen[scene.tick].update(VIEW.pack(*view) for view in views)

    def read(self, path):
        self.path = path
        for time, player, gate, sent, packet in read_tape(path):
            if not sent:
                self.record.traffic[player, time // SECOND] += len(packet)
            for kind, contents in wire.split(packet):
                if sent:
                    self.sent(time, player, gate, kind, contents)
                else:
                    self.heard(time, player, gate, kind, contents)
        for tick, views in self.seen.items():
            self.record.views[tick] = b"".join(views)
        return self.record


def read(path):
    return TapeReader().read(path)


def declared(path, machines):
    for line in filter(str.strip, path.read_text().splitlines()):
        fault = json.loads(line)
        parts = fault.get("parts", []) + [name for name, m in machines.items() if m in fault.get("machines", [])]
        yield Fault(fault["do"], parts, int(fault["struck"]), int(fault["undone"]), fault.get("majority_lost", False))


def merged(tapes):
    record = Record()
    for tape in tapes:
        for name in Record.LISTS:
            getattr(record, name).extend(getattr(tape, name))
        for name in ("leaves", "lefts", "finals", "provisionals", "traffic", "least_trips", "sendings", "terms"):
            getattr(record, name).update(getattr(tape, name))
        record.inputs.update(tape.inputs)
        for tick, digests in tape.digests.items():
            record.digests[tick] |= digests
    for tick in sorted(record.digests):
        views = {view for tape in tapes for (view,) in struct.iter_unpack(f"{VIEW.size}s", tape.views.get(tick, b""))}
        record.views[tick] = b"".join(views)
    record.welcomes.sort()
    return record


def load(folder, faults, program, store):
    with multiprocessing.Pool(min(multiprocessing.cpu_count(), 12)) as pool:
        record = merged(pool.map(read, sorted(folder.glob("*.tape"))))
        record.sessions = {plot: pool.map(read, sorted(folder.glob(f"guests/{plot}-*.tape"))) for plot in PLOTS}
    record.guests = merged([session for sessions in record.sessions.values() for session in sessions])
    record.__dict__ |= json.loads((folder / "notes.json").read_text())
    record.faults = [Fault(**fault) for fault in record.faults] + list(declared(faults, record.machines) if faults else [])
    record.set_clock()
    record.replays = history.replays(program, store, min(record.digests, default=0), max(record.digests, default=0))
    record.checkpoints = history.checkpoints(store)
    return record
