"""What the tools that watch `quayside rehearse` have in common."""

import json
import subprocess
import tempfile
from pathlib import Path


class Rehearsal:
    """A scenario, given as text, that is rehearsed in a folder which lasts as long as the `with`."""

    def __init__(self, program, script, options):
        self.scratch = tempfile.TemporaryDirectory()
        self.folder = Path(self.scratch.name)
        scenario, self.out, self.log = (self.folder / name for name in ("scenario.toml", "run", "log"))
        scenario.write_text(script)
        with self.log.open("w") as log:
            command = [program, "rehearse", scenario, "--out", self.out, *options]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()
        self.scratch.cleanup()

    def results(self):
        """Waits for the report and the manifest. Without them, it exits with what the rehearsal said."""
        self.process.wait()
        if not (self.out / "report.json").exists():
            raise SystemExit(self.log.read_text())
        return [json.loads((self.out / name).read_text()) for name in ("report.json", "manifest.json")]


def children(rehearsal):
    """What each process that a rehearsal has started is, by its id: a part's name, or `bots`."""
    names = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"PPid:\t{rehearsal.pid}\n" in (process / "status").read_text():
                _, verb, *words = (process / "cmdline").read_text().split("\0")
                names[process.name] = words[0] if verb == "run" else verb
        except (OSError, ValueError):
            # It has just ended.
            pass
    return names
