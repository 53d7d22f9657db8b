# A leader's stall was taken for a slow machine, and cost most of its inputs

**How it showed.** In [a full house](../a-full-house-on-shared-machines.md#the-nineteenth-question) a shard's leader lost a tenth to a third of its time, and fell behind. It handed over to a sound machine, which stayed backlogged for 0.6 s.
120,000 inputs missed their seal, and answers took up to 1.8 s. No tick was late, and no answer was wrong.

**Cause.** [Bug 81](bug-81-a-sudden-overload.md)'s rule for a machine that is ten times too slow. After one share of over 10 ms, a leader decided nothing while a seal or another share awaited its commit.

- In the simulator's floods a commit takes a few milliseconds, so that cost a twentieth. On the fleet it takes about a third of a tick. That leaves time for a share or two in a tick, 120,000 to 250,000 inputs a second, of the 400,000 that came.
  Once commits took over a tick, as that leader's did, some seal was always under way, and nothing was decided until the belief ran out after 200 ms.
- Any stall during a share set it off, and a stall is what makes the next shares full. So each stall left a backlog in which the next was sure to be noticed.
- A successor was presumed slow for 200 ms, however quick its own shares were. That is as long as the intake keeps an input, so it dropped most of what its gates had sent it again.

The fleet's events do not say when a leader held itself back, so for that run this is inferred. It fits: a gate had rounds with no answer at all, in three ticks running, while seals were still committed.

**Reproduced** by the example `shaky_leader`: real gates and players, with a share, a leader's speed and its disks in a full shard's proportions. The leader's machine loses a third of its time. With the pace taken out altogether,
a quarter to a sixteenth as many inputs were refused, which put the cause there and not in the gates' resends.

**Fix.** A leader waits for commits only after two slow shares running. A successor's presumption counts as the first, and its own first share ends or confirms it.
One slow share still makes it seal first, and send no answers beside a seal.

Inputs refused in their window, in six shows of about 16,000 inputs in all. The flood is at eight times what the shard can do. Each option is by itself unless it says otherwise.

| Option | Stalls of up to 15 ms | 25 ms | The flood's worst tick, ms; late shows |
|---|---|---|---|
| As it was | 638 | 1,042 | 368; 0 of 24 |
| No pace at all | 39 | 126 | |
| A share is slow from 16 ms | 185 | 525 | |
| Newest first only once the queue has stood for 200 ms | 557 | 951 | |
| A slow leader decides a share in each tick at least | 520 | 873 | |
| It waits for a commit no longer than its share took | 326 | 597 | 378; 0 of 18 |
| Any number of shares under way, but none beside a seal | 566 | 940 | 373; 0 of 18 |
| Nothing at all follows from one slow share | 170 | 217 | 409; 1 of 24 |
| Neither deciding nor answering waits after one | 137 | 179 | 412; 1 of 18 |
| **Deciding does not wait after one** | 94 | 135 | 372; 0 of 18 |

Longer stalls also make the leader hand over, as on the fleet. Twelve shows, of about 32,000 inputs in all:

| Each row adds to the last | Up to 32 ms | 40 ms | Slowest answer, ms | The flood |
|---|---|---|---|---|
| As it was | 1,440 | 1,153 | 3,836 | |
| **Deciding does not wait after one slow share** | 430 | 502 | 1,379 | |
| **A successor is judged by its own first share** | 310 | 264 | 1,380 | 384; 0 of 36 |

**Tests.** `a_busy_leader_that_loses_a_third_of_its_time_in_short_stalls_refuses_under_one_input_in_fifty` in the simulator, and two beside `shard::pace`.

**What is left.** Such a leader still refuses about one input in a hundred, and some answers take over a second: an input that the intake has dropped is sent again only after 400 ms, when it is too late.
Two stalls in two shares running still hold a leader back until its next share. By the rate at which the fleet's successor answered, a real share takes about 7 ms, so a machine that is steadily half as quick is still taken for a slow one. It has not run on a fleet.

**Later.** The leader [serves inputs by their deadlines, and drops none inside its window](../a-seal-goes-first.md). With stalls of up to 25 ms it refuses 3 inputs in 15,700, where it refused 100, and the slowest answer takes 0.6 s. With stalls of up to 40 ms nothing is gained.
