"""The keys and connections that the recorder and the checker must agree on.

Every write under ALL is a COMMIT with a token and a deadline, and is sent until its fate is known.
Only `varve revert`, and the leader's deletes of expired keys, write there besides.
"""

ALL = "f/"
COUNTERS = ALL + "count/"
DOCUMENTS = ALL + "doc/"
SECRETS = ALL + "secret/"
TENANTS = ALL + "tenant/"
UNDONE = ALL + "undo/"

# The index that is made before the faults, and never dropped.
LASTING_INDEX = "lasting"
# A user who may write only under TENANTS. The name of each of its connections has this in it.
TENANT = "tenant"
# The user of `backup --follow`, who may only read.
ARCHIVIST = "archivist"
# The user of `varve revert`, who may write.
REVERTER = "reverter"
# The name of the connections that follow the whole feed.
FEED = "feed"
