# A gate went on naming a body that had left

**Found by** an independent test of the clients.

**How it showed.** One player looked another up, who then left. Ten seconds later `who` still gave the name to others at that gate, and "has left" at any other.

**Cause.** A gate kept the control group's answers until it had 131,072 of them.

**Fix.** A gate names a body from memory only if it is in its newest final or provisional tick. Otherwise it asks the control group again, and keeps the answer that the body has left.

**Rejected.** Letting answers expire, which would have a full house's names asked for again and again. Answering "has left" from the crowd alone, which is wrong for a newcomer.

**Test.** `a_gate_names_a_body_from_memory_only_while_it_is_in_the_crowd`.

**Cost.** One search of the crowd for each name that is given from memory. A gate's thread asks once more for each leaver whom its players look up.

**Its limits.** A gate or a control replica that is behind still names the body until it has learnt of the leave. A client keeps the answers that it has had.
