# Sizing a cluster

**The problem.** `init --players 40000` sized the gates and the shards, and nothing else. It gave four sim nodes, dealt every kind of part over every host, and said nothing if there were three hosts.
The manual had a table to follow by hand, the manifests were for one size, and `fleet plan` had a layout of its own. So no rehearsal tried what an operator would run.

**The question for many machines,** which is still open: does a full house pass on the very layout that `init` gives? Its gates have four times as many players as any that has been run.

## The figures

All are in `crates/host/src/config/needs.rs`. *Used* is the most for one process in [two runs of the peak](../benchmarks/README.md#a-full-house), `k1` and `k2`.

| At 40,000 | Used | Given | Why |
|---|---|---|---|
| A gate | 1.3 cores for 1,000 players, and 1.0 GB | A thread for 600 players, and 2.3 GB | That is about 60% of each thread, after a gate has failed |
| A shard's replica | 0.64 cores, 0.22 GB, 142 MB of disk | 3 cores, 0.5 GB, 12 GB | A machine with one has 8,000 writes a second, and [the model's limit](../docs/scale-model.md) is 22,000. So eight cores get two. The disk is for an hour at 3 MB/s |
| Sim nodes | 15 and 25 lots, on 10 and 13 cores | 54 nodes with a core each, and a machine more | The manual's rule. For 100,000 it gives 18 machines, as the model's example has |
| A director, an archive | 0.3 and 0.24 cores; 0.04 and 0.35 GB | 0.5 and 1; 0.25 and 1.25 GB | The feed and the broadcast come on top |
| History | 0.9 bytes an input, and checkpoints | 4.3 GB an hour | |

The network's figures are those runs' bytes of each kind of message, shared out among their senders by arithmetic.

Beyond 40,000 a player costs a gate more. Gates took 0.94 ms a second for each of 39,600 (`h1`) and 1.59 for each of 81,600 (`f6`), which is the crowd to the power 0.7. Those are two builds on two sets of machines, so it is a rough figure.

| Players | Machines of eight cores | Log | Sim | Gates |
|---|---|---|---|---|
| 2,000 | 11 | 5 | 3 | 3 |
| 10,000 | 12 | 5 | 3 | 4 |
| 40,000 | 32 | 13 | 8 | 11 |
| 100,000 | 93 | 28 | 18 | 47 |

## Choices

| | Option | |
|---|---|---|
| Too few hosts | Refuse | The documented commands must go on working, and the figures are only estimates |
| | **Lay it out, and say what is lacking** | One function reckons the needs of any file. `change --players`, which is new, does refuse by it |
| The log's machines | A formula | Parts have four weights, and zones bind them |
| | **Deal the parts on more and more machines, until they fit** | The count is then true of the very layout |
| Shrinking | Keep every part where it was dealt | The 16 parts of a small log were then on all 13 machines, so none was freed |
| | **Keep the control group, directors and archives on five machines, and deal the shards anew** | Other shards take a switch anyway. A full house shrinks from 32 machines to the 11 that a new small cluster has |
| Which machines may be used | Those in the file | A machine that has died, or is off, would be given parts |
| | **Those whose supervisors answer** | |
| XDP | By itself, wherever a gate is alone | It goes round the firewall, and has met no real card |
| | **`--xdp`, for the gates that are alone** | |
| `deploy/` | Delete the units and manifests | The released manual's commands name those files |
| | **The units are what `init` copies, and the manifests are its output** | A test fails if the example is not what it writes |

A test lays out 96 combinations of crowd, cores and zones on just the machines that they are said to take, and asks what is lacking. It found two mistakes, both with hosts that are listed zone by zone.
The log and the gates each took their odd machines from the same zone, which left the sim nodes none there. And the count of the log's machines held only for the order in which it had been tried.

On loopback, an empty cluster that shared five machines was given nine more, grown for 12,000, and shrunk again. The two switches stopped ticks for 1.4 and 1.1 s, on a very busy computer.

## Not done

- Under Kubernetes a zone is one machine, so it has three replicas, and no command grows it.
- Hosts are taken to be of one size. Smaller ones for the log would be cheaper.
- The sizing does not learn from a cluster's own measured load.
