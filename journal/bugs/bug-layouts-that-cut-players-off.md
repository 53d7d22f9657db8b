# Layouts cut players off, or were refused for no reason (M3, M5, U7, U11, U14)

**Found by** independent tests.

| Id | How it showed | Cause |
|---|---|---|
| M3 | Growing from three machines to eight replaced every gate, and cut every player off | The command removed the old gates in a second change, unasked |
| M5 | With zones of 2, 2 and 3 hosts, both gates were in one zone, and nothing was said to lack | The log chose first, and `lacks` counted at least one gate as left |
| U11 | Growing with the same shards took a switch | The log took the gates' machines, and the gates the sim nodes' |
| U14 | 30,000 were refused on 32 machines | With the same shards no replica could move |
| U7 | 41,000 took 30 machines, and 40,000 took 32 | Replicas of five shards pack better than those of four |

**Fix and cost.** [Layouts start from what runs](../layouts-start-from-what-runs.md).

**Tests.** `config::layout_properties`, `config::search` and `gates_that_leave_the_log_go_only_when_the_operator_deletes_them`.
