"""For how many ticks the body of a player who has gone walks on."""

import asyncio

from auditor import wire
from auditor.links import WebSocket

from .cluster import until
from .guest import Guest, clock, ticket
from .stage import Stage, story

ENDS_WITHIN_TICKS = 60
# A guest walks at 1.2 m/s, and has slowed to this two ticks after its intent has ended.
STEP_AT_FULL_PACE_M = 0.9 * 1.2 / 30
# It then slides for 0.6 m.
SLIDES_AT_MOST_M = 0.65


class Walker(Guest):
    """Walks east along a lane of its own."""

    def __init__(self, stage: Stage, lane: int) -> None:
        super().__init__(stage, 100_500 + lane, stage.ticket_keys["first"], 0)
        self.ticket = ticket(stage.ticket_keys["first"], self.number, area=[2, 80 + 3 * lane, 3, 81 + 3 * lane])
        self.silent_from = 0

    async def send_inputs(self, link: WebSocket, entries: list[dict[str, int]]) -> None:
        await super().send_inputs(link, [entry | {"heading": 0} for entry in entries])

    async def walk(self, inputs: int) -> None:
        """Until so many that it makes from now on have been accepted."""
        since = len(self.mine)

        def has_walked() -> bool:
            return sum(any(not answer[1] for answer in it["answers"]) for it in self.mine[since:]) >= inputs

        await until("a player walks", has_walked, step=0.01)

    def fall_silent(self) -> None:
        self.silent_from = self.present() + 1
        self.task.cancel()


@story(65)
async def nobody_walks_on(s: Stage) -> None:
    """Walkers fall silent before a power cut, in or after a wait for a majority, and as an idle client takes over."""
    c = await s.open()
    walkers = {}
    for lane, when in enumerate(("power", "wait", "control", "shard", "takeover")):
        walker = walkers[when] = Walker(s, lane)
        await walker.walk(25)
        majority = c.named("control" if when == "wait" else when)[:2]
        if majority:
            c.pause(majority)
            await asyncio.sleep(3.5)
            c.wake(majority)
        if when in ("control", "shard"):
            await walker.walk(1)
        moment = clock() + min(walker.trips)[1]
        walker.fall_silent()
        if when == "power":
            await asyncio.sleep(1)
            s.blackout()
            await s.come_back()
        elif when == "takeover":
            s.guests.append(heir := Walker(s, lane))
            heir.acting = False
        await asyncio.sleep(5)
        if majority:
            # The walker may not have heard of the new schedule.
            terms = s.guests[0].terms
            walker.silent_from = max(wire.tick_at(terms, moment) + 1, terms.tick)
    places = (await s.history("at the end"))["places"]
    for when, walker in walkers.items():
        track = {int(key.split()[0]): x for key, (x, _) in places.items() if key.split()[1] == str(walker.body)}
        last = max(tick for tick, x in track.items() if x - track.get(tick - 1, x) > STEP_AT_FULL_PACE_M)
        ticks = last - 2 - walker.silent_from
        s.control(f"{when}: it walked until it fell silent", ticks > 0)
        s.expect("an_intent_ends", f"{when}: it walked on for {ticks} ticks", ticks <= ENDS_WITHIN_TICKS)
        further = track[max(track)] - track[walker.silent_from + ENDS_WITHIN_TICKS]
        s.expect("an_intent_ends", f"{when}: after its 2 s it went {further:.2f} m", further <= SLIDES_AT_MOST_M)
