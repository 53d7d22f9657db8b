# U13: a body outstayed its 90 s whenever the lead moved

**Who found it.** An independent test that put on a show from the manual.

**How it showed.** On busy hosts, 40 bodies were still there three minutes after their clients had gone.

**Cause.** Only the control group's leader hears who is there, and each began its count at 0.

**Fix.** The log counts the seals that are made while gates speak, and the leader logs whoever has been unnamed for 7 s, and their return. A new leader goes on from that. It shows nobody out in its first 7 s, in which every gate's roll has reached it.
It also counts nothing until it has heard a gate: each election in an outage of the gates would otherwise add 15 s.

At first one seal was counted for each entry, as before. On a starved computer an entry seals several ticks, and the case that had shown the bug still had the body after 120 s.

To have every replica listen to the rolls would need no entry. But a replica that has just restarted knows nothing, and a rolling restart is when the lead moves.

**Test.** `the_absent_go_after_about_90_s_though_the_lead_keeps_moving_and_one_who_was_back_meanwhile_stays`.

**Cost.** Two bytes in each entry, and about ten for each player who goes without leaving. A body may stay 7 to 10 s longer if an election comes just as its time is up.

## While no leader lasts 7 s

No new absence was logged then, and no leader got old enough to show anybody out.

The log now also counts the seals since a leader last lasted 10 s. Beyond 17 s of them, a leader logs everyone whom it has not heard named as absent, and takes that back at their gate's roll. A young leader shows out those who are 10 s past their time.
Each leader starts its sweep at another place, or short ones would never reach the end of a full house.

To log who is there, and not who is absent, would need no such mode. But it would cost entries and state for the whole crowd, all the time.

**Test.** `an_absent_body_goes_though_no_leader_lasts_over_five_seconds`, also with players who stay.

**Cost.** One byte in each entry. From about the third election in quick succession, up to 256 bodies and 256 spectators are logged as absent in a tick, and later as back. A body may stay about 30 s longer then.
A spectator, whom no shard vouches for, could be shown out if no leader heard their gate's roll in 104 s of counted seals.
