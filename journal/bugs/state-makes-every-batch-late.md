# A state that took many records made every batch late

State: fixed

Cost: a batch's first record is larger by the size of the state that it carries

**Found by** sweeps of the simulator. At f5c8a4c4, seeds 12016872, 12019559, 12045457, 12054186, 12055146 and 12061972 never recovered.

**How it showed.** Every write got `UNKNOWN`, a minute after the last fault. In 12017179 a handover's last batches took 33 s. All of these had leaders with one record of 50 to 90 bytes in flight.

**Cause.** The state was cut into records like the rest of its batch, so such a batch took seconds. A batch that is confirmed late adds a line to the calendar, and the horizons are due
again after one checkpoint interval. Either puts the state into the next batch, which is then late too. Real records hold 1 MiB, and a full calendar is some tens of KiB, so no real node has been seen to do this.

**Options.** A pause after each such batch would hold back dates and horizons, and one batch could still outlast a write. Logging only the state's changes needs a new format. Neither was built.

**Fix.** The state does not count against a record's size. So the number of records depends only on what clients wrote. The simulator's allowance for such batches in a lasting partition is gone.
A link so narrow that the state's bytes alone take half a second could still start the same loop. That was not tried.

**Test.** `LargeState.MakesNoBatchLate`.
