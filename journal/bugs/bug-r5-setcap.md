# Bugs R5 and L5: after `setcap`, gates and replicas started themselves for ever

**Who found it.** Two independent tests, one from other projects' bug reports and one of the libraries.

**How it showed.** With `cap_net_bind_service` on the program, an ordinary user and glibc 2.39 or later, each gate and replica took a core and logged nothing.

**Cause.** They start again once with `GLIBC_TUNABLES` set, and knew by that variable that they had. The loader takes it away from a program that gains a capability.

**Fix.** A variable of our own says so too.

**Test.** `a_gate_starts_though_the_c_library_takes_its_tuning_away`. The first case passes with glibc 2.39.

**Cost.** Such a program runs without huge pages, as the C library will have it.
