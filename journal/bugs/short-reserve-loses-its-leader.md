# A full store with a short reserve lost its leader

State: fixed

Cost: such a store takes fewer deletes at a time, and has more checkpoints

**Found by** a model-made test of the tools, after a `restore` that left 0.8 MiB free.

**How it showed.** About 40,000 deletes were taken, and then nobody led.

**Cause.** A full store's log is freed by a checkpoint, which came once the log had used half its share. That was the share that the reserve wanted, not what it held. Deletes could likewise overdraw 1 MiB that was not there.

**Fix.** Both go by the room that the reserve last measured.

**Test.** `DeletedRows.LeaveALeaderThoughTheReserveIsFarShortOfTheLogsShare`.
