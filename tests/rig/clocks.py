"""Clocks that a test can set wrong, for the processes that it starts on them."""

import mmap
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class Clock:
    """One machine's clocks. Changes reach its processes at once."""

    def __init__(self, file: Path) -> None:
        """`file` is made, and the shim is built beside it unless it is there."""
        library = file.with_name("clock_shim.so")
        if not library.exists():
            source = Path(__file__).with_name("clock_shim.c")
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        file.write_bytes(bytes(24))
        with file.open("r+b") as opened:
            self._errors = memoryview(mmap.mmap(opened.fileno(), 0)).cast("q")
        # Put before a command, this runs it on these clocks.
        self.prefix = ["env", f"LD_PRELOAD={library}", f"CLOCK_SHIM={file}"]

    def set_wall_error(self, seconds: float) -> None:
        self._errors[0] = round(seconds * 1e6)

    def miss(self, seconds: float) -> None:
        """Takes time off CLOCK_BOOTTIME. Do it while its processes have been stopped as long."""
        self._errors[1] += round(seconds * 1e6)

    @contextmanager
    def gaining_at_most(self, seconds: float) -> Iterator[None]:
        """However long the block takes, CLOCK_BOOTTIME stops once it has gained this much.

        So a busy machine cannot make a step of a test late in the eyes of the node.
        """
        stops_at = self._errors[2] = self._boottime() + round(seconds * 1e6)
        try:
            yield
        finally:
            self._errors[1] += max(0, self._boottime() - stops_at)
            self._errors[2] = 0

    def _boottime(self) -> int:
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000 - self._errors[1]
