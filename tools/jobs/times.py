"""What jobs took in an earlier run, by which they are ordered and sized. A job that is not known still runs."""

import math
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

from .scheduler import Ended, Job, Kind

# A shorter job is not kept, and gets no line in the output unless it fails.
NOTABLE_S = 5
# A real-time job gets so many times the cores that it uses on average, as its work comes in bursts.
HEADROOM = 4


def length_s(kind: Kind, wall_s: float, processor_s: float) -> float:
    """The wall time of a job that shares its cores says little about it."""
    return wall_s if kind is Kind.REAL_TIME else processor_s


def is_notable(ended: Ended) -> bool:
    return length_s(ended.job.kind, ended.wall_s, ended.processor_s) >= NOTABLE_S


def write(file: Path, jobs: Iterable[Ended]) -> None:
    times = {str(it.job): f"{it.wall_s:.0f} {it.processor_s:.0f}" for it in jobs if is_notable(it)}
    file.write_text("".join(f"{both} {name}\n" for name, both in sorted(times.items())))


class Times:
    def __init__(self, file: Path) -> None:
        """Each line has a job's wall time and processor time in seconds, and its name."""
        lines = (line.split(maxsplit=2) for line in file.read_text().splitlines())
        self.known = {name: (float(wall_s), float(processor_s)) for wall_s, processor_s, name in lines}

    def fit(self, job: Job, least_cores: int) -> Job:
        """The job with its length, and with fewer cores if it is known to use few."""
        if str(job) not in self.known:
            return job
        wall_s, processor_s = self.known[str(job)]
        cores = min(job.cores, max(least_cores, math.ceil(HEADROOM * processor_s / max(wall_s, 1))))
        return replace(job, length_s=length_s(job.kind, wall_s, processor_s), cores=cores)
