# Bug 51: idle connections locked out stewards and Prometheus

**How it showed.** Beside 1,500 idle connections a second, 3 of 20 bans and none of 20 scrapes got through.

**Cause.** With 128 connections open, the HTTP server closed the oldest, whatever it was doing.

**Fix.** Those that have sent nothing have 512 places, and those that have spoken 192 others. In each, the one to go is the oldest of the network that holds most. One that is being answered never goes.

**Test.** `a_flood_of_silent_callers_cuts_off_no_request_that_is_being_answered`.

**Cost.** Up to 752 open files for each server, in place of 128. A flood from a steward's own network, of thousands of connections a second that each send something, can still cut their handshake short.

**Review.** The older test of idle callers no longer had more of them than there are places. It has again, of both kinds, and passes. A second review's floods of silent and half-spoken callers, from another network, cost none of 80 bans.
But a stranger who sent twenty requests on each new connection held bans up for 5 to over 15 s. The server accepted one connection in each round of all the others, so the kernel's queue filled and dropped the steward's.
It now accepts 32 in a round (`callers_who_wait_to_be_accepted_do_not_take_a_round_of_all_connections_each`). Under the same flood, on a computer with far too few cores, bans then took 0.7 to 1.4 s, against 0.25 s without.
