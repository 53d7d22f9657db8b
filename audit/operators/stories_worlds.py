"""What was confirmed, across a power cut, `upgrade`, `restore`, `claim` and `prune`."""

import asyncio
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from auditor import CHECKOUT

from .cluster import Cluster, until
from .guest import Guest
from .stage import Skipped, story


async def last_moment(s, tag):
    """Calls that are answered just before the fault, so that no checkpoint or archive has them."""
    await s.cue("jump", f"moment {tag}", for_s=0, ahead_s=15)
    await s.furnish(tag)


def fingerprint(folder):
    return {str(f.relative_to(folder)): hashlib.sha256(f.read_bytes()).hexdigest() for f in folder.rglob("*") if f.is_file()}


def segments(store):
    return sorted((store / "segments").glob("*.bin"))


def rot(file, at=None):
    data = bytearray(file.read_bytes())
    data[len(data) // 2 if at is None else at] ^= 0x55
    file.write_bytes(data)


@story(50)
async def power_cut(s):
    """kill -9 of everything, three times, each just after one of every call. The control for the stories below."""
    await s.open()
    await s.furnish("a")
    await s.survey("before")
    for tag in "bcd":
        await asyncio.sleep(s.random.uniform(0, 8))
        await last_moment(s, tag)
        s.blackout()
        await s.come_back()
        await s.survey(f"after power cut {s.era}")
    await s.history("at the end")


@story(70)
async def upgrade(s):
    """kill -9, then `upgrade --anew`; again with `--shards 2`, and back to one."""
    await s.open()
    await s.furnish("a")
    await s.survey("before")
    for tag, flags in zip("bcd", (["--anew"], ["--shards", 2], ["--shards", 1])):
        await asyncio.sleep(s.random.uniform(0, 8))
        await last_moment(s, tag)
        s.blackout()
        await s.upgrade(*flags)
        await s.come_back()
        await s.survey(f"after upgrade {flags}")
    await s.history("at the end")


@story(50)
async def restore(s):
    """All disks are lost. `restore`, and then `restore --take-over` from the new history."""
    await s.open()
    for tag, late, take_over in (("a", "b", False), ("c", "d", True)):
        await s.cue("jump", f"moment {tag}", for_s=0, ahead_s=30)
        await s.cluster.archived(await s.furnish(tag) + 300 * take_over)
        await s.survey("before")
        await last_moment(s, late)
        s.blackout()
        before = fingerprint(s.cluster.store)
        heir, _ = await s.restore(f"restored-{tag}", take_over)
        if not take_over:
            s.expect("restore_only_reads", "the store is as it was", fingerprint(s.cluster.store) == before)
        for guest in s.guests:
            guest.use(s.ticket_keys["first"])
        await s.come_back(heir)
        await s.cue("fresh", f"first cue after restore {tag}")
        await s.survey(f"after restore {tag}")
    await s.history("at the end")


@story(40)
async def upgrade_while_waiting(s):
    """Calls are answered while the shard has no majority, or no tick is final, or the store is away. Then kill -9 and `upgrade`."""
    c = await s.open()
    await s.furnish("a")
    for tag, victims in zip("bcd", (["shard0-0", "shard0-1"], c.named("sim"), c.named("archive"))):
        c.kill(victims)
        await asyncio.sleep(6)
        await s.furnish(tag)
        s.blackout()
        await s.upgrade("--anew")
        await s.come_back()
        await s.survey(f"after an upgrade with {victims} down")
    await s.history("at the end")


async def kill_upgrades(s, outside):
    c = await s.open(outside=outside)
    await s.furnish("a")
    await asyncio.sleep(3)
    for tag, resumes in (("b", True), ("c", False), ("d", True)):
        await s.furnish(tag)
        s.blackout()
        kills, stored = 0, {f.name for f in c.store.rglob("*.*")}
        before = fingerprint(c.folder / "parts"), c.config.read_text()
        for delay_ms in range(3, 3000, 3):
            end = s.now() + delay_ms / 1000
            ran = await c.run("upgrade", "--data", c.folder, "--anew", "--take-over", kill_when=lambda: s.now() > end)
            if ran.code == 0 or (fingerprint(c.folder / "parts"), c.config.read_text()) != before:
                break
            if not s.expect("upgrade_can_be_run_again", f"after {kills} killed upgrades the next does not fail", ran.code == -9 or ran.err[-300:]):
                break
            kills += 1
            if resumes and {f.name for f in c.store.rglob("*.*")} != stored:
                s.say("it was killed after it wrote to the store; the operator gives up and starts the old world")
                break
        s.control("some upgrade was killed", kills > 0)
        await s.come_back()
        await s.survey(f"after {kills} killed upgrades")
        await s.history(f"after {kills} killed upgrades")
        await s.status_says(f"after {kills} killed upgrades", 0)


@story(80)
async def upgrade_killed(s):
    """`upgrade` is killed ever later, until one gets through."""
    await kill_upgrades(s, False)


@story(80)
async def upgrade_killed_outside(s):
    """The same with a store outside the folder."""
    await kill_upgrades(s, True)


@story(25)
async def upgrade_after_sigterm(s):
    """Every part is sent SIGTERM at once, and ends with 0. Then `upgrade`."""
    c = await s.open()
    await s.furnish("a")
    c.signal(list(c.parts), signal.SIGTERM)
    for name in c.parts:
        s.expect("runbook", f"{name} ends with", await until(f"{name} ends", lambda: c.ended(name)), [0])
    s.blackout()
    await s.upgrade("--anew")
    await s.come_back()
    await s.survey("after the upgrade")
    await s.history("at the end")


@story(30)
async def upgrade_refuses(s):
    """`upgrade` refuses, and changes nothing, when it is running, lacks a majority, or has an old group. With one bad log it loses nothing."""
    c = await s.open()
    await s.furnish("a")
    ran = await c.run("upgrade", "--data", c.folder, "--anew")
    s.expect("upgrade_refuses", "while the cluster runs", ran.code != 0)
    s.blackout(hold=False)
    old = {name: c.backup(name) for name in c.named("control") + c.named("shard")}
    await s.come_back()
    await asyncio.sleep(5)
    await s.furnish("b")
    s.blackout()
    new = {name: c.backup(name) for name in old}
    cases = {
        "two control logs are gone": lambda: [shutil.rmtree(c.disk(n) / "log") for n in c.named("control")[:2]],
        "two shard logs are gone": lambda: [shutil.rmtree(c.disk(n) / "log") for n in c.named("shard")[:2]],
        "the control group's logs are old": lambda: [c.rewind(n, old[n]) for n in c.named("control")],
        "the shard's logs are old": lambda: [c.rewind(n, old[n]) for n in c.named("shard")],
    }
    for what, harm in cases.items():
        harm()
        before = fingerprint(c.folder)
        ran = await c.run("upgrade", "--data", c.folder, "--anew")
        if not s.expect("upgrade_refuses", f"when {what}", ran.code != 0):
            return
        s.expect("upgrade_refuses", f"and changes nothing when {what}", fingerprint(c.folder) == before)
        for name in new:
            (c.disk(name) / "log").mkdir(exist_ok=True)
            c.rewind(name, new[name])
    c.rewind("control-0", old["control-0"])
    rot(next((c.disk("shard0-0") / "log").glob("*.raftlog")), 3000)
    await s.upgrade("--anew")
    await s.come_back()
    await s.survey("after an upgrade with one old and one rotten log")
    await s.history("at the end")


async def upgrade_short(s, group):
    """A live group would wait for the third. `upgrade` must refuse too, or lose nothing."""
    c = await s.open()
    await s.furnish("a")
    await asyncio.sleep(3)
    leader = await c.leader(group)
    behind, old = [name for name in c.named(group) if name != leader]
    c.kill([behind])
    await s.playing()
    c.pause(running := list(c.processes))
    copy = c.backup(old)
    c.wake(running)
    if group == "shard":
        mark = sum(guest.accepted for guest in s.guests) + 4
        await until("inputs are accepted", lambda: sum(guest.accepted for guest in s.guests) > mark, step=0.002)
    else:
        await s.ban(7, "just before")
    s.blackout()
    c.rewind(old, copy)
    shutil.move(c.disk(leader), s.root / "left-behind")
    ran = await c.run("upgrade", "--data", c.folder, "--anew")
    if ran.code != 0:
        s.say("it refuses, which is right")
        shutil.move(s.root / "left-behind", c.disk(leader))
        await s.upgrade("--anew")
    await s.come_back()
    await s.survey("after the upgrade")
    await s.history("at the end")


@story(30)
async def upgrade_old_shard_disk(s):
    """One replica had been down, one has lost its last writes, and the third's folder is not gathered. Then `upgrade`."""
    await upgrade_short(s, "shard")


@story(30)
async def upgrade_old_control_disk(s):
    """The same in the control group, just after a ban."""
    await upgrade_short(s, "control")


@story(60)
async def restore_twice(s):
    """A restored world runs for a while. Then its disks are lost too, with its history/, and the operator restores from the same store again."""
    first = await s.open()
    await first.archived(await s.furnish("a"))
    await first.archived((await s.doors(False)).body["tick"])
    s.blackout()

    async def would_open_after():
        ran = await first.run("restore", "--store", first.store, "--data", s.root / "trial")
        shutil.rmtree(s.root / "trial", ignore_errors=True)
        return int(re.search(r'"opens_after":(\d+)', ran.out)[1])

    async def steps_up():
        return await would_open_after() > earlier

    async def is_overtaken():
        return await would_open_after() + 45 < s.guests[0].final.tick

    # The tick at which a restore opens goes up in steps. The first is made just after a step, and the second just before one.
    earlier = await would_open_after()
    await until(None, steps_up, 12, 0.3)
    for n, name in enumerate(("first-try", "second-try")):
        heir, _ = await s.restore(name, store=first.store)
        await s.come_back(heir, bots=False)
        s.guests.append(Guest(s, 100_101 + n, s.ticket_keys["first"], 0))
        await s.playing()
        if not n:
            await until(None, is_overtaken, 25, 0.3)
            s.blackout()
            s.guests.pop().task.cancel()
    await s.cue("fresh", "after the second restore")
    await s.survey("after the second restore")


async def restore_past(s, harm):
    c = await s.open(outside=True)
    await s.furnish("a")
    await c.archived(420)
    last = await s.furnish("b")
    await c.archived(last + 360)
    await s.survey("before")
    s.blackout()
    harm(c.store)
    shutil.rmtree(c.store / "doubles")
    ran = await c.run("replay", c.store)
    heir, said = await s.restore("restored", take_over=True)
    whole = said["whole_through"] >= last
    s.expect("restore_loses_seconds", f"calls of tick {last} are in the store with a later checkpoint, and are restored", whole or said)
    s.expect("replay_finds_damage", "`replay` does not pass the damaged store in silence", ran.code != 0 or bool(re.search("damaged|passed over|hole", ran.out + ran.err)))
    for guest in s.guests:
        guest.use(s.ticket_keys["first"])
    await s.come_back(heir)
    await s.survey("after the restore")
    await s.status_says("after the restore", 0)
    last = await s.furnish("c")
    await heir.archived(last + 60)
    s.blackout()
    heir, said = await s.restore("restored-again", take_over=True)
    s.expect("restore_loses_seconds", "a second restore finds the second generation", said["whole_through"] >= last or said)
    await s.come_back(heir)
    await s.survey("after a second restore")


@story(55)
async def restore_hole(s):
    """One early segment is missing from the store."""
    await restore_past(s, lambda store: segments(store)[5].unlink())


@story(55)
async def restore_rotten_segment(s):
    """One byte of an early segment has rotted."""
    await restore_past(s, lambda store: rot(segments(store)[1]))


@story(55)
async def restore_rotten_checkpoint(s):
    """One byte of the last checkpoint has rotted. The control for the two above."""
    await restore_past(s, lambda store: rot(sorted((store / "checkpoints").glob("*.bin"))[-1]))


@story(60)
async def rot_under_a_live_cluster(s):
    """An old segment rots while the show runs. `status` must tell, until an operator accepts that."""
    c = await s.open(outside=True)
    await until("four segments are stored", lambda: len(segments(c.store)) >= 4)
    rot(file := segments(c.store)[1])
    await s.status_says("a segment has rotted", 1, file.name)
    await c.run("claim", "--config", c.config)
    await s.status_says("the rot is accepted", 0)


@story(30)
async def restore_new_keys(s):
    """A restore into a folder with no keys/ accepts only its new ticket key, and keeps the rest."""
    c = await s.open()
    await c.archived(await s.furnish("a"))
    s.blackout()
    heir, said = await s.restore("restored", keys=False)
    s.ticket_keys["new"] = load_pem_private_key((heir.folder / "keys" / "tickets.key").read_bytes(), None)
    s.era += 1
    s.confirmed(said["opens_after"], "keys", "accepted", ["new"])
    s.era -= 1
    for guest in s.guests:
        guest.use(s.ticket_keys["new"])
    await s.come_back(heir)
    await s.survey("after the restore")


@story(40)
async def take_over_live(s):
    """`restore --take-over` while the old cluster still runs: it is shut out, says so, and spoils nothing."""
    s.record["waived"] += ["final_ticks_never_change"]  # Two live copies each have their own.
    old = await s.open(outside=True)
    await old.archived(await s.furnish("a"))
    heir, _ = await s.restore("restored", take_over=True)
    await s.status_says("the old cluster, after a take-over", 1, "claimed|generation")
    await asyncio.sleep(5)
    s.blackout()
    await s.come_back(heir)
    await s.survey("after the restore")
    await s.status_says("the new cluster", 0)
    await s.history("at the end")


@story(75)
async def claim(s):
    """The runbook of worlds.md: the store is gone for good; `claim`; `upgrade --anew`; and then a restore has everything."""
    c = await s.open(outside=True)
    await c.archived(await s.furnish("a") + 300)
    c.kill(c.named("archive"))
    shutil.rmtree(c.store)
    c.store.mkdir()
    c.start()
    await s.status_says("the store has vanished", 1, "hole")
    await s.furnish("b")
    s.expect("runbook", "`claim` succeeds", (await c.run("claim", "--config", c.config)).code, 0)
    await c.archived(await s.furnish("c") + 360)
    s.blackout()
    await s.upgrade("--anew", "--take-over")
    await s.come_back()
    await s.status_says("after `claim` and `upgrade --anew`", 0)
    await s.survey("after the upgrade")
    await c.archived(await s.furnish("d"))
    s.blackout()
    heir, _ = await s.restore("restored")
    await s.come_back(heir)
    await s.survey("after the restore")


@story(40)
async def moved_folders(s):
    """The live cluster's folders are copied to other disks: `status` says so, `claim` mends it, and nothing is lost."""
    c = await s.open(outside=True)
    await c.archived(await s.furnish("a"))
    s.blackout()
    shutil.move(c.folder / "parts", s.root / "old-parts")
    shutil.copytree(s.root / "old-parts", c.folder / "parts")
    await s.come_back()
    await s.status_says("the folders were moved", 1, "copy")
    await s.furnish("b")
    s.expect("runbook", "`claim` succeeds", (await c.run("claim", "--config", c.config)).code, 0)
    await s.status_says("after `claim`", 0)
    await s.survey("after `claim`")
    await s.history("at the end")


def opened_at(store):
    return max((int(file.stem) for file in (store / "openings").glob("*.bin")), default=0)


@story(70)
async def prune_live(s):
    """`prune` twice while the show runs. What is left replays, restores with everything, and upgrades."""
    c = await s.open()
    await s.furnish("a")
    await s.insist("POST", "/set-list/skip", effect=("set_list", "item", 1))
    await s.cue("later", "a cue that waits", ahead_s=600)
    for through in (660, 1020):
        await c.archived(through)
        s.expect("runbook", "`prune` succeeds", (await c.run("prune", c.folder, "--older-than", "1s")).code, 0)
        s.control("it has deleted something", int(segments(c.store)[0].stem) > through - 420)
    await asyncio.sleep(12)
    await s.status_says("after `prune`", 0)
    await s.history("after `prune`", since=opened_at(c.store))
    s.blackout()
    heir, _ = await s.restore("restored")
    await s.come_back(heir)
    await s.survey("restored from what `prune` left")
    await heir.archived(opened_at(heir.store) + 400)
    s.expect("runbook", "`prune` succeeds in generation 2", (await heir.run("prune", heir.folder, "--older-than", "1s")).code, 0)
    s.blackout()
    since = opened_at(heir.store)
    await s.upgrade("--anew")
    await s.come_back()
    await s.survey("upgraded after `prune`")
    await s.history("at the end", since=since)


@story(60)
async def prune_killed(s):
    """`prune` is killed ever later. Each time what is left replays and restores to the same tick, and it can be run again."""
    c = await s.open()
    await c.archived(await s.furnish("a") + 300)
    s.blackout()
    await s.upgrade("--anew")
    await s.come_back()
    await c.archived(opened_at(c.store) + 660)
    s.blackout()
    files = sorted(c.store.rglob("*.bin"))

    async def whole(store, n):
        ran = await c.run("restore", "--store", store, "--data", s.root / f"trial-{n}")
        shutil.rmtree(s.root / f"trial-{n}", ignore_errors=True)
        return re.findall(r'"bodies":\d+|"whole_through":\d+', ran.out) or ran.err[-300:]

    want, trial, halfway = await whole(c.store, "whole"), s.root / "trial-store", 0
    for n, victim in enumerate(files[:-8] * 2):
        shutil.rmtree(trial, ignore_errors=True)
        shutil.copytree(c.store, trial)
        gone = str(trial / victim.relative_to(c.store))
        process = subprocess.Popen([s.program, "prune", trial, "--older-than", "1s"])
        while os.path.exists(gone) and process.poll() is None:
            pass
        process.kill()
        if process.wait() != -9:
            continue
        halfway += 1
        left = f"killed with {len(list(trial.rglob('*.bin')))} of {len(files)} files left"
        s.expect("prune_leaves_a_whole_history", f"{left}: `restore`", await whole(trial, n), want)
        ran = await c.run("replay", trial)
        s.expect("prune_leaves_a_whole_history", f"{left}: `replay` succeeds", ran.code == 0 or ran.err[-200:])
        s.expect("prune_leaves_a_whole_history", f"{left}: it can be run again", (await c.run("prune", trial, "--older-than", "1s")).code, 0)
        s.expect("prune_leaves_a_whole_history", f"{left}, and run again: `restore`", await whole(trial, n), want)
        if halfway == 12:
            break
    s.control("some prune was killed halfway", halfway > 0)
    heir, _ = await s.restore("restored", store=trial)
    await s.come_back(heir)
    await s.survey("restored from what `prune` left")


@story(60)
async def set_list_goes_on(s):
    """A set list with a moment each second, through a power cut, `upgrade` and `restore`: every moment is told once. A paused one stays paused."""
    await s.open()
    await s.run_set_list("list", 2, 100, range(1, 100))
    beats = lambda: {cue["data"] for cue in s.guests[0].notes["cues"] if cue["topic"] == "beat"}  # noqa: E731
    for step in ("power cut", "upgrade", "restore"):
        count = len(beats())
        await until("the set list goes on", lambda: len(beats()) >= count + 6)
        s.blackout()
        heir = (await s.restore("restored"))[0] if step == "restore" else None
        if step == "upgrade":
            await s.upgrade("--anew")
        await s.come_back(heir)
    last = max(26, len(beats()) + 3)
    await until("the set list goes on", lambda: f"list 0 at {last}" in beats())
    s.expect("set_list_misses_nothing", "moments that were never told", [at for at in range(1, last) if f"list 0 at {at}" not in beats()], [])
    await s.insist("POST", "/set-list/skip", effect=("set_list", "item", 1))
    await asyncio.sleep(4)
    await s.insist("POST", "/set-list/pause", effect=("set_list", "paused", True))
    await asyncio.sleep(3)
    position = (await s.read("/cues"))["set_list"]["position_s"]
    s.blackout()
    await s.upgrade("--anew")
    await s.come_back()
    s.expect("set_list_misses_nothing", "where it is paused, after an upgrade", (await s.survey("paused"))["set_list"]["position_s"], position)
    await s.insist("POST", "/set-list/resume", effect=("set_list", "paused", False))
    await asyncio.sleep(3)
    await s.survey("resumed")


@story(50)
async def stewards_calls_at_upgrade(s):
    """Players who are inside are banned, removed and moved in the last moment before a power cut, an upgrade and a restore."""
    await s.open()
    for n, step in enumerate(("power cut", "upgrade", "upgrade with the shard down", "restore")):
        await s.doors(False)
        banned, removed, moved = three = [Guest(s, 100_200 + 10 * n + k, s.ticket_keys["first"], 12) for k in range(3)]
        s.guests += three
        await s.playing()
        await s.doors(True)
        if step == "upgrade with the shard down":
            s.cluster.kill(["shard0-0", "shard0-1"])
            await asyncio.sleep(3)
        for guest in (banned, removed):
            guest.task.cancel()
            s.guests.remove(guest)
        await s.insist("POST", f"/players/{moved.number}/move", {"to": [20, 120]})
        await s.insist("POST", f"/players/{removed.number}/remove")
        tick = (await s.ban(banned.number)).body["tick"]
        if step.startswith("restore"):
            await s.cluster.archived(tick + 60)  # `removed-as-history-ends` has the calls that come later than this.
        s.blackout()
        if step.startswith("upgrade"):
            await s.upgrade("--anew")
        await s.come_back((await s.restore("restored"))[0] if step.startswith("restore") else None)
        await asyncio.sleep(3)
        inside = (await s.survey(f"after {step}"))["names"]
        s.expect("calls_take_effect", f"after {step}, the banned player has no body", str(banned.number) not in inside)
        s.expect("calls_take_effect", f"after {step}, the removed player has no body", str(removed.number) not in inside)
        s.expect("calls_take_effect", f"after {step}, the removed player is a newcomer at closed doors", await s.knock("first", removed.number), "Closed")
        s.expect("calls_take_effect", f"after {step}, the moved player has been moved", moved.final.lead.y / 128 > 90)


@story(40)
async def generations_in_a_row(s):
    """Upgrades and restores follow each other with no start between them, or with a start of a moment."""
    c = await s.open()
    await s.furnish("a")
    await s.cue("later", "a cue that waits", ahead_s=600)
    s.blackout()
    await s.upgrade("--anew")
    await s.upgrade("--shards", 2)
    for seconds in (0.1, 0.3, 0.6, 1.0, 1.5):
        c.load()
        c.start()
        await asyncio.sleep(seconds)
        c.kill()
        await s.upgrade("--anew")
    await s.come_back()
    await s.survey("after seven upgrades")
    await c.archived(await s.furnish("b"))
    s.blackout()
    await s.upgrade("--anew")
    for name in ("one", "two"):  # With nothing running, the second is restored from the first's history/.
        heir, said = await s.restore(name)
        heir.load()
        s.cluster = heir
    carried = shutil.copytree(heir.folder, s.root / "carried")
    ran = await heir.run("restore", "--store", carried / "history", "--data", s.root / "trial")
    s.expect("restore_says_what_is_lost", "a copy of that folder may be behind it", "has never been started" in ran.err and ran.code, 2)
    await s.upgrade("--anew")
    await s.come_back()
    await s.survey("after an upgrade, two restores and an upgrade")
    await s.history("at the end")


@story(100)
async def shards_alike(s):
    """Two shards that have never run, with two bodies each, are upgraded. Their logs are of one length, and differ only in whose answers they hold."""
    await s.open(bots=False)
    s.blackout()
    await s.upgrade("--shards", 2)
    await s.upgrade("--anew")
    await s.come_back(bots=False)


@story(150)
async def empty_venue(s):
    """Nobody is in, so that ticks are left out of history. Calls are made between idle times, and outlast `prune`, `upgrade` and `restore`."""
    c = await s.open(guests=0, bots=False, outside=True)

    async def idle():
        await s.cluster.archived(await s.cluster.final_tick() + 1100)
        s.control("ticks are left out", int(segments(c.store)[-1].stem) < await s.cluster.metric("archived_tick") - 60)

    await s.furnish("a")
    await s.cue("later", "a cue that waits", ahead_s=600)
    await idle()
    await s.ban(7, "while idle")
    await idle()
    s.expect("runbook", "`prune` succeeds", (await c.run("prune", c.store, "--older-than", "1s")).code, 0)
    position = (await s.read("/cues"))["set_list"]["position_s"]
    s.blackout()
    await s.upgrade("--anew", "--take-over")
    await s.come_back(bots=False)
    went = (await s.survey("after an upgrade"))["set_list"]["position_s"] - position
    s.expect("set_list_misses_nothing", "the set list goes on from where it was", 0 <= went < 20 or went)
    await idle()
    s.blackout()
    await s.come_back((await s.restore("restored", take_over=True))[0], bots=False)
    await s.survey("after a restore")
    await s.status_says("after a restore", 0)


@story(110)
async def store_rots(s):
    """The last row of the table in worlds.md, and a store that is rolled back. Each time: `claim`. At the end `upgrade --anew`, and a restore."""
    c = await s.open(outside=True)
    await c.archived(await s.furnish("a"))
    harms = {
        "the claim has rotted": lambda: sorted((c.store / "claims").iterdir())[-1].write_text("{rot"),
        "the last segment has rotted": lambda: rot(segments(c.store)[-1]),
        "the store is rolled back": lambda: [file.unlink() for file in segments(c.store)[-3:]],
    }
    for tag, (what, harm) in zip("bcd", harms.items()):
        c.kill(c.named("archive"))
        harm()
        c.start()
        await s.status_says(what, 1, "cannot read|hole")
        s.expect("runbook", f"`claim` succeeds when {what}", (await c.run("claim", "--config", c.config)).code, 0)
        await c.archived(await s.furnish(tag) + 240)
        await s.status_says(f"after `claim`, when {what}", 0)
    s.blackout()
    await s.upgrade("--anew", "--take-over")
    await s.come_back()
    await c.archived(await s.furnish("e") + 360)
    ran = await c.run("prune", c.store, "--older-than", "1s")
    s.expect("runbook", "`prune` succeeds, with holes in an earlier generation", ran.code == 0 or ran.err)
    await s.history("after `prune`", since=opened_at(c.store))
    s.blackout()
    await s.come_back((await s.restore("restored"))[0])
    await s.survey("after the restore")


@story(60)
async def prune_with_damage(s):
    """`prune` on copies of a store, each with one file lost or rotten. It never leaves less to restore than there was."""
    c = await s.open()
    await c.archived(await s.furnish("a") + 300)
    await s.furnish("b")
    await c.archived(1020)
    s.blackout()
    before = fingerprint(c.store)
    await c.run("prune", c.store, "--older-than", "10m")
    s.expect("prune_keeps_what_is_young", "with an age of 10 minutes nothing is deleted", fingerprint(c.store) == before)
    trial = s.root / "trial-store"

    async def whole():
        ran = await c.run("restore", "--store", trial, "--data", s.root / "trial")
        shutil.rmtree(s.root / "trial", ignore_errors=True)
        return json.loads(ran.out.splitlines()[-1])["whole_through"] if ran.code == 0 else -1

    for file in sorted(c.store.rglob("*.bin")):
        for harm in (rot, os.unlink):
            shutil.rmtree(trial, ignore_errors=True)
            shutil.copytree(c.store, trial)
            harm(trial / file.relative_to(c.store))
            could = await whole()
            await c.run("prune", trial, "--older-than", "0s")
            s.expect("prune_leaves_a_whole_history", f"{harm.__name__} of {file.relative_to(c.store)}: `restore` reaches tick {could} as before", await whole() >= could)
    shutil.rmtree(trial)
    shutil.copytree(c.store, trial)
    await asyncio.gather(*(c.run("prune", trial, "--older-than", age) for age in ("0s", "12s", "0s", "22s")))
    s.expect("prune_leaves_a_whole_history", "after four at once", await whole(), int(segments(c.store)[-1].stem))
    await s.come_back((await s.restore("restored", store=trial))[0])
    await s.survey("restored after four prunes at once")


@story(40)
async def backup_is_tried_out(s):
    """A copy of the folders is started beside the live cluster, with the same store. It adds nothing to the live history, and `status` says why."""
    c = await s.open(outside=True)
    await c.archived(await s.furnish("a"))
    s.blackout()
    copy = Cluster(s, "copy")
    s.clusters.append(copy)
    shutil.copytree(c.folder, copy.folder)
    copy.config.write_text(c.config.read_text().replace(c.network, copy.network))
    await copy.up()
    await asyncio.sleep(10)
    await s.status_says("a backup is tried out", 1, "copy", of=copy)
    await s.come_back()
    await s.furnish("b")
    await s.history("beside a copy")
    copy.kill()
    s.blackout()
    before = fingerprint(c.store)
    await copy.run("upgrade", "--data", copy.folder, "--anew")
    s.expect("a_copy_leaves_the_store_alone", "an upgrade of the copy, without --take-over", fingerprint(c.store) == before)
    await s.come_back()
    await s.status_says("the live cluster", 0)
    await s.history("at the end")


@story(30)
async def upgrade_deposed_leader(s):
    """The control leader is cut off, and logs calls that never commit. The others confirm a ban. Then kill -9 and `upgrade`."""
    c = await s.open(islands=[[f"control-{m}", f"director-{m}"] for m in range(3)])
    await s.furnish("a")
    for n in range(3):
        m = int((await c.leader("control"))[-1])
        host, port = c.parts[f"director-{m}"]["monitor"].split(":")
        lines = [await asyncio.open_connection(host, int(port), ssl=c.authority) for _ in range(100)]
        c.cut(f"director-{m}")
        head = f"POST /api/v1/notes HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {s.tokens['operator']}\r\nContent-Length: 12\r\n\r\n"
        for _, writer in lines:
            writer.write(head.encode() + b'{"text":"x"}')
            await asyncio.sleep(0.0005)
        await s.ban(n, "by the new leader", director=m + 1)
        s.blackout()
        await s.upgrade("--anew")
        await s.come_back()
        await s.survey(f"after upgrade {n}")
    await s.history("at the end")


@story(40)
async def restore_with_parts_running(s):
    """The disks are lost, but gates, directors and sim nodes still run when the restored replicas start. Any that ends is started again."""
    c = await s.open(outside=True)
    await c.archived(await s.furnish("a"))
    c.kill(c.named("archive"))
    for tag in "bc":
        await s.furnish(tag)
    await asyncio.sleep(2)
    c.kill([*c.named("control"), *c.named("shard"), "bots"])
    for guest in s.guests:
        guest.acting = False
        guest.use(s.ticket_keys["first"])
    heir, _ = await s.restore("restored", take_over=True)
    heir.load()
    heir.processes, c.processes = c.processes, {}
    await asyncio.sleep(1)
    s.era += 1
    heir.start()

    async def supervise():
        while await asyncio.sleep(0.2, True):
            for name in list(heir.processes):
                if code := heir.ended(name):
                    s.expect("another_world_is_refused", f"{name}, of the last generation, ends with", code, [2])
                    heir.start([name])

    supervisor = asyncio.create_task(supervise())
    await s.come_back(heir, bots=False)
    await s.ban(7, "after the restore")
    await s.cue("fresh", "after the restore")
    await s.survey("after the restore")
    await s.history("at the end")
    supervisor.cancel()


@story(40)
async def upgrade_on_several_machines(s):
    """The runbook: gather every machine's parts/, upgrade with --take-over (and --shards), and take each part's new folder back."""
    c = await s.prepare(outside=True)
    c.bundles = shutil.copytree(c.folder / "machines", s.root / "etc")
    await s.open()
    for tag, flags in (("a", ["--anew"]), ("b", ["--shards", 2])):
        await s.furnish(tag)
        s.blackout()
        desk = s.root / f"gathered-{tag}"
        for name in ("parts", "keys"):
            shutil.copytree(c.folder / name, desk / name)
        shutil.copy(c.config, desk)
        before = fingerprint(c.store)
        trial = shutil.copytree(desk, s.root / f"trial-{tag}")
        await c.run("upgrade", "--data", trial, *flags)
        s.expect("a_copy_leaves_the_store_alone", "a trial upgrade, without --take-over", fingerprint(c.store) == before)
        ran = await c.run("upgrade", "--data", desk, "--take-over", *flags)
        s.expect("runbook", f"`upgrade --take-over {flags}` succeeds", ran.code == 0 or ran.err)
        for name in ("parts", "keys"):
            shutil.rmtree(c.folder / name)
            shutil.copytree(desk / name, c.folder / name)
        shutil.copy(desk / "cluster.toml", c.config)
        await c.run("keys", "--config", c.config)
        shutil.copytree(c.folder / "machines", c.bundles, dirs_exist_ok=True)
        await s.come_back()
        await s.survey(f"after {flags}")
        await s.history(f"after {flags}")
        await s.status_says(f"after {flags}", 0)


@story(50)
async def upgrade_on_a_full_disk(s):
    """`upgrade` has ever more room, until it has enough. Each time that it fails the folder is as it was, and in between the old world is started."""
    s.small_disk(s.root / "disk", 128)
    c = await s.prepare(await Cluster(s).at(s.root / "disk" / "show").init(outside=True))
    await s.open()
    await s.furnish("a")
    await asyncio.sleep(3)
    failures = 0
    for room_kb in (0, 16, 64, 128, 256, 512, 1024, *range(2048, 64_000, 2048)):
        s.blackout()
        s.fill(s.root / "disk")
        os.truncate(s.root / "disk" / "ballast", (s.root / "disk" / "ballast").stat().st_size - 1024 * room_kb)
        before, stored = fingerprint(c.folder), fingerprint(c.store)
        ran = await c.run("upgrade", "--data", c.folder, "--anew")
        s.free(s.root / "disk")
        if ran.code == 0:
            break
        failures += 1
        s.expect("a_failed_upgrade_changes_nothing", f"in the folder, with {room_kb} kB of room", fingerprint(c.folder) == before)
        if fingerprint(c.store) != stored or room_kb == 1024:
            await s.come_back()
            await s.history(f"after an upgrade that failed with {room_kb} kB of room")
    s.control("some upgrade has failed", failures > 0)
    await s.come_back()
    await s.survey("after the upgrade")
    await s.history("at the end")


@story(40)
async def upgrade_with_the_store_away(s):
    """The store outside the folder is full, or away, when `upgrade` runs. Whether it refuses or not, no history is lost."""
    c = await s.prepare(outside=True)
    s.small_disk(c.store, 8)
    await s.open()
    await c.archived(await s.furnish("a"))
    for tag in "bc":
        s.fill(c.store)
        await s.furnish(tag)
        await asyncio.sleep(8)
        s.blackout()
        if tag == "c":
            os.truncate(c.store / "ballast", (c.store / "ballast").stat().st_size - 12_288)
        await c.run("upgrade", "--data", c.folder, "--anew")
        s.free(c.store)
        await s.come_back()
        await s.survey(f"afterwards ({tag})")
        await s.history(f"afterwards ({tag})")
        await s.status_says("afterwards", 0)


@story(50)
async def terrain_is_kept(s):
    """The amphitheatre, with a barrier, through `prune`, `restore` and `upgrade`: a player on its upper tiers stays there."""
    if not (venue := CHECKOUT / "venues" / "amphitheatre.venue").exists():
        raise Skipped("the checkout has no venues/amphitheatre.venue")
    (s.root / "scenario.toml").write_text(f'duration_s = 9\n[venue]\nfile = "{venue}"\n[[crowd]]\nname = "x"\ncount = 1\nspawn = [60, 48, 64, 52]\n')
    c = await s.prepare(flags=["--scenario", s.root / "scenario.toml"])
    await s.open(bots=False)
    s.expect("runbook", "`add-barrier`", (await c.operate("add-barrier", 1, 1, 2, 2)).code, 0)
    blocks = await s.blocks()
    await c.archived(720)
    s.control("a player stands on the terrain", s.guests[0].final.lead.z > 100)
    await c.run("prune", c.folder, "--older-than", "1s")
    await s.history("after `prune`", since=opened_at(c.store))
    for step in ("restore", "upgrade"):
        s.blackout()
        await s.upgrade("--anew") if step == "upgrade" else None
        await s.come_back((await s.restore("restored"))[0] if step == "restore" else None, bots=False)
        s.expect("confirmed_is_kept", f"the terrain, after {step}", s.guests[0].final.lead.z > 100)
        s.expect("confirmed_is_kept", f"the barriers, after {step}", await s.blocks(), blocks)


@story(60)
async def store_loses_files(s):
    """The archive on duty writes lost files again. One that it does not remember is reported, and history goes on."""
    c = await s.open(outside=True)
    await c.archived(await s.furnish("a") + 300)
    for file in (segments(c.store)[1], segments(c.store)[-1]):
        file.unlink()
        s.expect("lost_files_are_written_again", file.name, await until(None, file.exists, 60) or False)
    c.kill(c.named("archive"))
    (file := segments(c.store)[2]).rename(s.root / "lost")
    c.start()
    await s.status_says("an older segment is missing", 1, "hole|missing")
    await c.archived(await c.final_tick())
    (s.root / "lost").rename(file)
    await s.status_says("it is put back", 0)
    await s.history("at the end")


@story(60)
async def every_file_damaged(s):
    """Each file of a store of two generations is lost or rotten in turn. `restore` refuses or reaches the end, and reuses no tick. `replay` finds it."""
    c = await s.open()
    await c.archived(await s.furnish("a") + 240)
    s.blackout()
    await s.upgrade("--anew")
    await s.come_back()
    await c.archived(opened_at(c.store) + 420)
    s.blackout()
    trial, last = s.root / "trial-store", segments(c.store)[-1]
    for file in sorted(f for f in c.store.rglob("*.*") if f.is_file()):
        for harm in (rot, os.unlink):
            if (harm, file) == (os.unlink, last):
                continue  # Nothing can show that it was there.
            shutil.rmtree(trial, ignore_errors=True)
            shutil.copytree(c.store, trial)
            harm(trial / file.relative_to(c.store))
            what = f"{harm.__name__} of {file.relative_to(c.store)}"
            ran = await c.run("restore", "--store", trial, "--data", s.root / "trial")
            shutil.rmtree(s.root / "trial", ignore_errors=True)
            if ran.code == 0:
                said = json.loads(ran.out.splitlines()[-1])
                s.expect("restore_says_what_is_lost", what, said["whole_through"] >= int(last.stem) or said)
                s.expect("no_tick_is_shown_twice", what, said["opens_after"] > s.guests[0].final.tick or said)
            if file.suffix == ".bin" and (harm is rot or file.parent.name != "checkpoints"):
                ran = await c.run("replay", trial)
                s.expect("replay_finds_damage", what, ran.code != 0 or "damaged" in ran.out + ran.err or ran.out + ran.err)


@story(60)
async def upgrade_then_archives_replaced(s):
    """The store is full during an upgrade, so the archives hold the old history's end. They are replaced one at a time before it has room."""
    c = await s.prepare(outside=True)
    s.small_disk(c.store, 8)
    await s.open()
    await c.archived(await s.furnish("a"))
    s.fill(c.store)
    await s.furnish("b")
    await asyncio.sleep(4)
    s.blackout()
    await c.run("upgrade", "--data", c.folder, "--anew")
    await s.come_back()
    for name in c.named("archive"):
        c.kill([name])
        shutil.rmtree(c.disk(name))
        c.start()
        await c.ready([name])
        await asyncio.sleep(4)
    s.free(c.store)
    if await s.status_says("the store has room again", 0):
        await s.history("the store has room again")


@story(50)
async def upgrade_with_a_store_on_each_machine(s):
    """The runbook for several machines, on a cluster as `init` makes it without --store."""
    c = await s.prepare()
    c.bundles = shutil.copytree(c.folder / "machines", s.root / "etc")
    await s.open()
    await c.archived(await s.furnish("a") + 300)
    s.blackout()
    await c.run("upgrade", "--data", c.folder, "--anew", "--take-over")
    await s.come_back()
    await s.survey("afterwards")
    await c.archived(through := await s.furnish("b") + 100)
    await s.status_says("afterwards", 0)
    for folder in [c.store, *c.bundles.glob("*/history")]:
        if folder.exists():
            shutil.copytree(folder, s.root / "joined", dirs_exist_ok=True)
    await s.replay("copied into one", s.root / "joined", 0, through - 100, s.now())


@story(60)
async def claim_of_another_store(s):
    """`claim` is run for a cluster whose `store` is another world's, and for one that a restore has shut out. The rightful history is unharmed."""
    s.record["waived"] += ["final_ticks_never_change"]  # Two live copies each have their own.
    c = await s.open(outside=True)
    other = await Cluster(s, "other").init()
    s.clusters.append(other)
    await other.up()
    await other.operate("ban", 1)
    await c.archived(await s.furnish("a") + 200)
    other.kill()
    other.config.write_text(other.config.read_text().replace('"history"', f'"{c.store}"'))
    await other.up()
    await s.status_says("`store` is another world's", 1, "another|claimed", of=other)
    before = set(os.listdir(c.store / "claims"))
    await other.run("claim", "--config", other.config)
    await asyncio.sleep(6)
    other.kill()
    if not s.expect("another_world_is_refused", "`claim` does not take another world's store", set(os.listdir(c.store / "claims")) == before):
        await c.run("claim", "--config", c.config)
    await s.history("after another world's `claim`")
    heir, _ = await s.restore("restored", take_over=True)
    await s.status_says("the old cluster, after a take-over", 1, "claimed|generation")
    before = set(os.listdir(c.store / "claims"))
    await c.run("claim", "--config", c.config)
    await asyncio.sleep(6)
    s.blackout()
    await s.come_back(heir)
    if set(os.listdir(c.store / "claims")) != before:
        await heir.run("claim", "--config", heir.config)
    await heir.archived(await s.furnish("b"))
    await s.history("after the last generation's `claim`")


@story(30)
async def removed_as_history_ends(s):
    """A player is removed in the last three ticks that the store has. The removal is in the restored history, so it must hold."""
    c = await s.open()
    for n in range(20):
        guest = Guest(s, 100_200 + n, s.ticket_keys["first"], 12)
        await until("a player is in", lambda: guest.accepted > 3)
        while (await s.read("/cues", quiet=True))["tick"] % 60 not in range(57, 60):
            await asyncio.sleep(0.01)
        tick = (await s.insist("POST", f"/players/{guest.number}/remove")).body["tick"]
        guest.task.cancel()
        if -tick % 60 < 3:
            break
    s.control("the removal is at a segment's end", -tick % 60 < 3)
    await c.archived(tick)
    s.blackout()
    for file in c.store.glob("*/*.bin"):
        if int(file.stem) > tick + 2:
            file.unlink()
    heir, said = await s.restore("restored")
    s.control("the removal is in the restored history", said["whole_through"] >= tick)
    await s.come_back(heir)
    await asyncio.sleep(3)
    s.expect("calls_take_effect", "the removed player's bodies", await s.read(f"/players?player={guest.number}"), [])
