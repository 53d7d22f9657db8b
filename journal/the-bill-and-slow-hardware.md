# The bill, and slow hardware on one computer

## The bill

Cores were in the report, but bytes are most of what a show costs, and three scripts watched memory, disk and stolen time from outside, on one computer only. All of that is now [in the report](../docs/checking.md#cost).

- **Parts count their own bytes.** The kernel's counters say nothing on one computer, and on a fleet they mix players' traffic with the cluster's. The mesh has each message's length and tag as it queues it,
  so counting is three additions, and only in a part that keeps a record. Its cost was not measured. It leaves out TLS and TCP, which matters for small messages.
- **A player-hour goes by who was in,** and not by who ever joined, which would flatter a show with latecomers. The first version counted the bots' turns. Bots that were catching up then made 1,651 players of 1,400, so it goes by the clock.
- **Disks are walked on another thread,** as the rehearsal's own thread times pauses of 25 ms.

## Conditions

Slow disks and distant machines could have been two more faults. But a fault excuses the 2 s after its onset and marks its gates as harmed, and these must excuse nothing. So they are a table of their own, which the check only prints.
They reach the parts in the faults' file.

Delay by `tc netem` needs root, and an address for each machine. A queue in the sender would lose or hold what is in flight when the sender is killed or paused. So the receiver holds each message, from when it reads it. That errs against the venue.

The first run of `slow-disks.toml`, on a starved computer and so void, closed the doors with 106 of 1,500 players in. The median tick was sealed at 341 ms and stepped at 376, and the median acknowledgement took 80 ms.
