"""Plumbing that the tests and benchmarks share. It judges nothing, and no checker imports it."""

import os

# Test machines often have a disk with no journal, and every store made here is thrown away.
os.environ["VARVE_ACCEPT_NO_JOURNAL"] = "yes"
