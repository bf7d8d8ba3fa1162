# A process crashed as it began to look up a name

State: fixed

Cost: a crash of a node or a tool. No answer was wrong.

One of 14 drivers of the main job on separate machines died of a segmentation fault, in a second in which it reconnected to a stalled node. The kernel gave the address, which is in `pthread_detach` of glibc 2.36.

**The cause.** Each lookup of a name runs on a thread of its own, which `std::thread::detach` let go. That call marks the thread as detached, and then reads a flag on its stack. If the caller loses its core between the two,
the thread can end and unmap its stack first. It takes a short thread, a full machine, and enough threads at once to overflow glibc's cache of stacks. Nodes look up their peers and their store in the same way.

**The fix.** `RunDetached` keeps the thread alive until `detach` has returned. No test forces the race, since it lies between two instructions of the C library.
