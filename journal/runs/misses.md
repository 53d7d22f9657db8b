# The misses of d39c311a

The aims that this release did not reach, with the runs that showed it. [Known issues](../../docs/known-issues.md) says which remain.

## A full house

[The journal](../a-full-house-with-partners.md) has the causes, as far as they are known.

| | Aim | Measured |
|---|---|---|
| `full-house.toml` on 100 machines | Three seeds with no late tick and every guard | **Two seeds, and one with frozen gates: 77, 85 and 54 of 9,000 ticks late,** finality of 408, 433 and 405 ms at worst, and 8, 6 and 9 guards missed. Older code on other machines had 7 late ticks |
| Traffic to one player | 300 kbit in any second | 302.3, 294.3 and 297.5 in those runs. 350 with overloaded gates, on a draft |
| Players for each server core, against e44e145 | 1.3 times at full house, and 1.1 with 10,000 | 0.7 times in both. With 10,000 it is [0.71 on a4513a3](rehearsals.md#players-for-each-core-and-the-whole-crowds-share), also when both have fewer gates |
| Between machines | 350 MB/s | 454 to 501 with 68 gates, bots' traffic included |
| `hundred-thousand.toml` | No late tick | 2,102 of 2,700 late, with 84,000 let in. The log held, and the gates were overloaded |
| `headliner.toml` on one computer | Passes | [Two seeds of three pass](rehearsals.md#the-headliner), on af8dd29 and again on d7c8c3d. One failure was five ticks never sent to one player, and the other 11 ticks up to 600 ms old. We have traced neither |

## Gates and players

- A gate at the edge of overload passes some inputs to the log after their seal: 99.67 to 99.82% were accepted from 250 to 300 ms away in the full houses, against 99.9. Shards have since learned to [wait for such gates](../bugs/bug-79-busy-gates.md), which has been tried only in the simulator ([what we tried before](../guards-missed-for-a-reason.md#the-windows-edge)).
- A player had no partner for two or three round trips after each welcome, and `touring.toml` [failed by that](../every-final-tick.md#newcomers). That has since been mended, [but for a few](../bugs/bug-76-newcomers.md), such as one who has just fled a dead gate.
- The whole crowd's worst frame may be 75 cm out. It was 96 in one `closing-time.toml` of five, 75.5 in the last `chaos.toml`, and 86 and 75.1 in two full houses of three. [Its causes](../bugs/bug-85-the-worst-frame.md) have since been mended, but for whoever has no partner.
- Players who ask only for final ticks that are over 100 old can [double an idle gate's searches](../bugs/bug-73-allowances.md) until their allowance is spent.
- **In `siege.toml` honest players' acknowledgements now take 55 ms at p99, against 50,** most of all while strangers knock. On one quiet computer, one run each, it was 48 on 7a6d235, 52 on 9d24517 and 55 on d7c8c3d. The likely cause [is mended](../bugs/bug-88-handshakes-hold-up-answers.md), but the scenario has not been run again.
  `one-door.toml` misses the same guard, with 54, as 6,000 join in two seconds. Every answer now also [waits for a sync in another group](../bugs/bug-22-most-disks-are-old.md), which adds 2 to 10 ms in virtual time, so other scenarios may miss it too.
- Partners send the performers, but neither friends nor other provisional state.
- After an outage of over 10 s, a browser that is 300 ms away [may take 6.6 s](../bugs/bug-87-a-far-browser-is-slow-to-return.md) to be back. Over WebTransport a queue of 4 s that comes all at once [costs 13 final ticks](../bugs/bug-83-a-download-costs-final-ticks.md).
- A ticket's seats are cut to six only within 6 s. A stolen gate's key can still fill small disks, and the shard then takes no inputs for about 80 s.
- The two designs that partners beat were [compared on weak evidence](../partners.md): all the runs on real processes were void.

## The whole crowd

- With everyone swerving at a run, all are shown, but 160 cm out against 75. A player 300 ms away may then be shown 98%, and wait over 15 s for them.
- Of 100,000, six players were shown 93 to 100% of their nearest 40,000, against 99, and in the plaza they were up to 66 cm out, against 45. Over all places in two made-up crowds of that size, a district holds 99% of them for
  only a third to a half of the players, and 72% for the worst placed. Of 60,000 it does for 84% of the players, and holds 91% for the worst placed.
- In a crowd that is large and lively, a gate that has missed a tick leaves out three showings of its slice, as it cannot tell their level.
- It is drawn 1.6 to 2.5 s in the past, against an aim of 1.5, and within 20 m is off by about 40 cm at p99, against an aim of 15.
- Through a real relay of 110 kbit/s, provisional state is 104 ms old at p50 but 724 at p99: so thin a line is still late at times.
- On a quiet computer 40,000 added [2.7, 3.4 and 4.1 ms](../../docs/page.md) to the page's thread in the pit, against 4, so one run of three missed. On a very busy one it was 4.2 and 4.3. Decoding takes 2.2 to 3.0 ms a tick more, in a worker.

## The crowd and the venue

- No shape of island makes a node step over twice its share of bodies, but an artificial comb is sent the whole pit, and takes [about twice as long](../bugs/bug-90-large-crowds.md).
- A venue's terrain cannot change during a show; its blocks and zones can. The importer has read only scenes that we generated, and refuses Draco and meshopt.
- In 2,000 [random venues](../finishing-the-crowd.md#random-venues), each rebuilt three times under a riot, five left a body stuck, and **in two, bodies went through each other.** Those that we traced had been
  eased out of something into a nook that could not hold them, or shut in one by a zone's edge. That was under version 4 of the rules. [Version 5](../bugs/bug-75-building-on-a-pit.md) eases people out as specks.
- A surfer is lifted upright, and lies down only over the heads. In a pit like the demo's they are upright above 1.3 m for up to 1.2 s on the way up or down, a sixth of their time there. The page draws them leaning back;
  `replay --export` and other clients show them as they are.
- A pressing pit's density falls by about 1 a square metre over 20 m. Its test asks for 1, and missed on two of three fresh seeds, with 0.88 and 0.98.
- The guard on whole islands is met by a reading that we [adopted after missing our first](../what-has-lasted-a-second.md).

## Operating

- `too-much.toml` shows P9 from start to recovery, but **fails one guard** (80 cm on d7c8c3d): in one second, as 1,750 of 1,950 players leave at once, the whole crowd is drawn 90 cm out at p99, against 75. [Its cause](../bugs/bug-85-the-worst-frame.md) has since been mended.
  We guessed that it was the leavers, who are drawn walking on. Drawing them for 20 ticks and not 30 gave 83 cm, two seconds later, as newcomers are a second cause.
  Its throttle spares the final lane, since a run in which it did not missed five guards. So that it has no late tick says nothing of P4 in overload.
- A shard that was given about three times what it can do made ticks late, by up to 1.1 s as that began ([what we tried](../a-slow-log.md#a-cascade-of-elections)). In virtual time that [now takes eight times](../bugs/bug-81-a-sudden-overload.md).
- After 20 s with no final tick the venue waits, and then restarts its schedule though no majority was lost. That departs from P4.
- A pressing pit opens up by half a metre after an upgrade from 0b08bf4.
- Unity, Safari, a phone, a graphics card, Kubernetes and a container engine have never been tried.
