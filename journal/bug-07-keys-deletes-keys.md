# Bug 7: `keys` deleted every key

**How it showed.** With `QUAYSIDE_KEYS` set, `quayside keys` emptied that folder, with `authority.key` and `tickets.key`, which are nowhere else. So did `init`.

**Cause.** A machine's bundle is written by deleting its `keys/` and copying them anew. Both the source and the target obeyed the variable, so they were one folder.

**Fix.** The target is always the bundle's own folder. If the cluster's keys are said to be inside a bundle, by the variable, the file or a link, the command refuses
before it writes anything. A bundle's keys are read before its old ones are deleted.

**Test.** `keys_deletes_no_key_whichever_folder_quayside_keys_names`, on the real program.

**Cost.** None.

**Review.** Read only: links, and a folder of keys above or inside a bundle. A second reading, of `upgrade --shards` and of a variable that names an empty folder, found nothing either.
