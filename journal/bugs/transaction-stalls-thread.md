# One transaction stopped a serving thread for 11 s

State: fixed

Cost: none

Found by the independent review of limits, with 80 `INFO` commands of 131,000 arguments each.

A transaction gave way after 256 steps of any size, and `INFO` went through its arguments for every field. It now gives
way after 4,096 words too, and `INFO` looks once for each section.

Test: `test_a_transaction_with_many_words_gives_way` in `tests/e2e/writes/test_transactions.py`.
