"""The promises, and what checking a history against them found."""

import collections
from dataclasses import dataclass, field

PROMISES = {
    "durability": "an acknowledged write stays, at its timestamp, and every node holds the same",
    "exact-reads": "a read at T gives the committed state at T, large values byte for byte",
    "scans": "a page has just the rows up to its `next`, and `next` advances",
    "timestamps": "commits have distinct timestamps, above all that were given or served before",
    "latest": "LATEST is linearizable",
    "recent": "RECENT is at most 5 s stale, and never goes back on a connection",
    "conditions": "a write commits only if its conditions hold on the newest state",
    "refusals": "CONFLICT means that a condition was false at some moment during the request",
    "not-applied": "a write that got any error but UNKNOWN is never applied",
    "tokens": "a copy of a committed write gets the first one's timestamp and applies nothing",
    "deadlines": "a write commits by its deadline or is LATE, and LATEST then shows which",
    "order": "pipelined commands take effect in order",
    "too-old": "TOOOLD exactly below the horizon, naming both timestamps",
    "horizon": "the horizon never moves back or passes the retention",
    "trailing": "unless held, the horizon trails the retention by at most two checkpoint intervals",
    "pins": "a pinned timestamp stays readable on every node, and REPIN sets the time left",
    "space": "what only older history uses is given back after writes stop",
    "checkpoints": "CHECKPOINT names one that covers every write acknowledged before",
    "history": "HISTORY gives just a key's versions, back to the horizon",
    "plain-reads": "MGET, and a whole SCAN iteration, see one linearizable state",
    "counters": "INCR and EXEC apply once and in order, and never after a refusal or a nil",
    "transactions": "transfers by MULTI and EXEC, with or without WATCH, keep their total",
    "cut-off": "a node that is cut off for 5 s refuses LATEST at once",
    "failover": "a leader that the others cannot reach is replaced within 10 s",
    "answers": "a running node answers within 4 s and 0.5 s for each MiB, and keeps connections",
    "errors": "every error comes of a fault that could cause it, on that node and at that time",
    "recovery": "once a fault is over, every node serves again unaided",
    "alive": "no node dies, and SIGTERM ends one cleanly",
}
_EXAMPLES = 5


@dataclass
class Findings:
    # What the history exercised.
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    broken: collections.Counter[str] = field(default_factory=collections.Counter)
    examples: dict[str, list[str]] = field(default_factory=dict)

    def violation(self, promise: str, why: str, *evidence: object) -> None:
        assert promise in PROMISES
        self.broken[promise] += 1
        if self.broken[promise] <= _EXAMPLES:
            lines = [why, *(f"      {item}"[:900] for item in evidence)]
            self.examples.setdefault(promise, []).append("\n".join(lines))

    def merge(self, other: "Findings") -> None:
        self.counts += other.counts
        self.broken += other.broken
        for promise, examples in other.examples.items():
            self.examples[promise] = (self.examples.get(promise, []) + examples)[:_EXAMPLES]
