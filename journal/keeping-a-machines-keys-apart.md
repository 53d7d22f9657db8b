# Keeping a machine's keys apart (not done)

**Problem.** Under `run --machine` all parts run as one user, so a gate that is taken over can read a replica's key. `a_part_cannot_read_the_keys_of_the_others_on_its_machine` shows it, and is still expected to fail.

## Landlock alone breaks documented ways of running

Landlock needs no privilege, but it only allows. A rule names a file's inode, or a folder with all that is under it. So no folder above the keys can be allowed, and each file in those must be allowed by itself. With the documented layout they are `/etc`, `/etc/quayside` and `/etc/quayside/keys`.

We laid that out in a temporary folder, confined a small script as a gate would be (Landlock's ABI 11), and then replaced files by renaming, as `rsync`, `sed -i` and Quayside do:

| The confined process | Reads restricted | Writes too | What needs it |
|---|---|---|---|
| Reads its own key | Yes | Yes | |
| Reads a replica's key | No | No | |
| Renames a replica's key to its own key's name, to be given it at its next start | **Yes** | No | |
| Reads a replaced `authority.pem` | **No** | **No** | [Shutting out an old key](../docs/certificates.md#shutting-out-an-old-key) within 2 s |
| Reads a replaced `cluster.toml` | **No** | **No** | Finding a part at its new address |
| Reads a replaced `hosts` | **No** | **No** | Looking up names, and likewise `resolv.conf` |
| Reads a replaced `moves.json` | **No** | **No** | [Repair](../docs/repair.md) |
| Writes a draft of `moves.json`, if the bundle is the data folder | Yes | **No** | Repair |

So restricting reads would pass the test and protect nothing, and either way a running part would go on accepting a stolen key. Neither was kept.

## Other ways, by reading

| Way | Against it |
|---|---|
| A user and mount namespace, with an empty folder over the keys | A gate loses its capabilities for port 443 and XDP. Some systems forbid such namespaces. The part can still write the cluster's file and the replicas' disks |
| A user for each part | The supervisor would need root. It exists without a supervisor, as [a unit for each part](../docs/deploying.md#systemd) |
| **Landlock for reads and writes, with the supervisor doing errands** | It should work, and is not built. The supervisor would read those files, look up names and save moves for each part, over a socket. A frozen supervisor would then hold up repair and name look-ups, which need their fault tests again. An archive also needs its store, which may be any folder, and the store's credentials are in every part's environment |
