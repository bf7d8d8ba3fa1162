"""One process of clients. It runs until its standard input closes."""

import argparse
import asyncio
import random
import sys
from pathlib import Path

from . import side_load
from .client import record_stalls
from .history import Recorder
from .load import Load

WRITERS, SIDE_WRITERS = "writers", "writers-side"


class _StoppedError(Exception):
    pass


async def _main(options: argparse.Namespace) -> None:
    random.seed(f"{options.seed} {options.name}")
    recorder = Recorder(options.directory, options.name)
    load = Load(recorder, options.nodes, options.name)
    try:
        async with load.tasks:
            load.tasks.create_task(record_stalls(recorder))
            if options.name == WRITERS:
                load.start_writers()
            elif options.name == SIDE_WRITERS:
                side_load.start(load)
            else:
                load.start_readers(options.readers, options.gap)
            await asyncio.to_thread(sys.stdin.read)
            raise _StoppedError
    except* _StoppedError:
        recorder.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("name", help=f"{WRITERS}, {SIDE_WRITERS}, or any other for readers")
    parser.add_argument("readers", type=int)
    parser.add_argument("gap", type=float, help="mean seconds between a reader's requests")
    parser.add_argument("nodes", nargs="+")
    asyncio.run(_main(parser.parse_args()))
