# Bug 29: an old `cluster.toml` after `upgrade --shards`

**How it showed.** The machines got their new folders, and kept their old file. Inputs of bodies that had moved to the new shard were accepted and had no effect, and `status` exited 0.

**Cause.** A log's folder says whose it is and for which layout, but only from its first start. A folder that `upgrade` or `restore` had prepared said nothing, and so believed any file.

**Fix.** Prepared folders say whose they are. A replica, or a later `upgrade`, that is given another layout or another part's folder exits 2 and names both. Parts without a log are refused by
their hellos, as before. `upgrade --shards` renews the machines' bundles, and says to copy them.

**Test.** `a_prepared_folder_is_refused_with_an_old_cluster_file_and_by_another_part`.

**Cost.** None.

**Review.** Read, and changes between one shard and two were run on real clusters. Nothing was found.
