"""The checks. Each reads a record and yields its breaches. Each has a doctor, which spoils a record so that the check must fail."""

import json
from collections import Counter, defaultdict
from itertools import combinations

ACCEPTED, TOO_OLD = 0, 4
ANSWERS = ["Accepted", "Late", "Early", "Absent", "TooOldToTell"]
CHECKS = {}


def check(doctor):
    def register(function):
        CHECKS[function.__name__] = function, doctor
        return function

    return register


def lost(record, era, tick, seen_from, is_a_call=False):
    """Whether a restore between two eras has said that this tick is lost. It names the later calls that it has kept."""
    losses = [loss for loss in record["lost"] if not (is_a_call and tick in loss.get("kept_calls", ()))]
    return any(era <= loss["era"] < seen_from and tick > loss["after"] for loss in losses)


def owed(record, survey):
    state = defaultdict(dict)
    for effect in record["effects"]:
        if effect["at"] <= survey["at"] and not lost(record, effect["era"], effect["tick"], survey["era"], is_a_call=True):
            state[effect["field"]][effect["key"]] = effect["value"]
    return state


def forget_a_ban(record):
    record["surveys"][-1]["bans"].popitem()


@check(forget_a_ban)
def confirmed_is_kept(record):
    """Bans, stewards, ticket keys, doors, the venue, cues, the set list and names are as the last confirmed calls left them."""
    for survey in record["surveys"]:
        state = owed(record, survey)
        bans = {player: action for player, action in state["bans"].items() if action}
        stewards = {name: token for name, token in state["stewards"].items() if token}
        names = {token: name for name, token in stewards.items()}
        pairs = [
            ("bans", survey["bans"], bans),
            ("who is turned away as banned", survey["refused"], {player: player in bans for player in survey["refused"]}),
            ("stewards", survey["stewards"], sorted(stewards)),
            ("whose each token is", survey["tokens"], {token: names.get(token) for token in survey["tokens"]}),
            ("ticket keys", survey["keys"], state["keys"].get("accepted", ["first"])),
            ("a newcomer's answer", survey["doors"], ["Closed" if state["doors"].get("closed") else "Welcome"]),
            ("cues that hold", {topic: survey["cues"].get(topic) for topic in state["cues"]}, state["cues"]),
            ("names and bodies", {player: survey["names"].get(player) for player in survey["inside"]}, survey["inside"]),
            ("who is who", survey.get("people"), survey.get("tickets")),
        ]
        if venue := state["venue"].get("is"):
            pairs.append(("`barriers`", survey["blocks"], venue["blocks"]))
            if "venue" in survey:
                pairs.append(("blocks that players are sent", survey["venue"]["blocks"], venue["blocks"]))
                pairs.append(("the zone's rules", survey["venue"]["zones"].get(venue["zone"], [0])[1:], [1, 3]))
        if items := state["set_list"].get("items"):
            running = survey["set_list"] or {"items": [], "item": None, "paused": None}
            item, paused = state["set_list"].get("item", 0), state["set_list"].get("paused", False)
            pairs.append(("the set list", [[i["title"] for i in running["items"]], running["item"], running["paused"]], [items, item, paused]))
            pairs += [] if paused else [("the set list's song", survey["cues"].get("song"), items[item])]
        for what, got, want in pairs:
            if got != want:
                if isinstance(got, dict):
                    got, want = ({k: a.get(k) for k in a.keys() | b.keys() if a.get(k) != b.get(k)} for a, b in ((got, want), (want, got)))
                yield f"{survey['label']}: {what}: found {got}, confirmed {want}"


def actions(record):
    """Each call that was answered as logged, once."""
    done = {}
    for call in record["calls"]:
        if call["method"] != "GET" and call["code"] == 200:
            done.setdefault((call["who"], call["key"] or id(call)), call)
    return list(done.values())


def entry(call):
    return call["reply"]["tick"], call["reply"]["by"], call["reply"]["action"]


def drop_a_listed_call(record):
    record["surveys"][-1]["record"][:] = [row for row in record["surveys"][-1]["record"] if row[2].startswith("look")]
    next(call for call in actions(record) if call["ended"] < record["surveys"][-1]["at"])


@check(drop_a_listed_call)
def calls_are_listed(record):
    """`operate calls` shows the last thousand."""
    for survey in record["surveys"]:
        if len(survey["record"]) < 1000:
            listed = {tuple(row) for row in survey["record"]}
            due = [c for c in actions(record) if c["ended"] < survey["at"] and not lost(record, c["era"], c["reply"]["tick"], survey["era"])]
            due = [c for c in due if c["reply"]["tick"] > record.get("pruned_through", 0)]
            if missing := [entry(c) for c in due if entry(c) not in listed]:
                yield f"{survey['label']}: `calls` lists {len(listed)}, and lacks {len(missing)} of {len(due)} answered calls, such as {missing[-1]}"


def drop_from_history(record):
    record["histories"][-1]["calls"].clear()


@check(drop_from_history)
def calls_are_in_history(record):
    """Every answered call is in `replay --calls`, at the tick that its answer named."""
    for history in record["histories"]:
        listed = Counter(tuple(row[:3]) for row in history["calls"])
        due = [c for c in actions(record) if history["since"] < c["reply"]["tick"] <= history["through"] and c["era"] <= history["era"]]
        due = Counter(entry(c) for c in due if not lost(record, c["era"], c["reply"]["tick"], history["era"]))
        if missing := list((due - listed).elements()):
            elsewhere = [row[0] for row in history["calls"] if tuple(row[1:3]) == missing[-1][1:]]
            yield f"{history['label']}: {len(missing)} answered calls are not in history as answered, such as {missing[-1]}, found at {elsewhere}"


def act_twice(record):
    call = next(c for c in actions(record) if c.get("unique") and c["key"])
    record["calls"].append(call | {"reply": call["reply"] | {"tick": call["reply"]["tick"] + 1}})


@check(act_twice)
def a_key_acts_once(record):
    """Retries with one Idempotency-Key, all sent within 30 s, get the first answer and have one effect."""
    tries = defaultdict(list)
    for call in record["calls"]:
        if call["key"] and call["method"] != "GET":
            tries[call["who"], call["key"]].append(call)
    counts = [Counter((row[1], row[2]) for row in history["calls"]) for history in record["histories"]]
    for calls in tries.values():
        began = min(call["began"] for call in calls)
        timely = [call for call in calls if call["began"] < began + 30]
        answered = [call for call in timely if call["code"] == 200]
        if not answered or any(lost(record, c["era"], c["reply"]["tick"], calls[-1]["era"]) for c in answered):
            continue
        _, by, action = entry(answered[0])
        if len({json.dumps(call["reply"]) for call in answered}) > 1:
            took = answered[-1]["began"] - began
            yield f"{answered[-1].get('step', '')}: '{action}' was answered with ticks {sorted({c['reply']['tick'] for c in answered})}, for one key, within {took:.0f} s"
        elif calls[0].get("unique") and len(timely) == len(calls) and (times := max((c[by, action] for c in counts), default=0)) > 1:
            yield f"{calls[0].get('step', '')}: '{action}' is {times} times in history, though all its tries had one key and were sent within {timely[-1]['began'] - began:.0f} s"


def swap_ticks(record):
    actions(record)[0]["reply"]["tick"] = 10**9
    assert actions(record)[0]["ended"] < actions(record)[-1]["began"]


@check(swap_ticks)
def calls_are_in_order(record):
    """A call that is first sent after another's answer is not logged before it."""
    first = {}
    for call in record["calls"]:
        key = call["who"], call["key"] or id(call)
        first[key] = min(first.get(key, call["began"]), call["began"])
    events = [(c["ended"], 1, c) for c in actions(record)] + [(first[c["who"], c["key"] or id(c)], 0, c) for c in actions(record)]
    latest = None
    for _, answered, call in sorted(events, key=lambda event: event[:2]):
        if answered and (not latest or call["reply"]["tick"] > latest["reply"]["tick"]):
            latest = call
        elif not answered and latest and call["reply"]["tick"] < latest["reply"]["tick"]:
            yield f"{entry(call)} was sent after {entry(latest)} had been answered"


def age_a_read(record):
    [c for c in record["calls"] if c.get("fresh") and c["code"] == 200 and c["path"] == "/bans"][-1]["reply"] = []


@check(age_a_read)
def reads_are_fresh(record):
    """A list of bans or stewards is one that held at some point of history after every call that was answered before it was asked for."""
    if not record["histories"]:
        return
    rows, bans, stewards, position = record["histories"][-1]["calls"], {}, set(), {}
    last_held = {"/bans": {(): 0}, "/stewards": {(): 0}}
    for n, (tick, by, action, refused) in enumerate(rows, 1):
        position.setdefault((tick, by, action), n)
        words = [""] * 4 if refused else action.split() + [""] * 3
        if words[0] == "ban":
            bans[words[2]] = action
        elif words[0] == "unban":
            bans.pop(words[2], None)
        elif words[0] in ("appoint", "dismiss"):
            (stewards.add if words[0] == "appoint" else stewards.discard)(words[3])
        last_held["/bans"][tuple(sorted(bans.values()))] = last_held["/stewards"][tuple(sorted(stewards))] = n
    done = [(c["ended"], position.get(entry(c), 0)) for c in actions(record)]
    for call in record["calls"]:
        if call.get("fresh") and call["code"] == 200:
            got = tuple(sorted(row["action"] if call["path"] == "/bans" else row for row in call["reply"]))
            floor = max((n for ended, n in done if ended < call["began"]), default=0)
            if (held := last_held[call["path"]].get(got, -1)) < floor:
                overtaken = min((ended for ended, n in done if n > held), default=call["began"])
                yield f"director-{call['director']} answered GET {call['path']} with a list that was out of date by {call['began'] - overtaken:.2f} s"


def keep_a_token(record):
    next(c for c in record["calls"] if c["code"] == 401 and c["began"] > revoked(record).get(c["who"], 10**9))["code"] = 200


def revoked(record):
    holder, when = {}, {}
    for effect in record["effects"]:
        if effect["field"] == "stewards" and not lost(record, effect["era"], effect["tick"], 10**9):
            if old := holder.get(effect["key"]):
                when[old] = effect["at"]
            holder[effect["key"]] = effect["value"]
    return when


@check(keep_a_token)
def a_dismissed_token_is_worthless(record):
    """Once a dismissal or a new token is confirmed, no call that is first sent with the old token succeeds."""
    when, first = revoked(record), {}
    for call in record["calls"]:
        began = first.setdefault((call["who"], call["key"] or id(call)), call["began"])
        if call["code"] == 200 and began > when.get(call["who"], 10**9):
            yield f"director-{call['director']} answered {call['method']} {call['path']} with 200, {began - when[call['who']]:.2f} s after that token was revoked"


def change_an_answer(record):
    answers = next(i["answers"] for g in record["guests"] for i in g["inputs"] if i["answers"] and i["answers"][0][1] == ACCEPTED)
    answers.append([answers[0][0], 1, None, answers[0][3]])


@check(change_an_answer)
def answers_are_stable(record):
    """P2: a resend gets the first answer for 60 s, and then that or "too old to tell". What a restore has lost may be too old at once."""
    for guest in record["guests"]:
        for sent in guest["inputs"]:
            for at, answer, tick, era in sent["answers"][1:]:
                then, first, first_tick, first_era = sent["answers"][0]
                excused = answer == TOO_OLD and (at > sent["at"] + 60 or lost(record, first_era, sent["tick"], era))
                if (answer, tick) != (first, first_tick) and not excused:
                    when = f"after restart {era}" if era != first_era else "with no restart"
                    yield f"{when}, an input of tick {sent['tick']} that was {ANSWERS[first]} is {ANSWERS[answer]}, {at - then:.0f} s later"


def leave_unanswered(record):
    record["guests"][0]["events"].append({"what": "settled", "era": 0, "asked": 1, "unanswered": 1, "closed": False})


@check(leave_unanswered)
def an_ended_session_gets_its_answers(record):
    """P3, protocol.md: resends on the seat that was told of the end are answered. They are repeated for 9 s."""
    for guest in record["guests"]:
        for event in guest["events"]:
            if event["what"] == "settled" and event["unanswered"]:
                yield f"after restart {event['era']}, {event['unanswered']} of {event['asked']} resends got no answer" + "; the gate hung up" * event["closed"]


def lower_the_terms(record):
    assert record["guests"][0]["first_terms"]["1"]
    record["guests"][0]["first_terms"]["1"] = -1


@check(lower_the_terms)
def terms_never_go_back(record):
    """protocol.md: a client believes the terms with the highest version, so the present ones must have it."""
    for guest in record["guests"][:1]:
        for era, version in guest["first_terms"].items():
            if version < (before := guest["terms"].get(str(int(era) - 1), 0)):
                yield f"after restart {era} the terms have version {version}, and before it they had {before}"


def unapply(record):
    record["guests"][0]["exacts"][-1][2] -= 5


@check(unapply)
def accepted_inputs_are_applied(record):
    """P1, P2: a body's final state shows the accepted input with the highest number so far, and never a refused one."""
    for guest in record["guests"]:

        def candidates(body, tick, era):
            sure, maybe = None, []
            for sent in reversed(guest["inputs"]):
                if sent["body"] == body and sent["tick"] <= tick and sent["era"] <= era:
                    first = sent["answers"][0][1] if sent["answers"] else TOO_OLD
                    if first == ACCEPTED and not lost(record, sent["era"], sent["tick"], era):
                        sure = sent
                        break
                    maybe += [sent] if first in (ACCEPTED, TOO_OLD) else []
            return sure, maybe

        for tick, body, last, era in guest["exacts"]:
            sure, maybe = candidates(body, tick, era)
            if sure and last not in [sent["number"] for sent in [sure, *maybe]]:
                yield f"after restart {era}, body {body} has last_input {last} in tick {tick}; {sure['number']} was accepted for tick {sure['tick']}"
        for tick, _, body, _, _, facing, era in guest["finals"]:
            sure, maybe = candidates(body, tick, era)
            if sure and sure["era"] == era and facing not in [sent["facing"] for sent in [sure, *maybe]]:
                yield f"body {body} in tick {tick} does not face as input {sure['number']} says, which was accepted for tick {sure['tick']}"


def change_a_digest(record):
    row = record["guests"][0]["finals"][0]
    record["guests"][0]["finals"].append([row[0], "1", *row[2:]])


@check(change_a_digest)
def final_ticks_never_change(record):
    """P5: no tick is shown with two digests."""
    digests = defaultdict(dict)
    for guest in record["guests"]:
        for tick, digest, *_, era in guest["finals"]:
            digests[tick].setdefault(digest, era)
    if twice := sorted(tick for tick, seen in digests.items() if len(seen) > 1):
        yield f"{len(twice)} ticks from {twice[0]} to {twice[-1]} were shown with two digests, in eras {sorted(digests[twice[0]].values())}"


def move_history(record):
    places = record["histories"][-1]["places"]
    assert places
    for place in places.values():
        place[0] += 0.02


@check(move_history)
def history_is_what_was_shown(record):
    """P5, P8: `replay` succeeds, and has every final view that a player was shown."""
    for history in record["histories"]:
        if history["codes"] != [0, 0]:
            yield f"{history['label']}: `replay` and `replay --calls` exit {history['codes']}: {history['said'].strip()}"
            continue
        missing, moved = set(), set()
        for guest in record["guests"]:
            for tick, _, body, x, y, _, era in guest["finals"]:
                if history["since"] < tick <= history["through"] and era <= history["era"] and not lost(record, era, tick, history["era"]):
                    if not (place := history["places"].get(f"{tick} {body}")):
                        missing.add(tick)
                    elif max(abs(place[0] - x / 128), abs(place[1] - y / 128)) > 0.006:
                        moved.add(tick)
        for ticks, what in ((missing, "are not in the replay"), (moved, "have other places in the replay")):
            if ticks:
                yield f"{history['label']}: {len(ticks)} ticks from {min(ticks)} to {max(ticks)} that players were shown as final {what}"


def swap_a_body(record):
    welcome = next(event for event in record["guests"][0]["events"] if event["what"] == "welcome")
    record["guests"][1]["events"].append(welcome)


def abandoned(record, era, seen_from):
    """Whether a restore between two eras went back to before the restore that led to the first, and so cannot know of it."""
    opened = max((loss.get("opens_after", 0) for loss in record["lost"] if loss["era"] < era), default=0)
    return lost(record, era, opened, seen_from)


@check(swap_a_body)
def bodies_stay_with_their_players(record):
    """P6: no body's number is given to two players, and a player who stays keeps theirs, unless a restore lost their join.

    Only two restores of one history may give the same number, and their clusters' names must differ."""
    owners = defaultdict(set)
    for guest in record["guests"]:
        body, era, since = None, 0, 0
        for event in guest["events"]:
            if event["what"] in ("Removed", "Banned"):
                body = None
            elif event["what"] == "welcome":
                owners[event["body"]].add((event["era"], guest["player"], event.get("cluster")))
                if body not in (None, event["body"]) and not lost(record, era, since, event["era"]):
                    yield f"player {guest['player']} had body {body}, and after restart {event['era']} has {event['body']}"
                if body != event["body"]:
                    body, era = event["body"], event["era"]
                    since = next((row[0] for row in guest["finals"] if row[2] == body), 10**18)
    for body, welcomes in owners.items():
        for (era, player, cluster), (later, other, its_cluster) in combinations(sorted(welcomes, key=lambda it: it[0]), 2):
            if player != other and (cluster == its_cluster or not abandoned(record, era, later)):
                yield f"body {body} was given to players {player} and {other}"


def all_welcomes(record):
    return sorted((event for guest in record["guests"] for event in guest["events"] if event["what"] == "welcome"), key=lambda it: it["era"])


def keep_the_name(record):
    first, last = all_welcomes(record)[0], all_welcomes(record)[-1]
    assert lost(record, first["era"], 10**18, last["era"])
    first["cluster"] = last["cluster"]


@check(keep_the_name)
def a_restored_cluster_has_a_new_name(record):
    """Clients tell two branches of a history apart by the name in their welcome."""
    names = sorted({(event["era"], event["cluster"]) for event in all_welcomes(record) if event.get("cluster") is not None})
    for (era, name), (later, its_name) in combinations(names, 2):
        if name == its_name and lost(record, era, 10**18, later):
            yield f"the cluster is called {name:016x} both before and after the restore that led to restart {later}"


def double_a_cue(record):
    cues = record["guests"][0]["cues"]
    cues.append(next(c for c in cues if c["lasts"] == 0 and c["data"]) | {"number": 10**6})


def told_twice(cues):
    """Each moment in these stories has data of its own."""
    moments = defaultdict(list)
    for cue in cues:
        if cue["lasts"] == 0 and cue["data"]:
            moments[cue["data"]].append(cue)
    for data, cues in moments.items():
        if len(cues) > 1:
            yield f"'{data}' was told as " + " and ".join(f"cue {c['number']} for tick {c['tick']}" for c in cues)


@check(double_a_cue)
def a_cue_plays_once(record):
    """No player is told one moment under two numbers.

    The second ignores places, and so shows any cue that the venue gives twice. Only a set list may, in ticks that a restore lost.
    """
    for n, guest in enumerate(record["guests"][:2]):
        yield from told_twice(c for c in guest["cues"] if not (n and c["topic"] == "beat" and lost(record, c["era"], c["tick"], 10**9)))


def withhold_cues(record):
    assert record["surveys"] and any(e["field"] in ("cues", "moments") and e["at"] < record["surveys"][-1]["at"] for e in record["effects"])
    record["guests"][0]["cues"].clear()


@check(withhold_cues)
def a_cue_is_told(record):
    """Every player who was there from the start to the last survey is told every cue that was confirmed."""
    for survey in record["surveys"][-1:]:
        due = [e for e in record["effects"] if e["field"] in ("cues", "moments") and e["at"] < survey["at"]]
        due = [e["value"] if e["field"] == "cues" else e["key"] for e in due if not lost(record, e["era"], e["tick"], survey["era"])]
        for guest in record["guests"][:4]:
            if str(guest["player"]) in survey["inside"] and (missing := [d for d in due if d not in {c["data"] for c in guest["cues"]}]):
                yield f"player {guest['player']} was never told {len(missing)} confirmed cues: {missing[:3]}"


@check(lambda record: record["deaths"].append("doctored"))
def no_part_ends_by_itself(record):
    yield from record["deaths"]


def spoil_a_fact(record):
    next(fact for fact in record["facts"] if fact["got"] == fact["want"])["got"] = "doctored"


@check(spoil_a_fact)
def facts(record):
    """What a story has expected at one of its steps. Each is reported under its own name."""
    yield from ((f["check"], f"{f['what']}: got {f['got']!r}" + f", not {f['want']!r}" * (f["want"] is not True)) for f in record["facts"] if f["got"] != f["want"])


def judge(record):
    """The verdict, a line about it, the details, and each check's breaches."""
    if "skipped" in record:
        return "SKIP", record["skipped"], [], {}
    breaches, void, caught, text = defaultdict(list), list(record["void"]), [], json.dumps(record)
    for name, (function, doctor) in CHECKS.items():
        if name in record.get("waived", []):
            continue
        found = list(function(record))
        for breach in found:
            where, what = breach if isinstance(breach, tuple) else (name, breach)
            breaches[where].append(what)
        spoiled = json.loads(text)
        try:
            doctor(spoiled)
        except (IndexError, KeyError, StopIteration, AssertionError):
            continue  # This story has nothing for that check to look at.
        if list(function(spoiled)) != found:
            caught.append(name)
        elif not found:
            void.append(f"{name} passes a doctored record")
    details = [f"{name}: {what}" for name, found in breaches.items() for what in found[:12]] + void + [f"doctored records caught by: {', '.join(caught)}"]
    if breaches:
        first = next(iter(breaches.values()))[0].replace("\n", " ")
        return "BREACH", ", ".join(f"{name} ({len(found)})" for name, found in breaches.items()) + f": {first[:160]}" + " [also void]" * bool(void), details, breaches
    if void:
        return "VOID", void[0].strip().splitlines()[-1][:200], details, {}
    inputs = sum(len(guest["inputs"]) for guest in record["guests"])
    return "ok", f"{len(record['calls'])} calls, {inputs} inputs, {len(record['facts'])} steps; {len(caught)} doctored records caught", details, {}
