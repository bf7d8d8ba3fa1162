"""Where a benchmark runs, and at what part of its full size."""

from dataclasses import dataclass
from pathlib import Path

MIB = 2**20
GIB = 2**30
MEAN_ROW_BYTES = 600
MEAN_DOCUMENT_BYTES = 75_000


@dataclass(frozen=True)
class Plan:
    directory: Path
    size: float
    length: float
    rate: float

    def keys(self, count: int) -> int:
        return max(1, round(count * self.size))

    def seconds(self, count: int) -> int:
        return max(1, round(count * self.length))

    def per_second(self, count: float) -> int:
        return max(1, round(count * self.rate))
