# Bug 208: a `prune` during an `upgrade` left a history with a hole

**How it showed.** Suspected by a check, from reading, and then shown on real processes, with `upgrade` held up between two of the store's folders. Both commands exited 0. The store had neither the cut's opening nor the segments before it, so `replay` refused it from the start. `restore` still worked.

**Cause.** `upgrade` gives each file a second name in the new folder, one after another. What `prune` wrote meanwhile went with the old folder, and what it deleted was in neither.

**Fix.** `prune` holds a shared lock on the store's folder, and `upgrade` an exclusive one if the store is inside the world's folder. Whichever comes second refuses, and changes nothing.

**Test.** `prune_and_upgrade_do_not_work_on_one_store_at_once`, which fails without the fix.

**Cost.** One of the two has to be run again. On a file system that has no locks on folders, `upgrade` refuses to go through the store.

**Review,** on the real program. With `upgrade` held up at each of three of the store's folders, `prune` was refused, and the store then replayed and restored. The other order, and the test, were only read.
