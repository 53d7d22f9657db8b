"""Which tests may be skipped, and how many. Any other skip fails the run."""

import re
from collections.abc import Mapping
from dataclasses import dataclass


@dataclass(frozen=True)
class Allowed:
    # Searched for in "NAME: WHY".
    pattern: str
    most: int


ALLOWED = [
    # These are run by hand, as CONTRIBUTING.md says.
    Allowed(r"^model::.*: takes minutes$", 40),
    Allowed(r"^change::decision::model::.*: it has [\d.]+ million states$", 1),
    Allowed(r"^changes::every_write::.*: it takes about an hour$", 4),
    # `tools/test-s3` runs these, unless only other parts were chosen.
    Allowed(r": needs an S3 server", 2),
    # What the machine lacks.
    Allowed(r": cannot mount|it may not mount a tmpfs", 40),
    Allowed(r": a test of XDP needs root", 20),
    Allowed(r": on this machine no port needs a privilege$", 1),
    Allowed(r": this kernel cannot forbid executable memory$", 1),
    Allowed(r": a release is made only from a git checkout$", 1),
    Allowed(r" would miss any guard on fewer than \d+ cores$", 4),
    # Open bugs that show only in some runs: the `may-fail` lines of audit/quick.txt.
    Allowed(r": in this run \S+ did not miss ", 3),
    # A busy computer. Each has first checked that no answer was wrong.
    Allowed(r": the run of \S+ was void, and did not measure ", 1),
    Allowed(r": the computer stalled for .*, and the change went back whole$", 2),
    Allowed(r": no answer was wrong, but the venue had no room for the crowd that a handoff takes$", 2),
    Allowed(r": no answer was wrong, but the computer was too slow to seat the crowd and play it$", 1),
]


def unlisted(skipped: Mapping[str, str]) -> list[str]:
    """The names of those that no line allows, or that are more than their line allows."""
    left = {it: it.most for it in ALLOWED}
    names = []
    for name, why in sorted(skipped.items()):
        allowed = next((it for it in ALLOWED if left[it] and re.search(it.pattern, f"{name}: {why}")), None)
        if allowed:
            left[allowed] -= 1
        else:
            names.append(name)
    return names
