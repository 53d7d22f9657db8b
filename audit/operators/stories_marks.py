"""What a call's answer claims: that it is confirmed, or how the doors are."""

import asyncio
import re
import secrets

from auditor import wire

from .cluster import until
from .stage import Stage, story


async def ban_with_no_shard(s: Stage, player: int) -> None:
    s.cluster.kill(s.cluster.named("shard"))
    await s.ban(player, "while no shard ran")


async def lose_what_an_archive_marked(s: Stage, comes_late: bool) -> None:
    c = await s.open()
    await s.furnish("a")
    await s.doors(False)
    control = c.named("control")
    keeper, *others = s.random.sample(c.named("archive"), 3)
    c.kill(c.named("shard") + others)
    await asyncio.sleep(1)
    c.pause(control)
    old = {name: c.backup(name) for name in control}
    c.wake(control)
    await ban_with_no_shard(s, 7007)
    s.blackout()
    new = {name: c.backup(name) for name in control}
    for name in control:
        c.rewind(name, old[name])
    refused = (await c.run("upgrade", "--data", c.folder, "--anew")).code != 0
    s.expect("loss_is_told", "`upgrade` refuses a log that lacks a confirmed call", refused)
    s.era += 1
    if comes_late:
        # What players are told by a world that has forgotten is outside the promise, so no gate runs.
        c.start([name for name in c.parts if name != keeper and not name.startswith("gate")])
        s.control("the group has gone on without the ban", "7007" in str(await s.read("/bans")), False)
        c.start([keeper])
        has_stopped = await until(None, lambda: any("may have lost" in c.log(it).read_text() for it in control), 30)
        s.expect("loss_is_told", "the group stops once the archive is back", has_stopped)
        return
    c.start()
    await s.status_says("the control group has lost a confirmed call", 1, "lost|stopped")
    c.kill(control)
    for name in control:
        c.rewind(name, new[name])
    await s.come_back()
    await s.survey("afterwards")
    await s.history("at the end")


@story(35)
async def confirmed_by_an_archive(s: Stage) -> None:
    """A ban is confirmed while no shard runs, and one archive. Then every disk of the control group goes back."""
    await lose_what_an_archive_marked(s, comes_late=False)


@story(25)
async def confirmed_by_a_late_archive(s: Stage) -> None:
    """The same, but that archive is away until the group has gone on."""
    await lose_what_an_archive_marked(s, comes_late=True)


@story(45)
async def archives_marks_at_upgrade(s: Stage) -> None:
    """Archives confirm a ban in each of three generations. One's marks must not hinder the next, whose terms are lower."""
    c = await s.open()
    for elections in (3, 1, 0):
        for _ in range(elections):
            c.kill([await c.leader("control")])
            await c.leader("control")
            await c.up()
        await ban_with_no_shard(s, 7000 + elections)
        c.kill([await c.leader("control")])
        await ban_with_no_shard(s, 7100 + elections)
        s.blackout()
        await s.upgrade("--anew")
        await s.come_back()
        await s.survey(f"after upgrade {s.era}")
    await s.history("at the end")


@story(35)
async def not_confirmed(s: Stage) -> None:
    """With no shard and no archive a call takes effect, and nothing says that it is confirmed until one is back."""
    c = await s.open()
    await s.appoint("ada")
    c.kill(c.named("shard"))
    c.pause(c.named("archive"))
    key, guest = secrets.token_hex(8), s.guests[-1]
    player = str(guest.number)
    for director in range(2):
        reply = await s.api("PUT", f"/bans/{player}", {"reason": "once"}, director, who="ada", key=key, unique=True)
        said = [reply.code, "in force, but not confirmed" in str(reply.body)]
        s.expect("unconfirmed_is_told", f"a ban at director-{director}", said, [503, True])
    in_force = s.now()
    s.expect("unconfirmed_is_told", "the player is not told of the ban yet", guest.rejoins)
    reply = await s.api("GET", "/bans", who="ada")
    s.expect("unconfirmed_is_told", "a read", [reply.code, player in str(reply.body)], [203, True])
    ran = await c.operate("bans")
    said = [ran.code, player in ran.out, "not confirmed" in ran.err]
    s.expect("unconfirmed_is_told", "`operate bans`", said, [0, True, True])
    for words in (["open-doors"], ["add-barrier", 2, 100, 3, 101]):
        ran = await c.operate(*words)
        said = [ran.code, "in force, but not confirmed" in ran.err]
        s.expect("unconfirmed_is_told", f"`operate {words[0]}`", said, [1, True])
    c.wake(c.named("archive")[:1])
    await s.ban(player, "once", who="ada", key=key, unique=True)
    s.expect("unconfirmed_is_told", "a read, once it is confirmed", (await s.insist("GET", "/bans")).code, 200)
    c.wake(c.named("archive"))
    await c.up()
    await until("the player is told of the ban", lambda: not guest.rejoins)
    await s.playing()
    answers = [answer[1] for it in guest.notes["inputs"] if it["at"] > in_force for answer in it["answers"]]
    s.expect("unconfirmed_is_told", "inputs accepted since it was in force", answers.count(wire.ACCEPTED), 0)
    await s.survey("afterwards")
    await s.history("at the end")


@story(30)
async def doors_tell(s: Stage) -> None:
    """`GET /doors` says what a newcomer meets: open, closed, full, and with no gate."""
    c = await s.prepare()
    c.config.write_text("capacity = 4\n" + re.sub(r"(?m)^capacity = .*\n", "", c.config.read_text()))
    await s.open(bots=False)

    async def agree(obstacles: list[str], met: str) -> None:
        async def is_told() -> bool:
            doors = await s.read("/doors")
            return bool(doors["obstacles"] == obstacles and doors["open"] == (not obstacles))

        s.expect("doors_are_told", f"the obstacles are {obstacles}", await until(None, is_told, 20))
        s.expect("doors_are_told", f"a newcomer, with {obstacles}", await s.knock("first", seconds=5), met)

    await agree(["full"], "Full")
    doors = (await s.doors(False)).body["doors"]
    s.expect("doors_are_told", "opening a full venue", [doors["open"], "full" in doors["obstacles"]], [False, True])
    await s.ban(s.guests[-1].number)
    await s.doors(True)
    await agree(["closed"], "Closed")
    await s.doors(False)
    c.kill(c.named("gate"))
    await agree(["no_gate"], "silence")
    await c.up()
    await agree([], "Welcome")
