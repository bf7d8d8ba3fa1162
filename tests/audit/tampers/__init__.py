"""Ways in which the product could break a promise, to be forged into a real record.

Importing this package registers them all.
"""

from audit.tampers import (
    clocks,
    deadlines,
    excuses,
    expiry,
    failures,
    feed,
    full,
    lives,
    overload,
    pipelines,
    reads,
    roots,
    stretches,
    writes,
)

__all__ = [
    "clocks",
    "deadlines",
    "excuses",
    "expiry",
    "failures",
    "feed",
    "full",
    "lives",
    "overload",
    "pipelines",
    "reads",
    "roots",
    "stretches",
    "writes",
]
