"""Times every command and tool beside a yardstick, on a cluster of its own. Checks each answer."""

import argparse
import gc
import random
import signal
import tempfile
from pathlib import Path

from scale.plan import Plan

from .admin import admin
from .cold import cold
from .distant import distant_rows, distant_values
from .gaps import gaps
from .one_connection import one_connection
from .python_client import python_client
from .reads import reads
from .rig import Setup, new_rig
from .scans import chains, deletes, scans
from .timing import Case
from .tools import few_rows, large_rows, many_rows
from .writes import writes

GROUPS = {
    group.__name__: group
    for group in (
        *(reads, scans, deletes, gaps, chains, cold, one_connection, writes, admin),
        *(few_rows, many_rows, large_rows, python_client, distant_rows, distant_values),
    )
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/commands/run",
        description=__doc__,
        epilog="\n".join(f"{name:<15}{group.__doc__}" for name, group in GROUPS.items())
        + "\n\n$VARVE_BINARY names another build to time.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--groups", nargs="+", choices=GROUPS, default=list(GROUPS), metavar="GROUP")
    add("--seed", type=int, default=random.getrandbits(31), help="random by default")
    add("--size", type=float, default=1, help="multiplies the amounts of data")
    add("--dir", type=Path, help="where stores are made, instead of $TMPDIR")
    add("--redis", type=Path, default="redis-server", help="or valkey-server")
    add("--postgres", type=Path, help="its bin directory: compares import and export with COPY")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that nodes and stores go.
    gc.disable()  # A collection among millions of rows would land in some timing.
    print(f"Seed {arguments.seed}\n\n{Case.HEADER}")
    with tempfile.TemporaryDirectory(prefix="varve-commands-", dir=arguments.dir) as directory:
        plan = Plan(Path(directory), arguments.size, length=1, rate=1)
        setup = Setup(plan, arguments.seed, arguments.redis, arguments.postgres)
        for name in arguments.groups:
            with new_rig(setup) as rig:
                for case in GROUPS[name](rig):
                    print(case, flush=True)


if __name__ == "__main__":
    main()
