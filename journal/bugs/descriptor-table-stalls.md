# Reads and writes stood still for 10 to 40 ms as a node opened more files

State: fixed

Cost: up to 512 KiB of the kernel's memory for each process, and one such wait at the start

[Every short run of the peak](../fresh-reads.md#the-worst-second) had one second in which fresh reads waited 13 to 45 ms. Linux doubles a process's table of
descriptors when it is full, and if the process has threads, every `open` and `accept` waits for a grace period meanwhile. Looks and creates both open files.
`RaiseOpenFileLimit` now has the table grown to 65,536 at the start. A node with more descriptors than that still meets the wait, once for each doubling.

`test_the_table_of_descriptors_need_not_grow_under_load` shows it.
