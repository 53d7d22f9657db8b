#!/usr/bin/env python3
"""Tries what `quayside init --kubernetes` writes on Kubernetes' own API server, scheduler and controllers, on loopback.

No container runs: a stand-in for the kubelets calls each placed pod ready. `deploy/check` runs this.
It needs `quayside`, `openssl`, `etcd`, `kubectl` and Kubernetes' servers on the path.
"""

import json
import os
import re
import secrets
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

Object = dict[str, Any]
ZONE = "topology.kubernetes.io/zone"


def run(*words: str | Path, stdin: str | None = None) -> str:
    return subprocess.run(words, input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout


def wait_until(what: str, test: Callable[[], object]) -> None:
    give_up = time.monotonic() + 300
    while not test():
        if time.monotonic() > give_up:
            sys.exit(f"Waited in vain until {what}.")
        time.sleep(0.5)
    print(f"ok: {what}")


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextmanager
def control_plane(work: Path) -> Iterator[None]:
    token, api, etcd, peer = secrets.token_hex(), free_address(), free_address(), free_address()
    (work / "tokens").write_text(f"{token},admin,admin,system:masters\n")
    run("openssl", "genrsa", "-out", work / "accounts.key", "2048")
    config = {
        "current-context": "it",
        "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
        "clusters": [{"name": "it", "cluster": {"server": f"https://{api}", "insecure-skip-tls-verify": True}}],
        "users": [{"name": "it", "user": {"token": token}}],
    }
    (work / "kubeconfig").write_text(json.dumps({"apiVersion": "v1", "kind": "Config", **config}))
    os.environ.update(KUBECONFIG=f"{work}/kubeconfig", KUBECACHEDIR=f"{work}/cache")
    with ExitStack() as stack:

        def start(line: str) -> None:
            log = stack.enter_context((work / f"{line.split()[0]}.log").open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(line.split(), stdout=log, stderr=log)).kill)

        start(
            f"etcd --data-dir {work}/etcd --unsafe-no-fsync --listen-client-urls http://{etcd} "
            f"--advertise-client-urls http://{etcd} --listen-peer-urls http://{peer}"
        )
        start(
            f"kube-apiserver --etcd-servers=http://{etcd} --cert-dir={work}/certs --bind-address=127.0.0.1 "
            f"--secure-port={api.split(':')[1]} --advertise-address=127.0.0.1 --endpoint-reconciler-type=none "
            f"--token-auth-file={work}/tokens --service-account-key-file={work}/accounts.key "
            f"--service-account-signing-key-file={work}/accounts.key --service-account-issuer=https://{api} "
            "--service-cluster-ip-range=10.96.0.0/16 --disable-admission-plugins=ServiceAccount,TaintNodesByCondition"
        )
        ask = ["kubectl", "get", "namespace", "default"]
        wait_until("the API server answers", lambda: subprocess.run(ask, capture_output=True, check=False).returncode == 0)
        common = f"--kubeconfig={work}/kubeconfig --leader-elect=false --secure-port=0"
        start(f"kube-controller-manager {common} --controllers=statefulset,persistentvolume-binder")
        start(f"kube-scheduler {common}")
        yield


def add_nodes(in_each_zone: int) -> None:
    def thing(kind: str, name: str, labels: Object, **rest: object) -> Object:
        return {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels}, **rest}

    disks = thing("StorageClass", "disk", {}, provisioner="none", volumeBindingMode="WaitForFirstConsumer")
    disks["apiVersion"] = "storage.k8s.io/v1"
    disks["metadata"]["annotations"] = {"storageclass.kubernetes.io/is-default-class": "true"}
    disks["provisioner"] = "kubernetes.io/no-provisioner"
    room, things = {"cpu": "7500m", "memory": "32Gi", "pods": "110"}, [disks]
    status = {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}
    for zone in "abc":
        for name in (f"{zone}{nth}" for nth in range(in_each_zone)):
            things.append(thing("Node", name, {ZONE: zone, "kubernetes.io/hostname": name}, status=status))
        in_zone = {"matchExpressions": [{"key": ZONE, "operator": "In", "values": [zone]}]}
        for name in (f"{zone}{nth}" for nth in range(16)):
            spec = {
                "storageClassName": "disk",
                "capacity": {"storage": "500Gi"},
                "accessModes": ["ReadWriteOnce"],
                "csi": {"driver": "test", "volumeHandle": name},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [in_zone]}},
            }
            things.append(thing("PersistentVolume", name, {}, spec=spec))
    run("kubectl", "create", "-f", "-", stdin=json.dumps({"apiVersion": "v1", "kind": "List", "items": things}))


def pods() -> list[Object]:
    return list(json.loads(run("kubectl", "get", "pods", "-o", "json"))["items"])


def is_ready(pod: Object) -> bool:
    conditions = pod["status"].get("conditions", [])
    says_so = any(it["type"] == "Ready" and it["status"] == "True" for it in conditions)
    return says_so and "deletionTimestamp" not in pod["metadata"]


class Kubelets(threading.Thread):
    """Calls each placed pod ready, unless it is `broken`, and notes the fewest control replicas that were."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.broken: set[str] = set()
        self.fewest_replicas = 3
        self.is_over = False

    def run(self) -> None:
        while not self.is_over:
            placed = [pod for pod in pods() if "nodeName" in pod["spec"]]
            replicas = [pod for pod in placed if pod["metadata"]["labels"]["team"] == "control"]
            self.fewest_replicas = min(self.fewest_replicas, sum(map(is_ready, replicas)))
            for pod in placed:
                name = pod["metadata"]["name"]
                if "deletionTimestamp" in pod["metadata"]:
                    run("kubectl", "delete", "pod", name, "--grace-period=0", "--force", "--wait=false")
                elif is_ready(pod) == (name in self.broken):
                    ready = {"type": "Ready", "status": str(name not in self.broken)}
                    patch = json.dumps({"status": {"phase": "Running", "conditions": [ready]}})
                    run("kubectl", "patch", "pod", name, "--subresource=status", "--type=merge", "-p", patch)
            time.sleep(0.3)


def check_restart(show: Path, kubelets: Kubelets, count: int) -> None:
    def renewed() -> list[Object]:
        return [pod for pod in pods() if pod["spec"]["containers"][0]["image"] == "quayside:2"]

    kubelets.broken.add("control-1")
    wait_until("a replica is down", lambda: sum(map(is_ready, pods())) == count - 1)
    kubelets.fewest_replicas = 2
    manifests = show / "quayside.yaml"
    manifests.write_text(manifests.read_text().replace("quayside:1", "quayside:2"))
    run("sh", show / "apply.sh")
    with subprocess.Popen(["sh", show / "restart.sh"], stdout=subprocess.DEVNULL) as restart:
        time.sleep(10)
        if renewed():
            sys.exit("Pods were restarted while a replica of another zone was down.")
        kubelets.broken.clear()
    if restart.returncode or len(renewed()) < count or kubelets.fewest_replicas < 2:
        sys.exit("restart.sh has failed, left a pod out, or taken a majority.")
    print("ok: restart.sh waits for a replica that is down, and then renews every pod")


def check(players: int, restarts: bool) -> None:
    with tempfile.TemporaryDirectory() as folder, control_plane(Path(folder)):
        show = Path(folder) / "show"
        init = f"init --kubernetes example.com --image quayside:1 --store s3://bucket/show --players {players}"
        said = run("quayside", *init.split(), "--out", show)
        count, nodes = (int(re.findall(it, said)[0]) for it in [r"with (\d+) parts", r"zone needs (\d+) nodes"])
        add_nodes(nodes)
        (show / "s3.env").write_text("AWS_ACCESS_KEY_ID=test\n")
        run("sh", show / "apply.sh")
        kubelets = Kubelets()
        kubelets.start()
        placed = f"all {count} pods for {players} players are placed on {nodes} nodes a zone"
        wait_until(placed, lambda: sum(map(is_ready, pods())) == count)
        if restarts:
            check_restart(show, kubelets, count)
        kubelets.is_over = True
        kubelets.join()


if __name__ == "__main__":
    check(10_000, restarts=True)
    check(40_000, restarts=False)
