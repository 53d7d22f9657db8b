# What is left of a frontend

## The problem

The aim was 1.5 times the players for a server core on `ten-thousand.toml`. **Nothing was gained.** This page says where the time is, and what was considered.

## Measured

In turn on a quiet computer of 32 cores, with `--nodes 48`, built without link-time optimisation. The newer build has confirmed frames, the shorter far crowd, lots that are sized by time, and [the changes for delay](waits-that-are-only-phase.md).
Its third run is left out, as the host took its cores: it was void, with 908 players a core.

| Cores | Gates | Sim nodes | Log | Players a server core | Bots |
|---|---|---|---|---|---|
| 4ed52995 | 6.21, 6.01, 6.07 | 1.67, 1.67, 1.63 | 1.02, 0.99, 1.01 | 1,094; 1,122; 1,118 | 6.15, 5.97, 6.07 |
| With those | 6.12, 6.14 | 1.94, 1.93 | 1.01, 1.05 | 1,071; 1,065 | 7.51, 7.49 |

So gates cost what they did, with far fewer bytes and a few more lone answers. Their cost is by the packet. Sim nodes are a sixth dearer and bots a quarter, which we did not trace.

## The roofline

For 1.5 times, the server may take 6.0 cores, and so gates 3.1 at most: half of today's. Of a frontend's samples on a busy computer, sending was 20%, delivery to the bots 9%, reading 10% and other system calls 2%. The cipher is about 8%.
That is half already. So all of the transport and the logic would have to be free, and no function of theirs is over 5%. **Only fewer packets, or [XDP](xdp.md), can reach the aim.**

| Considered, and not built | By the profile or by arithmetic |
|---|---|
| The Rust client's acknowledgements ride with its inputs | They do already. Bots send a browser's, and to change that would only flatter the figure |
| A bare acknowledgement is deciphered only when its connection is next written to | 2%. Its keys must still be fetched |
| Connections' deadlines in a table of 4 bytes each | 1.5% |
| Frames are sealed where they are sent from, with two copies fewer | 2%, and less now that frames are short |
| The index is sorted through a scratch table that stays in the cache | 0.5 ms a tick among 40,000, or 1% of a full house |
| A player's frame is put off until their answer has come | At 30 inputs a second a player gets about 51 packets, of which 30 are frames and most others lone answers. It would save up to a fifth of a gate, but inputs would show up to 33 ms later |
| The measuring of lost time, which was suspected | By reading, a clock read or two in each turn. It was not in the profile's first 100 functions, and was not timed by itself |
