"""Drives a real cluster through faults, and checks what its clients saw against the promises."""
