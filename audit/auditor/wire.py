"""The players' protocol, from docs/protocol.md."""

import secrets
import struct
import time
from collections import namedtuple

HELLO, PING, INPUTS, LEAVE, ASK_EXACT, ASK_VENUE, BYE, STAND_BY, HUSH, PARTNERED = range(1, 11)
CUES_HEARD, GIVE_CUE, PARTNER, CUES, CUE_VERDICT, PLACED_CUES = 32, 33, 140, 160, 161, 164
WATCH, COVER, KNOWS_PLACES = 11, 13, 1 << 6
CLOSE, WELCOME, TURNED_AWAY, PONG, ANSWERS, SLOW_DOWN, FRAME, LEFT, EXACT, VENUE_PART, MOVE, READY = range(128, 140)
ACCEPTED, LATE, EARLY, NO_BODY, TOO_OLD = range(5)
FOUND, ABSENT, NOT_FINAL_YET, NO_LONGER_KEPT, TRY_AGAIN = range(5)
OWN, OTHERS, FINAL, GRID, FARTHER = range(1, 6)
SIZED = 128
FULL, OVERLOADED = 1, 2
REPLACED, FLOOD, BANNED = 5, 8, 12
DIALLING, WELCOMED, GIVEN_UP = range(3)
MS, SECOND = 1_000, 1_000_000

INPUT = struct.Struct("<IQ4s")
Terms = namedtuple("Terms", "version tick starts venue")
Welcome = namedtuple("Welcome", "attempt player body since last_input terms")
View = namedtuple("View", "body x y z facing pose")
# `note` is the last input of an Own section, and the digest of a Final one. `base` is the scene that its list is written against.
# `sizes` has one for each view, in eighths, or none.
Scene = namedtuple("Scene", "section note tick count lead list base sizes")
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


def hello(attempt, ticket, version=2, seat=0, session=None, resume_at=None, partner_of=None):
    """With no `session`, it begins a new one. `resume_at` is the last input of one that only resumes."""
    session = new_session() if session is None else session
    purpose = b"\0" if resume_at is None else struct.pack("<BI", 1, resume_at)
    purpose = purpose if partner_of is None else struct.pack("<BH", 2, partner_of)
    return message(HELLO, struct.pack("<HIQ", version, attempt, session) + purpose + ticket.encode(), seat)


def knows(additions):
    """For the packet of a hello."""
    return message(WATCH, struct.pack("<IHB", 0, 300, additions))


def stand_by(ticket):
    return message(STAND_BY, ticket.encode())


def hush(attempt, seat=0):
    return message(HUSH, struct.pack("<I", attempt), seat)


def cover(attempt, gate):
    return message(COVER, struct.pack("<IH", attempt, gate))


def partnered(serial, state):
    return message(PARTNERED, struct.pack("<IB", serial, state))


def ask_for_sizes():
    """A Watch of no attempt, which says only what its client knows."""
    return message(11, struct.pack("<IHB", 0, 300, 1 << 5))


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
        kind, _seat, length = struct.unpack_from("<BHH", packet, at)
        at += 5 + length
        if at > len(packet) or length > 1145:
            raise ValueError("a message is longer than its packet, or than 1,150 bytes")
        yield kind, packet[at - length : at]


def read_welcome(contents):
    fields = struct.unpack("<IQIQIQQQI", contents)
    return Welcome(*fields[:5], Terms(*fields[5:]))


def read_pong(contents, arrived):
    """The round trip, how far the venue's clock is ahead, and the terms."""
    echo, received, sent, *terms = struct.unpack("<QQQQQQI", contents)
    return arrived - echo - (sent - received), (received - echo + sent - arrived) // 2, Terms(*terms)


def take_cues(contents, heard, had=None):
    """The cues that are new to a client, and how far it has heard then. For `PlacedCues`, it adds to the places that it has `had`."""
    (after, through), at, cues, places = struct.unpack_from("<QQ", contents), 16, [], {}
    while at < len(contents):
        fields, at = list(struct.unpack_from("<QIQII", contents, at)), at + 28
        for _ in ("topic", "data"):
            end = at + 2 + struct.unpack_from("<H", contents, at)[0]
            fields, at = [*fields, contents[at + 2 : end].decode()], end
        cues.append(Cue(*fields))
        if had is not None:
            (places[cues[-1].number],), at = struct.unpack_from("<Q", contents, at), at + 8
    if after > heard:
        return [], heard
    cues = [cue for cue in cues if cue.number > heard and not (had and places[cue.number] in had)]
    if had is not None:
        had |= {places[cue.number] for cue in cues} - {0}
    return cues, max(heard, through)


def _step(contents, at):
    z = shift = 0
    while True:
        byte = contents[at]
        z, shift, at = z | (byte & 127) << shift, shift + 7, at + 1
        if byte < 128:
            return (-(z + 1) // 2 if z & 1 else z // 2), at


def read_answers(contents):
    """The body, and for each entry its number, its answer and, if accepted, its tick."""
    at, number, tick, entries = 4, 0, 0, []
    while at < len(contents):
        step, at = _step(contents, at)
        number, answer, at = (number + step) % 2**32, contents[at], at + 1
        if answer > TOO_OLD:
            raise ValueError("an unknown answer")
        if answer == ACCEPTED:
            step, at = _step(contents, at)
            tick = (tick + step) % 2**64
        entries.append((number, answer, tick if answer == ACCEPTED else None))
    return struct.unpack_from("<I", contents)[0], entries


def read_frame(contents):
    """A frame's scenes. The grid is stepped over."""
    at, scenes, tick, lead, base = 0, [], 0, None, None
    while at < len(contents):
        section, is_sized, note = contents[at] % SIZED, contents[at] > SIZED, None
        if section == GRID:
            at += 10 + 4 * contents[at + 9]
            continue
        if section == OWN:
            note, at = _step(contents, at + 1)
        elif section == FINAL:
            note, at = int.from_bytes(contents[at + 1 : at + 9], "little"), at + 9
        else:
            at += {OTHERS: 1, FARTHER: 1}[section]
        later, at = _step(contents, at)
        tick, count, at = tick + later, contents[at], at + 1
        has_lead = count > 0 and (section in (OWN, FINAL) or lead is None)
        if has_lead:
            numbers = []
            for old in (lead or (0, 0, 0, 0))[:4]:
                change, at = _step(contents, at)
                numbers.append(old + change)
            lead, at = View(*numbers, contents[at], contents[at + 1]), at + 2
        length, at = _step(contents, at)
        views, sizes, at = contents[at : at + length], [], at + length
        while is_sized and len(sizes) < count:
            sizes, at = sizes + [contents[at] % 16] * (1 + contents[at] // 16), at + 1
        scenes.append(Scene(section, note, tick, count, lead if has_lead else None, views, base, tuple(sizes)))
        base = scenes[-1] if section in (OWN, FINAL) else base
    if at != len(contents):
        raise ValueError("a section is longer than its frame")
    return scenes


def read_views(scene):
    """Those of an Own or a Final scene."""
    if not scene.count:
        return []
    bits = int.from_bytes(scene.list, "little")

    def take(count):
        nonlocal bits
        value, bits = bits & (1 << count) - 1, bits >> count
        return value

    def deeds(wz):
        if not take(1):
            return 0, 0
        z, airborne = take(wz), take(1)
        return z, take(8) if take(1) else 2 * airborne

    def signed(value):
        return value >> 1 ^ -(value & 1)

    views = [scene.lead]
    if kept := [view for view in (read_views(scene.base)[1:] if scene.base else []) if take(1)]:
        wx, wy, wz, wf = take(5), take(5), take(4), take(4)
        for old in kept[: scene.count - 1]:
            x, y = old.x + signed(take(wx)), old.y + signed(take(wy))
            facing = (old.facing + signed(take(wf))) % 256 if take(1) else old.facing
            z, pose = deeds(wz)
            views.append(View(old.body, x, y, old.z + signed(z), facing, old.pose ^ pose))
    wx, wy, wz, wf = take(5), take(5), take(4), take(4)
    ground, stride, k, body = take(take(4)), 6 if take(1) else 1, take(5), take(take(5) + 1)
    while len(views) < scene.count:
        x, y, facing = scene.lead.x + signed(take(wx)), scene.lead.y + signed(take(wy)), take(wf)
        z, pose = deeds(wz)
        views.append(View(body, x, y, ground + z, facing, pose))
        while take(1):
            body += stride << k
        body += stride * take(k)
    return views


def read_exact(contents):
    """The tick, the body, the finding and, if found, the digest and the 56 bytes."""
    tick, body, finding = struct.unpack_from("<QIB", contents)
    digest, state = struct.unpack("<Q56s", contents[13:]) if finding == FOUND else (None, None)
    return tick, body, finding, digest, state


def read_state(state):
    body, x, y, z, intent, last_input, trail, age = struct.unpack_from("<Iiii8x4sIIH", state)
    aloft, jump_wait, shove_left, marks, _, recline = state[38:44]
    pose = (recline >= 16) + 2 * (aloft > 0 or jump_wait > 0) + 4 * (shove_left > 0) + 8 * (marks >> 7) + 16 * (marks & 15)
    height = min(max((50 * z + 32768) // 65536, 0), 4095)
    view = View(body, (max(x, 0) + 256) // 512, (max(y, 0) + 256) // 512, height, intent[1], pose)
    return State(view, intent, last_input, trail, age)
