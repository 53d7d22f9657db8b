# An empty venue

A world stays open between shows, and wrote a segment every 2 s and a checkpoint every 10 s all the while: 51,840 files a day, of nobody doing nothing.

We first thought that this needed agreement. Segments end at fixed ticks so that any archive can write any of them, and longer ones would have to end somewhere that all archives agree on.
But they already agree on where history ends, as that is in the log. Any rule that reads only the log gives every archive the same answer.

| Option | Against |
|---|---|
| Longer segments while the venue is empty | `archived` would stand still for minutes. That is how a standby archive knows to take over, how the log knows that it may be cut, and what an alert watches. Each tick's digest, which does not compress, would still take 21 MB a day. |
| Merge small files afterwards | Archives would need the right to delete, and nothing but `prune` may. |
| **Store nothing for idle ticks, and say so in the next file** | A gap in the listing is no longer proof of a hole. |

Only the last was built. An idle tick's orders are its number and the plan before. Its digest follows from the one before, as the crowd's sum is 0. So the next file records the span in about 30 bytes, and readers make its ticks again.
Nothing is left out on trust: the archive checks each logged digest against that chain, and stores the segment if one differs. A test plants a wrong digest, and replay finds it.

To tell a gap from a hole, the archive's survey reads the file after each gap, once.

We overlooked that two courses of one world used to meet at the name of their next segment. A review put a cluster back to an idle time before a show: it wrote its own
files into the gap, with no complaint, and the show behind them could no longer be read. An archive now lists the store before it writes after a gap.

Three empty hours in the Plaza now take 6 files and 3,308 bytes (`cargo test -p quayside-store idle -- --nocapture`). A checkpoint holds its venue, so one with a large terrain takes more.

Two things are kept on purpose. Ticks are stored for 30 s after the last event, so that a pause between visitors makes no gap. And one segment an hour is stored, because `restore` starts its ticks at most a day after
the last stored one, and `prune` needs somewhere to cut.

A rehearsal's check wants every tick. If the venue is empty when the script ends, `rehearse` makes one operator's call that changes nothing, and the history is then written up to date.

## A nearly empty one

One player who only stood still cost all 51,840 files. Longer segments would cure that, but `restore` would lose more of their inputs. So the same rule now holds for a crowd of one lot: a segment with no input and no event is left out.
One is stored each minute, with a checkpoint, which is 2,880 files a day. A player who makes an input every half minute still costs as much as before.

- **We hoped that a body at rest has a constant hash,** so that digests could be made again as an empty venue's are. But it counts its own age. The span keeps only its last digest, which is chained from all the others.
  So `replay` still finds a wrong state there, but names only the minute. A single digest that was logged wrongly, and that the next does not follow from, would go unseen.
- **On real processes the venue was never idle,** though the archive's own tests passed. The director plans again and again while there are bodies, and each plan had a new number. Now only a plan with a handoff or an assignment has.
  We first marked such ticks' plans as unknown, but the check of P6 would then have had to pass over them.
- The kept checkpoint may now lie beyond the store's last file. An archive that must rebuild it steps on with no inputs, and compares the digest.
- `upgrade` writes an older format's last segments by the older rule, as that build's archives may have stored some of them.
