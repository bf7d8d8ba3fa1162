# `require-watch` and `require-multi` were silently off under some names

State: fixed

Cost: none

**Found by** a model-made test of the clients.

**How it showed.** ioredis reconnected inside a transaction and overwrote another client's write, under the names `checkout service:require-watch` and `app:require-multi:watches=2:require-watch`.

**Cause.** A name with a space is refused, and ioredis does not report that. And `require-multi` counted only at the end, or directly before `require-watch`.

**Fix.** A name that `CLIENT SETNAME` refuses still sets its guards. A name that ends in one guard may have the other anywhere. A node of 0.3.0 has no `require-multi`, which the manual now says.

A model-made reading of that fix found two more such names: one that ends in `watches=2`, and one that `HELLO` refuses. Both now set their guards.

**Test.** `test_both_guards_hold_in_any_order_and_in_a_refused_name`.
