"""Benchmarks of data far larger than a node. docs/sizing.md has their results."""
