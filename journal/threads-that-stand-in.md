# Threads that stand in

## The problem

In a minute of [a full house](a-full-house-on-shared-machines.md#the-twenty-third-question), gates' own threads were kept from running for over 50 ms 65 times: frontends 40 times, indexers 18 and backends 7. The longest was 296 ms.
A partner covers final ticks and inputs, but only after a wait, at the price of packets, and with no provisional state. Meanwhile five of the machine's eight cores were idle.

## What a host takes

On each of 48 gates' machines, under that load, a real-time thread on every core was due every 5 ms, and so were two ordinary ones. The figures are the percentage of those moments at which the wake came late.

| Late by over | 5 ms | 20 | 50 | 100 | At worst, ms |
|---|---|---|---|---|---|
| One core | 0.89 | 0.079 | 0.0071 | 0.001 | 190 |
| **The quicker of two cores** | 0.22 | 0.014 | 0.0005 | 0 | 66 |
| The quickest of all eight | 0.007 | 0.001 | 0 | 0 | 35 |
| One ordinary thread | 1.5 | 0.12 | 0.013 | 0.0001 | 103 |
| The quicker of two ordinary threads | 0.53 | 0.027 | 0.0029 | 0 | 70 |

So a host stops one core at a time, and a second core makes a stall of 50 ms fourteen times rarer. Two threads that may run anywhere gain only four times, as they often sleep on one core.

## Options

| Option | |
|---|---|
| A watchdog moves the late thread to another core | No state would change hands. But Linux needs the old core to move a thread whose wake is already on its way there. Not built |
| Two threads wait for every event, and race | It doubles the wakes, and hosts [take most from a machine that wakes often](a-full-house-on-shared-machines.md#the-twelfth-question). State would change core at every other turn. Not built |
| **The regular thread rests outside a lock. Two stand-ins, each kept to half of the cores, look in by turns every 4 ms** | Built, as [the bots have it](bots-that-stand-in.md). It adds 250 wakes a second to a gate's 1,900 |

A turn is due when its time has come, when another thread has woken its regular, or when its sockets are readable. A stand-in takes it 2 ms later, and each further one as it falls due, until the regular is back.
The regular waits with `poll` on its `epoll`, which takes no event away, so a stand-in finds everything.

Gates and log replicas have stand-ins. Sim nodes and directors have none: there are three of each lane and director, and hundreds of idle sim nodes would pay for the wakes.

## What it gains by itself

`bad-hosts.toml` on a virtual machine of 32 cores, before and after in turn, with fresh seeds. No report was kept. **The real host was busy in half of the runs, and only the last pair is alike.**

| | Stolen by the real host | Verdict | Late ticks | Answers, p99 | An input shows, p99 | Players sent on | Gates' and the log's cores |
|---|---|---|---|---|---|---|---|
| Before | 0%, with slow cores | fail | 18 | 146 | 147 | 989 | 4.8, 1.8 |
| After | 13% | void | 93 | 240 | 243 | 992 | 5.2, 1.9 |
| Before | 25% | void | 161 | 422 | 288 | 999 | 5.3, 1.8 |
| After | 18% | void | 10 | 130 | 154 | 691 | 5.2, 1.8 |
| Before | 0% | fail | 0 | 54 | 86 | 1,118 | 3.6, 1.1 |
| After | 2% | **pass** | 0 | 48 | 82 | 693 | 3.8, 1.3 |

`stalling-gates.toml`, one pair of development builds with seed 7301, on a busy computer:

| | Late ticks | At the last player: p99, worst | Provisional age, p99 | The 30 nearest shown, % | Answers, at worst | An input is missing, at worst |
|---|---|---|---|---|---|---|
| Before | 2 | 443, 587 | 32 | 98.9 | 126 | Under 100 |
| After | 0 | 340, 399 | 27 | Over 99 | 214 | **210** |

**It made the worst input worse.** A gate asked its players to [hedge](hedged-inputs.md) only after it had seen a stall. With most stalls hidden, the rare one in mid-turn was a first stall again. So a twin on another machine may not wait for evidence.

## What it cannot cover

- A stall in mid-turn. A full house's frontends are in a turn for a fifth of the time.
- The tunnel. A hop between these machines passes six threads that are not ours, for one that is.
- A sync, a paused process, or a machine with one core.

A rehearsed `stall` that would have interrupted a turn is sat out with the lock held, and stand-ins suffer it as other threads do. A fault that names one thread spares them, as a host would.
