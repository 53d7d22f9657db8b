# Bug 104: a slow gate's players wait over 2 s when the other gates are short of cores (open)

**How it showed.** In the audit's show, with 1,272 players on four gates, one gate runs for 5 ms in every 50. All three of these runs had their cores about 90% busy. It passed on d7c8c3d, with 32 quiet cores.

| Commit | Waits of over 2 s for fresh final state | Players with a partner |
|---|---|---|
| b2a457e | 77, up to 3.2 s | One tick was never sent |
| 3eedaac | 43, up to 2.3 s | All were sent, the oldest after 625 ms |
| 5f14f23, in the dev profile | 18, some of 3.5 s | 29 ticks were never sent |

**Cause.** Not known. On 3eedaac no player was sent to another gate, though one had only three players. It used up to 0.6 of a core, so it may not have had room by the directors' measure. On 5f14f23 174 were sent on.
The players' story `crawling-gate` slows a gate to a fiftieth beside 1,200 bots, with cores to spare, and passes: no tick was over 435 ms old. That points to the lack of cores. But it times only players who have a partner.

**Fix.** None was tried.

**Test.** The show is an expected failure in `audit/quick.txt`. It is too heavy for `./test`: `audit/run quick --only show` plays it.
