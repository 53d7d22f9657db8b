# Bug 15: a stranger with 32 Mbit/s got half of all honest inputs refused

**How it showed.** Connections with no ticket asked for a host of 2,600 Chinese characters, or sent empty HTTP/3 frames. Honest inputs then reached the log too late.

**Cause.** Reading such a name took 3 ms, and each frame copied all that followed it. And strangers' QUIC packets were handled in line with players' inputs.

**Fix.** WebTransport's stream may carry 2 KiB in all. Until a connection has shown a ticket, its packets wait in a queue for its network, and are read after the players',
in the one slice that strangers get ([bug 88](bug-88-handshakes-hold-up-answers.md)).

**Tests.** `a_long_request_opens_no_session` and `strangers_are_served_after_the_players_and_for_two_milliseconds_of_a_turn_in_all`.
Under the same two floods, none of 15,624 honest inputs was refused. The computer was busy, so the cluster and the stranger were given a higher priority.

**Cost.** A request of over 2 KiB is refused; a browser's has a few hundred bytes. Each thread may hold 8,192 more packets.

**Review.** Read only. Nothing was found.
