"""Benchmarks of data far larger than a node. journal/sizing.md has their results."""
