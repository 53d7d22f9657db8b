# A leave never ended while no gate could be reached

**Who found it.** It was on the list of known issues, with no finder named.

**How it showed.** `leave()` neither resolved nor failed for as long as the venue was away. A search for the same mistake found another: a session that was banned or replaced with an input open, and then heard no gate, never said so.

**Cause.** A leave had no deadline. The other had one, which was looked at only when a packet came.

**Fix.** Both sessions have `expire`, which the clients call in every turn. A leave fails as `Unreachable` after 90 s with no reply, by when a running venue has shown the body out itself. Its open inputs fail with it.

**Cost.** A leave no longer outlasts an outage of over 90 s. The body then stays until the venue shows it out.

**Tests.** `a_leave_ends_though_no_gate_can_be_reached`, `a_leave_outlasts_an_outage_of_a_minute`, `a_session_that_the_venue_has_ended_says_so_though_no_gate_is_heard_again`, and one in `web/client/test/client.test.ts`.
