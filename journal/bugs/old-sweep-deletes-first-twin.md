# A node that outlived its store deleted one object of the new cluster

State: fixed

Cost: one small object stays in each store

**Found by** a developer: `test_nodes_that_outlive_their_store_leave_its_replacement_alone` failed once under ASan on an overloaded machine.

**How it showed.** A leader was paused, and its store was emptied and made again. When it went on, the twin of the new cluster's first fence was gone.
No data was lost, but that twin decides the first election on a store that lets one create replace another (L12).

**Cause.** A sweep checks the store's id and then deletes by name, and a pause can fall in between. That is [safe](old-node-on-restored-store.md)
while each such name has a nonce. The directory of the first fence has none, which did no harm as long as nothing in it was deleted. Twins came later, and all were collected.

**Fix.** That twin stays, as its fence does. The simulator's check for garbage knows this one name.

**Test.** `FirstTwin.IsNotCollectedSinceEveryStoreHasItsName`
