# A number with a leading zero was read as octal

State: fixed

Cost: hexadecimal and negative numbers are refused in options

A tester of the operator's tools ran `backup --keep 010`, which deleted two of ten backups. `status --expect ""` passed
with any number of nodes.

CLI11 converts integers in base 0, wraps a negative one around, and takes an empty one for the default. `ParseArguments`
now puts every number through one check for plain decimal, which also refuses NaN, and drops its leading zeros.

Test: `test_a_number_is_decimal` in `tests/e2e/operating/test_options.py`.
