# Dates of a dispute were served wrongly once the clocks had been slewed right

State: fixed

Cost: if the cluster's clock moves by over 0.1 s during a dispute, those dates stay refused, even where it was the store's clock that was wrong.

**Found by** a tester of the fixes for clocks.

**How it showed.** All nodes lost 1.6 s, and the store's clock opened a dispute. The wall clocks were then slewed back, and the cluster's followed. When the
dispute ended, a date that had got `ERR` gave a write that was sent 1.5 s after it.

**Cause.** A dispute that ended with no step was forgotten. That is right only if the other clocks came round to the cluster's.

**Fix.** The state keeps how far the cluster's clock has moved during the dispute, across changes of leader. Once that is over 0.1 s either way, the dispute's dates
stay in doubt when it ends. The mark stays if the clock moves back, since clocks that drift off and return end where they began.

**Test.** `StoreClockAndDates.StayRefusedOnceWrongNodesAreSlewedRight`, with clocks behind and ahead.
