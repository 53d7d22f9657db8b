"""Players on whom a zone is closed."""

import asyncio

from .cluster import until
from .guest import Guest, ticket
from .stage import Stage, story

# The venue's corner, walled off but for a door, so that most of it has no straight way out.
PEN = [0, 140, 20, 160]
WALLS = [[20, 138, 22, 160], [0, 138, 17, 140]]
# "About 30 s", and a survey, a new leader and a seal.
MOVED_WITHIN_TICKS = 35 * 30


class Idler(Guest):
    """Stands in the pen, and sends no input."""

    def __init__(self, stage: Stage, number: int, role: str) -> None:
        super().__init__(stage, number, stage.ticket_keys["first"], 0)
        self.acting, self.role = False, role
        area = [3, 152, 8, 157]
        self.ticket = ticket(stage.ticket_keys["first"], number, name=self.name, role=role, area=area)

    def ticks(self, inside: bool) -> list[int]:
        rows = self.notes["finals"]
        return [tick for tick, _, _, x, y, *_ in rows if (x < 128 * PEN[2] and y > 128 * PEN[1]) == inside]


def venue_with_a_pen(rule: str) -> str:
    blocks = ", ".join(f"{{ rect = {rect}, height = 3.0 }}" for rect in WALLS)
    zones = f"pit = [70, 10, 130, 70]\nplaza = [0, 75, 200, 130]\npen = {{ rect = {PEN}{rule} }}\n"
    return f"size = [200, 160]\nblocks = [{blocks}]\n[zones]\n{zones}"


@story(55)
async def idle_in_a_closed_zone(s: Stage) -> None:
    """A pen is closed on idle fans and a performer, and the control group's leader dies. Only the fans are moved out."""
    c = await s.open()
    await s.insist("PUT", await s.venue_path(), venue_with_a_pen(""))
    fans, performer = [Idler(s, 100_600 + n, "fan") for n in range(3)], Idler(s, 100_610, "performer")
    s.guests += [*fans, performer]
    await until("they stand in the pen", lambda: all(it.ticks(inside=True) for it in [*fans, performer]))
    reply = await s.insist("PUT", await s.venue_path(), venue_with_a_pen(', admits = ["performer"]'))
    closed = reply.body["tick"]
    await until("28 s pass", lambda: performer.notes["finals"][-1][0] > closed + 28 * 30)
    s.control("easing has not got them out", [fan.ticks(inside=False) for fan in fans] == [[]] * len(fans))
    c.kill([await c.leader("control")])
    await until("the fans are moved out", lambda: all(fan.ticks(inside=False) for fan in fans))
    await asyncio.sleep(3)
    for fan in fans:
        out = min(fan.ticks(inside=False))
        s.expect("a_zone_is_cleared", f"out after {out - closed} ticks", out - closed <= MOVED_WITHIN_TICKS)
        s.expect("a_zone_is_cleared", "it stays out", max(fan.ticks(inside=True)) < out)
    s.expect("a_zone_is_cleared", "ticks with the performer outside", performer.ticks(inside=False), [])
    await s.history("at the end")
