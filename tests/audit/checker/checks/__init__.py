"""One function for each promise. Importing this package registers them all."""

from audit.checker.checks import (
    commits,
    exactness,
    failures,
    freshness,
    horizon,
    lives,
    nodes,
    overload,
    tools,
)

__all__ = [
    "commits",
    "exactness",
    "failures",
    "freshness",
    "horizon",
    "lives",
    "nodes",
    "overload",
    "tools",
]
