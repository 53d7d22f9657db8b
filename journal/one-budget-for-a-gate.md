# One budget for a gate

## The problem

Whatever a gate does about slowness takes time: covering, answering hedged inputs, searching for old ticks, taking players. Each had a test of its own for whether there was any, from four figures that could disagree.
[A twin that steps in sooner](a-twin-for-a-gate.md) would have added two more.

## What we did

A thread has one level of `Spare`, from its rounds' cost and the share of time that it has no rest. [gates.md](../docs/gates.md#overload) has what each level pays for. It replaces `has_time_to_spare`, `allows_lone_answers`, `is_short_of_time` and the sum behind `has_room`.
To other gates, one that lags has little to spare whatever its threads say, since its host takes what there is.

The thresholds are the old ones, so **by itself it gains nothing that we measured.** What it does is to keep the twin from costing a busy gate anything much. With gates over 60% busy, 2.4% of ticks are sent twice and a player gets 50.9 packets a second, against 0.8% and 50.4 before there was a twin.
Gates with time, in much the same weather, send 11.9% twice.

The simulator now charges a gate for each packet that it reads, if a script says so. Only `examples/covering.rs` does.

## What is still apart

| | Why |
|---|---|
| `lag.rs` | It asks whether other gates would serve the players better, which no measure of one thread can say |
| `egress/stalls.rs` | It deepens buckets, which costs bytes and not time. We did not try without it |
| The size of a slice | It is fitted within a turn |
| Asking players to hedge | It goes by the thread's stalls, and by the partner's level |

Gates that have under half of the time that they need, reading included, were not tried again.
