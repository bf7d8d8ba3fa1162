# A huge `--cache-memory` aborted the node

State: fixed

Cost: a cache of over 8 times the machine's memory is refused

The independent review of the command-line tools suspected that absurd sizes abort. Of the sizes and lengths that were
then tried on `serve`, `bench` and `demo`, only `--cache-memory` did: at 100 TiB the node died of `std::bad_alloc`.

The option is now checked against the machine's memory, with room to spare, so that a file which serves unequal machines
still works. `bench --rows` near its limit takes 8 GB at once, and was not tried on a machine that lacks them.

Test: `test_a_cache_far_larger_than_the_machine_is_refused` in `tests/e2e/operating/test_options.py`.
