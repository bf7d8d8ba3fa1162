"""A promise, and the tally of the observations judged against it."""

from collections.abc import Callable
from dataclasses import dataclass, field

from audit.checker.evidence import Evidence
from audit.record import Settings


@dataclass
class Verdict:
    judged: int = 0
    tested: int = 0
    excused: int = 0  # A little late, and by no more than the machine had stalled.
    unjudged: int = 0  # Of those in `broken`, the ones that a longer stall would explain.
    broken: list[str] = field(default_factory=list)

    def expect(self, kept: object, *evidence: object, tested: object = True) -> None:
        """`tested` is false for an observation that had little chance to break the promise."""
        self.judged += 1
        self.tested += bool(tested)
        if not kept:
            self.broken.append(" | ".join(str(item)[:500] for item in evidence))


Check = Callable[[Evidence, Verdict], None]


@dataclass(frozen=True)
class Promise:
    check: Check
    nodes: int
    minio: bool
    fill: bool

    def applies_to(self, settings: Settings) -> bool:
        store = (bool(settings.minio) or not self.minio) and (settings.fill or not self.fill)
        return settings.nodes >= self.nodes and store

    def judge(self, evidence: Evidence) -> Verdict:
        verdict = Verdict()
        stalls = evidence.timeline.stalls
        stalls.excused = stalls.unjudged = 0
        self.check(evidence, verdict)
        verdict.excused, verdict.unjudged = stalls.excused, stalls.unjudged
        return verdict


PROMISES: dict[str, Promise] = {}


def promise(nodes: int = 1, minio: bool = False, fill: bool = False) -> Callable[[Check], Check]:
    """Registers a check under its name in promises.md, with what a run needs to exercise it."""

    def register(check: Check) -> Check:
        PROMISES[check.__name__.replace("_", "-")] = Promise(check, nodes, minio, fill)
        return check

    return register
