# A shadow for snapshots

**Problem.** Every 10 s each control replica encoded the register, and every 20 s its snapshot too, on the thread that seals and keeps marks. All three did so at the same entry, so no twin could cover.
With 250,000 members on real processes that took 43 to 183 ms, and led to an election five times in seven.

What the sealing thread pays, in three runs on a computer with four times as much work as cores. Every member has a name.

| Option | 40,000 | 250,000 | |
|---|---|---|---|
| As it was: the register | 32 to 49 ms | 176 to 220 ms | |
| and the snapshot | 18 to 24 ms | 73 to 113 ms | |
| Copy the members and profiles for a worker | 9 to 15 ms | 31 to 88 ms | Still grows with the crowd |
| Encode 2,048 members in each turn | | | In a prototype the worst tick fell from 379 to 342 ms. But it must know the encoding, and every way in which an entry changes a member. Spectators, bans and past sessions stay in one piece |
| Persistent maps, which are copied for nothing | | | Not tried. Every large collection would change its type, and every look-up would pay |
| **A second state on a worker, fed the same entries** | 5 µs | 6 to 8 µs | Chosen |

The state is a pure function of the log, so the shadow makes the same bytes, with no code that knows what is in them. The sealing thread only counts a reference for each entry and hands over a list, which is the least that it could do.

**Cost.** A control replica holds its state twice, and applies each entry twice, the second time at a low priority. A start that reads a very long log does both on one thread.

**What still grows with the crowd on that thread.** None of these strikes all replicas together.

- The one replica that an archive asks copies the register into a message: up to 1.3 ms at 40,000, and 5 to 10 ms at 250,000.
- The leader visits everyone for a search by name, and in its sweep of seats every 4 s. Neither was timed.
- A replica that is sent a snapshot decodes it.
