"""Shows that the checker catches each kind of broken promise, by tampering with a real record.

`make audit` makes the record, in build/audit. VARVE_AUDIT_RECORD names another.
"""

import gc
import os
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import pytest

from audit import record
from audit.checker import report
from audit.checker.evidence import Evidence
from audit.checker.promise import PROMISES, Verdict
from audit.features.checker.checks import CHECKS
from audit.tampers import excuses
from audit.tampers.failures import delay_a_reply
from audit.tampers.forgery import TAMPERS, Forgery, Tamper

HERE = Path(__file__).resolve().parent
Real = tuple[record.Record, Evidence]


@pytest.fixture(scope="module")
def real() -> Iterator[Real]:
    folder = Path(os.environ.get("VARVE_AUDIT_RECORD", HERE.parents[1] / "build/audit"))
    if not folder.exists() and not os.environ.get("CI"):
        pytest.skip(f"there is no record in {folder}: run `make audit`")
    gc.disable()
    loaded = record.load(folder)
    yield loaded, Evidence(loaded)
    gc.enable()


def judge(forgery: Forgery, check: str) -> Verdict:
    return PROMISES[check].judge(Evidence(forgery.record()))


@cache
def already_broken(evidence: Evidence, check: str) -> set[str]:
    return set(PROMISES[check].judge(evidence).broken)


@pytest.mark.parametrize(
    ("tamper", "check"), TAMPERS, ids=[f"{tamper.__name__}-{check}" for tamper, check in TAMPERS]
)
def test_tampering_is_caught(real: Real, tamper: Tamper, check: str) -> None:
    if not PROMISES[check].applies_to(real[0].settings):
        pytest.skip("this record's run could not test that promise")
    forgery = Forgery(*real)
    tamper(forgery)
    assert set(judge(forgery, check).broken) - already_broken(real[1], check)


@pytest.mark.parametrize(
    ("stalled", "seconds", "passes", "too_busy"),
    [
        ("own", excuses.SLIGHTLY_LATE, True, False),
        ("another", excuses.SLIGHTLY_LATE, False, False),
        ("own", 5, False, True),
        ("own", 6, False, False),
    ],
)
def test_a_stall_of_its_own_node_excuses_only_a_slightly_late_reply(
    real: Real, stalled: str, seconds: float, passes: bool, too_busy: bool
) -> None:
    forgery = Forgery(*real)
    late = delay_a_reply(forgery, seconds)
    node = late.node if stalled == "own" else "another"
    excuses.stall(forgery, node, "serving-1", real[1].timeline.turn[late] + 1, 1)
    verdict = judge(forgery, "answers-in-time")
    cited = f"{late.connection} -> {late.node} at {late.sent:.3f}"
    assert any(cited in line for line in verdict.broken) != passes
    assert bool(verdict.unjudged) == too_busy


@pytest.mark.parametrize(("kind", "where"), [("outage", None), ("pause", "own")])
def test_a_failover_is_not_blamed_for_a_date_that_a_later_fault_left_unsettled(
    real: Real, kind: str, where: str | None
) -> None:
    check = "held-through-failover"
    if not PROMISES[check].applies_to(real[0].settings):
        pytest.skip("this record's run could not test that promise")
    forgery = Forgery(*real)
    read = excuses.refuse_in_a_failover(forgery, -0.1, 0.9, kind, where)
    cited = f"{read.connection} -> {read.node} at {read.sent:.3f}"
    assert not any(cited in line for line in judge(forgery, check).broken)


def test_a_busy_machine_fails_the_audit(real: Real, capsys: pytest.CaptureFixture[str]) -> None:
    forgery = Forgery(*real)
    excuses.far_too_late_beside_a_long_stall(forgery)
    assert not report.judge(forgery.record())
    assert "The machine was too busy" in capsys.readouterr().out


def test_a_promise_that_was_never_tested_fails_the_audit(
    real: Real, capsys: pytest.CaptureFixture[str]
) -> None:
    forgery = Forgery(*real)
    for request in real[1].answered("CHECKPOINT"):
        forgery.drop(request)
    assert not report.judge(forgery.record())
    assert re.search(r"checkpoint-covers +0 +0 +NEVER TESTED", capsys.readouterr().out)


def test_every_check_has_a_tamper() -> None:
    assert {check for _, check in TAMPERS} == set(PROMISES)


def test_the_list_of_promises_names_every_check() -> None:
    listed = re.findall(r"^\| `([a-z-]+)` \|", (HERE / "promises.md").read_text(), re.MULTILINE)
    assert sorted(listed) == sorted([*PROMISES, *CHECKS])
