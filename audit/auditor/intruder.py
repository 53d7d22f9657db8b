"""Attempts on P11. Each is reported as what was tried, whether it should get in, and whether it did.

Every kind has an honest twin that should, so that a probe that reaches nothing cannot pass.
"""

import asyncio
import contextlib
import datetime
import hmac
import os
import socket
import tempfile
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ed25519

from . import wire
from .links import FAILURES, WebSocket, WebTransport, trusting_tls
from .venue import address, token
from .watch import get

PATIENCE_S = 60
FOR_PLAYERS_ONLY = {wire.WELCOME, wire.FRAME, wire.ANSWERS, wire.EXACT, wire.LEFT, wire.VENUE_PART, wire.VENUE_ROOT}


class Caller:
    """A connection that keeps all that it hears."""

    def __init__(self, venue, transport=WebSocket, gate=0, patience_s=10):
        self.venue, self.transport, self.gate, self.patience_s, self.heard = venue, transport, gate, patience_s, []

    async def __aenter__(self):
        # A gate may turn away a handshake that a busy computer made slow.
        for tries_left in reversed(range(5)):
            try:
                opening = self.transport.open(*self.venue.public(self.gate), lambda packet: self.heard.extend(wire.split(packet)))
                self.link = await asyncio.wait_for(opening, self.patience_s)
                return self
            except FAILURES:
                if not tries_left:
                    raise

    async def __aexit__(self, *_):
        self.link.abort()

    async def repeat(self, packet, until, seconds=PATIENCE_S):
        """The contents of the first reply of a kind in `until`, if any comes."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and not self.link.closed:
            with contextlib.suppress(*FAILURES):
                await self.link.send(packet)
            await asyncio.sleep(0.3)
            for kind, contents in self.heard:
                if kind in until:
                    return contents
        return None

    def got_in(self):
        return any(kind in FOR_PLAYERS_ONLY or kind == wire.TURNED_AWAY for kind, _ in self.heard)


def bad_tickets(venue, player):
    claims = {"sub": str(player), "exp": int(time.time()) + 3600}
    mine, theirs = venue.ticket(player - 1).split("."), venue.ticket(player).split(".")
    public_key = (venue.keys / "tickets.pub").read_bytes()
    return {
        "an empty ticket": "",
        "a ticket that expired 5 s ago": venue.ticket(player, valid_s=-5),
        "a ticket that never expires": token({"sub": str(player)}, venue.sign),
        "a ticket signed with another key": token(claims, ed25519.Ed25519PrivateKey.generate().sign),
        "an unsigned ticket": token(claims, lambda _: b"", "none"),
        "a ticket with the public key as its secret": token(claims, lambda d: hmac.digest(public_key, d, "sha256"), "HS256"),
        "another's claims under one's own signature": ".".join([mine[0], theirs[1], mine[2]]),
    }


def meddling(body, tick, seat=0):
    return wire.inputs(body, [(4_000_000, tick, bytes(4))], seat), wire.leave(body, seat)


async def at_the_door(venue, transport, name, packet):
    async with Caller(venue, transport) as caller:
        await caller.repeat(packet, FOR_PLAYERS_ONLY | {wire.CLOSE}, 3)
        return f"{name}, by {transport.__name__}", False, caller.got_in()


async def with_a_ticket(venue, player, packet_for):
    """Comes in honestly and sends a packet. Returns whether it came in, and the bodies that replies were about."""
    for _ in range(10):
        async with Caller(venue) as caller:
            if contents := await caller.repeat(wire.hello(1, venue.ticket(player)), {wire.WELCOME}, 6):
                welcome = wire.read_welcome(contents)
                packet = packet_for(welcome.body, wire.tick_at(welcome.terms, wire.now()) + 5)
                await caller.repeat(packet, {wire.CLOSE, wire.LEFT, wire.ANSWERS}, 3)
                replies = [c for kind, c in caller.heard if kind in (wire.ANSWERS, wire.LEFT)]
                return True, {int.from_bytes(contents[:4], "little") for contents in replies}
    return False, set()


async def come_in(venue, player):
    await with_a_ticket(venue, player, lambda body, tick: wire.inputs(body, [(1, tick, bytes(4))]))


async def go_out(venue, player):
    for _ in range(10):
        if (await with_a_ticket(venue, player, lambda body, _: wire.leave(body)))[1]:
            return True
    return False


async def as_a_player(venue, player, victim_player, victim):
    attempts = {name: wire.hello(1, ticket) for name, ticket in bad_tickets(venue, victim_player).items()}
    attempts["acting and asking with no ticket"] = b"".join(meddling(victim, 1)) + wire.ask_exact(1, victim)
    results = await asyncio.gather(
        *(at_the_door(venue, transport, *attempt) for attempt in attempts.items() for transport in (WebSocket, WebTransport))
    )
    for name, packet_for in {
        "moving another's body": lambda _, tick: meddling(victim, tick)[0],
        "making another's body leave": lambda _, tick: meddling(victim, tick)[1],
        "both, from a second seat": lambda _, tick: b"".join(meddling(victim, tick, seat=1)),
    }.items():
        came_in, bodies = await with_a_ticket(venue, player, packet_for)
        results += [("a good ticket", True, came_in), (name, False, victim in bodies)]
    for kind in range(10):
        await with_a_ticket(venue, player, lambda *_: wire.message(kind, os.urandom(12)) + os.urandom(kind * 7_500))
    return [*results, ("making one's own body leave", True, await go_out(venue, player))]


def as_an_operator(venue):
    secret = venue.operator_token
    offers = {"nothing": None, "an empty token": "", "half the token": secret[: len(secret) // 2]}
    offers |= {"the token and more": secret + "0", "a ticket": venue.ticket(1), "the token": secret}
    for name, part in venue.parts.items():
        for path in ("/status", "/metrics") if "monitor" in part else ():
            for offer, value in offers.items():
                headers = {} if value is None else {"Authorization": f"Bearer {value}"}
                status, _ = get(part["monitor"], path, headers, PATIENCE_S)
                yield f"{path} of {name} with {offer}", value == secret, status == 200


def forge_member(venue, member, path):
    """A member's certificate in all but its key and its signature."""
    real = x509.load_pem_x509_certificate((venue.keys / f"{member}.pem").read_bytes())
    key, today = ed25519.Ed25519PrivateKey.generate(), datetime.datetime.now(datetime.UTC)
    day = datetime.timedelta(days=1)
    forged = x509.CertificateBuilder(
        real.issuer, real.subject, key.public_key(), real.serial_number, today - day, today + day, list(real.extensions)
    ).sign(key, None)
    return write_pair(forged, key, path)


def write_pair(certificate, key, path):
    pem = serialization.Encoding.PEM
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(certificate.public_bytes(pem) + secret)
    return path


def inner_port_takes(inner, certificate):
    """Whether the part says anything after the handshake, or so much as keeps the connection, in any of three tries."""
    context = trusting_tls()
    if certificate:
        context.load_cert_chain(certificate)
    for _ in range(3):
        try:
            with context.wrap_socket(socket.create_connection(address(inner), PATIENCE_S)) as connection:
                if connection.recv(1):
                    return True
        except TimeoutError:
            return True
        except OSError:
            pass
    return False


async def as_a_member(venue, folder):
    member = next(name for name in venue.parts if name.startswith("sim"))
    offers = {"no certificate": None, "a forged certificate": forge_member(venue, member, folder / "forged.pem")}
    offers["the gates' public certificate"] = venue.keys / "self-signed.pem"
    offers["a member's"] = venue.keys / f"{member}.pem"
    attempts = [
        (f"the inner port of {name} with {offer}", offer == "a member's", part["inner"], certificate)
        for name, part in venue.parts.items()
        for offer, certificate in offers.items()
        if (certificate is None or certificate.exists()) and name != member
    ]
    taken = await asyncio.gather(*(asyncio.to_thread(inner_port_takes, *attempt[2:]) for attempt in attempts))
    return [(name, should, did) for (name, should, *_), did in zip(attempts, taken)]


def throw_garbage(venue):
    """At every port. A process that dies of it is found by the check of P10."""
    for part in venue.parts.values():
        for port in (address(part[key]) for key in ("inner", "public", "monitor") if key in part):
            for garbage in (os.urandom(100_000), b"\x16\x03\x01\xff\xff" + bytes(70_000), b"GET /" + b"a" * 100_000):
                with contextlib.suppress(OSError), socket.create_connection(port, 2) as connection:
                    connection.sendall(garbage)
            with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                for size in (0, 1, 20, 1200, 1200, 9000):
                    datagrams.sendto(os.urandom(size), port)


async def intrude(venue, player, victim_player, victim):
    throw_garbage(venue)
    operators = list(as_an_operator(venue))
    with tempfile.TemporaryDirectory() as folder:
        members = await as_a_member(venue, Path(folder))
    players = await as_a_player(venue, player, victim_player, victim)
    return [*operators, *players, *members]
