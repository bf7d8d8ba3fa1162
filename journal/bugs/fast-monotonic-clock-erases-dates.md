# A fast monotonic clock got all earlier dates refused

State: fixed

Cost: clocks that are all slewed back by under 5% no longer put earlier dates in doubt

**Found by** a model-made test of release 0.3.0.

**How it showed.** The leader's monotonic clock ran 4% fast for 40 s, which is within the stated 5%. Earlier dates then got `ERR` for good.

**Cause.** `DoubtIfSetBack` took any loss of over 1 s against the steady clock for clocks that had been set back.

**Fix.** It allows for 5% of the time between.

**Test.** `ExactDates.SurviveMinutesOfAFastMonotonicClock`.
