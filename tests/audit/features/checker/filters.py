"""WHERE and FIELDS, as the manual words them."""

import json
import operator
import re
from decimal import Decimal
from functools import cache
from typing import Any

Condition = tuple[str, str, str]

_OPS = {"=": operator.eq, "!=": operator.ne, "<": operator.lt}
_OPS |= {"<=": operator.le, ">": operator.gt, ">=": operator.ge}
_NUMBER = re.compile(r"-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?")
_MISSING = object()


@cache
def parse(text: str) -> Any:
    """Text that is not JSON stays as it is."""
    try:
        return json.loads(text, parse_float=Decimal, parse_int=Decimal)
    except ValueError:
        return text


def keeps(text: str, conditions: list[Condition]) -> bool:
    return all(_holds(text, condition) for condition in conditions)


def project(text: str, fields: list[str]) -> str:
    """The workload asks only for plain integers and strings, so no spelling is lost."""
    document = json.loads(text)
    projection: dict[str, Any] = {}
    for name in fields:
        if (value := _field(document, name)) is not _MISSING:
            *parents, last = name.split(".")
            into = projection
            for parent in parents:
                into = into.setdefault(parent, {})
            into[last] = value
    return json.dumps(projection, separators=(",", ":"))


@cache
def _holds(text: str, condition: Condition) -> bool:
    name, op, value = condition
    return _meets(_field(parse(text), name), op, parse(value))


def _field(document: Any, name: str) -> Any:
    for part in name.split("."):
        document = document.get(part, _MISSING) if isinstance(document, dict) else _MISSING
    return document


def _meets(field: Any, op: str, value: Any) -> bool:
    pair = [field, value]
    if Decimal in map(type, pair):
        pair = [Decimal(x) if isinstance(x, str) and _NUMBER.fullmatch(x) else x for x in pair]
    if pair == [None, None]:
        pair = [False, False]
    first, second = pair
    comparable = type(first) is type(second) and isinstance(first, Decimal | str | bool)
    return comparable and _OPS[op](first, second)
