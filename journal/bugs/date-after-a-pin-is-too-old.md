# A date just after a pin that was granted in a stall gets `TOOOLD`

State: open

Cost: none yet

**Found by** a model-made check of clients' records, after a pause of all nodes.

**How it shows.** MinIO is paused for 2.5 s as `PIN LATEST` and a `PUT` are sent. Once the horizon stands at the pin, dates up to 2.4 s after its timestamp get `TOOOLD`, in four rounds of four. The timestamp itself is served.

**Cause,** from reading the code. A date within a late batch's delay reads just before that batch. The pin's timestamp lies inside it, so that read is below the horizon.

**Tried.** Nothing. The horizon could stop at the start of a late batch that holds a pin.

**Test.** `PinFromAStall.OpenBugKeepsNoDateUntilItLanded` is expected to fail.
