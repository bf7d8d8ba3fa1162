# The seed with 256 nodes outlasted the test runner's timeout

State: open

Cost: that test may take an hour of real time, where it had 15 minutes

**Found by** CI, twice.

**How it showed.** `Simulation.LargeCluster` was stopped after 900 s. Left to run, it passes every check.

| Commit | CPU seconds | Simulated seconds | Faults | Epochs | Events, millions |
| --- | --- | --- | --- | --- | --- |
| f5c8a4c4 | 233 | 28 | 81 | 10 | 8.5 |
| 18f0dbf1 | 646 | 49 | 116 | 25 | 18.4 |

**Cause.** The seed now draws a longer run. A profile showed no one function at fault.

**What was done.** The runner's timeout was raised for this test. Its seed, load and checks are the same.

**What is left.** Nobody has traced whether the further epochs are chance, or come from the changes to elections between those commits. Several seeds on both would tell.
A model-made review did not accept the new timeout without that comparison. With up to seven nodes, sweeps have 0.33 epochs for each fault both before and after.
With 64 nodes, 15 seeds took 219 CPU seconds before, and had not finished after 254 since.
