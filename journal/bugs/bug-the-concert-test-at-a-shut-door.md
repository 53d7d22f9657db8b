# The concert's test waited at a shut door

**How it showed.** A test of streams in `web/test/concert.test.ts` failed once in 20 runs on a busy computer. Its output was not kept.

**The search.** It did not fail again in about 100 runs, at load averages of 50 to 240 on 32 cores. But the test of the band's arms, which takes 3 s, took up to 66 s of the 120 that it is allowed.
In the slow runs that were looked at, the page said "The venue is too busy to let anyone in" until the last seconds: the provisional lanes were short of time, and the doors were rightly shut. That this was the one failure is an inference.

Each option had eight runs, beside eight with no change. Two runs shared two cores, and the two sides swapped cores half way. The door was looked at every 3 s.

| Option | Looks that found it shut, against no change | Slowest run, against no change | |
|---|---|---|---|
| Chromium may not raise its priority. As root it draws at a niceness of -8 | 21, against 22 | 26 s, against 66 | Not kept: the wait was no shorter on the whole. The kernel shared time by session, so niceness counted for little |
| **The page draws only once it is inside** | 8, against 25 | 17 s, against 38 | Kept. Seven tests of this trial failed for a slip in the script itself, since put right |

The first pictures compile the shaders in software, just as the page knocks, and a page that is kept out goes on drawing. So the test helped to shut the door on itself. No assertion or limit has changed.
The file's four tests that share a venue then passed 20 runs of 20, four at a time on eight shared cores.

**Left.** A computer that is busy enough keeps the doors shut for two minutes, and any test that joins then fails.
