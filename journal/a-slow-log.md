# A slow log

## The problem

`hundred-thousand.toml` [collapsed](a-full-house-with-partners.md) when its inputs rose to 3 million a second: seals were up to 4.4 s late, and clients changed gate 353,000 times.

It can be had on one computer. 8,000 players go from 3 to 30 inputs a second for 15 s, and the three replicas of the one shard share a core with a busy loop.
