# N7, J27 and U4: a renewed ticket did not reach the log

**Who found it.** Independent tests, on real processes.

**How it showed.** A fan whose only valid ticket had no pass walked into the lounge, even after reconnecting with that ticket. A reward in a renewed ticket was dropped.

**Cause.** Only a join's ticket went to the control group. A body had its passes for life.

**Fix.** A gate tells the control group of a ticket whose passes differ from the body's, or that has a reward: at a renewal, a resume or a change of gate. It repeats that until the entry is committed, and tells a session's tickets one at a time, so that none is overtaken.
The leader checks the signature. It takes a gate's word only for a ticket with no pass and no reward, which takes rights away. The passes change in a tick's events, and the session goes on.

| Not chosen | Why |
|---|---|
| End the session, as for a demoted performer | A fan who buys a pass in mid-show would be cut off, and land elsewhere |
| Send every resume's ticket | A dead gate would cost the leader thousands of signatures, in the 2 s that it has to recover |

**Tests.** `the_newest_ticket_that_a_session_shows_decides_its_passes_and_each_claims_its_reward`, and at the gate `the_log_is_told_in_order_of_each_ticket_that_changes_a_sessions_passes_or_has_a_reward`.

**Cost.** A seat keeps its ticket, up to 900 bytes, if that has a pass or a reward. Each resume with a reward costs the leader one signature, at most 320 a second for each gate thread.

**Left.** A client that never shows the new ticket keeps the old one's passes, as a demoted fan keeps their body.
