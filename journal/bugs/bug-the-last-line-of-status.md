# The last line of a well `status` was no longer its summary

**Who found it.** The script that first showed [N2](bug-n2-landings.md), which was written for d39c311a. It gave up with "the crowd did not get in".

**Wrong guess.** That the bots could not join. All 320 were playing after four seconds.

**Cause.** The script reads the count of bodies from the last line of `status`, as `status | tail -n 1` would. The lines on slack, rules, changes and warnings had been added after the summary.

**Fix.** They come before it. Only problems follow it, as in d39c311a. It costs nothing.

**Test.** `players_lanes_and_leaders_spread_back_to_a_zone_that_has_returned` reads the line from a real cluster.
