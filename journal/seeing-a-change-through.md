# Seeing a change through

## The problem

`quayside change` exited 0 in two cases where the cluster was not as the operator's file said. Both were found on real processes.

1. An operator raised `capacity` while a machine was dead, was refused, repaired the machine, and tried again. The repair's bundle had the
   edit. The command read shared settings only from the machine with `control-0`, which was the new one, and said "The cluster is as its
   file says". The other two machines went on refusing newcomers as `Full`.
2. Gates listened on port 443 by `setcap`. The copy of the new program in `programs/` had no capability. The check tried only ports that were new,
   the vote passed, ticks became final, and the command printed "Changed" with every gate shut.

They are one kind: the command inferred the state of all machines from one sign of it.

## Options

| Option | Outcome |
|---|---|
| Have `repair` write the running settings into the bundle, and not the file's | Rejected. It mends one way in which files drift. Adding a machine with `keys`, or editing one machine's file, are others |
| Compare each machine's own file with the wanted one | **Chosen.** Only the parts whose own machine has other settings are restarted. A file that differs only in other machines' parts is replaced with no restart, which also mends a dead part that was dropped from the file and stayed in the machines' |
| Bind every port in the check, and accept "in use" | Rejected on reading. Gates share UDP ports with `SO_REUSEPORT`, so the check would succeed, and take a running gate's packets for a moment |
| Require the new program to have every capability of the old | Rejected. It refuses a move from 443 to 8443, which needs none |
| Bind an unshared UDP socket to each port, and heed only "permission denied" | **Chosen.** Linux checks the privilege before it looks for a clash |
| Look at every machine and gate after the vote | **Chosen too.** No check can foresee everything, such as a key that rots after it. The vote cannot be undone, so all that the command can do is to say so, and exit 1 |

A machine that dies after its disks are staged used to leave the exit code at 0, as the show goes on without it. It is now named, with exit
code 1, after a wait of a minute. A shorter wait for silence would have been one more threshold, and a supervisor is silent while it starts again.

## Three small ones of the same kind

- **A part that died ran whatever file was then at the program's path.** Supervisors now start `/proc/self/exe`. Linux then calls the process
  `exe`, so each takes its name back from its first argument.
- **A linked `cluster.toml` was replaced,** and its target kept the old text. It is now written through the link. Keys are not: a linked
  `public.pem` usually leads into a certificate tool's own archive. A link that is replaced is logged. `upgrade` exchanges one folder in one step,
  which cannot include a file outside it, so it refuses.
- **API answers had no `Cache-Control`.** The one HTTP server now adds `no-store` unless a route says otherwise, so a new route cannot forget it.

## Not covered

A gate's readiness is read from its monitor. Whether its `public` address can be reached from outside is for `quayside probe`.
A new program that lacks XDP's capabilities passes: its gates fall back to sockets, and `status` says so.
