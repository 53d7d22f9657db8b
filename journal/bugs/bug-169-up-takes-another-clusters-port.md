# Bug 169: `up` took a port of another cluster's part that was down

**How it showed.** Tests that ran `up` on an old world's folder now and then took the port of another test's part, which had been killed and could then not start again. Found by the test suite.
Any two clusters on one computer could do that, if their files named the same ports.

**Cause.** A new port is drawn from a block that `up` reserves until it ends. One from `cluster.toml` was taken if it was free, whoever had its block. Nor was that block reserved, so a cluster that had been started twice was protected from nobody.

**Fix.** A port from the file is kept only if its block can be reserved. One that is outside the range from which ports are drawn, as after `--port 4433`, is reserved by itself. The old worlds' tests no longer move their ports by hand.

**Tests.** `a_cluster_that_comes_back_takes_no_port_of_a_part_that_is_down` and `a_cluster_that_comes_back_keeps_its_ports_and_no_other_is_given_them`. With real processes and two parts killed, a second `up` took four of the first's ports, and now takes none.

**Cost.** A cluster whose block another `up` has taken gets new ports, also for its gates, unless it is given `--port`. Parts that are started by hand reserve nothing.

**Review.** On real processes a cluster kept its ports across a restart, and a copy of its folder that was started beside it took none of them. Both were well. The case with killed parts was not run again.
The tests of old worlds lose only their own moving of ports.
