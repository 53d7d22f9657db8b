"""Asks every part's monitor how it is: to pick victims, and as the witness that a fault struck."""

import http.client
import json
import os
import statistics
import threading
import time

from .links import trusting_tls
from .venue import address
from .wire import now

TLS = trusting_tls()


def get(monitor, path, headers, timeout=1, method="GET"):
    connection = http.client.HTTPSConnection(*address(monitor), timeout=timeout, context=TLS)
    try:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Watch:
    def __init__(self, venue):
        self.venue = venue
        # For each part: when it was asked, and its status, or None if it did not say.
        self.polls = {name: [(now(), None)] for name, part in venue.parts.items() if "monitor" in part}
        self.stopped = threading.Event()
        self.threads = [threading.Thread(target=self.poll, args=(name,), daemon=True) for name in self.polls]
        # Players are forked. A child would wait for ever for a lock that a poll held just then, such as one of OpenSSL's.
        self.asking = {name: threading.Lock() for name in self.polls}
        os.register_at_fork(before=self.hold, after_in_parent=self.release, after_in_child=self.release)
        for thread in self.threads:
            thread.start()

    def hold(self):
        for lock in self.asking.values():
            lock.acquire()

    def release(self):
        for lock in self.asking.values():
            lock.release()

    def ask(self, name):
        credential = {"Authorization": f"Bearer {self.venue.operator_token}"}
        try:
            return json.loads(get(self.venue.parts[name]["monitor"], "/status", credential)[1])
        except (OSError, ValueError, http.client.HTTPException):
            return None

    def metric(self, name, metric):
        credential = {"Authorization": f"Bearer {self.venue.operator_token}"}
        lines = get(self.venue.parts[name]["monitor"], "/metrics", credential, 10)[1].decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))

    def poll(self, name):
        while not self.stopped.wait(0.3):
            with self.asking[name]:
                self.polls[name].append((now(), self.ask(name)))

    def stop(self):
        self.stopped.set()
        for thread in self.threads:
            thread.join()

    def says(self, name, key):
        return (self.polls[name][-1][1] or {}).get(key) or 0

    def most(self, prefix, key):
        """The part of a kind that leads, or has the most bodies."""
        names = [name for name in self.polls if name.startswith(prefix)]
        wait_for(lambda: any(self.says(name, key) for name in names), 10)
        return max(names, key=lambda name: self.says(name, key))

    def bodies(self):
        """What the sim nodes own between them. Handoffs spoil the sum unless all speak of the same tick."""
        sums, deadline = [], time.monotonic() + 20
        while len(sums) < 5 and time.monotonic() < deadline:
            statuses = [self.ask(name) for name in self.polls if name.startswith("sim")]
            if all(statuses) and len({status["tick"] for status in statuses if status["bodies"]}) <= 1:
                sums.append(sum(status["bodies"] for status in statuses))
            time.sleep(0.02)
        return statistics.mode(sums or [-1])

    def advances(self, ticks, seconds):
        """Waits until every part is ready, and every gate has heard of this many more final ticks."""
        gates = [name for name in self.venue.gates if name in self.polls]
        goal = max(self.says(name, "tick") for name in self.polls) + ticks
        return wait_for(
            lambda: all(self.says(name, "ready") for name in self.polls) and all(self.says(g, "tick") >= goal for g in gates),
            seconds,
        )
