# A leader out of touch

Raft asks only whether a leader can reach its own group. Ours must also hear the other groups: a shard seals no tick before
the control group has, and the control group stays within 45 ticks of the slowest shard. With a leader's links partly cut,
3 of 16 simulated shows stood still until the links came back, which misses P7.

A timeout on the other group's silence was the obvious cure, and we did not build it. It cannot tell a cut from a group that is
down, and then every other group would pass its lead round for as long as the outage lasted.

**Replicas compare their news instead.** Each already tells the others its standing twenty times a second, and now adds the
last tick that it could seal. A leader that has been more than 6 ticks behind a follower for 300 ms hands over. If the other
group is down, nobody has later news, and nothing happens.

In eight simulated shows each, a cut-off control leader cost no late tick. A cut-off shard leader cost 7 or 8, the worst final
after 640 ms. The first version gave the lead back to the favourite the moment that its links returned, which the story caught
as one election too many. Being out of touch now counts as being unwell, so it must hear well for 20 s first.

## Out of touch with gates or directors

A leader that had lost only those links kept the lead, and their inputs, joins and plans waited for as long as the cut lasted. The same cure
works. A gate that gets no answer already calls every replica, and the leading director now beats to every control replica. Followers tell
their leader who is calling, and one that has not heard a caller of theirs for about 750 ms hands over.

Nobody calls a follower that is not needed, so the old leader cannot learn that its links are back. It says for a minute that it missed
callers, which also stops the lead going round if every replica misses somebody. If it is the favourite and is still cut off after 80 s, it
gets the lead back and loses it again. In eight simulated shows for each of three cuts of 25 s there was one election and no late tick.
