# Seeing trouble

## The problem

Nobody could reach any gate for 75 s, and no alert fired. Nor did one after 70 s of 15% loss on a machine, or before history filled a disk. Everything that we measured was a part's opinion of itself.

## The probe

| Option | Why, or why not |
|---|---|
| Alert when players vanish | A show's end looks the same, and an empty venue shows nothing |
| Fetch a page from each gate | It tries neither UDP, nor a ticket, nor the log |
| Join with a body through every gate, every 10 s | A fan would see bodies flicker, and [an empty venue](an-empty-venue.md) would store 51,840 files a day again |
| **A spectator through every gate, and one body in ten minutes** | A spectator is let in by the control group too, and is in no tick's events. By reckoning the body costs about 20 files a visit |

On loopback a spectator is served in 0.2 s, and the player in 0.6 s. A gate that does not answer took the player 2.1 s.

## Links

Every part asks each control replica the time once a second, so round trips cost no new message. They include both parts' turns, so `status` takes for each pair of machines the quickest pair of parts.
It goes by the 90th percentile: a lost packet costs TCP a resend, and at 15% loss the median does not move. The kernel's own figures would cover every link, but reading them takes unsafe code.

## Machines and disks

Stolen time is set against the time that the machine wanted, not against all its cores' time, as an idle core is never robbed. Neighbours on the same kernel steal nothing by that count, so the loop's wait for a core is there too.
A thread reads both, and free space, every 3 s. A sync costs two readings of the clock and two uncontended locks more. We did not measure that.

A slow disk is a `WARNING` and does not change how `status` exits, since scripts wait on that to learn that players can play.
