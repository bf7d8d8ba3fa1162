# Any server that called itself `AmazonS3` was trusted as Amazon's

State: fixed

Cost: Amazon's S3 behind a proxy, or under a name of the operator's, needs `VARVE_S3_IS_AMAZON=yes`.

**Found by** a model-made check against the source of other S3 servers, of which gofakes3 sends that name.

**How it showed.** A mock that kept its objects in memory was accepted without `VARVE_S3_SYNCS`, and its log got no [latches](../latches.md).

**Cause.** Only the `Server` header was looked at.

**Fix.** The endpoint must also be one of S3's own hosts. Amazon's domain alone would not do, since its customers' machines and balancers have names there too.
The operator's word stands for both signs, which also spares the latches behind a proxy that renames Amazon. A server that is known for MinIO or SeaweedFS stays so, whatever is said.
The forms of hosts' names were not tried against Amazon. One that is missed is refused, with the advice to give that word.

**Tests.** `Trial.RefusesAServerThatOnlyCallsItselfAmazons`, `S3Answer.IsAmazonsOnlyByItsHostAndItsName` and `S3Answer.IsAmazonsByTheOperatorsWordUnlessItIsKnownForAnother`.
