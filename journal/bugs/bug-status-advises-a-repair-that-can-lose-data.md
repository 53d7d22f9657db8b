# `status` offered `--no-disk-is-old` to a cluster that was only starting (W7, J4)

**Found by** an independent test.

**How it showed.** In a sound switch, `status` printed the command that gives up the last machine to restart. `repair` obeyed, though that machine answered and `change` still ran.

**Cause.** Nothing shows whether a silent machine is booting or destroyed, and `status` guessed.

**Fix.** It no longer prints the command. A waiting time would only have been another guess. It names the machine and the manual's page. `repair --no-disk-is-old` refuses a machine whose supervisor or any of whose parts answers, and `repair` holds the lock that `change` takes.

**Tests.** `a_group_of_three_that_waits_for_a_machine_names_it_and_offers_no_repair` and `no_machine_that_runs_is_given_up_for_dead_and_none_ends_with_its_terminal`.

**Cost.** After a real loss the operator looks the command up. The option still loses data if what it states is untrue.
