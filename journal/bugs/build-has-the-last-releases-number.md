# The build called itself 0.3.0

State: fixed

Cost: none

**Found by** a model-made test of the operator's tools.

**How it showed.** In a rolling upgrade from 0.3.0, `varve status` gave every node the same version. The package and the wheel had the old release's names too.

**Cause.** The number was raised only at a release.

**Fix.** It is 0.4.0.

**Test.** `test_a_package_manager_takes_this_build_for_newer_than_every_release`.
