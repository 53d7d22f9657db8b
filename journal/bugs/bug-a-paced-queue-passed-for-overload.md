# A paced queue passed for overload

**Who found it.** An independent test of the clients.

**How it showed.** With `operate queue --rate` and a queue, the probe said that the venue was too busy, and its alert fired. No part was overloaded.

**Cause.** Whoever would not queue, and had been held behind others for 3 s, was turned away as `Overloaded`, whatever held those up.

**Fix.** If the operator has set a rate, and the venue has measured room and no overload, the reason is `Full`. The probe takes that for well, and clients wait longer to try again. A new reason would have needed every client to change.

**Test.** `one_whom_only_the_operators_rate_keeps_out_is_not_told_of_an_overload`.

**Cost.** None.
