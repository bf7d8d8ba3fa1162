"""Drives a cluster through faults while clients and tools use those features."""
