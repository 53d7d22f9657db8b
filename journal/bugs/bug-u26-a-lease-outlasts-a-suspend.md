# Bug U26: a gate's lease on bans and keys outlasted a suspend

**Who found it.** An independent reading of the journal, where it stood as a caveat. It was not shown on a real machine.

**Cause.** Every part counts time by `CLOCK_MONOTONIC_RAW`, which stands still while its machine is suspended. On waking, a gate could serve a banned player for what was left of its lease, up to 880 ms.

**Fix.** A part's uptime adds the time suspended, which is `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`. A suspend then looks like any pause, which every part already bears.
`CLOCK_BOOTTIME` alone was rejected, as a time daemon steers its rate.

A hypervisor that stops a guest's clocks and tells it nothing is still not noticed.

**Test.** `time_for_which_the_machine_was_suspended_counts_and_a_slow_reading_takes_none_back`, with given readings. No machine was really suspended.

**Cost.** Two more readings of the clock, in the vDSO, for each one.
