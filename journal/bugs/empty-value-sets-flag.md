# An empty value turned a flag on

State: fixed

Cost: none

The second independent review of the operator's tools wrote `trust-clock = ""` in a configuration file, as a template with an unset
variable does, and the node trusted its clock. CLI11 takes an empty word for true, and [the refusal of empty values](empty-option-eats-next.md)
covered only options that take one. `--trust-clock=` on the command line did the same. Both are refused now.

The `if-needed` cases in `tests/e2e/operating/test_options.py` show it.
