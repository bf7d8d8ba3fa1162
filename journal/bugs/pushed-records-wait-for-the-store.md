# A follower waited for the store between records that it already held

State: fixed

Cost: none

A follower that has closed a gap takes its held pushes a buffer's worth at a time. Each poll between them read nothing, but still looked far ahead in the
store, and waited for that. With the simulator's buffer of 17 bytes and a store 0.6 s away, a named successor took one record for each request, and missed its turn.
A poll now returns at once if it holds the next record.

Seed 2708 at d77a05a found it.
