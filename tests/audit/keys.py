"""The keys that clients use, arranged so that the fate of every write can be learned.

No two writes put the same value, or add the same amount to a counter. Hot keys and counters take
every kind of write, and all their versions are read back with HISTORY. Rows and documents are
written only by COMMITs, each of which also puts a receipt that nothing overwrites. So is the
queue. A write of a ticker is sent with a token until it is acknowledged.
"""

HOT = [f"hot/{number:02}" for number in range(45)] + ["hot/\x00", "hot/\r\n", "hot/\xff\xfe"]
COUNTERS = [f"counter/{number}" for number in range(4)]
TRACED = HOT + COUNTERS
DOCUMENTS = [f"document/{number:02}" for number in range(16)]
LARGEST_DOCUMENT = 5 << 20
ROWS = 20_000
QUEUE = "queue/"
QUEUE_KEYS = 15_000
TICKERS = [f"ticker/{number}" for number in range(3)]
# It gets thousands of versions, and lies between two keys that get few.
TICKER = TICKERS[1]
RECEIPT = "receipt/"
# Keys that start with this sort last, and are left out of the model of the data.
SCRATCH = "~"
# Those that expire sort last of all, and have a model of their own.
LEASE = SCRATCH + "~lease/"


def row(number: int) -> str:
    return f"row/{number % ROWS:05}"


def queued(number: int) -> str:
    return f"{QUEUE}{number % QUEUE_KEYS:05}"
