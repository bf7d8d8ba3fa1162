"""Judges a saved record against the promises. It starts nothing, and reads only the record."""
