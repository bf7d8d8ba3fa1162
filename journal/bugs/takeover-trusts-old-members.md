# During an upgrade, `takeover` outwaited panels that never lapse

State: fixed

Cost: a takeover from a leader of 0.3.0 needs `--panel-is-dead`; fresh reads wait for the store until enough followers are upgraded

**Found by** a model-made test of upgrades. A cut-off leader of 0.3.0 acknowledged 20 writes after a takeover, and all were lost. A deputy of 0.3.0 let a thawed leader serve stale reads.

**Cause.** Such a leader has no bound on vouching, and the tool could not see that. Such a deputy does not give its clock, which was read as one that stands still.

**Fix.** A panel states its bound, and the tool refuses one that has none. A follower that gives no clock gets no seat.

A second test found the same mistake in the wait after a reboot, so that too now needs the bound. [A ledger entry of 0.3.0](image-of-an-old-members-disk.md) was trusted too far as well.

The tool of 0.3.0 still does not wait, and nothing in a later node can make it.

**Tests.** `Dismissing.ATakeoverDoesNotTryToOutwaitAPanelThatNeverLapses`, `OldDeputy.GetsNoSeat`.
