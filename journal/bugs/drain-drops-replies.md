# A closing connection lost replies that the kernel still held

State: fixed

Cost: a drain waits for its replies to arrive, within its 5 s

Found by the independent review of limits. After SIGTERM or `QUIT` the node closed once its kernel had taken the
replies. The client's next request met a closed socket, and the reset dropped them, with that of a committed `INCR`.

The node now goes on discarding input until the client's machine has acknowledged every reply, or the client closes.

Test: `test_the_last_replies_arrive_though_the_client_sends_more` in `tests/e2e/limits/test_slow_clients.py`.
