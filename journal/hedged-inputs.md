# Hedged inputs

Clients now [send every input to both gates](a-twin-for-every-input.md), asked or not. What is left of hedging is that the partner answers.

## The problem

No full house has held the guard on an input that is missing from provisional state: 100 ms at worst, against 177 to 305. Most also miss the 99th percentiles of acknowledgements and of inputs showing,
and the share accepted from 250 ms away. We put all four down to gate threads whose host takes their core for 50 to 200 ms, too seldom for [their players to be moved](a-slow-gate.md). **That was only partly right:** see [the fleet's records](#what-the-fleets-records-say).

The check counts an input as missing until the end of the last tick whose scene reached its player without it. So a pass must have every input that came 67 ms before its frame starts. There are four ways to miss that.

| Who stalls | What happens |
|---|---|
| The frontend, before it reads the input | Passes go on without it. On waking the thread reads its socket, and then sends the newest view, which lacks all that it has just read |
| The backend, or the machine's network | The same, and the frontend may go on sending meanwhile |
| The shard's leader | Owners take a follower's preview, which has nothing that came during the stall |
| The partner, when the first packet to the player's own gate was lost | The input is timed from its copy, and only a repeat brings it |

A frontend that stalls in mid-round, or a lane, sends an *old* tick late. That counts towards the 99th percentile, and not here.
A near player's copy was no help, as it left only when the answer was overdue: a round trip and 60 ms later.

## What we do

A thread that has stalled asks its players to *hedge*: to send each input to both of their gates at once. The partner answers it.

- **Who asks.** A final tick that a thread has in hand 20 ms later than [the bar](a-slow-gate.md#who-judges) that its partners set shows a stall. Each millisecond of that adds 200 to the time for which it asks, up to 30 s.
  So a thread is trusted if it stalls for under 0.5% of the time, and a delay that the whole venue shares starts nothing. A player is asked only if their partner has room, and they have the full budget and a wide line.
- **Who answers.** The partner does, at once. The stalling gate answers only with its frames, and so sends fewer packets than before.
- **Who pays.** For each hedged input the player's own gate takes 92 bytes out of what the player can do without. The ceiling holds with no word between the gates. At 30 inputs a second that is 7% of the budget, less the packets that the gate no longer sends.
- A client stops when the log is behind, and 1.6 s after it was last asked.

**What a player gets:** during their gate's later stalls, their inputs are answered as fast as ever, and everyone else sees them on time. The first frame after the stall already has them.
**What they do not get:** provisional frames during the stall, any help in a gate's first stall for a while, or any when the log stalls.

## Each option

`cargo run --example stalling_gates`: 36 players on six gates. One gate stalls for 50 to 200 ms every 1.5 s, and some machine for 5 to 45 ms eight times a second. Four shows of 20 s, or about 76,000 inputs, for each cell.
The cells have the inputs that were missing for too long, and for each 100 inputs the packets to partners and the submissions to the log.

| | From 15 to 70 ms | From 70 to 200 | From 200 to 300 |
|---|---|---|---|
| Before | 186; 12, 125 | 60; 41, 211 | 0; 123, 223 |
| **Hedging** | 24; 31, 139 | 17; 53, 212 | 0; 124, 222 |
| The same, from 12 ms over the bar | 17; 41, 150 | 8; 59, 212 | 0; 125, 222 |
| No hedging, and every input is copied within 45 ms | 0; 59, 211 | 2; 65, 211 | 0; 126, 225 |
| That, and hedging from 12 ms | 0; 75, 211 | 0; 78, 211 | 0; 127, 223 |

Copying within 45 ms is one line in `Inputs::copies_due`, and covers a first stall too. By arithmetic it adds a tenth to a full house's packets and a quarter to the log's submissions, on sound machines as well, and it brings no answer sooner.
One copy in 200 is lost, so a long stall of a thread with 300 players would still miss the guard. We did not keep it, as on the fleet first stalls are rare and the log is what is slow.

## On real processes

`stalling-gates.toml` with `--nodes 6 --gates 6 --gate-threads 1`: 480 players, on ten cores that other work shared. Each pair is one build, with the asking off and on. Stalls do not follow the seed, so a pair's differ.

| Seed | Asking | Acknowledgement: p99, p99.9 | Input shows, p99 | Missing, at worst | Refused in time, of 590,000 |
|---|---|---|---|---|---|
| 34 | Off | 64, 145 | 100 | 210 | 17 |
| 34 | On | 33, 36 | 98 | **87** | 4 |
| 35 | Off | 38, 126 | 84 | 197 | 8 |
| 35 | On | 35, 40 | 72 | **83** | 0 |
| 31 | Off | 65, 160 | 109 | 206 | 5 |
| 31 | For 5 s after any stall | 36, 46 | 62 | 161 | 9 |

None passed. Five showed the 30 nearest in 98.5 to 99.0% of ticks, as a stalled thread sends none. Seed 34 with the asking on also had one late tick, 0.1 s after the stalls began, which we did not trace.
The first stalls fall in the warm-up, so these runs do not show what a first stall costs. Six more runs, of seeds 32 and 33, were void as the computer was full. So few players come nowhere near the ceiling, which only a test in virtual time holds.

### In turn, on an idle machine

The same scenario, with a662728f, which does not hedge, and b087e92b, which does, on an otherwise idle virtual machine of 32 cores ([extracts](../benchmarks/runs/in-turn-b087e92b.json)). The builds differ in more than hedging.

| Seed | Build | Verdict | Acknowledgement: p99, p99.9 | Input shows, p99 | Missing, at worst | Worst band accepted, % | Gates' cores |
|---|---|---|---|---|---|---|---|
| 9101 | Before, on a busy host | Fail | 52, 161 | 93 | 211 | 99.986 | 0.93 |
| 9101 | Hedging | **Pass** | 33, 36 | 66 | 97 | 100 | 0.69 |
| 9102 | Before | Fail | 58, 157 | 109 | 203 | 99.998 | 0.68 |
| 9102 | Hedging | Fail | 33, 36 | 100 | 103 | 100 | 0.72 |
| 9103 | Before | Fail, with one late tick | 85, 149 | 114 | 202 | 99.984 | 0.78 |
| 9103 | Hedging | Fail | 33, 37 | 48 | 160 | 99.968 | 0.69 |

Stalls no longer show in acknowledgements, even at p99.9, and any cost is lost in the noise. **The guard on a missing input held in only one run of three.** We did not trace the 103 or the 160.
The five that failed all showed the 30 nearest in just under 99% of ticks, which hedging does not touch.

`bad-hosts.toml` had one pair. With hedging no tick was late and an input was missing for 81 ms at worst, but it failed on acknowledgements (64 ms at p99) and on the band from 250 ms (99.88%).
The other run was void, as the host was busy then, so there is nothing to compare with. Time ran out before `noisy-neighbours.toml`.
Later, 70326fe3 [played each once](../benchmarks/runs/in-turn-70326fe3.json). Inputs were missing for 79 and 95 ms at worst, and every band had over 99.9% accepted. Both still failed, with acknowledgements of 53 and 54 ms at p99, and the second on showing too.

## What the fleet's records say

Two runs of `peak.toml` at a662728f, before this change, on good machines. We replayed the rule over 40 s of each run's events. They have no thread's lag, so in its place we took how much later than the median a gate's slowest round ended. **These are estimates.**

| | 24 gates | 40 gates |
|---|---|---|
| Gates that would be hedging at any time; with a threshold 8 ms lower | 33%; 50% | 12%; 23% |
| Rounds that ended over 60 ms after the median; of those, at a gate that would have been hedging | 100; 99 | 13; 12 |
| Rounds with an answer of over 50 ms, while the median thread of that shard had one of over 42 | 5,546 | 5,183 |
| Other such rounds; of those, at a gate that would have been hedging | 839; 760 | 712; 551 |

A host's stalls come in runs, so hedging would meet nearly all of the long ones. The lower threshold would meet hardly more, for up to twice the cost.
But **about seven in eight rounds with a slow answer shared it with their whole shard.** Hedging does nothing for those, so by itself it will not make these runs pass.

## What was not built

- **Leaving out a scene that lacks the player's input.** The gate knows enough, and the check would then see nothing missing. But no input would show any sooner, to its player or to anyone else. We had supposed that such a scene makes a prediction
  snap back. It does not: a scene says which input it has had, and the client's view steps the later ones again. So the player would only lose a true frame, and the guard would hold because it could no longer see.
- **Far players stamping a tick further ahead.** A far player already sends both copies at once, so hedging changes nothing for them. Their inputs arrive with about 15 to 50 ms to spare, and less while they prove that they are far.
  One is lost to any longer delay that both copies share. In the two runs above the refused inputs had 143 and 213 ms to spare at the median, and every band lost some, which points to the shard. On a fleet a copy is also relayed by bots,
  which were 14 to 29 ms late at p99 in three earlier runs, and that counts against the venue. Another tick would hide the shorter of these delays, but the protocol lets a player lead by no more than is needed.

## Wrong guesses

- **The simulator saw what was missing.** Its oracle looked at one pass in seven, so a stall of 150 ms often showed as 10. It now looks at every pass.
- **Five seconds of hedging after any stall would do.** With stalls at random every few seconds, some gap is longer, and the next stall is then a first one again.

## What is left

- A gate's first stall, and any stall of a shard's leader for over about 60 ms, still miss the guard at worst.
- From 70 ms away every input reaches the log twice, as its last chance comes before its answer. By arithmetic that is two fifths of a leader's submissions. A partner could drop a copy if it knew that the player's own gate had had the answer.
