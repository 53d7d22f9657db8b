"""What stories are written with. It acts and takes notes. Only checks.py judges."""

import asyncio
import csv
import hashlib
import json
import random
import re
import secrets
import subprocess
import time
from collections import Counter, namedtuple
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .cluster import BOT_COUNT, Cluster, Stuck, https, until
from .guest import Guest, knock, ticket

Story = namedtuple("Story", "play seconds")
Reply = namedtuple("Reply", "code body")
STORIES = {}
STAGE_BLOCK = [70.0, 0.0, 130.0, 10.0]


class Skipped(Exception):
    pass


def story(seconds):
    """`seconds` is about how long it takes, so that the longest start first."""

    def register(play):
        STORIES[play.__name__.replace("_", "-")] = Story(play, seconds)
        return play

    return register


def public_pem(key):
    return key.public_key().public_bytes(serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo).decode()


def venue_file(blocks, zone):
    rows = ", ".join(f"{{ rect = {rect}, height = 2.0 }}" for rect in blocks)
    return f"""size = [200, 160]
blocks = [{rows}]
[zones]
pit = [70, 10, 130, 70]
plaza = [0, 75, 200, 160]
stage = {{ rect = {STAGE_BLOCK}, admits = ["performer"] }}
{zone} = {{ rect = [0, 10, 30, 40], calm = true, outline = [[0, 10], [30, 10], [0, 40]] }}
"""


def set_list(tag, items, length_s, beats=()):
    moments = lambda n: "".join(f', {{ at_s = {at}, for_s = 0, topic = "beat", data = "{tag} {n} at {at}" }}' for at in beats)  # noqa: E731
    item = '[[item]]\ntitle = "{0} {1}"\nlength_s = {2}\ncues = [{{ topic = "song", data = "{0} {1}" }}{3}]\n'
    return "".join(item.format(tag, n, length_s, moments(n)) for n in range(items))


class Stage:
    def __init__(self, name, options):
        self.program, self.seed, self.port, self.root = options.program, options.seed, options.port, options.out / name
        self.old_program = options.old_program
        self.random, self.began = random.Random(f"{options.seed} {name}"), time.monotonic()
        (self.root / "logs").mkdir()
        lists = "calls effects surveys guests fans histories facts deaths lost void waived".split()
        self.record = {"story": name, "seed": options.seed} | {key: [] for key in lists}
        self.settling_turns = 30  # For how many turns of 0.3 s a player resends on a seat whose session has ended.
        self.era, self.clusters, self.guests, self.mounts = 0, [], [], []
        self.tokens, self.ticket_keys, self.strangers = {}, {}, iter(range(900_000, 10**6))

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def say(self, text):
        print(f"[{self.now():7.2f}] {text}", flush=True)

    def expect(self, check, what, got, want=True):
        """A promise: `got` must be `want`."""
        self.say(f"expect {check}: {what}: got {got!r}, want {want!r}")
        self.record["facts"].append({"check": check, "what": what, "got": got, "want": want})
        return got == want

    def control(self, what, got, want=True):
        """The twin of a promise, which shows that the fault struck or that the probe can tell. If it fails the story is void."""
        self.say(f"control: {what}: got {got!r}, want {want!r}")
        if got != want:
            self.record["void"].append(f"control failed: {what}: got {got!r}, want {want!r}")

    async def prepare(self, cluster=None, **layout):
        self.cluster = cluster or await Cluster(self).init(**layout)
        self.clusters.append(self.cluster)
        self.ticket_keys["first"] = serialization.load_pem_private_key((self.cluster.keys / "tickets.key").read_bytes(), None)
        return self.cluster

    async def open(self, guests=4, bots=True, **layout):
        cluster = self.cluster if self.clusters else await self.prepare(**layout)
        await cluster.up()
        await self.get_pass()
        if bots:
            cluster.bots()
        # Some stamp ahead, so that accepted inputs are always waiting for their ticks.
        self.guests = [Guest(self, 100_001 + n, self.ticket_keys["first"], [0, 24, 2, 12][n % 4]) for n in range(guests)]
        await self.playing()
        if bots:
            await until("the bots come in", self.crowded)
        return cluster

    async def crowded(self):
        return ((await self.cluster.status()).get("bodies") or 0) >= 30

    async def get_pass(self):
        self.tokens["operator"] = (await self.cluster.operate("pass")).out.strip()

    async def playing(self, what="every player has inputs accepted, and gets final ticks", seconds=60):
        marks = [(g, g.accepted + 3, len(g.notes["finals"]) + 10) for g in self.guests if g.rejoins and g.acting]
        return await until(what, lambda: all(g.accepted >= a and len(g.notes["finals"]) >= f for g, a, f in marks), seconds)

    def blackout(self, hold=True):
        """SIGKILL to everything. With `hold`, players make no new input until `come_back` has looked at their bodies."""
        self.cluster.kill()
        for guest in self.guests:
            guest.acting &= not hold

    async def come_back(self, cluster=None, bots=True):
        await asyncio.sleep(0.3)
        self.era += 1
        self.cluster = cluster or self.cluster
        staying = [(g, len(g.notes["exacts"]) + 4) for g in self.guests if g.rejoins]
        for guest, _ in staying:
            guest.ask_again()
        await self.cluster.up()
        await self.get_pass()
        await until("every player is back, and sees their body", lambda: all(len(g.notes["exacts"]) >= n for g, n in staying))
        for guest, _ in staying:
            guest.acting = True
        if bots:
            self.cluster.bots()
        return await self.playing(None, 30) or self.expect("goes_on", f"after restart {self.era}, players who stayed have inputs accepted again", False)

    async def api(self, method, path, body=None, director=1, who="operator", key=None, seconds=15, **labels):
        data = b"" if body is None else body.encode() if isinstance(body, str) else json.dumps(body).encode()
        call = {"began": self.now(), "era": self.era, "director": director, "who": who, "method": method, "path": path, "key": key} | labels
        address, headers = self.cluster.parts[f"director-{director}"]["monitor"], {"Idempotency-Key": key} if key else {}
        code, text = await https(address, self.cluster.authority, self.tokens[who], method, f"/api/v1{path}", data, headers, seconds)
        reply = Reply(code, json.loads(text) if code == 200 else text.strip())
        self.record["calls"].append(call | {"ended": self.now(), "code": code, "reply": reply.body if len(text) < 8000 else None})
        if not labels.get("quiet"):
            self.say(f"{who} at director-{director}: {method} {path} {key or ''} -> {code} {text.strip()[:300]}")
        return reply

    async def insist(self, method, path, body=None, effect=None, key=None, director=1, **more):
        """Retries with one key, as the API's schema says to. `effect` is (field, key, value): what must be so from then on."""
        key = key or secrets.token_hex(8)
        for attempt in range(40):
            reply = await self.api(method, path, body, (director + attempt) % 3, key=key, **more)
            if reply.code not in (0, 503):
                break
            await asyncio.sleep(0.25)
        else:
            raise Stuck(f"{method} {path} is answered")
        if effect:
            assert reply.code == 200, reply
            self.confirmed(reply.body["tick"], *effect)
        return reply

    async def in_bulk(self, calls, who="operator", lines=24, directors=(0, 1, 2)):
        """Makes very many calls over kept connections, with no notes. It counts the answers by their status."""
        calls, counts = iter(calls), Counter()

        async def line(n):
            host, port = self.cluster.parts[f"director-{directors[n % len(directors)]}"]["monitor"].split(":")
            writer = None
            for method, path, body in calls:
                data, code = json.dumps(body).encode(), 0
                head = f"{method} /api/v1{path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {self.tokens[who]}\r\n"
                head += f"Idempotency-Key: {secrets.token_hex(8)}\r\nContent-Length: {len(data)}\r\n\r\n"
                for _ in range(10):
                    try:
                        async with asyncio.timeout(15):
                            if not writer:
                                reader, writer = await asyncio.open_connection(host, int(port), ssl=self.cluster.authority)
                            writer.write(head.encode() + data)
                            reply = (await reader.readuntil(b"\r\n\r\n")).decode()
                            await reader.readexactly(int(re.search(r"content-length: (\d+)", reply, re.I)[1]))
                        if (code := int(reply.split()[1])) != 503:
                            break
                    except (OSError, EOFError, TimeoutError):
                        writer = None
                counts[code] += 1
                if code in (0, 503):
                    break
            if writer:
                writer.transport.abort()

        await asyncio.gather(*map(line, range(lines)))
        self.say(f"in bulk: {dict(counts)}")
        return counts

    async def read(self, path, **more):
        reply = await self.insist("GET", path, **more)
        assert reply.code == 200, reply
        return reply.body

    def confirmed(self, tick, field, key, value):
        self.record["effects"].append({"at": self.now(), "era": self.era, "tick": tick, "field": field, "key": str(key), "value": value})

    async def ban(self, player, reason="no", **more):
        return await self.insist("PUT", f"/bans/{player}", {"reason": reason}, ("bans", player, f"ban player {player} ({reason})"), **more)

    async def unban(self, player, **more):
        return await self.insist("DELETE", f"/bans/{player}", None, ("bans", player, None), **more)

    def mint(self, label):
        self.tokens[label] = secrets.token_hex(16)
        return {"token_sha256": hashlib.sha256(self.tokens[label].encode()).hexdigest()}

    async def appoint(self, name, label=None, **more):
        return await self.insist("PUT", f"/stewards/{name}", self.mint(label or name), ("stewards", name, label or name), **more)

    async def dismiss(self, name, **more):
        return await self.insist("DELETE", f"/stewards/{name}", None, ("stewards", name, None), **more)

    async def doors(self, closed, **more):
        return await self.insist("PUT", "/doors", {"closed": closed}, ("doors", "closed", closed), **more)

    def ticket_key(self, label):
        return self.ticket_keys.setdefault(label, Ed25519PrivateKey.generate())

    async def accept_keys(self, *labels, **more):
        body = {"keys": [public_pem(self.ticket_key(label)) for label in labels]}
        reply = await self.insist("PUT", "/ticket-keys", body, ("keys", "accepted", sorted(labels)), **more)
        for guest in self.guests:
            guest.use(self.ticket_keys[labels[-1]])
        return reply

    async def venue_path(self) -> str:
        """For a change to the venue as it is now. The first release has no versions."""
        reply = await self.insist("GET", "/venue", quiet=True)
        return "/venue" if reply.code == 404 else f"/venue?version={reply.body['version']}"

    async def set_venue(self, blocks, zone="families", **more):
        value = {"blocks": sorted([STAGE_BLOCK, *blocks]), "zone": zone}
        return await self.insist("PUT", await self.venue_path(), venue_file([STAGE_BLOCK, *blocks], zone), ("venue", "is", value), **more)

    async def cue(self, topic, data, for_s=None, ahead_s=None, **more):
        tick = ahead_s and (await self.read("/cues", quiet=True))["tick"] + int(30 * ahead_s)
        effect = ("cues", topic, data) if for_s is None else ("moments", data, topic)
        return await self.insist("POST", "/cues", {"topic": topic, "data": data, "for_s": for_s, "tick": tick}, effect, **more)

    async def run_set_list(self, tag, items=3, length_s=900, beats=()):
        value = [f"{tag} {n}" for n in range(items)]
        return await self.insist("PUT", "/set-list", set_list(tag, items, length_s, beats), ("set_list", "items", value))

    async def furnish(self, tag="a"):
        """One of everything that an operator can have confirmed."""
        base = 200_000 + 100 * (ord(tag) - 96)
        await self.appoint(f"ada-{tag}")
        await self.appoint(f"bob-{tag}")
        await self.appoint(f"cy-{tag}", f"cy-{tag} (old token)")
        await self.appoint(f"cy-{tag}")
        await self.ban(base + 1, f"shoving {tag}", who=f"ada-{tag}")
        await self.ban(base + 2, f"by mistake {tag}", who=f"bob-{tag}")
        await self.unban(base + 2)
        await self.dismiss(f"bob-{tag}")
        self.ticket_key("never")
        await self.accept_keys("first", f"key-{tag}")
        await self.set_venue([[10.0, 80.0, 12.0, 81.0 + ord(tag) - 96]], f"families-{tag}")
        await self.cue("lights", f"lights {tag}")
        await self.run_set_list(f"list {tag}")
        return (await self.doors(True)).body["tick"]

    async def blocks(self):
        ran = await self.cluster.operate("barriers")
        return sorted([float(n) for n in line.split()[1:5]] for line in ran.out.splitlines()[1:]) if ran.code == 0 else None

    async def venue_of_players(self):
        guest = next(g for g in self.guests if g.rejoins)
        guest.venue = None
        return await until("a player is sent the venue", lambda: guest.venue)

    async def knock(self, key, player=None, gate=0, seconds=30, **claims):
        text = ticket(self.ticket_keys[key], player or next(self.strangers), area=[150, 100, 190, 150], **claims)
        answer = await knock(self.cluster, text, gate, seconds, is_shared=1 <= int(player or 0) <= BOT_COUNT)
        self.say(f"a ticket of {key} for {player or 'a stranger'} {claims or ''} at gate-{gate}: {answer}")
        return answer

    async def survey(self, label):
        """Looks at all that has been confirmed, by the API and at the doors. checks.kept says what must be found."""
        await self.cluster.advances()
        found = {"label": label, "at": self.now(), "era": self.era}
        found["bans"] = {ban["player"]: ban["action"] for ban in await self.read("/bans")}
        found["stewards"] = sorted(await self.read("/stewards"))
        found["tokens"] = {}
        for who in [who for who in self.tokens if who != "operator"]:
            reply = await self.insist("GET", "/me", who=who, quiet=True)
            found["tokens"][who] = reply.body["name"] if reply.code == 200 else None
        answers = dict(zip(self.ticket_keys, await asyncio.gather(*(self.knock(k, gate=n) for n, k in enumerate(self.ticket_keys)))))
        found["keys"] = sorted(key for key, answer in answers.items() if answer != "BadTicket")
        found["doors"] = sorted({answer for answer in answers.values() if answer != "BadTicket"})
        named = sorted({e["key"] for e in self.record["effects"] if e["field"] == "bans"})[-6:] if found["keys"] else []
        answers = await asyncio.gather(*(self.knock(found["keys"][0], player, n) for n, player in enumerate(named)))
        found["refused"] = {player: answer == "Banned" for player, answer in zip(named, answers)}
        found["blocks"] = await self.blocks()
        if any(g.rejoins for g in self.guests):
            found["venue"] = await self.venue_of_players()
        programme = await self.read("/cues")
        found["cues"] = {cue["topic"]: cue["data"] for cue in sorted(programme["cues"], key=lambda c: c["tick"])}
        found["set_list"] = programme["set_list"]
        listed = await self.read("/players?name=Guest")
        found["names"] = {p["player"]: [p["name"], p["body"]] for p in listed}
        numbers = {p["player"]: int(p["number"]) for p in listed if "number" in p}  # An old program has none, and shows ids.
        found["inside"] = {str(g.number): [g.name, g.body] for g in self.guests if g.rejoins and g.joined}
        staying = [g for g in self.guests if g.rejoins and g.joined]
        if staying:
            staying[0].people, staying[0].curious = {}, [g.body for g in staying[:8]]
            await until("a player is told who is who", lambda: len(staying[0].people) == len(staying[:8]))
            found["people"] = [staying[0].people[g.body] for g in staying[:8]]
            found["tickets"] = [[g.role, numbers.get(str(g.number), g.number), g.name, "red coat"] for g in staying[:8]]
            staying[0].curious = []
        found["record"] = [[c["tick"], c["by"], c["action"]] for c in await self.read("/calls", quiet=True)]
        self.record["surveys"].append(found)
        return found

    async def history(self, label, store=None, since=0):
        """Once all so far is archived, notes what `replay` says of it. It owes every final tick and call after `since`."""
        mark = self.now()
        through = (await self.insist("POST", "/notes", {"text": f"history {label}"})).body["tick"]
        await self.cluster.archived(through + 100)
        return await self.replay(label, store or self.cluster.store, since, through, mark)

    async def replay(self, label, store, since, through, mark):
        export = self.root / "export.csv"
        export.unlink(missing_ok=True)
        ran, listed = await self.cluster.run("replay", store, "--export", export), await self.cluster.run("replay", store, "--calls")
        bodies, places = {str(row[2]) for guest in self.record["guests"] for row in guest["finals"]}, {}
        if export.exists():
            with open(export) as file:
                places = {f"{r[0]} {r[1]}": [float(r[2]), float(r[3])] for r in csv.reader(file) if r[1] in bodies}
            export.unlink()
        lines = [re.match(r"tick (\d+)  (\S+): (.*?)( \[they .*?\]| \[body \d+\]| \(body \d+\))?( \[refused: .*\])?( \[named .*\])?$", line) for line in listed.out.splitlines()]
        calls = [[int(m[1]), m[2], m[3], bool(m[5])] for m in lines if m]
        found = {"label": label, "era": self.era, "at": mark, "since": since, "through": through, "places": places, "calls": calls}
        self.record["histories"].append(found | {"codes": [ran.code, listed.code], "said": (ran.out + ran.err + listed.err)[-400:]})
        return found

    async def upgrade(self, *flags):
        ran = await self.cluster.run("upgrade", "--data", self.cluster.folder, *flags)
        if ran.code != 0:
            raise Stuck(f"`upgrade {' '.join(map(str, flags))}` succeeds ({ran.err.strip()[-300:]})")
        return ran

    async def restore(self, name, take_over=False, keys=True, store=None, environment=None):
        """Restores into a new folder. What it says is lost is no longer owed."""
        store = store or self.cluster.store
        heir = await self.cluster.successor(name, keys)
        ran = await heir.run("restore", "--store", store, "--data", heir.folder, *["--take-over"] * take_over, environment=environment)
        if ran.code != 0:
            raise Stuck(f"`restore` succeeds ({ran.err.strip()[-300:]})")
        said = json.loads(ran.out.splitlines()[-1])
        self.record["lost"].append({"era": self.era, "after": said["whole_through"], "opens_after": said["opens_after"], "kept_calls": said.get("kept_calls", [])})
        return heir, said

    async def status_says(self, what, code, *words, of=None):
        """`status` must come to exit with this code, and to say all these words."""

        async def probe():
            self.said = await self.cluster.run("status", "--config", (of or self.cluster).config)
            return self.said.code == code and all(re.search(word, self.said.out + self.said.err) for word in words)

        truthful = bool(await until(None, probe, 30, 0.5))
        text = " / ".join(line for line in (self.said.out + self.said.err).splitlines() if not re.search(r"machine \d+ +ready", line))
        self.say(f"status: exit {self.said.code}: {text}")
        return self.expect("status_is_true", f"{what}: exit {code}, and {list(words)}", truthful or f"exit {self.said.code}: {text[-400:]}")

    def library(self, name):
        """One of the C files here, built for LD_PRELOAD."""
        built, source = self.root / f"{name}.so", Path(__file__).with_name(f"{name}.c")
        if not built.exists() and subprocess.run(["cc", "-shared", "-fPIC", "-o", built, source, "-ldl", "-lm"]).returncode:
            raise Skipped(f"it cannot compile {source.name}")
        return str(built)

    def small_disk(self, path, megabytes):
        path.mkdir(parents=True, exist_ok=True)
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", path], capture_output=True).returncode:
            raise Skipped("it may not mount a tmpfs")
        self.mounts.append(path)

    def fill(self, path):
        with open(path / "ballast", "ab", buffering=0) as file:
            for size in (1 << 20, 4096):
                try:
                    while file.write(bytes(size)):
                        pass
                except OSError:
                    pass
        self.say(f"filled {path.name}")

    def free(self, path):
        (path / "ballast").unlink()
        self.say(f"freed {path.name}")

    async def close(self):
        for guest in self.guests:
            if guest.task.done():
                self.record["void"].append(f"a player of the audit crashed: {guest.task.exception()!r}")
            guest.task.cancel()
        for cluster in self.clusters:
            cluster.kill()
        for log in (self.root / "logs").iterdir():
            if panic := re.search(r".*panicked.*\n?.*", log.read_text(errors="replace")):
                self.record["deaths"].append(f"{log.stem}: {panic[0]}")
        for path in self.mounts:
            subprocess.run(["umount", "-l", path])
