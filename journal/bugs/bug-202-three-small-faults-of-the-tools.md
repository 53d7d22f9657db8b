# Bug 202: three small faults of the operator's tools

Found by a check of those tools, on real processes. None needs a fault, and each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `up`, in the folder of a cluster whose parts were started by `run`, was refused, but had already given the cluster's file new addresses. `status` and `operate` then failed | It looked only at the lock that a launcher holds | It tries the logs' locks too before it writes, as `upgrade` does | `up_leaves_the_file_of_a_cluster_that_is_running_as_it_was` |
| `upgrade` called a world of e83258b up to date, if no part's folder was there | No folder was out of date | It refuses | `a_world_whose_disks_are_elsewhere_is_not_called_up_to_date` |
| A steward's retry acted twice if they had been given a new token between the two | A key's id was made from the token | It is made from their name | `a_stewards_key_stays_the_same_when_they_are_given_a_new_token` |

**Cost.** `upgrade` also refuses a world that has never run. A retry that spans a change from an earlier program to this one is taken for a new call, if it is a steward's.

**Review.** On real processes all three cases now hold, and `upgrade` refused an old world that had only one part's folder, of any kind. The tests were only read: those of the API are as strict as they were. Two things were found.
`up` still rewrote a live cluster's file if only parts without a log ran from its folder. And the new check refused an `up` that came just after the last was killed, 3 times in 24, as its parts still held their locks (bug 214).

**Since the review.** Every part holds a shared lock on its own folder, and `up` tries those too. See also [bug 214](bug-214-up-just-after-a-kill.md).

**Second review,** on real processes. With only parts without a log running from its folder, `up` was refused, and the file was kept. By reading, it does not see such parts of an earlier build, which hold no lock.
