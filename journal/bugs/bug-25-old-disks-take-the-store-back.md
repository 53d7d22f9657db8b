# Bug 25: old disks took a store back from the restored world

**How it showed.** After `restore --take-over` the old disks turned up, and got `upgrade --anew`. They wrote to the store again, and a later `restore` gave the abandoned world.

**Cause.** `upgrade` checked whose the store is only if it lay outside the folder.

**Fix.** Wherever the store is, `upgrade` refuses if it has an opening beyond the logs' history that they do not lead to. That is the check of [bug 26](bug-26-upgrade-of-disks-that-were-put-back.md).

**Test.** `upgrade_refuses_a_store_in_its_folder_that_a_restore_has_taken_over`.

**Cost.** To go back to such disks, give them a `store` of their own.

**Review.** Read twice, the second time with a damaged claim, a restored world that has since been pruned, and two restores of one store. Nothing was found.
