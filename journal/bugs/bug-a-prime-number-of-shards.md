# Seven shards turned home shards off (U8, Y1)

**Found by** an independent test, and in a run of 70,000 players.

**How it showed.** For 60,001 to 70,000 players `init` picks seven shards. Every gate then sent to every shard, and messages went from 16,000 to 98,000 a second.

**Cause.** A set was the body ids with one remainder, so the number of sets had to divide the number of shards.

**Fix.** Shards are dealt among the sets in turn, and each set gets gates in proportion, so that shards stay equally full. 21 gates and seven shards make sets of 12 and 9 gates. Where the old rule found the same number of sets, nothing changes.
An eighth shard would have mended only `init`'s own choice, at five more replicas.

**Tests.** `shards_are_divided_as_finely_as_leaves_nine_gates_to_each_set` and `each_shard_is_in_one_set_and_each_set_has_its_share_of_every_zone`.

**Measured** with the first 14 s of `club.toml --gates 27`, one run each on a busy computer ([extracts](../../benchmarks/runs/doors/six-and-seven-shards.json)). No tick was late, but three of the four runs were void.

| `Submit`; `Answers`, a second | Six shards | Seven |
|---|---|---|
| af424dcd | 6,200; 6,100 | 14,000; 12,100 |
| 5032a608 | 6,200; 6,100 | 9,800; 9,500 |

Seven shards now take 1.6 times the batches of six, and took 2.3 times. They are not level, because 27 gates make three sets of six shards but only two of seven: a set of two shards in seven would have under nine gates.

**Cost.** One byte in two inner messages, so the inner protocol has a new version.
