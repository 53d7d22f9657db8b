# Bots that follow their gate

## The problem

On a fleet each bot runs on its gate's machine. It has to: 1,100 players with a connection each are 100,000 packets a second, and a tunnel between shared machines is 40% busy with 6,000.
So when a slow gate sent a player elsewhere, the bot stayed on the slow machine, and its frames now crossed two tunnels as well. [One run](a-full-house-on-shared-machines.md#the-ninth-question) sent 7,781 on, traffic between machines rose from 322 to 479 MB/s,
and bots fell 6.6 s behind. The instrument punished the one thing that the venue should do.

## Options

| Option | Verdict |
|---|---|
| Bots on machines of their own, 50 to a connection | Tried earlier. Each tunnel carried 75 MB/s, and no player had a connection |
| Deal the crowd among the gates that look healthy before the show | Not built. The worst machines lost under 1% while idle, and 20 to 35% when full. It would also be the rig that picks machines, and not the venue |
| Move a bot in mid-show | Not built. A session, its link and its trackers would all have to be written out |
| **Hand a newcomer over when they change gate before they have a body** | They have nothing yet but a role, which every process can deal, the time at which they first asked, and the number of their last hello |

The venue decides who goes where, as it would for real players. The newcomer pays for the handshake at the new gate twice, and their wait at the door runs from their first hello.
A lost handover would look like a join that the venue never answered, so they go by TCP, and any failure ends the bots and voids the run.

## What it cannot show

A player who is moved after joining still stays on the old machine, and fares worse than a real one. So does one who waits in the queue.
