"""One function for each promise. Importing this package registers them all."""

from audit.checker.checks import (
    clocks,
    commits,
    deadlines,
    exactness,
    expiry,
    failures,
    freshness,
    full,
    horizon,
    lives,
    nodes,
    overload,
    pipelines,
    roots,
    stretches,
    tools,
)

__all__ = [
    "clocks",
    "commits",
    "deadlines",
    "exactness",
    "expiry",
    "failures",
    "freshness",
    "full",
    "horizon",
    "lives",
    "nodes",
    "overload",
    "pipelines",
    "roots",
    "stretches",
    "tools",
]
