# A follower filled the gaps between pushes one at a time

State: fixed

Cost: none

**Found by** a sweep of the simulator: seed 12059885 at f5c8a4c4.

**How it showed.** On a store 0.8 s away, the named successor needed 14 s to reach the handover, which was 200 records ahead. By then the old leader, which most nodes could not reach, had taken the lead back.

**Cause.** It had been pushed most of those records, with a gap every few slots. A poll read only up to the first record that was held, so each gap cost a request.

**Fix.** A poll reads every gap within its reach, which is up to 32 slots, side by side.

**Test.** `LogTest.GapsBetweenPushesAreReadSideBySide`.
