# A store that rounds its dates up disputed every leader's clock

State: fixed before its release, but never run on Amazon S3

Cost: on Amazon's S3, a slow clock can go unnoticed for 1 s more, and dates beside a crash are refused for 1 s longer

**Found by** checking the code's assumption against public logs. In [botocore's pull request 199](https://github.com/boto/botocore/pull/199), a reply that was logged at 58.728 s is dated 59 s.
Two other public logs have 28.572 and 29, and 49.916 and 50. They do not show whether Amazon rounds up or to the nearest second, nor how right their own clocks were.

**How it showed.** On a simulated store that rounds up, right clocks were always in dispute, so no date was exact.

**Cause.** A store's date was taken never to be ahead of its clock, as is true of MinIO and of file systems.

**Fix.** A second is taken off each of Amazon's dates, and the calendar allows them to be a second coarser.
The first try did so for the calendar alone. The timeline then still found the clocks at odds, and 20 of 156 seeds failed.

**Test.** `ExactDates.SurviveAStoreThatRoundsItsDatesUp`.
