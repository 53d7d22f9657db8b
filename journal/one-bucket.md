# One bucket

## The problem

A player's budget holds for both of their gates together. Their own gate kept a window of the last second, guessed what the partner had sent in each tick, and kept 14 reserves against its guesses.
The partner had no limit of its own but the whole budget. A full house had sent a player 349 kbit in a second, and another 317. Low budgets were [passed in a cut and in a drain](bugs/bug-148-two-sound-gates-on-a-thin-line.md).

## The design

Each gate has one token bucket for the player. No second holds more than a bucket's rate and depth, so those of both buckets add up to the budget.

- **A lease says which rate holds.** A partner's heartbeat promises silence for 75 ms, or says that it covers. The own gate has the whole rate until the promise ends, and the partner's bucket fills only while it says that it covers.
  So a stall, a cut and a starved partner need no case of their own, and nobody estimates a frame's size.
- **Priority is what each kind must leave.** Cues and look-ups leave what the next final ticks need by when they are due. The whole crowd takes only what would overflow, so the bucket is nearly full when trouble comes.
- **A frame that does not fit waits,** and the next holds more ticks. That replaces the rules for two and three ticks at a time.
- **The line's rate and what a path has held up** are a second level in the same bucket, which only what can be left out must heed.

| | Before | Now |
|---|---|---|
| Named constants of the budget | 33 | 14 |
| Bytes for each player | About 270 | 64 |
| A frame's most work | Two walks over 64 slots | A few multiplications |
| Rate at 300 kbit, alone | 281.7 kbit/s | 281.2 |
| Rate at 100 kbit, alone | 92.9 kbit/s | 86.4 |

**The price is in the last row.** A window may spend all of a second's budget in every second. A bucket gives up its depth, 8% of the lowest budget, and the partner's. In a dense crowd at 100 kbit, provisional state now gives way to cues sooner.
Catching up on missed ticks is slower there too.

## Step by step

At 100 kbit in the simulator: 60 far players, two long cues a second, one show for each fault. Each cell has the late final ticks and the late cues.

| | Death | Pause | Drain | Fullest second, kbit |
|---|---|---|---|---|
| A plain bucket, 1,500 bytes deep | 659, 5 | 712, 4 | 106, 0 | 94.7 |
| Depth in proportion to the budget; overdue ticks block all below them; a partner saves ticks up; a hello says that no other gate is left | 14, 5 | 27, 2 | 36, 0 | 98.3 |
| Pongs, repeated welcomes and lone answers give way to final ticks | 0, 3 | 5, 2 | 2, 0 | 99.5 |
| A silent gate is not named as partner; messages that share a packet pay for one header | 0, 0 | 0, 0 | 1, 0 | 98.6 |
| A tick at its last call may overdraw | 0, 0 | 0, 0 | 0, 0 | 99.9, and 102.2 in other drains |
| A gate that asks a low budget to move leaves room from then | 0, 0 | 0, 0 | 0, 0 | 97.7 |

That last change later made a cue late in a drain. Each asking to move now costs the bucket 550 bytes instead, and no cue is repeated within a second while two gates share so little.
A drain's fullest second is then 97.6 kbit, and the longest wait for one's own state 0.77 s, where it was 1.2.

Changes in one row were not run apart. From 140 kbit up, no tick was late from the second row on.

## Wrong guesses

- **That strict order within a round is strict priority.** A large frame of final ticks waited for room while pongs and answers took each few bytes as they came, and grew as it waited.
- **That half the overdraft would do.** Ticks were late again, and the budget was still passed.
- **That a frame which is thrown away costs nothing.** It had moved the performers' turn on. A partner tries three times in a tick, there are three turns, and the same performers were left out for 280 ms.
- **That a partner's deadline ends with its covering.** It stayed overdue, which held back its pongs, and the player hung up on a sound partner.
- **That a partner's bucket could fill for a tick longer than it is paid for.** That passed 200 kbit by 1%.

## One message of roles

`Hush`, `Cover` and `Partnered` became `Roles`, which is the same on every connection. A seat whose attempt is older than the message's has been left. It also has a flag for what a false serial used to say, that a former gate is still connected.
A gate used to leave room for the one that a player had fled until a round trip after its welcome. The hello now says that there is none.

`StandBy` stays. It shows a ticket and says nothing of roles. The client's three connections, and `Former` and `Orphanhood` in the gate, stay too: an epoch does not say which gates to keep, which is what they are about.

The two congestion estimators are both still there. One judges receipts, on any transport, and sets the line's rate here. The other is QUIC's window.

## Not known

What it costs or saves in CPU has not been measured apart from other changes.

Whether 349 kbit came from the partner. A machine of players that stands still for 170 ms gets as much from one gate, and no gate can see that in time.

## Filling a budget that two gates share

`the_ceiling_holds_while_partners_wrongly_think_each_other_dead` wants a fullest second of 183 to 200 kbit on a budget of 200, to show that frames were full. It got 181.4.
The bucket's rate there was 181.2, so that was blamed, wrongly. A trace of every spending showed that one gate alone had only about 160 kbit to send, and its bucket overflowed.
The waste was in the cut. The partner had 10,300 bytes a second, saved ticks up, and used 4,600. The own gate had the other 12,600, and sent in every second tick.

Each row adds to the one before, at 200 kbit. The fullest second is that of the first of the test's three shows.

| | Both gates in the cut, kbit/s | Fullest second | Longest without own state |
|---|---|---|---|
| Before | Not traced | 181.4 | |
| Depths rise in a line from the lowest budget to the highest | 138 | 181.6 | 68 ms |
| A partner that saves ticks up has 6,000 bytes a second | 159 | 181.5 | 68 ms |
| It has 5,900, and frames come in every tick from 17,000, not 18,000 | Not traced | 192.4 | 67 ms, and 37 in another show |

The last row passed the ceiling, with 201.9 kbit, as a venue came back from a wait. In a move two gates may both take the primary's share, which had grown from 55% to 74%.
So a primary takes only 55% while its player changes gate or partner, and that show holds again. The price of the rest is that a partner catches up more slowly from 120 to 235 kbit.

The depths give one gate alone these rates, by arithmetic:

| Budget, kbit/s | 100 | 120 | 140 | 160 | 200 | 300 |
|---|---|---|---|---|---|---|
| Before | 86.4 | 103.9 | 122.0 | 141.2 | 181.2 | 281.2 |
| Now | 86.4 | 105.9 | 125.4 | 144.8 | 183.8 | 281.2 |

**Nothing was won back at 100 kbit.** Faults already fill 97.6 to 99.9 of it, and the depth there holds just a long cue and a frame of final ticks. A smaller one was not tried.

## A partner's first long cue

At 100 kbit a partner never sent one: its 550 bytes cannot hold a cue of 500 and what the next frame needs. A full bucket now keeps nothing back, and the frame waits, or overdraws at its last call.

It still sends overdue final ticks first, where the window let it borrow. With the gate's test rig, to the next 100 ms:

| Budget, kbit/s | 100 | 120 | 150 | 180 |
|---|---|---|---|---|
| The window, at most | 700 ms | | 700 | 100 |
| The bucket, with smaller depths | Not in 1,800 | 1,000 | 300 | 300 |
| A full bucket keeps nothing back, and a share of 6,000 | 800 | 500 | 500 | 500 |

In its first 100 ms at 150 kbit a partner spends 1,400 bytes on final ticks, and is overdrawn. A cue could only go in their place, or over the budget. Two tests that are expected to fail keep the old times.

## Putting the tests back

- **A partner's first long cue.** The ticks that held it up were over 500 ms old already. They now wait for a cue, which can still be in time, and the old limits of 100 and 700 ms hold.
- **Missed ticks at 100 kbit** took just over 6 s to fetch. Keeping the next 200 and the whole crowd back changed nothing, as they had no room anyway. A gate whose player has no partner now borrows the partner's depth and trickle, which gives 92 kbit.
  That is the test's case. **With a partner it is still 86.**
- **A player who has been asked to move** is again sent no missed ticks by that gate, for 700 ms.
- **The floor.** Two gates that send all that they may fill a second to the byte, less the trickle while the partner covers. After a hold-up a bucket still sends less than the window did, so that test's floor is 34,000 bytes, where it was 36,800.

## The buckets in detail

A player's budget, 300 kbit/s at most, holds for their gate and its partner together. Each gate has one token bucket for the player, and the two buckets' rates and depths add up to the budget.

| Budget, kbit/s | Own gate: depth, rate alone, rate shared | Partner: depth, rate while it covers |
|---|---|---|
| 300 | 1,500 B; 281 and 197 kbit/s | 700 B; 84 kbit/s |
| 100 | 1,000 B; 86 and 48 kbit/s | 550 B; 39 kbit/s |

A gate is alone only while its partner's last heartbeat promises silence, and a partner's bucket fills only while its heartbeats say that it covers.
Under about 235 kbit/s a partner saves ticks up, and has at most 47 kbit/s. The player's own gate has the rest, but about 55% while they change gate or partner, as there may then be two of either.
On such a budget, a gate whose player has no partner also uses the partner's depth: 92 kbit/s of 100.

A bucket is spent in strict order: final ticks and answers, cues, the nearest, look-ups, the next 200, and the whole crowd, which takes only what would otherwise overflow. When room is short, ticks wait and share a frame.
A final tick that would be late may overdraw it a little. Bytes count from when they really leave, so a stall is not followed by a burst over the limit.
A path that stands still delivers in a bunch, which only the player can see. A budget has room for about 50 ms of that. Their client tells of any more at once, and the whole crowd gives way for the rest of that second.
That makes up for 200 ms from any distance, and for more if the player is near or is not being sent all that fits.
A thread that often stalls trades 19 kbit/s of a full budget for a deeper bucket, and sends the whole crowd that its lost frames would have held in further packets.
