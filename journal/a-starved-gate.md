# A starved gate

**The problem.** A test of real processes failed on a very busy computer: joins were neither let in nor turned away within 10 s, against P9. It could be made to
happen with busy loops on the test's four cores. Other work ran on those cores too, so every count here is rough.

## Where the joins waited

Not at the doors, where we looked first. Most had never finished a handshake. The gate got about 2% of a core and made three to five turns a second, and its UDP socket held
up to 7 MB. But it stayed so for seconds after the busy loops had ended, with 30 to 50 of the *clients'* threads ready to run. A profile of those had
`epoll_wait` and `shutdown` in it.

A WebSocket that has been hung up lingers for a second, until its peer hangs up too. We called `shutdown` on it at every flush. Each call makes the socket ready, which
caused a read, and that a flush. So the loop spun until the peer was run, which on a quiet computer is at once. Here every client that gave up on the slow gate took a core's
worth from it, and made the next give up. A gate ran the same code for each WebSocket that it closed.

Now a socket is shut once. Of 120 players, those whose join got no answer:

| Busy loops | Before | Shut once | And stale handshakes refused |
|---|---|---|---|
| 20, for 10 s | 47, 22, 0, 0, 0 | 0 in each of 4 runs | 0 |
| 40, for 14 s | 0, 20 | 0, 0, 0 | |
| 60, for 25 s | | 0 | |
| 120, for 30 s | | 92 | 58 |

A dozen more runs with 20 or 30 loops, cut short after 13 or 15 s, had none either. The three runs with 20 that reached their end passed: the doors opened by themselves.
While the loops run, the doors stay shut. That is overload, and each try is told so.

## Saying no to a handshake

A handshake that had waited 3 s was dropped in silence, and its wait was counted from when it was read, though the queue was in the socket. It now counts from the kernel's
stamp, and the gate refuses it, which needs no key exchange. The Rust client tells a newcomer that as overload. It does not guess overload from silence.

That helps, and the last row shows that it is not enough when a gate is hardly run at all. Stamps more than 5 s old are not believed, and a client gives a call up after 3.5 to 5 s.

## Put out by one's own hello

In one run 20 sessions were ended by the gate. We had not kept the reasons, and could not make it happen again. Reading for a cause, we found one that is sure to
happen, whether or not it was that: a gate that is behind on UDP and not on TCP reads a hello that its player has given up *after* their next, and closes the newer seat as
`Replaced`, which clients took as final. A gate cannot tell, as attempts are counted by each client. So a client that has lately left a hello unanswered reconnects instead.
Two devices with one ticket do not take turns for ever, as being replaced leaves no hello unanswered.
