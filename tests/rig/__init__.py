"""Plumbing that the tests and benchmarks share. It judges nothing."""
