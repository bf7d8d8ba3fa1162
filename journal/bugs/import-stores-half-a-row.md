# Ctrl-C made `import` store the half row of a dying writer

State: fixed. It came with [the wait after a signal](import-writes-after-it-has-exited.md), and was in no release.

Cost: a pipe whose last line has no line end takes 0.2 s longer

**Found by** a model-made test of that fix.

**How it showed.** Ctrl-C on `producer | varve import` killed the producer with `2,12` of `2,123456` in the pipe. In 7 of 100 runs, that replaced the key's value.

**Cause.** The signal now waited for the event loop. Meanwhile the reading thread saw the pipe end, and its last batch could reach the loop first.

**Fix.** Before it sends a batch, the import asks the kernel whether a signal is pending. A pipeline's members get a signal one by one, so a pipe that ends in mid-line first waits 0.2 s.

A writer that dies alone still looks like one that has finished, as it always did.

**Test.** `test_the_half_row_of_a_writer_that_dies_of_the_same_signal_is_not_stored`.
