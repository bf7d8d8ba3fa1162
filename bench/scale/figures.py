"""What a benchmark prints: a line for each figure, beside its target if it has one."""

from collections.abc import Iterator
from dataclasses import dataclass


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    unit: str = ""
    at_most: float | None = None
    at_least: float | None = None

    @property
    def missed(self) -> bool:
        return (self.at_most is not None and self.value > self.at_most) or (
            self.at_least is not None and self.value < self.at_least
        )

    def __str__(self) -> str:
        line = f"{self.name}: {_format(self.value)} {self.unit}".rstrip()
        for words, bound in (("at most", self.at_most), ("at least", self.at_least)):
            if bound is not None:
                line += f"  [{'MISSED' if self.missed else 'met'}: {words} {_format(bound)}]"
        return line


Figures = Iterator[Figure]


def _format(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
