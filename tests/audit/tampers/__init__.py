"""Ways in which the product could break a promise, to be forged into a real record.

Importing this package registers them all.
"""

from audit.tampers import excuses, failures, lives, overload, reads, writes

__all__ = ["excuses", "failures", "lives", "overload", "reads", "writes"]
