# During an upgrade, `takeover` outwaited panels that never lapse

State: fixed. Nodes of 0.3.0 no longer run beside this release, and `varve upgrade` has replaced `--panel-is-dead` ([Old releases](../old-releases.md)).

Cost: a takeover from a leader of 0.3.0 needs `--panel-is-dead`; fresh reads wait for the store until enough followers are upgraded; nobody leads for 32 s after a takeover by the old tool

**Found by** a model-made test of upgrades. A cut-off leader of 0.3.0 acknowledged 20 writes after a takeover, and all were lost. A deputy of 0.3.0 let a thawed leader serve stale reads.

**Cause.** Such a leader has no bound on vouching, and the tool could not see that. Such a deputy does not give its clock, which was read as one that stands still.

**Fix.** A panel states its bound, and the tool refuses one that has none. A follower that gives no clock gets no seat.

A second test found the same mistake in the wait after a reboot, so that too now needs the bound. [A ledger entry of 0.3.0](image-of-an-old-members-disk.md) was trusted too far as well.

The tool of 0.3.0 does not wait, and we had thought that no node could make up for it. [A review](../review-of-later-proofs.md) saw that the next leader can. A start with no leader now names the panel that its writer has ended.
If it does not, readers treat that panel as holding a lease of 32 s. That alone was not enough: the tool's second record confirms the old leader's last writes, which the panel's reads lack. So there it confirms nothing, and the next start does.
The same wait follows a node of 0.3.0 that may not lead and leaves an epoch vacant, since its start looks the same. A next leader that runs 0.3.0 still does not wait.

**Tests.** `Dismissing.ATakeoverByTheOldTool*`, `Dismissing.ATakeoverDoesNotTryToOutwaitAPanelThatNeverLapses`, `OldDeputy.GetsNoSeat`.
