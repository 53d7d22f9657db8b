"""The queue, the feed of events, the broadcast and a show's own rules, through faults, a repair and a live change."""

import asyncio
import contextlib
import json
import shutil
from collections.abc import AsyncIterator
from typing import Any

from auditor import CHECKOUT

from .checks_fans import in_order
from .cluster import Cluster, https, until
from .fan import Fan
from .stage import Stage, story


class Machines(Cluster):
    """One `run --machine` for each machine, with a bundle and a folder of its own."""

    def start(self, names: list[str] | None = None) -> None:
        every = [f"machine-{bundle.name}" for bundle in (self.folder / "machines").iterdir()]
        for name in names or sorted(set(every) - set(self.processes)):
            number, home = name.split("-")[1], self.stage.root / name
            if not home.exists():
                shutil.copytree(self.folder / "machines" / number, home / "etc")
            self.stage.say(f"start {name}")
            files = ["--config", home / "etc/cluster.toml", "--data", home / "data"]
            self.spawn(name, [self.program, "run", *files, "--machine", number])


class Reader:
    """Follows the feed as docs/events.md says to, asking each director in turn."""

    def __init__(self, stage: Stage, limit: int) -> None:
        self.stage, self.limit, self.after, self.turn = stage, limit, "", 0
        self.events: list[dict[str, Any]] = []

    async def read_through(self, note: str) -> None:
        while True:
            self.turn += 1
            cluster, path = self.stage.cluster, f"/api/v1/events?limit={self.limit}{self.after}"
            address = cluster.parts[f"director-{self.turn % 3}"]["monitor"]
            code, text = await https(address, cluster.authority, self.stage.tokens["operator"], "GET", path)
            self.stage.say(f"GET {path} -> {code} {text[-100:].strip()}")
            if code == 200:
                page = json.loads(text)
                self.events += page["events"]
                self.after = f"&after={page['next']}"
                if note in text:
                    return
            elif code not in (0, 503):
                self.stage.expect("the_feed_has_no_gap", path, f"{code} {text}", 200)
                return
            await asyncio.sleep(0 if code == 200 and page["more"] else 0.2)


async def fans_pass(s: Stage, count: int = 8) -> None:
    """Waits until so many more have come, voted and left."""
    first = len(s.record["fans"])
    await until("fans come, vote and leave", lambda: sum(bool(fan["ended"]) for fan in s.record["fans"][first:]) >= count)
    await s.playing()


@contextlib.asynccontextmanager
async def a_vote(s: Stage) -> AsyncIterator[None]:
    """Meanwhile fans keep coming, voting and leaving, and a reader follows the feed."""
    await s.open()
    loaded = await s.cluster.operate("rules", "load", CHECKOUT / "scenarios/games.wasm")
    s.control("the games are loaded", loaded.code, 0)
    await s.insist("POST", "/cues", {"topic": "rules.vote", "data": "1"})
    fans = [Fan(s, stays=True)]
    boards = fans[0].notes["boards"]
    await until("the ballot has been open for a second", lambda: sum(board["ballot"] for board in boards) > 5)

    async def arrive() -> None:
        while True:
            if sum(not fan.is_answered() for fan in fans) < 12:
                fans.append(Fan(s, words=s.random.choice([3, 6, 30])))
            await asyncio.sleep(0.2)

    live, later, end = Reader(s, 7), Reader(s, 10_000), "the vote is over"
    arriving, reading = asyncio.create_task(arrive()), asyncio.create_task(live.read_through(end))
    await until("the feed has a leave", lambda: any(event["kind"] == "left" for event in live.events))
    yield
    arriving.cancel()
    await until("every word is answered, and the fans leave", lambda: all(fan.task.done() for fan in fans[1:]))
    await asyncio.gather(*(fan.task for fan in fans[1:]))
    gone = {fan.body for fan in fans[1:]}
    await until(None, lambda: gone <= {event["body"] for event in live.events if event["kind"] == "left"})
    tick = (await s.insist("POST", "/notes", {"text": end})).body["tick"]
    await until("a last board comes", lambda: boards[-1]["tick"] >= tick)
    s.control(f"{boards[-1]} has votes", sum(boards[-1]["votes"]) >= 8)
    await until("the reader comes to the end", reading.done)
    await until("so does a new reader", (rereading := asyncio.create_task(later.read_through(end))).done)
    await asyncio.gather(reading, rereading)
    await s.survey("after the vote")
    await s.history("after the vote")
    printed = (await s.cluster.run("replay", s.cluster.store, "--events")).out.splitlines()
    replayed = [json.loads(line) for line in printed if '"cursor"' in line]
    s.record["feeds"] = {"live": live.events, "later": later.events, "replayed": replayed}


@story(60)
async def a_vote_under_faults(s: Stage) -> None:
    """Fans come, vote and leave, and the feed is read. Directors, archives, sim nodes, a gate, leaders and then all die."""
    async with a_vote(s):
        c = s.cluster
        for kind in "director", "archive", "sim", "gate-1", "leaders":
            names = [await c.leader("control"), await c.leader("shard")] if kind == "leaders" else c.named(kind)
            c.kill(names)
            await asyncio.sleep(s.random.uniform(0, 2))
            await c.up()
            await fans_pass(s)
        s.blackout(hold=False)
        await s.come_back()
        await fans_pass(s)


@story(50)
async def a_broadcast_under_faults(s: Stage) -> None:
    """A viewer follows the broadcast while one archive, all archives and then all parts die."""
    c, live, movie = await s.prepare(), s.root / "live", s.root / "movie"
    c.config.write_text(f'broadcast = {{ to = "{live}" }}\n' + c.config.read_text())
    await s.open()
    clips: dict[int, bytes] = {}
    names_of_clips: dict[int, str] = {}

    def latest_clip() -> int:
        file = live / "index.json"
        index = json.loads(file.read_text()) if file.exists() else {"shows": []}
        for show in index["shows"]:
            for tick in set(range(show["after"] + 30, show["through"] + 1, 30)) - set(clips):
                folder = [it["name"] for it in index["folders"] if it["after"] < tick][-1]
                names_of_clips[tick] = f"clips/{folder}/{tick:012}.bin"
                clips[tick] = (live / names_of_clips[tick]).read_bytes()
        return max(clips, default=0)

    async def catch_up() -> None:
        tick = await until("a gate has a final tick", c.final_tick)
        await until("the broadcast goes on", lambda: latest_clip() > tick + 30)

    for names in [f"archive-{s.random.randrange(3)}"], c.named("archive"), list(c.parts):
        await catch_up()
        c.kill(names)
        await (catch_up() if len(names) == 1 else asyncio.sleep(s.random.uniform(2, 12)))
        await c.up()
    await catch_up()
    s.expect("the_broadcast_has_no_gap", "clips that it lacks", sorted(set(range(min(clips), max(clips), 30)) - set(clips)), [])
    await s.history("after the broadcast")
    s.expect("clips_are_the_replays", "the exit code", (await c.run("replay", c.store, "--broadcast", movie)).code, 0)
    for place in live, movie:
        other = [tick for tick, clip in clips.items() if clip != (place / names_of_clips[tick]).read_bytes()]
        s.expect("clips_are_the_replays", f"of {len(clips)} that were watched, those that differ in {place.name}", other, [])
    named = [guest.role for guest in s.guests if any(guest.name.encode() in clip for clip in clips.values())]
    s.expect("no_fan_is_named", "the roles of those who are named", named, ["performer"])


@story(50)
async def the_queue_outlives(s: Stage) -> None:
    """24 fans queue at closed doors while a gate, the leader and then all die. They return in reverse. More die as they go in."""
    c = await s.open()
    await s.doors(True)
    await s.insist("PUT", "/queue", {"rate_per_s": 3})
    fans: list[Fan] = []

    async def are_told(some: list[Fan]) -> None:
        since = s.now()
        told = [fan.notes["places"] for fan in some]
        await until("fans are told their places", lambda: all(any(p["at"] > since and p["place"] for p in it) for it in told))

    for wave in range(6):
        fans += [Fan(s, priority=9 * (n == 0 and wave % 2), stays=True) for n in range(4)]
        await are_told(fans[-4:])
        if wave in (1, 3):
            c.kill(["gate-0" if wave == 1 else await c.leader("control")])
        if wave < 5:
            await asyncio.sleep(1.1)
    s.blackout(hold=False)
    for fan in fans:
        fan.task.cancel()
    await s.come_back(bots=False)
    for first in 16, 8, 0:
        for fan in fans[first : first + 8]:
            fan.task = asyncio.create_task(fan.play())
        await are_told(fans[first : first + 8])
        await asyncio.sleep(1.1)
    await are_told(fans)
    s.expect("closed_doors_hold", "who got in", [fan.notes["player"] for fan in fans if fan.body], [])
    s.record["doors_opened"] = s.now()
    await s.doors(False)
    await until("the first get in", lambda: sum(bool(fan.body) for fan in fans) >= 6)
    c.kill(["gate-1", await c.leader("control")])
    await until("all get in", lambda: all(fan.body for fan in fans))
    s.control("some were present throughout, with others behind them", any(in_order(s.record)))


@story(70)
async def a_vote_through_a_repair(s: Stage) -> None:
    """During a vote a machine dies, and a spare takes its parts. Then a second dies, and both come back with their old disks."""
    c = Machines(s)
    await s.prepare(await c.init(outside=True, flags=["--spares", f"{c.network}.4"]))
    c.config.write_text("repair_after_s = 3\n" + c.config.read_text().replace("repair_after_s", "# repair_after_s"))
    await c.run("keys", "--config", c.config)
    async with a_vote(s):
        await s.ban(200_001)
        moving = [name for name in c.on_machine(2) if not name.startswith(("gate", "sim"))]
        c.kill(["machine-2"])

        async def have_moved() -> bool:
            await c.run("repair", "--config", c.config)
            c.load()
            return set(c.on_machine(3)) == set(moving)

        await until("the spare has the dead machine's parts", have_moved, step=1)
        await c.ready(moving)
        await s.ban(200_002)
        # From here every majority needs the spare.
        c.kill(["machine-0"])
        await s.playing()
        c.start(["machine-2"])
        await fans_pass(s)
        await c.up()
        await fans_pass(s)


@story(90)
async def a_vote_through_changes(s: Stage) -> None:
    """During a vote the shards are changed, three times. The second command is killed as the first machine switches."""
    c = await s.prepare(await Machines(s).init(outside=True))
    async with a_vote(s):
        await s.ban(200_001)
        for shards in 3, 2, 1:
            words = ["change", "--config", c.config, "--shards", shards]
            if shards == 2:
                ran = await c.run(*words, kill_when=lambda: len(list(s.root.glob("machine-*/data/parts.generation-*"))) > 3)
                s.control("the command was killed", ran.code, -9)
                c.kill([f"machine-{s.random.randrange(3)}"])
                c.start()
                await c.ready(c.named("control"))
                await fans_pass(s)
            ran = await c.run(*words)
            s.expect("goes_on", f"the change to {shards} shards: {ran.err[-300:]}", ran.code, 0)
            await c.up()
            s.control("the shards' replicas", len(c.named("shard")), 3 * shards)
            for guest in s.guests:
                guest.ask_again()
            await fans_pass(s)
