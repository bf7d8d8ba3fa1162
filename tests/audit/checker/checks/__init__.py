"""One function for each promise. Importing this package registers them all."""

from audit.checker.checks import commits, exactness, failures, freshness, horizon, nodes, tools

__all__ = ["commits", "exactness", "failures", "freshness", "horizon", "nodes", "tools"]
