"""What the archived history says, through `quayside replay` and the checkpoints that it verifies."""

import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import zstandard


def replay(program, store, upto, flags=()):
    """Replays the files up to a tick. Replay prints only its last digest, so this is how to get an earlier one."""
    with tempfile.TemporaryDirectory() as part:
        for file in store.glob("*/*.bin"):
            if int(file.stem) <= upto:
                link = Path(part, file.parent.name, file.name)
                link.parent.mkdir(exist_ok=True)
                link.symlink_to(file)
        run = subprocess.run([program, "replay", part, *flags], capture_output=True, text=True)
    if not run.stdout.strip().endswith("}"):
        return {"exit": run.returncode, "ticks": 0, "mismatches": 0, "digest": "0", "said": run.stderr[-300:]}
    return json.loads(run.stdout.splitlines()[-1]) | {"exit": run.returncode}


def replays(program, store, first, last):
    """The whole history, and then three lengths of it that end in ticks that clients saw, the longest cut in pieces."""
    runs = [(2**64,), ((2 * first + last) // 3,), ((first + 2 * last) // 3,), (last, ("--pieces", "7"))]
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda run: replay(program, store, *run), runs))


def checkpoints(store):
    unpack = zstandard.ZstdDecompressor()
    return {int(f.stem): unpack.decompressobj().decompress(f.read_bytes()[4:]) for f in store.glob("checkpoints/*.bin")}
