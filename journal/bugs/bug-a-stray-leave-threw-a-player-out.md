# A stray message about the body before last threw a player out

**Found by** the simulator, when a new deal of `a_newcomers_first_inputs_show_as_soon_as_anyones` had a first input refused as late, in a calm show.

**Cause.** A player had left and joined twice on one connection. A copy of their first `Leave` came 2.7 s late. The gate remembered only the seat's last body, so it took that for a forgery, and closed the connection as `Forbidden`.
We first suspected the shard's new rule for resends, and then the partner, which had the input but no seat yet.

**Fix.** Body ids grow, so a message about any body up to the seat's last is ignored. It moves nothing. A seat that has had no body before, or names a later one, is closed as before.

**Test.** `a_stray_message_about_the_body_before_last_throws_nobody_out_and_moves_nothing`, and the show that found it.

**Cost.** A forger who has once left may name older bodies without being thrown out. The limit on messages still holds them.
