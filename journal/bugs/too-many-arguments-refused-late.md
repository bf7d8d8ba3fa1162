# A request that announced too many arguments got no error

State: fixed

Cost: such a refusal is counted under no command in the statistics

The manual promises the error as soon as the length arrives. The parser waited for the command's name and the next length, because a refused `WATCH` must fail the transaction that follows.
It now refuses at the count, and hands the name over by itself when that comes. To fail the next transaction after any such refusal would have needed no name, but would have punished a long `MSET`.

Tests: `RequestParser.RefusesTooManyArgumentsAsSoonAsTheirCountArrives` and `test_too_many_arguments_are_refused_before_any_arrives_and_the_watch_still_fails`.
