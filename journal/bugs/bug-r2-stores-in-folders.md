# Bugs R2, R10 and L9: stores on a hung share, of another user, and in an image

**Found by** independent tests of situations that have hurt other systems, and of what Quayside assumes of the kernel (L9).

| | How it showed | Cause | Fix |
|---|---|---|---|
| R2 | After a power cut, with the store's share hanging, no archive started and no tick was final | An archive resolved the store's path on its own thread, to see whether that lay beside the cluster's file. So it did for the broadcast's place | The path is followed only until it leads out of that folder, and only by reading links |
| R10 | After root had pruned with a umask of 027, the cluster's user could store nothing | `openings/` and its file were root's | What root makes in a folder store is given to the owner of its segments, before it gets its name. That covers `claim` and `restore --take-over` too |
| L9 | `replay` and `restore` failed on a squashfs image | Opening a store synced the folder above it | Only making one does |

**Rejected.** For R2, a time limit on the look: a wrong guess would have an archive keep no copy. For R10, becoming that user: the way to the store may be closed to them, as under `/root`.

**Tests.** `archive::tests::folders`. They hang no share: a link on the share stands for any look at it.

**Cost.** A link that leads out of the cluster's folder, and by another link back in, now counts as a store elsewhere.
