# A held thread grew a gate without bound (N4)

**Found by** a review of the design, and shown by an independent test.

**How it showed.** With one frontend stopped, a gate grew by 2 to 6 MB a second, and said that it was healthy and ready.

**Cause.** The channels to frontends, to the indexer and to the backend had no bound, and health went by the backend's loop alone.

**Fix.** Whoever feeds a frontend or the indexer waits while that thread has left something unread for 2 s. The backend thus stops, which the monitor already reports and partners already cover. After 10 s of that the gate exits, and is started again.
The wait is counted in looks, so a pause of the whole process ends nothing. Reports to the backend are dropped beyond 16,384, as two threads must not wait for each other. A held coder stops nobody, and makes the gate unhealthy.

| Not chosen | Why |
|---|---|
| Drop a frontend's updates | They include bans and keys. A frontend that had lost some would have to start afresh |
| A channel of fixed length | Updates differ in size by five orders of magnitude, and in rate with the crowd. No one length suits both |
| Exit at once | Two seconds can be a busy host, and a restart costs every player a handshake |

**Test.** `a_sender_waits_for_a_thread_that_is_seconds_behind_and_gives_up_on_one_that_never_reads` has the rule. No test in the repository holds a real gate's thread.

**Cost.** One held frontend now stops the others' players too, who move to their partners.
