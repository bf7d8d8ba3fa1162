"""Judges the record of such a run. It shares only the names with the recorder."""
