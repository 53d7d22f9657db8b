# Bug 8: `restore` for several machines changed the store in silence

**How it showed.** Without `--take-over`, `restore` set `store = "history"` in a file for several machines, and said nothing. No machine got the new generation's opening, so what they stored could not be restored.

**Cause.** The opening went only to `DIR/history`, which stays behind when the parts' folders are taken to their machines.

**Fix.** Each archive's folder carries the opening and its checkpoint, as after `upgrade`. `restore` says whenever it changes `store`, and on several machines what that risks and how to get one store for all.
It does not keep the old name: without the flag that store is only read, and the command's contract is that the new world writes to `DIR/history`.

**Test.** `a_world_that_is_restored_for_several_machines_says_where_its_store_is_and_can_be_restored_again`.

**Cost.** None.

**Review.** Read only, though upgrades were run with a store on each machine. Nothing was found.
