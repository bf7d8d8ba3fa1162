# An empty option took the next argument

State: fixed

Cost: an empty value is now an error for every option but `--prefix`

The independent review of the command-line tools ran `import --prefix= --node=...`: the rows went to the default
cluster, under keys that start with `--node=`.

CLI11 2.1 cannot tell `--name=` from `--name`, and takes any next word as the value. `ParseArguments` now makes the
empty value a word of its own. It refuses another option's name as a separate value, which is what an unquoted empty
variable gives. Every option but `--prefix` refuses an empty value, since several took it for their default: `restore
--at`, `up --store` and `--config` among them.

Tests: `tests/e2e/operating/test_options.py`.
