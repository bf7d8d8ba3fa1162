# `PIN LATEST` and `PIN RECENT` could get `TOOOLD`

State: fixed

Cost: none

**Found by** the tester of the core, under faults with a retention of 1 s.

**Cause.** The node chose the timestamp and then sent the pin, which could wait through a failover for longer than the retention.

**Fix.** The leader pins the command's own timestamp.

**Test.** `tests/e2e/reads/test_pin_failover.py`
