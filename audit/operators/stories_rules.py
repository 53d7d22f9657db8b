"""A world that a build with older rules has made."""

import csv
import io
import re
import shutil
import tarfile

import zstandard

from auditor import CHECKOUT, wire

from .cluster import Cluster, until
from .guest import Guest
from .stage import Skipped, story
from .stories_worlds import fingerprint, last_moment

FIXTURE = CHECKOUT / "crates/quayside/tests/fixtures/world-e83258b.tar.zst"
# A block on top of the bots and the players. Versions of the rules differ in how they ease bodies out.
ON_THE_CROWD = [[92.0, 32.0, 98.0, 38.0]]


async def refuses_the_old_folder(s):
    c = s.cluster
    before = fingerprint(c.folder / "parts")
    ran = await c.run("up", "--data", shutil.copytree(c.folder, s.root / "trial"), seconds=60)
    s.expect("other_rules_are_refused", "`up` fails, and names `upgrade`", [ran.code != 0, "upgrade" in ran.err], [True, True])
    for name in ("control-0", "shard0-1"):
        c.start([name])
        s.expect("other_rules_are_refused", f"{name} ends with", await until(f"{name} ends", lambda: c.ended(name)), [2])
    s.expect("other_rules_are_refused", "and the folders are as they were", fingerprint(c.folder / "parts") == before)


async def old_show(s):
    """The old program runs the show until a power cut, just after a block has come down on the crowd."""
    if not s.old_program:
        raise Skipped("it needs --old-program")
    c = Cluster(s)
    c.program, c.protocol = s.old_program, 2
    await s.prepare(await c.init())
    await s.open()
    await c.archived(await s.furnish("a") + 300)
    await s.survey("under the old rules")
    await last_moment(s, "b")
    tick = (await s.set_venue(ON_THE_CROWD)).body["tick"]
    await until("players are shown the block's first ticks", lambda: s.guests[0].final.tick > tick + 8, step=0.02)
    s.blackout()
    c.program, c.protocol = s.program, wire.VERSION
    return c


@story(50)
async def upgrade_to_other_rules(s):
    """The old program runs a show. This one refuses its folder, upgrades it and goes on, with the players still in. Then a restore across both."""
    c = await old_show(s)
    await refuses_the_old_folder(s)
    await s.upgrade()
    await s.come_back()
    await s.survey("under the new rules")
    await s.furnish("c")
    await s.history("across both rules")
    c.kill(["sim-0"])
    c.spawn("old-sim-0", [s.old_program, "run", "--config", c.config, "--data", s.root / "old-sim", "sim-0"])
    await until("a sim node of the old program is refused", lambda: "refused" in c.log("old-sim-0").read_text())
    await s.playing()
    s.blackout()
    heir, _ = await s.restore("restored")
    await s.come_back(heir)
    await s.survey("after the restore")
    await s.history("at the end")


@story(40)
async def restore_from_other_rules(s):
    """The old program runs a show, and its disks are lost. This one restores it."""
    await old_show(s)
    heir, _ = await s.restore("restored")
    for guest in s.guests:
        guest.use(s.ticket_keys["first"])
    await s.come_back(heir)
    await s.survey("after the restore")
    await s.history("at the end")


@story(25)
async def upgrade_of_e83258b(s):
    """A stopped world of e83258b, with 208 bodies. Its history and calls are kept, its players find their bodies, and the new rules go on from there."""
    c = s.cluster = Cluster(s)
    s.clusters.append(c)
    with open(FIXTURE, "rb") as file:
        tarfile.open(fileobj=io.BytesIO(zstandard.ZstdDecompressor().stream_reader(file).read())).extractall(s.root)
    c.config.write_text(c.config.read_text().replace("127.0.0.1:", f"{c.network}.1:"))
    s.expect("runbook", "`keys` succeeds", (await c.run("keys", "--config", c.config)).code, 0)
    c.load()
    stored = fingerprint(c.store)
    await refuses_the_old_folder(s)
    await s.upgrade()
    s.expect("no_history_is_lost", "files of the store that have changed", [name for name in stored if fingerprint(c.store).get(name) != stored[name]], [])
    await c.up()
    await s.get_pass()
    s.expect("confirmed_is_kept", "the bans", sorted(ban["player"] for ban in await s.read("/bans")), ["7", "9001", "9003"])
    s.tokens["ada"] = (s.root / "ada.token").read_text().strip()
    s.expect("confirmed_is_kept", "whose the steward's token is", (await s.read("/me", who="ada"))["name"], "ada")
    await s.accept_keys("new")
    await s.doors(False)
    s.guests = [Guest(s, number, s.ticket_keys["new"], 2) for number in (5, 100_001)]
    await s.playing()
    was = {row[1]: row for row in csv.reader((s.root / "places.csv").read_text().splitlines())}
    s.expect("bodies_stay_with_their_players", "whose body is an old one", [str(guest.body) in was for guest in s.guests], [True, False])
    await s.history("across both rules")
    await c.run("replay", c.store, "--export", export := s.root / "all.csv")
    now = {row[1]: row for row in csv.reader(re.findall(r"^2710,.*", export.read_text(), re.M))}
    export.unlink()
    s.expect("final_ticks_never_change", "bodies that are elsewhere in the last tick than that build's own replay had them", [body for body in was | now if was.get(body) != now.get(body)], [])
