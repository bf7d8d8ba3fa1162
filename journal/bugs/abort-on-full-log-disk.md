# A tool died when its progress could not be written

State: fixed

Cost: none

The independent review of the command-line tools sent standard error to a full disk, and `import`, `export` and `bench`
died of SIGABRT. A short report to a full disk was lost with exit code 0.

`fmt::print` throws when a write fails, and a coroutine turns that into `std::terminate`. The tools now print with
`Print`, which does not throw, and `main` checks standard output at the end. SIGPIPE and SIGXFSZ are ignored in every
subcommand. A standard stream that is closed at the start gets a placeholder, or the next file or socket would take its
number and receive the progress.

Tests: the first two in `tests/e2e/operating/test_surroundings.py`.
