# The venue waited for a machine that died just after a switch's vote

**Found by** a review of `change`.

**How it showed.** The other two machines switched, and their new replicas logged that they waited for the third. So they did if its disk was too full to put the new files in place.

**Cause.** Every replica of the new generation starts at once, so none was trusted, and each needed all the others as witnesses. It is [bug 45](bug-45-one-down-and-one-restarts.md)'s wait.

**Fix.** [Rule 12](../../docs/recovery.md#12-first-starts): the first start after a switch needs no witnesses. The supervisor tells the part so in its environment, once.

**What would not do.**

| Way | Why not |
|---|---|
| Trust any disk that holds only the opening | One that has gone back holds the same. The model loses an entry |
| Give a first start the count 1, as any other | It outranks an eviction by two who never heard of it, and is then trusted behind the back of one. The model finds two leaders in a term |
| Take the word of any supervisor that puts the disks in place | Its whole folder may be a backup from just before the vote, whose disks have run since. So only the process that got ready for the vote is believed |

**The model,** for a group that opens so. All were safe.

| Bounds | Distinct states |
|---|---|
| Any restart amid the first election | 134,954 |
| Any eviction and any restart, with statuses one at a time | 4,354,227 |
| An eviction and any three restarts | 10,183,739 |
| An eviction and two restarts amid rivals, with any write lost | 5,123,349 |
| A first start after its replica has been moved | 1,614,763 |
| Anything: for five, for three that compare courses, and with evictions on old disks | 5 million random steps each |

**Tests.** `model::first_starts`, `a_new_generation_goes_on_from_its_opening_though_a_machine_dies_just_after_the_switchs_vote`, `a_first_start_needs_witnesses_after_all_if_its_disk_is_empty_or_has_run`, and on real processes `the_show_goes_on_without_a_machine_that_dies_with_its_new_disks_staged`.
The simulator's switches still start their replicas as after a power cut.

**What is left.** A second machine that restarts before the dead one is evicted still makes the venue wait, as at any other time. After `upgrade` or `restore` every replica must run once.

**Cost.** The first leader may be elected before the preferred one has started, and then hands over.
