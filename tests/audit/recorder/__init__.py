"""Runs a cluster under faults, and records what its clients see. It judges nothing."""
