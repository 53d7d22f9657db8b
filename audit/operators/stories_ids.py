"""Players whose login service gives them text for an id."""

from urllib.parse import quote

from .guest import knock, ticket
from .stage import Stage, story

# Each id that is banned, with one that looks like it and is somebody else's.
LOOKALIKES = {"auth0|a/b?c=%20": "auth0|a/b?c= ", "0700700": "700700", "Zoë": "zoë", "x" * 255: "x" * 254, "a+b": "a b"}


@story(40)
async def bans_by_id(s: Stage) -> None:
    """Ids that are no numbers are banned. They, and no ids like them, stay out after a power cut, `upgrade` and `restore`."""
    await s.open(bots=False)

    async def answers(ids: list[str]) -> list[str]:
        return [await knock(s.cluster, ticket(s.ticket_keys["first"], it), gate) for gate, it in enumerate(ids)]

    s.control("they get in before", set(await answers(list(LOOKALIKES))) == {"Welcome"})
    for player in LOOKALIKES:
        reply = await s.insist("PUT", f"/bans/{quote(player, safe='')}", {"reason": "no"})
    await s.cluster.archived(reply.body["tick"] + 100)
    for fault in ("a power cut", "upgrade", "restore"):
        s.blackout()
        if fault == "upgrade":
            await s.upgrade("--anew")
        await s.come_back((await s.restore("restored"))[0] if fault == "restore" else None, bots=False)
        for ids, met in ((list(LOOKALIKES), "Banned"), (list(LOOKALIKES.values()), "Welcome")):
            s.expect("an_id_is_one_player", f"after {fault}", await answers(ids), [met] * len(ids))
