"""Shows that the checks of `run --features` catch each kind of broken promise. Needs no cluster."""

from collections.abc import Callable
from typing import Any

import pytest

from audit.checker.report import status
from audit.features.checker import filters
from audit.features.checker.checks import CHECKS
from audit.features.checker.report import verdicts
from audit.features.story import Story, error

Tamper = Callable[[dict[str, Any]], object]


def change(name: str, /, **fields: Any) -> Tamper:
    def tamper(entries: dict[str, Any]) -> None:
        for field, value in fields.items():
            setattr(entries[name], field, value)

    return tamper


def rows(name: str, edit: Callable[[list[Any]], object]) -> Tamper:
    return lambda entries: edit(entries[name].reply[-1])


def cell(name: str, row: int, column: int, value: object) -> Tamper:
    return rows(name, lambda found: found[row].__setitem__(column, value))


def stamp(name: str, ts: int) -> Tamper:
    return lambda entries: entries[name].reply.__setitem__(0, ts)


TAMPERS: dict[str, dict[str, Tamper]] = {
    "features-recorded": {"no end": lambda entries: entries.pop("finished")},
    "features-crash-nothing": {
        "a crash": change("exit", signal=None, code=-6),
        "an exit beside a sound store": change("exit", signal=None, code=1),
        "damage": change("search", reply=error("CORRUPT")),
    },
    "filters-are-exact": {
        "a missed row": rows("search", list.pop),
        "a false match": rows("search", lambda r: r.append(["f/doc/3", '{"n":"01"}', 10_000])),
        "rows out of order": rows("search", list.reverse),
        "another version": cell("search", 0, 2, 9_000),
        "a stale read": stamp("search", 39_999),
    },
    "indexes-last": {
        "a lost index": change("final", indexes=[]),
        "a clone without it": change("clone", indexes=[]),
    },
    "commits-add-once": {
        "a copy that committed too": change("add once more", reply=21_000),
        "a double sum": cell("counters", 0, 1, "10"),
        "a part of a refused commit": cell("counters", 0, 1, "12"),
        "a lost expiry": cell("counters", 1, 3, 0),
        "a sum with a word": change("refused", reply=22_000),
        "two commits at one timestamp": change("word", reply=20_000),
        "a commit past its deadline": change("meddle", reply=900_001),
        "another timestamp": stamp("counters", 60_001),
    },
    "refusals-are-real": {
        "adders in conflict": change("add", reply=error("CONFLICT")),
        "a number taken for a word": change("add", reply=error("ERR")),
    },
    "feed-has-everything": {
        "a skipped change": rows("feed", lambda changes: changes.pop(2)),
        "a repeated change": rows("feed", lambda changes: changes.insert(2, changes[2])),
        "another value": cell("feed", 6, 1, "6"),
        "another old value": cell("feed", 7, 3, None),
        "a delete before its expiry": cell("feed", -1, 2, 114_999),
        "an invented write": rows(
            "feed", lambda r: r.append(["f/doc/9", "x", 125_000, None, 0, 0])
        ),
        "a stale empty page": stamp("end of feed", 39_999),
    },
    "clones-are-exact": {
        "a missed row": rows("rows of clone", list.pop),
        "a later write": rows(
            "rows of clone", lambda r: r.__setitem__(0, ["f/undo/1", "old", 50_000])
        ),
        "another instant": change("clone", when=44_000),
        "a read before its instant": change("clone", before=[44_999, [[None, 0]]]),
        "a write that was acknowledged before it": change("meddle", reply=46_000),
    },
    "restores-are-exact": {
        "a missed row": rows("rows of restore", list.pop),
        "a write from after its date": change("restore", when="1970-01-01T00:00:09+00:00"),
    },
    "copies-are-made": {
        "a failed clone": change("clone", kind="no-copy"),
        "a failed restore": change("restore", kind="no-copy", when=45_000),
    },
    "following-goes-on": {
        "a gap": change("spans", spans=[[10_000, 20_000], [30_000, 60_000]]),
        "an unsaved write": change("restore", instant=39_999),
        "an exit": change("follower", signal=None, code=1, said="following the cluster"),
        "a damaged store": change("verified", code=1),
    },
    "reverts-undo": {"a key left as it was": rows("feed", lambda changes: changes.pop(-2))},
    "reverts-spare": {
        "a later write undone": cell("feed", -2, 0, "f/undo/2"),
        "another value": cell("feed", -2, 1, "older"),
        "another expiry": cell("feed", -2, 4, 800_000),
    },
    "purges-erase": {
        "a table": change("purge", after={"store": {"tables/1": 1}}),
        "an old upload": change("purge", after={"store": {".tmp/1": 71}}),
        "a cache": change("purge", after={"n0-cache": {"units/1": 1}}),
        "a cache that came back": change("purged", left={"n0-cache": {"units/1": 1}}),
    },
    "users-keep-apart": {
        "a write outside its prefix": change("trespass", reply=70_000),
        "another's pin shown": change("pin", listed=[[1, 10_000, 60]]),
        "another's pin ended": change("pin", renewed=error("NOPIN")),
    },
}


def test_a_sound_record_tests_and_keeps_every_promise() -> None:
    judged = verdicts(Story().record())
    assert {check: status(verdict) for check, verdict in judged.items()} == dict.fromkeys(
        CHECKS, "kept"
    )


@pytest.mark.parametrize(("check", "fault"), [(c, f) for c in TAMPERS for f in TAMPERS[c]])
def test_tampering_is_caught(check: str, fault: str) -> None:
    story = Story()
    TAMPERS[check][fault](story.entries)
    assert verdicts(story.record())[check].broken


def test_every_check_has_a_tamper() -> None:
    assert set(TAMPERS) == set(CHECKS)


@pytest.mark.parametrize(
    ("document", "condition", "kept"),
    [
        ('{"n":10e-1}', "n = 1.0", True),
        ('{"n":9007199254740993}', "n > 9007199254740992", True),
        ('{"n":"10"}', "n > 9", True),
        ('{"n":"10"}', 'n > "9"', False),
        ('{"n":"007"}', "n = 007", True),
        ('{"n":null}', "n = null", True),
        ('{"n":false}', "n < true", True),
        ('{"n":true}', "n = 1", False),
        ('{"n":1,"n":2}', "n = 2", True),
        ('{"d":{"z":7}}', "d.z >= 7", True),
        ("{}", "n != 1", False),
        ('{"n":1}x', "n = 1", False),
    ],
)
def test_conditions_follow_the_manual(document: str, condition: str, kept: bool) -> None:
    field, op, value = condition.split()
    assert filters.keeps(document, [(field, op, value)]) == kept
