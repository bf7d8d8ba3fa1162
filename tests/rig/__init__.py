"""Plumbing that the tests and benchmarks share. It judges nothing, and no checker imports it."""
