# A mark and its second disk

## The problem

In one full house a fifth of all ticks had every shard's seal committed at 311 to 313 ms, and then every lane stepped at the same instant, 20 to 52 ms later. For whole seconds answers were as late at all gates.

A seal or an answer waits until two of the three control replicas have saved [its mark](who-keeps-a-mark.md), or one after 50 ms. Two of those machines were bad: they had a sync of over 15 ms in 118 and 83 tenths of a second, and the third in one.
So the whole venue went by the second quickest of three machines.

## Options

| | |
|---|---|
| One disk is always enough | The quickest. But no reply would ever wait for a second, even where that costs a millisecond |
| Any two disks of more keepers, such as other shards' replicas | It gives up nothing. But a restart would have to hear all of those, and a venue of one shard has none. Not built, and the best next step |
| **The second is waited for until it has taken twice as long as the first,** 8 ms at least and 50 at most | Built, for shards' replies. Keepers that are equally quick, or equally slow, mostly make a majority as before. The control group's replies keep the 50 ms |

## What it changes for P10

No reply leaves before an outside disk has its mark, as before. The model (`log::tests::model::marks`) has one keeper and no clock, so it already covers every order of events that this allows. No loss is possible that was not.

**But one is likelier.** While a keeper is slow, more replies rest for a moment on one outside disk. That lasts until a second keeper has saved the mark, which it still does as soon as it can.
A loss then needs all of these: most of the shard's disks go back to just before that entry; the other two keepers never get the mark, or lose power before they save it; and the one keeper is not heard when the shard restarts.
The shard then goes on, and stops when that keeper is back. If that keeper's disk is lost too, nothing tells. Before, this also took two keepers that were 50 ms late. Now it takes two that are 8 ms late.

## What it gains

By arithmetic a mark that took 20 to 52 ms in that run now takes 8, as one keeper was quick throughout. **It has not been measured by itself.** In [a later full house](a-full-house-on-shared-machines.md#the-twenty-fifth-question), on other machines with one slow keeper, 13 ticks of 1,200 were stepped 20 ms or more after their seal, against 222.
