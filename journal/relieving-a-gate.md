# Relieving a gate

**The problem.** Directors moved lots off a slow sim node, but nothing moved players off a slow gate. On 100 machines whose processors differ by a factor
of two, some gates were overloaded through the peak of every full house but the first, while others had time to spare. Their players got half of their frames, and final state fell behind.

| Option | Why, or why not |
|---|---|
| Size every gate for the slowest machine | We do that too (60 gates in place of 40). It does nothing for a machine that turns slow. |
| A pressed gate sends players to "any other gate" | Needs no director. But when all are pressed, as on one full computer, they would trade players for ever, and pay a handshake for each. Not built. |
| **The leading director names a gate with room** (kept) | Gates already write to the directors five times a second, so this adds a few bytes and one reply. With no room anywhere, nobody moves. |

**What to measure.** A round's length shows that a gate is behind, but not how much room a sound one has, since rounds are paced. So the shell counts the time that the gate
slept of its own will. Sleeping longer than it asked for counts as work: that is what a stolen core looks like.

`weary-gate.toml` gives one of four gates a tenth of a core from 10 s to the end, at 30 s. On a machine of 8 cores, one run each:

| | Inputs refused, of 1.66 million | Age of final state, p99 | Most sent to a player in a second |
|---|---|---|---|
| No relief | 157,156 | 758 ms | 283 kbit |
| Relief, as first built | 48,236 | 349 ms | **352 kbit** |

**What we got wrong.** The old gate served a player until the new one had welcomed it, so for a round trip both sent frames, and the ceiling on traffic broke. Draining had the same flaw,
unseen, as no scenario of ours drained a busy gate for long. A client now hushes the old gate as it says hello to the new one.

**And gates did trade players.** On a computer that was short of cores, one `chaos` run asked 3,000 players to move 14,257 times, and its gates cost 59% more than in a calmer run, against 22% for
the sim nodes. An overloaded gate called itself fully busy for at least 2 s, shed half of its players, and then had room for those of the gate that their handshakes had overloaded. Now it gives twice
what it measures, and a gate that was pressed is sent nobody for a while. With 10 s for that, one run each on that busy computer: `gatecrash` 3,239 requests in place of 4,531, and `weary-gate` 677 in place of 1,639,
but with 110,000 inputs refused in place of 87,000. We took 5 s, and have not measured it.

**Relieving sooner did not help** (81c2d56, undone afterwards). With the threshold at 70%, a full house on a set of machines of which several were robbed of time asked 7,853 players to move, and still
had gates overloaded and a tick heard late. Each gate that takes players also takes in the scenes of the ground that they stand on, and the traffic between machines was 1,065 MB/s, against 873 in an earlier run with a third as many moves.
Our rig is unkind to relief: a moved player's bot stays on the slow machine, and its packets then cross the tunnels, where they bunch.
