"""The audit of indexes, counters, clones, followed backups, reverts, purges and users."""
