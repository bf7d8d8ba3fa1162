# Over a narrow link an export let its pin expire

State: fixed

Cost: one short connection for each renewal

The independent review of the command-line tools exported a 64 MiB value at 7 Mbit/s. The pin lapsed, and the export got
`TOOOLD`.

`REPIN` waited behind the pages on the scan's connection. Each renewal now has a connection of its own, and uses the
scan's only if it can get none. After `NOPIN` it pins the same timestamp again, unless the horizon has passed it.
`backup` and `bench` use the same `Pin`.

Test: `PinIsRenewedOnAnotherConnectionAndTakenAgainIfItLapsed` in `tests/client/client_test.cc`.
