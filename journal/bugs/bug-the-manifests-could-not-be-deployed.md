# What `init` wrote for Kubernetes could not be deployed (R1, R2, R3, R5, J30)

**Found by** an independent test on Kubernetes' own scheduler and controllers.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| R1 | No gate was ever placed | The scheduler spread other pods over every node, and a gate needs an empty one | Other pods are packed, and `init` says how many nodes it takes |
| R2 | A new image took two control replicas of three | A parallel set's rolling update ignores a pod that is down | `OnDelete`, and `restart.sh`, which takes a zone only while the others are ready |
| R3 | `apply.sh` failed for a large venue | A ConfigMap holds 1 MiB | `init` refuses, and says so |
| R5 | `kubectl port-forward` was refused | Parts listened only on the pod's address | They listen on loopback too, and `forward.sh` gives a file for `status` and `operate` |
| J30 | Any pod could reach every port | There was no NetworkPolicy | There is one |

A priority for gates was the other cure for R1. It needs a class for the whole cluster, and a gate would then evict replicas.

**Tests.** `tools/check_kubernetes.py`, which `deploy/check` runs, `a_file_that_no_config_map_would_hold_is_refused` and `the_manifests_of_a_full_house_start_each_part_once_at_its_own_address`. No kubelet or network plugin has run them.

**Cost.** A restart is a second command. Prometheus and backends need a label. A venue over 1 MiB still cannot be deployed there.
