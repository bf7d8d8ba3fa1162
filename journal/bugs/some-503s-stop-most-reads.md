# If a tenth of requests got 503, nine tenths of uncached reads failed

State: fixed

Cost: a store with a real limit now refuses about one get in six, where it refused one in twenty

Each throttled request took 1 off the window, and each answer added 0.05. So any share over one in 21 that did not fall with the rate took the window to one request.
An answer now adds 0.25 and a refusal takes 1.5, and that cost falls if five seconds of narrowing have not helped. [The options](../riding-out-trouble.md#throttling) are with the design.

Tests: `S3Window.StaysOpenIfTheShareThatIsThrottledDoesNotFallWithIt`, and `S3Window.SettlesALittleAboveWhatTheStoreAllows` for the other side.
