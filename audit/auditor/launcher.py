"""How the show and every story run a cluster: a process for each part, and relays on the links that will be cut."""

import itertools
import secrets
import signal
import subprocess
import sys
import tomllib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any


class Launcher:
    """A subclass writes `config` and calls `load`, and says in `relay_between` which links it will cut."""

    def __init__(self, program: Path, folder: Path, deaths: list[str]) -> None:
        self.program, self.folder, self.deaths = program, folder, deaths
        # Loopback addresses of its own, so that no port is taken.
        self.network = f"127.{2 + secrets.randbelow(250)}.{secrets.randbelow(256)}"
        self.parts: dict[str, dict[str, Any]] = {}
        self.processes: dict[str, subprocess.Popen[Any]] = {}
        self.environment: dict[str, Mapping[str, str]] = {}

    @property
    def config(self) -> Path:
        return self.folder / "cluster.toml"

    def host(self, machine: int) -> str:
        return f"{self.network}.{machine + 1}"

    def load(self) -> dict[str, Any]:
        settings = tomllib.loads(self.config.read_text())
        self.parts = settings["parts"]
        return settings

    def named(self, prefix: str | tuple[str, ...]) -> list[str]:
        return sorted(name for name in self.parts if name.startswith(prefix))

    def on_machine(self, machine: int) -> list[str]:
        return [name for name, part in self.parts.items() if part["machine"] == machine]

    def data(self, name: str) -> Path:
        """This part's `--data`."""
        return self.folder

    def disk(self, name: str) -> Path:
        return self.data(name) / "parts" / name

    def log(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def say(self, words: str) -> None:
        """Is told of each start, signal and kill."""

    def must_live(self, name: str) -> bool:
        """Whether it counts as a death if this process ends by itself."""
        return True

    def relay_between(self, one: str, other: str) -> str | None:
        """The name of the process through which these two parts reach each other, if any. Stopping it cuts them off."""
        return None

    def relayed(self) -> list[tuple[str, str, str, str]]:
        """For each link through a relay: the part that dials, the relay, where that listens, and where it leads."""
        pairs = itertools.permutations(self.parts, 2)
        links = [(one, other, relay) for one, other in pairs if (relay := self.relay_between(one, other))]
        relays, routes = sorted({relay for *_, relay in links}), []
        for one, other, relay in links:
            part = self.parts[other]
            near = f"{self.network}.{100 + 10 * relays.index(relay) + part['machine']}:{part['inner'].split(':')[1]}"
            routes.append((one, relay, near, part["inner"]))
        return routes

    def config_of(self, name: str) -> Path:
        """The cluster's file as this part sees it."""
        if not (routes := [(near, far) for one, _, near, far in self.relayed() if one == name]):
            return self.config
        text, file = self.config.read_text(), self.folder / f"for-{name}.toml"
        for near, far in routes:
            text = text.replace(f'"{far}"', f'"{near}"')
        file.write_text(text)
        return file

    def spawn(self, name: str, command: Iterable[object]) -> None:
        self.log(name).parent.mkdir(exist_ok=True)
        with open(self.log(name), "ab") as log:
            words, env = [str(word) for word in command], self.environment.get(name)
            self.processes[name] = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)

    def start(self, names: list[str] | None = None) -> None:
        """Starts every relay that is down, and then these parts, or all that are down."""
        wires: dict[str, set[str]] = {}
        for _, relay, near, far in self.relayed():
            wires.setdefault(relay, set()).add(f"{near}={far}")
        for relay in sorted(wires.keys() - self.processes.keys()):
            self.spawn(relay, [sys.executable, Path(__file__).with_name("relay.py"), *sorted(wires[relay])])
        down = [name for name in self.parts if name not in self.processes]
        parts = down if names is None else [name for name in names if name not in wires]
        self.say(f"start {parts}")
        for name in parts:
            self.spawn(name, [self.program, "run", "--config", self.config_of(name), "--data", self.data(name), name])

    def start_bots(self, folder: Path, scenario: str, *flags: object) -> None:
        (file := folder / "bots.toml").write_text(scenario)
        self.spawn("bots", [self.program, "bots", file, "--config", self.config, "--out", folder / "bots", *flags])

    def signal(self, names: Iterable[str], number: int) -> None:
        for name in names:
            self.processes[name].send_signal(number)
        self.say(f"{signal.Signals(number).name} {names}")

    def kill(self, names: Iterable[str] | None = None) -> None:
        names = list(self.processes if names is None else names)
        victims = {name: self.processes.pop(name) for name in names if name in self.processes}
        for name, process in victims.items():
            if self.must_live(name) and process.poll() is not None:
                self.deaths.append(f"{name} ended with {process.returncode}: {self.last_words(name)}")
        # All stand still first, so that none acts on another's death.
        for process in victims.values():
            process.send_signal(signal.SIGSTOP)
        for process in victims.values():
            process.kill()
        for process in victims.values():
            process.wait()
        if victims:
            self.say(f"SIGKILL {list(victims)}")

    def last_words(self, name: str) -> str:
        return self.log(name).read_text(errors="replace")[-300:] if self.log(name).exists() else ""
