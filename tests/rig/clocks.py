"""Clocks that a test can set wrong, for the processes that it starts on them."""

import mmap
import subprocess
from pathlib import Path


class Clock:
    """One machine's clocks. Changes reach its processes at once."""

    def __init__(self, file: Path) -> None:
        """`file` is made, and the shim is built beside it unless it is there."""
        library = file.with_name("clock_shim.so")
        if not library.exists():
            source = Path(__file__).with_name("clock_shim.c")
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        file.write_bytes(bytes(16))
        with file.open("r+b") as opened:
            self._errors = memoryview(mmap.mmap(opened.fileno(), 0)).cast("q")
        # Put before a command, this runs it on these clocks.
        self.prefix = ["env", f"LD_PRELOAD={library}", f"CLOCK_SHIM={file}"]

    def set_wall_error(self, seconds: float) -> None:
        self._errors[0] = round(seconds * 1e6)

    def miss(self, seconds: float) -> None:
        """Takes time off CLOCK_BOOTTIME. Do it while its processes have been stopped as long."""
        self._errors[1] += round(seconds * 1e6)
