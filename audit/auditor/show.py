"""Puts on the show, and writes down what the tapes cannot: the faults, the monitors' words, the intrusions."""

import asyncio
import json
import time

from .cluster import Cluster
from .crowd import Crowd
from .faults import STUCK_S, Saboteur
from .guests import PLACES, Guests
from .intruder import come_in, intrude
from .lurker import lurk
from .player import Phase
from .venue import Venue
from .watch import Watch, wait_for
from .wire import now

SPARE_PLACES, TOO_MANY = 3 + PLACES, 3


def must(condition, what, seconds=STUCK_S):
    if not wait_for(condition, seconds):
        raise TimeoutError(f"gave up waiting for {what}")


def play(venue, watch, options, others, trouble):
    """Returns the notes of a show in which `trouble` is called once everyone is in."""
    room = (venue.capacity or 0) - others - options.players - 2 * options.switchers
    latecomers = room + TOO_MANY if 0 <= room <= 100 and not options.others_vary else 0
    notes = {"gates": venue.gates, "players": options.players + 2 * options.switchers, "timed": not options.safety, "stuck": [], "intrusions": []}
    notes |= {"others": None if options.others_vary else others, "capacity": venue.capacity if latecomers else None}
    notes |= {"machines": {name: part["machine"] for name, part in venue.parts.items()}, "began": now()}
    notes |= {"switchers": options.switchers, "publics": venue.publics(), "standbys": [], "silencings": []}
    # Far from the bots' numbers, and from those of an earlier audit of the same world.
    intruder = 2**62 + now()
    accomplice = intruder - 1
    crowd = Crowd(venue, options.out, options.players, latecomers, options.switchers, options.area, options.seed, intruder + 1)
    guests = Guests(venue, options, crowd.phase, intruder + 2**32)
    try:
        # The intruder takes its body early, as a busy venue may rightly refuse newcomers, and for a long time.
        asyncio.run(come_in(venue, intruder))
        asyncio.run(come_in(venue, accomplice))
        must(lambda: crowd.decided(options.players), "the players to be let in", 4 * STUCK_S)
        crowd.phase.value = Phase.PLAY
        notes["began"] = now() + 2_000_000
        notes |= asyncio.run(lurk(venue, intruder, accomplice, crowd.first, crowd.bodies[0]))
        notes["intrusions"] = asyncio.run(intrude(venue, intruder, crowd.first, crowd.bodies[0]))
        print(f"{notes['players']} players are in, beside {others} others. Faults may begin.", flush=True)
        (options.out / "ready").touch()
        trouble(crowd)
        crowd.phase.value = Phase.STAY
        time.sleep(1)
        must(crowd.nobody_leaving, "the last leave")
        must(guests.gone, "the guests to be answered, replaced, banned or let out")
        watch.advances(60, STUCK_S)
        crowd.phase.value = Phase.DOORS
        must(crowd.decided, "latecomers to be let in or turned away")
        watch.advances(60, STUCK_S)
        crowd.phase.value = Phase.SETTLE
        time.sleep(1)
        must(lambda: not any(crowd.waiting), "the last answers")
        watch.advances(45, STUCK_S)
    except TimeoutError as error:
        notes["stuck"].append(str(error))
    finally:
        notes |= {"ended": now(), "census": watch.bodies()}
        players_ended_well = crowd.stop()
        guests_notes, guests_ended_well = guests.stop()
        notes |= guests_notes | {"clients_ended_well": players_ended_well and guests_ended_well}
    # The archive is a few seconds behind, or more on a slow disk. If it never catches up, the replay's check says so.
    last = max(watch.says(name, "tick") for name in watch.polls)
    watch.advances(150, 20)
    wait_for(lambda: any(watch.says(name, "archived_tick") > last for name in watch.polls), STUCK_S)
    watch.stop()
    return notes | {"polls": watch.polls}


def local(options):
    capacity = options.bots + options.players + 2 * options.switchers + SPARE_PLACES
    cluster = Cluster(options.program, options.out / "cluster", capacity, small=options.safety)
    try:
        cluster.start()
        watch = Watch(cluster.venue)
        must(lambda: watch.advances(1, 1), "the cluster to start")
        if options.bots:
            cluster.bots(options.bots, options.area)
            must(lambda: watch.bodies() >= options.bots, "the bots to be let in")
        saboteur = Saboteur(cluster, watch, rest_ticks=45 if options.safety else 135)

        def trouble(crowd):
            if options.outage:
                saboteur.stop_finality()
            saboteur.run(crowd, thorough=not options.safety)

        notes = play(cluster.venue, watch, options, options.bots, trouble)
    finally:
        cluster.close()
    notes |= {"deaths": cluster.deaths, "faults": saboteur.faults}
    (options.out / "notes.json").write_text(json.dumps(notes))


def attached(options):
    venue = Venue(options.attach)
    watch = Watch(venue)
    must(lambda: watch.advances(30, 5), "every part to be ready")
    notes = play(venue, watch, options, watch.bodies(), lambda _: time.sleep(options.seconds))
    (options.out / "notes.json").write_text(json.dumps(notes | {"deaths": [], "faults": [], "attached": True}))
