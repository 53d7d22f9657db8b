"""A black-box audit of Quayside, written from its documents alone."""

from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]


def add_program(parser):
    parser.add_argument("--program", type=lambda path: Path(path).resolve(), default=CHECKOUT / "target/release/quayside")


def need_program(parser, options):
    if not options.program.is_file():
        parser.error(f"there is no {options.program}: run `cargo build --release`, or give --program")
