# The horizon can move a moment early after a change of leader

State: open

Cost: none yet

A sweep of fresh seeds found it, in seeds 121068316 and 121074851: history went 85 and 31 ms before its retention was
over, in true time. Reads got `TOOOLD`, and no answer was wrong.

The likely cause, from reading the code, is the fix that makes ages right. A new leader makes up to 1 s that the clock
had lost, and the horizon moves with that at once, where after a larger step it stands still. Making it stand still
after every failover would keep it from trailing as promised. It should instead lag by what was made up, for one
retention, which needs that amount in the cluster's state. That has not been tried.

`Simulation.OpenBugMovesTheHorizonEarly` shows it. A seed's course moves with the code, so it may need a new seed.
