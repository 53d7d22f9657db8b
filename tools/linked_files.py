#!/usr/bin/env python3
"""Prints the tracked files under some paths, with all that their Markdown links lead to, and so on from there.

    tools/linked_files.py README.md docs | tr '\\0' '\\n'

Run it from the repository's root. A release packs these, so that its documents can be read without the repository.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

# The target of a link or an image, unless it is a URL or only an anchor.
LINK = re.compile(r"\]\(([^\s():#]+)[#)]")


def linked_files(roots: list[str]) -> list[str]:
    tracked = subprocess.check_output(["git", "ls-files", "-z"], text=True).split("\0")
    found: set[str] = set()
    waiting = set(roots)
    while waiting:
        path = waiting.pop()
        new = {file for file in tracked if file == path or file.startswith(f"{path}/")} - found
        found |= new
        for page in (Path(file) for file in new if file.endswith(".md")):
            links = LINK.findall(page.read_text(encoding="utf-8"))
            waiting.update(os.path.normpath(page.parent / link) for link in links)
    return sorted(found)


if __name__ == "__main__":
    sys.stdout.write("".join(f"{file}\0" for file in linked_files(sys.argv[1:])))
