"""Attempts on P11 by `StandBy` and a hush. What comes back is written down, and judged with the rest of the record."""

import asyncio
import time

from . import wire
from .intruder import PATIENCE_S, Caller, bad_tickets, go_out, meddling
from .links import WebSocket, WebTransport

ENOUGH_FRAMES = 10


def prying(victim):
    return b"".join(meddling(victim, 1)) + wire.ask_exact(1, victim) + wire.message(wire.ASK_VENUE, bytes(8))


async def standing_by(venue, transport, name, ticket, packet, good):
    """Stands by, and then sends a packet. Returns the kinds of message that came."""
    async with Caller(venue, transport) as caller:
        if good:
            await caller.repeat(wire.stand_by(ticket), {wire.READY})
        await caller.repeat(packet if good else wire.stand_by(ticket) + packet, {wire.CLOSE}, 3)
        return f"{name}, by {transport.__name__}", good, sorted({kind for kind, _ in caller.heard})


async def with_a_ticket_that_runs_out(venue, player):
    """A gate that remembers a standby's signature must still look at the clock. A slow computer gets longer tickets."""
    for seconds in (4, 15, 60):
        async with Caller(venue) as caller:
            ticket, expires = venue.ticket(player, valid_s=seconds), time.time() + seconds
            await caller.repeat(wire.stand_by(ticket), {wire.READY}, seconds)
            if any(kind == wire.READY for kind, _ in caller.heard):
                await asyncio.sleep(expires + 1 - time.time())
                await caller.repeat(wire.hello(1, ticket), {wire.CLOSE, wire.WELCOME}, 3)
                break
    return "a hello with the standby's ticket, since expired", True, sorted({kind for kind, _ in caller.heard})


async def as_a_standby(venue, stranger, victim_player, victim):
    """Good tickets are for players who never join, each its own, since a gate keeps one standby for a player."""
    bad = bad_tickets(venue, victim_player)
    attempts = [(f"a standby with {name}", ticket, prying(victim), False) for name, ticket in bad.items()]
    attempts = [(transport, *attempt) for attempt in attempts for transport in (WebSocket, WebTransport)]
    for transport in (WebSocket, WebTransport):
        attempts.append((transport, "acting with no hello", venue.ticket(stranger - len(attempts)), prying(victim), True))
    for name, ticket in bad.items():
        attempts.append((WebSocket, f"a standby's hello with {name}", venue.ticket(stranger - len(attempts)), wire.hello(1, ticket), True))
    return await asyncio.gather(with_a_ticket_that_runs_out(venue, stranger), *(standing_by(venue, *a) for a in attempts))


def frames_for(body, heard, final):
    """How many of a body's frames hold final state, or else provisional state, which is what a hush stops."""
    frames = (wire.read_frame(contents) for kind, contents in heard if kind == wire.FRAME)
    own = (f for f in frames if any(s.section in (wire.OWN, wire.FINAL) and s.packed and s.lead.body == body for s in f))
    return sum(any((scene.section == wire.FINAL) == final for scene in frame) for frame in own)


async def frames_after(caller, body, packet, seconds, final=False):
    """Says the packet for a second, and then counts a body's frames until there are enough or the time is up."""
    await caller.repeat(packet, set(), 1)
    caller.heard.clear()
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and not caller.link.closed and frames_for(body, caller.heard, final) < ENOUGH_FRAMES:
        await caller.repeat(packet, set(), 0.1)
    return frames_for(body, caller.heard, final)


async def sit(caller, player, seat):
    caller.heard.clear()
    contents = await caller.repeat(wire.hello(1, caller.venue.ticket(player), seat=seat), {wire.WELCOME})
    return contents and wire.read_welcome(contents).body


async def hushing(venue, victim_player, accomplice, stranger):
    """Everyone uses the victim's gate and its attempt's number. Returns each attempt, whether it should silence, and the frames."""
    async with Caller(venue) as victim, Caller(venue) as other, Caller(venue) as standby, Caller(venue) as nobody:
        body, _, _ = await asyncio.gather(
            sit(victim, victim_player, 0),
            sit(other, accomplice, 0),
            standby.repeat(wire.stand_by(venue.ticket(stranger)), {wire.READY}),
        )
        await asyncio.gather(*(caller.repeat(wire.hush(1), set(), 0.5) for caller in (other, standby, nobody)))
        elsewhere = await frames_after(victim, body, wire.ping(0), PATIENCE_S)
        neighbour = await sit(victim, accomplice, 1)
        beside = await frames_after(victim, body, wire.hush(1, seat=1) + wire.hush(1, seat=2) + wire.hush(0), PATIENCE_S)
        for _ in range(30):
            if not (own := await frames_after(victim, neighbour, wire.hush(1, seat=1), 1)):
                break
        finals = await frames_after(victim, neighbour, wire.hush(1, seat=1), PATIENCE_S, final=True)
    await go_out(venue, accomplice)
    return [
        ("another player's, a standby's and a stranger's, on other connections", False, elsewhere),
        ("those of other seats of its connection, and its own that names no later attempt", False, beside),
        ("a player's own", True, own),
        ("a player's own, which must leave it its final ticks", False, finals),
    ]


async def lurk(venue, player, accomplice, victim_player, victim):
    standbys, silencings = await asyncio.gather(
        as_a_standby(venue, accomplice - 2, victim_player, victim), hushing(venue, player, accomplice, accomplice - 1)
    )
    return {"standbys": standbys, "silencings": silencings}
