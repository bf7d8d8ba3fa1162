# The tools try only one address of a host name

State: not a bug, and now documented

Cost: none

**Found by** a tester of the clients. Given a name with three addresses, of which the first was down, `export` exited with 1.

`--node` names a node, and takes several with commas. Nothing promised more, and Debian's `redis-cli` does the same.
