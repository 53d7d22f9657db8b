"""Groups of five, which must survive two bad disks at once, and stop for three."""

import asyncio
import shutil

from .cluster import until
from .stage import story
from .stories_disks import damage_last_write
from .stories_worlds import fingerprint, last_moment

GROUPS = "control", "shard"


async def leader_first(s, group):
    leader = await s.cluster.leader(group)
    return [leader, *s.random.sample([name for name in s.cluster.named(group) if name != leader], 4)]


def backups(c, names):
    c.pause(running := list(c.processes))
    copies = {name: c.backup(name) for name in names}
    c.wake(running)
    return copies


async def bare_majority(s, tag):
    """Two of each group are down while more is confirmed, and then the power is cut.

    Returns each group's three that have it all, and older copies of their logs.
    """
    c = s.cluster
    groups = [await leader_first(s, group) for group in GROUPS]
    c.kill([name for names in groups for name in names[3:]])
    await s.playing()
    old = backups(c, [name for names in groups for name in names[:3]])
    await s.playing()
    await last_moment(s, tag)
    s.blackout()
    return [names[:3] for names in groups], old


@story(60)
async def five_power_cut(s):
    """Two of each group had been down. In a power cut two of the other three go bad, so that one disk of five has what was confirmed. It starts last."""
    c = await s.open(replicas=5)
    await s.furnish("a")
    harms = {"rewound": lambda name: c.rewind(name, old[name]), "wiped": lambda name: shutil.rmtree(c.disk(name))}
    harms["torn"] = lambda name: damage_last_write(c, name, "a zeroed page")
    for tag, pair in zip("bcd", (("rewound", "rewound"), ("wiped", "rewound"), ("torn", "wiped"))):
        groups, old = await bare_majority(s, tag)
        for names in groups:
            for name, harm in zip(names, pair):
                harms[harm](name)
        c.start([name for name in c.parts if name not in [names[2] for names in groups]])
        s.expect("waits_for_witnesses", f"{pair}: ticks become final without the one sound disk", await c.advances(4, None), False)
        await s.come_back()
        await s.survey(f"after {pair}")
    await s.history("at the end")


@story(50)
async def five_three_bad(s):
    """All three that have the last entries are wiped or rewound, in one group. It stops and says so, and goes on with nothing lost once they are put back."""
    c = await s.open(replicas=5)
    await s.furnish("a")
    for tag, n, harm in ("b", 0, "rewound"), ("c", 1, "rewound"), ("d", 1, "wiped"):
        groups, old = await bare_majority(s, tag)
        new = {name: c.backup(name) for name in groups[n]}
        for name in new:
            c.rewind(name, old[name]) if harm == "rewound" else shutil.move(c.disk(name), s.root / name)
        said = lambda: sum(c.log(name).read_text().count("may have lost") for name in c.named(GROUPS[n]))  # noqa: E731
        before = said()
        c.start()
        await until(f"{GROUPS[n]} says that it has stopped, with three disks {harm}", lambda: said() > before)
        s.expect("status_is_true", "`status` exits", (await c.status())["code"], 1)
        c.kill(c.named(GROUPS[n]))
        for name in new:
            if harm == "rewound":
                c.rewind(name, new[name])
            else:
                shutil.rmtree(c.disk(name))
                shutil.move(s.root / name, c.disk(name))
        await s.come_back()
        await s.survey(f"three of {GROUPS[n]} were {harm}, and put back")
    await s.history("at the end")


@story(50)
async def five_upgrade(s):
    """`upgrade` refuses if three of a group's logs are gone, and loses nothing if one of five has it all. Then other shards, and `restore`."""
    c = await s.open(replicas=5)
    await s.furnish("a")
    groups, old = await bare_majority(s, "b")
    for names in groups:
        for name in names:
            shutil.move(c.disk(name) / "log", s.root / name)
        before = fingerprint(c.folder)
        if not s.expect("upgrade_refuses", f"without the logs of {names}", (await c.run("upgrade", "--data", c.folder, "--anew")).code != 0):
            return
        s.expect("upgrade_refuses", "and changes nothing", fingerprint(c.folder) == before)
        for name in names:
            shutil.move(s.root / name, c.disk(name) / "log")
    for names in groups:
        c.rewind(names[0], old[names[0]])
        shutil.rmtree(c.disk(names[1]) / "log")
    await s.upgrade("--shards", 2)
    await s.come_back()
    s.expect("runbook", "replicas of the new shard", len(c.named("shard1")), 5)
    await s.survey("after the upgrade")
    await s.history("after the upgrade")
    s.blackout()
    heir, _ = await s.restore("restored")
    await s.come_back(heir)
    s.expect("runbook", "control replicas after the restore", len(heir.named("control")), 5)
    await s.survey("after the restore")


@story(40)
async def five_two_replaced(s):
    """Two of each group, the leader among them, are lost for good at once, and then the next two. The show goes on. With three down it waits."""
    c = await s.open(replicas=5)
    for tag in "abc":
        lost = [name for group in GROUPS for name in (await leader_first(s, group))[:2]]
        c.kill(lost)
        await s.furnish(tag)
        await s.playing()
        for name in lost:
            shutil.rmtree(c.disk(name))
        c.start()
        await c.ready(lost)
    for group in GROUPS:
        c.kill((await leader_first(s, group))[:3])
        await asyncio.sleep(2)
        await s.status_says(f"three of {group} are down", 1, "majority")
        c.start()
        await c.ready(list(c.parts))
        await s.playing()
    await s.survey("at the end")
    await s.history("at the end")
