# Four replicas of five went on without acknowledged inputs (N3, N3b)

**Found by** an independent test.

**How it showed.** Two disks of five were rolled back by 5 s in a power cut, and a third machine booted late. The other four went on without a confirmed ban and 16 accepted inputs.
When the fifth returned, its group stopped. With a shared store, the only whole replica was then called a copy's, to be moved away.

**Cause.** Rule 13 took three witnesses as enough once the fifth had been silent for 10 s, which makes three lost disks of five.

**Fix.** The four wait. Rule 13 applies only with `disks_never_roll_back = true`, as [no rule can do better](../no-rule-lets-four-go-on.md). P10 reads as it did before.

**Cost.** By default a power cut that destroys one machine of five needs `quayside repair`.

**Tests.** `four_machines_wait_for_the_fifth_and_lose_nothing_though_two_of_their_disks_have_gone_back`, and in the model `five_survive_two_old_disks_however_long_a_third_replica_is_away`.
