# On a slow store, no leader ever regained a lease

State: partly fixed

Cost: none, but a lease must now outlast about twice the store's round trip, where it needed a third more than one

The independent test of the fix for [an overwritten fence](minio-read-error-overwrites-fence.md) found it, and that fix
caused it. With no lease, each record took a listing, a create and another listing. On a store 0.4 s away that is longer
than the lease, so it stayed lapsed, and the lead went round for ever.

The test for a lapse used only confirmed records. But a slot can be fenced only by a node that has read the record
before it and waited out that lease, confirmed or not. A create that ends within that time now needs no listing.

By the same arithmetic, a store between about 0.6 and 0.75 s away still cannot regain a 1 s lease, as c7f69b5 could.
That was not run, and has no test. `model/log.pml` has not been extended for the narrower rule.

`Succession.ALeaseIsRegainedOnASlowStore` shows it, from 0.35 to 0.5 s.
