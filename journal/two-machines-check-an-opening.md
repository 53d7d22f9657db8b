# Two machines check an opening

## The problem

Every final tick rests on two machines, except a generation's first state. `upgrade` and `restore` step the last ticks, whose digests no log has, and
every lane started from that result ([bug 118](bugs/bug-118-upgrade-on-a-faulty-machine.md)).

## Options

| Option | Why not, or why |
|---|---|
| Open from the last tick with a logged digest | It loses accepted inputs |
| Let the new generation's lanes step the last ticks | Lanes would need the old rules, lots and shards |
| Each archive computes it again, and serves it if it matches the log | This was the first plan. But the command is often run on one of the cluster's machines, whose archive repeats the fault |
| Log each archive's verdict | A new field in the cluster state, and a rule in the directors, for one moment in a generation |
| **An archive serves the bodies only once another has computed them too** | Lanes can get them nowhere else, so nothing outside the archives changes. It takes one message, the answer to a question that archives already repeat |

The *derivation* is the last agreed checkpoint, the ticks since and the opening, in the store's own formats. It is put in each archive's folder, as the store may be away.
An archive without that folder makes it from the store.

A second `upgrade`, or a `restore`, would have taken a disputed opening for an agreed checkpoint. So derivations chain, back to the last state that was final.
That also gives the remedy: `upgrade --anew` on a sound machine.

## Cost

The first start needs two archives. They step the last ticks before any lane starts, so at first the first ticks of a generation were late. With 208 bodies, on an overloaded computer, the worst was 474 ms.
A step of 40,000 bodies took 21 ms there. By arithmetic that is about 1.5 s after an `upgrade`, and 6 s after a `restore` whose last checkpoint is ten seconds old. The derivation of 300 bodies took 20 kB.

## The clock waits for the check

A review restored a world of 999 bodies. The venue opened with late ticks, and often called itself overloaded and refused joins, as the clock had started before any lane could.
Now the control group seals nothing of a new generation until one archive says that it is no longer loading. That rides on the answer about receipts, which the group already asks for at every start.

| Worst lag just after `up`, three alternating runs | ms |
|---|---|
| d39c311a, release build | 472, 504, 504 |
| With the check, dev build | 524, 503, 533. Under more load: 544, 1,288, 1,107 |
| With the check and the wait, dev build | 316, 314, 315 |

- To compute before the archive first answers would have needed no new field. But the group waits only 5 s for archives, and a full house needs more.
- The first attempt waited while the last sealed tick was the opening's own, and changed nothing: a generation is prepared with three more ticks sealed. The measurement showed it.
- An archive that disagrees also ends the wait. The log then runs on, and the alarm and its remedy are as they were.
- Calls are answered during the wait. With one archive of three running, `status` says so.

The test is `no_tick_of_a_generation_begins_until_its_opening_has_been_checked`. The review also emptied one, two and all three archives' folders of a restored world before its first start.
Each opened, as `restore` copies the generation before.

## What it does not cover

- `up` runs every "machine" on one computer, and a layout with one archive has only that one to ask.
- An opening with no bodies is not computed again. Only its digest could be wrong, and `replay` shows that.
- If two archives lose their folders before the first start, and the store lacks the generation before, the venue waits until `upgrade --anew` is run.
- The tests on real processes make the archives differ from the command by changing their derivation. No fault of a processor was found that spares the known crowd.
