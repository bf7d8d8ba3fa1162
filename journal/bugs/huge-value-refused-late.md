# A value of 2 GB was refused only once it had arrived

State: fixed

Cost: none

A model-made test of the limits found it. The parser judged a request from its headers, but reported one that was past a limit only at its end.

It now reports it at the header, and then discards the rest. Closing the connection, as Redis does, would make many clients send their whole pipeline
again. A client that reads nothing until it has sent everything still sees the refusal only then.

Test: `RequestParser.SkipsARequestPastALimitFromItsHeader` in `tests/server/request_parser_test.cc`.
