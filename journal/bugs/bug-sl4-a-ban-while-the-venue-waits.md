# A ban that was confirmed while the venue waited was undone by `restore` (SL4)

**Found by** an independent test.

**How it showed.** Both sim machines died, so after 20 s the venue waited. A ban and a steward's dismissal were confirmed. Ten seconds later the machines were lost. The restored world had no ban, and the steward was back.

**Cause.** Archives learnt of calls only from sealed ticks, and none was being sealed. A shard that has lost its majority, which is the usual reason for a restore, does the same after 1.5 s.

**Fix.** A leader that tells the directors that it waits also tells the archives the calls about access that it has answered since its last seal. They store those in the same file as the others.

**Not chosen.** To answer "in force, but not confirmed" would be true, but an outage is just when a thief must be put out for good.

**Test.** `a_ban_that_is_confirmed_while_the_venue_waits_reaches_the_store_and_is_restored`.

**Cost.** A new inner message, which is sent only while the venue waits with such calls: when one is added, and once a second.
