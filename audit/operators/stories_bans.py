"""A list of bans that is too long to be repeated in every checkpoint."""

import secrets

from .stage import Stage, story
from .stories_runbooks import set_clocks
from .stories_worlds import segments

BANS = 300
# A checkpoint repeats the last five to ten minutes. A restore skips the ticks that its clock says have passed.
LATER_S = 660


async def restore_later(s: Stage, name: str) -> dict[str, int]:
    set_clocks(s, LATER_S)
    clocks = s.cluster.environment
    heir, said = await s.restore(name, environment=clocks["gate-0"])
    heir.environment = clocks
    await s.come_back(heir, bots=False)
    return dict(said)


@story(50)
async def old_bans_are_restored(s: Stage) -> None:
    """Eleven minutes after 300 bans, some are lifted and more made. Those segments are lost, and so are all disks."""
    await s.open(bots=False)
    for player in range(300_000, 300_000 + BANS):
        reply = await s.ban(player, secrets.token_hex(90), quiet=True)
    await s.cluster.archived(reply.body["tick"] + 60)
    s.blackout()
    opened = (await restore_later(s, "later"))["opens_after"]
    first = (await s.unban(300_000)).body["tick"]
    await s.unban(300_001)
    await s.ban(300_001, "again")
    last = (await s.ban(400_000, "new")).body["tick"]
    await s.cluster.archived(last + 360)
    await s.survey("before")
    s.blackout()
    store = s.cluster.store
    sizes = {int(file.stem): file.stat().st_size for file in (store / "checkpoints").glob("*.bin")}
    s.control(f"the last of {sizes} lacks the old bans", sizes[max(sizes)] < 45 * BANS < max(sizes.values()))
    doomed = [file for file in segments(store) if max(opened, first - 60) < int(file.stem) <= last + 30]
    s.control("there are segments to lose", bool(doomed))
    for file in [*doomed, *(store / "doubles").iterdir()]:
        file.unlink()
    said = await restore_later(s, "restored")
    s.expect("restore_loses_seconds", f"tick {last} is restored", said["whole_through"] > last or said)
    await s.survey("after the restore")
    s.expect("confirmed_is_kept", "an old ban, at a gate", await s.knock("first", 300_002), "Banned")
    s.expect("confirmed_is_kept", "a lifted one", await s.knock("first", 300_000), "Welcome")
