# A show's own rules

A studio wants games of its own, with scores as trustworthy as the crowd. But bodies are stepped on many machines, each twice or more, and again in every replay.
So the game's code must give the same bits wherever a body is stepped, must never make a tick late, and must cost nothing in a show that has none. [The manual](../docs/rules.md) has the result.

## The design

`body` sees one body, so no cut of the crowd can change its answer. Bodies meet only in integer sums, which add up in any order. `show` turns the sums into the board.
Bodies see the board three ticks late, so a sim node waits for nothing that it did not wait for already.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a memo live? | In a body's `trail`, while it is ruled. The hash of its inputs then goes into the tick's digest by another way | A body of 64 bytes in place of 56: 14% more in every halo, handoff and checkpoint of every show |
| How does a badge travel? | As emotes 9 to 15, which every frame and the whole crowd can already carry | A new field in each view |
| How does a word travel? | As an intent with the unused stance. It is logged and answered like any input | A new message, with its own path through gates and shards |
| Who makes the board? | Each sim node and each director, from the announced sums. Directors check the nodes' hashes of it | Sending all 1,024 bytes with every announcement |
| Who counts fuel? | We rewrite the module, so that it counts for itself and checks its own stores | The engine's counter, whose prices may change with its version, and with them what an old log means |
| How does a call trap? | By explicit checks, with no signals | The engine's signal handlers, in every server process |
| What stops a slow module? | It is halted above a mean of 1,000 fuel a body. That is part of the state, so a replay halts in the same tick | A clock, which differs between machines. Or only a limit for each call, which 40,000 bodies could all reach |
| Where are events kept? | Nowhere. The feed steps history, and so emits them again | In history's segments |

A module takes over 2 s after it is logged, and each part compiles it on another thread meanwhile. The engine is not started until there is a module.

## What it costs

All runs are on six cores of a busy shared computer, with three sim nodes, three gates and 50 players to a connection. They play `scenarios/games.toml`, cut to 2,000 players and 24 s.

**With no module,** three runs of each:

| | Before | After |
|---|---|---|
| `bench step`, a riot of 10,000, ms | 2.73, 2.76, 2.82 | 2.47, 2.75, 3.15 |
| Servers' cores | 1.36, 1.41, 1.50 | 1.29, 1.35, 1.53 |
| Sim nodes' cores | 0.23, 0.24, 0.24 | 0.22, 0.23, 0.25 |
| To players, MB a player-hour | 67.3, 67.3, 67.5 | 67.3, 67.3, 67.4 |
| Between machines, the same | 5.5, 5.6, 5.7 | 5.3, 5.5, 5.5 |
| A sim node's memory, MB | 45 | 47 |
| The program, MB | 41 | 56 |

Time and traffic do not differ by more than the noise. By count, a tick's events, a lot's report and an announcement each gain a byte. The later build also has a change to the log's writes.

**With a module,** one run of each. All passed every guard, with no late tick:

| Module | Sim nodes' cores | Median kbit/s | Worst finality, ms | A call of `body` |
|---|---|---|---|---|
| None | 0.22 to 0.25 | 157 | 319 | |
| The games | 0.35 | 182 | 319 | 122 ns, 421 fuel |
| Divides until it is just short of being halted | 0.40 | 158 | 316 | |
| Traps for 23% of bodies, which is just short too | 0.33 | 158 | 321 | 102 ns |
| Always traps, from a cue on | 0.27 | 158 | 317 | Halted after 6,002 traps |
| Never ends, from a cue on | 0.26 | 158 | 314 | The same |

The whole of `games.toml`, with 3,000 players, passes on 1.75 cores. It makes 3.3 million calls with no trap, and no player gets over 234 kbit/s.
The board accounts for 6 of the games' 25 kbit/s. We did not break down the rest: badges and bodies that float both make frames larger.

**The floor.** A call that does nothing takes 69 ns, for laying out the body, entering the module and reading its answer. So the games are within a factor of two of any module's cost.
At 122 ns, one pass over 40,000 bodies is 0.15 cores. The rehearsal's 0.11 cores for 2,000 are about fifteen such passes, as bodies are stepped on several nodes and again in each rollback.
That would be about two cores for a full house, which we have not run.

## What went wrong

- A cue that was given just after a load went to the old module, which had two seconds left. Cues now wait for the new one.
- The demo opened each song with nine cues, and a set list may have eight in a second. So no band came on, which only the browser's tests noticed.

## A reward that waits

A ticket's reward was read from the events of the tick in which its body joined. So it was lost if there was no module yet, if that was halted, or if that one call trapped. The first two options lost on paper.

| Where it waits | |
|---|---|
| In the rules' own state | That is in the kept checkpoint, which every part is sent each second: up to 300 kB for a full house of winners |
| In the control group, which lists it again after each load | The log does not know of halts or traps, so a body would still need a mark, and a trap would still lose it |
| **In the body's `trail`, under a free bit of its marks** | Chosen. A body that has had no call has no memo, so the place is free. Handoffs, checkpoints and replay need no code, and writing the first memo is what ends the wait |

The price is that such a body has no hash of its inputs while it waits. Its last input's number and intent are still in each digest. Any player may ask for any body's exact state, so gates send that field as 0.
A call of `body` no longer searches the tick's profiles, and an input tests two bits where it tested one. We did not time either.

## A module that is slow to compile

We had assumed that 32 KiB and 2,048 locals bound the time to compile. They do not, and every lane waits for a module that is not compiled after its 2 s.
These are processor seconds of `rules try` in a release build, which compiles each generated module three times. One run of each, on a very busy computer:

| One function of | 2 kB | 8 kB | 32 kB |
|---|---|---|---|
| Stores | 0.06 | 0.22 | 0.85 |
| Divisions | 0.10 | 0.43 | 1.58 |
| Loops in a row, with many live locals | 0.06 | 0.18 | 2.08 |
| A jump table, with many live locals | 0.07 | 0.40 | Stopped at 12, with 600 MB |
| Loops inside each other | 0.15 | 5.47 | Stopped at 12 |
| The same, with many live locals | 0.08 | 1.59 | Stopped at 12, with 1.3 GB |

| Limit | What it gains by itself |
|---|---|
| Loops at most 16 deep | The last two rows are refused in 0.01 s |
| At most 100,000 jumps times locals | So are the middle two, at 32 kB |
| A director's trial may take 1 s of its thread's processor time | Shapes that we have not thought of never reach the log, though they are not refused quickly. In a debug build the games take under 0.08 s, and 32 kB of stores were refused at 1.4 |

The clock alone would leave a director compiling for minutes, as a compiler cannot be interrupted. A wall clock would refuse sound modules on a busy machine: those 1.4 s took 31.
Letting a module take over only once every part has compiled it would need a round of messages, and would not help a node that restarts. So a part that gets under half a core can still be late for the largest module that is let in.

A review asked whether these limits refuse honest modules. It generated programs of many small games, each with a loop, a match and a cue, and compiled them with `rules/build`. The limit on size came first in both languages: 25 games in Rust (29.5 kB) took 0.20 s of `rules try` in a debug build, and 50 in AssemblyScript (29.5 kB) took 0.34 s. One run of each, at a load of 200.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Loading and swapping** ([the manual](../docs/rules.md))

`operate rules load FILE`, or `PUT /api/v1/rules`, first tries the module on 200 bodies for two seconds. If it passes it is logged, and takes over 2 s later in the place of any other.
Memos and the board carry over, and cues that are given meanwhile wait for it. So do the sums that the old module's bodies add in their last three ticks: `isFirst` holds up to the first call whose sums are the new module's own, so one that clears its board then starts clean. `operate rules unload` ends the rules, and forgets memos, the board and which rewards have been given.

Each cue is given once, also across `change`, `upgrade` and `restore`. One that is due within moments of such a stop may reach the rules a few ticks before the tick to which players see it moved.
Load the rules first. A cue whose topic begins with `rules.` is refused while the venue has none, and from a second or two after they are halted. A performer is told `NotAllowed`.
The operator's cue is also tried on a recent board, and refused if `show` traps on it. That is not done in the first few seconds after a load.
What cannot be known then is not refused: a cue is lost to the rules if they are unloaded, are halted or trap when it falls due, and so is one that a set list gives meanwhile. The rules stand still while the venue is empty, and cues wait for them.
If over 128 would wait, each of the oldest is given at once in an extra call of `show`, whose sums are 0. The venue may have no bodies then.

In a scenario, write `rules = "FILE"`. The report then has `rules`, with the `calls`, `traps`, `events` and `fuel` of all final ticks.
`quayside rules try` plays a scenario's crowd and cues with no cluster, and says what the module cost and where it first trapped. It also prints the public board's bytes, and counts the events.
To play your game there, have bots say words and the operator give cues:

```toml
duration_s = 20

[[crowd]]
name = "fans"
count = 200
spawn = "pit"
cues = [{ at_s = 10, do = "say", word = 1 }]

[[call]]
at_s = 6
do = "cue"
topic = "rules.hush"
data = "1"
```

**Limits** ([the manual](../docs/rules.md))

A module is refused, with the reason and the function at fault, if it has floats, imports, recursion, indirect calls, a start function, or more than one page of memory, 32 KiB or 256 functions.
So is one that would be slow to compile: with loops over 16 deep, or over 100,000 in the sum of each function's jumps times its local variables, or whose trial takes a director over 1 s of processor time. Smaller functions help.
So is one that would not do what you meant:

| If it | Then |
|---|---|
| Exports a function such as `_initialize`, which takes no arguments, writes memory or a global, and is not called by `body` or `show` | Nothing would call it. Make each global a constant that the compiler can work out, leave out `--exportStart`, and export only those two |
| Has its stack above address 1,024, as clang does by default | Link with `--stack-first -z stack-size=1024 --global-base=8192` |

It keeps nothing between calls but memos and the board: a global variable starts afresh in each. Bits that do not fit a memo, a badge or the passes are dropped.
In AssemblyScript, `new`, and an array that is made in a function, bring a start function. Use an array of constants at the top of the file, or lay an `@unmanaged` class over the board with `changetype`.
Its stack is 1,024 bytes, and its constants, from address 8,192, are read-only. abi.rs has the layout, for other languages.

Work is counted in *fuel*, of which an instruction takes about one. So a module does the same on every machine, however slow.

| If | Then |
|---|---|
| A call *traps*: it divides by zero, writes where it may not, or uses over 4,000 fuel (`body`) or 200,000 (`show`) | That call has no effect. If it is `show`, that tick's sums and cue are lost |
| A tick's bodies use over 1,000 fuel each on average, and 32,000 in all. A trap counts as 4,000 | The module is *halted* until you load one again. The show goes on, memos and the board stay as they are, cues that fall due before that load reach only the players, `status` says `HALTED`, the console warns, and the alert `QuaysideRulesHalted` fires |

The journal has what rules cost in cores.
