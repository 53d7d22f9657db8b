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

**Left.** While no leader lasts 7 s, no new absence is logged. `an_absent_body_goes_though_no_leader_lasts_over_five_seconds` is expected to fail.
