# Bug 209: `upgrade` moved linked disks into the folder, and gave the folders to whoever ran it

**How it showed.** Suspected by a check, from reading, and then shown on the real program. With `parts/` a symbolic link to another disk, the new logs were on the folder's own disk, and nothing said so. After an upgrade by root, the world's owner got "Permission denied" from `up`.

**Cause.** The new folder is built afresh beside the old one. Only permissions were carried over.

**Fix.** `upgrade` refuses if `parts/` or a part's folder is a link, as what lies behind one cannot be exchanged in the same step. Each new file and folder gets the owner of the one that it replaces, or of its folder. A user who may not give files away is told that they are theirs.

**Test.** `upgrade_refuses_to_move_a_linked_disk_into_the_folder` and `an_upgrade_by_root_leaves_everything_to_its_owner`. Both fail without the fix, the second only when root runs it.

**Cost.** Linked disks must be moved in for an upgrade, and back. What `upgrade` writes outside the folder, as to a shared store, still belongs to whoever runs it.

**Review,** on the real program. A linked `parts/` was refused. Moved in from another file system, upgraded and moved back, the world went on. After an upgrade by root every file was its owner's, and that user could start `up`.
No document or deployment file asks for linked disks. The tests were only read. One case is as it was: if only a part's `log/` is a link, `upgrade` says nothing, and the new log is on the folder's own disk.
And a `history` that is a link counts as outside the folder, so what root writes there stays root's.

**Since the review.** A linked `log/` is refused too. It is a third case of the same test.
