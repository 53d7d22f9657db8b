# Old disks

These rules had five faults, and [have been replaced](trusting-a-restarted-replica.md).

## The problem

With each Raft library that was tried before the design, a killed leader and a rewound follower elected a leader that
lacked acknowledged entries. Our first plan was to treat every start as suspect: no vote and no part in a commit
until caught up, and a separate rule for when a majority restarts. That was unproven.

## What we built instead

A suspect has forgotten two kinds of promise, and each has its own cure (the rules were in `docs/log.md`).

- *I follow no earlier term* is restored by hearing the others' terms. After that its acknowledgements are true, so
  they may count at once. The leader needs no notion of a learner, and the group is back to full strength sooner.
- *I hold this entry* is restored by voting as if its log were the best of its witnesses'.

With that, a full restart and a first boot are not special cases. We do not touch the library.

## Wrong guesses, found on paper

- **That fresh witnesses are enough.** In a group of five, a candidate may hold a vote that the voter then forgets, while the
  witnesses have not heard of that term. The voter helps the old leader commit, and the candidate wins without those
  entries. This is the flaw that Michael, Ports, Sharma and Szekeres (2017) found in diskless recovery, and their cure works here: every message carries the
  lives its sender knows, so the next vote tells the candidate that the first is void. The same field tells a leader to
  forget a rewound follower's match index, without which the library panics on the next heartbeat.
- **That the bar can be fixed once.** It may rest on entries that a crash then takes from their only holder, and nobody
  could ever be elected. Any set of witnesses gives a sound bar, so we keep the lowest.
- **That four of five are enough**, as that plan had it. They outvote one old disk, and P10 promises two. We wait for three
  trusted witnesses or all four, and so give up going on when one of five is down and two restart.

## Do the tests know?

The storms passed at their first run, which proved nothing. So we planted twelve bugs, one at a time.

| Planted | Found by 100 storms | Found by a story |
|---|---|---|
| A start is trusted at once | yes | yes |
| It votes for any log | yes | |
| A leader keeps a reborn follower's match index | yes | |
| Words of an earlier life count | yes | |
| A body leaves before its last input | yes | yes |
| A follower acknowledges before its sync | not looked at | yes, by most |
| The leader does not check for an uncommitted duplicate | not looked at | yes, by most |
| It does not take its witnesses' term | **no** | only by a new one |
| It votes again in that term | **no** | only by a new one |
| A candidate keeps a reborn replica's vote | **no** | only by a new one |
| Three of five witnesses of any kind suffice | **no** | only by a new one |
| The bar never comes down | **no** | only by a new one |

Five needed a conspiracy that random faults did not reach. Each now has a story in `tests/old_disks.rs`, which fails with
its bug and passes without. The first story for the second vote passed with the bug in: the bar stopped the rival before
the vote mattered. The storms also learnt to cut and hold single links, one kind of word at a time.

Storms since: seeds 10000 to 13000, 20000 to 23000 and 30000 to 33000, for groups of three and of five, 18,000 in all,
with no failure (`LOG_SEEDS=10000..13000 cargo test -p quayside-cluster --lib storms::a_group`). That is evidence, not proof.
