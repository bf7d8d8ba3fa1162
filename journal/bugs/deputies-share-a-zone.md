# Deputies were picked by name, so one zone often held the whole panel

State: fixed

Cost: none

**Found by** a model-made test with nine nodes that were named by zone.

**How it shows.** The zone is lost. Six nodes and the store are up, but nobody leads until an operator runs `varve takeover`.

**Cause.** The leader took the first untried members, and keeps them sorted by name.

**Fix.** It draws them by lot, and [spreads them over the zones](../seats.md) that `--zone` names.

**Tests.** `Seats.*` and `test_a_panel_outlives_the_loss_of_its_leaders_zone`.
