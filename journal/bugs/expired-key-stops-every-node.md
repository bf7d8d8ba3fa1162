# All nodes exited together when their S3 key expired

State: fixed

Cost: a service that takes its key from another file than `/etc/varve/environment` must name it in `VARVE_ENVIRONMENT_FILE`, or restart the node itself

**Found by** a model-made review against Amazon's documents.

**Cause.** [An earlier fix](refused-key-is-silent.md) made a node exit after 10 s of refusals, so that its service would bring the current key. With no new key there, the nodes lost their
memory, could not start again, and served not even the past.

**Fix.** A node exits only if the file that its environment comes from has also changed. That file is root's alone, so the node looks only at its size and dates. Meanwhile it warns, counts, and serves what it can.
Failing `/livez` instead would have brought the same restarts. It now tries the key with one name, since each whole trial left 10 objects behind if deletes were denied.

**Test.** `test_a_node_whose_key_is_refused_serves_on_until_there_is_a_new_one`. It was not run under systemd.
