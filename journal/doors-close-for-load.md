# Doors close for load, not for lateness

**Problem.** The directors declared overload when a quarter of the ticks took over 370 ms, whatever the cause. With syncs of 5 to 30 ms on real processes the doors closed with 106 of 1,500 players in, and never opened: fewer players make no disk quicker.
One slow sim node closed them too, until its lot had been moved.

## Late ticks

| Option | |
|---|---|
| Ignore lateness | Final lanes that cannot keep up would go unnoticed while their provisional passes are quick |
| Learn the usual lag, and judge by the excess | A load that grows slowly would be learnt too, and a disk that turns slow would not |
| Count ticks that are sealed and not final | Very slow disks seal in bursts, which look like a backlog |
| **Count a late tick only if lanes have had its seals for over a tick's time** | Chosen. Heartbeats already say which seals a node has had |

The first three were rejected by reasoning, not by runs. A shard with too much to do says so itself, as before. A venue in which nothing becomes final still closes its doors.

In the simulator, syncs of 40 to 60 ms make ticks late and close no door. Final lanes that need 36 ms a tick close them within 3 s. On syncs of 5 to 30 ms, with the log as it was, this change alone kept the doors open in 16 shows of 16.

## Strained nodes

One strained owner is either a slow node or a heavy lot, and only trying another tells which. Strain is now counted for the lot and not for the node. After 1.5 s the lot is moved, and the doors close if it is still strained half a second later.
The share of all frames that are strained leaves out the worst machine's, as one machine of three would otherwise be enough.

**Cost.** One heavy lot closes the doors after 2 s. That took 1.5 s among many lots, and under a second among two or three.

**Not solved.** Where one machine owns every lot, as in a small venue, its strain still closes the doors at once: frames are being missed, and there is no other owner to compare with.
They also close if a slow owner's lot has nowhere to go. And they close on strain, not yet on measured room.
