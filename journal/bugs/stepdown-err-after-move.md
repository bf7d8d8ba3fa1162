# STEPDOWN gives ERR after the lead has moved

State: open

Cost: none yet

The review of the simulator's excuses found it. If the named node fails before it takes over, another wins the election,
and the reply is `ERR`, which elsewhere means that nothing happened. Its text does say who leads.

`NOLEADER` and `UNAVAILABLE` were considered. Clients retry both, so each try would move the lead again. It needs a word
that is not retried and does not mean "not applied".

`Refusals.OpenBugGivesErrForAStepDownThatHasMovedTheLead` shows it.
