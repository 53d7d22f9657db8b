# A moved part that was given a higher port was shut out

**Found by** an independent test of the clients.

**How it showed.** `change` gave a part a higher port, and the others did not follow it there. That takes a part which `repair` or a spare has moved. Any other is followed to any port.

**Cause.** The edited post looks like a rival of the move that was made, and of two rivals the greater address wins. `change` refused only an edit that would lose. One that won held on the part's own machine, while every running part went by the move that it knew, and refused the part.

**Fix.** An edit to such a port is refused either way, with the address to put back, as [only `repair`](../../docs/repair.md#if-the-old-machine-comes-back) moves that part again. If the file has it at any other post that the replicas do not know, such as on another host, the change takes a switch, in which all parts start again.

**Tests.** `an_edit_to_a_moved_parts_port_is_refused_whether_it_is_lower_or_higher`, `a_moved_part_that_the_file_puts_where_the_replicas_do_not_know_it_takes_a_switch`.

**Cost.** That switch.
