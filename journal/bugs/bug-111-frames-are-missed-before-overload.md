# Bug 111: provisional frames were missed before overload was declared

**How it showed.** In `too-much.toml` on 3eedaac, players had their own body in 98.6% of the provisional frames that are judged, against 99. At e83258b it was 98.8%. The cores were under 40% busy.

**Cause.** The worst seconds were the two before overload was declared, at 38.6 s, with 94 and 83%. The guard is waived only in declared overload, and the directors
declared it only once nodes had been strained for three periods of half a second, whether or not they were missing frames meanwhile.

**Fix.** A node's heartbeat also counts the frames that it has missed while strained. If two are, and over a quarter of the venue's frames are strained, overload is declared at once.
A passing stall still shuts no door, as a node is strained only after ten slow passes. One slow node among many is still given 1.5 s, in which it may be replaced.

**Tests.** With passes of 40 ms, `a_venue_that_misses_frames_for_want_of_time_declares_overload_at_once` had 11 frames missed in the 2 s before overload, and has 3 or 4 in 0.7 s. Beside it is `a_quarter_of_a_second_of_slow_passes_closes_no_door`.
`too-much.toml` was played again, once, on ten quiet cores. It passed, with the own body in 99.7% of the frames.

**Cost.** A spell of slowness of over 0.4 s, on a quarter of the owners, now shuts the doors for 1.5 s or more. It took 1.5 s. One more field in a node's heartbeat, in inner protocol 7.

**Review.** With every sim node paused for 0.25 s and for 0.6 s, on real processes, none of 60 joins was refused. The rest was only read, and nothing found. `too-much.toml` was not played a second time.
