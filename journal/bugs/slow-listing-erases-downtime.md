# One slow listing got all of a downtime's dates refused

State: fixed, unless no listing succeeds for a minute

Cost: new dates, and ages, wait for the listing

**Found by** a model-made test of release 0.3.0.

**How it showed.** A node was down for 20 s, and its listing of the log then took 2.5 s. Every date in the 20 s got `ERR` for good.

**Cause.** The new leader gave up on the listing after 2 s, and logged bounds as wide as the downtime.

**Fix.** It tries for a minute. The limit bounds the readings that it holds meanwhile.

**Test.** `ExactDates.SurviveASlowListingAtARestart`.
