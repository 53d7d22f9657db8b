# In C, a renewal in the queue was put off

**Found by** an independent test of the C library.

**How it showed.** A game waited in the queue, and gave `quayside_renew` a fresh ticket every 3 s, unasked. Each call succeeded. When the first ticket expired, the session ended. C# and Godot use the same call.

**Cause.** Until the player was in, the worker only kept commands, and obeyed them afterwards. An old renewal could then also replace a newer one that had been asked for.

**Fix.** A renewal goes to the waiting client at once, through `Waiting::renew`.

**Test.** `a_renewal_is_used_before_the_player_is_in`, in the crate `c`.

**Cost.** None.
