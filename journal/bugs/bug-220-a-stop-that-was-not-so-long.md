# Bug 220: `change` overstated the stop when a machine hung

**How it showed.** By reading the test in which a supervisor is stopped.

**Cause.** After 2 s of silence the command had the other machines go back, and ticks went on. But its own order to the hung machine waited for all of `--longest-stop-s`. Only then did it look for a tick, and it gave all that time as the stop, in `status` too.

**Fix.** When it gives a machine up, it ends the requests that are under way to it.

**Test.** None asserts a length, as a busy computer may take any. `a_power_cut_leaves_one_generation_running_and_the_old_one_goes_on_without_a_machine_that_hangs` takes this path.
