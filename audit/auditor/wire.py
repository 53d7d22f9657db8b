"""The players' protocol, from docs/protocol.md."""

import secrets
import struct
import time
from collections import namedtuple

from .frames import EARLIER, KEPT, Bits, Scene, View, signed

HELLO, PING, INPUTS, LEAVE, ASK_EXACT, ASK_VENUE, BYE, STAND_BY, ROLES = range(1, 10)
CUES_HEARD, GIVE_CUE, PARTNER, CUES, CUE_VERDICT, PLACED_CUES = 32, 33, 140, 160, 161, 164
WATCH, VENUE_ROOT = 11, 142
NO_GATE, ROLES_FIELDS = 0xFFFF, struct.Struct("<IHIB?")
VERSION, CUE_PAGES = 4, (CUES, PLACED_CUES)
CLOSE, WELCOME, TURNED_AWAY, PONG, ANSWERS, SLOW_DOWN, FRAME, LEFT, EXACT, VENUE_PART, MOVE, READY = range(128, 140)
ACCEPTED, LATE, EARLY, NO_BODY, TOO_OLD = range(5)
FOUND, ABSENT, NOT_FINAL_YET, NO_LONGER_KEPT, TRY_AGAIN = range(5)
OWN, OTHERS, FINAL, GRID, FARTHER = range(1, 6)
FULL, OVERLOADED = 1, 2
REPLACED, FLOOD, BANNED = 5, 8, 12
DIALLING, WELCOMED, GIVEN_UP = range(3)
MS, SECOND = 1_000, 1_000_000

INPUT = struct.Struct("<IQ4s")
Terms = namedtuple("Terms", "version tick starts venue")
Welcome = namedtuple("Welcome", "attempt player body since last_input terms cluster")
Cue = namedtuple("Cue", "number by tick lasts elapsed topic data")
State = namedtuple("State", "view intent last_input trail age")


def now():
    """The auditor's own clock, in microseconds since 1970."""
    return time.time_ns() // 1000


def start_of(terms, tick):
    return terms.starts - (terms.tick - tick) * SECOND // 30


def tick_at(terms, moment):
    return terms.tick + (moment - terms.starts) * 30 // SECOND


def message(kind, contents, seat=0):
    return struct.pack("<BHH", kind, seat, len(contents)) + contents


def new_session():
    return secrets.randbits(64)


def hello(attempt, ticket, version=VERSION, seat=0, session=None, resume_at=None, partner_of=None):
    """With no `session`, it begins a new one. `resume_at` is the last input of one that only resumes."""
    session = new_session() if session is None else session
    purpose = b"\0" if resume_at is None else struct.pack("<BI", 1, resume_at)
    purpose = purpose if partner_of is None else struct.pack("<BH", 2, partner_of)
    return message(HELLO, struct.pack("<HIQ", version, attempt, session) + purpose + ticket.encode(), seat)


def stand_by(ticket):
    return message(STAND_BY, ticket.encode())


def roles(attempt, serial=0, state=0, has_former=False, covers_for=NO_GATE, seat=0):
    return message(ROLES, ROLES_FIELDS.pack(attempt, covers_for, serial, state, has_former), seat)


def hush(attempt, seat=0):
    """The player has moved on from the seat of this attempt."""
    return roles(attempt + 1, seat=seat)


def cover(attempt, gate):
    return roles(attempt + 1, covers_for=gate)


def cues_heard(through):
    return message(CUES_HEARD, struct.pack("<Q", through))


def give_cue(body, key, topic, data):
    """For two seconds from now, and to last a second."""
    strings = b"".join(struct.pack("<H", len(text)) + text.encode() for text in (topic, data))
    return message(GIVE_CUE, struct.pack("<IQQII", body, key, 0, 30, 0) + strings)


def ping(echo):
    return message(PING, struct.pack("<Q", echo))


def inputs(body, entries, seat=0):
    return message(INPUTS, struct.pack("<I", body) + b"".join(INPUT.pack(*e) for e in entries), seat)


def leave(body, seat=0):
    return message(LEAVE, struct.pack("<I", body), seat)


def ask_exact(tick, body):
    return message(ASK_EXACT, struct.pack("<QI", tick, body))


def split(packet):
    """Each message's kind and contents."""
    at = 0
    while at < len(packet):
        if packet[at] >= 224:
            (short,), header = struct.unpack_from(">H", packet, at), 2
            kind, length = (132, 134, 141, 168)[short >> 11 & 3], short % 2048
        else:
            (kind, _seat, length), header = struct.unpack_from("<BHH", packet, at), 5
        at += header + length
        if at > len(packet) or header + length > 1150:
            raise ValueError("a message is longer than its packet, or than 1,150 bytes")
        yield kind, packet[at - length : at]


def read_welcome(contents):
    fields, rest = struct.unpack_from("<IQIQIQQQI", contents), contents[56:]
    # The program of `--old-program` names no cluster.
    return Welcome(*fields[:5], Terms(*fields[5:]), struct.unpack_from("<Q", rest)[0] if rest else None)


def read_pong(contents, arrived):
    """The round trip, how far the venue's clock is ahead, and the terms."""
    echo, received, sent, *terms = struct.unpack("<QQQQQQI", contents)
    return arrived - echo - (sent - received), (received - echo + sent - arrived) // 2, Terms(*terms)


def take_cues(kind, contents, heard, had=None):
    """The cues that are new to a client, and how far it has heard then. It adds to the places that it has `had`."""
    (after, through), at, cues, places = struct.unpack_from("<QQ", contents), 16, [], {}
    while at < len(contents):
        fields, at = list(struct.unpack_from("<QIQII", contents, at)), at + 28
        for _ in ("topic", "data"):
            end = at + 2 + struct.unpack_from("<H", contents, at)[0]
            fields, at = [*fields, contents[at + 2 : end].decode()], end
        cues.append(Cue(*fields))
        if kind == PLACED_CUES:
            (places[cues[-1].number],), at = struct.unpack_from("<Q", contents, at), at + 8
    if after > heard:
        return [], heard
    cues = [cue for cue in cues if cue.number > heard and not (had and places.get(cue.number) in had)]
    if had is not None:
        had |= {places.get(cue.number, 0) for cue in cues} - {0}
    return cues, max(heard, through)


def _step(contents, at):
    z, at = _count(contents, at)
    return signed(z), at


def _count(contents, at):
    z = shift = 0
    while True:
        byte = contents[at]
        z, shift, at = z | (byte & 127) << shift, shift + 7, at + 1
        if byte < 128:
            return z, at


def read_answers(contents):
    """The body, and for each entry its number, its answer and, if accepted, its tick."""
    at, number, tick, entries = 4, 0, 0, []
    while at < len(contents):
        step, at = _step(contents, at)
        number, answer, at = (number + step) % 2**32, contents[at], at + 1
        if answer >= 128:
            answer, tick = ACCEPTED, (tick + answer - 128) % 2**64
        elif answer > TOO_OLD:
            raise ValueError("an unknown answer")
        elif answer == ACCEPTED:
            step, at = _step(contents, at)
            tick = (tick + step) % 2**64
        entries.append((number, answer, tick if answer == ACCEPTED else None))
    return struct.unpack_from("<I", contents)[0], entries


def read_frame(contents, kept=None):
    """A frame's scenes. The grid is stepped over. For a player who sends receipts, `kept` holds the Own scenes of one gate's earlier frames."""
    at, scenes, near = 1, [], None
    while at < len(contents):
        tag, note, at = contents[at], None, at + 1
        section, later = tag % 8, -(tag >> 4)
        if section == GRID:
            at += 9 + 4 * contents[at + 8]
            continue
        if section == OWN:
            note, at = _count(contents, at)
        elif section == FINAL:
            note, at = int.from_bytes(contents[at : at + 8], "little"), at + 8
        elif section not in (OTHERS, FARTHER):
            raise ValueError("an unknown section")
        if later == -15:
            later, at = _step(contents, at)
        length, at = _count(contents, at)
        tick, packed, at = (scenes[0].tick if scenes else 0) + later, contents[at : at + length], at + length
        source, ticks = Bits(packed[:1]).source()
        base = near if source == EARLIER else kept.get((contents[0], tick - ticks)) if kept and source == KEPT else None
        scenes.append(Scene(section, note, tick, packed, base))
        near = scenes[-1] if packed and section in (OWN, FINAL) else near
        if section == OWN and tag & 8 and kept is not None:
            scenes[-1].lanes()
            kept[contents[0], tick] = scenes[-1]
            if len(kept) > 64:
                del kept[next(iter(kept))]
    if at != len(contents):
        raise ValueError("a section is longer than its frame")
    return scenes


def read_views(scene):
    """Those of an Own or a Final scene."""
    return [View(*lane[:6]) for lane in scene.lanes().values()]


def read_exact(contents):
    """The tick, the body, the finding and, if found, the digest and the 56 bytes."""
    tick, body, finding = struct.unpack_from("<QIB", contents)
    digest, state = struct.unpack("<Q56s", contents[13:]) if finding == FOUND else (None, None)
    return tick, body, finding, digest, state


def read_state(state):
    body, x, y, z, intent, last_input, trail, age = struct.unpack_from("<Iiii8x4sIIH", state)
    aloft, jump_wait, shove_left, marks, _, recline = state[38:44]
    pose = (recline >= 16) + 2 * (aloft > 0 or jump_wait & 15 > 0) + 4 * (shove_left > 0) + 8 * (marks >> 7) + 16 * (marks & 15)
    height = min(max((50 * z + 32768) // 65536, 0), 4095)
    view = View(body, (max(x, 0) + 256) // 512, (max(y, 0) + 256) // 512, height, intent[1], pose)
    return State(view, intent, last_input, trail, age)
