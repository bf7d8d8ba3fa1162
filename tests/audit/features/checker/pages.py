"""What a page of RANGE must hold."""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass, field

from audit.features.checker import filters
from audit.features.checker.model import Model
from audit.record import Request


@dataclass
class Query:
    when: str
    words: dict[str, str] = field(default_factory=dict)
    flags: set[str] = field(default_factory=set)
    conditions: list[filters.Condition] = field(default_factory=list)
    fields: list[str] = field(default_factory=list)


def query_of(request: Request) -> Query:
    words = iter(request.args[1:])
    query = Query(next(words))
    for word in words:
        if word == "WHERE":
            query.conditions.append((next(words), next(words), _decoded(next(words))))
        elif word == "FIELDS":
            query.fields = [next(words) for _ in range(int(next(words)))]
        elif word in ("PREFIX", "LIMIT", "AFTER", "BEFORE"):
            query.words[word] = next(words)
        else:
            query.flags.add(word)
    return query


def faults_in(model: Model, request: Request) -> list[object]:
    """Nothing, if the page is exact. A copy has the writes up to its instant, and none after."""
    query, (ts, last, rows) = query_of(request), request.reply
    copy = model.copy_of(request)
    written_by = min(ts, copy.instant) if copy else ts
    expected = []
    for key in _covered(model, query, last):
        version = model.written(key, written_by).seen_at(ts)
        if version.value is None:
            continue
        text = model.texts.get(version.value) or _decoded(version.value, bool(query.conditions))
        if query.conditions and not filters.keeps(text, query.conditions):
            continue
        value = filters.project(text, query.fields) if query.fields else version.value
        row = [key, None if "KEYSONLY" in query.flags else value, version.ts]
        expected.append(row + [version.expiry] * ("WITHEXPIRES" in query.flags))
    if query.when.isdigit() and ts != int(query.when):
        return ["another timestamp"]
    if query.when == "LATEST" and not copy and ts < model.acknowledged_before(request.sent):
        return ["stale"]
    if len(rows) > int(query.words.get("LIMIT", 1000)):
        return ["over its limit"]
    if rows == expected:
        return []
    lacks, has = [r for r in expected if r not in rows], [r for r in rows if r not in expected]
    return [f"at {ts} lacks {lacks[:3]}", f"and should not have {has[:3]}"]


def _covered(model: Model, query: Query, last: str | None) -> list[str]:
    after, before = query.words.get("AFTER", ""), query.words.get("BEFORE", "\xff")
    keys = model.keys(query.words["PREFIX"])
    keys = keys[bisect_right(keys, after) : bisect_left(keys, before)]
    if "REV" in query.flags:
        return keys[bisect_left(keys, last or "") :][::-1]
    return keys[: bisect_right(keys, last or "\xff")]


def _decoded(recorded: str, wanted: bool = True) -> str:
    return recorded.encode("latin-1").decode() if wanted else recorded
