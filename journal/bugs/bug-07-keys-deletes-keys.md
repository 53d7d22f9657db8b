# Bug 7: `keys` deleted every key

**How it showed.** With `QUAYSIDE_KEYS` set, `quayside keys` emptied that folder, with `authority.key` and `tickets.key`, which are nowhere else. So did `init`.

**Cause.** A machine's bundle is written by deleting its `keys/` and copying them anew. Both the source and the target obeyed the variable, so they were one folder.

**Fix.** The target is always the bundle's own folder. If the cluster's keys are said to be inside a bundle, by the variable, the file or a link, the command refuses
before it writes anything. A bundle's keys are read before its old ones are deleted.

**Test.** `keys_deletes_no_key_whichever_folder_quayside_keys_names`, on the real program.

**Cost.** None.

**Review.** A review ran `keys` with the variable naming eight folders in, above and beside a bundle. The cluster's own keys were never touched. One that is empty gets a new set, and the bundles get copies
of that, as after a theft; running it again with the right folder brings the old ones back. But a file that an operator had added to a bundle's `keys/` was deleted. Now only parts' keys, the gates' certificate, and names that the
cluster's folder has, are removed there (`a_key_that_an_operator_has_put_in_a_bundle_is_not_deleted`).
A second review saw that this still deleted an operator's own `public.key`, if only the bundle had it. It is now renamed to `public.key.old-1`.
