# `takeover` failed in a full or newly upgraded store, and wrote to a later format

State: fixed

Model-made tests of the operator's tools found three faults with one cause: the tool read the log in a way of its own. It took no room from the reserve, gave an old log to a reader of
format 3, and decoded no manifest or batch, which is where formats are checked. One failed request also ended it.

It now loads the manifest, steps over a closed old log, decodes each batch, releases filler and tries again.

**Test.** `Dismissing.AnOperatorTakesOverInAFullStore`, `Dismissing.ATakeoverOutlastsAFailedRequest`, `Dismissing.ATakeoverRefusesALaterFormat` and `Migration.LeavesALogThatATakeoverCanRead`.
