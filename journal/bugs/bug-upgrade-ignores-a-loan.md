# `upgrade` ignored the loan of a `claim` that was killed

**Found by** a reading of the fix of [bug 176](bug-176-a-trial-takes-the-store-beside-the-file.md), and then shown with the program.

**How it showed.** A `claim` for a moved cluster is killed, and that cluster goes on under the loan. `upgrade` of the disks that it had left then took the store with no question, and shut the live cluster out.
`upgrade` of the live one was refused, even with `--take-over`.

**Cause.** The archives asked whom the claim lets in, and `upgrade` only whom it names.

**Fix.** `upgrade` asks the same. While a loan lasts either cluster may be the live one, so both need `--take-over`. Its checks of the history are as they were, and its claim ends the loan.

**Test.** `upgrade_asks_which_cluster_is_the_live_one_while_the_store_is_on_loan`. It writes the claim that such a `claim` leaves.

**Cost.** That option, once.
